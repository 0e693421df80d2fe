//! When an occurrence can take a late input.

use quorate_api::job_id::JobId;
use quorate_api::limits::MAX_AMENDMENT_COUNT;
use quorate_api::specification::JobInstance;

use super::amendments::{AmendmentChain, ProposalKind};
use super::{Directory, Job};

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
}
