//! Gives a bank more turns while its inputs are saved quickly.
//!
//! The turns of a bank without a party suit the hour at which all banks submit. Without this, a bank that submits
//! alone would save a few inputs at a time, and pay each wave's round trips.

use std::time::{Duration, SystemTime};

use quorate_types::ids::encode_value;
use serde::{Deserialize, Serialize};

use crate::host::disk_cache::DiskCache;

const FILE_NAME: &str = "extra";
/// A submission over the longest links takes less if no queue delays it.
const MAX_QUICK_DURATION: Duration = Duration::from_secs(4);
/// A quick submission adds this many turns, and a slower one removes one.
const INCREMENT: usize = 2;
/// An older count says nothing about the cluster's load.
const LIFETIME: Duration = Duration::from_secs(10);

/// What the processes of a host have learned. They may overwrite each other's updates.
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

/// Adjusts the count, up to `max_count`, after a submission that has taken `duration`.
pub(super) fn record_submission(cache: &DiskCache, duration: Duration, max_count: usize) {
    let count = match (read_extra_count(cache), duration < MAX_QUICK_DURATION) {
        (0, false) => return,
        (count, false) => count - 1,
        (count, true) => count.saturating_add(INCREMENT).min(max_count),
    };
    let updated_at = SystemTime::now();
    cache.write_file(FILE_NAME, &encode_value(&ExtraTurns { count, updated_at }));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quick_submissions_add_turns_until_a_slow_one_or_a_pause() -> std::io::Result<()> {
        let directory = tempfile::tempdir()?;
        let cache = DiskCache::new(directory.path().to_owned(), 2);
        let counts = [9, 1, 1, 1, 9].map(|seconds| {
            record_submission(&cache, Duration::from_secs(seconds), 5);
            read_extra_count(&cache)
        });
        assert_eq!(counts, [0, 2, 4, 5, 4]);
        let (count, updated_at) = (4, SystemTime::now() - LIFETIME);
        cache.write_file(FILE_NAME, &encode_value(&ExtraTurns { count, updated_at }));
        assert_eq!(read_extra_count(&cache), 0);
        Ok(())
    }
}
