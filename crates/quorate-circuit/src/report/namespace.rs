//! Disjoint ranges of checkpoint variables and prepared masks.

use crate::Builder;
use crate::stage::{NodeId, VariableId};

const CHILD_BIT_COUNT: u32 = 3;

/// A range of numbers. Each names one variable and one prepared mask.
#[derive(Clone, Copy, Debug)]
pub struct Namespace {
    start: u32,
    bit_count: u32,
}

impl Namespace {
    /// The comparisons of the sample's draws.
    pub const SAMPLE_PAIRS: Self = Self::from_root(1);
    /// The selection among the survivors.
    pub const SURVIVORS: Self = Self::from_root(2);
    /// The conversion, the sample and the filter.
    pub const FILTER: Self = Self::from_root(3);

    /// Root 0 holds the variables of `variables.rs`.
    const fn from_root(index: u32) -> Self {
        Self {
            start: index << 20,
            bit_count: 20,
        }
    }

    /// Returns one of eight disjoint parts. A namespace that is divided names nothing itself.
    pub(super) const fn get_child(self, index: usize) -> Self {
        assert!(index < 1 << CHILD_BIT_COUNT);
        let bit_count = self.bit_count - CHILD_BIT_COUNT;
        Self {
            start: self.start + ((index as u32) << bit_count),
            bit_count,
        }
    }

    pub(super) const fn get_variable(self, index: usize) -> VariableId {
        assert!(index < 1 << self.bit_count);
        VariableId(self.start + index as u32)
    }

    /// Returns the first `length` bits of the prepared mask with `index`.
    pub(super) fn read_mask_bits(
        self,
        builder: &mut Builder,
        index: usize,
        length: usize,
    ) -> NodeId {
        builder.read_prepared_mask(self.get_variable(index).0, length, true)
    }

    /// Like [`Self::read_mask_bits`], for an independent mask of bytes.
    pub(super) fn read_mask_bytes(
        self,
        builder: &mut Builder,
        index: usize,
        length: usize,
    ) -> NodeId {
        builder.read_prepared_mask(self.get_variable(index).0, length, false)
    }
}
