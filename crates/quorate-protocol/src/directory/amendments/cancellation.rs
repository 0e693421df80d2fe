//! Cancellations, also of an occurrence that is not in memory yet, and whose chain may not have ended.
//!
//! The closing register decides it. The chain stays open until those before it have ended, so earlier
//! occurrences remain amendable. An amendment in it passes to the successor like any other.

use itertools::Itertools;
use quorate_api::job_id::JobId;
use quorate_api::plan::Closing;
use quorate_api::statement::JobCancelled;
use quorate_types::identity::Signature;
use quorate_types::ids::MemberId;
use quorate_types::roster::Roster;
use quorate_types::signed::Signed;
use serde::{Deserialize, Serialize};

use crate::directory::{Directory, Job, JobRegister, JobRegisters};

/// The value of the closing register of a cancelled job. Up to release 0.3.0 it has no signature.
#[derive(Serialize, Deserialize)]
pub(crate) struct Cancellation {
    closing: Closing,
    /// The suffix of a closing whose chain must be read.
    has_chain: bool,
    signature: Signature,
}

impl Cancellation {
    /// `signature` is the creator's, on [`JobCancelled`].
    pub(crate) fn new(ends_series: bool, signature: Signature) -> Self {
        Self {
            closing: Closing::Cancelled { ends_series },
            has_chain: true,
            signature,
        }
    }
}

fn is_removed(roster: &Roster, member: MemberId) -> bool {
    roster.get_member(member).is_none() && roster.get_name(member).is_some()
}

/// Returns whether `member` of `roster` may cancel the jobs of `creator` in that version.
fn is_successor_in(roster: &Roster, creator: MemberId, member: MemberId) -> bool {
    is_removed(roster, creator) && roster.get_bank(member).is_none()
}

/// Verifies who has cancelled a job.
pub(crate) struct Cancellations<'a> {
    directory: &'a Directory,
}

impl<'a> Cancellations<'a> {
    pub(crate) fn new(directory: &'a Directory) -> Self {
        Self { directory }
    }

    /// Returns whether the decided closing of `job` is a cancellation with a valid signature.
    pub(in crate::directory) fn has_signed_cancellation(&self, job: &Job) -> bool {
        let id = job.instance.get_id();
        (self.directory.registers)
            .get_decision(&id.to_register_key(JobRegister::Closing))
            .is_some_and(|value| self.verify_cancellation(&id, value))
    }

    /// Returns whether `value` is a cancellation of the job `id` that a member who may cancel it has signed.
    /// The value names no signer, so each such member is tried, also one that has been removed since.
    pub(in crate::directory) fn verify_cancellation(&self, id: &JobId, value: &[u8]) -> bool {
        let (Some(definition), Ok(cancellation)) = (
            self.directory.get_definition(id),
            postcard::from_bytes::<Cancellation>(value),
        ) else {
            return false;
        };
        let Closing::Cancelled { ends_series } = cancellation.closing else {
            return false;
        };
        let (creator, id) = (
            definition.signer,
            id.with_occurrence(id.get_occurrence().filter(|_| !ends_series)),
        );
        let successors = std::iter::successors(
            Some(Roster::clone(&self.directory.roster)),
            Roster::get_parent,
        )
        .take_while(|roster| is_removed(roster, creator))
        .flat_map(|roster| {
            let members = roster.iter_members().map(|(member, _)| member);
            Vec::from_iter(members.filter(|&member| is_successor_in(&roster, creator, member)))
        })
        .unique();
        cancellation.has_chain
            && (std::iter::once(creator).chain(successors))
                .any(|signer| self.has_signed_request(signer, &id, cancellation.signature))
    }

    /// Returns whether `member` may cancel the jobs of `creator`, which continue after its removal.
    pub(crate) fn is_successor(&self, creator: MemberId, member: MemberId) -> bool {
        is_successor_in(&self.directory.roster, creator, member)
    }

    /// Returns whether `signature` is that of `signer` on the cancellation of the job or series `job`.
    pub(crate) fn has_signed_request(
        &self,
        signer: MemberId,
        job: &JobId,
        signature: Signature,
    ) -> bool {
        let request = Signed {
            signer,
            value: JobCancelled { job },
            signature,
        };
        request
            .verify_stored_signature(&self.directory.roster)
            .is_ok()
    }
}

impl Directory {
    /// Returns the probable or decided closing in the register of `id`, and whether it is decided.
    pub(super) fn find_closing_vote(&self, id: &JobId) -> Option<(Closing, bool)> {
        let key = id.to_register_key(JobRegister::Closing);
        let decision = self.registers.get_decision(&key);
        let value = decision.or(self.registers.get_probable(&key))?;
        Some((postcard::from_bytes(value).ok()?, decision.is_some()))
    }

    /// Returns whether the register of the job `id`, or that of its set, has decided a cancellation.
    pub(crate) fn is_cancelled(&self, id: &JobId) -> bool {
        let vote = self.find_closing_vote(&id.with_report(None));
        matches!(vote, Some((Closing::Cancelled { .. }, true)))
    }
}
