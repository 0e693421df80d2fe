//! What the named fault scenarios share.

use std::time::Duration;

use quorate_sim::checker::Property;
use quorate_sim::{ClusterConfig, FIRST_DEALT_SEED, RunError, Scenario, Simulation};
use quorate_types::ids::{PartyId, PartySet};

const START_TIMEOUT: Duration = Duration::from_secs(60);

/// The budget of this seed is below each of its 12 reports, so they run one after another.
pub const SERIAL_REPORTS_SEED: u64 = FIRST_DEALT_SEED + 28;

pub type TestResult<T = ()> = Result<T, RunError>;

pub fn select_parties(indices: impl IntoIterator<Item = u8>) -> PartySet {
    indices.into_iter().map(PartyId).collect()
}

/// Asserts the known issue that a job waits too long for memory, and that no other checker reports anything.
pub fn expect_only_a_late_job(scenario: Scenario) {
    let error = scenario.run_simulation().err();
    let Some(RunError::Violations(violations)) = &error else {
        panic!("expected a late job, but error={error:?}");
    };
    assert!(
        matches!(&violations[..], [violation] if violation.property == Property::Resumption
            && violation.description.contains("was due and had a quorum")),
        "violations={violations:?}"
    );
}

/// Returns a cluster in which every party has caught up.
pub fn start_cluster(config: ClusterConfig, seed: u64) -> TestResult<Simulation> {
    let mut simulation = Simulation::new(config, seed);
    simulation.run_until("the cluster starts", START_TIMEOUT, Simulation::is_repaired)?;
    Ok(simulation)
}
