//! The public linear hashes of a coded input. A *tag* is the hash of a segment plus that hash's pad.

use zeroize::Zeroizing;

use super::layout::{BlockLayout, PAD_BYTES, PAD_COUNT};
use super::{ELEMENT_BYTES, FIELD};
use crate::{Keystream, MatrixShape};

/// A segment is hashed as a matrix with this many columns.
const COLUMN_COUNT: usize = 128;
const LINE_BYTES: usize = COLUMN_COUNT * ELEMENT_BYTES;
/// The most inputs of the fastest kernel.
const BATCH_LINE_COUNT: usize = 128;
const CHECKSUM_KEY: [u8; 16] = *b"quorate coded v1";

/// Hash 0, the *checksum*, is the same for all inputs, so it verifies sums. It detects only errors that do not
/// depend on it. Hashes 1 to 4 derive from a challenge, and detect any error that was fixed before it.
///
/// The weight of an element is the product of pseudorandom weights of its line and its column, so each hash misses
/// an error with probability below 2^-59. Four cover the client's choice among 2^100 sets of parties.
pub struct TagHashes {
    layout: BlockLayout,
    /// For each hash, the weights of the columns and then those of the lines.
    weights: Vec<Vec<u64>>,
}

impl TagHashes {
    /// Returns all five hashes of the input with this `challenge`.
    pub fn new(layout: BlockLayout, challenge: &[u8]) -> Self {
        let key = blake3::derive_key("quorate v6 coded input hashes", challenge);
        let keys = [key.as_chunks().0[0]; PAD_COUNT - 1];
        Self::from_keys(layout, std::iter::once(CHECKSUM_KEY).chain(keys))
    }

    /// Returns the checksum alone.
    pub fn with_checksum(layout: BlockLayout) -> Self {
        Self::from_keys(layout, std::iter::once(CHECKSUM_KEY))
    }

    fn from_keys(layout: BlockLayout, keys: impl Iterator<Item = [u8; 16]>) -> Self {
        let line_count = layout.locate_segment(0).len().div_ceil(LINE_BYTES);
        let weights = keys.zip(0..).map(|(key, stream)| {
            let mut words = vec![0; (COLUMN_COUNT + line_count) * ELEMENT_BYTES];
            Keystream::new(key).add_bytes(stream, 0, &mut words);
            FIELD.decode_elements(&words)
        });
        Self {
            layout,
            weights: weights.collect(),
        }
    }

    /// Returns the size of the tags of one block under all five hashes.
    pub fn get_size_bytes(layout: BlockLayout) -> usize {
        layout.count_ranges() * PAD_BYTES
    }

    /// Returns the checksums among `tags` of all five hashes.
    pub fn select_checksums(tags: &[u8]) -> Vec<u8> {
        let checksums = tags
            .chunks_exact(PAD_BYTES)
            .flat_map(|tags| &tags[..ELEMENT_BYTES]);
        checksums.copied().collect()
    }

    /// Returns whether `blocks` are whole blocks and have these `tags`, which need not be canonical.
    pub fn has_tags(&self, blocks: &[u8], tags: &[u8]) -> bool {
        blocks.len().is_multiple_of(self.layout.get_block_bytes())
            && FIELD.decode_elements(&self.compute_tags(blocks)) == FIELD.decode_elements(tags)
    }

    /// Returns the tags of `blocks`, as an array `[block][range][hash]`.
    pub fn compute_tags(&self, blocks: &[u8]) -> Vec<u8> {
        let mut tags = Vec::new();
        // The last line is scratch space.
        let mut lines = vec![0; (self.weights.len() + 1) * LINE_BYTES];
        for block in blocks.chunks_exact(self.layout.get_block_bytes()) {
            for segment in
                (0..self.layout.count_ranges()).map(|index| self.layout.locate_segment(index))
            {
                let start = tags.len();
                tags.extend_from_slice(&block[segment.end..][..self.weights.len() * ELEMENT_BYTES]);
                self.add_hashes(&block[segment], &mut lines, &mut tags[start..]);
            }
        }
        drop(Zeroizing::new(lines));
        tags
    }

    fn add_hashes(&self, segment: &[u8], lines: &mut [u8], tags: &mut [u8]) {
        lines.fill(0);
        let (sums, last_line) = lines.split_at_mut(self.weights.len() * LINE_BYTES);
        let whole_lines = segment.chunks_exact(LINE_BYTES);
        let remainder = whole_lines.remainder();
        last_line[..remainder.len()].copy_from_slice(remainder);
        let inputs =
            Vec::from_iter(whole_lines.chain((!remainder.is_empty()).then_some(&*last_line)));
        let mut outputs = Vec::from_iter(sums.chunks_exact_mut(LINE_BYTES));
        for (index, inputs) in inputs.chunks(BATCH_LINE_COUNT).enumerate() {
            let start = COLUMN_COUNT + index * BATCH_LINE_COUNT;
            let rows = self
                .weights
                .iter()
                .flat_map(|weights| &weights[start..][..inputs.len()]);
            FIELD.add_combinations(&mut outputs, &Vec::from_iter(rows.copied()), inputs);
        }
        let shape = MatrixShape {
            batch_count: 1,
            row_count: 1,
            inner_count: COLUMN_COUNT,
            column_count: 1,
        };
        for ((tag, sum), weights) in tags
            .chunks_exact_mut(ELEMENT_BYTES)
            .zip(outputs)
            .zip(&self.weights)
        {
            FIELD.add_matrix_products(
                tag,
                sum,
                &FIELD.encode_elements(&weights[..COLUMN_COUNT]),
                shape,
            );
        }
    }
}
