//! P3 for a job that becomes due while the parties change.

use std::time::Duration;

use quorate_math::SharingParameters;
use quorate_sim::checker::measure_job_times;
use quorate_sim::history::{EventKind, FaultKind, SubmitOutcome};
use quorate_sim::random_program::RandomProgram;
use quorate_sim::{ClusterConfig, JobScript};
use quorate_types::ids::BankSet;

use crate::common::{TestResult, assert_slowdowns, select_parties, start_cluster};
use crate::party_changes::{SECOND, SHAPE, TIMEOUT, rekey_parties};
use crate::seal_conditions::is_sealed;

const PARTY_COUNT: usize = 4;
/// From the job's creation to the proposal.
const CHANGE_DELAY: Duration = Duration::from_secs(4);

/// What happens while the job is open.
#[derive(Clone, Copy)]
enum Disturbance {
    None,
    Change,
    /// A change, and this fault of one party from the seal on.
    FaultAtSeal(FaultKind),
}

/// Returns the time from due to the result. The job's last bank submits `delay` after the proposal. If that bank
/// `is_absent`, the deadline is then.
fn measure_job_time(
    (is_dealt, is_absent, delay): (bool, bool, Duration),
    disturbance: Disturbance,
) -> TestResult<Duration> {
    let mut parameters = SharingParameters::new(PARTY_COUNT, 1);
    if is_dealt {
        parameters = parameters.and_then(SharingParameters::with_dealt_randomness);
    }
    let config = ClusterConfig::new(parameters.expect("the size is allowed"));
    let mut simulation = start_cluster(config, 1)?;
    let mut job = JobScript::new("job", SHAPE, BankSet::with_all(PARTY_COUNT).iter());
    job.submissions[0].delay = CHANGE_DELAY + delay;
    if is_absent {
        job.deadline = job.submissions.remove(0).delay;
    }
    simulation.start_job(job);
    simulation.run_for(CHANGE_DELAY);
    if !matches!(disturbance, Disturbance::None) {
        simulation.start_party_changes(&[rekey_parties([1])]);
    }
    if let Disturbance::FaultAtSeal(kind) = disturbance {
        simulation.run_until("the epoch is sealed", TIMEOUT, is_sealed)?;
        simulation.start_fault(kind, select_parties([2]));
    }
    Ok(measure_job_times(&simulation.finish_run()?)["job"])
}

/// Returns the ratios of the job times with `disturbance` and with `reference`, for due times around the seal.
fn measure_slowdowns(
    is_absent: bool,
    reference: Disturbance,
    disturbance: Disturbance,
) -> Vec<f64> {
    let cases = [false, true]
        .into_iter()
        .flat_map(|is_dealt| (1..=6).map(move |step| (is_dealt, is_absent, step * SECOND * 3 / 4)));
    Vec::from_iter(cases.map(|case| {
        let [reference_time, time] = [reference, disturbance].map(|disturbance| {
            measure_job_time(case, disturbance).expect("the run keeps every other promise")
        });
        time.div_duration_f64(reference_time)
    }))
}

/// A known issue: the job waits for the start of the new parties, and for its inputs.
#[test]
#[should_panic(expected = "late jobs")]
#[ignore = "second tier"]
fn a_job_whose_last_input_meets_a_change_takes_at_most_three_times_its_no_fault_time() {
    assert_slowdowns(
        &measure_slowdowns(false, Disturbance::None, Disturbance::Change),
        5.5,
    );
}

/// The same issue. The seal also postpones the deadline.
#[test]
#[should_panic(expected = "late jobs")]
#[ignore = "second tier"]
fn a_job_whose_deadline_meets_a_change_takes_at_most_three_times_its_no_fault_time() {
    assert_slowdowns(
        &measure_slowdowns(true, Disturbance::None, Disturbance::Change),
        7.5,
    );
}

/// The same issue. The job ends at the old parties on time, but clients ask only the new ones.
#[test]
#[should_panic(expected = "late jobs")]
#[ignore = "second tier"]
fn a_job_that_runs_at_the_seal_takes_at_most_three_times_its_no_fault_time() {
    let measure_time = |has_change| -> TestResult<Duration> {
        let parameters = SharingParameters::new(PARTY_COUNT, 1).expect("the size is allowed");
        let mut simulation = start_cluster(ClusterConfig::new(parameters), 1)?;
        // One of these jobs gets its last input just before the seal.
        let delays = Vec::from_iter((0..12).map(|step| CHANGE_DELAY + step * SECOND / 4));
        for (index, &delay) in delays.iter().enumerate() {
            let banks = BankSet::with_all(PARTY_COUNT).iter();
            let mut job = JobScript::new(&format!("job-{index}"), SHAPE, banks);
            job.program = Some(RandomProgram {
                seed: 7,
                bank_count: PARTY_COUNT,
            });
            job.submissions[0].delay = delay;
            simulation.start_job(job);
        }
        simulation.run_for(CHANGE_DELAY);
        if has_change {
            simulation.start_party_changes(&[rekey_parties([1])]);
            simulation.run_until("the epoch is sealed", TIMEOUT, is_sealed)?;
        } else {
            simulation.run_for(TIMEOUT);
        }
        let is_due = |index: &usize| {
            let saved_count = simulation.count_events(|kind| {
                matches!(kind, EventKind::SubmitEnded(submission, SubmitOutcome::Saved)
                    if submission.job == format!("job-{index}"))
            });
            saved_count == PARTY_COUNT
        };
        let due_indices = Vec::from_iter((0..delays.len()).filter(is_due));
        let times = measure_job_times(&simulation.finish_run()?);
        let due_times = (due_indices.iter()).map(|index| times[&format!("job-{index}")]);
        Ok(due_times.max().expect("a job is due before the seal"))
    };
    let [no_fault_time, time] = [false, true]
        .map(|has_change| measure_time(has_change).expect("the run keeps every other promise"));
    assert_slowdowns(&[time.div_duration_f64(no_fault_time)], 8.5);
}

#[test]
#[ignore = "second tier"]
fn a_party_that_fails_at_the_seal_at_most_triples_the_time_of_a_job() {
    for kind in [FaultKind::Kill, FaultKind::Freeze] {
        let slowdowns =
            measure_slowdowns(false, Disturbance::Change, Disturbance::FaultAtSeal(kind));
        assert_slowdowns(&slowdowns, 3.0);
    }
}
