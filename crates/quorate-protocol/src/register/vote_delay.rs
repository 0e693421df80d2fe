//! Spares a slow link the votes that the other parties decide without.

use std::collections::BTreeMap;
use std::time::Duration;

use super::key::RegisterKey;
use crate::time::Timestamp;

/// A quorum of the other parties decides within this time. If none does, the vote is sent.
const VOTE_DELAY: Duration = Duration::from_millis(600);

#[derive(Default)]
pub(super) struct VoteDelay {
    active_until: Timestamp,
    send_times: BTreeMap<RegisterKey, Timestamp>,
}

impl VoteDelay {
    pub(crate) fn activate_until(&mut self, time: Timestamp) {
        self.active_until = time;
    }

    /// Returns whether a new vote for `key` is delayed.
    pub(crate) fn delay_vote(&mut self, now: Timestamp, key: &RegisterKey) -> bool {
        if now < self.active_until {
            self.send_times
                .entry(key.clone())
                .or_insert(now + VOTE_DELAY);
        }
        now < self.active_until
    }

    /// Returns the registers whose delay has passed.
    pub(crate) fn take_due_keys(&mut self, now: Timestamp) -> Vec<RegisterKey> {
        let due = self.send_times.extract_if(.., |_, time| *time <= now);
        due.map(|(key, _)| key).collect()
    }
}
