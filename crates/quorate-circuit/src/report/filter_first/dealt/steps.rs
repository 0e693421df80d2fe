//! The sequence of the stages, replayed from their outputs.

use std::sync::Arc;

use bytes::Bytes;

use super::DealtStages;
use crate::report::filter_first::counter::{MaskProducts, MaskedPrefixes};
use crate::report::filter_first::progress::{
    Interruption, SelectedRows, read_output, replay_selection,
};
use crate::report::filter_first::shape::Filter;
use crate::report::query::Partitions;
use crate::report::selection::order_draws;

/// A correct run exceeds this with probability below 2^-60.
const MAX_SAMPLE_COUNT: usize = 8;

/// A step, with the public values that it depends on. Rows are cells of the shuffle.
pub(in crate::report::filter_first) enum DealtStep {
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
pub(in crate::report::filter_first) struct Survivors {
    pub filter: Filter,
    pub products: MaskProducts,
    pub prefixes: MaskedPrefixes,
}

impl DealtStages<'_> {
    /// Consumes the `outputs` of the selection's stages.
    pub fn replay_stages(
        &self,
        outputs: &mut &[Bytes],
    ) -> Result<SelectedRows, Interruption<DealtStep>> {
        let cells = self.replay_shuffle(outputs)?;
        let rows = replay_selection(
            self.shape,
            cells,
            outputs,
            |step| self.shape.get_comparison_limit(step),
            |step, partitions, previous| DealtStep::Compare {
                step,
                partitions,
                previous,
            },
        )?;
        Ok(SelectedRows {
            table: self.get_table(),
            rows,
        })
    }

    /// Returns the stage that usually follows `step`, at its largest size.
    pub fn predict_successor(&self, step: &DealtStep) -> Option<DealtStep> {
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
            (step < self.shape.get_planned_step_count()).then(|| DealtStep::Compare {
                step,
                partitions: Partitions {
                    rows: list_rows(capacity),
                    buckets: vec![(0..2, 1); self.shape.get_comparison_limit(step)],
                },
                previous: None,
            })
        };
        match (step, self.shape.filter) {
            (DealtStep::Convert, Some(filter)) | (&DealtStep::Resample(filter), _) => {
                Some(DealtStep::OrderSample(filter))
            }
            (&DealtStep::OrderSample(filter), _) => Some(DealtStep::CountSurvivors {
                filter,
                pivot: 0,
                products: predict_survivors(filter).products,
            }),
            (DealtStep::Convert | DealtStep::CountSurvivors { .. }, filter) => {
                Some(DealtStep::Shuffle {
                    survivors: filter.map(predict_survivors),
                    draws: list_rows(capacity).into(),
                })
            }
            (DealtStep::Shuffle { .. }, _) => predict_comparisons(0),
            (DealtStep::Compare { step, .. }, _) => predict_comparisons(step + 1),
        }
    }

    /// Returns the occupied cells.
    fn replay_shuffle(&self, outputs: &mut &[Bytes]) -> Result<Vec<u32>, Interruption<DealtStep>> {
        let shuffle = self.shape.shuffle;
        let (survivors, tags) = match self.shape.filter {
            Some(filter) => {
                let (survivors, tags) = self.replay_filter(filter, outputs)?;
                (Some(survivors), tags)
            }
            None => (None, read_output(outputs, || DealtStep::Convert)?),
        };
        let row_count =
            (survivors.as_ref()).map_or(shuffle.capacity, |survivors| survivors.prefixes.total);
        let Some(output) = outputs.split_off_first() else {
            let draws =
                (shuffle.assign_draws(tags, row_count)).ok_or(Interruption::Inconsistent)?;
            let step = DealtStep::Shuffle { survivors, draws };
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
    ) -> Result<(Survivors, &'a [u8]), Interruption<DealtStep>> {
        let (counter, shuffle) = (filter.compaction.counter, self.shape.shuffle);
        for sample_index in 0..MAX_SAMPLE_COUNT {
            let output = read_output(outputs, || match sample_index {
                0 => DealtStep::Convert,
                _ => DealtStep::Resample(filter),
            })?;
            let products = (counter.parse_products(output)).ok_or(Interruption::Inconsistent)?;
            let output = read_output(outputs, || DealtStep::OrderSample(filter))?;
            let draws =
                order_draws(filter.sample.draw_count, output).ok_or(Interruption::Inconsistent)?;
            let output = read_output(outputs, || DealtStep::CountSurvivors {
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
}
