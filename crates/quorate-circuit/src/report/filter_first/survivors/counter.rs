//! The number of flags before each position, from one reveal and prepared masks.
//!
//! Boundary `i` precedes position `i`, and has a uniform nonzero mask `r_i` in GF(2^16), or 1 at both
//! ends. The preparation stores the steps `r_(i+1) / r_i`, and the due job reveals each step times
//! `g^flag`. The product of the first `i` of these is `g^prefix_i * r_i`.
//!
//! Boundary `i` takes draw `i` of the masks. The preparation inverts a draw by publishing its product with
//! a uniform cofactor. If that product is zero, the due job substitutes a spare draw.

use std::sync::Arc;

use super::super::extension::{
    GROUP_ORDER, ONE, compute_norms, get_power, invert_public_bytes, invert_public_vector,
    list_powers_below, multiply_vectors, pack_pair, parse_logarithms,
};
use crate::Builder;
use crate::gadgets::{encode_one_hot, pack_planes};
use crate::report::namespace::Namespace;
use crate::stage::{NodeId, VariableId};

const NAMESPACE: Namespace = Namespace::SURVIVORS.get_child(0);

/// The public bytes `[byte][draw]` of the masks times their cofactors.
const PRODUCTS: [VariableId; 2] = [NAMESPACE.get_variable(0), NAMESPACE.get_variable(1)];
/// The bytes `[byte][position]` of the steps.
const STEPS: [VariableId; 2] = [NAMESPACE.get_variable(2), NAMESPACE.get_variable(3)];
/// The one-hot arrays `[byte][value][draw]` of the masks of the testable boundaries and of the spare draws.
const MASK_DIGITS: [VariableId; 2] = [NAMESPACE.get_variable(4), NAMESPACE.get_variable(5)];

/// The prepared masks of bits are the planes of the draws. Those of bytes are their cofactors, and this.
const SEED_INDEX: usize = 2;
const SEED_SIZE_BYTES: usize = 16;

/// The dimensions of one sequence of flags.
#[derive(Clone, Copy, Debug)]
pub(super) struct FlagCounter {
    pub length: usize,
    /// The prefix sums can be tested at the multiples of this, and at the end.
    pub test_stride: usize,
}

/// The public randomness of a count.
#[derive(Clone, Default)]
pub(in crate::report) struct CountSetup {
    /// The draw of each boundary.
    draws: Vec<u32>,
    /// Random bytes that nobody knew when the inputs were fixed.
    pub(super) seed: [u8; SEED_SIZE_BYTES],
}

/// The revealed prefix sums.
pub(in crate::report) struct MaskedCounts {
    pub setup: CountSetup,
    /// Per boundary, the number of flags before it plus the logarithm of its mask.
    exponents: Vec<u16>,
}

impl MaskedCounts {
    /// Returns the number of flags, modulo [`GROUP_ORDER`].
    pub fn get_total(&self) -> usize {
        self.exponents.last().map_or(0, |&exponent| exponent.into())
    }

    /// Returns the draw and the exponent of `boundary`, or of the last one if it is past the end.
    pub(super) fn get_boundary(&self, boundary: usize) -> (u32, usize) {
        let boundary = boundary.min(self.exponents.len() - 1);
        (self.setup.draws[boundary], self.exponents[boundary].into())
    }
}

impl FlagCounter {
    /// A product is zero with probability 2^-15, and more than the spare ones with less than 2^-60.
    pub fn get_draw_count(&self) -> usize {
        (self.length + (self.length >> 12) + 24).next_multiple_of(8)
    }

    /// Returns the size of the variables of [`Self::prepare_masks`].
    pub fn get_size_bytes(&self) -> usize {
        2 * (self.get_draw_count() + self.length) + 64 * self.iter_testable_draws().count()
    }

    /// Stores the steps and the digits, and returns the masks of all draws.
    pub fn prepare_masks(&self, builder: &mut Builder) -> [NodeId; 2] {
        let planes = self.read_mask_planes(builder);
        let (masks, cofactors) = (pack_pair(builder, &planes), self.read_cofactors(builder));
        let products = multiply_vectors(builder, masks, cofactors)
            .map(|product| builder.publish_random(product));
        let inverses = invert_public_vector(builder, products);
        let inverses = multiply_vectors(builder, inverses, cofactors)
            .map(|plane| builder.gather_strided(plane, 0, &[(self.length, 1)]));
        let later_masks = masks.map(|plane| {
            let parts = [(1, self.length - 1), (0, 1)]
                .map(|(start, count)| builder.gather_strided(plane, start, &[(count, 1)]));
            builder.concatenate_values(&parts)
        });
        let steps = multiply_vectors(builder, inverses, later_masks);
        let draws: Arc<[u32]> = self.iter_testable_draws().map(|draw| draw as u32).collect();
        for (byte, planes) in planes.chunks(8).enumerate() {
            builder.store_published(PRODUCTS[byte], products[byte]);
            builder.store_variable(STEPS[byte], steps[byte]);
            let planes = Vec::from_iter(
                planes
                    .iter()
                    .map(|&plane| builder.gather_list(plane, draws.clone())),
            );
            let digits = encode_one_hot(builder, &planes);
            builder.store_variable(MASK_DIGITS[byte], digits);
        }
        masks
    }

    /// Keeps the variables that [`Self::reveal_counts`] reads for the next stage.
    pub fn retain_steps(&self, builder: &mut Builder) {
        (PRODUCTS.into_iter().chain(STEPS)).for_each(|variable| builder.retain_variable(variable));
    }

    /// Keeps the variables that [`Self::test_prefixes`] reads for the next stage.
    pub fn retain_digits(&self, builder: &mut Builder) {
        (MASK_DIGITS.into_iter()).for_each(|variable| builder.retain_variable(variable));
    }

    /// Returns the size of the output of [`Self::reveal_setup`].
    pub fn get_setup_size_bytes(&self) -> usize {
        SEED_SIZE_BYTES + self.get_draw_count() / 8
    }

    /// Reveals the seed, and the bits `[bit][byte]` that tell which draws have a nonzero product.
    pub fn reveal_setup(&self, builder: &mut Builder) {
        let seed = NAMESPACE.read_mask_bytes(builder, SEED_INDEX, SEED_SIZE_BYTES);
        builder.reveal_value(seed);
        let products = self.read_products(builder);
        let norms = compute_norms(builder, products);
        let inverses = invert_public_bytes(builder, norms);
        let (is_nonzero, count) = (
            builder.multiply_values(norms, inverses),
            self.get_draw_count() / 8,
        );
        let planes =
            (0..8).map(|bit| builder.gather_strided(is_nonzero, bit * count, &[(count, 1)]));
        let planes = Vec::from_iter(planes);
        let bytes = pack_planes(builder, &planes)[0];
        builder.reveal_value(bytes);
    }

    /// Parses the `output` of [`Self::reveal_setup`]. Returns `None` if too few products are nonzero.
    pub fn parse_setup(&self, output: &[u8]) -> Option<CountSetup> {
        let (&seed, bytes) =
            (output.split_first_chunk()).filter(|_| output.len() == self.get_setup_size_bytes())?;
        let is_nonzero = |&draw: &usize| bytes[draw % bytes.len()] >> (draw / bytes.len()) & 1 == 1;
        let mut spare_draws = (self.length..self.get_draw_count()).filter(is_nonzero);
        let mut draws = Vec::from_iter((0..self.length as u32).chain([0]));
        let columns = (0..bytes.len()).filter(|&byte| bytes[byte] != u8::MAX);
        let candidates = columns.flat_map(|byte| (byte..self.length).step_by(bytes.len()));
        for draw in candidates.filter(|draw| !is_nonzero(draw)) {
            draws[draw] = spare_draws.next()? as u32;
        }
        Some(CountSetup { draws, seed })
    }

    /// Reveals the masked `flags`, in the layer after them.
    pub fn reveal_counts(&self, builder: &mut Builder, flags: NodeId, setup: &CountSetup) {
        let steps = self.read_steps(builder, setup);
        let factor = [0, 1].map(|byte| {
            builder.create_constant((get_power(1)[byte] ^ ONE[byte]).into(), self.length)
        });
        for (step, change) in steps
            .into_iter()
            .zip(multiply_vectors(builder, steps, factor))
        {
            let plane = builder.multiply_and_add(flags, change, step);
            builder.reveal_value(plane);
        }
    }

    /// Parses the `output` of [`Self::reveal_counts`]. Returns `None` if an element is zero.
    pub fn parse_counts(&self, setup: CountSetup, output: &[u8]) -> Option<MaskedCounts> {
        let (mut exponents, mut exponent) = (Vec::with_capacity(self.length + 1), 0);
        exponents.push(0);
        for logarithm in parse_logarithms(output, self.length)? {
            exponent += logarithm?;
            exponents.push((exponent % GROUP_ORDER) as u16);
        }
        Some(MaskedCounts { setup, exponents })
    }

    /// Returns revealed values of the right sizes, for `total` flags.
    pub fn predict_counts(&self, total: usize) -> MaskedCounts {
        let setup = CountSetup {
            draws: (0..self.length as u32).chain([0]).collect(),
            seed: [0; SEED_SIZE_BYTES],
        };
        let exponents = vec![total as u16; self.length + 1];
        MaskedCounts { setup, exponents }
    }

    /// Returns the bits `[candidate][boundary]`: whether the number of flags before each of `boundaries`
    /// equals each integer below `candidate_count`, modulo [`GROUP_ORDER`].
    pub fn test_prefixes(
        &self,
        builder: &mut Builder,
        counts: &MaskedCounts,
        boundaries: impl Iterator<Item = usize>,
        candidate_count: usize,
    ) -> NodeId {
        let draws = Vec::from_iter(self.iter_testable_draws());
        let columns = Vec::from_iter(boundaries.map(|boundary| {
            let (draw, exponent) = counts.get_boundary(boundary);
            (
                draws.partition_point(|&other| other < draw as usize),
                exponent,
            )
        }));
        let [low, high] = [0, 1].map(|byte| {
            let mut indices = vec![0; candidate_count * columns.len()];
            for (boundary, &(column, exponent)) in columns.iter().enumerate() {
                let mut rows = indices.chunks_exact_mut(columns.len());
                for masks in list_powers_below(exponent, candidate_count) {
                    for (mask, row) in masks.iter().rev().zip(&mut rows) {
                        row[boundary] = (usize::from(mask[byte]) * draws.len() + column) as u32;
                    }
                }
            }
            let digits = builder.read_bits(MASK_DIGITS[byte], 256 * draws.len());
            builder.gather_list(digits, indices.into())
        });
        builder.multiply_values(low, high)
    }

    /// Returns the prepared steps, with new ones before and after each spare draw.
    fn read_steps(&self, builder: &mut Builder, setup: &CountSetup) -> [NodeId; 2] {
        let steps = STEPS.map(|variable| builder.read_elements(variable, self.length));
        let (mut indices, mut new_draws) = (Vec::from_iter(0..self.length as u32), Vec::new());
        for (index, &draws) in indices.iter_mut().zip(setup.draws.array_windows::<2>()) {
            if draws.iter().any(|&draw| draw as usize >= self.length) {
                *index = (self.length + new_draws.len()) as u32;
                new_draws.push(draws);
            }
        }
        if new_draws.is_empty() {
            return steps;
        }
        let planes = self.read_mask_planes(builder);
        let operands = [
            (self.read_products(builder), 0),
            (self.read_cofactors(builder), 0),
            (pack_pair(builder, &planes), 1),
        ];
        let [products, cofactors, masks] = operands.map(|(vector, side)| {
            vector.map(|plane| {
                builder.gather_list(plane, new_draws.iter().map(|draws| draws[side]).collect())
            })
        });
        let inverses = invert_public_vector(builder, products);
        let inverses = multiply_vectors(builder, inverses, cofactors);
        let (new_steps, indices) = (
            multiply_vectors(builder, inverses, masks),
            Arc::from(indices),
        );
        [0, 1].map(|byte| {
            let steps = builder.concatenate_values(&[steps[byte], new_steps[byte]]);
            builder.gather_list(steps, Arc::clone(&indices))
        })
    }

    fn iter_testable_draws(&self) -> impl Iterator<Item = usize> + use<> {
        ((0..self.length).step_by(self.test_stride)).chain(self.length..self.get_draw_count())
    }

    fn read_products(&self, builder: &mut Builder) -> [NodeId; 2] {
        PRODUCTS.map(|variable| builder.read_published(variable, self.get_draw_count()))
    }

    fn read_mask_planes(&self, builder: &mut Builder) -> Vec<NodeId> {
        let read_plane = |bit| {
            let plane = NAMESPACE.read_mask_bits(builder, bit, self.get_draw_count() - 1);
            prepend_unit(builder, plane, bit)
        };
        (0..16).map(read_plane).collect()
    }

    fn read_cofactors(&self, builder: &mut Builder) -> [NodeId; 2] {
        [0, 1].map(|byte| {
            let plane = NAMESPACE.read_mask_bytes(builder, byte, self.get_draw_count() - 1);
            prepend_unit(builder, plane, byte)
        })
    }
}

/// Prepends draw 0, which is 1, to the `plane` with `index`.
fn prepend_unit(builder: &mut Builder, plane: NodeId, index: usize) -> NodeId {
    let unit = builder.create_constant((index == 0).into(), 1);
    builder.concatenate_values(&[unit, plane])
}
