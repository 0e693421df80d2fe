//! The one period in which fewer than 2t+1 disks work, and so a write may be refused.

use std::ops::Range;
use std::time::Duration;

use parking_lot::Mutex;
use quorate_api::refusal::Refusal;
use quorate_client::ClientError;

use super::Run;

const RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// The period of the outage, in times of the run.
#[derive(Default)]
pub struct StorageOutage(Mutex<Option<Range<Duration>>>);

impl StorageOutage {
    pub fn record_start(&self, time: Duration) {
        *self.0.lock() = Some(time..Duration::MAX);
    }

    pub fn record_end(&self, time: Duration) {
        (self.0.lock().iter_mut()).for_each(|period| period.end = period.end.min(time));
    }

    fn overlaps_call(&self, call: Range<Duration>) -> bool {
        (self.0.lock().iter()).any(|period| period.start <= call.end && call.start <= period.end)
    }
}

/// Repeats `call` while the parties refuse to store its data during the outage. Returns any other refusal.
pub async fn repeat_during_outage<T, F: Future<Output = Result<T, ClientError>>>(
    run: &Run,
    call: impl Fn() -> F,
) -> Result<T, ClientError> {
    loop {
        let started_at = run.recorder.get_time();
        match call().await {
            Err(ClientError::Refused(Refusal::Storage(_)))
                if (run.storage_outage).overlaps_call(started_at..run.recorder.get_time()) =>
            {
                tokio::time::sleep(RETRY_INTERVAL).await
            }
            outcome => return outcome,
        }
    }
}
