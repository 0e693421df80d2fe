//! P3 without the allowance for the hops that agree on a missing input.

use std::time::Duration;

use quorate_math::SharingParameters;
use quorate_sim::checker::measure_job_times;
use quorate_sim::oracle::ReportShape;
use quorate_sim::random_program::RandomProgram;
use quorate_sim::{ClusterConfig, JobScript};
use quorate_types::ids::BankSet;

use crate::common::{TestResult, start_cluster};

const PARTY_COUNT: usize = 4;

/// Returns the time from due to the result of a random program to which `submission_count` banks submit.
fn measure_job_time(seed: u64, submission_count: usize) -> TestResult<Duration> {
    let parameters = SharingParameters::new(PARTY_COUNT, 1).expect("the parameters are allowed");
    let mut config = ClusterConfig::new(parameters);
    config.latency = Duration::from_millis(20)..=Duration::from_millis(150);
    let mut simulation = start_cluster(config, seed)?;
    let shape = ReportShape {
        counterparty_count: 1,
        top_count: 1,
    };
    let mut job = JobScript::new("job", shape, BankSet::with_all(submission_count).iter());
    job.program = Some(RandomProgram {
        seed,
        bank_count: PARTY_COUNT,
    });
    job.deadline = Duration::from_secs(5);
    simulation.start_job(job);
    Ok(measure_job_times(&simulation.finish_run()?)["job"])
}

/// A known issue. Some of the programs take fewer hops after their last input than the closing does.
#[test]
#[should_panic(expected = "late job")]
#[ignore = "second tier"]
fn a_short_job_that_closes_at_its_deadline_takes_at_most_three_times_its_no_fault_time() {
    for seed in 0..40 {
        let [no_fault_time, time] =
            [PARTY_COUNT, PARTY_COUNT - 1].map(|count| measure_job_time(seed, count).unwrap());
        assert!(
            time <= 3 * no_fault_time,
            "late job: {time:?} against {no_fault_time:?}"
        );
    }
}
