//! Where a party's time has gone. No value depends on an amount.

use std::collections::BTreeMap;
use std::time::Duration;

use quorate_types::time::Timestamp;
use serde::{Deserialize, Serialize};

/// A step of a job at one party, in their usual order.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, derive_more::Display,
)]
#[serde(rename_all = "snake_case")]
#[display(rename_all = "snake_case")]
pub enum Milestone {
    /// The party holds the result of the job's preparation.
    Prepared,
    /// It expects a plan, and has started the job.
    Started,
    /// It knows that the plan is decided.
    PlanDecided,
    /// The result is certified.
    Computed,
    /// The result is on its disk.
    Stored,
}

impl Milestone {
    /// All milestones, in order.
    pub const ALL: [Self; 5] = [
        Self::Prepared,
        Self::Started,
        Self::PlanDecided,
        Self::Computed,
        Self::Stored,
    ];
}

/// What a started job does, or waits for, at one party.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, derive_more::Display,
)]
#[serde(rename_all = "snake_case")]
#[display(rename_all = "snake_case")]
pub enum Activity {
    /// One of its tasks runs, or waits for a core.
    Computing,
    /// It waits for a read or a write.
    Disk,
    /// It waits for the memory budget.
    Memory,
    /// It waits for its preparation or its dealt randomness.
    Randomness,
    /// It waits for the shares of the inputs, or for their sum.
    Inputs,
    /// It waits for the decision and the binding of its plan.
    Agreement,
    /// It waits for the other parties' pieces of a layer.
    Pieces,
    /// It waits for the other parties' votes on a stage.
    Votes,
    /// Other parties compute it.
    Standby,
}

/// What one party has measured of the computation of one or more jobs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunTrace {
    /// When the last of the jobs reached each milestone. One that an unfinished job has yet to reach is absent.
    pub milestones: BTreeMap<Milestone, Timestamp>,
    /// The time in each activity, summed over the jobs.
    pub durations: BTreeMap<Activity, Duration>,
    /// The number of unfinished jobs in each activity.
    pub current_activities: BTreeMap<Activity, usize>,
    /// The number of jobs that the party has started, and remembers.
    pub job_count: usize,
}

impl RunTrace {
    /// Adds the jobs of `other`.
    pub fn merge_trace(&mut self, mut other: Self) {
        if !self.current_activities.is_empty() {
            (other.milestones).retain(|milestone, _| self.milestones.contains_key(milestone));
        }
        if !other.current_activities.is_empty() {
            (self.milestones).retain(|milestone, _| other.milestones.contains_key(milestone));
        }
        for (milestone, time) in other.milestones {
            let latest = self.milestones.entry(milestone).or_default();
            *latest = time.max(*latest);
        }
        for (activity, duration) in other.durations {
            *self.durations.entry(activity).or_default() += duration;
        }
        for (activity, count) in other.current_activities {
            *self.current_activities.entry(activity).or_default() += count;
        }
        self.job_count += other.job_count;
    }
}

/// When one party saw one bank's submissions to one or more jobs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BankTrace {
    /// When the first request for one of the bank's slots arrived.
    pub requested_at: Option<Timestamp>,
    /// When the party learned the decision of the last input.
    pub saved_at: Option<Timestamp>,
}

impl BankTrace {
    /// Adds the submissions of `other`.
    pub fn merge_trace(&mut self, other: Self) {
        self.requested_at = self
            .requested_at
            .into_iter()
            .chain(other.requested_at)
            .min();
        self.saved_at = self.saved_at.max(other.saved_at);
    }
}

/// The answer to [`crate::request::RequestBody::GetTrace`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartyTrace {
    /// The computation.
    pub run: RunTrace,
    /// By bank index.
    pub banks: BTreeMap<usize, BankTrace>,
}

/// What a party's process has used since its start, for all jobs together.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Serialize,
    Deserialize,
    derive_more::Add,
    derive_more::Sub,
    derive_more::Mul,
)]
pub struct Usage {
    /// The time since the start.
    pub elapsed_seconds: f64,
    /// The CPU time of all threads, divided by the number of cores.
    pub core_seconds: f64,
    /// The time in which the event loop has run.
    pub event_loop_seconds: f64,
    /// The time in which a disk operation has been in progress.
    pub disk_seconds: f64,
    /// The time in which messages have waited for the link to a peer, averaged over the peers.
    pub sending_seconds: f64,
    /// To peers and clients.
    pub sent_bytes: f64,
    /// From peers and clients.
    pub received_bytes: f64,
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_trace(milestones: &[(Milestone, u64)], activity: Option<Activity>) -> RunTrace {
        RunTrace {
            milestones: (milestones.iter().map(|&(key, time)| (key, Timestamp(time)))).collect(),
            durations: [(Activity::Pieces, Duration::from_secs(1))].into(),
            current_activities: activity.map(|activity| (activity, 1)).into_iter().collect(),
            job_count: 1,
        }
    }

    #[test]
    fn jobs_reach_a_milestone_with_their_last_one_in_any_order() {
        let finished = build_trace(&[(Milestone::Started, 1), (Milestone::Stored, 5)], None);
        let running = build_trace(&[(Milestone::Started, 2)], Some(Activity::Memory));
        for traces in [[&finished, &running], [&running, &finished]] {
            let mut merged = RunTrace::default();
            (traces.into_iter()).for_each(|trace| merged.merge_trace(trace.clone()));
            assert_eq!(merged.milestones, running.milestones);
            assert_eq!(merged.durations[&Activity::Pieces].as_secs(), 2);
            assert_eq!(merged.current_activities, running.current_activities);
            assert_eq!(merged.job_count, 2);
        }
    }
}
