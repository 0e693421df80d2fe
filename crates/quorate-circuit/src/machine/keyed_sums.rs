//! Sums of the rows of a table that have equal public keys.

use quorate_math::unpack_nibbles;

use super::buffer::Buffer;
use super::reader::Reader;
use crate::stage::NodeId;

/// With fewer rows per tuple of keys, the tuples' sums would cost more than they save.
const MIN_ROWS_PER_TUPLE: usize = 8;
/// The sums of this many tuples stay in the cache.
const MAX_TUPLE_COUNT: usize = 256;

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

/// One pass over the rows serves several lists: it sums them by the tuple of their keys, and the sums of each
/// list follow from those. The tuples are few compared with the rows.
fn sum_rows(rows: &[u8], keys: &[u8], radix: usize, row_size_bytes: usize, output: &mut [u8]) {
    let (row_count, stride_bytes) = (rows.len() / row_size_bytes, output.len() / radix);
    let key_bit_count = radix.ilog2() as usize;
    let tuple_bit_count = (row_count / MIN_ROWS_PER_TUPLE)
        .clamp(1, MAX_TUPLE_COUNT)
        .ilog2();
    let pass_list_count = (tuple_bit_count as usize / key_bit_count.max(1)).max(1);
    let mut tuples = vec![0; row_count];
    let mut sums = Buffer::new(row_size_bytes << (pass_list_count * key_bit_count));
    output.fill(0);
    for (pass, keys) in keys.chunks(pass_list_count * row_count).enumerate() {
        tuples.fill(0);
        for list in keys.chunks_exact(row_count).rev() {
            for (tuple, &key) in tuples.iter_mut().zip(list) {
                *tuple = *tuple << key_bit_count | usize::from(key) & (radix - 1);
            }
        }
        sums.fill(0);
        for (row, &tuple) in rows.chunks_exact(row_size_bytes).zip(&tuples) {
            add_row(&mut sums[tuple * row_size_bytes..], row);
        }
        for list in 0..keys.len() / row_count {
            let start = (pass * pass_list_count + list) * row_size_bytes;
            for (tuple, sum) in sums.chunks_exact(row_size_bytes).enumerate() {
                let key = tuple >> (list * key_bit_count) & (radix - 1);
                add_row(&mut output[key * stride_bytes + start..], sum);
            }
        }
    }
}

/// Adds `row` to the start of `sums`. A row is too short to pay for the dispatch of a kernel.
#[inline]
fn add_row(sums: &mut [u8], row: &[u8]) {
    let (blocks, tail) = row.as_chunks::<64>();
    let (sum_blocks, sum_tail) = sums[..row.len()].as_chunks_mut::<64>();
    for (sum, block) in sum_blocks.iter_mut().zip(blocks) {
        *sum = std::array::from_fn(|index| sum[index] ^ block[index]);
    }
    (sum_tail.iter_mut().zip(tail)).for_each(|(sum, byte)| *sum ^= byte);
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn sums_are_exact_for_any_number_of_lists_per_pass() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let (list_count, size_bytes) = (5, 70);
        for (row_count, radix) in [(3, 1), (3, 16), (130, 4), (2100, 2), (2100, 16), (40, 512)] {
            let [rows, keys] = [size_bytes, list_count]
                .map(|count| Vec::from_iter((0..count * row_count).map(|_| rng.random::<u8>())));
            let mut expected = vec![0; radix * list_count * size_bytes];
            for (index, &key) in keys.iter().enumerate() {
                let (list, row) = (index / row_count, index % row_count);
                let start = (usize::from(key) % radix * list_count + list) * size_bytes;
                for column in 0..size_bytes {
                    expected[start + column] ^= rows[row * size_bytes + column];
                }
            }
            let mut sums = vec![1; expected.len()];
            sum_rows(&rows, &keys, radix, size_bytes, &mut sums);
            assert!(sums == expected, "row_count={row_count}, radix={radix}");
        }
    }
}
