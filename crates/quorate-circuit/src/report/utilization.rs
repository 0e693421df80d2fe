//! Keys that order limit breaches exactly by their utilization: the total divided by the public limit.
//!
//! That is the order of `e / d`, for the excess `e` and the *divisor* `d`: the limit divided by the greatest common
//! divisor of all limits. Two different such fractions are at least `1 / max(d)^2` apart, so the *quotient*
//! `floor(e * 2^q / d)` with `2^q > max(d)^2` has the same order and the same ties, and determines `e`.
//!
//! Each digit of `e` selects a public multiple of `1 / d`, which takes no product. These multiples are truncated to
//! `q + g` fractional bits, and their sum is raised by a bound of that loss. The error is then from 0 to below
//! `1 / d` of the quotient's last bit, which cannot reach the next integer.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::Builder;
use crate::gadgets::{SumReader, count_bits, encode_one_hot, sum_columns};
use crate::stage::{NodeId, Term};

/// The most rows of a report that is ranked by utilization. One stage computes all their quotients.
pub const MAX_UTILIZATION_ROW_COUNT: usize = 200_000;

const DIGIT_BIT_COUNT: usize = 3;
const RADIX: usize = 1 << DIGIT_BIT_COUNT;

/// An excess has fewer than `2^ERROR_BIT_COUNT` digits, and each multiple loses less than its last bit.
const ERROR_BIT_COUNT: usize = 5;

/// The order of the rows above their limits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum BreachOrder {
    /// By the total minus the limit.
    #[default]
    Excess,
    /// By the total divided by the limit. The rows whose limit is zero come first, by their totals.
    Utilization,
}

/// Replaces the excess in a key by its quotient, followed by a bit that is set if the limit is zero.
#[derive(Clone, Debug)]
pub(super) struct UtilizationKeys {
    /// Zero for a limit of zero, which divides like 1.
    divisors: Arc<[u64]>,
    /// The number of bits of the excess minus 1, which are the lowest ones of an offset total.
    excess_bit_count: usize,
    /// `q`.
    fraction_bit_count: usize,
    /// `g`.
    guard_bit_count: usize,
    /// Every divisor is at least 2 to this power.
    min_exponent: usize,
}

impl UtilizationKeys {
    /// The `limits` are not negative, and an offset total has `total_bit_count` bits.
    pub fn new(limits: &[i64], total_bit_count: usize) -> Self {
        let limits = limits.iter().map(|limit| limit.unsigned_abs());
        let unit = limits.clone().fold(0, compute_gcd).max(1);
        let divisors: Arc<[u64]> = limits.map(|limit| limit / unit).collect();
        let [min, max] = [divisors.iter().min(), divisors.iter().max()]
            .map(|divisor| u128::from(divisor.map_or(1, |&divisor| divisor.max(1))));
        Self {
            divisors,
            excess_bit_count: total_bit_count - 1,
            fraction_bit_count: count_bits(max * max),
            guard_bit_count: count_bits(max) + ERROR_BIT_COUNT,
            min_exponent: min.ilog2() as usize,
        }
    }

    /// Returns how many more bits a key has than one with the excess.
    pub fn count_added_bits(&self) -> usize {
        self.count_quotient_bits() + 1 - self.excess_bit_count
    }

    /// Converts the bit planes of the offset totals of all rows.
    pub fn widen_planes(&self, builder: &mut Builder, totals: &[NodeId]) -> Vec<NodeId> {
        let (excess, high_planes) = totals.split_at(self.excess_bit_count);
        let mut planes = self.compute_quotients(builder, excess);
        planes.push(create_plane(
            builder,
            self.divisors.iter().map(|&divisor| divisor == 0),
        ));
        planes.extend(high_planes);
        planes
    }

    /// Returns the key with the excess for the little-endian `key` with the quotient, or `None` if it is too long.
    /// Both start with an index of `index_bit_count` bits.
    pub fn narrow_key(&self, key: &[u8], index_bit_count: usize) -> Option<u128> {
        let get_bit =
            |bit: usize| u128::from(key.get(bit / 8).map_or(0, |byte| byte >> (bit % 8) & 1));
        let read_bits = |start: usize, end: usize| {
            (start..end).try_rfold(0u128, |value, bit| {
                Some(value.checked_mul(2)? | get_bit(bit))
            })
        };
        let index = read_bits(0, index_bit_count)?;
        let (point, end) = (
            index_bit_count + self.fraction_bit_count,
            index_bit_count + self.count_quotient_bits(),
        );
        let row = (!index & ((1 << index_bit_count) - 1)) as usize;
        let divisor = u128::from(self.divisors.get(row).map_or(1, |&divisor| divisor.max(1)));
        // The excess is `ceil(quotient * divisor / 2^q)`.
        let fraction =
            (index_bit_count..point).fold(0, |sum, bit| (sum + get_bit(bit) * divisor).div_ceil(2));
        let excess = read_bits(point, end)?.checked_mul(divisor)? + fraction;
        let low_bits = excess.saturating_sub(1) & ((1 << self.excess_bit_count) - 1);
        let total =
            read_bits(end + 1, 8 * key.len())?.checked_mul(1 << self.excess_bit_count)? | low_bits;
        Some(total.checked_mul(1 << index_bit_count)? | index)
    }

    fn count_quotient_bits(&self) -> usize {
        self.excess_bit_count + 1 + self.fraction_bit_count - self.min_exponent
    }

    /// Returns the planes of the quotients, from those of each excess minus 1.
    fn compute_quotients(&self, builder: &mut Builder, excess: &[NodeId]) -> Vec<NodeId> {
        let row_count = self.divisors.len();
        let point = self.fraction_bit_count + self.guard_bit_count;
        let precision = point + excess.len();
        // The other multiples are shifts of the odd ones.
        let odd_multiples = Vec::from_iter(
            (1..RADIX)
                .step_by(2)
                .map(|factor| self.expand_fractions(builder, factor, precision + DIGIT_BIT_COUNT)),
        );
        let mut columns = vec![Vec::new(); self.guard_bit_count + self.count_quotient_bits()];
        columns[ERROR_BIT_COUNT].push(builder.create_constant(1, row_count));
        for (start, planes) in (0..)
            .step_by(DIGIT_BIT_COUNT)
            .zip(excess.chunks(DIGIT_BIT_COUNT))
        {
            let digits = encode_one_hot(builder, planes);
            // The lowest digit restores the 1 that the excess lacks.
            let factors = (usize::from(start == 0)..)
                .take(1 << planes.len())
                .enumerate();
            let multiples = Vec::from_iter(factors.filter(|&(_, factor)| factor > 0).map(
                |(value, factor)| {
                    let shift = factor.trailing_zeros() as usize;
                    let first_plane = precision + DIGIT_BIT_COUNT - (point + start + shift);
                    let has_value =
                        builder.gather_strided(digits, value * row_count, &[(row_count, 1)]);
                    (
                        has_value,
                        &odd_multiples[(factor >> shift) / 2][first_plane..],
                    )
                },
            ));
            for (bit, column) in columns.iter_mut().enumerate() {
                let terms =
                    Vec::from_iter((multiples.iter()).filter_map(|&(has_value, planes)| {
                        Some(Term::Product(*planes.get(bit)?, has_value))
                    }));
                column.extend((!terms.is_empty()).then(|| builder.sum_terms(row_count, terms)));
            }
        }
        sum_columns(builder, columns, row_count, SumReader::NextLayer)
            .split_off(self.guard_bit_count)
    }

    /// Returns the public planes of `floor(dividend * 2^precision / divisor)`, without those that are always zero.
    fn expand_fractions(
        &self,
        builder: &mut Builder,
        dividend: usize,
        precision: usize,
    ) -> Vec<NodeId> {
        let (mut remainders, mut planes) = (vec![0; self.divisors.len()], Vec::new());
        let bit_count = precision + count_bits(dividend as u128);
        for bit in (0..bit_count).rev() {
            let next_bit = bit
                .checked_sub(precision)
                .map_or(0, |shift| (dividend >> shift) as u64 & 1);
            let divide_row = |(remainder, &divisor): (&mut u64, &u64)| {
                *remainder = 2 * *remainder + next_bit;
                let is_set = *remainder >= divisor.max(1);
                *remainder -= u64::from(is_set) * divisor.max(1);
                is_set
            };
            planes.push(create_plane(
                builder,
                remainders.iter_mut().zip(&*self.divisors).map(divide_row),
            ));
        }
        planes.reverse();
        planes.truncate(bit_count - self.min_exponent);
        planes
    }
}

/// Returns the public `bits`, which the stage holds in packed form.
fn create_plane(builder: &mut Builder, bits: impl ExactSizeIterator<Item = bool>) -> NodeId {
    let length = bits.len();
    let mut bytes = vec![0; length.div_ceil(8)];
    for (index, bit) in bits.enumerate() {
        bytes[index / 8] |= u8::from(bit) << (index % 8);
    }
    let packed = builder.create_literal(bytes.into());
    let padded = builder.unpack_public_bytes(packed);
    builder.gather_strided(padded, 0, &[(length, 1)])
}

fn compute_gcd(left: u64, right: u64) -> u64 {
    match right {
        0 => left,
        _ => compute_gcd(right, left % right),
    }
}
