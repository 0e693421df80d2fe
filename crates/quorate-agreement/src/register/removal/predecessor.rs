//! Proves the removals that only some parties have inherited from the previous roster epoch.
//!
//! An old party can apply a removal after a quorum has reported without it. New parties that start later then have
//! it in their logs, and the others do not. Its certificate is that of another roster, and at most t parties may
//! hold it. But 2t+1 old parties have reported it, so t+1 of those are the proof.

use quorate_types::ids::PartyId;
use serde::{Deserialize, Serialize};

use super::claims::Attestation;
use crate::register::log::Subject;
use crate::register::{RegisterIndex, RegisterKey, Registers};

/// The most removals in one query.
const MAX_SUBJECT_COUNT: usize = 1024;

/// The removals that peers claim, and for which the sender has no proof.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UnprovenRemovals(Vec<Subject>);

/// Those of the [`UnprovenRemovals`] that a party of the previous epoch holds and hands over.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HeldRemovals(Vec<Attestation>);

impl Registers {
    /// Returns what to ask the parties of the previous epoch, if anything.
    pub fn list_unproven_removals(&self) -> Option<UnprovenRemovals> {
        let subjects = (self.removals.claims.iter_subjects())
            .filter(|subject| self.is_removal_handed_over(subject));
        let subjects = Vec::from_iter(subjects.take(MAX_SUBJECT_COUNT).cloned());
        (!subjects.is_empty()).then_some(UnprovenRemovals(subjects))
    }

    /// Answers a party of the next epoch.
    pub fn list_held_removals(&self, UnprovenRemovals(subjects): UnprovenRemovals) -> HeldRemovals {
        let subjects = (subjects.into_iter().take(MAX_SUBJECT_COUNT))
            .filter(|subject| self.is_removal_handed_over(subject));
        HeldRemovals(Vec::from_iter(
            subjects.filter_map(|subject| self.build_attestation(subject)),
        ))
    }

    /// Records the answer of the old `party`, and applies the removals that more than `old_threshold` of them hold.
    pub fn record_held_removals(
        &mut self,
        (party, old_threshold): (PartyId, usize),
        HeldRemovals(attestations): HeldRemovals,
    ) {
        for attestation in attestations {
            let claims = &mut self.removals.claims;
            if let Some((entry, times)) = claims.add_old_holder(attestation, party, old_threshold) {
                self.apply_removal(entry, times, None);
            }
        }
    }

    fn is_removal_handed_over(&self, subject: &Subject) -> bool {
        matches!(subject, Subject::Group(group) | Subject::Archive(group)
            if self.seal.covers_key(&RegisterKey::new(group, RegisterIndex::FIRST)))
    }
}
