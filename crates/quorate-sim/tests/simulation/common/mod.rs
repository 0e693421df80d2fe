//! What the named fault scenarios share.

use std::collections::BTreeSet;
use std::time::Duration;

use quorate_sim::{ClusterConfig, FIRST_DEALT_SEED, RunError, Scenario, Simulation};
use quorate_types::ids::{PartyId, PartySet};

const START_TIMEOUT: Duration = Duration::from_secs(60);

/// The budget of this seed is below each of its 12 reports, so they run one after another.
pub const SERIAL_REPORTS_SEED: u64 = FIRST_DEALT_SEED + 28;

pub type TestResult<T = ()> = Result<T, RunError>;

pub fn select_parties(indices: impl IntoIterator<Item = u8>) -> PartySet {
    indices.into_iter().map(PartyId).collect()
}

/// Asserts the known issue that a job waits too long for memory, and that the run passes all other checks.
pub fn expect_only_a_late_job(scenario: Scenario) {
    let mut late_jobs = BTreeSet::new();
    let outcome = scenario.run_simulation_except(&mut |violation| {
        let is_late_job = violation.is_late_resumption();
        late_jobs.extend(is_late_job.then(|| violation.description.clone()));
        is_late_job
    });
    outcome.expect("the run keeps every other promise");
    assert_eq!(late_jobs.len(), 1, "late_jobs={late_jobs:?}");
}

/// Returns a cluster in which every party has caught up.
pub fn start_cluster(config: ClusterConfig, seed: u64) -> TestResult<Simulation> {
    let mut simulation = Simulation::new(config, seed);
    simulation.run_until("the cluster starts", START_TIMEOUT, Simulation::is_repaired)?;
    Ok(simulation)
}
