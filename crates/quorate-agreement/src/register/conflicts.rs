//! The peers that have another decision than this party, as after rollbacks beyond the limit.
//!
//! The conflicts are kept in memory. The cursor of a conflicting peer is not stored, so the next start
//! reads its log from the beginning and finds them again.

use std::collections::{BTreeMap, BTreeSet};

use quorate_types::ids::PartyId;

use super::Registers;
use super::context::Context;
use super::key::RegisterKey;
use super::log::{CertifiedEntry, Subject};
use super::records::RecordName;

/// The registers in which each peer last reported another decision. No set is empty.
pub(super) type Conflicts = BTreeMap<PartyId, BTreeSet<RegisterKey>>;

impl Registers {
    /// Compares the decisions among the `entries` of `peer` with this party's, and learns the new ones.
    /// The removals and some values need a proof.
    pub(super) fn learn_peer_entries(
        &mut self,
        context: &mut Context,
        peer: PartyId,
        entries: Vec<CertifiedEntry>,
    ) {
        let (decisions, removals): (Vec<_>, _) = (entries.into_iter())
            .partition(|certified| matches!(certified.entry.subject, Subject::Register(_)));
        self.handle_claims(context, peer, removals);
        for CertifiedEntry { entry, .. } in decisions {
            let Subject::Register(key) = &entry.subject else {
                continue;
            };
            if self
                .get_decision(key)
                .is_some_and(|own| *own != entry.value)
            {
                self.record_conflict(peer, key);
            } else if let Some(keys) = self.conflicts.get_mut(&peer) {
                keys.remove(key);
            }
            self.learn_peer_decision(context, peer, entry);
        }
        let mut keys = self.conflicts.remove(&peer).unwrap_or_default();
        // An archive entry or a tombstone ends the conflicts of its group.
        keys.retain(|key| self.get_decision(key).is_some());
        if !keys.is_empty() {
            self.conflicts.insert(peer, keys);
        }
    }

    /// Records that `peer` reports another decision of the register `key` than this party's.
    pub(super) fn record_conflict(&mut self, peer: PartyId, key: &RegisterKey) {
        if self.conflicts.entry(peer).or_default().insert(key.clone()) {
            tracing::error!(?key, ?peer, "a peer reports a different decision");
            self.writer.mark_dirty(RecordName::Cursors);
        }
    }

    /// Returns a register that is known to have two decisions.
    pub fn get_conflicting_key(&self) -> Option<&RegisterKey> {
        self.conflicts.values().flatten().next()
    }

    /// Returns whether n-2t peers have another decision, so that this party and the rest are no quorum.
    pub fn is_contradicted(&self) -> bool {
        self.conflicts.len() >= self.quorums.source_count
    }
}
