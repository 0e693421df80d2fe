//! The two fields that values are shared in.

use serde::{Deserialize, Serialize};

/// A finite field. Scalars are `u64`; vectors are byte slices of little-endian elements.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Field {
    /// GF(2^8) with the AES polynomial; one byte per element.
    Binary,
    /// Integers modulo 2^61-1; eight bytes per element.
    Prime,
}

/// Dimensions of `batch_count` row-major products (`row_count` x `inner_count`) times
/// (`inner_count` x `column_count`).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MatrixShape {
    /// Number of independent products.
    pub batch_count: usize,
    /// Rows of the left operand and of the result.
    pub row_count: usize,
    /// Columns of the left operand and rows of the right operand.
    pub inner_count: usize,
    /// Columns of the right operand and of the result.
    pub column_count: usize,
}
