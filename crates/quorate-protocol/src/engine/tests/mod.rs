//! Tests of the engine and its components.

mod tentative_plan;
