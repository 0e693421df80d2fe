//! Vectorized programs, their compiler and a cleartext evaluator.

pub mod cleartext;
pub mod machine;
pub mod stage;

mod program;
pub mod report;

pub use cleartext::evaluate_cleartext;
pub use program::{InputKind, InputPart, Program, ProgramContext, ProgramError};
