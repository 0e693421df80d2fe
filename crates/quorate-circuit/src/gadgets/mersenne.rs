//! The bits of `x = c - r` modulo `p = 2^61 - 1`, for a public `c` and a secret sum `r` of several
//! 61-bit integers.
//!
//! Modulo `p`, a carry out of the top bit enters bit 0, and the complement of an integer is its
//! negative. Both circuits give the low bits of `x` if `x < 2^60`, and otherwise those of `x` or of
//! `x + 1`. So bit 60 is always that of `x`.

use std::ops::Range;

use quorate_math::PRIME_MODULUS;

use super::adder::{add_three_planes, compute_chain_states};
use super::carry::AffineMap;
use super::{SumReader, apply_to_each, compute_monomials, sum_columns_with_carry};
use crate::Builder;
use crate::stage::{NodeId, PRIME_BIT_COUNT, Term};

const TOP_BIT: usize = PRIME_BIT_COUNT - 1;

/// The borrows into this many digits take [`BORROW_LAYER_COUNT`] layers, which are two rounds.
const DIGIT_COUNT: usize = 1 << BORROW_LAYER_COUNT;
const BORROW_LAYER_COUNT: usize = 4;

/// Returns two integers and a carry whose sum modulo `2^61` is `masked` minus the `summands`.
///
/// The two integers add up to `x` or to `x + p`, and only in the latter case does one have its top
/// bit set. They are not both `p`, because `masked` is less.
pub fn compress_difference(
    builder: &mut Builder,
    masked: Vec<NodeId>,
    mut summands: Vec<Vec<NodeId>>,
) -> ([Vec<NodeId>; 2], NodeId) {
    for plane in summands.iter_mut().flatten() {
        *plane = builder.complement_bits(*plane);
    }
    summands.push(masked);
    let pair = compress_summands(builder, summands);
    let top_bits = pair.each_ref().map(|planes| planes[TOP_BIT]);
    (pair, compute_end_around_carry(builder, top_bits))
}

/// Reduces each of the 61 `columns` to two planes. The sum of `2^i` times each plane in column `i` stays
/// the same modulo `p`.
pub fn compress_columns_modulo_prime(
    builder: &mut Builder,
    mut columns: Vec<Vec<NodeId>>,
) -> Vec<Vec<NodeId>> {
    let length = builder.get_length(columns[0][0]);
    let zero = builder.create_constant(0, length);
    insert_half_adders(&mut columns, zero);
    let mut layer = 0;
    while columns.iter().any(|column| column.len() > 2) {
        for bit in 0..PRIME_BIT_COUNT {
            columns[bit].sort_by_key(|&plane| builder.get_layer(plane));
            while let [a, b, c, ..] = columns[bit][..]
                && builder.get_layer(c) <= layer
            {
                let (sum, carry) = add_three_planes(builder, [a, b, c]);
                columns[bit].splice(..3, [sum]);
                columns[(bit + 1) % PRIME_BIT_COUNT].push(carry);
            }
        }
        layer += 1;
    }
    columns.iter_mut().for_each(|column| column.resize(2, zero));
    columns
}

/// Returns the 61 planes of the sum of the `columns` modulo `p`, for one opening each.
/// A sum of zero may give `p`.
pub fn add_modulo_prime(builder: &mut Builder, columns: Vec<Vec<NodeId>>) -> Vec<NodeId> {
    let columns = compress_columns_modulo_prime(builder, columns);
    let length = builder.get_length(columns[0][0]);
    // The carry out of the first copy is the end-around carry into the second.
    let columns = [columns.clone(), columns].concat();
    sum_columns_with_carry(builder, columns, None, length, SumReader::PlaneOpenings)
        .split_off(PRIME_BIT_COUNT)
}

/// Returns the `length` elements of the prime field whose planes from [`add_modulo_prime`] a stage has revealed as `output`.
pub(crate) fn decode_revealed_planes(output: &[u8], length: usize) -> Option<Vec<u64>> {
    let plane_size_bytes = length.div_ceil(8);
    let decode_element = |index: usize| {
        let planes = output.chunks(plane_size_bytes).rev();
        let bits = planes.map(|plane| u64::from(plane[index / 8] >> (index % 8) & 1));
        bits.fold(0, |sum, bit| sum << 1 | bit) % PRIME_MODULUS
    };
    (output.len() == PRIME_BIT_COUNT * plane_size_bytes)
        .then(|| (0..length).map(decode_element).collect())
}

/// Returns the `bit_count` low planes of `x`: the sum modulo `p` of `columns` from
/// [`compress_columns_modulo_prime`]. Some bit of each element must be zero.
pub fn sum_columns_modulo_prime(
    builder: &mut Builder,
    mut columns: Vec<Vec<NodeId>>,
    bit_count: usize,
    reader: SumReader,
) -> Vec<NodeId> {
    let length = builder.get_length(columns[0][0]);
    // With a carry of 1 into the top column, the carry out of it is that of `compute_end_around_carry`.
    columns.insert(0, columns[TOP_BIT].clone());
    columns.truncate(1 + bit_count);
    let one = builder.create_constant(1, length);
    sum_columns_with_carry(builder, columns, Some(one), length, reader).split_off(1)
}

/// Adds `zero` to each column that has an odd number of planes with the carries into it. Its first adder
/// is then a half adder, and its last one does not wait for the last of those carries.
fn insert_half_adders(columns: &mut [Vec<NodeId>], zero: NodeId) {
    let count_adders = |carry_count: usize, column: &Vec<NodeId>| {
        (carry_count + column.len()).saturating_sub(1) / 2
    };
    let mut carry_count = columns.iter().fold(0, count_adders);
    for column in columns {
        if (carry_count + column.len()) % 2 == 1 {
            column.insert(0, zero);
        }
        carry_count = count_adders(carry_count, column);
    }
}

/// Returns whether two integers with these `top_bits` add up to `x + p` and not to `x`.
fn compute_end_around_carry(builder: &mut Builder, top_bits: [NodeId; 2]) -> NodeId {
    let parity = builder.add_values(&top_bits);
    builder.multiply_and_add(top_bits[0], top_bits[1], parity)
}

/// Reduces at least two `summands` to two with the same sum modulo `p`, by a carry-save tree.
fn compress_summands(builder: &mut Builder, mut summands: Vec<Vec<NodeId>>) -> [Vec<NodeId>; 2] {
    while let [a, b, c, ..] = &summands[..] {
        let columns = Vec::from_iter((0..PRIME_BIT_COUNT).map(|bit| vec![a[bit], b[bit], c[bit]]));
        let results = apply_to_each(builder, &columns, |builder, column| {
            <[_; 2]>::from(add_three_planes(builder, [column[0], column[1], column[2]])).into()
        });
        let (sums, mut carries): (Vec<_>, Vec<_>) =
            results.iter().map(|result| (result[0], result[1])).unzip();
        carries.rotate_right(1);
        summands.splice(..3, [sums, carries]);
        summands.sort_by_key(|planes| builder.get_layer(planes[0]));
    }
    [0, 1].map(|index| std::mem::take(&mut summands[index]))
}

/// Returns the 62 planes of an integer below `1.5 * 2^61` that equals the sum of at least two `summands`
/// modulo `p`. Each plane is the result of an opening.
pub fn reduce_summands(builder: &mut Builder, summands: Vec<Vec<NodeId>>) -> Vec<NodeId> {
    let [left, right] = compress_summands(builder, summands);
    let length = builder.get_length(left[0]);
    let mut columns = Vec::from_iter((0..TOP_BIT).map(|bit| vec![left[bit], right[bit]]));
    // A half adder moves the carry of the top bits to bit 0. The last column is the guard bit.
    let carry = builder.multiply_values(left[TOP_BIT], right[TOP_BIT]);
    columns.push(vec![builder.add_values(&[left[TOP_BIT], right[TOP_BIT]])]);
    columns.push(Vec::new());
    let mut bits = sum_columns_with_carry(
        builder,
        columns,
        Some(carry),
        length,
        SumReader::PlaneOpenings,
    );
    bits.iter_mut()
        .for_each(|bit| *bit = builder.open_sum(*bit));
    bits
}

/// The functions of `r` from which three rounds compute and open the bits of `x`.
///
/// `r` is reduced to an integer below `1.5 * 2^61`, so that `x + r` wraps around `p` once at most.
/// The bits of `r` below the highest bit of `x` form digits. Given the products of a digit's bits, any
/// function of that digit and of `c` is local.
pub struct ReducedMask {
    /// The number of bits of `x`, from 17 to 61.
    pub bit_count: usize,
    /// The bits of [`list_single_bits`], and then the non-constant monomials of each digit.
    pub planes: Vec<NodeId>,
}

impl ReducedMask {
    /// Adds at least two `summands`. Each plane is the result of an opening.
    pub fn add_summands(
        builder: &mut Builder,
        summands: Vec<Vec<NodeId>>,
        bit_count: usize,
    ) -> Self {
        let bits = reduce_summands(builder, summands);
        let mut planes = Vec::from_iter(list_single_bits(bit_count).iter().map(|&bit| bits[bit]));
        for digit in iter_digits(bit_count) {
            planes.extend(&compute_opened_monomials(builder, &bits[digit])[1..]);
        }
        Self { bit_count, planes }
    }

    /// Returns the number of planes for an `x` of `bit_count` bits.
    pub fn count_planes(bit_count: usize) -> usize {
        let monomial_counts = iter_digits(bit_count).map(|digit| (1 << digit.len()) - 1);
        list_single_bits(bit_count).len() + monomial_counts.sum::<usize>()
    }

    /// Returns the bit planes of `x`, in layer 5, from the 61 public planes of `c`.
    ///
    /// Over the integers, `x = c - r - w + w * 2^61`, where `w` says whether `x + r` wrapped around.
    pub fn subtract_from(&self, builder: &mut Builder, masked: &[NodeId]) -> Vec<NodeId> {
        let length = builder.get_length(masked[0]);
        let complements = Vec::from_iter(masked.iter().map(|&bit| builder.complement_bits(bit)));
        let single_count = list_single_bits(self.bit_count).len();
        let [last_bit, top_bit, guard_bit] =
            [0, single_count - 2, single_count - 1].map(|index| self.planes[index]);
        let mut chain = vec![AffineMap {
            factor: builder.create_constant(0, length),
            offset: builder.multiply_and_add(complements[TOP_BIT], top_bit, guard_bit),
        }];
        let mut monomials = self.planes[single_count..].iter().copied();
        let mut digits = Vec::new();
        for bits in iter_digits(self.bit_count) {
            let mut mask_monomials = vec![builder.create_constant(1, length)];
            mask_monomials.extend(monomials.by_ref().take((1 << bits.len()) - 1));
            let digit = Digit {
                public_monomials: compute_monomials(builder, &complements[bits.clone()], length),
                mask_monomials,
            };
            chain.push(digit.compute_borrow_map(builder, bits.len()));
            digits.push((bits, digit));
        }
        let last_map = chain.remove(DIGIT_COUNT);
        let borrows = compute_chain_states(builder, chain, BORROW_LAYER_COUNT);
        let subtract_bit =
            |builder: &mut Builder, operands: [NodeId; 2], map: AffineMap, borrow| {
                let summands =
                    [operands[0], operands[1], map.offset].map(|bit| Term::Scaled(1, bit));
                builder.sum_terms(
                    length,
                    summands
                        .into_iter()
                        .chain([Term::Product(map.factor, borrow)]),
                )
            };
        let mut planes = Vec::with_capacity(self.bit_count);
        for ((bits, digit), &borrow) in digits.into_iter().zip(&borrows) {
            for (index, bit) in bits.enumerate() {
                let map = digit.compute_borrow_map(builder, index);
                let operands = [masked[bit], digit.mask_monomials[1 << index]];
                planes.push(subtract_bit(builder, operands, map, borrow));
            }
        }
        let operands = [masked[self.bit_count - 1], last_bit];
        planes.push(subtract_bit(
            builder,
            operands,
            last_map,
            borrows[DIGIT_COUNT - 1],
        ));
        planes
    }
}

/// Returns the distinct bits of `r` that are read outside the digits, for an `x` of `bit_count` bits.
fn list_single_bits(bit_count: usize) -> Vec<usize> {
    let mut bits = vec![bit_count - 1, TOP_BIT, PRIME_BIT_COUNT];
    bits.dedup();
    bits
}

/// Yields the bits of each digit, for an `x` of `bit_count` bits.
fn iter_digits(bit_count: usize) -> impl Iterator<Item = Range<usize>> {
    let get_start = move |digit: usize| digit * (bit_count - 1) / DIGIT_COUNT;
    (0..DIGIT_COUNT).map(move |digit| get_start(digit)..get_start(digit + 1))
}

/// Like [`compute_monomials`], with each product as the result of one opening.
fn compute_opened_monomials(builder: &mut Builder, bits: &[NodeId]) -> Vec<NodeId> {
    let one = builder.create_constant(1, builder.get_length(bits[0]));
    super::combine_subsets(one, bits, |left, right| {
        let product = builder.multiply_values(left, right);
        builder.open_sum(product)
    })
}

/// Consecutive bits of `c` and of `r`. A monomial's index has a bit for each of its factors.
struct Digit {
    /// The monomials of the complemented bits of `c`.
    public_monomials: Vec<NodeId>,
    mask_monomials: Vec<NodeId>,
}

impl Digit {
    /// Returns the local map from the borrow into the digit to the borrow out of its `bit_count`
    /// lowest bits.
    ///
    /// With `n = 1 + c`, one bit generates a borrow if `n * r`, and propagates one if `n + r`.
    fn compute_borrow_map(&self, builder: &mut Builder, bit_count: usize) -> AffineMap {
        let length = builder.get_length(self.mask_monomials[0]);
        let all_bits = (1usize << bit_count) - 1;
        let create_term = |public: usize, secret: usize| {
            Term::Product(self.public_monomials[public], self.mask_monomials[secret])
        };
        let propagated = (0..=all_bits).map(|subset| create_term(all_bits ^ subset, subset));
        let generated = (1..=all_bits).map(|subset| {
            let generating_bit = 1 << subset.trailing_zeros();
            create_term(
                (all_bits ^ subset | generating_bit) & !(generating_bit - 1),
                subset,
            )
        });
        AffineMap {
            factor: builder.sum_terms(length, propagated),
            offset: builder.sum_terms(length, generated),
        }
    }
}
