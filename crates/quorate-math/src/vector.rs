//! Arithmetic on vectors and matrices. Prime-field results are canonical for any input bytes.

use crate::kernel::{Combination, get_kernels};
use crate::{Field, MatrixShape, prime};

impl Field {
    /// Computes `output += input`.
    pub fn add_vector(self, output: &mut [u8], input: &[u8]) {
        self.add_scaled(output, 1, input);
    }

    /// Computes `output -= input`.
    pub fn subtract_vector(self, output: &mut [u8], input: &[u8]) {
        self.add_scaled(output, self.negate_element(1), input);
    }

    /// Adds `scalar` to every element of `output`.
    pub fn add_scalar(self, output: &mut [u8], scalar: u64) {
        match self {
            Self::Binary => output.iter_mut().for_each(|byte| *byte ^= scalar as u8),
            Self::Prime => {
                for element in output.as_chunks_mut().0 {
                    *element = self
                        .add_elements(u64::from_le_bytes(*element), scalar)
                        .to_le_bytes();
                }
            }
        }
    }

    /// Computes `output += coefficient * input`.
    pub fn add_scaled(self, output: &mut [u8], coefficient: u64, input: &[u8]) {
        get_kernels().combine_vectors(
            self,
            &mut [output],
            Combination::new(&coefficient.to_le_bytes(), &[input]),
        );
    }

    /// Computes `output[i] += left[i] * right[i]`.
    pub fn add_products(self, output: &mut [u8], left: &[u8], right: &[u8]) {
        get_kernels().add_products(self, output, left, right);
    }

    /// Computes `output += sum_k coefficients[k] * inputs[k]` in one pass.
    pub fn add_combination(self, output: &mut [u8], coefficients: &[u64], inputs: &[&[u8]]) {
        self.apply_matrix(&mut [output], coefficients, inputs, true);
    }

    /// Computes `output = sum_k coefficients[k] * inputs[k]` in one pass.
    pub fn write_combination(self, output: &mut [u8], coefficients: &[u64], inputs: &[&[u8]]) {
        self.apply_matrix(&mut [output], coefficients, inputs, false);
    }

    /// Computes `outputs[r] = sum_k matrix[r * inputs.len() + k] * inputs[k]` in one pass.
    pub fn write_combinations(self, outputs: &mut [&mut [u8]], matrix: &[u64], inputs: &[&[u8]]) {
        self.apply_matrix(outputs, matrix, inputs, false);
    }

    /// Like [`Self::write_combinations`], but adds to `outputs`.
    pub fn add_combinations(self, outputs: &mut [&mut [u8]], matrix: &[u64], inputs: &[&[u8]]) {
        self.apply_matrix(outputs, matrix, inputs, true);
    }

    fn apply_matrix(
        self,
        outputs: &mut [&mut [u8]],
        matrix: &[u64],
        inputs: &[&[u8]],
        is_accumulating: bool,
    ) {
        assert_eq!(
            matrix.len(),
            outputs.len() * inputs.len(),
            "coefficient count"
        );
        let coefficients = &self.encode_elements(matrix);
        get_kernels().combine_vectors(
            self,
            outputs,
            Combination {
                is_accumulating,
                ..Combination::new(coefficients, inputs)
            },
        );
    }

    /// Computes `output[b] += left[b] * right[b]` for each row-major matrix `b` of the batch.
    ///
    /// The kernels vectorize along `shape.column_count`, so that dimension should be long.
    pub fn add_matrix_products(
        self,
        output: &mut [u8],
        left: &[u8],
        right: &[u8],
        shape: MatrixShape,
    ) {
        let row_bytes = shape.column_count * self.get_element_size_bytes();
        let output_bytes = shape.row_count * row_bytes;
        let left_bytes = shape.row_count * shape.inner_count * self.get_element_size_bytes();
        let right_bytes = shape.inner_count * row_bytes;
        assert_eq!(
            [output.len(), left.len(), right.len()],
            [output_bytes, left_bytes, right_bytes].map(|size| size * shape.batch_count),
            "operand sizes for {shape:?}"
        );
        if left.is_empty() || right.is_empty() {
            return;
        }
        if self == Self::Prime && shape.column_count == 1 {
            let batches = left
                .chunks_exact(left_bytes)
                .zip(right.chunks_exact(right_bytes));
            let pairs = batches.flat_map(|(rows, column)| {
                rows.chunks_exact(right_bytes).map(move |row| (row, column))
            });
            for (sum, (row, column)) in output.as_chunks_mut().0.iter_mut().zip(pairs) {
                let factors = iter_words(row).zip(iter_words(column));
                prime::add_words(
                    sum,
                    factors.map(|(left, right)| prime::multiply_elements(left, right)),
                );
            }
            return;
        }
        let mut outputs = Vec::with_capacity(shape.row_count);
        let mut inputs = Vec::with_capacity(shape.inner_count);
        let operands = left
            .chunks_exact(left_bytes)
            .zip(right.chunks_exact(right_bytes));
        for (output, (coefficients, right)) in output.chunks_exact_mut(output_bytes).zip(operands) {
            outputs.clear();
            outputs.extend(output.chunks_exact_mut(row_bytes));
            inputs.clear();
            inputs.extend(right.chunks_exact(row_bytes));
            get_kernels().combine_vectors(
                self,
                &mut outputs,
                Combination::new(coefficients, &inputs),
            );
        }
    }

    /// Computes `output[o][i] += sum_a input[o][a][i]`, where `a < axis_count` and
    /// `i < inner_count`.
    pub fn add_axis_sums(
        self,
        output: &mut [u8],
        input: &[u8],
        axis_count: usize,
        inner_count: usize,
    ) {
        assert_eq!(input.len(), output.len() * axis_count, "input size");
        if input.is_empty() {
            return;
        }
        let row_bytes = inner_count * self.get_element_size_bytes();
        let blocks = input.chunks_exact(axis_count * row_bytes);
        if self == Self::Binary && inner_count == 1 {
            return get_kernels().add_row_sums(output, input, axis_count);
        }
        if inner_count == 1 {
            for (sum, block) in output.as_chunks_mut().0.iter_mut().zip(blocks) {
                prime::add_words(sum, iter_words(block));
            }
            return;
        }
        let coefficients = &self.encode_elements(&vec![1; axis_count]);
        let mut inputs = Vec::with_capacity(axis_count);
        for (sums, block) in output.chunks_exact_mut(row_bytes).zip(blocks) {
            inputs.clear();
            inputs.extend(block.chunks_exact(row_bytes));
            get_kernels().combine_vectors(
                self,
                &mut [sums],
                Combination::new(coefficients, &inputs),
            );
        }
    }
}

fn iter_words(vector: &[u8]) -> impl Iterator<Item = u64> {
    vector
        .as_chunks()
        .0
        .iter()
        .map(|&word| u64::from_le_bytes(word))
}
