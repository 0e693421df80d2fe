//! The chunks of shares that this party has requested from helpers.
//!
//! The pieces of a chunk only add up if they come from one set of helpers. A request is therefore
//! kept while this party's own link is what delays it, and replaced if a helper lags the others.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;

use super::{ChunkId, RepairMessage, send_message};
use crate::content::{RequestStart, RequestWindow, Urgency};
use crate::context::Context;
use crate::dealing::HelperOrder;
use crate::ids::{PartyId, PartySet};
use crate::inputs::dealt::PartId;
use crate::retry::Backoff;
use crate::time::Timestamp;

/// The initial and the maximum size of the pieces in flight, if a job waits and if none does.
const WINDOW_BYTES: [(u64, u64); 2] = [(48 << 20, 48 << 20), (1 << 20, 32 << 20)];
/// Each piece counts as at least this size, which bounds the number of requests.
const MIN_PIECE_BYTES: u64 = 8 << 10;
const MIN_HELPER_TIMEOUT: Duration = Duration::from_secs(1);
/// How long the oldest request waits for its first piece.
const FIRST_PIECE_TIMEOUT: Duration = Duration::from_secs(4);
const MAX_BACKOFF_FACTOR: u32 = 16;

struct Request {
    urgency: Urgency,
    size_bytes: u64,
    pieces: BTreeMap<PartyId, Bytes>,
    sent_at: Timestamp,
    start: RequestStart,
    /// The time that all pieces take if the rest arrive at the best rate so far.
    expected_time: Option<Duration>,
}

pub(super) struct ChunkRequests {
    requests: BTreeMap<ChunkId, Request>,
    /// Indexed by [`Urgency::get_lane_index`]. They count the bytes of one piece per request.
    windows: [RequestWindow; 2],
    helper_order: HelperOrder,
    backoff: Backoff,
}

impl ChunkRequests {
    pub(super) fn new(helper_order: HelperOrder) -> Self {
        let helper_count = helper_order.get_helper_count() as u64;
        Self {
            requests: BTreeMap::new(),
            windows: WINDOW_BYTES.map(|(initial, max)| {
                RequestWindow::new(initial / helper_count, max / helper_count)
            }),
            helper_order,
            backoff: Backoff::default(),
        }
    }

    pub(super) fn has_capacity(&self, urgency: Urgency) -> bool {
        self.windows[urgency.get_lane_index()].count_free_chunks() > 0
    }

    pub(super) fn choose_helpers(&self, context: &Context, holders: PartySet) -> Option<PartySet> {
        self.helper_order.choose_helpers(context, holders)
    }

    pub(super) fn demote_helpers(&mut self, now: Timestamp, helpers: PartySet) {
        self.helper_order.demote_helpers(now, helpers);
    }

    pub(super) fn send_request(
        &mut self,
        context: &mut Context,
        id: ChunkId,
        size_bytes: u64,
        urgency: Urgency,
    ) {
        let window = &mut self.windows[urgency.get_lane_index()];
        let request = Request {
            urgency,
            size_bytes,
            pieces: BTreeMap::new(),
            sent_at: context.now,
            start: window.start_request(context.now, size_bytes.max(MIN_PIECE_BYTES)),
            expected_time: None,
        };
        self.requests.insert(id, request);
        send_message(context, id.helpers, RepairMessage::Request(id, urgency));
    }

    /// Adds the piece of `sender`, and returns all pieces if it was the last one.
    pub(super) fn add_piece(
        &mut self,
        now: Timestamp,
        sender: PartyId,
        id: ChunkId,
        piece: Bytes,
    ) -> Option<BTreeMap<PartyId, Bytes>> {
        let request = self.requests.get_mut(&id)?;
        if !id.helpers.contains(sender) || piece.len() as u64 != request.size_bytes {
            return None;
        }
        request.pieces.insert(sender, piece);
        let time = (now - request.sent_at) * id.helpers.len() as u32 / request.pieces.len() as u32;
        let expected_time = *request
            .expected_time
            .insert(time.min(request.expected_time.unwrap_or(time)));
        if request.pieces.len() < id.helpers.len() {
            return None;
        }
        let timeout = FIRST_PIECE_TIMEOUT.min(MIN_HELPER_TIMEOUT + 2 * expected_time);
        if 3 * time
            < self
                .backoff
                .get_delay(timeout..=timeout * MAX_BACKOFF_FACTOR)
        {
            self.backoff.record_success();
        }
        let request = self.requests.remove(&id)?;
        let window = &mut self.windows[request.urgency.get_lane_index()];
        window.record_delivery(now, request.start, request.size_bytes.max(MIN_PIECE_BYTES));
        Some(request.pieces)
    }

    /// Withdraws the requests for `part` that wait for one of `helpers`, and returns their chunks.
    pub(super) fn cancel_part(
        &mut self,
        context: &mut Context,
        part: PartId,
        helpers: PartySet,
    ) -> Vec<ChunkId> {
        let is_affected =
            |id: &ChunkId, _: &Request| id.part == part && !(id.helpers & helpers).is_empty();
        self.cancel_requests(context, is_affected)
    }

    /// Repeats the requests that wait for `peer`, which may have been lost.
    pub(super) fn handle_peer_returned(&self, context: &mut Context, peer: PartyId) {
        for (id, request) in &self.requests {
            let receivers = request.get_silent_helpers(id) & PartySet::from_iter([peer]);
            send_message(
                context,
                receivers,
                RepairMessage::Request(*id, request.urgency),
            );
        }
    }

    /// Withdraws the requests that have timed out or are paused, and returns their chunks.
    pub(super) fn expire_requests(
        &mut self,
        context: &mut Context,
        paused_urgency: Option<Urgency>,
    ) -> Vec<ChunkId> {
        let now = context.now;
        let oldest = self
            .requests
            .iter()
            .min_by_key(|(_, request)| (request.urgency, request.sent_at));
        let oldest_id = oldest.map(|(id, _)| *id);
        let (mut expired_ids, mut late_helpers) = (Vec::new(), PartySet::default());
        for (id, request) in &mut self.requests {
            let silent_helpers = request.get_silent_helpers(id);
            let window = &mut self.windows[request.urgency.get_lane_index()];
            let timeout = (request.expected_time)
                .map_or(FIRST_PIECE_TIMEOUT, |time| MIN_HELPER_TIMEOUT + 2 * time);
            let is_late = now - request.sent_at
                > self
                    .backoff
                    .get_delay(timeout..=timeout * MAX_BACKOFF_FACTOR);
            if is_late {
                late_helpers = late_helpers | silent_helpers;
            }
            // A request without any piece says that this party's own link is full.
            let is_excess = request.pieces.is_empty()
                && window.check_timeout(now, &mut request.start)
                && oldest_id != Some(*id);
            if is_late
                || is_excess
                || !(silent_helpers - context.responsive_peers).is_empty()
                || paused_urgency.is_some_and(|urgency| request.urgency >= urgency)
            {
                expired_ids.push(*id);
            }
        }
        if !late_helpers.is_empty() {
            self.demote_helpers(now, late_helpers);
            self.backoff
                .record_failure(FIRST_PIECE_TIMEOUT..=FIRST_PIECE_TIMEOUT * MAX_BACKOFF_FACTOR);
        }
        for window in &mut self.windows {
            window.expire_measurements(now);
        }
        self.cancel_requests(context, |id, request| {
            expired_ids.binary_search(id).is_ok()
                || !(request.get_silent_helpers(id) & late_helpers).is_empty()
        })
    }

    fn cancel_requests(
        &mut self,
        context: &mut Context,
        is_cancelled: impl Fn(&ChunkId, &Request) -> bool,
    ) -> Vec<ChunkId> {
        let cancelled = self
            .requests
            .extract_if(.., |id, request| is_cancelled(id, request));
        let cancel_request = |(id, request): (ChunkId, Request)| {
            let window = &mut self.windows[request.urgency.get_lane_index()];
            window.release_bytes(request.size_bytes.max(MIN_PIECE_BYTES));
            send_message(
                context,
                request.get_silent_helpers(&id),
                RepairMessage::Cancel(id),
            );
            id
        };
        cancelled.map(cancel_request).collect()
    }
}

impl Request {
    fn get_silent_helpers(&self, id: &ChunkId) -> PartySet {
        id.helpers - self.pieces.keys().copied().collect()
    }
}
