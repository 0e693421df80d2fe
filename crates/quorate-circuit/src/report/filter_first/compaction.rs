//! Moves the keys of secretly flagged rows to consecutive slots, and reveals only their number.
//!
//! The rows are put in a public random order, and form an array `[member][group]`. The flagged members
//! move to the front of their group, and each group then moves by the number of flags before it. That
//! number is hypergeometric, so only the slots in a band around its mean are tested.

use std::ops::Range;
use std::sync::Arc;

use quorate_math::Keystream;

use super::counter::{MaskProducts, MaskedPrefixes, PART_COUNT, PrefixCounter};
use super::extension::GROUP_ORDER;
use super::shape::{BYTE_COST, GATE_COST, KEY_SIZE_BYTES};
use crate::Builder;
use crate::integer::multiply_matrix;
use crate::report::variables::VariableArray;
use crate::stage::{NodeId, Term};

const MEMBER_COUNT: usize = 16;

/// The most flagged rows. The tested prefix sums must be distinct modulo [`GROUP_ORDER`].
pub(super) const MAX_SLOT_COUNT: usize = GROUP_ORDER - MEMBER_COUNT;

/// The groups of a tile share a band and a matrix product.
const MAX_TILE_COUNT: usize = 32;

/// A prefix sum leaves its band on one side with probability `e^-TAIL_EXPONENT` at most, and any of
/// those at the boundaries of the tiles with less than 2^-40.
const TAIL_EXPONENT: usize = 32;

/// The gates per row for the ordinals and the counter's masks.
const ROW_GATE_COUNT: usize = 70;

/// The dimensions of a compaction.
#[derive(Clone, Copy, Debug)]
pub(super) struct Compaction {
    pub counter: PrefixCounter,
}

/// The planes `[member][ordinal]` of consecutive members: whether the member is flagged, and follows
/// exactly `ordinal` flagged ones.
struct Ordinals(Vec<Vec<NodeId>>);

impl Compaction {
    pub fn new(row_count: usize) -> Self {
        let group_count = row_count.div_ceil(MEMBER_COUNT);
        Self {
            counter: PrefixCounter { group_count },
        }
    }

    /// Returns the number of rows, padding included.
    pub fn get_row_count(&self) -> usize {
        MEMBER_COUNT * self.counter.group_count
    }

    /// Returns the traffic for `slot_count` flagged rows, in the units of [`GATE_COST`].
    pub fn estimate_cost(&self, slot_count: usize) -> usize {
        let group_count = self.counter.group_count;
        self.get_row_count() * (ROW_GATE_COUNT * GATE_COST + KEY_SIZE_BYTES * BYTE_COST)
            + group_count * self.get_band(group_count / 2, slot_count).len() * GATE_COST
    }

    /// Reveals the masked prefix sums of the `flags`, in the third layer after them, and stores the
    /// ordinals within each half of a group.
    pub fn count_flags(&self, builder: &mut Builder, flags: NodeId, products: &MaskProducts) {
        let group_count = self.counter.group_count;
        let padding = builder.create_constant(0, self.get_row_count() - builder.get_length(flags));
        let flags = builder.concatenate_values(&[flags, padding]);
        let flags = builder.gather_list(flags, self.order_rows(products));
        let mut parts = Vec::from_iter((0..MEMBER_COUNT).map(|member| {
            let plane = builder.gather_strided(flags, member * group_count, &[(group_count, 1)]);
            Ordinals(vec![vec![plane]])
        }));
        while parts.len() > 2 {
            if parts.len() == PART_COUNT {
                let exceeds = Vec::from_iter(parts.iter().map(|part| part.test_counts(builder)));
                self.counter.reveal_counts(builder, products, &exceeds);
            }
            let join_pair = |pair: &[Ordinals]| pair[0].append_members(builder, &pair[1]);
            parts = parts.chunks(2).map(join_pair).collect();
        }
        for (index, plane) in (parts.iter().flat_map(|half| half.0.concat())).enumerate() {
            builder.store_variable(VariableArray::Ordinals.get_id(index), plane);
        }
    }

    /// Keeps the variables of [`Self::count_flags`] for a later stage.
    pub fn retain_ordinals(&self, builder: &mut Builder) {
        for index in 0..MEMBER_COUNT / 2 * (MEMBER_COUNT / 2 + 1) {
            builder.retain_variable(VariableArray::Ordinals.get_id(index));
        }
        self.counter.retain_mask_digits(builder);
    }

    /// Returns the flagged keys `[slot][byte]` in layer 3, in the stage after [`Self::count_flags`].
    /// There is one of the `byte_planes` per byte of the keys of all rows, padding included.
    pub fn compact_keys(
        &self,
        builder: &mut Builder,
        byte_planes: &[NodeId],
        products: &MaskProducts,
        prefixes: &MaskedPrefixes,
    ) -> NodeId {
        let (group_count, size_bytes) = (self.counter.group_count, byte_planes.len());
        let keys = self.compact_groups(builder, byte_planes, &self.order_rows(products));
        let mask_digits = self.counter.read_mask_digits(builder);
        let tile_size = group_count.div_ceil(MAX_TILE_COUNT);
        let move_tile = |start: usize| {
            let groups = start..group_count.min(start + tile_size);
            let bands = [start, groups.end].map(|group| self.get_band(group, prefixes.total));
            let slots = bands[0].start..bands[0].end.max(bands[1].end) - 1;
            // Candidate `slot + index` moves the key with the ordinal `MEMBER_COUNT - 1 - index` there.
            let first_candidate = GROUP_ORDER + slots.start - (MEMBER_COUNT - 1);
            let candidate_count = slots.len() + MEMBER_COUNT;
            let is_prefix = self.counter.test_prefixes(
                builder,
                mask_digits,
                prefixes,
                groups.clone(),
                first_candidate..first_candidate + candidate_count,
            );
            let band = builder.gather_strided(is_prefix, MEMBER_COUNT - 1, &[(bands[0].len(), 1)]);
            let is_in_band = builder.sum_axis(band, bands[0].len(), 1);
            let is_outside_band = builder.complement_bits(is_in_band);
            builder.assert_zero(is_outside_band);

            let axes = [
                (size_bytes, group_count),
                (MEMBER_COUNT, size_bytes * group_count),
                (groups.len(), 1),
            ];
            let tile = builder.gather_strided(keys, start, &axes);
            let axes = [
                (MEMBER_COUNT, 1),
                (groups.len(), candidate_count),
                (slots.len(), 1),
            ];
            let selector = builder.gather_strided(is_prefix, 0, &axes);
            let moved = multiply_matrix(builder, tile, MEMBER_COUNT * groups.len(), selector);
            let parts = [
                builder.create_constant(0, slots.start * size_bytes),
                builder.gather_strided(moved, 0, &[(slots.len(), 1), (size_bytes, slots.len())]),
                builder.create_constant(0, (prefixes.total - slots.end) * size_bytes),
            ];
            builder.concatenate_values(&parts)
        };
        let tiles = Vec::from_iter((0..group_count).step_by(tile_size).map(move_tile));
        builder.add_values(&tiles)
    }

    /// Returns the flagged keys `[ordinal][byte][group]`, from the last ordinal down. The rest are zero.
    fn compact_groups(
        &self,
        builder: &mut Builder,
        byte_planes: &[NodeId],
        order: &Arc<[u32]>,
    ) -> NodeId {
        let (group_count, size_bytes) = (self.counter.group_count, byte_planes.len());
        let mut planes = (0..)
            .map(|index| builder.read_bits(VariableArray::Ordinals.get_id(index), group_count));
        let [first, second] = [(); 2].map(|()| {
            let read_member = |count| planes.by_ref().take(count).collect();
            Ordinals((1..=MEMBER_COUNT / 2).map(read_member).collect())
        });
        let Ordinals(ordinals) = first.append_members(builder, &second);

        let order_plane = |&plane: &NodeId| builder.gather_list(plane, order.clone());
        let keys = Vec::from_iter(byte_planes.iter().map(order_plane));
        let keys = builder.concatenate_values(&keys);
        let axes = [(size_bytes, self.get_row_count()), (group_count, 1)];
        let members = Vec::from_iter(
            (0..MEMBER_COUNT)
                .map(|member| builder.gather_strided(keys, member * group_count, &axes)),
        );
        let compacted = Vec::from_iter((0..MEMBER_COUNT).rev().map(|ordinal| {
            let terms = Vec::from_iter((ordinal..MEMBER_COUNT).map(|member| {
                let axes = [(size_bytes, 0), (group_count, 1)];
                let has_ordinal = builder.gather_strided(ordinals[member][ordinal], 0, &axes);
                Term::Product(has_ordinal, members[member])
            }));
            builder.sum_terms(size_bytes * group_count, terms)
        }));
        builder.concatenate_values(&compacted)
    }

    /// Returns the likely numbers of flags before `group`, of `total` in all: the narrower of the bounds
    /// of Hoeffding and of Bernstein, which both hold without replacement.
    fn get_band(&self, group: usize, total: usize) -> Range<usize> {
        let group_count = self.counter.group_count;
        let variance = (total * group * (group_count - group)).div_ceil(group_count.pow(2));
        let bernstein = (2 * TAIL_EXPONENT * variance).isqrt() + (2 * TAIL_EXPONENT).div_ceil(3);
        let deviation = bernstein.min((TAIL_EXPONENT * total / 2).isqrt()) + 1;
        let mean = total * group / group_count;
        mean.saturating_sub(deviation)..total.min(mean + 1 + deviation) + 1
    }

    /// Returns the row at each position of the array `[member][group]`.
    fn order_rows(&self, products: &MaskProducts) -> Arc<[u32]> {
        order_rows(self.get_row_count(), products.seed)
    }
}

/// Returns the row at each position, by a Fisher-Yates shuffle whose result no library version can change.
pub(super) fn order_rows(row_count: usize, seed: [u8; 16]) -> Arc<[u32]> {
    let mut order = Vec::from_iter(0..row_count as u32);
    let mut words = vec![0; 8 * order.len()];
    Keystream::new(seed).add_bytes(0, 0, &mut words);
    for (index, &word) in words.as_chunks().0.iter().enumerate() {
        let other = (u128::from(u64::from_le_bytes(word)) * (index as u128 + 1)) >> 64;
        order.swap(index, other as usize);
    }
    order.into()
}

impl Ordinals {
    /// Returns, for each count below the number of members, whether more members are flagged.
    fn test_counts(&self, builder: &mut Builder) -> Vec<NodeId> {
        let test_count = |count: usize| {
            let planes = self.0[count..].iter().map(|member| member[count]);
            builder.add_values(&Vec::from_iter(planes))
        };
        (0..self.0.len()).map(test_count).collect()
    }

    /// Returns the ordinals of these members followed by the `later` ones, in one layer.
    fn append_members(&self, builder: &mut Builder, later: &Self) -> Self {
        let length = builder.get_length(self.0[0][0]);
        let [zero, one] = [0, 1].map(|scalar| builder.create_constant(scalar, length));
        let reaches = [vec![one], self.test_counts(builder), vec![zero]].concat();
        let has_count = Vec::from_iter(reaches.windows(2).map(|pair| builder.add_values(pair)));
        let shift_member = |planes: &Vec<NodeId>| {
            let mut terms = vec![Vec::new(); self.0.len() + planes.len()];
            for (count, &has_count) in has_count.iter().enumerate() {
                for (ordinal, &plane) in planes.iter().enumerate() {
                    terms[count + ordinal].push(Term::Product(has_count, plane));
                }
            }
            (terms.into_iter())
                .map(|terms| builder.sum_terms(length, terms))
                .collect()
        };
        let shifted = later.0.iter().map(shift_member);
        Self(self.0.iter().cloned().chain(shifted).collect())
    }
}

#[cfg(test)]
mod tests {
    use quorate_math::Field;

    use super::*;
    use crate::InputKind;
    use crate::cleartext::CleartextEvaluator;
    use crate::stage::InputId;

    const FLAGS: InputId = InputId::from_bank(0, 0);

    /// Returns the sorted indices that a compaction finds, or `None` if its check fails. `list_flagged`
    /// gets the public order of the rows.
    fn compact_indices(
        row_count: usize,
        list_flagged: impl FnOnce(&[u32]) -> Vec<u32>,
    ) -> Option<Vec<u32>> {
        let (compaction, mut evaluator) =
            (Compaction::new(row_count), CleartextEvaluator::default());
        let counter = compaction.counter;
        let mut builder = Builder::new(Field::Binary);
        counter.draw_masks(&mut builder);
        evaluator.run_stage(builder.compile_stage()).unwrap();
        let products = counter
            .parse_products(&evaluator.get_revealed()[0])
            .unwrap();

        let mut packed = vec![0; row_count.div_ceil(8)];
        for row in list_flagged(&compaction.order_rows(&products)) {
            packed[row as usize / 8] |= 1 << (row % 8);
        }
        evaluator.set_input(FLAGS, InputKind::Bits, &packed);
        let mut builder = Builder::new(Field::Binary);
        let flags = builder.read_input(FLAGS, 0, row_count);
        compaction.count_flags(&mut builder, flags, &products);
        evaluator.run_stage(builder.compile_stage()).unwrap();
        let prefixes = (counter.parse_prefixes(&products, &evaluator.get_revealed()[1])).unwrap();

        let mut builder = Builder::new(Field::Binary);
        let byte_planes = [0, 8, 16, 24].map(|shift| {
            let bytes = (0..compaction.get_row_count()).map(|row| (row >> shift) as u8);
            builder.create_literal(bytes.collect())
        });
        let keys = compaction.compact_keys(&mut builder, &byte_planes, &products, &prefixes);
        builder.reveal_value(keys);
        evaluator.run_stage(builder.compile_stage()).ok()?;
        let keys = evaluator.get_revealed()[2].as_chunks().0.iter();
        let mut indices = Vec::from_iter(keys.map(|&key| u32::from_le_bytes(key)));
        indices.sort_unstable();
        Some(indices)
    }

    #[test]
    fn the_slots_hold_exactly_the_flagged_rows() {
        for (row_count, flagged) in [
            (1, vec![0]),
            (17, vec![16]),
            (1001, (0..1001).collect()),
            (5000, (0..5000).step_by(7).collect()),
            (20_003, (17_000..20_003).collect()),
        ] {
            assert_eq!(
                compact_indices(row_count, |_| flagged.clone()),
                Some(flagged)
            );
        }
    }

    #[test]
    fn a_prefix_sum_outside_its_band_fails_the_check() {
        for groups in [0..50, 450..500] {
            let list_flagged = |order: &[u32]| {
                (order
                    .chunks(500)
                    .flat_map(|rows| rows[groups.clone()].to_vec()))
                .collect()
            };
            assert_eq!(compact_indices(8000, list_flagged), None);
        }
    }

    #[test]
    fn a_total_that_wraps_around_fails_the_check() {
        let list_flagged = |_: &[u32]| (0..GROUP_ORDER as u32 + 300).collect();
        assert_eq!(compact_indices(70_000, list_flagged), None);
    }
}
