//! The stage after the selection: it rounds the totals, and erases the rows that are not above their limits or lack holders.

use super::holders::ELIGIBLE_BIT;
use super::layout::Layout;
use super::parameters::ReportParameters;
use super::variables::OUTPUT_BITS;
use crate::gadgets::{count_bits, divide_by_constant};
use crate::stage::NodeId;
use crate::{Builder, ProgramContext};

/// The function of the selected keys that is released instead of them.
pub(super) struct OutputStage {
    /// The bits of a key that must all be set for its row to be released.
    required_bits: Vec<usize>,
    index_bit_count: usize,
    /// The number of bits of a key whose total is in range.
    key_bit_count: usize,
    unit: u64,
    /// What is added before the division by `unit`.
    addend: u64,
    /// The number of planes of [`OUTPUT_BITS`].
    pub plane_count: usize,
}

impl OutputStage {
    pub fn new(parameters: &ReportParameters, layout: &Layout, context: &ProgramContext) -> Self {
        let unit = parameters.rounding_unit_hundredths;
        let bank_count = context.included_banks.len();
        let addend = layout.get_total_offset(bank_count, unit)
            - layout.get_total_offset(bank_count, 1)
            + unit / 2;
        let max_total = (1 << layout.count_total_bits(context.bank_count)) - 1;
        let key_bit_count = layout.count_key_bits(context.bank_count);
        let required_bits = [
            parameters.get_limits().map(|_| key_bit_count - 1),
            (parameters.holder_rule).map(|_| layout.locate_total_bit(ELIGIBLE_BIT)),
        ];
        Self {
            required_bits: required_bits.into_iter().flatten().collect(),
            index_bit_count: layout.index_bit_count,
            key_bit_count,
            unit,
            addend,
            plane_count: layout.locate_total_bit(0) * usize::from(parameters.erases_rows())
                + count_bits(((max_total + addend) / unit).into()),
        }
    }

    /// Stores [`OUTPUT_BITS`], from the bit planes of the selected `keys`.
    pub fn store_planes(&self, builder: &mut Builder, keys: &[NodeId]) {
        let (indices, totals) = keys[..self.key_bit_count].split_at(self.index_bit_count);
        let planes = match self.unit {
            1 => totals.to_vec(),
            unit => divide_by_constant(builder, totals, self.addend, unit),
        };
        let is_released = (self.required_bits.iter().map(|&bit| keys[bit]))
            .reduce(|left, right| builder.multiply_values(left, right));
        let bits = match is_released {
            None => builder.concatenate_values(&planes),
            Some(is_released) => {
                let bits = builder.concatenate_values(&[indices, &planes].concat());
                let axes = [(self.plane_count, 0), (builder.get_length(is_released), 1)];
                let is_released = builder.gather_strided(is_released, 0, &axes);
                builder.multiply_values(bits, is_released)
            }
        };
        builder.store_variable(OUTPUT_BITS, bits);
    }
}
