//! Element-wise operations on bit planes, which a plan with conversions uses for long vectors.

use super::count_bits;
use crate::Builder;
use crate::gadgets::{compare_for_product, compare_greater, divide_by_constant};
use crate::planner::{Planner, TaskCost, Vector};
use crate::stage::NodeId;

/// The most bits of all operands of one task.
const MAX_TASK_BIT_COUNT: usize = 16 << 20;

/// The widest integers that can be converted.
const MAX_BIT_COUNT: usize = 60;

/// The depth of a comparison or an addition of up to 64 bits, and of a product with its result.
pub(super) const STEP_LAYER_COUNT: usize = 8;

/// A function of flags, and of the planes of two operands that have one format.
type AlignedRecipe = fn(&mut Builder, &[NodeId], PlaneFormat, [Vec<NodeId>; 2]) -> Vec<NodeId>;

/// Integers as bit planes, the least significant first.
#[derive(Clone)]
pub(crate) struct Planes {
    pub bits: Vec<Vector>,
    /// Whether they are in two's complement.
    pub is_signed: bool,
}

/// The number and the meaning of bit planes.
#[derive(Clone, Copy)]
pub(crate) struct PlaneFormat {
    pub bit_count: usize,
    pub is_signed: bool,
}

impl PlaneFormat {
    /// Returns the narrowest format of the integers in a range, or `None` if they are too wide to convert.
    pub fn from_range([low, high]: [i64; 2]) -> Option<Self> {
        let bit_count = count_bits(high.max(!low).unsigned_abs()) + usize::from(low < 0);
        (bit_count <= MAX_BIT_COUNT).then_some(Self {
            bit_count,
            is_signed: low < 0,
        })
    }

    /// Returns `bit_count` planes in two's complement of the integers whose `planes` have this format.
    pub(super) fn extend_planes(
        self,
        builder: &mut Builder,
        planes: &[NodeId],
        bit_count: usize,
    ) -> Vec<NodeId> {
        let (mut planes, sign) = (planes.to_vec(), self.get_sign(builder, planes));
        planes.resize(bit_count, sign);
        planes
    }

    /// Returns whether each of the integers with these `planes` is negative.
    pub(super) fn get_sign(self, builder: &mut Builder, planes: &[NodeId]) -> NodeId {
        match self.is_signed {
            true => planes[self.bit_count - 1],
            false => builder.create_constant(0, builder.get_length(planes[0])),
        }
    }

    /// Returns the narrowest format that covers both.
    fn merge_with(self, other: Self) -> Self {
        let is_signed = self.is_signed || other.is_signed;
        let count_planes =
            |format: Self| format.bit_count + usize::from(is_signed && !format.is_signed);
        Self {
            bit_count: count_planes(self).max(count_planes(other)),
            is_signed,
        }
    }
}

impl Planes {
    pub(super) fn get_format(&self) -> PlaneFormat {
        PlaneFormat {
            bit_count: self.bits.len(),
            is_signed: self.is_signed,
        }
    }

    /// Applies `rearrange` to each plane.
    pub fn map_vectors(&self, rearrange: impl FnMut(Vector) -> Vector) -> Self {
        Self {
            bits: self.bits.iter().copied().map(rearrange).collect(),
            is_signed: self.is_signed,
        }
    }
}

impl Planner {
    /// Returns the planes of `value`, whose elements must have `format`.
    pub fn convert_integers(&mut self, value: Vector, format: PlaneFormat) -> Planes {
        let PlaneFormat {
            bit_count,
            is_signed,
        } = format;
        let offset = i64::from(is_signed) << (bit_count - 1);
        let mut bits = self.convert_to_planes(value, offset, bit_count);
        if is_signed {
            bits[bit_count - 1] =
                self.map_planes(&bits[bit_count - 1..], 1, 0, |builder, nodes| {
                    vec![builder.complement_bits(nodes[0])]
                })[0];
        }
        Planes { bits, is_signed }
    }

    /// Returns the bits `left > right`.
    pub fn compare_planes(&mut self, left: &Planes, right: &Planes) -> Vector {
        self.map_aligned(
            &[],
            [left, right],
            1,
            |builder, _, format, [mut left, mut right]| {
                if format.is_signed {
                    std::mem::swap(
                        &mut left[format.bit_count - 1],
                        &mut right[format.bit_count - 1],
                    );
                }
                vec![compare_greater(builder, &left, &right)]
            },
        )[0]
    }

    /// Returns the bits `left == right`.
    pub fn test_equal_planes(&mut self, left: &Planes, right: &Planes) -> Vector {
        self.map_aligned(&[], [left, right], 1, |builder, _, _, [left, right]| {
            let differences = add_planes(builder, &left, &right);
            vec![test_zero(builder, &differences)]
        })[0]
    }

    /// Returns `if_true` where the bit `condition` is set, and `if_false` elsewhere.
    pub fn select_planes(
        &mut self,
        condition: Vector,
        if_true: &Planes,
        if_false: &Planes,
    ) -> Planes {
        let format = if_true.get_format().merge_with(if_false.get_format());
        let bits = self.map_aligned(
            &[condition],
            [if_true, if_false],
            format.bit_count,
            |builder, conditions, _, [if_true, if_false]| {
                select_planes(builder, conditions[0], &if_true, &if_false)
            },
        );
        Planes {
            bits,
            is_signed: format.is_signed,
        }
    }

    /// Returns the bits that are set where all `planes` are zero.
    pub(super) fn test_zero_planes(&mut self, planes: &[Vector]) -> Vector {
        self.map_planes(planes, 1, 1, |builder, planes| {
            vec![test_zero(builder, planes)]
        })[0]
    }

    /// Returns the planes of the quotient of the unsigned `planes`, which is at most `max_quotient`.
    pub(super) fn divide_planes_by_constant(
        &mut self,
        planes: &[Vector],
        divisor: u64,
        max_quotient: u64,
    ) -> Vec<Vector> {
        let bit_count = count_bits(max_quotient);
        let cost = TaskCost::new(2 * STEP_LAYER_COUNT, planes.len() * planes.len() / 2);
        let max_length = MAX_TASK_BIT_COUNT / (planes.len() * planes.len().div_ceil(8));
        self.map_chunks(
            planes,
            max_length,
            bit_count,
            cost,
            move |builder, planes| {
                let mut quotient = divide_by_constant(builder, planes, 0, divisor);
                quotient.resize(
                    bit_count,
                    builder.create_constant(0, builder.get_length(planes[0])),
                );
                quotient
            },
        )
    }

    /// Returns the larger and the smaller of each pair of unsigned integers. The `ignored_count` low planes are not
    /// compared, and a tie goes to `left`.
    pub(super) fn exchange_planes(
        &mut self,
        left: &[Vector],
        right: &[Vector],
        ignored_count: usize,
    ) -> [Vec<Vector>; 2] {
        let bit_count = left.len();
        let mut larger = self.map_planes(
            &[left, right].concat(),
            2 * bit_count,
            1,
            move |builder, nodes| {
                let (left, right) = nodes.split_at(bit_count);
                let one = builder.create_constant(1, builder.get_length(left[0]));
                let is_left_larger = compare_for_product(
                    builder,
                    &left[ignored_count..],
                    &right[ignored_count..],
                    one,
                );
                let larger = select_planes(builder, is_left_larger, left, right);
                let sums = add_planes(builder, left, right);
                [larger.clone(), add_planes(builder, &larger, &sums)].concat()
            },
        );
        let smaller = larger.split_off(bit_count);
        [larger, smaller]
    }

    /// Applies the element-wise `recipe`, which has up to `step_count` comparisons or additions in a row.
    pub(super) fn map_planes(
        &mut self,
        planes: &[Vector],
        result_count: usize,
        step_count: usize,
        recipe: impl Fn(&mut Builder, &[NodeId]) -> Vec<NodeId> + Clone + Send + Sync + 'static,
    ) -> Vec<Vector> {
        let cost = TaskCost::new(step_count * STEP_LAYER_COUNT, step_count * planes.len());
        self.map_chunks(
            planes,
            MAX_TASK_BIT_COUNT / planes.len(),
            result_count,
            cost,
            recipe,
        )
    }

    /// Like [`Self::map_planes`]. The `recipe` gets the `flags`, and both `operands` in a format that covers them.
    fn map_aligned(
        &mut self,
        flags: &[Vector],
        operands: [&Planes; 2],
        result_count: usize,
        recipe: AlignedRecipe,
    ) -> Vec<Vector> {
        let [left, right] = operands.map(Planes::get_format);
        let format = left.merge_with(right);
        let planes = [&operands[0].bits, &operands[1].bits, flags].concat();
        self.map_planes(&planes, result_count, 1, move |builder, nodes| {
            let (left_planes, rest) = nodes.split_at(left.bit_count);
            let (right_planes, flags) = rest.split_at(right.bit_count);
            let aligned = [(left, left_planes), (right, right_planes)]
                .map(|(source, planes)| source.extend_planes(builder, planes, format.bit_count));
            recipe(builder, flags, format, aligned)
        })
    }
}

/// Returns the XOR of each pair of planes.
pub(super) fn add_planes(builder: &mut Builder, left: &[NodeId], right: &[NodeId]) -> Vec<NodeId> {
    let pairs = left.iter().zip(right);
    Vec::from_iter(pairs.map(|(&left, &right)| builder.add_values(&[left, right])))
}

/// Returns `if_true` where the bit `condition` is set, and `if_false` elsewhere.
pub(super) fn select_planes(
    builder: &mut Builder,
    condition: NodeId,
    if_true: &[NodeId],
    if_false: &[NodeId],
) -> Vec<NodeId> {
    let pairs = add_planes(builder, if_true, if_false)
        .into_iter()
        .zip(if_false);
    Vec::from_iter(pairs.map(|(change, &base)| builder.multiply_and_add(condition, change, base)))
}

/// Returns the bits that are set where all `planes` are zero.
pub(super) fn test_zero(builder: &mut Builder, planes: &[NodeId]) -> NodeId {
    if let [plane] = *planes {
        return builder.complement_bits(plane);
    }
    let (low, high) = planes.split_at(planes.len() / 2);
    let [low, high] = [low, high].map(|half| test_zero(builder, half));
    builder.multiply_values(low, high)
}
