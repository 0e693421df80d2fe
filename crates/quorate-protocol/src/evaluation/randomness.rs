//! The source of the random sharings of one attempt of one job.

use std::borrow::Cow;
use std::sync::{Mutex, PoisonError};

use quorate_math::{Field, PrssKeys};

use super::label::{Label, LabelRegistry, Purpose, StageIdentity};
use super::mask_cache::MaskCache;
use crate::ids::{Digest, encode_value};

/// One party's shares of all randomness of one attempt, addressed by label.
///
/// The evaluator gets randomness only through this type, so another source replaces only this.
pub struct JobRandomness {
    plan: Digest,
    attempt: u32,
    plan_keys: PrssKeys,
    attempt_keys: PrssKeys,
    pub(super) mask_cache: MaskCache,
    /// Filled in debug builds only.
    registry: Mutex<LabelRegistry>,
}

impl JobRandomness {
    /// Derives the randomness of `attempt` of `plan` from the `keys` of the plan's key epoch.
    pub fn new(keys: &PrssKeys, plan: Digest, attempt: u32) -> Self {
        let plan_keys = keys.derive(&encode_value(&("quorate job randomness v1", plan)));
        Self {
            plan,
            attempt,
            attempt_keys: derive_attempt_keys(&plan_keys, attempt),
            plan_keys,
            mask_cache: MaskCache::default(),
            registry: Mutex::default(),
        }
    }

    pub(super) fn get_label(&self, stage_index: u32, opening_index: u32) -> Label {
        Label {
            attempt: self.attempt,
            stage_index,
            opening_index,
        }
    }

    /// Returns the public seed of the check weights of a stage.
    pub(super) fn get_check_seed(&self, stage_index: u32) -> Vec<u8> {
        encode_value(&(self.plan, self.attempt, stage_index))
    }

    /// Overwrites `output` with degree-t shares of uniform elements, or of uniform bits if `is_bits`.
    pub(super) fn write_mask(
        &self,
        label: Label,
        purpose: Purpose,
        field: Field,
        is_bits: bool,
        output: &mut [u8],
    ) {
        let (keys, stream) = (self.get_keys(label), label.to_stream(purpose));
        match is_bits {
            true => keys.fill_random_bits(stream, 0, output),
            false => keys.fill_random_elements(field, stream, 0, output),
        }
    }

    /// Adds shares of uniform degree-2t sharings of zero.
    pub(super) fn add_zero_sharing(
        &self,
        label: Label,
        purpose: Purpose,
        field: Field,
        output: &mut [u8],
    ) {
        self.get_keys(label)
            .add_zero_shares(field, label.to_stream(purpose), 0, output);
    }

    /// Panics if a label of the stage has been used for another computation.
    pub(super) fn register_stage(
        &self,
        stage_index: u32,
        opening_count: usize,
        stage: StageIdentity,
    ) {
        let opening_uses = (0..opening_count as u32)
            .flat_map(|index| [(index, Purpose::OpeningMask), (index, Purpose::OpeningZero)]);
        let mut registry = self.registry.lock().unwrap_or_else(PoisonError::into_inner);
        for (index, purpose) in
            opening_uses.chain([(0, Purpose::CheckMask), (0, Purpose::CheckZero)])
        {
            let label = self.get_label(stage_index, index);
            let is_unique = registry.register_use(label, purpose, stage);
            assert!(
                is_unique,
                "{label:?} ({purpose:?}) is used for two purposes"
            );
        }
    }

    /// A checkpoint may hold variables that an earlier attempt masked.
    fn get_keys(&self, label: Label) -> Cow<'_, PrssKeys> {
        match label.attempt == self.attempt {
            true => Cow::Borrowed(&self.attempt_keys),
            false => Cow::Owned(derive_attempt_keys(&self.plan_keys, label.attempt)),
        }
    }
}

fn derive_attempt_keys(plan_keys: &PrssKeys, attempt: u32) -> PrssKeys {
    plan_keys.derive(&attempt.to_le_bytes())
}
