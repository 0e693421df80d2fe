//! All parties restart before a job has a committed layer.

use quorate_circuit::report::TopKAlgorithm;
use quorate_sim::history::FaultKind;
use quorate_sim::oracle::ReportShape;
use quorate_sim::{JobScript, Simulation};
use quorate_types::ids::{BankSet, PartyId, PartySet};

use crate::common::TestResult;
use crate::party_changes::{SECOND, TIMEOUT, start_parties};

const PARTY_COUNT: usize = 4;

/// Returns the number of preparations that the running processes have computed or fetched.
fn count_preparations(simulation: &Simulation) -> u64 {
    let parties = PartySet::with_all(PARTY_COUNT).iter();
    let statistics = parties.filter_map(|party| simulation.get_statistics(party));
    statistics
        .map(|party| party.engine.prepared_job_count - party.engine.loaded_preparation_count)
        .sum()
}

/// Restarts all parties at the deadline of a prepared report, or once `started_count` of them have spooled its binding.
/// Returns the number of new preparations after that.
fn restart_prepared_job(started_count: usize) -> TestResult<u64> {
    let mut simulation = start_parties(PARTY_COUNT, 1)?;
    let shape = ReportShape {
        counterparty_count: 3000,
        top_count: 10,
    };
    let (deadline, created_at) = (10 * SECOND, simulation.get_time());
    simulation.start_job(JobScript {
        algorithm: TopKAlgorithm::FilterFirst,
        deadline,
        ..JobScript::new("job", shape, BankSet::with_all(PARTY_COUNT - 1).iter())
    });
    simulation.run_until("the job is prepared", deadline, |simulation| {
        count_preparations(simulation) >= PARTY_COUNT as u64
    })?;
    simulation.run_for(created_at + deadline - simulation.get_time());
    let spool_bytes = simulation
        .get_statistics(PartyId(0))
        .expect("the party runs")
        .engine
        .spool_bytes;
    simulation.run_until("the job starts", TIMEOUT, |simulation| {
        let parties = PartySet::with_all(PARTY_COUNT).iter();
        let statistics = parties.filter_map(|party| simulation.get_statistics(party));
        statistics
            .filter(|party| party.engine.spool_bytes > spool_bytes)
            .count()
            >= started_count
    })?;
    let restart = simulation.start_fault(FaultKind::Kill, PartySet::with_all(PARTY_COUNT));
    simulation.end_fault(restart);
    simulation.run_until("the job ends", TIMEOUT, |simulation| {
        simulation.count_results() == 1
    })?;
    simulation.finish_run()?;
    Ok(count_preparations(&simulation))
}

#[test]
fn a_bound_job_keeps_its_preparation_through_a_restart_of_all_parties() -> TestResult {
    assert_eq!(restart_prepared_job(PARTY_COUNT)?, 0);
    (1..PARTY_COUNT).try_for_each(|started_count| restart_prepared_job(started_count).map(drop))
}

/// A known issue: a restored disk could hide that another plan has used the preparation.
#[test]
#[should_panic(expected = "the preparation is repeated")]
fn a_job_keeps_its_preparation_through_a_restart_of_all_parties() {
    let preparation_count = restart_prepared_job(0).unwrap();
    assert_eq!(preparation_count, 0, "the preparation is repeated");
}
