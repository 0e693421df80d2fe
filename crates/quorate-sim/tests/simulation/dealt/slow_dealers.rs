//! Dealers whose uplinks become slow cost a job about as much as dealers that die.

use std::time::Duration;

use quorate_circuit::report::TopKAlgorithm;
use quorate_sim::history::{EventKind, FaultKind};
use quorate_sim::oracle::ReportShape;
use quorate_sim::{ClusterConfig, JobScript, Simulation};
use quorate_types::ids::BankSet;
use rayon::prelude::*;

use crate::common::{TestResult, select_parties, start_cluster};
use crate::dealt::{
    PARTY_COUNT, TIMEOUT, build_config, build_restart_configs, count_epoch_changes, expect_results,
    find_maximum,
};

const DEADLINE: Duration = Duration::from_secs(8);

/// Returns a job that only parties 2 to 6 submit to, so that it is open until [`DEADLINE`].
fn build_job(algorithm: TopKAlgorithm) -> JobScript {
    let shape = ReportShape {
        counterparty_count: 9000,
        top_count: 200,
    };
    JobScript {
        algorithm,
        deadline: DEADLINE,
        ..JobScript::new("job", shape, BankSet::from_indices(2..7).iter())
    }
}

/// Runs until a party has finished the job that was started at `start_time`, and returns the time
/// since its deadline.
fn measure_job_time(simulation: &mut Simulation, start_time: Duration) -> TestResult<Duration> {
    simulation.run_until("the job finishes", 4 * TIMEOUT, |simulation| {
        find_maximum(simulation, |statistics| statistics.finished_job_count) > 0
    })?;
    let job_time = simulation.get_time() - start_time - DEADLINE;
    expect_results(simulation)?;
    Ok(job_time)
}

/// Asserts for each seed that slow uplinks delay the job by at most `max_excess` more than kills.
fn compare_with_kill(
    seed_count: u64,
    max_excess: Duration,
    measure_time: impl Fn(u64, FaultKind) -> TestResult<Duration> + Sync,
) {
    let measure_pair = |seed| {
        [FaultKind::Kill, FaultKind::SlowUplink].map(|fault| {
            measure_time(seed, fault).unwrap_or_else(|error| panic!("seed {seed}: {error}"))
        })
    };
    let times: Vec<_> = (0..seed_count).into_par_iter().map(measure_pair).collect();
    assert!(
        (times.iter()).all(|&[kill_time, slow_time]| slow_time <= kill_time + max_excess),
        "the job times with killed and with slow dealers are {times:.1?}"
    );
}

/// Parties 0 and 1 have `fault` after the claims, and party 6 then restarts.
fn measure_time_after_restart(
    (config, algorithm): (&ClusterConfig, TopKAlgorithm),
    seed: u64,
    fault: FaultKind,
) -> TestResult<Duration> {
    let mut simulation = start_cluster(config.clone(), seed)?;
    let start_time = simulation.get_time();
    simulation.start_job(build_job(algorithm));
    simulation.run_for(DEADLINE - Duration::from_secs(3));
    simulation.start_fault(fault, select_parties(0..2));
    let restart = simulation.start_fault(FaultKind::Kill, select_parties([6]));
    simulation.end_fault(restart);
    measure_job_time(&mut simulation, start_time)
}

#[test]
#[ignore = "second tier"]
fn claimed_bundles_of_slow_dealers_are_replaced() {
    for config in &build_restart_configs(PARTY_COUNT) {
        compare_with_kill(4, Duration::from_secs(4), |seed, fault| {
            measure_time_after_restart((config, TopKAlgorithm::FilterFirst), seed, fault)
        });
    }
}

#[test]
#[ignore = "second tier"]
fn claimed_segments_of_slow_dealers_are_replaced() {
    for config in &build_restart_configs(PARTY_COUNT) {
        compare_with_kill(4, Duration::from_secs(4), |seed, fault| {
            measure_time_after_restart((config, TopKAlgorithm::RadixSelect), seed, fault)
        });
    }
}

/// Without a budget, each segment is dealt while the job waits for it.
#[test]
#[ignore = "second tier"]
fn a_due_job_waits_on_no_timer_for_a_further_part() {
    compare_with_kill(4, Duration::ZERO, |seed, fault| {
        let mut config = build_config(PARTY_COUNT);
        config.engine.memory_budget_bytes = 1;
        let mut simulation = start_cluster(config, seed)?;
        simulation.start_fault(fault, select_parties(0..2));
        let due_time = simulation.get_time() + DEADLINE;
        simulation.start_job(build_job(TopKAlgorithm::RadixSelect));
        simulation.run_until("the job starts", TIMEOUT, |simulation| {
            simulation.count_events(|kind| matches!(kind, EventKind::SegmentConsumed { .. })) > 0
        })?;
        Ok(simulation.get_time() - due_time)
    });
}

/// The links of parties 0 to 2 become slow in both directions, shortly after restarts during the due job.
#[test]
#[ignore = "second tier"]
fn links_that_become_slow_after_restarts_cost_about_as_much_as_kills() {
    compare_with_kill(4, Duration::from_secs(15), |seed, fault| {
        let mut simulation = start_cluster(build_config(10), seed)?;
        let start_time = simulation.get_time();
        let shape = ReportShape {
            counterparty_count: 20_000,
            top_count: 1000,
        };
        simulation.start_job(JobScript {
            shape,
            ..build_job(TopKAlgorithm::FilterFirst)
        });
        simulation.run_for(DEADLINE);
        for parties in [[0, 6, 7], [0, 4, 5]] {
            let restart = simulation.start_fault(FaultKind::Kill, select_parties(parties));
            simulation.run_for(Duration::from_millis(500));
            simulation.end_fault(restart);
            simulation.run_for(Duration::from_millis(100));
        }
        simulation.start_fault(fault, select_parties(0..3));
        (select_parties(0..3).iter()).for_each(|party| simulation.limit_downlink(party));
        simulation.run_until("the job finishes", 4 * TIMEOUT, |simulation| {
            find_maximum(simulation, |statistics| statistics.finished_job_count) > 0
        })?;
        Ok(simulation.get_time() - start_time - DEADLINE)
    });
}

/// Two slow dealers and the two restarted parties that wait for them leave fewer than half of the parties unsuspected.
#[test]
#[ignore = "second tier"]
fn slow_dealers_are_replaced_although_as_many_parties_wait_for_them() {
    let is_timely = |fault| {
        let mut simulation = start_cluster(build_config(PARTY_COUNT), 0).unwrap();
        let mut job = build_job(TopKAlgorithm::FilterFirst);
        job.shape.counterparty_count = 20_000;
        simulation.start_job(job);
        simulation.run_for(DEADLINE - Duration::from_secs(2));
        simulation.start_fault(fault, select_parties(5..7));
        let restart = simulation.start_fault(FaultKind::Kill, select_parties(3..5));
        simulation.end_fault(restart);
        simulation.run_for(Duration::from_secs(16));
        find_maximum(&simulation, |statistics| statistics.finished_job_count) > 0
    };
    assert!(is_timely(FaultKind::Kill), "the job waits for dead dealers");
    assert!(
        is_timely(FaultKind::SlowUplink),
        "the job waits for the slow dealers"
    );
}

/// The uplinks of parties 7 to 9 are slow toward 4 to 6 from the start, and toward all shortly before the deadline.
/// Parties 0 to 3 and the slow ones are then a quorum that holds the earlier dealings of all stages.
#[test]
#[ignore = "second tier"]
fn earlier_dealings_of_slow_dealers_cost_only_one_epoch() {
    let count_epochs = |seed| -> TestResult<u64> {
        let mut simulation = start_cluster(build_config(10), seed)?;
        let start_time = simulation.get_time();
        simulation.limit_uplinks(select_parties(7..10), select_parties(4..7));
        let mut job = build_job(TopKAlgorithm::FilterFirst);
        job.shape.counterparty_count = 20_000;
        simulation.start_job(job);
        simulation.run_for(DEADLINE - Duration::from_secs(4));
        simulation.start_fault(FaultKind::SlowUplink, select_parties(7..10));
        measure_job_time(&mut simulation, start_time)?;
        Ok(count_epoch_changes(&simulation))
    };
    let epoch_counts: Vec<_> = (0..4)
        .into_par_iter()
        .map(|seed| count_epochs(seed).expect("the job finishes"))
        .collect();
    assert_eq!(epoch_counts, [1; 4]);
}
