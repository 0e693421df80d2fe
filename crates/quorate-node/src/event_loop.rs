//! The thread that owns the [`Party`]: it feeds events in and performs the actions that come out.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use flume::Receiver;
use quorate_protocol::action::{Action, Task};
use quorate_protocol::ids::encode_value;
use quorate_protocol::party::Party;
use quorate_protocol::time::TICK_INTERVAL;
use quorate_transport::PartyEndpoint;

use crate::clock::Clock;
use crate::event::{Event, EventSender};
use crate::memory_reserve::MemoryReserve;
use crate::metrics::Snapshot;
use crate::pool::PriorityPool;
use crate::storage::{Storage, StorageEvent};

/// A tick that is this late means that the process was frozen.
const FREEZE_THRESHOLD: Duration = Duration::from_millis(250);
/// After a freeze, the I/O threads get this long to deliver what waits in the sockets, so that the
/// next tick does not count the peers as unresponsive.
const THAW_GRACE_PERIOD: Duration = Duration::from_millis(60);
const LINK_MEASUREMENT_INTERVAL: Duration = Duration::from_millis(500);

/// The party and everything that performs its actions.
pub(crate) struct EventLoop {
    pub party: Party,
    pub clock: Clock,
    pub endpoint: PartyEndpoint,
    pub storage: Storage,
    pub compute_pool: PriorityPool,
    pub memory_reserve: MemoryReserve,
    pub sender: EventSender,
    pub receiver: Receiver<Event>,
    pub busy_time: Duration,
    pub compute_time_us: Arc<AtomicU64>,
}

impl EventLoop {
    /// Runs until [`Event::Shutdown`].
    pub(crate) fn run_until_shutdown(&mut self) -> ControlFlow<()> {
        self.perform_actions();
        let mut next_measurement_at = Instant::now();
        loop {
            let tick_at = Instant::now() + TICK_INTERVAL;
            if tick_at >= next_measurement_at {
                next_measurement_at = tick_at + LINK_MEASUREMENT_INTERVAL;
                self.party
                    .set_round_trip_times(self.endpoint.get_round_trip_times());
            }
            self.handle_events_until(tick_at)?;
            if tick_at.elapsed() > FREEZE_THRESHOLD {
                tracing::info!(
                    delay_ms = tick_at.elapsed().as_millis() as u64,
                    "the event loop was stalled"
                );
                self.handle_events_until(Instant::now() + THAW_GRACE_PERIOD)?;
            }
            let started_at = Instant::now();
            self.party.handle_tick(self.clock.read_time());
            // A job needs about as much memory to run as its inputs have on disk.
            self.memory_reserve
                .set_size(self.party.get_collected_bytes());
            self.perform_actions();
            self.busy_time += started_at.elapsed();
        }
    }

    /// Handles events until `deadline`, and then those that are already queued.
    fn handle_events_until(&mut self, deadline: Instant) -> ControlFlow<()> {
        while Instant::now() < deadline {
            if let Ok(event) = self.receiver.recv_deadline(deadline) {
                self.handle_event(event)?;
            }
        }
        for _ in 0..self.receiver.len() {
            if let Ok(event) = self.receiver.try_recv() {
                self.handle_event(event)?;
            }
        }
        ControlFlow::Continue(())
    }

    fn handle_event(&mut self, event: Event) -> ControlFlow<()> {
        let started_at = Instant::now();
        let now = self.clock.read_time();
        match event {
            Event::Message(from, message, _frame) => self.party.handle_message(now, from, message),
            Event::Request(client, request, _frame) => {
                self.party.handle_request(now, client, request)
            }
            Event::ConnectionChange { peer, is_connected } => {
                self.party.handle_connection_change(now, peer, is_connected)
            }
            Event::ClientClosed(client) => self.party.handle_client_closed(now, client),
            Event::Storage(StorageEvent::Written(id, result)) => {
                self.party.handle_written(now, id, result)
            }
            Event::Storage(StorageEvent::Read(name, data)) => {
                self.party.handle_read(now, name, data)
            }
            Event::Computed(output) => self.party.handle_computed(now, output),
            Event::Inspect(reply) => drop(reply.send(self.take_snapshot())),
            Event::Shutdown => return ControlFlow::Break(()),
        }
        self.perform_actions();
        self.busy_time += started_at.elapsed();
        ControlFlow::Continue(())
    }

    fn perform_actions(&mut self) {
        while let Some(action) = self.party.poll_action() {
            match action {
                Action::Send {
                    receivers,
                    message,
                    delivery,
                } => {
                    self.endpoint
                        .send_message(receivers, &message.to_frame(), delivery);
                }
                Action::CancelSends {
                    receivers,
                    group,
                    sequences,
                } => {
                    self.endpoint.cancel_sends(receivers, group, sequences);
                }
                Action::Respond { client, response } => {
                    self.endpoint
                        .send_response(client, vec![encode_value(&response).into()]);
                }
                Action::WriteRecords { id, records } => self.storage.write_records(id, records),
                Action::WriteBlob { id, name, data } => self.storage.write_blob(id, name, data),
                Action::ReadBlob(name) => self.storage.read_blob(name),
                Action::DeleteBlob(name) => self.storage.delete_blob(name),
                Action::MarkDiskIntact => self.storage.mark_intact(),
                Action::Compute(task) => self.spawn_task(task),
            }
        }
    }

    fn spawn_task(&self, task: Task) {
        let (sender, compute_time_us) = (self.sender.clone(), Arc::clone(&self.compute_time_us));
        self.compute_pool.spawn_task(task.priority, move || {
            let started_at = Instant::now();
            sender.send_event(Event::Computed((task.run)()));
            compute_time_us.fetch_add(started_at.elapsed().as_micros() as u64, Ordering::Relaxed);
        });
    }

    fn take_snapshot(&self) -> Snapshot {
        Snapshot {
            party: self.party.get_statistics(),
            traffic: self.endpoint.get_traffic(),
            storage: self.storage.get_statistics(),
            queued_event_count: self.receiver.len(),
            event_loop_time: self.busy_time,
            compute_time: Duration::from_micros(self.compute_time_us.load(Ordering::Relaxed)),
        }
    }
}
