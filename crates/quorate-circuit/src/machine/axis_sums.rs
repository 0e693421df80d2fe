//! Sums over an axis, in blocks that fit the cache.

use quorate_math::{has_nibble_axis, write_nibble_axis_sums};

use super::reader::{MATRIX_TILE_BYTES, Reader, TILE_BYTES, split_range};
use crate::stage::NodeId;

impl Reader<'_> {
    /// Overwrites `output` with the sums of `source`, an array `[outer][count][inner]`.
    pub fn write_axis_sums(self, source: NodeId, count: usize, inner: usize, output: &mut [u8]) {
        let field = self.graph.field;
        let length = output.len() / field.get_element_size_bytes();
        if has_nibble_axis(count, inner)
            && let Some(nibbles) = self.borrow_packed(source, 0..length * count)
        {
            return write_nibble_axis_sums(output, nibbles, count, inner);
        }
        output.fill(0);
        if count * inner * field.get_element_size_bytes() <= MATRIX_TILE_BYTES {
            for range in split_range(field, length * count, count * inner, TILE_BYTES) {
                let sums = &mut output[self.to_bytes(range.start / count..range.end / count)];
                field.add_axis_sums(sums, &self.read_range(source, range), count, inner);
            }
            return;
        }
        // Blocks exceed the cache: read several short rows, or a part of a long row, at a time.
        for (outer, sums) in output
            .chunks_exact_mut(self.to_bytes(0..inner).end)
            .enumerate()
        {
            for rows in split_range(field, count * inner, inner, TILE_BYTES) {
                let (start, row_count) = (outer * count * inner + rows.start, rows.len() / inner);
                if row_count > 1 {
                    let summands = self.read_range(source, start..start + rows.len());
                    field.add_axis_sums(sums, &summands, row_count, inner);
                    continue;
                }
                for part in split_range(field, inner, 1, TILE_BYTES) {
                    let summands = self.read_range(source, start + part.start..start + part.end);
                    field.add_vector(&mut sums[self.to_bytes(part)], &summands);
                }
            }
        }
    }
}
