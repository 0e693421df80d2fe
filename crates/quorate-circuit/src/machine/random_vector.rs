//! Derives the vectors that the PRSS key of one subset determines.

use quorate_math::{Field, Keystream, PrssSeed, join_bit_planes, unpack_bits};

use super::Buffer;
use crate::stage::{PRIME_BIT_COUNT, RandomVector};

impl RandomVector {
    /// Returns the field of the elements.
    pub fn get_field(self) -> Field {
        self.bit.map_or(Field::Prime, |_| Field::Binary)
    }

    /// Returns whether the vector exists.
    pub(super) fn is_valid(self) -> bool {
        (self.bit).is_none_or(|bit| usize::from(bit) < PRIME_BIT_COUNT)
    }

    /// Overwrites `output` with `factor` times the elements that `seed` determines. Each bit plane of each scope has its own keystream.
    pub fn write_share(self, seed: &PrssSeed, factor: u64, output: &mut [u8]) {
        let keystream = Keystream::new(*seed);
        let add_plane = |bit: u8, plane: &mut [u8]| {
            keystream.add_bytes(u64::from(self.scope) << u8::BITS | u64::from(bit), 0, plane);
        };
        let mut elements = Buffer::new(output.len());
        match self.bit {
            None => {
                let stride_bytes = (output.len() / 8).next_multiple_of(64) / 8;
                let mut planes = Buffer::new(PRIME_BIT_COUNT * stride_bytes);
                for (bit, plane) in (0..).zip(planes.chunks_exact_mut(stride_bytes)) {
                    add_plane(bit, plane);
                }
                join_bit_planes(&mut elements, &planes, stride_bytes);
            }
            Some(bit) => {
                let mut plane = Buffer::new(output.len().div_ceil(8));
                add_plane(bit, &mut plane);
                unpack_bits(&mut elements, &plane);
            }
        }
        (self.get_field()).write_combination(output, &[factor], &[&elements]);
    }
}
