//! Counts the rounds and bytes of a report, by answering its comparisons from cleartext keys.

use bytes::Bytes;

use super::layout::Layout;
use super::parameters::ReportParameters;
use super::stages::{OrderedReport, Report};
use crate::stage::Step;
use crate::{CostEstimate, ProgramContext, ProgramError};

/// Counts the cost of a run in which every pivot is near its expected rank.
pub(crate) fn estimate_cost(
    parameters: &ReportParameters,
    context: &ProgramContext,
) -> Result<CostEstimate, ProgramError> {
    let layout = Layout::new(parameters);
    let report = Report::new(parameters, &layout, context)?;
    count_cost(&report, &simulate_typical_reveals(&report))
}

/// Returns the public outputs of the stages in the run of [`estimate_cost`].
pub(crate) fn estimate_reveals(
    parameters: &ReportParameters,
    context: &ProgramContext,
) -> Vec<Bytes> {
    let layout = Layout::new(parameters);
    Report::new(parameters, &layout, context)
        .map_or(Vec::new(), |report| simulate_typical_reveals(&report))
}

fn simulate_typical_reveals(report: &Report) -> Vec<Bytes> {
    let Some(ordered) = OrderedReport::new(report) else {
        return Vec::new();
    };
    let mut revealed = vec![Bytes::new(); ordered.get_fixed_stage_count()];
    let mut selection = ordered.start_selection();
    // Fibonacci hashing spreads every run of consecutive rows evenly over the ranks.
    let keys = Vec::from_iter(
        (1..=ordered.get_row_count() as u32).map(|row| row.wrapping_mul(0x9e37_79b9)),
    );
    while !selection.is_finished() {
        let partitions = selection.choose_partitions();
        let results = partitions.evaluate_cleartext(&keys);
        selection.apply_partitions(&partitions, &results);
        revealed.push(results.into());
    }
    revealed
}

fn count_cost(report: &Report, revealed: &[Bytes]) -> Result<CostEstimate, ProgramError> {
    // One more stage, which reveals nothing, may precede the release.
    let revealed = [revealed, &[Bytes::new()]].concat();
    let mut cost = CostEstimate::default();
    for stage_index in 0..revealed.len() {
        if let Step::Stage(stage) = report.build_step(&revealed[..stage_index])? {
            cost.add_stage(&stage);
        }
    }
    Ok(cost)
}
