//! Runs a program over a list on the inputs of a report, which have no range proofs.
//!
//! The stages test the declared range first, and the outcome stays secret, since an honest bank may exceed it. After a
//! failure they compute on zeros, so no later opening depends on an element outside the range. Each view ends in the outcome.

use super::program::Interface;
use super::{Array, Notation, Operation, Reduction};
use crate::ProgramError;
use crate::integer::MAX_MAGNITUDE;
use crate::planner::{Planner, Vector};

/// What a program reads of the inputs of a report.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReportInputs {
    /// Only their sum over the banks, which is all that is tested. It honours [`crate::ProgramContext::summed_banks`].
    Totals,
    /// Each bank's amounts.
    Amounts,
}

impl ReportInputs {
    /// Returns what the program of `interface` reads, or why its input is not that of a report.
    pub(super) fn from_interface(interface: &Interface) -> Result<Self, ProgramError> {
        let operations = &interface.definition.operations;
        let mut inputs =
            (0..operations.len()).filter(|&index| matches!(operations[index], Operation::Input(_)));
        let is_amount = |&index: &usize| {
            (interface.list.as_ref()).is_some_and(|list| list.is_input(index))
                && matches!(&operations[index], Operation::Input(input)
                    if input.bank.is_none() && input.shape.len() == 1 && input.notation == Notation::Decimal(2))
        };
        let (Some(input), None) = (inputs.next().filter(is_amount).map(Array), inputs.next())
        else {
            return Err(ProgramError::InvalidParameters(
                "a follow-up of a report has exactly one input: by ID, of every bank, without a shape, and with 2 decimal places".to_owned(),
            ));
        };
        let mut readers = (operations.iter())
            .filter(|operation| operation.list_operands().contains(&input))
            .peekable();
        let is_summed = readers.peek().is_some()
            && readers.all(|reader| {
                matches!(reader, Operation::Reduce { reduction: Reduction::Sum, axes, .. } if axes.contains(&0))
            })
            && (interface.definition.outputs.iter()).all(|output| output.array != input);
        Ok(if is_summed {
            Self::Totals
        } else {
            Self::Amounts
        })
    }

    /// Returns what replaces the `amounts` of `bank_count` banks, and whether they are within `range`, which includes 0.
    pub(super) fn test_amounts(
        self,
        planner: &mut Planner,
        (amounts, bank_count): (Vector, usize),
        range: [i64; 2],
    ) -> [Vector; 2] {
        let (tested, [minimum, maximum]) = match self {
            Self::Totals => (
                planner.sum_axis(amounts, bank_count, amounts.length / bank_count),
                range.map(|bound| bound * bank_count as i64),
            ),
            Self::Amounts => (amounts, range),
        };
        // The test must exclude some field element.
        let is_inside = planner.test_all_inside(tested, [minimum.max(1 - MAX_MAGNITUDE), maximum]);
        let factors = planner.gather_strided(is_inside, 0, &[(tested.length, 0)]);
        let reshared = planner.reshare_vector(tested);
        let valid = planner.multiply_vectors(reshared, factors);
        match valid.length < amounts.length {
            true => [planner.pad_vector(valid, amounts.length), is_inside],
            false => [valid, is_inside],
        }
    }
}
