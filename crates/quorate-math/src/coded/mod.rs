//! The algebra of coded inputs, modulo 2^61-1. `docs/design/coded-inputs.md` has the protocol.
//!
//! The rows of an input are cut into equal *blocks*, which are shared with degree 2t:
//!
//! ```text
//! share of party i = mask share i (from its seeds) + public part i (blocks of the public vector)
//! piece of party i = Reed-Solomon symbol i of the public vector
//! ```
//!
//! Every vector here is a sequence of blocks, and every map acts on all elements of a block alike. The size of
//! a block follows from the arguments, so the same functions map the data and any linear hash of its blocks.

mod layout;
mod scheme;
mod seed_table;
mod tags;
#[cfg(test)]
mod tests;

pub use layout::BlockLayout;
pub use scheme::CodedScheme;
pub use tags::TagHashes;

const FIELD: crate::Field = crate::Field::Prime;
const ELEMENT_BYTES: usize = FIELD.get_element_size_bytes();
