//! Kernels without architecture-specific instructions; the reference for the other levels.

use aes::Aes128Enc;
use aes::cipher::{BlockEncrypt, KeyInit};

use super::{Combination, NibbleProduct};
use crate::keystream::{AesKey, GROUP_BYTES, KeystreamPosition};
use crate::{Field, binary, prime};

pub(super) fn combine_vectors(field: Field, outputs: &mut [&mut [u8]], combination: Combination) {
    for (row, output) in outputs.iter_mut().enumerate() {
        if !combination.is_accumulating {
            output.fill(0);
        }
        for (index, input) in combination.inputs.iter().enumerate() {
            let coefficient = field.read_element(
                combination.coefficients,
                row * combination.output_stride + index * combination.input_stride,
            );
            match field {
                Field::Binary => {
                    for (sum, &value) in output.iter_mut().zip(*input) {
                        *sum ^= binary::multiply_elements(coefficient as u8, value);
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
    let product = prime::multiply_elements(u64::from_le_bytes(left), u64::from_le_bytes(right));
    *sum = prime::add_elements(u64::from_le_bytes(*sum), product).to_le_bytes();
}

pub(super) fn add_products(field: Field, output: &mut [u8], left: &[u8], right: &[u8]) {
    match field {
        Field::Binary => {
            for (sum, (&left, &right)) in output.iter_mut().zip(left.iter().zip(right)) {
                *sum ^= binary::multiply_elements(left, right);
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

pub(super) fn square_elements(elements: &mut [u8], squaring_count: u32) {
    for element in elements.as_chunks_mut().0 {
        let value = prime::reduce_word(u64::from_le_bytes(*element));
        *element = (0..squaring_count)
            .fold(value, |value, _| prime::multiply_elements(value, value))
            .to_le_bytes();
    }
}

pub(super) fn add_packed_bits(output: &mut [u8], bits: &[u8]) {
    for (packed, bits) in output.iter_mut().zip(bits.chunks(8)) {
        *packed ^= bits
            .iter()
            .rev()
            .fold(0, |sum, bit| binary::multiply_by_x(sum) ^ bit);
    }
}

pub(super) fn expand_bit_planes<const COUNT: usize>(
    output: &mut [u8],
    weights: [u8; COUNT],
    planes: [&[u8]; COUNT],
) {
    output.fill(0);
    for (weight, plane) in weights.into_iter().zip(planes) {
        for (sums, byte) in output.chunks_mut(8).zip(plane) {
            for (bit, sum) in sums.iter_mut().enumerate() {
                *sum ^= weight * (byte >> bit & 1);
            }
        }
    }
}

pub(super) fn pack_nibbles(output: &mut [u8], elements: &[u8]) {
    for (packed, pair) in output.iter_mut().zip(elements.chunks(2)) {
        let indices = pair
            .iter()
            .map(|&element| binary::get_subfield_index(element) as u8);
        *packed = indices.rev().fold(0, |packed, index| packed << 4 | index);
    }
}

pub(super) fn unpack_nibbles(output: &mut [u8], nibbles: &[u8]) {
    for (pair, packed) in output.chunks_mut(2).zip(nibbles) {
        for (element, index) in pair.iter_mut().zip([packed & 0x0f, packed >> 4]) {
            *element = binary::SUBFIELD_ELEMENTS[usize::from(index)];
        }
    }
}

pub(super) fn add_nibble_matrix_product(output: &mut [u8], product: NibbleProduct) {
    let mut elements = zeroize::Zeroizing::new(vec![0; 2 * product.right.len()]);
    unpack_nibbles(&mut elements, product.right);
    let inputs = Vec::from_iter(elements.chunks(product.column_count));
    let combination = Combination {
        output_stride: product.row_stride,
        input_stride: product.inner_stride,
        ..Combination::new(product.left, &inputs)
    };
    let mut outputs = Vec::from_iter(output.chunks_mut(product.column_count));
    combine_vectors(Field::Binary, &mut outputs, combination);
}

pub(super) fn add_nibble_products(output: &mut [u8], left: &[u8], right: &[u8]) {
    for (sum, (left, right)) in output.iter_mut().zip(left.iter().zip(right)) {
        for shift in [0, 4] {
            let [left, right] = [left, right]
                .map(|pair| binary::SUBFIELD_ELEMENTS[usize::from(pair >> shift & 0x0f)]);
            *sum ^=
                (binary::get_subfield_index(binary::multiply_elements(left, right)) << shift) as u8;
        }
    }
}

pub(super) fn add_packed_nibbles(output: &mut [u8], nibbles: &[u8]) {
    for (packed, nibbles) in output.chunks_mut(1).zip(nibbles.chunks(4)) {
        let mut bits = [0; 8];
        unpack_nibbles(&mut bits, nibbles);
        add_packed_bits(packed, &bits);
    }
}

#[inline(always)]
pub(super) fn spread_bits(nibbles: &mut [u8], bits: &[u8]) {
    for (word, &byte) in nibbles.as_chunks_mut().0.iter_mut().zip(bits) {
        let steps = [(12, 0x000f_000f), (6, 0x0303_0303), (3, 0x1111_1111)];
        let spread = (steps.iter()).fold(u32::from(byte), |bits, (shift, mask)| {
            (bits | bits << shift) & mask
        });
        *word = spread.to_le_bytes();
    }
}

pub(super) fn interleave_planes(output: &mut [u8], planes: [&[u8]; 4]) {
    for (index, pair) in output.iter_mut().enumerate() {
        *pair = planes.iter().rev().fold(0, |pair, plane| {
            let bits = plane[index / 4] >> (index % 4 * 2);
            pair << 1 | bits & 1 | (bits & 2) << 3
        });
    }
}

pub(super) fn add_row_sums(output: &mut [u8], rows: &[u8], row_bytes: usize) {
    for (sum, row) in output.iter_mut().zip(rows.chunks_exact(row_bytes)) {
        *sum = row.iter().fold(*sum, |sum, byte| sum ^ byte);
    }
}

pub(super) fn transpose_bytes(
    output: &mut [u8],
    input: &[u8],
    row_count: usize,
    column_count: usize,
) {
    for (column, output) in output.chunks_exact_mut(row_count).enumerate() {
        crate::gather_strided(Field::Binary, output, input, column, column_count);
    }
}

/// Calls `consume` with the byte offset and the keystream of each group in `size_bytes`.
fn generate_groups(
    key: &AesKey,
    position: KeystreamPosition,
    size_bytes: usize,
    mut consume: impl FnMut(usize, &[u8]),
) {
    let cipher = Aes128Enc::new(&key.bytes.into());
    for group in 0..size_bytes / GROUP_BYTES {
        let mut blocks: [aes::Block; GROUP_BYTES / 16] =
            std::array::from_fn(|block| position.build_counter_block(group, block).into());
        cipher.encrypt_blocks(&mut blocks);
        consume(
            group * GROUP_BYTES,
            blocks.map(<[u8; 16]>::from).as_flattened(),
        );
    }
}

pub(super) fn add_keystreams(
    sums: &mut [u8],
    plane: Option<&mut [u8]>,
    keys: &[AesKey],
    position: KeystreamPosition,
) {
    for key in keys {
        generate_groups(key, position, sums.len(), |offset, keystream| {
            for (sum, byte) in sums[offset..].iter_mut().zip(keystream) {
                *sum ^= byte;
            }
        });
    }
    if let Some(plane) = plane.filter(|_| !keys.is_empty()) {
        for (total, sum) in plane.iter_mut().zip(sums) {
            *total ^= *sum;
        }
    }
}

pub(super) fn add_weighted_keystreams(
    mut sums: [&mut [u8]; 2],
    keys: &[AesKey],
    weights: &[i32],
    position: KeystreamPosition,
) {
    for (key, &weight) in keys.iter().zip(weights) {
        generate_groups(key, position, sums[0].len(), |offset, keystream| {
            for (sums, shift) in sums.iter_mut().zip([0, 32]) {
                for (sum, &word) in sums[offset..]
                    .as_chunks_mut()
                    .0
                    .iter_mut()
                    .zip(keystream.as_chunks().0)
                {
                    let half = (u64::from_le_bytes(word) >> shift) as i32;
                    *sum = i64::from_le_bytes(*sum)
                        .wrapping_add(i64::from(half) * i64::from(weight))
                        .to_le_bytes();
                }
            }
        });
    }
}
