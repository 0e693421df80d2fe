//! Extracts `k` uniform masks from the integers of `t + k` dealers, in both fields.
//!
//! A dealer's vector is a polynomial modulo `y^h + 1`, whose coefficients are runs of rows. A product
//! with `y` rotates the rows and negates those that wrap around, which is local on bits too. Dealer `d`
//! has its own power `w_d` of `y`, and mask `i` is the sum of `w_d^i` times its vector. The differences
//! of these powers are units, so any `k` dealers make the masks uniform.
//!
//! A radix-2 transform shares the additions between the masks. On bits it adds limbs, which grow by
//! one bit per level, so no carry crosses a limb. A negation is the complement of all bits, and the
//! prime field subtracts from the same constant.

use quorate_math::{Field, PRIME_MODULUS, SharingParameters};

use crate::Builder;
use crate::gadgets::add_three_planes;
use crate::stage::{NodeId, PRIME_BIT_COUNT};

/// Wider limbs have fewer extra bits, and take one layer more per bit.
const LIMB_BIT_COUNT: usize = 7;
const LIMB_COUNT: usize = PRIME_BIT_COUNT.div_ceil(LIMB_BIT_COUNT);

/// The shares of one row of a bundle cost as much traffic as this many gates.
const BUNDLE_ROW_GATE_COUNT: usize = 19;

/// The same for a packed bundle, whose integers are not packed.
const PACKED_BUNDLE_ROW_GATE_COUNT: usize = 32;

/// What the further rounds of a transform count as, in gates per row.
const TRANSFORM_LATENCY_GATE_COUNT: usize = 60;

/// The dimensions of the extraction for one list length and threshold.
#[derive(Clone, Copy, Debug)]
pub(in crate::report) struct Extraction {
    threshold: usize,
    /// `k`.
    mask_count: usize,
    /// The number of a dealer's rows is a multiple of this.
    row_alignment: usize,
}

/// Integers as an array `[block][mask][row]` of one field.
trait Summands: Sized {
    /// Applies a rearrangement to every vector.
    fn map_vectors(&self, map: impl FnMut(NodeId) -> NodeId) -> Self;

    /// Negates the elements at which `is_negated` is 1, after `level` levels of additions.
    fn negate_elements(&self, builder: &mut Builder, is_negated: &[u8], level: usize) -> Self;

    fn add_elements(&self, builder: &mut Builder, other: &Self) -> Self;
}

impl Extraction {
    /// Returns the extraction with the least traffic. At most `1.5t + 1` parties deal, so that
    /// spare dealers remain when t parties are down.
    pub fn new(threshold: usize) -> Self {
        let create_candidate = |mask_count| Self::with_mask_count(threshold, mask_count);
        ((2..=threshold / 2 + 1).map(create_candidate)).fold(create_candidate(1), |best, other| {
            std::cmp::min_by_key(best, other, Self::estimate_row_gate_count)
        })
    }

    /// Returns the extraction with the least traffic for one lane of `row_count` rows, if a whole packed quorum
    /// deals. Its vectors of bits have whole bytes.
    pub fn for_lane(parameters: SharingParameters, row_count: usize) -> Self {
        let (threshold, dealer_count) = (parameters.threshold, parameters.get_quorum_size());
        let create_candidate = |mask_count| {
            let mut extraction = Self::with_mask_count(threshold, mask_count);
            extraction.row_alignment = extraction.row_alignment.next_multiple_of(8);
            extraction
        };
        let count_gates = |extraction: &Self| {
            let dealer_row_gate_count =
                extraction.count_shared_gates() + dealer_count * PACKED_BUNDLE_ROW_GATE_COUNT;
            extraction.count_dealer_rows(row_count) * dealer_row_gate_count
                + row_count * extraction.count_final_gates()
        };
        ((2..=dealer_count - threshold).map(create_candidate))
            .fold(create_candidate(1), |best, other| {
                std::cmp::min_by_key(best, other, count_gates)
            })
    }

    /// Returns the extraction with the most dealers that [`Self::new`] considers.
    pub fn with_smallest_bundles(threshold: usize) -> Self {
        Self::with_mask_count(threshold, threshold / 2 + 1)
    }

    fn with_mask_count(threshold: usize, mask_count: usize) -> Self {
        let mut extraction = Self {
            threshold,
            mask_count,
            row_alignment: 1,
        };
        extraction.row_alignment = extraction.get_coefficient_count();
        extraction
    }

    /// Returns the extraction that applies this one to each of `lane_count` interleaved lanes.
    pub fn with_interleaved_lanes(self, lane_count: usize) -> Self {
        Self {
            row_alignment: lane_count * self.row_alignment,
            ..self
        }
    }

    pub fn get_dealer_count(&self) -> usize {
        self.threshold + self.mask_count
    }

    /// Returns the number of integers in one dealer's bundle, for masks of `row_count` rows in all.
    pub fn count_dealer_rows(&self, row_count: usize) -> usize {
        (row_count.div_ceil(self.mask_count)).next_multiple_of(self.row_alignment)
    }

    /// Returns the mask of `row_count` rows in the prime field, from each dealer's integers.
    pub fn extract_integers(
        &self,
        builder: &mut Builder,
        dealt: &[NodeId],
        row_count: usize,
    ) -> NodeId {
        let summands = self.concatenate_dealers(builder, dealt.to_vec());
        let blocks = self.transform_summands(builder, summands, row_count);
        builder.add_values(&blocks)
    }

    /// Returns, per power of two, bits whose weighted sum is the same mask modulo the prime, from each
    /// dealer's bit planes.
    pub fn extract_columns(
        &self,
        builder: &mut Builder,
        dealt: &[Vec<NodeId>],
        row_count: usize,
    ) -> Vec<Vec<NodeId>> {
        let planes = Vec::from_iter((0..PRIME_BIT_COUNT).map(|bit| {
            self.concatenate_dealers(builder, dealt.iter().map(|planes| planes[bit]).collect())
        }));
        let limbs = Limbs(planes.chunks(LIMB_BIT_COUNT).map(<[_]>::to_vec).collect());
        let mut columns = vec![Vec::new(); PRIME_BIT_COUNT];
        for Limbs(limbs) in self.transform_summands(builder, limbs, row_count) {
            for (limb, planes) in limbs.into_iter().enumerate() {
                for (bit, plane) in (limb * LIMB_BIT_COUNT..).zip(planes) {
                    columns[bit % PRIME_BIT_COUNT].push(plane);
                }
            }
        }
        columns
    }

    fn get_level_count(&self) -> usize {
        self.mask_count.next_power_of_two().ilog2() as usize
    }

    /// Returns the number of transforms, whose results are the summands of the masks.
    fn get_block_count(&self) -> usize {
        self.get_dealer_count()
            .div_ceil(1 << self.get_level_count())
    }

    /// Returns `h`. The order of `y` is `2h`.
    fn get_coefficient_count(&self) -> usize {
        match self.get_level_count() {
            0 => 1,
            level_count => self.get_block_count().next_power_of_two() << (level_count - 1),
        }
    }

    fn estimate_row_gate_count(&self) -> usize {
        let bundle_gate_count = self.get_dealer_count() * BUNDLE_ROW_GATE_COUNT;
        (self.count_shared_gates() + bundle_gate_count) / self.mask_count + self.count_final_gates()
    }

    /// Returns the gates of all levels but the last, per row of a dealer.
    fn count_shared_gates(&self) -> usize {
        let (level_count, block_count) = (self.get_level_count(), self.get_block_count());
        let count_level_gates = |level: usize| {
            let pair_count = block_count << (level_count - 1 - level);
            pair_count * self.mask_count.min(2 << level) * count_limb_bits(level)
        };
        (0..level_count.saturating_sub(1))
            .map(count_level_gates)
            .sum()
    }

    /// Returns the gates of the carry-save tree and those that the rounds count as, per row of the masks.
    fn count_final_gates(&self) -> usize {
        let level_count = self.get_level_count();
        (self.get_block_count() << level_count.min(1))
            * count_limb_bits(level_count.saturating_sub(1))
            + level_count.min(1) * TRANSFORM_LATENCY_GATE_COUNT
    }

    /// Appends dealers of zeros to fill the last transform.
    fn concatenate_dealers(&self, builder: &mut Builder, mut dealt: Vec<NodeId>) -> NodeId {
        let zeros = builder.create_constant(0, builder.get_length(dealt[0]));
        dealt.resize(self.get_block_count() << self.get_level_count(), zeros);
        builder.concatenate_values(&dealt)
    }

    /// Returns the summands of the first `row_count` rows of the concatenated masks.
    fn transform_summands<S: Summands>(
        &self,
        builder: &mut Builder,
        summands: S,
        row_count: usize,
    ) -> Vec<S> {
        let (length, level_count) = (self.count_dealer_rows(row_count), self.get_level_count());
        // A level leaves its addition to the next one, and the last level to the caller's carry-save tree.
        let mut halves = vec![summands];
        for level in 0..level_count {
            if let [left, right] = &halves[..] {
                halves = vec![left.add_elements(builder, right)];
            }
            let array = Array {
                block_count: self.get_block_count() << (level_count - 1 - level),
                mask_count: self.mask_count.min(2 << level),
                length,
                level,
            };
            let [left, right] = [0, 1].map(|half| {
                halves[0].map_vectors(|vector| array.repeat_half(builder, vector, half))
            });
            halves = vec![left, array.rotate_masks(builder, right, length >> level)];
        }
        let array = Array {
            block_count: 1,
            mask_count: self.mask_count,
            length,
            level: level_count.saturating_sub(1),
        };
        let block_length = self.mask_count * length;
        let finish_block = |(half, block): (&S, usize)| {
            let masks = half.map_vectors(|vector| {
                builder.gather_strided(vector, block * block_length, &[(block_length, 1)])
            });
            let step = block * length / self.get_coefficient_count();
            (array.rotate_masks(builder, masks, step))
                .map_vectors(|vector| builder.gather_strided(vector, 0, &[(row_count, 1)]))
        };
        (halves.iter())
            .flat_map(|half| (0..self.get_block_count()).map(move |block| (half, block)))
            .map(finish_block)
            .collect()
    }
}

/// Returns the number of bits of all limbs after `level` levels of additions.
fn count_limb_bits(level: usize) -> usize {
    PRIME_BIT_COUNT + level * LIMB_COUNT
}

/// The shape of an array `[block][mask][row]`, and the number of additions behind its elements.
#[derive(Clone, Copy)]
struct Array {
    block_count: usize,
    mask_count: usize,
    length: usize,
    level: usize,
}

impl Array {
    /// Returns one half of the blocks of the previous level, with their masks repeated.
    fn repeat_half(self, builder: &mut Builder, vector: NodeId, half: usize) -> NodeId {
        let (block_count, old_length) = (self.block_count, self.length << self.level);
        let axes = [(block_count, old_length), (2, 0), (old_length, 1)];
        let doubled = builder.gather_strided(vector, half * block_count * old_length, &axes);
        let new_length = self.mask_count * self.length;
        builder.gather_strided(
            doubled,
            0,
            &[(block_count, 2 * old_length), (new_length, 1)],
        )
    }

    /// Rotates mask `i` of each block by `i * step` rows, fewer than twice its length. Each wrap-around
    /// negates a row.
    fn rotate_masks<S: Summands>(self, builder: &mut Builder, summands: S, step: usize) -> S {
        let (block_count, mask_count, length) = (self.block_count, self.mask_count, self.length);
        if mask_count == 1 || step == 0 {
            return summands;
        }
        let rotated = summands.map_vectors(|vector| {
            let axes = [(block_count * mask_count, length), (3, 0), (length, 1)];
            let tripled = builder.gather_strided(vector, 0, &axes);
            let axes = [
                (block_count, 3 * mask_count * length),
                (mask_count, 3 * length + step),
                (length, 1),
            ];
            builder.gather_strided(tripled, 0, &axes)
        });
        let mut is_negated = Vec::with_capacity(mask_count * length);
        for shift in (0..mask_count).map(|mask| mask * step) {
            let (parity, wrapped_count) = ((shift / length % 2) as u8, shift % length);
            is_negated.extend(std::iter::repeat_n(parity, length - wrapped_count));
            is_negated.extend(std::iter::repeat_n(1 - parity, wrapped_count));
        }
        rotated.negate_elements(builder, &is_negated.repeat(block_count), self.level)
    }
}

impl Summands for NodeId {
    fn map_vectors(&self, mut map: impl FnMut(NodeId) -> NodeId) -> Self {
        map(*self)
    }

    fn negate_elements(&self, builder: &mut Builder, is_negated: &[u8], level: usize) -> Self {
        let limb_maxima = (0..PRIME_BIT_COUNT).step_by(LIMB_BIT_COUNT).map(|start| {
            let end = PRIME_BIT_COUNT.min(start + LIMB_BIT_COUNT) + level;
            (1u128 << end) - (1 << start)
        });
        let all_ones = (limb_maxima.sum::<u128>() % u128::from(PRIME_MODULUS)) as u64;
        let [signs, offsets] = [[1, PRIME_MODULUS - 1], [0, all_ones]].map(|values| {
            let elements = Vec::from_iter(is_negated.iter().map(|&flag| values[usize::from(flag)]));
            builder.create_literal(Field::Prime.encode_elements(&elements).into())
        });
        builder.multiply_and_add(signs, *self, offsets)
    }

    fn add_elements(&self, builder: &mut Builder, other: &Self) -> Self {
        builder.add_values(&[*self, *other])
    }
}

/// The bit planes of each limb, the least significant first.
struct Limbs(Vec<Vec<NodeId>>);

impl Summands for Limbs {
    fn map_vectors(&self, mut map: impl FnMut(NodeId) -> NodeId) -> Self {
        let map_limb = |planes: &Vec<NodeId>| planes.iter().map(|&plane| map(plane)).collect();
        Self(self.0.iter().map(map_limb).collect())
    }

    fn negate_elements(&self, builder: &mut Builder, is_negated: &[u8], _: usize) -> Self {
        let flips = builder.create_literal(is_negated.to_vec().into());
        self.map_vectors(|plane| builder.add_values(&[plane, flips]))
    }

    /// A ripple-carry adder. Its sums are linear, so the levels share their layers.
    fn add_elements(&self, builder: &mut Builder, other: &Self) -> Self {
        let add_limbs = |(left, right): (&Vec<NodeId>, &Vec<NodeId>)| {
            let mut carry = builder.create_constant(0, builder.get_length(left[0]));
            let mut planes = Vec::with_capacity(left.len() + 1);
            for (&left, &right) in left.iter().zip(right) {
                let sum;
                (sum, carry) = add_three_planes(builder, [carry, left, right]);
                planes.push(sum);
            }
            planes.push(carry);
            planes
        };
        Self(self.0.iter().zip(&other.0).map(add_limbs).collect())
    }
}

#[cfg(test)]
mod tests {
    use quorate_math::split_bit_planes;
    use rand::SeedableRng;
    use rand::seq::index::sample;
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::InputKind;
    use crate::stage::InputId;
    use crate::testing::evaluate_value;

    const FIELD: Field = Field::Prime;
    const INPUT: InputId = InputId::from_dealer(0, 0);

    /// Returns the mask for the concatenated `integers` of all dealers.
    fn compute_mask(extraction: Extraction, integers: &[u8], row_count: usize) -> Vec<u64> {
        let (mut builder, length) = (Builder::new(FIELD), extraction.count_dealer_rows(row_count));
        let dealt = (0..extraction.get_dealer_count())
            .map(|dealer| builder.read_input(INPUT, dealer * length, length));
        let dealt = Vec::from_iter(dealt);
        let mask = extraction.extract_integers(&mut builder, &dealt, row_count);
        evaluate_value(builder, mask, &[(INPUT, InputKind::Integers, integers)]).0
    }

    #[test]
    fn both_fields_extract_the_same_mask_at_every_threshold() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        for threshold in 1..50 {
            let (extraction, row_count) = (Extraction::new(threshold), 1100 + threshold);
            let length = extraction.count_dealer_rows(row_count);
            let integers = FIELD.sample_vector(extraction.get_dealer_count() * length, &mut rng);
            let stride_bits = (integers.len() / 8).next_multiple_of(128);
            let mut planes = vec![0; PRIME_BIT_COUNT * stride_bits / 8];
            split_bit_planes(&mut planes, stride_bits / 8, &integers);

            let mut builder = Builder::new(Field::Binary);
            let dealt = Vec::from_iter((0..extraction.get_dealer_count()).map(|dealer| {
                let offsets = (0..PRIME_BIT_COUNT).map(|bit| bit * stride_bits + dealer * length);
                Vec::from_iter(offsets.map(|offset| builder.read_input(INPUT, offset, length)))
            }));
            let columns = extraction.extract_columns(&mut builder, &dealt, row_count);
            let bits = builder.concatenate_values(&columns.concat());
            let (bits, _) = evaluate_value(builder, bits, &[(INPUT, InputKind::Bits, &planes)]);
            let shifts = (0..)
                .zip(&columns)
                .flat_map(|(shift, column)| vec![shift; column.len()]);
            let mut mask = vec![0; row_count];
            for (plane, shift) in bits.chunks(row_count).zip(shifts) {
                for (sum, bit) in mask.iter_mut().zip(plane) {
                    *sum = FIELD.add_elements(*sum, bit << shift);
                }
            }
            assert!(
                mask == compute_mask(extraction, &integers, row_count),
                "{extraction:?}"
            );
        }
    }

    #[test]
    fn the_dealers_outside_a_coalition_make_the_mask_uniform() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        for (threshold, mask_count, coalition_count) in [
            (3, 1, 20),
            (3, 2, 60),
            (6, 3, 200),
            (10, 6, 100),
            (33, 15, 2),
        ] {
            let extraction = Extraction::with_mask_count(threshold, mask_count);
            let (length, dealer_count) =
                (extraction.get_coefficient_count(), threshold + mask_count);
            let (row_count, zeros) = (mask_count * length, vec![0; 8 * dealer_count * length]);
            let offsets = compute_mask(extraction, &zeros, row_count);
            let images = Vec::from_iter((0..dealer_count * length).map(|index| {
                let mut unit = zeros.clone();
                FIELD.write_element(&mut unit, index, 1);
                let image = compute_mask(extraction, &unit, row_count).into_iter();
                Vec::from_iter(
                    image
                        .zip(&offsets)
                        .map(|(value, &offset)| FIELD.subtract_elements(value, offset)),
                )
            }));
            let first_images = std::collections::BTreeSet::from_iter(images.iter().step_by(length));
            assert!(
                mask_count == 1 || first_images.len() == dealer_count,
                "{extraction:?}"
            );
            for _ in 0..coalition_count {
                let honest = sample(&mut rng, dealer_count, mask_count);
                let rows = honest
                    .iter()
                    .flat_map(|dealer| images[dealer * length..][..length].to_vec());
                assert_eq!(
                    FIELD.compute_rank(rows),
                    row_count,
                    "{extraction:?}, {honest:?}"
                );
            }
        }
    }
}
