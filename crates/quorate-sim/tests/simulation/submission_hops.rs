//! The hops from the start of the submissions to the first layer.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use quorate_engine::engine;
use quorate_math::SharingParameters;
use quorate_protocol::message::Message;
use quorate_sim::history::{EventKind, FaultKind, SubmitOutcome};
use quorate_sim::oracle::ReportShape;
use quorate_sim::{ClusterConfig, JobScript, Simulation};
use quorate_types::ids::BankSet;

use crate::common::{TestResult, select_parties, start_cluster};

const HOP: Duration = Duration::from_millis(200);
const LEAD_TIME: Duration = Duration::from_secs(20);

/// Returns the hops until the first piece of a layer is sent, and until all submissions have succeeded.
/// The banks of the first `killed_count` parties submit in advance.
fn count_hops(parameters: SharingParameters, killed_count: u8) -> TestResult<[f64; 2]> {
    let mut config = ClusterConfig::new(parameters);
    config.latency = HOP..=HOP;
    let mut simulation = start_cluster(config, 1)?;
    simulation.start_fault(FaultKind::Kill, select_parties(0..killed_count));
    let shape = ReportShape {
        counterparty_count: 300,
        top_count: 10,
    };
    let mut job = JobScript::new(
        "job",
        shape,
        BankSet::with_all(parameters.party_count).iter(),
    );
    job.deadline = 3 * LEAD_TIME;
    for submission in &mut job.submissions[killed_count.into()..] {
        submission.delay = LEAD_TIME;
    }
    simulation.start_job(job);
    simulation.run_until("all banks start", 2 * LEAD_TIME, |simulation| {
        simulation.count_events(|kind| matches!(kind, EventKind::SubmitStarted(_)))
            == parameters.party_count
    })?;
    let (started_at, has_piece) = (simulation.get_time(), Rc::new(Cell::new(false)));
    let flag = has_piece.clone();
    simulation.set_message_filter(move |_, message| {
        flag.update(|flag| flag || matches!(message, Message::Engine(engine::Message::Job { .. })))
    });
    let are_inputs_saved = |simulation: &Simulation| {
        simulation
            .count_events(|kind| matches!(kind, EventKind::SubmitEnded(_, SubmitOutcome::Saved)))
            == parameters.party_count
    };
    let mut hop_counts = [0.0; 2];
    while simulation.get_time() - started_at < LEAD_TIME / 4 {
        simulation.run_for(HOP / 20);
        let conditions = [has_piece.get(), are_inputs_saved(&simulation)];
        for (hop_count, _) in hop_counts
            .iter_mut()
            .zip(conditions)
            .filter(|(_, is_met)| !is_met)
        {
            *hop_count = (simulation.get_time() - started_at).div_duration_f64(HOP);
        }
    }
    simulation.finish_run()?;
    Ok(hop_counts)
}

/// The fourth hop carries the parties' signatures to the banks.
#[test]
fn the_plan_is_decided_three_hops_after_the_submissions_start() -> TestResult {
    let prss = SharingParameters::new(11, 3).expect("the parameters are allowed");
    let dealt = SharingParameters::new(7, 2).expect("the parameters are allowed");
    let dealt = dealt
        .with_dealt_randomness()
        .expect("the threshold allows dealing");
    for (parameters, killed_count) in [(prss, 0), (prss, 4), (dealt, 0), (dealt, 2)] {
        let hop_counts = count_hops(parameters, killed_count)?;

        assert!(
            hop_counts.map(f64::round) == [3.0, 4.0],
            "{hop_counts:?} with {killed_count} killed"
        );
    }
    Ok(())
}
