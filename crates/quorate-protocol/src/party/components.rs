//! Builds the components of a party, and passes events between them.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use quorate_agreement::register::Registers;
use quorate_api::coded_input::CodedParty;
use quorate_api::job_id::JobId;
use quorate_api::pairwise_keys::PairwiseKeys;
use quorate_api::request::RequestBody;
use quorate_api::statement::Signatures;
use quorate_component::storage::{
    BlobName, FORCED_SEAL_KEY, ReadResult, StoredState, WriteError, WriteId,
};
use quorate_engine::engine::{
    DEALT_PROPERTIES, Engine, EngineEvent, ModeProperties, PRSS_PROPERTIES, list_snapshot_names,
};
use quorate_engine::preparation::{BundleScheme, DealtBundles, MaskedBundles, Preparations};
use quorate_transfer::content::{
    Content, {self},
};
use quorate_types::entropy::Entropy;
use quorate_types::ids::PartyId;
use quorate_types::roster::LiveRoster;

use super::{InvariantViolation, PartyConfig};
use crate::action::TaskOutput;
use crate::context::Context;
use crate::directory::{
    Announcement, Archiver, Command, Directory, Job, KeyEpochs, LogPosition, Members,
    ProgramLoader, REMOVAL_RULES, Retention, RetentionPeriod,
};
use crate::handover::keys::{build_seal_rules, needs_witnesses, select_proof_requirement};
use crate::handover::{HandoverSource, HandoverTarget};
use crate::inputs::{
    Consumer, DealtInputs, InputOutput, InputRequest, InputStore, InputSums, MaskedInputs,
    Reductions, ResharedInputs,
};
use crate::inventory::Inventory;
use crate::key_setup::KeySetup;
use crate::message::{DirectoryMessage, Message};
use crate::migration::register_index::migrate_index;
use crate::migration::results::Migration;
use crate::results::Results;
use crate::runs::{Outcomes, Randomness, Resources, Runs, find_run_status};
use crate::service::{Requester, Service, ServiceOutput, ViewShare};

pub(super) struct Components {
    pub resources: Resources,
    pub service: Service,
    pub runs: Runs,
    pub source: HandoverSource,
    pub target: Option<HandoverTarget>,
    /// The certificate that `target` has produced.
    pub retirement: Option<Signatures>,
    retention: Retention,
    retention_period: RetentionPeriod,
    archiver: Archiver,
}

/// What the randomness mode contributes to each component.
struct Mode {
    key_setup: Option<KeySetup>,
    randomness: Randomness,
    properties: &'static ModeProperties,
    inputs: Box<dyn InputStore>,
    bundles: &'static dyn BundleScheme,
}

impl Mode {
    /// Chooses the mode from the roster of `config`. Only PRSS uses `key_setup`.
    fn from_config(
        config: &PartyConfig,
        roster: &LiveRoster,
        key_setup: KeySetup,
        (party, compiler_keys): (Arc<CodedParty>, Arc<PairwiseKeys>),
    ) -> Self {
        let identity = &config.identity;
        if roster.get_parameters().is_dealt {
            return Self {
                key_setup: None,
                randomness: Randomness::Dealt(compiler_keys, BTreeMap::new()),
                properties: &DEALT_PROPERTIES,
                inputs: Box::new(DealtInputs::new(roster.clone(), party)),
                bundles: &DealtBundles,
            };
        }
        Self {
            key_setup: Some(key_setup),
            randomness: Randomness::Prss,
            properties: &PRSS_PROPERTIES,
            inputs: Box::new(MaskedInputs::new(roster.clone(), identity.clone(), party)),
            bundles: &MaskedBundles,
        }
    }
}

impl Components {
    /// Restores the jobs and keys in `stored`. The next event hands the plans to the engine.
    pub(crate) fn new(
        context: &mut Context,
        config: PartyConfig,
        stored: &StoredState,
        random: &mut Entropy,
    ) -> Self {
        let (party, parameters) = (config.party, config.roster.get_parameters());
        let (roster, identity) = (|| config.roster.clone(), || config.identity.clone());
        let mut registers = Registers::new(
            context,
            (roster(), identity()),
            REMOVAL_RULES,
            stored,
            migrate_index,
            random.fork_source(),
        );
        registers.set_seal_rules(build_seal_rules());
        registers.set_proof_rule(select_proof_requirement);
        registers.set_witness_rule(needs_witnesses);
        let setup = KeySetup::new(party, roster(), identity(), random.fork_source());
        let pairwise_keys = Arc::new(PairwiseKeys::new(&config.roster, &config.identity, party));
        let live_roster = LiveRoster::new(roster());
        let coded_random = &mut random.derive_source();
        let coded_party = Arc::new(CodedParty::new(pairwise_keys.clone(), coded_random));

        let compiler_keys = Arc::new(
            PairwiseKeys::new(&config.roster, &config.identity, party)
                .derive_compiler_keys(config.directory.compiler_version),
        );
        let mode = Mode::from_config(
            &config,
            &live_roster,
            setup,
            (coded_party.clone(), compiler_keys.clone()),
        );
        let keys = KeyEpochs::new(mode.key_setup, config.directory.key_rotation_period);
        let members = Members::new(party, live_roster.clone(), identity());
        let mut directory = Directory::new(
            context.now,
            members,
            registers,
            keys,
            mode.bundles,
            config.directory.compiler_version,
        );
        let mut content = Content::new(context.now, stored);
        directory.restore_input_markers(context, &mut content);
        directory.restore_archive(context, &mut content, stored);
        let preparations = Preparations::new(
            mode.bundles,
            party,
            roster(),
            identity(),
            random.fork_source(),
        )
        .with_packed_lane_count(config.engine.packed_lane_count);
        let mut resources = Resources {
            directory,
            content,
            inputs: match config.roster.get_epoch_version() {
                0 => mode.inputs,
                _ => Box::new(ResharedInputs::new(
                    mode.inputs,
                    (live_roster.clone(), coded_party.clone()),
                    stored,
                )),
            },
            sums: InputSums::new(config.engine.memory_budget_bytes),
            reductions: Reductions::new(coded_party, stored, coded_random),
            preparations,
            engine: Engine::new(
                config.engine,
                mode.properties,
                roster(),
                (compiler_keys, identity()),
                stored,
            ),
            results: Results::new(pairwise_keys, config.roster.get_epoch(), stored),
            outcomes: Outcomes::new(party, identity()),
        };
        let mut runs = Runs::new(parameters, mode.randomness);
        runs.migration = Migration::new(context, (&resources.directory, &resources.engine), stored);
        resources.results.may_download_snapshots =
            Migration::can_exchange_snapshots(&config.roster);
        runs.restore_results(context, &mut resources, stored);
        let mut components = Self {
            target: None,
            retirement: None,
            resources,
            archiver: Archiver::new(config.directory.archive_delay),
            service: Service::new(party, live_roster, identity(), random.fork_source()),
            source: HandoverSource::new(identity(), random),
            runs,
            retention: Retention::new(config.directory.retention, stored),
            retention_period: RetentionPeriod::new(
                config.directory.retention,
                config.roster.expect_party_member(party),
                identity(),
            ),
        };
        (components.service.flag_keys).install_keys(components.resources.directory.get_registers());
        components.source.is_seal_forced = stored.records.contains_key(&FORCED_SEAL_KEY[..]);
        components.set_target(HandoverTarget::new(&config.roster, party, &identity()));
        components
    }

    pub(crate) fn handle_message(
        &mut self,
        context: &mut Context,
        peer: PartyId,
        message: Message,
    ) {
        let resources = &mut self.resources;
        match message {
            Message::Directory(message) => self.dispatch_message(context, peer, message),
            Message::Register(message) => {
                (resources.directory.get_registers_mut()).handle_message(context, peer, message)
            }
            Message::Engine(message) => {
                return resources.engine.handle_message(context, peer, message);
            }
            Message::Heartbeat(_) | Message::Forward(_) => return,
        }
        self.process_events(context);
    }

    fn dispatch_message(
        &mut self,
        context: &mut Context,
        peer: PartyId,
        message: DirectoryMessage,
    ) {
        use DirectoryMessage::*;
        let (resources, service) = (&mut self.resources, &mut self.service);
        let content = &mut resources.content;
        match message {
            Content(message) => content.handle_message(context, peer, message),
            Preparation(message) => resources.preparations.handle_message(peer, message),
            KeySetup(message) => resources.directory.handle_key_message(peer, message),
            Transfer(message) => {
                (service.get_uploads_mut()).handle_message(context, resources, peer, message)
            }
            Relay(message) => service.handle_relay_message(context, peer, message),
            Repair(message) => (resources.inputs).handle_message(context, content, peer, message),
            Results(message) => {
                let may_have_snapshot = |plan| resources.engine.may_have_snapshot(plan);
                (resources.results).handle_message(context, peer, message, may_have_snapshot)
            }
            Reduction(message) => resources.handle_reduction_message(context, peer, message),
            Resharing(message) if message.has_sums() => {
                if let Some(dealt) = &mut resources.reductions.dealt {
                    dealt.handle_announcements(context.now, peer, message)
                }
            }
            Resharing(message) => {
                if let Some(target) = &mut self.target {
                    (target.resharing).handle_announcements(context.now, peer, message)
                }
            }
            Snapshot(message) => {
                let sources = (&resources.directory, &resources.engine);
                (self.runs.migration).handle_message(context, sources, peer, message)
            }
            FlagKey(message) => {
                let registers = resources.directory.get_registers_mut();
                (service.flag_keys).handle_message(context, registers, peer, message);
            }
            InputRefusal(refusal) => resources.directory.record_input_refusal(peer, &refusal),
            FailureVote(vote) => Runs::handle_failure_vote(context, resources, peer, vote),
            FailureQuery(query) => resources.answer_failure_query(context, peer, query),
            LostInputs(message) => self.runs.handle_lost_inputs(message),
            Retention(Announcement::PassedDeadline(deadline)) => {
                (resources.directory).record_passed_deadline(context, peer, deadline)
            }
            Retention(Announcement::LostPrograms(ids)) => {
                self.runs.handle_lost_programs(context, peer, ids)
            }
        }
    }

    pub(crate) fn handle_request(
        &mut self,
        context: &mut Context,
        requester: Requester,
        body: RequestBody,
    ) {
        let (resources, runs) = (&mut self.resources, &mut self.runs);
        (self.service).accept_request(context, resources, runs, requester, body);
        self.process_events(context);
    }

    pub(crate) fn handle_tick(&mut self, context: &mut Context) {
        let resources = &mut self.resources;
        resources.directory.get_registers_mut().handle_tick(context);
        self.service.handle_tick(context, resources);
        resources.content.handle_tick(context);
        LogPosition::handle_tick(context, &mut resources.directory, &resources.content);
        self.runs.advance_repair(context, resources);
        self.runs.advance_inputs(context, resources);
        resources.directory.handle_tick(context);
        resources.directory.advance_skipped_queue(context);
        resources.directory.detect_lost_blobs(&resources.content);
        self.runs.advance_archive(context, resources);
        if self.runs.result_check.has_marker()
            && !resources.results.has_unchecked_files()
            && Inventory::new(context, resources, &self.runs).is_complete()
        {
            self.runs.result_check.delete_marker(context);
        }
        let (engine, results) = (&resources.engine, &resources.results);
        let get_result_time =
            |context: &Context, plan| self.runs.get_result_time(context, (engine, results), plan);
        (resources.directory).propose_end_times(context, |context, plan| {
            let run = find_run_status(context, (engine, results), plan)?;
            Some((get_result_time(context, plan)?, run.committed_layer))
        });
        (self.archiver).handle_tick(
            context,
            &mut resources.directory,
            &mut resources.content,
            |context, plan| get_result_time(context, plan).filter(|_| results.is_settled(plan)),
        );
        self.apply_retention(context);
        self.advance_flag_keys(context);
        self.runs.advance_backlog(context, &mut self.resources);
        self.runs.advance_preparations(context, &mut self.resources);
        self.process_events(context);
        self.advance_handovers(context);
        self.resources.engine.handle_tick(context);
        if self.resources.directory.is_synced() {
            self.resources.engine.update_rejoining_jobs(context);
        }
    }

    /// Lets all components but the engine repeat what `peer` may have missed.
    pub(crate) fn handle_peer_returned(&mut self, context: &mut Context, peer: PartyId) {
        let resources = &mut self.resources;
        (resources.directory.get_registers_mut()).handle_peer_returned(context, peer);
        resources.content.handle_peer_returned(context, peer);
        self.service.get_uploads_mut().handle_peer_returned(peer);
        resources.inputs.handle_peer_returned(context, peer);
        resources.reductions.handle_peer_returned();
        resources.results.handle_peer_returned(context, peer);
        resources.preparations.handle_peer_returned(context, peer);
        (self.runs).handle_peer_returned(context, &resources.engine, peer);
        self.process_events(context);
    }

    pub(crate) fn handle_written(
        &mut self,
        context: &mut Context,
        write: WriteId,
        result: &Result<(), WriteError>,
    ) {
        let resources = &mut self.resources;
        if result.is_err() {
            self.runs.handle_failed_write(context, write);
        }
        if let Some(inputs) = resources.inputs.get_reshared_mut() {
            inputs.handle_written(write, result.is_ok());
        }
        if let Some(dealt) = &mut resources.reductions.dealt {
            dealt.handle_written(write, result.is_ok());
        }
        if resources.engine.handle_written(context, write, result) {
            return;
        }
        if !resources
            .results
            .handle_written(context, write, result.is_ok())
            && !(resources.directory.get_registers_mut()).handle_written(context, write, result)
        {
            resources.content.handle_written(context, write, result);
        }
        self.process_events(context);
    }

    pub(crate) fn handle_read(
        &mut self,
        context: &mut Context,
        name: BlobName,
        result: ReadResult,
    ) {
        let (content, engine) = (&mut self.resources.content, &mut self.resources.engine);
        match name {
            // A failed read is repeated only once for all its readers.
            BlobName::Checkpoint(name)
                if self.runs.migration.handle_read(context, name, &result)
                    && !engine.has_read_error(name) => {}
            BlobName::Result(plan) => self.resources.results.handle_read(context, plan, result),
            BlobName::Checkpoint(plan) => return engine.handle_read(context, plan, result),
            BlobName::Content(digest) => content.handle_read(context, digest, result),
        }
        self.process_events(context);
    }

    pub(crate) fn handle_computed(&mut self, context: &mut Context, output: TaskOutput) {
        let resources = &mut self.resources;
        let (content, engine) = (&mut resources.content, &mut resources.engine);
        match output {
            TaskOutput::Engine(output) => return engine.handle_computed(context, output),
            TaskOutput::Content(output) => content.handle_computed(context, *output),
            TaskOutput::Preparation(output) => (resources.preparations).handle_computed(
                context,
                (content, engine.get_spool_mut()),
                *output,
            ),
            TaskOutput::Results(output) => resources.results.handle_computed(context, *output),
            TaskOutput::Resharing(output) => self.handle_resharing_output(context, *output),
            TaskOutput::Lists(lists) => resources.directory.install_list_change(*lists),
            TaskOutput::Program(program) => ProgramLoader::new(&mut resources.directory)
                .install_program(*program, engine.get_memory_budget_bytes()),
            TaskOutput::Input(output) => match *output {
                InputOutput::Shares(Consumer::Dealer(part), _, shares) => {
                    let HandoverSource { inputs, dealer, .. } = &mut self.source;
                    inputs.deal_shares(context, (resources, dealer), part, shares);
                }
                InputOutput::SummedGroup(group) => {
                    self.runs.reduce_group(context, resources, group)
                }
                output => resources.handle_input_output(context, output),
            },
            TaskOutput::Service(output) => match *output {
                ServiceOutput::Upload(upload) => {
                    (self.service.get_uploads_mut()).store_upload(context, resources, upload)
                }
                ServiceOutput::Copies(id, copies) => {
                    (self.service.get_uploads_mut()).forward_copies(context, resources, &id, copies)
                }
                ServiceOutput::Response(requester, body) => requester.send_response(context, body),
                ServiceOutput::Receipts(responses) => {
                    return self.service.receipts.send_receipts(context, responses);
                }
                ServiceOutput::FlagSharesComputed => return,
                ServiceOutput::RelayedRequest(requester, body) => {
                    return self.handle_request(context, requester, body);
                }
            },
        }
        self.process_events(context);
    }

    /// Handles the events of the engine until none is left.
    pub(crate) fn process_engine_events(&mut self, context: &mut Context) {
        while let Some(event) = self.resources.engine.poll_event() {
            self.handle_engine_event(context, event);
            self.process_events(context);
        }
    }

    pub(crate) fn check_invariants(&self) -> Result<(), InvariantViolation> {
        self.resources.engine.check_invariants();
        // A second decision is expected after rollbacks, so it is reported last and hides nothing.
        let directory = &self.resources.directory;
        let outcome = (self.runs.check_invariants(directory)).and(directory.check_invariants());
        outcome.map_err(InvariantViolation::Inconsistency)?;
        let key = directory.get_registers().get_conflicting_key();
        key.map_or(Ok(()), |key| {
            Err(InvariantViolation::SecondDecision(format!("{key:?}")))
        })
    }

    fn handle_engine_event(&mut self, context: &mut Context, event: EngineEvent) {
        let (resources, runs) = (&mut self.resources, &self.runs);
        match event {
            EngineEvent::InputNeeded {
                plan,
                input,
                priority,
            } => {
                let request = InputRequest {
                    consumer: Consumer::Engine(plan),
                    input,
                    priority,
                    backoff: Default::default(),
                };
                runs.load_input(context, resources, request)
            }
            EngineEvent::SharesReady {
                plan,
                view: None,
                shares,
            } => Runs::store_shares(context, resources, plan, shares),
            EngineEvent::SharesReady {
                plan,
                view: Some(view),
                mut shares,
            } => {
                if let Some((id, data)) = runs.get_job_id(plan).zip(shares.views.pop()) {
                    let share = ViewShare {
                        plan,
                        view,
                        snapshot: shares.snapshot,
                        format: shares.format,
                        data: Bytes::from_owner(data),
                    };
                    (self.service).release_share(context, &resources.directory, id, share);
                }
            }
            EngineEvent::Committed { plan } => runs.require_result(resources, plan),
            EngineEvent::Proposal { job, index, value } => {
                runs.propose_dealing(&mut resources.directory, job, index, value)
            }
            EngineEvent::OutcomeProposal { plan, outcome } => {
                runs.propose_outcome(context, resources, plan, &outcome)
            }
            EngineEvent::Ended { plan } => {
                if let Some(id) = runs.end_job(context, resources, plan) {
                    self.service.restart_requests(id);
                }
            }
        }
    }

    /// Handles the events of the stores and of the directory until none is left.
    pub(crate) fn process_events(&mut self, context: &mut Context) {
        loop {
            let (directory, content) = (&mut self.resources.directory, &mut self.resources.content);
            directory.flush_key_outputs(context);
            if let Some(event) = content.poll_event() {
                self.handle_content_event(context, event);
            } else if let Some(command) = directory.poll_command(context, content) {
                self.execute_command(context, command);
            } else if let Some(event) = self.resources.results.poll_event() {
                if let Some(id) = self
                    .runs
                    .handle_result_event(context, &mut self.resources, event)
                {
                    self.service.restart_requests(id);
                }
            } else {
                let (ids, slots) = (
                    directory.take_changed_jobs(),
                    directory.take_changed_slots(),
                );
                if ids.is_empty() && slots.is_empty() {
                    return;
                }
                ids.iter().for_each(|id| self.advance_job(context, id));
                let (resources, runs) = (&mut self.resources, &mut self.runs);
                for (id, bank) in slots {
                    Runs::advance_slot(context, resources, (&id, bank));
                    self.service
                        .serve_slot_requests(context, resources, runs, (&id, bank));
                }
            }
        }
    }

    fn advance_job(&mut self, context: &mut Context, id: &JobId) {
        let (resources, runs) = (&mut self.resources, &mut self.runs);
        let directory = &mut resources.directory;
        let was_closing =
            directory.is_synced() && directory.get_job(id).is_some_and(Job::is_closing);
        if directory.advance_job(context, &mut resources.content, id) {
            runs.defer_old_job(context, resources, id);
        }
        runs.advance_job(context, resources, id, was_closing);
        ProgramLoader::new(&mut resources.directory).load_needed_program(
            context,
            &mut resources.content,
            id,
        );
        (self.service).serve_job_requests(context, resources, runs, id);
    }

    fn handle_content_event(&mut self, context: &mut Context, event: content::Event) {
        let resources = &mut self.resources;
        let (directory, content) = (&mut resources.directory, &mut resources.content);
        match event {
            content::Event::Loaded(digest, data) => {
                directory.handle_blob(context, content, digest, &data);
                (resources.inputs).handle_blob(context, content, digest, &data);
                resources.preparations.handle_blob(context, digest, &data);
                (self.source).handle_blob(context.now, directory, digest, &data);
                self.service.send_content(context, digest, &data);
            }
            content::Event::InputNeeded(digest) => {
                if let Some(inputs) = resources.inputs.get_reshared_mut() {
                    inputs.add_input_blob(digest);
                }
            }
            content::Event::Released(digest) => {
                resources.inputs.handle_released(context, content, digest)
            }
            content::Event::Stored(digest, result) => {
                (self.service.get_uploads_mut()).handle_written(context, directory, digest, &result)
            }
        }
    }

    pub(super) fn execute_command(&mut self, context: &mut Context, command: Command) {
        let resources = &mut self.resources;
        match command {
            Command::AdvanceAllJobs => {
                let ids = (self.runs.iter_active_jobs()).chain(self.service.iter_awaited_jobs());
                resources.directory.mark_changed(ids.cloned());
            }
            Command::RevokeMembers(members) => {
                self.service.drop_requests(&members);
                self.execute_command(context, Command::AdvanceAllJobs);
            }
            Command::UpdateContinuity => {
                self.runs.update_continuity(resources);
                self.execute_command(context, Command::AdvanceAllJobs);
            }
            Command::PassDecision(id, index, value) => {
                Runs::handle_decision(context, resources, (&id, index), &value)
            }
            Command::RestartLossProof(bundle) => resources.restart_loss_proof(&bundle),
            Command::RepairResults(id) => {
                self.runs.require_archived_results(context, resources, &id)
            }
            Command::DeleteResults(plans) => {
                for plan in plans {
                    resources.delete_plan(context, plan, None);
                }
            }
            Command::RemoveJobs(ids) => {
                for id in ids {
                    self.runs.remove_job(context, resources, &id);
                    (resources.directory).remove_job(context, &mut resources.content, id);
                }
            }
        }
    }

    fn apply_retention(&mut self, context: &mut Context) {
        let (resources, retention) = (&mut self.resources, &mut self.retention);
        let directory = &mut resources.directory;
        if let Some(period) = self.retention_period.poll_period(context.now, directory) {
            retention.period = period;
            self.source.unrecorded_retention = self.retention_period.unrecorded_setting.clone();
        }
        let Some(cutoff) = retention.poll_scan(context, directory) else {
            return;
        };
        retention.sweep_blobs(context, directory, &mut resources.content, cutoff);
        // These are the checkpoints of jobs that were deleted before the engine got their plans.
        for plan in
            retention.take_orphaned_plans(directory, &resources.content, list_snapshot_names)
        {
            resources.delete_plan(context, plan, None);
        }
        retention.delete_agreed_groups(context, &mut resources.directory, cutoff);
    }
}
