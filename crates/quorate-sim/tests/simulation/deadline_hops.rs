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
    /// Its client dies after it has reached two parties. A third one has this fault at the deadline.
    Partial(FaultKind),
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
    if matches!(last_input, LastInput::Partial(_)) {
        (submission.delay, submission.lifetime) = (4 * SECOND, Some(SECOND));
        (submission.is_retried, job.deadline) = (false, 20 * SECOND);
    }
    (job.submissions).extend((last_input != LastInput::Absent).then_some(submission));
    simulation.start_job(job);
    if let LastInput::Partial(kind) = last_input {
        simulation.run_for(4 * SECOND);
        let outage = simulation.start_fault(FaultKind::Kill, select_parties([0, 1]));
        simulation.run_for(6 * SECOND);
        simulation.end_fault(outage);
        simulation.run_for(5 * SECOND);
        // The second fault of a full disk also fails its records.
        for _ in 0..1 + usize::from(kind == FaultKind::FullDisk) {
            simulation.start_fault(kind, select_parties([0]));
        }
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
    assert_slowdowns(&compare_programs(LastInput::Partial(FaultKind::Kill)), 9.5);
}

/// That timer takes at least a second.
#[test]
fn a_partial_upload_does_not_make_the_closing_wait_for_a_ballot_timer() -> TestResult {
    for seed in [0, 5, 19] {
        let reference_time = measure_job_time(seed, LastInput::Absent)?;
        let time = measure_job_time(seed, LastInput::Partial(FaultKind::Kill))?;
        assert!(
            time < reference_time + SECOND,
            "seed={seed}: time={time:?}, reference_time={reference_time:?}"
        );
    }
    Ok(())
}

/// Asserts that the fault `kind` delays a closing by less than `max_delay` more than a stopped party does.
fn assert_closing_delay(kind: FaultKind, max_delay: Duration) -> TestResult {
    for seed in [0, 5, 19] {
        let reference_time = measure_job_time(seed, LastInput::Partial(FaultKind::Kill))?;
        let time = measure_job_time(seed, LastInput::Partial(kind))?;
        assert!(
            time < reference_time + max_delay,
            "seed={seed}: time={time:?}, reference_time={reference_time:?}"
        );
    }
    Ok(())
}

/// The slow link adds 400 ms to each hop.
#[test]
fn a_contested_closing_waits_for_no_party_on_a_slow_link() -> TestResult {
    assert_closing_delay(FaultKind::SlowLink, Duration::from_millis(200))
}

/// The party reports its failed write within a tick and a hop. The ballot timer takes at least a second.
#[test]
fn a_contested_closing_waits_for_no_party_that_cannot_write() -> TestResult {
    assert_closing_delay(FaultKind::FullDisk, Duration::from_millis(400))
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
