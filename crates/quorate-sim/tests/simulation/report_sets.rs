//! Report sets under the faults of random scenarios.

use quorate_sim::{FIRST_DEALT_SEED, RunError, Scenario};

use crate::common::SERIAL_REPORTS_SEED;

fn run_sets(first_seed: u64) -> Result<(), RunError> {
    let has_set = |scenario: &Scenario| scenario.jobs[0].get_set().is_some();
    ((first_seed..)
        .map(Scenario::from_seed)
        .filter(has_set)
        .take(8))
    .try_for_each(|scenario| scenario.run_simulation().map(drop))
}

#[test]
#[ignore = "second tier"]
fn sets_keep_the_promises_with_prss() -> Result<(), RunError> {
    run_sets(1000)
}

#[test]
#[ignore = "second tier"]
fn sets_keep_the_promises_with_dealt_randomness() -> Result<(), RunError> {
    run_sets(FIRST_DEALT_SEED + 1000)
}

/// The seed has dealt randomness, and a memory budget that fits one report.
#[test]
#[ignore = "second tier"]
fn preparations_and_the_engine_take_reports_in_the_same_order() -> Result<(), RunError> {
    let mut scenario = Scenario::from_basic_seed(FIRST_DEALT_SEED + 1050);
    scenario
        .jobs
        .iter_mut()
        .for_each(|job| job.report_count = Some(4));
    scenario.run_simulation().map(drop)
}

#[test]
#[ignore = "second tier"]
fn twelve_reports_under_a_small_budget_end_within_the_time_to_resume() {
    let is_serial_set = |scenario: &Scenario| {
        scenario.jobs.len() == 3
            && scenario.jobs[0].get_set().is_some()
            && scenario.config.engine.memory_budget_bytes < 1 << 20
    };
    let scenarios = (FIRST_DEALT_SEED..).map(Scenario::from_basic_seed);
    for mut scenario in scenarios.filter(is_serial_set).take(4) {
        if scenario.seed == SERIAL_REPORTS_SEED {
            continue;
        }
        (scenario.jobs.iter_mut()).for_each(|job| job.report_count = Some(4));
        scenario
            .run_simulation()
            .expect("the run keeps every promise");
    }
}
