//! Moves the elements of each column of a table by a public digit.

use quorate_math::pack_nibbles;

use super::reader::Reader;
use crate::stage::{NodeId, Translation};

const MAX_BIT_COUNT: usize = 16;

/// All values of this many columns stay in the L1 data cache.
const BLOCK_COLUMN_COUNT: usize = 64;

impl Translation {
    /// Returns whether operands of these lengths give a result of `length` elements.
    pub(super) fn is_valid(
        &self,
        table_length: usize,
        offsets_length: usize,
        length: usize,
    ) -> bool {
        let bit_count = self.bits.len();
        if !(1..=MAX_BIT_COUNT).contains(&bit_count) {
            return false;
        }
        let column_count = table_length >> bit_count;
        column_count << bit_count == table_length
            && self.columns.len() << bit_count == length
            && column_count.saturating_mul(self.bits.end.div_ceil(8)) <= offsets_length
            && (self.columns.iter()).all(|&column| (column as usize) < column_count)
    }

    fn copy_elements(&self, table: &[u8], offsets: &[u8], output: &mut [u8]) {
        let column_count = table.len() >> self.bits.len();
        for (block, columns) in self.columns.chunks(BLOCK_COLUMN_COUNT).enumerate() {
            let mut digits = [0; BLOCK_COLUMN_COUNT];
            for (digit, &column) in digits.iter_mut().zip(columns) {
                for bit in self.bits.clone().rev() {
                    let byte = offsets[bit / 8 * column_count + column as usize];
                    *digit = *digit << 1 | usize::from(byte >> (bit % 8) & 1);
                }
            }
            for (value, row) in output.chunks_exact_mut(self.columns.len()).enumerate() {
                let elements = row[block * BLOCK_COLUMN_COUNT..].iter_mut();
                for ((element, &column), digit) in elements.zip(columns).zip(&digits) {
                    *element = table[(value ^ digit) * column_count + column as usize];
                }
            }
        }
    }
}

impl Reader<'_> {
    /// Overwrites `output` with the `translation` of `operands`, two elements to a byte if `is_compact`.
    pub fn write_translation(
        self,
        operands: [NodeId; 2],
        translation: &Translation,
        is_compact: bool,
        output: &mut [u8],
    ) {
        let [table, offsets] =
            operands.map(|id| self.read_range(id, 0..self.graph.get_value(id).length));
        if !is_compact {
            return translation.copy_elements(&table, &offsets, output);
        }
        let mut elements = self.take_tile(translation.columns.len() << translation.bits.len());
        translation.copy_elements(&table, &offsets, &mut elements);
        pack_nibbles(output, &elements);
    }
}
