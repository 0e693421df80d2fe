//! Epochs of a report that filters first, and whose dealers' bundles some parties have lost.

use std::time::Duration;

use quorate_circuit::report::TopKAlgorithm;
use quorate_sim::history::{EventKind, FaultKind};
use quorate_sim::{ClusterConfig, JobScript, Simulation};

use crate::common::{TestResult, select_parties, start_cluster};
use crate::dealt::{PARTY_COUNT, TIMEOUT, build_config, build_open_job, sweep_delays};

/// Returns a cluster with a prepared job that is due in 6 s.
fn prepare_job(config: ClusterConfig, seed: u64) -> TestResult<Simulation> {
    let mut simulation = start_cluster(config, seed)?;
    simulation.start_job(JobScript {
        algorithm: TopKAlgorithm::FilterFirst,
        ..build_open_job(Duration::from_secs(12))
    });
    simulation.run_for(Duration::from_secs(6));
    Ok(simulation)
}

fn wait_for_first_stage(simulation: &mut Simulation) -> TestResult {
    simulation.run_until("the job starts", TIMEOUT, |simulation| {
        simulation.count_events(|kind| matches!(kind, EventKind::SegmentConsumed { .. })) > 0
    })
}

/// Party 1 lacks a bundle of party 0, and party 2 a correction of party 3. So 7 of 10 parties have
/// the bundles and 7 the segment, but only 6 have both.
#[test]
#[ignore = "second tier"]
fn an_epoch_starts_if_no_quorum_has_both_the_bundles_and_the_segment() {
    let sweep = sweep_delays(80, |seed, delay| {
        let mut config = build_config(10);
        // No segment is dealt ahead.
        config.engine.memory_budget_bytes = 1;
        let mut simulation = prepare_job(config, seed)?;
        simulation.start_fault(FaultKind::Kill, select_parties([0]));
        let restart = simulation.start_fault(FaultKind::Kill, select_parties([1]));
        simulation.end_fault(restart);
        simulation.run_for(Duration::from_secs(3));
        let partition = simulation.start_fault(FaultKind::Partition, select_parties([2]));
        wait_for_first_stage(&mut simulation)?;
        simulation.end_fault(partition);
        simulation.run_for(delay);
        simulation.start_fault(FaultKind::PowerLoss, select_parties([3]));
        let stall_timeout = Duration::from_secs(15);
        simulation.run_until("the job finishes", stall_timeout, |simulation| {
            simulation.count_results() > 0
        })?;
        Ok(simulation)
    });
    assert!(sweep.max_epoch_count > 0);
}

/// One of the five holders of the bundles freezes before the first commit. The others start a
/// generation, whose claim is decided after that commit.
#[test]
#[ignore = "second tier"]
fn a_late_preparation_claim_loses_no_committed_layer() {
    let mut epoch_count = 0;
    for duration_ms in (550..900).step_by(25) {
        let sweep = sweep_delays(30, |seed, delay| {
            let mut simulation = prepare_job(build_config(PARTY_COUNT), seed)?;
            // The job is due before its generation is replaced for party 3.
            simulation.run_for(Duration::from_millis(5700));
            simulation.start_fault(FaultKind::Kill, select_parties([0]));
            let restart = simulation.start_fault(FaultKind::Kill, select_parties([3]));
            simulation.end_fault(restart);
            wait_for_first_stage(&mut simulation)?;
            simulation.run_for(Duration::from_millis(300) + delay);
            let freeze = simulation.start_fault(FaultKind::Freeze, select_parties([2]));
            simulation.run_for(Duration::from_millis(duration_ms));
            simulation.end_fault(freeze);
            Ok(simulation)
        });
        epoch_count += sweep.max_epoch_count;
    }
    assert!(epoch_count > 0);
}
