//! Gives a bank more turns while few other banks submit.
//!
//! The turns of a bank without a party suit the hour at which all banks submit. Without this, a bank that submits
//! alone would save a few inputs at a time, and pay each wave's round trips.

use std::time::{Duration, SystemTime};

use quorate_types::ids::encode_value;
use serde::{Deserialize, Serialize};

use crate::host::disk_cache::DiskCache;

const FILE_NAME: &str = "extra";
/// An older count says nothing about the cluster's load.
const LIFETIME: Duration = Duration::from_secs(10);

/// What the processes of a host have last learned from a gateway.
#[derive(Serialize, Deserialize)]
struct ExtraTurns {
    count: usize,
    updated_at: SystemTime,
}

pub(super) fn read_extra_count(cache: &DiskCache) -> usize {
    (cache.read_file(FILE_NAME))
        .and_then(|data| postcard::from_bytes::<ExtraTurns>(&data).ok())
        .filter(|turns| turns.updated_at.elapsed().is_ok_and(|age| age < LIFETIME))
        .map_or(0, |turns| turns.count)
}

pub(super) fn write_extra_count(cache: &DiskCache, count: usize) {
    if read_extra_count(cache) != count {
        let updated_at = SystemTime::now();
        cache.write_file(FILE_NAME, &encode_value(&ExtraTurns { count, updated_at }));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_last_count_holds_for_its_lifetime() -> std::io::Result<()> {
        let directory = tempfile::tempdir()?;
        let cache = DiskCache::new(directory.path().to_owned(), 2);
        for count in [0, 60, 0, 4] {
            write_extra_count(&cache, count);
            assert_eq!(read_extra_count(&cache), count);
        }
        let (count, updated_at) = (4, SystemTime::now() - LIFETIME);
        cache.write_file(FILE_NAME, &encode_value(&ExtraTurns { count, updated_at }));
        assert_eq!(read_extra_count(&cache), 0);
        Ok(())
    }
}
