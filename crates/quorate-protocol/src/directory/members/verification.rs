//! Verifies the values that peers state for the registers of roster changes. One invalid decision would
//! block an approval, a member's proposals or all later changes.

use quorate_agreement::register::{RegisterKey, Registers};
use quorate_api::roster_change::{RosterApproval, RosterProposal, is_key_rotation};
use quorate_api::statement::Signatures;
use quorate_types::ids::MemberId;
use quorate_types::roster::{LinkSignature, Roster};
use quorate_types::signed::Signed;

use super::keys::{
    build_approval_key, build_decision_key, build_proposal_key, build_signature_key,
    decode_proposal_key, decode_version,
};
use super::{
    Decision, FINAL_MARKER, Members, PartyPrepared, needs_preparation, read_approvals,
    read_decision,
};

/// Returns whether the `suffix` of `decision` has the signatures that it needs of the parties of `roster`.
fn has_preparations(decision: &Decision, roster: &Roster, suffix: &[u8]) -> bool {
    let statement = &PartyPrepared(roster.get_epoch());
    !needs_preparation(&decision.proposal, roster)
        || postcard::from_bytes(suffix)
            .is_ok_and(|signatures: Signatures| signatures.verify_quorum(roster, statement).is_ok())
}

impl Members {
    /// Returns whether this party can verify `value` for the register `key` now.
    pub(in crate::directory) fn verify_value(
        &self,
        registers: &Registers,
        key: &RegisterKey,
        value: &[u8],
    ) -> bool {
        let Some(version) = decode_version(key) else {
            return postcard::from_bytes(value).is_ok_and(|signed: Signed<RosterApproval>| {
                *key == build_approval_key(signed.value.fingerprint, signed.signer)
                    && signed.verify_stored_signature(&self.chain).is_ok()
            });
        };
        let known = (self.chain.get_ancestor(version)).or(self.adopted_chain.get_ancestor(version));
        if let Some(name) = decode_proposal_key(key) {
            // No party reads the proposals of a decided version again.
            known.is_some() || self.verify_proposal(registers, (version, name), value)
        } else if *key == build_decision_key(version) {
            postcard::take_from_bytes(value).is_ok_and(|(decision, suffix)| {
                self.verify_claimed_decision(registers, version, known, (&decision, suffix))
            })
        } else {
            let verify_signature = |(roster, signature): (Roster, LinkSignature)| {
                *key == build_signature_key(version, signature.party)
                    && (roster.get_parent()).is_some_and(|parent| {
                        parent.verify_successor(roster.get_fingerprint(), &signature)
                    })
            };
            (known.zip(postcard::from_bytes(value).ok())).is_some_and(verify_signature)
        }
    }

    /// Returns whether `value` is an approved, final and prepared change for the register `key`. A decision of release 0.4.0
    /// follows no [`FINAL_MARKER`].
    pub(in crate::directory) fn is_plausible_decision(
        &self,
        registers: &Registers,
        key: &RegisterKey,
        value: &[u8],
    ) -> bool {
        let version = self.get_next_version().filter(|&version| {
            *key == build_decision_key(version)
                && self.adopted_chain.get_ancestor(version).is_none()
        });
        let is_final = |version, decision: &Decision| {
            let Signed { signer, value, .. } = &decision.proposal;
            let next_key = build_proposal_key(version, *signer, value.position.saturating_add(1));
            !value.requires_evidence
                || (registers.find_chosen_value(&next_key))
                    .is_some_and(|value| value[..] == FINAL_MARKER)
        };
        (version.and_then(|version| {
            let (decision, suffix) = postcard::take_from_bytes(value).ok()?;
            let roster = is_final(version, &decision).then(|| self.verify_decision(&decision))?;
            roster.filter(|roster| has_preparations(&decision, roster, suffix))
        }))
        .is_some_and(|roster| {
            // A change that erases the inputs for which the retirement waits is decided before it.
            let may_drop_inputs = roster.get_change().is_some_and(|change| {
                change.drops_unapproved_inputs || !change.removed_members.is_empty()
            });
            self.is_predecessor_retired
                || may_drop_inputs
                || roster.get_epoch() == self.roster.get_epoch()
        })
    }

    /// Returns whether the proposal of the decided `successor` is known to be one of release 0.4.0.
    pub(crate) fn may_lack_evidence(&self, registers: &Registers, successor: &Roster) -> bool {
        read_decision(
            registers,
            &build_decision_key(successor.get_epoch_version()),
        )
        .is_some_and(|decision: Decision| !decision.proposal.value.requires_evidence)
    }

    /// Returns whether the register of the next version may have a decision that this party has yet to learn.
    pub(in crate::directory) fn may_lack_version(&self, registers: &Registers) -> bool {
        (self.get_next_version()).is_some_and(|version| {
            registers
                .find_chosen_value(&build_decision_key(version))
                .is_some()
        })
    }

    /// An unknown version also needs a final proposal, and a change of the parties this party's own permission.
    fn verify_claimed_decision(
        &self,
        registers: &Registers,
        version: u32,
        known: Option<Roster>,
        (decision, suffix): (&Decision, &[u8]),
    ) -> bool {
        let decided = (self.get_next_version() == Some(version))
            .then(|| self.verify_decision(decision))
            .flatten();
        match (known, decided) {
            (Some(known), Some(decided)) => known.get_fingerprint() == decided.get_fingerprint(),
            (Some(known), None) => {
                version <= self.chain.get_version()
                    && known.get_change() == decision.proposal.value.change.as_ref()
            }
            (None, decided) => decided.is_some_and(|roster| {
                let Signed { signer, value, .. } = &decision.proposal;
                let next_key = build_proposal_key(version, *signer, value.position + 1);
                self.is_permitted(&roster)
                    && has_preparations(decision, &roster, suffix)
                    && (registers.get_decision(&next_key))
                        .is_some_and(|value| value[..] == FINAL_MARKER)
            }),
        }
    }

    fn verify_proposal(
        &self,
        registers: &Registers,
        (version, (proposer, position)): (u32, (MemberId, u32)),
        value: &[u8],
    ) -> bool {
        if self.get_next_version() != Some(version) {
            return false;
        }
        if value != FINAL_MARKER {
            return postcard::from_bytes(value).is_ok_and(|signed: Signed<RosterProposal>| {
                (signed.signer, signed.value.position) == (proposer, position)
                    && signed.value.parent == self.chain.get_fingerprint()
                    && signed.verify_signature(&self.chain).is_ok()
            });
        }
        let proposed = position.checked_sub(1).and_then(|previous| {
            let signed =
                read_decision(registers, &build_proposal_key(version, proposer, previous))?;
            self.apply_proposal(&signed).ok()?
        });
        proposed.is_some_and(|roster| {
            let approvals = read_approvals(registers, roster.get_fingerprint()).into_iter();
            is_key_rotation(&roster, proposer)
                || self.select_approvals(&roster, approvals).is_some()
        })
    }
}
