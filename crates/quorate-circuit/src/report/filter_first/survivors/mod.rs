//! The stages from the filter's flags to the top rows, with the tables of a preparation.

mod compaction;
mod counter;
mod pivots;
mod ranking;
mod scatter;
mod slots;
#[cfg(test)]
mod tests;

pub(in crate::report) use compaction::PreparedCompaction;
pub(in crate::report) use counter::{CountSetup, MaskedCounts};
pub(in crate::report) use pivots::SurvivorCounts;
pub(in crate::report) use ranking::PreparedRanking;
