//! Derives the vectors that the PRSS key of one subset determines.

use quorate_math::{Field, Keystream, PrssSeed, join_bit_planes, unpack_bits};
use zeroize::Zeroizing;

use super::Buffer;
use crate::stage::{PRIME_BIT_COUNT, RandomVector};

impl RandomVector {
    /// Returns the field of the elements.
    pub fn get_field(self) -> Field {
        match self {
            Self::Integers => Field::Prime,
            Self::BitPlane(_) => Field::Binary,
        }
    }

    /// Returns whether the vector exists.
    pub(super) fn is_valid(self) -> bool {
        match self {
            Self::Integers => true,
            Self::BitPlane(bit) => usize::from(bit) < PRIME_BIT_COUNT,
        }
    }

    /// Overwrites `output` with `factor` times the elements that `seed` determines. Bit plane `i` is keystream `i`.
    pub fn write_share(self, seed: &PrssSeed, factor: u64, output: &mut [u8]) {
        let keystream = Keystream::new(*seed);
        let generate_bytes = |stream: u64, size_bytes: usize| {
            let mut bytes = Zeroizing::new(vec![0; size_bytes]);
            keystream.add_bytes(stream, 0, &mut bytes);
            bytes
        };
        let mut elements = Buffer::new(output.len());
        match self {
            Self::Integers => {
                let stride_bytes = (output.len() / 8).next_multiple_of(64) / 8;
                let mut planes = Buffer::new(PRIME_BIT_COUNT * stride_bytes);
                for (stream, plane) in (0..).zip(planes.chunks_exact_mut(stride_bytes)) {
                    keystream.add_bytes(stream, 0, plane);
                }
                join_bit_planes(&mut elements, &planes, stride_bytes);
            }
            Self::BitPlane(bit) => {
                let plane = generate_bytes(bit.into(), output.len().div_ceil(8));
                unpack_bits(&mut elements, &plane);
            }
        }
        (self.get_field()).write_combination(output, &[factor], &[&elements]);
    }
}
