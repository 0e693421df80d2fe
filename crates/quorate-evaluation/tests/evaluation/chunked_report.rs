//! A report that filters its rows in chunks, on shares.

use std::collections::BTreeSet;
use std::sync::Arc;

use quorate_circuit::Program;
use quorate_circuit::machine::{BitShares, ScheduledStage};
use quorate_circuit::report::{ReportParameters, TopKAlgorithm};
use quorate_circuit::stage::{Masking, Operation, Stage, Term};
use quorate_evaluation::evaluation::{CheckShare, StageEvaluator, verify_check};
use quorate_math::{ShareIndex, SharingParameters};
use quorate_types::ids::{PartyId, PlanDigest};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::cluster::Cluster;
use crate::corruption::{Corruption, Location};
use crate::dealt_report::DealtParties;
use crate::fixture::NoHooks;
use crate::prepared_report::{Transcript, assert_corruption_is_caught};
use crate::report_job::ReportJob;

/// The last chunk is longer than the others.
const ROW_COUNT: usize = 1001;

fn get_sharing(is_dealt: bool) -> SharingParameters {
    let sharing = SharingParameters::new(5, 2).and_then(|sharing| match is_dealt {
        true => sharing.with_dealt_randomness(),
        false => Ok(sharing),
    });
    sharing.expect("allowed size")
}

/// All amounts are equal, so two chunks open equal bytes wherever they share a mask.
fn create_job(sharing: SharingParameters) -> ReportJob {
    let parameters = ReportParameters {
        algorithm: TopKAlgorithm::ChunkedFilter,
        ..ReportParameters::new(ROW_COUNT, 5)
    };
    let context = Program::Report(parameters.clone()).create_context(sharing, sharing.party_count);
    ReportJob::with_amounts(context, parameters, &[], |_, _| 7, 0)
}

/// Asserts that no two masked openings in the `transcript` of `stages` have a block of 16 bytes in common.
fn assert_distinct_blocks(stages: &[Arc<Stage>], transcript: Transcript) {
    let (mut values, mut blocks) = (transcript.0.take().into_iter(), BTreeSet::new());
    for (stage_index, stage) in stages.iter().enumerate() {
        for (round, mut value) in (0..stage.get_round_count()).zip(&mut values) {
            for (id, opening) in stage.get_round_openings(round) {
                let part = value.split_to(opening.get_size_bytes(stage.field));
                // Sampled bits open the square of their own mask plus that mask, which is zero.
                let is_distinct = opening.masking == Masking::Revealed
                    || matches!(opening.terms[..], [Term::Product(left, right)] if left == right)
                    || (part.as_chunks::<16>().0.iter()).all(|&block| blocks.insert(block));
                assert!(is_distinct, "{id:?} of stage {stage_index}");
            }
        }
    }
    assert!(blocks.len() > ROW_COUNT);
}

#[test]
fn no_two_prepared_chunks_or_stages_open_the_same_block() {
    let (mut job, transcript) = (create_job(get_sharing(false)), Transcript::default());
    let mut stages = job.run_preparation(&transcript);
    assert_eq!(stages.len(), 2);
    stages.extend(job.run_job(&transcript));
    assert_distinct_blocks(&stages, transcript);
}

/// Runs `stage` like [`Cluster::run_stage`]. Each party also evaluates it with a thread per independent part, and
/// replays it that way. Returns whether that division changes the memory estimate.
fn run_divided_stage(
    cluster: &mut Cluster,
    stage: &Arc<Stage>,
) -> (Vec<(ShareIndex, CheckShare)>, bool) {
    let divided = ScheduledStage::with_min_subgraph_bytes(stage.clone(), 0);
    let (party, transcript) = (cluster.parties[0].clone(), Transcript::default());
    let check_shares = cluster.run_stage(stage, &transcript);
    let [mut parallel, mut replaying] = [(); 2].map(|()| {
        let (checkpoint, inputs) = (party.checkpoint.clone(), party.inputs.clone());
        StageEvaluator::new(
            divided.clone(),
            party.randomness.clone(),
            checkpoint,
            inputs,
        )
        .expect("valid stage")
    });
    let (mut serial, threshold) = (party.start_stage(stage), cluster.parameters.threshold);
    for (round, value) in transcript.0.take().into_iter().enumerate() {
        let expected = serial.compute_tagged_shares(PartyId(0), threshold);
        assert!(parallel.compute_tagged_shares(PartyId(0), threshold) == expected);
        parallel.run_deferred_work();
        if round + 1 == stage.get_round_count() {
            assert!(replaying.compute_tagged_shares(PartyId(0), threshold) == expected);
        }
        for evaluator in [&mut serial, &mut parallel, &mut replaying] {
            evaluator.apply_opened(value.clone());
        }
    }
    for evaluator in [parallel, replaying] {
        assert_eq!(evaluator.get_checkpoint(), cluster.parties[0].checkpoint);
        assert_eq!(evaluator.finish_check(), check_shares[0].1);
    }
    let [divided_bytes, whole_bytes] = [divided, stage.clone().into()]
        .map(|stage| stage.estimate_memory_bytes(BitShares::Subfield));
    (check_shares, divided_bytes > whole_bytes)
}

#[test]
fn the_subgraphs_of_a_stage_give_the_shares_and_the_check_of_the_whole() {
    let mut are_divided = Vec::new();
    create_job(get_sharing(false)).run_stages(|cluster, stage| {
        let (check_shares, is_divided) = run_divided_stage(cluster, stage);
        are_divided.push(is_divided);
        check_shares
    });
    // Two stages of the preparation, the publication, and two batches.
    assert_eq!(are_divided[..9], [true; 9]);
}

/// The stages between these two are those of a list without chunks.
#[test]
#[ignore = "second tier"]
fn a_corrupted_operand_of_the_published_totals_or_candidates_is_caught_or_harmless() {
    let mut job = create_job(get_sharing(false));
    job.run_preparation(&NoHooks);
    let prepared = job.cluster.clone();
    let stages = job.run_job(&NoHooks);
    job.cluster = prepared;
    for (index, stage) in stages[..8].iter().enumerate() {
        match index {
            0 | 7 => assert_corruption_is_caught(&mut job, PlanDigest::default(), stage),
            _ => _ = job.cluster.run_stage(stage, &NoHooks),
        }
    }
}

/// The first binary stage only extracts the first chunk's summands, and the next one reads them.
#[test]
fn the_summands_of_a_dealt_chunk_are_masked_and_checked() {
    let (sharing, rng) = (get_sharing(true), &mut ChaCha8Rng::seed_from_u64(1));
    let (mut parties, mut stages) = (DealtParties::new(sharing), Vec::new());
    let transcript = Transcript::default();
    create_job(sharing).run_stages(|cluster, stage| {
        let is_source = |&index: &usize| {
            matches!(
                stage.nodes[index].operation,
                Operation::Input { .. }
                    | Operation::Variable { .. }
                    | Operation::PublicBitPlane { .. }
            )
        };
        let sources = (0..stage.nodes.len()).filter(is_source).step_by(41);
        for node in sources.filter(|_| (1..=2).contains(&stages.len())) {
            let index = rng.random_range(0..stage.nodes[node].length);
            let corruption = Corruption::draw_errors(cluster, Location::Node(node), index, rng);
            let shares =
                (parties.clone()).evaluate_with_hooks(&mut cluster.clone(), stage, &corruption);
            let verdict = verify_check(stage.field, sharing.threshold, &shares);
            assert!(verdict.is_err(), "stage {}: {corruption:?}", stages.len());
        }
        stages.push(stage.clone());
        parties.evaluate_with_hooks(cluster, stage, &transcript)
    });
    let openings = &stages[1].openings;
    assert!((openings.iter()).all(|opening| opening.masking == Masking::Fresh));
    assert_distinct_blocks(&stages, transcript);
}
