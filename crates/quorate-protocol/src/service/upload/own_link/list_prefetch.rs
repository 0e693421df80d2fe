//! Fetches the missing counterparty lists of open jobs ahead of other traffic.
//!
//! The bank's clients read a list from their own party. On a slow link, the traffic of the jobs'
//! preparations would otherwise delay it by minutes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use quorate_component::peers::timeouts::{LIST_FETCH_DELAY, STALLED_LIST_TIMEOUT};
use quorate_types::ids::Digest;
use quorate_types::time::Timestamp;

/// A link that delivers this much in one interval needs no reservation for [`STALLED_LIST_TIMEOUT`].
const FAST_LINK_BYTES: u64 = 2 << 20;
const RATE_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone, Copy)]
enum ListState {
    MissingSince(Timestamp),
    FetchedSince(Timestamp),
}

#[derive(Default)]
pub(super) struct ListPrefetch {
    lists: BTreeMap<Digest, ListState>,
    fetched_bytes: u64,
    fetched_at: Timestamp,
    /// The start of the current [`RATE_INTERVAL`], and `fetched_bytes` at that time.
    interval_start: (Timestamp, u64),
    fast_until: Timestamp,
}

impl ListPrefetch {
    /// Records which lists are `missing`, and returns those whose fetch starts now.
    pub(super) fn update_lists(
        &mut self,
        now: Timestamp,
        missing: BTreeSet<Digest>,
    ) -> Vec<Digest> {
        self.lists.retain(|digest, _| missing.contains(digest));
        let start_fetch = |digest: &Digest| {
            let state = self
                .lists
                .entry(*digest)
                .or_insert(ListState::MissingSince(now));
            let is_due =
                matches!(*state, ListState::MissingSince(time) if now - time >= LIST_FETCH_DELAY);
            if is_due {
                *state = ListState::FetchedSince(now);
            }
            is_due
        };
        missing.into_iter().filter(start_fetch).collect()
    }

    /// Records the total size of all that the party has fetched.
    pub(super) fn record_fetched_bytes(&mut self, now: Timestamp, fetched_bytes: u64) {
        if std::mem::replace(&mut self.fetched_bytes, fetched_bytes) < fetched_bytes {
            self.fetched_at = now;
        }
        if now - self.interval_start.0 > RATE_INTERVAL {
            self.interval_start = (now, fetched_bytes);
        } else if fetched_bytes - self.interval_start.1 >= FAST_LINK_BYTES {
            self.fast_until = now + STALLED_LIST_TIMEOUT;
        }
    }

    /// Returns whether a list is arriving slowly. `is_fetching` tells whether one is being requested.
    pub(super) fn needs_link(&self, now: Timestamp, is_fetching: impl Fn(Digest) -> bool) -> bool {
        let is_arriving = |(&list, state): (&Digest, &ListState)| match *state {
            ListState::FetchedSince(time) => {
                now - time.max(self.fetched_at) < STALLED_LIST_TIMEOUT && is_fetching(list)
            }
            ListState::MissingSince(_) => false,
        };
        now >= self.fast_until && self.lists.iter().any(is_arriving)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_is_fetched_once_and_needs_the_link_only_while_it_arrives_slowly() {
        let (mut prefetch, list) = (ListPrefetch::default(), Digest([1; 32]));
        assert_eq!(prefetch.update_lists(Timestamp(0), [list].into()), []);
        assert!(!prefetch.needs_link(Timestamp(0), |_| true));
        let now = Timestamp(0) + LIST_FETCH_DELAY;
        assert_eq!(prefetch.update_lists(now, [list].into()), [list]);
        assert_eq!(prefetch.update_lists(now, [list].into()), []);
        assert!(prefetch.needs_link(now, |_| true) && !prefetch.needs_link(now, |_| false));
        let now = now + STALLED_LIST_TIMEOUT;
        let needs = [0, 1, 1 + FAST_LINK_BYTES].map(|size_bytes| {
            prefetch.record_fetched_bytes(now, size_bytes);
            prefetch.needs_link(now, |_| true)
        });
        assert_eq!(needs, [false, true, false]);
    }
}
