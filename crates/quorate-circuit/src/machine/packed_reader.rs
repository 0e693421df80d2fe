//! Reads values of the subfield GF(16) with two elements per byte, as they are stored.
//!
//! Sums and element-wise products then touch half the bytes, and nothing is unpacked. Every range
//! starts and ends at a multiple of eight elements.

use std::ops::Range;

use quorate_math::{pack_nibbles, spread_bits};

use super::graph::{Graph, Kind};
use super::reader::{Reader, split_tiles};
use crate::stage::{NodeId, Term};

/// Returns whether `terms` and their operands lie in the subfield, and are element-wise.
pub(super) fn are_terms_packable<'a>(
    graph: &Graph,
    terms: impl IntoIterator<Item = &'a Term>,
) -> bool {
    let is_member = |id| graph.get_value(id).is_in_subfield;
    terms.into_iter().all(|&term| match term {
        Term::Scaled(scalar, source) => scalar <= 1 && is_member(source),
        Term::Product(left, right) => is_member(left) && is_member(right),
        Term::MatrixProduct(..) | Term::Permuted(..) => false,
    })
}

impl<'a> Reader<'a> {
    /// Splits a sum of `terms` into tiles, each with the reader for its form. Packed tiles cover all
    /// but the last `length % 8` elements, if `is_packing_allowed` and the terms permit.
    pub fn split_sum<'b>(
        self,
        length: usize,
        terms: impl Iterator<Item = &'b Term> + Clone,
        is_packing_allowed: bool,
    ) -> Vec<(Self, Range<usize>)> {
        let field = self.graph.field;
        if !is_packing_allowed || !are_terms_packable(self.graph, terms.clone()) {
            return split_tiles(field, length, terms)
                .map(|range| (self, range))
                .collect();
        }
        let packed = Self {
            is_packed: true,
            ..self
        };
        let tail = length - length % 8..length;
        let tiles = split_tiles(field, tail.start / 2, terms)
            .map(|bytes| (packed, 2 * bytes.start..2 * bytes.end));
        tiles
            .chain((!tail.is_empty()).then_some((self, tail)))
            .collect()
    }

    /// Returns `range` of the value if it is contiguous in memory, in this form.
    pub fn borrow_packed(self, id: NodeId, range: Range<usize>) -> Option<&'a [u8]> {
        let Some(nibbles) = &self.stored[id.0 as usize] else {
            let (source, range) = self.locate_range(id, range)?;
            let is_aligned = range.start.is_multiple_of(2);
            return self.borrow_packed(source, range).filter(|_| is_aligned);
        };
        let is_compact = self.graph.get_value(id).is_compact;
        is_compact.then(|| &nibbles[range.start / 2..range.end / 2])
    }

    /// Overwrites `output` with `range` of a value that [`Self::borrow_packed`] does not return.
    pub fn write_packed(self, id: NodeId, range: Range<usize>, output: &mut [u8]) {
        let unpacked = Self {
            is_packed: false,
            ..self
        };
        match (&self.stored[id.0 as usize], &self.graph.get_value(id).kind) {
            (None, &Kind::Constant(bit)) => output.fill(0x11 * bit as u8),
            (None, Kind::Sum(terms)) if are_terms_packable(self.graph, terms) => {
                self.write_sum(terms, range.start, output);
            }
            (None, &Kind::Unpack(source)) => {
                spread_bits(
                    output,
                    &unpacked.read_range(source, range.start / 8..range.end / 8),
                );
            }
            (None, Kind::Strided(..) | Kind::Concatenate(_)) => {
                let mut index = range.start;
                while index < range.end
                    && let Some((source, run)) = self.locate_run(id, index)
                {
                    let end = range.end.min(index + (run.len() / 8).max(1) * 8);
                    let part = &mut output[self.to_bytes(index - range.start..end - range.start)];
                    match run.start.is_multiple_of(8) && run.len() >= 8 {
                        true => self.write_range(source, run.start, part),
                        false => pack_nibbles(part, &unpacked.read_range(id, index..end)),
                    }
                    index = end;
                }
            }
            _ => pack_nibbles(output, &unpacked.read_range(id, range)),
        }
    }
}
