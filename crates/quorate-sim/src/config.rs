//! The fixed properties of a simulated cluster.

use std::ops::RangeInclusive;
use std::time::Duration;

use quorate_engine::engine::EngineConfig;
use quorate_math::SharingParameters;
use quorate_protocol::directory::DirectoryConfig;

/// The size, settings and environment of a simulated cluster.
#[derive(Clone, Debug)]
pub struct ClusterConfig {
    /// The party count and the threshold.
    pub parameters: SharingParameters,
    /// The number of banks. Those after the last party run none.
    pub bank_count: usize,
    /// Whether every member has a machine, so that those banks can start a party. It has the ID of its member.
    pub has_spare_machines: bool,
    /// The engine settings of every party.
    pub engine: EngineConfig,
    /// The directory settings of every party.
    pub directory: DirectoryConfig,
    /// Each pair of organizations has a fixed one-way latency from this range.
    pub latency: RangeInclusive<Duration>,
    /// Each frame takes up to this much longer. Control frames still arrive in order.
    pub max_jitter: Duration,
    /// The bandwidth of each link.
    pub link_bandwidth_mbit: u64,
    /// If set, the bulk frames that an organization sends share this bandwidth, and so do those that it receives.
    pub member_bandwidth_mbit: Option<u64>,
    /// A link chooses its next bulk frame again after this many bytes, as the transport does. With
    /// `None` it finishes each frame first.
    pub link_chunk_bytes: Option<usize>,
    /// The probability that a message between parties arrives a second time, up to seconds later.
    pub duplicate_probability: f64,
    /// Each party's clock is behind by up to this much.
    pub max_clock_skew: Duration,
    /// Each compute task of the engine takes a random time up to this.
    pub max_evaluation_time: Duration,
    /// If not zero, a slow disk delays only its reads, and by this much.
    pub slow_read_delay: Duration,
    /// Whether the end of a process deletes its spool, so that a restart loses all prepared randomness.
    pub is_spool_volatile: bool,
    /// Whether a test corrupts the key of the skip flags, so that a recipient may get no flag.
    pub has_wrong_flag_key: bool,
    /// Whether every frame and disk write is searched for [`crate::planted`] amounts.
    pub has_cleartext_search: bool,
    /// Receives every action of every party.
    pub action_digest: Option<crate::ActionDigest>,
    /// A defect that the checkers are expected to report.
    pub planted_bug: Option<PlantedBug>,
}

impl ClusterConfig {
    /// Returns the default settings, with a retention below the clock steps, and
    /// links whose latencies are within P3's factor of 3.
    pub fn new(parameters: SharingParameters) -> Self {
        Self {
            parameters,
            bank_count: parameters.party_count,
            has_spare_machines: false,
            engine: EngineConfig::default(),
            directory: DirectoryConfig {
                retention: Duration::from_secs(7 * 24 * 3600),
                ..DirectoryConfig::default()
            },
            latency: Duration::from_millis(60)..=Duration::from_millis(120),
            max_jitter: Duration::ZERO,
            link_bandwidth_mbit: 100,
            member_bandwidth_mbit: None,
            link_chunk_bytes: None,
            duplicate_probability: 0.0,
            max_clock_skew: Duration::from_millis(10),
            max_evaluation_time: Duration::from_millis(4),
            slow_read_delay: Duration::ZERO,
            is_spool_volatile: false,
            has_wrong_flag_key: false,
            has_cleartext_search: false,
            action_digest: None,
            planted_bug: None,
        }
    }
}

/// Defects that are planted in the environment, so that the production code has no hook for them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PlantedBug {
    /// Disks report a write at once, and make it durable seconds later.
    AcknowledgeBeforeFsync,
    /// The first party acknowledges blobs without storing them, so that a quorum has 2t copies.
    QuorumOfTwoT,
    /// Every seed of every client is the same, as if its memory were restored before each draw.
    RepeatedSeed,
    /// Every upload is observed with the masked values of the first, as equal masks would make it.
    ReusedMask,
    /// Every start of a party has the same seed, so that a rollback restores the continuity value.
    RepeatedContinuityValue,
}
