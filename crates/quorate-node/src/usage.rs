//! Measures what the process uses, for `job trace`.

use std::time::{Duration, Instant};

use quorate_api::trace::Usage;
use rustix::time::{ClockId, clock_gettime};

use crate::epoch::EpochIo;
use crate::layout::Layout;

/// The resolution of a trace's usage.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

/// The counters of [`Usage`] that no other component has.
pub(crate) struct UsageMeter {
    core_count: usize,
    started_at: Instant,
    ticked_at: Instant,
    sampled_at: Instant,
    sending_seconds: f64,
}

impl UsageMeter {
    pub(crate) fn new(core_count: usize) -> Self {
        let now = Instant::now();
        Self {
            core_count,
            started_at: now,
            ticked_at: now,
            sampled_at: now,
            sending_seconds: 0.0,
        }
    }

    /// Inspects the send queues. Returns the usage if a sample is due.
    pub(crate) fn poll_sample(&mut self, layout: &Layout, busy_time: Duration) -> Option<Usage> {
        let now = Instant::now();
        let elapsed = now - std::mem::replace(&mut self.ticked_at, now);
        let iter_epochs = || layout.epochs.values();
        let shares = iter_epochs().map(|io| io.endpoint.get_backlogged_peer_fraction());
        self.sending_seconds += elapsed.as_secs_f64() * shares.fold(0.0, f64::max);
        if now - self.sampled_at < SAMPLE_INTERVAL {
            return None;
        }
        self.sampled_at = now;
        let cpu_time = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).ok()?;
        let get_disk_time = |io: &EpochIo| io.storage.get_statistics().health.get_busy_time();
        let traffic = layout.sum_traffic();
        Some(Usage {
            elapsed_seconds: (now - self.started_at).as_secs_f64(),
            core_seconds: cpu_time.as_secs_f64() / self.core_count as f64,
            event_loop_seconds: busy_time.as_secs_f64(),
            disk_seconds: iter_epochs()
                .map(get_disk_time)
                .sum::<Duration>()
                .as_secs_f64(),
            sending_seconds: self.sending_seconds,
            sent_bytes: traffic.sent_bytes as f64,
            received_bytes: traffic.received_bytes as f64,
        })
    }
}
