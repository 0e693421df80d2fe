//! The steps after the shuffle, which depend on revealed comparisons.

use bytes::Bytes;
use quorate_math::Field;

use super::digits::DigitTable;
use super::keys::compare_rows;
use super::output_stage::OutputStage;
use super::query::Partitions;
use super::selection::Selection;
use super::stages::OrderedReport;
use super::variables::{DIGITS, KEY_BITS};
use crate::stage::Step;
use crate::{Builder, ProgramError};

/// A correct run exceeds this only with negligible probability.
pub(super) const MAX_COMPARISON_STAGE_COUNT: usize = 96;

impl OrderedReport<'_> {
    /// Returns the state before any comparison.
    pub fn start_selection(&self) -> Selection {
        let parameters = self.report.parameters;
        Selection::new(
            self.get_row_count(),
            parameters.get_result_row_count(),
            parameters.is_sorted_by_parties(),
        )
    }

    /// Returns the comparisons of the next stage.
    pub fn choose_partitions(&self, selection: &Selection) -> Partitions {
        selection.choose_partitions(self.report.context.is_dealt)
    }

    /// Replays the revealed comparisons, and builds the step after them.
    pub fn build_adaptive_step(&self, revealed: &[Bytes]) -> Result<Step, ProgramError> {
        let mut selection = self.start_selection();
        let mut stage_index = self.get_fixed_stage_count();
        let end_index = stage_index + MAX_COMPARISON_STAGE_COUNT;
        let mut digits = None;
        while !selection.is_finished() {
            let partitions = self.choose_partitions(&selection);
            let Some(results) = revealed.get(stage_index) else {
                return Ok(self.build_comparison_stage(&partitions, digits));
            };
            digits = DigitTable::new(&partitions, self.report.key_bit_count);
            let is_applied = stage_index < end_index
                && selection.apply_partitions(&partitions, results).is_some();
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
            self.table,
            selection.get_top_rows(),
            self.get_output_stage().plane_count,
        )))
    }

    /// `digits` is the table that the previous stage has stored.
    fn build_comparison_stage(&self, partitions: &Partitions, digits: Option<DigitTable>) -> Step {
        let mut builder = Builder::new(Field::Binary);
        builder.retain_variable(KEY_BITS);
        let results = if let Some(table) = digits.filter(|_| partitions.is_sorting()) {
            let digits = builder.read_bits(DIGITS, table.get_length());
            table.compare_all_pairs(&mut builder, digits, partitions)
        } else {
            let planes = self.table.load_stored_rows(&mut builder, &partitions.rows);
            if let Some(table) = DigitTable::new(partitions, self.report.key_bit_count) {
                let digits = table.compute_digits(&mut builder, &planes);
                builder.store_variable(DIGITS, digits);
            }
            compare_rows(&mut builder, &planes, partitions, None)
        };
        builder.reveal_value(results);
        Step::Stage(builder.compile_stage())
    }

    fn get_output_stage(&self) -> OutputStage {
        let report = self.report;
        OutputStage::new(report.parameters, report.layout, report.context)
    }

    fn build_output_stage(&self, rows: &[u32]) -> Step {
        let mut builder = Builder::new(Field::Binary);
        builder.retain_variable(KEY_BITS);
        let planes = self.table.load_stored_rows(&mut builder, rows);
        self.get_output_stage().store_planes(&mut builder, &planes);
        Step::Stage(builder.compile_stage())
    }
}
