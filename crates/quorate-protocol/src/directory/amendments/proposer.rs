//! Proposes amendments, the ends of their chains, and the cancellations of occurrences that have yet to open.

use quorate_api::job_id::JobId;
use quorate_api::limits::MAX_AMENDMENT_COUNT;
use quorate_api::request::AmendmentRequest;
use quorate_api::specification::JobInstance;
use quorate_types::ids::encode_value;
use quorate_types::time::Timestamp;

use super::{Cancellation, ProposalKind, append_version, encode_request};
use crate::directory::{Directory, Job, JobRegister, JobRegisters};

/// Changes the registers of series on the request of a client or a timer.
pub(crate) struct SeriesProposer<'a> {
    directory: &'a mut Directory,
}

impl<'a> SeriesProposer<'a> {
    pub(crate) fn new(directory: &'a mut Directory) -> Self {
        Self { directory }
    }

    /// Proposes `request` for the register at `position` in the chain of `id`.
    pub(crate) fn propose_request(
        &mut self,
        id: &JobId,
        position: u32,
        request: &AmendmentRequest,
    ) {
        let key = id.to_register_key(JobRegister::Amendment { position });
        let value = append_version(encode_request(request), self.directory.roster.get_version());
        if let Err(error) = self.directory.registers.propose_value(key, value.into()) {
            tracing::warn!(job = %id, %error, "an amendment was refused");
        }
    }

    /// Proposes to end the chain of the job `id`, because a client needs its definition to be final.
    pub(crate) fn request_final_definition(&mut self, id: &JobId) {
        if let Some(job) = self
            .directory
            .jobs
            .get(id)
            .filter(|job| job.is_amendable && self.directory.is_synced())
        {
            self.directory.chain_ends.propose_end(
                &mut self.directory.registers,
                &job.instance,
                ProposalKind::Requested,
            );
        }
    }

    /// Like [`Self::request_final_definition`], but banks can still join the occurrence `id` until it opens.
    pub(crate) fn request_end_of_amendments(&mut self, id: &JobId) {
        if let Some(job) = self
            .directory
            .jobs
            .get(id)
            .filter(|job| !job.has_final_definition() && self.directory.is_synced())
        {
            (self.directory.chain_ends).propose_end(
                &mut self.directory.registers,
                &job.instance,
                ProposalKind::LateInput,
            );
        }
    }

    /// Returns whether the next register of `instance` must wait until an earlier occurrence has its banks, and
    /// proposes them. That is so if it can end the chain, since no occurrence may lack a bank of its predecessor.
    pub(crate) fn await_earlier_banks(&mut self, instance: &JobInstance) -> bool {
        let id = instance.get_id();
        let may_end = self.directory.is_cancelled(&id)
            || instance.count_own_amendments() + 1 >= MAX_AMENDMENT_COUNT;
        let earlier = (self.directory.find_latest_job(&id))
            .filter(|job| {
                may_end
                    && self
                        .directory
                        .iter_chains(job)
                        .any(|(_, chain)| chain.awaits_banks)
            })
            .map(Job::get_id);
        earlier
            .inspect(|id| self.request_final_definition(id))
            .is_some()
    }

    /// Proposes to cancel the occurrence `id`, unless its closing has a proposal.
    pub(crate) fn propose_early_cancellation(&mut self, id: &JobId, cancellation: &Cancellation) {
        let key = id.to_register_key(JobRegister::Closing);
        if self.directory.find_closing_vote(id).is_none()
            && !self.directory.registers.has_own_value(&key)
        {
            let value = encode_value(cancellation);
            if let Err(error) = self.directory.registers.propose_value(key, value.into()) {
                tracing::warn!(job = %id, %error, "a cancellation was refused");
            }
        }
    }

    /// Proposes to end the chain of `instance` if that is cancelled, and returns whether it is.
    /// All earlier chains must have ended.
    pub(crate) fn end_cancelled_chain(&mut self, instance: &JobInstance) -> bool {
        let is_cancelled = self.directory.is_cancelled(&instance.get_id());
        if is_cancelled {
            (self.directory.chain_ends).propose_end(
                &mut self.directory.registers,
                instance,
                ProposalKind::Requested,
            );
        }
        is_cancelled
    }

    /// Proposes to end the series `id` with its first occurrence that is not due at the wall time `now`, if
    /// that should have opened but has not. If the chains lag too, the successor of the first undecided one
    /// ends the series, unless it was already due at `requested_at`. Returns whether such an end is decided.
    pub(crate) fn end_lagging_series(
        &mut self,
        (requested_at, now): (Timestamp, Timestamp),
        id: &JobId,
        cancellation: &Cancellation,
    ) -> Option<bool> {
        // An archived job has no chain, and need not know its range.
        let (_, last) = (self.directory.iter_occurrences(id).next_back())
            .filter(|(id, _)| !self.directory.archive.contains_job(id))?;
        let current = last.instance.definition.value.find_occurrence(now);
        if current <= last.instance.occurrence
            || self.directory.has_series_ended(id)
            || !self.directory.has_recovered_decisions()
        {
            return None;
        }
        let chains = Vec::from_iter(self.directory.iter_chains(last));
        let ends = (chains.iter().map(|(instance, _)| instance.get_id()))
            .flat_map(|id| id.get_successor().into_iter().chain([id]))
            .filter_map(|id| self.directory.find_closing_vote(&id))
            .filter(|(closing, _)| closing.is_end_of_series());
        if let Some(is_decided) = ends.map(|(_, is_decided)| is_decided).max() {
            return Some(is_decided);
        }
        let mut successor = chains.last()?.0.clone();
        successor.occurrence = Some(successor.occurrence?.checked_add(1)?);
        let mut candidates = (chains.iter().skip(1))
            .filter(|(_, chain)| chain.missed_range.is_none())
            .map(|(instance, _)| instance)
            .chain([&successor]);
        let is_timely = |instance: &&JobInstance| now < instance.get_deadline();
        let target = (candidates.find(is_timely))
            .or((requested_at < successor.get_deadline()).then_some(&successor))?;
        self.propose_early_cancellation(&target.get_id(), cancellation);
        Some(false)
    }
}
