//! The stages that convert the bit-encoded inputs of release 0.1.0.
//!
//! They reveal the sum of those inputs plus one uniform mask of each of t+1 dealers, modulo the prime. The
//! ordinary report follows, and reads that sum minus the masks as the input of one bank. So no circuit of
//! the report knows the bit encoding. The sum depends only on the plan and on the bundles, which one plan uses.

use bytes::Bytes;
use quorate_math::{Field, split_bit_planes};
use zeroize::Zeroizing;

use crate::dealt_mask::DealtMask;
use crate::gadgets::{add_modulo_prime, decode_revealed_planes};
use crate::integer::encode_integers;
use crate::report::ReportParameters;
use crate::stage::{InputId, PRIME_BIT_COUNT, Stage, Step, VariableId};
use crate::{
    Builder, CostEstimate, DerivedInput, InputKind, InputPart, ProgramContext, ProgramError,
};

/// The stored number of the only algorithm whose inputs had the bit encoding.
const SHUFFLE_NUMBER: u32 = 0;
const MAGNITUDE_BIT_COUNT: usize = 50;
const PLANE_ALIGNMENT_BITS: usize = 128;

/// The first part of a bit-encoded input: the planes of the offset amounts, the least significant first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BitEncoding {
    row_count: usize,
    is_signed: bool,
}

impl BitEncoding {
    /// Returns `None` if no input of `report` can have the bit encoding.
    pub fn from_report(report: &ReportParameters) -> Option<Self> {
        (report.get_stored_algorithm_number() == SHUFFLE_NUMBER
            && report.mapping.is_none()
            && report.holder_rule.is_none())
        .then_some(Self {
            row_count: report.counterparty_count,
            is_signed: !report.is_floored,
        })
    }

    /// Returns the shape of the part.
    pub fn get_part(self) -> InputPart {
        InputPart {
            kind: InputKind::Bits,
            length: self.count_planes() * self.get_plane_stride_bits(),
            is_bank_randomness: false,
        }
    }

    /// Returns the packed part that release 0.1.0 made of `amounts_hundredths`.
    pub fn encode_amounts(self, amounts_hundredths: &[i64]) -> Zeroizing<Vec<u8>> {
        let offset_amount = |amount: &i64| (amount + self.get_offset() as i64).max(0);
        let integers = Zeroizing::new(encode_integers(
            amounts_hundredths.iter().map(offset_amount),
        ));
        let mut part = Zeroizing::new(vec![0; self.get_part().get_size_bytes()]);
        split_bit_planes(&mut part, self.get_plane_stride_bits() / 8, &integers);
        part
    }

    fn count_planes(self) -> usize {
        MAGNITUDE_BIT_COUNT + usize::from(self.is_signed)
    }

    fn get_plane_stride_bits(self) -> usize {
        self.row_count.next_multiple_of(PLANE_ALIGNMENT_BITS)
    }

    fn get_offset(self) -> u64 {
        u64::from(self.is_signed) << MAGNITUDE_BIT_COUNT
    }
}

/// Returns the number of unused elements after the amounts in an input of `report`. Only the sizes of its parts
/// identify the encoding of a stored input, and without comparisons both encodings have one part.
pub(crate) fn count_padding_elements(report: &ReportParameters) -> usize {
    let size_bytes = BitEncoding::from_report(report).map(|bits| bits.get_part().get_size_bytes());
    usize::from(
        !report.has_comparisons()
            && size_bytes == Some(size_of::<u64>() * report.counterparty_count),
    )
}

/// A report in a plan that has bit-encoded inputs.
pub(crate) struct ConvertedReport<'a> {
    report: &'a ReportParameters,
    encoding: BitEncoding,
}

impl<'a> ConvertedReport<'a> {
    /// Returns `None` if `report` has no [`ReportParameters::converted_banks`].
    pub(crate) fn from_report(report: &'a ReportParameters) -> Option<Self> {
        let encoding = BitEncoding::from_report(report)?;
        (!report.converted_banks.is_empty()).then_some(Self { report, encoding })
    }

    /// Returns the parts of the input of `bank` that are read.
    pub(crate) fn get_input_layout(&self, bank: usize) -> Vec<InputPart> {
        match self.report.converted_banks.contains(&bank) {
            true => vec![self.encoding.get_part()],
            false => self.report.get_input_layout(),
        }
    }

    pub(crate) fn count_dealers(&self, threshold: usize, is_dealt: bool) -> usize {
        (self.report.count_dealers(threshold, is_dealt)).max(threshold + 1)
    }

    /// Returns the mask of the conversion, which follows the report's own parts in each bundle.
    pub(crate) fn get_mask(&self, threshold: usize, is_dealt: bool) -> DealtMask {
        DealtMask {
            length: self.encoding.row_count,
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
        let stage = match revealed {
            [] => build_checksum_stage(mask, dealers),
            [_] => self.build_sum_stage(mask, dealers),
            [_, _] => build_reveal_stage(mask.length),
            [_, _, planes, revealed @ ..] => {
                let sums = decode_revealed_planes(planes, mask.length)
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
        let context = self.build_report_context(context, &vec![0; mask.length])?;
        let mut cost = crate::report::estimate_cost(self.report, &context)?;
        cost.add_stage(&build_checksum_stage(mask, dealers));
        cost.add_stage(&self.build_sum_stage(mask, dealers));
        cost.add_stage(&build_reveal_stage(mask.length));
        Ok(cost)
    }

    /// Returns the t+1 dealers whose masks hide the sum.
    fn get_dealers<'b>(&self, context: &'b ProgramContext) -> Result<&'b [usize], ProgramError> {
        context.validate_dealers(self.count_dealers(context.threshold, context.is_dealt))?;
        Ok(&context.dealers[..=context.threshold])
    }

    fn build_sum_stage(&self, mask: DealtMask, dealers: &[usize]) -> Stage {
        let (mut builder, encoding) = (Builder::new(Field::Binary), self.encoding);
        let mut columns = vec![Vec::new(); PRIME_BIT_COUNT];
        for &dealer in dealers {
            let planes = mask.read_planes(&mut builder, dealer);
            (columns.iter_mut().zip(planes)).for_each(|(column, plane)| column.push(plane));
        }
        for (bit, column) in columns[..encoding.count_planes()].iter_mut().enumerate() {
            let offset = bit * encoding.get_plane_stride_bits();
            let ids = (self.report.converted_banks.iter()).map(|&bank| InputId::from_bank(bank, 0));
            column.extend(ids.map(|id| builder.read_input(id, offset, mask.length)));
        }
        for (bit, plane) in (0..).zip(add_modulo_prime(&mut builder, columns)) {
            builder.store_variable(VariableId(bit), plane);
        }
        builder.compile_stage()
    }

    /// Gives the first bank with a bit-encoded input the amounts of all of them, and the others zeros.
    fn build_report_context(
        &self,
        context: &ProgramContext,
        masked_sums: &[u64],
    ) -> Result<ProgramContext, ProgramError> {
        let (mask, dealers) = (
            self.get_mask(context.threshold, context.is_dealt),
            self.get_dealers(context)?,
        );
        let offset = (self.report.converted_banks.len() as u64 * self.encoding.get_offset()) as i64;
        let sums = DerivedInput {
            masked: encode_integers(masked_sums.iter().map(|&sum| sum as i64 - offset)).into(),
            masks: Vec::from_iter(dealers.iter().map(|&dealer| mask.get_integer_part(dealer))),
        };
        let zeros = DerivedInput {
            masked: vec![0; sums.masked.len()].into(),
            masks: Vec::new(),
        };
        let inputs = std::iter::once(sums).chain(std::iter::repeat(zeros));
        let dealer_count = self
            .report
            .count_dealers(context.threshold, context.is_dealt);
        Ok(ProgramContext {
            dealers: context.dealers[..dealer_count].to_vec(),
            derived_inputs: self
                .report
                .converted_banks
                .iter()
                .copied()
                .zip(inputs)
                .collect(),
            ..context.clone()
        })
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
