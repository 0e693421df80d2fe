//! Scalar arithmetic modulo 2^61-1. Operands are any `u64`; results are canonical.

/// The Mersenne prime 2^61-1.
pub const PRIME_MODULUS: u64 = (1 << 61) - 1;

#[inline]
pub(crate) fn reduce_word(value: u64) -> u64 {
    let folded = (value & PRIME_MODULUS) + (value >> 61);
    folded.min(folded.wrapping_sub(PRIME_MODULUS))
}

#[inline]
pub(crate) fn add_elements(left: u64, right: u64) -> u64 {
    reduce_word(reduce_word(left) + reduce_word(right))
}

#[inline]
pub(crate) fn multiply_elements(left: u64, right: u64) -> u64 {
    let product = u128::from(reduce_word(left)) * u128::from(reduce_word(right));
    reduce_word((product as u64 & PRIME_MODULUS) + (product >> 61) as u64)
}

/// Adds `words` to the little-endian element `sum`, with one reduction.
#[inline]
pub(crate) fn add_words(sum: &mut [u8; 8], words: impl Iterator<Item = u64>) {
    let total = words.map(u128::from).sum::<u128>() + u128::from(u64::from_le_bytes(*sum));
    // 2^64 is 8 modulo 2^61-1.
    *sum = add_elements(total as u64, multiply_elements((total >> 64) as u64, 8)).to_le_bytes();
}
