//! The outstanding requests for items that any of several peers can supply.
//!
//! An item takes one piece from each of a fixed number of sources: one for a copy, and t+1 for a
//! recovered share. Each source has a [`RequestWindow`], so a party on a slow link asks for no more
//! than it can receive, and a slow source is replaced.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use quorate_types::ids::{Digest, PartyId, PartySet};
use quorate_types::time::Timestamp;

use super::{Backoff, CHUNK_BYTES, RequestStart, RequestWindow};
use crate::context::Context;
use crate::peers::timeouts::{MEASUREMENT_LIFETIME, SILENT_LINK_TIMEOUTS};

/// Each piece counts as at least this size, which bounds the number of requests.
const MIN_PIECE_BYTES: u64 = 8 << 10;
/// Under a small limit a piece counts as less, so that this many small items can be requested together.
const MIN_REQUEST_COUNT: u64 = 64;

#[derive(Clone)]
struct Source {
    window: RequestWindow,
    /// When the source last failed, unless it has delivered a piece since.
    failed_at: Option<Timestamp>,
}

struct Request {
    size_bytes: usize,
    /// What each piece takes of a window.
    counted_bytes: u64,
    /// The sources whose pieces have not arrived.
    pending: BTreeMap<PartyId, RequestStart>,
    pieces: BTreeMap<PartyId, Bytes>,
    sent_at: Timestamp,
    /// Whether the request replaces one to other sources.
    is_repeated: bool,
}

/// The requests of one kind, for all jobs.
pub struct RequestTable<Key> {
    requests: BTreeMap<Key, Request>,
    sources: Vec<Source>,
    piece_count: usize,
    max_bytes: u64,
    /// Grows while no source delivers anything or all helpers are late, because another source would be no faster.
    backoff: Backoff,
    delivered_at: Timestamp,
    requested_at: Timestamp,
}

impl<Key: Ord> RequestTable<Key> {
    /// Creates a table for items of `piece_count` pieces. The requested bytes start at
    /// `initial_bytes`, and exceed `max_bytes` by less than one item.
    pub fn new(
        party_count: usize,
        piece_count: usize,
        (initial_bytes, max_bytes): (u64, u64),
    ) -> Self {
        let divide_bytes = |size_bytes: u64| (size_bytes / piece_count as u64).max(CHUNK_BYTES);
        let source = Source {
            window: RequestWindow::new(divide_bytes(initial_bytes), divide_bytes(max_bytes)),
            failed_at: None,
        };
        Self {
            requests: BTreeMap::new(),
            sources: vec![source; party_count],
            piece_count,
            max_bytes: max_bytes.max(1),
            backoff: Backoff::default(),
            delivered_at: Timestamp::default(),
            requested_at: Timestamp::default(),
        }
    }

    /// Registers a request for pieces of `size_bytes`, and returns the sources to ask. Returns `None`
    /// if `key` is already requested, a window is full, or too few `holders` are responsive. A request
    /// moves once if one of its sources stops being punctual, unless the link is slow.
    pub fn start_request(
        &mut self,
        context: &Context<impl ?Sized>,
        key: Key,
        size_bytes: usize,
        holders: PartySet,
    ) -> Option<PartySet> {
        let punctual_holders = holders & context.peer_view.punctual_peers;
        let previous = self.requests.get(&key);
        let is_repeated = previous.is_some();
        if let Some(request) = previous {
            // A saturated link delays the heartbeats of all sources.
            let is_link_slow =
                self.backoff.get_delay(SILENT_LINK_TIMEOUTS) > *SILENT_LINK_TIMEOUTS.start();
            let may_move =
                !request.is_repeated && !is_link_slow && punctual_holders.len() >= self.piece_count;
            let usable_holders = if may_move { punctual_holders } else { holders };
            if (request.get_pending_sources() - usable_holders).is_empty() {
                return None;
            }
            self.cancel_requests(|other, _| *other == key);
        }
        let sources = self.choose_sources(context, holders)?;
        (self.insert_request(context.now, key, size_bytes, sources)).is_repeated = is_repeated;
        Some(sources)
    }

    /// Returns the sources that `key` is requested from.
    pub fn get_sources(&self, key: &Key) -> Option<PartySet> {
        self.requests.get(key).map(Request::get_sources)
    }

    /// Registers that `sources` send `key` without a request, whatever their windows allow.
    pub fn record_request(
        &mut self,
        now: Timestamp,
        key: Key,
        size_bytes: usize,
        sources: PartySet,
    ) {
        if !self.requests.contains_key(&key) {
            self.insert_request(now, key, size_bytes, sources);
        }
    }

    /// `key` must not be requested yet.
    fn insert_request(
        &mut self,
        now: Timestamp,
        key: Key,
        size_bytes: usize,
        sources: PartySet,
    ) -> &mut Request {
        let share_bytes = self.max_bytes / (MIN_REQUEST_COUNT * self.piece_count as u64);
        let mut request = Request {
            size_bytes,
            counted_bytes: (size_bytes as u64).max(share_bytes.clamp(1, MIN_PIECE_BYTES)),
            pending: BTreeMap::new(),
            pieces: BTreeMap::new(),
            sent_at: now,
            is_repeated: false,
        };
        for source in sources.iter() {
            let window = &mut self.sources[source.to_index()].window;
            let start = window.start_request(now, request.counted_bytes);
            request.pending.insert(source, start);
        }
        self.requested_at = now;
        self.requests.entry(key).or_insert(request)
    }

    /// Adds the piece that `sender` has computed as one of `sources`. Returns all pieces if it was
    /// the last one.
    pub fn add_piece(
        &mut self,
        now: Timestamp,
        key: &Key,
        (sender, sources): (PartyId, PartySet),
        piece: Bytes,
    ) -> Option<BTreeMap<PartyId, Bytes>> {
        let request = self.requests.get_mut(key)?;
        let expected = request.get_sources();
        if sources != expected || !sources.contains(sender) || piece.len() != request.size_bytes {
            return None;
        }
        request.pieces.insert(sender, piece);
        let is_complete = request.pieces.len() == self.piece_count;
        self.record_delivery(now, key, sender);
        Some(is_complete.then(|| self.requests.remove(key))??.pieces)
    }

    /// Records that `sender`, which need not have been asked, has supplied the whole item.
    pub fn finish_request(&mut self, now: Timestamp, key: &Key, sender: PartyId) {
        self.record_delivery(now, key, sender);
        if let Some(request) = self.requests.remove(key) {
            request.release_bytes(&mut self.sources);
        }
    }

    /// Drops the requests for which `is_obsolete(key, pending_sources)`, and returns their keys and sources.
    pub fn cancel_requests(
        &mut self,
        is_obsolete: impl Fn(&Key, PartySet) -> bool,
    ) -> Vec<(Key, PartySet)> {
        (self.requests)
            .extract_if(.., |key, request| {
                is_obsolete(key, request.get_pending_sources())
            })
            .inspect(|(_, request)| request.release_bytes(&mut self.sources))
            .map(|(key, request)| (key, request.get_sources()))
            .collect()
    }

    /// Cancels the requests that wait for a source that has timed out or is unresponsive.
    pub fn expire_requests(&mut self, context: &Context<impl ?Sized>) -> Vec<(Key, PartySet)> {
        let (now, min_timeout) = (context.now, self.backoff.get_delay(SILENT_LINK_TIMEOUTS));
        let (mut late_sources, mut is_link_silent) = (PartySet::default(), false);
        let mut source_sets = Vec::new();
        for request in self.requests.values_mut() {
            // Answers wait in the socket buffers while this process is frozen.
            if now - request.sent_at.max(context.peer_view.resumed_at) < min_timeout {
                continue;
            }
            for (&source, start) in &mut request.pending {
                if (self.sources[source.to_index()].window).check_timeout(now, start) {
                    late_sources.insert(source);
                    is_link_silent |= self.delivered_at <= request.sent_at;
                }
            }
            source_sets.extend((self.piece_count > 1).then(|| request.get_sources()));
        }
        // Other helpers would be as late, and would make the pieces that have arrived useless.
        let is_link_slow = (source_sets.iter()).any(|&sources| (sources - late_sources).is_empty());
        if is_link_silent || is_link_slow {
            self.backoff.record_failure(SILENT_LINK_TIMEOUTS);
        } else if self.requests.is_empty() && now - self.requested_at > MEASUREMENT_LIFETIME {
            self.backoff = Backoff::default();
            for source in &mut self.sources {
                source.window.expire_measurements(now);
                source.failed_at = None;
            }
        }
        self.demote_sources(now, late_sources);
        let usable_sources = context.responsive_peers - late_sources;
        self.cancel_requests(|_, sources| !(sources - usable_sources).is_empty())
    }

    /// Gives later requests the shortest timeouts again.
    pub fn reset_timeouts(&mut self) {
        self.backoff = Backoff::default();
        (self.sources.iter_mut()).for_each(|source| source.window.reset_timeout());
    }

    /// Makes later requests avoid `sources`. The times differ, so that those of them that are still
    /// needed vary.
    pub fn demote_sources(&mut self, now: Timestamp, sources: PartySet) {
        for source in sources.iter() {
            let jitter_us =
                Digest::from_value("quorate source order", &(now, source)).to_prefix() % 1000;
            self.sources[source.to_index()].failed_at =
                Some(now + Duration::from_micros(jitter_us));
        }
    }

    /// Copies are striped over the nearest sources. Shares come from the parties after this one, and
    /// always from the same, so that a wrong share implicates only t+1.
    fn choose_sources(
        &self,
        context: &Context<impl ?Sized>,
        holders: PartySet,
    ) -> Option<PartySet> {
        let windows = self.sources.iter().map(|source| &source.window);
        let requested_bytes: u64 = windows.map(RequestWindow::get_requested_bytes).sum();
        let mut holders = Vec::from_iter((holders & context.responsive_peers).iter());
        holders.sort_by_cached_key(|&party| {
            let (source, view) = (&self.sources[party.to_index()], context.peer_view);
            let cost = (self.piece_count == 1).then(|| {
                source
                    .window
                    .estimate_delay(view.get_round_trip_time(party))
            });
            let is_late = !view.punctual_peers.contains(party);
            (source.failed_at, is_late, cost, party < context.party)
        });
        let sources = holders.get(..self.piece_count)?;
        let has_room =
            |party: &PartyId| self.sources[party.to_index()].window.count_free_chunks() > 0;
        (requested_bytes < self.max_bytes && sources.iter().all(has_room))
            .then(|| sources.iter().copied().collect())
    }

    fn record_delivery(&mut self, now: Timestamp, key: &Key, sender: PartyId) {
        if let Some(request) = self.requests.get_mut(key)
            && let Some(start) = request.pending.remove(&sender)
        {
            let source = &mut self.sources[sender.to_index()];
            (source.window).record_delivery(now, start, request.counted_bytes);
            (source.failed_at, self.delivered_at) = (None, now);
            if now - request.sent_at < self.backoff.get_delay(SILENT_LINK_TIMEOUTS) / 4 {
                self.backoff.record_success();
            }
        }
    }
}

impl Request {
    fn get_sources(&self) -> PartySet {
        self.get_pending_sources() | self.pieces.keys().copied().collect()
    }

    fn get_pending_sources(&self) -> PartySet {
        self.pending.keys().copied().collect()
    }

    fn release_bytes(&self, sources: &mut [Source]) {
        for source in self.pending.keys() {
            (sources[source.to_index()].window).release_bytes(self.counted_bytes);
        }
    }
}

#[cfg(test)]
mod tests;
