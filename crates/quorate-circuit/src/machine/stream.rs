//! Input matrices that get no buffer: their products expand them tile by tile, in the cache.
//!
//! The first product also computes their row and column sums, so one expansion serves both.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use quorate_math::{Field, has_nibble_axis, write_nibble_axis_sums};

use super::buffer::{Buffer, Scratch, ScratchTile};
use super::graph::{Graph, Kind};
use super::pass::Pass;
use super::placement::Usage;
use super::{BitInput, Secret};
use crate::stage::{NodeId, Term};

/// A larger matrix would leave the L2 cache.
const MAX_MATRIX_LENGTH: usize = 1 << 20;
/// Each product repeats the expansion. Two layers per round give a matrix two products.
const MAX_PRODUCT_COUNT: usize = 2;
/// An input up to this length gets a buffer instead of a second expansion.
const MAX_BUFFERED_LENGTH: usize = 16 << 20;

/// Marks the inputs of bits that are read only as small right operands of products, and by sums.
pub(super) fn mark_streamed_inputs(graph: &mut Graph, passes: &[Pass], usages: &[Usage]) {
    let mut sum_counts = vec![0; usages.len()];
    let mut terms = Vec::new();
    for (value, _) in (graph.values.iter().zip(usages)).filter(|(_, usage)| usage.reader_count > 0)
    {
        match &value.kind {
            Kind::Sum(summands) => terms.extend(summands),
            Kind::SumAxis { source, .. } => sum_counts[source.0 as usize] += 1,
            _ => {}
        }
    }
    terms.extend(passes.iter().flat_map(Pass::iter_terms));
    let mut matrix_lengths = BTreeMap::<_, Vec<_>>::new();
    for term in terms {
        if let Term::MatrixProduct(_, right, shape) = term {
            let lengths = matrix_lengths.entry(right.0 as usize).or_default();
            lengths.push(shape.inner_count * shape.column_count);
        }
    }
    for (index, lengths) in matrix_lengths {
        let value = &mut graph.values[index];
        if graph.field == Field::Binary
            && matches!(value.kind, Kind::Secret(Secret::Input { offset, .. }) if offset % 8 == 0)
            && usages[index].reader_count == lengths.len() + sum_counts[index]
            && lengths.len() <= MAX_PRODUCT_COUNT
            && (lengths.len() == 1 || value.length > MAX_BUFFERED_LENGTH)
            && lengths.iter().all(|&length| length == lengths[0])
            && lengths[0] <= MAX_MATRIX_LENGTH
        {
            value.streamed_matrix_length = Some(lengths[0]);
        }
    }
}

/// A streamed input, from its `Store` instruction to its `Free`.
pub(super) struct Stream {
    input: Arc<dyn BitInput>,
    /// The range of `input` that the value covers.
    range: Range<usize>,
    matrix_length: usize,
    sums: RefCell<BTreeMap<NodeId, AxisSum>>,
    /// The number of leading elements that `sums` cover.
    summed_length: Cell<usize>,
}

struct AxisSum {
    count: usize,
    inner: usize,
    buffer: Buffer,
}

impl Stream {
    /// Prepares the streamed value `id`, which starts at element `offset` of `input`.
    pub fn new(graph: &Graph, id: NodeId, input: Arc<dyn BitInput>, offset: usize) -> Self {
        let value = graph.get_value(id);
        let matrix_length = value.streamed_matrix_length.unwrap_or(value.length);
        let sums = (0..)
            .map(NodeId)
            .zip(&graph.values)
            .filter_map(|(sum, value)| match value.kind {
                Kind::SumAxis {
                    source,
                    count,
                    inner,
                } if source == id
                    && has_nibble_axis(count, inner)
                    && matrix_length.is_multiple_of(count * inner) =>
                {
                    let buffer = Buffer::new(value.length);
                    Some((
                        sum,
                        AxisSum {
                            count,
                            inner,
                            buffer,
                        },
                    ))
                }
                _ => None,
            });
        Self {
            input,
            range: offset..offset + value.length,
            matrix_length,
            sums: RefCell::new(sums.collect()),
            summed_length: Cell::new(0),
        }
    }

    /// Returns the elements of `range`, two to a byte, from the even index at or before its start.
    pub fn expand_range<'a>(&self, scratch: &'a Scratch, range: Range<usize>) -> ScratchTile<'a> {
        let first_bit = range.start - range.start % 8;
        let mut nibbles = scratch.take_tile((range.end - first_bit).div_ceil(2));
        (self.input).write_nibbles(self.range.start + first_bit, &mut nibbles);
        nibbles.remove_prefix(range.start % 8 / 2);
        if range.start == self.summed_length.get() && range.end.is_multiple_of(self.matrix_length) {
            for sum in self.sums.borrow_mut().values_mut() {
                let output = &mut sum.buffer[range.start / sum.count..range.end / sum.count];
                write_nibble_axis_sums(output, &nibbles, sum.count, sum.inner);
            }
            self.summed_length.set(range.end);
        }
        nibbles
    }

    /// Returns the value `id`, if it is a sum of this input that an expansion has completed.
    pub fn take_sum(&self, id: NodeId) -> Option<Buffer> {
        let sum = self.sums.borrow_mut().remove(&id)?;
        (self.summed_length.get() == self.range.len()).then_some(sum.buffer)
    }
}
