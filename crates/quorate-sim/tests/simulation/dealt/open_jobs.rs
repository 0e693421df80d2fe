//! Open jobs whose randomness a restarted party cannot obtain.

use std::time::Duration;

use quorate_circuit::report::TopKAlgorithm;
use quorate_sim::history::{EventKind, FaultKind};
use quorate_sim::{FIRST_DEALT_SEED, JobScript, Scenario, Simulation};
use quorate_types::ids::BankSet;
use rayon::prelude::*;

use crate::common::{TestResult, select_parties, start_cluster};
use crate::dealt::{
    PARTY_COUNT, SHAPE, TIMEOUT, build_config, build_open_job, find_maximum, sweep_delays,
};

/// Returns a cluster with a job that has its segments and bundles, and is due after `lead_time`.
fn prepare_job(seed: u64, lead_time: Duration) -> TestResult<Simulation> {
    let mut simulation = start_cluster(build_config(PARTY_COUNT), seed)?;
    let preparation_time = Duration::from_secs(4);
    simulation.start_job(JobScript {
        algorithm: TopKAlgorithm::Shuffle,
        ..build_open_job(preparation_time + lead_time)
    });
    simulation.run_for(preparation_time);
    Ok(simulation)
}

fn restart_party(simulation: &mut Simulation, index: u8) {
    let restart = simulation.start_fault(FaultKind::Kill, select_parties([index]));
    simulation.end_fault(restart);
}

#[test]
#[ignore = "second tier"]
fn randomness_that_one_party_cannot_obtain_is_replaced_before_the_job_is_due() {
    let sweep = sweep_delays(0, |seed, _| {
        let mut simulation = prepare_job(seed, Duration::from_secs(6))?;
        simulation.start_fault(FaultKind::Kill, select_parties([0]));
        restart_party(&mut simulation, 3 + seed as u8 % 4);
        simulation.run_for(Duration::from_millis(5900));
        // Without the restarted party, the others are now no quorum.
        simulation.start_fault(FaultKind::Freeze, select_parties([1]));
        simulation.run_until("the second stage starts", TIMEOUT, |simulation| {
            simulation.count_events(|kind| matches!(kind, EventKind::SegmentConsumed { .. })) > 1
        })?;
        assert_eq!(
            find_maximum(&simulation, |statistics| statistics
                .randomness_discard_count),
            0
        );
        Ok(simulation)
    });
    assert_eq!(sweep.max_epoch_count, 1);
}

#[test]
#[ignore = "second tier"]
fn a_long_rolling_restart_replaces_the_bundles_less_often_than_it_restarts_their_dealers() {
    let sweep = sweep_delays(0, |seed, _| {
        let mut simulation = prepare_job(seed, Duration::from_secs(90))?;
        for index in 0..28 {
            restart_party(&mut simulation, index % 2);
            simulation.run_for(Duration::from_secs(3));
        }
        Ok(simulation)
    });
    let is_late_attempt =
        |kind: &_| matches!(kind, EventKind::SegmentConsumed { attempt: 10.., .. });
    assert!(!sweep.events.iter().any(is_late_attempt));
}

/// A party without the randomness would leave the quorum to the parties with slow links.
#[test]
#[ignore = "second tier"]
fn sixteen_parties_keep_p3_if_five_fail_and_others_restart_while_the_job_is_open() {
    (0..12).into_par_iter().for_each(|seed| {
        let scenario = Scenario {
            changes_members: false,
            seed,
            config: build_config(16),
            jobs: vec![JobScript::new("job", SHAPE, BankSet::with_all(16).iter())],
            backup_time: Duration::ZERO,
            faults: Vec::new(),
            is_timed: true,
            repeats_faults: false,
            rollbacks: Vec::new(),
            party_changes: Vec::new(),
        };
        if let Err(error) = scenario.with_changing_outages().run_simulation() {
            panic!("seed {seed}: {error}");
        }
    });
}

/// In the seed, one party finds the bundles lost for a moment, and the others follow it.
#[test]
fn parties_do_not_follow_each_other_into_and_out_of_a_generation() -> TestResult {
    (Scenario::from_seed(FIRST_DEALT_SEED + 47).run_simulation()).map(drop)
}
