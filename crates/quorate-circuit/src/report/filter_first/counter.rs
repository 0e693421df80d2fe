//! Prefix sums of secret counts in one layer, by the prefix products of Bar-Ilan and Beaver.
//!
//! A count `c` is the power `g^c` of a generator of GF(2^16). Each boundary `i` between two counts has
//! uniform nonzero masks `r_i` and `s_i`, whose product is revealed. At both ends they are 1. The parties
//! reveal `z_i = s_i * g^c_i * r_(i+1)`, so the product of the first `i` of these, divided by the revealed
//! products, is `g^prefix_i * r_i`. Only the total has no mask.

use std::ops::Range;
use std::sync::Arc;

use super::extension::{
    Element, GROUP_ORDER, ONE, get_power, list_powers_below, multiply_vectors, pack_pair,
    parse_logarithms,
};
use crate::Builder;
use crate::gadgets::{encode_one_hot, sample_planes};
use crate::report::variables::VariableArray;
use crate::stage::{NodeId, Term, VariableId};

/// The number of counts per group. Only the prefix sums before whole groups can be tested.
pub(super) const PART_COUNT: usize = 4;

/// The bits `[bit][draw]` of the masks `r`.
const MASK_BITS: VariableId = VariableArray::CounterMasks.get_id(0);
/// The bytes `[byte][draw]` of the masks `s`.
const COFACTORS: VariableId = VariableArray::CounterMasks.get_id(1);
/// The one-hot array `[value][byte][group]` of the masks `r` before the groups.
const MASK_DIGITS: VariableId = VariableArray::CounterMasks.get_id(2);

/// The dimensions of one sequence of counts.
#[derive(Clone, Copy, Debug)]
pub(super) struct PrefixCounter {
    pub group_count: usize,
}

/// The revealed products of the masks.
#[derive(Clone)]
pub(super) struct MaskProducts {
    /// Per boundary except the last, a draw with a nonzero product, and the logarithm of that product.
    boundaries: Vec<(u32, usize)>,
    /// Random bytes that nobody knew when the inputs were fixed.
    pub seed: [u8; 16],
}

/// The revealed prefix sums.
pub(super) struct MaskedPrefixes {
    /// Per group, the sum of the counts before it plus the logarithm of its mask.
    exponents: Vec<usize>,
    /// The sum of all counts, modulo [`GROUP_ORDER`].
    pub total: usize,
}

impl PrefixCounter {
    /// Stores masks, and reveals their products.
    pub fn draw_masks(&self, builder: &mut Builder) {
        let planes = [(); 2].map(|()| sample_planes(builder, 16, self.get_draw_count()));
        let [masks, cofactors] = planes.each_ref().map(|planes| pack_pair(builder, planes));
        for (variable, parts) in [(MASK_BITS, &planes[0][..]), (COFACTORS, &cofactors)] {
            let value = builder.concatenate_values(parts);
            builder.store_variable(variable, value);
        }
        for plane in multiply_vectors(builder, masks, cofactors) {
            builder.reveal_value(plane);
        }
    }

    /// Keeps the variables of [`Self::draw_masks`] for a later stage.
    pub fn retain_masks(&self, builder: &mut Builder) {
        builder.retain_variable(MASK_BITS);
        builder.retain_variable(COFACTORS);
    }

    /// Keeps the variable of [`Self::reveal_counts`] for a later stage.
    pub fn retain_mask_digits(&self, builder: &mut Builder) {
        builder.retain_variable(MASK_DIGITS);
    }

    /// Returns the size of the output of [`Self::draw_masks`].
    pub fn get_products_size_bytes(&self) -> usize {
        size_of::<Element>() * self.get_draw_count()
    }

    /// Returns the size of the output of [`Self::reveal_counts`].
    pub fn get_counts_size_bytes(&self) -> usize {
        size_of::<Element>() * self.get_length()
    }

    /// Parses the `output` of [`Self::draw_masks`]. Returns `None` if too few products are nonzero.
    pub fn parse_products(&self, output: &[u8]) -> Option<MaskProducts> {
        let draws = ((0..).zip(parse_logarithms(output, self.get_draw_count())?))
            .filter_map(|(draw, logarithm)| Some((draw, logarithm?)));
        let boundaries = [(self.get_unit_draw(), 0)].into_iter().chain(draws);
        let boundaries = Vec::from_iter(boundaries.take(self.get_length()));
        let seed = *output.first_chunk()?;
        (boundaries.len() == self.get_length()).then_some(MaskProducts { boundaries, seed })
    }

    /// Reveals the masked counts, and stores what [`Self::test_prefixes`] reads. `exceeds[part][count]`
    /// has one bit per group: whether that part of the group exceeds `count`.
    pub fn reveal_counts(
        &self,
        builder: &mut Builder,
        products: &MaskProducts,
        exceeds: &[Vec<NodeId>],
    ) {
        let (group_count, length) = (self.group_count, self.get_length());
        let get_draw = |boundary: usize| {
            (products.boundaries.get(boundary)).map_or(self.get_unit_draw(), |&(draw, _)| draw)
        };
        // The draws `[part][group]` before and after each count.
        let [earlier_draws, later_draws]: [Arc<[u32]>; 2] = [0, 1].map(|shift| {
            let get_boundary = |index| index % group_count * PART_COUNT + index / group_count;
            ((0..length).map(|index| get_draw(get_boundary(index) + shift))).collect()
        });
        let mask_bits = builder.read_bits(MASK_BITS, 16 * self.get_draw_count());
        let masks = self.gather_draws(builder, mask_bits, &later_draws);
        let masks = pack_pair(builder, &masks);
        let cofactors = builder.read_elements(COFACTORS, 2 * self.get_draw_count());
        let cofactors = self.gather_draws(builder, cofactors, &earlier_draws);
        let factors = multiply_vectors(builder, masks, [cofactors[0], cofactors[1]]);

        let exceeds = Vec::from_iter((0..exceeds[0].len()).map(|count| {
            builder.concatenate_values(&Vec::from_iter(exceeds.iter().map(|part| part[count])))
        }));
        let powers = [0, 1].map(|byte| {
            let one = builder.create_constant(ONE[byte].into(), length);
            let steps = exceeds.iter().enumerate().map(|(count, &plane)| {
                let step = get_power(count)[byte] ^ get_power(count + 1)[byte];
                Term::Scaled(step.into(), plane)
            });
            builder.sum_terms(length, steps.chain([Term::Scaled(1, one)]))
        });
        for plane in multiply_vectors(builder, powers, factors) {
            builder.reveal_value(plane);
        }

        let planes = self.gather_draws(builder, mask_bits, &earlier_draws[..group_count].into());
        let join_bytes = |bit: usize| builder.concatenate_values(&[planes[bit], planes[8 + bit]]);
        let planes = Vec::from_iter((0..8).map(join_bytes));
        let digits = encode_one_hot(builder, &planes);
        builder.store_variable(MASK_DIGITS, digits);
    }

    /// Parses the `output` of [`Self::reveal_counts`]. Returns `None` if an element is zero.
    pub fn parse_prefixes(&self, products: &MaskProducts, output: &[u8]) -> Option<MaskedPrefixes> {
        let logarithms =
            parse_logarithms(output, self.get_length())?.collect::<Option<Vec<_>>>()?;
        let (mut exponents, mut total) = (Vec::with_capacity(self.group_count), 0);
        for (group, boundaries) in products.boundaries.chunks(PART_COUNT).enumerate() {
            exponents.push(total);
            for (part, (_, product_logarithm)) in boundaries.iter().enumerate() {
                total += logarithms[part * self.group_count + group];
                total = (total + GROUP_ORDER - product_logarithm) % GROUP_ORDER;
            }
        }
        Some(MaskedPrefixes { exponents, total })
    }

    /// Returns revealed values of the right sizes, for counts with this `total`.
    pub fn predict_outputs(&self, total: usize) -> (MaskProducts, MaskedPrefixes) {
        let products = MaskProducts {
            boundaries: vec![(0, 0); self.get_length()],
            seed: [0; 16],
        };
        let exponents = vec![0; self.group_count];
        (products, MaskedPrefixes { exponents, total })
    }

    /// Reads the variable of [`Self::reveal_counts`].
    pub fn read_mask_digits(&self, builder: &mut Builder) -> NodeId {
        builder.read_bits(MASK_DIGITS, 256 * 2 * self.group_count)
    }

    /// Returns the bits `[group][candidate]`: whether the sum of the counts before each of `groups`
    /// equals each of `candidates`, modulo [`GROUP_ORDER`]. It does if both bytes of the mask match.
    pub fn test_prefixes(
        &self,
        builder: &mut Builder,
        mask_digits: NodeId,
        prefixes: &MaskedPrefixes,
        groups: Range<usize>,
        candidates: Range<usize>,
    ) -> NodeId {
        let bias = GROUP_ORDER - candidates.start % GROUP_ORDER;
        let [low, high] = [0, 1].map(|byte| {
            let mut indices = Vec::with_capacity(groups.len() * candidates.len());
            let stride = 2 * self.group_count as u32;
            for group in groups.clone() {
                let offset = (byte * self.group_count + group) as u32;
                for masks in list_powers_below(prefixes.exponents[group] + bias, candidates.len()) {
                    let locate_digit = |mask: &Element| offset + stride * u32::from(mask[byte]);
                    indices.extend(masks.iter().rev().map(locate_digit));
                }
            }
            builder.gather_list(mask_digits, indices.into())
        });
        builder.multiply_values(low, high)
    }

    fn get_length(&self) -> usize {
        PART_COUNT * self.group_count
    }

    /// A product is zero with probability 2^-15, and more than the spare ones with less than 2^-60.
    fn get_draw_count(&self) -> usize {
        self.get_length() + (self.get_length() >> 12) + 24
    }

    /// Returns the index that stands for masks of 1.
    fn get_unit_draw(&self) -> u32 {
        self.get_draw_count() as u32
    }

    /// Returns the planes of `draws` from `masks`, an array `[plane][draw]`.
    fn gather_draws(
        &self,
        builder: &mut Builder,
        masks: NodeId,
        draws: &Arc<[u32]>,
    ) -> Vec<NodeId> {
        let draw_count = self.get_draw_count();
        let planes = (0..builder.get_length(masks) / draw_count).map(|index| {
            let plane = builder.gather_strided(masks, index * draw_count, &[(draw_count, 1)]);
            let unit = builder.create_constant((index == 0).into(), 1);
            let plane = builder.concatenate_values(&[plane, unit]);
            builder.gather_list(plane, draws.clone())
        });
        planes.collect()
    }
}
