//! Reports the progress of a transfer, and lets it extend the deadline.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use quorate_types::time::Timestamp;

type Observer = Arc<dyn Fn(f64) + Send + Sync>;
type WaitObserver = Arc<dyn Fn(&'static str) + Send + Sync>;

#[derive(Clone, Default)]
pub(crate) struct Progress {
    /// The time that progress adds, and the deadline that the last progress has set.
    extension: Option<(Duration, Arc<AtomicU64>)>,
    observer: Option<Observer>,
    wait_observer: Option<WaitObserver>,
    /// Gets the number of banks that upload through a gateway.
    pub(crate) load_observer: Option<Arc<dyn Fn(usize) + Send + Sync>>,
    /// When a party last confirmed new bytes of any upload. All clones of a client share it.
    uploaded_at: Arc<AtomicU64>,
}

impl Progress {
    pub(crate) fn set_timeout(&mut self, timeout: Duration) {
        self.extension = Some((timeout, Arc::default()));
    }

    pub(crate) fn has_timeout(&self) -> bool {
        self.extension.is_some()
    }

    pub(crate) fn set_observer(&mut self, observer: Observer) {
        self.observer = Some(observer);
    }

    pub(crate) fn set_wait_observer(&mut self, observer: WaitObserver) {
        self.wait_observer = Some(observer);
    }

    /// Tells the user what the operation waits for. `activity` completes "timeout while".
    pub(crate) fn report_wait(&self, activity: &'static str) {
        tracing::debug!(activity, "the client waits");
        if let Some(observer) = &self.wait_observer {
            observer(activity);
        }
    }

    pub(crate) fn record_activity(&self, now: Timestamp) {
        if let Some((timeout, deadline)) = &self.extension {
            deadline.fetch_max((now + *timeout).0, Ordering::Relaxed);
        }
    }

    pub(crate) fn record_uploaded_bytes(&self, now: Timestamp) {
        self.uploaded_at.fetch_max(now.0, Ordering::Relaxed);
    }

    /// Counts the last progress of any upload as activity, since the uploads share one link.
    pub(crate) fn adopt_upload_activity(&self) {
        match self.uploaded_at.load(Ordering::Relaxed) {
            0 => {}
            time => self.record_activity(Timestamp(time)),
        }
    }

    /// Returns `deadline`, or the later one that progress has set.
    pub(crate) fn extend_deadline(&self, deadline: Timestamp) -> Timestamp {
        let extended = self
            .extension
            .as_ref()
            .map(|(_, time)| time.load(Ordering::Relaxed));
        deadline.max(Timestamp(extended.unwrap_or(0)))
    }

    pub(crate) fn report_fraction(&self, fraction: f64) {
        if let Some(observer) = &self.observer {
            observer(fraction);
        }
    }
}
