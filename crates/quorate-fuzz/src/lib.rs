//! Fuzz targets for the wire and file decoders, with valid inputs to start from.
//!
//! A target panics if it finds a fault. `scripts/fuzz` runs the targets under libFuzzer, and this
//! crate's tests run them on seeded mutations.

// This crate is test code: a panic is how it reports a fault.
#![allow(clippy::unwrap_used)]

#[allow(dead_code, reason = "shared with the client's scenario tests")]
#[path = "../../quorate/tests/scenarios/cluster.rs"]
mod cluster;
mod files;
mod fixture;
mod programs;
mod wire;
#[allow(dead_code, reason = "shared with the client's scenario tests")]
#[path = "../../quorate/tests/scenarios/world.rs"]
mod world;

/// One decoder under test.
pub struct Target {
    /// Selects the target in `scripts/fuzz`.
    pub name: &'static str,
    /// Decodes one input and checks the outcome.
    pub run_input: fn(&[u8]),
    /// Returns valid inputs.
    pub build_seeds: fn() -> Vec<Vec<u8>>,
}

/// All targets.
pub const TARGETS: [Target; 10] = [
    files::TABLE,
    files::WORKBOOK,
    files::ROSTER,
    files::AUDIT,
    wire::STREAM,
    wire::MESSAGE,
    wire::REQUEST,
    wire::RESPONSE,
    programs::CONTENT,
    programs::PROGRAM,
];

/// Returns the target with this `name`.
pub fn find_target(name: &str) -> Option<&'static Target> {
    TARGETS.iter().find(|target| target.name == name)
}
