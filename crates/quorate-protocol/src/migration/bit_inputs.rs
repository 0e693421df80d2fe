//! Recognizes the bit-encoded inputs of release 0.1.0, which [`quorate_circuit::migration`] converts.

use std::sync::Arc;

use quorate_api::dealt_bundle::DealtHeader;
use quorate_api::plan::{BundleId, Plan, is_earlier_tag};
use quorate_circuit::migration::BitEncoding;
use quorate_circuit::report::ReportParameters;
use quorate_circuit::{InputKind, InputPart, Program};
use quorate_math::SharingParameters;
use quorate_types::roster::Roster;

use super::dimensions::{find_network_radices, find_sample};

/// Returns the parts of a bit-encoded input to `program`, if it can have one. The matrices of a shuffle
/// and the digits of a sample follow the amounts, and are not read.
fn find_bit_layout(program: &Program) -> Option<Vec<InputPart>> {
    let report = program.get_report()?;
    let mut parts = vec![BitEncoding::from_report(report)?.get_part()];
    if !report.has_comparisons() {
        return Some(parts);
    }
    let mut add_part = |count: usize, radices: &[usize], is_bank_randomness| {
        parts.push(InputPart {
            kind: InputKind::Bits,
            length: (radices
                .iter()
                .map(|radix| (count * radix).next_multiple_of(128)))
            .sum(),
            is_bank_randomness,
        })
    };
    let radices = find_network_radices(report.counterparty_count, report.shuffle_stage_count);
    let row_count: usize = radices.iter().product();
    add_part(
        row_count,
        &[&radices, &radices[..radices.len() - 1]].concat(),
        true,
    );
    if let Some((size, _)) = find_sample(row_count, report.get_result_row_count()) {
        let radix = (72 * row_count).isqrt().isqrt();
        add_part(
            size,
            &[radix, radix, row_count.div_ceil(radix * radix)],
            false,
        );
    }
    Some(parts)
}

/// Returns the program that runs in place of `program`, if `plan` has bit-encoded inputs.
pub(crate) fn find_converting_program(
    program: &Program,
    plan: &Plan,
    roster: &Roster,
) -> Option<Arc<Program>> {
    // Such an input was submitted to the first parties, also if it has been reshared since.
    let parameters = roster.get_ancestor(0)?.get_parameters();
    let layout = std::cell::LazyCell::new(|| find_bit_layout(program));
    let mut converted_banks = plan.get_included_banks();
    converted_banks.retain(|&bank| {
        plan.inputs[bank].as_ref().is_some_and(|record| {
            record.terms.is_none()
                && is_earlier_tag(record.amounts_tag)
                && (layout.iter()).any(|layout| has_layout(&record.bundle, layout, parameters))
        })
    });
    let report = program
        .get_report()
        .filter(|_| !converted_banks.is_empty())?;
    Some(Arc::new(Program::Report(ReportParameters {
        converted_banks,
        ..report.clone()
    })))
}

fn has_layout(bundle: &BundleId, layout: &[InputPart], parameters: SharingParameters) -> bool {
    match parameters.is_dealt {
        true => {
            bundle.header.size_bytes
                == DealtHeader::compute_v1_size_bytes(layout, parameters) as u64
        }
        false => (bundle.parts.iter().map(|part| part.size_bytes))
            .eq(layout.iter().map(|part| part.get_size_bytes() as u64)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_main_job_has_the_parts_of_release_0_1_0() {
        let parts = find_bit_layout(&Program::Report(ReportParameters::new(40_000, 200))).unwrap();
        assert_eq!(
            Vec::from_iter(parts.iter().map(|part| (
                part.kind,
                part.length,
                part.is_bank_randomness
            ))),
            [
                (InputKind::Bits, 2_043_264, false),
                (InputKind::Bits, 22_909_440, true),
                (InputKind::Bits, 17_152, false)
            ]
        );
    }
}
