//! Holds new jobs between their creation and their submissions, while the parties prepare them.

use tokio::sync::watch;

/// A gate that jobs pass after their creation. It is open at first.
#[derive(Default)]
pub struct SubmissionGate {
    is_closed: watch::Sender<bool>,
}

/// Keeps a [`SubmissionGate`] closed until it is dropped.
pub struct ClosedGate<'a>(&'a SubmissionGate);

impl SubmissionGate {
    pub fn close_gate(&self) -> ClosedGate<'_> {
        self.is_closed.send_replace(true);
        ClosedGate(self)
    }

    pub fn is_closed(&self) -> bool {
        *self.is_closed.borrow()
    }

    pub async fn wait_until_open(&self) {
        // `self` holds the sender, so the channel cannot close.
        let _ = self
            .is_closed
            .subscribe()
            .wait_for(|is_closed| !is_closed)
            .await;
    }
}

impl ClosedGate<'_> {
    /// Returns the number of jobs that wait at the gate.
    pub fn get_waiting_count(&self) -> usize {
        self.0.is_closed.receiver_count()
    }
}

impl Drop for ClosedGate<'_> {
    fn drop(&mut self) {
        self.0.is_closed.send_replace(false);
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn a_job_waits_until_the_closed_gate_is_dropped() {
        let gate = SubmissionGate::default();
        let closed = gate.close_gate();
        let mut waiting = Box::pin(gate.wait_until_open());
        assert_eq!((&mut waiting).now_or_never(), None);
        assert_eq!(closed.get_waiting_count(), 1);
        drop(closed);
        assert_eq!(waiting.now_or_never(), Some(()));
    }
}
