//! The totals: a local sum in the prime field, and its conversion to bits.
//!
//! The conversion mask is the sum of one uniform integer per contributor, each shared in both fields.
//! A stage of the prime field publishes the sum of the amounts plus that mask, and the next stage
//! subtracts the mask in binary. Whatever elements a client submits, the result is a vector of bits,
//! so the keys have a total order.

use quorate_math::{Field, MatrixShape};

use super::checksum::{WeightStream, compute_checksum, count_checksum_elements, generate_weights};
use super::contributors::Contributor;
use super::input::read_amounts;
use super::layout::{AMOUNT_PART, Layout, MASK_BIT_PART, MASK_INTEGER_PART, OVERFLOW_BIT};
use super::variables::{MASKED_SUM, VariableArray};
use crate::gadgets::{
    ReducedMask, SumReader, compress_difference, pack_planes, sum_columns_with_carry,
};
use crate::integer::combine_values;
use crate::stage::{InputId, NodeId, PRIME_BIT_COUNT, RandomVector, VariableId};
use crate::{Builder, Phase, ProgramContext};

/// The dealers' integers in the prime field.
pub(super) struct DealtIntegers {
    /// One vector per dealer.
    pub summands: Vec<NodeId>,
    pub sum: NodeId,
    /// One element, which is zero if the integers match their checksums.
    pub residual: NodeId,
}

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

    /// Returns the number of bits of a total. It does not depend on the included banks, which a
    /// preparation does not know.
    pub fn get_bit_count(&self) -> usize {
        self.layout.count_converted_bits(self.context)
    }

    /// Returns the offset that makes [`Self::sum_ring_inputs`] non-negative.
    pub fn get_ring_offset(&self) -> u64 {
        self.layout
            .get_total_offset(self.context.iter_ring_input_banks().count(), 1)
    }

    /// Returns the mapped sum of the ring inputs plus `offset`, in the prime field.
    pub fn sum_ring_inputs(&self, builder: &mut Builder, offset: u64) -> NodeId {
        let amounts: Vec<_> = (self.context.iter_ring_input_banks())
            .map(|bank| {
                (
                    1,
                    read_amounts(builder, self.context, bank, self.layout.input_row_count),
                )
            })
            .collect();
        let Some(mapping) = &self.layout.mapping else {
            return combine_values(builder, &amounts, offset as i64);
        };
        let totals = combine_values(builder, &amounts, 0);
        let mapped = mapping.map_totals(builder, totals);
        combine_values(builder, &[(1, mapped)], offset as i64)
    }

    /// Publishes [`MASKED_SUM`], if the dealers' integers match their checksums.
    pub fn publish_masked_sum(&self, builder: &mut Builder) {
        let length = self.layout.counterparty_count;
        let mut masks = Vec::new();
        for &contributor in self.contributors {
            if let Contributor::Key(subset) = contributor {
                masks.push(builder.read_subset_randomness(subset, RandomVector::Integers, length));
            }
        }
        let dealt = self.read_dealt_integers(builder);
        masks.push(dealt.sum);
        let mask = builder.add_values(&masks);
        let sum = self.sum_ring_inputs(builder, self.get_ring_offset());
        let published = builder.publish_if_zero(sum, mask, dealt.residual);
        builder.store_published(MASKED_SUM, published);
    }

    /// Reads the dealers' integers, and compares them with their checksums.
    pub fn read_dealt_integers(&self, builder: &mut Builder) -> DealtIntegers {
        let length = self.layout.counterparty_count;
        let checksum_length = count_checksum_elements(Field::Prime);
        let (mut dealt_masks, mut differences) = (Vec::new(), Vec::new());
        for &contributor in self.contributors {
            if let Contributor::Dealer(dealer) = contributor {
                let id = InputId::from_dealer(dealer, MASK_INTEGER_PART);
                dealt_masks.push(builder.read_input(id, 0, length));
                differences.push((-1, builder.read_input(id, length, checksum_length)));
            }
        }
        let dealt_mask = builder.add_values(&dealt_masks);
        differences.push((1, compute_checksum(builder, Field::Prime, &[dealt_mask])));
        let difference = combine_values(builder, &differences, 0);
        let weights = builder.create_literal(generate_weights(
            Field::Prime,
            WeightStream::Residual,
            checksum_length,
        ));
        let shape = MatrixShape {
            batch_count: 1,
            row_count: 1,
            inner_count: checksum_length,
            column_count: 1,
        };
        DealtIntegers {
            summands: dealt_masks,
            sum: dealt_mask,
            residual: builder.multiply_matrices(weights, difference, shape),
        }
    }

    /// Stores the reduced conversion mask.
    pub fn prepare_mask(&self, builder: &mut Builder) {
        let summands = self.read_mask_summands(builder);
        let mask = ReducedMask::add_summands(builder, summands, self.get_bit_count());
        for (variable, plane) in self.iter_prepared_variables().zip(mask.planes) {
            builder.store_variable(variable, plane);
        }
    }

    /// Yields the variables of [`Self::prepare_mask`].
    pub fn iter_prepared_variables(&self) -> impl Iterator<Item = VariableId> + use<> {
        (0..ReducedMask::count_planes(self.get_bit_count()))
            .map(|index| VariableArray::ConversionMask.get_id(index))
    }

    /// Returns the bit planes of the offset totals.
    pub fn compute_planes(&self, builder: &mut Builder, reader: SumReader) -> Vec<NodeId> {
        let context = self.context;
        let (mut addends, mut carry) = self.unmask_sum(builder);
        let is_mixed = context.has_ring_inputs() && !context.bit_input_banks.is_empty();
        let mut ring_overflow = None;
        if is_mixed && context.has_overflow_check {
            // A carry from the bit inputs must not clear the top bit of the ring inputs' sum.
            let mut ring_sum = self.add_integers(builder, addends, carry, SumReader::NextLayer);
            ring_overflow = ring_sum.pop();
            (addends, carry) = (vec![ring_sum], None);
        }
        for &bank in &context.bit_input_banks {
            let id = InputId::from_bank(bank, AMOUNT_PART);
            addends.push(self.read_planes(builder, id, self.layout.amount_bit_count));
        }
        let mut planes = self.add_integers(builder, addends, carry, reader);
        if let Some(ring_overflow) = ring_overflow {
            let top_bit = planes[OVERFLOW_BIT];
            let parity = builder.add_values(&[top_bit, ring_overflow]);
            planes[OVERFLOW_BIT] = builder.multiply_and_add(top_bit, ring_overflow, parity);
        }
        planes
    }

    /// Returns [`Self::get_bit_count`] planes of the sum of `addends` and `carry`.
    fn add_integers(
        &self,
        builder: &mut Builder,
        mut addends: Vec<Vec<NodeId>>,
        carry: Option<NodeId>,
        reader: SumReader,
    ) -> Vec<NodeId> {
        let length = self.layout.counterparty_count;
        if let [planes] = &mut addends[..] {
            planes.resize(self.get_bit_count(), builder.create_constant(0, length));
            return std::mem::take(planes);
        }
        let collect_column = |bit: usize| {
            addends
                .iter()
                .filter_map(|planes| planes.get(bit).copied())
                .collect()
        };
        let columns = (0..self.get_bit_count()).map(collect_column).collect();
        sum_columns_with_carry(builder, columns, carry, length, reader)
    }

    /// Returns integers and a carry whose sum has the low bits of the offset sum of the ring inputs.
    fn unmask_sum(&self, builder: &mut Builder) -> (Vec<Vec<NodeId>>, Option<NodeId>) {
        if !self.context.has_ring_inputs() {
            return (Vec::new(), None);
        }
        let length = self.layout.counterparty_count;
        let masked = Vec::from_iter(
            (0..PRIME_BIT_COUNT).map(|bit| builder.read_published_bits(MASKED_SUM, bit, length)),
        );
        if self.context.phase == Phase::Whole {
            let summands = self.read_mask_summands(builder);
            let (addends, carry) = compress_difference(builder, masked, summands);
            return (addends.into(), Some(carry));
        }
        let mask = ReducedMask {
            bit_count: self.get_bit_count(),
            planes: (self.iter_prepared_variables())
                .map(|variable| builder.read_bits(variable, length))
                .collect(),
        };
        (vec![mask.subtract_from(builder, &masked)], None)
    }

    /// Returns the bit planes of each contributor's integers, and asserts the dealers' checksums.
    pub fn read_mask_summands(&self, builder: &mut Builder) -> Vec<Vec<NodeId>> {
        let length = self.layout.counterparty_count;
        let read_summand = |&contributor: &Contributor| match contributor {
            Contributor::Key(subset) => (0..PRIME_BIT_COUNT as u8)
                .map(|bit| {
                    builder.read_subset_randomness(subset, RandomVector::BitPlane(bit), length)
                })
                .collect(),
            Contributor::Dealer(dealer) => {
                let id = InputId::from_dealer(dealer, MASK_BIT_PART);
                let planes = self.read_planes(builder, id, PRIME_BIT_COUNT);
                self.assert_bit_checksum(builder, id, &planes);
                planes
            }
        };
        self.contributors.iter().map(read_summand).collect()
    }

    fn assert_bit_checksum(&self, builder: &mut Builder, id: InputId, planes: &[NodeId]) {
        let size_bytes = count_checksum_elements(Field::Binary);
        let bits = builder.read_input(id, self.layout.get_bit_checksum_offset(), 8 * size_bytes);
        let bits =
            Vec::from_iter((0..8).map(|bit| builder.gather_strided(bits, bit, &[(size_bytes, 8)])));
        let expected = pack_planes(builder, &bits)[0];
        let byte_planes = pack_planes(builder, planes);
        let actual = compute_checksum(builder, Field::Binary, &byte_planes);
        let difference = builder.add_values(&[actual, expected]);
        builder.assert_zero(difference);
    }

    fn read_planes(&self, builder: &mut Builder, id: InputId, plane_count: usize) -> Vec<NodeId> {
        let Layout {
            plane_stride_bits,
            counterparty_count,
            ..
        } = *self.layout;
        (0..plane_count)
            .map(|bit| builder.read_input(id, bit * plane_stride_bits, counterparty_count))
            .collect()
    }
}
