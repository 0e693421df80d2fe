//! Which occurrence can take a late input, and whether that would displace a newer one.

use quorate_api::job_id::JobId;
use quorate_api::limits::MAX_AMENDMENT_COUNT;
use quorate_api::plan::InputRecord;
use quorate_api::refusal::Refusal;
use quorate_api::specification::JobInstance;
use quorate_engine::decided_plan::Certainty;
use quorate_types::ids::BankId;

use super::amendments::{AmendmentChain, ProposalKind};
use super::{Directory, Job};

/// The most occurrences that one request passes over.
const MAX_SCAN_COUNT: usize = 1024;

impl Job {
    pub(super) fn follow_amendments(&mut self, chain: &AmendmentChain) {
        self.is_amendable = !chain.has_ended || chain.awaits_banks;
        (self.awaits_banks, self.missed_range) = (chain.awaits_banks, chain.missed_range);
    }

    /// Returns whether no amendment can replace the job, so that it takes late inputs.
    pub(crate) fn has_final_definition(&self) -> bool {
        !self.is_amendable || self.awaits_banks
    }
}

impl Directory {
    /// Like [`Self::request_final_definition`], but banks can still join the occurrence `id` until it opens.
    pub(crate) fn request_end_of_amendments(&mut self, id: &JobId) {
        if let Some(job) = self
            .jobs
            .get(id)
            .filter(|job| !job.has_final_definition() && self.is_synced())
        {
            (self.chain_ends).propose_end(
                &mut self.registers,
                &job.instance,
                ProposalKind::LateInput,
            );
        }
    }

    /// Returns whether the next register of `instance` must wait until an earlier occurrence has its banks, and
    /// proposes them. That is so if it can end the chain, since no occurrence may lack a bank of its predecessor.
    pub(crate) fn await_earlier_banks(&mut self, instance: &JobInstance) -> bool {
        let id = instance.get_id();
        let may_end =
            self.is_cancelled(&id) || instance.count_own_amendments() + 1 >= MAX_AMENDMENT_COUNT;
        let earlier = (self.find_latest_job(&id))
            .filter(|job| may_end && self.iter_chains(job).any(|(_, chain)| chain.awaits_banks))
            .map(Job::get_id);
        earlier
            .inspect(|id| self.request_final_definition(id))
            .is_some()
    }

    /// Refuses `record` for the next register in the slot of `bank` in `job`, if the input that it would replace
    /// refers to a later occurrence. Returns false while that input is unknown.
    pub(crate) fn check_input_order(
        &self,
        job: &Job,
        bank: BankId,
        record: &InputRecord,
    ) -> Result<bool, Refusal> {
        if record.missed_occurrence.is_none() {
            return Ok(true);
        }
        let replaced_source = match job.get_slot(bank)?.find_end(Certainty::Decided).record {
            Some(saved) => saved.get_source_occurrence(),
            None => match self.find_carried_value(&job.instance, bank.to_index()) {
                Some(value) => (value.get_record().or(value.get_expired_record()))
                    .and_then(InputRecord::get_source_occurrence),
                None => return Ok(false),
            },
        };
        match replaced_source > record.missed_occurrence {
            true => Err(Refusal::NewerInput(
                job.get_id().with_occurrence(replaced_source),
            )),
            false => Ok(true),
        }
    }

    /// Returns [`quorate_api::request::SlotStatus::next_occurrence`] for the slot of `bank` in `job`.
    pub(crate) fn find_next_occurrence(&self, job: &Job, bank: BankId) -> Option<u32> {
        job.get_decided_closing()?;
        let (mut id, bank) = (job.get_id().get_successor()?, bank.to_index());
        // An archive entry shows a late input only by its time, which a carried one keeps.
        let mut carried_time = (job
            .get_slots()
            .get(bank)?
            .find_end(Certainty::Decided)
            .record)
            .map(|record| record.committed_at);
        let mut has_no_input = |id: &JobId| {
            if let Some(entry) = self.archive.get_entry(id) {
                let time = entry.summary.input_times.get(bank).copied().flatten();
                return Some(time.is_none() || time == carried_time);
            }
            let job = self.jobs.get(id).filter(|job| job.get_plan().is_some())?;
            let end = job.get_slots().get(bank)?.find_end(Certainty::Decided);
            carried_time = end.record.map(|record| record.committed_at);
            Some(end.fresh_count == 0)
        };
        for _ in 0..MAX_SCAN_COUNT {
            if has_no_input(&id) != Some(true) {
                break;
            }
            id = id.get_successor()?;
        }
        id.get_occurrence()
    }
}
