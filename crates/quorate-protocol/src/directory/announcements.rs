//! What each peer has recently announced for failure, and the pace of scans.

use quorate_component::peers::timeouts::ANNOUNCEMENT_LIFETIME;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use quorate_api::job_id::JobId;
use quorate_types::ids::PartyId;
use quorate_types::time::Timestamp;
use serde::{Deserialize, Serialize};

/// The interval at which a party looks for jobs to archive or delete, and announces them.
pub(super) const SCAN_INTERVAL: Duration = Duration::from_secs(1);
/// The most jobs that one scan examines.
pub(super) const MAX_SCANNED_JOB_COUNT: usize = 8192;
pub(crate) const MAX_ANNOUNCED_ITEM_COUNT: usize = 512;

/// What the sender supports by its own clock, settings and disk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Announcement {
    /// The due jobs of which the sender has no result, and whose program it has found lost.
    LostPrograms(BTreeSet<JobId>),
    /// The latest deadline of a job without a plan that the sender's clock has passed.
    PassedDeadline(Timestamp),
}

pub(crate) struct Announcements<T>(BTreeMap<PartyId, (Timestamp, BTreeSet<T>)>);

impl<T> Default for Announcements<T> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<T: Ord> Announcements<T> {
    /// Replaces the previous announcement of `peer`.
    pub(crate) fn record_items(&mut self, now: Timestamp, peer: PartyId, items: BTreeSet<T>) {
        if items.len() <= MAX_ANNOUNCED_ITEM_COUNT {
            self.0.insert(peer, (now, items));
        }
    }

    pub(crate) fn count_supporters(&self, now: Timestamp, item: &T) -> usize {
        (self.0.values())
            .filter(|(time, items)| now - *time <= ANNOUNCEMENT_LIFETIME && items.contains(item))
            .count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_latest_announcement_of_a_peer_counts_and_it_expires() {
        let (mut announcements, now) = (Announcements::default(), Timestamp(0));
        for (peer, item) in [(1, 'a'), (2, 'a'), (2, 'b')] {
            announcements.record_items(now, PartyId(peer), [item].into());
        }
        assert_eq!(announcements.count_supporters(now, &'a'), 1);
        let later = now + 2 * ANNOUNCEMENT_LIFETIME;
        assert_eq!(announcements.count_supporters(later, &'a'), 0);
    }
}
