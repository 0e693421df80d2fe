//! Rollbacks of all disks, after which a job is decided with other inputs.

use std::collections::BTreeSet;
use std::time::Duration;

use quorate_math::SharingParameters;
use quorate_sim::checker::Property;
use quorate_sim::history::{EventKind, FaultKind, History};
use quorate_sim::oracle::ReportShape;
use quorate_sim::{ClusterConfig, JobScript, PlantedBug, Rollback, RunError, Scenario, Simulation};
use quorate_types::ids::BankSet;

use crate::common::{TestResult, select_parties, start_cluster};

const DEADLINE: Duration = Duration::from_secs(20);

fn build_config(is_dealt: bool) -> ClusterConfig {
    let mut parameters = SharingParameters::new(4, 1);
    if is_dealt {
        parameters = parameters.and_then(SharingParameters::with_dealt_randomness);
    }
    ClusterConfig::new(parameters.expect("the parameters are allowed"))
}

/// Finishes a job with four inputs, and again with the three inputs that the backups have.
fn decide_job_twice(config: ClusterConfig, survivor_count: u8) -> TestResult<Simulation> {
    let mut simulation = start_cluster(config, 1)?;
    let parties = select_parties(0..4);
    let restart = simulation.start_fault(FaultKind::Kill, parties);
    simulation.end_fault(restart);
    let shape = ReportShape {
        counterparty_count: 20,
        top_count: 5,
    };
    let mut job = JobScript::new("job", shape, BankSet::with_all(4).iter());
    (job.deadline, job.submissions[3].delay) = (DEADLINE, DEADLINE / 2);
    simulation.start_job(job);
    simulation.run_for(DEADLINE / 2);
    simulation.take_backup(parties);
    simulation.apply_rollback(&Rollback {
        delay: DEADLINE,
        survivors: select_parties(0..survivor_count),
        partition_duration: DEADLINE,
    });
    assert_eq!(simulation.count_results(), 1);
    simulation.run_for(DEADLINE);
    simulation.run_until_jobs_end()?;
    Ok(simulation)
}

fn run_job_twice(config: ClusterConfig, survivor_count: u8) -> TestResult<History> {
    decide_job_twice(config, survivor_count)?.check_secrecy()
}

/// A known issue: no disk remembers the first plan.
#[test]
#[should_panic(expected = "the job has released two results")]
fn a_job_releases_one_result_after_a_rollback_of_all_machines() {
    let mut simulation = decide_job_twice(build_config(false), 0).unwrap();
    if let Err(RunError::Violations(violations)) = simulation.finish_run() {
        assert!(
            (violations.iter()).all(|violation| violation.property != Property::SingleResult),
            "the job has released two results"
        );
    }
}

pub fn count_consuming_plans(history: &History) -> usize {
    let plans = history.events.iter().filter_map(|event| match event.kind {
        EventKind::PreparationUsed { plan, .. } => Some(plan),
        _ => None,
    });
    BTreeSet::from_iter(plans).len()
}

#[test]
fn second_plan_gets_its_own_randomness() -> TestResult {
    for (is_dealt, survivor_count) in [(false, 0), (false, 1), (true, 0), (true, 1)] {
        let history = run_job_twice(build_config(is_dealt), survivor_count)?;
        assert_eq!(count_consuming_plans(&history), 2);
    }
    Ok(())
}

#[test]
fn shares_under_different_keys_of_one_epoch_are_not_combined() -> TestResult {
    let mut simulation = Simulation::new(build_config(false), 1);
    let parties = select_parties(0..4);
    simulation.take_backup(parties);
    simulation.apply_rollback(&Rollback {
        delay: DEADLINE,
        survivors: select_parties([3]),
        partition_duration: DEADLINE,
    });
    let shape = ReportShape {
        counterparty_count: 20,
        top_count: 5,
    };
    simulation.start_job(JobScript::new("job", shape, BankSet::with_all(4).iter()));
    simulation.run_for(2 * DEADLINE);
    let result_count = simulation.count_results();
    simulation.check_secrecy()?;
    assert_eq!(result_count, 1);
    Ok(())
}

#[test]
fn reuse_is_reported_if_the_continuity_value_repeats() {
    let config = ClusterConfig {
        planted_bug: Some(PlantedBug::RepeatedContinuityValue),
        ..build_config(true)
    };
    let Err(RunError::Violations(violations)) = run_job_twice(config, 0) else {
        panic!("expected a violation");
    };
    assert!(violations.iter().any(|violation| {
        violation.property == Property::UniqueMask
            && violation.description.contains("is consumed by")
    }));
}

/// In the seed, restored parties with a new preparation forward a survivor's value of the old one.
#[test]
#[ignore = "second tier"]
fn a_forwarded_value_is_not_attributed_to_the_preparation_of_its_sender() -> TestResult {
    Scenario::from_basic_seed(5821).run_simulation().map(drop)
}
