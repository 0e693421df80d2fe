//! How current this party is. Each state includes [`Directory::is_synced`].
//!
//! | state | the party has | it may then |
//! | --- | --- | --- |
//! | synced | read a quorum's logs since its start | vote |
//! | in contact | a responsive quorum too | start work that needs peers |
//! | recovered | every decision from before its start | answer clients |
//! | current | recovered, and no later epoch has decisions | say that something does not exist |
//! | caught up | read a quorum's logs since it was last stopped, frozen or cut off | count as complete |

use std::collections::VecDeque;
use std::time::Duration;

use quorate_component::peers::timeouts::REGISTER_LAG_TIMEOUT;
use quorate_transfer::content::Content;
use quorate_types::time::Timestamp;

use super::{Directory, Knowledge};
use crate::context::Context;

/// The samples cover about an hour.
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_SAMPLE_COUNT: usize = 4096;

#[derive(Default)]
pub(crate) struct LogPosition {
    /// When the current contact with a quorum began, and its last tick.
    contact: Option<(Timestamp, Timestamp)>,
    /// Oldest first. At the first time, the party knew the needs of all that was decided before the second.
    samples: VecDeque<(Timestamp, Timestamp)>,
}

impl LogPosition {
    /// Reads the logs of all peers when the party regains a quorum or resumes after a freeze, and records up to
    /// which time it knows the needs of its log.
    pub(crate) fn handle_tick(context: &mut Context, directory: &mut Directory, content: &Content) {
        let (now, has_quorum) = (context.now, directory.has_quorum(context));
        let started_at = directory.position.find_contact_start(now);
        directory.position.contact = has_quorum.then_some((started_at.unwrap_or(now), now));
        if has_quorum && started_at.is_none() {
            directory.registers.handle_quorum_returned(context);
        }
        let last_sample = directory.position.samples.back();
        if last_sample.is_none_or(|&(taken_at, _)| now - taken_at >= SAMPLE_INTERVAL)
            && let Some(caught_up_at) = directory.registers.get_caught_up_time()
            && directory.is_synced()
            && directory.knows_needs(content, Knowledge::Decided)
        {
            let samples = &mut directory.position.samples;
            if samples.len() == MAX_SAMPLE_COUNT {
                samples.pop_front();
            }
            samples.push_back((now, caught_up_at));
        }
    }

    fn find_contact_start(&self, now: Timestamp) -> Option<Timestamp> {
        let (started_at, ticked_at) = self.contact?;
        (now - ticked_at < REGISTER_LAG_TIMEOUT).then_some(started_at)
    }
}

impl Directory {
    pub(crate) fn has_quorum(&self, context: &Context) -> bool {
        context.responsive_peers.len() >= 2 * self.roster.get_parameters().threshold
    }

    pub(crate) fn is_synced(&self) -> bool {
        self.registers.is_synced()
    }

    pub(crate) fn is_in_contact(&self, context: &Context) -> bool {
        self.is_synced() && self.has_quorum(context)
    }

    pub(crate) fn has_recovered_decisions(&self) -> bool {
        self.registers.has_recovered_decisions()
    }

    pub(crate) fn is_current(&self) -> bool {
        self.has_recovered_decisions() && !self.registers.is_sealed()
    }

    pub(crate) fn has_caught_up(&self, now: Timestamp) -> bool {
        let is_after = |time| self.registers.get_caught_up_time() >= Some(time);
        self.is_synced() && self.position.find_contact_start(now).is_some_and(is_after)
    }

    /// Returns the latest time whose decisions had all their needs before `time`.
    pub(crate) fn find_known_time(&self, time: Timestamp) -> Option<Timestamp> {
        let sample = (self.position.samples.iter()).rfind(|&&(taken_at, _)| taken_at < time);
        sample.map(|&(_, caught_up_at)| caught_up_at)
    }
}
