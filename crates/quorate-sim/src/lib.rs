//! A seeded simulator, and checkers that test a history against the five promises.

pub mod checker;
pub mod history;
