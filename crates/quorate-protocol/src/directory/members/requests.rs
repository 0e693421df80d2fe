//! The requests with which members read, propose and approve changes of the roster.

use std::collections::BTreeSet;

use quorate_agreement::register::Registers;
use quorate_api::refusal::Refusal;
use quorate_api::request::ResponseBody;
use quorate_api::roster_change::{
    MAX_PROPOSAL_BYTES, MAX_PROPOSAL_COUNT, ProposalView, RosterApproval, RosterProposal,
    RosterView,
};
use quorate_types::ids::{MemberId, encode_value};
use quorate_types::roster::Roster;
use quorate_types::signed::Signed;

use super::keys::{build_approval_key, build_proposal_key};
use super::{Members, propose_once, read_approvals, read_decision};

impl Members {
    /// Returns the roster that `signed` leads to, or `None` for a withdrawal.
    pub(super) fn apply_proposal(
        &self,
        signed: &Signed<RosterProposal>,
    ) -> Result<Option<Roster>, Refusal> {
        let proposal = (signed.verify_signature(&self.chain).ok())
            .filter(|proposal| proposal.parent == self.chain.get_fingerprint())
            .ok_or_else(|| refuse_change("the proposal is not signed for the current roster"))?;
        if proposal.position >= MAX_PROPOSAL_COUNT
            || encode_value(signed).len() > MAX_PROPOSAL_BYTES
        {
            return Err(refuse_change(format!(
                "a member can make {MAX_PROPOSAL_COUNT} proposals of up to {MAX_PROPOSAL_BYTES} bytes per version"
            )));
        }
        let Some(change) = proposal.change.clone() else {
            return Ok(None);
        };
        self.chain
            .apply_change(change)
            .map(Some)
            .map_err(refuse_change)
    }

    pub(in crate::directory) fn accept_proposal(
        &self,
        registers: &mut Registers,
        signed: &Signed<RosterProposal>,
    ) -> Result<ResponseBody, Refusal> {
        let parent = (self.chain.find_version(signed.value.parent))
            .ok_or(Refusal::UnknownRoster(signed.value.parent))?;
        let key = build_proposal_key(
            parent.get_version() + 1,
            signed.signer,
            signed.value.position,
        );
        match read_decision::<Signed<RosterProposal>>(registers, &key) {
            Some(decided) if decided == *signed => return Ok(ResponseBody::Done),
            None if self.get_next_version() == Some(parent.get_version() + 1) => {}
            // The client cannot read the version that supersedes its proposal before the seal.
            None if parent.get_version() == self.roster.get_version() => {
                return Ok(ResponseBody::Busy);
            }
            _ => return Ok(ResponseBody::Superseded),
        }
        self.apply_proposal(signed)?;
        propose_once(registers, key, |_| Some(signed));
        Ok(ResponseBody::Busy)
    }

    pub(in crate::directory) fn accept_approval(
        &self,
        registers: &mut Registers,
        signed: &Signed<RosterApproval>,
    ) -> Result<ResponseBody, Refusal> {
        let fingerprint = signed.value.fingerprint;
        let key = build_approval_key(fingerprint, signed.signer);
        if registers.get_decision(&key).is_some() {
            return Ok(ResponseBody::Done);
        }
        let mut proposed = self
            .iter_proposals()
            .map(|(_, roster)| roster.get_fingerprint());
        if self.chain.find_version(fingerprint).is_none()
            && !proposed.any(|other| other == fingerprint)
        {
            return Err(Refusal::UnknownRoster(fingerprint));
        }
        signed
            .verify_signature(&self.roster)
            .map_err(refuse_change)?;
        propose_once(registers, key, |_| Some(signed));
        Ok(ResponseBody::Busy)
    }

    /// Returns what the client of `member` lacks beyond `known_version`. A decided change of the parties counts as
    /// a proposal until the seal, so clients stay with this epoch for as long as the new parties are absent.
    pub(in crate::directory) fn build_view(
        &self,
        registers: &Registers,
        member: MemberId,
        known_version: u32,
        list_awaited_approvers: impl Fn(&Roster) -> BTreeSet<MemberId>,
    ) -> RosterView {
        let is_sealed = registers.is_sealed();
        let chain = match self.chain.get_parent() {
            Some(parent) if self.get_next_version().is_none() && !is_sealed => parent,
            _ => self.chain.clone(),
        };
        let proposals = self
            .iter_proposals()
            .filter(|(_, roster)| roster.get_version() > chain.get_version());
        let proposals = proposals.map(|proposal| ProposalView {
            proposal: proposal.0.clone(),
            approvers: (read_approvals(registers, proposal.1.get_fingerprint()).iter())
                .map(|approval| approval.signer)
                .collect(),
            is_exempt: self.is_exempt(registers, proposal),
            awaited_approvers: list_awaited_approvers(&proposal.1),
        });
        RosterView {
            version: chain.get_version(),
            is_synced: registers.has_recovered_decisions(),
            links: chain
                .get_certified_ancestor()
                .iter_links(known_version)
                .cloned()
                .collect(),
            proposals: proposals.collect(),
            last_positions: (self.proposals.iter())
                .map(|(&proposer, last)| (proposer, last.position))
                .collect(),
            approved_version: self
                .get_approved_version(registers, member)
                .min(chain.get_version()),
            // The service, which knows it, sets it.
            is_predecessor_retired: false,
        }
    }
}

fn refuse_change(cause: impl ToString) -> Refusal {
    Refusal::RosterChange(cause.to_string())
}
