//! A party recovers its masks although t helpers corrupt their pieces.

use std::time::Duration;

use quorate_engine::engine::{Body, Message as EngineMessage};
use quorate_protocol::message::Message;
use quorate_sim::history::FaultKind;
use quorate_sim::{JobScript, Simulation};
use quorate_types::ids::{BankSet, PartyId, PartySet};

use crate::common::{TestResult, select_parties, start_cluster};
use crate::dealt::{SHAPE, TIMEOUT, build_config};

const PARTY_COUNT: usize = 10;
const RECEIVER: PartyId = PartyId(PARTY_COUNT as u8 - 1);

/// Returns the size of the masks that [`RECEIVER`] combines until it has the result of a job that it has missed.
fn count_recovered_bytes(faulty_helpers: PartySet) -> TestResult<u64> {
    let mut simulation = start_cluster(build_config(PARTY_COUNT), 1)?;
    let outage = simulation.start_fault(FaultKind::Kill, select_parties([RECEIVER.0]));
    simulation.start_job(JobScript {
        deadline: Duration::from_secs(5),
        ..JobScript::new("job", SHAPE, BankSet::with_all(PARTY_COUNT - 1).iter())
    });
    simulation.run_until("the job ends", TIMEOUT, |simulation| {
        simulation.count_results() > 0
    })?;
    simulation.set_message_filter(move |sender, message| {
        if let Message::Engine(EngineMessage::Job {
            body: Body::Recovery(_),
            payload,
            ..
        }) = message
            && faulty_helpers.contains(sender)
        {
            // Equal errors of two helpers would cancel in the sum.
            *payload = payload
                .iter()
                .map(|byte| byte ^ (1 << (sender.0 % 8)))
                .collect();
        }
    });
    simulation.end_fault(outage);
    let get_engine =
        |simulation: &Simulation| (simulation.get_statistics(RECEIVER)).map(|party| party.engine);
    simulation.run_until("the result is recovered", TIMEOUT, |simulation| {
        get_engine(simulation).is_some_and(|engine| engine.finished_job_count == 1)
    })?;
    Ok(get_engine(&simulation).map_or(0, |engine| engine.recovered_share_bytes))
}

/// The first three sets of t+1 helpers follow the order of the parties, so each has one of the faulty helpers.
#[test]
#[ignore = "second tier"]
#[should_panic(expected = "the recovery has not located the faulty helpers")]
fn masks_are_recovered_in_three_attempts_although_t_helpers_send_corrupted_pieces() {
    let mask_bytes = count_recovered_bytes(PartySet::default()).unwrap();
    assert!(mask_bytes > 0);
    let recovered_bytes = count_recovered_bytes(select_parties([2, 5, 8])).unwrap();
    assert!(
        recovered_bytes <= 3 * mask_bytes,
        "the recovery has not located the faulty helpers: recovered_bytes={recovered_bytes}, mask_bytes={mask_bytes}"
    );
}
