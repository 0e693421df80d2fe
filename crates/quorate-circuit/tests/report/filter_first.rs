//! The report that filters first.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use quorate_circuit::report::{ReportParameters, TopKAlgorithm};
use quorate_circuit::stage::{InputSource, Step};
use quorate_circuit::{Phase, ProgramError};
use quorate_math::{Field, SharingParameters};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::job::Job;
use crate::{DISTRIBUTIONS, Distribution, TestResult, draw_heavy_tail};

/// The stages of a run that filters with its first sample.
const CONVERSION_STAGE: usize = 1;
const SAMPLE_STAGE: usize = 2;
const COUNT_STAGE: usize = 3;

pub fn create_parameters(row_count: usize, top_count: usize) -> ReportParameters {
    ReportParameters {
        algorithm: TopKAlgorithm::FilterFirst,
        ..ReportParameters::new(row_count, top_count)
    }
}

fn create_job(
    parameters: ReportParameters,
    party_count: usize,
    draw: Distribution,
    seed: u64,
) -> TestResult<Job> {
    let cluster =
        SharingParameters::with_default_threshold(party_count)?.with_dealt_randomness()?;
    let mut job = Job::new(parameters, party_count, cluster.threshold, draw, seed)?;
    job.set_dealers(
        job.get_program()
            .create_context(cluster, cluster.party_count)
            .dealers,
        seed,
    );
    job.context.is_dealt = true;
    Ok(job)
}

/// Returns the outputs of all stages, with the parties' own randomness from `seed`.
pub fn collect_outputs(job: &Job, seed: u32) -> TestResult<Vec<Bytes>> {
    let (program, mut evaluator) = (job.get_program(), job.create_evaluator());
    evaluator.set_mask_seed(seed);
    while let Step::Stage(stage) = program.build_step(&job.context, evaluator.get_revealed())? {
        evaluator.run_stage(stage)?;
    }
    Ok(evaluator.get_revealed().to_vec())
}

#[test]
#[ignore = "second tier"]
fn the_result_equals_a_sort_for_every_distribution() -> TestResult {
    for (row_count, top_count, party_count) in [
        (1, 1, 4),
        (2, 1, 4),
        (3, 2, 100),
        (64, 63, 16),
        (150, 200, 7),
        (1023, 200, 31),
        (9001, 1, 64),
        (20_011, 200, 4),
        (32_768, 3000, 4),
    ] {
        for (seed, draw) in (0..).zip(DISTRIBUTIONS) {
            create_job(
                create_parameters(row_count, top_count),
                party_count,
                draw,
                seed,
            )?
            .verify_result()?;
        }
    }
    Ok(())
}

#[test]
fn adjacent_and_periodic_top_rows_equal_a_sort() -> TestResult {
    let patterns: [Distribution; 4] = [
        |_, row| row as i64,
        |_, row| (row % 1000) as i64,
        |_, row| (row % 750) as i64,
        |_, row| -((row % 3) as i64),
    ];
    for draw in patterns {
        create_job(create_parameters(12_000, 50), 4, draw, 1)?.verify_result()?;
    }
    Ok(())
}

#[test]
fn a_list_with_more_rows_than_the_counter_has_values_equals_a_sort() -> TestResult {
    create_job(create_parameters(150_000, 1000), 4, draw_heavy_tail, 1)?.verify_result()?;
    Ok(())
}

#[test]
fn rounding_flooring_the_ranks_view_and_absent_banks_equal_a_sort() -> TestResult {
    for (row_count, top_count) in [(1, 1), (2, 1), (1100, 1100), (9000, 17)] {
        for (seed, draw) in (0..).zip(DISTRIBUTIONS) {
            let parameters = ReportParameters {
                rounding_unit_hundredths: [1, 2, 3, 100_000, 1_000_000_000_000_000][seed % 5],
                has_ranks_view: seed % 3 == 0,
                is_floored: seed % 4 == 1,
                ..create_parameters(row_count, top_count)
            };
            let mut job = create_job(parameters, [16, 4][seed % 2], draw, seed as u64)?;
            job.context.included_banks.drain(..seed % 3);
            job.verify_result()?;
        }
    }
    Ok(())
}

#[test]
#[ignore = "second tier"]
fn the_revealed_order_is_uniform_for_ties_and_for_arbitrary_elements() -> TestResult {
    let tied = create_job(create_parameters(3, 1), 4, |_, _| 0, 1)?;
    let mut arbitrary = create_job(create_parameters(3, 1), 4, |_, _| 0, 1)?;
    // Compared by their differences, these elements would form a cycle.
    let elements = [0, 1, 2].map(|index| index * (Field::Prime.get_order() / 3));
    (arbitrary.get_part_mut(InputSource::Bank(0), 0))
        .copy_from_slice(&Field::Prime.encode_elements(&elements));
    for job in [tied, arbitrary] {
        let mut counts = BTreeMap::new();
        for seed in 0..300 {
            *counts
                .entry(collect_outputs(&job, seed)?.split_off(3))
                .or_insert(0) += 1;
        }
        // The bounds are four standard deviations from the mean.
        assert!(
            counts.len() == 6 && counts.values().all(|count| (24..76).contains(count)),
            "{counts:?}"
        );
    }
    Ok(())
}

#[test]
fn the_tags_the_occupied_cells_and_the_mask_products_do_not_depend_on_the_inputs() -> TestResult {
    for (row_count, stage_count) in [(900, 3), (9000, 2)] {
        let mut job = create_job(create_parameters(row_count, 20), 4, draw_heavy_tail, 1)?;
        let expected = collect_outputs(&job, 0)?;
        let elements = Field::Prime.sample_vector(row_count, &mut ChaCha8Rng::seed_from_u64(1));
        job.get_part_mut(InputSource::Bank(0), 0)
            .copy_from_slice(&elements);
        let actual = collect_outputs(&job, 0)?;
        assert_eq!(actual[..stage_count], expected[..stage_count]);
        assert_ne!(actual[stage_count], expected[stage_count]);
    }
    Ok(())
}

#[test]
fn the_revealed_counts_are_uniform_although_most_are_zero() -> TestResult {
    const COUNT_LENGTH: usize = 40_000 / 4;
    let job = create_job(create_parameters(40_000, 1), 4, |_, row| row as i64, 1)?;
    let outputs = collect_outputs(&job, 0)?;
    let counts: &[u8; 2 * COUNT_LENGTH] = outputs[COUNT_STAGE].last_chunk().ok_or("no counts")?;
    let (low, high) = counts.split_at(COUNT_LENGTH);
    let distinct_count = BTreeSet::from_iter(low.iter().zip(high)).len();
    // The mean for uniform elements is 9,274, and the standard deviation 24.
    assert!((9150..9400).contains(&distinct_count), "{distinct_count}");
    Ok(())
}

#[test]
fn a_pivot_of_an_unusual_rank_leads_to_a_second_sample() -> TestResult {
    let job = create_job(create_parameters(20_000, 1000), 4, draw_heavy_tail, 1)?;
    let expected = job.run_phase(Phase::Whole)?;
    // Constant results make the pivot an arbitrary draw, and inverted ones one of the lowest.
    let alterations: [fn(u8) -> u8; 3] = [|_| 0, |_| u8::MAX, |byte| !byte];
    let mut second_sample_count = 0;
    for alter_byte in alterations {
        let outcome = job.run_stages(Phase::Whole, |index, output| match index {
            SAMPLE_STAGE => output.iter().copied().map(alter_byte).collect(),
            _ => output.clone(),
        })?;
        assert!(
            job.decode_views(outcome.format, &outcome.views)?
                == job.decode_views(expected.format, &expected.views)?
        );
        let sizes = [CONVERSION_STAGE, COUNT_STAGE + 1].map(|index| outcome.revealed[index].len());
        second_sample_count += usize::from(sizes[0] == sizes[1]);
    }
    assert!(second_sample_count > 0);
    Ok(())
}

#[test]
fn the_main_job_usually_takes_at_most_30_rounds() -> TestResult {
    let job = create_job(create_parameters(40_000, 200), 16, draw_heavy_tail, 1)?;
    for seed in 0..5 {
        let (outputs, mut round_count) = (collect_outputs(&job, seed)?, 0);
        for index in 0..outputs.len() {
            if let Step::Stage(stage) = job
                .get_program()
                .build_step(&job.context, &outputs[..index])?
            {
                round_count += stage.get_round_count();
            }
        }
        assert!(round_count <= 30, "{round_count} rounds with seed {seed}");
    }
    Ok(())
}

#[test]
fn a_flipped_bit_in_any_dealers_bundle_fails_the_check() -> TestResult {
    let mut job = create_job(create_parameters(40, 3), 31, draw_heavy_tail, 1)?;
    for dealer in job.context.dealers.clone() {
        for part in 0..2 {
            job.get_part_mut(InputSource::Dealer(dealer), part)[0] ^= 2;
            let error = job
                .run_phase(Phase::Whole)
                .err()
                .ok_or("the job has a result")?;
            assert!(
                error
                    .to_string()
                    .starts_with(&format!("stage {part} would fail")),
                "{error}"
            );
            job.get_part_mut(InputSource::Dealer(dealer), part)[0] ^= 2;
        }
    }
    Ok(())
}

#[test]
fn arbitrary_outputs_give_a_valid_step_or_an_error() -> TestResult {
    let job = create_job(create_parameters(9000, 20), 4, draw_heavy_tail, 1)?;
    assert_steps_are_valid(&job, &collect_outputs(&job, 0)?)
}

/// Replaces each of the `outputs` of `job` in turn, and builds the steps after it.
pub fn assert_steps_are_valid(job: &Job, outputs: &[Bytes]) -> TestResult {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for index in 0..outputs.len() {
        let random = Vec::from_iter(outputs[index].iter().map(|_| rng.random()));
        for altered in [vec![], vec![0; random.len()], random] {
            let mut revealed = outputs.to_vec();
            revealed[index] = altered.into();
            for end in [index + 1, outputs.len()] {
                match job.get_program().build_step(&job.context, &revealed[..end]) {
                    Ok(Step::Stage(stage)) => stage.validate_graph()?,
                    Ok(Step::Release(release)) => release.validate_graph()?,
                    Err(ProgramError::UnusableSample { .. }) => assert!(
                        !job.context.is_dealt
                            || job.parameters.algorithm == TopKAlgorithm::ChunkedFilter
                    ),
                    Err(error) => assert!(matches!(error, ProgramError::InconsistentReveal { .. })),
                }
            }
        }
    }
    Ok(())
}

#[test]
fn too_many_shuffled_rows_and_too_few_dealers_are_refused() -> TestResult {
    assert!(
        create_parameters(1_000_000, 100_000)
            .validate_limits()
            .is_err()
    );
    let mut job = create_job(create_parameters(40, 3), 100, draw_heavy_tail, 1)?;
    job.context.dealers.pop();
    let step = job.get_program().build_step(&job.context, &[]);
    assert!(matches!(step, Err(ProgramError::InvalidContext(_))));
    Ok(())
}
