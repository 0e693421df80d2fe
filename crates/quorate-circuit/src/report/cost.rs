//! Builds the typical stages of a full shuffle, by answering its comparisons from cleartext keys.

use bytes::Bytes;

use super::layout::Layout;
use super::parameters::ReportParameters;
use super::stages::{OrderedReport, Report};
use crate::stage::{Stage, Step};
use crate::{ProgramContext, ProgramError};

/// Passes the stages of a run in which every pivot is near its expected rank to `visit`.
pub(super) fn visit_typical_stages(
    parameters: &ReportParameters,
    context: &ProgramContext,
    visit: &mut dyn FnMut(Stage),
) -> Result<(), ProgramError> {
    let layout = Layout::new(parameters);
    let report = Report::new(parameters, &layout, context)?;
    // One more stage, which reveals nothing, may precede the release.
    let revealed = simulate_typical_reveals(&report);
    for stage_index in 0..=revealed.len() {
        if let Step::Stage(stage) = report.build_step(&revealed[..stage_index])? {
            visit(stage);
        }
    }
    Ok(())
}

/// Returns the public outputs of the stages in the run of [`visit_typical_stages`].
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
        let partitions = ordered.choose_partitions(&selection);
        let results = partitions.evaluate_cleartext(&keys);
        selection.apply_partitions(&partitions, &results);
        revealed.push(results.into());
    }
    revealed
}
