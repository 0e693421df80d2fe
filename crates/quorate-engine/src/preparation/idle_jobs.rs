//! The open jobs whose preparations are in the spool. They cost nothing until they change, a peer needs them
//! or they are due, and they keep their memory only while no other job needs it.

use std::collections::BTreeMap;

use bytes::Bytes;
use quorate_component::peers::timeouts::PREPARATION_PROGRESS_LIFETIME;

use quorate_types::ids::{Digest, JobDigest, PartyId};

use super::generation::Generation;
use super::{Demand, JobState, Preparations};
use crate::job_order::JobPosition;
use crate::preparation::context::Context;
use crate::spool::{Spool, SpoolFile, build_preparation_key};

/// What a job needs of [`Preparations::advance_jobs`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Activity {
    /// It is due, or this party or those that keep up with it still prepare it.
    Active,
    /// A lagging peer needs its spooled preparation, or this process has yet to verify the file.
    Serving,
    /// Nothing.
    Idle,
}

/// A complete preparation that is in memory and in the spool.
pub(super) struct IdleJob {
    position: JobPosition,
    size_bytes: usize,
    pub state: JobState,
    generation: (Digest, Generation),
}

/// The jobs whose usable preparations were in the spool at their last review.
#[derive(Default)]
pub(super) struct SpooledJobs {
    /// Each with the digest and the lanes of its generation.
    generations: BTreeMap<JobDigest, (Digest, usize)>,
    jobs: BTreeMap<Digest, JobDigest>,
}

impl SpooledJobs {
    pub(super) fn get_lane_count(&self, job: JobDigest) -> Option<usize> {
        Some(self.generations.get(&job)?.1)
    }

    pub(super) fn get_job(&self, generation: Digest) -> Option<JobDigest> {
        self.jobs.get(&generation).copied()
    }

    fn get_generation(&self, job: JobDigest) -> Option<Digest> {
        Some(self.generations.get(&job)?.0)
    }
}

impl Preparations {
    /// Compares `demand` with the spool and with the peers' announcements. Unless [`Self::suspend_job`] follows, the
    /// next [`Self::advance_jobs`] either gets `demand` or frees the job's memory.
    pub fn review_demand(&mut self, context: &Context, spool: &Spool, demand: &Demand) -> Activity {
        let job = demand.position.job;
        self.resume_job(job);
        let rejected = self.jobs.get(&job).map_or(&[][..], |state| &state.rejected);
        let spooled = (self.find_usable_claim(demand, spool, rejected))
            .filter(|&(_, id)| spool.has_file(build_preparation_key(job, id.digest)));
        let generation = spooled.map(|(claim, _)| {
            (
                claim.generation.compute_digest(),
                claim.generation.lane_count,
            )
        });
        self.set_spooled(job, generation);
        let (Some((claim, id)), Some((binding, _)), Some(next)) =
            (spooled, generation, demand.build_next_generation())
        else {
            return Activity::Active;
        };
        if demand.position.priority.is_due() || !demand.accepts_claim(claim, id) {
            return Activity::Active;
        }
        if spool.is_verified(build_preparation_key(job, id.digest))
            && !self.holdings.is_needed(context.responsive_peers, binding)
            && self.find_leavers(context, demand, next).is_empty()
        {
            return Activity::Idle;
        }
        // The parties outside the committee fetch the result just after the others have it.
        match self
            .generations
            .get(&binding)
            .and_then(|generation| generation.completed_at)
        {
            Some(time)
                if time != Default::default()
                    && context.now - time < PREPARATION_PROGRESS_LIFETIME =>
            {
                Activity::Active
            }
            _ => Activity::Serving,
        }
    }

    /// Leaves the spooled preparation of the reviewed `demand` out of [`Self::advance_jobs`].
    pub fn suspend_job(&mut self, demand: &Demand) {
        let job = demand.position.job;
        let is_complete = |binding: &Digest| {
            self.generations
                .get(binding)
                .is_some_and(|generation| generation.completed_at.is_some())
        };
        if let Some(binding) = self.spooled.get_generation(job).filter(is_complete)
            && let Some(state) = self.jobs.remove(&job)
            && let Some(generation) = self.generations.remove_entry(&binding)
        {
            let (position, size_bytes) = (demand.position, demand.program.size_bytes);
            self.idle_bytes += size_bytes;
            self.idle_jobs.insert(
                job,
                IdleJob {
                    position,
                    size_bytes,
                    state,
                    generation,
                },
            );
        }
    }

    /// Undoes [`Self::suspend_job`], so that the next [`Self::advance_jobs`] works on `job` or frees its memory.
    pub fn resume_job(&mut self, job: JobDigest) {
        if let Some(idle) = self.idle_jobs.remove(&job) {
            self.idle_bytes -= idle.size_bytes;
            self.jobs.insert(job, idle.state);
            self.generations.extend([idle.generation]);
        }
    }

    /// Returns the jobs that have memory and are not idle.
    pub(crate) fn iter_active_jobs(&self) -> impl Iterator<Item = JobDigest> {
        self.jobs.keys().copied()
    }

    /// Returns whether `job` has a preparation in memory, or works on one.
    pub fn has_memory(&self, job: JobDigest) -> bool {
        self.jobs.contains_key(&job) || self.idle_jobs.contains_key(&job)
    }

    /// Lets the next [`Self::advance_jobs`] free the last idle jobs beyond `limit_bytes`. Returns the size of the others.
    pub(crate) fn evict_idle_jobs(&mut self, limit_bytes: usize) -> usize {
        if self.idle_bytes > limit_bytes {
            let mut positions = Vec::from_iter(self.idle_jobs.values().map(|idle| idle.position));
            positions.sort_unstable();
            while let Some(position) = positions.pop().filter(|_| self.idle_bytes > limit_bytes) {
                self.resume_job(position.job);
            }
        }
        self.idle_bytes
    }

    /// Forgets the spooled preparations of the jobs for which `is_kept` is false.
    pub fn retain_spooled_jobs(&mut self, is_kept: impl Fn(JobDigest) -> bool) {
        let jobs = self.spooled.generations.keys().copied();
        for job in Vec::from_iter(jobs.filter(|&job| !is_kept(job))) {
            self.resume_job(job);
            self.set_spooled(job, None);
        }
    }

    /// Verifies and decodes a `file` that a generation has read.
    pub fn handle_spool_file(&mut self, context: &mut Context, file: SpoolFile) {
        let mut generations = self.generations.values();
        if let Some(generation) = generations.find(|generation| generation.is_reading(file.key)) {
            generation.open_file(context, file);
        }
    }

    /// Returns, once, the result that was loaded with the preparation of `job`.
    pub fn take_spooled_result(&mut self, job: JobDigest) -> Option<Bytes> {
        let binding = self.spooled.get_generation(job)?;
        self.generations.get_mut(&binding)?.spooled_result.take()
    }

    /// Reports the spooled jobs among `generations` that `peer` needs.
    pub(super) fn report_needed_jobs(&mut self, peer: PartyId, generations: Vec<Digest>) {
        for generation in generations {
            if let Some(job) = self.spooled.get_job(generation)
                && self
                    .holdings
                    .is_needed([peer].into_iter().collect(), generation)
            {
                self.needed_jobs.insert(job);
            }
        }
    }

    /// Returns the spooled jobs that a peer has asked for since the last call.
    pub fn take_needed_jobs(&mut self) -> impl Iterator<Item = JobDigest> + use<> {
        std::mem::take(&mut self.needed_jobs).into_iter()
    }

    /// Records for the announcements whether the generation `binding` is complete.
    pub(super) fn update_completion(&mut self, binding: Digest) {
        let is_complete = self.spooled.get_job(binding).is_some()
            || self
                .generations
                .get(&binding)
                .is_some_and(|generation| generation.completed_at.is_some());
        self.holdings.set_complete(binding, is_complete);
    }

    fn set_spooled(&mut self, job: JobDigest, generation: Option<(Digest, usize)>) {
        if self.spooled.generations.get(&job) == generation.as_ref() {
            return;
        }
        if let Some((binding, _)) = self.spooled.generations.remove(&job) {
            self.spooled.jobs.remove(&binding);
            self.update_completion(binding);
        }
        if let Some((binding, lane_count)) = generation {
            self.spooled.generations.insert(job, (binding, lane_count));
            self.spooled.jobs.insert(binding, job);
            self.update_completion(binding);
        }
    }
}
