//! All durations of the transfers. None of them affects safety.

use std::time::Duration;

/// The error of a measured delay, which keeps a small range from proving a high rate.
pub const MEASUREMENT_ERROR: Duration = Duration::from_millis(3);
/// The queue that an upload keeps on its way to a relay. A router's queue of 100 ms holds it.
pub const RELAY_QUEUE_DELAY: Duration = Duration::from_millis(80);
/// The shortest period of a gateway's reports, and the period of a receiver's timers.
pub const REPORT_INTERVAL: Duration = Duration::from_millis(250);
/// The queue that copies may keep on a link, and the period over which its rate is remembered.
pub const COPY_QUEUE_DELAY: Duration = Duration::from_millis(500);
/// How long a report that is due may be late before its gateway counts as silent.
pub const SILENCE_TIMEOUT: Duration = Duration::from_millis(500);
/// Until a sender asks for a status that may have been lost.
pub const QUERY_INTERVAL: Duration = Duration::from_secs(1);
/// The limit of both intervals, which grow while a transfer waits.
pub const MAX_INTERVAL: Duration = Duration::from_secs(4);
/// How long one transfer may keep others waiting for a window, for memory or for a second attempt.
pub const TURN_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a gateway may report without any progress.
pub const STALL_TIMEOUT: Duration = Duration::from_secs(6);
/// How long a measurement, a failure or a peer's request counts without new evidence.
pub const EVIDENCE_LIFETIME: Duration = Duration::from_secs(10);
/// How long a transfer is remembered after its last range.
pub const IDLE_LIFETIME: Duration = Duration::from_secs(60);
/// How long an interrupted transfer can be resumed.
pub const PARTIAL_LIFETIME: Duration = Duration::from_secs(600);
