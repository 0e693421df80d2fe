//! The report that filters first with PRSS.

use bytes::Bytes;
use quorate_circuit::report::ReportParameters;
use quorate_circuit::stage::{Stage, Step};
use quorate_circuit::{Phase, Program, ProgramContext, ProgramError};
use quorate_math::PRIME_MODULUS;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::filter_first::create_parameters;
use crate::job::Job;
use crate::prepared_masks::assert_independent_masks;
use crate::{DISTRIBUTIONS, Distribution, MAX_AMOUNT, TestResult, draw_heavy_tail};

/// The stages of a due job with a filter.
const SAMPLE_STAGE: usize = 1;
const COUNT_STAGE: usize = 2;
const SHUFFLE_STAGE: usize = 3;

/// A list of this length has a filter for a small k.
const FILTERED_ROW_COUNT: usize = 3001;

const ORDERED_DISTRIBUTIONS: [Distribution; 4] = [
    |_, row| row as i64,
    |_, row| MAX_AMOUNT - ((row as i64) << 29),
    |rng, row| draw_heavy_tail(rng, row) * i64::from(rng.random_ratio(1, 2000)),
    |_, row| (row % 1024) as i64,
];

fn create_job(
    row_count: usize,
    top_count: usize,
    draw: Distribution,
    seed: u64,
) -> TestResult<Job> {
    Job::new(create_parameters(row_count, top_count), 3, 1, draw, seed)
}

fn get_due_context(job: &Job) -> ProgramContext {
    ProgramContext {
        phase: Phase::Remainder,
        ..job.context.clone()
    }
}

pub fn list_due_stages(job: &Job) -> TestResult<Vec<Stage>> {
    let (outputs, mut stages) = (job.run_phase(Phase::Remainder)?.revealed, Vec::new());
    while let Step::Stage(stage) = job
        .get_program()
        .build_step(&get_due_context(job), &outputs[..stages.len()])?
    {
        stages.push(stage);
    }
    Ok(stages)
}

fn count_ones(bytes: &[u8]) -> usize {
    bytes.iter().map(|byte| byte.count_ones() as usize).sum()
}

/// Gives the rows of a job with zero amounts distinct totals in the order of `ranks`, spread over the whole field.
fn spread_totals(job: &mut Job, ranks: &[i64]) {
    let (spacing, offset) = (PRIME_MODULUS as i64 / ranks.len() as i64, 3 << 50);
    for (row, rank) in ranks.iter().enumerate() {
        job.set_amount(0, row, rank * spacing - offset);
    }
}

#[test]
#[ignore = "second tier"]
fn the_result_equals_a_sort_for_every_distribution() -> TestResult {
    for (row_count, top_count, threshold) in [
        (2, 1, 1),
        (3, 2, 4),
        (64, 63, 2),
        (300, 20, 3),
        (1023, 200, 1),
        (4096, 1, 2),
        (5000, 200, 3),
        (9001, 1000, 1),
        (40_000, 200, 3),
    ] {
        for (seed, draw) in (0..).zip(DISTRIBUTIONS.into_iter().chain(ORDERED_DISTRIBUTIONS)) {
            Job::new(
                create_parameters(row_count, top_count),
                11,
                threshold,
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
fn random_parameters_equal_a_sort() -> TestResult {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for seed in 0..60 {
        let row_count = 1 + (rng.random_range(0..20_000) >> rng.random_range(0..4_usize).pow(2));
        let top_count = 1 + (rng.random_range(0..=row_count) >> rng.random_range(0..10));
        let parameters = ReportParameters {
            rounding_unit_hundredths: [1, 1, 3, 100_000][seed % 4],
            has_ranks_view: seed % 3 == 0,
            is_floored: rng.random(),
            ..create_parameters(row_count, top_count)
        };
        let draw = DISTRIBUTIONS[seed % DISTRIBUTIONS.len()];
        let mut job = Job::new(parameters, 13, rng.random_range(1..=6), draw, seed as u64)?;
        job.context.included_banks.drain(..seed % 5);
        job.verify_result()?;
    }
    Ok(())
}

#[test]
#[ignore = "second tier"]
fn a_list_with_more_rows_than_the_counter_has_values_equals_a_sort() -> TestResult {
    create_job(150_001, 1000, draw_heavy_tail, 1)?
        .verify_result()
        .map(drop)
}

/// From 2^60 up, a key is its total or the next integer. A pivot with another key than its row would change the count.
#[test]
fn arbitrary_elements_reveal_the_same_as_valid_amounts_in_the_same_order() -> TestResult {
    for (seed, row_count) in [FILTERED_ROW_COUNT; 6].into_iter().chain([90]).enumerate() {
        let mut job = create_job(row_count, 5, |_, _| 0, seed as u64)?;
        let mut ranks = Vec::from_iter(0..row_count as i64);
        ranks.shuffle(&mut ChaCha8Rng::seed_from_u64(seed as u64));
        (ranks.iter().enumerate()).for_each(|(row, &rank)| job.set_amount(0, row, rank));
        let expected = job.run_phase(Phase::Remainder)?.revealed;
        spread_totals(&mut job, &ranks);
        assert!(
            job.run_phase(Phase::Remainder)?.revealed == expected,
            "seed {seed}"
        );
    }
    Ok(())
}

#[test]
fn ties_reveal_the_same_as_descending_amounts() -> TestResult {
    let collect_outputs = |draw| create_job(FILTERED_ROW_COUNT, 5, draw, 1)?.collect_revealed();
    let expected = collect_outputs(ORDERED_DISTRIBUTIONS[1])?;
    let tied: [Distribution; 3] = [|_, _| 0, |_, _| -MAX_AMOUNT, |_, row| -(row as i64 / 7)];
    for draw in tied {
        assert!(collect_outputs(draw)? == expected);
    }
    Ok(())
}

#[test]
#[ignore = "second tier"]
fn the_revealed_values_have_one_distribution_for_all_amounts() -> TestResult {
    const RUN_COUNT: usize = 100;
    // The Kolmogorov-Smirnov distance of two samples of one distribution exceeds this with probability 0.0003.
    const MAX_DISTANCE: usize = 30;
    let measure_outputs = |outputs: &[Bytes]| {
        let [order, partition] = [SAMPLE_STAGE, SHUFFLE_STAGE + 1].map(|index| &outputs[index]);
        [
            count_ones(&order[order.len() - 20..]),
            count_ones(&outputs[COUNT_STAGE]),
            count_ones(&outputs[SHUFFLE_STAGE]),
            count_ones(&partition[..4]),
            outputs.last().map_or(0, Bytes::len),
        ]
    };
    let draws = [
        &ORDERED_DISTRIBUTIONS[..3],
        &[DISTRIBUTIONS[5], DISTRIBUTIONS[2]],
    ]
    .concat();
    let mut samples = Vec::new();
    for index in 0..=draws.len() {
        let run_job = |run: usize| {
            let seed = (index * RUN_COUNT + run) as u64;
            let mut job = create_job(
                FILTERED_ROW_COUNT,
                20,
                draws[index.min(draws.len() - 1)],
                seed,
            )?;
            if index == draws.len() {
                let row_count = FILTERED_ROW_COUNT as i64;
                spread_totals(
                    &mut job,
                    &Vec::from_iter((0..row_count).map(|row| row * 1000 % row_count)),
                );
            }
            Ok(measure_outputs(&job.run_phase(Phase::Remainder)?.revealed))
        };
        samples.push(
            (0..RUN_COUNT)
                .map(run_job)
                .collect::<TestResult<Vec<_>>>()?,
        );
    }
    for (index, sample) in samples.iter().enumerate().skip(1) {
        for (statistic, &bound) in
            (sample.iter().chain(&samples[0])).flat_map(|run| run.iter().enumerate())
        {
            let [expected, actual] = [&samples[0], sample]
                .map(|runs| runs.iter().filter(|run| run[statistic] <= bound).count());
            assert!(
                expected.abs_diff(actual) <= MAX_DISTANCE,
                "statistic {statistic} of amounts {index}"
            );
        }
    }
    Ok(())
}

#[test]
fn no_prepared_mask_covers_two_values() -> TestResult {
    for (row_count, top_count) in [(300, 20), (FILTERED_ROW_COUNT, 5)] {
        let stages = list_due_stages(&create_job(row_count, top_count, draw_heavy_tail, 1)?)?;
        assert!(assert_independent_masks(&stages) > 60 * row_count);
    }
    Ok(())
}

#[test]
#[ignore = "second tier"]
fn no_prepared_mask_covers_two_values_after_the_larger_shuffle_or_in_a_sort() -> TestResult {
    let parameters = ReportParameters {
        has_ranks_view: true,
        ..create_parameters(6000, 100)
    };
    for seed in 0..200 {
        let stages = list_due_stages(&Job::new(parameters.clone(), 3, 1, draw_heavy_tail, seed)?)?;
        if stages[SHUFFLE_STAGE].get_round_count() > 2 {
            assert!(assert_independent_masks(&stages) > 60 * parameters.counterparty_count);
            return Ok(());
        }
    }
    Err("no seed takes the larger shuffle".into())
}

#[test]
fn an_unusable_pivot_ends_the_attempt_before_any_checkpoint_is_stored() -> TestResult {
    let job = create_job(FILTERED_ROW_COUNT, 5, draw_heavy_tail, 1)?;
    let order_size_bytes = {
        let stages = list_due_stages(&job)?;
        let mut reveals =
            (stages[SAMPLE_STAGE].openings.iter()).filter(|opening| opening.is_revealed());
        reveals.next_back().ok_or("no order")?.get_wire_length()
    };
    // Inverted results make the pivot one of the lowest draws.
    let outcome = job.run_stages(Phase::Remainder, |index, output| {
        let mut output = output.to_vec();
        if index == SAMPLE_STAGE {
            (output.iter_mut().rev().take(order_size_bytes)).for_each(|byte| *byte = !*byte);
        }
        assert!(index <= COUNT_STAGE);
        output.into()
    });
    let error = outcome.err().ok_or("the job has a result")?;
    assert!(
        matches!(
            error.downcast_ref(),
            Some(ProgramError::UnusableSample { .. })
        ),
        "{error}"
    );
    let outputs = vec![Bytes::new(); COUNT_STAGE + 1];
    assert!(
        job.get_program()
            .needs_dealers(&get_due_context(&job), &outputs)
    );
    Ok(())
}

#[test]
fn a_flipped_bit_in_any_part_of_a_bundle_fails_the_check() -> TestResult {
    let mut job = create_job(FILTERED_ROW_COUNT, 5, draw_heavy_tail, 1)?;
    job.set_dealers(vec![1], 1);
    (0..3).try_for_each(|part| crate::dealers::assert_flips_are_caught(&mut job, part, &[1]))
}

#[test]
fn arbitrary_outputs_give_a_valid_step_or_an_error() -> TestResult {
    let job = create_job(FILTERED_ROW_COUNT, 20, draw_heavy_tail, 1)?;
    crate::filter_first::assert_steps_are_valid(&job, &job.collect_revealed()?)
}

#[test]
fn the_rounds_and_bytes_of_typical_jobs_are_bounded() -> TestResult {
    for (row_count, top_count, round_count, [prepared_bytes, due_bytes]) in [
        (300, 20, 9, [150_000, 30_000]),
        (5000, 200, 14, [1_300_000, 310_000]),
        (40_000, 200, 14, [6_200_000, 1_400_000]),
    ] {
        let estimate_cost = |phase| {
            let context = ProgramContext {
                phase,
                ..ProgramContext::with_banks(3, 0..11)
            };
            Program::Report(create_parameters(row_count, top_count)).estimate_cost(&context)
        };
        let [prepared, due] = [
            estimate_cost(Phase::Preparation)?,
            estimate_cost(Phase::Remainder)?,
        ];
        assert_eq!([prepared.round_count, due.round_count], [7, round_count]);
        assert!(
            prepared.opened_bytes < prepared_bytes && due.opened_bytes < due_bytes,
            "{prepared:?}, {due:?}"
        );
    }
    Ok(())
}
