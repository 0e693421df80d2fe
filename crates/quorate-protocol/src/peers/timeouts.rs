//! Every timeout that decides whether a peer is silent, late or slow.

use std::ops::RangeInclusive;
use std::time::Duration;

pub(super) const MIN_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);
/// Keeps the heartbeat rate of a party constant in large clusters.
pub(super) const HEARTBEAT_INTERVAL_PER_PARTY: Duration = Duration::from_millis(6);
/// Unless the quorum needs it, a peer is sent to through a relay only after its direct link has failed
/// for this long. So is a peer that returns, because the nearest parties hear it first.
pub(super) const RELAY_DELAY: Duration = Duration::from_millis(600);
/// A report is ignored if it precedes a known one by at most this long.
pub(super) const REPORT_ORDER_LIFETIME: Duration = Duration::from_secs(5);
/// A longer gap between two events means that this process was frozen.
pub(super) const FREEZE_THRESHOLD: Duration = Duration::from_millis(200);
/// A party stays suspect for this long after it was last late, so that it does not flap.
pub(crate) const SUSPICION_DURATION: Duration = Duration::from_secs(5);
pub(crate) const INITIAL_HOP_TIME: Duration = Duration::from_millis(60);
pub(crate) const MAX_HOP_TIME: Duration = Duration::from_secs(1);
/// After a freeze, the timers wait this long for the messages in the socket buffers.
pub(crate) const FREEZE_GRACE_PERIOD: Duration = Duration::from_millis(60);
/// A write that takes longer marks this party as slow, so that a standby joins its committees.
pub(crate) const SLOW_WRITE_DURATION: Duration = Duration::from_millis(1500);
/// While a vacancy stays open, one more standby joins after each such interval.
pub(crate) const ESCALATION_INTERVAL: Duration = Duration::from_millis(600);
/// A party is reported for this long after its last wrong share. A restart does not repair memory.
pub(crate) const FINDING_LIFETIME: Duration = Duration::from_secs(6 * 3600);

/// The round-trip time to a peer until it has been measured.
pub(super) const INITIAL_ROUND_TRIP_TIME: Duration = Duration::from_millis(200);
/// After this long without a request, the measurements of a source are discarded.
pub(crate) const MEASUREMENT_LIFETIME: Duration = Duration::from_secs(30);
/// The shortest timeout of a request. It doubles while no source delivers anything.
pub(crate) const SILENT_LINK_TIMEOUTS: RangeInclusive<Duration> =
    Duration::from_secs(1)..=Duration::from_secs(32);

/// A member whose reported layer trails by more than this many does not keep up.
pub(crate) const MAX_LAG_LAYER_COUNT: u32 = 3;

/// A number of milliseconds plus a number of typical hops, so that it grows with the load.
#[derive(Clone, Copy)]
pub(crate) struct HopTimeout(pub(super) u64, pub(super) u32);

/// A member is suspect if its piece follows those of t+1 others by more than this.
pub(crate) const LATE_PIECE_TIMEOUT: HopTimeout = HopTimeout(300, 3);
/// A new member may lag for this long.
pub(crate) const HANDOFF_TIMEOUT: HopTimeout = HopTimeout(1200, 6);
/// All parties join the first job in the order if it opens no layer for this long.
pub(crate) const STALLED_JOB_TIMEOUT: HopTimeout = HopTimeout(2000, 6);
/// Until a party asks for the pieces of a layer that no peer has opened.
pub(crate) const PIECE_TIMEOUT: HopTimeout = HopTimeout(1000, 6);
/// Until a party fetches the values that its peers have opened.
pub(crate) const LAG_TIMEOUT: HopTimeout = HopTimeout(300, 3);
/// The same if the quorum needs this party.
pub(crate) const BARE_QUORUM_LAG_TIMEOUT: HopTimeout = HopTimeout(100, 1);
/// Until a party asks for a stage certificate that a peer has.
pub(crate) const CERTIFICATE_TIMEOUT: HopTimeout = HopTimeout(100, 2);
/// Until a party asks for the votes of a stage that no peer has certified.
pub(crate) const VOTE_TIMEOUT: HopTimeout = HopTimeout(1000, 2);
/// For this long after a freeze, pieces that the peers have dropped may be missing.
pub(crate) const FREEZE_RECOVERY_TIME: HopTimeout = HopTimeout(100, 2);
/// How long a claim waits for further holders or for its preferred dealers.
pub(crate) const SPARE_HOLDER_TIMEOUT: HopTimeout = HopTimeout(200, 3);
/// Until the next party proposes a claim or an epoch's base.
pub(crate) const PROPOSER_TIMEOUT: HopTimeout = HopTimeout(100, 2);
/// Until a party asks a dealer for a missing correction.
pub(crate) const CORRECTION_TIMEOUT: HopTimeout = HopTimeout(800, 6);
/// Until a job without an unblocked quorum starts the next epoch.
pub(crate) const BLOCKED_EPOCH_TIMEOUT: HopTimeout = HopTimeout(150, 2);
