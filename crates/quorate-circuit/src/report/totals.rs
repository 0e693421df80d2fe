//! The totals: a local sum in the prime field, and its conversion to bits.
//!
//! The conversion mask is the sum of one uniform integer per contributor, each shared in both fields.
//! A stage of the prime field publishes the sum of the amounts plus that mask, and the next stage
//! subtracts the mask in binary. Whatever elements a client submits, the result is a vector of bits,
//! so the keys have a total order. A total has all bits of its field element, so one that is too large or
//! negative ranks above every total in range.

use std::ops::Range;

use super::contributors::{ContributedMask, Contributor};
use super::holders::HolderRule;
use super::input::{list_read_banks, read_amounts};
use super::layout::Layout;
use super::variables::MASKED_SUM;
use crate::gadgets::{SumReader, compress_difference, sum_columns_with_carry};
use crate::integer::combine_values;
use crate::stage::{NodeId, PRIME_BIT_COUNT};
use crate::{Builder, ProgramContext};

/// The circuits from the inputs of one plan to its totals.
pub(super) struct Totals<'a> {
    layout: &'a Layout,
    context: &'a ProgramContext,
    contributors: &'a [Contributor],
}

impl<'a> Totals<'a> {
    pub fn new(
        layout: &'a Layout,
        context: &'a ProgramContext,
        contributors: &'a [Contributor],
    ) -> Self {
        Self {
            layout,
            context,
            contributors,
        }
    }

    /// Returns the offset that makes [`Self::sum_ring_inputs`] non-negative, and compares the holders with their minimum.
    pub fn get_ring_offset(&self) -> u64 {
        let layout = self.layout;
        layout.get_total_offset(self.context.included_banks.len(), 1)
            + layout.holder_rule.map_or(0, HolderRule::get_count_offset)
    }

    /// Returns the mapped sum of the ring inputs plus `offset`, in the prime field.
    pub fn sum_ring_inputs(&self, builder: &mut Builder, offset: u64) -> NodeId {
        self.sum_ring_range(builder, offset, 0..self.layout.counterparty_count)
    }

    /// Returns the `rows` of [`Self::sum_ring_inputs`].
    pub fn sum_ring_range(&self, builder: &mut Builder, offset: u64, rows: Range<usize>) -> NodeId {
        let input_rows = match self.layout.mapping {
            Some(_) => 0..self.layout.input_row_count,
            None => rows.clone(),
        };
        let amounts: Vec<_> = (list_read_banks(self.context).iter())
            .map(|&bank| {
                (
                    1,
                    read_amounts(builder, self.context, bank, input_rows.clone()),
                )
            })
            .collect();
        let Some(mapping) = &self.layout.mapping else {
            return combine_values(builder, &amounts, offset as i64);
        };
        let totals = combine_values(builder, &amounts, 0);
        let mapped = mapping.map_totals(builder, totals);
        let mapped = builder.gather_strided(mapped, rows.start, &[(rows.len(), 1)]);
        combine_values(builder, &[(1, mapped)], offset as i64)
    }

    /// Publishes [`MASKED_SUM`], if the dealers' integers match their checksums.
    pub fn publish_masked_sum(&self, builder: &mut Builder) {
        let sum = self.sum_ring_inputs(builder, self.get_ring_offset());
        self.get_mask().publish_totals(builder, sum);
    }

    /// Returns the bit planes of the keys without their indices.
    pub fn compute_planes(&self, builder: &mut Builder) -> Vec<NodeId> {
        let length = self.layout.counterparty_count;
        let masked = read_masked_planes(builder, length);
        let summands = self.get_mask().read_summands(builder);
        let totals = subtract_summands(builder, masked, summands);
        self.layout.compute_key_planes(builder, totals)
    }

    fn get_mask(&self) -> ContributedMask<'_> {
        ContributedMask {
            summand: self.layout.get_mask(),
            contributors: self.contributors,
        }
    }
}

/// Returns the bit planes of the `length` integers in [`MASKED_SUM`].
pub(super) fn read_masked_planes(builder: &mut Builder, length: usize) -> Vec<NodeId> {
    Vec::from_iter(
        (0..PRIME_BIT_COUNT).map(|bit| builder.read_published_bits(MASKED_SUM, bit, length)),
    )
}

/// Returns the bit planes of `masked` minus the `summands` of its mask, modulo the prime.
pub(super) fn subtract_summands(
    builder: &mut Builder,
    masked: Vec<NodeId>,
    summands: Vec<Vec<NodeId>>,
) -> Vec<NodeId> {
    let length = builder.get_length(masked[0]);
    let (addends, carry) = compress_difference(builder, masked, summands);
    let columns = (0..PRIME_BIT_COUNT).map(|bit| vec![addends[0][bit], addends[1][bit]]);
    sum_columns_with_carry(
        builder,
        columns.collect(),
        Some(carry),
        length,
        SumReader::NextLayer,
    )
}
