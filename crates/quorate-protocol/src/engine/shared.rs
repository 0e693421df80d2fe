//! The state that all jobs of a party share.

use std::collections::VecDeque;
use std::sync::Arc;

use quorate_circuit::Program;
use quorate_math::SharingParameters;

use super::catch_up::CatchUpBudget;
use super::health::PeerHealth;
use super::job::MaskChunk;
use super::{EngineConfig, EngineEvent, EngineStatistics};
use crate::dealing::RecoveryRequests;
use crate::identity::Identity;
use crate::ids::Digest;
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
    pub statistics: EngineStatistics,
    /// Number of executions ever started, which makes their IDs unique.
    pub execution_count: u64,
}

impl Shared {
    /// Returns the size above which a layer of `program` is sent in the coded form.
    pub fn get_direct_limit_bytes(&self, program: &Program) -> usize {
        let quorum_size = self.parameters.get_quorum_size();
        let saving_per_quorum = (self.committee_size - 1) * (quorum_size - 2);
        let share_bytes = self.config.hop_bytes / self.statistics.admitted_job_count.max(1);
        let threshold_bytes = match program {
            Program::Report(_) => self.config.coding_threshold_bytes.min(share_bytes),
            Program::Custom(_) => share_bytes,
        };
        threshold_bytes.saturating_mul(quorum_size) / saving_per_quorum
    }
}
