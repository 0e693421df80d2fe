//! Registers under a fake clock, network and disk. Every event is checked against agreement.

#![allow(clippy::unwrap_used, reason = "only tests call this module")]

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use quorate_component::action::Outbox;
use quorate_component::storage::{DiskCondition, RecordKey, StoredState, WriteError, WriteId};
use quorate_math::SharingParameters;
use quorate_types::identity::Identity;
use quorate_types::ids::{PartyId, PartySet, encode_value};
use quorate_types::roster::Roster;
use quorate_types::time::Timestamp;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::register::context::{Action, Context};
use crate::register::message::Body;
use crate::register::{
    Message, RegisterEvent, RegisterIndex, RegisterKey, Registers, RemovalKind, RemovalRules,
};

pub const HOP_MS: u64 = 50;
pub const WRITE_MS: u64 = 2;
const TICK_MS: u64 = 20;

pub const INPUT: Bytes = Bytes::from_static(b"input");
pub const OTHER_INPUT: Bytes = Bytes::from_static(b"other input");
pub const ABSENT: Bytes = Bytes::from_static(b"absent");

pub fn build_key(index: u32) -> RegisterKey {
    RegisterKey::new(b"job", RegisterIndex::from_number(index))
}

#[derive(Default)]
pub struct Node {
    pub registers: Option<Registers>,
    pub disk: StoredState,
    pub is_disk_full: bool,
    /// What this party's disk adds to the time of each write.
    pub extra_write_ms: u64,
    /// The events of the current process.
    pub events: Vec<RegisterEvent>,
    /// What this party's link adds to the latency of each message that it sends or receives.
    pub extra_latency_ms: u64,
    pub write_count: usize,
    pub sent_message_count: usize,
    pub sent_bytes: usize,
    /// The receivers that no message of this party reaches.
    pub cut_links: PartySet,
    /// The receivers that the votes of this party reach only through a sync.
    pub vote_cut_links: PartySet,
    /// The bandwidth of this party's link, which all its messages share, if it is limited.
    pub bytes_per_ms: Option<u64>,
    link_idle_at_us: u64,
    outbox: Outbox<Message, std::convert::Infallible>,
}

enum Event {
    Message(usize, Vec<u8>),
    Write(WriteId, Vec<(RecordKey, Option<Bytes>)>),
}

pub struct Cluster {
    pub nodes: Vec<Node>,
    pub now_ms: u64,
    pub rng: ChaCha8Rng,
    pub latency_ms: RangeInclusive<u64>,
    pub write_ms: RangeInclusive<u64>,
    /// The probability of a loss, and independently of a duplicate and of a long delay.
    pub fault_probability: f64,
    pub max_message_bytes: usize,
    pub standbys: PartySet,
    pub self_suspects: PartySet,
    /// The parties that all others take for late voters.
    pub late_voters: PartySet,
    /// The first decision that any party reported for each register.
    pub decisions: BTreeMap<RegisterKey, Bytes>,
    roster: Arc<Roster>,
    identities: Vec<Arc<Identity>>,
    pub rules: RemovalRules,
    pub seal_rules: Option<super::SealRules>,
    pub proof_rule: Option<super::ProofRule>,
    pub witness_rule: super::WitnessRule,
    /// The receiving party and its event, by time and serial number.
    queue: BTreeMap<(u64, u64), (usize, Event)>,
    event_count: u64,
}

impl Cluster {
    /// Creates a cluster whose parties have never started.
    pub fn new(party_count: usize, threshold: usize, seed: u64) -> Self {
        let parameters = SharingParameters::new(party_count, threshold).unwrap();
        let (roster, identities) =
            Roster::generate_local(parameters, &mut ChaCha8Rng::seed_from_u64(0));
        Self {
            nodes: (0..party_count).map(|_| Node::default()).collect(),
            now_ms: 0,
            rng: ChaCha8Rng::seed_from_u64(seed),
            latency_ms: HOP_MS..=HOP_MS,
            write_ms: WRITE_MS..=WRITE_MS,
            fault_probability: 0.0,
            max_message_bytes: 0,
            standbys: PartySet::default(),
            self_suspects: PartySet::default(),
            late_voters: PartySet::default(),
            decisions: BTreeMap::new(),
            roster: roster.into(),
            identities: identities.into_iter().map(Arc::new).collect(),
            rules: RemovalRules::default(),
            seal_rules: None,
            proof_rule: None,
            witness_rule: |_| false,
            queue: BTreeMap::new(),
            event_count: 0,
        }
    }

    /// Creates a cluster whose parties are synced and idle.
    pub fn start_cluster(party_count: usize, threshold: usize) -> Self {
        let mut cluster = Self::new(party_count, threshold, 0);
        cluster.start_parties(0..party_count);
        cluster.run_for(1000);
        cluster.reset_counters();
        cluster
    }

    pub fn reset_counters(&mut self) {
        for node in &mut self.nodes {
            (node.write_count, node.sent_message_count, node.sent_bytes) = (0, 0, 0);
        }
    }

    pub fn get_registers(&self, party: usize) -> &Registers {
        self.nodes[party].registers.as_ref().unwrap()
    }

    /// Iterates over the registers of the running parties.
    pub fn iter_running(&self) -> impl Iterator<Item = &Registers> {
        self.nodes.iter().filter_map(|node| node.registers.as_ref())
    }

    /// Starts or restarts `parties`.
    pub fn start_parties(&mut self, parties: impl IntoIterator<Item = usize>) {
        for party in parties {
            self.crash_parties([party]);
            self.nodes[party].disk.incarnation += 1;
            let (disk, rules) = (self.nodes[party].disk.clone(), self.rules);
            let keys = (self.roster.clone(), self.identities[party].clone());
            let (seed, seal_rules) = (self.rng.random(), self.seal_rules.clone());
            let (proof_rule, witness_rule) = (self.proof_rule, self.witness_rule);
            self.run_handler(party, |registers, context| {
                let registers = registers.insert(Registers::new(
                    context,
                    keys,
                    rules,
                    &disk,
                    RegisterIndex::from_number,
                    <[u8; 32]>::into(seed),
                ));
                if let Some(rules) = seal_rules {
                    registers.set_seal_rules(rules);
                }
                registers.set_witness_rule(witness_rule);
                if let Some(rule) = proof_rule {
                    registers.set_proof_rule(rule);
                }
            });
        }
    }

    /// Kills `parties`. Their unfinished writes are lost, and their messages stay in flight.
    pub fn crash_parties(&mut self, parties: impl IntoIterator<Item = usize>) {
        for party in parties {
            self.nodes[party].registers = None;
            self.nodes[party].events.clear();
            let queue = &mut self.queue;
            queue.retain(|_, (to, event)| *to != party || matches!(event, Event::Message(..)));
        }
    }

    /// Kills `parties` and empties their disks.
    pub fn wipe_parties(&mut self, parties: impl IntoIterator<Item = usize>) {
        for party in parties {
            self.crash_parties([party]);
            self.nodes[party].disk.records.clear();
            self.nodes[party].disk.condition = DiskCondition::Damaged;
        }
    }

    /// Cuts all links between `side` and the other parties, and restores all others.
    pub fn partition_network(&mut self, side: impl IntoIterator<Item = usize>) {
        let side: PartySet = side.into_iter().map(|party| PartyId(party as u8)).collect();
        let others = PartySet::with_all(self.nodes.len()) - side;
        for (party, node) in self.nodes.iter_mut().enumerate() {
            let is_inside = side.contains(PartyId(party as u8));
            node.cut_links = if is_inside { others } else { side };
        }
    }

    pub fn heal_links(&mut self) {
        self.partition_network([]);
    }

    /// Drops all broadcast votes, except those for `receivers`.
    pub fn restrict_votes(&mut self, receivers: PartySet) {
        let others = PartySet::with_all(self.nodes.len()) - receivers;
        for node in &mut self.nodes {
            node.vote_cut_links = others;
        }
    }

    pub fn propose_value(
        &mut self,
        parties: impl IntoIterator<Item = usize>,
        index: u32,
        value: Bytes,
    ) {
        self.call_parties(parties, |registers| {
            registers
                .propose_value(build_key(index), value.clone())
                .unwrap();
        });
    }

    pub fn pass_deadline(&mut self, parties: impl IntoIterator<Item = usize>, index: u32) {
        self.call_parties(parties, |registers| {
            registers.propose_default(build_key(index), ABSENT).unwrap();
        });
    }

    /// Runs `call` as one handler at each of `parties` that is running.
    pub fn call_parties(
        &mut self,
        parties: impl IntoIterator<Item = usize>,
        mut call: impl FnMut(&mut Registers),
    ) {
        for party in parties {
            self.call_party(party, |registers, _| call(registers));
        }
    }

    /// Lets each of `parties` support replacing `group` with `value`, once.
    pub fn support_removal(
        &mut self,
        parties: impl IntoIterator<Item = usize>,
        kind: RemovalKind,
        (group, value): (&[u8], Bytes),
    ) {
        for party in parties {
            let groups = [(Bytes::copy_from_slice(group), value.clone())];
            self.call_party(party, |registers, context| {
                registers.support_group_removals(context, kind, groups)
            });
        }
    }

    /// Applies a removal only at `parties`, as if they alone had received the support of all parties.
    pub fn remove_group(
        &mut self,
        parties: impl IntoIterator<Item = usize>,
        kind: RemovalKind,
        (group, value): (&[u8], Bytes),
    ) {
        let identities = self.identities.clone();
        self.call_parties(parties, |registers| {
            registers.apply_signed_removal(
                &identities,
                kind,
                (Bytes::copy_from_slice(group), value.clone()),
            )
        });
    }

    pub fn run_for(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms {
            self.now_ms += 1;
            while let Some(entry) = self.queue.first_entry()
                && entry.key().0 <= self.now_ms
            {
                let (party, event) = entry.remove();
                self.deliver_event(party, event);
            }
            if self.now_ms.is_multiple_of(TICK_MS) {
                for party in 0..self.nodes.len() {
                    self.call_party(party, Registers::handle_tick);
                }
            }
        }
    }

    /// Returns the milliseconds until `condition` holds at all running parties.
    #[track_caller]
    pub fn wait_until(&mut self, condition: impl Fn(&Registers) -> bool) -> u64 {
        let start_ms = self.now_ms;
        while !self.iter_running().all(&condition) {
            assert!(self.now_ms - start_ms < 60_000, "timeout");
            self.run_for(1);
        }
        self.now_ms - start_ms
    }

    /// Returns the milliseconds until all running parties have decided register `index`.
    #[track_caller]
    pub fn wait_for_decision(&mut self, index: u32) -> u64 {
        let key = build_key(index);
        self.wait_until(|registers| registers.get_decision(&key).is_some())
    }

    fn deliver_event(&mut self, party: usize, event: Event) {
        match event {
            Event::Message(from, encoding) => self.call_party(party, |registers, context| {
                let message: Message = postcard::from_bytes(&encoding).unwrap();
                registers.handle_message(context, PartyId(from as u8), message);
            }),
            Event::Write(id, records) => {
                let node = &mut self.nodes[party];
                let result = match node.is_disk_full {
                    true => Err(WriteError::DiskFull),
                    false => Ok(()),
                };
                for (key, value) in records.into_iter().filter(|_| result.is_ok()) {
                    match value {
                        Some(value) => node.disk.records.insert(key, value),
                        None => node.disk.records.remove(&key),
                    };
                }
                self.call_party(party, |registers, context| {
                    assert!(registers.handle_written(context, id, &result));
                });
            }
        }
    }

    pub(crate) fn call_party(
        &mut self,
        party: usize,
        call: impl FnOnce(&mut Registers, &mut Context),
    ) {
        self.run_handler(party, |registers, context| {
            if let Some(registers) = registers {
                call(registers, context);
            }
        });
    }

    fn run_handler(
        &mut self,
        party: usize,
        handler: impl FnOnce(&mut Option<Registers>, &mut Context),
    ) {
        let id = PartyId(party as u8);
        let peers = PartySet::with_all(self.nodes.len()).without_party(id);
        let is_responsive = |peer: &PartyId| {
            let node = &self.nodes[peer.to_index()];
            node.registers.is_some() && !node.cut_links.contains(id)
        };
        let responsive_peers = peers.iter().filter(is_responsive).collect();
        let node = &mut self.nodes[party];
        let mut context = quorate_component::context::Context {
            wall_clock: Default::default(),
            now: Timestamp(self.now_ms * 1000),
            party: id,
            peers,
            responsive_peers,
            peer_view: quorate_component::peers::PeerView {
                standbys: self.standbys,
                self_suspects: self.self_suspects,
                late_voters: match self.late_voters.contains(id) {
                    true => PartySet::default(),
                    false => self.late_voters,
                },
                ..Default::default()
            },
            outbox: &mut node.outbox,
        };
        handler(&mut node.registers, &mut context);
        while let Some(registers) = &mut node.registers
            && let Some(event) = registers.poll_event(&mut context)
        {
            if let RegisterEvent::Decided { key, value } = &event {
                let first_value = self.decisions.entry(key.clone()).or_insert(value.clone());
                assert_eq!(first_value, value, "two decisions for {key:?}");
            }
            node.events.push(event);
        }
        while let Some(action) = self.nodes[party].outbox.poll_action() {
            self.perform_action(party, action);
        }
    }

    fn perform_action(&mut self, party: usize, action: Action) {
        let node = &mut self.nodes[party];
        match action {
            Action::Send {
                receivers, message, ..
            } => {
                let encoding = encode_value(&message);
                self.max_message_bytes = self.max_message_bytes.max(encoding.len());
                node.sent_message_count += receivers.len();
                node.sent_bytes += receivers.len() * encoding.len();
                let receivers = match *message.body {
                    Body::Votes(_) | Body::RepeatedVotes(_) => receivers - node.vote_cut_links,
                    _ => receivers,
                };
                for receiver in (receivers - node.cut_links).iter() {
                    self.send_message(party, receiver.to_index(), &encoding);
                }
            }
            Action::WriteRecords { id, records } => {
                node.write_count += 1;
                let delay_ms = self.rng.random_range(self.write_ms.clone()) + node.extra_write_ms;
                self.schedule_event(delay_ms, party, Event::Write(id, records));
            }
            Action::MarkDiskIntact => node.disk.condition = DiskCondition::Intact,
            _ => panic!("unexpected action"),
        }
    }

    fn send_message(&mut self, from: usize, to: usize, encoding: &[u8]) {
        let is_lost = self.rng.random_bool(self.fault_probability);
        let is_duplicated = self.rng.random_bool(self.fault_probability);
        for _ in 0..usize::from(!is_lost) + usize::from(is_duplicated) {
            let mut delay_ms = self.rng.random_range(self.latency_ms.clone());
            if self.rng.random_bool(self.fault_probability) {
                delay_ms += self.rng.random_range(0..3000);
            }
            for node in [from, to] {
                let (node, now_us) = (&mut self.nodes[node], self.now_ms * 1000);
                delay_ms += node.extra_latency_ms;
                if let Some(bytes_per_ms) = node.bytes_per_ms {
                    node.link_idle_at_us = node.link_idle_at_us.max(now_us)
                        + encoding.len() as u64 * 1000 / bytes_per_ms;
                    delay_ms += (node.link_idle_at_us - now_us) / 1000;
                }
            }
            self.schedule_event(delay_ms, to, Event::Message(from, encoding.to_vec()));
        }
    }

    fn schedule_event(&mut self, delay_ms: u64, party: usize, event: Event) {
        self.event_count += 1;
        let position = (self.now_ms + delay_ms, self.event_count);
        self.queue.insert(position, (party, event));
    }
}
