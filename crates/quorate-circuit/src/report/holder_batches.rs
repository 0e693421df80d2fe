//! Counts the holders of more banks than a [`HolderRule`] has room for, as in a series that banks have joined.
//!
//! The inputs keep their encoding. They are added up in batches that the rule can count, and each batch is converted
//! to bits. The totals and the counts are then added separately, and give one integer per row:
//!
//! | bits | content |
//! | --- | --- |
//! | 0 to s-1 | the offset total |
//! | 58 | 1, which absorbs the borrow of a limit from a total that is out of range |
//! | 59 | whether the row is eligible |
//! | 60 | whether it is eligible, and its total exceeds the range that the rule's own banks can reach |
//!
//! The report clears bit 58 with the other bits of the count, so it reads that integer as it reads the sum of few banks.

use std::collections::BTreeSet;

use quorate_math::Field;

use super::holders::{ELIGIBLE_BIT, HolderRule};
use super::input::{list_read_banks, read_amounts};
use super::layout::{Layout, OVERFLOW_BIT};
use super::parameters::ReportParameters;
use super::totals::{read_masked_planes, subtract_summands};
use super::variables::MASKED_SUM;
use crate::dealt_mask::DealtMask;
use crate::gadgets::{SumReader, compare_greater, count_bits, sum_columns};
use crate::integer::combine_values;
use crate::stage::{NodeId, PRIME_BIT_COUNT, Stage};
use crate::{Builder, DerivedInput, ProgramContext, ProgramError};

/// The circuits that replace all inputs of a plan with one.
#[derive(Clone, Copy)]
pub(crate) struct HolderBatches<'a> {
    report: &'a ReportParameters,
    rule: HolderRule,
}

impl HolderRule {
    /// Returns the index of the batch of `bank`. Only the inputs of one batch may be added up.
    pub fn get_batch_index(self, bank: usize) -> usize {
        bank / self.get_bank_capacity()
    }

    /// Returns [`ReportParameters::holder_batch_count`] for a plan with the ascending `included_banks`.
    pub fn count_batches(self, included_banks: &[usize]) -> Option<usize> {
        let indices = (included_banks.iter()).map(|&bank| self.get_batch_index(bank));
        (included_banks.len() > self.get_bank_capacity())
            .then(|| BTreeSet::from_iter(indices).len())
    }
}

/// Returns the `bit_count` constant planes of `value`.
fn create_planes(
    builder: &mut Builder,
    value: u128,
    bit_count: usize,
    length: usize,
) -> Vec<NodeId> {
    Vec::from_iter(
        (0..bit_count).map(|bit| builder.create_constant((value >> bit & 1) as u64, length)),
    )
}

/// Returns the bits `planes > bound`.
fn compare_with_bound(builder: &mut Builder, planes: &[NodeId], bound: u128) -> NodeId {
    let bound = create_planes(builder, bound, planes.len(), builder.get_length(planes[0]));
    compare_greater(builder, planes, &bound)
}

impl<'a> HolderBatches<'a> {
    /// Returns `None` if `report` has no [`ReportParameters::holder_batch_count`].
    pub fn from_report(report: &'a ReportParameters) -> Option<Self> {
        let rule = report.holder_batch_count.and(report.holder_rule)?;
        Some(Self { report, rule })
    }

    /// Returns the number of masks: first one per row of the derived input, then one per batch and row.
    pub fn get_mask_length(self) -> usize {
        (1 + self.get_batch_count()) * self.report.get_input_row_count()
    }

    /// Builds the stage that publishes the masked sum of each batch, if the dealers' integers match their checksums.
    pub fn build_sum_stage(
        self,
        context: &ProgramContext,
        (mask, dealers): (DealtMask, &[usize]),
    ) -> Result<Stage, ProgramError> {
        self.validate_context(context)?;
        let (mut builder, row_count) = (
            Builder::new(Field::Prime),
            self.report.get_input_row_count(),
        );
        let mut sums = Vec::new();
        for banks in self.list_batches(context) {
            let read_bank = |bank| (1, read_amounts(&mut builder, context, bank, 0..row_count));
            let amounts = Vec::from_iter(banks.into_iter().map(read_bank));
            sums.push(combine_values(
                &mut builder,
                &amounts,
                self.get_total_offset() as i64,
            ));
        }
        let (sums, dealt) = (
            builder.concatenate_values(&sums),
            mask.read_integers(&mut builder, dealers),
        );
        let masks = builder.gather_strided(dealt.sum, row_count, &[(mask.length - row_count, 1)]);
        let published = builder.publish_if_zero(sums, masks, dealt.residual);
        builder.store_published(MASKED_SUM, published);
        Ok(builder.compile_stage())
    }

    /// Returns the 61 planes of each row's integer, from the planes of each dealer's masks.
    pub fn compute_planes(
        self,
        builder: &mut Builder,
        mut summands: Vec<Vec<NodeId>>,
    ) -> Vec<NodeId> {
        let (batch_count, row_count) = (self.get_batch_count(), self.report.get_input_row_count());
        for plane in summands.iter_mut().flatten() {
            *plane = builder.gather_strided(*plane, row_count, &[(batch_count * row_count, 1)]);
        }
        let masked = read_masked_planes(builder, batch_count * row_count);
        let sums = subtract_summands(builder, masked, summands);
        let mut columns = Vec::from_iter(sums.into_iter().map(|plane| {
            let get_batch =
                |batch| builder.gather_strided(plane, batch * row_count, &[(row_count, 1)]);
            Vec::from_iter((0..batch_count).map(get_batch))
        }));
        // Only amounts beyond their limit overflow a batch. That makes the row eligible, and its total too large.
        let overflow_column = columns[OVERFLOW_BIT].clone();
        let (total_bit_count, carry_bit_count) = (
            self.rule.count_total_bits(),
            count_bits(batch_count as u128),
        );

        let mut count_columns = columns.split_off(total_bit_count);
        count_columns.resize(count_columns.len() + carry_bit_count, Vec::new());
        let counts = sum_columns(builder, count_columns, row_count, SumReader::NextLayer);
        let is_eligible = compare_with_bound(builder, &counts, self.rule.min_count as u128 - 1);

        // The addend cancels all offsets but one in the low bits.
        let surplus = (batch_count as u128 - 1) * u128::from(self.get_total_offset());
        let addend = surplus.next_multiple_of(1 << total_bit_count) - surplus;
        let addend_planes = create_planes(builder, addend, total_bit_count, row_count);
        (columns.iter_mut().zip(addend_planes)).for_each(|(column, plane)| column.push(plane));
        columns.resize(total_bit_count + carry_bit_count, Vec::new());
        columns.push(overflow_column);
        columns.resize(columns.len() + carry_bit_count, Vec::new());
        let mut planes = sum_columns(builder, columns, row_count, SumReader::NextLayer);

        let zero_total = addend + surplus + u128::from(self.get_total_offset());
        let max_total = u128::from(self.rule.get_max_total());
        let bounds = [zero_total - max_total - 1, zero_total + max_total];
        let comparisons = bounds.map(|bound| compare_with_bound(builder, &planes, bound));
        let is_in_range = builder.add_values(&comparisons);
        let has_overflow = builder.multiply_and_add(is_eligible, is_in_range, is_eligible);

        planes.truncate(total_bit_count);
        planes.resize(ELIGIBLE_BIT - 1, builder.create_constant(0, row_count));
        planes.extend([
            builder.create_constant(1, row_count),
            is_eligible,
            has_overflow,
        ]);
        debug_assert_eq!(planes.len(), PRIME_BIT_COUNT);
        planes
    }

    /// Returns what the report adds to the sum of its inputs, and what the integers thus have already.
    pub fn get_ring_offset(self) -> u64 {
        self.get_total_offset() + self.rule.get_count_offset()
    }

    /// Returns `context` with `input` as the sum of all banks.
    pub fn replace_inputs(
        context: ProgramContext,
        input: DerivedInput,
    ) -> Result<ProgramContext, ProgramError> {
        context.validate_banks()?;
        Ok(ProgramContext {
            derived_inputs: [(context.included_banks[0], input)].into(),
            summed_banks: context.included_banks[1..].to_vec(),
            input_maps: Default::default(),
            ..context
        })
    }

    fn get_batch_count(self) -> usize {
        self.report.holder_batch_count.unwrap_or_default()
    }

    fn get_total_offset(self) -> u64 {
        Layout::compute_fixed_offset(self.rule.count_total_bits())
    }

    /// Returns the banks whose inputs are read, by batch.
    fn list_batches(self, context: &ProgramContext) -> Vec<Vec<usize>> {
        let get_index = |bank: &usize| self.rule.get_batch_index(*bank);
        let banks = list_read_banks(context);
        Vec::from_iter(
            (banks.chunk_by(|left, right| get_index(left) == get_index(right))).map(Vec::from),
        )
    }

    fn validate_context(self, context: &ProgramContext) -> Result<(), ProgramError> {
        context.validate_banks()?;
        self.report.validate_inputs(context)?;
        let batch_count = self.get_batch_count();
        let is_consistent = self.rule.count_batches(&context.included_banks) == Some(batch_count)
            && self.list_batches(context).len() == batch_count;
        is_consistent.then_some(()).ok_or_else(|| {
            ProgramError::InvalidContext(format!(
                "included_banks and summed_banks do not have holder_batch_count={batch_count} batches"
            ))
        })
    }
}
