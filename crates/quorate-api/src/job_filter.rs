//! Selects a page of jobs.

use std::cmp::Reverse;

use quorate_types::time::Timestamp;
use serde::{Deserialize, Serialize};

use crate::job_id::JobId;

/// Selects jobs. A page has them by descending opening time, and then by ID.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobFilter {
    /// One job, or the occurrences of one series.
    pub id: Option<JobId>,
    /// Selects the follow-ups of the jobs that `id` selects, in place of those jobs.
    pub selects_follow_ups: bool,
    /// The required state.
    pub state: StateFilter,
    /// The inclusive lower bound of the opening time.
    pub since: Option<Timestamp>,
    /// The exclusive upper bound of the opening time.
    pub until: Option<Timestamp>,
    /// The opening time and the ID of the last job of the previous page.
    pub after: Option<(Timestamp, JobId)>,
    /// The size of the page, if it is below [`crate::limits::MAX_LISTED_JOB_COUNT`].
    pub max_count: Option<usize>,
    /// Only the jobs that had not ended at this time.
    pub backdated_ends_since: Option<Timestamp>,
}

/// Selects jobs by their state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum StateFilter {
    /// Every job.
    #[default]
    Any,
    /// The jobs of which the party has stored a result, or may have. That of one report of a set counts.
    Finished,
    /// The jobs that have a result or can still get one.
    NotFailed,
    /// The jobs that accept inputs, or will when they open.
    Collecting,
}

impl JobFilter {
    /// Returns whether [`Self::id`] selects the job `id`.
    pub fn has_id(&self, id: &JobId) -> bool {
        (self.id.as_ref())
            .is_none_or(|selected| selected == id || *selected == id.with_occurrence(None))
    }

    /// Returns whether the job `id` is within `since`, `until` and `after`.
    pub fn is_in_range(&self, opened_at: Timestamp, id: &JobId) -> bool {
        self.since.is_none_or(|since| since <= opened_at)
            && self.until.is_none_or(|until| opened_at < until)
            && (self.after.as_ref())
                .is_none_or(|(time, last_id)| (Reverse(*time), last_id) < (Reverse(opened_at), id))
    }
}
