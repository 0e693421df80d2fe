//! Mask reuse and the integrity check in the compiled stages of a report with a preparation.

use std::cell::RefCell;
use std::collections::HashMap;
use std::mem::discriminant;
use std::sync::Arc;

use bytes::Bytes;
use quorate_circuit::stage::{Masking, Operation, Stage};
use quorate_evaluation::evaluation::verify_check;
use quorate_types::ids::{Digest, PlanDigest};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::cluster::Hooks;
use crate::corruption::{Corruption, Location};
use crate::fixture::NoHooks;
use crate::report_job::{PREPARATION, ReportJob};

/// Large enough for a sample and a network of several stages.
const COUNTERPARTY_COUNT: usize = 20_000;
const BLOCK_BYTES: usize = 16;

/// Records the value of each round.
#[derive(Default)]
pub struct Transcript(pub RefCell<Vec<Bytes>>);

impl Hooks for Transcript {
    fn intercept_opened(&self, party: usize, _: usize, opened: &mut Bytes) {
        (self.0.borrow_mut()).extend((party == 0).then(|| opened.clone()));
    }
}

/// Two plans with equal inputs open equal bytes exactly where they share a mask or use none.
#[test]
#[ignore = "second tier"]
fn two_plans_of_one_preparation_share_masks_only_in_rounds_that_require_a_decided_plan() {
    for party_count in [4, 5, 9] {
        let mut job = ReportJob::new(party_count, COUNTERPARTY_COUNT, 0);
        job.run_preparation(&NoHooks);
        let prepared = job.cluster.clone();
        let [(stages, first_values), (_, second_values)] = [2, 3].map(|plan| {
            job.cluster = prepared.clone();
            job.set_plan(PlanDigest(Digest([plan; 32])));
            let transcript = Transcript::default();
            (job.run_job(&transcript), transcript.0.take())
        });
        // Only a decided plan sends layer 0, which every later layer depends on.
        assert_eq!(stages[0].openings[0].masking, Masking::Published);
        let mut values = first_values.iter().cloned().zip(second_values);
        for (stage_index, stage) in stages.iter().enumerate() {
            for (round, (mut first, mut second)) in (0..stage.get_round_count()).zip(&mut values) {
                for (id, opening) in stage.get_round_openings(round) {
                    let [first, second] = [&mut first, &mut second]
                        .map(|value| value.split_to(opening.get_size_bytes(stage.field)));
                    let is_valid = match opening.masking {
                        Masking::Fresh => first
                            .chunks_exact(BLOCK_BYTES)
                            .zip(second.chunks(BLOCK_BYTES))
                            .all(|(first, second)| first != second),
                        Masking::Published | Masking::Revealed => first == second,
                    };
                    assert!(is_valid, "n={party_count}, stage {stage_index}, {id:?}");
                }
            }
        }
    }
}

/// Corrupts the vectors that enter `stage` of `plan`, one per run, and then advances `job` by a run
/// without faults. Bit planes are alike, so at most two nodes per operation and length are tried.
pub fn assert_corruption_is_caught(job: &mut ReportJob, plan: PlanDigest, stage: &Arc<Stage>) {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let start = job.cluster.clone();
    job.set_plan(plan);
    job.cluster.run_stage(stage, &NoHooks);
    let expected = job.cluster.clone();
    let mut node_counts = HashMap::new();
    let (mut run_count, mut caught_count) = (0, 0);
    for (node_index, node) in stage.nodes.iter().enumerate() {
        let is_source = matches!(
            node.operation,
            Operation::Input { .. }
                | Operation::Variable { .. }
                | Operation::PublicVariable(_)
                | Operation::PublicBitPlane { .. }
                | Operation::SubsetRandomness(..)
                | Operation::Permutation(_)
                | Operation::PreparedMask { .. }
        );
        let node_count =
            (node_counts.entry((discriminant(&node.operation), node.length))).or_insert(0);
        *node_count += 1;
        if !is_source || *node_count > 2 {
            continue;
        }
        let index = rng.random_range(0..node.length);
        let corruption =
            Corruption::draw_errors(&start, Location::Node(node_index), index, &mut rng);
        job.cluster = start.clone();
        job.set_plan(plan);
        let shares = job.cluster.run_stage(stage, &corruption);
        let is_caught = verify_check(stage.field, start.parameters.threshold, &shares).is_err();
        let is_harmless = (job.cluster.parties.iter())
            .all(|party| party.checkpoint == expected.parties[0].checkpoint);
        assert!(is_caught || is_harmless, "{node:?}: {corruption:?}");
        run_count += 1;
        caught_count += usize::from(is_caught);
    }
    assert!(
        caught_count * 2 >= run_count,
        "caught {caught_count} of {run_count}"
    );
    job.cluster = expected;
}

#[test]
#[ignore = "second tier"]
fn corrupted_operand_of_a_preparation_or_of_its_due_job_is_caught_or_harmless() {
    // Exactly 2t+1 parties, and two dealers.
    let mut job = ReportJob::new(5, COUNTERPARTY_COUNT, 0);
    let initial = job.cluster.clone();
    let preparation = job.run_preparation(&NoHooks);
    let prepared = job.cluster.clone();
    let stages = job.run_job(&NoHooks);

    job.cluster = initial;
    assert_corruption_is_caught(&mut job, PREPARATION, &preparation[0]);
    job.cluster = prepared;
    for stage in &stages[..4] {
        assert_corruption_is_caught(&mut job, PlanDigest::default(), stage);
    }
}
