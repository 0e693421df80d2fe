//! The report on shares equals a cleartext sort.

use crate::fixture::NoHooks;
use crate::report_job::ReportJob;

#[test]
fn small_reports_are_correct() {
    for (party_count, counterparty_count) in [(3, 1), (4, 150), (5, 201), (7, 3_001), (13, 700)] {
        ReportJob::new(party_count, counterparty_count, 0).run_job(&NoHooks);
    }
}

#[test]
fn full_size_report_is_correct_on_a_quorum() {
    let mut job = ReportJob::new(11, 40_000, 0);
    job.cluster.parties.retain(|party| party.index % 3 != 0);
    job.run_job(&NoHooks);
}

#[test]
fn full_size_report_with_a_preparation_is_correct_on_a_quorum() {
    let mut job = ReportJob::new(11, 40_000, 0);
    job.cluster.parties.truncate(7);
    job.run_preparation(&NoHooks);
    job.run_job(&NoHooks);
}
