//! Turns a summand of a mask into shares of its bit planes.

use quorate_math::{pack_nibbles, split_bit_planes};

use super::Buffer;
use crate::stage::{MaskSummand, PRIME_BIT_COUNT};

impl MaskSummand {
    /// Returns the distance between two planes, which are padded with zeros.
    pub fn get_plane_stride(self) -> usize {
        self.element_count.next_multiple_of(u64::BITS as usize)
    }

    /// Returns the number of bits of all planes.
    pub fn get_length(self) -> usize {
        (PRIME_BIT_COUNT.saturating_sub(self.first_bit)).saturating_mul(self.get_plane_stride())
    }

    /// Overwrites `output` with `factor` times the bits of the summand's `integers`. It has one element per byte,
    /// or two if `is_compact`.
    pub fn write_share(self, integers: &[u8], factor: u8, is_compact: bool, output: &mut [u8]) {
        if factor == 0 {
            return output.fill(0);
        }
        let stride_bytes = self.get_plane_stride() / 8;
        let mut planes = Buffer::new(PRIME_BIT_COUNT * stride_bytes);
        split_bit_planes(&mut planes, stride_bytes, integers);
        let planes = &planes[self.first_bit * stride_bytes..];
        let elements: [[u8; 8]; 256] =
            std::array::from_fn(|byte| std::array::from_fn(|bit| factor * (byte >> bit & 1) as u8));
        if !is_compact {
            return expand_bytes(&elements, planes, output);
        }
        let mut nibbles = [[0; 4]; 256];
        pack_nibbles(nibbles.as_flattened_mut(), elements.as_flattened());
        expand_bytes(&nibbles, planes, output);
    }
}

fn expand_bytes<const SIZE: usize>(table: &[[u8; SIZE]; 256], bytes: &[u8], output: &mut [u8]) {
    for (entry, &byte) in output.as_chunks_mut().0.iter_mut().zip(bytes) {
        *entry = table[usize::from(byte)];
    }
}
