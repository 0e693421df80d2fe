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
use super::{Announcement, Directory, Job};
use crate::context::Context;

#[derive(Default)]
pub(super) struct Expiry {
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
    /// Returns the support that the deadline of `job` gives to its ends.
    pub(super) fn get_end_support(self, job: &Job) -> EndSupport {
        match job.instance.get_deadline() {
            deadline if self.agreed_time >= Some(deadline) => EndSupport::Permitted,
            deadline if self.own_time >= deadline => EndSupport::Endorsed,
            _ => EndSupport::None,
        }
    }
}

impl Directory {
    pub(super) fn find_passed_times(&self, context: &Context) -> PassedTimes {
        let own_time = context.get_confirmed_time();
        let times = (self.expiry.peer_deadlines.values())
            .filter(|(received_at, _)| context.now - *received_at <= ANNOUNCEMENT_LIFETIME)
            .map(|&(_, deadline)| deadline)
            .chain([own_time]);
        let agreed_time = times
            .sorted()
            .nth_back(self.roster.get_parameters().threshold);
        PassedTimes {
            own_time,
            agreed_time,
        }
    }

    /// Records that the clock of `peer` has passed `deadline`.
    pub(crate) fn record_passed_deadline(
        &mut self,
        context: &Context,
        peer: PartyId,
        deadline: Timestamp,
    ) {
        self.expiry
            .peer_deadlines
            .insert(peer, (context.now, deadline));
        self.mark_late_jobs(context);
    }

    /// Announces the latest deadline of an open job that this party's clock has passed.
    pub(super) fn announce_passed_deadline(&mut self, context: &mut Context) {
        let deadlines = (self.iter_open_jobs()).map(|(_, job)| job.instance.get_deadline());
        if let Some(deadline) = deadlines
            .filter(|&time| time <= context.get_confirmed_time())
            .max()
            && (deadline > self.expiry.announced_deadline || context.now >= self.expiry.repeat_at)
        {
            self.expiry.announced_deadline = deadline;
            self.expiry.repeat_at = context.now + *RETRANSMISSION_TIMEOUTS.start();
            let message = Announcement::PassedDeadline(deadline).into();
            (context.outbox).send_message(context.responsive_peers, message, Delivery::Control);
        }
    }

    /// Marks the open jobs as changed whose deadline has passed since their last step.
    pub(super) fn mark_late_jobs(&mut self, context: &Context) {
        let times = self.find_passed_times(context);
        let is_late = |job: &Job| {
            job.get_report().is_none()
                && !job.is_amendable
                && times.get_end_support(job) > job.ends.absence_support
        };
        let late_jobs = self.open_jobs.iter().filter(|id| is_late(&self.jobs[id]));
        self.changed_jobs.extend(late_jobs.cloned());
    }
}
