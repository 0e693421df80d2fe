//! A minimum of holders and a ranking by utilization, after a packed preparation.

use std::sync::Arc;

use quorate_client::{JobOptions, JobParameters};
use quorate_engine::engine::EngineConfig;
use quorate_math::SharingParameters;
use quorate_protocol::party::PartyConfig;
use quorate_types::roster::Roster;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use crate::cluster::{Cluster, sleep_seconds};
use crate::world::World;

/// Starts one party for each of the `lane_counts`.
pub async fn start_packed_cluster(lane_counts: &[usize], threshold: usize) -> Cluster {
    let parameters = SharingParameters::new(lane_counts.len(), threshold).unwrap();
    let (roster, identities) = Roster::generate_local(
        parameters.with_dealt_randomness().unwrap(),
        &mut ChaCha20Rng::seed_from_u64(0),
    );
    let (roster, identities) = (
        Arc::new(roster),
        Vec::from_iter(identities.into_iter().map(Arc::new)),
    );
    let world = World::new(roster.get_parties().iter().map(|party| PartyConfig {
        party,
        roster: roster.clone(),
        identity: identities[party.to_index()].clone(),
        engine: EngineConfig {
            packed_lane_count: Some(lane_counts[party.to_index()]),
            ..EngineConfig::default()
        },
        directory: Default::default(),
    }));
    let cluster = Cluster::start_world(world, roster, identities);
    cluster.wait_until_ready().await;
    cluster
}

pub fn build_set() -> JobParameters {
    let reports = "report = [{ name = 'top', top = 3 }, { name = 'used', top = 3, above = 'limit', rank_by = 'utilization' }]";
    let mut options = JobOptions {
        min_holders: Some(2),
        reports: Some(reports.to_owned()),
        ..JobOptions::default()
    };
    let list = options
        .parse_list("list", b"counterparty_id,limit\nA,1\nB,10\nC,1\nD,50\n")
        .unwrap();
    options.build_report("set".parse().unwrap(), list).unwrap()
}

#[tokio::test(start_paused = true)]
async fn both_orders_read_the_mask_of_a_packed_preparation() {
    let cluster = start_packed_cluster(&[2; 7], 2).await;
    let job = cluster.create_job(&build_set()).await.unwrap();
    sleep_seconds(10).await;
    for (index, bank) in cluster.banks.iter().enumerate() {
        // Only the first bank holds A.
        let amounts = vec![i64::from(index == 0) * 90_000, 300, 100, 400];
        (bank
            .submit_input(&job, amounts, false, cluster.get_deadline())
            .await)
            .unwrap();
    }
    for (name, expected) in [
        ("top", &["D 2800", "B 2100", "C 700"][..]),
        ("used", &["C 700", "B 2100"]),
    ] {
        let id = job.get_id();
        let result = (cluster.desk).get_named_result(&id, Some(name), true, cluster.get_deadline());
        let rows = result.await.unwrap().to_report().unwrap().rows;
        let rows = rows
            .iter()
            .map(|row| format!("{} {}", row.counterparty_id, row.total_exposure.unwrap()));
        assert_eq!(Vec::from_iter(rows), expected);
    }
    let world = cluster.lock_world();
    let statistics = world.nodes[0].party.as_ref().unwrap().get_statistics();
    assert_eq!(statistics.engine.prepared_job_count, 2);
}
