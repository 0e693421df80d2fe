//! Rounds the totals of the selected rows.

use super::layout::Layout;
use super::parameters::ReportParameters;
use super::variables::ROUNDED_BITS;
use crate::gadgets::{count_bits, divide_by_constant};
use crate::stage::NodeId;
use crate::{Builder, ProgramContext};

/// The division of an offset total by the rounding unit.
pub(super) struct Rounding {
    unit: u64,
    /// What is added before the division.
    addend: u64,
    pub quotient_bit_count: usize,
}

impl Rounding {
    pub fn new(parameters: &ReportParameters, layout: &Layout, context: &ProgramContext) -> Self {
        let unit = parameters.rounding_unit_hundredths;
        let bank_count = context.included_banks.len();
        let addend = layout.get_total_offset(bank_count, unit)
            - layout.get_total_offset(bank_count, 1)
            + unit / 2;
        let max_total = (1 << layout.count_total_bits(context.party_count)) - 1;
        Self {
            unit,
            addend,
            quotient_bit_count: count_bits(((max_total + addend) / unit).into()),
        }
    }

    /// Stores [`ROUNDED_BITS`], from the bit planes of the `totals`.
    pub fn store_quotients(&self, builder: &mut Builder, totals: &[NodeId]) {
        let quotients = divide_by_constant(builder, totals, self.addend, self.unit);
        let quotients = builder.concatenate_values(&quotients);
        builder.store_variable(ROUNDED_BITS, quotients);
    }
}
