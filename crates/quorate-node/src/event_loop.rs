//! The task that owns the [`Host`]: it feeds events in and performs the actions that come out.

use std::ops::ControlFlow;
use std::process::Command;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use quorate_api::request::{RequestBody, Response};
use quorate_math::allocator::Allocator;
use quorate_protocol::host::{Host, HostAction};
use quorate_protocol::party::PartyEvent;
use quorate_transport::create_ticker;

use quorate_types::time::{TICK_INTERVAL, Timestamp};
use tokio::sync::mpsc::UnboundedReceiver;

use crate::clock::{Clock, read_wall_time};
use crate::epoch::TaskRunner;
use crate::event::Event;
use crate::layout::Layout;
use crate::metrics::{ProcessState, Snapshot};
use crate::upgrade::{UpgradeDriver, UpgradeEvent};
use crate::usage::UsageMeter;

/// The event loop yields to the connections on its thread after running for this long.
const MAX_BATCH_DURATION: Duration = Duration::from_millis(2);
/// The timers of every job inspect every peer. Ticks are skipped while they take more than one part in this many of the
/// time, for at most [`MAX_TICK_PAUSE_PER_PARTY`] times the number of parties.
const TICK_TIME_DIVISOR: u32 = 12;
const MAX_TICK_PAUSE_PER_PARTY: Duration = Duration::from_micros(700);
const LINK_MEASUREMENT_INTERVAL: Duration = Duration::from_millis(500);
/// A removed party serves the chain for this long, so that the clients whose connections it has closed can follow.
const REMOVAL_EXIT_DELAY: Duration = Duration::from_secs(3);

/// The host and everything that performs its actions.
pub(crate) struct EventLoop {
    pub host: Host,
    pub clock: Clock,
    pub layout: Layout,
    pub is_layout_current: bool,
    pub tasks: TaskRunner,
    pub receiver: UnboundedReceiver<Event>,
    pub upgrade: UpgradeDriver,
    pub usage_meter: UsageMeter,
    pub busy_time: Duration,
    pub busy_time_at_yield: Duration,
}

impl EventLoop {
    /// Runs until [`Event::Shutdown`], until the party is removed, or until a command must replace the process.
    pub(crate) async fn run_until_shutdown(&mut self) -> ControlFlow<Option<Command>> {
        self.handle_tick();
        self.advance_upgrade()?;
        let mut ticker = create_ticker(TICK_INTERVAL);
        let (mut next_measurement_at, mut member_at) = (Instant::now(), Instant::now());
        let mut ticks_resume_at = Instant::now();
        loop {
            tokio::select! {
                biased;
                _ = ticker.tick() => {
                    if Instant::now() < ticks_resume_at {
                        continue;
                    }
                    // The timers must not count a peer as silent whose message is in the queue.
                    self.handle_queued_events().await?;
                    if Instant::now() >= next_measurement_at {
                        next_measurement_at = Instant::now() + LINK_MEASUREMENT_INTERVAL;
                        self.measure_resources();
                        if !self.is_layout_current {
                            self.update_layout();
                        } else if !self.host.is_removed() {
                            member_at = Instant::now();
                        } else if member_at.elapsed() >= REMOVAL_EXIT_DELAY {
                            tracing::info!("the party has been removed");
                            return ControlFlow::Break(None);
                        }
                        self.advance_upgrade()?;
                    }
                    let started_at = Instant::now();
                    self.handle_tick();
                    ticks_resume_at = started_at + self.compute_tick_pause(started_at.elapsed());
                }
                Some(event) = self.receiver.recv() => {
                    self.handle_event(event)?;
                    self.handle_queued_events().await?;
                }
            }
        }
    }

    /// Returns the least time between the start of a tick that took `duration` and that of the next one.
    fn compute_tick_pause(&self, duration: Duration) -> Duration {
        let parameters = self.host.get_chain().get_roster().get_parameters();
        let max_pause = MAX_TICK_PAUSE_PER_PARTY * parameters.party_count as u32;
        (duration * TICK_TIME_DIVISOR).min(max_pause)
    }

    fn advance_upgrade(&mut self) -> ControlFlow<Option<Command>> {
        if let Some(port) = self.layout.find_port()
            && let Err(error) = self.upgrade.update_endpoints(&self.host, port)
        {
            tracing::error!(%error, "cannot exchange releases with the peers");
        }
        (self.upgrade).handle_tick(self.clock.read_time(), &mut self.host);
        self.check_restart()
    }

    fn check_restart(&self) -> ControlFlow<Option<Command>> {
        match self.upgrade.poll_restart() {
            None => ControlFlow::Continue(()),
            command => ControlFlow::Break(command),
        }
    }

    fn measure_resources(&mut self) {
        (self.layout.epochs.values()).for_each(|io| io.storage.probe_disk());
        self.layout.measure_space(&mut self.host);
        for party in self.host.iter_parties_mut() {
            let endpoint = &self.layout.epochs[&party.get_roster().get_epoch()].endpoint;
            party.set_round_trip_times(endpoint.get_round_trip_times());
            party.set_congestion_control_error(
                endpoint.get_congestion_control_error().map(Into::into),
            );
        }
    }

    fn update_layout(&mut self) {
        let outcome = self.layout.apply_host(&mut self.host, &self.clock);
        self.is_layout_current = outcome.unwrap_or_else(|error| {
            tracing::error!(%error, "cannot follow a change of the parties yet");
            false
        });
    }

    /// Handles the events that are queued at the time of the call.
    async fn handle_queued_events(&mut self) -> ControlFlow<Option<Command>> {
        for _ in 0..self.receiver.len() {
            if let Ok(event) = self.receiver.try_recv() {
                self.handle_event(event)?;
            }
            self.yield_if_due().await;
        }
        self.yield_if_due().await;
        ControlFlow::Continue(())
    }

    async fn yield_if_due(&mut self) {
        if self.busy_time - self.busy_time_at_yield >= MAX_BATCH_DURATION {
            self.busy_time_at_yield = self.busy_time;
            tokio::task::yield_now().await;
        }
    }

    fn handle_tick(&mut self) {
        let started_at = Instant::now();
        let now = self.clock.read_time();
        let usage = self.usage_meter.poll_sample(&self.layout, self.busy_time);
        for party in self.host.iter_parties_mut() {
            if let Some(usage) = usage {
                party.handle_event(now, PartyEvent::Usage(usage));
            }
            let storage = &self.layout.epochs[&party.get_roster().get_epoch()].storage;
            let statistics = storage.get_statistics();
            party.set_disk_error(statistics.health.get_error());
            party.set_blob_bytes(statistics.blob_bytes.load(Ordering::Relaxed));
            let has_snapshots = storage.has_deferred_snapshots();
            party.handle_event(now, PartyEvent::DeferredSnapshots(has_snapshots));
            party.set_wall_time(now, Timestamp::default() + read_wall_time());
            party.set_heap_bytes(Allocator::get_live_bytes());
        }
        self.host.handle_tick(now);
        for party in self.host.iter_parties() {
            let endpoint = &self.layout.epochs[&party.get_roster().get_epoch()].endpoint;
            endpoint.set_rate_limit(party.get_rate_limit());
            endpoint.set_link_reserved(party.is_link_reserved(now), |peers| {
                party.has_unreserved_quorum(now, peers)
            });
        }
        self.perform_actions();
        self.busy_time += started_at.elapsed();
    }

    fn handle_event(&mut self, event: Event) -> ControlFlow<Option<Command>> {
        let started_at = Instant::now();
        let now = self.clock.read_time();
        match event {
            Event::BootstrapChecked(epoch, is_confirmed) => {
                self.layout.record_bootstrap(epoch, is_confirmed)
            }
            Event::Party(epoch, PartyEvent::Written(_, outcome), _)
                if let Some(start) = self.layout.first_starts.remove(&epoch) =>
            {
                match outcome {
                    Ok(()) => self.host.handle_opened_store(now, epoch, start.stored),
                    Err(_) => {
                        start.schedule_retry();
                        self.layout.first_starts.insert(epoch, start);
                    }
                }
            }
            Event::Party(epoch, PartyEvent::Request(client, request), _)
                if matches!(request.body, RequestBody::GetBackupStatus) =>
            {
                let (id, body) = (request.id, self.layout.get_backup_status(&self.host, epoch));
                if let Some(io) = self.layout.epochs.get(&epoch) {
                    (io.endpoint).send_response(client, Response { id, body }.to_frame());
                }
            }
            Event::Party(epoch, event, _frame) => self.host.handle_event(now, epoch, event),
            Event::Handover(sender, message, _frame) => {
                self.host.handle_link_frame(now, sender, message)
            }
            Event::Chain(sender, answer) => self.host.handle_chain_answer(sender, answer),
            Event::UploadedRoster(roster) => self.host.handle_uploaded_roster(now, roster),
            Event::StoreTaskEnded => self.update_layout(),
            Event::Upgrade(event) => {
                if matches!(event, UpgradeEvent::Request(..)) {
                    self.upgrade.handle_tick(now, &mut self.host);
                }
                self.upgrade.handle_event(now, event);
                self.check_restart()?;
            }
            Event::Inspect(reply) => drop(reply.send(self.get_process_state())),
            Event::Shutdown => return ControlFlow::Break(None),
        }
        self.perform_actions();
        self.busy_time += started_at.elapsed();
        ControlFlow::Continue(())
    }

    fn perform_actions(&mut self) {
        for party in self.host.iter_parties() {
            if let Some(io) = self.layout.epochs.get_mut(&party.get_roster().get_epoch()) {
                io.follow_roster(party.get_roster());
            }
        }
        while let Some(action) = self.host.poll_action() {
            match action {
                HostAction::Party(epoch, action) => {
                    if let Some(io) = self.layout.epochs.get_mut(&epoch) {
                        io.perform_action(action, &self.tasks);
                    }
                }
                HostAction::SendFrame(link, receivers, frame) => {
                    self.layout.send_frame(link, receivers, &frame)
                }
                HostAction::FetchChain(roster, party) => self
                    .layout
                    .start_fetch(self.host.get_chain().get_roster().clone(), (&roster, party)),
                HostAction::UpdateLayout => self.update_layout(),
            }
        }
    }

    fn get_process_state(&self) -> ProcessState {
        match self.take_snapshot() {
            Some(snapshot) => ProcessState::Running(Box::new(snapshot)),
            None if self.host.iter_roles().next().is_some() => ProcessState::Starting,
            None if self.host.has_replaced_party_key() => ProcessState::ReplacedKey,
            None => ProcessState::WaitingToJoin,
        }
    }

    /// Describes the party of the latest epoch, and the counters and the stores of all epochs.
    fn take_snapshot(&self) -> Option<Snapshot> {
        let party = self.host.iter_parties().next_back()?;
        let io = &self.layout.epochs[&party.get_roster().get_epoch()];
        Some(Snapshot {
            party: party.get_statistics(),
            all_parties: self.host.list_party_statistics(),
            quorum_size: party.get_roster().get_parameters().get_quorum_size(),
            outcomes: party.summarize_outcomes(),
            roster: party.get_roster().clone(),
            releases: self.upgrade.get_report().clone(),
            is_fenced: io.endpoint.is_fenced(),
            is_bbr_enabled: io.endpoint.get_congestion_control_error().is_none(),
            traffic: self.layout.sum_traffic(),
            storage: io.storage.get_statistics(),
            earlier_stores: (self.layout.epochs.values())
                .filter(|other| other.epoch != io.epoch)
                .map(|other| other.storage.get_statistics())
                .collect(),
            closed_stores: self.layout.closed_stores.clone(),
            is_recovering: self.host.is_recovering(),
            is_erasure_pending: self.layout.is_erasure_pending(self.host.get_chain()),
            queued_event_count: self.receiver.len(),
            event_loop_time: self.busy_time,
            compute_time: Duration::from_micros(self.tasks.compute_time_us.load(Ordering::Relaxed)),
        })
    }
}
