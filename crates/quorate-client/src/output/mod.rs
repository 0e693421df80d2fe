//! Fetches results, and verifies their audit documents.

pub(crate) mod audit;
pub(crate) mod export;
pub(crate) mod reconstruction;
pub(crate) mod result;
pub(crate) mod series_results;
mod skip_flags;
pub(crate) mod stale_inputs;
mod unique_names;
pub(crate) mod verdict;
