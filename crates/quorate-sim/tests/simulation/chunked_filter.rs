//! Faults during a report that filters its rows in chunks.

use std::time::Duration;

use quorate_circuit::report::TopKAlgorithm;
use quorate_math::SharingParameters;
use quorate_sim::history::{EventKind, FaultKind};
use quorate_sim::oracle::ReportShape;
use quorate_sim::{ClusterConfig, JobScript};
use quorate_types::ids::BankSet;
use rayon::prelude::*;

use crate::common::{TestResult, select_parties, start_cluster};

const PARTY_COUNT: usize = 4;

/// Replaces one party of a bare quorum by another, `delay` after the last submission.
fn run_handoff(shape: ReportShape, is_dealt: bool, seed: u64, delay: Duration) -> TestResult {
    let parameters = SharingParameters::new(PARTY_COUNT, 1).and_then(|parameters| match is_dealt {
        true => parameters.with_dealt_randomness(),
        false => Ok(parameters),
    });
    let config = ClusterConfig::new(parameters.expect("the parameters are allowed"));
    let mut simulation = start_cluster(config, seed)?;
    let outage = simulation.start_fault(FaultKind::Kill, select_parties(0..1));
    simulation.start_job(JobScript {
        algorithm: TopKAlgorithm::ChunkedFilter,
        ..JobScript::new("job", shape, BankSet::with_all(PARTY_COUNT).iter())
    });
    simulation.run_until("the banks submit", Duration::from_secs(60), |simulation| {
        simulation.count_events(|kind| matches!(kind, EventKind::SubmitEnded(..))) == PARTY_COUNT
    })?;
    simulation.run_for(delay);
    simulation.start_fault(FaultKind::PowerLoss, select_parties(1..2));
    simulation.end_fault(outage);
    let history = simulation.finish_run()?;
    let failures =
        (history.events.iter()).filter(|event| matches!(event.kind, EventKind::JobFailed { .. }));
    let failures = Vec::from_iter(failures);
    assert!(failures.is_empty(), "{failures:?}");
    Ok(())
}

#[test]
#[ignore = "second tier"]
fn another_quorum_takes_over_between_the_chunks() {
    let shape = ReportShape {
        counterparty_count: 1000,
        top_count: 5,
    };
    (0..6u64).into_par_iter().for_each(|seed| {
        let delay = Duration::from_millis(1000 + 1500 * (seed / 2));
        run_handoff(shape, seed % 2 == 1, seed, delay)
            .unwrap_or_else(|error| panic!("seed {seed}: {error}"));
    });
}

/// With PRSS, only such a `top_count` takes the unprepared pipeline.
#[test]
#[ignore = "second tier"]
fn another_quorum_takes_over_between_unprepared_chunks() -> TestResult {
    let shape = ReportShape {
        counterparty_count: 70_001,
        top_count: 2049,
    };
    run_handoff(shape, false, 0, Duration::from_secs(4))
}
