//! The state that all jobs of a party share.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use quorate_math::SharingParameters;

use super::catch_up::CatchUpBudget;
use super::health::PeerHealth;
use super::job::MaskChunk;
use super::latency::LatencyMatrix;
use super::wire_form::LinkLoad;
use super::{EngineConfig, EngineEvent, EngineStatistics};
use crate::dealing::RecoveryRequests;
use crate::evaluation::PreparedMasks;
use crate::identity::Identity;
use crate::ids::Digest;
use crate::peers::Relaying;
use crate::roster::Roster;

/// What a job needs from the engine.
pub struct Shared {
    pub config: EngineConfig,
    pub roster: Arc<Roster>,
    pub identity: Arc<Identity>,
    pub parameters: SharingParameters,
    pub committee_size: usize,
    pub events: VecDeque<EngineEvent>,
    pub health: PeerHealth,
    pub catch_up: CatchUpBudget,
    pub mask_recovery: RecoveryRequests<(Digest, MaskChunk)>,
    pub relaying: Relaying,
    pub latencies: LatencyMatrix,
    pub link_load: LinkLoad,
    pub statistics: EngineStatistics,
    /// Number of preparations that run or whose result is held.
    pub preparation_count: usize,
    /// The masks of finished preparations, which those jobs and their due jobs own.
    pub prepared_masks: Vec<Weak<PreparedMasks>>,
    /// Number of executions ever started, which makes their IDs unique.
    pub execution_count: u64,
}

impl Shared {
    /// Returns the size of the masks that preparations have left and due jobs have not read yet.
    pub fn count_prepared_mask_bytes(&self) -> usize {
        let masks = self.prepared_masks.iter().filter_map(Weak::upgrade);
        masks.map(|masks| masks.get_size_bytes()).sum()
    }
}
