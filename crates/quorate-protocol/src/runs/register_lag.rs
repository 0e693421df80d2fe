//! Whether this party may have missed decisions, and so cannot know what it must keep.

use std::collections::VecDeque;
use std::time::Duration;

use quorate_component::peers::timeouts::REGISTER_LAG_TIMEOUT;
use quorate_transfer::content::Content;
use quorate_types::time::Timestamp;

use super::Runs;
use crate::context::Context;
use crate::directory::Directory;

/// The samples cover about an hour.
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_SAMPLE_COUNT: usize = 4096;

/// At `taken_at`, the party referenced everything that was decided before `caught_up_at`.
struct Sample {
    taken_at: Timestamp,
    caught_up_at: Timestamp,
}

#[derive(Default)]
pub(super) struct RegisterLag {
    /// When the current contact with a quorum began, and its last tick.
    contact: Option<(Timestamp, Timestamp)>,
    /// Oldest first.
    samples: VecDeque<Sample>,
}

impl RegisterLag {
    /// Reads the logs of all peers when the party regains a quorum, or resumes after a freeze.
    pub(super) fn handle_tick(&mut self, context: &mut Context, directory: &mut Directory) {
        let started_at = self.get_contact_start(context, directory);
        let has_quorum = directory.has_quorum(context);
        self.contact = has_quorum.then_some((started_at.unwrap_or(context.now), context.now));
        if has_quorum && started_at.is_none() {
            for peer in context.responsive_peers.iter() {
                (directory.get_registers_mut()).handle_peer_returned(context, peer);
            }
        }
    }

    /// Returns the latest time whose decisions had all their references before `time`.
    pub(super) fn find_known_time(&self, time: Timestamp) -> Option<Timestamp> {
        let sample = self.samples.iter().rfind(|sample| sample.taken_at < time)?;
        Some(sample.caught_up_at)
    }

    /// Records what the party knows, once per interval.
    pub(super) fn take_sample(&mut self, now: Timestamp, directory: &Directory, content: &Content) {
        let is_due =
            (self.samples.back()).is_none_or(|last| now - last.taken_at >= SAMPLE_INTERVAL);
        if is_due
            && let Some(caught_up_at) = directory.get_registers().get_caught_up_time()
            && directory.is_synced()
            && !directory.has_unknown_needs(content)
        {
            if self.samples.len() == MAX_SAMPLE_COUNT {
                self.samples.pop_front();
            }
            self.samples.push_back(Sample {
                taken_at: now,
                caught_up_at,
            });
        }
    }

    /// Returns whether the party has read the logs of a quorum since it was last out of contact.
    pub(super) fn has_caught_up(&self, context: &Context, directory: &Directory) -> bool {
        directory.has_quorum(context) && self.has_read_logs(context.now, directory)
    }

    /// Like [`Self::has_caught_up`], by the contact at the last tick.
    fn has_read_logs(&self, now: Timestamp, directory: &Directory) -> bool {
        let caught_up_at = directory.get_registers().get_caught_up_time();
        directory.is_synced()
            && (self.find_contact_start(now)).is_some_and(|time| caught_up_at >= Some(time))
    }

    fn get_contact_start(&self, context: &Context, directory: &Directory) -> Option<Timestamp> {
        (self.find_contact_start(context.now)).filter(|_| directory.has_quorum(context))
    }

    fn find_contact_start(&self, now: Timestamp) -> Option<Timestamp> {
        let (started_at, ticked_at) = self.contact?;
        (now - ticked_at < REGISTER_LAG_TIMEOUT).then_some(started_at)
    }
}

impl Runs {
    /// Returns whether this party may have missed decisions while it was stopped, frozen or cut off.
    pub(crate) fn may_lack_decisions(&self, now: Timestamp, directory: &Directory) -> bool {
        !self.register_lag.has_read_logs(now, directory)
    }
}
