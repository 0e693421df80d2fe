//! A deterministic executor and [`Environment`] for the production client.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use parking_lot::Mutex;
use quorate_api::request::{Request, RequestBody, Response, ResponseBody};
use quorate_client::{Channel, ChannelEvent, Environment};
use quorate_protocol::host::Chain;
use quorate_types::identity::Identity;
use quorate_types::ids::{ClientId, MemberId, PartyId, PartySet};
use quorate_types::roster::Roster;
use quorate_types::time::Timestamp;
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use crate::channel::{self, find_machines, find_party};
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
    Send(ClientId, Roster, PartySet, Request),
    /// Asks this machine for what follows this version.
    QueryChain(ClientId, PartyId, u32),
    /// Drops the queued uploads to these machines with this request ID.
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
    background_tasks: BTreeSet<u64>,
    events: Vec<Event>,
    processes: BTreeMap<ClientId, Process>,
    /// The key files of all members.
    identities: Vec<Arc<Identity>>,
    /// The roster file of each member that has followed a change of the parties.
    stored_rosters: BTreeMap<MemberId, Roster>,
}

/// A connected client.
struct Process {
    /// The roster whose parties it has dialed.
    roster: Roster,
    chain: Chain,
    wakers: Vec<Waker>,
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
    pub fn new(random: ChaCha8Rng, is_reusing_seed: bool, identities: Vec<Arc<Identity>>) -> Self {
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
            background_tasks: BTreeSet::new(),
            events: Vec::new(),
            processes: BTreeMap::new(),
            identities,
            stored_rosters: BTreeMap::new(),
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
        self.spawn_task_with_mode(task, false);
    }

    /// A task that `is_background` is not counted until [`Self::promote_background_tasks`].
    pub fn spawn_task_with_mode(
        &self,
        task: impl Future<Output = ()> + Send + 'static,
        is_background: bool,
    ) {
        let id = self.allocate_id();
        let mut state = self.0.lock();
        state.tasks.insert(id, Box::pin(task));
        state.ready_tasks.insert(id);
        state.background_tasks.extend(is_background.then_some(id));
    }

    /// Counts the existing background tasks from now on, and returns whether any was spawned.
    pub fn promote_background_tasks(&self) -> bool {
        !std::mem::take(&mut self.0.lock().background_tasks).is_empty()
    }

    pub fn get_task_count(&self) -> usize {
        let state = self.0.lock();
        let ids = state.tasks.keys();
        ids.filter(|id| !state.background_tasks.contains(id))
            .count()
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

    pub fn deliver_signal(&self, client: ClientId, machine: PartyId, signal: Signal) {
        let party = (self.0.lock().processes.get(&client))
            .and_then(|process| find_party(&process.roster, machine));
        let Some(party) = party else {
            return;
        };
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
                let frame = match channel::Channel::unwrap_frame(frame) {
                    (channel::Channel::Refusal, _) => return self.query_chain(client, machine),
                    (channel::Channel::ChainUpdate, update) => {
                        return self.apply_chain_update(client, &update);
                    }
                    (_, frame) => frame,
                };
                let Response { id, body } =
                    postcard::from_bytes(&frame).expect("a party sent the frame");
                if matches!(body, ResponseBody::Moved) {
                    self.query_chain(client, machine);
                }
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

    fn query_chain(&self, client: ClientId, machine: PartyId) {
        let known_version = self.0.lock().processes[&client]
            .chain
            .get_roster()
            .get_version();
        self.push_command(Command::QueryChain(client, machine, known_version));
    }

    fn apply_chain_update(&self, client: ClientId, update: &[u8]) {
        let wakers = self.0.lock().processes.get_mut(&client).map(|process| {
            process
                .chain
                .apply_update(postcard::from_bytes(update).expect("a party sent the frame"));
            std::mem::take(&mut process.wakers)
        });
        wakers.into_iter().flatten().for_each(Waker::wake);
    }

    pub fn add_identity(&self, identity: Arc<Identity>) {
        self.0.lock().identities.push(identity);
    }

    pub fn find_identity(&self, roster: &Roster, member: MemberId) -> Option<Arc<Identity>> {
        let (keys, state) = (roster.get_member(member)?.keys, self.0.lock());
        state
            .identities
            .iter()
            .find(|identity| identity.get_public_keys() == keys)
            .cloned()
    }

    /// Returns the roster file of `member`, if it has followed a change of the parties.
    pub fn get_stored_roster(&self, member: MemberId) -> Option<Roster> {
        self.0.lock().stored_rosters.get(&member).cloned()
    }

    /// Starts a client process. It disconnects when the environment is dropped.
    pub fn connect_client(&self, member: MemberId, roster: &Roster) -> SimulatedEnvironment {
        let client = ClientId {
            member,
            connection: self.allocate_id(),
        };
        self.push_command(Command::Connect(client));
        let process = Process {
            roster: roster.clone(),
            chain: Chain::new(roster.clone()),
            wakers: Vec::new(),
        };
        self.0.lock().processes.insert(client, process);
        SimulatedEnvironment {
            roster: roster.clone(),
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
    roster: Roster,
}

impl Drop for SimulatedEnvironment {
    fn drop(&mut self) {
        self.runtime.0.lock().processes.remove(&self.client);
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
            roster: self.roster.clone(),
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

    fn store_chain(&self, chain: &Roster) {
        let stored_version = self
            .runtime
            .get_stored_roster(self.client.member)
            .map(|roster| roster.get_version());
        if chain.get_epoch_version() > 0 && stored_version < Some(chain.get_version()) {
            self.runtime
                .0
                .lock()
                .stored_rosters
                .insert(self.client.member, chain.clone());
        }
    }

    fn wait_for_chain(&self, known_version: u32) -> impl Future<Output = Roster> + Send {
        poll_fn(move |context| {
            let mut state = self.runtime.0.lock();
            let process = state
                .processes
                .get_mut(&self.client)
                .expect("the environment exists");
            if process.chain.get_roster().get_version() > known_version {
                return Poll::Ready(process.chain.get_roster().clone());
            }
            process
                .wakers
                .retain(|waker| !waker.will_wake(context.waker()));
            process.wakers.push(context.waker().clone());
            Poll::Pending
        })
    }

    fn reconnect(&self, chain: &Roster) -> Option<(Self, Arc<Identity>)> {
        let identity = self.runtime.find_identity(chain, self.client.member)?;
        self.runtime.push_command(Command::Disconnect(self.client));
        Some((
            self.runtime.connect_client(self.client.member, chain),
            identity,
        ))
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
    roster: Roster,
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
            self.roster.clone(),
            parties,
            Request {
                id,
                body: body.clone(),
            },
        ));
    }

    fn cancel_uploads(&mut self, parties: PartySet) {
        let (client, id) = self.key;
        self.runtime.push_command(Command::Cancel(
            client,
            find_machines(&self.roster, parties),
            id,
        ));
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
