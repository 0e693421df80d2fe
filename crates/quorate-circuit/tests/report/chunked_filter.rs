//! The report that filters its rows in chunks. A short list has five of them.

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;
use quorate_circuit::report::{ReportParameters, RowMap, TopKAlgorithm};
use quorate_circuit::stage::{Encoding, InputSource, Stage, Step};
use quorate_circuit::{CostEstimate, Phase, Program, ProgramError};
use quorate_math::SharingParameters;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::filter_first::{assert_steps_are_valid, collect_outputs};
use crate::job::Job;
use crate::mapping::build_parameters;
use crate::prepared_filter::list_due_stages;
use crate::prepared_masks::assert_independent_masks;
use crate::{DISTRIBUTIONS, Distribution, TestResult, draw_heavy_tail};

const CHUNK_COUNT: usize = 5;
/// The stages of five chunks in a whole run, with PRSS and with dealt randomness.
const CHUNK_STAGE_COUNTS: [usize; 2] = [10, 11];
/// In both modes, the stage of a whole run that orders the sample of the first chunk.
const SAMPLE_STAGE: usize = 3;

fn create_parameters(row_count: usize, top_count: usize) -> ReportParameters {
    ReportParameters {
        algorithm: TopKAlgorithm::ChunkedFilter,
        ..ReportParameters::new(row_count, top_count)
    }
}

/// The randomness is dealt if `seed` is odd.
fn create_job(parameters: ReportParameters, draw: Distribution, seed: u64) -> TestResult<Job> {
    let mut cluster = SharingParameters::new(7, 2)?;
    if seed % 2 == 1 {
        cluster = cluster.with_dealt_randomness()?;
    }
    let mut job = Job::new(
        parameters,
        cluster.party_count,
        cluster.threshold,
        draw,
        seed,
    )?;
    job.context = job
        .get_program()
        .create_context(cluster, cluster.party_count);
    job.draw_bundles(job.context.dealers.clone(), seed);
    Ok(job)
}

#[test]
fn the_result_equals_a_sort_for_ties_and_for_sorted_sparse_and_limit_amounts() -> TestResult {
    let patterns: [Distribution; 4] = [
        |_, row| row as i64,
        |_, row| -(row as i64),
        |_, row| (row % 409) as i64,
        |_, row| i64::from(row % 300 == 299),
    ];
    for (seed, draw) in (0..).zip(DISTRIBUTIONS.into_iter().chain(patterns)) {
        // The padding of the last chunk of 2,047 rows exceeds the index field.
        for (shift, row_count, top_count) in [(0, 2047, 20), (1, 1003, 1)] {
            create_job(create_parameters(row_count, top_count), draw, seed + shift)?
                .verify_result()?;
        }
    }
    Ok(())
}

#[test]
fn many_candidates_pass_through_a_second_filter() -> TestResult {
    for (seed, draw) in (0..).zip([DISTRIBUTIONS[0], DISTRIBUTIONS[2]]) {
        let job = create_job(create_parameters(60_001, 200), draw, seed)?;
        job.verify_result()?;
        assert!(job.collect_revealed()?.len() >= CHUNK_STAGE_COUNTS[seed as usize] + 5);
    }
    Ok(())
}

#[test]
fn a_k_that_is_too_large_for_prepared_chunks_equals_a_sort_with_prss() -> TestResult {
    let job = create_job(create_parameters(70_001, 2049), draw_heavy_tail, 0)?;
    assert_eq!(job.list_phases(), [Phase::Whole]);
    job.verify_result()?;
    Ok(())
}

#[test]
fn a_list_of_two_chunks_does_not_fill_the_pipeline_and_equals_a_sort() -> TestResult {
    let job = create_job(create_parameters(65_537, 20), draw_heavy_tail, 1)?;
    let layout = (job.get_program()).get_dealer_layout(job.context.threshold, true);
    assert_eq!(layout.len(), 2 * 2);
    job.verify_result()?;
    Ok(())
}

#[test]
fn the_conversion_of_dealt_chunks_takes_stages_of_six_rounds_at_16_parties() -> TestResult {
    let cluster = SharingParameters::with_default_threshold(16)?;
    let program = Program::Report(create_parameters(300_000, 200));
    let stages = program.predict_stages(&program.create_context(cluster, 16), &[]);
    let stages = stages.ok_or("no prediction")?;
    assert_eq!(stages.iter().map(Stage::get_round_count).max(), Some(6));
    Ok(())
}

#[test]
fn rounding_ranks_groups_limits_and_inputs_of_another_list_equal_a_sort() -> TestResult {
    let rounded = ReportParameters {
        rounding_unit_hundredths: 1000,
        has_ranks_view: true,
        is_floored: true,
        ..create_parameters(2000, 17)
    };
    let rows = RowMap::new(
        (0..5000).map(|row| (row % 7 > 0).then_some(row % 1999)),
        1999,
    );
    let mapped = ReportParameters {
        algorithm: TopKAlgorithm::ChunkedFilter,
        ..build_parameters(rows, Some(|row| (row as i64) << 30), 10)
    };
    for (seed, parameters) in (0..).zip([rounded, mapped]) {
        let mut job = create_job(parameters, draw_heavy_tail, seed)?;
        let row_count = job.parameters.get_input_row_count();
        job.context.included_banks.pop();
        (job.get_part_mut(InputSource::Bank(0), 0)
            .as_chunks_mut::<8>()
            .0)
            .reverse();
        let map = RowMap::new((0..row_count).rev().map(Some), row_count);
        job.context.input_maps.insert(0, map.into());
        job.verify_result()?;
    }
    Ok(())
}

/// The ranks of the draws within their chunk are uniform, so these outputs have one distribution for all amounts.
#[test]
fn the_outputs_of_the_chunks_depend_only_on_the_order_within_each_chunk() -> TestResult {
    let patterns: [Distribution; 3] = [
        |_, _| 0,
        |_, row| -(row as i64).pow(3),
        |_, row| (1000 * (row / 400)) as i64 - (row % 400) as i64,
    ];
    for (seed, stage_count) in (0..).zip(CHUNK_STAGE_COUNTS) {
        let parameters = create_parameters(400 * CHUNK_COUNT, 10);
        let jobs = patterns.map(|draw| create_job(parameters.clone(), draw, seed));
        let mut jobs = jobs.into_iter().collect::<TestResult<Vec<_>>>()?;
        // A client that skips its range check makes the first row of each chunk overflow, which ranks it first.
        let mut crafted = create_job(parameters, patterns[0], seed)?;
        for (chunk, amount) in [1 << 60, -(1 << 55), (1 << 60) + 1].into_iter().enumerate() {
            crafted.set_amount(0, 400 * chunk, amount);
        }
        jobs.push(crafted);
        let expected = collect_outputs(&jobs[0], 0)?;
        for job in &jobs[1..] {
            assert!(collect_outputs(job, 0)?[..stage_count] == expected[..stage_count]);
        }
    }
    Ok(())
}

#[test]
fn each_part_of_a_bundle_masks_one_chunk_and_is_checked() -> TestResult {
    for (seed, has_permutations) in [(0, true), (1, false)] {
        let mut job = create_job(create_parameters(1000, 3), draw_heavy_tail, seed)?;
        let dealer = InputSource::Dealer(job.context.dealers[0]);
        let stages = list_stages(&job, &collect_outputs(&job, 0)?)?;
        let inputs = stages.iter().flat_map(Stage::get_inputs);
        let mut parts = Vec::from_iter(inputs.filter(|id| id.source == dealer).map(|id| id.part));
        parts.sort_unstable();
        let part_count = 2 * CHUNK_COUNT + usize::from(has_permutations);
        assert_eq!(parts, Vec::from_iter(0..part_count));
        for part in parts {
            job.get_part_mut(dealer, part)[0] ^= 2;
            let error = job
                .run_phase(Phase::Whole)
                .err()
                .ok_or("the job has a result")?;
            assert!(error.to_string().contains("would fail"), "{error}");
            job.get_part_mut(dealer, part)[0] ^= 2;
        }
    }
    Ok(())
}

#[test]
#[ignore = "second tier"]
fn no_prepared_mask_covers_two_values_of_the_chunks_or_of_the_candidates() -> TestResult {
    // The second list has so many candidates that they are filtered, from stage 7 on.
    for (row_count, top_count, first_stage, min_stage_count) in
        [(403, 1, 0, 10), (20_000, 100, 7, 13)]
    {
        let job = create_job(create_parameters(row_count, top_count), draw_heavy_tail, 0)?;
        let stages = list_due_stages(&job)?;
        assert!(stages.len() >= min_stage_count, "{}", stages.len());
        assert!(assert_independent_masks(&stages[first_stage..]) > 60 * 403);
    }
    Ok(())
}

/// The coalition of the dealers can subtract their summands, so only that of the PRSS key hides the totals from it.
#[test]
fn each_row_of_each_chunk_has_its_own_summand_of_the_key() -> TestResult {
    let mut job = create_job(create_parameters(1000, 3), |_, _| 0, 0)?;
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    let parts = (job.get_program()).build_dealer_parts(2, false, rng, |_, _, _| {});
    for &dealer in &job.context.dealers {
        let parts = parts.iter().map(|part| part.to_vec());
        (job.bundles).insert(InputSource::Dealer(dealer), parts.collect());
    }
    job.verify_result()?;
    let mut evaluator = job.create_evaluator();
    for stage in list_stages(&job, &collect_outputs(&job, 0)?)?.drain(..SAMPLE_STAGE) {
        evaluator.run_stage(stage)?;
    }
    let integers = evaluator.get_published().as_chunks::<8>().0;
    assert_eq!(BTreeSet::from_iter(integers).len(), 1000);
    Ok(())
}

#[test]
fn a_pivot_of_an_unusual_rank_ends_the_attempt_while_it_needs_its_bundles() -> TestResult {
    for (seed, stage_count) in (0..).zip(CHUNK_STAGE_COUNTS) {
        let job = create_job(create_parameters(5000, 10), draw_heavy_tail, seed)?;
        let (program, mut evaluator, mut revealed) =
            (job.get_program(), job.create_evaluator(), Vec::new());
        while let Ok(Step::Stage(stage)) = program.build_step(&job.context, &revealed) {
            let orders = list_sample_orders(&stage);
            evaluator.run_stage(stage)?;
            let mut output = evaluator.get_revealed()[revealed.len()].to_vec();
            // Inverted results make the pivot one of the lowest draws.
            for range in orders
                .into_iter()
                .filter(|_| revealed.len() == SAMPLE_STAGE)
            {
                output[range].iter_mut().for_each(|byte| *byte = !*byte);
            }
            revealed.push(output.into());
        }
        let step = program.build_step(&job.context, &revealed);
        assert!(matches!(step, Err(ProgramError::UnusableSample { .. })));
        assert!(program.needs_dealers(&job.context, &revealed));
        // With PRSS, the selection's preparation and its three stages up to the shuffle follow.
        let (outputs, end) = (
            collect_outputs(&job, 0)?,
            stage_count + 4 * usize::from(!job.context.is_dealt),
        );
        assert!(program.needs_dealers(&job.context, &outputs[..end - 1]));
        assert!(!program.needs_dealers(&job.context, &outputs[..end]));
    }
    Ok(())
}

/// Returns the ranges of the revealed bits in the output of `stage`.
fn list_sample_orders(stage: &Stage) -> Vec<Range<usize>> {
    let (mut ranges, mut end) = (Vec::new(), 0);
    for opening in stage
        .openings
        .iter()
        .filter(|opening| opening.is_revealed())
    {
        let range = end..end + opening.get_size_bytes(stage.field);
        end = range.end;
        ranges.extend((opening.encoding == Encoding::Bits).then_some(range));
    }
    ranges
}

#[test]
fn arbitrary_outputs_give_a_valid_step_or_an_error() -> TestResult {
    for seed in 0..2 {
        let job = create_job(create_parameters(1000, 3), draw_heavy_tail, seed)?;
        assert_steps_are_valid(&job, &collect_outputs(&job, 0)?)?;
    }
    Ok(())
}

fn list_stages(job: &Job, outputs: &[Bytes]) -> TestResult<Vec<Stage>> {
    let build_stage = |index| match job
        .get_program()
        .build_step(&job.context, &outputs[..index])?
    {
        Step::Stage(stage) => Ok(stage),
        Step::Release(_) => Err("expected a stage".into()),
    };
    (0..outputs.len()).map(build_stage).collect()
}

fn count_opened_bytes(stage: &Stage) -> u64 {
    CostEstimate::from_iter([stage.clone()]).opened_bytes
}

#[test]
fn the_prediction_of_a_stage_is_an_upper_bound() -> TestResult {
    let job = create_job(create_parameters(3000, 10), draw_heavy_tail, 1)?;
    let outputs = collect_outputs(&job, 0)?;
    let stages = list_stages(&job, &outputs)?;
    for index in 0..CHUNK_STAGE_COUNTS[1] {
        let predicted = (job
            .get_program()
            .predict_stages(&job.context, &outputs[..index]))
        .ok_or("no prediction")?;
        let [bound, actual] = [&predicted[0], &stages[index + 1]].map(count_opened_bytes);
        assert!(
            (actual..4 * actual).contains(&bound),
            "{bound} for {actual} bytes after stage {index}"
        );
    }
    Ok(())
}

#[test]
fn the_size_of_a_stage_does_not_grow_with_the_list() -> TestResult {
    for (party_count, row_counts) in [(11, [2_500_000, 5_000_000]), (16, [1_000_000, 5_000_000])] {
        let cluster = SharingParameters::with_default_threshold(party_count)?;
        let mut sizes_bytes = Vec::new();
        for row_count in row_counts {
            let mut parameters = ReportParameters::new(row_count, 200);
            parameters.select_algorithm(cluster, party_count);
            let program = Program::Report(parameters);
            let stages = program.predict_stages(&program.create_context(cluster, party_count), &[]);
            sizes_bytes.extend(
                stages
                    .ok_or("no prediction")?
                    .iter()
                    .map(count_opened_bytes)
                    .max(),
            );
        }
        assert!(sizes_bytes[1] < sizes_bytes[0] * 11 / 10, "{sizes_bytes:?}");
    }
    Ok(())
}
