//! The simulated clock and the events that wait for it.

use std::collections::BTreeMap;
use std::task::Waker;
use std::time::Duration;

use quorate_types::ids::PartyId;
use quorate_types::time::Timestamp;

use crate::network::NetworkEvent;
use crate::process::ProcessEvent;

/// What a clock without skew shows at the start of a run.
pub const START_TIMESTAMP: Timestamp = Timestamp(1_800_000_000_000_000);

/// Something that happens at a given time.
pub enum Event {
    Network(NetworkEvent),
    /// An operation of a party's disk completes.
    Disk(PartyId, u64),
    /// An event for the process with this incarnation, dropped if the process has ended.
    Process(PartyId, u64, ProcessEvent),
    /// A client's timer expires.
    Wake(Waker),
}

/// Events by time. Those of equal time keep the order in which they were scheduled.
#[derive(Default)]
pub struct EventQueue {
    now: Duration,
    event_count: u64,
    events: BTreeMap<(Duration, u64), Event>,
}

impl EventQueue {
    /// Returns the time since the start of the run.
    pub fn get_time(&self) -> Duration {
        self.now
    }

    pub fn schedule_at(&mut self, time: Duration, event: Event) {
        self.event_count += 1;
        self.events
            .insert((time.max(self.now), self.event_count), event);
    }

    pub fn schedule_after(&mut self, delay: Duration, event: Event) {
        self.schedule_at(self.now + delay, event);
    }

    /// Advances the clock to the next event, or to `limit` if there is none until then.
    pub fn pop_event(&mut self, limit: Duration) -> Option<Event> {
        let Some(entry) = self
            .events
            .first_entry()
            .filter(|entry| entry.key().0 <= limit)
        else {
            self.now = self.now.max(limit);
            return None;
        };
        self.now = entry.key().0;
        Some(entry.remove())
    }
}
