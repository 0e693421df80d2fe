//! The total cost of a batch, and the floors of its wait.

use std::time::Duration;

use quorate::cluster::LocalCluster;
use quorate_types::ids::PartyId;
use walkdir::WalkDir;

use crate::floors;
use crate::measurement::{Measurement, find_maximum};
use crate::usage::{
    CPU_SECONDS, ChildUsage, MEGA, PEAK_MEMORY_BYTES, RECEIVED_BYTES, SENT_BYTES, Usage,
};

const IDLE_POLL_INTERVAL: Duration = Duration::from_secs(3);
const MAX_IDLE_POLL_COUNT: usize = 10;
/// An idle party's traffic and data directory change by less than this in one poll interval.
const MAX_IDLE_CHANGE_BYTES: f64 = 250_000.0;

/// The counters of the parties and of the clients at one time.
pub struct CostSample {
    parties: Usage,
    clients: Option<ChildUsage>,
    /// The size of each party's data directory.
    stored_bytes: Vec<f64>,
    bank_count: usize,
}

impl CostSample {
    /// No party may be frozen.
    pub fn sample_cluster(cluster: &LocalCluster) -> Self {
        let parties = cluster.get_parties();
        Self {
            parties: Usage::sample_parties(cluster, parties),
            bank_count: cluster.get_banks().len(),
            clients: ChildUsage::sample_children(),
            stored_bytes: (parties.iter())
                .map(|party| count_stored_bytes(cluster, party))
                .collect(),
        }
    }

    /// Samples the cluster when the parties have stopped catching up and deleting, or after 30 s.
    pub async fn sample_idle_cluster(cluster: &LocalCluster) -> Self {
        let mut sample = Self::sample_cluster(cluster);
        for _ in 0..MAX_IDLE_POLL_COUNT {
            tokio::time::sleep(IDLE_POLL_INTERVAL).await;
            let earlier = std::mem::replace(&mut sample, Self::sample_cluster(cluster));
            let mut changes = (sample.iter_stored_increases(&earlier))
                .chain((sample.parties).get_increases(&earlier.parties, RECEIVED_BYTES));
            if changes.all(|bytes| bytes.abs() < MAX_IDLE_CHANGE_BYTES) {
                break;
            }
        }
        sample
    }

    /// Records the cost per party and job since the `earlier` sample.
    pub fn measure_cost(&self, earlier: &Self, job_count: usize, measurement: &mut Measurement) {
        let job_count = job_count as f64;
        for (name, metric, unit) in [
            ("total_received_mb", RECEIVED_BYTES, MEGA),
            ("total_sent_mb", SENT_BYTES, MEGA),
            ("total_cpu_seconds", CPU_SECONDS, 1.0),
            ("disk_written_mb", "quorate_disk_written_bytes_total", MEGA),
        ] {
            let increases = self.parties.get_increases(&earlier.parties, metric);
            measurement.add_to_mean(name, increases.iter().map(|sum| sum / unit / job_count));
        }
        measurement.add_to_mean(
            "total_retained_mb",
            (self.iter_stored_increases(earlier)).map(|bytes| bytes / MEGA / job_count),
        );
        if let Some(clients) = self.get_client_increase(earlier) {
            let input_count = job_count * self.bank_count as f64;
            // In release 0.1.0, which lacks this metric, the clients send every copy themselves.
            let uploads = self
                .parties
                .get_increases(&earlier.parties, "quorate_upload_received_bytes_total");
            let uploaded_bytes = uploads.into_iter().reduce(|sum, bytes| sum + bytes);
            let uploaded_mb = uploaded_bytes.unwrap_or(clients.written_bytes) / MEGA / input_count;
            measurement.add_to_mean("total_uploaded_mb", [uploaded_mb]);
            measurement.add_to_mean("client_cpu_seconds", [clients.cpu_seconds / input_count]);
        }
        let peak_bytes = find_maximum(&self.parties.get_values(PEAK_MEMORY_BYTES));
        measurement.add_to_maximum("peak_memory_mb", [peak_bytes / MEGA]);
    }

    /// Records the work between the `earlier` sample, taken before the submissions, and this one,
    /// taken at the last result, and the floors that it puts on the wait.
    pub fn measure_floors(
        &self,
        earlier: &Self,
        cluster: &LocalCluster,
        job_count: usize,
        measurement: &mut Measurement,
    ) -> anyhow::Result<()> {
        let get_increases = |metric| self.parties.get_increases(&earlier.parties, metric);
        for (name, metric, unit) in [
            ("received_during_wait_mb", RECEIVED_BYTES, MEGA),
            ("cpu_during_wait_seconds", CPU_SECONDS, 1.0),
        ] {
            let increases = get_increases(metric).into_iter();
            measurement.add_to_mean(name, increases.map(|sum| sum / unit / job_count as f64));
        }

        let hop_seconds = floors::compute_quorum_hop_seconds(cluster)?;
        let hop_count = find_maximum(&get_increases("quorate_hops_total")) / job_count as f64;
        measurement.add_to_mean("quorum_hop_seconds", [hop_seconds]);
        measurement.add_to_mean("hop_count", [hop_count]);
        measurement.add_to_mean(
            "floor_hops_seconds",
            [floors::compute_wait_floor_seconds(hop_count, hop_seconds)],
        );

        let clients = self.get_client_increase(earlier).unwrap_or_default();
        if let Some(bandwidth_mbit) = cluster.get_options().bandwidth_mbit {
            let uploaded_bytes = clients.written_bytes / self.bank_count as f64;
            let link_bytes = find_maximum(&get_increases(RECEIVED_BYTES))
                .max(find_maximum(&get_increases(SENT_BYTES)) + uploaded_bytes);
            let seconds = floors::compute_transfer_seconds(link_bytes, bandwidth_mbit);
            measurement.add_to_mean("floor_bytes_seconds", [seconds]);
        }
        let cpu_seconds = get_increases(CPU_SECONDS).iter().sum::<f64>() + clients.cpu_seconds;
        let core_count = std::thread::available_parallelism()?.get();
        measurement.add_to_mean("floor_cpu_seconds", [cpu_seconds / core_count as f64]);
        Ok(())
    }

    fn get_client_increase(&self, earlier: &Self) -> Option<ChildUsage> {
        Some(self.clients?.get_increase(earlier.clients?))
    }

    fn iter_stored_increases(&self, earlier: &Self) -> impl Iterator<Item = f64> {
        (self.stored_bytes.iter().zip(&earlier.stored_bytes)).map(|(after, before)| after - before)
    }
}

/// A file that the party deletes during the scan counts as empty.
fn count_stored_bytes(cluster: &LocalCluster, party: PartyId) -> f64 {
    (WalkDir::new(cluster.get_data_directory(party)).into_iter())
        .filter_map(|entry| entry.ok()?.metadata().ok())
        .filter(|metadata| metadata.is_file())
        .map(|metadata| metadata.len() as f64)
        .sum()
}
