//! Vectorized programs, their compiler and a cleartext evaluator.

pub mod cleartext;
pub mod custom;
pub mod machine;
pub mod stage;

mod compiler;
pub mod gadgets;
mod integer;
mod planner;
mod program;
pub mod report;
#[cfg(test)]
mod testing;

pub use cleartext::evaluate_cleartext;
pub use compiler::Builder;
pub use program::{
    CostEstimate, InputKind, InputPart, Phase, Program, ProgramContext, ProgramError,
};
