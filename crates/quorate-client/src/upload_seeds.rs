//! The seeds of uploads that 2t+1 parties have not stored yet.
//!
//! With the same seed, a repeated submission builds the same bundle. It therefore resumes the upload,
//! and counts once toward the upload limit. Masks also depend on the bank's key, the job and the
//! amounts, so a seed reveals no mask, and other amounts get other masks.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use quorate_api::limits::MAX_ACTIVE_JOB_COUNT;
use quorate_types::ids::{JobDigest, PartyId};
use zeroize::Zeroizing;

use crate::disk_cache::DiskCache;

pub(crate) type Seed = Zeroizing<[u8; 32]>;

/// One seed per job and bank, in memory and optionally on disk. Clones share them.
#[derive(Clone, Default)]
pub(crate) struct UploadSeeds {
    seeds: Arc<Mutex<BTreeMap<String, Seed>>>,
    disk: Option<DiskCache>,
}

impl UploadSeeds {
    pub(crate) fn set_cache_directory(&mut self, directory: &Path) {
        self.disk = Some(DiskCache::new(
            directory.join("uploads"),
            MAX_ACTIVE_JOB_COUNT,
        ));
    }

    /// Returns the seed of the unfinished upload, or else keeps and returns `new_seed`.
    pub(crate) fn get_or_insert(&self, job: JobDigest, bank: PartyId, new_seed: Seed) -> Seed {
        let (name, mut seeds) = (format_name(job, bank), self.seeds.lock());
        let read_seed = || self.disk.as_ref()?.read_file(&name)?.try_into().ok();
        if let Some(seed) = seeds
            .get(&name)
            .cloned()
            .or_else(|| read_seed().map(Zeroizing::new))
        {
            return seed;
        }
        if let Some(disk) = &self.disk {
            disk.write_file(&name, &*new_seed);
        }
        if seeds.len() >= MAX_ACTIVE_JOB_COUNT {
            seeds.pop_first();
        }
        seeds.insert(name, new_seed.clone());
        new_seed
    }

    pub(crate) fn remove_seed(&self, job: JobDigest, bank: PartyId) {
        let name = format_name(job, bank);
        self.seeds.lock().remove(&name);
        if let Some(disk) = &self.disk {
            disk.remove_file(&name);
        }
    }
}

fn format_name(job: JobDigest, bank: PartyId) -> String {
    format!("{job}-{}", bank.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A known issue: each run of `quorate serve` has seeds without a cache directory.
    #[test]
    #[should_panic(expected = "the upload restarts")]
    fn a_restarted_server_keeps_the_seed_of_an_unfinished_upload() {
        let [first, second] = [1, 2].map(|byte| {
            UploadSeeds::default().get_or_insert(
                JobDigest::default(),
                PartyId(0),
                [byte; 32].into(),
            )
        });
        assert_eq!(first, second, "the upload restarts");
    }
}
