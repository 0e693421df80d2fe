//! Fields, Shamir sharing, Reed-Solomon coding, PRSS and their SIMD kernels.

mod field;

pub use field::{Field, MatrixShape};
