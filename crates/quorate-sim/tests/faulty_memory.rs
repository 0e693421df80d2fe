//! A party with faulty memory is located, named and excluded.

mod common;

use quorate_math::SharingParameters;
use quorate_protocol::engine::{self, Body};
use quorate_protocol::message::Message;
use quorate_sim::history::{EventKind, FaultKind};
use quorate_sim::oracle::ReportShape;
use quorate_sim::{ClusterConfig, JobScript, Simulation};
use quorate_types::ids::{PartyId, PartySet};
use rayon::prelude::*;

use self::common::{TestResult, select_parties, start_cluster};

const PARTY_COUNT: usize = 10;
const FAULTY_PARTY: PartyId = PartyId(1);
const OBSERVER: PartyId = PartyId(0);

/// The bits of `seed` select dealt randomness, coded layers, a committee of 2t+1, and the absence of
/// a party, which leaves exactly 2t+3.
fn start_variant(seed: u64) -> TestResult<Simulation> {
    let mut parameters = SharingParameters::new(PARTY_COUNT, 3);
    if seed & 1 != 0 {
        parameters = parameters.and_then(SharingParameters::with_dealt_randomness);
    }
    let mut config = ClusterConfig::new(parameters.expect("the parameters are allowed"));
    if seed & 2 != 0 {
        (
            config.engine.coding_threshold_bytes,
            config.engine.hop_bytes,
        ) = (0, 0);
    }
    config.engine.committee_size = (seed & 4 != 0).then_some(7);
    let mut simulation = start_cluster(config, seed)?;
    simulation.start_fault(
        FaultKind::Kill,
        select_parties((seed & 8 != 0).then_some(9)),
    );
    Ok(simulation)
}

/// Runs a job, which must not fail. Returns the number of attempts that it has lost.
fn run_job(simulation: &mut Simulation, id: &str) -> TestResult<u64> {
    let count_stopped_attempts = |simulation: &Simulation| {
        let statistics = simulation.get_statistics(OBSERVER).expect("the party runs");
        statistics.engine.stopped_attempt_count
    };
    let initial_count = count_stopped_attempts(simulation);
    let shape = ReportShape {
        counterparty_count: 100,
        top_count: 10,
    };
    simulation.start_job(JobScript::new(
        id,
        shape,
        PartySet::with_all(PARTY_COUNT).iter(),
    ));
    simulation.finish_run()?;
    assert_eq!(
        simulation.count_events(|kind| matches!(kind, EventKind::JobFailed { .. })),
        0,
        "the job has failed"
    );
    Ok(count_stopped_attempts(simulation) - initial_count)
}

fn get_faulty_parties(simulation: &Simulation) -> PartySet {
    simulation
        .get_statistics(OBSERVER)
        .expect("the party runs")
        .faulty_parties
}

fn corrupt_pieces(sender: PartyId, message: &mut Message) {
    if let Message::Engine(engine::Message::Job {
        body: Body::Piece(..),
        payload,
        ..
    }) = message
        && sender == FAULTY_PARTY
    {
        *payload = payload.iter().map(|byte| byte ^ 1).collect();
    }
}

/// A known issue: locating one wrong share takes 2t+3 shares. Here 2t+1 intact parties respond.
#[test]
#[should_panic(expected = "the job has failed")]
fn a_job_finishes_if_one_of_2t_plus_2_parties_corrupts_every_piece() {
    let mut simulation = start_variant(8).unwrap();
    simulation.start_fault(FaultKind::Kill, select_parties([8]));
    simulation.set_message_filter(corrupt_pieces);
    run_job(&mut simulation, "job").expect("the job has failed");
}

#[test]
fn a_party_that_corrupts_every_piece_is_excluded_unless_the_quorum_needs_it() -> TestResult {
    (0..16).into_par_iter().try_for_each(|seed| {
        let mut simulation = start_variant(seed)?;
        simulation.set_message_filter(corrupt_pieces);
        // A small committee need not include the faulty party.
        for index in 0..6 {
            if get_faulty_parties(&simulation).is_empty() {
                run_job(&mut simulation, &format!("first-{index}"))?;
            }
        }
        assert_eq!(
            get_faulty_parties(&simulation),
            select_parties([FAULTY_PARTY.0]),
            "seed {seed}"
        );
        assert_eq!(run_job(&mut simulation, "second")?, 0, "seed {seed}");

        simulation.set_message_filter(|_, _| {});
        simulation.start_fault(FaultKind::Kill, select_parties(7..10));
        assert_eq!(run_job(&mut simulation, "third")?, 0, "seed {seed}");
        Ok(())
    })
}

#[test]
fn random_bit_flips_at_one_party_fail_no_job_and_name_no_other_party() -> TestResult {
    (0..32).into_par_iter().try_for_each(|seed| {
        let mut simulation = start_variant(seed)?;
        simulation.start_fault(FaultKind::CorruptedMemory, select_parties([FAULTY_PARTY.0]));
        run_job(&mut simulation, "job")?;
        let other_parties = get_faulty_parties(&simulation).without_party(FAULTY_PARTY);
        assert_eq!(other_parties, PartySet::default(), "seed {seed}");
        Ok(())
    })
}
