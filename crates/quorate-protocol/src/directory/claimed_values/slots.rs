//! Verifies the [claimed values](super) of a slot: the bank's proposals, and the ends.

use quorate_api::plan::SlotValue;
use quorate_api::statement::SlotProposed;
use quorate_types::identity::Signature;
use quorate_types::ids::{BankId, encode_value};

use super::{ValueVerifier, Verdict};
use crate::directory::{CarriedInputs, Job, JobId, JobRegister, JobRegisters};

/// Returns whether the `claimed` end of a slot is the `derived` one, or was that before further approvals of its bank.
fn matches_derived_end(mut claimed: SlotValue, derived: &SlotValue) -> bool {
    if let (SlotValue::Carried(record), SlotValue::Carried(own)) = (&mut claimed, derived)
        && (record.approved_recipients.iter())
            .all(|member| own.approved_recipients.contains(member))
    {
        record
            .approved_recipients
            .clone_from(&own.approved_recipients);
    }
    claimed == *derived
}

/// Returns `end` without the part that depends on the approvals that a party knows.
fn remove_approvals(mut end: SlotValue) -> SlotValue {
    if let SlotValue::Carried(record) = &mut end {
        record.approved_recipients.clear();
    }
    end
}

impl ValueVerifier<'_> {
    /// Judges `value` for the register at `position` in the slot of `bank`. `may_end` says whether the job may be due.
    pub(super) fn verify_slot_value(
        &self,
        slot @ (id, bank, position): (&JobId, usize, u32),
        value: &[u8],
        may_end: impl Fn() -> bool,
    ) -> Verdict {
        let key = id.to_register_key(JobRegister::Slot { bank, position });
        match postcard::from_bytes(value) {
            // Only a receipt proves that the bank has also sent the bundle.
            Ok(SlotValue::Fresh(_))
                if self.directory.registers.is_plausible(&key, value)
                    || self.is_bank_proposal(slot, value) =>
            {
                Verdict::Plausible
            }
            Ok(SlotValue::Confirmed { .. }) => {
                Verdict::from_proof(position > 0 && self.is_bank_proposal(slot, value))
            }
            Ok(SlotValue::Fresh(_)) | Err(_) => Verdict::Unproven,
            Ok(end) if position == 0 && may_end() => self.verify_first_end(id, bank, end),
            Ok(end) => Verdict::from_proof(end == SlotValue::Closed && may_end()),
        }
    }

    /// Returns whether the bank has signed `value` for this register, or the job may have unsigned values.
    ///
    /// Each of the 2t+1 parties with a receipt for the slot's first input knows the definition, and those with a
    /// receipt for a later one know the bank's key. Every quorum has one of them.
    fn is_bank_proposal(&self, (job, bank, position): (&JobId, usize, u32), value: &[u8]) -> bool {
        let is_signed = |signed @ (proposal, signature): &(SlotValue, Signature)| {
            let statement = SlotProposed {
                job,
                position,
                value: proposal,
            };
            encode_value(signed) == value
                && statement.is_signed_by(
                    &self.directory.roster,
                    BankId::from_index(bank),
                    signature,
                )
        };
        self.may_have_unsigned_slots(job)
            || postcard::from_bytes(value).as_ref().is_ok_and(is_signed)
    }

    /// Returns whether the job `id` is known, and neither its creation nor an amendment requires signatures.
    fn may_have_unsigned_slots(&self, id: &JobId) -> bool {
        let is_signed = |job: &Job| job.instance.get_specification().has_signed_slots;
        !self.directory.find_latest_job(id).is_some_and(is_signed)
            && (self.directory.get_definition(id))
                .is_some_and(|definition| !definition.value.specification.has_signed_slots)
    }

    /// This party may lack the plan that an input is carried from, or know a later state of it than the proposer.
    fn verify_first_end(&self, id: &JobId, bank: usize, end: SlotValue) -> Verdict {
        let job = self
            .directory
            .jobs
            .get(id)
            .filter(|job| bank < job.get_bank_count());
        let derived = job.and_then(|job| {
            CarriedInputs::new(self.directory).find_carried_value(&job.instance, bank)
        });
        let is_exclusion = end == SlotValue::Excluded;
        match job.zip(derived) {
            _ if is_exclusion
                && self
                    .directory
                    .roster
                    .is_bank_removed(BankId::from_index(bank)) =>
            {
                Verdict::Proven
            }
            Some((_, derived)) if matches_derived_end(end.clone(), &derived) => Verdict::Proven,
            _ if is_exclusion
                && self
                    .directory
                    .members
                    .may_lack_version(&self.directory.registers) =>
            {
                Verdict::Plausible
            }
            Some((job, derived))
                if self.is_derivation_final(job, (&end, &derived))
                    && remove_approvals(end) != remove_approvals(derived.clone()) =>
            {
                Verdict::Rejected
            }
            _ => Verdict::Plausible,
        }
    }

    /// Returns whether no party can have derived the `claimed` end in `job` from another source than this party's
    /// `derived` one. Earlier releases had other rules, and a cancelled or missed occurrence has several sources.
    fn is_derivation_final(&self, job: &Job, (claimed, derived): (&SlotValue, &SlotValue)) -> bool {
        let is_regular = |job: &Job| !job.is_cancelled() && job.missed_range.is_none();
        let specification = job.instance.get_specification();
        let has_final_source = match job.get_id().get_predecessor() {
            // A party that has archived the source of a restatement or a follow-up derives no input.
            _ if specification.get_source().is_some() => {
                ![claimed, derived].contains(&&SlotValue::Closed)
            }
            Some(predecessor) => (self.directory.jobs.get(&predecessor))
                .is_some_and(|source| source.get_plan().is_some() && is_regular(source)),
            None => true,
        };
        specification.has_signed_slots && !job.is_amendable && is_regular(job) && has_final_source
    }
}
