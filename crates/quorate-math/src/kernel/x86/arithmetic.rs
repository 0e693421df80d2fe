//! Multiply-add on vectors, for each field.

use super::simd::Simd;
use crate::PRIME_MODULUS;

/// A sum is opened from a loaded vector, accumulated into, and closed before it is stored.
pub(super) trait Arithmetic<S: Simd>: Copy {
    /// A scalar, prepared for [`Self::add_scaled`].
    type Factor: Copy;
    const ELEMENT_BYTES: usize;

    /// Prepares the scalar in the `ELEMENT_BYTES` of `element`.
    fn prepare_factor(self, element: &[u8]) -> Self::Factor;
    fn add_scaled(self, sum: S::Vector, factor: Self::Factor, value: S::Vector) -> S::Vector;
    fn add_product(self, sum: S::Vector, left: S::Vector, right: S::Vector) -> S::Vector;

    #[inline(always)]
    fn open_sum(self, value: S::Vector) -> S::Vector {
        value
    }

    #[inline(always)]
    fn close_sum(self, sum: S::Vector) -> S::Vector {
        sum
    }
}

#[derive(Clone, Copy)]
pub(super) struct BinaryArithmetic<S>(pub(super) S);

impl<S: Simd> Arithmetic<S> for BinaryArithmetic<S> {
    type Factor = S::ByteFactor;
    const ELEMENT_BYTES: usize = 1;

    #[inline(always)]
    fn prepare_factor(self, element: &[u8]) -> S::ByteFactor {
        self.0.prepare_byte_factor(element[0])
    }

    #[inline(always)]
    fn add_scaled(self, sum: S::Vector, factor: S::ByteFactor, value: S::Vector) -> S::Vector {
        self.0.xor(sum, self.0.scale_bytes(factor, value))
    }

    #[inline(always)]
    fn add_product(self, sum: S::Vector, left: S::Vector, right: S::Vector) -> S::Vector {
        self.0.xor(sum, self.0.multiply_bytes(left, right))
    }
}

/// Binary arithmetic for combinations whose coefficients are all one.
#[derive(Clone, Copy)]
pub(super) struct XorArithmetic<S>(pub(super) S);

impl<S: Simd> Arithmetic<S> for XorArithmetic<S> {
    type Factor = ();
    const ELEMENT_BYTES: usize = 1;

    #[inline(always)]
    fn prepare_factor(self, _: &[u8]) {}

    #[inline(always)]
    fn add_scaled(self, sum: S::Vector, (): (), value: S::Vector) -> S::Vector {
        self.0.xor(sum, value)
    }

    #[inline(always)]
    fn add_product(self, sum: S::Vector, left: S::Vector, right: S::Vector) -> S::Vector {
        BinaryArithmetic(self.0).add_product(sum, left, right)
    }
}

/// Open sums are congruent to their value and below 2^61 + 8.
#[derive(Clone, Copy)]
pub(super) struct PrimeArithmetic<S>(pub(super) S);

impl<S: Simd> PrimeArithmetic<S> {
    #[inline(always)]
    pub(super) fn keep_low_bits(self, value: S::Vector, bit_count: u64) -> S::Vector {
        self.0
            .and(value, self.0.broadcast_word((1 << bit_count) - 1))
    }

    /// Returns a congruent value below 2^61 + 8.
    #[inline(always)]
    fn reduce_partially(self, value: S::Vector) -> S::Vector {
        self.0.add_words(
            self.keep_low_bits(value, 61),
            self.0.shift_words_right(value, 61),
        )
    }

    /// Returns the square of an open sum as an open sum, with three multiplications of limbs.
    #[inline(always)]
    pub(super) fn square_sum(self, sum: S::Vector) -> S::Vector {
        let simd = self.0;
        let (low, high) = (self.keep_low_bits(sum, 31), simd.shift_words_right(sum, 31));
        let double_high = simd.add_words(high, high);
        let outer = simd.add_words(
            simd.multiply_unsigned_halves(low, low),
            simd.multiply_unsigned_halves(double_high, high),
        );
        let middle = simd.multiply_unsigned_halves(double_high, low);
        self.reduce_partially(simd.add_words(outer, self.rotate_middle(middle)))
    }

    /// Returns a value below 2^61 + 2^34 that is congruent to `middle * 2^31`.
    #[inline(always)]
    pub(super) fn rotate_middle(self, middle: S::Vector) -> S::Vector {
        self.0.add_words(
            self.0.shift_words_left(self.keep_low_bits(middle, 30), 31),
            self.0.shift_words_right(middle, 30),
        )
    }

    /// Returns limbs `[low, high]` with `low < 2^31`, `high <= 2^30`, `value = low + 2^31 * high`.
    #[inline(always)]
    fn split_limbs(self, value: S::Vector) -> [S::Vector; 2] {
        let folded = self.reduce_partially(value);
        [
            self.keep_low_bits(folded, 31),
            self.0.shift_words_right(folded, 31),
        ]
    }
}

impl<S: Simd> Arithmetic<S> for PrimeArithmetic<S> {
    type Factor = [S::Vector; 2];
    const ELEMENT_BYTES: usize = 8;

    #[inline(always)]
    fn prepare_factor(self, element: &[u8]) -> Self::Factor {
        self.split_limbs(
            self.0
                .broadcast_word(u64::from_le_bytes(element.as_chunks().0[0])),
        )
    }

    #[inline(always)]
    fn open_sum(self, value: S::Vector) -> S::Vector {
        self.reduce_partially(value)
    }

    /// Uses `2^61 = 1`. The terms are at most 2^62, 2^61, 2^61, 2^32 and `sum`: below 2^64 in all.
    #[inline(always)]
    fn add_scaled(self, sum: S::Vector, factor: Self::Factor, value: S::Vector) -> S::Vector {
        let simd = self.0;
        let value = self.split_limbs(value);
        let low = simd.multiply_unsigned_halves(factor[0], value[0]);
        let high = simd.multiply_unsigned_halves(simd.add_words(factor[1], factor[1]), value[1]);
        let middle = simd.add_words(
            simd.multiply_unsigned_halves(factor[0], value[1]),
            simd.multiply_unsigned_halves(factor[1], value[0]),
        );
        let rotated = self.rotate_middle(middle);
        self.reduce_partially(
            simd.add_words(sum, simd.add_words(simd.add_words(low, high), rotated)),
        )
    }

    #[inline(always)]
    fn add_product(self, sum: S::Vector, left: S::Vector, right: S::Vector) -> S::Vector {
        self.add_scaled(sum, self.split_limbs(left), right)
    }

    /// If `sum` is at least the modulus, adding 1 and dropping bit 61 subtracts the modulus.
    #[inline(always)]
    fn close_sum(self, sum: S::Vector) -> S::Vector {
        let simd = self.0;
        let is_too_large = simd.shift_words_right(simd.add_words(sum, simd.broadcast_word(1)), 61);
        simd.and(
            simd.add_words(sum, is_too_large),
            simd.broadcast_word(PRIME_MODULUS),
        )
    }
}

/// Prime arithmetic for combinations whose coefficients are all `2^k` or `-2^k`. Multiplying by a
/// power of two rotates the 61 bits.
#[derive(Clone, Copy)]
pub(super) struct RotationArithmetic<S>(pub(super) S);

impl<S: Simd> Arithmetic<S> for RotationArithmetic<S> {
    /// `k`, and a word of ones if the coefficient is negative.
    type Factor = [u64; 2];
    const ELEMENT_BYTES: usize = 8;

    #[inline(always)]
    fn prepare_factor(self, element: &[u8]) -> Self::Factor {
        let coefficient = u64::from_le_bytes(element.as_chunks().0[0]);
        let sign = u64::from(!coefficient.is_power_of_two()).wrapping_neg();
        [(coefficient ^ sign).trailing_zeros().into(), sign]
    }

    /// The rotated value is below `5 * 2^61`, and is negated by subtracting it from six moduli.
    #[inline(always)]
    fn add_scaled(
        self,
        sum: S::Vector,
        [shift, sign]: Self::Factor,
        value: S::Vector,
    ) -> S::Vector {
        let (simd, prime) = (self.0, PrimeArithmetic(self.0));
        let rotated = simd.add_words(
            prime.keep_low_bits(simd.shift_words_left(value, shift), 61),
            simd.shift_words_right(value, 61 - shift),
        );
        let term = simd.add_words(
            simd.xor(rotated, simd.broadcast_word(sign)),
            simd.broadcast_word(sign & (6 * PRIME_MODULUS + 1)),
        );
        prime.reduce_partially(simd.add_words(sum, term))
    }

    #[inline(always)]
    fn add_product(self, sum: S::Vector, left: S::Vector, right: S::Vector) -> S::Vector {
        PrimeArithmetic(self.0).add_product(sum, left, right)
    }

    #[inline(always)]
    fn open_sum(self, value: S::Vector) -> S::Vector {
        PrimeArithmetic(self.0).open_sum(value)
    }

    #[inline(always)]
    fn close_sum(self, sum: S::Vector) -> S::Vector {
        PrimeArithmetic(self.0).close_sum(sum)
    }
}
