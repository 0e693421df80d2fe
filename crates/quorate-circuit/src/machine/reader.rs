//! Evaluates a range of a value from the stored values and the opened results.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use quorate_math::{Field, MatrixShape, has_nibble_rows, pack_bits, pack_nibbles, unpack_nibbles};

use super::buffer::{Buffer, Scratch, ScratchTile};
use super::factors::{Factors, ProductShape, Tile};
use super::graph::{Graph, Kind};
use super::index_list::{IndexList, copy_listed_nibbles};
use super::secret::unpack_range;
use super::stream::Stream;
use crate::stage::{NodeId, Term};

/// Several tiles of this size fit in the L1 data cache together.
pub(super) const TILE_BYTES: usize = 16 << 10;

/// The right operands of a tile of matrix products stay in the L2 cache up to this size.
pub(super) const MATRIX_TILE_BYTES: usize = 128 << 10;

/// The number of summands that one kernel call adds.
const COMBINATION_WIDTH: usize = 8;

/// Splits `0..length` into tiles that hold whole bytes of bits and whole matrices of `terms`.
/// A permutation has one tile.
pub(super) fn split_tiles<'a>(
    field: Field,
    length: usize,
    terms: impl IntoIterator<Item = &'a Term>,
) -> impl Iterator<Item = Range<usize>> {
    let (mut granularity, mut tile_bytes) = (8, TILE_BYTES);
    for term in terms {
        match term {
            Term::MatrixProduct(_, _, shape) => {
                let matrix_length = shape.row_count * shape.column_count;
                granularity = compute_common_multiple(granularity, matrix_length);
                tile_bytes =
                    tile_bytes.min(MATRIX_TILE_BYTES * shape.row_count / shape.inner_count);
            }
            Term::Permuted(..) => granularity = compute_common_multiple(granularity, length.max(1)),
            Term::Scaled(..) | Term::Product(..) => {}
        }
    }
    split_range(field, length, granularity, tile_bytes)
}

pub(super) fn split_range(
    field: Field,
    length: usize,
    granularity: usize,
    tile_bytes: usize,
) -> impl Iterator<Item = Range<usize>> {
    let tile_length =
        (tile_bytes / field.get_element_size_bytes() / granularity).max(1) * granularity;
    let starts = (0..length).step_by(tile_length);
    starts.map(move |start| start..length.min(start.saturating_add(tile_length)))
}

/// Returns the least common multiple of two positive numbers, saturated.
fn compute_common_multiple(left: usize, right: usize) -> usize {
    (left / compute_gcd(left, right)).saturating_mul(right)
}

fn compute_gcd(left: usize, right: usize) -> usize {
    match right {
        0 => left,
        _ => compute_gcd(right, left % right),
    }
}

#[derive(Clone, Copy)]
pub(super) struct Reader<'a> {
    pub graph: &'a Graph,
    /// Per value, its buffer while it is stored.
    pub stored: &'a [Option<Buffer>],
    pub streams: &'a BTreeMap<NodeId, Stream>,
    /// The result of each opened round.
    pub opened: &'a [Bytes],
    pub scratch: &'a Scratch,
    /// Whether tiles have two elements per byte: see `packed_reader`.
    pub is_packed: bool,
}

impl<'a> Reader<'a> {
    /// Overwrites `output` with the whole value `id`, which is not a secret from the backend.
    pub fn write_value(self, id: NodeId, output: &mut [u8]) {
        let (field, value) = (self.graph.field, self.graph.get_value(id));
        match value.kind {
            Kind::List(source, _) => self.write_gather(id, source, output),
            Kind::Strided(source, ref view) if !view.has_long_runs(field) => {
                self.write_gather(id, source, output);
            }
            Kind::SumAxis {
                source,
                count,
                inner,
            } => self.write_axis_sums(source, count, inner, output),
            Kind::Translate(operands, ref translation) => {
                self.write_translation(operands, translation, value.is_compact, output)
            }
            Kind::SumByKey {
                operands,
                radix,
                width,
            } => self.write_keyed_sums(operands, radix, width, output),
            ref kind => {
                let terms = match kind {
                    Kind::Sum(terms) => terms.as_slice(),
                    _ => &[],
                };
                for (reader, range) in self.split_sum(value.length, terms.iter(), value.is_compact)
                {
                    if value.is_compact && !reader.is_packed {
                        let nibbles = &mut output[range.start / 2..range.end.div_ceil(2)];
                        pack_nibbles(nibbles, &self.read_range(id, range));
                    } else {
                        reader.write_range(id, range.start, &mut output[reader.to_bytes(range)]);
                    }
                }
            }
        }
    }

    /// Copies the gather `id` in the form of its `source`, and converts it if `output` has the other.
    fn write_gather(self, id: NodeId, source: NodeId, output: &mut [u8]) {
        let (field, value) = (self.graph.field, self.graph.get_value(id));
        let source_value = self.graph.get_value(source);
        let nibbles = self.stored[source.0 as usize]
            .as_ref()
            .filter(|_| source_value.is_compact);
        let read_source = || self.read_range(source, 0..source_value.length);
        let copy_elements = |output: &mut [u8]| match (&value.kind, nibbles) {
            (Kind::List(_, IndexList::Indices(indices)), Some(nibbles)) => {
                copy_listed_nibbles(nibbles, indices, output)
            }
            (Kind::Strided(_, view), Some(nibbles)) => view.copy_nibbles(nibbles, output),
            (Kind::List(_, list), None) => list.copy_elements(field, &read_source(), output),
            (Kind::Strided(_, view), None) => view.copy_elements(field, &read_source(), output),
            _ => unreachable!("only a gather that copies nibbles has a compact source"),
        };
        if value.is_compact == nibbles.is_some() {
            copy_elements(output);
        } else if value.is_compact {
            let mut elements = self.take_tile(value.length);
            copy_elements(&mut elements);
            pack_nibbles(output, &elements);
        } else {
            let mut nibbles = self.take_tile(value.length.div_ceil(2));
            copy_elements(&mut nibbles);
            unpack_nibbles(output, &nibbles, 0);
        }
    }

    /// Overwrites `output` with the sum of `terms`, from element `start` on.
    pub fn write_sum(self, terms: &[Term], start: usize, output: &mut [u8]) {
        let field = self.graph.field;
        let range = self.get_range(start, output);
        let summands: Vec<_> = terms
            .iter()
            .filter_map(|term| match *term {
                Term::Scaled(scalar, source) => Some((scalar, source)),
                _ => None,
            })
            .collect();
        match summands[..] {
            [] => output.fill(0),
            [(1, source)] => self.write_range(source, start, output),
            _ => self.write_combination(&summands, start, output),
        }
        for factors in terms
            .iter()
            .filter_map(|&term| self.read_factors(term, range.clone()))
        {
            factors.add_product(field, output);
        }
    }

    /// Reads the operands that `range` of a product depends on; `None` if `term` is no product.
    pub fn read_factors(self, term: Term, range: Range<usize>) -> Option<Factors<'a>> {
        let read = |id, range: Range<usize>| (range.start, self.read_range(id, range));
        match term {
            Term::Scaled(..) => None,
            Term::Product(left, right) => Some(Factors {
                operands: [read(left, range.clone()), read(right, range)],
                shape: match self.is_packed {
                    true => ProductShape::PackedElements,
                    false => ProductShape::Elements,
                },
            }),
            Term::Permuted(left, right, shape) => Some(Factors {
                operands: [read(left, range), read(right, 0..shape.get_share_length())],
                shape: ProductShape::Permutation(shape),
            }),
            Term::MatrixProduct(left, right, shape) => {
                let matrix_length = shape.row_count * shape.column_count;
                let batch = range.start / matrix_length..range.end / matrix_length;
                let [left_range, right_range] = [shape.row_count, shape.column_count]
                    .map(|count| scale_range(&batch, count * shape.inner_count));
                let batch_count = batch.len();
                let shape = MatrixShape {
                    batch_count,
                    ..shape
                };
                let nibbles =
                    has_nibble_rows(shape).then(|| self.read_nibbles(right, right_range.clone()));
                let (right, shape) = match nibbles.flatten() {
                    Some(tile) => (
                        (right_range.start, tile),
                        ProductShape::PackedMatrices(shape),
                    ),
                    None => (read(right, right_range), ProductShape::Matrices(shape)),
                };
                let operands = [read(left, left_range), right];
                Some(Factors { operands, shape })
            }
        }
    }

    pub fn take_tile(self, length: usize) -> ScratchTile<'a> {
        self.scratch.take_tile(self.to_bytes(0..length).end)
    }

    pub fn to_bytes(self, range: Range<usize>) -> Range<usize> {
        match self.is_packed {
            true => range.start / 2..range.end / 2,
            false => scale_range(&range, self.graph.field.get_element_size_bytes()),
        }
    }

    fn get_range(self, start: usize, elements: &[u8]) -> Range<usize> {
        match self.is_packed {
            true => start..start + 2 * elements.len(),
            false => start..start + elements.len() / self.graph.field.get_element_size_bytes(),
        }
    }

    pub fn read_range(self, id: NodeId, range: Range<usize>) -> Tile<'a> {
        if let Some(elements) = self.borrow_range(id, range.clone()) {
            return Tile::Borrowed(elements);
        }
        let mut tile = self.take_tile(range.len());
        self.write_range(id, range.start, &mut tile);
        Tile::Computed(tile)
    }

    /// Returns `range` of the value, which has even bounds, if it is held two elements to a byte.
    fn read_nibbles(self, id: NodeId, range: Range<usize>) -> Option<Tile<'a>> {
        if let Some(stream) = self.streams.get(&id) {
            return Some(Tile::Computed(stream.expand_range(self.scratch, range)));
        }
        self.borrow_packed(id, range).map(Tile::Borrowed)
    }

    /// Returns `range` of the value if it is contiguous in memory.
    fn borrow_range(self, id: NodeId, range: Range<usize>) -> Option<&'a [u8]> {
        if self.is_packed {
            return self.borrow_packed(id, range);
        }
        let elements: &[u8] = match (&self.stored[id.0 as usize], &self.graph.get_value(id).kind) {
            (Some(_), _) if self.graph.get_value(id).is_compact => return None,
            (Some(buffer), _) => buffer,
            (_, Kind::Literal(bytes)) => bytes,
            (
                _,
                &Kind::Wire {
                    round,
                    offset_bytes,
                },
            ) => &self.opened[round][offset_bytes..],
            _ => {
                let (source, range) = self.locate_range(id, range)?;
                return self.borrow_range(source, range);
            }
        };
        Some(&elements[self.to_bytes(range)])
    }

    /// For a view, returns the range of a source that holds all of `range`, if there is one.
    pub fn locate_range(self, id: NodeId, range: Range<usize>) -> Option<(NodeId, Range<usize>)> {
        let (source, run) = self.locate_run(id, range.start)?;
        (range.len() <= run.len()).then(|| (source, run.start..run.start + range.len()))
    }

    /// For a view, returns the contiguous range of a source that starts at its element `index`.
    pub fn locate_run(self, id: NodeId, index: usize) -> Option<(NodeId, Range<usize>)> {
        match &self.graph.get_value(id).kind {
            Kind::Strided(source, view) => {
                let (start, length) = view.locate_element(index);
                Some((*source, start..start + length))
            }
            Kind::Concatenate(parts) => {
                let (start, part) = parts[parts.partition_point(|&(start, _)| start <= index) - 1];
                Some((part, index - start..self.graph.get_value(part).length))
            }
            _ => None,
        }
    }

    pub fn write_range(self, id: NodeId, start: usize, output: &mut [u8]) {
        let range = self.get_range(start, output);
        if let Some(elements) = self.borrow_range(id, range.clone()) {
            return output.copy_from_slice(elements);
        }
        if self.is_packed {
            return self.write_packed(id, range, output);
        }
        if let Some(nibbles) = &self.stored[id.0 as usize] {
            return unpack_nibbles(output, nibbles, start);
        }
        match self.graph.get_value(id).kind {
            Kind::Secret(_) => {
                let nibbles = self.streams[&id].expand_range(self.scratch, range);
                unpack_nibbles(output, &nibbles, start % 2);
            }
            Kind::Constant(scalar) => {
                output.fill(0);
                self.graph.field.add_scalar(output, scalar);
            }
            Kind::Sum(ref terms) => self.write_sum(terms, start, output),
            Kind::Map(source, ref function) => {
                function.write_elements(&self.read_range(source, range), output)
            }
            Kind::Pack(source) => {
                pack_bits(output, &self.read_range(source, scale_range(&range, 8)))
            }
            Kind::Unpack(source) => {
                let packed = self.read_range(source, start / 8..range.end.div_ceil(8));
                unpack_range(output, &packed, start % 8);
            }
            _ => {
                let mut index = start;
                while index < range.end {
                    let (source, run) = self
                        .locate_run(id, index)
                        .expect("the schedule stores every other kind of value before it is read");
                    let end = range.end.min(index + run.len());
                    let part = &mut output[self.to_bytes(index - start..end - start)];
                    self.write_range(source, run.start, part);
                    index = end;
                }
            }
        }
    }

    fn write_combination(self, summands: &[(u64, NodeId)], start: usize, output: &mut [u8]) {
        let (field, range) = (self.graph.field, self.get_range(start, output));
        for (index, summands) in summands.chunks(COMBINATION_WIDTH).enumerate() {
            let mut scalars = [0; COMBINATION_WIDTH];
            let mut tiles = [const { Tile::Borrowed(&[]) }; COMBINATION_WIDTH];
            for (index, &(scalar, source)) in summands.iter().enumerate() {
                (scalars[index], tiles[index]) = (scalar, self.read_range(source, range.clone()));
            }
            let inputs = tiles.each_ref().map(|tile| &**tile);
            let (scalars, inputs) = (&scalars[..summands.len()], &inputs[..summands.len()]);
            match index {
                0 => field.write_combination(output, scalars, inputs),
                _ => field.add_combination(output, scalars, inputs),
            }
        }
    }
}

fn scale_range(range: &Range<usize>, factor: usize) -> Range<usize> {
    range.start * factor..range.end * factor
}
