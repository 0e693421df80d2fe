//! Which deadlines the clocks of t+1 parties, and so a correct one, have passed.
//!
//! The announcements are no votes, because a party that has endorsed a partial upload cannot endorse the end.

use std::collections::BTreeMap;

use itertools::Itertools;
use quorate_component::peers::timeouts::{ANNOUNCEMENT_LIFETIME, RETRANSMISSION_TIMEOUTS};
use quorate_types::delivery::Delivery;
use quorate_types::ids::PartyId;
use quorate_types::time::Timestamp;

use super::closing::EndSupport;
use super::open_jobs::OpenJobs;
use super::{Announcement, Job};
use crate::context::Context;

#[derive(Default)]
pub(super) struct PassedDeadlines {
    /// When each peer's last announcement arrived, and its deadline.
    peer_deadlines: BTreeMap<PartyId, (Timestamp, Timestamp)>,
    announced_deadline: Timestamp,
    repeat_at: Timestamp,
}

/// The wall times that clocks are known to have reached.
#[derive(Clone, Copy)]
pub(super) struct PassedTimes {
    own_time: Timestamp,
    /// Reached by the clocks of t+1 parties.
    agreed_time: Option<Timestamp>,
}

impl PassedTimes {
    /// Returns whether any clock that counts has passed `deadline`.
    pub(super) fn has_passed(self, deadline: Timestamp) -> bool {
        self.agreed_time.max(Some(self.own_time)) >= Some(deadline)
    }

    /// Returns the support that the deadline of `job` gives to its ends.
    pub(super) fn get_end_support(self, job: &Job) -> EndSupport {
        match job.instance.get_deadline() {
            deadline if self.agreed_time >= Some(deadline) => EndSupport::Permitted,
            deadline if self.own_time >= deadline => EndSupport::Endorsed,
            _ => EndSupport::None,
        }
    }
}

impl PassedDeadlines {
    pub(super) fn find_passed_times(&self, context: &Context, threshold: usize) -> PassedTimes {
        let own_time = context.get_confirmed_time();
        let times = (self.peer_deadlines.values())
            .filter(|(received_at, _)| context.now - *received_at <= ANNOUNCEMENT_LIFETIME)
            .map(|&(_, deadline)| deadline)
            .chain([own_time]);
        let agreed_time = times.sorted().nth_back(threshold);
        PassedTimes {
            own_time,
            agreed_time,
        }
    }

    /// Records that the clock of `peer` has passed `deadline`.
    pub(super) fn record_deadline(&mut self, now: Timestamp, peer: PartyId, deadline: Timestamp) {
        self.peer_deadlines.insert(peer, (now, deadline));
    }

    /// Announces the latest deadline of an open job that this party's clock has passed.
    pub(super) fn announce_deadline(&mut self, context: &mut Context, open_jobs: &OpenJobs) {
        let deadlines = open_jobs.iter_deadlines().map(|(deadline, _)| deadline);
        if let Some(deadline) = deadlines
            .take_while(|&time| time <= context.get_confirmed_time())
            .last()
            && (deadline > self.announced_deadline || context.now >= self.repeat_at)
        {
            self.announced_deadline = deadline;
            self.repeat_at = context.now + *RETRANSMISSION_TIMEOUTS.start();
            let message = Announcement::PassedDeadline(deadline).into();
            (context.outbox).send_message(context.responsive_peers, message, Delivery::Control);
        }
    }
}
