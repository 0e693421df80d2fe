//! Scalar arithmetic modulo 2^61-1. Operands are any `u64`; results are canonical.

/// The Mersenne prime 2^61-1.
pub const PRIME_MODULUS: u64 = (1 << 61) - 1;

#[inline]
pub(crate) fn reduce(value: u64) -> u64 {
    let folded = (value & PRIME_MODULUS) + (value >> 61);
    folded.min(folded.wrapping_sub(PRIME_MODULUS))
}

#[inline]
pub(crate) fn add(left: u64, right: u64) -> u64 {
    reduce(reduce(left) + reduce(right))
}

#[inline]
pub(crate) fn multiply(left: u64, right: u64) -> u64 {
    let product = u128::from(reduce(left)) * u128::from(reduce(right));
    reduce((product as u64 & PRIME_MODULUS) + (product >> 61) as u64)
}
