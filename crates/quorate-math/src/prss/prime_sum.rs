//! Weighted sums of keystreams modulo 2^61-1 with small integer coefficients.
//!
//! A 64-bit keystream word stands for `low + 2^32 * high`, with both halves signed. That is uniform
//! on 2^64 consecutive integers, and within 2^-61 of uniform in the field. The halves are weighted
//! and summed as plain integers, and reduced once per batch of keys.

use std::ops::Range;

use super::PrssSeed;
use crate::kernel::get_kernels;
use crate::keystream::{AesKey, CHUNK_BYTES, KeystreamBuffer, split_into_chunks};
use crate::{Field, PRIME_MODULUS};

/// A batch with at most this sum of absolute weights has sums of magnitude at most 2^62.
const MAX_BATCH_WEIGHT: u64 = 1 << 31;
/// Sums start at this multiple of the modulus, near 2^63, so that they stay in the range of `u64`.
const SUM_BIAS: u64 = 4 * PRIME_MODULUS;

pub(crate) struct PrimeSum {
    keys: Vec<AesKey>,
    weights: Vec<i32>,
    batches: Vec<Range<usize>>,
    /// The factors of the sums of low and of high halves.
    half_factors: [u64; 2],
}

impl PrimeSum {
    /// Each of `coefficients` must be `common_factor` times an integer that fits `i32`. With 13
    /// parties that integer is at most 12!.
    pub(crate) fn new(seeds: &[PrssSeed], coefficients: &[u64], common_factor: u64) -> Self {
        let field = Field::Prime;
        let inverse_factor = field.invert_element(common_factor);
        let mut weights = Vec::new();
        let mut batches = Vec::new();
        let (mut batch_start, mut batch_weight) = (0, 0);
        for (index, &coefficient) in coefficients.iter().enumerate() {
            let weight = field.multiply_elements(coefficient, inverse_factor);
            let magnitude = weight.min(field.negate_element(weight));
            assert!(
                magnitude < MAX_BATCH_WEIGHT,
                "weight {magnitude} does not fit i32"
            );
            weights.push(if magnitude == weight {
                magnitude as i32
            } else {
                -(magnitude as i32)
            });
            if batch_weight + magnitude > MAX_BATCH_WEIGHT {
                batches.push(batch_start..index);
                (batch_start, batch_weight) = (index, 0);
            }
            batch_weight += magnitude;
        }
        batches.push(batch_start..weights.len());
        Self {
            keys: seeds.iter().copied().map(AesKey::new).collect(),
            weights,
            batches,
            half_factors: [
                common_factor,
                field.multiply_elements(common_factor, 1 << 32),
            ],
        }
    }

    pub(crate) fn add_elements(&self, stream: u64, offset: usize, output: &mut [u8]) {
        let mut buffer = KeystreamBuffer([0; 2 * CHUNK_BYTES]);
        for chunk in split_into_chunks::<CHUNK_BYTES>(stream, 8 * offset, output.len()) {
            let sums = &mut buffer.0[..2 * chunk.generated_bytes];
            for batch in &self.batches {
                sums.as_chunks_mut().0.fill(SUM_BIAS.to_le_bytes());
                let (low, high) = sums.split_at_mut(chunk.generated_bytes);
                get_kernels().add_weighted_keystreams(
                    [low, high],
                    &self.keys[batch.clone()],
                    &self.weights[batch.clone()],
                    chunk.position,
                );
                let halves = [low, high].map(|half| &half[chunk.keystream_range.clone()]);
                Field::Prime.add_combination(
                    &mut output[chunk.output_range.clone()],
                    &self.half_factors,
                    &halves,
                );
            }
        }
    }
}
