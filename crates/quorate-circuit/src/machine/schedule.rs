//! Orders the work of a stage: each value as late as possible, and freed after its last use.

use std::collections::BTreeMap;

use super::compaction::{BitShares, mark_compact_values};
use super::graph::{Graph, Kind};
use super::pass::{Pass, Timing, build_passes};
use super::placement::{Usage, place_values};
use super::stream::mark_streamed_inputs;
use super::subgraphs::assign_subgraphs;
use super::{Secret, Subject};
use crate::stage::{InputId, NodeId, OpeningId, Release, Stage};

/// One step of a [`Schedule`].
#[derive(Clone, Copy)]
pub(super) enum Instruction {
    /// Computes a value into a buffer.
    Store(NodeId),
    Free(NodeId),
    /// Precedes all terms of a round's shares.
    BeginRound,
    /// Starts the shares of an opening with its sharing of zero.
    Begin(OpeningId),
    /// Adds the pass with this index to the check, and if `is_sent` to the shares of its opening.
    Evaluate {
        pass: usize,
        is_sent: bool,
    },
}

/// The instruction counts at which the phases of one round end.
#[derive(Clone, Copy)]
pub(super) struct RoundEnds {
    /// Everything that does not need the result of the previous round is done.
    pub prepared: usize,
    /// The shares are complete, and the check has absorbed all their terms.
    pub sent: usize,
}

/// The straight-line programs that evaluate a stage, or the one for a view of a release.
pub(super) struct Schedule {
    pub graph: Graph,
    pub passes: Vec<Pass>,
    /// At least one.
    pub subgraphs: Vec<Subgraph>,
}

/// The instructions of values that no other subgraph reads.
pub(super) struct Subgraph {
    pub instructions: Vec<Instruction>,
    /// One entry per round, and one for the work after the last round.
    pub rounds: Vec<RoundEnds>,
}

impl Schedule {
    /// Schedules `stage`, which must have been validated. See [`assign_subgraphs`] for `min_subgraph_bytes`.
    pub fn from_stage(stage: &Stage, bit_shares: BitShares, min_subgraph_bytes: usize) -> Self {
        let mut graph = Graph::new(
            stage.field,
            &stage.nodes,
            &stage.openings,
            bit_shares.get_result_expansion(),
        );
        let passes = build_passes(&mut graph, stage);
        let usages = place_values(&graph, &passes, None);
        if bit_shares == BitShares::Subfield {
            mark_compact_values(&mut graph, stage, &usages);
            mark_streamed_inputs(&mut graph, &passes, &usages);
        }
        let indices = assign_subgraphs(&graph, &passes, &usages, min_subgraph_bytes);
        let mut scheduler = Scheduler::new(&graph, &passes, usages);
        let groups = scheduler.group_passes(stage, &indices);
        let subgraphs = groups
            .into_iter()
            .map(|passes| scheduler.schedule_rounds(passes));
        Self {
            subgraphs: subgraphs.collect(),
            graph,
            passes,
        }
    }

    /// Schedules `view` of the validated `release`, and returns the value that holds the result.
    pub fn from_release(release: &Release, view: NodeId) -> (Self, NodeId) {
        let graph = Graph::new(release.field, &release.nodes, &[], 1);
        let result = graph.resolve_node(view);
        let mut scheduler = Scheduler::new(&graph, &[], place_values(&graph, &[], Some(result)));
        scheduler.store_values(std::iter::once(result), 0);
        let subgraph = Subgraph {
            instructions: scheduler.instructions,
            rounds: Vec::new(),
        };
        let schedule = Self {
            graph,
            passes: Vec::new(),
            subgraphs: vec![subgraph],
        };
        (schedule, result)
    }
}

impl Subgraph {
    /// Returns the index of the last instruction that needs each input part.
    pub fn find_last_reads(&self, graph: &Graph) -> BTreeMap<InputId, usize> {
        let reads = self
            .instructions
            .iter()
            .zip(0..)
            .filter_map(|(&instruction, position)| {
                let value = match instruction {
                    Instruction::Store(id) | Instruction::Free(id) => graph.get_value(id),
                    _ => return None,
                };
                let is_read = matches!(instruction, Instruction::Store(_))
                    || value.streamed_matrix_length.is_some();
                match value.kind {
                    Kind::Secret(Secret::Input { source, .. }) if is_read => {
                        Some((source, position))
                    }
                    _ => None,
                }
            });
        let mut last_reads = BTreeMap::new();
        last_reads.extend(reads);
        last_reads
    }

    /// Returns, per instruction, the largest total size of the stored values from there on.
    pub fn compute_remaining_peaks_bytes(&self, graph: &Graph) -> Vec<usize> {
        let mut live_bytes = 0;
        let mut peaks = Vec::with_capacity(self.instructions.len());
        for instruction in &self.instructions {
            match *instruction {
                Instruction::Store(value) => live_bytes += graph.get_size_bytes(value),
                Instruction::Free(value) => live_bytes -= graph.get_size_bytes(value),
                _ => {}
            }
            peaks.push(live_bytes);
        }
        for index in (1..peaks.len()).rev() {
            peaks[index - 1] = peaks[index - 1].max(peaks[index]);
        }
        peaks
    }
}

/// Indices of the passes that belong to one round.
#[derive(Clone, Default)]
struct RoundPasses {
    openings: Vec<OpeningId>,
    early: Vec<usize>,
    critical: Vec<usize>,
    /// Run after the shares of the round are complete.
    check_only: Vec<usize>,
}

struct Scheduler<'a> {
    graph: &'a Graph,
    passes: &'a [Pass],
    usages: Vec<Usage>,
    /// Per value, one more than the opened round count of the last traversal that reached it.
    visit_marks: Vec<usize>,
    instructions: Vec<Instruction>,
}

impl<'a> Scheduler<'a> {
    fn new(graph: &'a Graph, passes: &'a [Pass], usages: Vec<Usage>) -> Self {
        Self {
            graph,
            passes,
            usages,
            visit_marks: vec![0; graph.values.len()],
            instructions: Vec::new(),
        }
    }

    fn schedule_rounds(&mut self, groups: Vec<RoundPasses>) -> Subgraph {
        let mut rounds = Vec::with_capacity(groups.len());
        for (round, passes) in groups.into_iter().enumerate() {
            let previous_round = round.saturating_sub(1);
            self.instructions.push(Instruction::BeginRound);
            (self.instructions).extend(passes.openings.into_iter().map(Instruction::Begin));
            for &pass in &passes.early {
                self.evaluate_pass(pass, previous_round, true);
            }
            for &pass in &passes.critical {
                self.store_values(self.passes[pass].iter_operands(), previous_round);
            }
            let prepared = self.instructions.len();
            for &pass in &passes.critical {
                self.evaluate_pass(pass, round, true);
            }
            let sent = self.instructions.len();
            rounds.push(RoundEnds { prepared, sent });
            for &pass in &passes.check_only {
                self.evaluate_pass(pass, round, false);
            }
        }
        Subgraph {
            instructions: std::mem::take(&mut self.instructions),
            rounds,
        }
    }

    /// Groups the passes by their `subgraphs` and by round, with one extra round for the checks of the last results.
    ///
    /// An assertion joins the round in which the openings have stored its operands anyway.
    fn group_passes(&self, stage: &Stage, subgraphs: &[usize]) -> Vec<Vec<RoundPasses>> {
        let mut due_rounds = Vec::<usize>::with_capacity(self.usages.len());
        for (value, usage) in self.graph.values.iter().zip(&self.usages) {
            let operands = value.kind.iter_operands();
            let operand_rounds = operands.map(|operand| due_rounds[operand.0 as usize]);
            let due_round = operand_rounds.fold(value.ready_round, usize::max);
            due_rounds.push(usage.first_round.unwrap_or(due_round));
        }
        let rounds = vec![RoundPasses::default(); stage.get_round_count() + 1];
        let mut all_groups = vec![rounds; subgraphs.iter().max().map_or(1, |index| index + 1)];
        for (index, pass) in self.passes.iter().enumerate() {
            let groups = &mut all_groups[subgraphs[index]];
            // The passes of an opening are consecutive.
            if let Subject::Opening(id) = pass.subject {
                let openings = &mut groups[stage.openings[id.0 as usize].round].openings;
                if openings.last() != Some(&id) {
                    openings.push(id);
                }
            }
            match pass.timing {
                Timing::Early(round) => groups[round].early.push(index),
                Timing::Critical(round) => groups[round].critical.push(index),
                Timing::CheckOnly => {
                    let rounds = pass.iter_operands().map(|operand| match pass.subject {
                        Subject::Assertion(_) => due_rounds[operand.0 as usize],
                        _ => self.graph.get_value(operand).ready_round,
                    });
                    let round = rounds.max().unwrap_or(0);
                    groups[round].check_only.push(index);
                }
            }
        }
        all_groups
    }

    /// Emits a pass after its operands.
    fn evaluate_pass(&mut self, pass: usize, opened_count: usize, is_sent: bool) {
        self.store_values(self.passes[pass].iter_operands(), opened_count);
        (self.instructions).push(Instruction::Evaluate { pass, is_sent });
        self.release_values(self.passes[pass].iter_operands());
    }

    /// Stores what `roots` depend on, as far as the results of `opened_count` rounds allow.
    fn store_values(
        &mut self,
        roots: impl DoubleEndedIterator<Item = NodeId>,
        opened_count: usize,
    ) {
        let mut stack: Vec<_> = roots.rev().map(|id| (id, false)).collect();
        while let Some((id, are_operands_done)) = stack.pop() {
            let (index, value) = (id.0 as usize, self.graph.get_value(id));
            if are_operands_done {
                if self.usages[index].is_stored && value.ready_round <= opened_count {
                    self.instructions.push(Instruction::Store(id));
                    self.release_values(value.kind.iter_operands());
                }
            } else if self.visit_marks[index] <= opened_count.min(value.ready_round) {
                self.visit_marks[index] = opened_count + 1;
                stack.push((id, true));
                let operands = value.kind.iter_operands().rev();
                stack.extend(operands.map(|operand| (operand, false)));
            }
        }
    }

    /// Removes one reader from each of `values`. A fused value holds its operands until its end.
    fn release_values(&mut self, values: impl Iterator<Item = NodeId>) {
        let mut values = Vec::from_iter(values);
        while let Some(id) = values.pop() {
            let usage = &mut self.usages[id.0 as usize];
            usage.reader_count -= 1;
            match (usage.reader_count, usage.is_stored) {
                (0, true) => self.instructions.push(Instruction::Free(id)),
                (0, false) => values.extend(self.graph.get_value(id).kind.iter_operands()),
                _ => {}
            }
        }
    }
}
