//! The checkpoint variables of a report.

use crate::stage::VariableId;

/// Key bytes, before and during the shuffle.
pub(super) const KEY_BYTES: VariableId = VariableId(0);
/// Bits of the shuffled keys.
pub(super) const KEY_BITS: VariableId = VariableId(2);
/// Filter first: the bits of the sample's totals.
pub(super) const SAMPLE_BITS: VariableId = VariableId(4);
/// Filter first: the totals that the low digits of each draw leave.
pub(super) const SAMPLE_CANDIDATES: VariableId = VariableId(7);
/// Filter first: the results of all pairs of the sample's indices.
pub(super) const SAMPLE_LOW_RESULTS: VariableId = VariableId(9);
/// Bit planes of the selected rows' totals in rounding units, after those of their indices if rows are erased.
pub(super) const OUTPUT_BITS: VariableId = VariableId(10);
/// One-hot digits of the rows of the previous partition stage.
pub(super) const DIGITS: VariableId = VariableId(11);
/// The public sum of the ring inputs, their offsets and the conversion mask, in the prime field.
pub(super) const MASKED_SUM: VariableId = VariableId(12);
/// The totals in the prime field, if they are released without a conversion.
pub(super) const RING_TOTALS: VariableId = VariableId(13);
/// Filter first: the planes `[bit][summand]` of the masks under which the top rows return to the prime field.
pub(super) const RESULT_MASK: VariableId = VariableId(14);
/// Chunked filter: the bytes `[survivor][byte]` of the keys that one chunk leaves.
pub(super) const SURVIVOR_KEYS: VariableId = VariableId(1);

/// A numbered sequence of variables.
#[derive(Clone, Copy)]
pub(super) enum VariableArray {
    /// Filter first: the bit planes of the totals.
    TotalBits = 5,
    /// Filter first: the one-hot digits of the cells that the shuffle has drawn.
    CellDigits,
    /// Filter first: whether each digit of the sample's indices reaches each bound.
    SampleDigits,
    /// Filter first: the masks of the prefix sums.
    CounterMasks,
    /// Filter first: the one-hot ordinals of the survivors within their groups.
    Ordinals,
    /// Chunked filter: the planes `[bit][summand]` of two integers that add up to the totals.
    SummandBits,
}

impl VariableArray {
    pub const fn get_id(self, index: usize) -> VariableId {
        VariableId((self as u32) << 8 | index as u32)
    }
}
