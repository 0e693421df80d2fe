//! Runs the production [`Host`] on a simulated machine.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use quorate_component::spool::SpoolOperation;
use quorate_protocol::action::Action;
use quorate_protocol::host::{Chain, Host, HostAction, Role};
use quorate_protocol::message::{Message, TaskOutput};
use quorate_protocol::party::InvariantViolation::SecondDecision;
use quorate_protocol::party::{Party, PartyEvent};
use quorate_types::identity::Identity;
use quorate_types::ids::{Digest, PartyId, PartySet, encode_value};
use quorate_types::time::{TICK_INTERVAL, Timestamp};
use rand::Rng;

use crate::channel::{Channel, find_machines};
use crate::config::PlantedBug;
use crate::corruption::{
    corrupt_read, corrupt_response, encode_corrupted_frame, run_corrupted_task,
};
use crate::disk::{Disk, DiskImage, DiskOperation, StoreId};
use crate::event::{Event, START_TIMESTAMP};
use crate::history::DealingFault;
use crate::network::{Endpoint, Signal};
use crate::simulation::Simulation;

/// Longer than the default retention.
pub(crate) const CLOCK_STEP: Duration = Duration::from_secs(8 * 24 * 3600);
const MAX_TASK_TIME: Duration = Duration::from_millis(4);

/// An input of the state machine.
pub enum ProcessEvent {
    Tick,
    Network(Endpoint, Signal),
    /// The end of a disk operation or of a task of this epoch.
    Party(Digest, Box<PartyEvent>),
}

/// The machine of one party. The counts are those of active faults.
pub struct Machine {
    pub disk: Disk,
    pub backup: DiskImage,
    pub backup_chain: Chain,
    pub host: Option<Host>,
    /// By epoch, the open stores and endpoints of the process.
    pub roles: BTreeMap<Digest, Role>,
    /// The chain file.
    pub chain: Chain,
    /// The key files.
    pub identities: Vec<Arc<Identity>>,
    pub incarnation: u64,
    /// The incarnation in the state file, which can be lost or restored.
    pub start_count: u64,
    pub backup_start_count: u64,
    pub clock_skew: Duration,
    pub fast_clock_count: u32,
    pub slow_clock_count: u32,
    pub stop_count: u32,
    pub freeze_count: u32,
    pub corruption_count: u32,
    /// Each compute task of the engine takes this much longer.
    pub task_delay: Duration,
    /// The incarnation that started from a restored backup last.
    pub restored_incarnation: Option<u64>,
    /// The process's last count of each [`DealingFault`].
    pub dealing_fault_counts: [u64; DealingFault::ALL.len()],
    /// What has happened while the process was frozen.
    pub deferred_events: Vec<ProcessEvent>,
}

impl Machine {
    pub fn new(disk: Disk, clock_skew: Duration, chain: Chain, identity: Arc<Identity>) -> Self {
        Self {
            disk,
            backup: DiskImage::default(),
            backup_chain: chain.clone(),
            host: None,
            roles: BTreeMap::new(),
            chain,
            identities: vec![identity],
            incarnation: 0,
            start_count: 0,
            backup_start_count: 0,
            clock_skew,
            fast_clock_count: 0,
            slow_clock_count: 0,
            stop_count: 0,
            freeze_count: 0,
            corruption_count: 0,
            task_delay: Duration::ZERO,
            restored_incarnation: None,
            dealing_fault_counts: Default::default(),
            deferred_events: Vec::new(),
        }
    }

    /// Yields the running parties, that of the earlier epoch first.
    pub fn iter_parties(&self) -> impl DoubleEndedIterator<Item = &Party> {
        self.host.iter().flat_map(Host::iter_parties)
    }

    /// Returns the running party of the latest epoch.
    pub fn get_party(&self) -> Option<&Party> {
        self.iter_parties().next_back()
    }

    /// Returns the monotonic time, which is far below the wall time and lower after every restart.
    pub(crate) fn read_clock(&self, time: Duration) -> Timestamp {
        Timestamp(START_TIMESTAMP.0 / (self.incarnation + 1)) + time
    }

    fn read_wall_clock(&self, time: Duration) -> Timestamp {
        let lag = self.clock_skew + CLOCK_STEP * self.slow_clock_count;
        Timestamp(
            (START_TIMESTAMP + time + CLOCK_STEP * self.fast_clock_count).0
                - lag.as_micros() as u64,
        )
    }
}

impl Simulation {
    /// Starts the process of `party`, unless it runs or a fault keeps it stopped.
    pub(crate) fn start_process(&mut self, party: PartyId) {
        let machine = &mut self.machines[party.to_index()];
        if machine.host.is_some() || machine.stop_count > 0 {
            return;
        }
        machine.incarnation += 1;
        machine.start_count += 1;
        machine.dealing_fault_counts = Default::default();
        let mut seed: [u8; 32] = match self.config.planted_bug {
            Some(PlantedBug::RepeatedContinuityValue) => [party.0; 32],
            _ => self.random.random(),
        };
        let now = machine.read_clock(self.queue.get_time());
        let create_entropy = move || {
            let next_seed = Digest::from_bytes(&seed).0;
            std::mem::replace(&mut seed, next_seed).into()
        };
        let settings = (self.config.engine.clone(), self.config.directory);
        machine.host = Some(Host::new(
            settings,
            machine.chain.clone(),
            machine.identities.clone(),
            create_entropy,
        ));
        self.update_layout(party, now);
        self.network
            .add_endpoint(&mut self.queue, Endpoint::Party(party));
        self.handle_process_event(party, ProcessEvent::Tick);
    }

    /// Ends the process of `party`. Its peers do not notice at once if the end `is_silent`.
    pub(crate) fn stop_process(&mut self, party: PartyId, is_silent: bool) {
        let machine = &mut self.machines[party.to_index()];
        machine.host = None;
        machine.roles.clear();
        machine.deferred_events.clear();
        machine.disk.interrupt_operations();
        if self.config.is_spool_volatile {
            machine.disk.image.clear_spools();
        }
        self.network
            .remove_endpoint(&mut self.queue, Endpoint::Party(party), is_silent);
    }

    pub(crate) fn handle_process_event(&mut self, id: PartyId, event: ProcessEvent) {
        let time = self.queue.get_time();
        let _span = tracing::error_span!("party", ?time, %id).entered();
        let machine = &mut self.machines[id.to_index()];
        let (now, wall_time) = (machine.read_clock(time), machine.read_wall_clock(time));
        let Some(host) = &mut machine.host else {
            return;
        };
        if machine.freeze_count > 0 {
            return machine.deferred_events.push(event);
        }
        host.iter_parties_mut()
            .for_each(|party| party.set_wall_time(now, wall_time));
        match event {
            ProcessEvent::Tick => {
                let next_tick = Event::Process(id, machine.incarnation, ProcessEvent::Tick);
                self.queue.schedule_after(TICK_INTERVAL, next_tick);
                for party in host.iter_parties_mut() {
                    let routes = (party.get_roster().get_roles().parties.into_iter())
                        .map(|peer| (Endpoint::Party(id), Endpoint::Party(PartyId(peer.0 as u8))));
                    party.set_round_trip_times(
                        routes
                            .map(|route| Some(2 * self.network.get_latency(route)))
                            .collect(),
                    );
                }
                let epochs = host
                    .iter_pending_roles()
                    .map(|role| role.roster.get_epoch());
                for epoch in Vec::from_iter(epochs) {
                    host.set_free_bytes(epoch, machine.disk.get_free_bytes());
                }
                host.handle_tick(now);
                self.observe_dealing_faults(id);
                self.observe_key_epochs(id);
            }
            ProcessEvent::Network(peer, signal) => _ = self.deliver_signal(id, now, peer, signal),
            ProcessEvent::Party(epoch, mut event) => {
                if let PartyEvent::Read(_, data) = &mut *event
                    && machine.corruption_count > 0
                {
                    corrupt_read(data, &mut self.random);
                }
                host.handle_event(now, epoch, *event);
            }
        }
        for party in self.machines[id.to_index()].iter_parties() {
            // Beyond the limit on rollbacks, a register can decide twice (`docs/design/continuity.md`).
            if let Err(violation) = party.check_invariants()
                && !(self.observer.has_lost_decisions && matches!(violation, SecondDecision(_)))
            {
                panic!("{id:?} at {now:?}: {violation}");
            }
        }
        while let Some(host) = &mut self.machines[id.to_index()].host
            && let Some(action) = host.poll_action()
        {
            match action {
                HostAction::Party(epoch, action) => self.perform_action(id, epoch, action),
                HostAction::SendFrame(link, receivers, frame) => {
                    _ = self.send_link_frame(id, (link, receivers), &frame)
                }
                HostAction::FetchChain(roster, party) => {
                    let channel = Channel::ChainQuery(host.get_chain().get_roster().get_version());
                    for peer in find_machines(&roster, PartySet::from_iter([party])).iter() {
                        self.send_on_channel(
                            (Endpoint::Party(id), Endpoint::Party(peer)),
                            channel,
                            Bytes::new(),
                        );
                    }
                }
                HostAction::UpdateLayout => self.update_layout(id, now),
            }
        }
    }

    fn perform_action(&mut self, party: PartyId, epoch: Digest, action: Action) {
        let Some(role) = self.machines[party.to_index()].roles.get(&epoch).cloned() else {
            return;
        };
        let (roster, channel) = (&role.roster, Channel::from_roster(&role.roster));
        let store = (epoch, roster.get_epoch_version());
        if let Some(digest) = &self.config.action_digest {
            digest.append_action(self.get_time(), party, &action);
        }
        let sender = Endpoint::Party(party);
        let is_corrupting = self.machines[party.to_index()].corruption_count > 0;
        match action {
            Action::Send {
                receivers,
                mut message,
                delivery,
            } => {
                assert!(
                    !receivers.contains(role.party),
                    "{party} sends a message to itself"
                );
                self.observe_message((party, &role), receivers, &message);
                let unfiltered_frame = (!self.unfiltered_receivers.is_empty())
                    .then(|| Bytes::from(message.clone().to_frame().concat()));
                if let Some(filter) = &mut self.message_filter {
                    filter(party, &mut message);
                }
                if !matches!(message, Message::Heartbeat(_)) {
                    tracing::trace!("to {receivers:?}: {:.400}", format!("{message:?}"));
                }
                let frame = match is_corrupting {
                    true => encode_corrupted_frame(message, &mut self.random),
                    false => Bytes::from(message.to_frame().concat()),
                };
                self.search_cleartext("message", &frame);
                for receiver in find_machines(roster, receivers).iter() {
                    let frame = (unfiltered_frame.as_ref())
                        .filter(|_| self.unfiltered_receivers.contains(receiver))
                        .unwrap_or(&frame);
                    self.network.send_frame(
                        &mut self.queue,
                        (sender, Endpoint::Party(receiver)),
                        channel.wrap_frame(frame.clone()),
                        delivery,
                    );
                }
            }
            Action::CancelSends {
                receivers,
                group,
                sequences,
            } => {
                for receiver in find_machines(roster, receivers).iter().map(Endpoint::Party) {
                    self.network
                        .cancel_frames((sender, receiver), group, &sequences);
                }
            }
            Action::Respond {
                client,
                mut response,
            } => {
                self.observe_response(client, &response);
                if is_corrupting
                    && let Some(recipient) = self.identities.get(usize::from(client.member.0))
                {
                    corrupt_response(&mut response, role.party, recipient, &mut self.random);
                }
                tracing::trace!("to {client:?}: {:.300}", format!("{response:?}"));
                let route = (sender, Endpoint::Client(client));
                let frame = Bytes::from(encode_value(&response));
                self.search_cleartext("response", &frame);
                self.send_on_channel(route, channel, frame);
            }
            Action::WriteRecords { id, records } => {
                for value in records.iter().flat_map(|(_, value)| value) {
                    self.search_cleartext("record", value);
                }
                self.access_disk(party, store, DiskOperation::WriteRecords(id, records))
            }
            Action::WriteBlob { id, name, data, .. } => {
                self.search_cleartext("blob", &data);
                self.access_disk(party, store, DiskOperation::WriteBlob(id, name, data))
            }
            Action::ReadBlob(name) => self.access_disk(party, store, DiskOperation::ReadBlob(name)),
            Action::DeleteBlob(name) => {
                self.observe_deletion(party, store.1, name);
                self.access_disk(party, store, DiskOperation::DeleteBlob(name))
            }
            Action::Spool(operation) => {
                let operation = match operation {
                    SpoolOperation::Write(key, encode) => {
                        let data = encode();
                        self.search_cleartext("spool file", &data);
                        DiskOperation::WriteSpool(key, data)
                    }
                    SpoolOperation::Read(key) => DiskOperation::ReadSpool(key),
                    SpoolOperation::Delete(key) => DiskOperation::DeleteSpool(key),
                };
                self.access_disk(party, store, operation)
            }
            Action::MarkDiskIntact => self.access_disk(party, store, DiskOperation::MarkIntact),
            Action::Compute(task) => {
                let output = if is_corrupting {
                    run_corrupted_task(task, &mut self.random)
                } else {
                    Some((task.run)())
                };
                if let Some(output) = output {
                    self.schedule_completion(
                        party,
                        ProcessEvent::Party(epoch, PartyEvent::Computed(output).into()),
                    );
                }
            }
        }
    }

    /// Adds `delay` to each later compute task of the engine of `party`.
    pub fn set_task_delay(&mut self, party: PartyId, delay: Duration) {
        self.machines[party.to_index()].task_delay = delay;
    }

    fn access_disk(&mut self, party: PartyId, store: StoreId, operation: DiskOperation) {
        let disk = &mut self.machines[party.to_index()].disk;
        if let Some(event) = disk.start_operation(&mut self.queue, store, operation) {
            self.schedule_completion(party, event);
        }
    }

    fn schedule_completion(&mut self, party: PartyId, event: ProcessEvent) {
        let (added_delay, max_delay) = match &event {
            ProcessEvent::Party(_, event)
                if matches!(**event, PartyEvent::Computed(TaskOutput::Engine(_))) =>
            {
                (
                    self.machines[party.to_index()].task_delay,
                    self.config.max_evaluation_time,
                )
            }
            _ => (Duration::ZERO, MAX_TASK_TIME),
        };
        let delay = added_delay + self.random.random_range(Duration::ZERO..max_delay);
        let incarnation = self.machines[party.to_index()].incarnation;
        self.queue
            .schedule_after(delay, Event::Process(party, incarnation, event));
    }
}
