//! Addresses of randomness within one plan.

use std::collections::BTreeMap;

use quorate_types::ids::{Attempt, Digest};
use serde::{Deserialize, Serialize};

/// Names the randomness of one opening. The key epoch and the plan are in the keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Label {
    /// The attempt that made the opening.
    pub attempt: Attempt,
    /// The zero-based index of its stage.
    pub stage_index: u32,
    /// The opening, which determines the layer. It is zero for the check, and one more than the round for a tag.
    pub opening_index: u32,
}

/// What a random sharing is used for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Purpose {
    OpeningMask = 0,
    OpeningZero = 1,
    CheckMask = 2,
    CheckZero = 3,
}

impl Label {
    /// Stands for the attempt in the labels of the variables that a plan takes from its preparation.
    pub(super) const PREPARATION_ATTEMPT: Attempt = Attempt(u32::MAX);
    /// The opening index of a published variable, which no stage reads with a mask.
    pub(super) const PUBLISHED_INDEX: u32 = u32::MAX - 1;
    /// The stage index has 30 bits in a stream number.
    pub(crate) const MAX_STAGE_COUNT: usize = 1 << 30;

    /// Returns the label of the prepared mask with `index`.
    /// A preparation has one stage, so no opening has these stage indices.
    pub(super) fn from_prepared_mask(index: u32, is_bits: bool) -> Self {
        Self {
            attempt: Self::PREPARATION_ATTEMPT,
            stage_index: Self::MAX_STAGE_COUNT as u32 - 1 - u32::from(is_bits),
            opening_index: index,
        }
    }

    /// Converts a label of a preparation to its label in the plans that read the preparation.
    pub(super) fn to_prepared_label(self) -> Self {
        Self {
            attempt: Self::PREPARATION_ATTEMPT,
            ..self
        }
    }

    /// Returns the number of the keystream under the keys of this label's attempt.
    pub(super) fn to_stream(self, purpose: Purpose) -> u64 {
        (purpose as u64) << 62 | u64::from(self.stage_index) << 32 | u64::from(self.opening_index)
    }
}

/// Identifies the computation that a stage's randomness hides.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct StageIdentity {
    /// The digest of the checkpoint that the stage starts from.
    pub checkpoint: Digest,
    /// A hash of the stage and of its masked inputs.
    pub fingerprint: u64,
}

/// Records the use of each stream, to detect a mask that covers two values.
#[derive(Default)]
pub(super) struct LabelRegistry(BTreeMap<u64, (Label, Purpose, StageIdentity)>);

impl LabelRegistry {
    /// Records a use, and returns whether it is the first one or a replay of it.
    ///
    /// A party whose checkpoint was corrupted runs the stage again from the certified checkpoint,
    /// so fingerprints are comparable only under equal checkpoints.
    pub(crate) fn register_use(
        &mut self,
        label: Label,
        purpose: Purpose,
        stage: StageIdentity,
    ) -> bool {
        let previous_use = self
            .0
            .insert(label.to_stream(purpose), (label, purpose, stage));
        previous_use.is_none_or(|(previous_label, previous_purpose, previous_stage)| {
            (previous_label, previous_purpose) == (label, purpose)
                && (previous_stage.checkpoint != stage.checkpoint || previous_stage == stage)
        })
    }
}
