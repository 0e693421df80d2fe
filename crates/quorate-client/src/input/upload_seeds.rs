//! The seeds of uploads that 2t+1 parties have not stored yet.
//!
//! With the same seed, a repeated submission builds the same bundle. It therefore resumes the upload,
//! and counts once toward the upload limit. Masks also depend on the bank's key, the job and the
//! amounts, so a seed reveals no mask, and other amounts get other masks.
//!
//! Equal bundles show the parties that the amounts are equal, so a seed ends with its upload. If the client
//! does not see that end, [`bind_seed`] keeps the seed from serving a second saved input.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use quorate_api::limits::MAX_ACTIVE_JOB_COUNT;
use quorate_types::ids::{BankId, JobDigest, encode_value};
use zeroize::Zeroizing;

use crate::host::disk_cache::DiskCache;

pub(crate) type Seed = Zeroizing<[u8; 32]>;

/// One seed per job and bank, in memory and optionally on disk. Clones share them.
#[derive(Clone, Default)]
pub(crate) struct UploadSeeds {
    seeds: Arc<Mutex<BTreeMap<String, Seed>>>,
    disk: Option<DiskCache>,
    /// Takes the place of `disk`. See [`Self::derive_seed`].
    secret: Option<Seed>,
    /// The slot position of the last derived seed.
    derived_positions: Arc<Mutex<BTreeMap<String, u32>>>,
}

impl UploadSeeds {
    pub(crate) fn from_secret(secret: Seed) -> Self {
        Self {
            secret: Some(secret),
            ..Self::default()
        }
    }

    pub(crate) fn has_secret(&self) -> bool {
        self.secret.is_some()
    }

    /// Returns whether the seed of an earlier upload is cached.
    pub(crate) fn has_seed(&self, job: JobDigest, bank: BankId) -> bool {
        let name = format_name(job, bank);
        self.seeds.lock().contains_key(&name)
            || (self.disk.as_ref()).is_some_and(|disk| disk.read_file(&name).is_some())
    }

    /// Returns the seed that every process with this secret uses for its first upload at `position` of the
    /// slot, or `None` for a later one. `position` must be that of a quorum: an earlier one would
    /// repeat the bundle of a saved input.
    pub(crate) fn derive_seed(&self, job: JobDigest, bank: BankId, position: u32) -> Option<Seed> {
        let secret = self.secret.as_ref()?;
        let (name, mut positions) = (format_name(job, bank), self.derived_positions.lock());
        if positions.get(&name).is_some_and(|&last| position <= last) {
            return None;
        }
        let context = format!("{name} {position}");
        if positions.len() >= MAX_ACTIVE_JOB_COUNT {
            positions.pop_first();
        }
        positions.insert(name, position);
        let seed = blake3::keyed_hash(secret, context.as_bytes());
        Some(Zeroizing::new(seed.into()))
    }

    pub(crate) fn set_cache_directory(&mut self, directory: &Path) {
        self.disk = Some(DiskCache::new(
            directory.join("uploads"),
            MAX_ACTIVE_JOB_COUNT,
        ));
    }

    /// Returns the seed of the unfinished upload, or else keeps and returns `new_seed`.
    pub(crate) fn get_or_insert(&self, job: JobDigest, bank: BankId, new_seed: Seed) -> Seed {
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

    pub(crate) fn remove_seed(&self, job: JobDigest, bank: BankId) {
        let name = format_name(job, bank);
        self.seeds.lock().remove(&name);
        if let Some(disk) = &self.disk {
            disk.remove_file(&name);
        }
    }
}

/// Returns the seed of an upload at `position` of the slot, for a timely input or for one that is late for
/// `missed_occurrence`. Every saved input raises the position.
pub(crate) fn bind_seed(seed: Seed, position: u32, missed_occurrence: Option<u32>) -> Seed {
    match (position, missed_occurrence) {
        (0, None) => seed,
        context => Zeroizing::new(blake3::keyed_hash(&seed, &encode_value(&context)).into()),
    }
}

/// The name includes the release. Another one may encode the same amounts as other values, or seal the same
/// random bytes to other parties.
fn format_name(job: JobDigest, bank: BankId) -> String {
    let release = env!("CARGO_PKG_VERSION").replace('.', "_");
    format!("{job}-{}-{release}", bank.0)
}

#[cfg(test)]
mod tests {
    use quorate_types::ids::Digest;

    use super::*;

    #[test]
    fn a_derived_seed_depends_on_the_secret_the_job_the_bank_and_the_position() {
        let derive_seed = |[secret, job, bank, position]: [u8; 4]| {
            let (seeds, job) = (
                UploadSeeds::from_secret([secret; 32].into()),
                Digest([job; 32]),
            );
            (seeds.derive_seed(JobDigest(job), BankId(bank.into()), position.into())).unwrap()
        };
        assert_eq!(derive_seed([0; 4]), derive_seed([0; 4]));
        for other in [[1, 0, 0, 0], [0, 1, 0, 0], [0, 0, 1, 0], [0, 0, 0, 1]] {
            assert_ne!(derive_seed([0; 4]), derive_seed(other));
        }
    }

    /// The party keys of a bundle would be the first seeds of the bundle that release 0.3.0 has sent.
    #[test]
    fn a_cached_seed_is_read_only_by_the_release_that_wrote_it() {
        let (directory, job) = (tempfile::tempdir().unwrap(), JobDigest::default());
        DiskCache::new(directory.path().join("uploads"), 1)
            .write_file(&format!("{job}-0"), &[1; 32]);
        for byte in [2, 3] {
            let mut seeds = UploadSeeds::default();
            seeds.set_cache_directory(directory.path());
            let seed = seeds.get_or_insert(job, BankId(0), [byte; 32].into());
            assert_eq!(*seed, [2; 32]);
        }
    }

    #[test]
    fn a_process_derives_one_seed_per_position() {
        let seeds = UploadSeeds::from_secret([0; 32].into());
        let is_derived = [1, 1, 0, 2].map(|position| {
            (seeds.derive_seed(JobDigest::default(), BankId(0), position)).is_some()
        });
        assert_eq!(is_derived, [true, false, false, true]);
    }
}
