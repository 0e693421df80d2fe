//! The sequence of stages up to the end of the shuffle. `adaptive` has the later ones.

use bytes::Bytes;
use quorate_math::Field;

use super::keys::{Addend, KeyTable, add_amounts, count_key_bits, pack_keys};
use super::layout::{Layout, SampleLayout};
use super::parameters::ReportParameters;
use super::permuters::Permuters;
use super::preparation::PreparationPlan;
use super::shuffle::Shuffle;
use super::tuning::count_pairs;
use super::variables::{
    KEY_BITS, KEY_BYTES, SAMPLE_BITS, SAMPLE_CANDIDATES, SAMPLE_LOW_RESULTS, SAMPLE_MASK,
    SELECTORS, VariableArray,
};
use crate::gadgets::SumReader;
use crate::stage::{NodeId, Step};
use crate::{Builder, Phase, ProgramContext, ProgramError};

/// Shuffle layers between two checkpoints. An odd count fills the rounds of a stage.
pub(super) const MAX_SHUFFLE_LAYER_COUNT: usize = 27;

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
    pub permuters: Permuters,
    /// The t+1 fresh banks whose digits select the sample.
    pub sample_banks: &'a [usize],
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
        // The keys after a preparation have room for the late bank even if it is absent.
        let bank_count = match &context.phase {
            Phase::Whole => included_banks.len(),
            Phase::Preparation => included_banks.len() + 1,
            Phase::Remainder(early_banks) => early_banks.len() + 1,
        };
        let key_bit_count = count_key_bits(layout, bank_count);
        Ok(Self {
            parameters,
            layout,
            banks: included_banks,
            permuters: Permuters::select_banks(context)?,
            sample_banks: &context.fresh_banks[..=context.threshold],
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
            0 if self.is_prepared() => Ok(ordered.build_prepared_sum_stage()),
            0 => Ok(ordered.build_sum_stage()),
            index if index < ordered.get_fixed_stage_count() => {
                Ok(ordered.build_shuffle_stage(index))
            }
            _ => ordered.build_adaptive_step(revealed),
        }
    }

    fn is_prepared(&self) -> bool {
        *self.phase != Phase::Whole
    }

    pub fn count_total_bits(&self) -> usize {
        self.key_bit_count - self.layout.index_bit_count
    }

    /// Returns the bit planes of the totals.
    pub fn compute_totals(&self, builder: &mut Builder, reader: SumReader) -> Vec<NodeId> {
        let prepared_banks = match self.phase {
            Phase::Remainder(banks) => &banks[..],
            Phase::Whole | Phase::Preparation => &[],
        };
        let addends = Addend::list_addends(self.banks, prepared_banks);
        let length = self.parameters.counterparty_count;
        let mut totals = add_amounts(builder, self.layout, &addends, length, reader);
        totals.resize(self.count_total_bits(), builder.create_constant(0, length));
        totals
    }

    /// Returns one plane per byte of the keys of `row_count` rows.
    fn compute_keys(&self, builder: &mut Builder, row_count: usize) -> Vec<NodeId> {
        let totals = self.compute_totals(builder, SumReader::NextLayer);
        pack_keys(builder, self.layout, &totals, row_count)
    }

    /// Builds a step of a report that releases all exact keys, and so compares nothing.
    fn build_unordered_step(&self, stage_index: usize) -> Step {
        let mut builder = Builder::new(Field::Binary);
        let row_count = self.parameters.counterparty_count;
        if stage_index == 0 {
            let byte_planes = self.compute_keys(&mut builder, row_count);
            let keys = builder.concatenate_values(&byte_planes);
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
    pub preparation: PreparationPlan,
    /// The shapes of [`KEY_BITS`]. The first has no bits unless a preparation shuffles the indices.
    pub tables: [KeyTable; 2],
}

impl<'a> OrderedReport<'a> {
    /// Returns `None` if the report compares nothing.
    pub fn new(report: &'a Report<'a>) -> Option<Self> {
        let layout = report.layout.shuffle.as_ref()?;
        let permuters = &report.permuters;
        let preparation = match report.is_prepared() {
            true => {
                PreparationPlan::new(report.layout, permuters.banks.len(), report.key_bit_count)
            }
            false => PreparationPlan::default(),
        };
        let low_bit_count = 8 * preparation.index_size_bytes;
        let create_table = |key_bit_count| KeyTable {
            row_count: layout.network.get_row_count(),
            block_size: layout.network.get_block_size(0),
            key_bit_count,
        };
        Some(Self {
            report,
            shuffle: Shuffle::new(layout, permuters).with_preparation(preparation),
            preparation,
            tables: [low_bit_count, report.key_bit_count - low_bit_count].map(create_table),
        })
    }

    /// Returns the number of rows, padding included.
    pub fn get_row_count(&self) -> usize {
        self.shuffle.layout.network.get_row_count()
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
        let byte_planes = self.report.compute_keys(&mut builder, self.get_row_count());
        let keys = self.shuffle.arrange_blocks(&mut builder, &byte_planes);
        let keys = self.shuffle.apply_layers(&mut builder, keys, 0..1);
        builder.store_variable(KEY_BYTES, keys);
        if let Some(sample) = &self.shuffle.layout.sample {
            let selectors = sample.compute_selectors(&mut builder, self.report.sample_banks);
            let candidates = sample.select_candidates(&mut builder, &byte_planes, selectors[0]);
            builder.store_variable(SAMPLE_CANDIDATES, candidates);
            builder.store_variable(SELECTORS[1], selectors[1]);
        }
        Step::Stage(builder.compile_stage())
    }

    /// Continues the shuffle. Stage 1 also draws the sample and reveals its order.
    fn build_shuffle_stage(&self, stage_index: usize) -> Step {
        let mut builder = Builder::new(Field::Binary);
        let masked_keys = (stage_index == 1 && self.report.is_prepared())
            .then(|| self.read_masked_keys(&mut builder));
        let (keys, start) = match &masked_keys {
            Some(byte_planes) => (self.shuffle.arrange_blocks(&mut builder, byte_planes), 0),
            None => (
                builder.read_elements(KEY_BYTES, self.tables[1].get_length() / 8),
                1 + (stage_index - 1) * MAX_SHUFFLE_LAYER_COUNT,
            ),
        };
        let end = (self.shuffle.get_layer_count()).min(1 + stage_index * MAX_SHUFFLE_LAYER_COUNT);
        let shuffled = self.shuffle.apply_layers(&mut builder, keys, start..end);
        if end == self.shuffle.get_layer_count() {
            let bits = builder.unpack_bytes(shuffled);
            builder.store_variable(KEY_BITS[1], bits);
        } else {
            builder.store_variable(KEY_BYTES, shuffled);
        }
        let sample = self.shuffle.layout.sample.as_ref();
        match sample {
            Some(sample) if stage_index == 1 => {
                self.reveal_sample(&mut builder, sample, masked_keys.as_deref())
            }
            Some(_) => builder.retain_variable(SAMPLE_BITS[1]),
            None => {}
        }
        if self.preparation.index_size_bytes > 0 {
            builder.retain_variable(KEY_BITS[0]);
            if sample.is_some() {
                builder.retain_variable(SAMPLE_BITS[0]);
            }
        }
        Step::Stage(builder.compile_stage())
    }

    /// Returns one public plane per masked key byte that the preparation has not shuffled.
    fn read_masked_keys(&self, builder: &mut Builder) -> Vec<NodeId> {
        let length = self.report.parameters.counterparty_count;
        let totals: Vec<NodeId> = (0..self.report.count_total_bits())
            .map(|bit| builder.read_published(VariableArray::MaskedTotals.get_id(bit), length))
            .collect();
        pack_keys(builder, self.report.layout, &totals, self.get_row_count())
            .split_off(self.preparation.index_size_bytes)
    }

    /// Completes the draws, from `masked_keys` after a preparation, and reveals their order.
    fn reveal_sample(
        &self,
        builder: &mut Builder,
        sample: &SampleLayout,
        masked_keys: Option<&[NodeId]>,
    ) {
        let (draw_count, table) = (sample.plan.sample_size, self.tables[1]);
        let draws = if let Some(byte_planes) = masked_keys {
            let selectors = [0, 1].map(|index| sample.read_selector(builder, index));
            let masked_draws = sample.draw_keys(builder, byte_planes, selectors);
            let mask = builder.read_elements(SAMPLE_MASK, draw_count * table.get_key_size_bytes());
            builder.add_values(&[masked_draws, mask])
        } else {
            let length = sample.count_candidates() * table.get_key_size_bytes();
            let candidates = builder.read_elements(SAMPLE_CANDIDATES, length);
            let selector = sample.read_selector(builder, 1);
            sample.select_draws(builder, candidates, selector)
        };
        let low_results = (self.preparation.index_size_bytes > 0)
            .then(|| builder.read_bits(SAMPLE_LOW_RESULTS, count_pairs(draw_count)));
        let results = sample.compare_draws(
            builder,
            draws,
            table.key_bit_count,
            SAMPLE_BITS[1],
            low_results,
        );
        builder.reveal_value(results);
    }
}
