//! Compares every level that this CPU supports with the portable kernels.

use rand::{Rng, RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::PRIME_MODULUS;

const FIELDS: [Field; 2] = [Field::Binary, Field::Prime];

/// Runs `compute` with the same random inputs on every level, and compares the results.
fn compare_levels(case_count: u64, compute: impl Fn(Kernels, &mut ChaCha8Rng) -> Vec<u8>) {
    for seed in 0..case_count {
        let run = |level| compute(Kernels(level), &mut ChaCha8Rng::seed_from_u64(seed));
        let expected = run(SimdLevel::Portable);
        for level in SimdLevel::ALL
            .into_iter()
            .skip(1)
            .filter(|level| level.is_supported())
        {
            assert!(
                run(level) == expected,
                "{level:?} differs from portable for seed {seed}"
            );
        }
    }
}

/// Returns random bytes in which half of the words are boundary values of the prime field.
fn sample_bytes(rng: &mut ChaCha8Rng, size_bytes: usize) -> Vec<u8> {
    const BOUNDARIES: [u64; 6] = [
        0,
        1,
        PRIME_MODULUS - 1,
        PRIME_MODULUS,
        PRIME_MODULUS + 1,
        u64::MAX,
    ];
    let mut bytes = vec![0; size_bytes];
    rng.fill_bytes(&mut bytes);
    for word in bytes.as_chunks_mut().0 {
        if let Some(boundary) = BOUNDARIES.get(rng.random_range(0..12)) {
            *word = boundary.to_le_bytes();
        }
    }
    bytes
}

fn sample_size_bytes(rng: &mut ChaCha8Rng, field: Field) -> usize {
    let limit = [70, 600, 600, 14_000][rng.random_range(0..4)];
    rng.random_range(0..limit / field.get_element_size_bytes()) * field.get_element_size_bytes()
}

#[test]
fn repeated_squares_match() {
    compare_levels(200, |kernels, rng| {
        let size_bytes = sample_size_bytes(rng, Field::Prime);
        let mut elements = sample_bytes(rng, size_bytes);
        kernels.square_elements(&mut elements, rng.random_range(0..30));
        elements
    });
}

#[test]
fn combinations_match() {
    for field in FIELDS {
        compare_levels(500, |kernels, rng| {
            let size_bytes = sample_size_bytes(rng, field);
            let (output_count, input_count) = (rng.random_range(1..15), rng.random_range(1..9));
            let mut outputs: Vec<_> = (0..output_count)
                .map(|_| sample_bytes(rng, size_bytes))
                .collect();
            let inputs: Vec<_> = (0..input_count)
                .map(|_| sample_bytes(rng, size_bytes))
                .collect();
            let inputs: Vec<_> = inputs.iter().map(Vec::as_slice).collect();
            let coefficients = sample_bytes(
                rng,
                output_count * input_count * field.get_element_size_bytes(),
            );
            let mut combination = Combination::new(&coefficients, &inputs);
            combination.is_accumulating = rng.random();
            if rng.random() {
                (combination.output_stride, combination.input_stride) = (1, output_count);
            }
            let mut slices: Vec<_> = outputs.iter_mut().map(Vec::as_mut_slice).collect();
            kernels.combine_vectors(field, &mut slices, combination);
            outputs.concat()
        });
    }
}

#[test]
fn sums_with_signed_powers_of_two_match() {
    compare_levels(500, |kernels, rng| {
        let size_bytes = sample_size_bytes(rng, Field::Prime);
        let sample_coefficient = |_| match (1 << rng.random_range(0..61), rng.random()) {
            (power, true) => Field::Prime.negate_element(power),
            (power, false) => power,
        };
        let coefficients: Vec<u64> = (0..3).map(sample_coefficient).collect();
        let coefficients = Field::Prime.encode_elements(&coefficients);
        let [mut output, first, second] = [(); 3].map(|()| sample_bytes(rng, size_bytes));
        let inputs = [&first[..], &second, &vec![0xff; size_bytes]];
        let mut combination = Combination::new(&coefficients, &inputs);
        combination.is_accumulating = rng.random();
        kernels.combine_vectors(Field::Prime, &mut [&mut output], combination);
        output
    });
}

#[test]
fn large_prime_matrices_match_up_to_the_greatest_limbs() {
    // The extremes of unsigned limbs, then those of the signed limbs `v0 + 2^31 v1`.
    let mut extremes = vec![u64::MAX, crate::PRIME_MODULUS - 1];
    for low in [-(1i64 << 30), (1 << 30) - 2, (1 << 30) - 1] {
        for high in [-(1i64 << 29), (1 << 29) - 1] {
            extremes.push((low + (high << 31)).rem_euclid(crate::PRIME_MODULUS as i64) as u64);
        }
    }
    compare_levels(400, |kernels, rng| {
        let size_bytes = 8 * rng.random_range(60..100);
        let (output_count, input_count) = (rng.random_range(3..10), rng.random_range(120..132));
        let is_extreme = rng.random_ratio(7, 8);
        let mut sample_operand = |size_bytes: usize| match is_extreme {
            true => {
                (extremes[rng.random_range(0..extremes.len())].to_le_bytes()).repeat(size_bytes / 8)
            }
            false => sample_bytes(rng, size_bytes),
        };
        let inputs = sample_operand(input_count * size_bytes);
        let coefficients = sample_operand(8 * output_count * input_count);
        let mut outputs = sample_operand(output_count * size_bytes);
        let inputs: Vec<_> = inputs.chunks(size_bytes).collect();
        let mut slices: Vec<_> = outputs.chunks_mut(size_bytes).collect();
        kernels.combine_vectors(
            Field::Prime,
            &mut slices,
            Combination::new(&coefficients, &inputs),
        );
        outputs
    });
}

/// Returns elements of the subfield GF(16), of which one is sometimes replaced by any byte.
fn sample_subfield_bytes(rng: &mut ChaCha8Rng, size_bytes: usize) -> Vec<u8> {
    let elements = &crate::binary::EVALUATION_POINTS[..15];
    let mut bytes: Vec<_> = (0..size_bytes)
        .map(|_| elements.get(rng.random_range(0..16)).copied().unwrap_or(0))
        .collect();
    if let Some(byte) = bytes.get_mut(rng.random_range(0..=40 * size_bytes)) {
        *byte = rng.random();
    }
    bytes
}

#[test]
fn large_combinations_and_sums_match() {
    compare_levels(400, |kernels, rng| {
        let (size_bytes, input_count) = (rng.random_range(1..450), rng.random_range(1..150));
        let output_count = rng.random_range(0..11).max(1);
        let sample_input = [sample_bytes, sample_subfield_bytes][rng.random_range(0..2)];
        let inputs: Vec<_> = (0..input_count)
            .map(|_| sample_input(rng, size_bytes))
            .collect();
        let inputs: Vec<_> = inputs.iter().map(Vec::as_slice).collect();
        let mut coefficients = sample_bytes(rng, output_count * input_count);
        if rng.random() {
            coefficients[..input_count].fill(1);
        }
        let mut combination = Combination::new(&coefficients, &inputs);
        if rng.random() {
            (combination.output_stride, combination.input_stride) = (1, output_count);
        }
        let mut outputs = sample_bytes(rng, output_count * size_bytes);
        let mut slices: Vec<_> = outputs.chunks_mut(size_bytes).collect();
        kernels.combine_vectors(Field::Binary, &mut slices, combination);
        outputs
    });
}

#[test]
fn subfield_products_match() {
    compare_levels(300, |kernels, rng| {
        let size_bytes = sample_size_bytes(rng, Field::Binary);
        let [mut output, left, right] = [(); 3].map(|()| sample_subfield_bytes(rng, size_bytes));
        kernels.add_products(Field::Binary, &mut output, &left, &right);
        output
    });
}

#[test]
fn products_match() {
    for field in FIELDS {
        compare_levels(300, |kernels, rng| {
            let size_bytes = sample_size_bytes(rng, field);
            let [mut output, left, right] = [(); 3].map(|()| sample_bytes(rng, size_bytes));
            kernels.add_products(field, &mut output, &left, &right);
            output
        });
    }
}

#[test]
fn bit_conversions_match() {
    compare_levels(300, |kernels, rng| {
        let bit_count = sample_size_bytes(rng, Field::Binary);
        let mut bits = sample_bytes(rng, bit_count);
        let [mut packed, plane] = [(); 2].map(|()| sample_bytes(rng, bit_count.div_ceil(8)));
        kernels.add_packed_bits(&mut packed, &bits);
        kernels.expand_bit_planes(&mut bits, rng.random(), [&packed, &plane]);
        let mut sums = bits.clone();
        let planes = [(); 4].map(|()| sample_bytes(rng, packed.len()));
        let planes = planes.each_ref().map(Vec::as_slice);
        kernels.expand_bit_planes(&mut sums, rng.random(), planes);
        [packed, bits, sums].concat()
    });
}

#[test]
fn nibbles_match_and_restore_subfield_elements() {
    compare_levels(300, |kernels, rng| {
        let length = sample_size_bytes(rng, Field::Binary);
        let elements: Vec<_> = (0..length)
            .map(|_| crate::binary::SUBFIELD_ELEMENTS[rng.random_range(0..16)])
            .collect();
        let (mut nibbles, mut restored) = (vec![0; length.div_ceil(2)], vec![0; length]);
        kernels.pack_nibbles(&mut nibbles, &elements);
        kernels.unpack_nibbles(&mut restored, &nibbles);
        assert_eq!(restored, elements);
        nibbles
    });
}

#[test]
fn nibble_products_match() {
    compare_levels(200, |kernels, rng| {
        let (row_count, inner_count) = (rng.random_range(1..23), rng.random_range(1..20));
        let column_count = 2 * rng.random_range(64..200);
        let strides = [[inner_count, 1], [1, row_count]][rng.random_range(0..2)];
        let product = NibbleProduct {
            left: &sample_bytes(rng, row_count * inner_count),
            row_stride: strides[0],
            inner_stride: strides[1],
            right: &sample_bytes(rng, inner_count * column_count / 2),
            column_count,
        };
        let mut output = sample_bytes(rng, row_count * column_count);
        kernels.add_nibble_matrix_product(&mut output, product);
        output
    });
}

#[test]
fn nibble_gates_match() {
    compare_levels(300, |kernels, rng| {
        let mut bits = {
            let size_bytes = rng.random_range(0..200);
            sample_bytes(rng, size_bytes)
        };
        let [mut sums, left, right] = [(); 3].map(|()| sample_bytes(rng, 4 * bits.len()));
        kernels.spread_bits(&mut sums, &bits);
        kernels.add_nibble_products(&mut sums, &left, &right);
        kernels.add_packed_nibbles(&mut bits, &sums);
        [sums, bits].concat()
    });
}

#[test]
fn interleaved_planes_and_row_sums_match() {
    compare_levels(300, |kernels, rng| {
        let (row_count, row_bytes) = (rng.random_range(0..9), rng.random_range(1..200));
        let mut nibbles = sample_bytes(rng, row_count * row_bytes);
        let planes = [(); 4].map(|()| sample_bytes(rng, nibbles.len().div_ceil(4)));
        kernels.interleave_planes(&mut nibbles, planes.each_ref().map(Vec::as_slice));
        let mut sums = sample_bytes(rng, row_count);
        kernels.add_row_sums(&mut sums, &nibbles, row_bytes);
        [nibbles, sums].concat()
    });
}

#[test]
fn transpositions_match() {
    compare_levels(2000, |kernels, rng| {
        let (row_count, column_count) = (rng.random_range(1..50), rng.random_range(1..50));
        let [mut output, input] = [(); 2].map(|()| sample_bytes(rng, row_count * column_count));
        kernels.transpose_bytes(&mut output, &input, row_count, column_count);
        output
    });
}

#[test]
fn keystreams_match_the_aes_crate() {
    compare_levels(100, |kernels, rng| {
        let size_bytes = rng.random_range(0..=CHUNK_BYTES / GROUP_BYTES) * GROUP_BYTES;
        let keys = [(); 3].map(|()| AesKey::new(rng.random()));
        let position = KeystreamPosition {
            stream: rng.random(),
            group: rng.random(),
        };
        let [mut sums, mut low, mut high] = [(); 3].map(|()| sample_bytes(rng, size_bytes));
        kernels.add_keystreams(&mut sums, None, &keys, position);
        kernels.add_keystreams(&mut low, Some(&mut high), &keys, position);
        kernels.add_weighted_keystreams(
            [&mut low, &mut high],
            &keys,
            &rng.random::<[i32; 3]>(),
            position,
        );
        [sums, low, high].concat()
    });
}

#[test]
fn counter_fields_do_not_overlap() {
    let build = |stream, group, block| {
        u128::from_le_bytes(KeystreamPosition { stream, group }.build_counter_block(0, block))
    };
    assert_eq!(build(u64::MAX, u32::MAX, 31).count_ones(), 64 + 32 + 5);
}

#[test]
fn level_name_caps_the_selection() {
    assert_eq!(
        SimdLevel::select_supported(Some("portable")),
        SimdLevel::Portable
    );
    assert!(SimdLevel::select_supported(Some("AVX2")) <= SimdLevel::Avx2);
    assert_eq!(
        SimdLevel::select_supported(Some("avx512")),
        SimdLevel::select_supported(None)
    );
}
