//! When each job ended at this party. A failed job has no stored result that could tell a restarted party, and
//! a result has its time only once it is committed, which can follow its release.

use std::collections::BTreeMap;

use quorate_api::job_id::JobId;
use quorate_component::storage::{RecordKey, StoredState};
use quorate_types::ids::encode_value;
use quorate_types::time::Timestamp;

use crate::context::Context;

/// By whether the job has failed, the module and the format version. The job ID follows, and the value is the wall time.
const RECORD_PREFIXES: [[u8; 2]; 2] = [[b'd', b's'], [b'd', 1]];

/// Whether a job has failed, and its ID.
type EndKey = (bool, JobId);

fn encode_key((has_failed, id): &EndKey) -> RecordKey {
    [
        &RECORD_PREFIXES[usize::from(*has_failed)][..],
        id.to_string().as_bytes(),
    ]
    .concat()
}

/// The wall times of the ended jobs that are neither archived nor deleted.
#[derive(Default)]
pub(super) struct LocalEndTimes {
    times: BTreeMap<EndKey, Timestamp>,
    /// The monotonic times of the ends that may have no record yet.
    new_jobs: BTreeMap<EndKey, Timestamp>,
}

impl LocalEndTimes {
    pub(super) fn new(stored: &StoredState) -> Self {
        let mut times = BTreeMap::new();
        for (has_failed, prefix) in [false, true].into_iter().zip(RECORD_PREFIXES) {
            let records = (stored.records.range(prefix.to_vec()..))
                .map_while(|(key, value)| Some((key.strip_prefix(&prefix)?, value)));
            times.extend(records.filter_map(|(id, value)| {
                let id: JobId = str::from_utf8(id).ok()?.to_owned().try_into().ok()?;
                Some((
                    (has_failed, id),
                    postcard::from_bytes::<Timestamp>(value).ok()?,
                ))
            }));
        }
        let new_jobs = BTreeMap::new();
        Self { times, new_jobs }
    }

    pub(super) fn get_time(&self, id: &JobId, has_failed: bool) -> Option<Timestamp> {
        self.times.get(&(has_failed, id.clone())).copied()
    }

    pub(super) fn add_job(&mut self, id: JobId, has_failed: bool, now: Timestamp) {
        self.new_jobs.entry((has_failed, id)).or_insert(now);
    }

    /// Stores the wall times of the added jobs that have none, once the clock is confirmed.
    pub(super) fn store_times(&mut self, context: &mut Context) {
        if context.wall_clock.is_unconfirmed {
            return;
        }
        for (key, ended_at) in std::mem::take(&mut self.new_jobs) {
            let time = context.wall_clock.offset.to_wall_time(ended_at);
            self.times.entry(key).or_insert_with_key(|key| {
                let record = (encode_key(key), Some(encode_value(&time).into()));
                context.outbox.write_records(vec![record]);
                time
            });
        }
    }

    /// Deletes the times of the failures, or else of the successes, of the job `id` and of its reports.
    pub(super) fn remove_times(&mut self, context: &mut Context, id: &JobId, has_failed: bool) {
        let keys = (has_failed, id.clone())..=(has_failed, id.with_report(Some(u8::MAX)));
        self.new_jobs.retain(|key, _| !keys.contains(key));
        for (key, _) in self.times.extract_if(keys, |_, _| true) {
            context.outbox.write_records(vec![(encode_key(&key), None)]);
        }
    }

    /// Deletes all times of the job `id` and of its reports.
    pub(super) fn remove_job(&mut self, context: &mut Context, id: &JobId) {
        for has_failed in [true, false] {
            self.remove_times(context, id, has_failed);
        }
    }
}
