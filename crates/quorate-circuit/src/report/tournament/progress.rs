//! The public state of a tournament, replayed from the outputs of its stages.

use std::sync::Arc;

use bytes::Bytes;

use super::shape::Shape;
use crate::ProgramError;
use crate::report::adaptive::MAX_COMPARISON_STAGE_COUNT;
use crate::report::parameters::ReportParameters;
use crate::report::query::Partitions;
use crate::report::selection::Selection;

/// The stage that converts the totals to bits, and reveals the tags of all shuffles.
pub(super) const CONVERSION_STAGE_INDEX: usize = 1;

/// A step, with the public values that it depends on. Rows are cells of the latest shuffle.
pub(super) enum NextStep {
    Publish,
    Convert,
    /// Shuffles the keys of `pass`, given the `selected` rows of the previous one.
    Shuffle {
        pass: usize,
        draws: Arc<[u32]>,
        selected: Vec<u32>,
    },
    /// The zero-based comparison stage `step` of `pass`.
    Compare {
        pass: usize,
        step: usize,
        partitions: Partitions,
    },
    Output(Vec<u32>),
    Release(Vec<u32>),
}

impl NextStep {
    /// Returns the step after the stages whose outputs are `revealed`.
    pub fn replay_outputs(
        parameters: &ReportParameters,
        shape: &Shape,
        revealed: &[Bytes],
    ) -> Result<Self, ProgramError> {
        let mut tags = match revealed {
            [] => return Ok(Self::Publish),
            [_] => return Ok(Self::Convert),
            _ => &revealed[CONVERSION_STAGE_INDEX][..],
        };
        let refuse = |stage_index| ProgramError::InconsistentReveal { stage_index };
        let mut outputs = revealed.iter().enumerate().skip(CONVERSION_STAGE_INDEX + 1);
        let mut selected = Vec::new();
        for (index, pass) in shape.passes.iter().enumerate() {
            let pass_tags = tags.split_off(..pass.shuffle.get_tags_size_bytes());
            let Some((stage_index, output)) = outputs.next() else {
                let draws = pass_tags.and_then(|tags| pass.shuffle.assign_draws(tags));
                return Ok(Self::Shuffle {
                    pass: index,
                    draws: draws.ok_or(refuse(CONVERSION_STAGE_INDEX))?,
                    selected,
                });
            };
            let cells = (pass.shuffle.list_occupied_cells(output)).ok_or(refuse(stage_index))?;
            let counts = parameters.get_result_row_count()..=pass.selected_count;
            let mut selection = Selection::with_rows(cells, counts, pass.is_sorted);
            for step in 0.. {
                // Each segment is dealt for one stage index, so the next pass never starts early.
                let is_planned = !pass.is_last && step < pass.get_planned_step_count();
                if selection.is_finished() && !is_planned {
                    break;
                }
                let partitions = match selection.is_finished() {
                    true => repeat_first_pair(selection.get_rows()[..2].to_vec(), 1),
                    false => selection.limit_partitions(pass.get_comparison_limit(step)),
                };
                let Some((stage_index, results)) = outputs.next() else {
                    return Ok(Self::Compare {
                        pass: index,
                        step,
                        partitions,
                    });
                };
                (selection.apply_partitions(&partitions, results))
                    .filter(|()| step < MAX_COMPARISON_STAGE_COUNT)
                    .ok_or(refuse(stage_index))?;
            }
            selected = selection.get_top_rows().to_vec();
        }
        Ok(
            match parameters.has_output_stage() && outputs.next().is_none() {
                true => Self::Output(selected),
                false => Self::Release(selected),
            },
        )
    }

    /// Returns the stage that usually follows this one, at its largest size.
    pub fn predict_successor(&self, parameters: &ReportParameters, shape: &Shape) -> Option<Self> {
        let list_rows = |count: usize| Vec::from_iter(0..count as u32);
        let predict_shuffle = |pass: usize, selected_count| Self::Shuffle {
            pass,
            draws: list_rows(shape.passes[pass].shuffle.row_count).into(),
            selected: list_rows(selected_count),
        };
        let (index, step) = match *self {
            Self::Publish => return Some(Self::Convert),
            Self::Convert => return Some(predict_shuffle(0, 0)),
            Self::Shuffle { pass, .. } => (pass, 0),
            Self::Compare { pass, step, .. } => (pass, step + 1),
            Self::Output(_) | Self::Release(_) => return None,
        };
        let pass = &shape.passes[index];
        if step < pass.get_planned_step_count() {
            return Some(Self::Compare {
                pass: index,
                step,
                partitions: repeat_first_pair(list_rows(2), pass.get_comparison_limit(step)),
            });
        }
        match pass.is_last {
            true => parameters
                .has_output_stage()
                .then(|| Self::Output(list_rows(pass.selected_count))),
            false => Some(predict_shuffle(index + 1, pass.selected_count)),
        }
    }
}

/// Returns `comparison_count` comparisons of the first two `rows`.
fn repeat_first_pair(rows: Vec<u32>, comparison_count: usize) -> Partitions {
    Partitions {
        rows,
        buckets: vec![(0..2, 1); comparison_count],
    }
}
