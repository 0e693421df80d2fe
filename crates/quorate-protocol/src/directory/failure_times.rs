//! When each job ended at this party. A failed job has no stored result that could tell a restarted party, and
//! a result has its time only once it is committed, which can follow its release.

use std::collections::BTreeMap;

use quorate_api::job_id::JobId;
use quorate_component::storage::{RecordKey, StoredState};
use quorate_types::ids::encode_value;
use quorate_types::time::Timestamp;

use super::Directory;
use crate::context::Context;

/// The module and the format version. The job ID follows, and the value is the wall time.
pub(super) const FAILURE_PREFIX: [u8; 2] = [b'd', 1];
/// The same for the jobs that have stored their results.
pub(super) const SUCCESS_PREFIX: [u8; 2] = [b'd', b's'];

fn encode_key(prefix: [u8; 2], id: &JobId) -> RecordKey {
    [&prefix[..], id.to_string().as_bytes()].concat()
}

/// The wall times of the failed, or of the successful, jobs that are neither archived nor deleted.
pub(super) struct LocalEndTimes {
    prefix: [u8; 2],
    times: BTreeMap<JobId, Timestamp>,
    /// The monotonic times of the ends that may have no record yet.
    new_jobs: BTreeMap<JobId, Timestamp>,
}

impl Directory {
    /// Returns whether this party has recorded that it had every result of the job `id`, also before it started.
    pub(crate) fn has_local_success(&self, id: &JobId) -> bool {
        self.success_times.get_time(id).is_some()
    }

    /// Returns whether this party has recorded a failure of the job `id`, also before it started.
    pub(crate) fn has_recorded_failure(&self, id: &JobId) -> bool {
        self.failure_times.get_time(id).is_some()
    }
}

impl LocalEndTimes {
    pub(super) fn new(stored: &StoredState, prefix: [u8; 2]) -> Self {
        let records = (stored.records.range(prefix.to_vec()..))
            .map_while(|(key, value)| Some((key.strip_prefix(&prefix)?, value)));
        let times = records.filter_map(|(id, value)| {
            let id = str::from_utf8(id).ok()?.to_owned().try_into().ok()?;
            Some((id, postcard::from_bytes(value).ok()?))
        });
        Self {
            prefix,
            times: times.collect(),
            new_jobs: BTreeMap::new(),
        }
    }

    pub(super) fn get_time(&self, id: &JobId) -> Option<Timestamp> {
        self.times.get(id).copied()
    }

    pub(super) fn add_job(&mut self, id: JobId, now: Timestamp) {
        self.new_jobs.entry(id).or_insert(now);
    }

    /// Stores the wall times of the added jobs that have none, once the clock is confirmed.
    pub(super) fn store_times(&mut self, context: &mut Context) {
        if context.wall_clock.is_unconfirmed {
            return;
        }
        for (id, failed_at) in std::mem::take(&mut self.new_jobs) {
            let time = context.wall_clock.offset.to_wall_time(failed_at);
            self.times.entry(id).or_insert_with_key(|id| {
                let record = (
                    encode_key(self.prefix, id),
                    Some(encode_value(&time).into()),
                );
                context.outbox.write_records(vec![record]);
                time
            });
        }
    }

    /// Deletes the times of the job `id` and of its reports.
    pub(super) fn remove_job(&mut self, context: &mut Context, id: &JobId) {
        let ids = id.clone()..=id.with_report(Some(u8::MAX));
        self.new_jobs.retain(|id, _| !ids.contains(id));
        for (id, _) in self.times.extract_if(ids, |_, _| true) {
            context
                .outbox
                .write_records(vec![(encode_key(self.prefix, &id), None)]);
        }
    }
}
