//! The positions of the bits in a bank's input, in a dealer's bundle and in a key.

use std::sync::Arc;

use super::clos::ClosNetwork;
use super::holders::{ClearedBits, HolderRule};
use super::keys::KeyTable;
use super::mapping::ReportMapping;
use super::parameters::ReportParameters;
use super::tuning;
use super::utilization::UtilizationKeys;
use crate::dealt_mask::{ALIGNMENT_BITS, DealtMask};
use crate::gadgets::count_bits;
use crate::stage::{NodeId, PRIME_BIT_COUNT};
use crate::{Builder, InputKind, InputPart};

/// The part of a bank's input with the amounts.
pub(super) const AMOUNT_PART: usize = 0;

/// The part of a dealer's bundle with the one-hot matrices of each stage. It follows the [`DealtMask`].
pub(super) const SHUFFLE_PART: usize = 2;

/// Bits of the absolute value of an amount.
const MAGNITUDE_BIT_COUNT: usize = 50;

/// In a released key, any bit of the total from this one up indicates an overflow.
pub(super) const OVERFLOW_BIT: usize = PRIME_BIT_COUNT - 1;

/// Exceeds every total in range, because many banks get a lower [`super::compute_amount_limit`].
const MAX_TOTAL_OFFSET: u64 = (1 << (OVERFLOW_BIT - 1)) - 1;

/// Everything that banks, parties and recipients derive from the parameters alone.
#[derive(Clone, Debug)]
pub(super) struct Layout {
    pub counterparty_count: usize,
    pub input_row_count: usize,
    pub mapping: Option<Arc<ReportMapping>>,
    pub holder_rule: Option<HolderRule>,
    /// Bits of a total with a `mapping` or a `holder_rule`, whose offset does not depend on the number of banks.
    fixed_bit_count: Option<usize>,
    /// Present if the rows are ranked by utilization.
    pub utilization: Option<UtilizationKeys>,
    /// Bits of an offset amount.
    pub amount_bit_count: usize,
    /// The constant that makes an amount non-negative.
    pub amount_offset: u64,
    /// Bits of the complemented index, the low part of a key. No row's field is zero.
    pub index_bit_count: usize,
    /// `None` if the parties compare nothing, or filter first.
    pub shuffle: Option<ShuffleLayout>,
}

/// The contents of [`SHUFFLE_PART`].
#[derive(Clone, Debug)]
pub(super) struct ShuffleLayout {
    pub network: ClosNetwork,
    /// Offset of each stage's `[block][from][to]` array.
    pub matrix_offsets: Vec<usize>,
    /// Length of [`SHUFFLE_PART`].
    pub bit_count: usize,
}

impl Layout {
    pub fn new(parameters: &ReportParameters) -> Self {
        let shuffle = (parameters.has_comparisons() && !parameters.is_filtered_first())
            .then(|| ShuffleLayout::new(parameters));
        let row_count = (shuffle.as_ref()).map_or(parameters.counterparty_count, |shuffle| {
            shuffle.network.get_row_count()
        });
        let is_signed = !parameters.is_floored;
        let fixed_bit_count = (parameters.holder_rule.map(HolderRule::count_total_bits))
            .or_else(|| (parameters.mapping.as_deref()).map(ReportMapping::count_total_bits));
        Self {
            counterparty_count: parameters.counterparty_count,
            input_row_count: parameters.get_input_row_count(),
            mapping: parameters.mapping.clone(),
            holder_rule: parameters.holder_rule,
            fixed_bit_count,
            utilization: fixed_bit_count
                .and_then(|bit_count| parameters.create_utilization_keys(bit_count)),
            amount_bit_count: MAGNITUDE_BIT_COUNT + usize::from(is_signed),
            amount_offset: u64::from(is_signed) << MAGNITUDE_BIT_COUNT,
            index_bit_count: count_bits(row_count as u128),
            shuffle,
        }
    }

    /// Converts a row index to the low field of its key, and back.
    pub fn complement_index(&self, index: usize) -> usize {
        !index & ((1 << self.index_bit_count) - 1)
    }

    /// Returns the offset of a total with a fixed `bit_count`.
    pub fn compute_fixed_offset(bit_count: usize) -> u64 {
        (1 << (bit_count - 1)) - 1
    }

    /// Returns the smallest multiple of `unit` that is at least the offset of `bank_count` amounts.
    pub fn get_total_offset(&self, bank_count: usize, unit: u64) -> u64 {
        let offset = match self.fixed_bit_count {
            Some(bit_count) => Self::compute_fixed_offset(bit_count),
            None => (bank_count as u64 * self.amount_offset).min(MAX_TOTAL_OFFSET),
        };
        offset.next_multiple_of(unit)
    }

    /// Returns the number of bits of a total, which `bank_count` amounts in range cannot overflow.
    pub fn count_total_bits(&self, bank_count: usize) -> usize {
        let bit_count = count_bits(bank_count as u128 * ((1 << self.amount_bit_count) - 1));
        (self.fixed_bit_count).unwrap_or(bit_count.min(OVERFLOW_BIT))
    }

    /// Returns the number of bits of a key whose total is in range.
    pub fn count_key_bits(&self, bank_count: usize) -> usize {
        self.locate_total_bit(self.count_total_bits(bank_count))
    }

    /// Returns the position in a key of a `bit` of the total, which is no bit of an excess.
    pub fn locate_total_bit(&self, bit: usize) -> usize {
        self.index_bit_count
            + bit
            + self
                .utilization
                .as_ref()
                .map_or(0, UtilizationKeys::count_added_bits)
    }

    /// Returns the planes of the keys without their indices, from the 61 planes of converted `totals`.
    pub fn compute_key_planes(
        &self,
        builder: &mut Builder,
        mut totals: Vec<NodeId>,
    ) -> Vec<NodeId> {
        self.get_cleared_bits().clear_planes(builder, &mut totals);
        match &self.utilization {
            Some(keys) => keys.widen_planes(builder, &totals),
            None => totals,
        }
    }

    /// Returns the bits of a converted total that its key lacks.
    pub fn get_cleared_bits(&self) -> ClearedBits {
        (self.holder_rule.map(HolderRule::get_count_bits)).unwrap_or_default()
    }

    /// Returns a dealer's summand of the conversion mask.
    pub fn get_mask(&self) -> DealtMask {
        DealtMask {
            length: self.counterparty_count,
            first_part: 0,
        }
    }
}

impl ShuffleLayout {
    /// Returns the shape of [`SHUFFLE_PART`].
    pub fn get_part(&self) -> InputPart {
        InputPart {
            kind: InputKind::Bits,
            length: self.bit_count,
            is_bank_randomness: true,
        }
    }

    /// Returns the shape of `key_bit_count` bits of the shuffled keys.
    pub fn get_table(&self, key_bit_count: usize) -> KeyTable {
        KeyTable {
            row_count: self.network.get_row_count(),
            block_size: self.network.get_block_size(0),
            key_bit_count,
        }
    }

    fn new(parameters: &ReportParameters) -> Self {
        let network = match parameters.shuffle_stage_count {
            Some(stage_count) => ClosNetwork::new(parameters.counterparty_count, stage_count),
            None => tuning::choose_network(parameters.counterparty_count),
        };
        Self::from_network(network, 0)
    }

    /// Returns the layout whose matrices follow `bit_count` other bits of the part.
    pub fn from_network(network: ClosNetwork, mut bit_count: usize) -> Self {
        let row_count = network.get_row_count();
        let matrix_offsets = (0..network.get_stage_count())
            .map(|stage| allocate_bits(&mut bit_count, row_count * network.get_block_size(stage)))
            .collect();
        Self {
            network,
            matrix_offsets,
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
