//! The dealt randomness of one job at one party, from the job's creation to its result.
//!
//! A dealing belongs to a job, a continuity value, a stage and a *generation*, but to no plan or
//! attempt. The register of that stage and generation decides a [`Claim`], which names the dealers
//! and the only attempt that may consume the segment. Unclaimed dealings therefore
//! outlive tentative plans and epochs.

mod claim_search;
mod claims;
mod continuity;
mod corrections;
mod dealers;
mod entry;
#[cfg(test)]
mod fixture;
mod forecast;
mod open_epoch;
mod open_jobs;
mod spooling;
mod state;
mod window;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use quorate_api::pairwise_keys::PairwiseKeys;
use quorate_evaluation::dealing::{Demand, PartId, Segment, SegmentId};
use quorate_types::continuity::ContinuityValue;
use quorate_types::ids::{JobDigest, PartyId, PartySet, PlanDigest};
use quorate_types::time::Timestamp;
use serde::{Deserialize, Serialize};

use self::claims::Claim;
pub(crate) use self::claims::{Decision, MAX_STAGE_COUNT};
use self::corrections::{
    CorrectionExchange, add_correction, answer_query, cancel_corrections, queue_correction,
    request_sent_correction,
};
use self::dealers::{DealerSelector, record_holdings};
use self::entry::Entry;
pub(crate) use self::forecast::{Forecast, forecast_stages};
use self::open_epoch::{OpenEpoch, OpenReport};
pub(crate) use self::open_jobs::OpenJobs;
use self::state::PoolState;
use self::window::Window;
use crate::engine::attempt::Attempt;
use crate::engine::context::Context;
use crate::engine::resources::JobContext;
use crate::engine::withheld::Withheld;
use crate::spool::SpoolFile;

/// A message about the segments of a job.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PoolBody {
    /// The payload is the sender's correction for this part, with this CRC-32. A corrupted
    /// correction would make its receiver look faulty.
    Correction(PartId, u32),
    /// For each part of these segments, the dealers whose dealings the sender has up to that part.
    Holdings(Vec<(SegmentId, Vec<PartySet>)>),
    /// Asks for the receiver's correction for this part, which the sender knows to be lost.
    RequestCorrection(PartId),
    /// Reports that correction as missing. It may be in flight, or not be dealt yet.
    QueryCorrection(PartId),
    /// Where the sender stands in a job without a plan.
    OpenReport(OpenReport),
    /// Answers a query. It follows the correction in its queue, so a receiver that lacks that has lost it.
    CorrectionSent(PartId),
}

/// The output of a task.
pub(crate) enum PoolOutput {
    /// The value of `SegmentPool::forecast_count` at the start, and the forecasts by stage index.
    Forecasts(u64, Vec<(u32, Forecast)>),
    /// Each correction with its CRC-32.
    Corrections(PartId, BTreeMap<PartyId, (u32, Bytes)>),
    Segment(SegmentId, Segment),
    /// The content of a spool file, unless it is damaged.
    Loaded(SegmentId, Option<spooling::Record>),
}

/// The state of the job that consumes a pool.
#[derive(Clone, Default, PartialEq, Eq)]
pub(crate) struct Consumer {
    pub attempt: Attempt,
    /// The stage that the job is in. Earlier segments are dropped.
    pub stage_index: u32,
    /// The priority of tasks and messages.
    pub rank: u64,
    /// Whether the memory budget allows dealing.
    pub is_admitted: bool,
    /// Whether the job waits for the base of an epoch. It then deals whatever its peers deal.
    pub lacks_base: bool,
    /// Whether segments may be claimed for `attempt`.
    pub may_claim: bool,
    /// The peers that compute the job.
    pub members: PartySet,
    /// The parties that are suspected or trail the job, if the others are a quorum.
    pub lagging_parties: PartySet,
    /// The stages whose segments a handoff needs.
    pub handoff_stages: BTreeSet<u32>,
    /// Until the job is due, the most memory that its pool may take.
    pub limit_bytes: Option<usize>,
}

/// The segments of one job.
pub struct SegmentPool {
    state: PoolState,
    selector: DealerSelector,
    exchange: CorrectionExchange,
    open_epoch: OpenEpoch,
    /// The number of forecast tasks that were started. Only the last one's output is used.
    forecast_count: u64,
    /// The lanes of the preparation that the job probably starts from. Its stages are unknown without them.
    pub lane_count: Option<usize>,
    /// Whether that preparation still needs a packed quorum.
    pub is_packing: bool,
    /// Whether the open job starts to deal only once its preparation has named the absent parties.
    awaits_absent_parties: bool,
    /// The `lane_count` of the open job's last forecast.
    forecast_lane_count: Option<usize>,
    /// While the open job is settled, its timers run only from this time on.
    next_tick_at: Timestamp,
}

impl SegmentPool {
    /// Creates the empty pool of the job with the digest `job`.
    pub(crate) fn new(job: JobDigest, keys: Arc<PairwiseKeys>) -> Self {
        Self {
            state: PoolState::new(job, keys),
            selector: DealerSelector::default(),
            exchange: CorrectionExchange::default(),
            open_epoch: OpenEpoch::default(),
            forecast_count: 0,
            lane_count: Some(1),
            is_packing: false,
            forecast_lane_count: None,
            awaits_absent_parties: false,
            next_tick_at: Timestamp::default(),
        }
    }

    pub(crate) fn get_job(&self) -> JobDigest {
        self.state.job
    }

    /// Returns the attempt that the job has reached while it was open.
    pub(crate) fn get_open_attempt(&self) -> Attempt {
        self.open_epoch.get_attempt()
    }

    /// Applies what the registers of the job have decided: the `attempt` of its latest preparation, and
    /// whether it `has_plan`.
    pub fn update_open_job(&mut self, attempt: Attempt, has_plan: bool) {
        match has_plan {
            true => self.open_epoch.close_job(),
            false => self.open_epoch.follow_attempt(attempt),
        }
    }

    /// Sets the parties that the unclaimed segments do not seed, or `None` while they are about to be decided.
    pub fn set_absent_parties(&mut self, parties: Option<PartySet>) {
        self.awaits_absent_parties = parties.is_none();
        let parties = parties.unwrap_or_default();
        self.state.is_changed |=
            std::mem::replace(&mut self.state.claims.absent_parties, parties) != parties;
    }

    /// Applies a decision that names `continuity`. [`Self::advance_state`] must follow.
    pub(crate) fn record_decision(
        &mut self,
        context: &mut Context,
        decision: &Decision,
        continuity: ContinuityValue,
    ) {
        self.state.is_changed = true;
        if let Some(claim) = self.state.claims.record_decision(decision, continuity) {
            self.exchange.apply_claim(&mut self.state, context, claim);
        }
        match decision {
            Decision::Claim { claim, .. } => self.open_epoch.follow_attempt(claim.attempt),
            _ => self.open_epoch.record_base(decision.get_attempt()),
        }
    }

    /// Moves the pool to `value`. Returns [`Self::needs_binding`].
    pub(crate) fn set_continuity(&mut self, value: ContinuityValue) -> bool {
        self.state.claims.continuity.set_value(Some(value));
        self.state.is_changed = true;
        self.needs_binding()
    }

    /// Returns whether the job has segments that no plan may consume before [`Self::record_binding`].
    pub fn needs_binding(&self) -> bool {
        self.state.claims.continuity.needs_binding()
    }

    pub(in crate::engine) fn record_binding(&mut self, plan: PlanDigest, value: ContinuityValue) {
        self.state.claims.continuity.record_binding(plan, value);
    }

    pub(crate) fn get_continuity(&self) -> Option<ContinuityValue> {
        self.state.claims.continuity.get_value()
    }

    pub(crate) fn get_keys(&self) -> &Arc<PairwiseKeys> {
        &self.state.keys
    }

    pub(crate) fn is_admitted(&self) -> bool {
        self.state.consumer.is_admitted
    }

    pub(crate) fn get_reserved_bytes(&self) -> usize {
        self.state.window.get_reserved_bytes()
    }

    pub(crate) fn get_active_time(&self) -> Timestamp {
        self.state.active_at
    }

    /// Returns the size of the segments that are ready, and that of the corrections.
    pub(crate) fn get_sizes_bytes(&self) -> (usize, usize) {
        let entries = self.state.entries.iter();
        let ready = entries.filter(|(_, entry)| entry.segment.is_some());

        (
            ready.map(|(id, _)| id.demand.get_size_bytes()).sum(),
            (self
                .state
                .entries
                .values()
                .map(Entry::count_correction_bytes))
            .sum(),
        )
    }

    /// Returns the segment that `stage_index` consumes in the current attempt, once it is ready.
    /// `demand` must be that of the stage in the decided plan.
    pub(crate) fn find_segment(
        &self,
        stage_index: u32,
        demand: Demand,
    ) -> Option<(SegmentId, Withheld<Arc<Segment>>)> {
        let (state, attempt) = (&self.state, self.state.consumer.attempt);
        let id = (state.claims).select_segment(attempt, stage_index, demand, true)?;
        Some((id, Withheld::new(state.entries.get(&id)?.segment.clone()?)))
    }

    /// Returns whether `plan` may consume the segments of the current attempt.
    pub(crate) fn may_consume(&self, plan: PlanDigest) -> bool {
        (self.state.claims.continuity).may_consume(plan, self.state.consumer.attempt)
    }

    /// Returns the latest segment that the current attempt has claimed for `stage_index`.
    pub(crate) fn find_claimed_entry(&self, stage_index: u32) -> Option<(SegmentId, &Entry)> {
        let mut claims = self.state.list_own_claims(stage_index..stage_index + 1);
        let id = claims.next_back()?;
        Some((id, self.state.entries.get(&id)?))
    }

    /// Returns whether the current stage's segment lacks a correction of an unresponsive or slow
    /// dealer, or the attempt began under an earlier continuity value.
    pub(crate) fn is_blocked(&self, context: &Context) -> bool {
        let claimed = self.find_claimed_entry(self.state.consumer.stage_index);
        let entry = match self.state.window.get_segments().first() {
            Some(id) => self.state.entries.get(id),
            None => claimed.map(|(_, entry)| entry),
        };
        entry.is_some_and(|entry| !entry.is_obtainable(context))
            || (self.state.claims.continuity).is_outdated(self.state.consumer.attempt)
    }

    /// Returns whether a segment that the attempt has claimed for the current or a later stage lacks a correction.
    pub(crate) fn lacks_claimed_corrections(&self) -> bool {
        !self.find_missing_dealers().is_empty()
    }

    /// Returns the dealers of the claimed corrections that a restarted party lacks. Until it has selected its
    /// segments, it lacks all. An open job that is not admitted awaits none, because nothing requests or replaces them.
    pub(crate) fn find_awaited_dealers(&self) -> PartySet {
        let state = &self.state;
        let is_open = state.consumer.limit_bytes.is_some();
        let awaits_forecasts =
            is_open && self.lane_count.is_some() && !state.window.has_forecasts();
        if awaits_forecasts || self.get_continuity().is_none() {
            state.claims.collect_dealers(self.get_open_attempt())
        } else if is_open && !self.is_admitted() {
            PartySet::default()
        } else {
            self.find_missing_dealers()
        }
    }

    fn find_missing_dealers(&self) -> PartySet {
        let state = &self.state;
        (state.list_own_claims(state.consumer.stage_index..MAX_STAGE_COUNT))
            .filter_map(|id| state.entries.get(&id))
            .fold(PartySet::default(), |dealers, entry| {
                dealers | entry.get_missing_dealers()
            })
    }

    /// Returns whether the segment of the current stage is being read from the spool.
    pub(crate) fn is_loading(&self) -> bool {
        let first = self.state.window.get_segments().first();
        (first.and_then(|id| self.state.entries.get(id)))
            .is_some_and(|entry| entry.spooling.is_loading())
    }

    /// Returns whether `stage_index` has an exact forecast.
    pub(crate) fn is_forecast_exact(&self, stage_index: u32) -> bool {
        self.state.window.is_forecast_exact(stage_index)
    }

    /// Runs `forecast`, whose output replaces all forecasts.
    pub(crate) fn start_forecast(
        &mut self,
        context: &mut Context,
        forecast: impl FnOnce() -> Vec<(u32, Forecast)> + Send + 'static,
    ) {
        self.forecast_count += 1;
        let count = self.forecast_count;
        (self.state).spawn_task(context, move || PoolOutput::Forecasts(count, forecast()));
    }

    /// Replaces the forecast of one stage. [`Self::advance_state`] must follow.
    pub(crate) fn set_forecast(&mut self, stage_index: u32, forecast: Forecast) {
        self.state.is_changed |= self.state.window.set_forecast(stage_index, forecast);
    }

    /// Asks `peer` for the corrections that may have been lost on its link.
    pub(crate) fn request_lost_corrections(&self, context: &mut Context, peer: PartyId) {
        corrections::request_lost_corrections(&self.state, context, peer);
    }

    /// Applies the state of the job, and starts everything that has become possible.
    pub(crate) fn advance_state(&mut self, context: &mut JobContext, consumer: Consumer) {
        let state = &mut self.state;
        if !std::mem::take(&mut state.is_changed) && consumer == state.consumer {
            return;
        }
        let is_due_now = state.consumer.limit_bytes.is_some() && consumer.limit_bytes.is_none();
        let is_admitted_now = consumer.is_admitted && !state.consumer.is_admitted;
        if is_due_now || is_admitted_now || consumer.attempt != state.consumer.attempt {
            for entry in state.entries.values_mut() {
                entry.requests.reset_backoff();
                entry.selection.allow_proposal();
            }
        }
        if state.consumer.limit_bytes.is_none() && consumer.attempt != state.consumer.attempt {
            let timely_count = context.find_timely_parties(PartySet::default()).len();
            state.unhealthy_count = Some(context.parameters.party_count - timely_count);
        }
        let parameters = context.parameters;
        (state.window).select_segments(&consumer, &state.claims, &state.entries, parameters);
        state.consumer = consumer;
        remove_unusable_entries(state, context);
        let claimed_ids = state.list_own_claims(state.consumer.stage_index..MAX_STAGE_COUNT);
        for id in Vec::from_iter(claimed_ids.chain(state.window.get_segments().iter().copied())) {
            state.open_entry(id);
        }
        spooling::load_entries(state, context);
        corrections::start_extractions(state, context);
        self.exchange.start_dealing(state, context);
    }

    /// Runs the timers. [`Self::advance_state`] must follow.
    pub(crate) fn handle_tick(&mut self, context: &mut JobContext) {
        spooling::unload_waiting_entries(&mut self.state, context);
        spooling::load_entries(&mut self.state, context);
        dealers::activate_needed_parts(&mut self.state, context);
        dealers::detect_slow_dealers(&mut self.state, context);
        self.selector.select_dealers(&mut self.state, context);
        self.exchange.request_corrections(&mut self.state, context);
        self.exchange.cancel_late_corrections(&self.state, context);
    }

    /// Applies a peer's message. [`Self::advance_state`] must follow.
    pub(crate) fn handle_message(
        &mut self,
        context: &mut JobContext,
        sender: PartyId,
        body: PoolBody,
        payload: Bytes,
    ) {
        let state = &mut self.state;
        match body {
            PoolBody::Correction(_, checksum) if crc32fast::hash(&payload) != checksum => {
                tracing::warn!(%sender, "a correction does not match its checksum")
            }
            PoolBody::Correction(id, _) => add_correction(state, context, sender, id, payload),
            PoolBody::Holdings(holdings) => record_holdings(state, context.now, sender, holdings),
            PoolBody::OpenReport(report) => {
                self.open_epoch.record_report(context.now, sender, report)
            }
            PoolBody::RequestCorrection(id) | PoolBody::QueryCorrection(id)
                if self.exchange.is_dealing_to(sender, id) => {}
            PoolBody::RequestCorrection(id) => queue_correction(state, sender, id),
            PoolBody::QueryCorrection(id) => answer_query(state, context, sender, id),
            PoolBody::CorrectionSent(id) => request_sent_correction(state, context, sender, id),
        }
    }

    /// Decodes a `file` that the pool has read from the spool.
    pub(crate) fn handle_file(&mut self, context: &mut JobContext, file: SpoolFile) {
        spooling::open_file(&self.state, context, file);
    }

    /// Applies the output of a task. [`Self::advance_state`] must follow.
    pub(crate) fn handle_output(&mut self, context: &mut JobContext, output: PoolOutput) {
        let state = &mut self.state;
        state.is_changed = true;
        match output {
            PoolOutput::Forecasts(count, _) if count != self.forecast_count => {}
            PoolOutput::Forecasts(_, forecasts) => state.window.set_forecasts(forecasts),
            PoolOutput::Corrections(id, corrections) => {
                (self.exchange).send_corrections(state, context, id, corrections)
            }
            PoolOutput::Loaded(id, record) => spooling::finish_load(state, context, id, record),
            PoolOutput::Segment(id, segment) => {
                if let Some(entry) = (state.entries.get_mut(&id)).filter(|entry| entry.is_extracted)
                {
                    entry.segment = Some(Arc::new(segment));
                    entry.spooling.mark_outdated();
                    context.engine.statistics.early_segment_count +=
                        u64::from(state.consumer.limit_bytes.is_some());
                }
            }
        }
    }

    /// Drops all segments and cancels their queued corrections. The claims remain.
    pub(crate) fn clear(&mut self, context: &mut Context) {
        if !self.state.entries.is_empty() || self.state.window.has_forecasts() {
            let peers = context.peers;
            corrections::cancel_sends(&self.state, context, peers, 0..u64::MAX);
        }
        self.state.entries.clear();
        self.state.window = Window::default();
    }
}

fn remove_unusable_entries(state: &mut PoolState, context: &mut JobContext) {
    let ids = state.entries.keys().copied();
    let mut is_discarded = false;
    for id in Vec::from_iter(ids.filter(|&id| !state.is_usable(id))) {
        let Some(entry) = state.entries.remove(&id) else {
            continue;
        };
        // A lagging peer may still need the corrections of a stage that this party has passed.
        if id.stage_index >= state.consumer.stage_index {
            let peers = context.peers;
            cancel_corrections(state, context, peers, id, 0..entry.parts.len());
            is_discarded |= entry.segment.is_some() && state.consumer.limit_bytes.is_none();
        } else if entry.dealers.is_some() {
            for (index, part) in entry.parts.iter().enumerate() {
                (part.requesters.iter())
                    .for_each(|peer| queue_correction(state, peer, id.get_part(index)));
            }
        }
    }
    context.engine.statistics.randomness_discard_count += u64::from(is_discarded);
}
