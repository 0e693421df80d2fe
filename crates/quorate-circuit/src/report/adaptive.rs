//! The steps after the shuffle, which depend on revealed comparisons.

use bytes::Bytes;
use quorate_math::Field;

use super::digits::DigitTable;
use super::keys::{KeyTable, StoredKeys, compare_rows};
use super::output_stage::OutputStage;
use super::parameters::ReportParameters;
use super::query::Query;
use super::selection::Selection;
use super::stages::OrderedReport;
use super::variables::{DIGITS, KEY_BITS, SAMPLE_BITS};
use crate::gadgets::compare_greater;
use crate::stage::Step;
use crate::{Builder, ProgramError};

/// A correct run exceeds this only with negligible probability.
pub(super) const MAX_COMPARISON_STAGE_COUNT: usize = 96;

/// Returns the state before any comparison of `row_count` shuffled rows.
pub(super) fn start_selection(parameters: &ReportParameters, row_count: usize) -> Selection {
    Selection::new(
        row_count,
        parameters.get_result_row_count(),
        parameters.is_sorted_by_parties(),
    )
}

impl OrderedReport<'_> {
    pub fn start_selection(&self) -> Selection {
        start_selection(self.report.parameters, self.get_row_count())
    }

    /// Replays the revealed comparisons, and builds the step after them.
    pub fn build_adaptive_step(&self, revealed: &[Bytes]) -> Result<Step, ProgramError> {
        let mut selection = self.start_selection();
        if let Some(sample) = &self.shuffle.layout.sample {
            let stage_index = self.get_sample_stage_index();
            let error = ProgramError::InconsistentReveal { stage_index };
            selection
                .apply_sample(sample.plan, &revealed[stage_index])
                .ok_or(error)?;
        }
        let mut stage_index = self.get_fixed_stage_count();
        let end_index = stage_index + MAX_COMPARISON_STAGE_COUNT;
        let mut digits = None;
        while !selection.is_finished() {
            let Some(results) = revealed.get(stage_index) else {
                return Ok(self.build_comparison_stage(&selection.get_query(), digits));
            };
            if stage_index + 1 == revealed.len()
                && let Query::Partitions(partitions) = selection.get_query()
            {
                digits = DigitTable::new(&partitions, self.report.key_bit_count);
            }
            let is_applied = stage_index < end_index && selection.apply_results(results).is_some();
            if !is_applied {
                return Err(ProgramError::InconsistentReveal { stage_index });
            }
            stage_index += 1;
        }
        if self.report.parameters.has_output_stage() && stage_index == revealed.len() {
            return Ok(self.build_output_stage(selection.get_top_rows()));
        }
        let format = self.report.get_release_format();
        Ok(Step::Release(format.release_rows(
            self.tables,
            selection.get_top_rows(),
            self.get_output_stage().plane_count,
        )))
    }

    /// Starts a step after the shuffle, and returns the shuffled keys.
    fn start_step(&self) -> (Builder, StoredKeys) {
        let mut builder = Builder::new(Field::Binary);
        let keys = StoredKeys::read_variables(&mut builder, KEY_BITS, self.tables);
        (builder, keys)
    }

    /// `digits` is the table that the previous stage has stored.
    fn build_comparison_stage(&self, query: &Query, digits: Option<DigitTable>) -> Step {
        let (mut builder, keys) = self.start_step();
        let results = match (query, digits) {
            (Query::Partitions(partitions), Some(table)) if partitions.is_sorting() => {
                let digits = builder.read_bits(DIGITS, table.get_length());
                table.compare_all_pairs(&mut builder, digits, partitions)
            }
            (Query::Partitions(partitions), _) => {
                let planes = keys.load_planes(|table, bits| {
                    table.load_rows(&mut builder, bits, &partitions.rows)
                });
                if let Some(table) = DigitTable::new(partitions, self.report.key_bit_count) {
                    let digits = table.compute_digits(&mut builder, &planes);
                    builder.store_variable(DIGITS, digits);
                }
                compare_rows(&mut builder, &planes, partitions, None)
            }
            (&Query::Filter { draw, sample_size }, _) => {
                let tables = self.tables.map(|table| KeyTable {
                    row_count: sample_size,
                    block_size: 1,
                    ..table
                });
                let pivot = StoredKeys::read_variables(&mut builder, SAMPLE_BITS, tables)
                    .load_planes(|table, bits| {
                        table.broadcast_row(&mut builder, bits, draw, self.get_row_count())
                    });
                let rows = keys.load_planes(|table, bits| table.load_all_rows(&mut builder, bits));
                compare_greater(&mut builder, &pivot, &rows)
            }
        };
        builder.reveal_value(results);
        Step::Stage(builder.compile_stage())
    }

    fn get_output_stage(&self) -> OutputStage {
        let report = self.report;
        OutputStage::new(report.parameters, report.layout, report.context)
    }

    fn build_output_stage(&self, rows: &[u32]) -> Step {
        let (mut builder, keys) = self.start_step();
        let planes = keys.load_planes(|table, bits| table.load_rows(&mut builder, bits, rows));

        self.get_output_stage().store_planes(&mut builder, &planes);
        Step::Stage(builder.compile_stage())
    }
}
