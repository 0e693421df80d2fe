//! What a roster epoch takes over from its predecessor, whose log it starts with.

use std::collections::BTreeMap;

use bytes::Bytes;
use quorate_agreement::register::{LogCopy, RegisterIndex, RegisterKey};
use quorate_api::plan::{BundleId, Closing, JobFailure, SlotValue};
use quorate_api::statement::{Signatures, verify_statement};
use quorate_engine::decided_plan::{Certainty, Slot};
use quorate_transfer::content::Content;
use quorate_types::ids::{Digest, PartySet, PlanDigest, encode_value};
use quorate_types::signed::Signable;
use serde::{Deserialize, Serialize};

use super::members::is_approval_key;
use super::{Directory, GROUP_PREFIX, Job, JobId, JobRegister, JobRegisters};
use crate::context::Context;

/// Followed by the digest of a header, it names the group of an input that is sealed to earlier parties.
/// The first register of that group has the [`BundleId`].
const INPUT_PREFIX: &[u8] = b"i";
/// The stored [`RegisterIndex::kind`] of [`build_drop_key`]. Kind 1 is that of the replacements.
const DROP: u8 = 2;

/// A party's statement that a job which has a plan in its epoch has no result.
#[derive(Serialize)]
pub(crate) struct InheritedFailure(pub PlanDigest);

impl Signable for InheritedFailure {
    const CONTEXT: &'static str = "quorate v4 inherited failure";
}

/// The value of [`JobRegister::InheritedOutcome`].
#[derive(Serialize, Deserialize)]
pub(crate) enum InheritedOutcome {
    /// The job has a result, or is a set of which a report has one.
    Finished,
    /// With the signatures of t+1 previous parties on [`InheritedFailure`].
    Failed(JobFailure, Signatures),
    /// The job is no set, and has a result. That can move even if the program is lost.
    OwnResult,
}

/// Returns whether the next epoch continues the register `key`: an approval, an end time, a dropped input, or
/// one that a plan depends on.
pub(crate) fn is_handed_over(key: &RegisterKey) -> bool {
    is_approval_key(key)
        || is_drop_key(key)
        || super::retention_period::is_retention_key(key)
        || (key.group.starts_with(GROUP_PREFIX)
            && (JobRegister::is_plan_index(key.index)
                || key.index == JobRegister::EndTime.to_index()))
}

/// Returns a register of the inherited input with `header`.
pub(crate) fn build_input_key(header: Digest, index: RegisterIndex) -> RegisterKey {
    RegisterKey::new(&[INPUT_PREFIX, &header.0].concat(), index)
}

/// Returns the register whose decision tells later epochs that a retirement has erased the input with `header` on purpose.
pub(crate) fn build_drop_key(header: Digest) -> RegisterKey {
    build_input_key(header, RegisterIndex::from_kind(DROP))
}

pub(crate) fn is_drop_key(key: &RegisterKey) -> bool {
    key.group.starts_with(INPUT_PREFIX) && key.index == RegisterIndex::from_kind(DROP)
}

/// Returns the decisions that mark the inputs in `log` as those of earlier parties.
pub(crate) fn list_input_markers(log: &LogCopy) -> Vec<(RegisterKey, Bytes)> {
    let build_marker = |(key, value): (&RegisterKey, &Bytes)| {
        let is_slot = key.group.starts_with(GROUP_PREFIX)
            && matches!(
                JobRegister::from_index(key.index)?,
                JobRegister::Slot { .. }
            );
        let value: SlotValue = is_slot.then(|| postcard::from_bytes(value).ok())??;
        let bundle = &value.get_record().or(value.get_expired_record())?.bundle;
        let key = build_input_key(bundle.header.digest, RegisterIndex::FIRST);
        Some((key, Bytes::from(encode_value(bundle))))
    };
    Vec::from_iter(BTreeMap::from_iter(
        log.iter_decisions().filter_map(build_marker),
    ))
}

/// Keeps `content` from fetching the blobs of the input that a decision marks, if it is a marker.
pub(super) fn apply_input_marker(
    context: &mut Context,
    content: &mut Content,
    (key, value): (&RegisterKey, &Bytes),
) {
    if key.group.starts_with(INPUT_PREFIX)
        && key.index == RegisterIndex::FIRST
        && let Ok(bundle) = postcard::from_bytes::<BundleId>(value)
    {
        (bundle.iter_content()).for_each(|id| content.exclude_foreign_blob(context, id.digest));
    }
}

impl Directory {
    pub(crate) fn restore_input_markers(&self, context: &mut Context, content: &mut Content) {
        for decision in self.registers.iter_decisions(INPUT_PREFIX) {
            apply_input_marker(context, content, decision);
        }
    }

    /// Returns the plan of `job`, if an earlier epoch has decided to run it.
    pub(crate) fn find_inherited_plan(&self, job: &Job) -> Option<PlanDigest> {
        let plan = job.get_plan()?;
        self.is_inherited_run(&plan.value.closing)
            .then_some(plan.digest)
    }

    /// Returns whether `closing` is an earlier epoch's decision to run a job.
    pub(crate) fn is_inherited_run(&self, closing: &Closing) -> bool {
        let first_version = self.roster.get_epoch_version();
        first_version > 0
            && closing.get_key_epoch().is_some()
            && (closing.find_roster(&self.roster))
                .is_some_and(|roster| roster.get_version() < first_version)
    }

    /// Returns how the inherited `plan` of the job `id` has ended, once that is decided. A peer can claim any
    /// decision, so without the proof of a failure the job keeps needing its result.
    pub(crate) fn find_inherited_outcome(
        &self,
        id: &JobId,
        plan: PlanDigest,
    ) -> Option<InheritedOutcome> {
        let key = id.to_register_key(JobRegister::InheritedOutcome);
        let outcome = postcard::from_bytes(self.registers.get_decision(&key)?)
            .unwrap_or(InheritedOutcome::Finished);
        let InheritedOutcome::Failed(_, signatures) = &outcome else {
            return Some(outcome);
        };
        let (predecessor, statement) = (self.roster.iter_epochs().nth(1)?, InheritedFailure(plan));
        let signers = PartySet::from_iter(signatures.0.iter().filter_map(|(party, signature)| {
            (verify_statement(&predecessor, *party, &statement, signature).ok()).map(|()| *party)
        }));
        let is_proven = signers.len() > predecessor.get_parameters().threshold;
        Some(match is_proven {
            true => outcome,
            false => InheritedOutcome::Finished,
        })
    }

    /// Returns the jobs that are decided to run in this epoch, but lack another decision of their plan. The result
    /// depends on the log alone, and not on the jobs that this party has opened.
    pub(crate) fn list_incomplete_runs(&mut self) -> Vec<JobId> {
        let mut ids = Vec::from_iter(self.iter_unopened_jobs().cloned());
        ids.retain(|id| self.has_ended_slots(id) != Some(true));
        ids.extend(self.open_jobs.iter_jobs().cloned());
        ids.retain(|id| {
            let closing = (self.registers).get_decision(&id.to_register_key(JobRegister::Closing));
            closing
                .is_some_and(|value| matches!(postcard::from_bytes(value), Ok(Closing::Run { .. })))
        });
        ids.sort_unstable();
        ids
    }

    /// Returns whether the registers end every slot of the unopened job `id`, if they decide its definition.
    fn has_ended_slots(&mut self, id: &JobId) -> Option<bool> {
        let (instance, chain) = self
            .build_instance(id)
            .filter(|(_, chain)| chain.has_ended)?;
        Some((0..self.count_slots(&instance, &chain)?).all(|bank| {
            let values = (0..).map_while(|position| {
                let key = id.to_register_key(JobRegister::Slot { bank, position });
                postcard::from_bytes(self.registers.get_decision(&key)?).ok()
            });
            let slot = Slot::from_chain(values.collect());
            slot.find_end(Certainty::Decided).is_closed
        }))
    }

    /// Records that the previous epoch has retired.
    pub(crate) fn record_retirement(&mut self) {
        self.members.record_retirement(&mut self.registers);
    }

    /// Lets the parties decide the approved successor with this epoch, because 2t+1 of its parties are ready. Their
    /// signatures on [`super::PartyPrepared`] are unverified.
    pub(crate) fn permit_successor(&mut self, permission: Option<(Digest, Signatures)>) {
        self.members.permit_epoch(&mut self.registers, permission);
    }
}
