//! The archived jobs that are in memory, or on their way there.

use std::collections::BTreeMap;

use quorate_api::job_id::JobId;
use quorate_types::ids::Digest;
use quorate_types::time::Timestamp;

#[derive(Default)]
pub(crate) struct ArchiveLoads {
    /// The jobs that wait for their record, by its digest.
    awaited_records: BTreeMap<Digest, JobId>,
    /// The digest of each job's record, and when the job was last requested.
    jobs: BTreeMap<JobId, (Digest, Timestamp)>,
}

impl ArchiveLoads {
    /// Records a request for the job `id`, and returns whether its load has started before.
    pub(crate) fn renew_job(&mut self, now: Timestamp, id: &JobId) -> bool {
        let used_at = self.jobs.get_mut(id).map(|(_, used_at)| used_at);
        used_at.map(|used_at| *used_at = now).is_some()
    }

    pub(crate) fn add_job(&mut self, now: Timestamp, id: JobId, record: Digest, is_loaded: bool) {
        if !is_loaded {
            self.awaited_records.insert(record, id.clone());
        }
        self.jobs.insert(id, (record, now));
    }

    pub(crate) fn is_awaited(&self, record: Digest) -> bool {
        self.awaited_records.contains_key(&record)
    }

    /// Returns the job that has waited for `record`.
    pub(crate) fn finish_load(&mut self, record: Digest) -> Option<JobId> {
        self.awaited_records.remove(&record)
    }

    pub(crate) fn remove_job(&mut self, id: &JobId) {
        if let Some((record, _)) = self.jobs.remove(id) {
            self.awaited_records.remove(&record);
        }
    }

    /// Returns each job with the time of its last request.
    pub(crate) fn iter_jobs(&self) -> impl Iterator<Item = (&JobId, Timestamp)> {
        self.jobs.iter().map(|(id, &(_, used_at))| (id, used_at))
    }

    pub(crate) fn iter_awaited_records(&self) -> impl Iterator<Item = (&Digest, &JobId)> {
        self.awaited_records.iter()
    }
}
