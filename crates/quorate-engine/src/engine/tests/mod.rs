//! Tests of the engine and its components.

pub(super) mod components;
mod last_attempt;
mod second_sample;
pub(super) mod tentative_plan;
