//! Tests of the engine and its components.

mod components;
mod tentative_plan;
