//! Jobs that run after the last fault, for the classes that have no no-fault time from before the first.

use std::collections::VecDeque;
use std::thread::sleep;

use parking_lot::Mutex;
use quorate_sim::checker::DueCause;

use super::Run;
use super::check::list_missing_references;
use super::episodes::{PROGRESS_TIMEOUT, wait_for_jobs};
use super::injector::wait_until;
use super::programs::JobShape;
use super::recording::RECOVERY_TIME;

/// A reference gives no sample if a client that dies in mid-request changes its due cause.
const MAX_ROUND_COUNT: usize = 3;

/// The jobs that the load runs next, in place of random ones.
#[derive(Default)]
pub struct ReferenceQueue(Mutex<VecDeque<(JobShape, DueCause)>>);

impl ReferenceQueue {
    pub fn take_reference(&self) -> Option<(JobShape, DueCause)> {
        self.0.lock().pop_front()
    }
}

/// Runs the missing references under the usual load. All faults must have ended.
pub fn run_references(run: &Run) -> anyhow::Result<()> {
    sleep(RECOVERY_TIME);
    wait_for_jobs(run, run.jobs.get_started_count(), PROGRESS_TIMEOUT)?;
    for _ in 0..MAX_ROUND_COUNT {
        let references = list_missing_references(&run.recorder.get_recording());
        if references.is_empty() {
            break;
        }
        (run.recorder).print_progress(&format!("{} references", references.len()));
        let timeout = PROGRESS_TIMEOUT * references.len() as u32;
        run.references.0.lock().extend(references);
        wait_until("the references have started", timeout, || {
            Ok(run.references.0.lock().is_empty())
        })?;
        wait_for_jobs(run, run.jobs.get_started_count(), PROGRESS_TIMEOUT)?;
    }
    Ok(())
}
