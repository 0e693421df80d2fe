//! The top k for dealt randomness. `docs/tournament.md` describes the algorithm.
//!
//! The top k rows lie in the k groups with the greatest maxima. So the parties select among the maxima,
//! and then among the rows of the selected groups. Only these two short lists are shuffled.

mod cells;
mod conversion;
mod extraction;
mod groups;
mod progress;
mod shape;

use std::sync::Arc;

use bytes::Bytes;
use quorate_math::Field;

use self::conversion::Conversion;
pub(super) use self::conversion::get_bundle_layout;
use self::extraction::Extraction;
use self::progress::{CONVERSION_STAGE_INDEX, NextStep};
pub(super) use self::shape::{MAX_SHUFFLED_ROW_COUNT, Shape};
use super::keys::{KeyTable, compare_rows, pack_keys};
use super::layout::Layout;
use super::output_stage::OutputStage;
use super::parameters::ReportParameters;
use super::release::ReleaseFormat;
use super::totals::Totals;
use super::variables::{KEY_BITS, OUTPUT_BITS, VariableArray};
use crate::gadgets::pack_planes;
use crate::stage::{NodeId, Release, Stage, Step, VariableId};
use crate::{Builder, CostEstimate, Phase, ProgramContext, ProgramError};

/// The number of stages that read the dealers' bundles.
pub(crate) const DEALER_STAGE_COUNT: usize = CONVERSION_STAGE_INDEX + 1;

/// Returns the number of dealers of a tournament.
pub(crate) fn count_dealers(threshold: usize) -> usize {
    Extraction::new(threshold).get_dealer_count()
}

/// A report with comparisons, and the banks of one plan.
pub(crate) struct Tournament<'a> {
    parameters: &'a ReportParameters,
    context: &'a ProgramContext,
    layout: Layout,
    shape: Shape,
}

impl<'a> Tournament<'a> {
    pub fn new(
        parameters: &'a ReportParameters,
        context: &'a ProgramContext,
    ) -> Result<Self, ProgramError> {
        context.validate_banks()?;
        if context.phase != Phase::Whole || !context.bit_input_banks.is_empty() {
            return Err(ProgramError::InvalidContext(format!(
                "phase is {:?} and bit_input_banks is {:?}, expected Whole and none for a tournament",
                context.phase, context.bit_input_banks
            )));
        }
        Ok(Self {
            parameters,
            context,
            layout: Layout::new(parameters),
            shape: parameters.get_tournament_shape()?,
        })
    }

    /// Builds the step after the stages whose outputs are `revealed`.
    pub fn build_step(&self, revealed: &[Bytes]) -> Result<Step, ProgramError> {
        self.compile_step(&self.replay_outputs(revealed)?)
    }

    /// Builds the stages that usually follow that of [`Self::build_step`], each at its largest size.
    pub fn predict_stages(&self, revealed: &[Bytes]) -> Result<Vec<Stage>, ProgramError> {
        let (mut step, mut stages) = (self.replay_outputs(revealed)?, Vec::new());
        while let Some(successor) = step.predict_successor(self.parameters, &self.shape)
            && let Step::Stage(stage) = self.compile_step(&successor)?
        {
            stages.push(stage);
            step = successor;
        }
        Ok(stages)
    }

    /// Returns the cost of a usual run, with each stage at its largest size.
    pub fn estimate_cost(&self) -> Result<CostEstimate, ProgramError> {
        let mut cost = CostEstimate::default();
        if let Step::Stage(stage) = self.build_step(&[])? {
            cost.add_stage(&stage);
        }
        (self.predict_stages(&[])?.iter()).for_each(|stage| cost.add_stage(stage));
        Ok(cost)
    }

    /// Builds the release of a stored result: see [`crate::Program::build_release`].
    pub fn build_release(
        &self,
        revealed: &[Bytes],
        get_length: &dyn Fn(VariableId) -> Option<usize>,
    ) -> Result<Release, ProgramError> {
        let NextStep::Release(rows) = self.replay_outputs(revealed)? else {
            return Err(ProgramError::Unfinished);
        };
        let mut table = self.get_last_table();
        let length = get_length(KEY_BITS[1]).ok_or(ProgramError::Unfinished)?;
        table.key_bit_count = table.key_bit_count.min(length / table.row_count);
        let output_bit_count = get_length(OUTPUT_BITS).unwrap_or(0) / rows.len();
        Ok(self.release_rows(table, &rows, output_bit_count))
    }

    fn replay_outputs(&self, revealed: &[Bytes]) -> Result<NextStep, ProgramError> {
        NextStep::replay_outputs(self.parameters, &self.shape, revealed)
    }

    /// Builds the first stage. Only `compute_totals` reads the inputs: it returns the offset totals in
    /// the prime field, which may be any linear function of them.
    fn build_publication_stage(
        &self,
        compute_totals: impl FnOnce(&mut Builder) -> NodeId,
    ) -> Result<Stage, ProgramError> {
        let mut builder = Builder::new(Field::Prime);
        let totals = compute_totals(&mut builder);
        self.get_conversion()?.publish_totals(&mut builder, totals);
        Ok(builder.compile_stage())
    }

    fn compile_step(&self, step: &NextStep) -> Result<Step, ProgramError> {
        let output_stage = OutputStage::new(self.parameters, &self.layout, self.context);
        let mut builder = Builder::new(Field::Binary);
        match step {
            NextStep::Publish => {
                let totals = Totals::new(&self.layout, self.context, &[]);
                let offset = totals.get_ring_offset();
                let stage =
                    self.build_publication_stage(|builder| totals.sum_ring_inputs(builder, offset));
                return stage.map(Step::Stage);
            }
            NextStep::Convert => {
                let planes = (self.get_conversion()?)
                    .compute_planes(&mut builder, self.get_total_bit_count());
                for (variable, plane) in self.iter_total_variables().zip(planes) {
                    builder.store_variable(variable, plane);
                }
                (self.shape.passes.iter()).for_each(|pass| pass.shuffle.draw_cells(&mut builder));
            }
            NextStep::Shuffle {
                pass,
                draws,
                selected,
            } => {
                self.shuffle_keys(&mut builder, *pass, draws, selected);
                self.retain_for_next_pass(&mut builder, *pass);
            }
            NextStep::Compare {
                pass, partitions, ..
            } => {
                let planes = load_rows(&mut builder, self.get_table(*pass), &partitions.rows);
                let results = compare_rows(&mut builder, &planes, partitions, None);
                builder.reveal_value(results);
                builder.retain_variable(KEY_BITS[1]);
                self.retain_for_next_pass(&mut builder, *pass);
            }
            NextStep::Output(rows) => {
                let planes = load_rows(&mut builder, self.get_last_table(), rows);
                output_stage.store_planes(&mut builder, &planes);
                builder.retain_variable(KEY_BITS[1]);
            }
            NextStep::Release(rows) => {
                let release =
                    self.release_rows(self.get_last_table(), rows, output_stage.plane_count);
                return Ok(Step::Release(release));
            }
        }
        Ok(Step::Stage(builder.compile_stage()))
    }

    /// Computes the keys of `pass` from the totals and the `selected` groups, and shuffles them.
    fn shuffle_keys(
        &self,
        builder: &mut Builder,
        pass: usize,
        draws: &Arc<[u32]>,
        selected: &[u32],
    ) {
        let read_plane = |variable| builder.read_bits(variable, self.layout.counterparty_count);
        let totals = Vec::from_iter(self.iter_total_variables().map(read_plane));
        let byte_planes = match &self.shape.groups {
            Some(groups) if pass == 0 => {
                let planes = groups.compute_keys(builder, &totals);
                pack_planes(builder, &planes)
            }
            _ => pack_keys(builder, &self.layout, &totals, self.shape.get_row_count()),
        };
        let shuffle = self.shape.passes[pass].shuffle;
        let keys = match &self.shape.groups {
            Some(groups) if pass > 0 => {
                let key_planes = load_rows(builder, self.get_table(0), selected);
                groups.fetch_rows(builder, &byte_planes, &key_planes)
            }
            _ => {
                let axes = [
                    (shuffle.row_count, 1),
                    (byte_planes.len(), shuffle.row_count),
                ];
                let keys = builder.concatenate_values(&byte_planes);
                builder.gather_strided(keys, 0, &axes)
            }
        };
        shuffle.scatter_rows(builder, keys, draws);
    }

    fn retain_for_next_pass(&self, builder: &mut Builder, pass: usize) {
        if let Some(next) = self.shape.passes.get(pass + 1) {
            next.shuffle.retain_cells(builder);
            (self.iter_total_variables()).for_each(|variable| builder.retain_variable(variable));
        }
    }

    fn release_rows(&self, table: KeyTable, rows: &[u32], output_bit_count: usize) -> Release {
        let empty_table = KeyTable {
            key_bit_count: 0,
            ..table
        };
        ReleaseFormat::new(self.parameters, &self.layout, self.context).release_rows(
            [empty_table, table],
            rows,
            output_bit_count,
        )
    }

    fn get_conversion(&self) -> Result<Conversion<'_>, ProgramError> {
        Conversion::new(self.context, self.layout.counterparty_count)
    }

    fn get_total_bit_count(&self) -> usize {
        self.layout.count_total_bits(self.context.party_count)
    }

    fn iter_total_variables(&self) -> impl Iterator<Item = VariableId> + use<> {
        (0..self.get_total_bit_count()).map(|bit| VariableArray::TotalBits.get_id(bit))
    }

    /// Returns the shape of the shuffled keys of `pass`.
    fn get_table(&self, pass: usize) -> KeyTable {
        let position_bit_count = match &self.shape.groups {
            Some(groups) if pass == 0 => groups.get_position_bit_count(),
            _ => self.layout.index_bit_count,
        };
        (self.shape.passes[pass].shuffle).get_table(position_bit_count + self.get_total_bit_count())
    }

    fn get_last_table(&self) -> KeyTable {
        self.get_table(self.shape.passes.len() - 1)
    }
}

/// Returns the bit planes of `rows` of the latest shuffle.
fn load_rows(builder: &mut Builder, table: KeyTable, rows: &[u32]) -> Vec<NodeId> {
    let bits = builder.read_bits(KEY_BITS[1], table.get_length());
    table.load_rows(builder, bits, rows)
}
