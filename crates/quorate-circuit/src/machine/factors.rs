//! The operands of a product over one tile, and the kernel that multiplies them.

use std::ops::Deref;

use quorate_math::{
    Field, MatrixShape, PermutationShape, add_nibble_matrix_products, add_nibble_products,
    add_permuted_rows,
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
    /// Both operands and the result have two elements per byte.
    PackedElements,
    Matrices(MatrixShape),
    /// The right operand has two elements per byte.
    PackedMatrices(MatrixShape),
    Permutation(PermutationShape),
}

impl Factors<'_> {
    /// Adds the operands to the check, with the indices `first_index` and `first_index + 1`.
    pub fn absorb_operands(&self, backend: &mut impl Backend, first_index: usize) {
        let are_packed = match self.shape {
            ProductShape::PackedElements => [true; 2],
            ProductShape::PackedMatrices(_) => [false, true],
            _ => [false; 2],
        };
        for (side, (start, operand)) in self.operands.iter().enumerate() {
            let term = CheckTerm::Operand(first_index + side);
            absorb_tile(backend, term, *start, operand, are_packed[side]);
        }
    }

    pub fn add_product(&self, field: Field, output: &mut [u8]) {
        let [(_, left), (_, right)] = &self.operands;
        match self.shape {
            ProductShape::Elements => field.add_products(output, left, right),
            ProductShape::PackedElements => add_nibble_products(output, left, right),
            ProductShape::Matrices(shape) => field.add_matrix_products(output, left, right, shape),
            ProductShape::PackedMatrices(shape) => {
                add_nibble_matrix_products(output, left, right, shape)
            }
            ProductShape::Permutation(shape) => add_permuted_rows(output, left, right, shape),
        }
    }
}

/// Adds `tile`, which has two elements per byte if `is_packed`, to the check.
pub(super) fn absorb_tile(
    backend: &mut impl Backend,
    term: CheckTerm,
    offset: usize,
    tile: &[u8],
    is_packed: bool,
) {
    match is_packed {
        true => backend.absorb_nibbles(term, offset, tile),
        false => backend.absorb_term(term, offset, tile),
    }
}
