//! What the engines of a cluster send for a plan that is not decided yet.
//!
//! Prepared masks and dealt segments belong to a job, which can have several tentative plans. They
//! cover one value only if no tentative plan sends shares under them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use quorate_api::input_shares::{InputShares, mask_input};
use quorate_api::pairwise_keys::PairwiseKeys;
use quorate_circuit::report::ReportParameters;
use quorate_circuit::stage::{InputId, InputSource};
use quorate_circuit::{Phase, Program, ProgramContext};
use quorate_component::storage::StoredState;
use quorate_math::{PrssDealer, SharingParameters};
use quorate_types::continuity::ContinuityValue;
use quorate_types::ids::{Digest, JobDigest, PartyId, PartySet, PlanDigest};
use quorate_types::roster::Roster;
use quorate_types::time::{TICK_INTERVAL, Timestamp};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::decided_plan::DecidedPlan;
use crate::engine::context::{Action, Context, Outbox};
use crate::engine::{
    Assignment, Body, DealtSource, Engine, EngineConfig, EngineEvent, OpenJob, PreparationGrant,
    RandomnessSource, {self},
};
use crate::preparation::{Preparation, PreparationId};

const PARTY_COUNT: usize = 4;
const THRESHOLD: usize = 1;
const COUNTERPARTY_COUNT: usize = 64;
const JOB: JobDigest = JobDigest(Digest([1; 32]));
const PLAN: PlanDigest = PlanDigest(Digest([2; 32]));
/// Messages and tasks take no time, so only the timers of dealing need ticks.
const TICK_COUNT: usize = 200;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Mode {
    Prss,
    Dealt,
}

impl Mode {
    pub(super) fn get_properties(self) -> &'static engine::mode::ModeProperties {
        match self {
            Self::Prss => &engine::PRSS_PROPERTIES,
            Self::Dealt => &engine::DEALT_PROPERTIES,
        }
    }
}

pub(super) struct Party {
    pub engine: Engine,
    outbox: Outbox,
    pub assignment: Assignment,
    inputs: BTreeMap<InputId, Arc<InputShares>>,
}

/// Engines with instant links, disks and registers.
pub(super) struct Cluster {
    parameters: SharingParameters,
    /// The input of each bank.
    amounts: Vec<i64>,
    /// The attempt whose preparation is granted.
    pub attempt: u32,
    pub parties: Vec<Party>,
    now: Timestamp,
    decisions: BTreeMap<u32, Bytes>,
    /// The layers of [`PLAN`] of which any party has sent a piece.
    pub sent_layers: BTreeSet<u32>,
    messages: VecDeque<(PartyId, PartyId, engine::Message)>,
}

fn get_report_parameters(row_count: usize) -> ReportParameters {
    ReportParameters {
        algorithm: quorate_circuit::report::TopKAlgorithm::FilterFirst,
        ..ReportParameters::new(row_count, 5)
    }
}

pub(crate) fn build_assignment(mode: Mode, randomness: Arc<dyn RandomnessSource>) -> Assignment {
    Assignment {
        plan: PLAN,
        position: crate::job_order::JobPosition::from_index(0),
        due_at: Timestamp::default(),
        program: Arc::new(Program::Report(get_report_parameters(COUNTERPARTY_COUNT))).into(),
        program_context: ProgramContext {
            is_dealt: mode == Mode::Dealt,
            phase: match mode {
                Mode::Prss => Phase::Remainder,
                Mode::Dealt => Phase::Whole,
            },
            dealers: (0..THRESHOLD + usize::from(mode == Mode::Dealt)).collect(),
            ..ProgramContext::with_banks(THRESHOLD, 0..PARTY_COUNT)
        },
        randomness,
        needs_dealers: true,
        compiler_version: quorate_circuit::COMPILER_VERSION,
        decided_plan: None,
    }
}

impl Cluster {
    fn new(mode: Mode) -> Self {
        Self::with_amounts(mode, (0..COUNTERPARTY_COUNT as i64).collect())
    }

    pub(super) fn with_amounts(mode: Mode, amounts: Vec<i64>) -> Self {
        let random = &mut ChaCha8Rng::seed_from_u64(1);
        let mut parameters = SharingParameters::new(PARTY_COUNT, THRESHOLD);
        if mode == Mode::Dealt {
            parameters = parameters.and_then(SharingParameters::with_dealt_randomness);
        }
        let parameters = parameters.expect("the parameters are allowed");
        let (roster, identities) = Roster::generate_local(parameters, random);
        let roster = Arc::new(roster);
        let dealer = PrssDealer::generate_seeds(parameters, random).expect("a small cluster");
        let parties = (roster.get_parties().iter().zip(identities)).map(|(party, identity)| {
            let pairwise_keys = Arc::new(PairwiseKeys::new(&roster, &identity, party));
            let keys = (dealer.build_party_keys(party.to_index())).expect("a valid party");
            let (config, stored) = (EngineConfig::default(), StoredState::default());
            let mut engine = Engine::new(
                config,
                mode.get_properties(),
                roster.clone(),
                (pairwise_keys.clone(), Arc::new(identity)),
                &stored,
            );
            let randomness: Arc<dyn RandomnessSource> = match mode {
                Mode::Dealt => Arc::new(DealtSource(pairwise_keys.clone(), JOB)),
                Mode::Prss => Arc::new(keys),
            };
            let assignment = Assignment {
                program: Arc::new(Program::Report(get_report_parameters(amounts.len()))).into(),
                ..build_assignment(mode, randomness)
            };
            if mode == Mode::Dealt {
                engine.open_jobs.create_pool(
                    OpenJob {
                        job: JOB,
                        opening_time: Timestamp::default(),
                        deadline: Timestamp::default(),
                        rank_time: Timestamp::default(),
                        program: assignment.program.clone(),
                        program_context: assignment.program_context.clone(),
                        keys: pairwise_keys,
                    },
                    None,
                );
            }
            Party {
                engine,
                outbox: Outbox::default(),
                assignment,
                inputs: BTreeMap::new(),
            }
        });
        let mut cluster = Self {
            parties: parties.collect(),
            parameters,
            amounts,
            attempt: 0,
            now: Timestamp::default(),
            decisions: BTreeMap::new(),
            sent_layers: BTreeSet::new(),
            messages: VecDeque::new(),
        };
        cluster.share_inputs();
        cluster
    }

    /// Shares the banks' amounts, and the bundles of the current attempt.
    pub(super) fn share_inputs(&mut self) {
        let random = &mut ChaCha8Rng::seed_from_u64(2 + u64::from(self.attempt));
        let banks = (0..PARTY_COUNT).map(InputSource::Bank);
        for source in banks.chain((0..=THRESHOLD).map(InputSource::Dealer)) {
            self.share_input(self.parameters, source, random);
        }
    }

    pub(super) fn get_preparation_id(&self) -> PreparationId {
        PreparationId {
            digest: PlanDigest(Digest([3 + u8::from(self.attempt > 0); 32])),
            dealers: PartySet::with_all(self.parties[0].assignment.program_context.dealers.len()),
        }
    }

    fn share_input(
        &mut self,
        parameters: SharingParameters,
        source: InputSource,
        random: &mut ChaCha8Rng,
    ) {
        let report = get_report_parameters(self.amounts.len());
        let program = Program::Report(report.clone());
        let (layout, parts) = match source {
            InputSource::Bank(_) => (
                report.get_input_layout(),
                report.encode_input(&self.amounts).expect("valid amounts"),
            ),
            InputSource::Dealer(_) => (
                program.get_dealer_layout(THRESHOLD, false),
                program.draw_dealer_parts(THRESHOLD, false, random),
            ),
        };
        for (part, (layout, data)) in layout.iter().zip(parts).enumerate() {
            let dealer = PrssDealer::generate_seeds(parameters, random).expect("a small cluster");
            let masked = Bytes::from(mask_input(layout.kind, &data, &dealer, 0));
            for (index, party) in self.parties.iter_mut().enumerate() {
                let keys = Arc::new(dealer.build_party_keys(index).expect("a valid party"));
                let shares = InputShares::new(layout.kind, masked.clone(), keys, 0);
                (party.inputs).insert(InputId { source, part }, Arc::new(shares));
            }
        }
    }

    pub(super) fn update_engine(
        &mut self,
        party: PartyId,
        update: impl FnOnce(&mut Engine, &mut Context),
    ) {
        let Party { engine, outbox, .. } = &mut self.parties[party.to_index()];
        let peers = PartySet::with_all(PARTY_COUNT).without_party(party);
        let mut context = Context {
            wall_clock: Default::default(),
            now: self.now,
            party,
            peers,
            responsive_peers: peers,
            peer_view: Default::default(),
            outbox,
        };
        update(engine, &mut context);
        engine.check_invariants();
    }

    /// Starts [`PLAN`] at every party, and runs the cluster for [`TICK_COUNT`] ticks.
    pub(super) fn run_plan(&mut self, is_decided: bool, is_bound: bool) {
        let parties = PartySet::with_all(PARTY_COUNT);
        for party in parties.iter() {
            let assignment = Assignment {
                decided_plan: is_decided.then(|| DecidedPlan::from_test_digest(PLAN)),
                ..self.parties[party.to_index()].assignment.clone()
            };
            let preparation = Arc::new(Preparation {
                packed_shares: None,
                layout_digest: Digest::default(),
                attempt: self.attempt,
                id: self.get_preparation_id(),
                continuity: ContinuityValue::from_bytes([0; 16]),
                key_epoch: 0,
                is_loading: false,
                inputs: Some(self.parties[party.to_index()].inputs.clone()),
            });
            self.update_engine(party, |engine, context| {
                if assignment.program_context.phase == Phase::Remainder {
                    let mut assignment = assignment.clone();
                    assignment.plan = preparation.id.digest;
                    assignment.program_context.phase = Phase::Preparation;
                    engine.start_preparation(context, assignment, preparation.clone(), None);
                }
                engine.set_continuity(JOB, preparation.continuity);
                engine.start_job(context, assignment);
                engine.record_binding(context, PLAN, preparation.continuity);
                engine.set_preparation(
                    context,
                    PLAN,
                    Some(PreparationGrant {
                        preparation,
                        is_bound,
                    }),
                );
            });
        }
        for _ in 0..TICK_COUNT {
            self.now = self.now + TICK_INTERVAL;
            for party in parties.iter() {
                self.update_engine(party, Engine::handle_tick);
            }
            while parties.iter().any(|party| self.run_step(party)) || self.deliver_message() {}
        }
    }

    /// Handles one event or action of `party`. Returns whether it had one.
    fn run_step(&mut self, party: PartyId) -> bool {
        let state = &mut self.parties[party.to_index()];
        if let Some(event) = state.engine.poll_event() {
            self.handle_event(party, event);
        } else if let Some(action) = state.outbox.poll_action() {
            self.perform_action(party, action);
        } else {
            return false;
        }
        true
    }

    fn deliver_message(&mut self) -> bool {
        let Some((sender, receiver, message)) = self.messages.pop_front() else {
            return false;
        };
        self.update_engine(receiver, |engine, context| {
            engine.handle_message(context, sender, message)
        });
        true
    }

    fn handle_event(&mut self, party: PartyId, event: EngineEvent) {
        match event {
            EngineEvent::InputNeeded { plan, input, .. } => {
                let shares = self.parties[party.to_index()].inputs[&input].clone();
                self.update_engine(party, |engine, context| {
                    engine.provide_input(context, plan, input, shares)
                });
            }
            EngineEvent::Proposal { job, index, value } => {
                let decision = self.decisions.entry(index).or_insert(value).clone();
                for party in PartySet::with_all(PARTY_COUNT).iter() {
                    self.update_engine(party, |engine, context| {
                        engine.handle_decision(context, job, &decision)
                    });
                }
            }
            EngineEvent::SharesReady { .. }
            | EngineEvent::Committed { .. }
            | EngineEvent::OutcomeProposal { .. }
            | EngineEvent::Ended { .. } => {}
        }
    }

    fn perform_action(&mut self, party: PartyId, action: Action) {
        match action {
            Action::Send {
                receivers, message, ..
            } => {
                if let engine::Message::Job {
                    plan: PLAN,
                    body: Body::Piece(header, _),
                    ..
                } = &message
                {
                    self.sent_layers.insert(header.layer);
                }
                let build_entry = |receiver| (party, receiver, message.clone());
                self.messages.extend(receivers.iter().map(build_entry));
            }
            Action::Compute(task) => {
                let output = (task.run)();
                self.update_engine(party, |engine, context| {
                    engine.handle_computed(context, output)
                });
            }
            Action::WriteBlob { id, .. } | Action::WriteRecords { id, .. } => {
                self.update_engine(party, |engine, context| {
                    engine.handle_written(context, id, &Ok(()));
                });
            }
            _ => {}
        }
    }

    /// Decides the plan, and asserts that its first attempt finishes at every party.
    fn assert_finishes_once_decided(&mut self) {
        self.run_plan(true, true);
        for party in &self.parties {
            let statistics = party.engine.get_statistics();
            assert_eq!(statistics.finished_job_count, 1);
            assert_eq!(statistics.stopped_attempt_count, 0);
        }
    }
}

#[test]
fn a_plan_sends_no_layer_under_a_preparation_until_it_is_decided_and_bound() {
    for mode in [Mode::Prss, Mode::Dealt] {
        let mut cluster = Cluster::new(mode);
        for is_decided in [false, true] {
            cluster.run_plan(is_decided, false);
            assert_eq!(cluster.sent_layers, BTreeSet::new());
        }
        cluster.assert_finishes_once_decided();
    }
}

#[test]
fn a_tentative_plan_sends_no_layer_with_a_dealt_segment_that_is_ready() {
    let mut cluster = Cluster::new(Mode::Dealt);
    cluster.run_plan(false, true);
    for party in &cluster.parties {
        assert!(party.engine.get_statistics().randomness_stock_bytes > 0);
    }
    assert_eq!(cluster.sent_layers, BTreeSet::new());
    cluster.assert_finishes_once_decided();
}
