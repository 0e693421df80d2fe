//! The report against a cleartext sort.

mod chunked_filter;
mod dealers;
mod filter_first;
mod holder_batches;
mod holders;
mod input_linearity;
#[path = "../common/input_products.rs"]
mod input_products;
mod job;
mod mapping;
mod overflow;
mod prepared_filter;
mod prepared_masks;
mod radix;
mod utilization;

use bytes::Bytes;
use job::{Job, Outcome};
use quorate_circuit::migration::BitEncoding;
use quorate_circuit::report::{
    AMOUNT_LIMIT_HUNDREDTHS, MAX_COUNTERPARTY_COUNT, ReportParameters, ReportView, TopKAlgorithm,
};
use quorate_circuit::stage::{InputSource, Step};
use quorate_circuit::{InputKind, InputPart, Phase, Program, ProgramError};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const MAX_AMOUNT: i64 = AMOUNT_LIMIT_HUNDREDTHS - 1;

type TestResult<T = ()> = Result<T, Box<dyn std::error::Error>>;
type Distribution = fn(&mut ChaCha8Rng, usize) -> i64;

const DISTRIBUTIONS: [Distribution; 7] = [
    draw_heavy_tail,
    |rng, _| rng.random_range(0..2),
    |_, _| 0,
    |rng, _| -rng.random_range(1..=MAX_AMOUNT),
    |_, _| -MAX_AMOUNT,
    |_, row| [MAX_AMOUNT, -MAX_AMOUNT, MAX_AMOUNT - 1][row % 3],
    |rng, _| rng.random_range(-MAX_AMOUNT..=MAX_AMOUNT),
];

fn draw_heavy_tail(rng: &mut ChaCha8Rng, _row: usize) -> i64 {
    rng.random_range(-MAX_AMOUNT / 4..=MAX_AMOUNT) >> rng.random_range(0..50)
}

#[test]
#[ignore = "second tier"]
fn main_job_equals_a_sort_for_every_distribution() -> TestResult {
    for (seed, draw) in (0..).zip(DISTRIBUTIONS) {
        Job::new(ReportParameters::new(40_000, 200), 11, 3, draw, seed)?.verify_result()?;
    }
    Ok(())
}

#[test]
fn small_lists_equal_a_sort_for_every_distribution() -> TestResult {
    for (row_count, top_count) in [
        (1, 1),
        (1, 200),
        (2, 1),
        (3, 2),
        (64, 63),
        (150, 200),
        (1023, 1000),
    ] {
        for (seed, draw) in (0..).zip(DISTRIBUTIONS) {
            Job::new(
                ReportParameters::new(row_count, top_count),
                5,
                1,
                draw,
                seed,
            )?
            .verify_result()?;
        }
    }
    Ok(())
}

#[test]
#[ignore = "second tier"]
fn every_network_equals_a_sort() -> TestResult {
    for (seed, (bank_count, threshold, stage_count)) in
        (0..).zip([(11, 3, 3), (9, 2, 3), (5, 1, 5), (6, 3, 5), (8, 5, 7)])
    {
        let parameters = ReportParameters {
            shuffle_stage_count: Some(stage_count),
            has_ranks_view: threshold == 2,
            rounding_unit_hundredths: if threshold == 2 { 1000 } else { 1 },
            ..ReportParameters::new(if seed == 0 { 40_000 } else { 20_000 }, 200)
        };
        for draw in [DISTRIBUTIONS[0], DISTRIBUTIONS[1]] {
            let mut job = Job::new(parameters.clone(), bank_count, threshold, draw, seed)?;
            job.verify_result()?;
            job.context.included_banks.remove(0);
            job.verify_result()?;
        }
    }
    Ok(())
}

#[test]
#[ignore = "second tier"]
fn bit_inputs_count_in_any_mix_with_ring_inputs() -> TestResult {
    for (seed, draw) in (0..).zip(DISTRIBUTIONS) {
        for (top_count, dealers) in [
            (20, vec![1, 4]),
            (20, vec![0, 2, 3]),
            (300, vec![2, 3]),
            (300, vec![0, 1, 2]),
        ] {
            let parameters = ReportParameters {
                is_floored: seed % 3 == 0,
                ..ReportParameters::new(300, top_count)
            };
            let mut job = Job::new(parameters, 5, 2, draw, seed)?;
            job.set_dealers(dealers, seed);
            for banks in [vec![], vec![3], vec![0, 1, 3, 4], vec![0, 1, 2, 3, 4]] {
                job.set_bit_input_banks(banks)?;
                job.verify_result()?;
            }
            job.context.included_banks = vec![2];
            job.set_bit_input_banks(vec![2])?;
            job.verify_result()?;
        }
    }
    Ok(())
}

#[test]
fn bit_inputs_count_in_each_algorithm_that_can_replace_the_shuffle() -> TestResult {
    for (algorithm, row_count) in TopKAlgorithm::ALL
        .into_iter()
        .flat_map(|algorithm| [(algorithm, 5), (algorithm, 3000)])
    {
        let parameters = ReportParameters {
            algorithm,
            unavailable_algorithm_number: Some(0),
            ..ReportParameters::new(row_count, 20)
        };
        let prss = quorate_math::SharingParameters::new(7, 2)?;
        for cluster in [prss, prss.with_dealt_randomness()?] {
            let mut job = Job::new(parameters.clone(), 11, 2, draw_heavy_tail, 1)?;
            let dealer_count = job
                .get_program()
                .get_dealer_count(cluster)
                .max(2 + usize::from(cluster.is_dealt));
            job.context.is_dealt = cluster.is_dealt;
            job.draw_bundles((0..dealer_count).collect(), 1);
            for banks in [3..4, 2..5, 0..11] {
                job.set_bit_input_banks(banks.collect())?;
                job.verify_result()?;
            }
        }
    }
    Ok(())
}

#[test]
fn the_converted_sum_is_masked_by_each_dealer_and_only_by_intact_masks() -> TestResult {
    let mut job = Job::new(ReportParameters::new(50, 5), 5, 2, draw_heavy_tail, 1)?;
    job.set_bit_input_banks(vec![1])?;
    let mut sums = vec![job.collect_revealed()?.swap_remove(2)];
    for dealer in 0..3 {
        let (source, mut rng) = (
            InputSource::Dealer(dealer),
            ChaCha8Rng::seed_from_u64(dealer as u64),
        );
        let parts = job.get_program().draw_dealer_parts(2, false, &mut rng);
        job.bundles
            .insert(source, parts.iter().map(|part| part.to_vec()).collect());
        let sum = job.collect_revealed()?.swap_remove(2);
        assert!(!sums.contains(&sum));
        sums.push(sum);
        for part in parts.len() - 2..parts.len() {
            job.get_part_mut(source, part)[0] ^= 1;
            let outcome = job.run_stages(Phase::Whole, |_, output| {
                assert!(output.is_empty());
                Bytes::new()
            });
            assert!(outcome.is_err());
            job.get_part_mut(source, part)[0] ^= 1;
        }
    }
    Ok(())
}

#[test]
fn the_sizes_of_its_parts_identify_the_encoding_of_an_input() -> TestResult {
    for is_floored in [false, true] {
        // Only release 0.1.0 has bit inputs, and this is its limit.
        for row_count in 1..=1_000_000 {
            // A bit input of any other report has more than one part.
            let parameters = ReportParameters {
                is_floored,
                ..ReportParameters::new(row_count, row_count)
            };
            let [ring_part, bit_part] = [
                parameters.get_input_layout()[0],
                BitEncoding::from_report(&parameters).unwrap().get_part(),
            ];
            assert_ne!(ring_part.get_size_bytes(), bit_part.get_size_bytes());
            if ring_part.length != row_count {
                let mut job = Job::new(parameters, 3, 1, draw_heavy_tail, 1)?;
                assert_eq!(
                    job.get_part_mut(InputSource::Bank(0), 0).len(),
                    ring_part.get_size_bytes()
                );
                job.verify_result()?;
                job.set_bit_input_banks(vec![1])?;
                job.verify_result()?;
            }
        }
    }
    Ok(())
}

#[test]
fn long_list_equals_a_sort() -> TestResult {
    Job::new(
        ReportParameters::new(400_000, 1000),
        3,
        1,
        draw_heavy_tail,
        1,
    )?
    .verify_result()?;
    Ok(())
}

#[test]
fn hundred_banks_at_the_limit_do_not_overflow() -> TestResult {
    for draw in [DISTRIBUTIONS[5], DISTRIBUTIONS[6]] {
        Job::new(ReportParameters::new(300, 250), 100, 33, draw, 1)?.verify_result()?;
    }
    Ok(())
}

#[test]
fn a_shuffle_of_several_stages_equals_a_sort() -> TestResult {
    let parameters = ReportParameters {
        shuffle_stage_count: Some(7),
        ..ReportParameters::new(20_000, 10)
    };
    let revealed = Job::new(parameters.clone(), 7, 5, draw_heavy_tail, 1)?.collect_revealed()?;
    assert!(revealed[3].is_empty() && !revealed[4].is_empty());
    Job::new(parameters, 7, 5, draw_heavy_tail, 1)?.verify_result()?;
    Ok(())
}

#[test]
#[ignore = "second tier"]
fn random_parameters_equal_a_sort() -> TestResult {
    let mut rng = ChaCha8Rng::seed_from_u64(7);
    for seed in 0..120 {
        let row_count = 1 + (rng.random_range(0..3000) >> rng.random_range(0..10));
        let units = [
            1,
            1,
            1,
            2,
            3,
            100_000,
            rng.random_range(1..1 << 40),
            AMOUNT_LIMIT_HUNDREDTHS as u64,
        ];
        let parameters = ReportParameters {
            counterparty_count: row_count,
            top_count: rng.random_range(1..=row_count + row_count / 4),
            rounding_unit_hundredths: units[rng.random_range(0..units.len())],
            is_floored: rng.random(),
            has_ranks_view: rng.random_ratio(1, 3),
            shuffle_stage_count: [None, Some(1), Some(3), Some(5), Some(7)][rng.random_range(0..5)],
            ..ReportParameters::new(1, 1)
        };
        let threshold = rng.random_range(1..5);
        let draw = DISTRIBUTIONS[seed % DISTRIBUTIONS.len()];
        Job::new(
            parameters,
            threshold + rng.random_range(2..10),
            threshold,
            draw,
            seed as u64,
        )?
        .verify_result()?;
    }
    Ok(())
}

#[test]
fn ranks_view_and_rounded_totals_hold_nothing_finer() -> TestResult {
    let parameters = ReportParameters {
        has_ranks_view: true,
        rounding_unit_hundredths: 100_000,
        ..ReportParameters::new(20_000, 200)
    };
    // The two jobs have the same ranks and rounded totals, but different exact totals.
    let coarse =
        Job::new(parameters.clone(), 3, 1, |_, row| row as i64 * 100_000, 1)?.verify_result()?;
    let noisy = Job::new(
        parameters.clone(),
        3,
        1,
        |rng, row| row as i64 * 100_000 + rng.random_range(0..9999),
        2,
    )?;
    assert_eq!(coarse, noisy.verify_result()?);
    let scaled = Job::new(parameters, 3, 1, |_, row| row as i64 * 777_777, 3)?.verify_result()?;
    assert_eq!(
        coarse[ReportView::Ranks.get_index()],
        scaled[ReportView::Ranks.get_index()]
    );
    Ok(())
}

#[test]
fn revealed_bits_depend_on_the_amounts_only_through_the_order_of_the_rows() -> TestResult {
    let collect_revealed = |draw: Distribution| {
        Job::new(ReportParameters::new(20_000, 100), 3, 1, draw, 5)?.collect_revealed()
    };
    assert_eq!(
        collect_revealed(|_, _| 0)?,
        collect_revealed(|_, row| MAX_AMOUNT - (row * row) as i64)?
    );
    Ok(())
}

#[test]
#[ignore = "second tier"]
fn arbitrary_revealed_bytes_give_valid_steps_or_an_error() -> TestResult {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for (has_ranks_view, fill) in [false, true]
        .into_iter()
        .flat_map(|flag| [Some(0), Some(255), None].map(|fill| (flag, fill)))
    {
        let parameters = ReportParameters {
            has_ranks_view,
            ..ReportParameters::new(4_000, 50)
        };
        let job = Job::new(parameters, 3, 1, draw_heavy_tail, 1)?;
        let (program, mut revealed) = (job.get_program(), Vec::new());
        while let Ok(Step::Stage(stage)) = program.build_step(&job.context, &revealed) {
            stage.validate_graph()?;
            let bit_count: usize = stage
                .openings
                .iter()
                .filter(|opening| opening.is_revealed())
                .map(|opening| opening.length)
                .sum();
            revealed.push(
                (0..bit_count.div_ceil(8))
                    .map(|_| fill.unwrap_or_else(|| rng.random()))
                    .collect(),
            );
            assert!(revealed.len() < 110);
        }
        revealed[3] = Bytes::new();
        let step = program.build_step(&job.context, &revealed);
        assert!(matches!(
            step,
            Err(ProgramError::InconsistentReveal { stage_index: 3 })
        ));
    }
    Ok(())
}

#[test]
fn values_outside_the_limits_are_refused() {
    let valid = ReportParameters::new(2, 1);
    for amounts in [
        &[0][..],
        &[0, AMOUNT_LIMIT_HUNDREDTHS],
        &[-AMOUNT_LIMIT_HUNDREDTHS, 0],
        &[i64::MIN, 0],
    ] {
        assert!(matches!(
            valid.encode_input(amounts),
            Err(ProgramError::InvalidInput(_))
        ));
    }
    for parameters in [
        ReportParameters::new(0, 1),
        ReportParameters::new(MAX_COUNTERPARTY_COUNT + 1, 1),
        ReportParameters::new(1, 0),
        ReportParameters {
            rounding_unit_hundredths: 0,
            ..valid.clone()
        },
        ReportParameters {
            shuffle_stage_count: Some(2),
            ..valid.clone()
        },
        ReportParameters {
            shuffle_stage_count: Some(1),
            ..ReportParameters::new(40_000, 1)
        },
    ] {
        assert!(matches!(
            parameters.validate_limits(),
            Err(ProgramError::InvalidParameters(_))
        ));
    }
    let format = quorate_circuit::OutputFormat::Keys {
        index_bit_count: 4,
        total_offset: 3 << 50,
    };
    // No header, no key, and a key whose index is past the list.
    for elements in [&[][..], &[3], &[3, 0]] {
        assert_eq!(
            valid.decode_output(format, ReportView::Totals, elements),
            Err(ProgramError::MalformedOutput)
        );
    }
}

#[test]
fn serialized_program_and_input_layout_match_their_snapshots() -> TestResult {
    let program = Program::Report(ReportParameters::new(40_000, 200));
    assert_eq!(
        postcard::to_stdvec(&program)?,
        [0, 0xc0, 0xb8, 0x02, 0xc8, 0x01, 1, 0, 0, 0, 0]
    );
    let describe_parts = |parts: Vec<InputPart>| {
        Vec::from_iter(
            parts
                .iter()
                .map(|part| (part.kind, part.length, part.is_bank_randomness)),
        )
    };
    assert_eq!(
        describe_parts(program.get_input_layout(0)),
        [(InputKind::Integers, 40_000, false)]
    );
    Ok(())
}

#[test]
fn an_amount_beyond_the_limit_gives_no_wrong_report() {
    // The other banks' totals are 0, 4 and 8, and this bank adds 0, 1 and 2 unless it replaces one.
    for (row, amount, expected) in [
        (0, 1i64 << 59, (0, 1 << 59)),
        (0, -1 << 59, (2, 10)),
        (2, (1 << 60) - 3, (2, (1 << 60) + 5)),
    ] {
        let mut job = Job::new(ReportParameters::new(3, 1), 5, 1, |_, row| row as i64, 0).unwrap();
        let element = amount
            .rem_euclid(quorate_math::PRIME_MODULUS as i64)
            .to_le_bytes();
        job.get_part_mut(InputSource::Bank(0), 0)[8 * row..][..8].copy_from_slice(&element);
        let decode_rows = |outcome: Outcome| {
            (job.parameters
                .decode_output(outcome.format, ReportView::Totals, &outcome.views[0]))
            .ok()
        };
        if let Some(rows) = job.run_phase(Phase::Whole).ok().and_then(decode_rows) {
            let actual = (rows[0].counterparty_index, rows[0].total_hundredths);
            assert_eq!(
                actual,
                (expected.0, Some(expected.1)),
                "the released rows ignore the amount"
            );
        }
    }
}
