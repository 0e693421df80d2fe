//! P3 for a job that becomes due while the parties change.

use std::time::Duration;

use quorate_math::SharingParameters;
use quorate_sim::checker::measure_job_times;
use quorate_sim::history::FaultKind;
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

#[test]
#[ignore = "second tier"]
fn a_party_that_fails_at_the_seal_at_most_triples_the_time_of_a_job() {
    for kind in [FaultKind::Kill, FaultKind::Freeze] {
        let slowdowns =
            measure_slowdowns(false, Disturbance::Change, Disturbance::FaultAtSeal(kind));
        assert_slowdowns(&slowdowns, 3.0);
    }
}
