//! The concentration report: the largest combined exposures of all banks.
//!
//! `docs/report.md` describes the algorithm.

mod clos;
mod input;
mod layout;
mod output;
mod parameters;
mod tuning;

pub use output::ReportRow;
pub use parameters::{
    AMOUNT_LIMIT_HUNDREDTHS, MAX_COUNTERPARTY_COUNT, ReportParameters, ReportView,
};

pub(crate) fn build_step(
    _: &ReportParameters,
    _: &crate::ProgramContext,
    _: &[bytes::Bytes],
) -> Result<crate::stage::Step, crate::ProgramError> {
    Err(crate::ProgramError::InvalidParameters(
        "the report has no stages yet".into(),
    ))
}
