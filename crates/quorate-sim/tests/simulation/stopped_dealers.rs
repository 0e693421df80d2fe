//! Parties stop while they reshare the inputs of due jobs.

use std::time::Duration;

use quorate_sim::JobScript;
use quorate_sim::checker::measure_job_times;
use quorate_sim::history::FaultKind;
use quorate_types::ids::BankSet;

use crate::common::{TestResult, select_parties};
use crate::party_changes::{SECOND, SHAPE, TIMEOUT, rekey_parties, start_parties};
use crate::seal_conditions::is_sealed;

const JOB_COUNT: u32 = 10;

/// Returns the longest time of the jobs that become due around the seal. Two of seven parties are killed
/// `fault_delay` after it.
fn measure_longest_job(fault_delay: Duration) -> TestResult<Duration> {
    let simulation = &mut start_parties(7, 1)?;
    for index in 0..JOB_COUNT {
        let mut job = JobScript::new(&format!("job{index}"), SHAPE, BankSet::with_all(7).iter());
        job.submissions[0].delay = (25 + 2 * index) * SECOND / 5;
        simulation.start_job(job);
    }
    simulation.run_for(4 * SECOND);
    simulation.start_party_changes(&[rekey_parties([1])]);
    simulation.run_until("the epoch is sealed", TIMEOUT, is_sealed)?;
    simulation.run_for(fault_delay);
    simulation.start_fault(FaultKind::Kill, select_parties([5, 6]));
    simulation.run_until("the jobs end", TIMEOUT, |simulation| {
        simulation.count_results() >= JOB_COUNT as usize
    })?;
    let times = measure_job_times(&simulation.finish_run()?);
    Ok(times.into_values().max().expect("the jobs have ended"))
}

/// A dealer that stops at the seal is never selected. A later one costs a timeout of 1 s, and the hops of one round.
#[test]
#[ignore = "second tier"]
fn a_dealer_that_stops_after_its_selection_costs_one_timeout() -> TestResult {
    let reference_time = measure_longest_job(Duration::ZERO)?;
    for step in [2, 3] {
        let time = measure_longest_job(step * 2 * SECOND / 5)?;
        assert!(
            time <= reference_time + 2 * SECOND,
            "step={step} time={time:?} reference_time={reference_time:?}"
        );
    }
    Ok(())
}
