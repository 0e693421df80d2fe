//! Vectorized programs, their compiler and a cleartext evaluator.

pub mod stage;

mod program;
pub mod report;

pub use program::{InputKind, InputPart, Program, ProgramContext, ProgramError};
