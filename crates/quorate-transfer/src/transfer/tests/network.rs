//! Receivers joined by links on which all traffic of one party shares its bandwidth.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use quorate_api::job_id::JobId;
use quorate_api::request::ResponseBody;
use quorate_api::transfer::{
    BundleData, Message, Purpose, TransferId, TransferRange, TransferStatus,
};
use quorate_component::action::Outbox;
use quorate_math::SharingParameters;
use quorate_types::delivery::Delivery;
use quorate_types::identity::{Identity, Signature};
use quorate_types::ids::{BankId, ClientId, Digest, MemberId, PartyId, PartySet};
use quorate_types::roster::Roster;
use quorate_types::time::Timestamp;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::transfer::context::{Action, Context};
use crate::transfer::{Receiver, Task, Upstream};

pub(super) const PARTY_COUNT: usize = 11;
pub(super) const PART_BYTES: usize = 340_000;
pub(super) const FAST_MBIT: u64 = 1000;
pub(super) const BANK_COUNT: usize = 200;
pub(super) const BANK: BankId = BankId(0);
pub(super) const OWN_PARTY: PartyId = PartyId(0);

pub(super) struct Node {
    pub receiver: Receiver,
    pub outbox: Outbox<Message, std::convert::Infallible>,
    pub bandwidth_mbit: u64,
    /// The ranges for each peer, with their tag groups.
    pub queues: Vec<VecDeque<(u64, Message)>>,
    pub next_queue_index: usize,
    pub uplink_free_us: u64,
    pub downlink_free_us: u64,
    pub sent_bytes: usize,
    pub is_frozen: bool,
    /// The messages that have arrived during a freeze.
    pub unread_messages: Vec<(PartyId, Message)>,
    /// Whether a full downlink delays all messages and heartbeats.
    pub is_congested: bool,
    /// How late the heartbeats of its peers are.
    pub queueing_delay: Duration,
    pub drops_ranges: bool,
    pub is_disk_blocked: bool,
    /// The copies that wait for the disk.
    pub unwritten_copies: Vec<(TransferId, Bytes)>,
    /// The indices of the stored transfers, in the order of their writes.
    pub stored_indices: Vec<u64>,
    pub received_bytes: usize,
    pub peak_buffered_bytes: u64,
}

pub(super) struct Network {
    pub now_us: u64,
    pub parameters: SharingParameters,
    pub nodes: Vec<Node>,
    /// The parties that the others know to be down.
    pub stopped_parties: PartySet,
    /// The parties whose heartbeats have been missing for a short time.
    pub silent_parties: PartySet,
    /// The sender, receiver, purpose and size of each range with data.
    pub sent_ranges: Vec<(PartyId, PartyId, Purpose, usize)>,
    /// By arrival time and sequence number.
    pub in_flight: BTreeMap<(u64, usize), (PartyId, PartyId, Message)>,
    pub message_count: usize,
    /// The one-way delay that the link of [`OWN_PARTY`] adds.
    pub added_latency: Duration,
    /// Whether the keepalives have measured the round-trip times.
    pub has_round_trip_times: bool,
    /// Whether the one-way delays are spread over 20 to 150 ms.
    pub is_wide_area: bool,
    /// The statuses that the bank's clients got, with the index of their transfer.
    pub statuses: Vec<(u64, TransferStatus)>,
}

pub(super) fn build_range(index: u64) -> TransferRange {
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
        job: format!("job@{}", index + 1).parse().unwrap(),
    };
    let data = bundle.into_payloads().remove(0);
    let query = TransferRange::new_query(id, data.len() as u64);
    TransferRange { data, ..query }
}

/// Returns the whole upload `index` of `bank`, for a gateway.
pub(super) fn build_upload(bank: u16, index: u64) -> TransferRange {
    let mut range = build_range(index);
    (range.id.bank, range.purpose) = (BankId(bank), Purpose::Forward);
    range
}

/// The transfers are due in the order of their indices.
fn get_deadline(job: &JobId) -> Option<Timestamp> {
    Some(Timestamp(job.get_occurrence()?.into()))
}

impl Network {
    pub(super) fn new(bank_mbit: u64) -> Self {
        Self::with_parties(PARTY_COUNT, bank_mbit)
    }

    pub(super) fn with_parties(party_count: usize, bank_mbit: u64) -> Self {
        let parameters = SharingParameters::with_default_threshold(party_count).unwrap();
        let (roster, _) =
            Roster::generate_with_banks(parameters, BANK_COUNT, &mut ChaCha8Rng::seed_from_u64(1));
        let build_node = |party| Node {
            receiver: Receiver::new(
                party,
                roster.clone().into(),
                Identity::from_secret_bytes(&[1; 32]).into(),
            ),
            outbox: Outbox::default(),
            bandwidth_mbit: if party == OWN_PARTY {
                bank_mbit
            } else {
                FAST_MBIT
            },
            queues: vec![VecDeque::new(); party_count],
            next_queue_index: 0,
            uplink_free_us: 0,
            downlink_free_us: 0,
            sent_bytes: 0,
            is_frozen: false,
            unread_messages: Vec::new(),
            is_congested: false,
            queueing_delay: Duration::ZERO,
            drops_ranges: false,
            is_disk_blocked: false,
            unwritten_copies: Vec::new(),
            stored_indices: Vec::new(),
            received_bytes: 0,
            peak_buffered_bytes: 0,
        };
        Self {
            now_us: 1_000_000,
            parameters,
            nodes: PartySet::with_all(party_count)
                .iter()
                .map(build_node)
                .collect(),
            in_flight: BTreeMap::new(),
            message_count: 0,
            stopped_parties: PartySet::default(),
            silent_parties: PartySet::default(),
            sent_ranges: Vec::new(),
            added_latency: Duration::ZERO,
            has_round_trip_times: true,
            is_wide_area: false,
            statuses: Vec::new(),
        }
    }

    pub(super) fn send_from_client(&mut self, index: u64, range: TransferRange) {
        self.send_to_party(OWN_PARTY, index, range);
    }

    pub(super) fn send_to_party(&mut self, party: PartyId, index: u64, range: TransferRange) {
        let deadline = get_deadline(&range.id.job);
        let client = ClientId {
            member: MemberId(range.id.bank.0),
            connection: index,
        };
        self.run_party(party, |receiver, context| {
            (receiver.handle_range(context, Upstream::Client(client, index), range, deadline))
                .unwrap()
        });
    }

    pub(super) fn start_transfers(&mut self, count: u64) {
        for index in 0..count {
            self.send_from_client(index, build_upload(BANK.0, index));
        }
    }

    /// Returns the transfers in the order in which their clients got a quorum's receipts.
    pub(super) fn list_saved_transfers(&self) -> Vec<u64> {
        let mut signers = BTreeMap::<u64, BTreeSet<PartyId>>::new();
        let receipts = (self.statuses.iter())
            .flat_map(|(index, status)| status.outcomes.iter().map(|(party, _)| (*index, *party)));
        let is_last = |&(index, party): &(u64, PartyId)| {
            let parties = signers.entry(index).or_default();
            parties.insert(party) && parties.len() == self.parameters.get_quorum_size()
        };
        receipts.filter(is_last).map(|(index, _)| index).collect()
    }

    /// Returns the milliseconds until the transfer `index` is saved.
    pub(super) fn wait_until_saved(&mut self, index: u64) -> u64 {
        let is_saved = |_: &u64| {
            self.run_for(Duration::from_millis(10));
            self.list_saved_transfers().contains(&index)
        };
        (10..120_000).step_by(10).find(is_saved).unwrap()
    }

    /// Returns the last status that the client of the transfer `index` has got.
    pub(super) fn get_status(&self, index: u64) -> &TransferStatus {
        &self
            .statuses
            .iter()
            .rfind(|entry| entry.0 == index)
            .unwrap()
            .1
    }

    /// Returns the number of transfers that all parties store.
    pub(super) fn count_replicated_transfers(&self) -> usize {
        let counts = self.nodes.iter().map(|node| node.stored_indices.len());
        counts.min().unwrap()
    }

    fn get_latency(&self, sender: PartyId, receiver: PartyId) -> Duration {
        let (sum, product) = (
            u64::from(sender.0 + receiver.0),
            u64::from(sender.0) * u64::from(receiver.0),
        );
        let added_ms = match self.is_wide_area {
            true => (37 * sum + 53 * product) % 131,
            false => 5 * sum,
        };
        Duration::from_millis(20 + added_ms)
            + u32::from([sender, receiver].contains(&OWN_PARTY)) * self.added_latency
    }

    pub(super) fn count_sent_copies(&self, party: PartyId) -> f64 {
        self.nodes[party.to_index()].sent_bytes as f64 / PART_BYTES as f64
    }

    pub(super) fn run_for(&mut self, duration: Duration) {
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
            for party in PartySet::with_all(self.nodes.len()).iter() {
                self.deliver_messages(party);
                if self.now_us.is_multiple_of(20_000) {
                    self.run_party(party, |receiver, context| {
                        receiver.handle_tick(context, |_| false)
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
                receiver.handle_message(context, sender, message, get_deadline)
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
            node.next_queue_index = (node.next_queue_index + 1) % node.queues.len();
            let index = node.next_queue_index;
            let Some((_, Message::Range(range))) = node.queues[index].pop_front() else {
                continue;
            };
            let bit_count = 8 * range.data.len() as u64;
            node.sent_bytes += range.data.len();
            if !range.data.is_empty() {
                (self.sent_ranges).push((
                    sender,
                    PartyId(index as u8),
                    range.purpose,
                    range.data.len(),
                ));
            }
            node.uplink_free_us =
                node.uplink_free_us.max(self.now_us) + bit_count / node.bandwidth_mbit;
            let (sent_us, peer) = (node.uplink_free_us, &mut self.nodes[index]);
            peer.received_bytes += range.data.len();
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
        let latency_us = self.get_latency(sender, receiver).as_micros() as u64;
        (self.in_flight).insert(
            (time_us + latency_us, self.message_count),
            (sender, receiver, message),
        );
    }

    pub(super) fn run_party(
        &mut self,
        party: PartyId,
        handle: impl FnOnce(&mut Receiver, &mut Context),
    ) {
        let parties = PartySet::with_all(self.nodes.len());
        let round_trip_times = Vec::from_iter(parties.iter().map(|peer| {
            self.has_round_trip_times
                .then(|| 2 * self.get_latency(party, peer))
        }));
        let node = &mut self.nodes[party.to_index()];
        if node.is_frozen || self.stopped_parties.contains(party) {
            return;
        }
        let peers = parties.without_party(party);
        let context = &mut quorate_component::context::Context {
            now: Timestamp(self.now_us),
            party,
            peers,
            responsive_peers: peers - self.stopped_parties - self.silent_parties,
            wall_clock: Default::default(),
            peer_view: quorate_component::peers::PeerView {
                recent_peers: peers - self.stopped_parties,
                round_trip_times: &round_trip_times,
                queueing_delay: node.queueing_delay,
                is_link_congested: node.is_congested,
                ..Default::default()
            },
            outbox: &mut node.outbox,
        };
        handle(&mut node.receiver, context);
        loop {
            node.peak_buffered_bytes =
                (node.peak_buffered_bytes).max(node.receiver.get_buffered_bytes());
            match node.receiver.poll_task() {
                Some(Task::Split(id, upload)) => {
                    let copies = BundleData::split_payload(upload, self.parameters);
                    node.receiver.handle_copies(context, &id, copies);
                }
                Some(Task::Store(id, copy)) => node.unwritten_copies.push((id, copy)),
                None if node.is_disk_blocked || node.unwritten_copies.is_empty() => break,
                None => {
                    let (id, copy) = node.unwritten_copies.remove(0);
                    let bundle = BundleData::from_payload(&copy).unwrap();
                    let index = str::from_utf8(&bundle.header).unwrap().parse().unwrap();
                    assert!(bundle.part_lists[0].is_empty() || copy == build_range(index).data);
                    node.stored_indices.push(index);
                    let receipt = Signature::from_bytes(&[party.0; 64]);
                    node.receiver
                        .handle_outcome(context, &id, Some(Ok(receipt)));
                }
            }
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
