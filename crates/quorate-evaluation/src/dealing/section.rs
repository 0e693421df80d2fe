//! One party's shares of the sharings of one kind in a segment.

use std::ops::Range;

use bytes::Bytes;
use quorate_circuit::machine::Buffer;
use quorate_math::Field;

/// A vector of shares, stored as rows of the size of one dealing.
///
/// The rows fit the free blocks that corrections leave in the heap. One buffer for all of them would
/// grow the heap instead (`journal/hundred-parties.md`).
#[derive(derive_more::Debug)]
#[debug("Section({} redacted rows)", rows.len())]
pub struct Section {
    /// They have equal sizes. Their owners erase them when they are dropped.
    pub rows: Vec<Bytes>,
}

impl From<Vec<Buffer>> for Section {
    fn from(rows: Vec<Buffer>) -> Self {
        Self {
            rows: rows.into_iter().map(Bytes::from_owner).collect(),
        }
    }
}

/// Consecutive shares, in parts of whole elements.
pub struct ShareParts<'a>(Vec<&'a [u8]>);

impl Section {
    /// Returns the shares in the byte `range`. Panics if it exceeds the section.
    pub fn get_shares(&self, range: Range<usize>) -> ShareParts<'_> {
        let (mut parts, mut start) = (Vec::new(), range.start);
        while start < range.end {
            let row_bytes = self.rows[0].len();
            let rest = &self.rows[start / row_bytes][start % row_bytes..];
            let part = &rest[..rest.len().min(range.end - start)];
            start += part.len();
            parts.push(part);
        }
        ShareParts(parts)
    }
}

impl<'a> From<&'a [u8]> for ShareParts<'a> {
    fn from(shares: &'a [u8]) -> Self {
        Self(vec![shares])
    }
}

impl ShareParts<'_> {
    /// Returns a contiguous copy.
    pub fn to_buffer(&self) -> Buffer {
        self.0.concat().into()
    }

    /// Overwrites `output` with the shares from `offset_bytes` to the end.
    pub(crate) fn write_to(&self, offset_bytes: usize, output: &mut [u8]) {
        self.visit_parts(offset_bytes, output, <[u8]>::copy_from_slice);
    }

    /// Adds the shares to `output`, which has their size.
    pub(crate) fn add_to(&self, field: Field, output: &mut [u8]) {
        self.visit_parts(0, output, |output, part| field.add_vector(output, part));
    }

    fn visit_parts(
        &self,
        mut offset_bytes: usize,
        mut output: &mut [u8],
        visit: impl Fn(&mut [u8], &[u8]),
    ) {
        for part in &self.0 {
            let (skipped, part) = part.split_at(offset_bytes.min(part.len()));
            let (head, tail) = output.split_at_mut(part.len());
            visit(head, part);
            (offset_bytes, output) = (offset_bytes - skipped.len(), tail);
        }
        assert_eq!(output.len(), 0, "output bytes beyond the shares");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_range_and_offset_reads_as_in_one_buffer() {
        let bytes: Vec<u8> = (1..=24).collect();
        let rows = bytes.chunks(8).map(Bytes::copy_from_slice).collect();
        let section = Section { rows };
        for (start, end) in (0..=24).flat_map(|end| (0..=end).map(move |start| (start, end))) {
            let shares = section.get_shares(start..end);
            assert_eq!(*shares.to_buffer(), bytes[start..end]);
            let mut sum = bytes[start..end].to_vec();
            shares.add_to(Field::Binary, &mut sum);
            assert_eq!(sum, vec![0; end - start]);
            for offset_bytes in 0..=end - start {
                let mut output = vec![0; end - start - offset_bytes];
                shares.write_to(offset_bytes, &mut output);
                assert_eq!(output, bytes[start + offset_bytes..end]);
            }
        }
    }
}
