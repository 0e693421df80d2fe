//! Release 0.4.0 failed the reports of a set that had more slots than its holder rule counts, and stored no such
//! failure before the archive entry. Every start evaluates those plans again, and must keep their outcome.

use quorate_api::plan::{InputRecord, JobFailure, Plan};
use quorate_circuit::report::ReportParameters;

/// Returns the failure of `report`, a report of a set, if release 0.4.0 may have decided `plan` and failed it.
pub(crate) fn check_earlier_rule(plan: &Plan, report: &ReportParameters) -> Result<(), JobFailure> {
    let is_of_earlier_release = |record: &InputRecord| {
        !record.is_upgraded && (record.get_terms()).is_some_and(|terms| terms.approvals.is_none())
    };
    let slot_count = plan.inputs.len();
    match report.holder_rule.map(|rule| rule.get_bank_capacity()) {
        Some(capacity)
            if slot_count > capacity && plan.inputs.iter().flatten().all(is_of_earlier_release) =>
        {
            Err(JobFailure::Execution(format!(
                "min_holders was set for at most {capacity} banks, and the job has {slot_count}, whose inputs \
                 are all of release 0.4.0; later occurrences count them all"
            )))
        }
        _ => Ok(()),
    }
}
