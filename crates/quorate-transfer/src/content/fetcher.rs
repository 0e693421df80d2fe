//! Decides which chunks of which missing blob to request from which peer.
//!
//! Requests go out in order of urgency while they fit the window of a source. A chunk that has
//! arrived is kept when its request times out, so any link makes progress.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, Range};

use bytes::Bytes;
use quorate_component::peers::timeouts::RESERVED_LINK_TIMEOUT;
use quorate_types::ids::{Digest, PartyId, PartySet};
use quorate_types::time::Timestamp;

use super::lane::{Lane, MAX_SLOW_SOURCE_COUNT, QueueKey};
use super::sources::Sources;
use super::{ContentId, Message, PartialData, RequestStart, Urgency};
use crate::content::context::Context;

const MAX_JOB_BYTES: u64 = 64 << 20;
const INITIAL_JOB_WINDOW_BYTES: u64 = 12 << 20;
const MAX_REPAIR_BYTES: u64 = 16 << 20;
const INITIAL_REPAIR_WINDOW_BYTES: u64 = 1 << 20;
/// The most chunks of one request. Larger blobs come from several peers at once.
pub(super) const MAX_REQUEST_CHUNK_COUNT: u32 = 32;
/// The most blobs that one pass over a queue skips because their sources are busy.
const MAX_SKIPPED_BLOB_COUNT: usize = 128;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    DelayedUntil(Timestamp),
    Fetching,
    Verifying,
}

struct Download {
    urgency: Urgency,
    sequence: u64,
    /// That of the input which the blob belongs to.
    header_prefix: Option<u64>,
    phase: Phase,
    data: PartialData,
    /// Allocated on first use, because a party with an empty disk queues every blob.
    sources: Option<Box<Sources>>,
    is_denied_by_predecessor: bool,
}

struct Request {
    peer: PartyId,
    urgency: Urgency,
    chunks: Range<u32>,
    pending_chunks: BTreeSet<u32>,
    start: RequestStart,
    /// When the request was sent, or last got a chunk. On a slow link, one that is queued ahead of it counts too.
    progressed_at: Timestamp,
}

impl Request {
    /// Returns whether the request stays open although it is late, or its source is silent or has returned. A slow
    /// link of this party causes all three, and a withdrawn request would still fill socket buffers.
    fn is_retained(&self, now: Timestamp, is_link_slow: bool) -> bool {
        is_link_slow && now - self.progressed_at < RESERVED_LINK_TIMEOUT
    }
}

/// A blob and the first chunk of a request.
type RequestKey = (Digest, u32);

pub(super) struct Fetcher {
    blobs: BTreeMap<Digest, Download>,
    blob_count: u64,
    fetched_bytes: u64,
    lost_blobs: BTreeSet<Digest>,
    delayed_blobs: BTreeSet<(Timestamp, Digest)>,
    /// By the prefix of its header, until when no blob of an input is requested.
    pub(super) postponed_inputs: BTreeMap<u64, Timestamp>,
    requests: BTreeMap<RequestKey, Request>,
    /// Indexed by [`Urgency::get_lane_index`].
    lanes: [Lane; 2],
    /// Nothing of this urgency or a lower one is requested.
    paused_urgency: Option<Urgency>,
    /// Until this time, the party's own link counts as slow although it is not reserved.
    pub(super) slow_link_until: Timestamp,
    /// Whether the previous roster epoch is a further source.
    pub(super) has_predecessor: bool,
}

impl Default for Fetcher {
    fn default() -> Self {
        Self {
            blobs: BTreeMap::new(),
            blob_count: 0,
            fetched_bytes: 0,
            lost_blobs: BTreeSet::new(),
            delayed_blobs: BTreeSet::new(),
            postponed_inputs: BTreeMap::new(),
            requests: BTreeMap::new(),
            lanes: [
                Lane::new(MAX_JOB_BYTES, INITIAL_JOB_WINDOW_BYTES),
                Lane::new(MAX_REPAIR_BYTES, INITIAL_REPAIR_WINDOW_BYTES),
            ],
            paused_urgency: None,
            slow_link_until: Timestamp::default(),
            has_predecessor: false,
        }
    }
}

impl Fetcher {
    pub(super) fn contains_blob(&self, digest: Digest) -> bool {
        self.blobs.contains_key(&digest)
    }

    pub(super) fn get_fetched_bytes(&self) -> u64 {
        self.fetched_bytes
    }

    pub(super) fn is_fetching(&self, digest: Digest) -> bool {
        (self.blobs.get(&digest)).is_some_and(|blob| blob.phase == Phase::Fetching)
            && !self.is_lost(digest)
    }

    pub(super) fn is_lost(&self, digest: Digest) -> bool {
        self.lost_blobs.contains(&digest)
    }

    pub(super) fn restart_loss_proof(&mut self, digest: Digest) {
        self.update_blob(digest, |blob| {
            if let Some(sources) = &mut blob.sources {
                sources.loss_proof = Default::default();
            }
        });
    }

    /// Returns whether every responsive peer has answered that it has no copy.
    pub(super) fn is_unavailable(&self, digest: Digest) -> bool {
        let sources = self
            .blobs
            .get(&digest)
            .and_then(|blob| blob.sources.as_ref());
        sources.is_some_and(|sources| sources.loss_proof.is_unavailable())
    }

    /// Iterates over the missing blobs from `first` on that the previous roster epoch has not denied.
    pub(super) fn iter_inheritable(&self, first: Digest) -> impl Iterator<Item = Digest> {
        (self.blobs.range(first..))
            .filter_map(|(digest, blob)| (!blob.is_denied_by_predecessor).then_some(*digest))
    }

    pub(super) fn record_predecessor_denial(&mut self, digest: Digest) {
        self.update_blob(digest, |blob| blob.is_denied_by_predecessor = true);
    }

    pub(super) fn set_paused_urgency(&mut self, urgency: Option<Urgency>) {
        self.paused_urgency = urgency;
    }

    /// Queues the blob, or raises the urgency of a queued one.
    pub(super) fn add_blob(&mut self, id: ContentId, urgency: Urgency, not_before: Timestamp) {
        if self.blobs.contains_key(&id.digest) {
            if self.raise_urgency(id.digest, urgency) {
                self.shorten_delay(id.digest, not_before);
            }
            return;
        }
        self.blob_count += 1;
        let blob = Download {
            urgency,
            sequence: self.blob_count,
            header_prefix: None,
            phase: Phase::DelayedUntil(not_before),
            data: PartialData::new(id.size_bytes),
            sources: None,
            is_denied_by_predecessor: false,
        };
        self.blobs.insert(id.digest, blob);
        self.delayed_blobs.insert((not_before, id.digest));
    }

    /// Returns whether the blob is queued and had a lower urgency.
    pub(super) fn raise_urgency(&mut self, digest: Digest, urgency: Urgency) -> bool {
        let is_raised = (self.blobs.get(&digest)).is_some_and(|blob| urgency < blob.urgency);
        if is_raised {
            self.update_blob(digest, |blob| blob.urgency = urgency);
        }
        is_raised
    }

    pub(super) fn set_header_prefix(&mut self, digest: Digest, prefix: Option<u64>) {
        if let Some(blob) = self.blobs.get_mut(&digest) {
            blob.header_prefix = prefix;
        }
    }

    /// Restricts the requests for a queued blob to `holders`.
    pub(super) fn set_holders(&mut self, digest: Digest, holders: PartySet) {
        if (self.blobs.get_mut(&digest)).is_some_and(|blob| blob.get_sources().set_holders(holders))
        {
            self.shorten_delay(digest, Timestamp::default());
        }
    }

    pub(super) fn remove_blob(&mut self, context: &mut Context, digest: Digest) {
        self.stop_fetching(context, digest);
        self.blobs.remove(&digest);
        self.lost_blobs.remove(&digest);
    }

    /// Returns the urgency and all chunks of the blob if this was the last one. The caller verifies
    /// them and then calls `remove_blob` or `handle_wrong_hash`.
    pub(super) fn handle_chunk(
        &mut self,
        context: &mut Context,
        peer: PartyId,
        (digest, index): (Digest, u32),
        data: Bytes,
    ) -> Option<(Urgency, Vec<Bytes>)> {
        let (blob, size_bytes) = (self.blobs.get_mut(&digest)?, data.len() as u64);
        if !blob.data.add_chunk(index, data) {
            return None;
        }
        self.fetched_bytes += size_bytes;
        blob.get_sources().record_chunk(peer);
        let complete = blob
            .data
            .take_complete()
            .map(|chunks| (blob.urgency, chunks));
        let mut requests = self.requests.range_mut((digest, 0)..=(digest, index)).rev();
        let answered = requests
            .find(|(_, request)| request.peer == peer && request.pending_chunks.contains(&index));
        let mut finished_key = None;
        if let Some((&key, request)) = answered {
            request.pending_chunks.remove(&index);
            request.progressed_at = context.now;
            let lane = &mut self.lanes[request.urgency.get_lane_index()];
            lane.requested_bytes -= size_bytes;
            (lane.get_window_mut(peer)).record_delivery(context.now, request.start, size_bytes);
            finished_key = request.pending_chunks.is_empty().then_some(key);
            let urgency = request.urgency;
            if self.is_link_slow(context) {
                (self.requests.values_mut())
                    .filter(|request| request.peer == peer && request.urgency >= urgency)
                    .for_each(|request| request.progressed_at = context.now);
            }
        }
        let is_finished = finished_key
            .and_then(|key| self.remove_request(key))
            .is_some();
        if complete.is_some() {
            self.stop_fetching(context, digest);
        }
        if is_finished {
            self.send_requests(context);
        }
        complete
    }

    pub(super) fn handle_wrong_hash(&mut self, digest: Digest) {
        self.update_blob(digest, |blob| {
            blob.get_sources().record_wrong_hash();
            blob.phase = Phase::Fetching;
        });
    }

    /// Handles that `peer` does not serve the blob. With `is_lacking`, it has no copy.
    pub(super) fn handle_refusal(
        &mut self,
        context: &mut Context,
        peer: PartyId,
        digest: Digest,
        is_lacking: bool,
    ) {
        for key in self.list_requests(digest) {
            if self.requests[&key].peer == peer {
                self.remove_request(key);
                self.update_blob(digest, |blob| {
                    blob.get_sources().record_failure(peer, is_lacking)
                });
            }
        }
        self.send_requests(context);
    }

    /// Replaces the requests to `peer`, which may have been lost, and asks it again for the lost blobs. On a slow
    /// link, a request stays open if it has got a chunk.
    pub(super) fn handle_peer_returned(&mut self, context: &mut Context, peer: PartyId) {
        let is_link_slow = context.now < self.slow_link_until;
        let is_being_answered = |request: &Request| {
            request.pending_chunks.len() < request.chunks.len()
                && request.is_retained(context.now, is_link_slow)
        };
        let requests = (self.requests.iter())
            .filter(|(_, request)| request.peer == peer && !is_being_answered(request));
        for key in Vec::from_iter(requests.map(|(key, _)| *key)) {
            self.cancel_request(context, key);
        }
        for digest in self.lost_blobs.clone() {
            self.update_blob(digest, |blob| blob.get_sources().discard_denial(peer));
        }
        self.send_requests(context);
    }

    pub(super) fn handle_tick(&mut self, context: &mut Context) {
        self.postponed_inputs.retain(|_, time| context.now < *time);
        let (mut cancelled_keys, is_link_slow) = (Vec::new(), self.is_link_slow(context));
        for (key, request) in &mut self.requests {
            let Some(blob) = self.blobs.get_mut(&key.0) else {
                continue;
            };
            let is_retained = request.is_retained(context.now, is_link_slow);
            let lane_index = request.urgency.get_lane_index();
            let window = self.lanes[lane_index].get_window_mut(request.peer);
            let has_timed_out =
                !is_retained && window.check_timeout(context.now, &mut request.start);
            if has_timed_out && window.is_minimal() {
                blob.get_sources().record_failure(request.peer, false);
            }
            // The source has queued the chunks in the class that they had before the job was due.
            let has_become_due = matches!(
                (request.urgency, blob.urgency),
                (Urgency::Spare | Urgency::Ahead(_), Urgency::InJobOrder(_))
            );
            if has_timed_out
                || has_become_due
                || !(is_retained || context.responsive_peers.contains(request.peer))
                || lane_index != blob.urgency.get_lane_index()
                || self
                    .paused_urgency
                    .is_some_and(|urgency| blob.urgency >= urgency)
            {
                cancelled_keys.push(*key);
            }
        }
        for key in cancelled_keys {
            self.cancel_request(context, key);
        }
        for window in self.lanes.iter_mut().flat_map(Lane::iter_windows_mut) {
            window.expire_measurements(context.now);
        }
        self.send_requests(context);
    }

    /// Requests queued chunks until the windows are full.
    pub(super) fn send_requests(&mut self, context: &mut Context) {
        while let Some(&(time, digest)) = self.delayed_blobs.first()
            && time <= context.now
        {
            self.update_blob(digest, |blob| blob.phase = Phase::Fetching);
        }
        if !context.responsive_peers.is_empty() && self.fill_lane(context, 0) {
            self.fill_lane(context, 1);
        }
    }

    /// Returns whether the links have room for a less urgent lane.
    fn fill_lane(&mut self, context: &mut Context, lane_index: usize) -> bool {
        let (mut position, mut skipped_count) = (Bound::Unbounded, 0);
        while skipped_count < MAX_SKIPPED_BLOB_COUNT {
            let lane = &self.lanes[lane_index];
            let next_key = lane.queue.range((position, Bound::Unbounded)).next();
            let is_active =
                |key: &&QueueKey| self.paused_urgency.is_none_or(|urgency| key.0 < urgency);
            let Some(&key @ (_, sequence, digest)) = next_key.filter(is_active) else {
                break;
            };
            let allowed_peers = self.get_allowed_sources(context, key.0);
            let Some(blob) = self.blobs.get_mut(&digest).filter(|_| !lane.is_full()) else {
                return false;
            };
            let candidates = blob.get_sources().get_candidates(context);
            if let Some(&time) = (blob.header_prefix)
                .and_then(|prefix| self.postponed_inputs.get(&prefix))
                .filter(|&&time| context.now < time)
            {
                self.update_blob(digest, |blob| blob.phase = Phase::DelayedUntil(time));
            } else if candidates.is_empty() {
                let time = context.now + blob.get_sources().finish_round(context);
                self.update_blob(digest, |blob| blob.phase = Phase::DelayedUntil(time));
            } else if let Some(peer) = lane.choose_source(
                candidates & allowed_peers,
                sequence + u64::from(context.party.0),
            ) {
                self.send_request(context, key, peer);
            } else if candidates == context.responsive_peers {
                return false;
            } else {
                (position, skipped_count) = (Bound::Excluded(key), skipped_count + 1);
            }
        }
        true
    }

    fn is_link_slow(&self, context: &Context) -> bool {
        self.paused_urgency == Some(Urgency::Ahead(0)) || context.now < self.slow_link_until
    }

    /// Returns the peers that may get a request of this `urgency`. The TCP windows of many sources would overflow
    /// the queue of a slow link. Less urgent requests do not count, so they never block this one.
    fn get_allowed_sources(&self, context: &Context, urgency: Urgency) -> PartySet {
        if !self.is_link_slow(context) {
            return context.responsive_peers;
        }
        let busy_peers: PartySet = (self.requests.values())
            .filter_map(|request| (request.urgency <= urgency).then_some(request.peer))
            .collect();
        match busy_peers.len() < MAX_SLOW_SOURCE_COUNT {
            true => context.responsive_peers,
            false => busy_peers,
        }
    }

    fn send_request(
        &mut self,
        context: &mut Context,
        (urgency, _, digest): QueueKey,
        peer: PartyId,
    ) {
        let Some(blob) = self.blobs.get_mut(&digest) else {
            return;
        };
        let lane = &mut self.lanes[urgency.get_lane_index()];
        let window = lane.get_window_mut(peer);
        let chunks =
            (blob.data).request_chunks(window.count_free_chunks().min(MAX_REQUEST_CHUNK_COUNT));
        let size_bytes = blob.data.get_size_bytes(chunks.clone());
        let request = Request {
            peer,
            urgency,
            chunks: chunks.clone(),
            pending_chunks: chunks.clone().collect(),
            progressed_at: context.now,
            start: window.start_request(context.now, size_bytes),
        };
        lane.requested_bytes += size_bytes;
        lane.request_count += 1;
        self.requests.insert((digest, chunks.start), request);
        self.update_blob(digest, |blob| blob.get_sources().record_request(peer));
        (context.outbox).send_control(peer, Message::Fetch(digest, chunks, urgency));
    }

    /// Applies `change`, and moves the blob to the queue that its new state implies.
    fn update_blob(&mut self, digest: Digest, change: impl FnOnce(&mut Download)) {
        let Some(blob) = self.blobs.get_mut(&digest) else {
            return;
        };
        if let Phase::DelayedUntil(time) = blob.phase {
            self.delayed_blobs.remove(&(time, digest));
        }
        let queue = &mut self.lanes[blob.urgency.get_lane_index()].queue;
        queue.remove(&(blob.urgency, blob.sequence, digest));
        change(blob);
        if !blob
            .sources
            .as_ref()
            .is_some_and(|sources| sources.is_lost())
            || (self.has_predecessor && !blob.is_denied_by_predecessor)
        {
            self.lost_blobs.remove(&digest);
        } else if self.lost_blobs.insert(digest) {
            tracing::error!(%digest, "no other party holds a referenced blob");
        }
        if let Phase::DelayedUntil(time) = blob.phase {
            self.delayed_blobs.insert((time, digest));
        } else if blob.phase == Phase::Fetching && blob.data.has_unrequested_chunk() {
            let queue = &mut self.lanes[blob.urgency.get_lane_index()].queue;
            queue.insert((blob.urgency, blob.sequence, digest));
        }
    }

    fn shorten_delay(&mut self, digest: Digest, not_before: Timestamp) {
        self.update_blob(digest, |blob| {
            if let Phase::DelayedUntil(time) = &mut blob.phase {
                *time = not_before.min(*time);
            }
        });
    }

    fn stop_fetching(&mut self, context: &mut Context, digest: Digest) {
        self.update_blob(digest, |blob| blob.phase = Phase::Verifying);
        for key in self.list_requests(digest) {
            self.cancel_request(context, key);
        }
    }

    fn list_requests(&self, digest: Digest) -> Vec<RequestKey> {
        let requests = self.requests.range((digest, 0)..=(digest, u32::MAX));
        requests.map(|(key, _)| *key).collect()
    }

    fn cancel_request(&mut self, context: &mut Context, key: RequestKey) {
        if let Some(request) = self.remove_request(key) {
            (context.outbox).send_control(request.peer, Message::Cancel(key.0, request.chunks));
        }
    }

    fn remove_request(&mut self, key: RequestKey) -> Option<Request> {
        let request = self.requests.remove(&key)?;
        let data = &self.blobs.get(&key.0)?.data;
        let pending_chunks = || request.pending_chunks.iter().copied();
        let size_bytes: u64 = pending_chunks()
            .map(|index| data.get_size_bytes(index..index + 1))
            .sum();
        let lane = &mut self.lanes[request.urgency.get_lane_index()];
        lane.requested_bytes -= size_bytes;
        lane.request_count -= 1;
        lane.get_window_mut(request.peer).release_bytes(size_bytes);
        self.update_blob(key.0, |blob| blob.data.release_chunks(pending_chunks()));
        Some(request)
    }
}

impl Download {
    fn get_sources(&mut self) -> &mut Sources {
        self.sources.get_or_insert_default()
    }
}
