//! The components that all jobs of a party share.

use std::collections::{BTreeMap, VecDeque};
use std::ops::{Deref, DerefMut};
use std::sync::Arc;
use std::time::Duration;

use quorate_api::pairwise_keys::PairwiseKeys;
use quorate_component::peers::{LatencyMatrix, PeerHealth};
use quorate_component::retry::RequestTable;
use quorate_component::spool::SpoolKey;
use quorate_math::SharingParameters;
use quorate_types::identity::Identity;
use quorate_types::ids::{PartySet, PlanDigest};
use quorate_types::roster::Roster;

use super::chunked::Downloads;
use super::dealt::MaskChunk;
use super::faults::FaultLocator;
use super::memory::MemoryBudget;
use super::mode::ModeProperties;
use super::trace::Traces;
use super::wire_form::LinkLoad;
use super::{EngineConfig, EngineEvent, EngineStatistics};
use crate::engine::context::{Context, Sink};
use crate::spool::Spool;

/// The settings, budgets and measurements that belong to no single job.
pub struct Resources {
    pub config: EngineConfig,
    pub mode: &'static ModeProperties,
    pub roster: Arc<Roster>,
    pub identity: Arc<Identity>,
    pub committee_size: usize,
    pub events: VecDeque<EngineEvent>,
    pub statistics: EngineStatistics,
    pub health: PeerHealth,
    pub faults: FaultLocator,
    pub memory: MemoryBudget,
    pub spool: Spool,
    pub catch_up: RequestTable<(PlanDigest, CatchUpItem)>,
    pub mask_recovery: RequestTable<(PlanDigest, MaskChunk)>,
    pub downloads: Downloads,
    /// The peers that fetch a payload of each plan or job from this party, as of the last tick.
    pub offer_receivers: BTreeMap<PlanDigest, PartySet>,
    pub latencies: LatencyMatrix,
    pub link_load: LinkLoad,
    /// The sum of [`super::job::Job::estimate_backlog`] over the due jobs, as of the last tick.
    pub backlog: Duration,
    pub traces: Traces,
    execution_count: u64,
}

/// What a lagging party asks a peer for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum CatchUpItem {
    /// The peer's latest certified snapshot.
    Snapshot,
    /// The opened value of this layer.
    Value(u32),
}

/// Distinguishes the outputs of tasks that were started before a preemption or a handoff.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct ExecutionId(u64);

/// The [`Context`] of one event, with the engine's resources.
pub struct JobContext<'a> {
    pub base: quorate_component::context::Context<'a, &'a mut Sink<'a>>,
    pub engine: &'a mut Resources,
    pub parameters: SharingParameters,
}

impl Resources {
    /// Returns the peers with which this party has a chunked transfer of the plan or job `digest`.
    pub(crate) fn find_transfer_peers(&self, digest: PlanDigest) -> PartySet {
        let receivers = self.offer_receivers.get(&digest).copied();
        self.downloads.find_sources(digest) | receivers.unwrap_or_default()
    }

    pub(crate) fn new(
        config: EngineConfig,
        mode: &'static ModeProperties,
        roster: Arc<Roster>,
        (spool_keys, identity): (Arc<PairwiseKeys>, Arc<Identity>),
        spool_files: &BTreeMap<SpoolKey, u64>,
    ) -> Self {
        let parameters = roster.get_parameters();
        let party_count = parameters.party_count;
        let committee_size = config.committee_size.unwrap_or(party_count);
        let window_bytes = [config.catch_up_window_bytes as u64; 2].into();
        Self {
            mode,
            committee_size: committee_size.clamp(parameters.get_quorum_size(), party_count),
            events: VecDeque::new(),
            statistics: EngineStatistics::default(),
            health: PeerHealth::new(party_count),
            faults: FaultLocator::new(parameters),
            memory: MemoryBudget::new(&config)
                .with_party_count(party_count)
                .with_queued_preparation_limit(
                    !parameters.is_dealt && config.spool_budget_bytes > 0,
                ),
            spool: Spool::new(spool_keys, config.spool_budget_bytes, spool_files),
            catch_up: RequestTable::new(party_count, 1, window_bytes),
            mask_recovery: RequestTable::new(party_count, parameters.threshold + 1, window_bytes),
            downloads: Downloads::new(party_count),
            offer_receivers: BTreeMap::new(),
            latencies: LatencyMatrix::new(party_count),
            link_load: LinkLoad::default(),
            backlog: Duration::ZERO,
            traces: Traces::default(),
            execution_count: 0,
            config,
            roster,
            identity,
        }
    }

    pub(crate) fn extend_context<'a>(&'a mut self, context: &'a mut Context) -> JobContext<'a> {
        JobContext {
            base: quorate_component::context::Context {
                now: context.now,
                wall_clock: context.wall_clock,
                party: context.party,
                peers: context.peers,
                responsive_peers: context.responsive_peers,
                peer_view: context.peer_view,
                outbox: &mut context.outbox,
            },
            parameters: self.roster.get_parameters(),
            engine: self,
        }
    }

    pub(crate) fn allocate_execution_id(&mut self) -> ExecutionId {
        self.execution_count += 1;
        ExecutionId(self.execution_count)
    }
}

impl<'a> Deref for JobContext<'a> {
    type Target = Context<'a>;

    fn deref(&self) -> &Self::Target {
        &self.base
    }
}

impl DerefMut for JobContext<'_> {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.base
    }
}

impl JobContext<'_> {
    pub(crate) fn is_quorum(&self, parties: PartySet) -> bool {
        parties.len() >= self.parameters.get_quorum_size()
    }

    pub(crate) fn push_event(&mut self, event: EngineEvent) {
        self.engine.events.push_back(event);
    }
}
