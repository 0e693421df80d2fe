//! The positions of the bits in a bank's input and in a key.

use super::clos::ClosNetwork;
use super::parameters::ReportParameters;
use super::tuning::{self, FilterPlan};
use crate::gadgets::count_bits;
use crate::{InputKind, InputPart};

/// The input part with the amounts: one plane per bit, the least significant first.
pub(super) const AMOUNT_PART: usize = 0;

/// The input part with the one-hot matrices of each stage.
pub(super) const SHUFFLE_PART: usize = 1;

/// The input part with the sample's digits. An earlier stage reads them than the matrices.
pub(super) const SAMPLE_PART: usize = 2;

/// Bits of the absolute value of an amount.
const MAGNITUDE_BIT_COUNT: usize = 50;

/// Every array in an input starts at a multiple of one AES block.
const ALIGNMENT_BITS: usize = 128;

/// Everything that banks, parties and recipients derive from the parameters alone.
#[derive(Clone, Debug)]
pub(super) struct Layout {
    /// Bits of an encoded amount.
    pub amount_bit_count: usize,
    /// The constant that makes an amount non-negative.
    pub amount_offset: u64,
    /// Distance between two bit planes of the amounts.
    pub plane_stride_bits: usize,
    /// Bits of the complemented index, the low part of a key. No row's field is zero.
    pub index_bit_count: usize,
    /// `None` if the parties compare nothing.
    pub shuffle: Option<ShuffleLayout>,
}

/// The contents of [`SHUFFLE_PART`] and [`SAMPLE_PART`].
#[derive(Clone, Debug)]
pub(super) struct ShuffleLayout {
    pub network: ClosNetwork,
    /// Offset of each stage's `[block][from][to]` array.
    pub matrix_offsets: Vec<usize>,
    /// `None` if the selection has no filter.
    pub sample: Option<SampleLayout>,
    /// Length of [`SHUFFLE_PART`].
    pub bit_count: usize,
}

/// A bank's contribution to the sample: per draw, a uniform row index as three one-hot digits.
#[derive(Clone, Debug)]
pub(super) struct SampleLayout {
    pub plan: FilterPlan,
    /// The radix of each digit, the least significant first. Their product covers all rows.
    pub radices: [usize; 3],
    /// Offset of each digit's `[draw][radix]` array.
    pub offsets: [usize; 3],
    /// Length of [`SAMPLE_PART`].
    pub bit_count: usize,
}

impl Layout {
    pub fn new(parameters: &ReportParameters) -> Self {
        let is_compared = !parameters.has_all_rows() || parameters.is_sorted_by_parties();
        let shuffle = is_compared.then(|| ShuffleLayout::new(parameters));
        let row_count = shuffle
            .as_ref()
            .map_or(parameters.counterparty_count, |shuffle| {
                shuffle.network.get_row_count()
            });
        let is_signed = !parameters.is_floored;
        Self {
            amount_bit_count: MAGNITUDE_BIT_COUNT + usize::from(is_signed),
            amount_offset: u64::from(is_signed) << MAGNITUDE_BIT_COUNT,
            plane_stride_bits: parameters
                .counterparty_count
                .next_multiple_of(ALIGNMENT_BITS),
            index_bit_count: count_bits(row_count as u128),
            shuffle,
        }
    }

    /// Converts a row index to the low field of its key, and back.
    pub fn complement_index(&self, index: usize) -> usize {
        !index & ((1 << self.index_bit_count) - 1)
    }

    /// Returns the smallest multiple of `unit` that is at least the offset of `bank_count` amounts.
    pub fn get_total_offset(&self, bank_count: usize, unit: u64) -> u64 {
        (bank_count as u64 * self.amount_offset).next_multiple_of(unit)
    }

    pub fn get_parts(&self) -> Vec<InputPart> {
        let sample = self
            .shuffle
            .as_ref()
            .and_then(|shuffle| shuffle.sample.as_ref());
        std::iter::once(self.amount_bit_count * self.plane_stride_bits)
            .chain(self.shuffle.as_ref().map(|shuffle| shuffle.bit_count))
            .chain(sample.map(|sample| sample.bit_count))
            .enumerate()
            .map(|(index, length)| InputPart {
                kind: InputKind::Bits,
                length,
                // Any fresh bank can supply the digits, so they are hidden from every coalition.
                is_bank_randomness: index == SHUFFLE_PART,
            })
            .collect()
    }
}

impl ShuffleLayout {
    fn new(parameters: &ReportParameters) -> Self {
        let network = match parameters.shuffle_stage_count {
            Some(stage_count) => ClosNetwork::new(parameters.counterparty_count, stage_count),
            None => tuning::choose_network(parameters.counterparty_count),
        };
        let row_count = network.get_row_count();
        let mut bit_count = 0;
        let matrix_offsets = (0..network.get_stage_count())
            .map(|stage| allocate_bits(&mut bit_count, row_count * network.get_block_size(stage)))
            .collect();
        let sample =
            tuning::choose_filter(row_count, parameters.get_result_row_count()).map(|plan| {
                // A draw opens one bit per value of the two low digits together, and one key per value
                // of the high digit.
                let low_radix = (72 * row_count).isqrt().isqrt();
                let radices = [
                    low_radix,
                    low_radix,
                    row_count.div_ceil(low_radix * low_radix),
                ];
                let mut bit_count = 0;
                let offsets =
                    radices.map(|radix| allocate_bits(&mut bit_count, plan.sample_size * radix));
                SampleLayout {
                    plan,
                    radices,
                    offsets,
                    bit_count,
                }
            });
        Self {
            network,
            matrix_offsets,
            sample,
            bit_count,
        }
    }
}

/// Appends an array of `length` bits to a part of `bit_count` bits, and returns its offset.
fn allocate_bits(bit_count: &mut usize, length: usize) -> usize {
    let offset = *bit_count;
    *bit_count += length.next_multiple_of(ALIGNMENT_BITS);
    offset
}
