//! Strided and indexed copies.

use quorate_math::{Field, transpose_elements};

use super::buffer::Buffer;

/// Shorter runs are cheaper to copy once than to visit in every read.
const MIN_FUSED_RUN_BYTES: usize = 512;

/// Side of the square blocks in which a transposition is done, in elements.
const BLOCK_LENGTH: usize = 64;

/// A strided view in normal form: a sequence of contiguous runs of equal length.
pub(super) struct StridedView {
    pub offset: usize,
    /// `(count, stride)` of the axes that enumerate the runs, outermost first.
    axes: Vec<(usize, usize)>,
    pub run_length: usize,
}

impl StridedView {
    /// Drops axes of one element, and merges adjacent axes that one stride describes.
    pub fn new(offset: usize, axes: &[(usize, usize)]) -> Self {
        let mut merged = Vec::<(usize, usize)>::with_capacity(axes.len());
        for &(count, stride) in axes.iter().filter(|&&(count, _)| count > 1) {
            match merged.last_mut() {
                Some(outer) if outer.1 == count.saturating_mul(stride) => {
                    *outer = (outer.0.saturating_mul(count), stride);
                }
                _ => merged.push((count, stride)),
            }
        }
        let run = merged.pop_if(|&mut (_, stride)| stride == 1);
        Self {
            offset,
            axes: merged,
            run_length: run.map_or(1, |(count, _)| count),
        }
    }

    pub fn is_contiguous(&self) -> bool {
        self.axes.is_empty()
    }

    pub fn has_long_runs(&self, field: Field) -> bool {
        self.is_contiguous()
            || self.run_length * field.get_element_size_bytes() >= MIN_FUSED_RUN_BYTES
    }

    /// Returns the source index of element `index`, and the number of elements left in its run.
    pub fn locate_element(&self, index: usize) -> (usize, usize) {
        let (mut run, position) = (index / self.run_length, index % self.run_length);
        let mut source_index = self.offset + position;
        for &(count, stride) in self.axes.iter().rev() {
            source_index += run % count * stride;
            run /= count;
        }
        (source_index, self.run_length - position)
    }

    /// Returns whether [`Self::copy_nibbles`] takes the view: its rows have an even length, and are
    /// bit planes of bytes or copies of one element.
    pub fn has_plane_rows(&self) -> bool {
        let is_plane = |&(count, stride): &(usize, usize)| {
            matches!(stride, 0 | 8) && (count % 2 == 0 || self.axes.len() == 1)
        };
        self.run_length == 1 && self.axes.last().is_some_and(is_plane)
    }

    /// Like [`Self::copy_elements`], with two elements per byte of `source` and of `output`.
    pub fn copy_nibbles(&self, source: &[u8], output: &mut [u8]) {
        let (count, stride) = self.axes[self.axes.len() - 1];
        for (index, row) in output.chunks_mut(count.div_ceil(2)).enumerate() {
            let (start, _) = self.locate_element(index * count);
            let read_element =
                |column: usize| get_nibble(source, start + column.min(count - 1) * stride);
            let last = row.len() - 1;
            let last_pair = read_element(2 * last) | read_element(2 * last + 1) << 4;
            if stride == 0 {
                row.fill(last_pair);
                continue;
            }
            for (pair, word) in row[..last]
                .iter_mut()
                .zip(source[start / 2..].as_chunks().0)
            {
                let elements = u64::from_le_bytes(*word) >> (start % 2 * 4) & 0xf_0000_000f;
                *pair = (elements | elements >> 28) as u8;
            }
            row[last] = last_pair;
        }
    }

    /// Overwrites `output` with the whole view of `source`.
    pub fn copy_elements(&self, field: Field, source: &[u8], output: &mut [u8]) {
        let element_size = field.get_element_size_bytes();
        let run_bytes = self.run_length * element_size;
        let mut output_stride = run_bytes;
        let mut axes = Vec::with_capacity(self.axes.len());
        for &(count, stride) in self.axes.iter().rev() {
            axes.push(Axis {
                count,
                source_stride: stride * element_size,
                output_stride,
            });
            output_stride *= count;
        }
        // The innermost axes of the output and of the source are traversed together, in blocks.
        let column = if axes.is_empty() {
            UNIT_AXIS
        } else {
            axes.remove(0)
        };
        let row = (0..axes.len())
            .filter(|&index| axes[index].source_stride > 0)
            .min_by_key(|&index| axes[index].source_stride)
            .map_or(UNIT_AXIS, |index| axes.remove(index));
        let plane = Plane {
            row,
            column,
            run_bytes,
        };
        plane.copy_planes(&axes, &source[self.offset * element_size..], output);
    }
}

/// Returns the stored form of element `index` of a vector with two elements per byte.
pub(super) fn get_nibble(nibbles: &[u8], index: usize) -> u8 {
    nibbles[index / 2] >> (index % 2 * 4) & 0x0f
}

/// One loop of a copy, with strides in bytes.
#[derive(Clone, Copy)]
struct Axis {
    count: usize,
    source_stride: usize,
    output_stride: usize,
}

const UNIT_AXIS: Axis = Axis {
    count: 1,
    source_stride: 0,
    output_stride: 0,
};

/// The two innermost loops of a copy. The runs of one row are adjacent in the output.
struct Plane {
    row: Axis,
    column: Axis,
    run_bytes: usize,
}

impl Plane {
    fn copy_planes(&self, outer_axes: &[Axis], source: &[u8], output: &mut [u8]) {
        let Some((axis, inner_axes)) = outer_axes.split_last() else {
            let is_transposed = self.row.source_stride == 1 && self.row.count >= 16;
            return match (self.run_bytes, self.column.source_stride) {
                (1, 0) => self.copy_rows(source, output, |source, row| row.fill(source[0])),
                (1, 8) => self.copy_rows(source, output, copy_bit_plane),
                (1, _) if is_transposed => self.transpose_bytes(source, output),
                // A constant run size lets the compiler replace `memcpy` with one move.
                (1, _) => self.copy_plane(1, source, output),
                (8, _) => self.copy_plane(8, source, output),
                (run_bytes, _) => self.copy_plane(run_bytes, source, output),
            };
        };
        for index in 0..axis.count {
            let output = &mut output[index * axis.output_stride..];
            self.copy_planes(inner_axes, &source[index * axis.source_stride..], output);
        }
    }

    fn copy_rows(&self, source: &[u8], output: &mut [u8], copy_row: impl Fn(&[u8], &mut [u8])) {
        for index in 0..self.row.count {
            let row = &mut output[index * self.row.output_stride..][..self.column.count];
            copy_row(&source[index * self.row.source_stride..], row);
        }
    }

    /// Passes each block through dense buffers, which is what the transposition kernel takes.
    fn transpose_bytes(&self, source: &[u8], output: &mut [u8]) {
        let (row, column) = (self.row, self.column);
        let mut buffer = Buffer::new(2 * BLOCK_LENGTH * BLOCK_LENGTH);
        for first_row in (0..row.count).step_by(BLOCK_LENGTH) {
            let row_count = BLOCK_LENGTH.min(row.count - first_row);
            for first_column in (0..column.count).step_by(BLOCK_LENGTH) {
                let column_count = BLOCK_LENGTH.min(column.count - first_column);
                let block_bytes = row_count * column_count;
                let (columns, rows) = buffer[..2 * block_bytes].split_at_mut(block_bytes);
                for (index, bytes) in (first_column..).zip(columns.chunks_exact_mut(row_count)) {
                    bytes.copy_from_slice(
                        &source[index * column.source_stride + first_row..][..row_count],
                    );
                }
                transpose_elements(Field::Binary, rows, columns, column_count, row_count);
                for (index, bytes) in (first_row..).zip(rows.chunks_exact(column_count)) {
                    output[index * row.output_stride + first_column..][..column_count]
                        .copy_from_slice(bytes);
                }
            }
        }
    }

    #[inline(always)]
    fn copy_plane(&self, run_bytes: usize, source: &[u8], output: &mut [u8]) {
        let (row, column) = (self.row, self.column);
        for first_column in (0..column.count).step_by(BLOCK_LENGTH) {
            let block_bytes = BLOCK_LENGTH.min(column.count - first_column) * run_bytes;
            for row_index in 0..row.count {
                let source_start =
                    row_index * row.source_stride + first_column * column.source_stride;
                let output_start = row_index * row.output_stride + first_column * run_bytes;
                let runs = output[output_start..][..block_bytes].chunks_exact_mut(run_bytes);
                for (index, run) in runs.enumerate() {
                    let start = source_start + index * column.source_stride;
                    run.copy_from_slice(&source[start..start + run_bytes]);
                }
            }
        }
    }
}

/// Copies every eighth byte, in a form that the compiler vectorizes.
fn copy_bit_plane(source: &[u8], output: &mut [u8]) {
    let last = output.len() - 1;
    for (byte, word) in output[..last].iter_mut().zip(source.as_chunks().0) {
        *byte = u64::from_le_bytes(*word) as u8;
    }
    output[last] = source[8 * last];
}
