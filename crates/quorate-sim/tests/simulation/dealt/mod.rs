//! Named fault scenarios with dealt randomness, on 7 parties with t=2 unless stated.

mod bundles;
mod committees;
mod convergence;
mod dealers;
mod epochs;
mod faulty_helpers;
mod filter_first;
mod input_holders;
mod job_order;
mod open_jobs;
mod overload;
mod overloaded_host;
mod oversized_preparation;
mod packed_preparation;
mod restarts_during_job;
mod slow_bank;
mod slow_dealers;
mod slow_recovery;
mod stalls;
mod total_restart;

use std::time::Duration;

use quorate_circuit::report::TopKAlgorithm;
use quorate_engine::engine::EngineStatistics;
use quorate_math::SharingParameters;
use quorate_sim::history::{DealingFault, EventKind, History};
use quorate_sim::oracle::ReportShape;
use quorate_sim::{ClusterConfig, FIRST_DEALT_SEED, JobScript, Scenario, Simulation};
use quorate_types::ids::{BankSet, PartySet};
use quorate_types::time::TICK_INTERVAL;
use rayon::prelude::*;

use crate::common::{TestResult, start_cluster};

const PARTY_COUNT: usize = 7;
const TIMEOUT: Duration = Duration::from_secs(90);
const SHAPE: ReportShape = ReportShape {
    counterparty_count: 24,
    top_count: 5,
};

/// A restart loses the spool, so that these tests cover the recovery of dealt shares.
fn build_config(party_count: usize) -> ClusterConfig {
    let parameters = SharingParameters::new(party_count, (party_count - 1).div_ceil(3))
        .and_then(SharingParameters::with_dealt_randomness);
    ClusterConfig {
        is_spool_volatile: true,
        ..ClusterConfig::new(parameters.expect("the parameters are allowed"))
    }
}

/// Returns [`build_config`], and the same with the default spool, which outlasts a restart.
fn build_restart_configs(party_count: usize) -> [ClusterConfig; 2] {
    [true, false].map(|is_spool_volatile| ClusterConfig {
        is_spool_volatile,
        ..build_config(party_count)
    })
}

/// Runs until `duration` has passed, and returns the greatest result of `get_count` in that time.
fn measure_peak(
    simulation: &mut Simulation,
    duration: Duration,
    get_count: impl Fn(&Simulation) -> u64,
) -> u64 {
    let step_count = duration.div_duration_f64(TICK_INTERVAL) as usize;
    let counts = (0..step_count).map(|_| {
        simulation.run_for(TICK_INTERVAL);
        get_count(simulation)
    });
    counts.max().unwrap_or(0)
}

/// Starts `job_count` jobs and returns once they are due.
fn submit_jobs(simulation: &mut Simulation, party_count: usize, job_count: usize) -> TestResult {
    for index in 0..job_count {
        let banks = BankSet::with_all(party_count).iter();
        let job = JobScript::new(&format!("job-{index}"), SHAPE, banks);
        // Its five stages outlast the faults. The simulator's seeds cover the shuffle too.
        simulation.start_job(JobScript {
            algorithm: TopKAlgorithm::RadixSelect,
            ..job
        });
    }
    simulation.run_until("the banks submit", TIMEOUT, |simulation| {
        simulation.count_events(|kind| matches!(kind, EventKind::SubmitEnded(..)))
            == party_count * job_count
    })
}

/// Returns the greatest result of `get_count` at any running party.
fn find_maximum(simulation: &Simulation, get_count: fn(&EngineStatistics) -> u64) -> u64 {
    let statistics = (PartySet::with_all(PARTY_COUNT).iter())
        .filter_map(|party| simulation.get_statistics(party));
    statistics
        .map(|statistics| get_count(&statistics.engine))
        .max()
        .unwrap_or(0)
}

fn count_epoch_changes(simulation: &Simulation) -> u64 {
    find_maximum(simulation, |statistics| statistics.epoch_change_count)
}

/// Checks the promises, that no job failed, and that no party saw inconsistent shares.
fn expect_results(simulation: &mut Simulation) -> TestResult<History> {
    let history = simulation.finish_run()?;
    assert_eq!(
        simulation.count_events(|kind| matches!(kind, EventKind::JobFailed { .. })),
        0
    );
    assert_eq!(
        find_maximum(simulation, |statistics| statistics.stopped_attempt_count),
        0
    );
    Ok(history)
}

/// The outcome of a scenario with a fault after each of 12 delays.
struct Sweep {
    max_epoch_count: u64,
    events: Vec<EventKind>,
}

impl Sweep {
    fn has_fault(&self, fault: DealingFault, is_before_due: bool) -> bool {
        (self.events).contains(&EventKind::DealingFaultSeen {
            fault,
            is_before_due,
        })
    }
}

fn sweep_delays(
    step_ms: u64,
    scenario: impl Fn(u64, Duration) -> TestResult<Simulation> + Sync,
) -> Sweep {
    let run_seed = |seed: u64| {
        let outcome =
            scenario(seed, Duration::from_millis(seed * step_ms)).and_then(|mut simulation| {
                let history = expect_results(&mut simulation)?;
                Ok((count_epoch_changes(&simulation), history.events))
            });
        outcome.unwrap_or_else(|error| panic!("seed {seed}: {error}"))
    };
    let (epoch_counts, events): (Vec<_>, Vec<_>) = (0..12).into_par_iter().map(run_seed).unzip();
    Sweep {
        max_epoch_count: epoch_counts.into_iter().max().unwrap_or(0),
        events: (events.into_iter().flatten().map(|event| event.kind)).collect(),
    }
}

/// Returns a job that bank 6 does not submit to, so that it is open until `deadline`.
fn build_open_job(deadline: Duration) -> JobScript {
    JobScript {
        algorithm: TopKAlgorithm::RadixSelect,
        deadline,
        ..JobScript::new("job", SHAPE, BankSet::with_all(PARTY_COUNT - 1).iter())
    }
}

#[test]
fn sixteen_parties_finish_a_job_without_an_epoch_change() -> TestResult {
    let mut simulation = start_cluster(build_config(16), 1)?;
    submit_jobs(&mut simulation, 16, 1)?;
    expect_results(&mut simulation)?;
    assert_eq!(count_epoch_changes(&simulation), 0);
    Ok(())
}

/// In the seed, a party returns with an upload of its bank that gets no further receipts.
#[test]
fn a_delivered_upload_without_receipts_does_not_block_repair() -> TestResult {
    (Scenario::from_seed(FIRST_DEALT_SEED + 2548).run_simulation()).map(drop)
}

/// In the seed, the client reads four reports, and its nearest party has a slow disk.
#[test]
fn a_slow_disk_delays_only_the_first_download_of_a_report_set() -> TestResult {
    (Scenario::from_seed(FIRST_DEALT_SEED + 9583).run_simulation()).map(drop)
}
