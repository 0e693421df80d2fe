//! What other components read of the directory.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use quorate_agreement::register::Registers;
use quorate_api::job_filter::JobFilter;
use quorate_api::job_id::JobId;
use quorate_api::plan::{Closing, JobFailure};
use quorate_api::refusal::Refusal;
use quorate_api::specification::{Definition, JobInstance};
use quorate_engine::preparation::Claim;
use quorate_math::PrssKeys;
use quorate_types::ids::{Digest, PartySet};
use quorate_types::roster::Roster;
use quorate_types::signed::Signed;
use quorate_types::time::Timestamp;

use super::amendments::{AmendmentChain, MissedRange};
use super::retention::Tombstone;
use super::{Archive, Directory, Job, JobRegister, JobRegisters, KeyEpochs, Programs};

/// How much earlier than its timer tolerance an occurrence accepts inputs, for clock differences.
const OPENING_TOLERANCE: Duration = Duration::from_secs(5);

impl Directory {
    pub(crate) fn get_roster(&self) -> &Roster {
        &self.roster
    }

    pub(crate) fn get_registers(&self) -> &Registers {
        &self.registers
    }

    pub(crate) fn get_keys(&self) -> &KeyEpochs {
        &self.keys
    }

    pub(crate) fn get_job(&self, id: &JobId) -> Option<&Job> {
        self.jobs.get(id)
    }

    pub(crate) fn get_jobs(&self) -> &BTreeMap<JobId, Job> {
        &self.jobs
    }

    pub(crate) fn get_programs(&self) -> &Programs {
        &self.programs
    }

    pub(crate) fn get_archive(&self) -> &Archive {
        &self.archive
    }

    /// Returns the undeleted jobs with the ID and within the times of `filter`, in the order of a page.
    pub(crate) fn iter_page<'a>(
        &'a self,
        filter: &'a JobFilter,
    ) -> Box<dyn Iterator<Item = &'a JobId> + 'a> {
        if filter.selects_follow_ups {
            return Box::new(self.history.iter_follow_ups(filter));
        }
        let Some(id) = &filter.id else {
            return Box::new(self.history.iter_page(filter));
        };
        let end_times =
            (filter.until.into_iter()).chain(filter.after.as_ref().map(|(time, _)| *time));
        let find_last = || {
            self.get_definition(id)?
                .value
                .find_occurrence(end_times.min()?)
        };
        let last = id.get_occurrence().or_else(find_last).or(Some(u32::MAX));
        let range = id.with_report(None)..=id.with_occurrence(last);
        let unarchived = (self.jobs.range(range.clone()).rev())
            .filter(|(id, _)| id.get_report().is_none() && !self.archive.contains_job(id))
            .map(|(id, job)| (job.instance.get_opening_time(), id));
        let archived = (self.archive.iter_range(range).rev())
            .filter_map(|id| Some((self.archive.get_entry(id)?.summary.opened_at, id)));
        Box::new(
            (unarchived.merge_by(archived, |left, right| left > right))
                .take_while(|&(opened_at, _)| filter.since <= Some(opened_at))
                .filter_map(|(opened_at, id)| filter.is_in_range(opened_at, id).then_some(id)),
        )
    }

    /// Returns the jobs without a decided plan.
    pub(crate) fn iter_open_jobs(&self) -> impl Iterator<Item = (&JobId, &Job)> + Clone {
        self.open_jobs.iter_jobs().map(|id| (id, &self.jobs[id]))
    }

    /// Returns whether the party has synchronized its registers and holds any PRSS keys it needs.
    pub(crate) fn is_ready(&self) -> bool {
        self.registers.is_synced() && self.keys.find_plan_epoch().is_some()
    }

    /// Returns the readiness that the party reports: its registers must also agree with its peers'.
    pub(crate) fn can_serve(&self, responsive_peers: PartySet) -> bool {
        self.is_ready()
            && !self.registers.is_contradicted()
            && !self.registers.needs_unproven_holder(responsive_peers)
    }

    pub(crate) fn get_definition(&self, id: &JobId) -> Option<Signed<Definition>> {
        let key = id
            .with_occurrence(None)
            .to_register_key(JobRegister::Definition);
        match self.registers.get_decision(&key) {
            Some(value) => postcard::from_bytes(value).ok(),
            None => Some(
                self.jobs
                    .get(&id.with_occurrence(None))?
                    .instance
                    .definition
                    .clone(),
            ),
        }
    }

    /// Returns whether a member without a party has signed the definition of `job` for the ID `id`. A peer
    /// can claim any decision, and with an invented creation time the job would expire at once.
    pub(super) fn has_signed_definition(&self, id: &JobId, job: &Job) -> bool {
        job.get_id() == *id && self.verify_definition(id, &job.instance.definition)
    }

    pub(super) fn get_tombstone(&self, id: &JobId) -> Option<Tombstone> {
        postcard::from_bytes(
            self.registers
                .get_tombstone(&id.with_report(None).to_group())?,
        )
        .ok()
    }

    /// Returns the occurrences in memory of the series with the name of `id`, oldest first.
    pub(crate) fn iter_occurrences(
        &self,
        id: &JobId,
    ) -> impl DoubleEndedIterator<Item = (&JobId, &Job)> {
        (self.jobs)
            .range(id.with_occurrence(Some(1))..=id.with_occurrence(Some(u32::MAX)))
            .filter(|(id, _)| id.get_report().is_none())
    }

    /// Returns the job, or `None` if this party has not learned of it yet.
    pub(crate) fn find_job(&self, id: &JobId) -> Result<Option<&Job>, Refusal> {
        if let Some(job) = self.jobs.get(id) {
            return Ok(Some(job));
        }
        self.check_not_deleted(id)?;
        let last = self.iter_occurrences(id).next_back();
        let last_closing = last.and_then(|(_, job)| job.get_decided_closing());
        // A missed occurrence can open after later ones.
        let is_earlier = id.get_occurrence().is_some()
            && last.is_some_and(|(last, _)| id.get_occurrence() < last.get_occurrence());
        let is_known = is_earlier
            || self.archive.contains_job(id)
            || self.jobs.contains_key(&id.with_report(None));
        if last_closing.is_some_and(Closing::is_end_of_series) && !is_known {
            return Err(Refusal::UnknownJob(id.clone()));
        }
        Ok(None)
    }

    /// Like [`Self::find_job`], for a request that needs a synchronized party and an opened job.
    pub(crate) fn find_opened_job(
        &self,
        now: Timestamp,
        id: &JobId,
    ) -> Result<Option<&Job>, Refusal> {
        let job = self.find_final_job(id)?.filter(|job| !job.is_amendable);
        let instance = (self.get_definition(id))
            .and_then(|definition| JobInstance::resolve_id(definition, id, now));
        let is_early = |instance: JobInstance| {
            let definition = &instance.definition.value;
            let latest_opening = now + definition.get_timer_tolerance() + OPENING_TOLERANCE;
            instance.get_opening_time() > latest_opening.max(definition.created_at)
        };
        if instance.is_some_and(is_early) {
            return Err(Refusal::NotOpen(id.clone()));
        }
        Ok(job)
    }

    /// Like [`Self::find_opened_job`], for a late input, which an occurrence takes from the closing of its
    /// predecessor on.
    pub(crate) fn find_final_job(&self, id: &JobId) -> Result<Option<&Job>, Refusal> {
        let job = self.find_job(id)?;
        Ok(job.filter(|job| self.has_recovered_decisions() && job.has_final_definition()))
    }

    pub(crate) fn check_not_deleted(&self, id: &JobId) -> Result<(), Refusal> {
        let series = id.with_occurrence(None);
        match self
            .get_tombstone(id)
            .or_else(|| self.get_tombstone(&series))
        {
            Some(_) => Err(Refusal::DeletedJob(id.clone())),
            None => Ok(()),
        }
    }

    /// Returns the key epoch that the job closes with. A rotation does not cost it its preparation.
    pub(crate) fn choose_key_epoch(&self, id: &JobId) -> Option<u64> {
        let jobs = std::iter::once(self.jobs.get(id)?).chain(self.iter_reports(id));
        let claimed = jobs
            .filter_map(Job::get_claim)
            .map(Claim::get_key_epoch)
            .max();
        let has_keys = |&epoch: &u64| matches!(self.find_keys(epoch), Ok(Some(_)));
        let is_usable = |&epoch: &u64| self.registers.get_usable_epochs().contains_epoch(epoch);
        (claimed.filter(has_keys).filter(is_usable)).or(self.keys.find_plan_epoch())
    }

    /// Returns the PRSS keys of `epoch`, or `None` if this party has not learned them yet.
    pub(crate) fn find_keys(&self, epoch: u64) -> Result<Option<Arc<PrssKeys>>, JobFailure> {
        self.keys.find_keys(&self.registers, epoch)
    }

    /// Returns the decided closing of a job, also after its deletion.
    pub(super) fn find_closing(&self, id: &JobId) -> Option<Closing> {
        match self.jobs.get(id) {
            Some(job) => job.get_decided_closing(),
            None => (self.archive.get_entry(id).map(|entry| entry.closing))
                .or_else(|| self.get_tombstone(id).map(|Tombstone(closing)| closing)),
        }
    }

    /// Yields the reports of the set `id`.
    pub(crate) fn iter_reports<'a>(
        &'a self,
        id: &JobId,
    ) -> impl Iterator<Item = &'a Job> + use<'a> {
        let end = id.get_report().map_or(u8::MAX, |_| 0);
        (self
            .jobs
            .range(id.with_report(Some(0))..id.with_report(Some(end))))
        .map(|(_, job)| job)
    }

    /// Returns the job whose slots hold the inputs of `job`: its set, or itself.
    pub(crate) fn get_input_owner<'a>(&'a self, job: &'a Job) -> &'a Job {
        (job.get_report()
            .and_then(|_| self.jobs.get(&job.instance.get_id())))
        .unwrap_or(job)
    }

    /// Returns the job `id` under the amendments that this party knows, and whether its definition is final.
    pub(crate) fn find_instance(&self, id: &JobId) -> Option<(JobInstance, bool)> {
        let (instance, chain) = self.find_chain(id)?;
        Some((instance, chain.is_none_or(|chain| chain.has_ended)))
    }

    /// Returns the job `id`, or else the last earlier occurrence in memory.
    pub(super) fn find_latest_job(&self, id: &JobId) -> Option<&Job> {
        let jobs = (self.jobs).range(id.with_occurrence(None)..=id.with_report(None));
        let (_, job) = jobs.rev().find(|(id, _)| id.get_report().is_none())?;
        Some(job)
    }

    /// Returns the job `id`, and unless it is archived, the last known chain that bears on it.
    fn find_chain(&self, id: &JobId) -> Option<(JobInstance, Option<AmendmentChain>)> {
        let job = self.find_latest_job(id)?;
        let occurrence = id.get_occurrence();
        if self.archive.contains_job(&job.get_id()) {
            return (job.instance.occurrence == occurrence).then(|| (job.instance.clone(), None));
        }
        let (instance, chain) = self.iter_chains(job).find(|(instance, chain)| {
            let last = (chain.missed_range.map(|range| range.last)).or(instance.occurrence);
            !chain.has_ended || occurrence <= last
        })?;
        Some((
            JobInstance {
                occurrence,
                ..instance
            },
            Some(chain),
        ))
    }

    /// Returns the final definition and the missed range of the predecessor of `id`, or the first
    /// definition if there is no predecessor.
    pub(super) fn find_inheritance(
        &self,
        id: &JobId,
    ) -> Option<(Signed<Definition>, Option<MissedRange>)> {
        let Some(predecessor) = id.get_predecessor() else {
            return Some((self.get_definition(id)?, None));
        };
        let entry = self.archive.get_entry(&predecessor);
        let tombstone = self.registers.get_tombstone(&predecessor.to_group());
        if let Some(tombstone) =
            (entry.as_ref().map(|entry| &entry.tombstone[..])).or(tombstone.map(|value| &value[..]))
        {
            return match postcard::take_from_bytes::<Closing>(tombstone).ok()? {
                (_, []) => Some((self.get_definition(id)?, None)),
                (_, suffix) => match postcard::take_from_bytes(suffix).ok()? {
                    (definition, []) => Some((definition, None)),
                    (definition, range) => {
                        Some((definition, Some(MissedRange::decode_bytes(range)?)))
                    }
                },
            };
        }
        let (instance, chain) = self.find_chain(&predecessor)?;
        let chain = chain.filter(|chain| chain.has_ended)?;
        Some((instance.definition, chain.missed_range))
    }

    /// Returns whether `digest` names a program, a table or a list that the occurrence `id` has had, or carries an
    /// input for. An amendment can replace a definition while a client downloads its content.
    pub(crate) fn is_series_blob(&self, id: &JobId, digest: Digest) -> bool {
        let earlier_jobs = self
            .jobs
            .range(id.with_occurrence(None)..=id.with_report(None))
            .rev();
        let mut blobs = earlier_jobs.flat_map(|(_, job)| {
            job.instance
                .get_specification()
                .iter_content()
                .chain([job.get_program_blob()])
        });
        self.needs.contains_upload(id, digest) || blobs.any(|blob| blob.digest == digest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::action::Outbox;
    use crate::directory::fixture::{create_context, create_resources, decide_plan, get_job_id};

    /// The first occurrence is gone, the second is cancelled, and only other parties know the plan of the skipped third.
    #[test]
    fn a_bank_is_not_absent_while_the_plan_of_a_skipped_occurrence_is_unknown() {
        let mut outbox = Outbox::default();
        let context = &mut create_context(&mut outbox);
        let mut resources = create_resources(context);
        decide_plan(
            context,
            &mut resources,
            Closing::Cancelled { ends_series: false },
        );
        let directory = &mut resources.directory;
        let [skipped, current] = [3, 4].map(|occurrence| JobInstance {
            occurrence: Some(occurrence),
            ..directory.jobs[&get_job_id()].instance.clone()
        });
        let mut job = Job::new(&directory.roster, skipped, 3);
        job.missed_range = Some(MissedRange::new(3, 3, 0));
        directory.jobs.insert(job.get_id(), job);
        assert_eq!(
            crate::directory::CarriedInputs::new(directory).find_carried_value(&current, 0),
            None
        );
    }
}
