//! The lower bounds that the links and the machine put on the job time.

use quorate::cluster::{Links, LocalCluster};
use quorate_types::ids::MemberId;

use crate::usage::MEGA;

/// After the last layer: one hop for its check, and one to the recipient.
const FINAL_HOP_COUNT: usize = 2;
/// The hops that a job runs while the commit of its last input returns to the bank.
const EARLY_HOP_COUNT: usize = 1;
/// Before the first layer: the upload, the receipts and the acceptances.
const SUBMISSION_HOP_COUNT: usize = 3;
/// The number of hops over which the steady rate is averaged.
const AVERAGED_HOP_COUNT: usize = 200;

/// Returns the mean time of a hop in which every party waits for 2t+1 messages, its own included.
pub fn compute_quorum_hop_seconds(cluster: &LocalCluster) -> anyhow::Result<f64> {
    let Some(path) = cluster.get_links_path() else {
        return Ok(0.0);
    };
    let links = Links::read_file(&path)?;
    let parameters = cluster.get_roster().get_parameters();
    let find_quorum_time = |mut times: Vec<f64>| {
        *times
            .select_nth_unstable_by(2 * parameters.threshold, f64::total_cmp)
            .1
    };
    let mut times = vec![0.0; parameters.party_count];
    for _ in 0..AVERAGED_HOP_COUNT {
        let compute_arrival_times = |receiver| {
            let get_latency = |sender| {
                if sender == receiver {
                    0.0
                } else {
                    links
                        .get_latency(MemberId(sender), MemberId(receiver))
                        .as_secs_f64()
                }
            };
            (0..)
                .zip(&times)
                .map(|(sender, time)| time + get_latency(sender))
                .collect()
        };
        times = (0..parameters.party_count as u16)
            .map(compute_arrival_times)
            .map(find_quorum_time)
            .collect();
    }
    Ok(find_quorum_time(times) / AVERAGED_HOP_COUNT as f64)
}

/// Returns the job time if the `hop_count` hops of a job's layers were its only cost.
pub fn compute_hop_floor_seconds(hop_count: f64, hop_seconds: f64) -> f64 {
    (hop_count + FINAL_HOP_COUNT as f64 - EARLY_HOP_COUNT as f64) * hop_seconds
}

/// Returns the wait if the hops of a submission and the `hop_count` of the layers were its only cost.
pub fn compute_wait_floor_seconds(hop_count: f64, hop_seconds: f64) -> f64 {
    (hop_count + (SUBMISSION_HOP_COUNT + FINAL_HOP_COUNT) as f64) * hop_seconds
}

/// Returns the time in which a link of `bandwidth_mbit` carries `size_bytes`.
pub fn compute_transfer_seconds(size_bytes: f64, bandwidth_mbit: f64) -> f64 {
    size_bytes * 8.0 / (bandwidth_mbit * MEGA)
}

/// Returns what a party sends to open `opened_bytes` in the coded form, without any overhead.
pub fn compute_coded_bytes(cluster: &LocalCluster, opened_bytes: f64) -> f64 {
    let parameters = cluster.get_roster().get_parameters();
    let committee_size = cluster
        .get_options()
        .committee_size
        .unwrap_or(parameters.party_count);
    let member_fraction = committee_size as f64 / parameters.party_count as f64;
    opened_bytes * 2.0 * (committee_size - 1) as f64 / parameters.get_quorum_size() as f64
        * member_fraction
}
