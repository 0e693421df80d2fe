//! Reduces a long list to few candidates, chunk by chunk. `docs/design/chunked-filter.md` describes the algorithm.
//!
//! Each chunk has its own mask, sample and pivot, and keeps at least its own top rows. `prepared` has the usual
//! stages for PRSS, and `unprepared` the others.

mod prepared;
mod shape;
mod unprepared;

pub(crate) use self::shape::ChunkShape;
use super::Dimensions;
use crate::gadgets::count_bits;
use crate::report::bundle::BundleLayout;
use crate::report::contributors;
use crate::report::holders::ClearedBits;
use crate::report::layout::Layout;
use crate::stage::PRIME_BIT_COUNT;
use crate::{Builder, Phase, ProgramContext, ProgramError};

/// The compaction of a prepared chunk is quadratic in its survivors. Above this k, so few chunks fit a stage that
/// the unprepared pipeline takes fewer rounds.
const MAX_PREPARED_TOP_COUNT: usize = 2048;

/// Returns whether the chunks and the selection of `top_count` rows have prepared gadgets.
pub(crate) fn are_prepared(top_count: usize, is_dealt: bool) -> bool {
    !is_dealt && top_count <= MAX_PREPARED_TOP_COUNT
}

/// Returns the number of dealers that the chunks need.
pub(crate) fn count_dealers(top_count: usize, threshold: usize, is_dealt: bool) -> usize {
    match are_prepared(top_count, is_dealt) {
        true => contributors::count_dealers(threshold, is_dealt),
        false => unprepared::get_extraction(threshold, is_dealt).get_dealer_count(),
    }
}

impl ChunkShape {
    /// Returns the contents of a dealer's bundle.
    pub fn get_bundle_layout(&self, threshold: usize) -> Result<BundleLayout, ProgramError> {
        match self.is_prepared {
            true => self.get_prepared_bundle_layout(),
            false => Ok(self.get_unprepared_bundle_layout(threshold)),
        }
    }

    /// Returns the dimensions of the selection among the candidates, which follows the chunks' stages of `phase`.
    pub fn get_dimensions(&self, phase: Phase) -> Dimensions {
        Dimensions {
            shape: self.selection,
            total_bit_count: self.count_key_bits(),
            cleared_bits: ClearedBits::default(),
            first_stage_index: match self.is_prepared {
                true => self.count_prepared_stages(phase),
                false => self.count_unprepared_stages(),
            },
            has_integer_result: false,
            has_stored_keys: true,
            has_wide_keys: false,
        }
    }

    fn count_rows(&self, chunk: usize) -> usize {
        self.get_rows(chunk..chunk + 1).len()
    }

    fn count_key_bits(&self) -> usize {
        count_bits(self.row_count as u128) + PRIME_BIT_COUNT
    }

    /// Fails unless the survivors of a chunk include its top rows and fit its capacity.
    fn validate_survivor_count(&self, survivor_count: usize) -> Result<(), ProgramError> {
        match (self.selection.top_count..=self.capacity).contains(&survivor_count) {
            true => Ok(()),
            false => Err(ProgramError::UnusableSample { survivor_count }),
        }
    }
}

/// The stages of one plan from its inputs to the candidates.
///
/// If a stage is built without the outputs of some earlier ones, it serves only as a forecast.
pub(super) struct ChunkPipeline<'a> {
    pub shape: ChunkShape,
    pub layout: &'a Layout,
    pub context: &'a ProgramContext,
}

/// Makes the variables and the masks that `builder` names from now on those of `chunk`.
fn select_chunk(builder: &mut Builder, chunk: usize) {
    builder.set_scope(1 + chunk);
}
