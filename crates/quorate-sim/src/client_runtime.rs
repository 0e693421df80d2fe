//! A deterministic executor and [`Environment`] for the production client.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use parking_lot::Mutex;
use quorate_api::request::{Request, RequestBody, Response};
use quorate_client::{Channel, ChannelEvent, Environment};
use quorate_types::ids::{ClientId, MemberId, PartyId, PartySet};
use quorate_types::time::Timestamp;
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use crate::event::START_TIMESTAMP;
use crate::history::{Event, EventKind};
use crate::network::Signal;

/// Far from the wall time, as after a step of the clock, so that a client that confuses them fails.
const MONOTONIC_ORIGIN: Timestamp = Timestamp(START_TIMESTAMP.0 / 2);

type BoxedTask = Pin<Box<dyn Future<Output = ()> + Send>>;

/// What the clients ask the simulation to do.
pub enum Command {
    Connect(ClientId),
    Disconnect(ClientId),
    Send(ClientId, PartySet, Request),
    /// Drops the queued uploads with this request ID.
    Cancel(ClientId, PartySet, u64),
    WakeAt(Duration, Waker),
}

#[derive(Default)]
struct Inbox {
    events: VecDeque<ChannelEvent>,
    waker: Option<Waker>,
}

struct State {
    now: Duration,
    random: ChaCha8Rng,
    is_reusing_seed: bool,
    id_count: u64,
    commands: VecDeque<Command>,
    inboxes: BTreeMap<(ClientId, u64), Inbox>,
    connections: BTreeSet<(ClientId, PartyId)>,
    tasks: BTreeMap<u64, BoxedTask>,
    ready_tasks: BTreeSet<u64>,
    events: Vec<Event>,
}

/// A handle to the state that all clients of one simulation share.
#[derive(Clone)]
pub struct ClientRuntime(Arc<Mutex<State>>);

struct TaskWaker(std::sync::Weak<Mutex<State>>, u64);

impl Wake for TaskWaker {
    fn wake(self: Arc<Self>) {
        if let Some(state) = self.0.upgrade() {
            ClientRuntime(state).0.lock().ready_tasks.insert(self.1);
        }
    }
}

impl ClientRuntime {
    pub fn new(random: ChaCha8Rng, is_reusing_seed: bool) -> Self {
        Self(Arc::new(Mutex::new(State {
            now: Duration::ZERO,
            random,
            is_reusing_seed,
            id_count: 0,
            commands: VecDeque::new(),
            inboxes: BTreeMap::new(),
            connections: BTreeSet::new(),
            tasks: BTreeMap::new(),
            ready_tasks: BTreeSet::new(),
            events: Vec::new(),
        })))
    }

    pub fn allocate_id(&self) -> u64 {
        let mut state = self.0.lock();
        state.id_count += 1;
        state.id_count
    }

    pub fn get_time(&self) -> Duration {
        self.0.lock().now
    }

    pub fn set_time(&self, now: Duration) {
        self.0.lock().now = now;
    }

    pub fn record_event(&self, kind: EventKind) {
        let time = self.get_time();
        if !matches!(kind, EventKind::MaskedValueSeen { .. }) {
            tracing::info!("{time:?} {kind:?}");
        }
        self.0.lock().events.push(Event { time, kind });
    }

    pub fn read_events<T>(&self, read: impl FnOnce(&[Event]) -> T) -> T {
        read(&self.0.lock().events)
    }

    pub fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        let id = self.allocate_id();
        let mut state = self.0.lock();
        state.tasks.insert(id, Box::pin(task));
        state.ready_tasks.insert(id);
    }

    pub fn get_task_count(&self) -> usize {
        self.0.lock().tasks.len()
    }

    /// Drops all tasks, which hold handles to this runtime.
    pub fn cancel_tasks(&self) {
        let tasks = std::mem::take(&mut self.0.lock().tasks);
        drop(tasks);
    }

    /// Runs the tasks that are ready until one of them has a command.
    pub fn poll_command(&self) -> Option<Command> {
        loop {
            let mut state = self.0.lock();
            if let Some(command) = state.commands.pop_front() {
                return Some(command);
            }
            let id = state.ready_tasks.pop_first()?;
            let Some(mut task) = state.tasks.remove(&id) else {
                continue;
            };
            drop(state);
            let waker = Waker::from(Arc::new(TaskWaker(Arc::downgrade(&self.0), id)));
            if task
                .as_mut()
                .poll(&mut Context::from_waker(&waker))
                .is_pending()
            {
                self.0.lock().tasks.insert(id, task);
            }
        }
    }

    pub fn deliver_signal(&self, client: ClientId, party: PartyId, signal: Signal) {
        let (request_ids, event) = match signal {
            Signal::Connected => {
                self.0.lock().connections.insert((client, party));
                (0..=u64::MAX, ChannelEvent::Connected(party))
            }
            Signal::Disconnected => {
                self.0.lock().connections.remove(&(client, party));
                return;
            }
            Signal::Frame(frame) => {
                let Response { id, body } =
                    postcard::from_bytes(&frame).expect("a party sent the frame");
                (id..=id, ChannelEvent::Response(party, body))
            }
        };
        let keys = (client, *request_ids.start())..=(client, *request_ids.end());
        let mut wakers = Vec::new();
        for (_, inbox) in self.0.lock().inboxes.range_mut(keys) {
            inbox.events.push_back(event.clone());
            wakers.extend(inbox.waker.take());
        }
        wakers.into_iter().for_each(Waker::wake);
    }

    /// Starts a client process. It disconnects when the environment is dropped.
    pub fn connect_client(&self, member: MemberId) -> SimulatedEnvironment {
        let client = ClientId {
            member,
            connection: self.allocate_id(),
        };
        self.push_command(Command::Connect(client));
        SimulatedEnvironment {
            runtime: self.clone(),
            client,
        }
    }

    pub async fn sleep_for(&self, duration: Duration) {
        self.run_until(self.get_time() + duration, std::future::pending::<()>())
            .await;
    }

    /// Returns the output of `future`, or drops it and returns `None` at `time`.
    pub async fn run_until<T>(&self, time: Duration, future: impl Future<Output = T>) -> Option<T> {
        let mut future = pin!(future);
        let mut has_timer = false;
        poll_fn(|context| match future.as_mut().poll(context) {
            Poll::Pending if self.get_time() >= time => Poll::Ready(None),
            Poll::Pending if !std::mem::replace(&mut has_timer, true) => {
                self.push_command(Command::WakeAt(time, context.waker().clone()));
                Poll::Pending
            }
            poll => poll.map(Some),
        })
        .await
    }

    fn push_command(&self, command: Command) {
        self.0.lock().commands.push_back(command);
    }
}

/// The surroundings of one client process.
pub struct SimulatedEnvironment {
    runtime: ClientRuntime,
    client: ClientId,
}

impl Drop for SimulatedEnvironment {
    fn drop(&mut self) {
        self.runtime.push_command(Command::Disconnect(self.client));
    }
}

impl Environment for SimulatedEnvironment {
    type Channel = SimulatedChannel;

    fn open_channel(&self) -> SimulatedChannel {
        let key = (self.client, self.runtime.allocate_id());
        self.runtime.0.lock().inboxes.insert(key, Inbox::default());
        SimulatedChannel {
            runtime: self.runtime.clone(),
            key,
        }
    }

    fn get_connected_parties(&self) -> PartySet {
        let keys = (self.client, PartyId(0))..=(self.client, PartyId(u8::MAX));
        let state = self.runtime.0.lock();
        state
            .connections
            .range(keys)
            .map(|&(_, party)| party)
            .collect()
    }

    fn get_time(&self) -> Timestamp {
        MONOTONIC_ORIGIN + self.runtime.get_time()
    }

    fn get_wall_time(&self) -> Timestamp {
        START_TIMESTAMP + self.runtime.get_time()
    }

    fn generate_seed(&self) -> [u8; 32] {
        let mut state = self.runtime.0.lock();
        if state.is_reusing_seed {
            [0; 32]
        } else {
            state.random.random()
        }
    }

    async fn run_blocking<T: Send + 'static>(
        &self,
        compute: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        compute()
    }
}

pub struct SimulatedChannel {
    runtime: ClientRuntime,
    /// The client and the request ID.
    key: (ClientId, u64),
}

impl Drop for SimulatedChannel {
    fn drop(&mut self) {
        self.runtime.0.lock().inboxes.remove(&self.key);
    }
}

impl Channel for SimulatedChannel {
    fn send_request(&mut self, parties: PartySet, body: &RequestBody) {
        let (client, id) = self.key;
        self.runtime.push_command(Command::Send(
            client,
            parties,
            Request {
                id,
                body: body.clone(),
            },
        ));
    }

    fn cancel_uploads(&mut self, parties: PartySet) {
        let (client, id) = self.key;
        self.runtime
            .push_command(Command::Cancel(client, parties, id));
    }

    async fn receive_event(&mut self, deadline: Timestamp) -> Option<ChannelEvent> {
        let next_event = poll_fn(|context| {
            let mut state = self.runtime.0.lock();
            let inbox = state.inboxes.entry(self.key).or_default();
            inbox.waker = Some(context.waker().clone());
            inbox.events.pop_front().map_or(Poll::Pending, Poll::Ready)
        });
        self.runtime
            .run_until(deadline - MONOTONIC_ORIGIN, next_event)
            .await
    }
}
