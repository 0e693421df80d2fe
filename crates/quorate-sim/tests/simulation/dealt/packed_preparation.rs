//! Packed preparations on 10 parties with t=3. Two lanes take 9 of them, and an unpacked layer takes 7.

use std::time::Duration;

use quorate_circuit::report::TopKAlgorithm;
use quorate_engine::engine::{self, Body, PieceKind};
use quorate_protocol::message::Message;
use quorate_sim::history::{FaultKind, InputSeed};
use quorate_sim::oracle::ReportShape;
use quorate_sim::random_program::RandomProgram;
use quorate_sim::{FIRST_DEALT_SEED, FIRST_PACKED_SEED, JobScript, Scenario, Simulation};
use quorate_types::ids::{BankSet, PartyId};
use rayon::prelude::*;

use crate::common::{TestResult, select_parties, start_cluster};
use crate::dealt::{TIMEOUT, build_config, count_epoch_changes, expect_results, find_maximum};

const PARTY_COUNT: usize = 10;
/// A job with this deadline is prepared when it becomes due.
const LATE_DEADLINE: Duration = Duration::from_secs(16);
/// One with this deadline waits for its preparation.
const EARLY_DEADLINE: Duration = Duration::from_secs(2);

fn start_packed_cluster(lane_count: usize, seed: u64) -> TestResult<Simulation> {
    let mut config = build_config(PARTY_COUNT);
    config.engine.packed_lane_count = Some(lane_count);
    config.has_cleartext_search = true;
    // Odd seeds use the coded form.
    config.engine.coding_threshold_bytes *= usize::from(seed.is_multiple_of(2));
    start_cluster(config, seed)
}

/// Returns a job to which the last three banks do not submit.
fn build_job(deadline: Duration) -> JobScript {
    let shape = ReportShape {
        counterparty_count: 300,
        top_count: 5,
    };
    JobScript {
        algorithm: TopKAlgorithm::FilterFirst,
        deadline,
        ..JobScript::new("job", shape, BankSet::with_all(7).iter())
    }
}

fn count_preparations(simulation: &Simulation) -> u64 {
    find_maximum(simulation, |statistics| statistics.prepared_job_count)
}

fn wait_for_preparation(simulation: &mut Simulation, count: u64) -> TestResult {
    simulation.run_until("the job is prepared", TIMEOUT, |simulation| {
        count_preparations(simulation) == count
    })?;
    simulation.run_for(Duration::from_secs(1));
    Ok(())
}

/// Starts a cold job, and the `fault` of three parties after a delay. Returns the time from the creation to the first result.
fn measure_cold_job(
    simulation: &mut Simulation,
    fault: Option<(FaultKind, Duration)>,
) -> TestResult<Duration> {
    let start_time = simulation.get_time();
    simulation.start_job(build_job(EARLY_DEADLINE));
    if let Some((kind, delay)) = fault {
        simulation.run_for(delay);
        simulation.start_fault(kind, select_parties(7..10));
    }
    simulation.run_until("the job finishes", TIMEOUT, |simulation| {
        find_maximum(simulation, |statistics| statistics.finished_job_count) > 0
    })?;
    let duration = simulation.get_time() - start_time;
    expect_results(simulation).map(|_| duration)
}

#[test]
fn any_unpacked_quorum_runs_the_job_of_a_finished_preparation() -> TestResult {
    let mut simulation = start_packed_cluster(2, 1)?;
    simulation.start_fault(FaultKind::Kill, select_parties([9]));
    simulation.start_job(build_job(LATE_DEADLINE));
    wait_for_preparation(&mut simulation, 1)?;
    simulation.start_fault(FaultKind::Kill, select_parties(7..9));
    expect_results(&mut simulation)?;
    assert_eq!(count_epoch_changes(&simulation), 0);
    Ok(())
}

#[test]
fn a_cold_report_and_a_program_are_packed_and_send_no_cleartext() -> TestResult {
    let mut simulation = start_packed_cluster(2, 1)?;
    let banks = BankSet::with_all(PARTY_COUNT);
    let mut report = build_job(LATE_DEADLINE);
    let mut programs = (0..).map(|seed| RandomProgram {
        seed,
        bank_count: PARTY_COUNT,
    });
    let program = JobScript {
        program: programs.find(|program| program.build_program().to_filtered().is_some()),
        ..JobScript::new("program", report.shape, banks.iter())
    };
    report.submissions = program.submissions.clone();
    (report.submissions.iter_mut()).for_each(|submission| submission.input = InputSeed::PLANTED);
    [report, program]
        .into_iter()
        .for_each(|job| simulation.start_job(job));
    expect_results(&mut simulation)?;
    assert_eq!(
        (
            count_preparations(&simulation),
            count_epoch_changes(&simulation)
        ),
        (2, 0)
    );
    Ok(())
}

#[test]
fn too_few_healthy_parties_skip_the_packed_preparation_at_once() -> TestResult {
    let [unpacked_time, skipped_time] = [1, 2].map(|lane_count| {
        let mut simulation = start_packed_cluster(lane_count, 2)?;
        simulation.start_fault(FaultKind::Kill, select_parties(8..10));
        simulation.run_for(Duration::from_secs(1));
        let duration = measure_cold_job(&mut simulation, None)?;
        assert_eq!(
            (
                count_preparations(&simulation),
                count_epoch_changes(&simulation)
            ),
            (0, 0)
        );
        TestResult::Ok(duration)
    });
    assert!(skipped_time? <= unpacked_time? + Duration::from_millis(200));
    Ok(())
}

#[test]
fn a_corrupted_packed_share_makes_the_job_fall_back() -> TestResult {
    [EARLY_DEADLINE, LATE_DEADLINE]
        .into_par_iter()
        .try_for_each(|deadline| {
            let mut simulation = start_packed_cluster(2, 2)?;
            simulation.start_fault(FaultKind::Kill, select_parties([9]));
            simulation.record_fault_start(FaultKind::CorruptedMemory, select_parties([8]));
            simulation.set_message_filter(|sender, message| {
                if let Message::Engine(engine::Message::Job {
                    body: Body::Piece(header, PieceKind::Shares),
                    payload,
                    ..
                }) = message
                    && sender == PartyId(8)
                    && payload.len() < header.size_bytes
                {
                    *payload = [&[!payload[0]], &payload[1..]].concat().into();
                }
            });
            simulation.start_job(build_job(deadline));
            simulation.finish_run()?;
            assert!(find_maximum(&simulation, |statistics| statistics.stopped_attempt_count) > 0);
            assert!(count_preparations(&simulation) == 0 && simulation.count_results() > 0);
            Ok(())
        })
}

#[test]
fn an_open_job_is_packed_again_for_a_restarted_party() -> TestResult {
    let mut simulation = start_packed_cluster(2, 2)?;
    simulation.start_job(build_job(LATE_DEADLINE));
    wait_for_preparation(&mut simulation, 1)?;
    let restart = simulation.start_fault(FaultKind::Kill, select_parties([0]));
    simulation.end_fault(restart);
    wait_for_preparation(&mut simulation, 2)?;
    simulation.start_fault(FaultKind::Kill, select_parties(7..10));
    expect_results(&mut simulation)?;
    assert_eq!(count_epoch_changes(&simulation), 1);
    Ok(())
}

#[test]
#[ignore = "second tier"]
fn a_cold_job_falls_back_within_three_times_its_duration() -> TestResult {
    let kinds = [FaultKind::Kill, FaultKind::Freeze, FaultKind::SlowUplink];
    let no_fault_time = measure_cold_job(&mut start_packed_cluster(2, 2)?, None)? - EARLY_DEADLINE;
    (0..18).into_par_iter().try_for_each(|index| {
        let fault = (kinds[index % 3], Duration::from_millis(200) * index as u32);
        let job_time =
            measure_cold_job(&mut start_packed_cluster(2, 2)?, Some(fault))? - EARLY_DEADLINE;
        assert!(
            job_time <= 3 * no_fault_time,
            "{fault:?}: {job_time:?}, against {no_fault_time:?}"
        );
        Ok(())
    })
}

#[test]
#[ignore = "second tier"]
fn the_first_packed_seeds_keep_every_promise() {
    let first_seed = FIRST_DEALT_SEED + FIRST_PACKED_SEED;
    (first_seed..first_seed + 8)
        .into_par_iter()
        .for_each(|seed| {
            if let Err(error) = Scenario::from_seed(seed).run_simulation() {
                panic!("seed {seed}: {error}");
            }
        });
}

#[test]
fn a_due_job_that_has_waited_for_the_only_preparation_is_not_packed() -> TestResult {
    let mut config = build_config(7);
    (
        config.engine.packed_lane_count,
        config.engine.memory_budget_bytes,
    ) = (Some(2), 1);
    let mut simulation = start_cluster(config, 1)?;
    for (id, delay) in [
        ("first", Duration::ZERO),
        ("second", Duration::from_secs(1)),
    ] {
        simulation.start_job(JobScript {
            id: id.into(),
            delay,
            ..build_job(EARLY_DEADLINE)
        });
    }
    expect_results(&mut simulation)?;
    assert_eq!(count_preparations(&simulation), 1);
    Ok(())
}
