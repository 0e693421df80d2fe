//! Keeps the masks of checkpoint variables between stages, which takes their derivation off the
//! critical path of the next stage's first round, and the masks of a preparation for its due job.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use quorate_circuit::machine::Buffer;
use quorate_math::Field;
use quorate_types::ids::PlanDigest;

use super::label::Label;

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
    /// Returns the size of the masks that have not been taken.
    pub fn get_size_bytes(&self) -> usize {
        self.cache.0.lock().values().map(|mask| mask.len()).sum()
    }
}

/// Shares of masks, by label.
#[derive(Default)]
pub(super) struct MaskCache(Mutex<BTreeMap<MaskKey, Buffer>>);

impl MaskCache {
    pub(crate) fn insert_mask(&self, key: MaskKey, mask: Buffer) {
        self.0.lock().insert(key, mask);
    }

    pub(crate) fn take_mask(&self, key: MaskKey) -> Option<Buffer> {
        self.0.lock().remove(&key)
    }

    pub(crate) fn retain_labels(&self, labels: &BTreeSet<Label>) {
        self.0.lock().retain(|key, _| labels.contains(&key.label));
    }

    /// Moves all masks to a new cache, under the labels that they have in a due job.
    pub(crate) fn take_prepared_masks(&self) -> Self {
        let entries = std::mem::take(&mut *self.0.lock()).into_iter();
        let entries = entries.map(|(key, mask)| {
            let label = key.label.to_prepared_label();
            (MaskKey { label, ..key }, mask)
        });
        Self(Mutex::new(entries.collect()))
    }
}
