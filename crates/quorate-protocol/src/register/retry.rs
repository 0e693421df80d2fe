//! The timer of a retransmission.

use std::time::Duration;

use crate::time::Timestamp;

const INITIAL_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_TIMEOUT: Duration = Duration::from_secs(4);

/// A periodic timer with exponential backoff.
#[derive(Clone, Copy)]
pub(super) struct RetryTimer {
    expires_at: Timestamp,
    timeout: Duration,
}

impl RetryTimer {
    pub fn new(now: Timestamp) -> Self {
        Self {
            expires_at: now + INITIAL_TIMEOUT,
            timeout: INITIAL_TIMEOUT,
        }
    }

    pub fn postpone_expiry(&mut self, delay: Duration) {
        self.expires_at = self.expires_at + delay;
    }

    /// Returns whether the timer has expired, and if so restarts it with a longer timeout.
    pub fn poll_expiry(&mut self, now: Timestamp) -> bool {
        let is_expired = now >= self.expires_at;
        if is_expired {
            self.timeout = MAX_TIMEOUT.min(self.timeout * 2);
            self.expires_at = now + self.timeout;
        }
        is_expired
    }
}
