//! The three stages before a report that cannot read the inputs of its plan as they are.
//!
//! They compute one integer per row in binary, and reveal it plus one uniform mask of each of t+1 dealers, modulo the
//! prime. The ordinary report follows, and reads that sum minus the masks as the input of one bank. The sum depends
//! only on the plan and on the bundles, which one plan uses.

use bytes::Bytes;
use quorate_math::Field;

use crate::dealt_mask::DealtMask;
use crate::gadgets::{add_modulo_prime, decode_revealed_planes};
use crate::integer::encode_integers;
use crate::migration::BitEncoding;
use crate::report::{HolderBatches, ReportParameters};
use crate::stage::{PRIME_BIT_COUNT, Stage, Step, VariableId};
use crate::{Builder, CostEstimate, DerivedInput, InputPart, ProgramContext, ProgramError};

/// What the integers are computed from.
#[derive(Clone, Copy)]
enum Conversion<'a> {
    /// The inputs of [`ReportParameters::converted_banks`].
    BitInputs(BitEncoding),
    /// All inputs, in [`ReportParameters::holder_batch_count`] batches.
    HolderBatches(HolderBatches<'a>),
}

/// A report in a plan whose inputs need a conversion.
pub(crate) struct ConvertedReport<'a> {
    report: &'a ReportParameters,
    conversion: Conversion<'a>,
}

impl<'a> ConvertedReport<'a> {
    /// Returns `None` if `report` needs no [`Conversion`].
    pub(crate) fn from_report(report: &'a ReportParameters) -> Option<Self> {
        let conversion = match BitEncoding::from_report(report) {
            Some(encoding) if !report.converted_banks.is_empty() => Conversion::BitInputs(encoding),
            _ => Conversion::HolderBatches(HolderBatches::from_report(report)?),
        };
        Some(Self { report, conversion })
    }

    /// Returns the parts of the input of `bank` that are read.
    pub(crate) fn get_input_layout(&self, bank: usize) -> Vec<InputPart> {
        match self.conversion {
            Conversion::BitInputs(encoding) if self.report.converted_banks.contains(&bank) => {
                vec![encoding.get_part()]
            }
            _ => self.report.get_input_layout(),
        }
    }

    pub(crate) fn count_dealers(&self, threshold: usize, is_dealt: bool) -> usize {
        (self.report.count_dealers(threshold, is_dealt)).max(threshold + 1)
    }

    /// Returns the mask of the conversion, which follows the report's own parts in each bundle.
    pub(crate) fn get_mask(&self, threshold: usize, is_dealt: bool) -> DealtMask {
        DealtMask {
            length: match self.conversion {
                Conversion::BitInputs(_) => self.report.get_input_row_count(),
                Conversion::HolderBatches(batches) => batches.get_mask_length(),
            },
            first_part: (self.report.find_bundle_layout(threshold, is_dealt))
                .map_or(0, |layout| layout.list_parts().len()),
        }
    }

    /// See [`crate::Program::build_step`]. Both forms of the masks are certified before the sum is revealed.
    pub(crate) fn build_step(
        &self,
        context: &ProgramContext,
        revealed: &[Bytes],
    ) -> Result<Step, ProgramError> {
        let (mask, dealers) = (
            self.get_mask(context.threshold, context.is_dealt),
            self.get_dealers(context)?,
        );
        let row_count = self.report.get_input_row_count();
        let stage = match revealed {
            [] => self.build_first_stage(context, mask, dealers)?,
            [_] => self.build_sum_stage(mask, dealers),
            [_, _] => build_reveal_stage(row_count),
            [_, _, planes, revealed @ ..] => {
                let sums = decode_revealed_planes(planes, row_count)
                    .ok_or(ProgramError::InconsistentReveal { stage_index: 2 })?;
                let context = self.build_report_context(context, &sums)?;
                return crate::report::build_step(self.report, &context, revealed);
            }
        };
        Ok(Step::Stage(stage))
    }

    pub(crate) fn estimate_cost(
        &self,
        context: &ProgramContext,
    ) -> Result<CostEstimate, ProgramError> {
        let (mask, dealers) = (
            self.get_mask(context.threshold, context.is_dealt),
            self.get_dealers(context)?,
        );
        let row_count = self.report.get_input_row_count();
        let report_context = self.build_report_context(context, &vec![0; row_count])?;
        let mut cost = crate::report::estimate_cost(self.report, &report_context)?;
        cost.add_stage(&self.build_first_stage(context, mask, dealers)?);
        cost.add_stage(&self.build_sum_stage(mask, dealers));
        cost.add_stage(&build_reveal_stage(row_count));
        Ok(cost)
    }

    /// Returns the t+1 dealers whose masks hide the sum.
    fn get_dealers<'b>(&self, context: &'b ProgramContext) -> Result<&'b [usize], ProgramError> {
        context.validate_dealers(self.count_dealers(context.threshold, context.is_dealt))?;
        Ok(&context.dealers[..=context.threshold])
    }

    /// Builds the stage that checks the dealers' integers.
    fn build_first_stage(
        &self,
        context: &ProgramContext,
        mask: DealtMask,
        dealers: &[usize],
    ) -> Result<Stage, ProgramError> {
        match self.conversion {
            Conversion::BitInputs(_) => Ok(build_checksum_stage(mask, dealers)),
            Conversion::HolderBatches(batches) => batches.build_sum_stage(context, (mask, dealers)),
        }
    }

    fn build_sum_stage(&self, mask: DealtMask, dealers: &[usize]) -> Stage {
        let mut builder = Builder::new(Field::Binary);
        let mut columns = vec![Vec::new(); PRIME_BIT_COUNT];
        let summands = Vec::from_iter(
            dealers
                .iter()
                .map(|&dealer| mask.read_planes(&mut builder, dealer)),
        );
        for planes in &summands {
            (columns.iter_mut().zip(planes)).for_each(|(column, &plane)| column.push(plane));
        }
        match self.conversion {
            Conversion::BitInputs(encoding) => {
                encoding.append_planes(&mut builder, &self.report.converted_banks, &mut columns)
            }
            Conversion::HolderBatches(batches) => {
                let planes = batches.compute_planes(&mut builder, summands);
                let row_count = self.report.get_input_row_count();
                for (column, plane) in columns.iter_mut().zip(planes) {
                    for mask_plane in column.iter_mut() {
                        *mask_plane = builder.gather_strided(*mask_plane, 0, &[(row_count, 1)]);
                    }
                    column.push(plane);
                }
            }
        }
        for (bit, plane) in (0..).zip(add_modulo_prime(&mut builder, columns)) {
            builder.store_variable(VariableId(bit), plane);
        }
        builder.compile_stage()
    }

    /// Returns the context in which the report reads `masked_sums` in place of the converted inputs.
    fn build_report_context(
        &self,
        context: &ProgramContext,
        masked_sums: &[u64],
    ) -> Result<ProgramContext, ProgramError> {
        let (mask, dealers) = (
            self.get_mask(context.threshold, context.is_dealt),
            self.get_dealers(context)?,
        );
        let derive_input = |offset: u64| DerivedInput {
            masked: encode_integers(masked_sums.iter().map(|&sum| sum as i64 - offset as i64))
                .into(),
            masks: Vec::from_iter(dealers.iter().map(|&dealer| mask.get_integer_part(dealer))),
        };
        let dealer_count = self
            .report
            .count_dealers(context.threshold, context.is_dealt);
        let mut context = ProgramContext {
            dealers: context.dealers[..dealer_count].to_vec(),
            ..context.clone()
        };
        match self.conversion {
            // The first bank gets the amounts of all converted ones, and the others get zeros.
            Conversion::BitInputs(encoding) => {
                let banks = &self.report.converted_banks;
                let sums = derive_input(banks.len() as u64 * encoding.get_offset());
                let zeros = DerivedInput {
                    masked: vec![0; sums.masked.len()].into(),
                    masks: Vec::new(),
                };
                let inputs = std::iter::once(sums).chain(std::iter::repeat(zeros));
                context.derived_inputs = banks.iter().copied().zip(inputs).collect();
                Ok(context)
            }
            Conversion::HolderBatches(batches) => {
                HolderBatches::replace_inputs(context, derive_input(batches.get_ring_offset()))
            }
        }
    }
}

fn build_checksum_stage(mask: DealtMask, dealers: &[usize]) -> Stage {
    let mut builder = Builder::new(Field::Prime);
    let residual = mask.read_integers(&mut builder, dealers).residual;
    builder.assert_zero(residual);
    // A stage needs an opening.
    builder.store_variable(VariableId(0), residual);
    builder.compile_stage()
}

fn build_reveal_stage(row_count: usize) -> Stage {
    let mut builder = Builder::new(Field::Binary);
    for bit in 0..PRIME_BIT_COUNT as u32 {
        let plane = builder.read_bits(VariableId(bit), row_count);
        builder.reveal_value(plane);
    }
    builder.compile_stage()
}
