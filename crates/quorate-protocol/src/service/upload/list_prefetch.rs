//! Fetches the missing counterparty lists of open jobs ahead of other traffic.
//!
//! The bank's clients read a list from their own party. On a slow link, the traffic of the jobs'
//! preparations would otherwise delay it by minutes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::ids::Digest;
use crate::time::Timestamp;

/// Over a fast link, the creator's own upload arrives within this time.
const FETCH_DELAY: Duration = Duration::from_millis(300);
/// A list that is still missing after this time may be lost, or may not fit on the disk.
const MAX_FETCH_DURATION: Duration = Duration::from_secs(120);

#[derive(Clone, Copy)]
enum ListState {
    MissingSince(Timestamp),
    FetchedSince(Timestamp),
}

#[derive(Default)]
pub(super) struct ListPrefetch {
    lists: BTreeMap<Digest, ListState>,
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
                matches!(*state, ListState::MissingSince(time) if now - time >= FETCH_DELAY);
            if is_due {
                *state = ListState::FetchedSince(now);
            }
            is_due
        };
        missing.into_iter().filter(start_fetch).collect()
    }

    /// Returns whether a list needs the link.
    pub(super) fn is_fetching(&self, now: Timestamp) -> bool {
        (self.lists.values()).any(|state| matches!(*state, ListState::FetchedSince(time) if now - time < MAX_FETCH_DURATION))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_is_fetched_once_and_needs_the_link_for_a_bounded_time() {
        let (mut prefetch, list) = (ListPrefetch::default(), Digest([1; 32]));
        assert_eq!(prefetch.update_lists(Timestamp(0), [list].into()), []);
        assert!(!prefetch.is_fetching(Timestamp(0)));
        let now = Timestamp(0) + FETCH_DELAY;
        assert_eq!(prefetch.update_lists(now, [list].into()), [list]);
        assert_eq!(prefetch.update_lists(now, [list].into()), []);
        assert!(prefetch.is_fetching(now) && !prefetch.is_fetching(now + MAX_FETCH_DURATION));
        prefetch.update_lists(now, BTreeSet::new());
        assert!(!prefetch.is_fetching(now));
    }
}
