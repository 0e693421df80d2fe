//! Reads the states of jobs after their ends, for the checker of the status.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use quorate_client::{JobState, JobStatus};

use crate::checker::Property;
use crate::history::EventKind;
use crate::simulation::{RunError, Simulation};
use crate::workload::Workload;

const READ_TIMEOUT: Duration = Duration::from_secs(30);

impl Workload {
    /// Records `status` if it has a quorum, and is not that of a single report.
    pub(crate) fn record_state(&self, status: &JobStatus, requested_at: Duration) {
        if status.has_quorum && status.id.get_report().is_none() {
            self.runtime.record_event(EventKind::StateReported {
                job: status.id.to_string(),
                requested_at,
                is_finished: status.state == JobState::Finished,
                has_failed: status.state == JobState::Failed,
                finished_at: status.finished_at,
            });
        }
    }
}

impl Simulation {
    /// Runs until the risk desk has listed the jobs, and records their states.
    pub fn list_jobs(&mut self) -> Result<(), RunError> {
        let (workload, has_page) = (self.get_workload(), Arc::new(AtomicBool::new(false)));
        let output = Arc::clone(&has_page);
        self.clients.spawn_task(async move {
            let (client, requested_at) = (workload.start_risk_desk(), workload.runtime.get_time());
            if let Ok(page) = client
                .list_jobs(client.compute_deadline(READ_TIMEOUT))
                .await
            {
                (page.iter()).for_each(|status| workload.record_state(status, requested_at));
                output.store(true, Ordering::Relaxed);
            }
        });
        self.run_until("the jobs are listed", READ_TIMEOUT, |_| {
            has_page.load(Ordering::Relaxed)
        })
    }

    /// Lists the jobs once more, and checks all recorded states. As the last step of a run, it changes no draw.
    pub fn check_states(&mut self) -> Result<(), RunError> {
        self.list_jobs()?;
        let (_, mut violations) = self.end_history();
        violations.retain(|violation| violation.property == Property::Status);
        match violations.is_empty() {
            true => Ok(()),
            false => Err(RunError::Violations(violations)),
        }
    }
}
