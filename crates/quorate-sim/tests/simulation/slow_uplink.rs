//! Submissions of a bank whose clients and party share 1 Mbit/s. All times are simulated.

use std::time::Duration;

use quorate_math::SharingParameters;
use quorate_sim::history::{EventKind, FaultKind, SubmitOutcome};
use quorate_sim::oracle::ReportShape;
use quorate_sim::{ClusterConfig, JobScript, Simulation};
use quorate_types::ids::{BankId, BankSet, PartyId};

use crate::common::{TestResult, select_parties, start_cluster};

const PARTY_COUNT: usize = 7;
const JOB_COUNT: usize = 3;
const SHAPE: ReportShape = ReportShape {
    counterparty_count: 12_000,
    top_count: 5,
};
/// One copy of every input takes 2.4 s, and the four that a quorum needs take 9.6 s.
const TIMEOUT: Duration = Duration::from_secs(7);

#[test]
#[ignore = "second tier"]
fn a_slow_bank_uploads_about_one_copy_whichever_party_is_down() -> TestResult {
    let outages = [
        None,
        Some((FaultKind::Kill, 0)),
        Some((FaultKind::Freeze, 0)),
        Some((FaultKind::Freeze, 1)),
    ];
    for outage in outages {
        let parameters =
            SharingParameters::new(PARTY_COUNT, 2).expect("the parameters are allowed");
        let mut simulation = start_cluster(ClusterConfig::new(parameters), 1)?;
        let delay = Duration::from_secs(10);
        for index in 0..JOB_COUNT {
            let mut job = JobScript::new(
                &format!("job-{index}"),
                SHAPE,
                BankSet::with_all(PARTY_COUNT).iter(),
            );
            job.submissions[0].delay = delay;
            simulation.start_job(job);
        }
        simulation.run_for(delay);
        simulation.start_fault(FaultKind::SlowUplink, select_parties([0]));
        if let Some((kind, party)) = outage {
            simulation.start_fault(kind, select_parties([party]));
        }
        simulation.run_until("the bank starts", delay, |simulation| {
            simulation.count_events(|kind| matches!(kind, EventKind::SubmitStarted(submission) if submission.bank == BankId(0))) > 0
        })?;
        simulation.run_until("all inputs are saved", TIMEOUT, |simulation| {
            simulation.count_events(|kind| {
                matches!(kind, EventKind::SubmitEnded(_, SubmitOutcome::Saved))
            }) == JOB_COUNT * PARTY_COUNT
        })?;
        simulation.finish_run()?;
        assert!(simulation.count_results() >= JOB_COUNT);
    }
    Ok(())
}

#[test]
#[ignore = "second tier"]
fn a_party_computes_again_once_an_upload_shows_that_its_link_has_recovered() -> TestResult {
    /// The upload takes 2.4 s, after which the link would stay reserved for over 15 s.
    const LARGE_SHAPE: ReportShape = ReportShape {
        counterparty_count: 40_000,
        ..SHAPE
    };
    let config = ClusterConfig {
        link_bandwidth_mbit: 1000,
        ..ClusterConfig::new(SharingParameters::new(4, 1).expect("the parameters are allowed"))
    };
    let mut simulation = start_cluster(config, 1)?;
    let fault = simulation.start_fault(FaultKind::SlowUplink, select_parties([0]));
    let mut job = JobScript::new("slow", LARGE_SHAPE, std::iter::once(BankId(0)));
    job.deadline = 10 * TIMEOUT;
    simulation.start_job(job);
    simulation.run_until("the input is saved", 2 * TIMEOUT, |simulation| {
        simulation.count_events(|kind| matches!(kind, EventKind::SubmitEnded(..))) > 0
    })?;
    simulation.end_fault(fault);
    simulation.run_for(Duration::from_secs(2));

    let get_opened_bytes = |simulation: &Simulation| {
        (simulation.get_statistics(PartyId(0))).map(|party| party.engine.opened_bytes)
    };
    let previous_bytes = get_opened_bytes(&simulation);
    simulation.start_job(JobScript::new("fast", SHAPE, BankSet::with_all(4).iter()));
    simulation.run_until("the result arrives", 2 * TIMEOUT, |simulation| {
        simulation.count_results() > 0
    })?;
    assert!(get_opened_bytes(&simulation) > previous_bytes);
    Ok(())
}
