//! One party's share repair, with the test acting as its peers and its link.

use std::collections::VecDeque;
use std::time::Duration;

use itertools::Itertools;
use quorate_api::dealt_bundle::{DealtBundle, DealtHeader};
use quorate_circuit::{InputKind, InputPart};
use quorate_math::SharingParameters;
use quorate_types::identity::Identity;
use quorate_types::roster::Roster;
use quorate_types::time::TICK_INTERVAL;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::action::{
    Action, Outbox, {self},
};
use crate::directory::fixture::create_context;
use crate::message::{DirectoryMessage, Message};

const RECEIVER: PartyId = PartyId(0);
const SHARE_BYTES: usize = 1_000_000;
const CHECKSUM_BYTES: usize = 4;
const PIECE_BYTES: usize = 6
    * (SHARE_BYTES
        + CHECKSUM_BYTES * SHARE_BYTES.div_ceil(quorate_component::retry::CHUNK_BYTES as usize));
const ID: PartId = PartId {
    header: Digest([1; 32]),
    index: 0,
};

fn deal_input(
    parameters: SharingParameters,
    size_bytes: usize,
) -> (Roster, Vec<Identity>, DealtBundle) {
    let random = &mut ChaCha8Rng::seed_from_u64(1);
    let (roster, identities) = Roster::generate_local(parameters, random);
    let layout = [InputPart {
        kind: InputKind::Integers,
        is_bank_randomness: false,
        length: size_bytes / 8,
    }];
    let values = [vec![1; size_bytes]];
    let bundle = DealtBundle::share_values(
        &roster,
        &identities[0],
        roster.expect_party_member(RECEIVER),
        ID.header,
        &layout,
        &values,
        random,
    );
    (roster, identities, bundle.unwrap())
}

/// Repairs one share at 16 parties, and returns the elapsed time and the transmitted bytes.
/// `get_rate` maps a helper and the number of busy helpers to its bytes per second.
fn repair_share(
    urgency: Urgency,
    faulty_helper: Option<PartyId>,
    get_rate: impl Fn(PartyId, usize) -> usize,
) -> (Duration, usize) {
    let parameters = SharingParameters::new(16, 5).unwrap();
    let (roster, identities, bundle) = deal_input(parameters, SHARE_BYTES);
    let get_part = |party| DealtHeader::decode_parts(&bundle.header, &roster, party).unwrap()[0];
    let keys: Vec<_> = (roster.get_parties().iter())
        .map(|party| {
            Arc::new(PairwiseKeys::new(
                &roster,
                &identities[party.to_index()],
                party,
            ))
        })
        .collect();
    let mut repair = ShareRepair::new(keys[0].clone());
    let peers = roster.get_parties().without_party(RECEIVER);
    let context = &mut Context {
        now: Timestamp(0),
        wall_clock: Default::default(),
        party: RECEIVER,
        peers,
        responsive_peers: peers,
        peer_view: Default::default(),
        outbox: &mut Outbox::default(),
    };
    let missing_parts = BTreeMap::from([(ID, (get_part(RECEIVER), urgency))]);
    // Per helper, the queued pieces with their transmitted bytes.
    let mut queues = BTreeMap::<PartyId, VecDeque<(ChunkId, Bytes, usize)>>::new();
    let mut transmitted_bytes = 0;
    while context.now < Timestamp(0) + Duration::from_secs(1000) {
        context.now = context.now + TICK_INTERVAL;
        repair.set_missing_parts(context, missing_parts.clone());
        repair.handle_tick(context, None);
        while let Some(action) = context.outbox.poll_action() {
            match action {
                Action::Send {
                    receivers,
                    message: Message::Directory(DirectoryMessage::Repair(message)),
                    ..
                } => {
                    for peer in receivers.iter() {
                        let queue = queues.entry(peer).or_default();
                        match message {
                            RepairMessage::Request(id, _) => {
                                let correction = bundle.corrections[peer.to_index()].first();
                                let piece = id.compute_piece(
                                    &keys[peer.to_index()],
                                    get_part(peer),
                                    correction.map(|data| &data[..]),
                                    RECEIVER,
                                );
                                queue.push_back((id, piece, 0));
                            }
                            RepairMessage::Cancel(id) => queue.retain(|(other, ..)| *other != id),
                            _ => repair.handle_offer(peer, ID),
                        }
                    }
                }
                Action::Compute(task) => {
                    if let action::TaskOutput::Input(output) = (task.run)()
                        && let InputOutput::ShareRepair(output) = *output
                        && let Some((_, correction)) = repair.handle_computed(context, output)
                    {
                        assert!(correction == bundle.corrections[0][0]);
                        return (context.now - Timestamp(0), transmitted_bytes);
                    }
                }
                _ => panic!("expected a repair message or a task"),
            }
        }
        queues.retain(|_, queue| !queue.is_empty());
        let busy_count = queues.len();
        for (&peer, queue) in &mut queues {
            let mut budget_bytes =
                get_rate(peer, busy_count) * TICK_INTERVAL.as_millis() as usize / 1000;
            while budget_bytes > 0
                && let Some((id, piece, sent_bytes)) = queue.pop_front()
            {
                let size_bytes = (piece.len() - sent_bytes).min(budget_bytes);
                budget_bytes -= size_bytes;
                transmitted_bytes += size_bytes;
                if sent_bytes + size_bytes < piece.len() {
                    queue.push_front((id, piece, sent_bytes + size_bytes));
                } else if faulty_helper == Some(peer) {
                    // The faults of party 1 precede the checksum.
                    let mut piece = vec![0; piece.len() - CHECKSUM_BYTES];
                    let checksum = crc32fast::hash(&piece) ^ u32::from(peer != PartyId(1));
                    piece.extend(checksum.to_le_bytes());
                    repair.handle_piece(context, peer, id, piece.into());
                } else {
                    repair.handle_piece(context, peer, id, piece);
                }
            }
        }
    }
    panic!("the share is not repaired after {transmitted_bytes} bytes");
}

#[test]
fn the_pieces_cross_a_slow_link_about_once() {
    for urgency in [Urgency::Needed(0), Urgency::Repair(0)] {
        for bytes_per_second in [30_000, 125_000, 2_500_000] {
            let (time, size_bytes) =
                repair_share(urgency, None, |_, busy_count| bytes_per_second / busy_count);
            let floor = Duration::from_secs_f64(PIECE_BYTES as f64 / bytes_per_second as f64);
            assert!(
                size_bytes < PIECE_BYTES * 5 / 4 && time < BACKGROUND_REPAIR_DELAY + floor * 5 / 4,
                "{size_bytes} bytes in {time:?} at {bytes_per_second} with {urgency:?}"
            );
        }
    }
}

#[test]
fn a_slow_or_silent_helper_is_replaced() {
    for slow_rate in [0, 125_000] {
        let get_rate = |peer, _| {
            if peer == PartyId(1) {
                slow_rate
            } else {
                20_000_000
            }
        };
        let (time, _) = repair_share(Urgency::Needed(0), None, get_rate);
        assert!(time < Duration::from_secs(2), "{time:?}");
    }
}

#[test]
fn a_helper_with_wrong_pieces_is_replaced() {
    let (_, size_bytes) = repair_share(Urgency::Needed(0), Some(PartyId(1)), |_, _| 20_000_000);
    assert_eq!(size_bytes, 2 * PIECE_BYTES);
}

#[test]
fn a_helper_with_a_wrong_checksum_is_replaced_before_the_share_is_complete() {
    let (_, size_bytes) = repair_share(Urgency::Needed(0), Some(PartyId(2)), |_, _| 20_000_000);
    assert!(size_bytes < PIECE_BYTES * 3 / 2, "size_bytes={size_bytes}");
}

/// Returns the second in which the part with each index is first requested at 100 parties.
/// `list_parts` maps a second to the missing parts. Every peer is a holder, and none delivers.
fn list_request_times(
    list_parts: impl Fn(usize) -> Vec<(usize, Urgency)>,
) -> BTreeMap<usize, usize> {
    let parameters = SharingParameters::new(100, 33).unwrap();
    let (roster, identities, bundle) = deal_input(parameters, 8);
    let part = DealtHeader::decode_parts(&bundle.header, &roster, RECEIVER).unwrap()[0];
    let mut repair = ShareRepair::new(PairwiseKeys::new(&roster, &identities[0], RECEIVER).into());
    let mut outbox = Outbox::default();
    let context = &mut create_context(&mut outbox);
    context.peers = roster.get_parties().without_party(RECEIVER);
    context.responsive_peers = context.peers;
    let mut times = BTreeMap::new();
    for second in 0..60 {
        context.now = context.now + Duration::from_secs(1);
        let parts = (list_parts(second).into_iter())
            .map(|(index, urgency)| (PartId { index, ..ID }, (part, urgency)));
        let parts = BTreeMap::from_iter(parts);
        repair.set_missing_parts(context, parts.clone());
        for (&id, peer) in parts
            .keys()
            .cartesian_product(Vec::from_iter(context.peers.iter()))
        {
            repair.handle_offer(peer, id);
        }
        repair.handle_tick(context, None);
        while let Some(action) = context.outbox.poll_action() {
            if let Action::Send {
                message: Message::Directory(DirectoryMessage::Repair(RepairMessage::Request(id, _))),
                ..
            } = action
            {
                times.entry(id.part.index).or_insert(second);
            }
        }
    }
    times
}

/// In each second, another part arrives from its bank.
#[test]
fn only_uploads_that_are_about_as_late_postpone_a_recovery() {
    let [steady_time, backlog_time] = [1, 20].map(|initial_count| {
        let times = list_request_times(|second| {
            let indices = second + 1..=initial_count.max(second + 1);
            (indices
                .chain([0])
                .map(|index| (index, Urgency::InJobOrder(1))))
            .collect()
        });
        times[&0]
    });
    assert!(
        steady_time < 8 && backlog_time > 20,
        "part 0 is requested after {steady_time} s and after {backlog_time} s"
    );
}

#[test]
fn background_repair_yields_to_a_recovery_that_a_job_waits_for() {
    let is_requested = [false, true].map(|is_job_waiting| {
        let times = list_request_times(|second| {
            let mut parts = vec![(0, Urgency::Repair(0))];
            parts.extend((is_job_waiting && second >= 20).then_some((1, Urgency::InJobOrder(1))));
            parts
        });
        times.contains_key(&0)
    });
    assert_eq!(is_requested, [true, false]);
}
