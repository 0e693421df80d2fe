//! A job whose sample leaves too many survivors. That happens once in a million jobs, unless the amounts are chosen
//! with the keys of all parties, as they are here.

use std::collections::BTreeSet;
use std::sync::Arc;

use quorate_circuit::stage::{Operation, Step};
use quorate_circuit::{Builder, Phase};
use quorate_evaluation::evaluation::{Checkpoint, StageEvaluator};
use quorate_math::{Field, index_shares, reconstruct_vector};
use quorate_types::ids::PartyId;

use super::tentative_plan::{Cluster, Mode};
use crate::engine::snapshot::Snapshot;

const ROW_COUNT: usize = 3001;
/// The low bits of a drawn index are the first prepared masks with one bit per draw.
const OFFSET_BIT_COUNT: usize = 10;
/// The last of these layers reveals the number of survivors.
const FILTER_LAYER_COUNT: u32 = 8;

/// Returns the low bits of the indices that the preparation of `cluster` draws.
fn open_drawn_offsets(cluster: &Cluster) -> BTreeSet<usize> {
    let mut assignment = cluster.parties[0].assignment.clone();
    assignment.program_context.phase = Phase::Preparation;
    let Ok(Step::Stage(preparation)) = assignment
        .program
        .build_step(&assignment.program_context, &[])
    else {
        panic!("the preparation has no stage");
    };
    let masks = BTreeSet::from_iter(preparation.nodes.iter().filter_map(
        |node| match node.operation {
            Operation::PreparedMask { index, .. } => Some((node.length, index)),
            _ => None,
        },
    ));
    let mut builder = Builder::new(Field::Binary);
    for &(draw_count, index) in masks.iter().take(OFFSET_BIT_COUNT) {
        let plane = builder.read_prepared_mask(index, draw_count, true);
        builder.reveal_value(plane);
    }
    let stage = Arc::new(builder.compile_stage());
    let base =
        Snapshot::with_no_layers(Default::default()).with_preparation(cluster.get_preparation_id());
    let shares = Vec::from_iter(cluster.parties.iter().map(|party| {
        let randomness = Arc::new(
            party
                .assignment
                .derive_randomness(&base)
                .expect("the mode is PRSS"),
        );
        let evaluator =
            StageEvaluator::new(stage.clone(), randomness, Checkpoint::default(), [].into());
        evaluator.expect("the stage is valid").compute_shares()
    }));
    let planes = reconstruct_vector(Field::Binary, 2, &index_shares(&shares))
        .expect("the shares are consistent");
    let plane_size_bytes = planes.len() / OFFSET_BIT_COUNT;
    let read_offset = |draw: usize| {
        (planes.chunks(plane_size_bytes).rev()).fold(0, |offset, plane| {
            offset << 1 | usize::from(plane[draw / 8] >> (draw % 8) & 1)
        })
    };
    (0..8 * plane_size_bytes).map(read_offset).collect()
}

#[test]
fn an_unusable_sample_ends_the_attempt_and_the_next_one_needs_a_new_preparation() {
    let offsets = open_drawn_offsets(&Cluster::with_amounts(Mode::Prss, vec![0; ROW_COUNT]));
    let amounts =
        (0..ROW_COUNT).map(|row| i64::from(!offsets.contains(&(row % (1 << OFFSET_BIT_COUNT)))));
    let mut cluster = Cluster::with_amounts(Mode::Prss, amounts.collect());
    cluster.run_plan(true, true);
    assert_eq!(cluster.sent_layers, (0..FILTER_LAYER_COUNT).collect());
    let mut next_attempt = 0;
    for party in (0..cluster.parties.len() as u8).map(PartyId) {
        cluster.update_engine(party, |engine, context| {
            let (.., state) = engine.list_unshuffled_plans(context)[0];
            assert!(state.attempt > 0 && state.first_reusable_attempt == state.attempt);
            next_attempt = state.attempt;
            assert!(state.preparation.is_none() && engine.get_faulty_parties().is_empty());
        });
    }
    cluster.attempt = next_attempt;
    cluster.share_inputs();
    cluster.run_plan(true, true);
    assert!(
        (cluster.parties.iter()).all(|party| party.engine.get_statistics().finished_job_count == 1)
    );
}
