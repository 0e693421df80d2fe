//! Inverse square roots modulo 2^61-1, which turn opened squares into random bits.

use crate::Field;
use crate::kernel::get_kernels;

/// `(p - 3) / 4` consists of this many one bits.
const EXPONENT_BIT_COUNT: u32 = 59;

/// Three tiles of this size stay in the L1 data cache.
const TILE_BYTES: usize = 4 << 10;

/// Overwrites `output` with each element of `input` to the power `(p - 3) / 4`.
///
/// For a non-zero square that is the inverse of one of its two roots. Zero gives zero.
pub fn write_inverse_square_roots(output: &mut [u8], input: &[u8]) {
    assert_eq!(output.len(), input.len(), "vector size");
    for (power, base) in output.chunks_mut(TILE_BYTES).zip(input.chunks(TILE_BYTES)) {
        // `power` is `base^(2^one_count - 1)`.
        power.copy_from_slice(base);
        let mut one_count = 1;
        for bit in (0..EXPONENT_BIT_COUNT.ilog2()).rev() {
            let mut factor = [0; TILE_BYTES];
            let factor = &mut factor[..base.len()];
            factor.copy_from_slice(power);
            square_and_multiply(power, one_count, factor);
            one_count *= 2;
            if EXPONENT_BIT_COUNT >> bit & 1 == 1 {
                square_and_multiply(power, 1, base);
                one_count += 1;
            }
        }
    }
}

/// Replaces `power` with `power^(2^squaring_count) * factor`.
fn square_and_multiply(power: &mut [u8], squaring_count: u32, factor: &[u8]) {
    let mut previous = [0; TILE_BYTES];
    let previous = &mut previous[..power.len()];
    previous.copy_from_slice(power);
    get_kernels().square_elements(previous, squaring_count);
    power.fill(0);
    Field::Prime.add_products(power, previous, factor);
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::PRIME_MODULUS;

    #[test]
    fn the_result_equals_the_scalar_power() {
        let field = Field::Prime;
        let mut input = field.sample_vector(1100, &mut ChaCha8Rng::seed_from_u64(1));
        input.extend(field.encode_elements(&[0, 1, PRIME_MODULUS - 1]));
        let mut output = vec![0; input.len()];
        write_inverse_square_roots(&mut output, &input);
        let raise_element = |base| field.raise_to_power(base, (PRIME_MODULUS - 3) / 4);
        let expected: Vec<u64> =
            (field.decode_elements(&input).into_iter().map(raise_element)).collect();
        assert_eq!(field.decode_elements(&output), expected);
    }
}
