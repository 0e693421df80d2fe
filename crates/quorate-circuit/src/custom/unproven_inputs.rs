//! Tests the ranges of the integers that releases up to 0.3.0 saved without a range proof.
//!
//! These stages precede the program's. Each reveals, for some slices of those inputs, whether an element is
//! outside its range. If one is, the result holds only the index of its bank. An error in place of that result
//! would precede the integrity check of the stage, so a faulty party could cause it for an honest bank.

use std::ops::Range;

use bytes::Bytes;
use quorate_math::Field;

use super::CustomProgram;
use crate::integer::{MAX_MAGNITUDE, test_outside_range};
use crate::stage::{InputId, Stage, Step, VariableId};
use crate::{Builder, ProgramContext};

/// The elements of one stage, unless that takes more than about [`MAX_STAGE_COUNT`] stages.
const STAGE_ELEMENT_COUNT: usize = 25_000;
const MAX_STAGE_COUNT: usize = 2048;
/// Each slice counts as this many more elements, which bounds the vectors of a stage.
const SLICE_OVERHEAD_COUNT: usize = 200;
/// It counts down from [`MAX_MAGNITUDE`], so that a truncated view names no bank.
const BANK_INDEX: VariableId = VariableId(0);

/// Some elements of one input.
struct Slice {
    bank: usize,
    part: usize,
    elements: Range<usize>,
    bounds: [i64; 2],
}

/// The slices of each stage.
pub(crate) struct RangeTests(Vec<Vec<Slice>>);

impl RangeTests {
    /// Divides the inputs of [`ProgramContext::unproven_banks`] into stages.
    pub fn new(program: &CustomProgram, context: &ProgramContext) -> Self {
        let mut inputs = Vec::new();
        for &bank in &context.unproven_banks {
            let ranges = program.get_input_ranges(bank).into_iter().enumerate();
            inputs.extend(ranges.map(|(part, range)| (bank, part, range)));
        }
        inputs.retain(|(.., range)| {
            program.get_field() == Field::Prime && range.maximum - range.minimum < 2 * MAX_MAGNITUDE
        });
        let counts = (inputs.iter()).map(|(.., range)| range.element_count + SLICE_OVERHEAD_COUNT);
        let capacity = STAGE_ELEMENT_COUNT.max(counts.sum::<usize>() / MAX_STAGE_COUNT);
        let (mut stages, mut slices, mut free_count) = (Vec::new(), Vec::new(), capacity);
        for (bank, part, range) in inputs {
            let mut start = 0;
            while start < range.element_count {
                let end = range.element_count.min(start + free_count);
                slices.push(Slice {
                    bank,
                    part,
                    elements: start..end,
                    bounds: [range.minimum, range.maximum],
                });
                free_count = free_count.saturating_sub(end - start + SLICE_OVERHEAD_COUNT);
                if free_count == 0 {
                    stages.push(std::mem::take(&mut slices));
                    free_count = capacity;
                }
                start = end;
            }
        }
        stages.extend((!slices.is_empty()).then_some(slices));
        Self(stages)
    }

    /// Returns those of the outputs `revealed` that are the program's own, once all tests have passed.
    pub fn skip_outputs<'a>(&self, revealed: &'a [Bytes]) -> Option<&'a [Bytes]> {
        (revealed.get(self.0.len()..)).filter(|_| self.find_invalid_bank(revealed).is_none())
    }

    /// Builds the step after the outputs `revealed`, for which [`Self::skip_outputs`] returns `None`.
    pub fn build_step(&self, program: &CustomProgram, revealed: &[Bytes]) -> Step {
        let mut builder = Builder::new(Field::Prime);
        match self.find_invalid_bank(revealed) {
            None => Step::Stage(build_test_stage(&self.0[revealed.len()])),
            Some((stage_index, bank)) if stage_index + 1 == revealed.len() => {
                // A checkpoint holds only secret values.
                let bit = builder.sample_bits(1);
                let complement = builder.complement_bits(bit);
                let index = builder.create_constant(MAX_MAGNITUDE as u64 - bank as u64, 1);
                let index = builder.multiply_and_add(bit, complement, index);
                builder.store_variable(BANK_INDEX, index);
                Step::Stage(builder.compile_stage())
            }
            Some(_) => {
                let index = builder.read_elements(BANK_INDEX, 1);
                let views = Vec::from_iter((0..program.get_recipients().len()).map(|view| {
                    builder.concatenate_values(&vec![index; program.get_failure_length(view)])
                }));
                Step::Release(builder.compile_release(&views))
            }
        }
    }

    /// Returns the first stage with a failed test, and the bank of that test.
    fn find_invalid_bank(&self, revealed: &[Bytes]) -> Option<(usize, usize)> {
        (self.0.iter().zip(revealed).enumerate()).find_map(|(stage_index, (slices, output))| {
            let mut flags = slices.iter().zip(Field::Prime.decode_elements(output));
            flags.find_map(|(slice, flag)| (flag != 0).then_some((stage_index, slice.bank)))
        })
    }
}

impl CustomProgram {
    /// Returns the bank that the released `integers` of `view` name in place of the outputs.
    pub(super) fn find_invalid_bank(&self, view: usize, integers: &[i64]) -> Option<&String> {
        let index = (integers.len() == self.get_failure_length(view))
            .then(|| MAX_MAGNITUDE - integers[0])?;
        (self.iter_banks()).find_map(|(bank, name)| (bank as i64 == index).then_some(name))
    }

    /// Returns the length of a view that names a bank. It differs from that of the outputs.
    fn get_failure_length(&self, view: usize) -> usize {
        let lengths = (self.iter_outputs(view))
            .map(|output| self.get_types()[output.array.0].get_element_count());
        1 + usize::from(lengths.sum::<usize>() == 1)
    }
}

fn build_test_stage(slices: &[Slice]) -> Stage {
    let mut builder = Builder::new(Field::Prime);
    for Slice {
        bank,
        part,
        elements,
        bounds,
    } in slices
    {
        let value = builder.read_input(
            InputId::from_bank(*bank, *part),
            elements.start,
            elements.len(),
        );
        let is_outside = test_outside_range(&mut builder, value, *bounds);
        builder.reveal_value(is_outside);
    }
    builder.compile_stage()
}
