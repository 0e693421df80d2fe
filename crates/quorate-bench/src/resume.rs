//! The `resume` scenario: every party is killed in the middle of a burst, and a quorum returns.

use std::time::{Duration, Instant};

use futures_util::future::try_join_all;
use quorate_types::ids::PartySet;
use rand::Rng;
use rand::seq::IteratorRandom;
use tokio::task::block_in_place;

use crate::jobs::{BenchJob, CALL_TIMEOUT};
use crate::measurement::Measurement;
use crate::round::{PreparedJobs, measure_jobs};
use crate::testbed::Testbed;

/// The limit of promise P4.
const MAX_RESUME_DURATION: Duration = Duration::from_secs(30);
const OUTAGE_DURATION: Duration = Duration::from_secs(1);

/// Runs the jobs through the outage, and measures how long the quorum takes to make progress.
pub async fn run_round(
    testbed: &Testbed,
    mut prepared: PreparedJobs,
    random: &mut impl Rng,
) -> anyhow::Result<Measurement> {
    let cluster = &testbed.cluster;
    let quorum_size = cluster.get_roster().get_parameters().get_quorum_size();
    let quorum: PartySet = cluster
        .get_parties()
        .iter()
        .choose_multiple(random, quorum_size)
        .into_iter()
        .collect();
    let (jobs, results) = prepared.finish_jobs(testbed);
    let outage = async {
        let layers_before = wait_until_layers(testbed, jobs, |layers| {
            layers.iter().any(|&(_, committed)| committed > 0)
        })
        .await?;
        block_in_place(|| cluster.kill_parties(cluster.get_parties()))?;
        tokio::time::sleep(OUTAGE_DURATION).await;
        let restarted_at = Instant::now();
        block_in_place(|| cluster.start_parties(quorum))?;
        // Progress is a layer beyond both the last one reported and the first one after the restart.
        let layers_after = wait_until_layers(testbed, jobs, |_| true).await?;
        let known_layers: Vec<u32> = layers_before
            .iter()
            .zip(&layers_after)
            .map(|(before, after)| before.0.max(after.0))
            .collect();
        wait_until_layers(testbed, jobs, |layers| {
            layers
                .iter()
                .zip(&known_layers)
                .any(|(&(layer, _), &known)| layer > known)
        })
        .await?;
        anyhow::Ok(restarted_at.elapsed())
    };
    let (results, resume_duration) = tokio::try_join!(results, outage)?;
    let mut measurement = measure_jobs(jobs, &results);
    measurement.add_to_maximum("resume_seconds", [resume_duration.as_secs_f64()]);
    if resume_duration > MAX_RESUME_DURATION {
        measurement.violations.push(format!(
            "P4: the first progress came after {resume_duration:?}"
        ));
    }
    Ok(measurement)
}

/// Polls the layer and the committed layer of all jobs until `is_met`, and returns them.
async fn wait_until_layers(
    testbed: &Testbed,
    jobs: &[BenchJob],
    is_met: impl Fn(&[(u32, u32)]) -> bool,
) -> anyhow::Result<Vec<(u32, u32)>> {
    let deadline = testbed.desk.compute_deadline(CALL_TIMEOUT);
    loop {
        let statuses = try_join_all(
            jobs.iter()
                .map(|job| testbed.desk.get_status(&job.id, deadline)),
        )
        .await?;
        let layers: Vec<_> = statuses
            .iter()
            .map(|status| (status.layer, status.committed_layer))
            .collect();
        if is_met(&layers) {
            return Ok(layers);
        }
    }
}
