//! Evaluates the non-linear functions of public vectors.

use quorate_math::Field;

use crate::stage::PublicFunction;

impl PublicFunction {
    /// Returns whether the function is defined for every element of the prime field.
    pub(super) fn is_valid(&self) -> bool {
        match self {
            Self::InverseSquareRoot => true,
            Self::ShiftRight(shift) => *shift < u64::BITS,
            Self::Lookup { shift, table } => {
                let is_reduced = |&entry: &u64| entry < Field::Prime.get_order();
                *shift < u64::BITS && table.len().is_power_of_two() && table.iter().all(is_reduced)
            }
        }
    }

    /// Overwrites `output` with the function of each element of `input`.
    pub(super) fn write_elements(&self, input: &[u8], output: &mut [u8]) {
        match self {
            Self::InverseSquareRoot => quorate_math::write_inverse_square_roots(output, input),
            Self::ShiftRight(shift) => map_elements(input, output, |value| value >> shift),
            Self::Lookup { shift, table } => map_elements(input, output, |value| {
                table[(value >> shift) as usize & (table.len() - 1)]
            }),
        }
    }
}

fn map_elements(input: &[u8], output: &mut [u8], function: impl Fn(u64) -> u64) {
    for (result, &element) in output.as_chunks_mut().0.iter_mut().zip(input.as_chunks().0) {
        *result = function(u64::from_le_bytes(element)).to_le_bytes();
    }
}
