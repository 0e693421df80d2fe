//! Moves jobs into the archive, and loads them from it.

use std::collections::BTreeMap;

use bytes::Bytes;
use quorate_api::content_id::ContentId;
use quorate_api::input_terms::list_missed_times;
use quorate_api::job_id::JobId;
use quorate_api::refusal::Refusal;
use quorate_component::action::CLIENT_PRIORITY;
use quorate_component::storage::StoredState;
use quorate_transfer::content::Content;
use quorate_types::ids::{Digest, PlanDigest};
use quorate_types::time::Timestamp;

use super::amendments::encode_tombstone;
use super::archive::{
    ArchiveEntry, EntryDetails, PlanSummary, decode_versioned, encode_versioned, find_encoding,
};
use super::list_changes::iter_carried_lists;
use super::{Directory, EndTimes, Job, JobRegisters, LocalEndTimes};
use crate::context::Context;

impl Directory {
    /// Returns the entry and the encoded record of `job`, if it and all of its reports have ended.
    pub(super) fn build_archive_entry(
        &self,
        context: &Context,
        job: &Job,
    ) -> Option<(ArchiveEntry, Bytes)> {
        let (plan, ended_at) = (
            job.get_plan()?,
            EndTimes::new(self).find_end_time(context, job)?,
        );
        let reports = Vec::from_iter(self.iter_reports(&job.get_id()));
        let report_count = job.get_report_set().map_or(0, |set| set.reports.len());
        let ended_count = reports.iter().filter(|report| report.has_ended()).count();
        if !job.is_program_known() || ended_count != report_count {
            return None;
        }
        let public_blobs = (job.instance.get_specification().iter_content())
            .chain(reports.iter().map(|report| report.get_program_blob()))
            .chain(iter_carried_lists(&plan.value));
        let public_blobs = BTreeMap::from_iter(public_blobs.map(|blob| (blob.digest, blob)));
        let record = encode_versioned(&job.build_record()?);
        let entry = ArchiveEntry {
            details: EntryDetails {
                missed_times: list_missed_times(
                    &plan.value.job,
                    plan.value.inputs.iter().map(Option::as_ref),
                ),
                layer_count: (EndTimes::new(self).find_decided_layer_count(&job.get_id()))
                    .filter(|_| job.get_failure().is_none()),
                inputs_from: (plan.value.job.get_specification().get_follow_up())
                    .map(|follow_up| follow_up.source.clone()),
            },
            record: ContentId::from_bytes(&record),
            public_blobs: public_blobs.into_values().collect(),
            plan: plan.digest,
            closing: plan.value.closing,
            restated_job: (plan.value.job.get_specification().get_restatement())
                .map(|restatement| restatement.source.clone()),
            skip_flags: (plan.value.inputs.iter())
                .map(|input| input.as_ref()?.skip_flag.get_plain_flag())
                .collect(),
            summary: PlanSummary::from_plan(&plan.value, &self.roster),
            ended_at,
            failure: job.get_failure().cloned(),
            report_failures: (reports.iter())
                .map(|report| report.get_failure().cloned())
                .collect(),
            tombstone: encode_tombstone(job, plan.value.closing),
        };
        Some((entry, record))
    }

    /// Indexes the archived jobs that the registers had at start, and loads the end times of the others.
    pub(crate) fn restore_archive(
        &mut self,
        context: &mut Context,
        content: &mut Content,
        stored: &StoredState,
    ) {
        self.local_end_times = LocalEndTimes::new(stored);
        let entries = self.registers.iter_archive_entries();
        let entries = entries.filter_map(|(group, data)| Some((JobId::from_group(group)?, data)));
        for (id, data) in Vec::from_iter(entries.map(|(id, data)| (id, data.clone()))) {
            self.insert_archived_job(context, content, &id, data);
        }
    }

    /// Applies the encoded entry `data` of the job `id`, and releases its inputs.
    pub(super) fn insert_archived_job(
        &mut self,
        context: &mut Context,
        content: &mut Content,
        id: &JobId,
        data: Bytes,
    ) {
        let Some(entry) = self.archive.insert_job(id, data) else {
            self.archive.has_unknown_entry = true;
            return tracing::error!(job = %id, "an archive entry does not decode");
        };
        entry.keep_blobs(context.now, content);
        // The entry may come from a backup that lacks the record, and has replaced the registers that it derives from.
        let digest = entry.record.digest;
        if !content.is_held(digest)
            && let Some(record) = self.jobs.get(id).and_then(Job::build_record)
            && let Some(data) = find_encoding(&record, digest)
        {
            content.store_derived_blob(context, digest, data);
        }
        (self.history).insert_job(
            id,
            entry.summary.opened_at,
            entry.details.inputs_from.as_ref(),
        );
        (self.history).record_outcome(id, &entry.summary, entry.closing, entry.failure.is_some());
        self.history.remove_candidate(id);
        self.local_end_times.remove_job(context, id);
        let is_equal = |job: &Job| {
            job.get_plan().is_some_and(|plan| plan.digest == entry.plan)
                && job.get_failure().or(entry.failure.as_ref()).is_none()
        };
        match self.jobs.get_mut(id) {
            // Requests and transfers of the result continue.
            Some(job) if is_equal(job) => {
                job.release_inputs(context, content);
                (self.loads).add_job(context.now, id.clone(), entry.record.digest, true);
            }
            Some(_) => self.unload_job(id.clone()),
            None => self.needs.release_uploads(context, content, id),
        }
    }

    /// Removes a deleted job from the archive, and returns the plans of its results.
    pub(super) fn remove_archived_job(
        &mut self,
        context: &mut Context,
        content: &mut Content,
        id: &JobId,
    ) -> Option<Vec<PlanDigest>> {
        let entry = self.archive.remove_job(id)?;
        entry.release_blobs(context, content);
        self.history.remove_job(id, entry.summary.opened_at);
        Some(entry.list_results())
    }

    /// Returns false while the job `id` is archived and not in memory. It changes once it is loaded.
    pub(crate) fn load_job(
        &mut self,
        context: &mut Context,
        content: &mut Content,
        id: &JobId,
    ) -> Result<bool, Refusal> {
        let Some(ArchiveEntry {
            record, closing, ..
        }) = self.archive.get_entry(id)
        else {
            return Ok(true);
        };
        if closing.find_roster(&self.roster).is_none() {
            self.early_jobs.insert(id.clone());
            return Ok(false);
        }
        let id = id.with_report(None);
        if !self.loads.renew_job(context.now, &id) {
            (self.loads).add_job(context.now, id.clone(), record.digest, false);
            content.load_blob(context, record.digest, CLIENT_PRIORITY);
        }
        match self.loads.is_awaited(record.digest) {
            true if content.is_lost(record.digest) => Err(Refusal::LostRecord(id)),
            is_awaited => Ok(!is_awaited),
        }
    }

    /// Opens the job that waits for the record `data`.
    pub(super) fn open_archived_job(
        &mut self,
        context: &mut Context,
        content: &mut Content,
        (digest, data): (Digest, &Bytes),
    ) -> Option<()> {
        let id = self.loads.finish_load(digest)?;
        let job = Job::from_record(&self.roster, decode_versioned(data)?);
        self.insert_job(context, content, &id, job);
        self.changed_jobs.insert(id);
        Some(())
    }

    /// Returns the archived jobs that are loaded or loading, with the times of their last requests.
    pub(crate) fn iter_loaded_jobs(&self) -> impl Iterator<Item = (&JobId, Timestamp)> {
        self.loads.iter_jobs()
    }

    /// Records that this party has written a result file of the job or the set `id`.
    pub(crate) fn record_result_write(&mut self, now: Timestamp, id: &JobId) {
        if let Some(job) = self.jobs.get_mut(id) {
            job.result_written_at = Some(now);
        }
    }

    /// Records that the result of `plan` is settled, and so needs no keys.
    pub(crate) fn release_key_epoch(&mut self, plan: PlanDigest) {
        self.archive.release_key_epoch(plan);
    }

    /// Removes an archived job from memory.
    pub(crate) fn unload_job(&mut self, id: JobId) {
        self.superseded_jobs.insert(id);
    }
}
