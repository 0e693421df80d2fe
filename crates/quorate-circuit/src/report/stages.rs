//! The sequence of stages up to the end of the shuffle. `adaptive` has the later ones.

use bytes::Bytes;
use quorate_math::Field;

use super::contributors::{Contributor, list_contributors};
use super::keys::{KeyTable, pack_keys};
use super::layout::Layout;
use super::parameters::ReportParameters;
use super::release::ReleaseFormat;
use super::shuffle::Shuffle;
use super::totals::Totals;
use super::variables::{KEY_BITS, KEY_BYTES, RING_TOTALS};
use crate::stage::{NodeId, PRIME_BIT_COUNT, Step};
use crate::{Builder, Phase, ProgramContext, ProgramError};

/// Shuffle layers between two checkpoints. An odd count fills the rounds of a stage.
const MAX_SHUFFLE_LAYER_COUNT: usize = 27;

/// The first stage of the binary field, which computes the bits of the totals.
const KEY_STAGE_INDEX: usize = 1;

/// Builds the step after the stages whose outputs are `revealed`.
pub(crate) fn build_step(
    parameters: &ReportParameters,
    context: &ProgramContext,
    revealed: &[Bytes],
) -> Result<Step, ProgramError> {
    let layout = Layout::new(parameters);
    Report::new(parameters, &layout, context)?.build_step(revealed)
}

/// Returns the number of stages up to the last one that may read a dealer's part.
pub(crate) fn count_dealer_stages(
    parameters: &ReportParameters,
    context: &ProgramContext,
) -> usize {
    let layout = Layout::new(parameters);
    match Report::new(parameters, &layout, context) {
        Ok(report) => {
            OrderedReport::new(&report).map_or(0, |ordered| ordered.get_fixed_stage_count())
        }
        Err(_) => 0,
    }
}

/// A report with the banks and the dealers of one plan.
pub(super) struct Report<'a> {
    pub parameters: &'a ReportParameters,
    pub layout: &'a Layout,
    pub context: &'a ProgramContext,
    /// Empty if the report compares no totals.
    pub contributors: Vec<Contributor>,
    pub key_bit_count: usize,
}

impl<'a> Report<'a> {
    pub fn new(
        parameters: &'a ReportParameters,
        layout: &'a Layout,
        context: &'a ProgramContext,
    ) -> Result<Self, ProgramError> {
        context.validate_banks()?;
        if context.phase != Phase::Whole {
            return Err(ProgramError::InvalidContext(format!(
                "phase is {:?}, expected Whole for a report that does not filter first",
                context.phase
            )));
        }
        Ok(Self {
            parameters,
            layout,
            context,
            contributors: match parameters.has_comparisons() {
                true => list_contributors(context)?,
                false => Vec::new(),
            },
            key_bit_count: layout.locate_total_bit(PRIME_BIT_COUNT),
        })
    }

    pub fn build_step(&self, revealed: &[Bytes]) -> Result<Step, ProgramError> {
        let Some(binary_index) = revealed.len().checked_sub(KEY_STAGE_INDEX) else {
            return Ok(self.build_ring_stage());
        };
        let Some(ordered) = OrderedReport::new(self) else {
            return Ok(Step::Release(
                self.get_release_format().release_ring_totals(),
            ));
        };
        match binary_index {
            0 => Ok(ordered.build_key_stage()),
            _ if revealed.len() < ordered.get_fixed_stage_count() => {
                Ok(ordered.build_shuffle_stage(binary_index))
            }
            _ => ordered.build_adaptive_step(revealed),
        }
    }

    pub fn get_totals(&self) -> Totals<'_> {
        Totals::new(self.layout, self.context, &self.contributors)
    }

    pub fn get_release_format(&self) -> ReleaseFormat<'_> {
        ReleaseFormat::new(self.parameters, self.layout, self.context)
    }

    /// Returns one plane per byte of the keys of `row_count` rows.
    fn compute_keys(&self, builder: &mut Builder, row_count: usize) -> Vec<NodeId> {
        let totals = self.get_totals().compute_planes(builder);
        pack_keys(builder, self.layout, &totals, row_count)
    }

    /// Builds the one stage of the prime field, which adds the ring inputs.
    fn build_ring_stage(&self) -> Step {
        let mut builder = Builder::new(Field::Prime);
        if self.contributors.is_empty() {
            let totals = self.get_totals().sum_ring_inputs(&mut builder, 0);
            builder.store_variable(RING_TOTALS, totals);
        } else {
            self.get_totals().publish_masked_sum(&mut builder);
        }
        Step::Stage(builder.compile_stage())
    }
}

/// A report that shuffles and compares its rows.
pub(super) struct OrderedReport<'a> {
    pub report: &'a Report<'a>,
    pub shuffle: Shuffle<'a>,
    /// The shape of [`KEY_BITS`].
    pub table: KeyTable,
}

impl<'a> OrderedReport<'a> {
    /// Returns `None` if the report compares nothing.
    pub fn new(report: &'a Report<'a>) -> Option<Self> {
        let layout = report.layout.shuffle.as_ref()?;
        Some(Self {
            report,
            shuffle: Shuffle::new(layout, &report.contributors),
            table: layout.get_table(report.key_bit_count),
        })
    }

    /// Returns the number of rows, padding included.
    pub fn get_row_count(&self) -> usize {
        self.shuffle.layout.network.get_row_count()
    }

    /// Returns the number of stages up to the end of the shuffle.
    pub fn get_fixed_stage_count(&self) -> usize {
        KEY_STAGE_INDEX
            + 1
            + (self.shuffle.get_layer_count() - 1)
                .div_ceil(MAX_SHUFFLE_LAYER_COUNT)
                .max(1)
    }

    /// The sum ends in an even layer, so the first shuffle layer is the opening that stores it.
    fn build_key_stage(&self) -> Step {
        let mut builder = Builder::new(Field::Binary);
        let byte_planes = self.report.compute_keys(&mut builder, self.get_row_count());
        let keys = self.shuffle.arrange_blocks(&mut builder, &byte_planes);
        let keys = self.shuffle.apply_layers(&mut builder, keys, 0..1);
        builder.store_variable(KEY_BYTES, keys);
        Step::Stage(builder.compile_stage())
    }

    /// Continues the shuffle after `binary_index` stages of the binary field.
    fn build_shuffle_stage(&self, binary_index: usize) -> Step {
        let mut builder = Builder::new(Field::Binary);
        let keys = builder.read_elements(KEY_BYTES, self.table.get_length() / 8);
        let start = 1 + (binary_index - 1) * MAX_SHUFFLE_LAYER_COUNT;
        let end = (self.shuffle.get_layer_count()).min(1 + binary_index * MAX_SHUFFLE_LAYER_COUNT);
        let shuffled = self.shuffle.apply_layers(&mut builder, keys, start..end);
        if end == self.shuffle.get_layer_count() {
            let bits = builder.unpack_bytes(shuffled);
            builder.store_variable(KEY_BITS, bits);
        } else {
            builder.store_variable(KEY_BYTES, shuffled);
        }
        Step::Stage(builder.compile_stage())
    }
}
