//! How much randomness the coming stages of a job consume.

use bytes::Bytes;
use quorate_circuit::stage::{Stage, Step};
use quorate_circuit::{Program, ProgramContext};

use super::{Stock, StockOutput};
use crate::context::Context;
use crate::dealing::Demand;
use crate::evaluation::SegmentLayout;

/// The most stages that are forecast at a time.
const MAX_FORECAST_COUNT: usize = 64;
/// A stage that depends on an unknown reveal is dealt at this multiple of its typical size.
const ESTIMATE_MARGIN_FACTOR: usize = 2;

/// The expected shape of one stage.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Forecast {
    pub demand: Demand,
    pub layer_count: usize,
    /// Whether the plan and all reveals that the stage depends on are known.
    pub is_exact: bool,
}

impl Forecast {
    /// Returns the exact forecast of `stage`.
    pub fn from_stage(stage: &Stage) -> Self {
        Self {
            demand: SegmentLayout::new(stage).demand,
            layer_count: stage.get_round_count(),
            is_exact: true,
        }
    }
}

/// Returns the forecasts, by stage index, of the stages after those with the outputs `revealed`.
/// The stages after the next reveal are estimated from a typical run, so their forecasts do not
/// change until they are exact.
pub fn forecast_stages(
    program: &Program,
    context: &ProgramContext,
    mut revealed: Vec<Bytes>,
) -> Vec<(u32, Forecast)> {
    let (mut forecasts, mut typical_reveals) = (Vec::new(), None);
    while forecasts.len() < MAX_FORECAST_COUNT
        && let Ok(Step::Stage(stage)) = program.build_step(context, &revealed)
    {
        let (stage_index, mut forecast) = (revealed.len(), Forecast::from_stage(&stage));
        if typical_reveals.is_some() {
            forecast.demand = forecast.demand.scale(ESTIMATE_MARGIN_FACTOR);
            forecast.is_exact = false;
        }
        forecasts.push((stage_index as u32, forecast));
        if !stage.openings.iter().any(|opening| opening.is_revealed) {
            revealed.push(Bytes::new());
            continue;
        }
        let reveals = typical_reveals.get_or_insert_with(|| program.estimate_reveals(context));
        match reveals.get(..=stage_index) {
            Some(reveals) => revealed = reveals.to_vec(),
            None => break,
        }
    }
    forecasts
}

impl Stock {
    /// Returns whether `stage_index` has an exact forecast.
    pub fn is_forecast_exact(&self, stage_index: u32) -> bool {
        (self.forecasts.get(&stage_index)).is_some_and(|forecast| forecast.is_exact)
    }

    /// Runs `forecast`, whose output replaces all forecasts.
    pub fn start_forecast(
        &mut self,
        context: &mut Context,
        forecast: impl FnOnce() -> Vec<(u32, Forecast)> + Send + 'static,
    ) {
        self.forecast_count += 1;
        let count = self.forecast_count;
        self.spawn_task(context, move || StockOutput::Forecasts(count, forecast()));
    }

    /// Replaces the forecast of one stage. [`Self::advance`] must follow.
    pub fn set_forecast(&mut self, stage_index: u32, forecast: Forecast) {
        self.is_changed |= self.forecasts.insert(stage_index, forecast) != Some(forecast);
    }

    pub(super) fn set_forecasts(&mut self, count: u64, forecasts: Vec<(u32, Forecast)>) {
        if count == self.forecast_count {
            self.forecasts = forecasts.into_iter().collect();
        }
    }
}
