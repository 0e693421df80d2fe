//! The dealt randomness of one job at one party, from the job's creation to its result.
//!
//! A dealing belongs to a job, a continuity value, a stage and a *generation*, but to no plan or
//! attempt. The register of that stage and generation decides a [`Claim`], which names the dealers
//! and the only attempt that may consume the segment. Unclaimed dealings therefore
//! outlive tentative plans and epochs.

mod claims;
mod continuity;
mod corrections;
mod dealers;
mod entry;
mod forecast;
mod open_epoch;
mod open_jobs;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use self::claims::{Claim, Claims};
pub(crate) use self::claims::{Decision, MAX_STAGE_COUNT};
use self::continuity::ContinuityGuard;
use self::entry::Entry;
pub(crate) use self::forecast::{Forecast, forecast_stages};
use self::open_epoch::{OpenEpoch, OpenReport};
pub(crate) use self::open_jobs::OpenJobs;
use crate::action::Delivery;
use crate::context::Context;
use crate::dealing::{Demand, PairwiseKeys, PartId, Segment, SegmentId};
use crate::engine::attempt::Attempt;
use crate::engine::message::Message;
use crate::engine::resources::JobContext;
use crate::engine::task::{Output, spawn_task};
use crate::engine::withheld::Withheld;
use crate::ids::{JobDigest, PartyId, PartySet, PlanDigest};
use crate::register::ContinuityValue;
use crate::time::Timestamp;

/// Segments after the current stage's are dealt while together they stay below this size. A
/// further one is dealt if it is the next or the job is open, unless a large one before it is still
/// being collected.
const LOOKAHEAD_BYTES: usize = 48 << 20;
/// A segment is claimed when the stages between the current one and its own have fewer layers
/// than this, which is about the duration of a claim.
const CLAIM_LAYER_COUNT: usize = 5;
/// A job with fewer layers claims nothing while it is open. A claim whose dealer fails before a
/// receiver restarts can cost an epoch change, which would take several times as long as that job.
const MIN_EARLY_CLAIM_LAYER_COUNT: usize = 8;
/// The corrections of all n dealers take up to this multiple of the segment's size.
const UNCLAIMED_SIZE_FACTOR: usize = 2;

/// A message about the segments of a job.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PoolBody {
    /// The payload is the sender's correction for this part, with this CRC-32. A corrupted
    /// correction would make its receiver look faulty.
    Correction(PartId, u32),
    /// For each part of these segments, the dealers whose dealings the sender has up to that part.
    Holdings(Vec<(SegmentId, Vec<PartySet>)>),
    /// Asks for the receiver's correction for this part.
    RequestCorrection(PartId),
    /// Asks for that correction only if the receiver dealt it too long ago for it to be in flight.
    RequestOldCorrection(PartId),
    /// Where the sender stands in a job without a plan.
    OpenReport(OpenReport),
}

/// The output of a task.
pub(crate) enum PoolOutput {
    /// The value of `SegmentPool::forecast_count` at the start, and the forecasts by stage index.
    Forecasts(u64, Vec<(u32, Forecast)>),
    /// Each correction with its CRC-32.
    Corrections(PartId, BTreeMap<PartyId, (u32, Bytes)>),
    Segment(SegmentId, Segment),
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
    /// The stages whose segments a handoff needs.
    pub handoff_stages: BTreeSet<u32>,
    /// Until the job is due, the most memory that its pool may take.
    pub limit_bytes: Option<usize>,
}

/// The segments of one job.
pub(crate) struct SegmentPool {
    /// The digest of the job.
    pub job: JobDigest,
    keys: Arc<PairwiseKeys>,
    consumer: Consumer,
    claims: Claims,
    continuity: ContinuityGuard,
    open_epoch: OpenEpoch,
    forecasts: BTreeMap<u32, Forecast>,
    /// The number of forecast tasks that were started. Only the last one's output is used.
    forecast_count: u64,
    entries: BTreeMap<SegmentId, Entry>,
    /// The segments that are dealt now, by stage.
    window: Vec<SegmentId>,
    /// How many of the first segments of `window` are claimed now.
    claimed_count: usize,
    /// The memory of the segments in `window`.
    reserved_bytes: usize,
    /// One dealing is computed at a time, so that the earliest segment is ready first.
    is_dealing: bool,
    is_changed: bool,
    /// When dealing last made progress, here or at a peer.
    active_at: Timestamp,
    next_announcement_at: Timestamp,
    /// When a claim was decided before a quorum had this party's dealing.
    late_at: Option<Timestamp>,
}

impl SegmentPool {
    /// Creates the empty pool of the job with the digest `job`.
    pub(crate) fn new(job: JobDigest, keys: Arc<PairwiseKeys>) -> Self {
        Self {
            job,
            keys,
            consumer: Consumer::default(),
            claims: Claims::default(),
            continuity: ContinuityGuard::default(),
            open_epoch: OpenEpoch::default(),
            forecasts: BTreeMap::new(),
            forecast_count: 0,
            entries: BTreeMap::new(),
            window: Vec::new(),
            claimed_count: 0,
            reserved_bytes: 0,
            is_dealing: false,
            is_changed: false,
            active_at: Timestamp::default(),
            next_announcement_at: Timestamp::default(),
            late_at: None,
        }
    }

    pub(crate) fn get_continuity(&self) -> Option<ContinuityValue> {
        self.continuity.get_value()
    }

    pub(crate) fn get_keys(&self) -> &Arc<PairwiseKeys> {
        &self.keys
    }

    pub(crate) fn is_admitted(&self) -> bool {
        self.consumer.is_admitted
    }

    pub(crate) fn get_reserved_bytes(&self) -> usize {
        self.reserved_bytes
    }

    pub(crate) fn get_active_time(&self) -> Timestamp {
        self.active_at
    }

    /// Returns the size of the segments that are ready, and that of the corrections.
    pub(crate) fn get_sizes_bytes(&self) -> (usize, usize) {
        let entries = self.entries.iter();
        let ready = entries.filter(|(_, entry)| entry.segment.is_some());

        (
            ready.map(|(id, _)| id.demand.get_size_bytes()).sum(),
            (self.entries.values().map(Entry::count_correction_bytes)).sum(),
        )
    }

    /// Returns the segment that `stage_index` consumes in the current attempt, once it is ready.
    /// `demand` must be that of the stage in the decided plan.
    pub(crate) fn find_segment(
        &self,
        stage_index: u32,
        demand: Demand,
    ) -> Option<(SegmentId, Withheld<Arc<Segment>>)> {
        let id = self.select_segment(stage_index, demand, true)?;
        Some((id, Withheld::new(self.entries.get(&id)?.segment.clone()?)))
    }

    /// Returns whether `plan` may consume the segments of the current attempt.
    pub(crate) fn may_consume(&self, plan: PlanDigest) -> bool {
        self.continuity.may_consume(plan, self.consumer.attempt)
    }

    /// Returns the latest segment that the current attempt has claimed for `stage_index`.
    pub(crate) fn find_claimed_entry(&self, stage_index: u32) -> Option<(SegmentId, &Entry)> {
        let mut claims = self.list_own_claims(stage_index..stage_index + 1);
        let id = claims.next_back()?;
        Some((id, self.entries.get(&id)?))
    }

    /// Returns whether the current stage's segment lacks a correction of an unresponsive dealer, or
    /// the attempt began under an earlier continuity value.
    pub(crate) fn is_blocked(&self, context: &Context) -> bool {
        let claimed = self.find_claimed_entry(self.consumer.stage_index);
        let entry = match self.window.first() {
            Some(id) => self.entries.get(id),
            None => claimed.map(|(_, entry)| entry),
        };
        entry.is_some_and(|entry| !entry.is_obtainable(context))
            || self.continuity.is_outdated(self.consumer.attempt)
    }

    /// Applies the state of the job, and starts everything that has become possible.
    pub(crate) fn advance_state(&mut self, context: &mut JobContext, consumer: Consumer) {
        if !std::mem::take(&mut self.is_changed) && consumer == self.consumer {
            return;
        }
        let is_due_now = self.consumer.limit_bytes.is_some() && consumer.limit_bytes.is_none();
        let is_admitted_now = consumer.is_admitted && !self.consumer.is_admitted;
        if is_due_now || is_admitted_now || consumer.attempt != self.consumer.attempt {
            (self.entries.values_mut()).for_each(|entry| entry.selection.restart_timers());
        }
        self.consumer = consumer;
        self.update_window();
        self.remove_unusable_entries(context);
        let claimed_ids = self.list_own_claims(self.consumer.stage_index..MAX_STAGE_COUNT);
        for id in Vec::from_iter(claimed_ids.chain(self.window.clone())) {
            self.open_entry(id);
        }
        self.start_extractions(context);
        self.start_dealing(context);
    }

    /// Runs the timers. [`Self::advance_state`] must follow.
    pub(crate) fn handle_tick(&mut self, context: &mut JobContext) {
        self.activate_needed_parts(context);
        self.select_dealers(context);
        self.request_corrections(context);
        self.cancel_late_corrections(context);
    }

    /// Applies a peer's message. [`Self::advance_state`] must follow.
    pub(crate) fn handle_message(
        &mut self,
        context: &JobContext,
        sender: PartyId,
        body: PoolBody,
        payload: Bytes,
    ) {
        match body {
            PoolBody::Correction(_, checksum) if crc32fast::hash(&payload) != checksum => {
                tracing::warn!(%sender, "a correction does not match its checksum")
            }
            PoolBody::Correction(id, _) => self.add_correction(context, sender, id, payload),
            PoolBody::Holdings(holdings) => self.record_holdings(context.now, sender, holdings),
            PoolBody::OpenReport(report) => {
                self.open_epoch.record_report(context.now, sender, report)
            }
            PoolBody::RequestCorrection(id) => self.queue_correction(sender, id),
            PoolBody::RequestOldCorrection(id) => self.queue_old_correction(context, sender, id),
        }
    }

    /// Applies the output of a task. [`Self::advance_state`] must follow.
    pub(crate) fn handle_output(&mut self, context: &mut JobContext, output: PoolOutput) {
        self.is_changed = true;
        match output {
            PoolOutput::Forecasts(count, forecasts) => self.set_forecasts(count, forecasts),
            PoolOutput::Corrections(id, corrections) => {
                self.send_corrections(context, id, corrections)
            }
            PoolOutput::Segment(id, segment) => {
                if let Some(entry) = self.entries.get_mut(&id).filter(|entry| entry.is_extracted) {
                    entry.segment = Some(Arc::new(segment));
                    context.engine.statistics.early_segment_count +=
                        u64::from(self.consumer.limit_bytes.is_some());
                }
            }
        }
    }

    /// Drops all segments and cancels their queued corrections. The claims remain.
    pub(crate) fn clear(&mut self, context: &mut Context) {
        if !(self.entries.is_empty() && self.forecasts.is_empty()) {
            self.cancel_sends(context, context.peers, 0..u64::MAX);
        }
        self.entries.clear();
        self.forecasts.clear();
        self.update_window();
    }

    /// Returns whether a later stage of this or a later attempt can consume the segment `id`.
    fn is_usable(&self, id: SegmentId) -> bool {
        let consumer = &self.consumer;
        let is_own = |claim: Claim| claim.attempt >= consumer.attempt;
        id.job == self.job
            && Some(id.continuity) == self.get_continuity()
            && id.stage_index >= consumer.stage_index
            && id.generation >= self.get_first_generation()
            && (!self.claims.is_decided(id) || self.claims.get_claim(id).is_some_and(is_own))
            && (consumer.limit_bytes.is_none() || (id.stage_index as usize) < self.window.len())
    }

    /// Returns the entry of `id`, if the segment is usable.
    fn open_entry(&mut self, id: SegmentId) -> Option<&mut Entry> {
        self.is_usable(id).then(|| self.insert_entry(id))
    }

    fn insert_entry(&mut self, id: SegmentId) -> &mut Entry {
        let dealers = self.claims.find_dealers(id);
        (self.entries.entry(id)).or_insert_with(|| Entry::new(&self.keys, id, dealers))
    }

    fn remove_unusable_entries(&mut self, context: &mut JobContext) {
        let ids = self.entries.keys().copied();
        let mut is_discarded = false;
        for id in Vec::from_iter(ids.filter(|&id| !self.is_usable(id))) {
            let Some(entry) = self.entries.remove(&id) else {
                continue;
            };
            // A lagging peer may still need the corrections of a stage that this party has passed.
            if id.stage_index >= self.consumer.stage_index {
                let peers = context.peers;
                self.cancel_corrections(context, peers, id, 0..entry.parts.len());
                is_discarded |= entry.segment.is_some() && self.consumer.limit_bytes.is_none();
            } else if entry.dealers.is_some() {
                for (index, part) in entry.parts.iter().enumerate() {
                    (part.requesters.iter())
                        .for_each(|peer| self.queue_correction(peer, id.get_part(index)));
                }
            }
        }
        context.engine.statistics.randomness_discard_count += u64::from(is_discarded);
    }

    fn update_window(&mut self) {
        let (mut lookahead_bytes, mut layer_count, mut is_previous_small) = (0, 0, true);
        let layer_counts = self.forecasts.values().map(|forecast| forecast.layer_count);
        let may_claim = self.continuity.is_current(self.consumer.attempt)
            && (self.consumer.limit_bytes.is_none()
                || layer_counts.sum::<usize>() >= MIN_EARLY_CLAIM_LAYER_COUNT);
        self.window.clear();
        (self.claimed_count, self.reserved_bytes) = (0, 0);
        for (distance, stage_index) in (self.consumer.stage_index..MAX_STAGE_COUNT).enumerate() {
            let Some(forecast) = self.forecasts.get(&stage_index) else {
                break;
            };
            let Some(id) = self.select_segment(stage_index, forecast.demand, forecast.is_exact)
            else {
                break;
            };
            let is_claimed = may_claim && layer_count < CLAIM_LAYER_COUNT;
            let factor = if is_claimed { 1 } else { UNCLAIMED_SIZE_FACTOR };
            let size_bytes = id.demand.get_size_bytes() * factor;
            if distance > 0 {
                lookahead_bytes += size_bytes;
                layer_count += forecast.layer_count;
            }
            let may_exceed = distance == 1 || self.consumer.limit_bytes.is_some();
            if (lookahead_bytes > LOOKAHEAD_BYTES && !(may_exceed && is_previous_small))
                || (self.consumer.limit_bytes)
                    .is_some_and(|limit_bytes| self.reserved_bytes + size_bytes > limit_bytes)
            {
                break;
            }
            is_previous_small = size_bytes <= LOOKAHEAD_BYTES
                || (self.entries.get(&id)).is_some_and(|entry| entry.segment.is_some());
            self.reserved_bytes += size_bytes;
            self.claimed_count += usize::from(is_claimed);
            self.window.push(id);
        }
    }

    fn send_body(
        &self,
        context: &mut Context,
        receivers: PartySet,
        body: PoolBody,
        payload: Bytes,
        delivery: Delivery,
    ) {
        Message::from_pool_body(self.job, body, payload).send_to(context, receivers, delivery);
    }

    fn send_control(&self, context: &mut Context, receivers: PartySet, body: PoolBody) {
        self.send_body(context, receivers, body, Bytes::new(), Delivery::Control);
    }

    fn spawn_task(&self, context: &mut Context, run: impl FnOnce() -> PoolOutput + Send + 'static) {
        let job = self.job;
        spawn_task(context, self.consumer.rank, move || {
            Output::Pool(job, run())
        });
    }
}
