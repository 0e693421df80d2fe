//! Where the rows and the pads of a coded input are in its blocks.

use std::ops::Range;

use rand::CryptoRng;

use super::{ELEMENT_BYTES, FIELD};

/// Each segment ends in one uniform pad per hash: the checksum, and four that the input's challenge selects.
pub(super) const PAD_COUNT: usize = 5;
pub(super) const PAD_BYTES: usize = PAD_COUNT * ELEMENT_BYTES;

/// Cuts each *range* of rows into one *segment* per block. A block has its segment of every range, each followed
/// by pads. A range can therefore be verified and opened alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockLayout {
    /// The number of elements of the input.
    pub row_count: usize,
    /// The number of blocks of the input.
    pub block_count: usize,
}

impl BlockLayout {
    /// The number of rows of every range but the last.
    pub const RANGE_ROW_COUNT: usize = 1 << 16;

    /// Returns the number of ranges, which is at least one.
    pub fn count_ranges(self) -> usize {
        self.row_count.div_ceil(Self::RANGE_ROW_COUNT).max(1)
    }

    /// Returns the size of one block.
    pub fn get_block_bytes(self) -> usize {
        self.locate_range(self.count_ranges() - 1).end
    }

    /// Returns the layout of the range with `index`, as an input of its own.
    pub fn select_range(self, index: usize) -> Self {
        let row_count = self.get_rows(index).len();
        Self { row_count, ..self }
    }

    /// Returns the bytes of a block that belong to the range with `index`, which are a block of that range.
    pub fn locate_range(self, index: usize) -> Range<usize> {
        let segment = self.locate_segment(index);
        segment.start..segment.end + PAD_BYTES
    }

    /// Overwrites `blocks` with `rows` and with uniform pads.
    pub fn write_blocks(self, rows: &[u8], blocks: &mut [u8], random: &mut impl CryptoRng) {
        assert_eq!(rows.len(), self.row_count * ELEMENT_BYTES, "size of rows");
        for (row_bytes, segment) in self.iter_segments() {
            let (data, pads) =
                blocks[segment.start..segment.end + PAD_BYTES].split_at_mut(segment.len());
            let (used, unused) = data.split_at_mut(row_bytes.len());
            used.copy_from_slice(&rows[row_bytes]);
            unused.fill(0);
            pads.copy_from_slice(&zeroize::Zeroizing::new(
                FIELD.sample_vector(PAD_COUNT, random),
            ));
        }
    }

    /// Overwrites `rows` with the rows in `blocks`.
    pub fn write_rows(self, blocks: &[u8], rows: &mut [u8]) {
        assert_eq!(rows.len(), self.row_count * ELEMENT_BYTES, "size of rows");
        for (row_bytes, segment) in self.iter_segments() {
            let data = &blocks[segment.start..][..row_bytes.len()];
            rows[row_bytes].copy_from_slice(data);
        }
    }

    /// Returns the bytes of a block that hold its rows of the range with `index`. The pads follow them.
    pub(super) fn locate_segment(self, index: usize) -> Range<usize> {
        let get_size_bytes =
            |row_count: usize| row_count.div_ceil(self.block_count) * ELEMENT_BYTES;
        let start = index * (get_size_bytes(Self::RANGE_ROW_COUNT) + PAD_BYTES);
        start..start + get_size_bytes(self.get_rows(index).len())
    }

    fn get_rows(self, index: usize) -> Range<usize> {
        index * Self::RANGE_ROW_COUNT..self.row_count.min((index + 1) * Self::RANGE_ROW_COUNT)
    }

    /// Yields the bytes of each segment among the rows and among all blocks. The former can be fewer.
    fn iter_segments(self) -> impl Iterator<Item = (Range<usize>, Range<usize>)> {
        let block_bytes = self.get_block_bytes();
        (0..self.count_ranges()).flat_map(move |index| {
            let (rows, segment) = (self.get_rows(index), self.locate_segment(index));
            (0..self.block_count).map(move |block| {
                let [start, end] = [block, block + 1].map(|block| {
                    (rows.start * ELEMENT_BYTES + block * segment.len())
                        .min(rows.end * ELEMENT_BYTES)
                });
                let offset = block * block_bytes;
                (start..end, offset + segment.start..offset + segment.end)
            })
        })
    }
}
