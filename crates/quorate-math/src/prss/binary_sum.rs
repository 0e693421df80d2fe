//! Weighted sums of keystreams with coefficients in the subfield GF(16).
//!
//! Write each coefficient in a basis `b_0..b_3` of GF(16). Then the sum is `sum_k b_k * plane_k`,
//! where `plane_k` is the XOR of the keystreams whose coefficient has coordinate k set, and the
//! same planes give shares of elements and of bits. Keys are visited in the Gray code order of
//! their coefficients. By summation by parts, each step between two coefficients XORs the running
//! sum into just one plane, so a keystream costs one XOR and no multiplication.

use std::ops::Range;

use super::PrssSeed;
use crate::kernel::{Combination, get_kernels};
use crate::keystream::{AesKey, CHUNK_BYTES, Chunk, KeystreamBuffer, split_into_chunks};
use crate::{Field, binary};

/// A basis of GF(16) over GF(2), in which the coordinates of an element are its packed nibble.
const BASIS: [u8; 4] = {
    let elements = binary::SUBFIELD_ELEMENTS;
    [elements[1], elements[2], elements[4], elements[8]]
};

pub(super) struct BinarySum {
    keys: Vec<AesKey>,
    /// Ranges of `keys`, each with the plane that the running sum is added to afterwards.
    steps: Vec<(Range<usize>, usize)>,
}

impl BinarySum {
    pub(super) fn new(seeds: &[PrssSeed], coefficients: &[u64]) -> Self {
        let mut keys = Vec::with_capacity(seeds.len());
        let mut steps = Vec::new();
        // The Gray code of 15 has only its top coordinate set.
        let mut coefficient = BASIS[3];
        for rank in (1..16u8).rev() {
            let start = keys.len();
            let matching = seeds
                .iter()
                .zip(coefficients)
                .filter(|(_, value)| **value == u64::from(coefficient));
            keys.extend(matching.map(|(seed, _)| AesKey::new(*seed)));
            let plane = rank.trailing_zeros() as usize;
            coefficient ^= BASIS[plane];
            if !keys.is_empty() {
                steps.push((start..keys.len(), plane));
            }
        }
        assert_eq!(
            keys.len(),
            seeds.len(),
            "coefficients must be nonzero elements of GF(16)"
        );
        Self { keys, steps }
    }

    pub(super) fn add_elements(&self, stream: u64, offset: usize, output: &mut [u8]) {
        for chunk in split_into_chunks::<CHUNK_BYTES>(stream, offset, output.len()) {
            self.visit_planes(&chunk, None, |planes| {
                get_kernels().combine_vectors(
                    Field::Binary,
                    &mut [&mut output[chunk.output_range.clone()]],
                    Combination::new(&BASIS, &planes),
                );
            });
        }
    }

    /// `addend` holds public bytes that are XORed into the stream from byte `offset / 8` on.
    pub(super) fn expand_bits(
        &self,
        stream: u64,
        offset: usize,
        addend: Option<&[u8]>,
        output: &mut [u8],
    ) {
        let skipped_bits = offset % 8;
        let end_bit = skipped_bits + output.len();
        for chunk in split_into_chunks::<CHUNK_BYTES>(stream, offset / 8, end_bit.div_ceil(8)) {
            self.visit_planes(&chunk, addend, |mut planes| {
                let mut start = 8 * chunk.output_range.start;
                let end = end_bit.min(8 * chunk.output_range.end);
                if start < skipped_bits {
                    let shifted = planes.map(|plane| [plane[0] >> skipped_bits]);
                    start = end.min(8);
                    let head = &mut output[..start - skipped_bits];
                    let head_bytes = head.len().div_ceil(8);
                    get_kernels().expand_bit_planes(
                        head,
                        BASIS,
                        shifted.each_ref().map(|byte| &byte[..head_bytes]),
                    );
                    planes = planes.map(|plane| &plane[1..]);
                }
                get_kernels().expand_bit_planes(
                    &mut output[start - skipped_bits..end - skipped_bits],
                    BASIS,
                    planes,
                );
            });
        }
    }

    /// Like [`Self::expand_bits`] from bit `8 * offset_bytes` on, with two shares per byte of `output`.
    pub(super) fn write_nibbles(
        &self,
        stream: u64,
        offset_bytes: usize,
        addend: Option<&[u8]>,
        output: &mut [u8],
    ) {
        for chunk in
            split_into_chunks::<CHUNK_BYTES>(stream, offset_bytes, output.len().div_ceil(4))
        {
            let range = 4 * chunk.output_range.start..output.len().min(4 * chunk.output_range.end);
            self.visit_planes(&chunk, addend, |planes| {
                get_kernels().interleave_planes(&mut output[range], planes);
            });
        }
    }

    fn visit_planes(&self, chunk: &Chunk, addend: Option<&[u8]>, visit: impl FnOnce([&[u8]; 4])) {
        let size_bytes = chunk.generated_bytes;
        let mut buffer = KeystreamBuffer([0; 5 * CHUNK_BYTES]);
        let (running_sum, planes) = buffer.0.split_at_mut(size_bytes);
        for (key_range, plane) in &self.steps {
            let plane = &mut planes[*plane * size_bytes..][..size_bytes];
            if key_range.is_empty() {
                Field::Binary.add_vector(plane, running_sum);
            } else {
                let keys = &self.keys[key_range.clone()];
                get_kernels().add_keystreams(running_sum, Some(plane), keys, chunk.position);
            }
        }
        if let Some(addend) = addend {
            // Plane 0 has weight 1.
            Field::Binary.add_vector(
                &mut planes[chunk.keystream_range.clone()],
                &addend[chunk.output_range.clone()],
            );
        }
        visit(std::array::from_fn(|plane| {
            &planes[plane * size_bytes..][chunk.keystream_range.clone()]
        }));
    }
}
