//! Verifies the values that peers vote for or report as decided, so that no party can invent them.
//!
//! The registers defer such a value until it is admitted here, or has t+1 witnesses. Each check must therefore
//! pass eventually for a value of an unaltered party, without the support of any further party.

use quorate_agreement::register::{ProofRequirement, RegisterKey};
use quorate_api::plan::{Closing, SlotValue};
use quorate_api::specification::{Definition, JobInstance};
use quorate_types::signed::Signed;
use quorate_types::time::Timestamp;

use super::closing::EndSupport;
use super::members::is_roster_key;
use super::{Directory, GROUP_PREFIX, JobId, JobRegister, JobRegisters};
use crate::context::Context;

/// The variant indices of [`SlotValue::Fresh`] and [`SlotValue::Confirmed`], which no party proposes as an end.
const SUBMITTED_VARIANTS: [u8; 2] = [0, 3];

/// Returns whether `value` needs a proof in the register `key` of a job or of a roster change.
pub(crate) fn select_directory_requirement(key: &RegisterKey, value: &[u8]) -> ProofRequirement {
    if is_roster_key(key) {
        return ProofRequirement::Always;
    }
    match JobRegister::from_index(key.index).filter(|_| key.group.starts_with(GROUP_PREFIX)) {
        Some(JobRegister::Definition | JobRegister::Amendment { .. }) => ProofRequirement::Always,
        Some(JobRegister::Closing) => match postcard::from_bytes(value) {
            Ok(Closing::Run { .. }) => ProofRequirement::ExceptEndorsedEnd,
            _ => ProofRequirement::Always,
        },
        Some(JobRegister::Slot { .. })
            if (value.first()).is_none_or(|variant| !SUBMITTED_VARIANTS.contains(variant)) =>
        {
            ProofRequirement::ExceptEndorsedEnd
        }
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
            let is_valid = match (&id, JobRegister::from_index(key.index)) {
                (Some(id), Some(register)) => {
                    is_past_deadline = is_past_deadline || self.is_past_deadline(id, now);
                    self.verify_job_value((id, register), &value, (now, is_past_deadline))
                }
                _ => {
                    is_roster_key(&key) && self.members.verify_value(&self.registers, &key, &value)
                }
            };
            if is_valid {
                self.registers.admit_value(&key, &value);
            }
        }
    }

    /// Returns whether a member without a party has signed `definition` for the job or series of `id`.
    pub(super) fn verify_definition(&self, id: &JobId, definition: &Signed<Definition>) -> bool {
        definition.value.specification.id == id.with_report(None).with_occurrence(None)
            && self.roster.get_party(definition.signer).is_none()
            && definition.verify_stored_signature(&self.roster).is_ok()
    }

    fn verify_job_value(
        &self,
        (id, register): (&JobId, JobRegister),
        value: &[u8],
        (now, is_past_deadline): (Timestamp, bool),
    ) -> bool {
        let may_end = || {
            is_past_deadline
                || self.is_cancelled(id)
                || (self.jobs.get(id))
                    .is_some_and(|job| job.get_end_support(register) > EndSupport::None)
        };
        match register {
            JobRegister::Definition => postcard::from_bytes(value)
                .is_ok_and(|definition| self.verify_definition(id, &definition)),
            JobRegister::Amendment { .. } => self.verify_chain_value(id, value, now),
            JobRegister::Closing => match postcard::from_bytes(value) {
                Ok(closing @ Closing::Run { key_epoch, .. }) => {
                    may_end()
                        && closing.find_roster(&self.roster).is_some()
                        && (self.is_inherited_run(&closing)
                            || self.keys.has_known_epoch(&self.registers, key_epoch))
                }
                _ => self.verify_cancellation(id, value),
            },
            JobRegister::Slot { position, .. } => {
                may_end()
                    && postcard::from_bytes(value)
                        .is_ok_and(|value: SlotValue| position == 0 || value == SlotValue::Closed)
            }
            _ => true,
        }
    }

    /// Returns whether the deadline of the job `id` is not after the wall time `now`. Under any amendment, it is
    /// within the period of an occurrence.
    fn is_past_deadline(&self, id: &JobId, now: Timestamp) -> bool {
        let Some(definition) = self.get_definition(id) else {
            return false;
        };
        let occurrence = id.get_occurrence();
        if occurrence.is_some() && occurrence < definition.value.find_occurrence(now) {
            return true;
        }
        let instance =
            (self.find_instance(id).map(|(instance, _)| instance)).unwrap_or(JobInstance {
                definition,
                occurrence,
            });
        instance.get_deadline() <= now
    }
}

#[cfg(test)]
mod tests {
    use quorate_types::ids::encode_value;

    use super::*;
    use crate::directory::tests::build_plan;

    #[test]
    fn only_the_ends_of_a_slot_need_a_proof() {
        let plan = build_plan();
        let record = plan.inputs.iter().flatten().next().unwrap();
        let (bank, position) = (0, 0);
        let key = (plan.job.get_id()).to_register_key(JobRegister::Slot { bank, position });
        for (value, expected) in [
            (SlotValue::Fresh(record.clone()), false),
            (SlotValue::Confirmed { nonce: 1 }, false),
            (SlotValue::Carried(record.clone()), true),
            (SlotValue::Expired(record.clone()), true),
            (SlotValue::Closed, true),
            (SlotValue::Excluded, true),
        ] {
            let requirement = select_directory_requirement(&key, &encode_value(&value));
            assert_eq!(
                requirement != ProofRequirement::Never,
                expected,
                "{value:?}"
            );
        }
    }
}
