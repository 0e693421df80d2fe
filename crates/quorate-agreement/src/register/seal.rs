//! Stops the decisions of a roster epoch, so that its successor can continue from them.
//!
//! A party is *sealed* once it has accepted a value in the seal register, or knows its decision. Wherever it
//! is then free to choose the value of a handed-over register, it chooses [`MOVED`](super::vote::MOVED), and its promise counts
//! for no other choice. The owner never sees that value, so for it the register stays undecided.
//!
//! Any other value needs the endorsements or promises of 2t+1 unsealed parties. One of them is among any 2t+1
//! parties that *report*, and that party has waited for the decision. `tests/models/seal.rs` checks these rules.

use quorate_types::ids::{PartyId, PartySet};

use super::context::Context;
use super::rotation::BallotSchedule;
use super::vote::{MOVED, Vote};
use super::{RegisterKey, Registers};

/// Which registers the seal involves.
#[derive(Clone)]
pub struct SealRules {
    /// The seal register, in which all parties propose the same value.
    pub seal_key: RegisterKey,
    /// Returns whether the successor continues a register. For the first index, it also decides
    /// about the group's archive entry and tombstone.
    pub is_handed_over: fn(&RegisterKey) -> bool,
}

#[derive(Default)]
pub(super) struct Seal {
    rules: Option<SealRules>,
    /// The peers that have sent a message while they were sealed.
    pub sealed_peers: PartySet,
    pub are_removals_paused: bool,
    is_applied: bool,
    has_reported: bool,
}

impl Seal {
    pub(super) fn covers_key(&self, key: &RegisterKey) -> bool {
        (self.rules.as_ref()).is_some_and(|rules| (rules.is_handed_over)(key))
    }

    /// Returns whether the promise of `peer` does not count for a free choice of `value` in the register `key`.
    pub(super) fn refuses_value(&self, peer: PartyId, key: &RegisterKey, value: &[u8]) -> bool {
        self.sealed_peers.contains(peer) && self.covers_key(key) && *value != MOVED
    }
}

impl Registers {
    /// Defines the seal. The owner calls it before the first event.
    pub fn set_seal_rules(&mut self, rules: SealRules) {
        self.seal.rules = Some(rules);
    }

    /// Returns whether this party ignores new proposals for the handed-over registers.
    pub fn is_sealed(&self) -> bool {
        let is_accepted = |rules: &SealRules| match self.open_registers.get(&rules.seal_key) {
            Some(register) => register.instance.vote.get_accepted_ballot().is_some(),
            None => self.get_decision(&rules.seal_key).is_some(),
        };
        self.seal.rules.as_ref().is_some_and(is_accepted)
    }

    /// While `is_paused`, supports only the removals that a peer holds already, so that the logs become equal.
    pub fn set_removals_paused(&mut self, is_paused: bool) {
        self.seal.are_removals_paused = is_paused;
    }

    /// Returns whether this party reports. The logs of any 2t+1 reporting parties together have every
    /// decision that a handed-over register ever gets.
    pub fn check_report(&mut self) -> bool {
        let seal = &self.seal;
        let is_decided = |rules: &SealRules| self.get_decision(&rules.seal_key).is_some();
        self.seal.has_reported = seal.has_reported
            || (self.is_synced()
                && seal.rules.as_ref().is_some_and(is_decided)
                && (self.open_registers.iter()).all(|(key, register)| {
                    !seal.covers_key(key) || register.instance.vote == Vote::default()
                }));
        self.seal.has_reported
    }

    /// Once this party is sealed and synced, starts a ballot wherever it has a vote that is not accepted.
    pub(super) fn apply_seal(&mut self, context: &mut Context) {
        if self.seal.is_applied || !self.is_synced() || !self.is_sealed() {
            return;
        }
        self.seal.is_applied = true;
        self.review_unproven_values();
        for (key, register) in &mut self.open_registers {
            let instance = &mut register.instance;
            instance.is_sealed = self.seal.covers_key(key);
            if instance.is_sealed
                && instance.vote != Vote::default()
                && instance.vote.get_acceptance().is_none()
            {
                let schedule = BallotSchedule::new(context, &self.incarnations);
                register.start_ballot(&self.quorums, self.incarnation.nonce, &schedule);
                self.writer.mark_vote_dirty(key.clone());
            }
            self.changed_keys.insert(key.clone());
        }
        self.advance_registers(context);
    }
}
