//! What a party knows about one job.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use quorate_circuit::Program;

use super::job_id::JobRegister;
use super::plan::{Closing, JobFailure, Plan, SlotValue};
use super::slot::{Candidate, Certainty, Slot};
use super::specification::JobInstance;
use super::upload_quota::UploadQuota;
use crate::content::{Content, ContentId};
use crate::context::Context;
use crate::decided_plan::DecidedPlan;
use crate::ids::{Digest, PartyId};
use crate::preparation::{Claim, PreparedProgram};
use crate::time::Timestamp;

/// How long a client's upload may still be in flight before the party fetches the blob itself.
const REPAIR_DELAY: Duration = Duration::from_secs(5);

pub(super) struct Job {
    pub(super) instance: JobInstance,
    pub(super) digest: Digest,
    pub(super) slots: Vec<Slot>,
    pub(super) closing: Option<Candidate<Closing>>,
    /// Whether this party has stopped proposing inputs and cancellations.
    pub(super) is_closing: bool,
    /// The registers for which this party has proposed the closing default.
    pub(super) defaulted_registers: BTreeSet<JobRegister>,
    /// Whether the registers refused a closing default, for lack of capacity.
    pub(super) has_refused_default: bool,
    /// The decided plan.
    pub(super) plan: Option<HashedPlan>,
    /// The plan that the engine has, which is tentative until it equals `plan`.
    pub(super) started_plan: Option<HashedPlan>,
    pub(super) is_started_final: bool,
    /// The decided claim of the latest attempt that has one.
    pub(super) claim: Option<Claim>,
    pub(super) program: Option<Arc<Program>>,
    /// `program`, if it is known and a plan may need dealers.
    pub(super) prepared_program: Option<PreparedProgram>,
    pub(super) failure: Option<JobFailure>,
    pub(super) ended_at: Option<Timestamp>,
    /// The views that the engine is computing.
    pub(super) requested_views: BTreeSet<usize>,
    /// Per bank, the bundles that were stored for it while the job was open.
    pub(super) upload_quotas: Vec<UploadQuota>,
    referenced_blobs: BTreeSet<Digest>,
    pub(super) referenced_bytes: u64,
}

#[derive(Clone)]
pub(super) struct HashedPlan {
    pub(super) digest: Digest,
    pub(super) value: Arc<Plan>,
}

impl From<Plan> for HashedPlan {
    fn from(plan: Plan) -> Self {
        Self {
            digest: plan.compute_digest(),
            value: Arc::new(plan),
        }
    }
}

impl Job {
    pub(super) fn new(
        now: Timestamp,
        content: &mut Content,
        instance: JobInstance,
        bank_count: usize,
    ) -> Self {
        let blobs = instance.get_specification().iter_content();
        let mut job = Self {
            digest: instance.compute_digest(),
            instance,
            slots: vec![Slot::default(); bank_count],
            closing: None,
            is_closing: false,
            defaulted_registers: BTreeSet::new(),
            has_refused_default: false,
            plan: None,
            started_plan: None,
            is_started_final: false,
            claim: None,
            program: None,
            prepared_program: None,
            failure: None,
            ended_at: None,
            requested_views: BTreeSet::new(),
            upload_quotas: vec![UploadQuota::default(); bank_count],
            referenced_blobs: BTreeSet::new(),
            referenced_bytes: 0,
        };
        job.reference_blobs(now, content, blobs);
        job
    }

    /// Records the decided or probable `value` of the closing register or of a slot.
    pub(super) fn record_value(
        &mut self,
        now: Timestamp,
        content: &mut Content,
        register: JobRegister,
        value: &[u8],
        is_decided: bool,
    ) -> Result<(), postcard::Error> {
        match register {
            JobRegister::Preparation { attempt }
                if is_decided && self.claim.as_ref().map(Claim::get_attempt) < Some(attempt) =>
            {
                self.claim = Some(postcard::from_bytes(value)?);
            }
            JobRegister::Closing if self.get_decided_closing().is_none() => {
                let value = postcard::from_bytes(value)?;
                self.closing = Some(Candidate { value, is_decided });
            }
            JobRegister::Slot { bank, position } if self.plan.is_none() => {
                let value: SlotValue = postcard::from_bytes(value)?;
                if let Some(record) = value.get_record() {
                    self.reference_blobs(now, content, record.bundle.iter_content());
                }
                if let Some(slot) = self.slots.get_mut(bank) {
                    slot.record_value(position, Candidate { value, is_decided });
                }
            }
            _ => {}
        }
        Ok(())
    }

    pub(super) fn get_decided_plan(&self) -> Option<DecidedPlan> {
        Some(DecidedPlan::from_decided_digest(self.plan.as_ref()?.digest))
    }

    pub(super) fn get_decided_closing(&self) -> Option<Closing> {
        let closing = self.closing.as_ref()?;
        closing.is_decided.then_some(closing.value)
    }

    /// Returns whether the job has stopped collecting inputs at time `now`.
    pub(super) fn should_close(&self, now: Timestamp) -> bool {
        let has_input = |bank: PartyId| {
            let slot = self.slots.get(bank.to_index());
            slot.is_none_or(|slot| slot.find_end(Certainty::Probable).fresh_count > 0)
        };
        now >= self.instance.get_deadline()
            || self.get_decided_closing().is_some()
            || self
                .instance
                .get_specification()
                .suppliers
                .iter()
                .all(has_input)
    }

    /// Returns the plan if every register that it depends on has a value of this `certainty`.
    pub(super) fn build_plan(&self, certainty: Certainty) -> Option<Plan> {
        let closing = match certainty {
            Certainty::Decided => self.get_decided_closing()?,
            Certainty::Probable => self.closing.as_ref()?.value,
        };
        let ends = self.slots.iter().map(|slot| slot.find_end(certainty));
        if !ends.clone().all(|end| end.is_closed) {
            return None;
        }
        Some(Plan {
            job: self.instance.clone(),
            closing,
            inputs: ends.map(|end| end.record.cloned()).collect(),
        })
    }

    /// Sets the decided plan, and releases the bundles that are not in it.
    pub(super) fn fix_plan(&mut self, context: &mut Context, content: &mut Content, plan: Plan) {
        let specification_blobs = self.instance.get_specification().iter_content();
        let specification_digests: BTreeSet<_> = specification_blobs.map(|id| id.digest).collect();
        let bundles = plan.inputs.iter().flatten().map(|record| &record.bundle);
        let input_digests: BTreeSet<_> = (bundles.flat_map(|bundle| bundle.iter_content()))
            .map(|id| id.digest)
            .collect();
        self.referenced_blobs.retain(|digest| {
            if specification_digests.contains(digest) {
                return true;
            }
            content.unpin_blob(*digest);
            let is_kept = input_digests.contains(digest);
            if !is_kept {
                content.remove_reference(context, *digest);
            }
            is_kept
        });
        self.plan = Some(plan.into());
        self.is_closing = true;
        self.defaulted_registers.clear();
        self.upload_quotas.clear();
    }

    /// Returns the referenced blobs of input bundles.
    pub(super) fn iter_input_blobs(&self) -> impl Iterator<Item = Digest> {
        let specification = self.instance.get_specification();
        (self.referenced_blobs.iter().copied())
            .filter(|digest| !specification.iter_content().any(|id| id.digest == *digest))
    }

    pub(super) fn release_blobs(self, context: &mut Context, content: &mut Content) {
        for digest in self.referenced_blobs {
            content.remove_reference(context, digest);
        }
    }

    fn reference_blobs(
        &mut self,
        now: Timestamp,
        content: &mut Content,
        blobs: impl Iterator<Item = ContentId>,
    ) {
        for id in blobs.filter(|id| self.referenced_blobs.insert(id.digest)) {
            self.referenced_bytes += id.size_bytes;
            content.add_reference(id, now + REPAIR_DELAY);
        }
    }
}
