//! Up to which time this party has the decisions of the cluster, and knows what they need.

use std::collections::VecDeque;
use std::time::Duration;

use quorate_agreement::register::Registers;
use quorate_component::peers::timeouts::REGISTER_LAG_TIMEOUT;
use quorate_types::time::Timestamp;

use crate::context::Context;

/// The samples cover about an hour.
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_SAMPLE_COUNT: usize = 4096;

#[derive(Default)]
pub(super) struct LogPosition {
    /// When the current contact with a quorum began, and its last tick.
    contact: Option<(Timestamp, Timestamp)>,
    /// Oldest first. At the first time, the party knew the needs of all that was decided before the second.
    samples: VecDeque<(Timestamp, Timestamp)>,
}

impl LogPosition {
    /// Reads the logs of all peers when the party regains a quorum, or resumes after a freeze.
    pub(super) fn handle_tick(
        &mut self,
        context: &mut Context,
        registers: &mut Registers,
        has_quorum: bool,
    ) {
        let started_at = self.find_contact_start(context.now);
        self.contact = has_quorum.then_some((started_at.unwrap_or(context.now), context.now));
        if has_quorum && started_at.is_none() {
            (context.responsive_peers.iter())
                .for_each(|peer| registers.handle_peer_returned(context, peer));
        }
    }

    pub(super) fn is_sample_due(&self, now: Timestamp) -> bool {
        (self.samples.back()).is_none_or(|&(taken_at, _)| now - taken_at >= SAMPLE_INTERVAL)
    }

    /// Records that the party knows the needs of all decisions in `registers`.
    pub(super) fn take_sample(&mut self, now: Timestamp, registers: &Registers) {
        (self.samples).extend(registers.get_caught_up_time().map(|time| (now, time)));
        if self.samples.len() > MAX_SAMPLE_COUNT {
            self.samples.pop_front();
        }
    }

    /// Returns the latest time whose decisions had all their needs before `time`.
    pub(super) fn find_known_time(&self, time: Timestamp) -> Option<Timestamp> {
        let sample = (self.samples.iter()).rfind(|&&(taken_at, _)| taken_at < time);
        sample.map(|&(_, caught_up_at)| caught_up_at)
    }

    /// Returns whether the party has read the logs of a quorum since it was last stopped, frozen or cut off.
    pub(super) fn has_caught_up(&self, now: Timestamp, registers: &Registers) -> bool {
        registers.is_synced()
            && (self.find_contact_start(now))
                .is_some_and(|time| registers.get_caught_up_time() >= Some(time))
    }

    fn find_contact_start(&self, now: Timestamp) -> Option<Timestamp> {
        let (started_at, ticked_at) = self.contact?;
        (now - ticked_at < REGISTER_LAG_TIMEOUT).then_some(started_at)
    }
}
