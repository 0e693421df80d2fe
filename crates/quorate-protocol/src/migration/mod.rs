//! What the stored data of earlier releases needs.

pub(crate) mod bit_inputs;
mod dimensions;
pub(crate) mod holder_rule;
pub(crate) mod register_index;
pub(crate) mod results;
