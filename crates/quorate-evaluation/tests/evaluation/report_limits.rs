//! Known issues of reports that the parties accept, but cannot run within their limits.

use quorate_circuit::report::ReportParameters;
use quorate_circuit::{InputKind, Program};
use quorate_math::SharingParameters;

const DEFAULT_BUDGET_BYTES: usize = 1 << 30;

/// Only the shuffle can sort all rows. This counts the n-t shares that a dealer holds of its bundle, at a byte per bit.
#[test]
#[ignore = "second tier"]
#[should_panic(expected = "of one bundle exceeds DEFAULT_BUDGET_BYTES")]
fn a_bundle_of_a_report_that_sorts_a_long_list_fits_the_default_budget() {
    let row_count = 500_000;
    let mut parameters = ReportParameters {
        rounding_unit_hundredths: 100_000,
        ..ReportParameters::new(row_count, row_count)
    };
    let cluster = SharingParameters::with_default_threshold(16).unwrap();
    parameters.select_algorithm(cluster, cluster.party_count);
    let layout = Program::Report(parameters).get_dealer_layout(cluster.threshold, cluster.is_dealt);
    let share_sizes = layout.into_iter().map(|part| match part.kind {
        InputKind::Bits => part.length,
        InputKind::Integers => part.get_size_bytes(),
    });
    let size_bytes = share_sizes.sum::<usize>() * (cluster.party_count - cluster.threshold);
    assert!(
        size_bytes <= DEFAULT_BUDGET_BYTES,
        "size_bytes={size_bytes} of one bundle exceeds DEFAULT_BUDGET_BYTES"
    );
}
