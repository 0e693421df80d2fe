//! One party's computation on shares, with no messages or timers.

#![warn(unreachable_pub)]

pub mod dealing;
pub mod evaluation;
pub mod packed_bundle;
