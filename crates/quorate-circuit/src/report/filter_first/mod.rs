//! The top k for dealt randomness. `docs/filter-first.md` describes the algorithm.
//!
//! The parties compare all rows with a secret pivot, and shuffle only those above it.

mod cells;
mod compaction;
mod conversion;
mod counter;
mod extension;
mod extraction;
mod pivot;
mod progress;
mod shape;

use bytes::Bytes;
use quorate_math::Field;

use self::conversion::Conversion;
pub(super) use self::conversion::get_bundle_layout;
use self::extraction::Extraction;
use self::progress::{CONVERSION_STAGE_INDEX, NextStep, Survivors};
use self::shape::Filter;
pub(super) use self::shape::{MAX_SHUFFLED_ROW_COUNT, Shape};
use super::digits::DigitTable;
use super::keys::{KeyTable, compare_rows, pack_keys};
use super::layout::Layout;
use super::output_stage::OutputStage;
use super::parameters::ReportParameters;
use super::query::Partitions;
use super::release::ReleaseFormat;
use super::totals::Totals;
use super::variables::{DIGITS, KEY_BITS, OUTPUT_BITS, VariableArray};
use crate::gadgets::SumReader;
use crate::stage::{NodeId, Release, Stage, Step, VariableId};
use crate::{Builder, CostEstimate, Phase, ProgramContext, ProgramError};

/// The number of stages that read the dealers' bundles.
pub(crate) const DEALER_STAGE_COUNT: usize = CONVERSION_STAGE_INDEX + 1;

/// Returns the number of dealers of the conversion mask.
pub(crate) fn count_dealers(threshold: usize) -> usize {
    Extraction::new(threshold).get_dealer_count()
}

/// A report with comparisons, and the banks of one plan.
pub(crate) struct FilterFirst<'a> {
    parameters: &'a ReportParameters,
    context: &'a ProgramContext,
    layout: Layout,
    shape: Shape,
}

impl<'a> FilterFirst<'a> {
    pub fn new(
        parameters: &'a ReportParameters,
        context: &'a ProgramContext,
    ) -> Result<Self, ProgramError> {
        context.validate_banks()?;
        if context.phase != Phase::Whole || !context.bit_input_banks.is_empty() {
            return Err(ProgramError::InvalidContext(format!(
                "phase is {:?} and bit_input_banks is {:?}, expected Whole and none for FilterFirst",
                context.phase, context.bit_input_banks
            )));
        }
        Ok(Self {
            parameters,
            context,
            layout: Layout::new(parameters),
            shape: parameters.get_filter_first_shape()?,
        })
    }

    /// Builds the step after the stages whose outputs are `revealed`.
    pub fn build_step(&self, revealed: &[Bytes]) -> Result<Step, ProgramError> {
        self.compile_step(&self.replay_outputs(revealed)?)
    }

    /// Builds the stages that usually follow that of [`Self::build_step`], each at its largest size.
    pub fn predict_stages(&self, revealed: &[Bytes]) -> Result<Vec<Stage>, ProgramError> {
        let (mut step, mut stages) = (self.replay_outputs(revealed)?, Vec::new());
        while let Some(successor) = self.predict_successor(&step)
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
        let mut table = self.get_table();
        let length = get_length(KEY_BITS[1]).ok_or(ProgramError::Unfinished)?;
        table.key_bit_count = table.key_bit_count.min(length / table.row_count);
        let output_bit_count = get_length(OUTPUT_BITS).unwrap_or(0) / rows.len();
        Ok(self.release_rows(table, &rows, output_bit_count))
    }

    fn compile_step(&self, step: &NextStep) -> Result<Step, ProgramError> {
        let output_stage = OutputStage::new(self.parameters, &self.layout, self.context);
        let mut builder = Builder::new(match step {
            NextStep::Publish => Field::Prime,
            _ => Field::Binary,
        });
        match step {
            NextStep::Publish => {
                let totals = Totals::new(&self.layout, self.context, &[]);
                let totals = totals.sum_ring_inputs(&mut builder, totals.get_ring_offset());
                self.get_conversion()?.publish_totals(&mut builder, totals);
            }
            NextStep::Convert => self.convert_totals(&mut builder)?,
            NextStep::Resample(filter) => {
                let totals = self.retain_totals(&mut builder);
                draw_sample(&mut builder, filter, &totals);
            }
            NextStep::OrderSample(filter) => {
                let totals = self.retain_totals(&mut builder);
                filter.sample.reveal_order(&mut builder, totals.len());
                filter.compaction.counter.retain_masks(&mut builder);
            }
            NextStep::CountSurvivors {
                filter,
                pivot,
                products,
            } => {
                self.shape.shuffle.draw_cells(&mut builder);
                let totals = self.retain_totals(&mut builder);
                let flags = (filter.sample).flag_greater_rows(&mut builder, &totals, *pivot);
                filter.compaction.count_flags(&mut builder, flags, products);
            }
            NextStep::Shuffle { survivors, draws } => {
                let keys = self.compute_keys(&mut builder, survivors.as_ref());
                self.shape.shuffle.scatter_rows(&mut builder, keys, draws);
            }
            NextStep::Compare {
                step,
                partitions,
                previous,
            } => self.reveal_comparisons(&mut builder, *step, partitions, previous.as_ref()),
            NextStep::Output(rows) => {
                let planes = self.load_rows(&mut builder, rows);
                output_stage.store_planes(&mut builder, &planes);
                builder.retain_variable(KEY_BITS[1]);
            }
            NextStep::Release(rows) => {
                let release = self.release_rows(self.get_table(), rows, output_stage.plane_count);
                return Ok(Step::Release(release));
            }
        }
        Ok(Step::Stage(builder.compile_stage()))
    }

    fn convert_totals(&self, builder: &mut Builder) -> Result<(), ProgramError> {
        let reader = match self.shape.filter {
            Some(_) => SumReader::NextLayer,
            None => SumReader::PlaneOpenings,
        };
        let totals =
            (self.get_conversion()?).compute_planes(builder, self.get_total_bit_count(), reader);
        for (variable, &plane) in self.iter_total_variables().zip(&totals) {
            builder.store_variable(variable, plane);
        }
        match &self.shape.filter {
            Some(filter) => draw_sample(builder, filter, &totals),
            None => self.shape.shuffle.draw_cells(builder),
        }
        Ok(())
    }

    /// Returns the keys `[row][byte]` of the `survivors`, or else of all rows.
    fn compute_keys(&self, builder: &mut Builder, survivors: Option<&Survivors>) -> NodeId {
        let totals = self.read_totals(builder);
        if let Some(survivors) = survivors {
            let compaction = survivors.filter.compaction;
            let planes = pack_keys(builder, &self.layout, &totals, compaction.get_row_count());
            return compaction.compact_keys(
                builder,
                &planes,
                &survivors.products,
                &survivors.prefixes,
            );
        }
        let row_count = self.layout.counterparty_count;
        let planes = pack_keys(builder, &self.layout, &totals, row_count);
        let keys = builder.concatenate_values(&planes);
        builder.gather_strided(keys, 0, &[(row_count, 1), (planes.len(), row_count)])
    }

    /// In a short list, the first stage stores one-hot digits, which save the second a round if it
    /// compares all pairs.
    fn reveal_comparisons(
        &self,
        builder: &mut Builder,
        step: usize,
        partitions: &Partitions,
        previous: Option<&Partitions>,
    ) {
        let has_digits = self.shape.is_short() && self.shape.get_planned_step_count() > 1;
        let first_partitions = match step {
            0 if has_digits => Some(partitions),
            1 if has_digits && partitions.is_sorting() => previous,
            _ => None,
        };
        let digit_table = first_partitions
            .and_then(|partitions| DigitTable::new(partitions, self.get_table().key_bit_count));
        let results = match digit_table {
            Some(table) if step > 0 => {
                let digits = builder.read_bits(DIGITS, table.get_length());
                table.compare_all_pairs(builder, digits, partitions)
            }
            _ => {
                let planes = self.load_rows(builder, &partitions.rows);
                if let Some(table) = digit_table {
                    let digits = table.compute_digits(builder, &planes);
                    builder.store_variable(DIGITS, digits);
                }
                compare_rows(builder, &planes, partitions, None)
            }
        };
        builder.reveal_value(results);
        builder.retain_variable(KEY_BITS[1]);
    }

    fn read_totals(&self, builder: &mut Builder) -> Vec<NodeId> {
        let read_plane = |variable| builder.read_bits(variable, self.layout.counterparty_count);
        self.iter_total_variables().map(read_plane).collect()
    }

    /// Returns the bit planes of the totals, and keeps them for the next stage.
    fn retain_totals(&self, builder: &mut Builder) -> Vec<NodeId> {
        (self.iter_total_variables()).for_each(|variable| builder.retain_variable(variable));
        self.read_totals(builder)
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

    /// Returns the shape of the shuffled keys.
    fn get_table(&self) -> KeyTable {
        (self.shape.shuffle).get_table(self.layout.count_key_bits(self.context.party_count))
    }

    /// Returns the bit planes of the keys in the cells `rows`.
    fn load_rows(&self, builder: &mut Builder, rows: &[u32]) -> Vec<NodeId> {
        let table = self.get_table();
        let bits = builder.read_bits(KEY_BITS[1], table.get_length());
        table.load_rows(builder, bits, rows)
    }
}

fn draw_sample(builder: &mut Builder, filter: &Filter, totals: &[NodeId]) {
    filter.sample.draw_candidates(builder, totals);
    filter.compaction.counter.draw_masks(builder);
}
