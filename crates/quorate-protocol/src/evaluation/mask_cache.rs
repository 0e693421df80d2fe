//! Keeps the masks of checkpoint variables between stages, which takes their derivation off the
//! critical path of the next stage's first round.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Mutex, MutexGuard, PoisonError};

use quorate_circuit::machine::Buffer;
use quorate_math::Field;

use super::label::Label;

/// Everything that determines the shares of a mask, so that an entry is never stale.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct MaskKey {
    pub label: Label,
    pub field: Field,
    pub is_bits: bool,
    pub length: usize,
}

/// Holds at most the masks of the variables that the latest stage reads or outputs.
#[derive(Default)]
pub(super) struct MaskCache(Mutex<BTreeMap<MaskKey, Buffer>>);

impl MaskCache {
    pub fn insert_mask(&self, key: MaskKey, mask: Buffer) {
        self.lock_entries().insert(key, mask);
    }

    pub fn take_mask(&self, key: MaskKey) -> Option<Buffer> {
        self.lock_entries().remove(&key)
    }

    pub fn retain_labels(&self, labels: &BTreeSet<Label>) {
        self.lock_entries()
            .retain(|key, _| labels.contains(&key.label));
    }

    fn lock_entries(&self) -> MutexGuard<'_, BTreeMap<MaskKey, Buffer>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
