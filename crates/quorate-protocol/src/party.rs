//! One party: its components, and the routing between them and the peers.

mod components;
mod epochs;
mod event;
mod upgrade;

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use quorate_api::mac::MacKeys;
use quorate_api::request::Request;
use quorate_component::peers::timeouts::FREEZE_GRACE_PERIOD;
use quorate_component::peers::{
    ClockMonitor, ClockOffset, Forwarding, ReportOrder, Router, Session,
};
use quorate_component::spool::SpoolEvent;
use quorate_component::storage::{BlobName, ReadResult, StoredState, WriteError, WriteId};
use quorate_engine::engine::{EngineConfig, EngineStatistics};
use quorate_evaluation::dealing::SegmentId;
use quorate_types::delivery::Delivery;
use quorate_types::entropy::Entropy;
use quorate_types::identity::Identity;
use quorate_types::ids::{Attempt, ClientId, Digest, PartyId, PartySet, PlanDigest};
use quorate_types::roster::Roster;
use quorate_types::time::Timestamp;
use rand::Rng;

use self::components::Components;
pub use self::event::PartyEvent;
use crate::action::{Action, Outbox, TaskOutput};
use crate::context::Context;
pub use crate::directory::SeriesOutcomes;
use crate::directory::{CarriedInputs, DirectoryConfig};
use crate::message::{Forward, Message};
use crate::read_retries::ReadRetries;
use crate::service::Requester;

/// Who a party is and how it is tuned.
#[derive(Clone)]
pub struct PartyConfig {
    /// The party's index in the roster.
    pub party: PartyId,
    /// The members of the cluster.
    pub roster: Arc<Roster>,
    /// The party's keys.
    pub identity: Arc<Identity>,
    /// Settings of job execution.
    pub engine: EngineConfig,
    /// Settings of the job directory.
    pub directory: DirectoryConfig,
}

/// Statistics for monitoring. None depends on a secret.
#[derive(Clone, Debug, Default)]
pub struct PartyStatistics {
    /// Whether the party has synced its registers and has its keys.
    pub is_ready: bool,
    /// Whether the party can compute the jobs that were running when it started.
    pub has_rejoined_jobs: bool,
    /// Number of other parties that respond.
    pub responsive_peer_count: usize,
    /// Number of retained jobs whose inputs are deleted.
    pub archived_job_count: usize,
    /// The estimated memory of the decoded programs.
    pub program_bytes: usize,
    /// Bytes that this party sent around cut links, its own and those of others.
    pub forwarded_bytes: u64,
    /// Bytes of other banks' inputs that came straight from their clients or parties.
    pub received_upload_bytes: u64,
    /// The parties whose shares t+1 parties have found wrong.
    pub faulty_parties: PartySet,
    /// How far this host's clock is ahead of the other parties', or 0 if it agrees with them.
    pub clock_error_seconds: i64,
    /// Number of proposals to change the roster.
    pub roster_proposal_count: usize,
    /// Whether the next roster epoch decides the open jobs.
    pub is_sealed: bool,
    /// Whether the previous roster epoch has yet to retire.
    pub has_predecessor: bool,
    /// The statistics of job execution.
    pub engine: EngineStatistics,
}

/// An error of [`Party::check_invariants`].
#[derive(Debug, thiserror::Error)]
pub enum InvariantViolation {
    /// This can happen if more disks are rolled back than `docs/design/continuity.md` allows.
    #[error("the register {0} has two decisions")]
    SecondDecision(String),
    /// The state of two components is inconsistent.
    #[error("{0}")]
    Inconsistency(String),
}

/// The state machine of one party. Events enter through `handle_*`, and actions leave through
/// [`Party::poll_action`].
pub struct Party {
    party: PartyId,
    peers: PartySet,
    router: Router,
    forwarding: Forwarding,
    clocks: ClockMonitor,
    report_order: ReportOrder,
    components: Components,
    outbox: Outbox,
    read_retries: ReadRetries,
    /// The copies of a message or of a cancellation for receivers that need a relay.
    forwarded_actions: VecDeque<Action>,
    forwarded_bytes: u64,
    /// The end of the grace period after a freeze, until the timers have run.
    timers_resume_at: Option<Timestamp>,
}

impl Party {
    /// Starts a party from what its disk holds. Outside tests, `entropy` is [`Entropy::System`].
    pub fn new(
        config: PartyConfig,
        stored: StoredState,
        now: Timestamp,
        entropy: impl Into<Entropy>,
    ) -> Self {
        let (party, roster) = (config.party, config.roster.clone());
        let peers = roster.get_parties().without_party(party);
        let mut outbox = Outbox::default();
        let clocks = ClockMonitor::new(party, roster.get_parameters().threshold);
        let mut context = Context {
            now,
            wall_clock: clocks.get_wall_clock(),
            party,
            peers,
            responsive_peers: PartySet::default(),
            peer_view: Default::default(),
            outbox: &mut outbox,
        };
        let keys = MacKeys::new(
            roster.clone(),
            config.identity.clone(),
            roster.expect_party_member(party),
        );
        let mut entropy = entropy.into();
        let components = Components::new(&mut context, config, &stored, &mut entropy);
        Self {
            party,
            peers,
            router: Router::new(party, roster.get_parameters(), now),
            forwarding: Forwarding::new(keys, Session(entropy.random())),
            clocks,
            report_order: ReportOrder::default(),
            components,
            outbox,
            read_retries: ReadRetries::default(),
            forwarded_actions: VecDeque::new(),
            forwarded_bytes: 0,
            timers_resume_at: None,
        }
    }

    /// Applies a message from the authenticated party `sender`.
    pub fn handle_message(&mut self, now: Timestamp, sender: PartyId, message: Message) {
        if !self.peers.contains(sender) {
            return;
        }
        self.advance_time(now);
        let is_new_link = self.router.record_message(now, sender);
        match message {
            Message::Heartbeat(reports) => self.router.handle_heartbeat(now, sender, &reports),
            Message::Forward(forward) => self.handle_forward(now, forward),
            message => self.deliver_message(now, sender, message),
        }
        if is_new_link {
            self.send_heartbeat(now, sender);
        }
    }

    /// Applies a request from an authenticated client.
    pub fn handle_request(&mut self, now: Timestamp, client: ClientId, request: Request) {
        self.run_handler(now, |context, components| {
            components.handle_request(context, Requester::new(client, request.id), request.body)
        });
    }

    /// Drops the pending requests of a connection.
    pub fn handle_client_closed(&mut self, now: Timestamp, client: ClientId) {
        self.run_handler(now, |_, components| {
            components.service.handle_client_closed(client)
        });
    }

    /// Handles that the connections to `peer` were established or lost.
    pub fn handle_connection_change(&mut self, now: Timestamp, peer: PartyId, is_connected: bool) {
        if is_connected {
            self.router.record_connection(peer);
            self.send_heartbeat(now, peer);
            self.reset_link(now, peer);
        } else {
            self.router.record_disconnect(peer);
        }
    }

    /// Records that the host's wall clock reads `wall_time` at the monotonic time `now`. Call it
    /// before every tick, unless the two are always equal.
    pub fn set_wall_time(&mut self, now: Timestamp, wall_time: Timestamp) {
        let offset = ClockOffset::new(now, wall_time);
        self.router.set_clock_offset(offset);
        self.clocks.set_host_offset(offset);
    }

    /// Runs the timers. Call it every [`quorate_types::time::TICK_INTERVAL`].
    pub fn handle_tick(&mut self, now: Timestamp) {
        self.advance_time(now);
        self.timers_resume_at.take_if(|time| now >= *time);
        let is_sending = self.timers_resume_at.is_none() && self.run_timers(now);
        for peer in self.router.poll_heartbeat_receivers(now, is_sending).iter() {
            self.send_heartbeat(now, peer);
        }
    }

    /// Returns whether a control message for all peers is queued.
    fn run_timers(&mut self, now: Timestamp) -> bool {
        self.read_retries.start_due_reads(now, &mut self.outbox);
        (self.router).set_link_slow(self.components.service.get_uploads().link.is_slow(now));
        let changes = self.router.update_routes(now);
        let engine = &self.components.resources.engine;
        let registers = self.components.resources.directory.get_registers();
        let failing_party = PartySet::from_iter(registers.has_failed_write().then_some(self.party));
        (self.router).update_health(
            now,
            engine.get_slow_parties(now) | failing_party,
            engine.get_faulty_parties(),
        );
        (self.clocks).compare_clocks(now, self.router.list_clock_offsets(now));
        for peer in changes.rerouted_peers.iter() {
            self.reset_link(now, peer);
        }
        self.run_handler(now, |context, components| {
            for peer in (changes.returned_peers - changes.rerouted_peers).iter() {
                components.handle_peer_returned(context, peer);
                (components.resources.engine).handle_peer_returned(context, peer);
            }
            components.handle_tick(context);
        });
        self.outbox.has_control_message_for(self.peers)
    }

    /// Sets the round-trip time to each party.
    pub fn set_round_trip_times(&mut self, round_trip_times: Vec<Option<Duration>>) {
        self.router.set_round_trip_times(&round_trip_times);
    }

    /// Sets the error that a write would get now. It is only reported to clients.
    pub fn set_disk_error(&mut self, error: Option<WriteError>) {
        self.components.service.get_host_mut().disk_error = error;
    }

    /// Sets why the sockets cannot use BBR. It is only reported to clients.
    pub fn set_congestion_control_error(&mut self, error: Option<String>) {
        self.components
            .service
            .get_host_mut()
            .congestion_control_error = error;
    }

    /// Sets the measured size of the process's buffers. While uploads take it above the memory
    /// budget, open jobs lose their preparations.
    pub fn set_heap_bytes(&mut self, heap_bytes: usize) {
        let is_receiving = self.components.service.get_uploads().is_receiving();
        let engine = &mut self.components.resources.engine;
        engine.set_upload_heap_bytes(if is_receiving { heap_bytes } else { 0 });
    }

    /// Applies the outcome of a write.
    pub fn handle_written(&mut self, now: Timestamp, id: WriteId, outcome: Result<(), WriteError>) {
        self.run_handler(now, |context, components| {
            components.handle_written(context, id, &outcome)
        });
    }

    /// Applies the result of a read, and repeats a read that failed.
    pub fn handle_read(&mut self, now: Timestamp, name: BlobName, result: ReadResult) {
        self.read_retries.record_result(now, name, &result);
        self.run_handler(now, |context, components| {
            components.handle_read(context, name, result)
        });
    }

    /// Applies the outcome of an operation on the spool.
    pub fn handle_spool_event(&mut self, now: Timestamp, event: SpoolEvent) {
        self.run_handler(now, |context, components| {
            components.resources.handle_spool_event(context, event)
        });
    }

    /// Applies the output of a task.
    pub fn handle_computed(&mut self, now: Timestamp, output: TaskOutput) {
        self.run_handler(now, |context, components| {
            components.handle_computed(context, output)
        });
    }

    /// Returns the next action.
    pub fn poll_action(&mut self) -> Option<Action> {
        loop {
            if let Some(action) = self.forwarded_actions.pop_front() {
                return Some(action);
            }
            if let Some(operation) = self
                .components
                .resources
                .engine
                .get_spool_mut()
                .poll_operation()
            {
                return Some(Action::Spool(operation));
            }
            let action = self.outbox.poll_action()?;
            let offers = &mut self.components.resources.engine.offers;
            let Some(mut action) = offers.convert_action(
                &mut self.outbox,
                self.party,
                action,
                Message::get_engine_message,
            ) else {
                continue;
            };
            if let Action::Send {
                receivers,
                message,
                delivery,
            } = &mut action
                && !matches!(message, Message::Heartbeat(_))
            {
                *receivers = self.forward_copies(*receivers, message, *delivery);
                if receivers.is_empty() {
                    continue;
                }
            }
            if let Action::CancelSends {
                receivers,
                group,
                sequences,
            } = &action
            {
                self.cancel_copies(*receivers, *group, sequences);
            }
            return Some(action);
        }
    }

    /// Returns the current attempt of `plan`, and the dealt segment that it has consumed last.
    pub fn get_consumed_segment(&self, plan: PlanDigest) -> Option<(u32, SegmentId)> {
        (self.components.resources.engine).get_consumed_segment(plan)
    }

    /// Returns the digest of the preparation that the current attempt of `plan` uses.
    pub fn get_used_preparation(&self, plan: PlanDigest, attempt: Attempt) -> Option<PlanDigest> {
        (self.components.resources.engine).get_used_preparation(plan, attempt)
    }

    /// Returns the public digest of the PRSS keys with which this party computes `plan`.
    pub fn get_key_digest(&self, plan: PlanDigest) -> Option<Digest> {
        self.components.resources.engine.get_key_digest(plan)
    }

    /// Returns whether the bank's uploads or its list need a slow link. Other bulk data should then wait.
    pub fn is_link_reserved(&self, now: Timestamp) -> bool {
        self.components.service.get_uploads().is_link_reserved(now)
    }

    /// Returns the bytes per second of bulk data that all peers together may send, if the link is slow.
    pub fn get_rate_limit(&self) -> Option<u64> {
        (self.components.service.get_uploads().link).get_rate_limit()
    }

    /// Returns whether the job `id` is archived, so that this party no longer holds inputs for it.
    pub fn is_job_archived(&self, id: &quorate_api::job_id::JobId) -> bool {
        (self.components.resources.directory.get_archive()).contains_job(id)
    }

    /// Returns whether this party has the tombstone of the key `epoch`.
    pub fn is_key_epoch_deleted(&self, epoch: u64) -> bool {
        self.components
            .resources
            .directory
            .find_keys(epoch)
            .is_err()
    }

    /// Returns whether the responsive, near parties are a quorum without `reserving_peers`, and without this
    /// party if its link is reserved or limited. Otherwise jobs need the reserved links.
    pub fn has_unreserved_quorum(&self, now: Timestamp, reserving_peers: PartySet) -> bool {
        let is_restrained = self.is_link_reserved(now) || self.get_rate_limit().is_some();
        let own_party = PartySet::from_iter(is_restrained.then_some(self.party));
        (self.router).has_near_quorum_without(now, reserving_peers | own_party)
    }

    /// Returns the version of the roster under which this party acts. Only its keys may connect.
    pub fn get_roster(&self) -> &Roster {
        self.components.resources.directory.get_roster()
    }

    /// Returns the number of shares of inputs that this party has to repair, or to get from the previous epoch.
    pub fn count_missing_shares(&self) -> usize {
        let resources = &self.components.resources;
        crate::inventory::count_missing_shares(resources)
    }

    /// Returns the statistics for monitoring.
    pub fn get_statistics(&self) -> PartyStatistics {
        let directory = &self.components.resources.directory;
        PartyStatistics {
            is_ready: directory.can_serve(self.router.get_responsive_peers()),
            has_rejoined_jobs: self.components.resources.engine.count_rejoining_jobs() == Some(0),
            responsive_peer_count: self.router.get_responsive_peers().len(),
            archived_job_count: (self.components.resources.directory.get_archive()).get_job_count(),
            program_bytes: self
                .components
                .resources
                .directory
                .get_programs()
                .get_size_bytes(),
            forwarded_bytes: self.forwarded_bytes,
            is_sealed: directory.get_registers().is_sealed(),
            has_predecessor: self.components.target.is_some(),
            roster_proposal_count: directory.get_members().iter_proposals().count(),
            received_upload_bytes: self.components.service.get_uploads().get_received_bytes(),
            clock_error_seconds: self.clocks.get_host_error_seconds(),
            faulty_parties: (self.components.resources.engine).get_faulty_parties(),
            engine: (self.components.resources.engine).get_statistics(),
        }
    }

    /// Returns the outcomes of the single jobs and of each series.
    pub fn summarize_outcomes(&self) -> Vec<SeriesOutcomes> {
        CarriedInputs::new(&self.components.resources.directory).summarize_outcomes()
    }

    /// Returns the first violated invariant of any component. The time is linear in the number of jobs.
    pub fn check_invariants(&self) -> Result<(), InvariantViolation> {
        self.components.check_invariants()
    }

    fn advance_time(&mut self, now: Timestamp) {
        if let Some(gap) = self.router.advance_time(now) {
            tracing::info!(
                delay_ms = gap.as_millis() as u64,
                "the event loop was stalled"
            );
            self.timers_resume_at
                .get_or_insert(now + FREEZE_GRACE_PERIOD);
        }
    }

    fn run_handler(&mut self, now: Timestamp, handle: impl FnOnce(&mut Context, &mut Components)) {
        self.advance_time(now);
        let responsive_peers = self.router.get_responsive_peers();
        let mut wall_clock = self.clocks.get_wall_clock();
        if let Some(target) = &self.components.target {
            wall_clock.deadline_delay = target.get_deadline_delay(now);
        }
        let mut context = Context {
            now,
            wall_clock,
            party: self.party,
            peers: self.peers,
            responsive_peers,
            peer_view: self.router.get_view(self.clocks.get_host_error_seconds()),
            outbox: &mut self.outbox,
        };
        handle(&mut context, &mut self.components);
        self.components.process_engine_events(&mut context);
    }

    fn deliver_message(&mut self, now: Timestamp, sender: PartyId, message: Message) {
        if (message.get_report_time())
            .is_some_and(|time| !self.report_order.accept_report(sender, time))
        {
            return;
        }
        self.run_handler(now, |context, components| {
            components.handle_message(context, sender, message)
        });
    }

    /// Lets the modules repeat what `peer` may have lost.
    fn reset_link(&mut self, now: Timestamp, peer: PartyId) {
        self.run_handler(now, |context, components| {
            components.handle_peer_returned(context, peer);
            (components.resources.engine).handle_link_reset(context, peer);
        });
    }

    fn send_heartbeat(&mut self, now: Timestamp, peer: PartyId) {
        self.router.set_session(self.forwarding.get_session());
        let is_current = self.components.resources.directory.is_current();
        let roster_version = is_current.then(|| self.get_roster().get_version());
        self.router.set_roster_version(roster_version);
        let reports = self.router.build_heartbeat(now, peer);
        if self.router.needs_forwarded_clock(now, peer) {
            let message = Message::Heartbeat(reports[..1].to_vec());
            self.forward_copies(PartySet::from_iter([peer]), &message, Delivery::Control);
        }
        self.outbox.send_control(peer, Message::Heartbeat(reports));
    }

    fn handle_forward(&mut self, now: Timestamp, mut forward: Forward) {
        if forward.target == self.party {
            let (source, digest) = (forward.source, Digest::from_bytes(&forward.frame));
            if !(self.peers.contains(source)
                && self
                    .forwarding
                    .accept_frame(source, forward.authenticator, digest))
            {
                return tracing::debug!(%source, "a forwarded frame is forged, corrupted or repeated");
            }
            match Message::from_frame(forward.frame) {
                Ok(Message::Heartbeat(reports)) => self.router.read_clock(now, source, &reports),
                Ok(message) => self.deliver_message(now, source, message),
                Err(_) => {}
            }
        } else if self.peers.contains(forward.target) && forward.hop_limit > 0 {
            forward.hop_limit -= 1;
            self.send_forward(
                self.router
                    .get_relay(forward.target)
                    .unwrap_or(forward.target),
                forward,
            );
        }
    }

    /// Queues `message` for the relays of the receivers that need one, and returns the others.
    fn forward_copies(
        &mut self,
        receivers: PartySet,
        message: &Message,
        delivery: Delivery,
    ) -> PartySet {
        let mut direct_receivers = receivers;
        let mut shared_frame = None;
        for target in receivers.iter() {
            let Some(relay) = self.router.get_relay(target) else {
                continue;
            };
            let (frame, digest) = shared_frame
                .get_or_insert_with(|| {
                    let frame = Bytes::from(message.to_frame().concat());
                    (frame.clone(), Digest::from_bytes(&frame))
                })
                .clone();
            let Some(authenticator) = (self.router.get_session(target)).and_then(|session| {
                self.forwarding
                    .authenticate_frame((target, session), digest)
            }) else {
                continue;
            };
            let hop_limit = self.peers.len() as u8;
            self.send_forward(
                relay,
                Forward {
                    source: self.party,
                    target,
                    hop_limit,
                    delivery,
                    authenticator,
                    frame,
                },
            );
            direct_receivers = direct_receivers.without_party(target);
        }
        direct_receivers
    }

    /// Cancels the copies for `receivers` that are still queued on the links to their relays.
    fn cancel_copies(&mut self, receivers: PartySet, group: u64, sequences: &Range<u64>) {
        for target in receivers.iter() {
            if let Some(relay) = self.router.get_relay(target) {
                self.forwarded_actions.push_back(Action::CancelSends {
                    receivers: PartySet::from_iter([relay]),
                    group: compute_copy_group(group, target),
                    sequences: sequences.clone(),
                });
            }
        }
    }

    /// Only the first hop has a tag, because a relay does not learn of the source's cancellations.
    fn send_forward(&mut self, receiver: PartyId, mut forward: Forward) {
        let mut delivery = forward.delivery;
        if let Delivery::Bulk { tag: Some(tag), .. } = &mut delivery {
            tag.group = compute_copy_group(tag.group, forward.target);
        }
        if let Delivery::Bulk { tag, .. } = &mut forward.delivery {
            *tag = None;
        }
        self.forwarded_bytes += forward.frame.len() as u64;
        self.forwarded_actions.push_back(Action::Send {
            receivers: PartySet::from_iter([receiver]),
            delivery,
            message: Message::Forward(forward),
        });
    }
}

/// Returns the tag group of the copies for `target`. It differs from `group`, which the messages for
/// the relay itself have on the same link.
fn compute_copy_group(group: u64, target: PartyId) -> u64 {
    group.wrapping_add(1 + u64::from(target.0))
}
