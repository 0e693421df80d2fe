//! Dealers that fail, and the stock of jobs that are not due.

use std::time::Duration;

use quorate_circuit::report::TopKAlgorithm;
use quorate_sim::history::{DealingFault, FaultKind};
use quorate_sim::oracle::ReportShape;
use quorate_sim::{ClusterConfig, JobScript, Simulation};
use quorate_types::ids::{BankSet, PartyId, PartySet};

use crate::common::{TestResult, select_parties, start_cluster};
use crate::dealt::{
    PARTY_COUNT, Sweep, TIMEOUT, build_config, build_open_job, build_restart_configs,
    expect_results, find_maximum, measure_peak, submit_jobs, sweep_delays,
};

/// Cuts party 6 off from `fault_time` on, and kills parties 0 and 1 when it returns.
fn kill_dealers_halfway(config: &ClusterConfig, fault_time: Duration) -> Sweep {
    sweep_delays(200, |seed, delay| {
        let mut simulation = start_cluster(config.clone(), seed)?;
        simulation.start_job(build_open_job(Duration::from_secs(3)));
        simulation.run_for(fault_time);
        // The corrections of parties 0 and 1 do not reach party 6 before they die.
        let partition = simulation.start_fault(FaultKind::Partition, select_parties([6]));
        simulation.run_for(delay);
        simulation.start_fault(FaultKind::PowerLoss, select_parties(0..2));
        simulation.end_fault(partition);
        Ok(simulation)
    })
}

#[test]
#[ignore = "second tier"]
fn dealers_that_die_halfway_cost_at_most_an_epoch() {
    let mut config = build_config(PARTY_COUNT);
    // Without a budget, dealing starts when the job is due.
    config.engine.memory_budget_bytes = 0;
    let sweep = kill_dealers_halfway(&config, Duration::from_millis(2900));
    assert!(sweep.has_fault(DealingFault::IncompleteDealing, false));
    assert_eq!(sweep.max_epoch_count, 1);
}

#[test]
#[ignore = "second tier"]
fn dealers_that_die_after_dealing_before_due_cost_no_epoch() {
    let sweep = kill_dealers_halfway(&build_config(PARTY_COUNT), Duration::from_millis(2900));
    assert_eq!(sweep.max_epoch_count, 0);
}

#[test]
#[ignore = "second tier"]
fn dealers_that_die_halfway_before_due_cost_at_most_an_epoch() {
    let sweep = kill_dealers_halfway(&build_config(PARTY_COUNT), Duration::ZERO);
    assert!(sweep.has_fault(DealingFault::IncompleteDealing, true));
    assert_eq!(sweep.max_epoch_count, 1);
}

#[test]
#[ignore = "second tier"]
fn a_dealer_restored_before_due_repeats_its_dealings_exactly() {
    let kinds = [FaultKind::RestoredDisk, FaultKind::RestoredMachine];
    let configs = build_restart_configs(PARTY_COUNT);
    for (kind, config) in configs
        .iter()
        .flat_map(|config| kinds.map(|kind| (kind, config)))
    {
        let sweep = sweep_delays(200, |seed, delay| {
            let mut simulation = start_cluster(config.clone(), seed)?;
            let outage = simulation.start_fault(FaultKind::Kill, select_parties(0..2));
            simulation.take_backup(select_parties([3]));
            simulation.start_job(build_open_job(Duration::from_secs(8)));
            simulation.run_for(delay);
            let restore = simulation.start_fault(kind, select_parties([3]));
            simulation.end_fault(restore);
            simulation.end_fault(outage);
            Ok(simulation)
        });
        assert!(sweep.has_fault(DealingFault::RestoredDealer, true));
        assert_eq!(sweep.max_epoch_count, 0);
    }
}

/// The checker compares every share that a party sends under one label, before and after.
#[test]
#[ignore = "second tier"]
fn a_dealer_restored_from_backup_repeats_its_dealings_exactly() {
    for kind in [FaultKind::RestoredDisk, FaultKind::RestoredMachine] {
        let sweep = sweep_delays(300, |seed, delay| {
            let mut simulation = start_cluster(build_config(PARTY_COUNT), seed)?;
            // With two parties away, every other party is a dealer of every segment.
            let outage = simulation.start_fault(FaultKind::Kill, select_parties(0..2));
            submit_jobs(&mut simulation, PARTY_COUNT, 1)?;
            simulation.take_backup(select_parties([3]));
            simulation.run_for(delay);
            let restore = simulation.start_fault(kind, select_parties([3]));
            simulation.end_fault(restore);
            simulation.end_fault(outage);
            Ok(simulation)
        });
        assert!(sweep.has_fault(DealingFault::RestoredDealer, false));
    }
}

fn get_stock_bytes(simulation: &Simulation) -> u64 {
    find_maximum(simulation, |statistics| {
        statistics.randomness_stock_bytes as u64
    })
}

#[test]
fn a_job_that_was_dealt_before_due_never_waits_although_a_bank_is_absent() -> TestResult {
    let mut simulation = start_cluster(build_config(PARTY_COUNT), 8)?;
    simulation.start_job(build_open_job(Duration::from_secs(6)));
    simulation.run_for(Duration::from_secs(4));
    assert!(get_stock_bytes(&simulation) > 0);
    expect_results(&mut simulation)?;
    assert_eq!(
        find_maximum(&simulation, |statistics| statistics.randomness_wait_ms),
        0
    );
    assert_eq!(get_stock_bytes(&simulation), 0);
    Ok(())
}

#[test]
fn a_short_job_needs_no_epoch_if_dealers_die_and_others_restart_before_it_is_due() {
    let sweep = sweep_delays(100, |seed, delay| {
        let mut simulation = start_cluster(build_config(PARTY_COUNT), seed)?;
        let shape = ReportShape {
            counterparty_count: 1,
            top_count: 1,
        };
        simulation.start_job(JobScript {
            shape,
            algorithm: TopKAlgorithm::Shuffle,
            ..build_open_job(Duration::from_secs(12))
        });
        simulation.run_for(Duration::from_secs(3) + delay);
        simulation.start_fault(FaultKind::Kill, select_parties(0..2));
        let restart = simulation.start_fault(FaultKind::Kill, select_parties(2..7));
        simulation.end_fault(restart);
        Ok(simulation)
    });
    assert_eq!(sweep.max_epoch_count, 0);
}

#[test]
fn open_jobs_share_a_quarter_of_the_budget_and_a_cancelled_one_frees_its_stock() -> TestResult {
    let mut config = build_config(PARTY_COUNT);
    config.engine.memory_budget_bytes = 400 << 10;
    let mut simulation = start_cluster(config, 9)?;
    for index in 0..10 {
        simulation.start_job(JobScript {
            id: format!("job-{index}"),
            cancel_delay: Some(Duration::from_secs(6)),
            ..build_open_job(Duration::from_secs(20))
        });
    }
    let peak_bytes = measure_peak(&mut simulation, Duration::from_secs(5), get_stock_bytes);
    assert!((1..=100 << 10).contains(&peak_bytes), "{peak_bytes}");
    simulation.finish_run()?;
    assert_eq!(get_stock_bytes(&simulation), 0);
    Ok(())
}

/// Returns what party 0 of 16 deals for an open job while the last `faulty_count` have `fault`.
fn count_dealt_bytes(fault: FaultKind, faulty_count: u8) -> TestResult<u64> {
    let mut simulation = start_cluster(build_config(16), 1)?;
    simulation.start_fault(fault, select_parties(16 - faulty_count..16));
    simulation.run_for(Duration::from_secs(1));
    simulation.start_job(JobScript {
        shape: ReportShape {
            counterparty_count: 2000,
            top_count: 5,
        },
        ..build_open_job(Duration::from_secs(60))
    });
    simulation.run_for(Duration::from_secs(6));
    let statistics = simulation.get_statistics(PartyId(0));
    let statistics = statistics.expect("party 0 runs").engine;
    assert_eq!(
        statistics.early_segment_count, 2,
        "{faulty_count} x {fault:?}"
    );
    Ok(statistics.dealt_sent_bytes)
}

#[test]
#[ignore = "second tier"]
fn dealings_are_only_as_long_as_the_number_of_absent_or_slow_dealers_requires() -> TestResult {
    let full_bytes = count_dealt_bytes(FaultKind::Kill, 5)?;
    // 11 dealings yield 6 outputs, 13 yield 8, and 15 yield 10.
    for (absent_count, expected_percent) in [(3, 75), (1, 60)] {
        let percent = 100 * count_dealt_bytes(FaultKind::Kill, absent_count)? / full_bytes;
        assert!(percent.abs_diff(expected_percent) <= 1, "{percent}%");
    }
    // Their corrections outlast the run, and no claim waits for them.
    count_dealt_bytes(FaultKind::SlowUplink, 5).map(drop)
}

#[test]
fn nobody_asks_a_spare_dealer_on_a_slow_uplink_to_repeat_its_dealings() -> TestResult {
    let mut simulation = start_cluster(build_config(16), 1)?;
    simulation.start_fault(FaultKind::SlowUplink, select_parties([0]));
    let mut job = build_open_job(Duration::from_secs(60));
    job.shape.counterparty_count = 2000;

    simulation.start_job(job);
    simulation.run_for(Duration::from_secs(20));
    let [slow_bytes, fast_bytes] = [0, 1].map(|index| {
        let statistics = simulation.get_statistics(PartyId(index));
        statistics.expect("the party runs").engine.dealt_sent_bytes
    });
    assert!(slow_bytes <= fast_bytes, "party 0 repeated its dealings");
    Ok(())
}

/// Returns the virtual time of a report at 16 parties. The 3 that fail just before it is due
/// leave exactly the dealers of two parts, `slow_parties` included.
fn time_report_with_13_dealers(slow_parties: PartySet) -> TestResult<Duration> {
    let mut simulation = start_cluster(build_config(16), 1)?;
    simulation.start_fault(FaultKind::SlowUplink, slow_parties);
    let shape = ReportShape {
        counterparty_count: 9000,
        top_count: 200,
    };
    simulation.start_job(JobScript {
        algorithm: TopKAlgorithm::FilterFirst,
        deadline: Duration::from_secs(10),
        ..JobScript::new("job", shape, BankSet::from_indices(0..8).iter())
    });
    simulation.run_for(Duration::from_millis(9500));
    simulation.start_fault(FaultKind::Kill, select_parties(13..16));
    let (mut elapsed, step) = (Duration::ZERO, Duration::from_millis(100));
    while find_maximum(&simulation, |statistics| statistics.finished_job_count) == 0 {
        assert!(elapsed < TIMEOUT, "the job did not finish");
        simulation.run_for(step);
        elapsed += step;
    }
    expect_results(&mut simulation)?;
    Ok(elapsed)
}

#[test]
#[ignore = "second tier"]
fn slow_dealer_does_not_pace_a_job_whose_other_spare_dealers_fail() -> TestResult {
    let reference_time = time_report_with_13_dealers(PartySet::default())?;
    let job_time = time_report_with_13_dealers(select_parties([12]))?;
    assert!(
        job_time < reference_time * 5 / 4,
        "job_time is {job_time:?}, and reference_time is {reference_time:?}"
    );
    Ok(())
}
