//! The report on shares equals a cleartext sort.

use quorate_circuit::ProgramContext;
use quorate_circuit::report::ReportParameters;
use quorate_circuit::report::TopKAlgorithm::{FilterFirst, Shuffle};

use crate::fixture::NoHooks;
use crate::report_job::ReportJob;

#[test]
fn small_reports_are_correct() {
    for (party_count, counterparty_count) in [(3, 1), (4, 150), (5, 201), (7, 3_001), (13, 700)] {
        ReportJob::new(party_count, counterparty_count, 0).run_job(&NoHooks);
    }
}

#[test]
fn any_dealers_and_any_mix_of_encodings_give_a_correct_report() {
    for (dealers, bit_input_banks) in [
        (&[0, 6][..], 0..0),
        (&[2, 3], 0..0),
        (&[2, 3, 4], 1..3),
        (&[0, 5, 6], 0..7),
    ] {
        for (counterparty_count, top_count, algorithm) in [
            (2, 1, Shuffle),
            (2, 1, FilterFirst),
            (777, 20, Shuffle),
            (777, 20, FilterFirst),
            (50, 50, Shuffle),
        ] {
            let context = ProgramContext {
                dealers: dealers.into(),
                ..ProgramContext::with_banks(2, 0..7)
            };
            let parameters = ReportParameters {
                algorithm,
                unavailable_algorithm_number: Some(Shuffle as u32),
                ..ReportParameters::new(counterparty_count, top_count)
            };
            let banks = Vec::from_iter(bit_input_banks.clone());
            let has_phases = banks.is_empty() && algorithm == FilterFirst;
            let mut job = ReportJob::with_bit_inputs(context, parameters, &banks, 0);
            if has_phases {
                job.run_preparation(&NoHooks);
            }
            job.run_job(&NoHooks);
        }
    }
}

#[test]
#[ignore = "second tier"]
fn full_size_report_is_correct_on_a_quorum() {
    let mut job = ReportJob::new(11, 40_000, 0);
    job.cluster.parties.retain(|party| party.index % 3 != 0);
    job.run_job(&NoHooks);
}

#[test]
#[ignore = "second tier"]
fn full_size_report_with_a_preparation_is_correct_on_a_quorum() {
    let mut job = ReportJob::new(11, 40_000, 0);
    job.cluster.parties.truncate(7);
    job.run_preparation(&NoHooks);
    job.run_job(&NoHooks);
}
