//! Finds out from the peers whether a job that this party has not started has a result.

use super::Engine;
use super::message::Message;
use super::progress::Progress;
use crate::action::Delivery;
use crate::context::Context;
use crate::ids::{Digest, PartySet};

/// The most plans in one query.
const MAX_QUERIED_PLAN_COUNT: usize = 512;

/// What the recent progress messages of the peers say about a job.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReportedState {
    /// A peer has a committed result.
    Finished,
    /// 2t peers have none.
    Unfinished,
    /// Fewer peers have reported, and they have none.
    Unknown,
}

impl Engine {
    /// Reports that this party has nothing of `plans`. Peers at which a job has ended answer with
    /// their progress, and the others announce theirs periodically.
    pub fn query_plans(&self, context: &mut Context, plans: &[Digest]) {
        for plans in plans.chunks(MAX_QUERIED_PLAN_COUNT) {
            let message = crate::message::Message::Engine(Message::Progress {
                suspects: self.shared.health.get_own_suspects(context),
                jobs: Vec::from_iter(plans.iter().map(|&plan| (plan, Progress::default()))),
            });
            (context.outbox).send_message(context.peers, message, Delivery::Control);
        }
    }

    /// Returns the plans that peers have mentioned and that this party has not started.
    pub fn iter_reported_plans(&self) -> impl Iterator<Item = (Digest, ReportedState)> {
        (self.early_messages.iter_plans()).map(|plan| (plan, self.get_reported_state(plan)))
    }

    fn get_reported_state(&self, plan: Digest) -> ReportedState {
        let mut reporters = PartySet::default();
        for (sender, message) in self.early_messages.iter_messages(plan) {
            if let Message::Progress { jobs, .. } = message {
                if jobs
                    .iter()
                    .any(|(_, progress)| progress.is_result_committed)
                {
                    return ReportedState::Finished;
                }
                reporters.insert(sender);
            }
        }
        match reporters.len() + 1 >= self.shared.parameters.get_quorum_size() {
            true => ReportedState::Unfinished,
            false => ReportedState::Unknown,
        }
    }
}
