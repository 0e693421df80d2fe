//! The vector interpreter, which evaluates a stage on cleartext values or on one party's shares.
//!
//! A stage is lowered to a graph of values, of which only some get a buffer (`placement`); the
//! others are recomputed tile by tile inside their readers. A static schedule orders the work so
//! that the only step between one round's result and the next round's shares is the evaluation of
//! the terms that depend on that result, with their check. A [`Backend`] supplies the secrets and takes the check.
//! The independent `subgraphs` of a large stage run in parallel.

mod axis_sums;
mod buffer;
mod compaction;
mod cost;
mod executor;
mod factors;
mod function;
mod gather;
mod graph;
mod index_list;
mod keyed_sums;
mod mask_summand;
mod packed_reader;
mod pass;
mod placement;
mod random_vector;
mod reader;
mod schedule;
mod scheduled_stage;
mod secret;
mod stream;
mod subgraphs;
mod translation;
mod validation;

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use rayon::prelude::*;

pub use buffer::Buffer;
pub use compaction::BitShares;
use executor::Executor;
use schedule::{RoundEnds, Schedule};
pub use scheduled_stage::ScheduledStage;
use secret::validate_secrets;
pub use secret::{BitInput, Secret, SecretSource, WireVector};
pub use validation::{Defect, StageError};

use crate::stage::{Encoding, InputId, Masking, OpeningId, Release, Stage, VariableId};

/// A vector identity that holds in a correct execution.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Subject {
    /// `sum(terms) + mask - opened = 0`.
    Opening(OpeningId),
    /// The unused bits in the last byte of this opening are zero.
    Padding(OpeningId),
    /// The node at this index of [`Stage::zero_assertions`] is zero.
    Assertion(u32),
}

/// A vector that the integrity check covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CheckTerm {
    /// A summand of the identity that has degree t at most.
    Linear(Subject),
    /// A summand of the identity that has degree 2t, recomputed from its operands.
    Product(Subject),
    /// An operand of a product of two sharings. The index is unique within the stage.
    Operand(usize),
}

/// What differs between a cleartext evaluation of a stage and an evaluation on shares.
///
/// Each subgraph of a stage has its own backend, and the check is the sum of theirs.
pub trait Backend: SecretSource + Send {
    /// Returns where the binary inputs and the masks of bits lie.
    fn get_bit_shares(&self) -> BitShares;

    /// Returns the input part `id`, which exists. It is called only for [`BitShares::Subfield`] bits.
    fn get_bit_input(&self, id: InputId) -> Arc<dyn BitInput>;

    /// Precedes the terms of a round's shares. Until [`Machine::compute_shares`] returns them, the check
    /// absorbs exactly the terms of that round's openings, without their results.
    fn begin_round(&mut self) {}

    /// Adds a degree-2t sharing of zero to `shares`, the wire form of `opening`.
    fn add_zero_sharing(&mut self, opening: OpeningId, shares: &mut [u8]);

    /// Adds `elements` to the check, as the part of `term` that starts at element `offset`.
    fn absorb_term(&mut self, term: CheckTerm, offset: usize, elements: &[u8]);

    /// Like [`Self::absorb_term`], for an even `offset` and elements in the form of
    /// [`quorate_math::pack_nibbles`].
    fn absorb_nibbles(&mut self, term: CheckTerm, offset: usize, nibbles: &[u8]);
}

/// The evaluation of one stage. Each method first does the work that earlier calls left out.
pub struct Machine {
    stage: Arc<Stage>,
    /// One per subgraph.
    executors: Vec<Executor>,
    is_current_round_sent: bool,
    result_expansion: usize,
}

impl Machine {
    /// Validates `stage` against the secrets of `source`, and schedules it.
    pub fn new(stage: &ScheduledStage, source: &impl Backend) -> Result<Self, StageError> {
        let schedule = stage.get_schedule(source.get_bit_shares())?;
        validate_secrets(stage.field, &stage.nodes, source)?;
        if let Some(id) = stage
            .retained
            .iter()
            .find(|&&id| source.get_variable(id).is_none())
        {
            return Err(StageError::Output(Defect::MissingVariable(id.0)));
        }
        Ok(Self {
            executors: (0..schedule.subgraphs.len())
                .map(|index| Executor::new(schedule.clone(), index))
                .collect(),
            stage: Arc::clone(stage),
            is_current_round_sent: false,
            result_expansion: source.get_bit_shares().get_result_expansion(),
        })
    }

    /// Returns the number of backends that the evaluation needs.
    pub fn get_subgraph_count(&self) -> usize {
        self.executors.len()
    }

    /// Returns the index of the current round, which is the number of opened rounds.
    pub fn get_round(&self) -> usize {
        self.executors[0].opened.len()
    }

    /// Returns the input parts that the remaining work reads.
    pub fn get_remaining_inputs(&self) -> BTreeSet<InputId> {
        let inputs = self.executors.iter().flat_map(|executor| {
            let last_reads = (executor.get_subgraph()).find_last_reads(&executor.schedule.graph);
            (last_reads.into_iter()).filter(|&(_, position)| position >= executor.position)
        });
        inputs.map(|(id, _)| id).collect()
    }

    /// Returns the wire form of the current round, or nothing after the last round.
    pub fn compute_shares(&mut self, backends: &mut [impl Backend]) -> Vec<u8> {
        let round = self.get_round();
        if round == self.stage.get_round_count() {
            return Vec::new();
        }
        self.run_subgraphs(backends, |rounds| Some(rounds[round].sent));
        self.is_current_round_sent = true;
        let shares = self.stage.get_round_openings(round).filter_map(|(id, _)| {
            (self.executors.iter()).find_map(|executor| Some(&executor.shares.get(&id)?[..]))
        });
        Vec::from_iter(shares).concat()
    }

    /// Does everything that precedes the next call of [`Self::compute_shares`] and needs no
    /// further result. After the last round, it completes the check.
    pub fn run_deferred_work(&mut self, backends: &mut [impl Backend]) {
        let round = self.get_round() + usize::from(self.is_current_round_sent);
        let is_pending = self.get_round() < self.stage.get_round_count();
        self.run_subgraphs(backends, |rounds| {
            is_pending.then(|| rounds[round].prepared)
        });
    }

    /// Runs each subgraph up to the instruction that `find_end` selects, or else to its end.
    fn run_subgraphs<B: Backend>(
        &mut self,
        backends: &mut [B],
        find_end: impl Fn(&[RoundEnds]) -> Option<usize> + Sync,
    ) {
        assert_eq!(backends.len(), self.executors.len(), "backend count");
        let run_subgraph = |(executor, backend): (&mut Executor, &mut B)| {
            let subgraph = executor.get_subgraph();
            let end = find_end(&subgraph.rounds).unwrap_or(subgraph.instructions.len());
            executor.run_stage(&self.stage, end, backend);
        };
        match (&mut self.executors[..], backends) {
            ([executor], [backend]) => run_subgraph((executor, backend)),
            (executors, backends) => (executors.par_iter_mut().zip(backends))
                .with_max_len(1)
                .for_each(run_subgraph),
        }
    }

    /// Records the result of the current round and advances to the next, without computing.
    ///
    /// A result of the wrong size is truncated or padded, and one after the last round is ignored.
    pub fn apply_opened(&mut self, mut opened: Bytes) {
        let round = self.get_round();
        if round == self.stage.get_round_count() {
            return;
        }
        let size_bytes = self.result_expansion * self.stage.get_round_size_bytes(round);
        if opened.len() != size_bytes {
            let mut resized = opened.to_vec();
            resized.resize(size_bytes, 0);
            opened = resized.into();
        }
        for executor in &mut self.executors {
            (executor.shares).retain(|id, _| self.stage.openings[id.0 as usize].round > round);
            executor.opened.push(opened.clone());
        }
        self.is_current_round_sent = false;
    }

    /// Returns each variable of [`Stage::outputs`] whose round is opened, in masked form.
    pub fn get_outputs(&self) -> impl Iterator<Item = (VariableId, OpeningId, WireVector)> {
        self.stage.outputs.iter().filter_map(|&(variable, id)| {
            let opening = &self.stage.openings[id.0 as usize];
            let masked = WireVector {
                field: self.stage.field,
                is_packed: opening.encoding != Encoding::Elements,
                length: opening.get_mask_length(),
                data: Bytes::copy_from_slice(self.get_opened(id)?),
            };
            Some((variable, id, masked))
        })
    }

    /// Returns the concatenated results of the revealed openings that are opened.
    pub fn get_revealed(&self) -> Bytes {
        self.join_results(Masking::Revealed)
    }

    /// Returns the concatenated results of the openings with `masking` that are opened.
    pub(crate) fn join_results(&self, masking: Masking) -> Bytes {
        let openings = (0..).map(OpeningId).zip(&self.stage.openings);
        let openings = openings.filter(|(_, opening)| opening.masking == masking);
        let results: Vec<_> = openings.filter_map(|(id, _)| self.get_opened(id)).collect();
        results.concat().into()
    }

    fn get_opened(&self, opening: OpeningId) -> Option<&[u8]> {
        let executor = &self.executors[0];
        let result = (executor.opened).get(self.stage.openings[opening.0 as usize].round)?;
        Some(&result[executor.schedule.graph.get_wire_range(opening)])
    }
}

/// Validates `release` and returns the elements of the view with index `view`.
pub fn evaluate_view(
    release: &Release,
    view: usize,
    source: &mut impl SecretSource,
) -> Result<Vec<u8>, StageError> {
    release.validate_graph()?;
    validate_secrets(release.field, &release.nodes, source)?;
    let node = release
        .views
        .get(view)
        .ok_or(StageError::UndefinedView(view))?;
    let (schedule, result) = Schedule::from_release(release, *node);
    Ok(Executor::new(schedule.into(), 0).run_release(result, source))
}
