//! The ended jobs that have neither registers nor inputs any more. `docs/design/retention.md` describes them.

mod entry;
mod loads;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use bytes::Bytes;
use quorate_api::job_id::JobId;
use quorate_api::plan::Closing;
use quorate_types::ids::PlanDigest;
use quorate_types::time::Timestamp;

pub(crate) use self::entry::{ArchiveEntry, EntryDetails, JobRecord, PlanSummary};
pub(super) use self::entry::{decode_versioned, encode_versioned, find_encoding};
pub(super) use self::loads::ArchiveLoads;

/// The index of the archived jobs.
#[derive(Default)]
pub(crate) struct Archive {
    /// The encoded entries, which share their memory with the registers, and their end times.
    entries: BTreeMap<JobId, (Bytes, Timestamp)>,
    /// By the prefix of a plan digest.
    jobs_by_result: BTreeMap<u64, JobId>,
    /// By the same prefix, the key epoch of each result that may exist only as a masked snapshot.
    unsettled_results: BTreeMap<u64, u64>,
    /// The number of those results in each key epoch.
    result_counts_by_epoch: BTreeMap<u64, usize>,
    /// Whether an entry was left out, because it does not decode.
    pub(super) has_unknown_entry: bool,
}

impl Archive {
    /// Adds the job `id`, and returns its entry if `data` decodes.
    pub(super) fn insert_job(&mut self, id: &JobId, data: Bytes) -> Option<ArchiveEntry> {
        let entry = ArchiveEntry::decode_bytes(&data)?;
        self.entries.insert(id.clone(), (data, entry.ended_at));
        for plan in entry.list_results() {
            self.jobs_by_result.insert(plan.0.to_prefix(), id.clone());
            if let Closing::Run { key_epoch, .. } = entry.closing
                && (self.unsettled_results.insert(plan.0.to_prefix(), key_epoch)).is_none()
            {
                *self.result_counts_by_epoch.entry(key_epoch).or_default() += 1;
            }
        }
        Some(entry)
    }

    pub(super) fn remove_job(&mut self, id: &JobId) -> Option<ArchiveEntry> {
        let entry = ArchiveEntry::decode_bytes(&self.entries.remove(id)?.0)?;
        for plan in entry.list_results() {
            self.jobs_by_result.remove(&plan.0.to_prefix());
            self.release_key_epoch(plan);
        }
        Some(entry)
    }

    pub(super) fn release_key_epoch(&mut self, plan: PlanDigest) {
        if let Some(epoch) = self.unsettled_results.remove(&plan.0.to_prefix())
            && let Some(count @ 2..) = self.result_counts_by_epoch.remove(&epoch)
        {
            self.result_counts_by_epoch.insert(epoch, count - 1);
        }
    }

    /// Returns whether the job `id`, or the set of the report `id`, is archived.
    pub(crate) fn contains_job(&self, id: &JobId) -> bool {
        self.entries.contains_key(&id.with_report(None))
    }

    /// Returns the entry of the job `id`, or of the set of the report `id`.
    pub(crate) fn get_entry(&self, id: &JobId) -> Option<ArchiveEntry> {
        ArchiveEntry::decode_bytes(&self.entries.get(&id.with_report(None))?.0)
    }

    /// Returns [`ArchiveEntry::ended_at`] without decoding the entry.
    pub(crate) fn get_end_time(&self, id: &JobId) -> Option<Timestamp> {
        Some(self.entries.get(&id.with_report(None))?.1)
    }

    /// Returns the job or the set that has a result of `plan`.
    pub(crate) fn find_result_owner(&self, plan: PlanDigest) -> Option<&JobId> {
        self.jobs_by_result.get(&plan.0.to_prefix())
    }

    pub(crate) fn get_job_count(&self) -> usize {
        self.entries.len()
    }

    pub(crate) fn iter_jobs(&self) -> impl Iterator<Item = &JobId> {
        self.entries.keys()
    }

    pub(super) fn iter_range(
        &self,
        range: RangeInclusive<JobId>,
    ) -> impl DoubleEndedIterator<Item = &JobId> {
        self.entries.range(range).map(|(id, _)| id)
    }

    /// Returns the key epochs of the results that are not settled at this party.
    pub(super) fn iter_key_epochs(&self) -> impl Iterator<Item = u64> {
        self.result_counts_by_epoch.keys().copied()
    }
}

#[cfg(test)]
mod tests {
    use super::entry::tests::build_entry;
    use super::*;

    #[test]
    fn a_key_epoch_is_in_use_until_its_last_result_is_settled_or_removed() {
        let mut archive = Archive::default();
        let jobs = [1, 2].map(|byte: u8| {
            let id: JobId = byte.to_string().parse().unwrap();
            let data = encode_versioned(&build_entry(byte, Vec::new()));
            (archive.insert_job(&id, data).unwrap().plan, id)
        });
        for _ in 0..2 {
            archive.release_key_epoch(jobs[0].0);
        }
        for (plan, id) in jobs {
            assert_eq!(Vec::from_iter(archive.iter_key_epochs()), [7]);
            assert_eq!(archive.find_result_owner(plan), Some(&id));
            assert!(archive.contains_job(&id.with_report(Some(0))));
            archive.remove_job(&id);
            assert_eq!(archive.find_result_owner(plan), None);
        }
        assert_eq!(archive.iter_key_epochs().count(), 0);
    }
}
