//! P3 without the allowance for the hops that agree on a missing input.

use std::time::Duration;

use quorate_math::SharingParameters;
use quorate_sim::checker::measure_job_times;
use quorate_sim::history::{Event, EventKind, FaultKind};
use quorate_sim::oracle::ReportShape;
use quorate_sim::random_program::RandomProgram;
use quorate_sim::{ClusterConfig, JobScript, Scenario};
use quorate_types::ids::BankSet;

use crate::common::{TestResult, assert_slowdowns, select_parties, start_cluster};
use crate::party_changes::SECOND;

const PARTY_COUNT: usize = 4;

/// What becomes of the last bank's input.
#[derive(Clone, Copy, PartialEq)]
enum LastInput {
    Saved,
    Absent,
    /// Its client dies after it has reached two parties. A third one is down at the deadline.
    Partial,
}

/// Returns the time from due to the result of a random program.
fn measure_job_time(seed: u64, last_input: LastInput) -> TestResult<Duration> {
    let parameters = SharingParameters::new(PARTY_COUNT, 1).expect("the parameters are allowed");
    let mut config = ClusterConfig::new(parameters);
    config.latency = Duration::from_millis(20)..=Duration::from_millis(150);
    let mut simulation = start_cluster(config, seed)?;
    let shape = ReportShape {
        counterparty_count: 1,
        top_count: 1,
    };
    let mut job = JobScript::new("job", shape, BankSet::with_all(PARTY_COUNT).iter());
    job.program = Some(RandomProgram {
        seed,
        bank_count: PARTY_COUNT,
    });
    job.deadline = 5 * SECOND;
    let mut submission = job.submissions.remove(PARTY_COUNT - 1);
    if last_input == LastInput::Partial {
        (submission.delay, submission.lifetime) = (4 * SECOND, Some(SECOND));
        (submission.is_retried, job.deadline) = (false, 20 * SECOND);
    }
    (job.submissions).extend((last_input != LastInput::Absent).then_some(submission));
    simulation.start_job(job);
    if last_input == LastInput::Partial {
        simulation.run_for(4 * SECOND);
        let outage = simulation.start_fault(FaultKind::Kill, select_parties([0, 1]));
        simulation.run_for(6 * SECOND);
        simulation.end_fault(outage);
        simulation.run_for(5 * SECOND);
        simulation.start_fault(FaultKind::Kill, select_parties([0]));
    }
    Ok(measure_job_times(&simulation.finish_run()?)["job"])
}

/// Returns the slowdown that `last_input` causes in each of 40 programs.
fn compare_programs(last_input: LastInput) -> Vec<f64> {
    Vec::from_iter((0..40).map(|seed| {
        let [no_fault_time, time] = [LastInput::Saved, last_input]
            .map(|input| measure_job_time(seed, input).expect("the run keeps every other promise"));
        time.div_duration_f64(no_fault_time)
    }))
}

/// A known issue. Some of the programs take fewer hops after their last input than the closing does.
#[test]
#[should_panic(expected = "late jobs")]
#[ignore = "second tier"]
fn a_short_job_that_closes_at_its_deadline_takes_at_most_three_times_its_no_fault_time() {
    assert_slowdowns(&compare_programs(LastInput::Absent), 5.5);
}

/// The same issue. The parties' endorsements differ, so the closing needs a ballot.
#[test]
#[should_panic(expected = "late jobs")]
#[ignore = "second tier"]
fn a_short_job_with_a_partial_upload_takes_at_most_three_times_its_no_fault_time() {
    assert_slowdowns(&compare_programs(LastInput::Partial), 9.5);
}

/// That timer takes at least a second.
#[test]
fn a_partial_upload_does_not_make_the_closing_wait_for_a_ballot_timer() -> TestResult {
    for seed in [0, 5, 19] {
        let reference_time = measure_job_time(seed, LastInput::Absent)?;
        let time = measure_job_time(seed, LastInput::Partial)?;
        assert!(
            time < reference_time + SECOND,
            "seed={seed}: time={time:?}, reference_time={reference_time:?}"
        );
    }
    Ok(())
}

/// Returns the ratio of the times with and without faults of each job of `seed`.
fn measure_slowdowns(seed: u64) -> Vec<f64> {
    let history =
        (Scenario::from_seed(seed).run_simulation()).expect("the run keeps P3 with the allowance");
    let job_times = measure_job_times(&history);
    let get_slowdown = |event: &Event| match &event.kind {
        EventKind::JobCreated {
            job, no_fault_time, ..
        } => Some(job_times.get(job)?.div_duration_f64((*no_fault_time)?)),
        _ => None,
    };
    history.events.iter().filter_map(get_slowdown).collect()
}

/// The seeds have minority outages during short jobs, and keep P3 without the allowance.
#[test]
#[ignore = "second tier"]
fn short_jobs_under_outages_take_at_most_three_times_their_no_fault_time() {
    let slowdowns = [4286, 500_002_893, 500_003_074, 500_004_371].map(measure_slowdowns);
    assert_slowdowns(&slowdowns.concat(), 3.0);
}
