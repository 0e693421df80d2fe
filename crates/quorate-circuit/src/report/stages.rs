//! The sequence of stages up to the end of the shuffle. `adaptive` has the later ones.

use bytes::Bytes;
use quorate_math::Field;

use super::keys::{Addend, KeyTable, compare_rows, compute_keys, count_key_bits};
use super::layout::Layout;
use super::parameters::ReportParameters;
use super::permuters::Permuters;
use super::preparation::MAX_PRODUCTS_BYTES;
use super::query::Partitions;
use super::shuffle::Shuffle;
use crate::stage::{NodeId, Step, VariableId};
use crate::{Builder, Phase, ProgramContext, ProgramError};

/// Key bytes, before and during the shuffle.
const KEY_BYTES: VariableId = VariableId(0);
/// Key bits, after the shuffle.
pub(super) const KEY_BITS: VariableId = VariableId(1);
/// The one-hot indices of the sample.
const SELECTORS: [VariableId; 2] = [VariableId(2), VariableId(3)];
/// Key bits of the sample.
pub(super) const SAMPLE_BITS: VariableId = VariableId(4);
/// Bit planes of the selected rows' totals, in rounding units.
pub(super) const ROUNDED_BITS: VariableId = VariableId(5);
/// One-hot digits of the rows of the previous partition stage.
pub(super) const DIGITS: VariableId = VariableId(6);
/// Bit planes of the sum of the early amounts, which the preparation stores.
pub(super) const PARTIAL_SUM: VariableId = VariableId(7);
/// The first of the mask products that the preparation stores. The others have the following IDs.
pub(super) const FIRST_PRODUCT: VariableId = VariableId(8);

/// Shuffle layers between two checkpoints. An odd count fills the rounds of a stage.
const MAX_SHUFFLE_LAYER_COUNT: usize = 27;

/// Builds the step after the stages whose outputs are `revealed`.
pub(crate) fn build_step(
    parameters: &ReportParameters,
    context: &ProgramContext,
    revealed: &[Bytes],
) -> Result<Step, ProgramError> {
    let layout = Layout::new(parameters);
    Report::new(parameters, &layout, context)?.build_step(revealed)
}

/// A report with the banks of one plan.
pub(super) struct Report<'a> {
    pub parameters: &'a ReportParameters,
    pub layout: &'a Layout,
    pub banks: &'a [usize],
    permuters: Permuters,
    phase: &'a Phase,
    pub key_bit_count: usize,
}

impl<'a> Report<'a> {
    pub fn new(
        parameters: &'a ReportParameters,
        layout: &'a Layout,
        context: &'a ProgramContext,
    ) -> Result<Self, ProgramError> {
        context.validate_banks()?;
        let included_banks = &context.included_banks;
        let late_count = usize::from(context.phase == Phase::Preparation);
        let key_bit_count = count_key_bits(layout, included_banks.len() + late_count);
        Ok(Self {
            parameters,
            layout,
            banks: included_banks,
            permuters: Permuters::select_banks(context)?,
            phase: &context.phase,
            key_bit_count,
        })
    }

    pub fn build_step(&self, revealed: &[Bytes]) -> Result<Step, ProgramError> {
        if *self.phase == Phase::Preparation {
            return Ok(self.build_preparation_step(revealed.len()));
        }
        let Some(ordered) = OrderedReport::new(self) else {
            return Ok(self.build_unordered_step(revealed.len()));
        };
        match revealed.len() {
            0 => Ok(ordered.build_sum_stage()),
            index if index < ordered.get_fixed_stage_count() => {
                Ok(ordered.build_shuffle_stage(index))
            }
            _ => ordered.build_adaptive_step(revealed),
        }
    }

    /// Returns whether a preparation has mask products of the size of this report's keys. They can
    /// be a byte too long if the late bank is absent.
    fn has_products(&self) -> bool {
        match self.phase {
            Phase::Whole => false,
            Phase::Preparation => true,
            Phase::Remainder(banks) => {
                count_key_bits(self.layout, banks.len() + 1).div_ceil(8)
                    == self.key_bit_count.div_ceil(8)
            }
        }
    }

    fn compute_keys(&self, builder: &mut Builder, row_count: usize) -> NodeId {
        let prepared_banks = match self.phase {
            Phase::Remainder(banks) => &banks[..],
            Phase::Whole | Phase::Preparation => &[],
        };
        compute_keys(
            builder,
            self.layout,
            &Addend::list_addends(self.banks, prepared_banks),
            self.parameters.counterparty_count,
            row_count,
        )
    }

    /// Builds a step of a report that releases all exact keys, and so compares nothing.
    fn build_unordered_step(&self, stage_index: usize) -> Step {
        let mut builder = Builder::new(Field::Binary);
        let row_count = self.parameters.counterparty_count;
        if stage_index == 0 {
            let keys = self.compute_keys(&mut builder, row_count);
            builder.store_variable(KEY_BYTES, keys);
            return Step::Stage(builder.compile_stage());
        }
        let keys = builder.read_elements(KEY_BYTES, self.key_bit_count.div_ceil(8) * row_count);
        let view = self.format_view(&mut builder, keys);
        Step::Release(builder.compile_release(&[view]))
    }

    /// Converts key bytes `[byte][row]` to the format that `output` decodes.
    pub fn format_view(&self, builder: &mut Builder, keys: NodeId) -> NodeId {
        let row_count = self.parameters.get_result_row_count();
        let key_size_bytes = builder.get_length(keys) / row_count;
        let rows = builder.gather_strided(keys, 0, &[(row_count, 1), (key_size_bytes, row_count)]);
        let header = builder.create_constant(self.banks.len() as u64, 1);
        builder.concatenate_values(&[header, rows])
    }
}

/// A report that shuffles and compares its rows.
pub(super) struct OrderedReport<'a> {
    pub report: &'a Report<'a>,
    pub shuffle: Shuffle<'a>,
    pub table: KeyTable,
}

impl<'a> OrderedReport<'a> {
    /// Returns `None` if the report compares nothing.
    pub fn new(report: &'a Report<'a>) -> Option<Self> {
        let layout = report.layout.shuffle.as_ref()?;
        let table = KeyTable {
            row_count: layout.network.get_row_count(),
            block_size: layout.network.get_block_size(0),
            key_bit_count: report.key_bit_count,
        };
        let key_size_bytes = table.get_key_size_bytes();
        let mut shuffle = Shuffle {
            layout,
            permuters: &report.permuters,
            key_size_bytes,
            product_count: 0,
        };
        if report.has_products() {
            let pair_count = (shuffle.get_layer_count() - 1).min(MAX_SHUFFLE_LAYER_COUNT) / 2;
            shuffle.product_count = pair_count.min(MAX_PRODUCTS_BYTES / (table.get_length() / 8));
        }
        Some(Self {
            report,
            shuffle,
            table,
        })
    }

    /// Returns the number of stages up to the end of the shuffle.
    pub fn get_fixed_stage_count(&self) -> usize {
        1 + (self.shuffle.get_layer_count() - 1)
            .div_ceil(MAX_SHUFFLE_LAYER_COUNT)
            .max(1)
    }

    /// The sum ends in an even layer, so the first shuffle layer is the opening that stores it.
    fn build_sum_stage(&self) -> Step {
        let mut builder = Builder::new(Field::Binary);
        let keys = self.report.compute_keys(&mut builder, self.table.row_count);
        let keys = self.shuffle.arrange_blocks(&mut builder, keys);
        let keys = self.shuffle.apply_layers(&mut builder, keys, 0..1);
        builder.store_variable(KEY_BYTES, keys);
        self.shuffle.retain_products(&mut builder);
        if let Some(sample) = &self.shuffle.layout.sample {
            let selectors = sample.compute_selectors(&mut builder, &self.report.permuters.banks);
            for (variable, selector) in SELECTORS.into_iter().zip(selectors) {
                builder.store_variable(variable, selector);
            }
        }
        Step::Stage(builder.compile_stage())
    }

    /// Continues the shuffle. Stage 1 also draws the sample and reveals its order.
    fn build_shuffle_stage(&self, stage_index: usize) -> Step {
        let mut builder = Builder::new(Field::Binary);
        let keys = builder.read_elements(KEY_BYTES, self.table.get_length() / 8);
        let start = 1 + (stage_index - 1) * MAX_SHUFFLE_LAYER_COUNT;
        let end = self
            .shuffle
            .get_layer_count()
            .min(start + MAX_SHUFFLE_LAYER_COUNT);
        let shuffled = self.shuffle.apply_layers(&mut builder, keys, start..end);
        if end == self.shuffle.get_layer_count() {
            let bits = builder.unpack_bytes(shuffled);
            builder.store_variable(KEY_BITS, bits);
        } else {
            builder.store_variable(KEY_BYTES, shuffled);
        }
        match &self.shuffle.layout.sample {
            Some(sample) if stage_index == 1 => {
                let draw_count = sample.plan.sample_size;
                let radices = sample.get_selector_radices();
                let selectors = [0, 1]
                    .map(|index| builder.read_bits(SELECTORS[index], draw_count * radices[index]));
                let bits = sample.draw_keys(&mut builder, keys, &self.table, selectors);
                builder.store_variable(SAMPLE_BITS, bits);
                let table = sample.get_table(self.table.key_bit_count);
                let planes = table.load_all_rows(&mut builder, bits);
                let results = compare_rows(
                    &mut builder,
                    &planes,
                    &Partitions::list_all_pairs(draw_count),
                );
                builder.reveal_value(results);
            }
            Some(_) => builder.retain_variable(SAMPLE_BITS),
            None => {}
        }
        Step::Stage(builder.compile_stage())
    }
}
