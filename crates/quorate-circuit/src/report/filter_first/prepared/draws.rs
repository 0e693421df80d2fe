//! The totals of the draws, in the two rounds after the publication of `c`.
//!
//! Whether the drawn offset of a block has a given digit of `c` is local, because `c` is public. The preparation
//! multiplies the monomials of the drawn digits of `r` into the one-hot block. So one sum of products gives any
//! function of both digits of the drawn row, and the first round publishes eight such wires per digit. The second
//! round multiplies the two halves of the borrow chain, which are local.
//!
//! The highest digit has the bits from 60 up, and its borrow wraps around. That is the formula of `rows`, so a
//! draw has the key of its row for every field element.

use super::indices::DrawIndices;
use super::tables::{MaskProducts, Tables};
use crate::Builder;
use crate::gadgets::{compute_monomials, pack_planes};
use crate::integer::multiply_matrix;
use crate::report::holders::ClearedBits;
use crate::report::namespace::Namespace;
use crate::report::variables::MASKED_SUM;
use crate::stage::{NodeId, PRIME_BIT_COUNT, Term};

const DIGIT_BIT_COUNT: usize = 4;
const RADIX: usize = 1 << DIGIT_BIT_COUNT;
const DIGIT_COUNT: usize = PRIME_BIT_COUNT.div_ceil(DIGIT_BIT_COUNT);
const TOP_DIGIT: usize = DIGIT_COUNT - 1;

/// The low half of the chain ends with the borrow into this digit.
const MIDDLE_DIGIT: usize = 8;

/// The first four wires of a digit are its difference without a borrow. These say whether its lowest 1, 2, 3 and 4
/// bits differ.
const INEQUALITY_WIRES: [usize; DIGIT_BIT_COUNT] = [0, 4, 5, 6];
/// Whether the digit generates a borrow.
const BORROW_WIRE: usize = 7;

const TABLES: Namespace = Namespace::FILTER.get_child(3);

/// Returns the wires of the digits `public` of `c` and `mask` of `r`. Equal digits give zero, like a draw without a block.
fn compute_wires(public: usize, mask: usize) -> u8 {
    let difference = (RADIX + public - mask) % RADIX;
    let inequalities = (INEQUALITY_WIRES.iter().zip(1..))
        .map(|(wire, bit_count)| usize::from(!difference.is_multiple_of(1 << bit_count)) << wire);
    let borrow = usize::from(public < mask) << BORROW_WIRE;
    inequalities.fold(difference | borrow, |wires, wire| wires | wire) as u8
}

/// Returns the coefficient of the monomial `subset` in the polynomial that equals `function`.
pub(super) fn compute_coefficient(subset: usize, function: impl Fn(usize) -> u8) -> u8 {
    let values = (0..=subset).filter(|value| value & !subset == 0);
    values.fold(0, |sum, value| sum ^ function(value))
}

/// The wires of one digit of all draws, or their masks.
struct DigitWires {
    differences: [NodeId; DIGIT_BIT_COUNT],
    /// Whether the lowest 1, 2, 3 and 4 bits are equal.
    equalities: [NodeId; DIGIT_BIT_COUNT],
    borrow: NodeId,
}

/// The wires of all digits in the order of the chains, or their masks.
struct ChainWires {
    digits: Vec<DigitWires>,
    /// The offsets and the factors of the low and the high half.
    offsets: [Vec<NodeId>; 2],
    factors: [Vec<NodeId>; 2],
    /// The equalities of the high half, from the highest digit down.
    reversed_factors: Vec<NodeId>,
}

impl ChainWires {
    fn new(digits: Vec<DigitWires>) -> Self {
        let mut borrows = Vec::from_iter(digits.iter().map(|digit| digit.borrow));
        borrows.rotate_right(1);
        let (low_offsets, high_offsets) = borrows.split_at(MIDDLE_DIGIT + 1);
        let equalities = digits[..TOP_DIGIT]
            .iter()
            .map(|digit| digit.equalities[DIGIT_BIT_COUNT - 1]);
        let equalities = Vec::from_iter(equalities);
        let (low, high) = equalities.split_at(MIDDLE_DIGIT);
        Self {
            offsets: [low_offsets.to_vec(), high_offsets.to_vec()],
            factors: [low.to_vec(), high[1..].to_vec()],
            reversed_factors: high.iter().rev().copied().collect(),
            digits,
        }
    }
}

/// The prepared functions of the drawn rows of the conversion mask.
pub(super) struct DrawTables {
    tables: Tables,
    /// The array `[subset][block][digit][draw]`.
    monomials: NodeId,
    /// The bytes `[digit][draw]`.
    wire_mask: NodeId,
    masks: ChainWires,
    /// The products and the offset tables of each half.
    halves: [(MaskProducts, Vec<NodeId>); 2],
    reversed_products: MaskProducts,
    /// Per whole digit above [`MIDDLE_DIGIT`], the offset table of each equality of its low bits.
    equality_tables: Vec<Vec<NodeId>>,
}

impl DrawTables {
    /// Prepares the tables from the 62 planes `mask_bits`, or without them reads the tables.
    pub fn new(builder: &mut Builder, indices: &DrawIndices, mask_bits: Option<&[NodeId]>) -> Self {
        let (mut tables, draw_count) = (
            Tables::new(TABLES, mask_bits.is_some()),
            indices.sample.draw_count,
        );
        let monomials = prepare_monomials(builder, &mut tables, indices, mask_bits);
        let planes = tables.read_masks(builder, u8::BITS as usize, DIGIT_COUNT * draw_count);
        let read_digit = |digit: usize| {
            let mut read_mask = |wire: usize| {
                builder.gather_strided(planes[wire], digit * draw_count, &[(draw_count, 1)])
            };
            DigitWires {
                differences: std::array::from_fn(&mut read_mask),
                equalities: INEQUALITY_WIRES.map(&mut read_mask),
                borrow: read_mask(BORROW_WIRE),
            }
        };
        let masks = ChainWires::new((0..DIGIT_COUNT).map(read_digit).collect());
        let halves = [0, 1].map(|half| {
            let (offsets, factors) = (&masks.offsets[half], &masks.factors[half]);
            let products = MaskProducts::new(builder, &mut tables, factors, draw_count);
            let offsets = products.prepare_offsets(builder, &mut tables, offsets, factors.len());
            (products, offsets)
        });
        let reversed_products =
            MaskProducts::new(builder, &mut tables, &masks.reversed_factors, draw_count);
        let prepare_equalities = |digit: usize| {
            let equalities = masks.digits[digit].equalities[..DIGIT_BIT_COUNT - 1].chunks(1);
            Vec::from_iter(equalities.flat_map(|mask| {
                reversed_products.prepare_offsets(builder, &mut tables, mask, digit - MIDDLE_DIGIT)
            }))
        };
        Self {
            equality_tables: (MIDDLE_DIGIT + 1..TOP_DIGIT)
                .map(prepare_equalities)
                .collect(),
            wire_mask: pack_planes(builder, &planes)[0],
            tables,
            monomials,
            masks,
            halves,
            reversed_products,
        }
    }

    /// Returns about the number of prepared bits per draw.
    pub fn estimate_draw_bits(block_count: usize) -> usize {
        block_count * DIGIT_COUNT * (RADIX - 1) + (6 << MIDDLE_DIGIT)
    }

    pub fn retain_variables(&self, builder: &mut Builder) {
        self.tables.retain_variables(builder);
    }

    /// Returns the low `bit_count` bits `[bit][draw]` of the totals of `row_count` rows at `indices`, in layer 3.
    pub fn fetch_totals(
        &self,
        builder: &mut Builder,
        indices: &DrawIndices,
        row_count: usize,
        bit_count: usize,
        cleared_bits: ClearedBits,
    ) -> NodeId {
        let (draw_count, wires) = (
            indices.sample.draw_count,
            self.publish_wires(builder, indices, row_count),
        );
        let borrows = [0, 1].map(|half| {
            let (products, tables) = &self.halves[half];
            products.evaluate_chain(builder, tables, &wires.offsets[half], &wires.factors[half])
        });
        let borrows = borrows.concat();
        // A bit is `difference + is_reached * borrow within the half + is_reached_from_middle * middle borrow`.
        let mut operands = [const { Vec::new() }; 4];
        for (digit, bit) in (0..bit_count).map(|bit| (bit / DIGIT_BIT_COUNT, bit % DIGIT_BIT_COUNT))
        {
            let (published, masks) = (&wires.digits[digit], &self.masks.digits[digit]);
            let is_reached = match bit {
                0 => builder.create_constant(1, draw_count),
                _ => {
                    builder.add_values(&[published.equalities[bit - 1], masks.equalities[bit - 1]])
                }
            };
            let mut row = [
                builder.add_values(&[published.differences[bit], masks.differences[bit]]),
                is_reached,
                borrows[digit],
                self.test_propagation(builder, &wires, digit, bit),
            ];
            if cleared_bits.contains_bit(digit * DIGIT_BIT_COUNT + bit) {
                row.fill(builder.create_constant(0, draw_count));
            }
            (operands.iter_mut().zip(row)).for_each(|(planes, plane)| planes.push(plane));
        }
        let [differences, is_reached, own_borrows, is_reached_from_middle] =
            operands.map(|planes| builder.concatenate_values(&planes));
        let middle_borrow =
            builder.gather_strided(borrows[MIDDLE_DIGIT], 0, &[(bit_count, 0), (draw_count, 1)]);
        let terms = [
            Term::Scaled(1, differences),
            Term::Product(is_reached, own_borrows),
            Term::Product(is_reached_from_middle, middle_borrow),
        ];
        builder.sum_terms(bit_count * draw_count, terms)
    }

    /// Returns whether the borrow into [`MIDDLE_DIGIT`] reaches `bit` of a higher `digit`, and zero for other digits.
    fn test_propagation(
        &self,
        builder: &mut Builder,
        wires: &ChainWires,
        digit: usize,
        bit: usize,
    ) -> NodeId {
        let (products, published) = (&self.reversed_products, &wires.digits[digit]);
        if digit <= MIDDLE_DIGIT {
            return builder.create_constant(0, builder.get_length(published.borrow));
        }
        let factors = &wires.reversed_factors[TOP_DIGIT - digit..];
        let Some(index) = bit.checked_sub(1) else {
            return products.multiply_wires(builder, factors);
        };
        let table = self.equality_tables[factors.len() - 1][index];
        products.evaluate_chain(builder, &[table], &[published.equalities[index]], factors)
            [factors.len()]
    }

    fn publish_wires(
        &self,
        builder: &mut Builder,
        indices: &DrawIndices,
        row_count: usize,
    ) -> ChainWires {
        let draw_count = indices.sample.draw_count;
        let planes = Vec::from_iter(
            (0..PRIME_BIT_COUNT).map(|bit| builder.read_published_bits(MASKED_SUM, bit, row_count)),
        );
        let digits = Vec::from_iter(
            planes
                .chunks(DIGIT_BIT_COUNT)
                .flat_map(|bits| pack_planes(builder, bits)),
        );
        let digits = indices.arrange_planes(builder, &digits);
        // Both operands are arrays `[digit of c][block][digit][draw]`.
        let has_digit = builder.sum_by_key(indices.offsets, digits, RADIX, draw_count);
        let coefficients = (0..RADIX * RADIX).map(|cell| {
            compute_coefficient(cell % RADIX, |mask| compute_wires(cell / RADIX, mask))
        });
        let coefficients = builder.create_literal(coefficients.collect());
        let candidates = multiply_matrix(builder, coefficients, RADIX, self.monomials);
        let length = DIGIT_COUNT * draw_count;
        let terms = Vec::from_iter((0..builder.get_length(candidates)).step_by(length).map(
            |offset| {
                let [left, right] = [has_digit, candidates]
                    .map(|array| builder.gather_strided(array, offset, &[(length, 1)]));
                Term::Product(left, right)
            },
        ));
        let wires = builder.sum_terms(length, terms);
        let published = builder.publish_masked(wires, self.wire_mask);
        let bits = builder.unpack_public_bytes(published);
        let read_digit = |digit: usize| {
            let wires: [NodeId; 8] = std::array::from_fn(|wire| {
                builder.gather_strided(bits, 8 * digit * draw_count + wire, &[(draw_count, 8)])
            });
            DigitWires {
                differences: std::array::from_fn(|wire| wires[wire]),
                equalities: INEQUALITY_WIRES.map(|wire| builder.complement_bits(wires[wire])),
                borrow: wires[BORROW_WIRE],
            }
        };
        ChainWires::new((0..DIGIT_COUNT).map(read_digit).collect())
    }
}

/// Returns [`DrawTables::monomials`], which are stored two rounds after `mask_bits`.
fn prepare_monomials(
    builder: &mut Builder,
    tables: &mut Tables,
    indices: &DrawIndices,
    mask_bits: Option<&[NodeId]>,
) -> NodeId {
    let sample = indices.sample;
    let (block_count, draw_count, size_bytes) =
        (sample.get_block_count(), sample.draw_count, DIGIT_COUNT / 2);
    let [mut bytes, blocks] = [size_bytes, DIGIT_COUNT].map(|count| {
        builder.gather_strided(
            indices.blocks,
            0,
            &[(block_count, draw_count), (count, 0), (draw_count, 1)],
        )
    });
    if let Some(mask_bits) = mask_bits {
        let byte_planes = pack_planes(builder, mask_bits);
        let rows = indices.arrange_planes(builder, &byte_planes);
        let candidates = multiply_matrix(builder, rows, sample.get_block_size(), indices.offsets);
        bytes = builder.multiply_values(bytes, candidates);
    }
    let bits = builder.unpack_bytes(bytes);
    let bits = tables.keep_bits(builder, bits);
    let axes = [
        (block_count * size_bytes, 8 * draw_count),
        (2, DIGIT_BIT_COUNT),
        (draw_count, 8),
    ];
    let [low, high] = [[0, 1], [2, 3]].map(|half| {
        let planes = half.map(|bit| builder.gather_strided(bits, bit, &axes));
        compute_monomials(builder, &planes, builder.get_length(blocks))
    });
    let mut monomials = vec![blocks];
    monomials.extend((1..RADIX).map(|subset| {
        let product = builder.multiply_values(low[subset % low.len()], high[subset / low.len()]);
        match subset.is_power_of_two() {
            true => product,
            false => tables.keep_bits(builder, product),
        }
    }));
    builder.concatenate_values(&monomials)
}
