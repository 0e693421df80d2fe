//! Converts between integers of the prime field and bit planes of the binary field, with PRSS.
//!
//! **To bits.** A checkpoint holds an integer `y` as the public `c = y + m`. The mask `m` is the sum of one
//! [`MaskSummand`] per group of parties, whose bits a binary stage shares under fresh masks. It then adds `c` and
//! the negated summands. For `0 <= x < 2^b`, `y = x * 2^s + 2^s - 1` with `s = 61 - b`. Only the columns of `x` and a few
//! guard columns are added: the carries from the others and the multiples of the prime are less than `2^s` together.
//!
//! **To integers.** A prime stage samples random bits, and stores them in integers that are converted to bits.
//! The binary stage publishes each of its bits XOR one of them. That bit is a function of the inputs, so a repeated
//! stage publishes the same value.

use quorate_math::{Field, Subset};

use super::{Planner, Storage, TaskCost, Vector};
use crate::gadgets::{
    SumReader, compress_columns_modulo_prime, count_bits, sum_columns, sum_columns_modulo_prime,
};
use crate::integer::combine_values;
use crate::stage::{MaskSummand, NodeId, PRIME_BIT_COUNT};
use crate::{Builder, ProgramContext};

/// The widest integers that leave room for the guard columns of every cluster.
const MAX_SHIFTED_BIT_COUNT: usize = 56;

/// The layers of the summands' opening, of their carry-save tree and of the final adder.
const CONVERSION_LAYER_COUNT: usize = 12;

/// The planes that a party holds per column of the sum, with 11 parties.
const COLUMN_VECTOR_COUNT: usize = 13;

/// The most integers that one task converts to bits, and the most bits that one task converts back.
const MAX_INTEGER_COUNT: usize = 1 << 16;
const MAX_BIT_COUNT: usize = 1 << 19;

/// The most random bits that are sampled before the binary stages that compute their result bits. Each takes 8 bytes
/// in every checkpoint until it is used, and later ones take two more stages.
const MAX_EARLY_BIT_COUNT: usize = 1 << 22;

impl Planner {
    /// Starts a plan of the prime field that needs PRSS. It converts to bits for every operation of at least
    /// `min_converted_count` comparisons.
    pub fn with_conversions(min_converted_count: usize) -> Self {
        Self {
            min_converted_count: Some(min_converted_count),
            ..Self::new(Field::Prime)
        }
    }

    /// Returns whether any operation so far runs on bits.
    pub fn has_conversions(&self) -> bool {
        (self.min_converted_count).is_some_and(|min_count| self.max_comparison_count >= min_count)
    }

    /// Returns whether an operation runs on bits, if it takes `comparison_count` comparisons in the prime field.
    pub fn should_convert(&mut self, comparison_count: usize) -> bool {
        self.max_comparison_count = self.max_comparison_count.max(comparison_count);
        (self.min_converted_count).is_some_and(|min_count| comparison_count >= min_count)
    }

    /// Returns the largest argument of [`Self::should_convert`] so far.
    pub fn get_max_comparison_count(&self) -> usize {
        self.max_comparison_count
    }

    /// Returns the bit planes of `length` public integers, the least significant first.
    pub fn create_planes(
        &mut self,
        length: usize,
        bit_count: usize,
        get_integer: impl Fn(usize) -> i64 + Clone + Send + Sync + 'static,
    ) -> Vec<Vector> {
        Vec::from_iter((0..bit_count).map(|bit| {
            let get_integer = get_integer.clone();
            self.add_source_in(Field::Binary, length, true, move |builder, _| {
                let get_bit = |index| (get_integer(index) >> bit & 1) as u8;
                match length {
                    1 => builder.create_constant(get_bit(0).into(), 1),
                    _ => builder.create_literal((0..length).map(get_bit).collect()),
                }
            })
        }))
    }

    /// Returns the bit planes of `value + offset`, which must be from 0 to `2^bit_count - 1` and below `2^60`.
    pub fn convert_to_planes(
        &mut self,
        value: Vector,
        offset: i64,
        bit_count: usize,
    ) -> Vec<Vector> {
        let shift = match bit_count <= MAX_SHIFTED_BIT_COUNT {
            true => PRIME_BIT_COUNT - bit_count,
            false => 0,
        };
        let column_count = bit_count + PRIME_BIT_COUNT - MAX_SHIFTED_BIT_COUNT;
        let cost = TaskCost::new(CONVERSION_LAYER_COUNT, COLUMN_VECTOR_COUNT * column_count);
        self.join_chunks(&[value], MAX_INTEGER_COUNT, |planner, chunks| {
            let length = chunks[0].length;
            let stored = planner.add_task(
                chunks,
                &[length],
                TaskCost::default(),
                move |builder, nodes| {
                    let value = combine_values(builder, &[(1, nodes[0])], offset);
                    vec![combine_values(
                        builder,
                        &[(1 << shift, value)],
                        (1 << shift) - 1,
                    )]
                },
            )[0];
            let recipe = move |builder: &mut _, _: &_, context: &_| {
                subtract_mask(builder, context, stored, shift, bit_count)
            };
            let (form, lengths) = ((Field::Binary, Storage::Masked), vec![length; bit_count]);
            planner.push_computation(form, &[stored], &lengths, cost, Box::new(recipe))
        })
    }

    /// Returns `bits` in the prime field, as a view.
    pub fn convert_bits(&mut self, bits: Vector) -> Vector {
        self.convert_some_bits(bits, bits.length)
    }

    /// Like [`Self::convert_bits`], for some of the `total_count` bits of one result.
    fn convert_some_bits(&mut self, bits: Vector, total_count: usize) -> Vector {
        self.join_chunks(&[bits], MAX_BIT_COUNT, |planner, chunks| {
            let length = chunks[0].length;
            let phase =
                planner.find_phase(chunks) + 2 * usize::from(total_count > MAX_EARLY_BIT_COUNT);
            let (masks, mask_planes) = planner.sample_masks(length, phase);
            let publish_bits = move |builder: &mut Builder, nodes: &[NodeId], _: &_| {
                let masks = builder.concatenate_values(&nodes[1..]);
                let masks = builder.gather_strided(masks, 0, &[(length, 1)]);
                vec![builder.publish_masked(nodes[0], masks)]
            };
            let published = planner.push_computation(
                (Field::Binary, Storage::Published),
                &[chunks, &mask_planes].concat(),
                &[length],
                TaskCost::new(1, 1),
                Box::new(publish_bits),
            );
            vec![
                planner.add_view(&[masks, published[0]], length, move |builder, nodes| {
                    let masks = builder.gather_strided(nodes[0], 0, &[(length, 1)]);
                    let signs = combine_values(builder, &[(-2, nodes[1])], 1);
                    builder.multiply_and_add(signs, masks, nodes[1])
                }),
            ]
        })[0]
    }

    /// Returns the integers with the bit `planes`, in two's complement if `is_signed`.
    pub fn convert_from_planes(&mut self, planes: &[Vector], is_signed: bool) -> Vector {
        let mut bits = self.join_chunks(planes, MAX_BIT_COUNT / planes.len(), |planner, chunks| {
            let mut bits = planner.convert_each_plane(chunks, planes.len() * planes[0].length);
            let mut summands = Vec::from_iter(
                bits.iter()
                    .enumerate()
                    .map(|(bit, &plane)| (1 << bit, plane)),
            );
            summands[planes.len() - 1].0 *= if is_signed { -1 } else { 1 };
            bits.push(planner.combine_vectors(&summands, 0));
            bits
        });
        let integers = bits.remove(planes.len());
        if !is_signed {
            self.decompositions.insert(integers.get_variable(), bits);
        }
        integers
    }

    /// Returns the low `bit_count` bits of `value` in the prime field, if [`Self::convert_from_planes`] has converted them.
    pub fn find_decomposition(&self, value: Vector, bit_count: usize) -> Option<Vec<Vector>> {
        Some(
            self.decompositions
                .get(&value.get_variable())?
                .get(..bit_count)?
                .to_vec(),
        )
    }

    /// Like [`Self::convert_bits`] for each of the `planes`, which have one length and are part of `total_count` bits.
    pub fn convert_each_plane(&mut self, planes: &[Vector], total_count: usize) -> Vec<Vector> {
        let (length, bits) = (planes[0].length, self.concatenate_vectors(planes));
        let bits = self.convert_some_bits(bits, total_count);
        let starts = (0..bits.length).step_by(length);
        Vec::from_iter(starts.map(|start| self.slice_vector(bits, start..start + length)))
    }

    /// Returns at least `length` random bits in the prime field, and slices of the same bits in the binary field for
    /// the tasks of `phase`. They are sampled in the phase before it, so that few checkpoints hold them.
    fn sample_masks(&mut self, length: usize, phase: usize) -> (Vector, Vec<Vector>) {
        let slice_length = length.div_ceil(MAX_SHIFTED_BIT_COUNT);
        let length = slice_length * MAX_SHIFTED_BIT_COUNT;
        let masks = self.push_computation(
            (Field::Prime, Storage::Sampled),
            &[],
            &[length],
            TaskCost::new(0, 2),
            Box::new(move |builder, _, _| vec![builder.sample_bits(length)]),
        )[0];
        self.get_producer_mut(masks).phase = phase.saturating_sub(1) & !1;
        let integers = self.add_view(&[masks], slice_length, move |builder, nodes| {
            let summands = Vec::from_iter((0..MAX_SHIFTED_BIT_COUNT).map(|bit| {
                let slice =
                    builder.gather_strided(nodes[0], bit * slice_length, &[(slice_length, 1)]);
                (1 << bit, slice)
            }));
            combine_values(builder, &summands, 0)
        });
        (
            masks,
            self.convert_to_planes(integers, 0, MAX_SHIFTED_BIT_COUNT),
        )
    }
}

/// Returns `bit_count` bit planes of the `stored` integers, from bit `shift` on.
fn subtract_mask(
    builder: &mut Builder,
    context: &ProgramContext,
    stored: Vector,
    shift: usize,
    bit_count: usize,
) -> Vec<NodeId> {
    let (variable, length) = (stored.get_variable(), stored.length);
    let group_count = Subset::list_holder_groups(context.party_count, context.threshold).len();
    // Each group's summand loses less than one unit of the first column, and so does the public value.
    let first_bit = shift.saturating_sub(count_bits(group_count as u128));
    let mut columns = Vec::from_iter(
        (first_bit..PRIME_BIT_COUNT)
            .map(|bit| vec![builder.read_published_bits(variable, bit, length)]),
    );
    for group_index in 0..group_count {
        let planes = builder.open_mask_summand(MaskSummand {
            variable,
            element_count: length,
            group_index,
            group_count,
            first_bit,
        });
        for (column, plane) in columns.iter_mut().zip(planes) {
            column.push(builder.complement_bits(plane));
        }
    }
    if shift == 0 {
        let columns = compress_columns_modulo_prime(builder, columns);
        return sum_columns_modulo_prime(builder, columns, bit_count, SumReader::NextLayer);
    }
    sum_columns(builder, columns, length, SumReader::NextLayer).split_off(shift - first_bit)
}
