//! Converts between little-endian 64-bit integers and their packed bit planes.
//!
//! Plane `j` holds bit `j` of each integer. The planes follow each other at a distance of
//! `stride_bytes`, a multiple of 8 that covers all integers. There are at most 64.

use zeroize::Zeroizing;

const WORD_BIT_COUNT: usize = u64::BITS as usize;

/// Overwrites the words of `planes` that `integers` cover. Higher bits of the integers are ignored.
pub fn split_bit_planes(planes: &mut [u8], stride_bytes: usize, integers: &[u8]) {
    let mut block = Zeroizing::new([0; WORD_BIT_COUNT]);
    for (index, group) in integers.as_chunks().0.chunks(WORD_BIT_COUNT).enumerate() {
        block.fill(0);
        for (word, &integer) in block.iter_mut().zip(group) {
            *word = u64::from_le_bytes(integer);
        }
        transpose_block(&mut block);
        for (plane, word) in planes.chunks_exact_mut(stride_bytes).zip(block.iter()) {
            plane.as_chunks_mut().0[index] = word.to_le_bytes();
        }
    }
}

/// Overwrites `integers` with the numbers whose low bits are in `planes`.
pub fn join_bit_planes(integers: &mut [u8], planes: &[u8], stride_bytes: usize) {
    let mut block = Zeroizing::new([0; WORD_BIT_COUNT]);
    let groups = integers.as_chunks_mut().0.chunks_mut(WORD_BIT_COUNT);
    for (index, group) in groups.enumerate() {
        block.fill(0);
        for (word, plane) in block.iter_mut().zip(planes.chunks_exact(stride_bytes)) {
            *word = u64::from_le_bytes(plane.as_chunks().0[index]);
        }
        transpose_block(&mut block);
        for (integer, word) in group.iter_mut().zip(block.iter()) {
            *integer = word.to_le_bytes();
        }
    }
}

/// Transposes a square matrix of bits, by exchanging off-diagonal blocks of decreasing size.
fn transpose_block(rows: &mut [u64; WORD_BIT_COUNT]) {
    exchange_blocks::<32>(rows);
    exchange_blocks::<16>(rows);
    exchange_blocks::<8>(rows);
    exchange_blocks::<4>(rows);
    exchange_blocks::<2>(rows);
    exchange_blocks::<1>(rows);
}

fn exchange_blocks<const SIZE: usize>(rows: &mut [u64; WORD_BIT_COUNT]) {
    let low_columns = u64::MAX / ((1 << SIZE) + 1);
    for pair in rows.chunks_exact_mut(2 * SIZE) {
        let (upper_rows, lower_rows) = pair.split_at_mut(SIZE);
        for (upper, lower) in upper_rows.iter_mut().zip(lower_rows) {
            let difference = (*upper >> SIZE ^ *lower) & low_columns;
            *upper ^= difference << SIZE;
            *lower ^= difference;
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngCore, SeedableRng};
    use rand_chacha::ChaCha20Rng;

    use super::*;

    #[test]
    fn planes_hold_the_bits_of_each_integer_and_restore_it() {
        for count in [1usize, 63, 64, 65, 200] {
            let mut integers = vec![0; 8 * count];
            ChaCha20Rng::seed_from_u64(1).fill_bytes(&mut integers);
            let stride_bytes = 8 * count.div_ceil(64);
            let mut planes = vec![0; 64 * stride_bytes];
            split_bit_planes(&mut planes, stride_bytes, &integers);
            let get_bit = |bytes: &[u8], index: usize| bytes[index / 8] >> (index % 8) & 1;
            for index in 0..64 * count {
                let plane = &planes[index % 64 * stride_bytes..];
                assert_eq!(get_bit(plane, index / 64), get_bit(&integers, index));
            }
            let mut restored = vec![0; integers.len()];
            join_bit_planes(&mut restored, &planes, stride_bytes);
            assert_eq!(restored, integers);
        }
    }
}
