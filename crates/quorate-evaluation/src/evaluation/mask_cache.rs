//! Keeps the masks of checkpoint variables between stages, which takes their derivation off the
//! critical path of the next stage's first round, and the masks of a preparation for its due job.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use quorate_circuit::machine::Buffer;
use quorate_math::Field;
use quorate_types::ids::PlanDigest;

use super::label::Label;

/// A preparation caches no more than this. The default memory budget would not admit its masks otherwise,
/// and they would more than double the memory of its stage.
const MAX_PREPARED_BYTES: usize = 40 << 20;

/// Everything that determines the shares of a mask, so that an entry is never stale.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct MaskKey {
    pub label: Label,
    pub field: Field,
    pub is_bits: bool,
    pub length: usize,
}

/// The masks that this party derived in a preparation. The due job takes each when it reads it, and
/// derives those that are missing.
pub struct PreparedMasks {
    /// The digest of the preparation.
    pub(super) preparation: PlanDigest,
    pub(super) cache: MaskCache,
}

impl PreparedMasks {
    /// Returns the size of the masks that have not been taken, in constant time. Every admission
    /// pass calls it for every prepared job.
    pub fn get_size_bytes(&self) -> usize {
        self.cache.0.lock().size_bytes
    }
}

/// Shares of masks, by label.
#[derive(Default)]
pub(super) struct MaskCache(Mutex<CacheState>);

#[derive(Default)]
struct CacheState {
    masks: BTreeMap<MaskKey, Buffer>,
    /// The total size of `masks`.
    size_bytes: usize,
}

impl MaskCache {
    pub(crate) fn insert_mask(&self, key: MaskKey, mask: Buffer) {
        let mut state = self.0.lock();
        state.size_bytes += mask.len();
        if let Some(previous) = state.masks.insert(key, mask) {
            state.size_bytes -= previous.len();
        }
    }

    /// Like [`Self::insert_mask`], but drops `mask` if the cache would exceed [`MAX_PREPARED_BYTES`].
    pub(crate) fn insert_prepared_mask(&self, key: MaskKey, mask: Buffer) {
        let size_bytes = self.0.lock().size_bytes + mask.len();
        if size_bytes <= MAX_PREPARED_BYTES {
            self.insert_mask(key, mask);
        }
    }

    pub(crate) fn take_mask(&self, key: MaskKey) -> Option<Buffer> {
        let mut state = self.0.lock();
        let mask = state.masks.remove(&key)?;
        state.size_bytes -= mask.len();
        Some(mask)
    }

    pub(crate) fn retain_labels(&self, labels: &BTreeSet<Label>) {
        let mut state = self.0.lock();
        state.masks.retain(|key, _| labels.contains(&key.label));
        state.size_bytes = state.masks.values().map(|mask| mask.len()).sum();
    }

    /// Moves all masks to a new cache, under the labels that they have in a due job.
    pub(crate) fn take_prepared_masks(&self) -> Self {
        let CacheState { masks, size_bytes } = std::mem::take(&mut *self.0.lock());
        let masks = masks.into_iter().map(|(key, mask)| {
            let label = key.label.to_prepared_label();
            (MaskKey { label, ..key }, mask)
        });
        Self(Mutex::new(CacheState {
            masks: masks.collect(),
            size_bytes,
        }))
    }
}

#[cfg(test)]
mod tests {
    use quorate_types::ids::{Attempt, Digest};

    use super::*;

    fn create_key(opening_index: u32) -> MaskKey {
        MaskKey {
            label: Label {
                attempt: Attempt(0),
                stage_index: 0,
                opening_index,
            },
            field: Field::Binary,
            is_bits: false,
            length: 1,
        }
    }

    fn take_prepared_masks(cache: &MaskCache) -> PreparedMasks {
        PreparedMasks {
            preparation: PlanDigest(Digest([0; 32])),
            cache: cache.take_prepared_masks(),
        }
    }

    #[test]
    fn a_preparation_caches_only_the_masks_that_fit_its_limit() {
        let cache = MaskCache::default();
        for (index, size_bytes) in [(0, MAX_PREPARED_BYTES - 10), (1, 11), (2, 10)] {
            cache.insert_prepared_mask(create_key(index), Buffer::new(size_bytes));
        }
        let are_cached = [0, 1, 2].map(|index| cache.take_mask(create_key(index)).is_some());
        assert_eq!(are_cached, [true, false, true]);
    }

    #[test]
    fn size_excludes_replaced_dropped_and_taken_masks() {
        let cache = MaskCache::default();
        for (index, size_bytes) in [(0, 1), (1, 20), (2, 300), (1, 4000)] {
            cache.insert_mask(create_key(index), Buffer::new(size_bytes));
        }
        cache.retain_labels(&[0, 1].map(|index| create_key(index).label).into());
        let masks = take_prepared_masks(&cache);
        assert_eq!(masks.get_size_bytes(), 4001);
        assert_eq!(take_prepared_masks(&cache).get_size_bytes(), 0);

        let mut key = create_key(1);
        key.label = key.label.to_prepared_label();
        for is_cached in [true, false] {
            assert_eq!(masks.cache.take_mask(key).is_some(), is_cached);
            assert_eq!(masks.get_size_bytes(), 1);
        }
    }
}
