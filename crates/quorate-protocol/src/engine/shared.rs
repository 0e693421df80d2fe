//! The state that all jobs of a party share.

use std::collections::VecDeque;
use std::sync::Arc;

use quorate_circuit::Program;
use quorate_math::SharingParameters;

use super::catch_up::CatchUpBudget;
use super::health::PeerHealth;
use super::job::MaskChunk;
use super::{EngineConfig, EngineEvent, EngineStatistics};
use crate::context::Context;
use crate::dealing::RecoveryRequests;
use crate::identity::Identity;
use crate::ids::Digest;
use crate::roster::Roster;
use crate::routing::Relaying;

/// How many times more bytes a hop is worth in a degraded cluster, whose hops are slower and whose
/// links are mostly idle (`journal/wire-forms.md`). It has not been measured with dealt randomness.
const DEGRADED_HOP_FACTOR: usize = 3;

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
    pub statistics: EngineStatistics,
    /// Number of preparations that run or whose result is held.
    pub preparation_count: usize,
    /// Number of executions ever started, which makes their IDs unique.
    pub execution_count: u64,
}

impl Shared {
    /// Returns the size above which a layer of `program` is sent in the coded form.
    ///
    /// A cluster that has lost nearly all its slack waits for its slowest links in every hop and
    /// sends to fewer peers, so it does not spend hops to save traffic.
    /// Nor does a preparation that `is_background`, which has to end before its job is due.
    pub fn get_direct_limit_bytes(
        &self,
        context: &Context,
        program: &Program,
        is_background: bool,
    ) -> usize {
        let quorum_size = self.parameters.get_quorum_size();
        let sender_count =
            (context.responsive_peers.len() + 1).clamp(quorum_size, self.committee_size);
        let is_degraded = sender_count < self.committee_size && sender_count <= quorum_size + 1;
        let saving_per_quorum = (sender_count - 1) * (quorum_size - 2);
        let share_bytes = self.config.hop_bytes / self.statistics.admitted_job_count.max(1);
        let threshold_bytes = match program {
            _ if is_degraded && !self.parameters.is_dealt => {
                share_bytes.saturating_mul(DEGRADED_HOP_FACTOR)
            }
            _ if is_background => {
                let job_count = self
                    .preparation_count
                    .max(self.statistics.admitted_job_count);
                self.config.hop_bytes / job_count.max(1)
            }
            Program::Report(_) if !is_degraded => {
                self.config.coding_threshold_bytes.min(share_bytes)
            }
            _ => share_bytes,
        };
        threshold_bytes.saturating_mul(quorum_size) / saving_per_quorum
    }
}
