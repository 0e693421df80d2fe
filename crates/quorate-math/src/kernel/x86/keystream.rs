//! AES-128 in counter mode, fused with the accumulation of its output.

use std::arch::x86_64::*;

use zeroize::Zeroize;

use super::simd::Simd;
use crate::keystream::{AesKey, CHUNK_BYTES, GROUP_BYTES, KeystreamPosition};

/// Independent AES states in flight: a round has a latency of 4 cycles, and 2 issue per cycle.
const STATE_COUNT: usize = 8;
const MAX_GROUP_COUNT: usize = CHUNK_BYTES / GROUP_BYTES;

/// What the kernels precompute for a key. All zero on a CPU without AES-NI, where it is unused.
#[derive(Clone, Default, Zeroize)]
#[repr(C, align(64))]
pub(crate) struct KeySchedule {
    /// For each block of a group, its state after two rounds XOR that of block 0. This is the same
    /// for all groups and streams; see `KeystreamPosition::build_counter_block`.
    block_differences: [[u64; 2]; GROUP_BYTES / 16],
    round_keys: [[u64; 2]; 11],
}

impl KeySchedule {
    pub(crate) fn new(key: [u8; 16]) -> Self {
        if is_x86_feature_detected!("aes") {
            // SAFETY: AES-NI was just detected.
            unsafe { Self::expand_key(key) }
        } else {
            Self::default()
        }
    }

    #[target_feature(enable = "aes")]
    fn expand_key(key: [u8; 16]) -> Self {
        let mut keys: [__m128i; 11] = [bytemuck::cast(key); 11];
        for (round, constant) in [1, 2, 4, 8, 0x10, 0x20, 0x40, 0x80, 0x1b, 0x36]
            .into_iter()
            .enumerate()
        {
            // With the same word in all columns ShiftRows has no effect, which leaves SubWord.
            let last_word = bytemuck::cast::<_, [i32; 4]>(keys[round])[3].rotate_right(8);
            let substituted =
                _mm_aesenclast_si128(_mm_set1_epi32(last_word), _mm_set1_epi32(constant));
            let prefixes = _mm_xor_si128(keys[round], _mm_slli_si128::<4>(keys[round]));
            let prefixes = _mm_xor_si128(prefixes, _mm_slli_si128::<8>(prefixes));
            keys[round + 1] = _mm_xor_si128(prefixes, substituted);
        }
        let run_two_rounds = |block| {
            let counter =
                bytemuck::cast(KeystreamPosition::default().build_counter_block(0, block));
            _mm_aesenc_si128(
                _mm_aesenc_si128(_mm_xor_si128(counter, keys[0]), keys[1]),
                keys[2],
            )
        };
        Self {
            block_differences: std::array::from_fn(|block| {
                bytemuck::cast(_mm_xor_si128(run_two_rounds(block), run_two_rounds(0)))
            }),
            round_keys: bytemuck::cast(keys),
        }
    }
}

/// One block for each group of a chunk.
#[derive(Default)]
#[repr(align(64))]
struct GroupBlocks([[u8; 16]; MAX_GROUP_COUNT]);

impl GroupBlocks {
    /// Returns the blocks for `keystream_bytes`, rounded up to whole vectors.
    #[inline(always)]
    fn get_prefix(&self, keystream_bytes: usize) -> &[u8] {
        self.0[..(keystream_bytes / GROUP_BYTES).next_multiple_of(4)].as_flattened()
    }
}

#[inline(always)]
fn build_counters(position: KeystreamPosition) -> GroupBlocks {
    let mut counters = GroupBlocks::default();
    for group in 0..MAX_GROUP_COUNT {
        counters.0[group] = position.build_counter_block(group, 0);
    }
    counters
}

/// Generates one key's keystream for one chunk.
struct Generator<'a, S: Simd> {
    simd: S,
    round_keys: [S::Vector; 11],
    block_differences: &'a [u8],
    /// The state of block 0 of each group after two rounds.
    group_states: &'a GroupBlocks,
}

impl<'a, S: Simd> Generator<'a, S> {
    #[inline(always)]
    fn new(simd: S, key: &'a AesKey, counters: &[u8], group_states: &'a mut GroupBlocks) -> Self {
        let mut round_keys = [simd.broadcast_word(0); 11];
        for round in 0..11 {
            round_keys[round] =
                simd.broadcast_block(bytemuck::cast_ref(&key.schedule.round_keys[round]));
        }
        let outputs = group_states.0.as_flattened_mut().chunks_exact_mut(S::BYTES);
        for (output, counters) in outputs.zip(counters.chunks_exact(S::BYTES)) {
            let state = simd.xor(simd.load(counters), round_keys[0]);
            let state = simd.run_aes_round(simd.run_aes_round(state, round_keys[1]), round_keys[2]);
            simd.store(output, state);
        }
        let block_differences = bytemuck::bytes_of(&key.schedule.block_differences);
        Self {
            simd,
            round_keys,
            block_differences,
            group_states,
        }
    }

    /// Returns vectors `STATE_COUNT * step..STATE_COUNT * (step + 1)` of the chunk.
    #[inline(always)]
    fn generate_vectors(&self, step: usize) -> [S::Vector; STATE_COUNT] {
        let mut states = self.run_nine_rounds(step);
        for index in 0..STATE_COUNT {
            states[index] = self
                .simd
                .run_last_aes_round(states[index], self.round_keys[10]);
        }
        states
    }

    /// Like [`Self::generate_vectors`], without the last round.
    #[inline(always)]
    fn run_nine_rounds(&self, step: usize) -> [S::Vector; STATE_COUNT] {
        let simd = self.simd;
        let offset = step * STATE_COUNT * S::BYTES;
        let group_state = &self.group_states.0[offset / GROUP_BYTES % MAX_GROUP_COUNT];
        let mut states = [simd.broadcast_block(group_state); STATE_COUNT];
        for index in 0..STATE_COUNT {
            let difference = &self.block_differences[offset % GROUP_BYTES + index * S::BYTES..];
            states[index] = simd.xor(states[index], simd.load(difference));
        }
        for round in 3..10 {
            for index in 0..STATE_COUNT {
                states[index] = simd.run_aes_round(states[index], self.round_keys[round]);
            }
        }
        states
    }
}

#[inline(always)]
pub(super) fn add_keystreams<S: Simd>(
    simd: S,
    sums: &mut [u8],
    mut plane: Option<&mut [u8]>,
    keys: &[AesKey],
    position: KeystreamPosition,
) {
    let counters = build_counters(position);
    let counters = counters.get_prefix(sums.len());
    let mut group_states = GroupBlocks::default();
    // The last round ends with the XOR of its key. Each key but the last passes the sum instead, and
    // the last key adds all of their round keys.
    let mut deferred_key = simd.broadcast_word(0);
    for (key_index, key) in keys.iter().enumerate() {
        let mut generator = Generator::new(simd, key, counters, &mut group_states);
        deferred_key = simd.xor(deferred_key, generator.round_keys[10]);
        let steps = sums.chunks_exact_mut(STATE_COUNT * S::BYTES).enumerate();
        if key_index + 1 < keys.len() {
            for (step, sums) in steps {
                let states = generator.run_nine_rounds(step);
                for index in 0..STATE_COUNT {
                    let sum = &mut sums[index * S::BYTES..];
                    simd.store(sum, simd.run_last_aes_round(states[index], simd.load(sum)));
                }
            }
            continue;
        }
        generator.round_keys[10] = deferred_key;
        for (step, sums) in steps {
            let mut values = generator.generate_vectors(step);
            xor_vectors(simd, sums, &mut values);
            if let Some(plane) = &mut plane {
                let plane = &mut plane[step * sums.len()..][..sums.len()];
                xor_vectors(simd, plane, &mut values);
            }
        }
    }
}

#[inline(always)]
pub(super) fn add_weighted_keystreams<S: Simd>(
    simd: S,
    [low_sums, high_sums]: [&mut [u8]; 2],
    keys: &[AesKey],
    weights: &[i32],
    position: KeystreamPosition,
) {
    let counters = build_counters(position);
    let counters = counters.get_prefix(low_sums.len());
    let mut group_states = GroupBlocks::default();
    let step_bytes = STATE_COUNT * S::BYTES;
    for (key, &weight) in keys.iter().zip(weights) {
        let generator = Generator::new(simd, key, counters, &mut group_states);
        let weight = simd.broadcast_word(weight as u64);
        let steps = low_sums
            .chunks_exact_mut(step_bytes)
            .zip(high_sums.chunks_exact_mut(step_bytes));
        for (step, (low_sums, high_sums)) in steps.enumerate() {
            let keystream = generator.generate_vectors(step);
            for index in 0..STATE_COUNT {
                let high = simd.shift_words_right(keystream[index], 32);
                add_weighted_halves(
                    simd,
                    &mut low_sums[index * S::BYTES..],
                    keystream[index],
                    weight,
                );
                add_weighted_halves(simd, &mut high_sums[index * S::BYTES..], high, weight);
            }
        }
    }
}

/// Sets both `sums` and `values` to their XOR.
#[inline(always)]
fn xor_vectors<S: Simd>(simd: S, sums: &mut [u8], values: &mut [S::Vector; STATE_COUNT]) {
    for index in 0..STATE_COUNT {
        let sum = &mut sums[index * S::BYTES..];
        values[index] = simd.xor(simd.load(sum), values[index]);
        simd.store(sum, values[index]);
    }
}

#[inline(always)]
fn add_weighted_halves<S: Simd>(simd: S, sums: &mut [u8], halves: S::Vector, weight: S::Vector) {
    simd.store(
        sums,
        simd.add_words(simd.load(sums), simd.multiply_signed_halves(halves, weight)),
    );
}
