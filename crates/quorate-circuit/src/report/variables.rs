//! The checkpoint variables of a report.

use crate::stage::VariableId;

/// Key bytes, before and during the shuffle.
pub(super) const KEY_BYTES: VariableId = VariableId(0);
/// Bits of the shuffled keys: the low ones, which a preparation may store, and the others.
pub(super) const KEY_BITS: [VariableId; 2] = [VariableId(1), VariableId(2)];
/// Bits of the sample's keys, divided like [`KEY_BITS`].
pub(super) const SAMPLE_BITS: [VariableId; 2] = [VariableId(3), VariableId(4)];
/// The one-hot indices of the sample.
pub(super) const SELECTORS: [VariableId; 2] = [VariableId(5), VariableId(6)];
/// The keys that the first selector of each draw leaves.
pub(super) const SAMPLE_CANDIDATES: VariableId = VariableId(7);
/// Prepared: the drawn rows of the mask of the totals.
pub(super) const SAMPLE_MASK: VariableId = VariableId(8);
/// Prepared: the results of all pairs of the sample for the low key bits.
pub(super) const SAMPLE_LOW_RESULTS: VariableId = VariableId(9);
/// Bit planes of the selected rows' totals in rounding units, or of their keys if above the limit.
pub(super) const OUTPUT_BITS: VariableId = VariableId(10);
/// One-hot digits of the rows of the previous partition stage.
pub(super) const DIGITS: VariableId = VariableId(11);
/// The public sum of the ring inputs, their offsets and the conversion mask, in the prime field.
pub(super) const MASKED_SUM: VariableId = VariableId(12);
/// The totals in the prime field, if they are released without a conversion.
pub(super) const RING_TOTALS: VariableId = VariableId(13);
/// Filter first: the planes `[bit][summand]` of the masks under which the top rows return to the prime field.
pub(super) const RESULT_MASK: VariableId = VariableId(14);

/// A numbered sequence of variables.
#[derive(Clone, Copy)]
pub(super) enum VariableArray {
    /// Prepared: the planes of the reduced conversion mask.
    ConversionMask = 1,
    /// Prepared: the product of each mask of the shuffle with the layer after it.
    MaskProducts,
    /// Prepared: the product of each dealer's last matrices with the next dealer's first.
    MergedMatrices,
    /// The public bit planes of the totals plus their prepared masks.
    MaskedTotals,
    /// Filter first: the bit planes of the totals.
    TotalBits,
    /// Filter first: the one-hot digits of the cells that the shuffle has drawn.
    CellDigits,
    /// Filter first: whether each digit of the sample's indices reaches each bound.
    SampleDigits,
    /// Filter first: the masks of the prefix sums.
    CounterMasks,
    /// Filter first: the one-hot ordinals of the survivors within their groups.
    Ordinals,
}

impl VariableArray {
    pub const fn get_id(self, index: usize) -> VariableId {
        VariableId((self as u32) << 8 | index as u32)
    }
}
