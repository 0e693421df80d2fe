//! The vectorized builder and its compiler.
//!
//! [`Builder`] records an expression graph in which any two vectors may be multiplied. Compilation
//! merges sums (`fusion`), turns secret products into openings at two layers per round
//! (`lowering`), and drops the nodes that nothing reads (`pruning`).

mod builder;
mod fusion;
mod graph;
mod lowering;
mod pruning;
#[cfg(test)]
mod tests;

pub use builder::Builder;
pub(crate) use builder::count_contiguous_elements;
