//! One budget for the catch-up requests of all jobs.
//!
//! The window of requested bytes halves when requests time out and grows as they are answered, so
//! a party on a slow link asks for no more than it can receive.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::ids::{PartyId, PartySet, PlanDigest};
use crate::time::Timestamp;

const MIN_WINDOW_BYTES: usize = 256 << 10;
/// Each request counts as at least this size, which bounds their number.
const MIN_REQUEST_BYTES: usize = 16 << 10;
const MIN_TIMEOUT: Duration = Duration::from_millis(1500);
const MAX_TIMEOUT: Duration = Duration::from_secs(12);
/// After this long without a request, earlier response times say nothing about the links.
const RESPONSE_TIME_LIFETIME: Duration = MAX_TIMEOUT;

/// What a lagging party asks a peer for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum CatchUpItem {
    /// The peer's latest certified snapshot.
    Snapshot,
    /// The opened value of this layer.
    Value(u32),
}

struct Request {
    source: PartyId,
    size_bytes: usize,
    sent_at: Timestamp,
    /// Whether the request replaces one to another source.
    is_repeated: bool,
}

/// The outstanding requests.
pub(crate) struct CatchUpBudget {
    requests: BTreeMap<(PlanDigest, CatchUpItem), Request>,
    max_window_bytes: usize,
    window_bytes: usize,
    timeout: Duration,
    /// The smoothed time that each party took to answer.
    response_times: Vec<Duration>,
    last_request_at: Timestamp,
}

impl CatchUpBudget {
    /// Creates a budget with the full window.
    pub(crate) fn new(party_count: usize, max_window_bytes: usize) -> Self {
        Self {
            requests: BTreeMap::new(),
            max_window_bytes,
            window_bytes: max_window_bytes,
            timeout: MIN_TIMEOUT,
            response_times: vec![Duration::from_millis(200); party_count],
            last_request_at: Timestamp::default(),
        }
    }

    /// Sets the response times that the next catch-up starts from.
    pub(crate) fn set_round_trip_times(
        &mut self,
        now: Timestamp,
        round_trip_times: &[Option<Duration>],
    ) {
        if now - self.last_request_at > RESPONSE_TIME_LIFETIME {
            for (time, round_trip_time) in self.response_times.iter_mut().zip(round_trip_times) {
                *time = round_trip_time.unwrap_or(*time);
            }
        }
    }

    /// Registers a request and returns the source to ask, unless the item is already requested from
    /// one of `sources` or the window is full. Requests are striped over the fastest sources,
    /// and go to others than `preferred_sources` only if none of those is a source. A request
    /// is repeated once if its source stops being preferred.
    pub(crate) fn start_request(
        &mut self,
        now: Timestamp,
        key: (PlanDigest, CatchUpItem),
        size_bytes: usize,
        sources: PartySet,
        preferred_sources: PartySet,
    ) -> Option<PartyId> {
        let has_preferred_source = !(sources & preferred_sources).is_empty();
        let is_pending = |request: &Request| {
            sources.contains(request.source)
                && (preferred_sources.contains(request.source)
                    || !has_preferred_source
                    || request.is_repeated)
        };
        if self.requests.get(&key).is_some_and(is_pending) {
            return None;
        }
        let is_repeated = self.requests.remove(&key).is_some();
        let mut loads_bytes = vec![0; self.response_times.len()];
        for request in self.requests.values() {
            loads_bytes[request.source.to_index()] += request.size_bytes;
        }
        if loads_bytes.iter().sum::<usize>() >= self.window_bytes.max(1) {
            return None;
        }
        let source = sources.iter().min_by_key(|source| {
            let queue_length = loads_bytes[source.to_index()] + self.window_bytes / 8;
            let cost = self.response_times[source.to_index()].as_micros() * queue_length as u128;
            (!preferred_sources.contains(*source), cost)
        })?;
        self.last_request_at = now;
        let size_bytes = size_bytes.max(MIN_REQUEST_BYTES);
        self.requests.insert(
            key,
            Request {
                source,
                size_bytes,
                sent_at: now,
                is_repeated,
            },
        );
        Some(source)
    }

    /// Records the answer of `sender`.
    pub(crate) fn finish_request(
        &mut self,
        now: Timestamp,
        key: (PlanDigest, CatchUpItem),
        sender: PartyId,
    ) {
        let Some(request) = self.requests.remove(&key) else {
            return;
        };
        if request.source == sender {
            let response_time = &mut self.response_times[sender.to_index()];
            *response_time = (*response_time + (now - request.sent_at)) / 2;
            self.timeout = (*response_time * 3).clamp(MIN_TIMEOUT, MAX_TIMEOUT);
            self.window_bytes = (self.window_bytes + request.size_bytes).min(self.max_window_bytes);
        }
    }

    /// Drops the requests of `plan` for which `is_obsolete`.
    pub(crate) fn cancel_requests(
        &mut self,
        plan: PlanDigest,
        is_obsolete: impl Fn(CatchUpItem) -> bool,
    ) {
        self.requests
            .retain(|&(request_plan, item), _| request_plan != plan || !is_obsolete(item));
    }

    /// Drops the request for the snapshot of `plan`, if it went to `source`.
    pub(crate) fn cancel_snapshot_request(&mut self, plan: PlanDigest, source: PartyId) {
        let key = (plan, CatchUpItem::Snapshot);
        if (self.requests.get(&key)).is_some_and(|request| request.source == source) {
            self.requests.remove(&key);
        }
    }

    /// Drops the requests to `source`, whose connection has lost messages.
    pub(crate) fn cancel_source(&mut self, source: PartyId) {
        self.requests.retain(|_, request| request.source != source);
    }

    /// Restarts the timers of all requests, whose answers waited while this process was frozen.
    pub(crate) fn restart_timers(&mut self, now: Timestamp) {
        self.requests
            .values_mut()
            .for_each(|request| request.sent_at = now);
    }

    /// Drops the requests that have timed out, so that they go to other sources.
    pub(crate) fn expire_requests(&mut self, now: Timestamp) {
        let request_count = self.requests.len();
        self.requests.retain(|_, request| {
            let is_expired = now - request.sent_at > self.timeout;
            if is_expired {
                self.response_times[request.source.to_index()] = self.timeout;
            }
            !is_expired
        });
        if self.requests.len() < request_count {
            self.window_bytes = (self.window_bytes / 2)
                .max(MIN_WINDOW_BYTES)
                .min(self.max_window_bytes);
            self.timeout = (self.timeout * 2).min(MAX_TIMEOUT);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ids::Digest;

    const MIB: usize = 1 << 20;

    fn request_all(budget: &mut CatchUpBudget, now: Timestamp) -> Vec<PartyId> {
        let keys = (0..30).map(|job| (PlanDigest(Digest([job; 32])), CatchUpItem::Snapshot));
        let (sources, preferred_sources) = (PartySet::with_all(6), PartySet::with_all(4));
        keys.filter_map(|key| budget.start_request(now, key, MIB, sources, preferred_sources))
            .collect()
    }

    #[test]
    fn window_is_shared_by_all_jobs_and_striped_over_sources() {
        let mut budget = CatchUpBudget::new(6, 8 * MIB);
        let sources = request_all(&mut budget, Timestamp(0));
        assert_eq!(sources, [0, 1, 2, 3, 0, 1, 2, 3].map(PartyId));
        assert!(request_all(&mut budget, Timestamp(1)).is_empty());
    }

    #[test]
    fn request_moves_once_to_a_preferred_source() {
        let mut budget = CatchUpBudget::new(6, 8 * MIB);
        let sources = [0, 0, 1, 2].map(|preferred| {
            let key = (PlanDigest(Digest([0; 32])), CatchUpItem::Snapshot);
            let preferred_sources = PartySet::from_iter([PartyId(preferred)]);
            budget.start_request(
                Timestamp(0),
                key,
                MIB,
                PartySet::with_all(4),
                preferred_sources,
            )
        });
        assert_eq!(sources, [Some(PartyId(0)), None, Some(PartyId(1)), None]);
    }

    #[test]
    fn timeout_halves_the_window() {
        let mut budget = CatchUpBudget::new(6, 8 * MIB);
        request_all(&mut budget, Timestamp(0));
        let now = Timestamp(0) + MIN_TIMEOUT * 2;
        budget.expire_requests(now);
        assert_eq!(request_all(&mut budget, now).len(), 4);
    }
}
