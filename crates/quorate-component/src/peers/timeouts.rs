//! Every timeout after which a party suspects a peer, stops waiting or repeats a step.

use std::ops::RangeInclusive;
use std::time::Duration;

// The failure detector

pub(super) const MIN_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);
/// Keeps the heartbeat rate of a party constant in large clusters.
pub(super) const HEARTBEAT_INTERVAL_PER_PARTY: Duration = Duration::from_millis(6);
/// Unless the quorum needs it, a peer is sent to through a relay only after its direct link has failed
/// for this long. So is a connected peer that returns, because the nearest parties hear it first.
pub(super) const RELAY_DELAY: Duration = Duration::from_millis(600);
/// A report is ignored if it precedes a known one by at most this long.
pub(super) const REPORT_ORDER_LIFETIME: Duration = Duration::from_secs(5);
/// A peer may be silent for twice the queueing delay of its last heartbeat longer, up to this much.
pub(super) const MAX_SILENCE_EXTENSION: Duration = Duration::from_secs(4);
/// The least extension between a standby and its peers. It covers two retransmission timeouts of TCP.
pub(super) const STANDBY_SILENCE_EXTENSION: Duration = Duration::from_secs(2);
/// Packet loss on a saturated link delays heartbeats, so uploads keep a silent peer for this long.
pub(super) const RECENT_PEER_DURATION: Duration = Duration::from_secs(4);
/// A shorter absence of a peer does not end the reservations of links.
pub(super) const BRIEF_ABSENCE_DURATION: Duration = Duration::from_secs(1);
/// A longer gap between two events means that this process was frozen.
pub(super) const FREEZE_THRESHOLD: Duration = Duration::from_millis(200);
/// A party stays suspect for this long after it was last late, so that it does not flap.
pub const SUSPICION_DURATION: Duration = Duration::from_secs(5);
pub(crate) const INITIAL_HOP_TIME: Duration = Duration::from_millis(60);
pub(crate) const MAX_HOP_TIME: Duration = Duration::from_secs(1);
/// After a freeze, the timers wait this long for the messages in the socket buffers.
pub const FREEZE_GRACE_PERIOD: Duration = Duration::from_millis(60);
/// A write that takes longer marks this party as slow, so that a standby joins its committees.
pub const SLOW_WRITE_DURATION: Duration = Duration::from_millis(1500);
/// While a vacancy stays open, one more standby joins after each such interval.
pub const ESCALATION_INTERVAL: Duration = Duration::from_millis(600);
/// A party is reported for this long after its last wrong share. A restart does not repair memory.
pub const FINDING_LIFETIME: Duration = Duration::from_secs(6 * 3600);

/// A party's support for a deletion, an archive entry or a failure counts for this long, unless it repeats it.
pub const ANNOUNCEMENT_LIFETIME: Duration = Duration::from_secs(5);

/// The round-trip time to a peer until it has been measured.
pub(super) const INITIAL_ROUND_TRIP_TIME: Duration = Duration::from_millis(200);

/// A member whose reported layer trails by more than this many does not keep up.
pub const MAX_LAG_LAYER_COUNT: u32 = 2;

/// A number of milliseconds plus a number of typical hops, so that it grows with the load.
#[derive(Clone, Copy)]
pub struct HopTimeout(pub(super) u64, pub(super) u32);

/// A member is suspect if its piece follows those of t+1 others by more than this.
pub const LATE_PIECE_TIMEOUT: HopTimeout = HopTimeout(300, 3);
/// A new member may lag for this long.
pub const HANDOFF_TIMEOUT: HopTimeout = HopTimeout(1200, 6);
/// All parties join the first job in the order if it opens no layer for this long.
pub const STALLED_JOB_TIMEOUT: HopTimeout = HopTimeout(2000, 6);
/// Until a party asks for the pieces of a layer that no peer has opened.
pub const PIECE_TIMEOUT: HopTimeout = HopTimeout(1000, 6);
/// Until a party fetches the values that its peers have opened.
pub const LAG_TIMEOUT: HopTimeout = HopTimeout(300, 3);
/// The same if the quorum needs this party.
pub const BARE_QUORUM_LAG_TIMEOUT: HopTimeout = HopTimeout(100, 1);
/// Until a party asks for a stage certificate that a peer has.
pub const CERTIFICATE_TIMEOUT: HopTimeout = HopTimeout(100, 2);
/// Until a party asks for the votes of a stage that no peer has certified.
pub const VOTE_TIMEOUT: HopTimeout = HopTimeout(1000, 2);
/// For this long after a freeze, pieces that the peers have dropped may be missing.
pub const FREEZE_RECOVERY_TIME: HopTimeout = HopTimeout(100, 2);
/// How long a claim waits for further holders or for its preferred dealers.
pub const SPARE_HOLDER_TIMEOUT: HopTimeout = HopTimeout(200, 3);
/// Until the next party proposes a claim or an epoch's base.
pub const PROPOSER_TIMEOUT: HopTimeout = HopTimeout(100, 2);
/// Until a party asks a dealer for a missing correction.
pub const CORRECTION_TIMEOUT: HopTimeout = HopTimeout(800, 6);
/// How long the last claimed dealers may take after the others, per 16 parties.
pub const SLOW_DEALER_TIMEOUTS: RangeInclusive<Duration> =
    Duration::from_secs(1)..=Duration::from_secs(1024);
/// Until a job without an unblocked quorum starts the next epoch.
pub const BLOCKED_EPOCH_TIMEOUT: HopTimeout = HopTimeout(150, 2);

// Requests

/// After this long without a request, the measurements of a source are discarded.
pub(crate) const MEASUREMENT_LIFETIME: Duration = Duration::from_secs(30);
/// The shortest timeout of a request. It doubles while no source delivers anything.
pub(crate) const SILENT_LINK_TIMEOUTS: RangeInclusive<Duration> =
    Duration::from_secs(1)..=Duration::from_secs(32);
/// Until a register message is repeated.
pub const RETRANSMISSION_TIMEOUTS: RangeInclusive<Duration> =
    Duration::from_millis(500)..=Duration::from_secs(4);
/// The time that requested bytes may spend in queues, on top of the round trip.
pub(crate) const MAX_QUEUE_DELAY: Duration = Duration::from_secs(1);
/// The window grows while the queues take less than this.
pub(crate) const TARGET_QUEUE_DELAY: Duration = Duration::from_millis(300);
/// The rest of a longer response time counts as queueing.
pub(crate) const MAX_ROUND_TRIP_TIME: Duration = Duration::from_millis(1200);
/// The delay after a round in which every peer was asked in vain. It doubles with each round.
pub const FETCH_RETRY_DELAYS: RangeInclusive<Duration> =
    Duration::from_millis(250)..=Duration::from_secs(4);
/// A chunked transfer ends after this long without a request or a chunk.
pub const CHUNKED_TRANSFER_TIMEOUT: Duration = Duration::from_secs(120);
/// The same at the sender, while the receiver is unresponsive. A new offer continues the transfer.
pub const ABSENT_RECEIVER_TIMEOUT: Duration = Duration::from_secs(5);
/// A receiver keeps the chunks of a payload for at least this long after its last offer has ended.
pub const WITHDRAWN_OFFER_TIMEOUT: Duration = Duration::from_secs(5);
/// While the party's own link is slow, a request lasts until no chunk has arrived for this long.
pub const RESERVED_LINK_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a client's upload may still be in flight before the party fetches the blob itself.
pub const REPAIR_DELAY: Duration = Duration::from_secs(5);
/// How long the bank's upload may still be in flight, if a job waits for it and if none does.
pub const URGENT_REPAIR_DELAY: Duration = Duration::from_millis(400);
/// See [`URGENT_REPAIR_DELAY`].
pub const BACKGROUND_REPAIR_DELAY: Duration = Duration::from_secs(5);
/// Between two queries for the holders of an input share.
pub const HOLDER_QUERY_INTERVALS: RangeInclusive<Duration> =
    Duration::from_millis(400)..=Duration::from_secs(3);
/// A job starts without sufficient answers after this time.
pub const BACKLOG_QUERY_TIMEOUT: Duration = Duration::from_secs(2);
/// A job whose result has not arrived after this time no longer occupies the window.
pub const BACKLOG_FETCH_TIMEOUT: Duration = Duration::from_secs(120);
/// An ended job stays in memory for this long after its last request.
pub const ARCHIVE_IDLE_TIMEOUT: Duration = Duration::from_secs(2);
/// Any other job does for this long, in which a slow link can deliver its result.
pub const ARCHIVE_FETCH_TIMEOUT: Duration = Duration::from_secs(600);
/// An archived result with too few responsive holders yields to the others after this time.
pub const RESULT_HOLDER_TIMEOUT: Duration = Duration::from_secs(15);
/// The interval at which the peers are asked again about the results that are lost.
pub const LOSS_RETRY_DELAY: Duration = Duration::from_secs(60);
/// After a longer freeze, peers may have dropped decisions that were meant for this party.
pub const REGISTER_LAG_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a party announces a loss before it abandons the job, so that all know the cause.
pub const LOSS_ANNOUNCEMENT_DURATION: Duration = Duration::from_secs(3);

// Jobs

/// A job that has been due for longer may have been run by the peers already.
pub const STALE_JOB_AGE: Duration = Duration::from_secs(3);
/// How long open jobs can keep a party unready after its sync, scaled by `scale_timeout`. It exceeds an
/// epoch change whose delay has not doubled.
pub const OPEN_JOB_REJOIN_TIMEOUT: Duration = STALE_JOB_AGE.saturating_mul(2);
/// How long a party listens for the peers' progress in such a job before it computes.
pub const LISTEN_DURATION: Duration = Duration::from_millis(400);
/// After pieces are known to have been missed, values are pulled without delay for this long.
pub const GAP_DURATION: Duration = Duration::from_secs(1);
/// The longest backoff of a request for pieces, votes or corrections.
pub const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(12);
/// A peer drops a preparation without notice, so its progress in one is valid only for this long.
pub const PREPARATION_PROGRESS_LIFETIME: Duration = Duration::from_secs(5);
/// How long a layer waits for further shares after the latest one.
pub const AUDIT_SHARE_TIMEOUT: Duration = Duration::from_secs(1);
/// The interval at which a failed write or an undecided proposal is repeated.
pub const OUTCOME_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// A party that has only followed its peers to a job's failure waits this long for them to propose the cause.
pub const FAILURE_CAUSE_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a message waits for the plan of its job.
pub const EARLY_MESSAGE_LIFETIME: Duration = Duration::from_secs(3);
/// Changes are announced on the next tick; everything is repeated at this interval.
pub const FULL_ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(1);
/// The first job starts an epoch after standing still for this long with a quorum, whatever the
/// parties report. The time doubles with each epoch that ends in such a stall.
pub const STALLED_EPOCH_TIMEOUTS: RangeInclusive<Duration> =
    Duration::from_secs(15)..=Duration::from_secs(960);
/// Changes are announced at once. Everything is repeated at the first interval while a generation
/// lacks a claim, and at the second otherwise.
pub const DEALING_REPEAT_INTERVAL: Duration = Duration::from_millis(500);
/// See [`DEALING_REPEAT_INTERVAL`].
pub const IDLE_REPEAT_INTERVAL: Duration = Duration::from_secs(5);
/// The spool takes no file for this long after a failed write.
pub const SPOOL_RETRY_DELAY: Duration = IDLE_REPEAT_INTERVAL;
/// A dealer that is late for a claim has this long to deliver its other dealings of the job.
pub const LATE_DEALING_TIMEOUT: Duration = Duration::from_secs(2);

// Registers and keys

/// A register without a new vote for one to two times this long starts a classic ballot.
pub const BALLOT_TIMEOUT: Duration = Duration::from_secs(1);
/// While fewer than 2t+1 parties have answered its vote, it waits this long times its round instead. That
/// exceeds two commits of the slowest disk that counts as working.
pub const BALLOT_ANSWER_TIMEOUT: Duration = Duration::from_secs(25);
/// In a large cluster, timeouts are also extended by what `scale_timeout` adds to this time.
pub const BALLOT_QUEUEING_TIME: Duration = Duration::from_millis(400);
/// A register that has had too many ballots admits one per this interval, scaled by `scale_timeout`.
pub const BALLOT_ROTATION_INTERVAL: Duration = Duration::from_secs(3);
/// How long the parties have to refute a claim with one witness, scaled by `scale_timeout`.
pub const WITNESS_TIMEOUT: Duration = Duration::from_secs(2);
/// The period at which one random peer is asked for new entries.
pub const PULL_INTERVAL: Duration = Duration::from_millis(500);
/// After this time without a page from the streaming peer, another peer is asked too.
pub const PAGE_TIMEOUTS: RangeInclusive<Duration> =
    Duration::from_secs(1)..=Duration::from_secs(32);
/// A party that is in contact with a quorum renews the value after it has lacked n-2t holders, or
/// has been unable to endorse a decided plan that is not bound, for this long.
pub const RENEWAL_TIMEOUT: Duration = Duration::from_secs(2);
/// Replaces [`RENEWAL_TIMEOUT`] while the answer of a responsive peer is missing.
pub const RENEWAL_ANSWER_TIMEOUT: Duration = Duration::from_secs(10);
/// At most this much of the time between two contacts with a quorum counts toward a renewal.
pub const MAX_COUNTED_CONTACT_GAP: Duration = Duration::from_millis(500);
/// Until a step of the key setup is repeated.
pub const KEY_SETUP_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// A quorum of responsive peers decides within this time, also under load.
pub const SPARE_VOTE_DELAY: Duration = Duration::from_secs(2);
/// Applies while too few peers respond. A saturated link can cause that for a moment.
pub const NEEDED_VOTE_DELAY: Duration = Duration::from_millis(600);

// Uploads

/// A relayed request has no connection that could close, so it is dropped unless it is repeated.
pub const RELAYED_REQUEST_LIFETIME: Duration = Duration::from_secs(10);
/// Over a fast link, the creator's own upload arrives within this time.
pub const LIST_FETCH_DELAY: Duration = Duration::from_millis(300);
/// Without any fetched byte for this long, the link is not what delays a list.
pub const STALLED_LIST_TIMEOUT: Duration = Duration::from_secs(8);
/// Another client uploads after this time. It doubles with each such client.
pub const LIST_UPLOAD_TIMEOUT: Duration = Duration::from_secs(2);
/// The limit of the doubled [`LIST_UPLOAD_TIMEOUT`].
pub const MAX_LIST_UPLOAD_TIMEOUT: Duration = Duration::from_secs(8);

// Disk failures

/// Until a failed read is repeated.
pub const READ_RETRY_DELAYS: RangeInclusive<Duration> =
    Duration::from_millis(50)..=Duration::from_secs(2);
/// Until an input that did not verify is read again.
pub const INPUT_RETRY_DELAYS: RangeInclusive<Duration> =
    Duration::from_millis(20)..=Duration::from_secs(5);
/// Repair pauses for this long after a failed write.
pub const BLOB_WRITE_RETRY_DELAY: Duration = Duration::from_secs(10);
/// The pause after a failed write.
pub const RECORD_WRITE_RETRY_DELAY: Duration = Duration::from_millis(250);
/// The delay before a failed write or release is repeated.
pub const COMMIT_RETRY_DELAY: Duration = Duration::from_secs(1);
