//! Measures what the jobs do and wait for.

use std::collections::{BTreeMap, VecDeque};

use quorate_api::trace::{Activity, Milestone, RunTrace};
use quorate_types::ids::PlanDigest;
use quorate_types::time::Timestamp;

use super::Engine;
use super::context::Context;

/// It covers the active jobs with their preparations, and the ended ones of some days.
const MAX_TRACE_COUNT: usize = 8192;

/// The state of a job after an event.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Observation {
    /// It is `None` once the job has ended.
    pub activity: Option<Activity>,
    /// The latest one that the job has reached.
    pub milestone: Milestone,
    pub preparation: Option<PlanDigest>,
}

struct Entry {
    trace: RunTrace,
    last: Observation,
    observed_at: Timestamp,
}

impl Entry {
    fn add_elapsed_time(&self, trace: &mut RunTrace, now: Timestamp) {
        if let Some(activity) = self.last.activity {
            *trace.durations.entry(activity).or_default() += now - self.observed_at;
        }
    }
}

/// The traces of the most recently started jobs and preparations. They outlast the jobs, but no restart.
#[derive(Default)]
pub struct Traces {
    entries: BTreeMap<PlanDigest, Entry>,
    order: VecDeque<PlanDigest>,
}

impl Traces {
    /// Records the state of `plan` at the wall time `now`.
    pub(crate) fn record_state(&mut self, now: Timestamp, plan: PlanDigest, state: Observation) {
        let mut trace = match self.entries.get(&plan) {
            // An ended job is started again only to serve or repair its result.
            Some(entry) if entry.last == state || entry.last.activity.is_none() => return,
            Some(entry) => {
                let mut trace = entry.trace.clone();
                entry.add_elapsed_time(&mut trace, now);
                trace
            }
            // The job has ended before this process started.
            None if state.activity.is_none() => return,
            None => {
                self.order.push_back(plan);
                if self.order.len() > MAX_TRACE_COUNT
                    && let Some(oldest) = self.order.pop_front()
                {
                    self.entries.remove(&oldest);
                }
                RunTrace {
                    milestones: [(Milestone::Started, now)].into(),
                    job_count: 1,
                    ..RunTrace::default()
                }
            }
        };
        for milestone in [
            Milestone::PlanDecided,
            Milestone::Computed,
            Milestone::Stored,
        ] {
            if milestone <= state.milestone {
                trace.milestones.entry(milestone).or_insert(now);
            }
        }
        let preparation = (state.preparation).or_else(|| self.entries.get(&plan)?.last.preparation);
        let prepared_at = preparation.and_then(|digest| {
            (self.entries.get(&digest)?.trace.milestones).get(&Milestone::Computed)
        });
        (trace.milestones).extend(prepared_at.map(|&time| (Milestone::Prepared, time)));
        let entry = Entry {
            trace,
            last: state,
            observed_at: now,
        };
        self.entries.insert(plan, entry);
    }

    /// Returns the trace of `plan` until the wall time `now`.
    fn get_trace(&self, now: Timestamp, plan: PlanDigest) -> Option<RunTrace> {
        let entry = self.entries.get(&plan)?;
        let mut trace = entry.trace.clone();
        entry.add_elapsed_time(&mut trace, now);
        (trace.current_activities).extend(entry.last.activity.map(|activity| (activity, 1)));
        Some(trace)
    }
}

impl Engine {
    /// Returns what this party has measured of `plan`, if it remembers that.
    pub fn get_trace(&self, context: &Context, plan: PlanDigest) -> Option<RunTrace> {
        (self.resources.traces).get_trace(context.get_wall_time(), plan)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use quorate_types::ids::Digest;

    use super::*;

    #[test]
    fn each_interval_counts_for_the_activity_at_its_start() {
        let [plan, preparation] = [1, 2].map(|byte| PlanDigest(Digest([byte; 32])));
        let mut traces = Traces::default();
        for (time, plan, activity, milestone) in [
            (
                1,
                preparation,
                Some(Activity::Pieces),
                Milestone::PlanDecided,
            ),
            (2, preparation, None, Milestone::Computed),
            (10, plan, Some(Activity::Computing), Milestone::Started),
            (13, plan, Some(Activity::Pieces), Milestone::PlanDecided),
            (20, plan, Some(Activity::Computing), Milestone::PlanDecided),
            (21, plan, None, Milestone::Stored),
            (50, plan, Some(Activity::Disk), Milestone::PlanDecided),
        ] {
            let state = Observation {
                activity,
                milestone,
                preparation: Some(preparation),
            };
            traces.record_state(Timestamp(time), plan, state);
        }
        let trace = traces.get_trace(Timestamp(99), plan).unwrap();
        let durations = [(Activity::Computing, 4), (Activity::Pieces, 7)];
        assert_eq!(
            trace.durations,
            durations
                .map(|(key, us)| (key, Duration::from_micros(us)))
                .into()
        );
        assert!(
            trace
                .milestones
                .values()
                .map(|time| time.0)
                .eq([2, 10, 13, 21, 21])
        );
        assert!(trace.current_activities.is_empty());
    }
}
