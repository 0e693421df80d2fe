//! What parties and clients derive from one report of a set.

use quorate_circuit::Program;
use quorate_circuit::report::{ReportMapping, SetReport};

use super::{Specification, SpecificationError, is_view_allowed};
use crate::content_id::ContentId;
use quorate_types::ids::Digest;
use quorate_types::roster::Roster;

/// Returns the blob with the rows and limits of `report`.
pub fn get_table_id(report: &SetReport) -> ContentId {
    ContentId {
        digest: Digest(report.table_digest),
        size_bytes: report.table_size_bytes,
    }
}

/// Returns the validated program of `report`, and the rest of its `table`, which parties do not read.
/// The job has `bank_count` slots, which are more than the table states if banks have joined its series.
pub fn decode_table<'a>(
    roster: &Roster,
    bank_count: usize,
    report: &SetReport,
    table: &'a [u8],
) -> Result<(Program, &'a [u8]), SpecificationError> {
    let (mut mapping, rest) = postcard::take_from_bytes::<ReportMapping>(table)
        .map_err(|error| SpecificationError::Program(error.to_string()))?;
    mapping.widen_totals(bank_count);
    (report.attach_mapping(mapping).map(Program::Report))
        .and_then(|mut program| {
            program.adapt_algorithm(roster.get_parameters());
            program
                .validate_bank_count(bank_count)
                .map(|()| (program, rest))
        })
        .map_err(|error| SpecificationError::Program(error.to_string()))
}

impl Specification {
    /// Checks that each recipient of `report` is one of the job, and is entitled to its view.
    pub(super) fn check_report(
        &self,
        roster: &Roster,
        report: &SetReport,
    ) -> Result<(), SpecificationError> {
        super::check_size(
            "table of a report",
            get_table_id(report),
            super::MAX_COUNTERPARTY_LIST_BYTES,
        )?;
        let program = Program::Report(report.parameters.clone());
        let is_entitled = |&member: &usize| {
            (self.recipients.iter()).any(|entry| {
                usize::from(entry.member.0) == member && is_view_allowed(&program, roster, entry)
            })
        };
        (report.recipients.iter().all(is_entitled).then_some(()))
            .ok_or(SpecificationError::Recipients)
    }
}
