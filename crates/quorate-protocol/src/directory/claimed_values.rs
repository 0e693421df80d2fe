//! Verifies the values that peers vote for or report as decided, so that no party can invent them.
//!
//! The registers defer such a value until it is admitted here, or has t+1 witnesses. Each check must therefore
//! pass eventually for a value of an unaltered party, without the support of any further party.

mod slots;

use quorate_agreement::register::{ProofRequirement, RegisterKey};
use quorate_api::plan::{Closing, SlotValue};
use quorate_api::specification::{Definition, JobInstance};
use quorate_types::ids::encode_value;
use quorate_types::signed::Signed;
use quorate_types::time::Timestamp;

use super::closing::EndSupport;
use super::members::{is_contestable_key, is_roster_key};
use super::{Cancellations, Directory, FollowUps, GROUP_PREFIX, JobId, JobRegister, JobRegisters};
use crate::context::Context;

/// The variant index of [`SlotValue::Fresh`].
const FRESH_VARIANT: u8 = 0;

/// Returns whether the register `key` is part of a plan or of a budget, or decides a roster, so that a peer's decision needs witnesses.
pub(crate) fn needs_directory_witnesses(key: &RegisterKey) -> bool {
    is_contestable_key(key)
        || matches!(
            find_job_register(key),
            Some(JobRegister::Closing | JobRegister::Slot { .. } | JobRegister::FollowUp { .. })
        )
}

fn find_job_register(key: &RegisterKey) -> Option<JobRegister> {
    JobRegister::from_index(key.index).filter(|_| key.group.starts_with(GROUP_PREFIX))
}

/// What this party's own state says about a claimed value.
enum Verdict {
    /// No unaltered party has chosen it, although it may have seemed so earlier.
    Rejected,
    Unproven,
    /// An unaltered party may have chosen it.
    Plausible,
    Proven,
}

impl Verdict {
    fn from_proof(is_proven: bool) -> Self {
        if is_proven {
            Self::Proven
        } else {
            Self::Unproven
        }
    }
}

/// Returns whether `value` needs a proof in the register `key` of a job or of a roster change.
pub(crate) fn select_directory_requirement(key: &RegisterKey, value: &[u8]) -> ProofRequirement {
    if is_roster_key(key) {
        return ProofRequirement::Always;
    }
    match find_job_register(key) {
        Some(
            JobRegister::Definition
            | JobRegister::Amendment { .. }
            | JobRegister::Closing
            | JobRegister::FollowUp { .. },
        ) => ProofRequirement::Always,
        Some(JobRegister::Slot { position, .. }) => match value.first() {
            Some(&FRESH_VARIANT) => ProofRequirement::ExceptEndorsedReceipt,
            // A party may copy any endorsed end, so only a register with a single valid one is exempt.
            _ if position == 0 => ProofRequirement::Always,
            _ if *value == encode_value(&SlotValue::Closed) => ProofRequirement::ExceptEndorsedEnd,
            _ => ProofRequirement::Always,
        },
        _ => ProofRequirement::Never,
    }
}

impl Directory {
    /// Admits those of the unproven values in `group` that this party can verify now.
    pub(super) fn review_values(&mut self, context: &Context, group: &[u8]) {
        let values = self.registers.list_unproven_values(group);
        if values.is_empty() {
            return;
        }
        let (id, now) = (JobId::from_group(group), context.get_wall_time());
        let mut is_past_deadline = false;
        for (key, value) in values {
            let verdict = match (&id, JobRegister::from_index(key.index)) {
                (Some(id), Some(register)) => {
                    let verifier = ValueVerifier { directory: self };
                    is_past_deadline = is_past_deadline || verifier.is_past_deadline(id, now);
                    verifier.verify_job_value((id, register), &value, (now, is_past_deadline))
                }
                _ if is_roster_key(&key)
                    && self.members.verify_value(&self.registers, &key, &value) =>
                {
                    Verdict::Proven
                }
                _ if self
                    .members
                    .is_plausible_decision(&self.registers, &key, &value) =>
                {
                    Verdict::Plausible
                }
                _ => Verdict::Unproven,
            };
            match verdict {
                Verdict::Proven => self.registers.admit_value(&key, &value),
                Verdict::Plausible => self.registers.admit_plausible_value(&key, &value),
                Verdict::Unproven => {}
                Verdict::Rejected => self.registers.reject_value(&key, &value),
            }
        }
    }

    /// Returns whether a member without a party has signed `definition` for the job or series of `id`.
    pub(super) fn verify_definition(&self, id: &JobId, definition: &Signed<Definition>) -> bool {
        definition.value.specification.id == id.with_report(None).with_occurrence(None)
            && self.roster.get_party(definition.signer).is_none()
            && definition.verify_stored_signature(&self.roster).is_ok()
    }
}

/// Judges the claimed values of jobs by this party's own state.
struct ValueVerifier<'a> {
    directory: &'a Directory,
}

impl ValueVerifier<'_> {
    fn verify_job_value(
        &self,
        (id, register): (&JobId, JobRegister),
        value: &[u8],
        (now, is_past_deadline): (Timestamp, bool),
    ) -> Verdict {
        let may_end = || {
            is_past_deadline
                || self.directory.is_cancelled(id)
                || (self.directory.jobs.get(id))
                    .is_some_and(|job| job.get_end_support(register) > EndSupport::None)
        };
        let follow_ups = FollowUps::new(self.directory);
        Verdict::from_proof(match register {
            JobRegister::Definition => postcard::from_bytes(value).is_ok_and(|definition| {
                self.directory.verify_definition(id, &definition)
                    && (definition.value.specification.get_follow_up().is_none()
                        || follow_ups.find_paid_source(&definition).is_some())
            }),
            JobRegister::FollowUp { position } => {
                match follow_ups.verify_entry((id, position), value, now) {
                    Some(false) => return Verdict::Plausible,
                    outcome => outcome.is_some(),
                }
            }
            JobRegister::Amendment { .. } => self.directory.verify_chain_value(id, value, now),
            JobRegister::Closing => match postcard::from_bytes(value) {
                Ok(closing @ Closing::Run { key_epoch, .. }) => {
                    may_end()
                        && closing.find_roster(&self.directory.roster).is_some()
                        && (self.directory.is_inherited_run(&closing)
                            || self
                                .directory
                                .keys
                                .has_known_epoch(&self.directory.registers, key_epoch))
                }
                _ => Cancellations::new(self.directory).verify_cancellation(id, value),
            },
            JobRegister::Slot { bank, position } => {
                return self.verify_slot_value((id, bank, position), value, may_end);
            }
            _ => true,
        })
    }

    /// Returns whether the deadline of the job `id` is not after the wall time `now`. Under any amendment, it is
    /// within the period of an occurrence.
    fn is_past_deadline(&self, id: &JobId, now: Timestamp) -> bool {
        let Some(definition) = self.directory.get_definition(id) else {
            return false;
        };
        let occurrence = id.get_occurrence();
        if occurrence.is_some() && occurrence < definition.value.find_occurrence(now) {
            return true;
        }
        let instance = (self
            .directory
            .find_instance(id)
            .map(|(instance, _)| instance))
        .unwrap_or(JobInstance {
            definition,
            occurrence,
        });
        instance.get_deadline() <= now
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::directory::tests::build_plan;

    #[test]
    fn an_endorsed_closing_needs_a_proof() {
        let plan = build_plan();
        let key = plan.job.get_id().to_register_key(JobRegister::Closing);
        let closing = Closing::Run {
            key_epoch: 0,
            roster: None,
        };
        let requirement = select_directory_requirement(&key, &encode_value(&closing));
        assert_eq!(requirement, ProofRequirement::Always);
    }

    #[test]
    fn every_first_value_of_a_slot_needs_a_proof() {
        let plan = build_plan();
        let record = plan.inputs.iter().flatten().next().unwrap();
        for (position, value, expected) in [
            (
                0,
                SlotValue::Fresh(record.clone()),
                ProofRequirement::ExceptEndorsedReceipt,
            ),
            (
                0,
                SlotValue::Confirmed { nonce: 1 },
                ProofRequirement::Always,
            ),
            (
                0,
                SlotValue::Carried(record.clone()),
                ProofRequirement::Always,
            ),
            (
                0,
                SlotValue::Expired(record.clone()),
                ProofRequirement::Always,
            ),
            (0, SlotValue::Closed, ProofRequirement::Always),
            (0, SlotValue::Excluded, ProofRequirement::Always),
            (
                1,
                SlotValue::Confirmed { nonce: 1 },
                ProofRequirement::Always,
            ),
            (
                1,
                SlotValue::Carried(record.clone()),
                ProofRequirement::Always,
            ),
            (1, SlotValue::Closed, ProofRequirement::ExceptEndorsedEnd),
        ] {
            let key = (plan.job.get_id()).to_register_key(JobRegister::Slot { bank: 0, position });
            let requirement = select_directory_requirement(&key, &encode_value(&value));
            assert_eq!(requirement, expected, "{value:?}");
            assert!(needs_directory_witnesses(&key));
        }
    }
}
