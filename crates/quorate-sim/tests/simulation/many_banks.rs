//! Hundreds of banks without a party submit to several jobs at the same instant. All times are simulated.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use quorate_math::SharingParameters;
use quorate_sim::history::{EventKind, SubmitOutcome};
use quorate_sim::oracle::ReportShape;
use quorate_sim::{ClusterConfig, JobScript};
use quorate_types::ids::BankSet;

use crate::common::{TestResult, start_cluster};

const BANK_COUNT: usize = 250;
const LEAD_TIME: Duration = Duration::from_secs(5);
const SHAPE: ReportShape = ReportShape {
    counterparty_count: 8,
    top_count: 5,
};

/// Returns the time from the submissions to the last result, and the number of messages between the parties in it.
/// Panics if a submission was repeated.
fn measure_burst(job_count: usize) -> TestResult<(Duration, usize)> {
    let config = ClusterConfig {
        bank_count: BANK_COUNT,
        ..ClusterConfig::new(SharingParameters::new(4, 1).expect("the parameters are allowed"))
    };
    let mut simulation = start_cluster(config, 1)?;
    for index in 0..job_count {
        let banks = BankSet::with_all(BANK_COUNT);
        let mut job = JobScript::new(&format!("job-{index}"), SHAPE, banks.iter());
        (job.submissions.iter_mut()).for_each(|submission| submission.delay = LEAD_TIME);
        simulation.start_job(job);
    }
    simulation.run_for(LEAD_TIME);
    let message_count = Rc::new(Cell::new(0));
    let recorded_count = message_count.clone();
    simulation.set_message_filter(move |_, _| recorded_count.set(recorded_count.get() + 1));
    let started_at = simulation.get_time();
    simulation.run_until("the results arrive", 10 * LEAD_TIME, |simulation| {
        simulation.count_results() == job_count
    })?;
    let attempt_count = simulation.count_events(|kind| matches!(kind, EventKind::SubmitStarted(_)));
    let saved_count = simulation
        .count_events(|kind| matches!(kind, EventKind::SubmitEnded(_, SubmitOutcome::Saved)));
    assert_eq!([attempt_count, saved_count], [job_count * BANK_COUNT; 2]);
    Ok((simulation.get_time() - started_at, message_count.get()))
}

/// The simulator charges no CPU time, so any further delay or message would be due to the protocol.
fn compare_with_lone_job(job_count: usize) -> TestResult {
    let (lone, burst) = rayon::join(|| measure_burst(1), || measure_burst(job_count));
    let ((lone_time, lone_message_count), (burst_time, burst_message_count)) = (lone?, burst?);
    assert!(
        burst_time <= lone_time.mul_f64(1.25),
        "burst_time is {burst_time:?}, and lone_time is {lone_time:?}"
    );
    assert!(
        burst_message_count <= job_count * lone_message_count,
        "burst_message_count is {burst_message_count}, and lone_message_count is {lone_message_count}"
    );
    Ok(())
}

#[test]
#[ignore = "second tier"]
fn hundreds_of_banks_submit_to_six_jobs_in_the_time_of_one() -> TestResult {
    compare_with_lone_job(6)
}

#[test]
#[ignore = "takes minutes"]
fn exhaustive_hundreds_of_banks_submit_to_thirty_jobs_in_the_time_of_one() -> TestResult {
    compare_with_lone_job(30)
}
