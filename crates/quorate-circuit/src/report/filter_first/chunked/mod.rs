//! Reduces a long list to few candidates, chunk by chunk. `docs/design/chunked-filter.md` describes the algorithm.
//!
//! Each chunk has its own mask, sample and pivot, and keeps at least its own top rows. `prepared` has the stages for
//! PRSS, and `dealt` those for dealt randomness.

mod dealt;
mod prepared;
mod shape;

pub(crate) use self::shape::ChunkShape;
use super::Dimensions;
use crate::gadgets::count_bits;
use crate::report::bundle::BundleLayout;
use crate::report::contributors;
use crate::report::holders::ClearedBits;
use crate::report::layout::Layout;
use crate::stage::PRIME_BIT_COUNT;
use crate::{Builder, Phase, ProgramContext, ProgramError};

/// Returns the number of dealers that the chunks need.
pub(crate) fn count_dealers(threshold: usize, is_dealt: bool) -> usize {
    match is_dealt {
        true => dealt::count_dealers(threshold),
        false => contributors::count_dealers(threshold, is_dealt),
    }
}

impl ChunkShape {
    /// Returns the contents of a dealer's bundle.
    pub fn get_bundle_layout(&self, threshold: usize) -> Result<BundleLayout, ProgramError> {
        match self.is_dealt {
            true => Ok(self.get_dealt_bundle_layout(threshold)),
            false => self.get_prepared_bundle_layout(),
        }
    }

    /// Returns the dimensions of the selection among the candidates, which follows the chunks' stages of `phase`.
    pub fn get_dimensions(&self, phase: Phase) -> Dimensions {
        Dimensions {
            shape: self.selection,
            total_bit_count: self.count_key_bits(),
            cleared_bits: ClearedBits::default(),
            first_stage_index: match self.is_dealt {
                true => self.count_dealt_stages(),
                false => self.count_prepared_stages(phase),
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
