use quorate_math::{Field, PRIME_MODULUS, split_bit_planes};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::draws::DrawTables;
use super::indices::DrawIndices;
use super::rows::RowTables;
use crate::cleartext::CleartextEvaluator;
use crate::gadgets::reduce_summands;
use crate::report::filter_first::pivot::Sample;
use crate::report::variables::MASKED_SUM;
use crate::stage::{InputId, PRIME_BIT_COUNT};
use crate::{Builder, InputKind};

/// Three blocks of 128 offsets, of which the last is half empty.
const ROW_COUNT: usize = 320;
const DRAW_COUNT: usize = 1024;
const EXTREMES: [u64; 6] = [
    0,
    1,
    (1 << 60) - 1,
    1 << 60,
    PRIME_MODULUS - 1,
    PRIME_MODULUS,
];

struct Conversion {
    row_totals: Vec<u64>,
    /// The row of each draw, unless it has no block, and its total.
    draws: Vec<(Option<usize>, u64)>,
}

fn create_sample() -> Sample {
    Sample::new(ROW_COUNT, DRAW_COUNT, 5)
}

/// Converts `totals` under the sum of `summands`, and draws a sample of them.
fn convert_totals(totals: &[u64], summands: &[Vec<u64>], seed: u32) -> Conversion {
    let (mut evaluator, sample) = (CleartextEvaluator::default(), create_sample());
    evaluator.set_preparation_seed(seed);
    let add_summands = |row: usize| {
        (summands.iter()).fold(totals[row], |sum, summand| {
            (sum + summand[row]) % PRIME_MODULUS
        })
    };
    let masked = Field::Prime.encode_elements(&Vec::from_iter((0..ROW_COUNT).map(add_summands)));
    let mut builder = Builder::new(Field::Prime);
    let (masked, zero) = (
        builder.create_literal(masked.into()),
        builder.create_constant(0, ROW_COUNT),
    );
    let published = builder.publish_masked(masked, zero);
    builder.store_published(MASKED_SUM, published);
    evaluator.run_stage(builder.compile_stage()).unwrap();

    let mut builder = Builder::new(Field::Binary);
    let summands = Vec::from_iter(summands.iter().enumerate().map(|(dealer, summand)| {
        let (id, mut planes) = (
            InputId::from_dealer(dealer, 0),
            vec![0; PRIME_BIT_COUNT * ROW_COUNT / 8],
        );
        let bytes = Vec::from_iter(summand.iter().flat_map(|integer| integer.to_le_bytes()));
        split_bit_planes(&mut planes, ROW_COUNT / 8, &bytes);
        evaluator.set_input(id, InputKind::Bits, &planes);
        Vec::from_iter(
            (0..PRIME_BIT_COUNT).map(|bit| builder.read_input(id, bit * ROW_COUNT, ROW_COUNT)),
        )
    }));
    let mask_bits = reduce_summands(&mut builder, summands);
    RowTables::new(&mut builder, ROW_COUNT, PRIME_BIT_COUNT, Some(&mask_bits));
    let indices = DrawIndices::new(&mut builder, sample, true);
    DrawTables::new(&mut builder, &indices, Some(&mask_bits));
    builder.retain_variable(MASKED_SUM);
    evaluator.run_stage(builder.compile_stage()).unwrap();

    let mut builder = Builder::new(Field::Binary);
    let rows = RowTables::new(&mut builder, ROW_COUNT, PRIME_BIT_COUNT, None);
    let borrows = rows.publish_borrows(&mut builder, 3 + seed as usize % 2);
    let planes = rows.compute_planes(&mut builder, &borrows, Default::default());
    let indices = DrawIndices::new(&mut builder, sample, false);
    let drawn = DrawTables::new(&mut builder, &indices, None).fetch_totals(
        &mut builder,
        &indices,
        ROW_COUNT,
        PRIME_BIT_COUNT,
        Default::default(),
    );
    let arrays = [
        builder.concatenate_values(&planes),
        drawn,
        indices.blocks,
        indices.offsets,
    ];
    let lengths = arrays.map(|array| builder.get_length(array));
    arrays
        .into_iter()
        .for_each(|array| builder.reveal_value(array));
    evaluator.run_stage(builder.compile_stage()).unwrap();

    let mut output = evaluator.get_revealed()[2].clone();
    let [rows, drawn, blocks, offsets] = lengths.map(|length| output.split_to(length / 8));
    let read_column = |array: &[u8], count: usize, column: usize| {
        (array.chunks(count / 8).rev()).fold(0, |bits, plane| {
            bits << 1 | u128::from(plane[column / 8] >> (column % 8) & 1)
        })
    };
    let read_draw = |draw: usize| {
        let [total, block, offset] =
            [&drawn, &blocks, &offsets].map(|array| read_column(array, DRAW_COUNT, draw));
        assert!(block.count_ones() <= 1 && offset.count_ones() == 1);
        let locate_row =
            |block: u32| block as usize * sample.get_block_size() + offset.ilog2() as usize;
        (block.checked_ilog2().map(locate_row), total as u64)
    };
    Conversion {
        row_totals: (0..ROW_COUNT)
            .map(|row| read_column(&rows, ROW_COUNT, row) as u64)
            .collect(),
        draws: (0..DRAW_COUNT).map(read_draw).collect(),
    }
}

#[test]
fn a_draw_has_the_total_of_its_row_at_every_wrap_around() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for seed in 0..24 {
        let mut draw_integers = |extremes: &[u64]| {
            Vec::from_iter((0..ROW_COUNT).map(|row| match row {
                ..12 if extremes.len() == EXTREMES.len() => extremes[row / 2],
                ..200 => extremes[rng.random_range(0..extremes.len())],
                _ => rng.random_range(0..PRIME_MODULUS) >> (rng.random_range(0..61) * (row % 2)),
            }))
        };
        let totals = draw_integers(&EXTREMES[..5]);
        let summands = Vec::from_iter((0..2 + seed / 4).map(|_| draw_integers(&EXTREMES)));
        let Conversion { row_totals, draws } = convert_totals(&totals, &summands, seed);
        for (&actual, total) in row_totals.iter().zip(totals) {
            assert!(
                actual == total || total >= 1 << 60 && actual == total + 1,
                "{actual}, expected {total}"
            );
        }
        for (row, total) in draws {
            assert_eq!(
                total,
                row.and_then(|row| row_totals.get(row))
                    .map_or(0, |&total| total),
                "row {row:?}"
            );
        }
    }
}

#[test]
fn every_row_is_drawn_with_the_probability_of_the_model() {
    const RUN_COUNT: u32 = 30;
    let (zeros, mut counts) = (vec![0; ROW_COUNT], [0.0; ROW_COUNT]);
    for seed in 0..RUN_COUNT {
        let draws = convert_totals(&zeros, &[zeros.clone(), zeros.clone()], seed).draws;
        (draws
            .iter()
            .filter_map(|&(row, _)| row.filter(|&row| row < ROW_COUNT)))
        .for_each(|row| counts[row] += 1.0);
    }
    let mean = f64::from(RUN_COUNT) * DRAW_COUNT as f64 * create_sample().get_row_probability();
    let chi_squared: f64 = counts
        .iter()
        .map(|count| (count - mean).powi(2) / mean)
        .sum();
    // The bounds are four standard deviations from the mean.
    assert!((220.0..420.0).contains(&chi_squared), "{chi_squared}");
}
