//! Linear combinations and element-wise products.

use super::arithmetic::{Arithmetic, PrimeArithmetic};
use super::simd::Simd;
use crate::kernel::Combination;

/// With more outputs than one block holds, they are produced this many bytes at a time, so that
/// later blocks find the inputs in the cache.
const TILE_BYTES: usize = 4096;

#[inline(always)]
pub(super) fn add_products<S: Simd>(
    simd: S,
    arithmetic: impl Arithmetic<S>,
    output: &mut [u8],
    left: &[u8],
    right: &[u8],
) {
    let whole_bytes = output.len() - output.len() % S::BYTES;
    let (whole, tail) = output.split_at_mut(whole_bytes);
    let operands = left
        .chunks_exact(S::BYTES)
        .zip(right.chunks_exact(S::BYTES));
    for (output, (left, right)) in whole.chunks_exact_mut(S::BYTES).zip(operands) {
        let sum = arithmetic.open_sum(simd.load(output));
        let sum = arithmetic.add_product(sum, simd.load(left), simd.load(right));
        simd.store(output, arithmetic.close_sum(sum));
    }
    if !tail.is_empty() {
        let sum = arithmetic.open_sum(simd.load_partial(tail));
        let sum = arithmetic.add_product(
            sum,
            simd.load_partial(&left[whole_bytes..]),
            simd.load_partial(&right[whole_bytes..]),
        );
        simd.store_partial(tail, arithmetic.close_sum(sum));
    }
}

/// Squares several vectors in turn, which hides the latency of each one's chain of squarings.
#[inline(always)]
pub(super) fn square_elements<S: Simd>(simd: S, elements: &mut [u8], squaring_count: u32) {
    const WIDTH: usize = 8;
    let arithmetic = PrimeArithmetic(simd);
    let mut blocks = elements.chunks_exact_mut(WIDTH * S::BYTES);
    for block in &mut blocks {
        let mut sums = [simd.broadcast_word(0); WIDTH];
        for column in 0..WIDTH {
            sums[column] = arithmetic.open_sum(simd.load(&block[column * S::BYTES..]));
        }
        for _ in 0..squaring_count {
            for column in 0..WIDTH {
                sums[column] = arithmetic.square_sum(sums[column]);
            }
        }
        for column in 0..WIDTH {
            simd.store(
                &mut block[column * S::BYTES..],
                arithmetic.close_sum(sums[column]),
            );
        }
    }
    crate::kernel::portable::square_elements(blocks.into_remainder(), squaring_count);
}

/// Computes the outputs in blocks of rows and vectors whose sums fit the registers.
///
/// # Safety
///
/// `outputs` is not empty, all outputs and inputs have one size, and all coefficients exist.
#[inline(always)]
pub(super) unsafe fn combine_vectors<S: Simd, A: Arithmetic<S>>(
    simd: S,
    arithmetic: A,
    outputs: &mut [&mut [u8]],
    combination: Combination,
) {
    let size_bytes = outputs[0].len();
    let has_wide_blocks = S::BYTES == 64 && A::ELEMENT_BYTES == 1;
    let max_row_count = if has_wide_blocks { 6 } else { 4 };
    let row_count = outputs
        .len()
        .div_ceil(outputs.len().div_ceil(max_row_count));
    let mut start = 0;
    while start < size_bytes {
        let is_last_tile = size_bytes - start < 2 * TILE_BYTES;
        let end = if is_last_tile {
            size_bytes
        } else {
            start + TILE_BYTES
        };
        for (index, outputs) in outputs.chunks_mut(row_count).enumerate() {
            let first_coefficient = index * row_count * combination.output_stride;
            let rows = Rows {
                simd,
                arithmetic,
                outputs,
                combination,
                first_coefficient,
            };
            // SAFETY: the first constant is the number of rows; the caller guarantees the rest.
            unsafe {
                match (rows.outputs.len(), has_wide_blocks) {
                    (1, true) => rows.compute_tile::<1, 4>(start, end),
                    (2, true) => rows.compute_tile::<2, 4>(start, end),
                    (3, true) => rows.compute_tile::<3, 4>(start, end),
                    (4, true) => rows.compute_tile::<4, 4>(start, end),
                    (5, true) => rows.compute_tile::<5, 4>(start, end),
                    (_, true) => rows.compute_tile::<6, 4>(start, end),
                    (1, false) => rows.compute_tile::<1, 4>(start, end),
                    (2, false) => rows.compute_tile::<2, 2>(start, end),
                    (3, false) => rows.compute_tile::<3, 2>(start, end),
                    (_, false) => rows.compute_tile::<4, 2>(start, end),
                }
            }
        }
        start = end;
    }
}

/// Consecutive outputs of a combination whose sizes satisfy [`combine_vectors`].
struct Rows<'a, 'b, S, A> {
    simd: S,
    arithmetic: A,
    outputs: &'a mut [&'b mut [u8]],
    combination: Combination<'a>,
    first_coefficient: usize,
}

impl<S: Simd, A: Arithmetic<S>> Rows<'_, '_, S, A> {
    /// Computes bytes `start..end` in blocks of up to `WIDTH` vectors.
    ///
    /// The last vector is moved back to end at `end`. It then overlaps its predecessor, which is
    /// harmless within one block, so the narrow blocks come first.
    ///
    /// # Safety
    ///
    /// There are `ROWS` outputs, of at least `end` bytes.
    #[inline(always)]
    unsafe fn compute_tile<const ROWS: usize, const WIDTH: usize>(
        mut self,
        mut start: usize,
        end: usize,
    ) {
        // SAFETY: every block lies within `start..end`.
        unsafe {
            if end - start < S::BYTES {
                return self.compute_block::<ROWS, 1, true>(start, end);
            }
            let vector_count = (end - start).div_ceil(S::BYTES);
            if vector_count % 2 == 1 {
                self.compute_block::<ROWS, 1, false>(start, end);
                start += S::BYTES;
            }
            if vector_count % WIDTH >= 2 {
                self.compute_block::<ROWS, 2, false>(start, end);
                start += 2 * S::BYTES;
            }
            while start < end {
                self.compute_block::<ROWS, WIDTH, false>(start, end);
                start += WIDTH * S::BYTES;
            }
        }
    }

    /// # Safety
    ///
    /// There are `ROWS` outputs, of at least `end` bytes. Only the last of the `WIDTH` vectors from
    /// `start` passes `end`, and `end` is less than a vector only if `IS_PARTIAL`.
    #[inline(always)]
    unsafe fn compute_block<const ROWS: usize, const WIDTH: usize, const IS_PARTIAL: bool>(
        &mut self,
        start: usize,
        end: usize,
    ) {
        let (simd, arithmetic, combination) = (self.simd, self.arithmetic, self.combination);
        let vector_bytes = if IS_PARTIAL { end - start } else { S::BYTES };
        let mut offsets = [0; WIDTH];
        for column in 0..WIDTH {
            offsets[column] = start + column * S::BYTES;
        }
        offsets[WIDTH - 1] = offsets[WIDTH - 1].min(end - vector_bytes);

        let zero = simd.broadcast_word(0);
        let mut sums = [[zero; WIDTH]; ROWS];
        if combination.is_accumulating {
            for row in 0..ROWS {
                for column in 0..WIDTH {
                    // SAFETY: the row exists, and the vector ends at or before `end`.
                    let source = unsafe {
                        get_range(
                            self.outputs.get_unchecked(row),
                            offsets[column],
                            vector_bytes,
                        )
                    };
                    sums[row][column] =
                        arithmetic.open_sum(load_vector::<S, IS_PARTIAL>(simd, source));
                }
            }
        }
        let mut first_index = self.first_coefficient;
        for input in combination.inputs {
            let mut values = [zero; WIDTH];
            for column in 0..WIDTH {
                // SAFETY: inputs are as long as outputs.
                let source = unsafe { get_range(input, offsets[column], vector_bytes) };
                values[column] = load_vector::<S, IS_PARTIAL>(simd, source);
            }
            for row in 0..ROWS {
                let offset = (first_index + row * combination.output_stride) * A::ELEMENT_BYTES;
                // SAFETY: there is a coefficient for each output and input.
                let element =
                    unsafe { get_range(combination.coefficients, offset, A::ELEMENT_BYTES) };
                let factor = arithmetic.prepare_factor(element);
                for column in 0..WIDTH {
                    sums[row][column] =
                        arithmetic.add_scaled(sums[row][column], factor, values[column]);
                }
            }
            first_index += combination.input_stride;
        }
        for row in 0..ROWS {
            for column in 0..WIDTH {
                let range = offsets[column]..offsets[column] + vector_bytes;
                // SAFETY: the row exists, and the vector ends at or before `end`.
                let destination =
                    unsafe { self.outputs.get_unchecked_mut(row).get_unchecked_mut(range) };
                let value = arithmetic.close_sum(sums[row][column]);
                if IS_PARTIAL {
                    simd.store_partial(destination, value);
                } else {
                    simd.store(destination, value);
                }
            }
        }
    }
}

/// # Safety
///
/// `offset + size_bytes` is at most `bytes.len()`.
#[inline(always)]
unsafe fn get_range(bytes: &[u8], offset: usize, size_bytes: usize) -> &[u8] {
    // SAFETY: guaranteed by the caller.
    unsafe { bytes.get_unchecked(offset..offset + size_bytes) }
}

#[inline(always)]
fn load_vector<S: Simd, const IS_PARTIAL: bool>(simd: S, source: &[u8]) -> S::Vector {
    if IS_PARTIAL {
        simd.load_partial(source)
    } else {
        simd.load(source)
    }
}
