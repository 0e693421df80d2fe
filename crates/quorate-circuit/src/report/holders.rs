//! The rule that a row is released only if enough banks hold a nonzero amount of it.
//!
//! A bank submits `amount + is_nonzero * 2^s`, so one sum has both the total and the number of holders. With the
//! public offsets, its 61 bits are:
//!
//! | bits | content |
//! | --- | --- |
//! | 0 to s-1 | the offset total |
//! | s to 58 | the number of holders minus their minimum, modulo `2^(59-s)` |
//! | 59 | the carry out of that difference: whether the row is *eligible* |
//! | 60 | an overflow |
//!
//! The conversion to bits clears the middle field. So eligible rows rank first and by their totals, without
//! any product or round.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::stage::NodeId;
use crate::{Builder, ProgramError};

/// This bit of a converted total is set if the row has enough holders.
pub(super) const ELIGIBLE_BIT: usize = 59;

/// The widths of the count. The least leaves room for the highest amount limit, and the most for every roster.
const COUNT_BIT_COUNTS: RangeInclusive<u8> = 4..=11;

/// The minimum number of holders of a released row, and the encoding of the inputs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HolderRule {
    /// The fewest included banks with a nonzero amount, after flooring.
    pub min_count: usize,
    count_bit_count: u8,
}

/// The set of bits that the conversion of a total replaces with zeros.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct ClearedBits(u64);

impl ClearedBits {
    /// Returns the set's members among the `bit_count` bits from `start` on, as an integer.
    pub fn extract_digit(self, start: usize, bit_count: usize) -> usize {
        (self.0 >> start & ((1 << bit_count) - 1)) as usize
    }

    pub fn contains_bit(self, bit: usize) -> bool {
        self.extract_digit(bit, 1) == 1
    }

    /// Applies the set to the bit planes of converted `totals`.
    pub fn clear_planes(self, builder: &mut Builder, totals: &mut [NodeId]) {
        for (bit, plane) in totals.iter_mut().enumerate() {
            if self.contains_bit(bit) {
                *plane = builder.create_constant(0, builder.get_length(*plane));
            }
        }
    }
}

impl HolderRule {
    /// Returns the rule with the highest amount limit for `bank_count` banks, and the most banks for that limit.
    pub fn new(min_count: usize, bank_count: usize) -> Self {
        let create_rule = |count_bit_count| Self {
            min_count,
            count_bit_count,
        };
        (COUNT_BIT_COUNTS.map(create_rule))
            .filter(|rule| rule.get_bank_capacity() >= bank_count)
            .max_by_key(|rule| rule.get_amount_limit())
            .unwrap_or(create_rule(*COUNT_BIT_COUNTS.end()))
    }

    /// Returns the most banks whose holders one sum can count.
    pub fn get_bank_capacity(self) -> usize {
        1 << self.count_bit_count
    }

    /// Returns the exclusive limit of the absolute value of an amount in hundredths, which is a power of ten.
    pub fn get_amount_limit(self) -> i64 {
        10i64.pow((self.get_max_magnitude() >> self.count_bit_count).ilog10())
    }

    /// Checks that the count of `bank_count` banks fits its field.
    pub(super) fn validate_bank_count(self, bank_count: usize) -> Result<(), ProgramError> {
        let capacity = self.get_bank_capacity();
        (bank_count <= capacity).then_some(()).ok_or_else(|| {
            ProgramError::InvalidParameters(format!(
                "min_holders was set for at most {capacity} banks, and the job has {bank_count}"
            ))
        })
    }

    /// Checks the fields, and that no total minus a limit up to `max_limit` in absolute value reaches the count.
    pub(super) fn validate_limits(self, max_limit: u64) -> Result<(), ProgramError> {
        let refuse = |cause: String| Err(ProgramError::InvalidParameters(cause));
        if !COUNT_BIT_COUNTS.contains(&self.count_bit_count) {
            return refuse(format!(
                "count_bit_count is {}, expected {COUNT_BIT_COUNTS:?}",
                self.count_bit_count
            ));
        }
        let (min_count, capacity) = (self.min_count, self.get_bank_capacity());
        if !(1..=capacity).contains(&min_count) {
            return refuse(format!(
                "min_holders is {min_count}, expected 1 to {capacity}"
            ));
        }
        let room = self.get_max_magnitude() - self.get_max_total();
        if max_limit > room {
            return refuse(format!(
                "the largest limit is {max_limit} hundredths, expected at most {room} with min_holders"
            ));
        }
        Ok(())
    }

    /// Returns a bound of the absolute total of as many banks as the rule can count.
    pub(super) fn get_max_total(self) -> u64 {
        self.get_bank_capacity() as u64 * self.get_amount_limit() as u64
    }

    /// Returns the integer that a bank submits for `amount`.
    pub(super) fn encode_amount(self, amount: i64) -> i64 {
        amount + (i64::from(amount != 0) << self.count_total_bits())
    }

    /// Returns `s`, the number of bits of an offset total.
    pub(super) fn count_total_bits(self) -> usize {
        ELIGIBLE_BIT - usize::from(self.count_bit_count)
    }

    /// Returns the constant that makes the count carry into [`ELIGIBLE_BIT`] from `min_count` on.
    pub(super) fn get_count_offset(self) -> u64 {
        ((self.get_bank_capacity() - self.min_count) as u64) << self.count_total_bits()
    }

    /// Returns the bits of the count, which no key has.
    pub(super) fn get_count_bits(self) -> ClearedBits {
        ClearedBits((1 << ELIGIBLE_BIT) - (1 << self.count_total_bits()))
    }

    fn get_max_magnitude(self) -> u64 {
        1 << (self.count_total_bits() - 1)
    }
}
