//! The public state of a run, replayed from the outputs of its stages.

use bytes::Bytes;

use super::dealt::DealtStep;
use super::prepared::PreparedStep;
use super::shape::Shape;
use crate::report::adaptive::MAX_COMPARISON_STAGE_COUNT;
use crate::report::keys::KeyTable;
use crate::report::query::Partitions;
use crate::report::selection::Selection;
use crate::stage::NodeId;
use crate::{Builder, ProgramError};

/// Where a selection stands.
pub(crate) enum Progress<'a> {
    /// The stage that publishes the totals has not ended.
    Unpublished,
    Pending(PendingStage),
    /// The top rows, and the outputs of the stages after the selection.
    Selected(SelectedRows, &'a [Bytes]),
}

/// The next stage of a selection.
pub(crate) struct PendingStage(pub(super) NextStep);

pub(super) enum NextStep {
    Dealt(Box<DealtStep>),
    Prepared(Box<PreparedStep>),
}

/// Some cells of the table of the shuffled keys.
pub(crate) struct SelectedRows {
    pub(super) table: KeyTable,
    pub(super) rows: Vec<u32>,
}

impl SelectedRows {
    /// Returns the bit planes of the keys.
    pub(super) fn load_planes(&self, builder: &mut Builder) -> Vec<NodeId> {
        self.table.load_stored_rows(builder, &self.rows)
    }
}

/// Why a replay ends before the release.
pub(super) enum Interruption<Step> {
    /// The step has no output yet.
    Pending(Box<Step>),
    /// The latest output cannot be that of a correct stage.
    Inconsistent,
    /// The only sample has left this number of survivors, which is too low or too high.
    UnusableSample(usize),
}

impl<Step> Interruption<Step> {
    /// Returns the step after `stage_count` stages, if there is one.
    pub fn into_step(self, stage_count: usize) -> Result<Box<Step>, ProgramError> {
        match self {
            Self::Pending(step) => Ok(step),
            Self::Inconsistent => Err(ProgramError::InconsistentReveal {
                stage_index: stage_count - 1,
            }),
            Self::UnusableSample(survivor_count) => {
                Err(ProgramError::UnusableSample { survivor_count })
            }
        }
    }
}

/// Returns the output of `step`, which is the next of `outputs`.
pub(super) fn read_output<'a, Step>(
    outputs: &mut &'a [Bytes],
    step: impl FnOnce() -> Step,
) -> Result<&'a [u8], Interruption<Step>> {
    (outputs.split_off_first().map(Bytes::as_ref))
        .ok_or_else(|| Interruption::Pending(Box::new(step())))
}

/// Returns the top rows among the occupied `cells`. `get_limit` returns the most comparisons of a zero-based
/// stage, and `create_step` gets that index, its partitions and those of the stage before it.
pub(super) fn replay_selection<Step>(
    shape: Shape,
    cells: Vec<u32>,
    outputs: &mut &[Bytes],
    get_limit: impl Fn(usize) -> usize,
    create_step: impl Fn(usize, Partitions, Option<Partitions>) -> Step,
) -> Result<Vec<u32>, Interruption<Step>> {
    let mut selection = Selection::with_rows(cells, shape.top_count, shape.is_sorted);
    let (mut step, mut previous) = (0, None);
    while !selection.is_finished() {
        let partitions = selection.limit_partitions(get_limit(step));
        let results = read_output(outputs, || create_step(step, partitions.clone(), previous))?;
        (selection.apply_partitions(&partitions, results))
            .filter(|()| step < MAX_COMPARISON_STAGE_COUNT)
            .ok_or(Interruption::Inconsistent)?;
        (step, previous) = (step + 1, Some(partitions));
    }
    Ok(selection.get_top_rows().to_vec())
}
