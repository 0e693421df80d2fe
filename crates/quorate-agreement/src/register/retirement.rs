//! Proves that no register names a key epoch, and that none ever will.
//!
//! A *retirement* removes epochs from the [`UsableEpochs`]. It is a [removal](super::removal) that t+1
//! parties support. A party that is free to choose a value, for its endorsement or for its ballot,
//! replaces a retired epoch in it. Accepted values never change. Every message carries its sender's set,
//! and a promise counts for no choice of an epoch outside that set. The set has no other effect.
//!
//! A party supports the deletion of an epoch once the retirement is durable, and it has neither a decision
//! that names the epoch nor a vote that can lead to one. Any value needs the endorsements or promises
//! of 2t+1 parties, so with 2t+1 supporters one of those follows a retirement, and the value has another
//! epoch. Support counts like a vote: only that of each party's latest incarnation.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use quorate_types::ids::PartyId;
use serde::{Deserialize, Serialize};

use super::log::{Entry, Subject};
use super::records::RecordName;
use super::vote::{ProposalKind, Vote};
use super::{RegisterKey, Registers, RemovalKind};
use crate::register::context::Context;

/// The epochs that a new value may name. A party's set only shrinks.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct UsableEpochs {
    /// This epoch and all later ones are usable. It is decided, and replaces the retired ones.
    pub first_epoch: u64,
    /// The usable epochs before `first_epoch`.
    pub earlier_epochs: BTreeSet<u64>,
}

impl UsableEpochs {
    /// Returns whether a job may still close with `epoch`.
    pub fn contains_epoch(&self, epoch: u64) -> bool {
        epoch >= self.first_epoch || self.earlier_epochs.contains(&epoch)
    }

    pub(super) fn is_subset(&self, other: &Self) -> bool {
        self.compute_intersection(other) == *self
    }

    fn into_entry(self) -> Entry {
        Entry {
            subject: Subject::Retirement(self),
            value: Bytes::new(),
        }
    }

    fn compute_intersection(&self, other: &Self) -> Self {
        let earlier_epochs = self.earlier_epochs.union(&other.earlier_epochs).copied();
        Self {
            first_epoch: self.first_epoch.max(other.first_epoch),
            earlier_epochs: earlier_epochs
                .filter(|&epoch| self.contains_epoch(epoch) && other.contains_epoch(epoch))
                .collect(),
        }
    }
}

/// Returns the value that replaces a register's proposed value, if that names a retired epoch.
pub(crate) type EpochReplacer = fn(&UsableEpochs, &RegisterKey, &[u8]) -> Option<Bytes>;

#[derive(Default)]
pub(super) struct Retirement {
    pub usable_epochs: UsableEpochs,
    /// The set that is on disk.
    pub durable_epochs: UsableEpochs,
    /// The smallest set that the current incarnation of each peer has claimed to have.
    peer_epochs: BTreeMap<PartyId, UsableEpochs>,
    replacer: Option<EpochReplacer>,
}

impl Retirement {
    pub(super) fn record_peer_epochs(&mut self, peer: PartyId, usable_epochs: UsableEpochs) {
        let known = self.peer_epochs.entry(peer).or_default();
        if *known != usable_epochs {
            *known = known.compute_intersection(&usable_epochs);
        }
    }

    pub(super) fn discard_peer(&mut self, peer: PartyId) {
        self.peer_epochs.remove(&peer);
    }

    /// Returns whether `peer` claims to have retired the epoch that `value` names in the register `key`.
    pub(super) fn has_peer_retired(&self, peer: PartyId, key: &RegisterKey, value: &Bytes) -> bool {
        (self.replacer.zip(self.peer_epochs.get(&peer)))
            .is_some_and(|(replace, epochs)| replace(epochs, key, value).is_some())
    }

    /// Returns what this party supports for the register `key` in place of the proposed `value`.
    pub(super) fn replace_retired_epoch(&self, key: &RegisterKey, value: &Bytes) -> Bytes {
        let replacement =
            (self.replacer).and_then(|replace| replace(&self.usable_epochs, key, value));
        replacement.unwrap_or_else(|| value.clone())
    }
}

impl Registers {
    /// Defines which values name an epoch. The owner calls it before the first event.
    pub fn set_epoch_replacer(&mut self, replacer: EpochReplacer) {
        self.retirement.replacer = Some(replacer);
    }

    /// Returns the key epochs that are not retired.
    pub fn get_usable_epochs(&self) -> &UsableEpochs {
        &self.retirement.usable_epochs
    }

    /// Supports retiring the epochs outside `usable_epochs`, which is safe at any time. The caller repeats the call.
    pub fn support_retirement(&mut self, context: &mut Context, usable_epochs: &UsableEpochs) {
        let intersection = self.get_usable_epochs().compute_intersection(usable_epochs);
        let entry = (intersection != *self.get_usable_epochs()).then(|| intersection.into_entry());
        self.support_removals(context, RemovalKind::Retirement, entry);
    }

    /// Applies a retirement that was just added to the log, and drops those that it implies.
    pub(super) fn apply_retirement(&mut self, usable_epochs: &UsableEpochs) {
        let implied = (self.log.iter_retirements())
            .filter(|other| *other != usable_epochs && usable_epochs.is_subset(other));
        for epochs in Vec::from_iter(implied.cloned()) {
            self.remove_entry(Subject::Retirement(epochs));
        }
        self.retirement.usable_epochs =
            self.get_usable_epochs().compute_intersection(usable_epochs);
        self.writer.mark_dirty(RecordName::UsableEpochs);
        self.changed_keys
            .extend(self.open_registers.keys().cloned());
    }

    /// Adds the stored set to a log of release 0.3.0, which has no retirements.
    pub(super) fn log_stored_retirement(&mut self) {
        let usable_epochs = self.get_usable_epochs().clone();
        if usable_epochs != UsableEpochs::default() && self.log.iter_retirements().next().is_none()
        {
            self.learn_entries([usable_epochs.into_entry()]);
        }
    }

    /// Iterates over the undecided registers in which this party has endorsed, promised or accepted.
    pub fn iter_voted_keys(&self) -> impl Iterator<Item = &RegisterKey> {
        (self.open_registers.iter())
            .filter(|(_, register)| register.instance.vote != Vote::default())
            .map(|(key, _)| key)
    }

    /// Returns whether this party's vote in the undecided register `key` is the endorsement of a default.
    pub fn has_endorsed_default(&self, key: &RegisterKey) -> bool {
        (self.open_registers.get(key))
            .and_then(|register| register.instance.vote.get_endorsement())
            .is_some_and(|(proposal, _)| proposal.kind == ProposalKind::Default)
    }

    /// Supports deleting the durably retired ones among `epochs`, each of which comes with its group. No decision
    /// or archive entry of this party may name one of `epochs`, and no key of [`Self::iter_voted_keys`] may be
    /// that of a register whose values name epochs.
    pub fn support_epoch_deletions(
        &mut self,
        context: &mut Context,
        epochs: impl Iterator<Item = (u64, Bytes)>,
    ) {
        let groups = epochs
            .filter(|&(epoch, _)| {
                self.is_synced() && !self.retirement.durable_epochs.contains_epoch(epoch)
            })
            .map(|(_, group)| (group, Bytes::new()));
        let groups = Vec::from_iter(groups);
        self.support_group_removals(context, RemovalKind::EpochDeletion, groups);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn intersection_has_exactly_the_epochs_of_both_sets() {
        let sets = (0..4).flat_map(|first_epoch| {
            (0..1 << first_epoch).map(move |mask| UsableEpochs {
                first_epoch,
                earlier_epochs: (0..4).filter(|epoch| mask >> epoch & 1 == 1).collect(),
            })
        });
        for (left, right) in itertools::iproduct!(sets.clone(), sets) {
            let intersection = left.compute_intersection(&right);
            assert_eq!(intersection, right.compute_intersection(&left));
            for epoch in 0..5 {
                let expected = left.contains_epoch(epoch) && right.contains_epoch(epoch);
                assert_eq!(intersection.contains_epoch(epoch), expected);
            }
        }
    }
}
