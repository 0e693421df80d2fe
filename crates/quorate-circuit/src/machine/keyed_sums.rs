//! Sums of the rows of a table that have equal public keys.

use quorate_math::{Field, unpack_nibbles};

use super::reader::Reader;
use crate::stage::NodeId;

impl Reader<'_> {
    /// Overwrites `output` with the [`crate::stage::Operation::SumByKey`] of `source` and `keys`.
    pub fn write_keyed_sums(
        self,
        [source, keys]: [NodeId; 2],
        radix: usize,
        width: usize,
        output: &mut [u8],
    ) {
        let keys = self.read_range(keys, 0..self.graph.get_value(keys).length);
        let range = 0..self.graph.get_value(source).length;
        match self.borrow_packed(source, range.clone()) {
            Some(rows) if width.is_multiple_of(2) => {
                let mut nibbles = self.take_tile(output.len() / 2);
                sum_rows(rows, &keys, radix, width / 2, &mut nibbles);
                unpack_nibbles(output, &nibbles, 0);
            }
            _ => sum_rows(&self.read_range(source, range), &keys, radix, width, output),
        }
    }
}

/// Groups the rows by key first, so that each sum stays in registers.
fn sum_rows(rows: &[u8], keys: &[u8], radix: usize, row_size_bytes: usize, output: &mut [u8]) {
    let (row_count, stride_bytes) = (rows.len() / row_size_bytes, output.len() / radix);
    let (coefficients, mut groups) = (vec![1; row_count], vec![Vec::new(); radix]);
    for (list, keys) in keys.chunks_exact(row_count).enumerate() {
        for (row, &key) in rows.chunks_exact(row_size_bytes).zip(keys) {
            groups[usize::from(key) & (radix - 1)].push(row);
        }
        for (group, sums) in groups.iter_mut().zip(output.chunks_exact_mut(stride_bytes)) {
            let sum = &mut sums[list * row_size_bytes..][..row_size_bytes];
            Field::Binary.write_combination(sum, &coefficients[..group.len()], group);
            group.clear();
        }
    }
}
