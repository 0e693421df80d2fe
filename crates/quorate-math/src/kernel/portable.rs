//! Kernels without architecture-specific instructions.

use aes::Aes128Enc;
use aes::cipher::{BlockEncrypt, KeyInit};

use super::Combination;
use crate::keystream::{AesKey, GROUP_BYTES, build_counter_block};
use crate::{Field, binary, prime};

pub(crate) fn combine(field: Field, outputs: &mut [&mut [u8]], combination: Combination) {
    for (row, output) in outputs.iter_mut().enumerate() {
        if !combination.is_accumulating {
            output.fill(0);
        }
        for (index, input) in combination.inputs.iter().enumerate() {
            assert_eq!(input.len(), output.len(), "operand sizes");
            let coefficient = field.read_element(
                combination.coefficients,
                row * combination.coefficient_stride + index,
            );
            match field {
                Field::Binary => {
                    for (sum, &value) in output.iter_mut().zip(*input) {
                        *sum ^= binary::multiply(coefficient as u8, value);
                    }
                }
                Field::Prime => {
                    for (sum, &value) in
                        output.as_chunks_mut().0.iter_mut().zip(input.as_chunks().0)
                    {
                        add_prime_product(sum, coefficient.to_le_bytes(), value);
                    }
                }
            }
        }
    }
}

fn add_prime_product(sum: &mut [u8; 8], left: [u8; 8], right: [u8; 8]) {
    let product = prime::multiply(u64::from_le_bytes(left), u64::from_le_bytes(right));
    *sum = prime::add(u64::from_le_bytes(*sum), product).to_le_bytes();
}

pub(crate) fn add_products(field: Field, output: &mut [u8], left: &[u8], right: &[u8]) {
    assert_eq!(
        [left.len(), right.len()],
        [output.len(); 2],
        "operand sizes"
    );
    match field {
        Field::Binary => {
            for (sum, (&left, &right)) in output.iter_mut().zip(left.iter().zip(right)) {
                *sum ^= binary::multiply(left, right);
            }
        }
        Field::Prime => {
            let operands = left.as_chunks().0.iter().zip(right.as_chunks().0);
            for (sum, (&left, &right)) in output.as_chunks_mut().0.iter_mut().zip(operands) {
                add_prime_product(sum, left, right);
            }
        }
    }
}

pub(crate) fn pack_bits(output: &mut [u8], bits: &[u8]) {
    for (packed, bits) in output.iter_mut().zip(bits.chunks(8)) {
        *packed = bits
            .iter()
            .rev()
            .fold(0, |sum, bit| binary::double(sum) ^ bit);
    }
}

pub(crate) fn add_scaled_bits(output: &mut [u8], coefficient: u8, packed: &[u8]) {
    for (sums, byte) in output.chunks_mut(8).zip(packed) {
        for (bit, sum) in sums.iter_mut().enumerate() {
            *sum ^= coefficient * (byte >> bit & 1);
        }
    }
}

pub(crate) fn add_keystream(key: &AesKey, stream: u64, offset_bytes: u64, output: &mut [u8]) {
    let cipher = Aes128Enc::new(&key.bytes.into());
    let mut group = (offset_bytes / GROUP_BYTES as u64) as u32;
    let mut skipped_bytes = offset_bytes as usize % GROUP_BYTES;
    let mut remaining = output;
    while !remaining.is_empty() {
        let mut blocks: [aes::Block; 32] =
            std::array::from_fn(|block| build_counter_block(stream, group, block as u8).into());
        cipher.encrypt_blocks(&mut blocks);
        let blocks = blocks.map(<[u8; 16]>::from);
        let (head, tail) = remaining.split_at_mut(remaining.len().min(GROUP_BYTES - skipped_bytes));
        for (sum, byte) in head.iter_mut().zip(&blocks.as_flattened()[skipped_bytes..]) {
            *sum ^= byte;
        }
        (remaining, skipped_bytes, group) = (tail, 0, group + 1);
    }
}
