//! The stages of a report before and after its selection.

use bytes::Bytes;
use quorate_math::Field;

use super::chunked::{ChunkPipeline, ChunkShape};
use super::{Dimensions, FilterFirst, Progress, SelectedRows};
use crate::report::layout::Layout;
use crate::report::output_stage::OutputStage;
use crate::report::parameters::ReportParameters;
use crate::report::release::ReleaseFormat;
use crate::report::totals::Totals;
use crate::report::variables::KEY_BITS;
use crate::stage::{PRIME_BIT_COUNT, Stage, Step};
use crate::{Builder, Phase, ProgramContext, ProgramError};

/// The first stage publishes the masked totals.
const CONVERSION_STAGE_INDEX: usize = 1;

/// The most stages of chunks that are predicted at a time. Their segments are too large to be dealt further ahead.
const MAX_PREDICTED_CHUNK_STAGE_COUNT: usize = 2;

impl ReportParameters {
    pub(crate) fn get_filter_first_dimensions(&self) -> Result<Dimensions, ProgramError> {
        let layout = Layout::new(self);
        Ok(Dimensions {
            shape: self.get_filter_first_shape()?,
            total_bit_count: layout.locate_total_bit(PRIME_BIT_COUNT) - layout.index_bit_count,
            cleared_bits: layout.get_cleared_bits(),
            first_stage_index: CONVERSION_STAGE_INDEX,
            has_integer_result: false,
            has_stored_keys: false,
            has_wide_keys: self.has_wide_keys(),
        })
    }
}

/// A report with comparisons, and the banks of one plan.
pub(crate) struct FilteredReport<'a> {
    parameters: &'a ReportParameters,
    context: &'a ProgramContext,
    layout: Layout,
    /// If present, `selection` ranks the candidates that the chunks leave.
    chunks: Option<ChunkShape>,
    selection: FilterFirst<'a>,
}

impl<'a> FilteredReport<'a> {
    pub fn new(
        parameters: &'a ReportParameters,
        context: &'a ProgramContext,
    ) -> Result<Self, ProgramError> {
        let chunks = parameters.find_chunk_shape(context.is_dealt);
        let dimensions = match chunks {
            None if parameters.is_chunked() => {
                return Err(ProgramError::InvalidParameters(format!(
                    "top_count {} is too large for ChunkedFilter",
                    parameters.top_count
                )));
            }
            Some(shape) => shape.get_dimensions(context.phase),
            None => parameters.get_filter_first_dimensions()?,
        };
        let layout = Layout::new(parameters);
        Ok(Self {
            parameters,
            context,
            chunks,
            selection: FilterFirst::with_utilization(
                dimensions,
                layout.utilization.clone(),
                context,
            )?,
            layout,
        })
    }

    /// Builds the step after the stages whose outputs are `revealed`.
    pub fn build_step(&self, revealed: &[Bytes]) -> Result<Step, ProgramError> {
        if let Some(step) = self.build_preparation_step(revealed.len())? {
            return Ok(step);
        }
        Ok(match self.selection.find_progress(revealed)? {
            Progress::Unpublished => Step::Stage(self.build_input_stage(revealed.len(), revealed)?),
            Progress::Pending(step) => Step::Stage(self.selection.build_stage(&step)?),
            Progress::Selected(rows, []) if self.parameters.has_output_stage() => {
                Step::Stage(self.build_output_stage(&rows))
            }
            Progress::Selected(rows, _) => {
                let output_bit_count = self.get_output_stage().plane_count;
                let format = ReleaseFormat::new(self.parameters, &self.layout, self.context);
                Step::Release(format.release_rows(rows.table, &rows.rows, output_bit_count))
            }
        })
    }

    /// Returns the number of stages up to the first checkpoint from which another attempt may continue.
    pub fn count_dealer_stages(&self) -> usize {
        self.selection.count_dealer_stages()
    }

    /// Builds the step after `stage_count` stages of a preparation, if that is the plan's phase.
    fn build_preparation_step(&self, stage_count: usize) -> Result<Option<Step>, ProgramError> {
        let is_pending = self.context.phase == Phase::Preparation
            && stage_count < self.selection.dimensions.first_stage_index;
        Ok(match self.chunks.filter(|_| is_pending) {
            Some(_) => Some(Step::Stage(self.build_input_stage(stage_count, &[])?)),
            None => self.selection.build_preparation_step(stage_count),
        })
    }

    /// Builds the stages that usually follow that of [`Self::build_step`].
    pub fn predict_stages(&self, revealed: &[Bytes]) -> Result<Vec<Stage>, ProgramError> {
        let indices = revealed.len() + 1..self.selection.dimensions.first_stage_index;
        let predict_stage = |index| self.build_input_stage(index, revealed);
        let stages = indices
            .take(MAX_PREDICTED_CHUNK_STAGE_COUNT)
            .map(predict_stage);
        let mut stages = stages.collect::<Result<Vec<_>, _>>()?;
        if stages.len() < MAX_PREDICTED_CHUNK_STAGE_COUNT {
            stages.extend(self.predict_selection(revealed)?);
        }
        Ok(stages)
    }

    /// Like [`Self::predict_stages`], without the stages before the selection.
    fn predict_selection(&self, revealed: &[Bytes]) -> Result<Vec<Stage>, ProgramError> {
        let progress = self.selection.find_progress(revealed)?;
        let mut stages = self.selection.predict_stages(&progress, revealed.len())?;
        if self.parameters.has_output_stage() && !matches!(progress, Progress::Selected(..)) {
            stages.push(self.build_output_stage(&self.selection.predict_rows()));
        }
        Ok(stages)
    }

    /// Passes the stages of a usual run to `visit`.
    pub fn visit_typical_stages(&self, visit: &mut dyn FnMut(Stage)) -> Result<(), ProgramError> {
        if self.context.phase == Phase::Preparation {
            let mut stage_count = 0;
            while let Some(Step::Stage(stage)) = self.build_preparation_step(stage_count)? {
                visit(stage);
                stage_count += 1;
            }
            return Ok(());
        }
        for index in 0..self.selection.dimensions.first_stage_index {
            visit(self.build_input_stage(index, &[])?);
        }
        self.predict_selection(&[])?.into_iter().for_each(visit);
        Ok(())
    }

    /// Builds a stage before the selection: one of the chunks, or the only one, which publishes the totals.
    fn build_input_stage(&self, index: usize, revealed: &[Bytes]) -> Result<Stage, ProgramError> {
        if let Some(shape) = self.chunks {
            let (layout, context) = (&self.layout, self.context);
            let pipeline = ChunkPipeline {
                shape,
                layout,
                context,
            };
            let stage = match self.selection.get_prepared_stages() {
                Some(selection) => pipeline.build_prepared_stage(index, revealed, selection)?,
                None => pipeline.build_unprepared_stage(index, revealed)?,
            };
            return Ok(self.selection.retain_preparation(stage));
        }
        let mut builder = Builder::new(Field::Prime);
        let totals = Totals::new(&self.layout, self.context, &[]);
        let totals = totals.sum_ring_inputs(&mut builder, totals.get_ring_offset());
        self.selection.publish_totals(&mut builder, totals)?;
        Ok(self.selection.retain_preparation(builder.compile_stage()))
    }

    fn get_output_stage(&self) -> OutputStage {
        OutputStage::new(self.parameters, &self.layout, self.context)
    }

    fn build_output_stage(&self, rows: &SelectedRows) -> Stage {
        let mut builder = Builder::new(Field::Binary);
        let planes = rows.load_planes(&mut builder);
        self.get_output_stage().store_planes(&mut builder, &planes);
        builder.retain_variable(KEY_BITS);
        builder.compile_stage()
    }
}
