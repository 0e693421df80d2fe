//! The operands of a product over one tile, and the kernel that multiplies them.

use std::ops::Deref;

use quorate_math::{
    Field, MatrixShape, PermutationShape, add_nibble_matrix_products, add_permuted_rows,
};

use super::buffer::ScratchTile;
use super::{Backend, CheckTerm};

/// The elements of a range, borrowed if they are stored contiguously.
pub(super) enum Tile<'a> {
    Borrowed(&'a [u8]),
    Computed(ScratchTile<'a>),
}

impl Deref for Tile<'_> {
    type Target = [u8];
    fn deref(&self) -> &[u8] {
        match self {
            Self::Borrowed(elements) => elements,
            Self::Computed(elements) => elements,
        }
    }
}

/// The operands of a product term over one tile of its result.
pub(super) struct Factors<'a> {
    /// Each operand with the index of its first element.
    pub operands: [(usize, Tile<'a>); 2],
    pub shape: ProductShape,
}

#[derive(Clone, Copy)]
pub(super) enum ProductShape {
    Elements,
    Matrices(MatrixShape),
    /// The right operand has two elements per byte.
    PackedMatrices(MatrixShape),
    Permutation(PermutationShape),
}

impl Factors<'_> {
    /// Adds the operands to the check, with the indices `first_index` and `first_index + 1`.
    pub fn absorb_operands(&self, backend: &mut impl Backend, first_index: usize) {
        let [(left_start, left), (right_start, right)] = &self.operands;
        backend.absorb_term(CheckTerm::Operand(first_index), *left_start, left);
        match self.shape {
            ProductShape::PackedMatrices(_) => {
                backend.absorb_packed_operand(first_index + 1, *right_start, right)
            }
            _ => backend.absorb_term(CheckTerm::Operand(first_index + 1), *right_start, right),
        }
    }

    pub fn add_product(&self, field: Field, output: &mut [u8]) {
        let [(_, left), (_, right)] = &self.operands;
        match self.shape {
            ProductShape::Elements => field.add_products(output, left, right),
            ProductShape::Matrices(shape) => field.add_matrix_products(output, left, right, shape),
            ProductShape::PackedMatrices(shape) => {
                add_nibble_matrix_products(output, left, right, shape)
            }
            ProductShape::Permutation(shape) => add_permuted_rows(output, left, right, shape),
        }
    }
}
