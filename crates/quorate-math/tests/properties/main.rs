//! Fields, sharings and PRSS, against their definitions.

mod algebra;
mod dealing;
mod nibbles;
mod packing;
mod prss;
