//! Runs the top-k of a program on bits, by [`FilterFirst`], between two sequences of integer stages.
//!
//! The *prefix* computes the operand. The *suffix* is the whole program with the sorted top elements as a
//! parameter, so it computes again whatever else it needs of the prefix.
//!
//! A new epoch keeps the conversion mask, so it must compute the same operand. Every operation is exact within the
//! ranges of its operands, and the range of each input is proven or tested before the prefix.

use bytes::Bytes;
use quorate_math::Field;

use super::lowering::{Selection, plan_operand, plan_with_top_elements};
use super::program::Interface;
use super::{Array, Operation};
use crate::gadgets::count_bits;
use crate::integer::MAX_RANKED_COUNT;
use crate::planner::{Planner, StagePlan};
use crate::report::filter_first::{Dimensions, FilterFirst, Progress, Shape};
use crate::stage::{Stage, Step};
use crate::{Builder, CostEstimate, ProgramContext, ProgramError};

/// The size of the selection's vectors per element.
const ELEMENT_VECTOR_BYTES: u64 = 1500;

/// One stage converts all elements, so this bounds its memory. Of a longer vector, the filter ranks the maxima of groups.
const MAX_LENGTH: usize = 500_000;

/// No snapshot is stored before the suffix, and the selection needs room below the limit of stages.
const MAX_PREFIX_STAGE_COUNT: usize = 256;
const MAX_SUFFIX_STAGE_COUNT: usize = 512;

/// Up to this length, the integer stages take fewer rounds if they sort all elements, or if those have
/// at most [`MAX_NARROW_BIT_COUNT`] bits.
const MAX_SHORT_LENGTH: usize = 128;
const MAX_NARROW_BIT_COUNT: usize = 10;

/// The stages of a program that filters first.
pub(crate) struct FilteredPlan {
    prefix: StagePlan,
    pub dimensions: Dimensions,
    pub(super) suffix: StagePlan,
}

impl FilteredPlan {
    /// Returns `None` unless all top-k operations that an output depends on have one suitable operand.
    pub(super) fn new(interface: &Interface, create_planner: impl Fn() -> Planner) -> Option<Self> {
        let definition = &interface.definition;
        let outputs = definition.outputs.iter().map(|output| output.array);
        let selections = Vec::from_iter(
            list_dependencies(&definition.operations, outputs).filter_map(Operation::get_top_k),
        );
        let &(operand, count) = selections.iter().max()?;
        let operand_type = &interface.types[operand.0];
        let length = operand_type.get_element_count();
        let bit_count = count_bits(operand_type.maximum.abs_diff(operand_type.minimum).into());
        let is_small =
            length <= MAX_SHORT_LENGTH && (count == length || bit_count <= MAX_NARROW_BIT_COUNT);
        let is_applicable = !is_small
            && count <= MAX_RANKED_COUNT
            && selections.iter().all(|&(other, _)| other == operand);
        if !is_applicable {
            return None;
        }
        let selection = Selection {
            operand,
            count,
            group_size: length.div_ceil(MAX_LENGTH),
        };
        let prefix = plan_operand(interface, create_planner(), selection).ok()?;
        let suffix = plan_with_top_elements(interface, create_planner(), selection).ok()?;
        let dimensions = Dimensions {
            cleared_bits: Default::default(),
            shape: Shape::new(length.div_ceil(selection.group_size), count, true)?,
            total_bit_count: bit_count.max(1),
            first_stage_index: prefix.get_stage_count(),
            has_integer_result: true,
            has_stored_keys: false,
            has_wide_keys: false,
        };
        (prefix.get_stage_count() <= MAX_PREFIX_STAGE_COUNT
            && suffix.get_stage_count() <= MAX_SUFFIX_STAGE_COUNT)
            .then_some(Self {
                prefix,
                dimensions,
                suffix,
            })
    }

    /// Builds the step after the stages whose outputs are `revealed`.
    pub fn build_step(
        &self,
        context: &ProgramContext,
        revealed: &[Bytes],
    ) -> Result<Step, ProgramError> {
        let selection = FilterFirst::new(self.dimensions, context)?;
        if let Some(step) = selection.build_preparation_step(revealed.len()) {
            return Ok(step);
        }
        Ok(Step::Stage(match selection.find_progress(revealed)? {
            Progress::Unpublished => selection.retain_preparation(self.build_prefix_stage(
                &selection,
                context,
                revealed.len(),
            )?),
            Progress::Pending(step) => selection.build_stage(&step)?,
            Progress::Selected(rows, []) => selection.build_result_stage(&rows),
            Progress::Selected(_, [output]) => {
                self.build_first_suffix_stage(&selection, context, output, revealed.len() - 1)?
            }
            Progress::Selected(_, [_, outputs @ ..]) => {
                return Ok(self.suffix.build_step(context, outputs.len()));
            }
        }))
    }

    /// Makes a `step` before the prefix keep the variables of the preparation.
    pub fn retain_preparation(
        &self,
        context: &ProgramContext,
        step: Step,
    ) -> Result<Step, ProgramError> {
        Ok(match step {
            Step::Stage(stage) => {
                Step::Stage(FilterFirst::new(self.dimensions, context)?.retain_preparation(stage))
            }
            release => release,
        })
    }

    /// Builds the stages that usually follow that of [`Self::build_step`], each at its largest size, up to
    /// the first one of the suffix.
    pub fn predict_stages(
        &self,
        context: &ProgramContext,
        revealed: &[Bytes],
    ) -> Result<Vec<Stage>, ProgramError> {
        let selection = FilterFirst::new(self.dimensions, context)?;
        let progress = selection.find_progress(revealed)?;
        let mut stages = (revealed.len() + 1..self.prefix.get_stage_count())
            .map(|index| self.build_prefix_stage(&selection, context, index))
            .collect::<Result<Vec<_>, _>>()?;
        stages.extend(selection.predict_stages(&progress, revealed.len())?);
        let output = vec![0; self.dimensions.get_result_size_bytes()];
        let last_stages = [
            selection.build_result_stage(&selection.predict_rows()),
            self.build_first_suffix_stage(&selection, context, &output, 0)?,
        ];
        let started_count = match progress {
            Progress::Selected(_, outputs) => outputs.len() + 1,
            _ => 0,
        };
        stages.extend(last_stages.into_iter().skip(started_count));
        Ok(stages)
    }

    /// Returns the cost of a usual run, with each stage at its largest size.
    pub fn estimate_cost(&self, context: &ProgramContext) -> Result<CostEstimate, ProgramError> {
        let selection = FilterFirst::new(self.dimensions, context)?;
        if let Some(Step::Stage(stage)) = selection.build_preparation_step(0) {
            return Ok(CostEstimate::from_iter([stage]));
        }
        let last_stages =
            (1..self.suffix.get_stage_count()).map(|index| self.suffix.build_stage(context, index));
        Ok(
            std::iter::once(self.build_prefix_stage(&selection, context, 0)?)
                .chain(self.predict_stages(context, &[])?)
                .chain(last_stages)
                .collect(),
        )
    }

    /// Returns the number of stages of [`Self::estimate_cost`].
    pub fn count_stages(&self) -> usize {
        let binary_count = self.dimensions.shape.count_planned_stages() + 1;
        self.prefix.get_stage_count() + binary_count + self.suffix.get_stage_count()
    }

    /// Returns about the size of the vectors of all stages.
    pub fn get_vector_bytes(&self) -> u64 {
        let length = self.dimensions.get_mask_length();
        self.prefix.get_vector_bytes()
            + length as u64 * ELEMENT_VECTOR_BYTES
            + self.suffix.get_vector_bytes()
    }

    /// Returns whether the first stage of the suffix, which reads the dealers' bundles last, follows the
    /// stages with the outputs `revealed`.
    pub fn needs_dealers(&self, context: &ProgramContext, revealed: &[Bytes]) -> bool {
        let selection = FilterFirst::new(self.dimensions, context);
        let progress = selection.and_then(|selection| selection.find_progress(revealed));
        !matches!(progress, Ok(Progress::Selected(_, [_, _, ..])))
    }

    fn build_prefix_stage(
        &self,
        selection: &FilterFirst,
        context: &ProgramContext,
        index: usize,
    ) -> Result<Stage, ProgramError> {
        if index + 1 < self.prefix.get_stage_count() {
            return Ok(self.prefix.build_stage(context, index));
        }
        let mut builder = Builder::new(Field::Prime);
        let views = self.prefix.compute_views(&mut builder, context);
        selection.publish_totals(&mut builder, views[0])?;
        Ok(builder.compile_stage())
    }

    fn build_first_suffix_stage(
        &self,
        selection: &FilterFirst,
        context: &ProgramContext,
        output: &[u8],
        output_index: usize,
    ) -> Result<Stage, ProgramError> {
        let mut builder = Builder::new(Field::Prime);
        let results = selection.unmask_results(&mut builder, output, output_index)?;
        Ok(self.suffix.build_first_stage(builder, context, results))
    }
}

/// Yields the operations of the `arrays`, and those that they depend on.
pub(super) fn list_dependencies(
    operations: &[Operation],
    arrays: impl IntoIterator<Item = Array>,
) -> impl Iterator<Item = &Operation> {
    let mut is_read = vec![false; operations.len()];
    arrays.into_iter().for_each(|array| is_read[array.0] = true);
    for (index, operation) in operations.iter().enumerate().rev() {
        if is_read[index] {
            (operation.list_operands().iter()).for_each(|array| is_read[array.0] = true);
        }
    }
    (operations.iter().zip(is_read)).filter_map(|(operation, is_read)| is_read.then_some(operation))
}

impl Operation {
    /// Returns the operand and the count of a top-k operation.
    pub(super) fn get_top_k(&self) -> Option<(Array, usize)> {
        match *self {
            Self::TopKMask { operand, count }
            | Self::TopKValues { operand, count }
            | Self::TopKIndices { operand, count } => Some((operand, count)),
            _ => None,
        }
    }
}
