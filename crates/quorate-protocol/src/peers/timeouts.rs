//! Every timeout that decides whether a peer is silent, late or slow.

use std::time::Duration;

pub(super) const MIN_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);
/// Keeps the heartbeat rate of a party constant in large clusters.
pub(super) const HEARTBEAT_INTERVAL_PER_PARTY: Duration = Duration::from_millis(6);
/// Unless the quorum needs it, a peer is sent to through a relay only after its direct link has failed
/// for this long. So is a peer that returns, because the nearest parties hear it first.
pub(super) const RELAY_DELAY: Duration = Duration::from_millis(600);
/// While either end is congested and a quorum has direct links, a relay is used only after this long.
/// The relay would feed the same bottleneck, with copies that the sender cannot cancel.
pub(super) const CONGESTED_RELAY_DELAY: Duration = Duration::from_secs(10);
/// A link counts as intermittent for this long after a silence has ended.
pub(super) const INTERMITTENT_DURATION: Duration = Duration::from_secs(3);
/// After this long, the time in a report no longer rejects other reports. It may have been wrong.
pub(super) const REPORT_ORDER_LIFETIME: Duration = Duration::from_secs(5);
/// A longer gap between two events means that this process was frozen.
pub(super) const FREEZE_THRESHOLD: Duration = Duration::from_millis(200);
