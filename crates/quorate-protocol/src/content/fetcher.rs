//! Decides which missing blob to request from which peer.
//!
//! Requests go out in order of urgency while the requested bytes fit a window. The window grows
//! with every blob that arrives and halves on a timeout, so a slow link is not asked for more
//! than it can deliver.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::{ContentId, Message, Urgency};
use crate::context::Context;
use crate::ids::{Digest, PartyId, PartySet};
use crate::time::Timestamp;

const MIN_WINDOW_BYTES: u64 = 1 << 20;
const INITIAL_WINDOW_BYTES: u64 = 16 << 20;
const MAX_WINDOW_BYTES: u64 = 32 << 20;
/// Repair may fill this fraction of the window.
const REPAIR_WINDOW_DIVISOR: u64 = 4;
const MAX_REQUEST_COUNT: usize = 128;
const BASE_TIMEOUT: Duration = Duration::from_secs(1);
/// The timeout allows for the requested bytes to arrive at this rate.
const EXPECTED_BYTES_PER_MILLISECOND: u64 = 8_000;
/// The delay after every peer has been asked in vain.
const BASE_RETRY_DELAY: Duration = Duration::from_millis(250);
const MAX_BACKOFF_EXPONENT: u32 = 4;

struct MissingBlob {
    size_bytes: u64,
    urgency: Urgency,
    not_before: Timestamp,
    asked_peers: PartySet,
    failure_count: u32,
}

impl MissingBlob {
    fn apply_backoff(&self, duration: Duration) -> Duration {
        duration * (1 << self.failure_count.min(MAX_BACKOFF_EXPONENT))
    }
}

struct Request {
    peer: PartyId,
    size_bytes: u64,
    timeout_at: Timestamp,
}

pub(super) struct Fetcher {
    blobs: BTreeMap<Digest, MissingBlob>,
    /// The blobs that are neither requested nor being verified.
    queue: BTreeSet<(Urgency, Timestamp, Digest)>,
    requests: BTreeMap<Digest, Request>,
    window_bytes: u64,
}

impl Default for Fetcher {
    fn default() -> Self {
        Self {
            blobs: BTreeMap::new(),
            queue: BTreeSet::new(),
            requests: BTreeMap::new(),
            window_bytes: INITIAL_WINDOW_BYTES,
        }
    }
}

impl Fetcher {
    pub(super) fn get_missing_count(&self) -> usize {
        self.blobs.len()
    }

    /// Queues the blob, or raises the urgency of a queued one.
    pub(super) fn add_blob(&mut self, id: ContentId, urgency: Urgency, not_before: Timestamp) {
        let Some(blob) = self.blobs.get_mut(&id.digest) else {
            let blob = MissingBlob {
                size_bytes: id.size_bytes,
                urgency,
                not_before,
                asked_peers: PartySet::default(),
                failure_count: 0,
            };
            self.blobs.insert(id.digest, blob);
            self.queue.insert((urgency, not_before, id.digest));
            return;
        };
        if urgency < blob.urgency {
            let was_queued = (self.queue).remove(&(blob.urgency, blob.not_before, id.digest));
            (blob.urgency, blob.not_before) = (urgency, not_before);
            if was_queued {
                self.queue_blob(id.digest);
            }
        }
    }

    pub(super) fn remove_blob(&mut self, context: &mut Context, digest: Digest) {
        self.cancel_request(context, digest);
        if let Some(blob) = self.blobs.remove(&digest) {
            self.queue.remove(&(blob.urgency, blob.not_before, digest));
        }
    }

    /// Returns whether the blob is missing. If so, the caller verifies the data and then calls
    /// `remove_blob` or `handle_corrupted`.
    pub(super) fn handle_received(
        &mut self,
        context: &mut Context,
        peer: PartyId,
        digest: Digest,
    ) -> bool {
        let Some(blob) = self.blobs.get(&digest) else {
            return false;
        };
        self.queue.remove(&(blob.urgency, blob.not_before, digest));
        if self.is_requested_from(peer, digest) {
            self.window_bytes = (self.window_bytes + blob.size_bytes / 2).min(MAX_WINDOW_BYTES);
            self.requests.remove(&digest);
        }
        self.cancel_request(context, digest);
        true
    }

    pub(super) fn handle_corrupted(&mut self, digest: Digest) {
        self.queue_blob(digest);
    }

    pub(super) fn handle_missing(&mut self, context: &mut Context, peer: PartyId, digest: Digest) {
        if self.is_requested_from(peer, digest) {
            self.requests.remove(&digest);
            self.queue_blob(digest);
            self.send_requests(context);
        }
    }

    pub(super) fn handle_peer_returned(&mut self, context: &mut Context, peer: PartyId) {
        for (digest, request) in &self.requests {
            if let Some(blob) = self.blobs.get(digest).filter(|_| request.peer == peer) {
                let message = Message::Fetch(*digest, blob.urgency);
                context.outbox.send_control(peer, message.into());
            }
        }
    }

    pub(super) fn handle_tick(&mut self, context: &mut Context) {
        let failures: Vec<(Digest, bool)> = (self.requests.iter())
            .filter_map(|(digest, request)| {
                let is_timeout = request.timeout_at <= context.now;
                (is_timeout || !context.responsive_peers.contains(request.peer))
                    .then_some((*digest, is_timeout))
            })
            .collect();
        if failures.iter().any(|(_, is_timeout)| *is_timeout) {
            self.window_bytes = (self.window_bytes / 2).max(MIN_WINDOW_BYTES);
        }
        for (digest, is_timeout) in failures {
            self.cancel_request(context, digest);
            if let Some(blob) = self.blobs.get_mut(&digest) {
                blob.failure_count += u32::from(is_timeout);
            }
            self.queue_blob(digest);
        }
        self.send_requests(context);
    }

    /// Requests queued blobs until the window is full.
    pub(super) fn send_requests(&mut self, context: &mut Context) {
        while self.requests.len() < MAX_REQUEST_COUNT && !context.responsive_peers.is_empty() {
            let Some(key @ (urgency, _, digest)) = self.find_next_blob(context.now) else {
                return;
            };
            let Some(blob) = self.blobs.get_mut(&digest) else {
                return;
            };
            let requested_bytes: u64 = self.requests.values().map(|entry| entry.size_bytes).sum();
            let limit_bytes = match urgency {
                Urgency::Needed(_) => self.window_bytes,
                Urgency::Repair => self.window_bytes / REPAIR_WINDOW_DIVISOR,
            };
            if requested_bytes >= limit_bytes {
                return;
            }
            self.queue.remove(&key);
            let candidates = context.responsive_peers - blob.asked_peers;
            let Some(peer) = choose_peer(context.party, candidates, &self.requests, digest) else {
                blob.asked_peers = PartySet::default();
                blob.not_before = context.now + blob.apply_backoff(BASE_RETRY_DELAY);
                blob.failure_count = blob.failure_count.saturating_add(1);
                self.queue_blob(digest);
                continue;
            };
            blob.asked_peers.insert(peer);
            let transfer_time = Duration::from_millis(
                (requested_bytes + blob.size_bytes) / EXPECTED_BYTES_PER_MILLISECOND,
            );
            let request = Request {
                peer,
                size_bytes: blob.size_bytes,
                timeout_at: context.now + blob.apply_backoff(BASE_TIMEOUT + transfer_time),
            };
            self.requests.insert(digest, request);
            (context.outbox).send_control(peer, Message::Fetch(digest, urgency).into());
        }
    }

    fn find_next_blob(&self, now: Timestamp) -> Option<(Urgency, Timestamp, Digest)> {
        // Repair comes last and is sorted by time, so its first delayed entry ends the search.
        (self.queue.iter().copied())
            .find(|&(urgency, not_before, _)| not_before <= now || urgency == Urgency::Repair)
            .filter(|&(_, not_before, _)| not_before <= now)
    }

    fn is_requested_from(&self, peer: PartyId, digest: Digest) -> bool {
        (self.requests.get(&digest)).is_some_and(|request| request.peer == peer)
    }

    fn queue_blob(&mut self, digest: Digest) {
        if let Some(blob) = self.blobs.get(&digest) {
            self.queue.insert((blob.urgency, blob.not_before, digest));
        }
    }

    fn cancel_request(&mut self, context: &mut Context, digest: Digest) {
        if let Some(request) = self.requests.remove(&digest) {
            (context.outbox).send_control(request.peer, Message::Cancel(digest).into());
        }
    }
}

/// Returns the candidate with the fewest open requests. Ties differ by blob and by requester, which
/// stripes the load over the peers.
fn choose_peer(
    requester: PartyId,
    candidates: PartySet,
    requests: &BTreeMap<Digest, Request>,
    digest: Digest,
) -> Option<PartyId> {
    candidates.iter().min_by_key(|&peer| {
        let request_count = requests.values().filter(|entry| entry.peer == peer).count();
        let tie_index = (peer.to_index() + requester.to_index()) % digest.0.len();
        (request_count, digest.0[tie_index])
    })
}
