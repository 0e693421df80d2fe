//! A job whose preparation alone exceeds the memory budget.

use std::time::Duration;

use quorate_circuit::report::TopKAlgorithm;
use quorate_sim::JobScript;
use quorate_sim::oracle::ReportShape;
use quorate_types::ids::{BankSet, PartyId};

use crate::common::{TestResult, start_cluster};
use crate::dealt::{PARTY_COUNT, build_config, expect_results, measure_peak};

const BUDGET_BYTES: u64 = 200_000;
const SUBMISSION_DELAY: Duration = Duration::from_secs(8);

#[test]
fn an_oversized_preparation_starts_with_the_first_input() -> TestResult {
    let mut config = build_config(PARTY_COUNT);
    config.engine.memory_budget_bytes = BUDGET_BYTES as usize;
    let mut simulation = start_cluster(config, 0)?;
    let shape = ReportShape {
        counterparty_count: 1000,
        top_count: 5,
    };
    let mut job = JobScript {
        algorithm: TopKAlgorithm::FilterFirst,
        deadline: 2 * SUBMISSION_DELAY,
        ..JobScript::new("job", shape, BankSet::with_all(PARTY_COUNT - 1).iter())
    };
    (job.submissions.iter_mut()).for_each(|submission| submission.delay = SUBMISSION_DELAY);
    simulation.start_job(job);
    let sizes_bytes = [0, 1].map(|_| {
        measure_peak(&mut simulation, SUBMISSION_DELAY * 3 / 4, |simulation| {
            let statistics = simulation.get_statistics(PartyId(0));
            statistics.expect("the party runs").engine.budgeted_bytes as u64
        })
    });
    assert!(
        sizes_bytes[0] <= BUDGET_BYTES && BUDGET_BYTES < sizes_bytes[1],
        "the peaks of budgeted_bytes before and after the first input are {sizes_bytes:?}"
    );
    expect_results(&mut simulation).map(drop)
}
