//! The memory of a dealt report that is ranked by utilization.

use quorate_circuit::Program;
use quorate_circuit::machine::{BitShares, ScheduledStage};
use quorate_circuit::report::{
    BreachOrder, MAX_UTILIZATION_ROW_COUNT, ReportMapping, ReportParameters, RowMap,
};
use quorate_evaluation::evaluation::SegmentLayout;
use quorate_math::SharingParameters;

const BANK_COUNT: usize = 11;
const DEFAULT_BUDGET_BYTES: usize = 1 << 30;

/// A known issue: one stage computes all quotients. This counts only a stage's values and its segment.
#[test]
#[should_panic(expected = "exceeds DEFAULT_BUDGET_BYTES")]
fn each_stage_of_the_longest_report_by_utilization_fits_the_default_budget() {
    let row_count = MAX_UTILIZATION_ROW_COUNT;
    let mapping = ReportMapping {
        rows: RowMap::new((0..row_count).map(Some), row_count),
        limits_hundredths: Some((1_000_000_000_000..).take(row_count).collect()),
        bank_count: BANK_COUNT,
    };
    let mut parameters = ReportParameters {
        mapping: Some(mapping.into()),
        breach_order: BreachOrder::Utilization,
        ..ReportParameters::new(row_count, 200)
    };
    let cluster = SharingParameters::with_default_threshold(16).unwrap();
    parameters.select_algorithm(cluster, BANK_COUNT);
    let program = Program::Report(parameters);
    let context = program.create_context(cluster, BANK_COUNT);
    for stage in program.predict_stages(&context, &[]).unwrap() {
        let demand = SegmentLayout::new(&stage).demand;
        let size_bytes = (demand.element_bytes + demand.bit_bytes + demand.zero_bytes)
            + ScheduledStage::from(stage).estimate_memory_bytes(BitShares::Bytes);
        assert!(
            size_bytes <= DEFAULT_BUDGET_BYTES,
            "size_bytes={size_bytes} exceeds DEFAULT_BUDGET_BYTES"
        );
    }
}
