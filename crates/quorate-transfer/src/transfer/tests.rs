//! Receivers joined by links on which all traffic of one party shares its bandwidth.

mod slow_parties;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use quorate_api::request::ResponseBody;
use quorate_api::transfer::{BundleData, Message, TransferId, TransferRange, TransferStatus};
use quorate_component::action::Outbox;
use quorate_math::SharingParameters;
use quorate_types::delivery::Delivery;
use quorate_types::identity::{Identity, Signature};
use quorate_types::ids::{BankId, ClientId, Digest, MemberId, PartyId, PartySet};
use quorate_types::roster::Roster;
use quorate_types::time::Timestamp;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::transfer::context::{Action, Context};

const PARTY_COUNT: usize = 11;
const QUORUM_SIZE: usize = 7;
const PART_BYTES: usize = 340_000;
const FAST_MBIT: u64 = 1000;
const BANK_COUNT: usize = 200;
const BANK: BankId = BankId(0);
const OWN_PARTY: PartyId = PartyId(0);

struct Node {
    receiver: Receiver,
    outbox: Outbox<Message, std::convert::Infallible>,
    bandwidth_mbit: u64,
    /// The ranges for each peer, with their tag groups.
    queues: Vec<VecDeque<(u64, Message)>>,
    next_queue_index: usize,
    uplink_free_us: u64,
    downlink_free_us: u64,
    sent_bytes: usize,
    is_frozen: bool,
    /// The messages that have arrived during a freeze.
    unread_messages: Vec<(PartyId, Message)>,
    /// Whether a full downlink delays all messages and heartbeats.
    is_congested: bool,
    drops_ranges: bool,
    is_disk_blocked: bool,
    peak_buffered_bytes: u64,
}

struct Network {
    now_us: u64,
    nodes: Vec<Node>,
    /// By arrival time and sequence number.
    in_flight: BTreeMap<(u64, usize), (PartyId, PartyId, Message)>,
    message_count: usize,
    /// The one-way delay that the link of [`OWN_PARTY`] adds.
    added_latency: Duration,
    /// The statuses that the bank's clients got, with the index of their transfer.
    statuses: Vec<(u64, TransferStatus)>,
}

fn build_range(index: u64) -> TransferRange {
    let bundle = BundleData {
        header: Bytes::from(index.to_string()),
        part_lists: vec![vec![
            (0..PART_BYTES).map(|offset| (offset / 3) as u8).collect(),
        ]],
    };
    let id = TransferId {
        attempt: 0,
        header: Digest::from_bytes(&bundle.header),
        bank: BANK,
        job: "job".parse().unwrap(),
    };
    let data = bundle.into_payloads().remove(0);
    let query = TransferRange::new_query(id, data.len() as u64);
    TransferRange { data, ..query }
}

impl Network {
    fn new(bank_mbit: u64) -> Self {
        let parameters = SharingParameters::new(PARTY_COUNT, 3).unwrap();
        let (roster, _) =
            Roster::generate_with_banks(parameters, BANK_COUNT, &mut ChaCha8Rng::seed_from_u64(1));
        let build_node = |party| Node {
            receiver: Receiver::new(
                party,
                roster.clone().into(),
                Identity::from_secret_bytes(&[1; 32]).into(),
                quorate_api::transfer::Strategy::Adaptive,
            ),
            outbox: Outbox::default(),
            bandwidth_mbit: if party == OWN_PARTY {
                bank_mbit
            } else {
                FAST_MBIT
            },
            queues: vec![VecDeque::new(); PARTY_COUNT],
            next_queue_index: 0,
            uplink_free_us: 0,
            downlink_free_us: 0,
            sent_bytes: 0,
            is_frozen: false,
            unread_messages: Vec::new(),
            is_congested: false,
            drops_ranges: false,
            is_disk_blocked: false,
            peak_buffered_bytes: 0,
        };
        Self {
            now_us: 1_000_000,
            nodes: PartySet::with_all(PARTY_COUNT)
                .iter()
                .map(build_node)
                .collect(),
            in_flight: BTreeMap::new(),
            message_count: 0,
            added_latency: Duration::ZERO,
            statuses: Vec::new(),
        }
    }

    fn send_from_client(&mut self, index: u64, range: TransferRange) {
        self.send_to_party(OWN_PARTY, index, range);
    }

    fn send_to_party(&mut self, party: PartyId, index: u64, range: TransferRange) {
        let client = ClientId {
            member: MemberId(0),
            connection: index,
        };
        self.run_party(party, |receiver, context| {
            (receiver.handle_range(context, Upstream::Client(client, index), range)).unwrap()
        });
    }

    fn start_transfers(&mut self, count: u64) {
        for index in 0..count {
            let targets = PartySet::with_all(PARTY_COUNT);
            self.send_from_client(
                index,
                TransferRange {
                    targets,
                    ..build_range(index)
                },
            );
        }
    }

    /// Returns the transfers in the order in which they got `receipt_count` receipts.
    fn list_stored_transfers(&self, receipt_count: usize) -> Vec<u64> {
        let mut counts = BTreeMap::<u64, usize>::new();
        let receipts = (self.statuses.iter())
            .flat_map(|(index, status)| status.outcomes.iter().map(|_| *index));
        let is_last = |index: &u64| {
            let count = counts.entry(*index).or_default();
            *count += 1;
            *count == receipt_count
        };
        receipts.filter(is_last).collect()
    }

    fn count_sent_copies(&self, party: PartyId) -> f64 {
        self.nodes[party.to_index()].sent_bytes as f64 / PART_BYTES as f64
    }

    fn run_for(&mut self, duration: Duration) {
        for _ in 0..duration.as_millis() {
            self.now_us += 1000;
            while let Some(entry) = self
                .in_flight
                .first_entry()
                .filter(|entry| entry.key().0 <= self.now_us)
            {
                let (sender, party, message) = entry.remove();
                (self.nodes[party.to_index()].unread_messages).push((sender, message));
            }
            for party in PartySet::with_all(PARTY_COUNT).iter() {
                self.deliver_messages(party);
                if self.now_us.is_multiple_of(20_000) {
                    self.run_party(party, |receiver, context| {
                        let times = context.peer_view.round_trip_times;
                        receiver.handle_tick(context, times)
                    });
                }
                self.transmit_ranges(party);
            }
        }
    }

    fn deliver_messages(&mut self, party: PartyId) {
        let node = &mut self.nodes[party.to_index()];
        if node.is_frozen || node.is_congested {
            return;
        }
        for (sender, message) in std::mem::take(&mut node.unread_messages) {
            self.run_party(party, |receiver, context| {
                receiver.handle_message(context, sender, message)
            });
        }
    }

    /// Sends for one millisecond, from the queues in turn.
    fn transmit_ranges(&mut self, sender: PartyId) {
        loop {
            let node = &mut self.nodes[sender.to_index()];
            if node.uplink_free_us > self.now_us + 1000
                || node.queues.iter().all(VecDeque::is_empty)
            {
                return;
            }
            node.next_queue_index = (node.next_queue_index + 1) % PARTY_COUNT;
            let index = node.next_queue_index;
            let Some((_, Message::Range(range))) = node.queues[index].pop_front() else {
                continue;
            };
            let bit_count = 8 * range.data.len() as u64;
            node.sent_bytes += range.data.len();
            node.uplink_free_us =
                node.uplink_free_us.max(self.now_us) + bit_count / node.bandwidth_mbit;
            let (sent_us, peer) = (node.uplink_free_us, &mut self.nodes[index]);
            peer.downlink_free_us =
                peer.downlink_free_us.max(sent_us) + bit_count / peer.bandwidth_mbit;
            let time_us = peer.downlink_free_us;
            self.schedule_arrival(time_us, sender, PartyId(index as u8), Message::Range(range));
        }
    }

    fn schedule_arrival(
        &mut self,
        time_us: u64,
        sender: PartyId,
        receiver: PartyId,
        message: Message,
    ) {
        self.message_count += 1;
        let latency_us = 20_000
            + 5_000 * u64::from(sender.0 + receiver.0)
            + u64::from([sender, receiver].contains(&OWN_PARTY))
                * self.added_latency.as_micros() as u64;
        (self.in_flight).insert(
            (time_us + latency_us, self.message_count),
            (sender, receiver, message),
        );
    }

    fn run_party(&mut self, party: PartyId, handle: impl FnOnce(&mut Receiver, &mut Context)) {
        let node = &mut self.nodes[party.to_index()];
        if node.is_frozen {
            return;
        }
        let peers = PartySet::with_all(PARTY_COUNT).without_party(party);
        let round_trip_times: [_; PARTY_COUNT] = std::array::from_fn(|index| {
            let is_delayed = party == OWN_PARTY || index == OWN_PARTY.to_index();
            Some(2 * self.added_latency * u32::from(is_delayed))
        });
        let context = &mut quorate_component::context::Context {
            now: Timestamp(self.now_us),
            party,
            peers,
            responsive_peers: peers,
            wall_clock: Default::default(),
            peer_view: quorate_component::peers::PeerView {
                recent_peers: peers,
                round_trip_times: &round_trip_times,
                is_link_congested: node.is_congested,
                ..Default::default()
            },
            outbox: &mut node.outbox,
        };
        handle(&mut node.receiver, context);
        node.peak_buffered_bytes =
            (node.peak_buffered_bytes).max(node.receiver.get_buffered_bytes());
        while !node.is_disk_blocked
            && let Some((id, payload)) = node.receiver.poll_bundle()
        {
            let bundle = BundleData::from_payload(&payload).unwrap();
            let index = str::from_utf8(&bundle.header).unwrap().parse().unwrap();
            assert!(bundle.into_payloads() == [build_range(index).data]);
            let receipt = Signature::from_bytes(&[party.0; 64]);
            node.receiver
                .handle_outcome(context, &id, Some(Ok(receipt)));
        }
        while let Some(action) = self.nodes[party.to_index()].outbox.poll_action() {
            self.perform_action(party, action);
        }
    }

    fn perform_action(&mut self, party: PartyId, action: Action) {
        match action {
            Action::Send {
                receivers,
                message,
                delivery,
            } => {
                for receiver in receivers.iter() {
                    let node = &mut self.nodes[party.to_index()];
                    match delivery {
                        Delivery::Control => {
                            self.schedule_arrival(self.now_us, party, receiver, message.clone())
                        }
                        Delivery::Bulk { .. } if node.drops_ranges => {}
                        Delivery::Bulk { tag, .. } => node.queues[receiver.to_index()]
                            .push_back((tag.unwrap().group, message.clone())),
                    }
                }
            }
            Action::CancelSends {
                receivers, group, ..
            } => {
                for receiver in receivers.iter() {
                    self.nodes[party.to_index()].queues[receiver.to_index()]
                        .retain(|entry| entry.0 != group);
                }
            }
            Action::Respond { response, .. } => {
                if let ResponseBody::Transfer(status) = response.body {
                    self.statuses.push((response.id, *status));
                }
            }
            _ => panic!("unexpected action"),
        }
    }
}

#[test]
fn a_fast_link_gives_each_party_its_own_copy() {
    let mut network = Network::new(FAST_MBIT);
    network.start_transfers(30);
    network.run_for(Duration::from_millis(1200));
    assert_eq!(network.list_stored_transfers(PARTY_COUNT).len(), 30);
    assert!(network.count_sent_copies(OWN_PARTY) < 301.0);
    assert!(network.nodes[1..].iter().all(|node| node.sent_bytes == 0));
}

#[test]
fn a_slow_link_carries_one_copy_of_each_bundle_in_order() {
    for (bandwidth_mbit, count) in [(10, 30), (1, 3)] {
        let mut network = Network::new(bandwidth_mbit);
        network.start_transfers(count);
        let is_saturated = |network: &Network| {
            network.nodes[0]
                .receiver
                .is_link_saturated(Timestamp(network.now_us))
        };
        network.run_for(Duration::from_secs(4));
        assert!(is_saturated(&network));
        assert!(network.list_stored_transfers(PARTY_COUNT).len() as u64 >= count / 3);
        network.run_for(Duration::from_secs(6));
        assert_eq!(
            network.list_stored_transfers(PARTY_COUNT),
            Vec::from_iter(0..count)
        );
        assert!(network.count_sent_copies(OWN_PARTY) < count as f64 + 0.5);
        assert!(!is_saturated(&network));
    }
}

#[test]
fn frozen_slow_or_cut_off_neighbours_do_not_hold_up_a_bank() {
    let faults: [fn(&mut Node); 3] = [
        |node| node.is_frozen = true,
        |node| node.bandwidth_mbit = 1,
        |node| node.drops_ranges = true,
    ];
    for (fault_index, apply_fault) in faults.into_iter().enumerate() {
        for (bandwidth_mbit, faulty_count, limit_seconds) in [
            (FAST_MBIT, 1, 1),
            (10, 1, 4),
            (FAST_MBIT, 4, 15),
            (10, 4, 15),
        ] {
            let mut network = Network::new(bandwidth_mbit);
            network.nodes[1..=faulty_count]
                .iter_mut()
                .for_each(apply_fault);
            network.start_transfers(3);
            network.run_for(Duration::from_secs(limit_seconds));
            let stored_count = network.list_stored_transfers(QUORUM_SIZE).len();
            assert_eq!(
                stored_count, 3,
                "fault {fault_index} at {faulty_count} parties, {bandwidth_mbit} Mbit/s"
            );
        }
    }
}

#[test]
fn slow_neighbours_are_not_taken_for_a_slow_link_of_the_bank() {
    for slow_count in 2..=4 {
        let mut network = Network::new(FAST_MBIT);
        (network.nodes[1..=slow_count].iter_mut()).for_each(|node| node.bandwidth_mbit = 1);
        network.start_transfers(1);
        // One copy for a slow party takes 2.7 s.
        network.run_for(Duration::from_millis(1500));
        assert_eq!(
            network.list_stored_transfers(QUORUM_SIZE),
            [0],
            "{slow_count}"
        );
    }
}

#[test]
fn a_transfer_continues_after_lost_ranges_without_repeating_the_received_ones() {
    let mut network = Network::new(1);
    network.start_transfers(1);
    network.run_for(Duration::from_secs(2));
    network.in_flight.clear();
    network.nodes[0].queues.iter_mut().for_each(VecDeque::clear);
    network.run_for(Duration::from_secs(12));
    assert_eq!(network.list_stored_transfers(QUORUM_SIZE), [0]);
    let copy_count = network.count_sent_copies(OWN_PARTY);
    assert!(copy_count < 1.4, "{copy_count}");
}

#[test]
fn a_link_that_becomes_slow_changes_to_one_copy() {
    let mut network = Network::new(FAST_MBIT);
    network.start_transfers(30);
    network.run_for(Duration::from_millis(300));
    network.nodes[0].bandwidth_mbit = 10;
    network.run_for(Duration::from_secs(9));
    assert_eq!(network.list_stored_transfers(QUORUM_SIZE).len(), 30);
}

#[test]
fn clients_of_one_bank_are_admitted_a_few_at_a_time() {
    let mut network = Network::new(FAST_MBIT);
    let list_admitted = |network: &Network| {
        let admitted = network
            .statuses
            .iter()
            .filter(|(_, status)| status.is_admitted);
        std::collections::BTreeSet::from_iter(admitted.map(|(index, _)| *index))
    };
    for index in 0..8 {
        let query = TransferRange {
            data: Bytes::new(),
            awaits_admission: true,
            ..build_range(index)
        };
        network.send_from_client(index, query);
        network.run_for(Duration::from_millis(1));
    }
    assert_eq!(list_admitted(&network), [0, 1].into());
    network.send_from_client(0, build_range(0));
    assert_eq!(list_admitted(&network), [0, 1, 2].into());
    // The admitted clients are frozen.
    network.run_for(Duration::from_secs(4));
    assert_eq!(list_admitted(&network), [0, 1, 2, 3, 4].into());
}

#[test]
fn a_cluster_in_which_every_link_is_slow_stores_the_bundles() {
    let mut network = Network::new(10);
    network
        .nodes
        .iter_mut()
        .for_each(|node| node.bandwidth_mbit = 10);
    network.start_transfers(3);
    network.run_for(Duration::from_secs(12));
    assert_eq!(network.list_stored_transfers(QUORUM_SIZE).len(), 3);
}

#[test]
fn the_burst_at_a_resumed_forwarder_is_not_taken_for_a_fast_link() {
    for freeze_ms in [400, 2000] {
        let mut network = Network::new(10);
        network.start_transfers(30);
        network.run_for(Duration::from_millis(2000));
        network.nodes[1].downlink_free_us = network.now_us + 1000 * freeze_ms;
        network.run_for(Duration::from_millis(8500));
        assert_eq!(network.list_stored_transfers(QUORUM_SIZE).len(), 30);
        let copy_count = network.count_sent_copies(OWN_PARTY);
        assert!(copy_count < 34.5, "{copy_count}");
    }
}

#[test]
fn frozen_forwarders_cost_neither_idle_time_nor_a_second_copy() {
    for first_freeze_ms in [1000, 1090, 1180] {
        let mut network = Network::new(10);
        network.start_transfers(30);
        network.run_for(Duration::from_millis(first_freeze_ms));
        // The first forwarder is chosen again after its freeze.
        for index in [1, 2, 1] {
            network.nodes[index].is_frozen = true;
            network.run_for(Duration::from_secs(2));
            network.nodes[index].is_frozen = false;
        }
        // 30 copies take 8,160 ms.
        network.run_for(Duration::from_millis(2800 - first_freeze_ms));
        assert_eq!(network.list_stored_transfers(QUORUM_SIZE).len(), 30);
        let copy_count = network.count_sent_copies(OWN_PARTY);
        assert!(copy_count < 32.0, "{copy_count}");
    }
}

#[test]
fn bundles_at_a_forwarder_that_never_returns_do_not_wait_for_all_others() {
    let mut network = Network::new(10);
    network.start_transfers(30);
    network.run_for(Duration::from_secs(1));
    network.nodes[1].is_frozen = true;
    network.run_for(Duration::from_millis(5500));
    let stored = network.list_stored_transfers(QUORUM_SIZE);
    assert!((0..15).all(|index| stored.contains(&index)), "{stored:?}");
}

const NO_MEMORY: TransferLimits = TransferLimits {
    guaranteed_bytes: 0,
    available_bytes: 0,
};

#[test]
fn receivers_without_memory_hold_back_a_sender_until_they_have_stored_its_bundles() {
    const LIMIT_BYTES: u64 = 3 << 20;
    let mut network = Network::new(FAST_MBIT);
    for node in &mut network.nodes[1..] {
        node.is_disk_blocked = true;
        node.receiver.set_limits(TransferLimits {
            available_bytes: LIMIT_BYTES,
            ..NO_MEMORY
        });
    }
    network.start_transfers(30);
    network.run_for(Duration::from_secs(3));
    let sent_bytes = network.nodes[0].sent_bytes;
    network.run_for(Duration::from_secs(10));
    assert_eq!(network.nodes[0].sent_bytes, sent_bytes);
    (network.nodes.iter_mut()).for_each(|node| node.is_disk_blocked = false);
    network.run_for(Duration::from_secs(3));
    assert_eq!(network.list_stored_transfers(QUORUM_SIZE).len(), 30);
    for node in &network.nodes[1..] {
        assert!((LIMIT_BYTES / 2..=LIMIT_BYTES).contains(&node.peak_buffered_bytes));
    }
}

#[test]
fn neighbours_without_memory_do_not_hold_up_a_bank() {
    for bandwidth_mbit in [FAST_MBIT, 10] {
        let mut network = Network::new(bandwidth_mbit);
        for node in &mut network.nodes[1..=4] {
            node.is_disk_blocked = true;
            node.receiver.set_limits(NO_MEMORY);
        }
        network.start_transfers(10);
        network.run_for(Duration::from_secs(8));
        let stored_count = network.list_stored_transfers(QUORUM_SIZE).len();
        assert_eq!(stored_count, 10, "{bandwidth_mbit} Mbit/s");
    }
}

#[test]
fn a_frozen_sender_blocks_no_other_bank_and_its_own_only_until_the_turn_timeout() {
    let mut network = Network::new(FAST_MBIT);
    network.nodes[5].receiver.set_limits(NO_MEMORY);
    // Sends `bytes` of the transfer `index`, and returns the size of the prefix that the party holds.
    let send_range = |network: &mut Network, bank: u16, index, bytes: std::ops::Range<usize>| {
        let mut range = build_range(index);
        (range.id.bank, range.offset) = (BankId(bank), bytes.start as u64);
        range.data = range.data.slice(bytes);
        let client = ClientId {
            member: MemberId(bank),
            connection: index,
        };
        network.run_party(PartyId(5), |receiver, context| {
            (receiver.handle_range(context, Upstream::Client(client, index), range)).unwrap()
        });
        network.statuses.last().unwrap().1.received_bytes
    };
    assert_eq!(send_range(&mut network, 0, 0, 0..100), 100);
    assert_eq!(send_range(&mut network, 0, 1, 0..100), 0);
    assert_eq!(send_range(&mut network, 1, 2, 0..100), 100);
    network.run_for(quorate_component::peers::timeouts::TRANSFER_TURN_TIMEOUT);
    assert_eq!(send_range(&mut network, 0, 1, 0..100), 100);
    // The first transfer keeps its prefix, and now waits for the second.
    assert_eq!(send_range(&mut network, 0, 0, 100..200), 100);
    network.run_for(quorate_component::peers::timeouts::TRANSFER_TURN_TIMEOUT);
    assert_eq!(send_range(&mut network, 0, 0, 100..200), 200);
}

#[test]
fn a_blocked_disk_at_the_own_party_does_not_delay_the_uploads_of_its_bank() {
    for limit_bytes in [0, 3 << 20] {
        let mut network = Network::new(FAST_MBIT);
        network.nodes[0].is_disk_blocked = true;
        network.nodes[0].receiver.set_limits(TransferLimits {
            available_bytes: limit_bytes,
            ..NO_MEMORY
        });
        for index in 0..20 {
            let range = TransferRange {
                targets: PartySet::with_all(PARTY_COUNT),
                ..build_range(index)
            };
            network.send_from_client(index, range);
            let (_, status) = network.statuses.last().unwrap();
            assert!(
                status.is_admitted,
                "limit_bytes={limit_bytes}, index={index}"
            );
            network.run_for(Duration::from_millis(400));
        }
        assert_eq!(network.list_stored_transfers(QUORUM_SIZE).len(), 20);
        // One bundle is forwarded at any limit, and one more may wait for the disk.
        let max_bytes = limit_bytes + 3 * build_range(19).size_bytes + 1;
        let node = &mut network.nodes[0];
        assert!(node.peak_buffered_bytes <= max_bytes);
        let unwritten_count = std::iter::from_fn(|| node.receiver.poll_bundle()).count();
        assert!((1..=max_bytes as usize / PART_BYTES).contains(&unwritten_count));
    }
}

#[test]
fn a_party_stores_a_repeated_bundle_that_it_had_only_forwarded() {
    let mut network = Network::new(FAST_MBIT);
    network.nodes[0].is_disk_blocked = true;
    network.nodes[0].receiver.set_limits(NO_MEMORY);
    for count in 1..=3 {
        network.start_transfers(count);
        network.run_for(Duration::from_millis(400));
    }
    network.nodes[0].is_disk_blocked = false;
    network.run_for(Duration::from_secs(3));
    let has_own_receipt = |network: &Network, index| {
        let statuses = network.statuses.iter().filter(|entry| entry.0 == index);
        (statuses.flat_map(|(_, status)| &status.outcomes)).any(|(party, _)| *party == OWN_PARTY)
    };
    assert!(has_own_receipt(&network, 0) && !has_own_receipt(&network, 1));
    network.send_from_client(1, build_range(1));
    network.run_for(Duration::from_millis(400));
    assert!(has_own_receipt(&network, 1));
}

/// Sends `bytes` of the transfer `index` to party 5, and returns the size of the prefix that it holds.
fn send_partial_range(network: &mut Network, index: u64, bytes: std::ops::Range<usize>) -> usize {
    let mut range = build_range(index);
    (range.offset, range.data) = (bytes.start as u64, range.data.slice(bytes));
    let client = ClientId {
        member: MemberId(0),
        connection: index,
    };
    network.run_party(PartyId(5), |receiver, context| {
        (receiver.handle_range(context, Upstream::Client(client, index), range)).unwrap()
    });
    network.statuses.last().unwrap().1.received_bytes as usize
}

#[test]
fn stalled_partial_bundles_are_evicted_only_beyond_the_guaranteed_memory_and_oldest_first() {
    const PREFIX_BYTES: usize = 300_000;
    // The minimum shares of 11 banks hold 19 prefixes.
    for (stalled_count, evicted_count) in [(1, 0), (21, 2)] {
        let mut network = Network::new(FAST_MBIT);
        network.nodes[5].receiver.set_limits(NO_MEMORY);
        for index in 0..stalled_count {
            send_partial_range(&mut network, index, 0..PREFIX_BYTES);
            network.run_for(quorate_component::peers::timeouts::TRANSFER_TURN_TIMEOUT);
        }
        network.run_for(quorate_component::peers::timeouts::TRANSFER_EVICTION_TIMEOUT);
        assert_eq!(send_partial_range(&mut network, 100, 0..100), 100);
        assert_eq!(send_partial_range(&mut network, 101, 0..100), 0);
        for index in 0..stalled_count {
            let expected_bytes = usize::from(index >= evicted_count) * PREFIX_BYTES;
            assert_eq!(
                send_partial_range(&mut network, index, 0..0),
                expected_bytes
            );
        }
    }
}

#[test]
fn a_partial_bundle_whose_sender_waits_for_admission_is_not_evicted() {
    const PREFIX_BYTES: usize = 300_000;
    const WAITING_COUNT: u64 = 21;
    let mut network = Network::new(FAST_MBIT);
    for index in 0..WAITING_COUNT {
        send_partial_range(&mut network, index, 0..PREFIX_BYTES);
    }
    network.run_for(quorate_component::peers::timeouts::TRANSFER_TURN_TIMEOUT);
    network.nodes[5].receiver.set_limits(NO_MEMORY);
    for second in 0..20 {
        // This transfer keeps the bank's only reservation.
        send_partial_range(&mut network, 100, second..second + 1);
        for index in 0..WAITING_COUNT {
            let bytes = PREFIX_BYTES..PREFIX_BYTES + 100;
            assert_eq!(send_partial_range(&mut network, index, bytes), PREFIX_BYTES);
        }
        network.run_for(Duration::from_secs(1));
    }
}

#[test]
fn banks_without_a_party_wait_for_a_pool_that_does_not_grow_with_their_number() {
    const LIMITS: TransferLimits = TransferLimits {
        guaranteed_bytes: 0,
        available_bytes: 24 * PART_BYTES as u64,
    };
    let mut network = Network::new(FAST_MBIT);
    (network.nodes.iter_mut()).for_each(|node| node.receiver.set_limits(LIMITS));
    let mut unadmitted_ranges = BTreeMap::new();
    for index in PARTY_COUNT as u64..BANK_COUNT as u64 {
        let mut range = build_range(index);
        (range.id.bank, range.targets) = (BankId(index as u16), PartySet::with_all(PARTY_COUNT));
        unadmitted_ranges.insert(index, range.clone());
        network.send_to_party(
            PartyId(index as u8 % 11),
            index,
            TransferRange {
                data: Bytes::new(),
                awaits_admission: true,
                ..range
            },
        );
    }
    for _ in 0..500 {
        let admitted = (network.statuses.iter()).filter(|(_, status)| status.is_admitted);
        for index in Vec::from_iter(admitted.map(|(index, _)| *index)) {
            if let Some(range) = unadmitted_ranges.remove(&index) {
                network.send_to_party(PartyId(index as u8 % 11), index, range);
            }
        }
        network.run_for(Duration::from_millis(20));
    }
    assert_eq!(
        network.list_stored_transfers(7).len(),
        BANK_COUNT - PARTY_COUNT
    );
    for node in &network.nodes {
        assert!(
            node.peak_buffered_bytes <= LIMITS.available_bytes,
            "{}",
            node.peak_buffered_bytes
        );
    }
}

fn announce_input(network: &mut Network) {
    let id = TransferId {
        header: TransferId::PROBE_HEADER,
        ..build_range(0).id
    };
    network.send_from_client(0, TransferRange::new_query(id, 0));
}

/// Returns the milliseconds until `count` new transfers have their receipts.
fn measure_transfers(network: &mut Network, count: u64) -> u64 {
    network.start_transfers(count);
    let is_finished = |_: &u64| {
        network.run_for(Duration::from_millis(1));
        network.list_stored_transfers(QUORUM_SIZE).len() as u64 == count
    };
    (1..20_000).find(is_finished).unwrap()
}

#[test]
fn an_announced_bundle_waits_for_no_probe() {
    for (bandwidth_mbit, lead_ms, min_gain_ms) in [
        (FAST_MBIT, 30, 25),
        (FAST_MBIT, 200, 50),
        (FAST_MBIT, 5000, 50),
        (10, 0, -30),
        (10, 200, 40),
    ] {
        let unannounced_ms = measure_transfers(&mut Network::new(bandwidth_mbit), 1);
        let mut network = Network::new(bandwidth_mbit);
        for _ in 0..2 {
            announce_input(&mut network);
            network.run_for(Duration::from_millis(lead_ms / 2));
        }
        let gain_ms = unannounced_ms as i64 - measure_transfers(&mut network, 1) as i64;
        assert!(
            gain_ms >= min_gain_ms,
            "{bandwidth_mbit} Mbit/s, lead_ms={lead_ms}: {gain_ms}"
        );
        let copy_count = if bandwidth_mbit == FAST_MBIT {
            10.0
        } else {
            1.0
        };
        assert!(network.count_sent_copies(OWN_PARTY) < copy_count + 0.8);
    }
}

#[test]
fn a_congested_downlink_causes_no_change_of_the_forwarder() {
    for congestion_start_ms in [0, 1000] {
        let mut network = Network::new(10);
        network.start_transfers(12);
        network.run_for(Duration::from_millis(congestion_start_ms));
        network.nodes[0].is_congested = true;
        network.run_for(Duration::from_secs(3));
        assert!(
            network.nodes[0]
                .receiver
                .is_link_saturated(Timestamp(network.now_us))
        );
        network.nodes[0].is_congested = false;
        network.run_for(Duration::from_secs(5));
        assert_eq!(network.list_stored_transfers(QUORUM_SIZE).len(), 12);
        let copy_count = network.count_sent_copies(OWN_PARTY);
        assert!(copy_count < 13.1, "{copy_count}");
    }
}

#[test]
fn two_alternating_outcomes_of_one_party_are_relayed_a_bounded_number_of_times() {
    let signature = Signature::from_bytes(&[1; 64]);
    let refusal = Err(quorate_api::transfer::SignedRefusal {
        refusal: quorate_api::refusal::Refusal::JobClosed("job".parse().unwrap()),
        signature,
    });
    let mut transfer = incoming::Incoming::new(Timestamp(0), 1);
    let receipt = Ok(signature);
    let relayed_count = ([&receipt, &refusal].into_iter().cycle().take(10))
        .filter(|outcome| transfer.record_outcome(PartyId(0), outcome))
        .count();
    assert_eq!(relayed_count, 3);
    assert_eq!(transfer.list_outcomes(), [(PartyId(0), receipt)]);
}

#[test]
fn a_copy_to_store_waits_neither_for_forwarded_bundles_nor_for_abandoned_ones() {
    let mut network = Network::new(FAST_MBIT);
    network.nodes[5].receiver.set_limits(NO_MEMORY);
    let mut send_query = |bank: u16, targets, awaits_admission| {
        let mut query = TransferRange {
            data: Bytes::new(),
            targets,
            awaits_admission,
            ..build_range(bank.into())
        };
        query.id.bank = BankId(bank);
        network.send_to_party(PartyId(5), bank.into(), query);
        network.statuses.last().unwrap().1.is_admitted
    };
    let all_parties = PartySet::with_all(PARTY_COUNT);
    assert!(send_query(20, all_parties, true));
    assert!(!send_query(21, all_parties, true));
    assert!(!send_query(21, PartySet::default(), false));
    assert!(send_query(22, PartySet::default(), true));
    network.run_for(Duration::from_secs(5));
    assert!(!(network.statuses.iter()).any(|(index, status)| *index == 21 && status.is_admitted));
}
