//! Proposals for a slot that no unaltered client would send.

use quorate_api::job_id::JobId;
use quorate_api::request::{InputProposal, RequestBody};

use crate::cluster::Cluster;

impl Cluster {
    /// Returns the request with which the bank with the identity `member` proposes `proposal` for a register of its slot.
    pub fn build_commit(
        &self,
        member: usize,
        (job, position): (JobId, u32),
        proposal: InputProposal,
        reports_holding: bool,
    ) -> RequestBody {
        RequestBody::CommitInput {
            signature: proposal.sign_value(
                &self.roster,
                &self.identities[member],
                (&job, position),
            ),
            job,
            position,
            proposal: Box::new(proposal),
            reports_holding,
        }
    }

    /// Replaces the signature of an edited `CommitInput` request with that of the identity `member`.
    pub fn sign_commit(&self, member: usize, request: &mut RequestBody) {
        if let RequestBody::CommitInput {
            job,
            position,
            proposal,
            signature,
            ..
        } = request
        {
            *signature =
                proposal.sign_value(&self.roster, &self.identities[member], (job, *position));
        }
    }
}
