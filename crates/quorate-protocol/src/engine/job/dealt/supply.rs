//! Connects a job to its stock: tells it where the job stands, and takes each stage's segment.

use std::sync::Arc;

use super::EPOCHS_PER_RETRY;
use crate::context::Context;
use crate::dealing::SegmentId;
use crate::engine::error::AttemptError;
use crate::engine::job::Job;
use crate::engine::shared::Shared;
use crate::engine::snapshot::Snapshot;
use crate::engine::stock::{Consumer, Forecast, MAX_STAGE_COUNT, Stock, forecast_stages};
use crate::evaluation::{JobRandomness, SegmentLayout};
use crate::ids::PartyId;
use crate::time::TICK_INTERVAL;

impl Job {
    /// Returns the stock, if the randomness is dealt.
    pub fn get_stock_mut(&mut self) -> Option<&mut Stock> {
        Some(&mut self.dealt.as_mut()?.stock)
    }

    /// Returns the current attempt, and the segment that it has consumed last.
    pub fn get_consumed_segment(&self) -> Option<(u32, SegmentId)> {
        Some((self.attempt, self.dealt.as_ref()?.epoch.consumed_segment?))
    }

    /// Asks `peer` for the corrections that may have been lost on its link.
    pub(in crate::engine::job) fn request_lost_corrections(
        &self,
        context: &mut Context,
        peer: PartyId,
    ) {
        if let Some(dealt) = &self.dealt {
            dealt.stock.request_lost_corrections(context, peer);
        }
    }

    /// Ends the job, and returns its stock.
    pub fn into_stock(self) -> Option<Stock> {
        Some(self.dealt?.stock)
    }

    /// Returns the size of the extracted segments, and that of the corrections that wait.
    pub fn get_stock_sizes_bytes(&self) -> (usize, usize) {
        (self.dealt.as_ref()).map_or((0, 0), |dealt| dealt.stock.get_sizes_bytes())
    }

    /// Returns the memory of the segments that the job deals now.
    pub(in crate::engine::job) fn get_reserved_bytes(&self) -> usize {
        (self.dealt.as_ref()).map_or(0, |dealt| dealt.stock.get_reserved_bytes())
    }

    pub(super) fn advance_stock(
        &mut self,
        context: &mut Context,
        shared: &mut Shared,
    ) -> Result<(), AttemptError> {
        let (base, rank) = (self.find_expected_base(), self.get_rank());
        let Some(dealt) = &mut self.dealt else {
            return Ok(());
        };
        let (Some(run), Some(base)) = (&mut self.run, base) else {
            dealt.stock.clear(context);
            return Ok(());
        };
        let stage_index = base.checkpoint.revealed.len() as u32;
        if stage_index >= MAX_STAGE_COUNT {
            return Err(AttemptError::from_evaluation("it has too many stages"));
        }
        let (stock, lacks_base) = (&mut dealt.stock, dealt.epoch.lacks_base);
        let awaited_forecast = (run.execution.get_stage())
            .filter(|_| !lacks_base && run.execution.randomness.is_none())
            .map(Forecast::from_stage);
        if let Some(forecast) = awaited_forecast {
            stock.set_forecast(stage_index, forecast);
        }
        let consumer = Consumer {
            attempt: self.attempt,
            stage_index,
            rank,
            // A job without a base has no stage to be admitted for, and keeps its admission.
            is_admitted: self.is_admitted || (lacks_base && stock.is_admitted()),
            lacks_base,
            may_claim: self.assignment.is_final || self.attempt == 0,
            members: self.committee.get_receivers(),
            handoff_stages: dealt.handoff.list_needed_stages(),
            limit_bytes: None,
        };
        stock.advance_state(context, shared, consumer);
        let is_outdated = |previous_index: u32| {
            previous_index != stage_index
                && !(stock.is_forecast_exact(stage_index)
                    && stock.is_forecast_exact(stage_index + 1))
        };
        let is_computed = run.execution.get_stage().is_some() || stock.is_admitted();
        if is_computed && dealt.epoch.forecast_index.is_none_or(is_outdated) {
            dealt.epoch.forecast_index = Some(stage_index);
            let (assignment, revealed) =
                (self.assignment.clone(), base.checkpoint.revealed.clone());
            stock.start_forecast(context, move || {
                forecast_stages(&assignment.program, &assignment.program_context, revealed)
            });
        }
        // A claim names no plan. Only the decided one consumes segments, once the job is bound to it.
        let is_unbound = self.assignment.is_final && !stock.may_consume(self.assignment.plan);
        let segment = (awaited_forecast.filter(|_| !is_unbound))
            .and_then(|forecast| stock.find_segment(stage_index, forecast.demand));
        dealt.epoch.lacks_segment = awaited_forecast.is_some() && segment.is_none();
        if let Some((id, segment)) = segment.filter(|_| self.assignment.is_final)
            && let Some(stage) = run.execution.get_stage()
        {
            let (plan, attempt) = (self.assignment.plan, self.attempt);
            let shares = Some((SegmentLayout::new(stage), segment));
            let randomness =
                JobRandomness::with_dealt_shares(plan, attempt, base.masks.clone(), shares);
            run.execution.randomness = Some(Arc::new(randomness));
            tracing::debug!(?plan, stage_index, id.generation, "segment consumed");
            dealt.epoch.consumed_segment = Some(id);
        }
        Ok(())
    }

    pub(super) fn run_stock_timers(&mut self, context: &mut Context, shared: &mut Shared) {
        if let (Some(dealt), Some(run)) = (&mut self.dealt, &self.run) {
            if dealt.epoch.lacks_segment && run.execution.is_loading() {
                shared.statistics.randomness_wait_ms += TICK_INTERVAL.as_millis() as u64;
            }
            dealt.stock.handle_tick(context, shared);
        }
    }

    /// Returns the snapshot before the current stage. While the base of an epoch is undecided, that
    /// is probably this party's latest snapshot, so dealing overlaps the decision.
    fn find_expected_base(&self) -> Option<Arc<Snapshot>> {
        let base = self.run.as_ref()?.execution.get_base();
        let latest = (self.commit.get_cache().filter(|_| self.lacks_base()))
            .map(|cache| &cache.snapshot)
            .filter(|snapshot| {
                snapshot.mark.attempt / EPOCHS_PER_RETRY == self.attempt / EPOCHS_PER_RETRY
            });
        Some(latest.unwrap_or(base).clone())
    }
}
