//! A report that filters first, on PRSS shares.

use std::sync::Arc;

use quorate_circuit::ProgramContext;
use quorate_circuit::report::{ReportParameters, TopKAlgorithm};
use quorate_circuit::stage::{Masking, Stage};
use quorate_evaluation::evaluation::JobRandomness;
use quorate_math::SharingParameters;
use quorate_types::ids::{Attempt, PlanDigest};

use crate::fixture::NoHooks;
use crate::prepared_report::{Transcript, assert_corruption_is_caught};
use crate::report_job::{PREPARATION, ReportJob};

const SHUFFLE_STAGE_INDEX: usize = 3;

/// Returns a job on exactly 2t+1 of the parties.
fn create_job(
    party_count: usize,
    [row_count, top_count]: [usize; 2],
    has_ranks_view: bool,
    seed: u64,
) -> ReportJob {
    let cluster = SharingParameters::with_default_threshold(party_count).expect("allowed size");
    let parameters = ReportParameters {
        algorithm: TopKAlgorithm::FilterFirst,
        has_ranks_view,
        ..ReportParameters::new(row_count, top_count)
    };
    let mut job = ReportJob::with_context(ProgramContext::from_cluster(cluster), parameters, seed);
    job.cluster.parties.truncate(cluster.get_quorum_size());
    job
}

#[test]
#[ignore = "second tier"]
fn the_result_is_exact_for_tied_sorted_sparse_and_extreme_amounts() {
    const MAX_AMOUNT: i64 = quorate_circuit::report::AMOUNT_LIMIT_HUNDREDTHS - 1;
    let distributions: [crate::report_job::AmountDistribution; 7] = [
        |_, _| 0,
        |rng, _| rand::Rng::random_range(rng, 0..2),
        |_, row| row as i64,
        |_, row| MAX_AMOUNT - row as i64,
        |_, row| i64::from(row % 997 == 5) << 40,
        |_, _| -MAX_AMOUNT,
        |_, row| [MAX_AMOUNT, -MAX_AMOUNT, MAX_AMOUNT - 1][row % 3],
    ];
    for (seed, draw_amount) in (0..).zip(distributions) {
        for (row_count, top_count) in [(300, 20), (5003, 200), (20_000, 1)] {
            let parameters = ReportParameters {
                algorithm: TopKAlgorithm::FilterFirst,
                ..ReportParameters::new(row_count, top_count)
            };
            let mut job = ReportJob::with_amounts(
                ProgramContext::with_banks(2, 0..5),
                parameters,
                &[],
                draw_amount,
                seed,
            );
            job.run_preparation(&NoHooks);
            job.run_job(&NoHooks);
        }
    }
}

#[test]
#[ignore = "second tier"]
fn the_result_is_exact_at_many_lengths_and_cluster_sizes() {
    for (party_count, dimensions, has_ranks_view) in [
        (3, [2, 1], false),
        (4, [65, 65], true),
        (13, [301, 10], false),
        (5, [5001, 200], true),
        (7, [4000, 3000], true),
        (11, [40_000, 200], false),
        (4, [40_000, 1000], true),
        (3, [150_001, 10], false),
    ] {
        let mut job = create_job(party_count, dimensions, has_ranks_view, 0);
        job.run_preparation(&NoHooks);
        job.run_job(&NoHooks);
    }
}

#[test]
#[ignore = "second tier"]
fn a_few_jobs_have_more_survivors_than_the_prepared_matrix_and_take_one_more_round() {
    let round_counts = Vec::from_iter((0..60).map(|seed| {
        let mut job = create_job(3, [6000, 20], false, seed);
        job.run_preparation(&NoHooks);
        job.run_job(&NoHooks)[SHUFFLE_STAGE_INDEX].get_round_count()
    }));
    let extra_count = round_counts.iter().sum::<usize>() - 2 * round_counts.len();
    assert!((1..=9).contains(&extra_count), "{round_counts:?}");
}

/// Returns the opened values of `stages` that have no fresh mask, and then the others.
fn split_transcript(stages: &[Arc<Stage>], transcript: Transcript) -> [Vec<u8>; 2] {
    let (mut parts, mut bytes) = (
        [Vec::new(), Vec::new()],
        transcript.0.take().into_iter().flatten(),
    );
    for stage in stages {
        for opening in &stage.openings {
            let value = bytes.by_ref().take(opening.get_size_bytes(stage.field));
            parts[usize::from(opening.masking == Masking::Fresh)].extend(value);
        }
    }
    parts
}

#[test]
fn a_new_attempt_at_every_stage_publishes_the_same_values_without_any_cached_mask() {
    let [first, second] = [false, true].map(|is_retried| {
        let (mut job, transcript) = (create_job(4, [6000, 20], false, 0), Transcript::default());
        job.run_preparation(&NoHooks);
        let dealer = job.dealer.clone();
        let stages = job.run_stages(|cluster, stage| {
            for party in cluster.parties.iter_mut().filter(|_| is_retried) {
                let keys = dealer.build_party_keys(party.index).expect("valid party");
                let attempt = Attempt(party.checkpoint.revealed.len() as u32);
                let randomness = JobRandomness::new(&keys, PlanDigest::default(), attempt);
                party.randomness = Arc::new(randomness.with_preparation(&keys, PREPARATION));
            }
            cluster.run_stage(stage, &transcript)
        });
        assert!(stages.len() > SHUFFLE_STAGE_INDEX + 1);
        split_transcript(&stages, transcript)
    });
    assert!(first[0] == second[0] && first[1] != second[1]);
}

#[test]
#[ignore = "second tier"]
fn corrupted_operand_of_any_stage_is_caught_or_harmless() {
    let mut job = create_job(5, [6000, 100], true, 0);
    let initial = job.cluster.clone();
    let preparation = job.run_preparation(&NoHooks);
    let prepared = job.cluster.clone();
    let stages = job.run_job(&NoHooks);
    for (cluster, plan, stages) in [
        (initial, PREPARATION, preparation),
        (prepared, PlanDigest::default(), stages),
    ] {
        job.cluster = cluster;
        (stages.iter()).for_each(|stage| assert_corruption_is_caught(&mut job, plan, stage));
    }
}
