//! What the named fault scenarios share.

use std::collections::BTreeSet;
use std::time::Duration;

use quorate_sim::checker::{Property, Violation, measure_job_times};
use quorate_sim::history::History;
use quorate_sim::{ClusterConfig, FIRST_DEALT_SEED, RunError, Simulation};
use quorate_types::ids::{PartyId, PartySet};

const START_TIMEOUT: Duration = Duration::from_secs(60);

/// The budget of this seed is below each of its 12 reports, so they run one after another. `memory_budget.rs` runs it.
pub const SERIAL_REPORTS_SEED: u64 = FIRST_DEALT_SEED + 28;

pub type TestResult<T = ()> = Result<T, RunError>;

pub fn select_parties(indices: impl IntoIterator<Item = u8>) -> PartySet {
    indices.into_iter().map(PartyId).collect()
}

/// Passes `run` a filter for the jobs that end later than `property` allows, and panics with "late jobs: COUNT" if there
/// are any. Any other violation, and a late job that takes over `max_job_time`, panics with another message first.
pub fn assert_no_late_jobs(
    property: Property,
    max_job_time: Duration,
    run: impl FnOnce(&mut dyn FnMut(&Violation) -> bool) -> TestResult<History>,
) {
    let mut late_jobs = BTreeSet::new();
    let outcome = run(&mut |violation| {
        let is_late_job = violation.property == property
            && (property == Property::Timeliness || violation.is_late_resumption());
        let job = violation.description.split(' ').nth(1);
        late_jobs.extend(job.filter(|_| is_late_job).map(str::to_owned));
        is_late_job
    });
    let mut job_times = measure_job_times(&outcome.expect("the run keeps every other promise"));
    job_times.retain(|job, _| late_jobs.contains(job));
    assert!(
        job_times.values().all(|&time| time <= max_job_time),
        "job_times={job_times:?} exceed max_job_time={max_job_time:?}"
    );
    assert!(
        late_jobs.is_empty(),
        "late jobs: {} {job_times:?}",
        late_jobs.len()
    );
}

/// Panics with "late jobs" if any of `slowdowns` exceeds 3, and with another message if one exceeds `max_slowdown`.
pub fn assert_slowdowns(slowdowns: &[f64], max_slowdown: f64) {
    let slowdown = slowdowns.iter().copied().fold(0.0, f64::max);
    assert!(
        slowdown <= max_slowdown,
        "slowdowns={slowdowns:.1?} exceed max_slowdown={max_slowdown}"
    );
    assert!(slowdown <= 3.0, "late jobs: slowdowns={slowdowns:.1?}");
}

/// Returns a cluster in which every party has caught up.
pub fn start_cluster(config: ClusterConfig, seed: u64) -> TestResult<Simulation> {
    let mut simulation = Simulation::new(config, seed);
    simulation.run_until("the cluster starts", START_TIMEOUT, Simulation::is_repaired)?;
    Ok(simulation)
}
