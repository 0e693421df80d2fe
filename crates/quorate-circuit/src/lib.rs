//! Vectorized programs, their compiler and a cleartext evaluator.

pub mod stage;
