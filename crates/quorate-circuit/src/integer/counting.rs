//! Compares a few counts in one layer, at the cost of openings that need no input.
//!
//! The parties open `c = 2x + r`, as in [`super::masking`]. A wrap-around then changes only the
//! lowest bit of `c - r`, which is discarded, so no borrow enters the subtraction. The bits below the
//! shift form two digits. Given the one-hot vector of a digit of `r`, its ordering with the digit of
//! `c` is local, and one product merges the two orderings.

use std::ops::Range;

use quorate_math::Field;

use super::masking::{MASK_BIT_COUNT, compose_bits, sample_mask_bits};
use super::{combine_values, create_matrix};
use crate::Builder;
use crate::gadgets::encode_one_hot;
use crate::stage::{NodeId, PublicFunction, Term};

/// A short secret vector of integers from 0 to `2^59 - 1`, in masked form.
pub(super) struct MaskedCounts {
    /// `x`, from the public value and the mask.
    pub value: NodeId,
    /// `c`.
    masked: NodeId,
    /// The bits of `r`, the least significant first.
    mask_bits: Vec<NodeId>,
}

impl MaskedCounts {
    /// Samples a mask and opens `value + r / 2`, in the opening of the products of `value`.
    pub fn open_value(builder: &mut Builder, value: NodeId) -> Self {
        let length = builder.get_length(value);
        let mask_bits = sample_mask_bits(builder, length);
        let mask = compose_bits(builder, &mask_bits);
        let half_mask =
            builder.sum_terms(length, [Term::Scaled(Field::Prime.invert_element(2), mask)]);
        let opened = builder.publish_masked(value, half_mask);
        Self {
            value: combine_values(builder, &[(1, opened), (-1, half_mask)], 0),
            masked: combine_values(builder, &[(2, opened)], 0),
            mask_bits,
        }
    }

    /// Returns `floor(x / 2^shift)`, for `shift >= 1`. Each element costs about `2^(shift / 2 + 2)`
    /// openings.
    pub fn shift_right(&self, builder: &mut Builder, shift: usize) -> NodeId {
        let end = shift + 1;
        let [_, is_low_reached] = self.compare_digit(builder, 0..end / 2);
        let [is_greater, is_reached] = self.compare_digit(builder, end / 2..end);
        let is_equal = combine_values(builder, &[(1, is_reached), (-1, is_greater)], 0);
        let has_no_borrow = builder.multiply_and_add(is_equal, is_low_reached, is_greater);

        let top_bit = shift_public(builder, self.masked, MASK_BIT_COUNT - 1);
        let is_top_clear = builder.complement_bits(top_bit);
        let wrap = builder.multiply_values(is_top_clear, self.mask_bits[MASK_BIT_COUNT - 1]);
        let summands = [
            (1, shift_public(builder, self.masked, end)),
            (-1, compose_bits(builder, &self.mask_bits[end..])),
            (1 << (MASK_BIT_COUNT - end), wrap),
            (1, has_no_borrow),
        ];
        combine_values(builder, &summands, -1)
    }

    /// Returns whether these `bits` of `c` exceed those of `r`, and whether they reach them.
    fn compare_digit(&self, builder: &mut Builder, bits: Range<usize>) -> [NodeId; 2] {
        let (length, radix) = (builder.get_length(self.masked), 1 << bits.len());
        let one_hot = encode_one_hot(builder, &self.mask_bits[bits.clone()]);
        let [from_start, from_end] =
            [bits.start, bits.end].map(|shift| shift_public(builder, self.masked, shift));
        let digit = combine_values(builder, &[(1, from_start), (-(radix as i64), from_end)], 0);
        let digits = builder.gather_strided(digit, 0, &[(radix, 0), (length, 1)]);
        let candidates = create_matrix(builder, radix, 1, |candidate, _| candidate as i64);
        let candidates = builder.gather_strided(candidates, 0, &[(radix, 1), (length, 0)]);
        [radix - 1, radix].map(|bias| {
            let biased = combine_values(builder, &[(1, digits), (-1, candidates)], bias as i64);
            let table = shift_public(builder, biased, bits.len());
            let entries = builder.multiply_values(table, one_hot);
            builder.sum_axis(entries, radix, length)
        })
    }
}

fn shift_public(builder: &mut Builder, value: NodeId, shift: usize) -> NodeId {
    builder.map_public(value, PublicFunction::ShiftRight(shift as u32))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::InputKind;
    use crate::stage::InputId;
    use crate::testing::evaluate_value;

    /// Values of 59 bits make about a quarter of the masked sums wrap around the modulus.
    #[test]
    fn shift_is_exact_around_multiples_with_and_without_a_wrap_around() {
        for shift in [1, 2, 5, 8, 13] {
            let bases = [1 << shift, (1 << 59) - (1 << shift)];
            let values: Vec<u64> = (0..240)
                .map(|index| bases[index % 2] - 1 + index as u64 % 3)
                .collect();
            let (mut builder, source) = (Builder::new(Field::Prime), InputId::from_bank(0, 0));
            let input = builder.read_input(source, 0, values.len());
            let quotients =
                MaskedCounts::open_value(&mut builder, input).shift_right(&mut builder, shift);
            let elements = Field::Prime.encode_elements(&values);
            let (actual, _) = evaluate_value(
                builder,
                quotients,
                &[(source, InputKind::Integers, &elements)],
            );
            let expected: Vec<u64> = values.iter().map(|value| value >> shift).collect();
            assert_eq!(actual, expected, "shift {shift}");
        }
    }
}
