//! The record of a job whose result is committed.

use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::engine::job::Job;
use crate::engine::progress::Mark;
use crate::ids::{Digest, PartySet, encode_value};
use crate::storage::RecordKey;
use crate::time::Timestamp;

/// Returns the key of a job's [`Summary`]: the module's prefix, the format version and the plan.
pub fn get_summary_key(plan: Digest) -> RecordKey {
    [&[b'e', 1], &plan.0[..]].concat()
}

/// The record of a job whose result is committed. It lets a party start without reading results.
#[derive(Serialize, Deserialize)]
pub struct Summary {
    mark: Mark,
    finished_at: Timestamp,
    committee: PartySet,
    handoff_counts: Vec<u32>,
}

impl Job {
    /// Restores a job whose result was committed before the party started.
    pub fn restore_summary(&mut self, summary: Summary) {
        self.run = None;
        self.attempt = summary.mark.attempt;
        self.commit.stored = Some(summary.mark);
        self.commit.committed = Some(summary.mark);
        self.commit.finished_at = Some(summary.finished_at);
        self.committee
            .restore_history(summary.committee, &summary.handoff_counts);
    }

    pub(super) fn write_summary(&self, context: &mut Context) {
        if let Some((mark, finished_at)) = self.commit.stored.zip(self.commit.finished_at)
            && self.commit.is_result_committed()
        {
            let committee = self.committee.get_serving_members();
            let summary = Summary {
                mark,
                finished_at,
                committee,
                handoff_counts: self.committee.get_handoff_counts(),
            };
            let record = (
                get_summary_key(self.assignment.plan),
                Some(encode_value(&summary).into()),
            );
            context.outbox.write_records(vec![record]);
        }
    }
}
