//! The state that the components of a pool share.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use quorate_api::pairwise_keys::PairwiseKeys;
use quorate_evaluation::dealing::SegmentId;
use quorate_types::delivery::Delivery;
use quorate_types::ids::{JobDigest, PartySet};
use quorate_types::time::Timestamp;

use super::claims::Claims;
use super::{Consumer, Entry, PoolBody, PoolOutput, Window};
use crate::dealer_timers::SlowDealerBackoff;
use crate::engine::attempt::AttemptNumbering;
use crate::engine::context::Context;
use crate::engine::message::Message;
use crate::engine::task::{Output, spawn_task};

pub(super) struct PoolState {
    pub job: JobDigest,
    pub keys: Arc<PairwiseKeys>,
    pub consumer: Consumer,
    pub claims: Claims,
    pub window: Window,
    pub entries: BTreeMap<SegmentId, Entry>,
    /// The dealers that missed the last claim of a segment with several parts.
    pub late_dealers: PartySet,
    /// The number of parties that were absent or slow when the due job last changed its epoch, or that a later claim
    /// has omitted. Once the job no longer waits for slow ones, nobody suspects them, but claims must still do without them.
    /// It is `None` before such a change.
    pub unhealthy_count: Option<usize>,
    /// Whether a correction of the job is known to be lost, as after a restart.
    pub has_lost_corrections: bool,
    pub slow_dealer_backoff: SlowDealerBackoff,
    pub is_changed: bool,
    /// When dealing last made progress, here or at a peer.
    pub active_at: Timestamp,
}

impl PoolState {
    pub(super) fn new(job: JobDigest, keys: Arc<PairwiseKeys>) -> Self {
        Self {
            job,
            keys,
            consumer: Consumer::default(),
            claims: Claims::new(job),
            window: Window::default(),
            entries: BTreeMap::new(),
            late_dealers: PartySet::default(),
            unhealthy_count: None,
            has_lost_corrections: false,
            slow_dealer_backoff: SlowDealerBackoff::default(),
            is_changed: false,
            active_at: Timestamp::default(),
        }
    }

    /// Returns the segments of `stages` that the current attempt has claimed.
    pub(super) fn list_own_claims(
        &self,
        stages: Range<u32>,
    ) -> impl DoubleEndedIterator<Item = SegmentId> {
        self.claims.list_own_claims(self.consumer.attempt, stages)
    }

    /// Returns whether a later stage of this or a later attempt can consume the segment `id`.
    pub(super) fn is_usable(&self, id: SegmentId) -> bool {
        let is_in_window = (id.stage_index as usize) < self.window.get_segments().len();
        // A retry starts from the inputs, and its corrections can arrive before this party follows it.
        let next_retry = AttemptNumbering::WITH_EPOCHS.get_next_retry(self.consumer.attempt);
        self.claims.is_usable(self.consumer.attempt, id)
            && (id.stage_index >= self.consumer.stage_index || id.generation >= next_retry.0)
            && (self.consumer.limit_bytes.is_none() || is_in_window)
    }

    /// Returns the entry of `id`, if the segment is usable.
    pub(super) fn open_entry(&mut self, id: SegmentId) -> Option<&mut Entry> {
        self.is_usable(id).then(|| self.insert_entry(id))
    }

    pub(super) fn insert_entry(&mut self, id: SegmentId) -> &mut Entry {
        let dealers = self.claims.find_dealers(id);
        (self.entries.entry(id)).or_insert_with(|| Entry::new(&self.keys, id, dealers))
    }

    pub(super) fn send_body(
        &self,
        context: &mut Context,
        receivers: PartySet,
        body: PoolBody,
        payload: Bytes,
        delivery: Delivery,
    ) {
        Message::from_pool_body(self.job, body, payload).send_to(context, receivers, delivery);
    }

    pub(super) fn send_control(&self, context: &mut Context, receivers: PartySet, body: PoolBody) {
        self.send_body(context, receivers, body, Bytes::new(), Delivery::Control);
    }

    pub(super) fn spawn_task(
        &self,
        context: &mut Context,
        run: impl FnOnce() -> PoolOutput + Send + 'static,
    ) {
        let job = self.job;
        spawn_task(context, self.consumer.rank, move || {
            Output::Pool(job, run())
        });
    }
}
