//! A bank's amounts: how they become an input, and how a stage reads them.

use quorate_math::split_bit_planes;
use zeroize::Zeroizing;

use super::layout::{AMOUNT_PART, Layout};
use super::parameters::{AMOUNT_LIMIT_HUNDREDTHS, ReportParameters, TopKAlgorithm};
use crate::integer::encode_integers;
use crate::stage::{InputId, NodeId};
use crate::{Builder, InputKind, InputPart, ProgramContext, ProgramError};

/// Returns the ring input of `bank`, as amounts of the program's `row_count` input rows.
pub(super) fn read_amounts(
    builder: &mut Builder,
    context: &ProgramContext,
    bank: usize,
    row_count: usize,
) -> NodeId {
    let id = InputId::from_bank(bank, AMOUNT_PART);
    let Some(map) = context.input_maps.get(&bank) else {
        return builder.read_input(id, 0, row_count);
    };
    let amounts = builder.read_input(id, 0, map.get_input_row_count());
    map.map_values(builder, amounts)
}

impl ReportParameters {
    /// Checks that the maps of `context` keep the range of an amount, and that no bit input is mapped.
    pub(super) fn validate_inputs(&self, context: &ProgramContext) -> Result<(), ProgramError> {
        for (bank, map) in &context.input_maps {
            map.validate_rows(self.get_input_row_count())?;
            if map.get_max_group_size() > 1 {
                return Err(ProgramError::InvalidContext(format!(
                    "the map of the input of bank {bank} adds up rows"
                )));
            }
        }
        let is_mapped =
            |bank: &&usize| self.mapping.is_some() || context.input_maps.contains_key(bank);
        match context.bit_input_banks.iter().find(is_mapped) {
            Some(bank) => Err(ProgramError::InvalidContext(format!(
                "the input of bank {bank} has the bit encoding, whose rows cannot be mapped"
            ))),
            None => Ok(()),
        }
    }

    /// Returns the one part of every bank's input: its amounts modulo 2^61-1.
    ///
    /// The sizes of its parts identify the encoding of a stored input. Where they would equal those of
    /// [`Self::get_bit_input_layout`], one unused element follows the amounts.
    pub fn get_input_layout(&self) -> Vec<InputPart> {
        let is_ambiguous = self.algorithm == TopKAlgorithm::Shuffle
            && !self.has_comparisons()
            && self.mapping.is_none()
            && self.get_bit_input_layout()[AMOUNT_PART].get_size_bytes()
                == size_of::<u64>() * self.counterparty_count;
        vec![InputPart {
            kind: InputKind::Integers,
            length: self.get_input_row_count() + usize::from(is_ambiguous),
            is_bank_randomness: false,
        }]
    }

    /// Returns the packed cleartext of [`Self::get_input_layout`] for one net amount per counterparty.
    pub fn encode_input(
        &self,
        amounts_hundredths: &[i64],
    ) -> Result<Vec<Zeroizing<Vec<u8>>>, ProgramError> {
        self.validate_amounts(amounts_hundredths)?;
        Ok(vec![self.encode_amounts(amounts_hundredths, 0)])
    }

    /// Returns the parts of an input of the shuffle algorithm in the bit encoding, which stored inputs
    /// can have. The parameters must have passed [`Self::validate_limits`].
    pub fn get_bit_input_layout(&self) -> Vec<InputPart> {
        Layout::new(self).get_bit_input_parts()
    }

    /// Returns the packed cleartext of [`Self::get_bit_input_layout`]. The parts that are not read are zero.
    pub fn encode_bit_input(
        &self,
        amounts_hundredths: &[i64],
    ) -> Result<Vec<Zeroizing<Vec<u8>>>, ProgramError> {
        self.validate_amounts(amounts_hundredths)?;
        let layout = Layout::new(self);
        let allocate_part = |part: InputPart| Zeroizing::new(vec![0; part.get_size_bytes()]);
        let mut parts = Vec::from_iter(layout.get_bit_input_parts().into_iter().map(allocate_part));
        let integers = self.encode_amounts(amounts_hundredths, layout.amount_offset as i64);
        split_bit_planes(
            &mut parts[AMOUNT_PART],
            layout.plane_stride_bits / 8,
            &integers,
        );
        Ok(parts)
    }

    /// Returns the least amount after flooring.
    pub(super) fn get_least_amount(&self) -> i64 {
        match self.is_floored {
            true => 0,
            false => 1 - AMOUNT_LIMIT_HUNDREDTHS,
        }
    }

    fn encode_amounts(&self, amounts: &[i64], offset: i64) -> Zeroizing<Vec<u8>> {
        let least_amount = self.get_least_amount();
        let get_amount = |index| {
            (amounts.get(index)).map_or(0, |&amount: &i64| amount.max(least_amount) + offset)
        };
        let amounts = (0..self.get_input_layout()[AMOUNT_PART].length).map(get_amount);
        Zeroizing::new(encode_integers(amounts))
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
        let is_too_large =
            |amount: &i64| amount.unsigned_abs() >= AMOUNT_LIMIT_HUNDREDTHS.unsigned_abs();
        if let Some(index) = amounts_hundredths.iter().position(is_too_large) {
            return Err(ProgramError::InvalidInput(format!(
                "the amount at index {index} is not below {AMOUNT_LIMIT_HUNDREDTHS} hundredths in \
                 absolute value"
            )));
        }
        Ok(())
    }
}
