//! The task that owns the [`Party`]: it feeds events in and performs the actions that come out.

use std::ops::ControlFlow;

use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use quorate_math::allocator::Allocator;
use quorate_protocol::party::Party;
use quorate_transport::create_ticker;

use quorate_types::time::{TICK_INTERVAL, Timestamp};
use tokio::sync::mpsc::UnboundedReceiver;

use crate::clock::{Clock, read_wall_time};
use crate::epoch::{EpochIo, TaskRunner};
use crate::event::Event;
use crate::metrics::Snapshot;

/// The event loop yields to the connections on its thread after running for this long.
const MAX_BATCH_DURATION: Duration = Duration::from_millis(2);
const LINK_MEASUREMENT_INTERVAL: Duration = Duration::from_millis(500);

/// The party and everything that performs its actions.
pub(crate) struct EventLoop {
    pub party: Party,
    pub clock: Clock,
    pub epoch: EpochIo,
    pub tasks: TaskRunner,
    pub receiver: UnboundedReceiver<Event>,
    pub busy_time: Duration,
    pub busy_time_at_yield: Duration,
}

impl EventLoop {
    /// Runs until [`Event::Shutdown`].
    pub(crate) async fn run_until_shutdown(&mut self) -> ControlFlow<()> {
        self.handle_tick();
        let mut ticker = create_ticker(TICK_INTERVAL);
        let mut next_measurement_at = Instant::now();
        loop {
            tokio::select! {
                biased;
                _ = ticker.tick() => {
                    // The timers must not count a peer as silent whose message is in the queue.
                    self.handle_queued_events().await?;
                    if Instant::now() >= next_measurement_at {
                        next_measurement_at = Instant::now() + LINK_MEASUREMENT_INTERVAL;
                        self.epoch.storage.probe_disk();
                        self.measure_links();
                    }
                    self.handle_tick();
                }
                Some(event) = self.receiver.recv() => {
                    self.handle_event(event)?;
                    self.handle_queued_events().await?;
                }
            }
        }
    }

    fn measure_links(&mut self) {
        let (party, endpoint) = (&mut self.party, &self.epoch.endpoint);
        party.set_round_trip_times(endpoint.get_round_trip_times());
        party.set_congestion_control_error(endpoint.get_congestion_control_error().map(Into::into));
    }

    /// Handles the events that are queued at the time of the call.
    async fn handle_queued_events(&mut self) -> ControlFlow<()> {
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
        self.party
            .set_disk_error(self.epoch.storage.get_statistics().health.get_error());
        let now = self.clock.read_time();
        (self.party).set_wall_time(now, Timestamp::default() + read_wall_time());
        self.party.set_heap_bytes(Allocator::get_live_bytes());
        self.party.handle_tick(now);
        (self.epoch.endpoint).set_link_reserved(self.party.is_link_reserved(now), |peers| {
            self.party.has_unreserved_quorum(now, peers)
        });
        self.perform_actions();
        self.busy_time += started_at.elapsed();
    }

    fn handle_event(&mut self, event: Event) -> ControlFlow<()> {
        let started_at = Instant::now();
        let now = self.clock.read_time();
        match event {
            Event::Party(epoch, event, _frame) if epoch == self.epoch.epoch => {
                self.party.handle_event(now, event)
            }
            Event::Party(..) => {}
            Event::Inspect(reply) => drop(reply.send(self.take_snapshot())),
            Event::Shutdown => return ControlFlow::Break(()),
        }
        self.perform_actions();
        self.busy_time += started_at.elapsed();
        ControlFlow::Continue(())
    }

    fn perform_actions(&mut self) {
        self.epoch.follow_roster(self.party.get_roster());
        while let Some(action) = self.party.poll_action() {
            self.epoch.perform_action(action, &self.tasks);
        }
    }

    fn take_snapshot(&self) -> Snapshot {
        Snapshot {
            party: self.party.get_statistics(),
            quorum_size: self.party.get_roster().get_parameters().get_quorum_size(),
            outcomes: self.party.summarize_outcomes(),
            roster: self.party.get_roster().clone(),
            is_fenced: self.epoch.endpoint.is_fenced(),
            is_bbr_enabled: self.epoch.endpoint.get_congestion_control_error().is_none(),
            traffic: self.epoch.endpoint.get_traffic(),
            storage: self.epoch.storage.get_statistics(),
            queued_event_count: self.receiver.len(),
            event_loop_time: self.busy_time,
            compute_time: Duration::from_micros(self.tasks.compute_time_us.load(Ordering::Relaxed)),
        }
    }
}
