//! The registers of one roster, with stored bundles, disk faults and the sync.
//!
//! A message stays in the network for good, also after its sender has lost its disk. A set of
//! messages is a quorum unless one of them knows of a fault that supersedes another. No state
//! contains a party index, so sorting the parties removes all their symmetry.

use itertools::{Itertools, chain, iproduct};

use crate::quorums::Quorums;
use crate::vote::{Choice, Value, Vote};

/// The register that decides the next roster. The lower indices are the positions of one slot.
pub const SUCCESSOR: usize = 4;
const REGISTER_COUNT: usize = SUCCESSOR + 1;
/// The ballot that is reserved for the time after [`Cluster::stop_parties`].
const FINAL_BALLOT: u8 = 3;

/// A bit per fault, in the order of their occurrence.
type FaultSet = u16;
/// A bit per nonce of an input.
type InputSet = u8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Wipe,
    /// A file-by-file backup has the votes, and none of their bundles.
    RestoreVotes,
    /// A file-by-file backup has the bundles, and none of their votes.
    RestoreBundles,
    Restart,
    /// A restart after which the disk has the bundles, and only the reservations of their receipts.
    RestartAfterReservation,
}

/// A weakened rule of storage or recovery.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Defect {
    UnfencedReceipts,
    SyncOmitsVotes,
    SyncListsOnlyAcceptedInputs,
    SyncListsOnlyVotedInputs,
    SyncOmitsMissingInputs,
    RestoredEndorsementCounts,
    UnfencedDenial,
    MissingInputIsDenied,
    OneDenialTooFew,
}

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    pub party_count: usize,
    pub threshold: usize,
    pub quorums: Quorums,
    /// The number of classic ballots per register.
    pub ballot_count: u8,
    pub fault_count: u8,
    pub fault_kinds: &'static [Fault],
    /// All parties learn a slot's decision at once, which keeps a chain of registers searchable.
    pub has_atomic_learning: bool,
    pub defect: Option<Defect>,
}

impl Limits {
    pub fn new(party_count: usize, ballot_count: u8, fault_count: u8) -> Self {
        assert!(ballot_count < FINAL_BALLOT);
        let threshold = party_count.div_ceil(4);
        Self {
            party_count,
            threshold,
            quorums: Quorums::new(party_count, threshold),
            ballot_count,
            fault_count,
            fault_kinds: &[Fault::Wipe],
            has_atomic_learning: false,
            defect: None,
        }
    }

    pub fn with_all_faults(mut self) -> Self {
        self.fault_kinds = &[
            Fault::Wipe,
            Fault::RestoreVotes,
            Fault::RestoreBundles,
            Fault::Restart,
        ];
        self
    }

    pub fn with_atomic_learning(mut self) -> Self {
        self.has_atomic_learning = true;
        self
    }

    pub fn with_defect(mut self, defect: Defect) -> Self {
        self.defect = Some(defect);
        self
    }

    pub fn get_slack(&self) -> usize {
        self.party_count - self.quorums.vote_count
    }

    pub fn list_fault_steps(&self) -> Vec<Step> {
        let parties = 0..self.party_count;
        let crashes = iproduct!(parties.clone(), self.fault_kinds);
        let reads = iproduct!(parties.clone(), parties).filter(|(party, peer)| party != peer);
        chain(
            crashes.map(|(party, &fault)| Step::Crash { party, fault }),
            reads.map(|(party, peer)| Step::ReadPeer { party, peer }),
        )
        .collect()
    }

    /// Returns the steps that can decide one of `values` in the register `index`.
    pub fn list_voting_steps(&self, index: usize, values: &[Value]) -> Vec<Step> {
        let parties = 0..self.party_count;
        let mut steps = Vec::new();
        for (&value, party) in iproduct!(values, parties.clone()) {
            if let Value::Input(input) = value {
                steps.push(Step::Store {
                    party,
                    index,
                    input,
                });
                let peers = parties
                    .clone()
                    .filter(|&peer| peer != party && self.fault_count > 0);
                steps.extend(peers.map(|peer| Step::DenyInput {
                    party,
                    peer,
                    index,
                    input,
                }));
            }
            steps.push(Step::Endorse {
                party,
                index,
                value,
            });
        }
        for ballot in (0..=self.ballot_count).chain([FINAL_BALLOT]) {
            if ballot > 0 {
                steps.extend(parties.clone().map(|party| Step::Promise {
                    party,
                    index,
                    ballot,
                }));
                steps.extend((0..ballot).map(|earlier| Step::Adopt {
                    index,
                    ballot,
                    earlier,
                }));
                steps.extend(values.iter().map(|&value| Step::Choose {
                    index,
                    ballot,
                    value,
                }));
            }
            steps.extend(parties.clone().map(|party| Step::Accept {
                party,
                index,
                ballot,
            }));
        }
        steps
    }
}

/// `index` selects a register.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Stores a verified bundle, and endorses it if the vote permits that.
    Store {
        party: usize,
        index: usize,
        input: u8,
    },
    /// Fetches a missed bundle. The party has not verified it, so it gives no receipt, and still lists it as missed.
    Repair {
        party: usize,
        index: usize,
        input: u8,
    },
    Endorse {
        party: usize,
        index: usize,
        value: Value,
    },
    Promise {
        party: usize,
        index: usize,
        ballot: u8,
    },
    /// The owner of `ballot` is free to choose, because its promises report no acceptance.
    Choose {
        index: usize,
        ballot: u8,
        value: Value,
    },
    /// The owner of `ballot` takes the value of the ballot `earlier`.
    Adopt {
        index: usize,
        ballot: u8,
        earlier: u8,
    },
    Accept {
        party: usize,
        index: usize,
        ballot: u8,
    },
    Crash {
        party: usize,
        fault: Fault,
    },
    ReadPeer {
        party: usize,
        peer: usize,
    },
    /// `peer` answers that it neither holds nor misses an input. After n-2t such answers,
    /// `party` no longer misses it.
    DenyInput {
        party: usize,
        peer: usize,
        index: usize,
        input: u8,
    },
}

impl Step {
    pub fn get_party(self) -> Option<usize> {
        match self {
            Self::Choose { .. } | Self::Adopt { .. } => None,
            Self::Store { party, .. }
            | Self::Repair { party, .. }
            | Self::Endorse { party, .. }
            | Self::Promise { party, .. }
            | Self::Accept { party, .. }
            | Self::Crash { party, .. }
            | Self::ReadPeer { peer: party, .. }
            | Self::DenyInput { peer: party, .. } => Some(party),
        }
    }
}

/// Each `usize` is a register index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Body {
    Receipt(usize, u8),
    Endorsement(usize, Value),
    Promise {
        index: usize,
        ballot: u8,
        accepted: Option<u8>,
        is_sealed: bool,
    },
    Acceptance(usize, u8, Value),
    SyncAnswer {
        fault: FaultSet,
        is_source: bool,
    },
    Denial {
        fault: FaultSet,
        index: usize,
        input: u8,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Message {
    body: Body,
    known_faults: FaultSet,
    /// The faults of the sender since it sent the message.
    later_faults: FaultSet,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Party<Extension> {
    pub votes: [Vote; REGISTER_COUNT],
    pub held_inputs: [InputSet; REGISTER_COUNT],
    missing_inputs: [InputSet; REGISTER_COUNT],
    /// The missed inputs whose bundles the party has.
    repaired_inputs: [InputSet; REGISTER_COUNT],
    messages: Vec<Message>,
    known_faults: FaultSet,
    /// Identifies the incarnation in the answers that it gets.
    last_fault: FaultSet,
    pub is_syncing: bool,
    pub is_damaged: bool,
    pub is_stopped: bool,
    pub has_fast_clock: bool,
    /// What another model records about the party. It survives faults.
    pub extension: Extension,
}

impl<Extension> Party<Extension> {
    pub fn is_voting(&self) -> bool {
        !self.is_syncing && !self.is_damaged && !self.is_stopped
    }

    pub fn is_sealed(&self) -> bool {
        self.votes[SUCCESSOR].get_accepted_ballot().is_some()
    }

    pub fn holds_input(&self, index: usize, input: u8) -> bool {
        self.held_inputs[index] & (1 << input) != 0
    }

    fn misses_input(&self, index: usize, input: u8) -> bool {
        self.missing_inputs[index] & (1 << input) != 0
    }

    pub fn has_bundle(&self, index: usize, input: u8) -> bool {
        (self.held_inputs[index] | self.repaired_inputs[index]) & (1 << input) != 0
    }

    /// Returns whether the party still counts as one of the t lost disks. One that never started does not.
    pub fn needs_repair(&self) -> bool {
        self.is_damaged && self.last_fault != 0 || self.missing_inputs != self.repaired_inputs
    }

    fn has_sent(&self, body: Body) -> bool {
        self.messages
            .iter()
            .any(|message| message.body == body && message.later_faults == 0)
    }

    /// A repetition knows of more faults, so it counts in no quorum in which the original does not.
    fn send_message(&mut self, body: Body) {
        if !self.has_sent(body) {
            self.messages.push(Message {
                body,
                known_faults: self.known_faults,
                later_faults: 0,
            });
        }
    }

    fn send_vote(&mut self, index: usize) {
        let vote = self.votes[index];
        for input in iter_inputs(self.held_inputs[index]) {
            self.send_message(Body::Receipt(index, input));
        }
        match vote.choice {
            Choice::Cast(value) => self.send_message(Body::Endorsement(index, value)),
            Choice::Accepted(ballot, value) if ballot == vote.promised => {
                return self.send_message(Body::Acceptance(index, ballot, value));
            }
            _ => {}
        }
        if vote.promised > 0 {
            self.send_message(Body::Promise {
                index,
                ballot: vote.promised,
                accepted: vote.get_accepted_ballot(),
                is_sealed: self.is_sealed(),
            });
        }
    }
}

fn iter_inputs(inputs: InputSet) -> impl Iterator<Item = u8> {
    (0..8).filter(move |input| inputs & (1 << input) != 0)
}

/// What any party can have concluded from the messages of one register.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Register {
    /// The inputs that have had 2t+1 receipts.
    pub stored_inputs: InputSet,
    /// The value that has had 2t+1 endorsements.
    pub endorsed_value: Option<Value>,
    pub ballot_values: [Option<Value>; FINAL_BALLOT as usize + 1],
    pub decision: Option<Value>,
}

impl Register {
    pub fn has_receipts(&self, input: u8) -> bool {
        self.stored_inputs & (1 << input) != 0
    }

    fn get_acceptable_value(&self, ballot: u8) -> Option<Value> {
        self.ballot_values[usize::from(ballot)].or(self.endorsed_value.filter(|_| ballot == 0))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Cluster<Extension> {
    pub parties: Vec<Party<Extension>>,
    pub registers: [Register; REGISTER_COUNT],
    pub fault_count: u8,
    /// A register has had two decisions, or two values for ballot 0.
    pub has_conflict: bool,
    /// A disk was lost while t other parties needed repair, so P2 does not apply.
    pub has_excess_loss: bool,
    /// [`Self::stop_parties`] was called.
    pub is_finishing: bool,
}

impl<Extension: Clone + Default + Ord> Cluster<Extension> {
    pub fn new(limits: &Limits) -> Self {
        Self {
            parties: vec![Party::default(); limits.party_count],
            registers: Default::default(),
            fault_count: 0,
            has_conflict: false,
            has_excess_loss: false,
            is_finishing: false,
        }
    }

    pub fn sort_parties(&mut self) {
        self.drop_redundant_messages();
        for party in &mut self.parties {
            party.messages.sort_unstable();
        }
        self.parties.sort_unstable();
    }

    pub fn count_parties(&self, predicate: impl Fn(&Party<Extension>) -> bool) -> usize {
        self.parties
            .iter()
            .filter(|party| !party.is_stopped && predicate(party))
            .count()
    }

    /// Returns whether t+1 parties still hold the input once t parties in all need repair.
    pub fn is_durable(&self, limits: &Limits, index: usize, input: u8) -> bool {
        let count =
            self.count_parties(|party| party.has_bundle(index, input) || party.needs_repair());
        self.has_excess_loss || count >= limits.quorums.vote_count
    }

    /// Counts the senders of matching messages, for a receiver that knows exactly `known_faults`.
    fn count_senders(&self, known_faults: FaultSet, is_match: impl Fn(Body) -> bool) -> usize {
        self.count_parties(|party| {
            party.messages.iter().any(|message| {
                is_match(message.body)
                    && message.known_faults & !known_faults == 0
                    && message.later_faults & known_faults == 0
            })
        })
    }

    fn count_unfenced_senders(&self, is_match: impl Fn(Body) -> bool) -> usize {
        self.count_parties(|party| party.messages.iter().any(|message| is_match(message.body)))
    }

    fn has_unfenced_quorum(&self, limits: &Limits, is_match: impl Fn(Body) -> bool) -> bool {
        self.count_unfenced_senders(is_match) >= limits.quorums.vote_count
    }

    fn has_quorum(&self, limits: &Limits, is_match: impl Fn(Body) -> bool) -> bool {
        self.has_unfenced_quorum(limits, &is_match)
            && (0..1 << self.fault_count)
                .any(|faults| self.count_senders(faults, &is_match) >= limits.quorums.vote_count)
    }

    /// Returns whether a quorum has promised the ballot of `key`, a register index and a ballot.
    /// `is_counted` gets the accepted ballot and the seal flag of each promise.
    pub fn has_promises(
        &self,
        limits: &Limits,
        key: (usize, u8),
        is_counted: impl Fn(Option<u8>, bool) -> bool,
    ) -> bool {
        self.has_quorum(limits, |body| {
            matches!(body, Body::Promise { index, ballot, accepted, is_sealed }
                if (index, ballot) == key && is_counted(accepted, is_sealed))
        })
    }

    /// Returns whether Paxos permits `step`. The caller restricts the values.
    pub fn is_enabled(&self, limits: &Limits, step: Step) -> bool {
        let is_open = |index: usize| {
            self.registers[index].decision.is_none()
                || !limits.has_atomic_learning
                || index == SUCCESSOR
        };
        let may_vote = |party: usize, index| self.parties[party].is_voting() && is_open(index);
        let is_current = |ballot| self.is_finishing == (ballot == FINAL_BALLOT);
        let may_complete = |index: usize, ballot: u8, highest: Option<u8>| {
            is_current(ballot)
                && self.registers[index].ballot_values[usize::from(ballot)].is_none()
                && self.has_promises(limits, (index, ballot), |accepted, _| accepted <= highest)
        };
        match step {
            Step::Store {
                party,
                index,
                input,
            } => {
                let own = &self.parties[party];
                own.is_voting()
                    && !own.holds_input(index, input)
                    && (is_open(index) || own.misses_input(index, input))
            }
            Step::Repair {
                party,
                index,
                input,
            } => {
                let own = &self.parties[party];
                own.is_voting() && own.misses_input(index, input) && !own.has_bundle(index, input)
            }
            Step::Endorse {
                party,
                index,
                value,
            } => may_vote(party, index) && self.parties[party].votes[index].may_endorse(value),
            Step::Promise {
                party,
                index,
                ballot,
            } => {
                is_current(ballot)
                    && may_vote(party, index)
                    && self.parties[party].votes[index].promised < ballot
            }
            Step::Choose { index, ballot, .. } => may_complete(index, ballot, None),
            Step::Adopt {
                index,
                ballot,
                earlier,
            } => {
                self.registers[index].ballot_values[usize::from(earlier)].is_some()
                    && may_complete(index, ballot, Some(earlier))
            }
            Step::Accept {
                party,
                index,
                ballot,
            } => {
                self.registers[index].get_acceptable_value(ballot).is_some()
                    && may_vote(party, index)
                    && self.parties[party].votes[index].get_accepted_ballot() < Some(ballot)
            }
            Step::Crash { .. } => !self.is_finishing && self.fault_count < limits.fault_count,
            Step::ReadPeer { party, peer } => {
                let (own, peer) = (&self.parties[party], &self.parties[peer]);
                let answer = Body::SyncAnswer {
                    fault: own.last_fault,
                    is_source: !peer.is_damaged,
                };
                own.is_syncing && !own.is_stopped && !peer.is_stopped && !peer.has_sent(answer)
            }
            Step::DenyInput {
                party,
                peer,
                index,
                input,
            } => {
                let (own, peer) = (&self.parties[party], &self.parties[peer]);
                own.misses_input(index, input)
                    && !self.is_finishing
                    && own.is_voting()
                    && peer.is_voting()
                    && !peer.holds_input(index, input)
                    && (!peer.misses_input(index, input)
                        || limits.defect == Some(Defect::MissingInputIsDenied))
                    && !peer.has_sent(Body::Denial {
                        fault: own.last_fault,
                        index,
                        input,
                    })
            }
        }
    }

    pub fn apply_step(&mut self, limits: &Limits, step: Step) {
        match step {
            Step::Store {
                party,
                index,
                input,
            } => {
                self.store_input(limits, party, index, input, Value::Input(input));
            }
            Step::Repair {
                party,
                index,
                input,
            } => self.parties[party].repaired_inputs[index] |= 1 << input,
            Step::Endorse {
                party,
                index,
                value,
            } => {
                self.parties[party].votes[index].choice = Choice::Cast(value);
                self.publish_vote(limits, party, index);
            }
            Step::Promise {
                party,
                index,
                ballot,
            } => {
                self.parties[party].votes[index].promised = ballot;
                self.publish_vote(limits, party, index);
            }
            Step::Choose {
                index,
                ballot,
                value,
            } => {
                self.registers[index].ballot_values[usize::from(ballot)] = Some(value);
            }
            Step::Adopt {
                index,
                ballot,
                earlier,
            } => {
                let values = &mut self.registers[index].ballot_values;
                values[usize::from(ballot)] = values[usize::from(earlier)];
            }
            Step::Accept {
                party,
                index,
                ballot,
            } => {
                let register = &mut self.registers[index];
                let value = register
                    .get_acceptable_value(ballot)
                    .expect("the step is enabled");
                register.ballot_values[usize::from(ballot)] = Some(value);
                let vote = &mut self.parties[party].votes[index];
                vote.promised = vote.promised.max(ballot);
                vote.choice = Choice::Accepted(ballot, value);
                self.publish_vote(limits, party, index);
            }
            Step::Crash { party, fault } => self.crash_party(limits, party, fault),
            Step::ReadPeer { party, peer } => self.read_peer(limits, party, peer),
            Step::DenyInput {
                party,
                peer,
                index,
                input,
            } => {
                let fault = self.parties[party].last_fault;
                let denial = Body::Denial {
                    fault,
                    index,
                    input,
                };
                if limits.defect != Some(Defect::UnfencedDenial) {
                    self.parties[peer].known_faults |= fault;
                }
                self.parties[peer].send_message(denial);
                let denial_count = self.count_unfenced_senders(|body| body == denial)
                    + usize::from(limits.defect == Some(Defect::OneDenialTooFew));
                if denial_count >= limits.quorums.source_count {
                    self.parties[party].missing_inputs[index] &= !(1 << input);
                    self.parties[party].repaired_inputs[index] &= !(1 << input);
                }
            }
        }
    }

    /// Stores `input`, and endorses `value` if the vote permits that.
    pub fn store_input(
        &mut self,
        limits: &Limits,
        party: usize,
        index: usize,
        input: u8,
        value: Value,
    ) {
        let own = &mut self.parties[party];
        own.held_inputs[index] |= 1 << input;
        own.missing_inputs[index] &= !(1 << input);
        own.repaired_inputs[index] &= !(1 << input);
        if own.votes[index].may_endorse(value) {
            own.votes[index].choice = Choice::Cast(value);
        }
        self.publish_vote(limits, party, index);
    }

    /// Sends the vote of `party`, and records each quorum that it completes.
    fn publish_vote(&mut self, limits: &Limits, party: usize, index: usize) {
        let previous_count = self.parties[party].messages.len();
        self.parties[party].send_vote(index);
        let mut register = self.registers[index];
        for message in &self.parties[party].messages[previous_count..] {
            let is_match = |body| body == message.body;
            let has_quorum = match (message.body, limits.defect) {
                (Body::Receipt(..), Some(Defect::UnfencedReceipts)) => {
                    self.has_unfenced_quorum(limits, is_match)
                }
                _ => self.has_quorum(limits, is_match),
            };
            match message.body {
                Body::Receipt(_, input) if has_quorum => register.stored_inputs |= 1 << input,
                Body::Endorsement(_, value) if has_quorum => {
                    self.has_conflict |= *register.endorsed_value.get_or_insert(value) != value;
                }
                Body::Acceptance(_, _, value) if has_quorum => {
                    self.has_conflict |= *register.decision.get_or_insert(value) != value;
                }
                _ => {}
            }
        }
        self.registers[index] = register;
        if let Some(value) = register.decision
            && limits.has_atomic_learning
            && index != SUCCESSOR
        {
            self.broadcast_decision(index, value);
        }
    }

    fn broadcast_decision(&mut self, index: usize, value: Value) {
        let decided_inputs = match value {
            Value::Input(input) => 1 << input,
            _ => 0,
        };
        self.registers[index] = Register {
            stored_inputs: self.registers[index].stored_inputs & decided_inputs,
            decision: Some(value),
            ..Register::default()
        };
        for party in &mut self.parties {
            party.votes[index] = Vote {
                promised: 0,
                choice: Choice::Accepted(0, value),
            };
            party.held_inputs[index] &= decided_inputs;
            party.missing_inputs[index] &= decided_inputs;
            party.repaired_inputs[index] &= decided_inputs;
            party.messages.retain(|message| match message.body {
                Body::Receipt(other, _)
                | Body::Endorsement(other, _)
                | Body::Promise { index: other, .. }
                | Body::Denial { index: other, .. }
                | Body::Acceptance(other, ..) => other != index,
                Body::SyncAnswer { .. } => true,
            });
        }
    }

    /// Drops the messages whose only possible conclusion is recorded already.
    fn drop_redundant_messages(&mut self) {
        let collect_faults = |predicate: fn(&&Party<Extension>) -> bool| -> FaultSet {
            self.parties
                .iter()
                .filter(predicate)
                .map(|party| party.last_fault)
                .sum()
        };
        let syncs = collect_faults(|party| party.is_syncing);
        let repairs = collect_faults(|party| {
            party.needs_repair() || party.missing_inputs != [0; REGISTER_COUNT]
        });
        let registers = &self.registers;
        for party in &mut self.parties {
            party.messages.retain(|message| match message.body {
                Body::Receipt(index, input) => !registers[index].has_receipts(input),
                Body::Endorsement(index, value) => registers[index].endorsed_value != Some(value),
                Body::Promise { index, ballot, .. } => {
                    registers[index].ballot_values[usize::from(ballot)].is_none()
                }
                Body::Acceptance(index, _, value) => registers[index].decision != Some(value),
                Body::SyncAnswer { fault, .. } => syncs & fault != 0,
                Body::Denial { fault, .. } => repairs & fault != 0,
            });
        }
    }

    pub fn start_incarnation(&mut self, party: usize) {
        let fault = 1 << self.fault_count;
        self.fault_count += 1;
        let own = &mut self.parties[party];
        for message in &mut own.messages {
            message.later_faults |= fault;
        }
        (own.last_fault, own.is_syncing) = (fault, true);
        own.known_faults |= fault;
    }

    fn crash_party(&mut self, limits: &Limits, party: usize, kind: Fault) {
        self.start_incarnation(party);
        let own = &mut self.parties[party];
        if matches!(kind, Fault::Wipe | Fault::RestoreBundles) {
            (own.votes, own.missing_inputs, own.repaired_inputs) = Default::default();
        }
        if matches!(kind, Fault::Wipe | Fault::RestoreVotes) {
            (own.held_inputs, own.repaired_inputs) = Default::default();
        }
        if kind == Fault::Restart {
            return;
        }
        if kind == Fault::RestartAfterReservation {
            for (index, inputs) in std::mem::take(&mut own.held_inputs).into_iter().enumerate() {
                own.missing_inputs[index] |= inputs;
                own.repaired_inputs[index] |= inputs;
            }
        } else {
            (own.is_damaged, own.known_faults) = (true, own.last_fault);
        }
        for vote in &mut own.votes {
            if let Choice::Cast(value @ Value::Input(_)) = vote.choice
                && limits.defect != Some(Defect::RestoredEndorsementCounts)
            {
                vote.choice = Choice::Reserved(value);
            }
        }
        self.has_excess_loss |= self.count_parties(Party::needs_repair) > limits.threshold;
    }

    fn read_peer(&mut self, limits: &Limits, party: usize, peer: usize) {
        let [own, peer] = self
            .parties
            .get_disjoint_mut([party, peer])
            .expect("party and peer differ");
        let fault = own.last_fault;
        peer.known_faults |= fault;
        peer.send_message(Body::SyncAnswer {
            fault,
            is_source: !peer.is_damaged,
        });
        own.known_faults |= peer.known_faults;
        for (index, vote) in peer.votes.into_iter().enumerate() {
            if limits.defect != Some(Defect::SyncOmitsVotes) {
                own.votes[index].recover_from(vote);
            }
            let voted_inputs = match vote.get_value() {
                Some(Value::Input(input)) => 1 << input,
                _ => 0,
            };
            let listed_inputs = match limits.defect {
                Some(Defect::SyncListsOnlyAcceptedInputs) => {
                    vote.get_accepted_ballot().map_or(0, |_| voted_inputs)
                }
                Some(Defect::SyncListsOnlyVotedInputs) => voted_inputs,
                Some(Defect::SyncOmitsMissingInputs) => peer.held_inputs[index],
                _ => peer.held_inputs[index] | peer.missing_inputs[index],
            };
            if own.is_damaged {
                own.missing_inputs[index] |= listed_inputs & !own.held_inputs[index];
            }
        }
        let known_faults = own.known_faults;
        let own_source_count = usize::from(!own.is_damaged);
        let is_answer = |body, is_source| body == Body::SyncAnswer { fault, is_source };
        if limits.quorums.is_sync_complete(
            self.count_senders(known_faults, |body| {
                is_answer(body, true) || is_answer(body, false)
            }) + 1,
            self.count_senders(known_faults, |body| is_answer(body, true)) + own_source_count,
        ) {
            self.start_voting(limits, party);
        }
    }

    pub fn start_voting(&mut self, limits: &Limits, party: usize) {
        let own = &mut self.parties[party];
        (own.is_syncing, own.is_damaged) = (false, false);
        for index in 0..REGISTER_COUNT {
            self.publish_vote(limits, party, index);
        }
    }

    /// Stops `stopped_parties`, and loses every message and all that was concluded from messages.
    /// The other parties send their votes again. Returns whether they include the sources for a sync.
    pub fn stop_parties(&mut self, limits: &Limits, stopped_parties: &[usize]) -> bool {
        self.is_finishing = true;
        self.registers = Default::default();
        for (party, own) in self.parties.iter_mut().enumerate() {
            own.messages.clear();
            own.is_stopped = stopped_parties.contains(&party);
            for (register, vote) in self.registers.iter_mut().zip(own.votes) {
                if let (Choice::Accepted(ballot, value), false) = (vote.choice, own.is_stopped) {
                    register.ballot_values[usize::from(ballot)] = Some(value);
                }
            }
        }
        for party in self
            .parties
            .iter()
            .positions(Party::is_voting)
            .collect_vec()
        {
            self.start_voting(limits, party);
        }
        self.count_parties(|party| !party.is_damaged) >= limits.quorums.source_count
    }
}
