//! The concentration report: the largest combined exposures of all banks.
//!
//! `docs/report.md` describes the algorithm.

mod adaptive;
mod clos;
mod cost;
mod digits;
mod input;
mod keys;
mod layout;
mod output;
mod parameters;
mod query;
mod sample;
mod selection;
mod shuffle;
mod stages;
mod tuning;

pub use output::ReportRow;
pub use parameters::{
    AMOUNT_LIMIT_HUNDREDTHS, MAX_COUNTERPARTY_COUNT, ReportParameters, ReportView,
};

pub(crate) use cost::estimate_cost;
pub(crate) use stages::build_step;
