//! Vectorized programs, their compiler and a cleartext evaluator.

pub mod cleartext;
pub mod custom;
pub mod machine;
pub mod migration;
pub mod stage;

mod checksum;
mod compiler;
mod conversion;
mod dealt_mask;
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
    CostEstimate, DerivedInput, InputKind, InputPart, Phase, Program, ProgramContext, ProgramError,
};
pub use report::filter_first::PackedMask;
pub use stage::OutputFormat;

/// The version of the mapping from programs to stages and dealers' bundles. Releases up to 0.3.0 count as 0.
///
/// Every label of randomness covers it, so two compilers never use one mask for two values. Raise it with
/// any change to that mapping. Unfinished jobs are then recomputed from their inputs after the upgrade.
pub const COMPILER_VERSION: u32 = 2;
