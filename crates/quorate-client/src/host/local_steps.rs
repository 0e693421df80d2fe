//! Runs the steps of an operation that involve no party, such as reading a file, within its deadline.

use std::time::Duration;

use quorate_types::time::Timestamp;

use crate::error::ClientError;
use crate::host::environment::Environment;
use crate::network::NetworkClient;

/// Runs `compute` off the runtime's I/O threads, and resumes its panic.
pub async fn run_blocking<T: Send + 'static>(compute: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(compute)
        .await
        .map_err(|error| error.try_into_panic())
    {
        Ok(output) => output,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down and is about to drop the caller.
        Err(Err(_)) => std::future::pending().await,
    }
}

impl NetworkClient {
    /// Waits for `step` until `deadline`. The error names `activity`. With
    /// [`Self::with_progress_timeout`], the end of `step` counts as progress.
    pub async fn run_local_step<T>(
        &self,
        activity: &'static str,
        deadline: Timestamp,
        step: impl Future<Output = T>,
    ) -> Result<T, ClientError> {
        tokio::pin!(step);
        loop {
            let timeout = self.compute_remaining_time(deadline);
            if let Ok(output) = tokio::time::timeout(timeout, &mut step).await {
                self.record_progress();
                return Ok(output);
            }
            if self.compute_remaining_time(deadline).is_zero() {
                return Err(ClientError::LocalTimeout(activity));
            }
        }
    }

    /// Like [`Self::run_local_step`], for a `computation` such as parsing. It waits for nothing, so all
    /// of its time counts as progress.
    pub async fn run_computation<T>(
        &self,
        activity: &'static str,
        deadline: Timestamp,
        computation: impl Future<Output = T>,
    ) -> Result<T, ClientError> {
        if !self.progress.has_timeout() {
            return self.run_local_step(activity, deadline, computation).await;
        }
        let output = computation.await;
        self.record_progress();
        Ok(output)
    }

    /// Restarts the timeout of [`Self::with_progress_timeout`], if the client has one.
    pub fn record_progress(&self) {
        self.progress.record_activity(self.environment.get_time());
    }

    pub(crate) fn compute_remaining_time(&self, deadline: Timestamp) -> Duration {
        self.progress.extend_deadline(deadline) - self.environment.get_time()
    }
}

#[cfg(test)]
mod tests {
    use std::task::{Context, Waker};

    use super::*;

    #[test]
    fn a_task_that_the_shutdown_cancels_is_no_panic() -> std::io::Result<()> {
        let runtime = tokio::runtime::Builder::new_current_thread().build()?;
        let handle = runtime.handle().clone();
        runtime.shutdown_background();
        let _guard = handle.enter();
        let task = std::pin::pin!(run_blocking(|| ()));
        assert!(
            task.poll(&mut Context::from_waker(Waker::noop()))
                .is_pending()
        );
        Ok(())
    }
}
