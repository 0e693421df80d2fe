//! P1: no job that is open after the removal of a bank includes that bank.

use std::collections::BTreeMap;
use std::time::Duration;

use quorate_types::ids::BankId;

use super::job_record::{JobRecord, Jobs};
use crate::history::{EventKind, History};

pub(super) struct Removal {
    pub started_at: Duration,
    /// When a client learned that it is in effect.
    pub effective_at: Option<Duration>,
}

pub(super) fn collect_removals(history: &History) -> BTreeMap<BankId, Removal> {
    let mut removals = BTreeMap::new();
    for event in &history.events {
        match &event.kind {
            EventKind::RemovalStarted { bank } => {
                removals.insert(
                    *bank,
                    Removal {
                        started_at: event.time,
                        effective_at: None,
                    },
                );
            }
            EventKind::RosterChanged { banks } => {
                for (_, removal) in removals
                    .iter_mut()
                    .filter(|(bank, _)| !banks.contains(bank))
                {
                    removal.effective_at.get_or_insert(event.time);
                }
            }
            _ => {}
        }
    }
    removals
}

pub(super) fn check_jobs(history: &History, jobs: &Jobs) -> Vec<String> {
    let mut violations = Vec::new();
    for (bank, removal) in collect_removals(history) {
        for (id, job) in jobs {
            if removal
                .effective_at
                .is_some_and(|time| is_open_after(job, time))
                && job.results.iter().any(|(banks, _)| banks.contains(&bank))
            {
                violations.push(format!(
                    "job {id} includes {bank}, which was removed while the job was open"
                ));
            }
        }
    }
    violations
}

/// Returns whether `job` has saved the input of a bank whose first submission began after `time`.
fn is_open_after(job: &JobRecord, time: Duration) -> bool {
    job.get_saved_times().into_keys().any(|bank| {
        (job.submissions.values())
            .all(|record| record.submission.bank != bank || record.started_at > time)
    })
}
