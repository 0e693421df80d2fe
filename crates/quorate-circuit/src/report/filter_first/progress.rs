//! The public state of a run, replayed from the outputs of its stages.

use std::sync::Arc;

use bytes::Bytes;

use super::FilterFirst;
use super::counter::{MaskProducts, MaskedPrefixes};
use super::shape::Filter;
use crate::ProgramError;
use crate::report::adaptive::MAX_COMPARISON_STAGE_COUNT;
use crate::report::query::Partitions;
use crate::report::selection::{Selection, order_draws};

/// A correct run exceeds this with probability below 2^-60.
const MAX_SAMPLE_COUNT: usize = 8;

/// Where a selection stands.
pub(crate) enum Progress<'a> {
    /// The stage that publishes the totals has not ended.
    Unpublished,
    Pending(PendingStage),
    /// The cells of the top rows, and the outputs of the stages after the selection.
    Selected(Vec<u32>, &'a [Bytes]),
}

/// The next stage of a selection.
pub(crate) struct PendingStage(pub(super) Box<NextStep>);

/// A step, with the public values that it depends on. Rows are cells of the shuffle.
pub(super) enum NextStep {
    /// Converts the totals, and draws the first sample or, without a filter, the cells.
    Convert,
    /// Draws another sample.
    Resample(Filter),
    OrderSample(Filter),
    /// Counts the rows above the draw `pivot`, and draws the cells.
    CountSurvivors {
        filter: Filter,
        pivot: usize,
        products: MaskProducts,
    },
    /// Moves the `survivors`, or else all rows, to the cells of `draws`.
    Shuffle {
        survivors: Option<Survivors>,
        draws: Arc<[u32]>,
    },
    /// The zero-based comparison stage `step`, which follows that of the `previous` partitions.
    Compare {
        step: usize,
        partitions: Partitions,
        previous: Option<Partitions>,
    },
}

/// What a filter has revealed.
pub(super) struct Survivors {
    pub filter: Filter,
    pub products: MaskProducts,
    pub prefixes: MaskedPrefixes,
}

/// Why a replay ends before the release.
enum Interruption {
    /// The step has no output yet.
    Pending(Box<NextStep>),
    /// The latest output cannot be that of a correct stage.
    Inconsistent,
}

/// Returns the output of `step`, which is the next of `outputs`.
fn read_output<'a>(
    outputs: &mut &'a [Bytes],
    step: impl FnOnce() -> NextStep,
) -> Result<&'a [u8], Interruption> {
    (outputs.split_off_first().map(Bytes::as_ref))
        .ok_or_else(|| Interruption::Pending(Box::new(step())))
}

impl FilterFirst<'_> {
    /// Returns the state after the stages whose outputs are `revealed`.
    pub fn find_progress<'a>(&self, revealed: &'a [Bytes]) -> Result<Progress<'a>, ProgramError> {
        let Some(mut outputs) = revealed.get(self.dimensions.first_stage_index..) else {
            return Ok(Progress::Unpublished);
        };
        let cells = self.replay_shuffle(&mut outputs);
        match cells.and_then(|cells| self.replay_selection(cells, &mut outputs)) {
            Ok(rows) => Ok(Progress::Selected(rows, outputs)),
            Err(Interruption::Pending(step)) => Ok(Progress::Pending(PendingStage(step))),
            Err(Interruption::Inconsistent) => Err(ProgramError::InconsistentReveal {
                stage_index: revealed.len() - outputs.len() - 1,
            }),
        }
    }

    /// Returns the stage that usually follows `step`, at its largest size.
    pub(super) fn predict_successor(&self, step: &NextStep) -> Option<NextStep> {
        let capacity = self.shape.shuffle.capacity;
        let list_rows = |count: usize| Vec::from_iter(0..count as u32);
        let predict_survivors = |filter: Filter| {
            let (products, prefixes) = filter.compaction.counter.predict_outputs(capacity);
            Survivors {
                filter,
                products,
                prefixes,
            }
        };
        let predict_comparisons = |step: usize| {
            (step < self.shape.get_planned_step_count()).then(|| NextStep::Compare {
                step,
                partitions: Partitions {
                    rows: list_rows(capacity),
                    buckets: vec![(0..2, 1); self.shape.get_comparison_limit(step)],
                },
                previous: None,
            })
        };
        match (step, self.shape.filter) {
            (NextStep::Convert, Some(filter)) | (&NextStep::Resample(filter), _) => {
                Some(NextStep::OrderSample(filter))
            }
            (&NextStep::OrderSample(filter), _) => Some(NextStep::CountSurvivors {
                filter,
                pivot: 0,
                products: predict_survivors(filter).products,
            }),
            (NextStep::Convert | NextStep::CountSurvivors { .. }, filter) => {
                Some(NextStep::Shuffle {
                    survivors: filter.map(predict_survivors),
                    draws: list_rows(capacity).into(),
                })
            }
            (NextStep::Shuffle { .. }, _) => predict_comparisons(0),
            (NextStep::Compare { step, .. }, _) => predict_comparisons(step + 1),
        }
    }

    /// Returns the occupied cells.
    fn replay_shuffle(&self, outputs: &mut &[Bytes]) -> Result<Vec<u32>, Interruption> {
        let shuffle = self.shape.shuffle;
        let (survivors, tags) = match self.shape.filter {
            Some(filter) => {
                let (survivors, tags) = self.replay_filter(filter, outputs)?;
                (Some(survivors), tags)
            }
            None => (None, read_output(outputs, || NextStep::Convert)?),
        };
        let row_count =
            (survivors.as_ref()).map_or(shuffle.capacity, |survivors| survivors.prefixes.total);
        let Some(output) = outputs.split_off_first() else {
            let draws =
                (shuffle.assign_draws(tags, row_count)).ok_or(Interruption::Inconsistent)?;
            let step = NextStep::Shuffle { survivors, draws };
            return Err(Interruption::Pending(Box::new(step)));
        };
        (shuffle.list_occupied_cells(output, row_count)).ok_or(Interruption::Inconsistent)
    }

    /// Returns the survivors of the first sample that leaves neither too few nor too many, and the tags
    /// of the cells that the same stage has drawn.
    fn replay_filter<'a>(
        &self,
        filter: Filter,
        outputs: &mut &'a [Bytes],
    ) -> Result<(Survivors, &'a [u8]), Interruption> {
        let (counter, shuffle) = (filter.compaction.counter, self.shape.shuffle);
        for sample_index in 0..MAX_SAMPLE_COUNT {
            let output = read_output(outputs, || match sample_index {
                0 => NextStep::Convert,
                _ => NextStep::Resample(filter),
            })?;
            let products = (counter.parse_products(output)).ok_or(Interruption::Inconsistent)?;
            let output = read_output(outputs, || NextStep::OrderSample(filter))?;
            let draws =
                order_draws(filter.sample.draw_count, output).ok_or(Interruption::Inconsistent)?;
            let output = read_output(outputs, || NextStep::CountSurvivors {
                filter,
                pivot: draws[filter.pivot_rank],
                products: products.clone(),
            })?;
            let (tags, counts) = (output.split_at_checked(shuffle.get_tags_size_bytes()))
                .ok_or(Interruption::Inconsistent)?;
            let prefixes =
                (counter.parse_prefixes(&products, counts)).ok_or(Interruption::Inconsistent)?;
            if (self.shape.top_count..=shuffle.capacity).contains(&prefixes.total) {
                let survivors = Survivors {
                    filter,
                    products,
                    prefixes,
                };
                return Ok((survivors, tags));
            }
        }
        Err(Interruption::Inconsistent)
    }

    /// Returns the top rows among the occupied `cells`.
    fn replay_selection(
        &self,
        cells: Vec<u32>,
        outputs: &mut &[Bytes],
    ) -> Result<Vec<u32>, Interruption> {
        let mut selection = Selection::with_rows(cells, self.shape.top_count, self.shape.is_sorted);
        let (mut step, mut previous) = (0, None);
        while !selection.is_finished() {
            let partitions = selection.limit_partitions(self.shape.get_comparison_limit(step));
            let results = read_output(outputs, || NextStep::Compare {
                step,
                partitions: partitions.clone(),
                previous,
            })?;
            (selection.apply_partitions(&partitions, results))
                .filter(|()| step < MAX_COMPARISON_STAGE_COUNT)
                .ok_or(Interruption::Inconsistent)?;
            (step, previous) = (step + 1, Some(partitions));
        }
        Ok(selection.get_top_rows().to_vec())
    }
}
