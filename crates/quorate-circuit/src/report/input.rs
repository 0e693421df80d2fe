//! A bank's amounts: how they become an input, and how a stage reads them.

use std::ops::Range;

use zeroize::Zeroizing;

use super::holders::HolderRule;
use super::layout::AMOUNT_PART;
use super::parameters::{AMOUNT_LIMIT_HUNDREDTHS, ReportParameters};
use crate::integer::{combine_values, encode_integers};
use crate::migration::count_padding_elements;
use crate::stage::{InputId, NodeId};
use crate::{Builder, InputKind, InputPart, Phase, ProgramContext, ProgramError};

/// Returns the banks whose [`read_amounts`] add up to the totals.
pub(super) fn list_read_banks(context: &ProgramContext) -> Vec<usize> {
    let banks = context.included_banks.iter().copied();
    Vec::from_iter(banks.filter(|bank| context.summed_banks.binary_search(bank).is_err()))
}

/// Returns the input of `bank`, as amounts of the program's input `rows`. Every circuit reads
/// amounts through this function.
pub(super) fn read_amounts(
    builder: &mut Builder,
    context: &ProgramContext,
    bank: usize,
    rows: Range<usize>,
) -> NodeId {
    if let Some(input) = context.derived_inputs.get(&bank) {
        let masked =
            (input.masked).slice(size_of::<u64>() * rows.start..size_of::<u64>() * rows.end);
        let mut summands = vec![(1, builder.create_literal(masked))];
        summands.extend(
            input
                .masks
                .iter()
                .map(|&id| (-1, builder.read_input(id, rows.start, rows.len()))),
        );
        return combine_values(builder, &summands, 0);
    }
    let id = InputId::from_bank(bank, AMOUNT_PART);
    let Some(map) = context.input_maps.get(&bank) else {
        return builder.read_input(id, rows.start, rows.len());
    };
    let amounts = builder.read_input(id, 0, map.get_input_row_count());
    let mapped = map.map_values(builder, amounts);
    builder.gather_strided(mapped, rows.start, &[(rows.len(), 1)])
}

impl ReportParameters {
    /// Checks that the maps of `context` keep the range of an amount, that no derived input is mapped, and that
    /// the holders can be counted.
    pub(super) fn validate_inputs(&self, context: &ProgramContext) -> Result<(), ProgramError> {
        if let Some(rule) = self
            .holder_rule
            .filter(|_| context.phase != Phase::Preparation && self.holder_batch_count.is_none())
        {
            rule.validate_bank_count(context.included_banks.len())?;
        }
        for (bank, map) in &context.input_maps {
            map.validate_rows(self.get_input_row_count())?;
            if map.get_max_group_size() > 1 || context.derived_inputs.contains_key(bank) {
                return Err(ProgramError::InvalidContext(format!(
                    "the map of the input of bank {bank} adds up rows, or that input is derived"
                )));
            }
        }
        Ok(())
    }

    /// Returns the one part of every bank's input: its amounts modulo 2^61-1.
    pub fn get_input_layout(&self) -> Vec<InputPart> {
        vec![InputPart {
            kind: InputKind::Integers,
            length: self.get_input_row_count() + count_padding_elements(self),
            is_bank_randomness: false,
        }]
    }

    /// Returns the packed cleartext of [`Self::get_input_layout`] for one net amount per counterparty.
    pub fn encode_input(
        &self,
        amounts_hundredths: &[i64],
    ) -> Result<Vec<Zeroizing<Vec<u8>>>, ProgramError> {
        self.validate_amounts(amounts_hundredths)?;
        let least_amount = self.get_least_amount();
        let get_amount = |index| {
            (amounts_hundredths.get(index)).map_or(0, |&amount: &i64| amount.max(least_amount))
        };
        let encode_amount =
            |amount| (self.holder_rule).map_or(amount, |rule| rule.encode_amount(amount));
        let amounts = (0..self.get_input_layout()[AMOUNT_PART].length)
            .map(get_amount)
            .map(encode_amount);
        Ok(vec![Zeroizing::new(encode_integers(amounts))])
    }

    /// Returns the least amount after flooring.
    pub(super) fn get_least_amount(&self) -> i64 {
        match self.is_floored {
            true => 0,
            false => 1 - AMOUNT_LIMIT_HUNDREDTHS,
        }
    }

    fn validate_amounts(&self, amounts_hundredths: &[i64]) -> Result<(), ProgramError> {
        self.validate_limits()?;
        if amounts_hundredths.len() != self.get_input_row_count() {
            return Err(ProgramError::InvalidInput(format!(
                "{} amounts, expected {}",
                amounts_hundredths.len(),
                self.get_input_row_count()
            )));
        }
        let limit =
            (self.holder_rule).map_or(AMOUNT_LIMIT_HUNDREDTHS, HolderRule::get_amount_limit);
        let is_too_large = |amount: &i64| amount.unsigned_abs() >= limit.unsigned_abs();
        if let Some(index) = amounts_hundredths.iter().position(is_too_large) {
            return Err(ProgramError::InvalidInput(format!(
                "the amount at index {index} is not below {limit} hundredths in absolute value"
            )));
        }
        Ok(())
    }
}
