//! Single-core throughput of the kernels at 11 parties. `QUORATE_SIMD` selects a lower level.

use std::time::Duration;

use criterion::{Criterion, Throughput};
use quorate_math::*;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

const TILE_BYTES: usize = 32 * 1024;

fn measure_throughput(
    criterion: &mut Criterion,
    name: &str,
    size_bytes: usize,
    mut run: impl FnMut(),
) {
    let mut group = criterion.benchmark_group(get_simd_level().get_name());
    group.throughput(Throughput::BytesDecimal(size_bytes as u64));
    group.bench_function(name, |bencher| bencher.iter(&mut run));
    group.finish();
}

fn sample_vector(field: Field, size_bytes: usize) -> Vec<u8> {
    field.sample_vector(
        size_bytes / field.get_element_size_bytes(),
        &mut ChaCha8Rng::seed_from_u64(size_bytes as u64),
    )
}

/// Throughput counts bytes of AES output.
fn measure_prss(criterion: &mut Criterion, parameters: SharingParameters) {
    let dealer = PrssDealer::generate_seeds(parameters, &mut ChaCha8Rng::seed_from_u64(0))
        .expect("small cluster");
    let keys = dealer.build_party_keys(5).expect("valid party");
    let key_count = list_held_subsets(parameters, 5).len();
    let zero_key_count = list_zero_subsets(parameters)
        .iter()
        .filter(|subset| !subset.contains(5))
        .count();
    let mut output = vec![0; TILE_BYTES];
    for field in [Field::Binary, Field::Prime] {
        measure_throughput(
            criterion,
            &format!("prss/elements/{field:?}"),
            key_count * TILE_BYTES,
            || keys.add_random_elements(field, 1, 0, &mut output),
        );
        measure_throughput(
            criterion,
            &format!("prss/zero/{field:?}"),
            zero_key_count * TILE_BYTES,
            || keys.add_zero_shares(field, 1, 0, &mut output),
        );
    }
    for bit_count in [4096, TILE_BYTES] {
        measure_throughput(
            criterion,
            &format!("prss/bits/{bit_count}"),
            key_count * bit_count / 8,
            || keys.fill_random_bits(1, 0, &mut output[..bit_count]),
        );
    }
    measure_throughput(criterion, "prss/derive", key_count * 16, || {
        keys.derive_keys(b"plan")
            .fill_random_bits(1, 0, &mut output[..8])
    });
}

/// Throughput counts bytes of one operand, or multiplications for the matrix product.
fn measure_arithmetic(criterion: &mut Criterion, parameters: SharingParameters, field: Field) {
    let input = sample_vector(field, TILE_BYTES);
    let mut output = input.clone();
    measure_throughput(criterion, &format!("add/{field:?}"), TILE_BYTES, || {
        field.add_vector(&mut output, &input)
    });
    measure_throughput(
        criterion,
        &format!("multiply/{field:?}"),
        TILE_BYTES,
        || field.add_products(&mut output, &input, &input),
    );
    let mut hash = LinearHash::new(field, b"seed");
    measure_throughput(criterion, &format!("hash/{field:?}"), TILE_BYTES, || {
        hash.absorb_vector(1, 0, &input)
    });
    measure_throughput(
        criterion,
        &format!("hash_product/{field:?}"),
        TILE_BYTES,
        || hash.absorb_product(1, 0, &input, &output),
    );

    let code = ReedSolomon::new(field, parameters);
    let payload = sample_vector(field, 7 * TILE_BYTES);
    measure_throughput(
        criterion,
        &format!("encode/{field:?}"),
        payload.len(),
        || drop(code.encode_symbols(&payload)),
    );
    let symbols = code.encode_symbols(&payload);
    let quorum: Vec<_> = symbols
        .iter()
        .map(AsRef::as_ref)
        .enumerate()
        .skip(4)
        .collect();
    measure_throughput(
        criterion,
        &format!("decode/{field:?}"),
        payload.len(),
        || drop(code.decode_symbols(&quorum, payload.len())),
    );
}

/// The matrix of a zero dealing at 100 parties. Throughput counts multiplications.
fn measure_dealing_matrix(criterion: &mut Criterion) {
    let field = Field::Prime;
    let shape = MatrixShape {
        batch_count: 1,
        row_count: 34,
        inner_count: 67,
        column_count: 512,
    };
    let [left, right, mut output] =
        [34 * 67, 67 * 512, 34 * 512].map(|length| sample_vector(field, 8 * length));
    measure_throughput(criterion, "matrix/34x67x512", 34 * 67 * 512, || {
        field.add_matrix_products(&mut output, &left, &right, shape)
    });
}

fn measure_shuffle(criterion: &mut Criterion) {
    let field = Field::Binary;
    let shape = MatrixShape {
        batch_count: 10,
        row_count: 9,
        inner_count: 200,
        column_count: 200,
    };
    let (left, right) = (sample_vector(field, 18_000), sample_vector(field, 400_000));
    let mut output = vec![0; 40_000];
    measure_throughput(criterion, "matrix/9x200x200", 9 * right.len(), || {
        field.add_matrix_products(&mut output[..18_000], &left, &right, shape)
    });
    measure_throughput(
        criterion,
        "nibble_matrix/9x200x200",
        9 * right.len(),
        || {
            quorate_math::add_nibble_matrix_products(
                &mut output[..18_000],
                &left,
                &right[..200_000],
                shape,
            )
        },
    );
    for (row_count, column_count) in [(200, 200), (5000, 8), (8, 5000)] {
        measure_throughput(
            criterion,
            &format!("transpose/{row_count}x{column_count}"),
            40_000,
            || {
                transpose_elements(
                    field,
                    &mut output,
                    &right[..40_000],
                    row_count,
                    column_count,
                )
            },
        );
    }
    measure_throughput(criterion, "row_sums", 40_000, || {
        field.add_axis_sums(&mut output[..200], &right[..40_000], 200, 1)
    });
    measure_throughput(criterion, "pack_bits", 40_000, || {
        pack_bits(&mut output[..5000], &right[..40_000])
    });
    measure_throughput(criterion, "unpack_bits", 40_000, || {
        unpack_bits(&mut output, &right[..5000])
    });
}

/// The alternative representation of journal/field.md: GF(16) shares as four bit planes.
fn measure_bit_planes(criterion: &mut Criterion) {
    type Planes = [[u64; 8]; 4];
    const SHARES_PER_BLOCK: usize = 512;
    let left: Vec<Planes> = vec![[[3; 8]; 4]; TILE_BYTES / SHARES_PER_BLOCK];
    let (right, mut output) = (left.clone(), left.clone());
    measure_throughput(criterion, "multiply/planes", TILE_BYTES, || {
        for (sums, (left, right)) in output
            .iter_mut()
            .zip(std::hint::black_box(&left).iter().zip(&right))
        {
            let mut terms = [[0; 8]; 7];
            for (left_degree, left) in left.iter().enumerate() {
                for (term, right) in terms[left_degree..].iter_mut().zip(right) {
                    *term = std::array::from_fn(|lane| term[lane] ^ left[lane] & right[lane]);
                }
            }
            // Reduces by x^4 = x + 1.
            for (degree, sum) in sums.iter_mut().enumerate() {
                let get_overflow = |degree: usize, lane: usize| {
                    if (4..7).contains(&degree) {
                        terms[degree][lane]
                    } else {
                        0
                    }
                };
                *sum = std::array::from_fn(|lane| {
                    sum[lane]
                        ^ terms[degree][lane]
                        ^ get_overflow(degree + 3, lane)
                        ^ get_overflow(degree + 4, lane)
                });
            }
        }
        std::hint::black_box(&output);
    });
}

fn main() {
    let mut criterion = Criterion::default()
        .warm_up_time(Duration::from_millis(100))
        .measurement_time(Duration::from_millis(400))
        .nresamples(2000)
        .configure_from_args();
    let parameters = SharingParameters::new(11, 3).expect("allowed parameters");
    measure_prss(&mut criterion, parameters);
    for field in [Field::Binary, Field::Prime] {
        measure_arithmetic(&mut criterion, parameters, field);
    }
    measure_dealing_matrix(&mut criterion);
    measure_shuffle(&mut criterion);
    measure_bit_planes(&mut criterion);
    criterion.final_summary();
}
