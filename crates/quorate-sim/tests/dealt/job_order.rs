//! Due jobs use a saturated link in their order.

use std::time::Duration;

use quorate_circuit::report::TopKAlgorithm;
use quorate_sim::JobScript;
use quorate_sim::history::FaultKind;
use quorate_sim::oracle::ReportShape;

use crate::common::{TestResult, select_parties, start_cluster};
use crate::{PARTY_COUNT, TIMEOUT, build_config, find_maximum};

/// Returns the time from the common deadline until each job has finished. Party 6 has missed all uploads, and
/// returns to a bare quorum just before that deadline.
fn list_finish_times(job_count: u64) -> TestResult<Vec<Duration>> {
    let deadline = Duration::from_secs(30);
    let mut config = build_config(PARTY_COUNT);
    config.link_bandwidth_mbit = 10;
    let mut simulation = start_cluster(config, 1)?;
    let due_time = simulation.get_time() + deadline;
    let outage = simulation.start_fault(FaultKind::Kill, select_parties([6]));
    let shape = ReportShape {
        counterparty_count: 4000,
        top_count: 20,
    };
    for index in 0..job_count {
        simulation.start_job(JobScript {
            algorithm: TopKAlgorithm::FilterFirst,
            deadline,
            ..JobScript::new(&format!("job-{index}"), shape, select_parties(0..6).iter())
        });
    }
    simulation.run_for(deadline - Duration::from_secs(2));
    simulation.start_fault(FaultKind::Kill, select_parties(0..2));
    simulation.end_fault(outage);
    let measure_time = |finished_count| {
        simulation.run_until("the jobs finish", TIMEOUT, |simulation| {
            find_maximum(simulation, |statistics| statistics.finished_job_count) >= finished_count
        })?;
        Ok(simulation.get_time() - due_time)
    };
    (1..=job_count).map(measure_time).collect()
}

#[test]
fn jobs_with_equal_deadlines_do_not_wait_for_the_input_shares_of_later_ones() -> TestResult {
    let times = list_finish_times(10)?;
    assert!(
        times[3] < times[9] * 3 / 4,
        "the jobs finish after {times:.1?}"
    );
    Ok(())
}

/// Share recovery and the jobs' own messages divide a link whatever their ranks.
#[test]
#[should_panic(expected = "later jobs delay the first")]
fn share_recovery_for_later_jobs_does_not_delay_the_first_job() {
    let [single_time, first_time] =
        [1, 10].map(|job_count| list_finish_times(job_count).expect("the jobs finish")[0]);
    assert!(
        first_time < single_time * 3 / 2,
        "later jobs delay the first from {single_time:?} to {first_time:?}"
    );
}
