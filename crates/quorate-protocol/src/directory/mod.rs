//! Jobs from creation to deletion: specifications, input slots, plans and client requests.
//!
//! All durable state is in write-once registers and content blobs. Everything else is derived
//! from them, at start and after every decision. `docs/jobs.md` describes the lifecycle.

mod activation;
mod backlog;
mod continuity;
mod dealt_headers;
mod dealt_inputs;
mod events;
mod execution;
mod expanded_inputs;
mod input_loads;
mod job;
mod job_id;
mod keys;
mod lifecycle;
mod opener;
mod outcome;
mod pending;
mod preparation;
mod proposals;
mod relay;
mod release;
mod repair;
mod retention;
mod serving;
mod share_repair;
mod slot;
mod status;
mod stock;
mod task;
#[cfg(test)]
mod tests;
mod upload;
mod upload_quota;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

pub use quorate_api::limits;
use quorate_api::{plan, refusal, request, specification, statement};
use serde::{Deserialize, Serialize};

use self::backlog::Backlog;
use self::dealt_inputs::DealtInputs;
use self::expanded_inputs::ExpandedInputs;
use self::input_loads::{InputLoads, InputRequest};
use self::job::Job;
pub use self::job_id::{JobId, JobIdError};
use self::keys::KeyEpochs;
use self::pending::{Origin, PendingRequests, Requester};
pub use self::plan::{BundleId, Closing, InputRecord, JobFailure, Participation, Plan};
pub use self::refusal::Refusal;
pub use self::relay::RelayMessage;
use self::relay::RelayedOrigins;
use self::repair::RepairOrder;
pub use self::request::{
    InputProposal, JobState, JobView, LinkStatus, PartyStatus, RelayedRequest, Request,
    RequestBody, Response, ResponseBody, ResultShare, SlotStatus,
};
use self::retention::Retention;
pub use self::share_repair::RepairMessage;
pub use self::specification::{
    Definition, JobInstance, Recipient, Series, Specification, SpecificationError, find_suppliers,
};
pub use self::statement::{
    BundleStored, InputReceipt, InputSaved, PlanFinished, ProofError, ResultCertificate,
    Signatures, verify_statement,
};
use self::task::Computed;
pub use self::task::TaskOutput;
use self::upload::Uploads;
use crate::content::{self, Content};
use crate::context::Context;
use crate::dealing::PairwiseKeys;
use crate::engine::{Engine, EngineEvent};
use crate::entropy::Entropy;
use crate::identity::Identity;
use crate::ids::{ClientId, Digest, PartyId, PartySet};
use crate::key_setup;
use crate::preparation::Preparations;
use crate::register::{self, Registers};
use crate::roster::Roster;
use crate::storage::{ReadResult, StoredState, WriteError, WriteId};
use crate::time::Timestamp;
use crate::transfer;

/// A directory message between parties.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    /// Replication of blobs.
    Content(content::Message),
    /// Generation of PRSS keys.
    KeySetup(key_setup::Message),
    /// The register groups whose retention has ended by the sender's clock and settings.
    Expired(BTreeSet<Vec<u8>>),
    /// A client's request or its response.
    Relay(RelayMessage),
    /// A bank's bundle on its way to the parties.
    Transfer(transfer::Message),
    /// Recovery of explicit input shares.
    Repair(RepairMessage),
    /// The sender has found that the inputs of these banks to a due job are lost.
    LostInputs(JobId, PartySet),
    /// Who holds which dealers' bundles.
    Preparation(crate::preparation::Message),
}

/// The settings of a directory. All parties of a cluster should use the same ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct DirectoryConfig {
    /// How long the inputs and the result of a job are kept after it became due.
    #[serde(with = "humantime_serde")]
    pub retention: Duration,
    /// How often the PRSS keys are replaced; `None` keeps the first keys.
    #[serde(with = "humantime_serde")]
    pub key_rotation_period: Option<Duration>,
}

impl Default for DirectoryConfig {
    fn default() -> Self {
        const DAY: Duration = Duration::from_secs(24 * 3600);
        Self {
            retention: 7 * DAY,
            key_rotation_period: Some(DAY),
        }
    }
}

/// The jobs of one party.
pub struct Directory {
    config: DirectoryConfig,
    roster: Arc<Roster>,
    identity: Arc<Identity>,
    random: Entropy,
    registers: Registers,
    content: Content,
    keys: KeyEpochs,
    jobs: BTreeMap<JobId, Job>,
    /// The jobs without a decided plan.
    open_jobs: BTreeSet<JobId>,
    /// The jobs that have not ended and that `backlog` does not defer.
    active_jobs: BTreeSet<JobId>,
    backlog: Backlog,
    /// The jobs whose state or requests must be evaluated before the current event ends.
    changed_jobs: BTreeSet<JobId>,
    /// The job of each plan that the engine has.
    started_plans: BTreeMap<Digest, JobId>,
    preparations: Preparations,
    /// The jobs that have a stock of dealt randomness in the engine, by their digests.
    stocked_jobs: BTreeMap<Digest, JobId>,
    /// The jobs that wait for each program blob.
    program_loads: BTreeMap<Digest, Vec<JobId>>,
    input_loads: InputLoads,
    expanded_inputs: ExpandedInputs,
    /// The loads whose header was corrupted, with the time of the next attempt.
    input_retries: Vec<(Timestamp, InputRequest)>,
    /// Present with dealt randomness, where it replaces `keys` and `input_loads`.
    dealt_inputs: Option<DealtInputs>,
    requests: PendingRequests,
    relayed_origins: RelayedOrigins,
    transfers: transfer::Receiver,
    uploads: Uploads,
    retention: Retention,
    repair_order: RepairOrder,
    /// Only reported to clients.
    pub(crate) links: LinkStatus,
    pub(crate) disk_error: Option<WriteError>,
}

impl Directory {
    /// Restores the jobs and keys in `stored`. The next event hands the plans to the engine.
    pub fn new(
        context: &mut Context,
        config: DirectoryConfig,
        roster: Arc<Roster>,
        identity: Arc<Identity>,
        stored: &StoredState,
        mut random: Entropy,
    ) -> Self {
        let threshold = roster.get_parameters().threshold;
        let mut directory = Self {
            registers: Registers::new(context, threshold, stored, random.fork_source()),
            content: Content::new(context.now, stored),
            keys: KeyEpochs::new(
                context.party,
                roster.clone(),
                identity.clone(),
                random.fork_source(),
            ),
            jobs: BTreeMap::new(),
            open_jobs: BTreeSet::new(),
            active_jobs: BTreeSet::new(),
            backlog: Backlog::new(roster.get_parties().len()),
            changed_jobs: BTreeSet::new(),
            started_plans: BTreeMap::new(),
            preparations: Preparations::new(
                context.party,
                roster.clone(),
                identity.clone(),
                random.fork_source(),
            ),
            stocked_jobs: BTreeMap::new(),
            program_loads: BTreeMap::new(),
            input_loads: InputLoads::new(),
            expanded_inputs: ExpandedInputs::default(),
            input_retries: Vec::new(),
            dealt_inputs: (roster.get_parameters().is_dealt)
                .then(|| DealtInputs::new(PairwiseKeys::new(&roster, &identity, context.party))),
            requests: PendingRequests::default(),
            relayed_origins: RelayedOrigins::new(),
            transfers: transfer::Receiver::new(context.party, roster.get_parameters()),
            uploads: Uploads::default(),
            repair_order: RepairOrder::default(),
            retention: Retention::new(stored),
            links: LinkStatus::default(),
            disk_error: None,
            config,
            roster,
            identity,
            random,
        };
        directory
            .keys
            .restore_epochs(context.now, &directory.registers);
        directory.restore_jobs();
        directory
    }

    /// Returns the size of the blobs of the jobs that are still collecting inputs.
    pub fn get_collected_bytes(&self) -> usize {
        let jobs = self.open_jobs.iter().filter_map(|id| self.jobs.get(id));
        jobs.filter(|job| !job.is_closing)
            .map(|job| job.referenced_bytes as usize)
            .sum()
    }

    /// Returns whether the party has synchronized its registers and holds any PRSS keys it needs.
    pub fn is_ready(&self) -> bool {
        self.registers.is_synced() && self.find_key_epoch().is_some()
    }

    /// Returns the key epoch of new plans. With dealt randomness it has no meaning.
    fn find_key_epoch(&self) -> Option<u64> {
        (self.dealt_inputs.as_ref()).map_or_else(|| self.keys.get_latest_epoch(), |_| Some(0))
    }

    /// Handles a directory message from `peer`.
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        engine: &mut Engine,
        peer: PartyId,
        message: Message,
    ) {
        match message {
            Message::Content(message) => self.content.handle_message(context, peer, message),
            Message::Preparation(message) => self.preparations.handle_message(peer, message),
            Message::KeySetup(message) => self.keys.handle_message(peer, message),
            Message::Transfer(message) => {
                self.transfers.handle_message(context, peer, message);
                self.verify_bundles(context);
            }
            Message::Relay(message) => self.handle_relay_message(context, peer, message),
            Message::Repair(message) => {
                if let Some(inputs) = &mut self.dealt_inputs {
                    inputs.handle_message(context, &mut self.content, peer, message);
                }
            }
            Message::LostInputs(id, banks) => self.repair_order.record_lost_inputs(&id, banks),
            Message::Expired(groups) => {
                self.retention
                    .record_announcement(context.now, peer, groups)
            }
        }
        self.process_events(context, engine);
    }

    /// Handles a register message from `peer`.
    pub fn handle_register_message(
        &mut self,
        context: &mut Context,
        engine: &mut Engine,
        peer: PartyId,
        message: register::Message,
    ) {
        self.registers.handle_message(context, peer, message);
        self.process_events(context, engine);
    }

    /// Handles a request from `client`.
    pub fn handle_request(
        &mut self,
        context: &mut Context,
        engine: &mut Engine,
        client: ClientId,
        request: Request,
    ) {
        let requester = Requester {
            origin: Origin {
                client,
                relay: None,
            },
            request_id: request.id,
        };
        self.accept_request(context, engine, requester, request.body);
        self.process_events(context, engine);
    }

    /// Drops the unanswered requests of `client`. Its uploads and proposals continue.
    pub fn handle_client_closed(&mut self, _: &mut Context, _: &mut Engine, client: ClientId) {
        self.transfers.handle_client_closed(client);
        self.requests.remove_origin(Origin {
            client,
            relay: None,
        });
    }

    /// Handles deadlines, retries, key rotation and retention.
    pub fn handle_tick(&mut self, context: &mut Context, engine: &mut Engine) {
        self.registers.handle_tick(context);
        self.advance_transfers(context, engine);
        self.content.handle_tick(context);
        self.retry_inputs(context);
        (self.expanded_inputs)
            .retain_jobs(|id| self.jobs.get(id).is_some_and(|job| job.ended_at.is_none()));
        self.advance_repair(context, engine);
        if self.registers.is_synced() && self.dealt_inputs.is_none() {
            self.keys
                .handle_tick(context, self.config.key_rotation_period);
        }
        self.detect_deadlines(context.get_confirmed_time());
        self.expire_relayed_origins(context.now);
        self.apply_retention(context, engine);
        self.advance_backlog(context, engine);
        self.advance_preparations(context, engine);
        self.process_events(context, engine);
    }

    /// Repeats what `peer` may have missed.
    pub fn handle_peer_returned(
        &mut self,
        context: &mut Context,
        engine: &mut Engine,
        peer: PartyId,
    ) {
        self.registers.handle_peer_returned(context, peer);
        self.content.handle_peer_returned(context, peer);
        self.transfers.handle_peer_returned(peer);
        if let Some(inputs) = &self.dealt_inputs {
            inputs.handle_peer_returned(context, peer);
        }
        self.preparations.handle_peer_returned(context, peer);
        self.process_events(context, engine);
    }

    /// Handles the outcome of a write; ignores writes of other modules.
    pub fn handle_written(
        &mut self,
        context: &mut Context,
        engine: &mut Engine,
        write: WriteId,
        result: &Result<(), WriteError>,
    ) {
        if !self.registers.handle_written(context, write, result) {
            self.content.handle_written(context, write, result);
        }
        self.process_events(context, engine);
    }

    /// Handles the read of a content blob.
    pub fn handle_read(
        &mut self,
        context: &mut Context,
        engine: &mut Engine,
        digest: Digest,
        result: ReadResult,
    ) {
        self.content.handle_read(context, digest, result);
        self.process_events(context, engine);
    }

    /// Handles the output of a task.
    pub fn handle_computed(
        &mut self,
        context: &mut Context,
        engine: &mut Engine,
        output: TaskOutput,
    ) {
        match *output.0 {
            Computed::Content(output) => self.content.handle_computed(context, output),
            Computed::Upload(upload) => self.store_upload(context, upload),
            Computed::Preparation(output) => {
                self.preparations
                    .handle_computed(context, &mut self.content, output)
            }
            Computed::Program(ids, program) => self.install_program(ids, program),
            Computed::Input(plan, input, shares) => {
                engine.provide_input(context, plan, input, Arc::new(shares));
            }
            Computed::ExpandedInput(expansion, Some(shares)) => {
                self.expanded_inputs.store_shares(&expansion, shares)
            }
            Computed::ExpandedInput(_, None) => {}
            Computed::UnopenedInput(request, error) => {
                self.schedule_input_retry(context, request, &error)
            }
            Computed::RelayedRequest(requester, body) => {
                self.renew_relayed_origin(context.now, requester.origin);
                self.accept_request(context, engine, requester, body);
            }
            Computed::ShareRepair(output) => {
                if let Some(inputs) = &mut self.dealt_inputs {
                    inputs.handle_computed(context, &mut self.content, output);
                }
            }
            Computed::Response(requester, body) => requester.send_response(context, body),
        }
        self.process_events(context, engine);
    }

    /// Handles an event of the engine.
    pub fn handle_engine_event(
        &mut self,
        context: &mut Context,
        engine: &mut Engine,
        event: EngineEvent,
    ) {
        match event {
            EngineEvent::InputNeeded {
                plan,
                input,
                priority,
            } => {
                let request = InputRequest {
                    plan,
                    input,
                    priority,
                    retry_delay: Duration::ZERO,
                };
                self.load_input(context, request)
            }
            EngineEvent::ReleaseReady {
                plan,
                token,
                attempt,
                field,
                shares,
            } => self.release_share(context, plan, token as usize, attempt, field, shares),
            EngineEvent::Proposal { job, index, value } => {
                self.propose_for_engine(job, index, value)
            }
            EngineEvent::OutcomeProposal { plan, outcome } => self.propose_outcome(plan, &outcome),
            EngineEvent::Ended { plan } => self.end_job(context, engine, plan),
        }
        self.process_events(context, engine);
    }
}
