//! The report that filters its rows in chunks. A short list has five of them.

use bytes::Bytes;
use quorate_circuit::report::{ReportParameters, RowMap, TopKAlgorithm};
use quorate_circuit::stage::{InputSource, Stage, Step};
use quorate_circuit::{CostEstimate, Phase, Program, ProgramError};
use quorate_math::SharingParameters;

use crate::filter_first::{assert_steps_are_valid, collect_outputs};
use crate::job::Job;
use crate::mapping::build_parameters;
use crate::{DISTRIBUTIONS, Distribution, TestResult, draw_heavy_tail};

const CHUNK_COUNT: usize = 5;
/// The stage that orders the sample of the first chunk.
const SAMPLE_STAGE: usize = 2;
/// The stages of five chunks.
const CHUNK_STAGE_COUNT: usize = 10;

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
        assert!(job.collect_revealed()?.len() >= CHUNK_STAGE_COUNT + 5);
    }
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
    let mut outputs = Vec::new();
    for draw in patterns {
        let job = create_job(create_parameters(400 * CHUNK_COUNT, 10), draw, 0)?;
        outputs.push(collect_outputs(&job, 0)?[..CHUNK_STAGE_COUNT].to_vec());
    }
    assert!(outputs[0] == outputs[1] && outputs[0] == outputs[2]);
    Ok(())
}

#[test]
fn each_part_of_a_bundle_masks_one_chunk_and_is_checked() -> TestResult {
    let mut job = create_job(create_parameters(1000, 3), draw_heavy_tail, 0)?;
    let dealer = InputSource::Dealer(job.context.dealers[0]);
    let stages = list_stages(&job, &collect_outputs(&job, 0)?)?;
    let inputs = stages.iter().flat_map(Stage::get_inputs);
    let mut parts = Vec::from_iter(inputs.filter(|id| id.source == dealer).map(|id| id.part));
    parts.sort_unstable();
    assert_eq!(parts, Vec::from_iter(0..2 * CHUNK_COUNT));
    for part in parts {
        job.get_part_mut(dealer, part)[0] ^= 2;
        let error = job
            .run_phase(Phase::Whole)
            .err()
            .ok_or("the job has a result")?;
        assert!(error.to_string().contains("would fail"), "{error}");
        job.get_part_mut(dealer, part)[0] ^= 2;
    }
    Ok(())
}

#[test]
fn a_pivot_of_an_unusual_rank_ends_the_attempt_while_it_needs_its_bundles() -> TestResult {
    let job = create_job(create_parameters(5000, 10), draw_heavy_tail, 0)?;
    let (program, mut evaluator, mut revealed) =
        (job.get_program(), job.create_evaluator(), Vec::new());
    while let Ok(Step::Stage(stage)) = program.build_step(&job.context, &revealed) {
        evaluator.run_stage(stage)?;
        // Inverted results make the pivot one of the lowest draws.
        let flipped_bits = u8::MAX * u8::from(revealed.len() == SAMPLE_STAGE);
        let output = &evaluator.get_revealed()[revealed.len()];
        revealed.push(output.iter().map(|byte| byte ^ flipped_bits).collect());
    }
    let step = program.build_step(&job.context, &revealed);
    assert!(matches!(step, Err(ProgramError::UnusableSample { .. })));
    assert!(program.needs_dealers(&job.context, &revealed));
    let outputs = collect_outputs(&job, 0)?;
    assert!(program.needs_dealers(&job.context, &outputs[..CHUNK_STAGE_COUNT - 1]));
    assert!(!program.needs_dealers(&job.context, &outputs[..CHUNK_STAGE_COUNT]));
    Ok(())
}

#[test]
fn arbitrary_outputs_give_a_valid_step_or_an_error() -> TestResult {
    let job = create_job(create_parameters(1000, 3), draw_heavy_tail, 1)?;
    assert_steps_are_valid(&job, &collect_outputs(&job, 0)?)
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
    for index in 0..=CHUNK_STAGE_COUNT {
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
