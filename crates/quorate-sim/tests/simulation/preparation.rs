//! Reports on 11 parties that are prepared before they are due.

use std::time::Duration;

use quorate_engine::engine::{self, Body, EngineStatistics};
use quorate_math::SharingParameters;
use quorate_protocol::message::Message;
use quorate_sim::checker::measure_job_times;
use quorate_sim::history::{EventKind, FaultKind, InputSeed};
use quorate_sim::oracle::ReportShape;
use quorate_sim::{ClusterConfig, JobScript, Simulation, SubmissionScript};
use quorate_types::ids::{BankSet, PartySet};

use crate::common::{TestResult, select_parties, start_cluster};

const PARTY_COUNT: usize = 11;
const TIMEOUT: Duration = Duration::from_secs(60);
const LATE_DELAY: Duration = Duration::from_secs(10);
const SHAPE: ReportShape = ReportShape {
    counterparty_count: 24,
    top_count: 10,
};

/// Returns a job to which bank 4 submits `delay` after the others.
fn build_job(delay: Duration) -> JobScript {
    let mut job = JobScript::new("job", SHAPE, BankSet::with_all(PARTY_COUNT).iter());
    job.submissions[4].delay = delay;
    job
}

/// Returns a job to which all banks submit after `delay`.
fn build_delayed_job(id: &str, delay: Duration) -> JobScript {
    let mut job = JobScript::new(id, SHAPE, BankSet::with_all(PARTY_COUNT).iter());
    for submission in &mut job.submissions {
        submission.delay = delay;
    }
    job
}

fn build_config() -> ClusterConfig {
    ClusterConfig::new(SharingParameters::new(PARTY_COUNT, 3).expect("the parameters are allowed"))
}

fn start_job(job: JobScript, seed: u64) -> TestResult<Simulation> {
    let mut simulation = start_cluster(build_config(), seed)?;
    simulation.start_job(job);
    Ok(simulation)
}

fn sum_statistics(simulation: &Simulation, get_count: fn(&EngineStatistics) -> u64) -> u64 {
    let statistics = (PartySet::with_all(PARTY_COUNT).iter())
        .filter_map(|party| simulation.get_statistics(party));
    statistics.map(|party| get_count(&party.engine)).sum()
}

fn count_preparations(simulation: &Simulation) -> u64 {
    sum_statistics(simulation, |engine| engine.prepared_job_count)
}

fn count_submissions(simulation: &Simulation) -> usize {
    simulation.count_events(|kind| matches!(kind, EventKind::SubmitEnded(..)))
}

fn wait_for_preparations(simulation: &mut Simulation, count: u64) -> TestResult {
    simulation.run_until("the parties prepare", TIMEOUT, |simulation| {
        count_preparations(simulation) >= count
    })?;
    assert_eq!(simulation.count_results(), 0);
    Ok(())
}

/// Checks the promises and the result, and returns the job time.
fn finish_job(simulation: &mut Simulation) -> TestResult<Duration> {
    let job_times = measure_job_times(&simulation.finish_run()?);
    assert!(simulation.count_results() > 0);
    Ok(job_times["job"])
}

#[test]
fn a_job_is_prepared_before_its_first_input_and_is_then_shorter() -> TestResult {
    let mut prepared = start_job(build_delayed_job("job", LATE_DELAY), 1)?;
    wait_for_preparations(&mut prepared, 11)?;
    assert_eq!(count_submissions(&prepared), 0);
    let prepared_time = finish_job(&mut prepared)?;
    assert_eq!(count_preparations(&prepared), 11);

    let mut unprepared = start_job(build_job(Duration::ZERO), 1)?;
    assert!(prepared_time < finish_job(&mut unprepared)?);
    Ok(())
}

/// Returns the parties that have opened a layer.
fn find_computing_parties(simulation: &Simulation) -> PartySet {
    let has_opened = |&party: &_| {
        (simulation.get_statistics(party)).is_some_and(|party| party.engine.opened_bytes > 0)
    };
    PartySet::with_all(PARTY_COUNT)
        .iter()
        .filter(has_opened)
        .collect()
}

#[test]
fn only_a_quorum_computes_a_preparation_and_all_parties_compute_its_job() -> TestResult {
    let mut simulation = start_job(build_delayed_job("job", LATE_DELAY), 1)?;
    wait_for_preparations(&mut simulation, 11)?;
    assert_eq!(find_computing_parties(&simulation).len(), 7);
    finish_job(&mut simulation)?;
    assert_eq!(find_computing_parties(&simulation).len(), 11);
    Ok(())
}

#[test]
fn the_standbys_take_over_a_preparation_when_four_members_freeze() -> TestResult {
    let mut simulation = start_job(build_delayed_job("job", 2 * LATE_DELAY), 1)?;
    simulation.run_until("a quorum opens a layer", TIMEOUT, |simulation| {
        find_computing_parties(simulation).len() == 7
    })?;
    let members = find_computing_parties(&simulation).iter().take(4).collect();
    let frozen_at = simulation.get_time();
    simulation.start_fault(FaultKind::Freeze, members);
    wait_for_preparations(&mut simulation, 7)?;
    let duration = simulation.get_time() - frozen_at;
    assert!(duration < Duration::from_secs(3), "duration={duration:?}");
    finish_job(&mut simulation)?;
    Ok(())
}

#[test]
fn a_job_with_an_absent_bank_reads_the_same_preparation() -> TestResult {
    let mut job = build_job(Duration::ZERO);
    job.submissions.remove(4);
    job.deadline = LATE_DELAY;
    let mut simulation = start_job(job, 2)?;
    wait_for_preparations(&mut simulation, 11)?;
    finish_job(&mut simulation)?;
    assert_eq!(count_preparations(&simulation), 11);
    Ok(())
}

#[test]
fn a_replaced_input_keeps_the_preparation() -> TestResult {
    let mut job = build_job(2 * LATE_DELAY);
    job.submissions.push(SubmissionScript {
        delay: LATE_DELAY,
        input: InputSeed(99),
        is_replacement: true,
        ..job.submissions[0].clone()
    });
    let mut simulation = start_job(job, 3)?;
    finish_job(&mut simulation)?;
    assert_eq!(count_preparations(&simulation), 11);
    Ok(())
}

#[test]
fn a_job_is_prepared_again_after_a_total_power_loss() -> TestResult {
    let mut simulation = start_job(build_job(LATE_DELAY), 4)?;
    wait_for_preparations(&mut simulation, 11)?;
    simulation.start_fault(FaultKind::PowerLoss, select_parties(0..4));
    let power_loss = simulation.start_fault(FaultKind::PowerLoss, select_parties(4..11));
    simulation.end_fault(power_loss);
    finish_job(&mut simulation)?;
    assert_eq!(count_preparations(&simulation), 7);
    Ok(())
}

#[test]
fn a_quorum_prepares_again_if_its_three_holders_could_all_be_slow() -> TestResult {
    let mut simulation = start_job(build_job(LATE_DELAY), 5)?;
    let outage = simulation.start_fault(FaultKind::Kill, select_parties(7..11));
    wait_for_preparations(&mut simulation, 7)?;
    simulation.start_fault(FaultKind::Kill, select_parties(0..4));
    simulation.end_fault(outage);
    finish_job(&mut simulation)?;
    assert_eq!(count_preparations(&simulation), 3 + 7);
    Ok(())
}

#[test]
fn a_rolling_restart_keeps_the_preparation() -> TestResult {
    let mut simulation = start_job(build_delayed_job("job", 5 * LATE_DELAY), 8)?;
    wait_for_preparations(&mut simulation, 11)?;
    for party in 0..11 {
        let restart = simulation.start_fault(FaultKind::Kill, select_parties([party]));
        simulation.end_fault(restart);
        wait_for_preparations(&mut simulation, 11)?;
    }
    finish_job(&mut simulation)?;
    // A second preparation would have counted at every party.
    assert_eq!(count_preparations(&simulation), 11);
    Ok(())
}

#[test]
fn key_rotations_keep_the_preparation() -> TestResult {
    let mut config = build_config();
    config.directory.key_rotation_period = Some(LATE_DELAY);
    config.directory.retention = 2 * LATE_DELAY;
    let mut simulation = start_cluster(config, 11)?;
    simulation.start_job(build_delayed_job("job", 4 * LATE_DELAY));
    simulation.run_until("the job ends", TIMEOUT, |simulation| {
        simulation.count_results() > 0
    })?;
    assert_eq!(count_preparations(&simulation), 11);
    Ok(())
}

/// Every party deals first in some job, and the faults hit each step from dealing to the claim.
#[test]
#[ignore = "second tier"]
fn jobs_are_prepared_although_dealers_die_or_are_restored() -> TestResult {
    for (step, kind) in (0..8).zip(
        [FaultKind::PowerLoss, FaultKind::RestoredDisk]
            .iter()
            .cycle(),
    ) {
        let mut simulation = start_cluster(build_config(), step)?;
        simulation.take_backup(select_parties(0..4));
        for id in ["job", "second", "third", "fourth"] {
            simulation.start_job(build_delayed_job(id, 2 * LATE_DELAY));
        }
        simulation.run_for(Duration::from_millis(700 + 120 * step));
        let fault = simulation.start_fault(*kind, select_parties(0..4));
        let mut party_count = 7;
        if *kind == FaultKind::RestoredDisk {
            simulation.end_fault(fault);
            party_count = 11;
        }
        wait_for_preparations(&mut simulation, 4 * party_count)?;
        assert_eq!(count_submissions(&simulation), 0);
        finish_job(&mut simulation)?;
    }
    Ok(())
}

#[test]
#[ignore = "second tier"]
fn only_the_earliest_deadline_is_prepared_if_the_budget_holds_one_preparation() -> TestResult {
    // The second job takes the memory of the first, which without a spool is prepared again afterwards.
    let mut config = build_config();
    assert_eq!(count_displaced_preparations(config.clone())?, 22);
    config.engine.spool_budget_bytes = 0;
    assert_eq!(count_displaced_preparations(config)?, 33);
    Ok(())
}

/// Returns the preparations that all parties compute for two jobs, with memory for one.
fn count_displaced_preparations(mut config: ClusterConfig) -> TestResult<u64> {
    config.engine.memory_budget_bytes = 1;
    let mut simulation = start_cluster(config, 9)?;
    let earlier_job = JobScript {
        delay: LATE_DELAY / 2,
        deadline: 2 * LATE_DELAY,
        ..build_delayed_job("job", LATE_DELAY)
    };
    for mut job in [build_delayed_job("later", 4 * LATE_DELAY), earlier_job] {
        // A preparation that exceeds the budget starts with the first input.
        job.submissions[0].delay = Duration::ZERO;
        simulation.start_job(job);
    }
    wait_for_preparations(&mut simulation, 22)?;
    assert_eq!(count_submissions(&simulation), 2);
    finish_job(&mut simulation)?;
    let count_loads = |engine: &EngineStatistics| engine.loaded_preparation_count;
    Ok(count_preparations(&simulation) - sum_statistics(&simulation, count_loads))
}

#[test]
fn a_series_prepares_its_next_occurrence_before_that_opens() -> TestResult {
    let mut simulation = start_job(build_delayed_job("series@1", Duration::ZERO), 10)?;
    simulation.run_for(2 * LATE_DELAY);
    assert!(simulation.count_results() > 0);
    assert_eq!(count_preparations(&simulation), 22);
    Ok(())
}

/// Returns the catch-up traffic of four parties that return from `outage` in the second stage.
fn measure_catch_up_bytes(outage: FaultKind) -> TestResult<u64> {
    let mut job = JobScript::new(
        "job",
        ReportShape {
            counterparty_count: 1000,
            ..SHAPE
        },
        BankSet::with_all(PARTY_COUNT).iter(),
    );
    job.submissions[4].delay = LATE_DELAY;
    let mut simulation = start_job(job, 7)?;
    wait_for_preparations(&mut simulation, 11)?;
    let outage = simulation.start_fault(outage, select_parties(7..11));
    let count_hops =
        |simulation: &Simulation| sum_statistics(simulation, |engine| engine.hop_count);
    let count_bytes =
        |simulation: &Simulation| sum_statistics(simulation, |engine| engine.catch_up_sent_bytes);
    // The parties outside the preparation's committee have fetched its result.
    let prepared_bytes = count_bytes(&simulation);
    let prepared_hop_count = count_hops(&simulation);
    simulation.run_until("7 parties open 6 layers", TIMEOUT, |simulation| {
        count_hops(simulation) >= prepared_hop_count + 7 * 6
    })?;
    simulation.start_fault(FaultKind::Freeze, select_parties(0..4));
    simulation.end_fault(outage);
    simulation.run_until("the job ends", TIMEOUT, |simulation| {
        simulation.count_results() > 0
    })?;
    let size_bytes = count_bytes(&simulation) - prepared_bytes;
    finish_job(&mut simulation)?;
    Ok(size_bytes)
}

#[test]
#[ignore = "second tier"]
fn parties_that_hold_the_preparation_fetch_smaller_snapshots() -> TestResult {
    let resumed_bytes = measure_catch_up_bytes(FaultKind::Freeze)?;
    let restarted_bytes = measure_catch_up_bytes(FaultKind::Kill)?;
    // Both fetch the same values. The prepared variables have more than 10 bytes per row.
    assert!(resumed_bytes > 0);
    assert!(
        resumed_bytes + 4 * 10 * 1000 < restarted_bytes,
        "resumed_bytes={resumed_bytes}, restarted_bytes={restarted_bytes}"
    );
    Ok(())
}

#[test]
#[ignore = "second tier"]
fn a_preparation_that_meets_corruption_is_replaced_before_its_job_is_due() -> TestResult {
    for seed in 0..6 {
        let mut simulation = start_job(build_job(3 * LATE_DELAY), seed)?;
        simulation.start_fault(FaultKind::Kill, select_parties(7..11));
        simulation.run_until("the preparation opens a layer", TIMEOUT, |simulation| {
            sum_statistics(simulation, |engine| engine.opened_bytes) > 0
        })?;
        let corruption = simulation.start_fault(FaultKind::CorruptedMemory, select_parties(0..3));
        // The random bit flips often miss the few pieces of a preparation.
        let mut first_plan = None;
        simulation.set_message_filter(move |sender, message| {
            if let Message::Engine(engine::Message::Job {
                plan,
                body: Body::Piece(..),
                payload,
                ..
            }) = message
                && sender.0 == 0
                && first_plan.get_or_insert(*plan) == plan
            {
                *payload = [&[payload[0] ^ 1], &payload[1..]].concat().into();
            }
        });
        simulation.run_for(LATE_DELAY / 2);
        // `end_fault` restarts the corrupted parties, which resets their statistics.
        let has_stopped = sum_statistics(&simulation, |engine| engine.stopped_attempt_count) > 0;
        simulation.end_fault(corruption);
        wait_for_preparations(&mut simulation, 7)?;
        assert_eq!(count_submissions(&simulation), 10);
        finish_job(&mut simulation)?;
        assert!(has_stopped, "seed={seed}");
    }
    Ok(())
}
