//! Proposes the values that end a job's slots, and that run the job.
//!
//! A party endorses them as soon as it votes for an input of every submitter, so their endorsements
//! travel with those of the last input. They can be decided only once they are *permitted*.

use std::collections::BTreeMap;

use bytes::Bytes;
use quorate_api::job_id::JobId;
use quorate_api::plan::{Closing, SlotValue};
use quorate_engine::decided_plan::Certainty;
use quorate_transfer::content::Content;
use quorate_types::ids::{BankId, encode_value};

use super::amendments::encode_closing;
use super::{CarriedInputs, Directory, JobRegister, JobRegisters};
use crate::context::Context;

/// How far this party supports the end of a register.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum EndSupport {
    #[default]
    None,
    Endorsed,
    Permitted,
}

/// The ends of the registers of a job without a decided plan. Their support only grows.
#[derive(Default)]
pub(super) struct Ends {
    /// The support for ending the slot of a submitter without a fresh input.
    pub absence_support: EndSupport,
    /// The support for all other ends, and for running the job.
    pub closing_support: EndSupport,
    proposed_registers: BTreeMap<JobRegister, EndSupport>,
    /// Whether the registers have refused a permitted end, for lack of capacity.
    pub has_refusal: bool,
    /// Whether the [window](super::closing_window) lets the job open registers.
    pub is_admitted: bool,
}

impl Directory {
    /// Proposes the value that ends each open register of the job `id`.
    pub(super) fn propose_ends(&mut self, context: &Context, content: &mut Content, id: &JobId) {
        let Some(job) =
            (self.jobs.get_mut(id)).filter(|job| job.ends.closing_support > EndSupport::None)
        else {
            return;
        };
        if !job.ends.is_admitted {
            self.closing_window.admit_job(job);
        }
        for bank in 0..job.get_slots().len() {
            self.propose_slot_ends(context, content, id, bank);
        }
        self.propose_end(context, content, id, JobRegister::Closing);
    }

    /// Proposes to end the slot of `bank` after its probable values. With a permission, it also proposes that
    /// in place of each of them, because a partial upload never gets a quorum.
    pub(crate) fn propose_slot_ends(
        &mut self,
        context: &Context,
        content: &mut Content,
        id: &JobId,
        bank: usize,
    ) -> Option<()> {
        let job = self.jobs.get(id)?;
        let slot = job.get_slots().get(bank)?;
        let (first, last) = (
            slot.find_end(Certainty::Decided),
            slot.find_end(Certainty::Probable),
        );
        let registers = (first.position..=last.position).filter_map(|position| {
            let register = JobRegister::Slot { bank, position };
            let is_needed = match position == last.position {
                true => !last.is_at_limit(),
                false => job.get_end_support(register) == EndSupport::Permitted,
            };
            (is_needed && slot.get_value(position, Certainty::Accepted).is_none())
                .then_some(register)
        });
        for register in Vec::from_iter(registers) {
            self.propose_end(context, content, id, register);
        }
        Some(())
    }

    /// Proposes the end of `register`, unless this party has done so with its present support.
    fn propose_end(
        &mut self,
        context: &Context,
        content: &mut Content,
        id: &JobId,
        register: JobRegister,
    ) -> Option<()> {
        let job = self.jobs.get(id)?;
        let proposed_support = job.ends.proposed_registers.get(&register).copied();
        let support = Some(job.get_end_support(register))
            .filter(|&support| support > proposed_support.unwrap_or_default())?;
        let key = id.to_register_key(register);
        if !job.ends.is_admitted && !self.registers.is_pending(&key) {
            return None;
        }
        let value = Bytes::from(match register {
            // The closing can still name the roster before the removal.
            JobRegister::Slot { bank, position: 0 }
                if self.roster.is_bank_removed(BankId::from_index(bank)) =>
            {
                encode_value(&SlotValue::Excluded)
            }
            JobRegister::Slot { bank, position: 0 } => {
                encode_value(&CarriedInputs::new(self).find_carried_value(&job.instance, bank)?)
            }
            JobRegister::Slot { .. } => encode_value(&SlotValue::Closed),
            _ => {
                let key_epoch = self.choose_key_epoch(id).filter(|_| self.is_ready())?;
                encode_closing(
                    job,
                    encode_value(&Closing::new_run(&self.roster, key_epoch)),
                )
            }
        });
        let is_permitted = support == EndSupport::Permitted;
        let result = self
            .registers
            .propose_end(key.clone(), value.clone(), is_permitted);
        let ends = &mut self.jobs.get_mut(id)?.ends;
        if let (Err(error), true) = (&result, is_permitted && !ends.has_refusal) {
            tracing::warn!(job = %id, ?register, %error, "a proposal was refused");
            ends.has_refusal = true;
        }
        result.ok()?;
        ends.proposed_registers.insert(register, support);
        self.record_proposal(context, content, &key, &value);
        Some(())
    }
}
