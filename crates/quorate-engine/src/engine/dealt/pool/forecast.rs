//! How much randomness the coming stages of a job consume.

use bytes::Bytes;
use quorate_circuit::stage::{Stage, Step};
use quorate_circuit::{Program, ProgramContext};
use quorate_evaluation::dealing::Demand;
use quorate_evaluation::evaluation::SegmentLayout;

/// The most stages that are forecast at a time.
const MAX_FORECAST_COUNT: usize = 64;
/// The bounds of the multiple of its typical size at which a stage is dealt before it is known.
const MIN_MARGIN_FACTOR: usize = 2;
const MAX_MARGIN_FACTOR: usize = 32;

/// The expected shape of one stage.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Forecast {
    pub demand: Demand,
    pub layer_count: usize,
    /// Whether the plan and all reveals that the stage depends on are known.
    pub is_exact: bool,
}

impl Forecast {
    /// Returns the exact forecast of `stage`.
    pub(crate) fn from_stage(stage: &Stage) -> Self {
        Self {
            demand: SegmentLayout::new(stage).demand,
            layer_count: stage.get_round_count(),
            is_exact: true,
        }
    }
}

/// Returns the forecasts, by stage index, of the stages after those with the outputs `revealed`.
/// They are exact up to the next reveal.
pub(crate) fn forecast_stages(
    program: &Program,
    context: &ProgramContext,
    mut revealed: Vec<Bytes>,
) -> Vec<(u32, Forecast)> {
    let mut forecasts = Vec::new();
    while forecasts.len() < MAX_FORECAST_COUNT
        && let Ok(Step::Stage(stage)) = program.build_step(context, &revealed)
    {
        forecasts.push((revealed.len() as u32, Forecast::from_stage(&stage)));
        if stage.openings.iter().any(|opening| opening.is_revealed()) {
            forecasts.extend(estimate_stages(program, context, &revealed));
            break;
        }
        revealed.push(Bytes::new());
    }
    forecasts
}

/// Returns the forecasts of the stages after the next one: the program's bounds, or else a typical run
/// with a margin. Their sizes do not depend on actual reveals, so a segment is not dealt again until
/// its forecast is exact.
fn estimate_stages(
    program: &Program,
    context: &ProgramContext,
    revealed: &[Bytes],
) -> Vec<(u32, Forecast)> {
    let stage_index = revealed.len();
    if let Some(stages) = program.predict_stages(context, revealed) {
        let bounds = stages.iter().map(|stage| Forecast {
            is_exact: false,
            ..Forecast::from_stage(stage)
        });
        return (stage_index as u32 + 1..).zip(bounds).collect();
    }
    let reveals = program.estimate_reveals(context);
    let forecast_stage = |index: usize| match program.build_step(context, &reveals[..index]) {
        Ok(Step::Stage(stage)) => Some(Forecast::from_stage(&stage)),
        _ => None,
    };
    let typical: Vec<_> = (stage_index..=reveals.len())
        .map_while(forecast_stage)
        .collect();
    let add_margin = |pair: &[Forecast]| {
        // A small stage varies most, and rarely has more than half the bits of the one before it.
        let factor = (pair[0].demand.bit_bytes / 2).checked_div(pair[1].demand.bit_bytes);
        let factor = (factor.unwrap_or(0)).clamp(MIN_MARGIN_FACTOR, MAX_MARGIN_FACTOR);
        Forecast {
            demand: pair[1].demand.scale_counts(factor),
            is_exact: false,
            ..pair[1]
        }
    };
    (stage_index as u32 + 1..)
        .zip(typical.windows(2).map(add_margin))
        .collect()
}
