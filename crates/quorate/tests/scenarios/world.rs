//! Parties with in-memory disks, joined to each other and to clients by links of one latency.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use quorate_api::request::{Request, RequestBody, Response};
use quorate_client::{Channel, ChannelEvent, Environment};
use quorate_component::action::LONG_TASK_PRIORITY;
use quorate_component::spool::{SpoolEvent, SpoolOperation};
use quorate_component::storage::{BlobName, DiskCondition, ReadError, StoredState, WriteError};
use quorate_protocol::action::{Action, Task};
use quorate_protocol::message::Message;
use quorate_protocol::party::{Party, PartyConfig};
use quorate_types::identity::Identity;
use quorate_types::ids::{ClientId, MemberId, PartyId, PartySet, encode_value};
use quorate_types::roster::Roster;
use quorate_types::time::{TICK_INTERVAL, Timestamp};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

/// The one-way latency of every link.
pub const LATENCY: Duration = TICK_INTERVAL;
/// A larger message between parties is dropped, as by the transport at its higher limit.
pub const MAX_MESSAGE_BYTES: usize = 9 << 20;
const START_TIME: Timestamp = Timestamp(1_800_000_000_000_000);

pub struct Node {
    pub config: PartyConfig,
    pub party: Option<Party>,
    pub stored: StoredState,
    pub blobs: BTreeMap<BlobName, Bytes>,
    pub blob_read_count: usize,
    /// Reads of existing snapshot and result files fail with an I/O error.
    pub has_result_read_error: bool,
    /// Reads of this blob never end.
    pub stalled_blob: Option<BlobName>,
    pub is_disk_full: bool,
    /// Records are refused, as when the reserve of a full disk is used up.
    pub is_log_full: bool,
    /// Requests are dropped as if the clients' links to this party were cut.
    pub ignores_clients: bool,
    /// If set, receives the long tasks, until [`World::run_long_tasks`].
    pub long_tasks: Option<Vec<Task>>,
}

pub enum Packet {
    Message(PartyId, PartyId, Message),
    Request(ClientId, PartyId, Request),
    Response(PartyId, Response),
}

pub struct World {
    pub now: Timestamp,
    pub nodes: Vec<Node>,
    pub packets: VecDeque<Packet>,
    /// The parties to which a client has cancelled uploads. The packets are still delivered.
    pub cancelled_upload_parties: PartySet,
    /// The parties from which, for every client, a long response is arriving.
    pub sending_parties: PartySet,
    /// If set, receives the encoded body of each request that a client sends.
    pub request_log: Option<Vec<Vec<u8>>>,
    channels: BTreeMap<u64, UnboundedSender<ChannelEvent>>,
    channel_count: u64,
    random: ChaCha20Rng,
}

impl World {
    pub fn new(configs: impl Iterator<Item = PartyConfig>) -> Self {
        let build_node = |config| Node {
            config,
            party: None,
            stored: StoredState::default(),
            blobs: BTreeMap::new(),
            blob_read_count: 0,
            has_result_read_error: false,
            stalled_blob: None,
            is_disk_full: false,
            is_log_full: false,
            ignores_clients: false,
            long_tasks: None,
        };
        Self {
            now: START_TIME,
            nodes: configs.map(build_node).collect(),
            packets: VecDeque::new(),
            cancelled_upload_parties: PartySet::default(),
            sending_parties: PartySet::default(),
            request_log: None,
            channels: BTreeMap::new(),
            channel_count: 0,
            random: ChaCha20Rng::seed_from_u64(1),
        }
    }

    pub fn start_party(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        node.stored.incarnation += 1;
        node.stored.blobs = node.blobs.keys().copied().collect();
        let (id, seed) = (node.config.party, self.random.random::<[u8; 32]>());
        node.party = Some(Party::new(
            node.config.clone(),
            node.stored.clone(),
            self.now,
            seed,
        ));
        for peer in PartySet::with_all(self.nodes.len())
            .without_party(id)
            .iter()
        {
            self.run_party(peer, |party, now| {
                party.handle_connection_change(now, id, true)
            });
            self.run_party(id, |party, now| {
                party.handle_connection_change(now, peer, true)
            });
        }
        self.channels
            .retain(|_, sender| sender.send(ChannelEvent::Connected(id)).is_ok());
    }

    pub fn wipe_disk(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        node.party = None;
        node.blobs.clear();
        node.stored.records.clear();
        node.stored.condition = DiskCondition::Damaged;
    }

    /// Runs the [`Node::long_tasks`] of every party. Later ones run at once.
    pub fn run_long_tasks(&mut self) {
        for id in PartySet::with_all(self.nodes.len()).iter() {
            for task in self.nodes[id.to_index()]
                .long_tasks
                .take()
                .unwrap_or_default()
            {
                self.run_party(id, |party, now| party.handle_computed(now, (task.run)()));
            }
        }
    }

    /// Advances by one tick, in which every packet reaches its receiver.
    pub fn advance_time(&mut self) {
        self.now = self.now + LATENCY;
        for packet in std::mem::take(&mut self.packets) {
            match packet {
                Packet::Message(sender, receiver, message) => {
                    self.run_party(receiver, |party, now| {
                        party.handle_message(now, sender, message)
                    });
                }
                Packet::Request(_, receiver, _)
                    if self.nodes[receiver.to_index()].ignores_clients => {}
                Packet::Request(client, receiver, request) => {
                    self.run_party(receiver, |party, now| {
                        party.handle_request(now, client, request)
                    });
                }
                Packet::Response(sender, Response { id, body }) => {
                    if let Some(channel) = self.channels.get(&id) {
                        channel.send(ChannelEvent::Response(sender, body)).unwrap();
                    }
                }
            }
        }
        for id in PartySet::with_all(self.nodes.len()).iter() {
            self.run_party(id, Party::handle_tick);
        }
    }

    fn run_party(&mut self, id: PartyId, handle: impl FnOnce(&mut Party, Timestamp)) {
        let (now, node) = (self.now, &mut self.nodes[id.to_index()]);
        let Some(party) = &mut node.party else { return };
        handle(party, now);
        while let Some(action) = party.poll_action() {
            match action {
                Action::Send { message, .. }
                    if message.to_frame().iter().map(Bytes::len).sum::<usize>()
                        > MAX_MESSAGE_BYTES => {}
                Action::Send {
                    receivers, message, ..
                } => {
                    let packets = receivers
                        .iter()
                        .map(|receiver| Packet::Message(id, receiver, message.clone()));
                    self.packets.extend(packets);
                }
                Action::CancelSends { .. } => {}
                Action::Respond { response, .. } => {
                    let response = postcard::from_bytes(&encode_value(&response)).unwrap();
                    self.packets.push_back(Packet::Response(id, response));
                }
                Action::WriteRecords { id, .. } if node.is_log_full => {
                    party.handle_written(now, id, Err(WriteError::DiskFull))
                }
                Action::WriteRecords { id, records } => {
                    for (key, value) in records {
                        match value {
                            Some(value) => node.stored.records.insert(key, value),
                            None => node.stored.records.remove(&key),
                        };
                    }
                    party.handle_written(now, id, Ok(()));
                }
                Action::WriteBlob { id, .. } if node.is_disk_full => {
                    party.handle_written(now, id, Err(WriteError::DiskFull))
                }
                Action::WriteBlob { id, name, data, .. } => {
                    node.blobs.insert(name, data);
                    party.handle_written(now, id, Ok(()));
                }
                Action::ReadBlob(name @ (BlobName::Checkpoint(_) | BlobName::Result(_)))
                    if node.has_result_read_error && node.blobs.contains_key(&name) =>
                {
                    let error = ReadError::Failed("input/output error".into());
                    party.handle_read(now, name, Err(error))
                }
                Action::ReadBlob(name) if node.stalled_blob == Some(name) => {}
                Action::ReadBlob(name) => {
                    node.blob_read_count += 1;
                    party.handle_read(
                        now,
                        name,
                        node.blobs.get(&name).cloned().ok_or(ReadError::Missing),
                    )
                }
                Action::DeleteBlob(name) => drop(node.blobs.remove(&name)),
                // These parties have no spool, so their preparations stay in memory.
                Action::Spool(SpoolOperation::Write(key, _) | SpoolOperation::Read(key)) => {
                    party.handle_spool_event(now, SpoolEvent::Lost(key))
                }
                Action::Spool(SpoolOperation::Delete(_)) => {}
                Action::MarkDiskIntact => node.stored.condition = DiskCondition::Intact,
                Action::Compute(task) => match &mut node.long_tasks {
                    Some(tasks) if task.priority == LONG_TASK_PRIORITY => tasks.push(task),
                    _ => party.handle_computed(now, (task.run)()),
                },
            }
        }
    }
}

#[derive(Clone)]
pub struct TestEnvironment {
    pub world: Arc<Mutex<World>>,
    pub member: MemberId,
}

pub struct TestChannel {
    environment: TestEnvironment,
    id: u64,
    events: UnboundedReceiver<ChannelEvent>,
}

impl Environment for TestEnvironment {
    type Channel = TestChannel;

    fn open_channel(&self) -> TestChannel {
        let mut world = self.world.lock().unwrap();
        let (sender, events) = unbounded_channel();
        world.channel_count += 1;
        let id = world.channel_count;
        world.channels.insert(id, sender);
        TestChannel {
            environment: self.clone(),
            id,
            events,
        }
    }

    fn get_connected_parties(&self) -> PartySet {
        let world = self.world.lock().unwrap();
        let connected = world
            .nodes
            .iter()
            .filter(|node| node.party.is_some() && !node.ignores_clients);
        connected.map(|node| node.config.party).collect()
    }

    fn get_sending_parties(&self) -> PartySet {
        self.world.lock().unwrap().sending_parties
    }

    fn reconnect(&self, chain: &Roster) -> Option<(Self, Arc<Identity>)> {
        let keys = chain.get_member(self.member)?.keys;
        let mut identities =
            (0..=u8::MAX).map(|seed| Arc::new(Identity::from_secret_bytes(&[seed; 32])));
        Some((
            self.clone(),
            identities.find(|identity| identity.get_public_keys() == keys)?,
        ))
    }

    fn get_time(&self) -> Timestamp {
        self.world.lock().unwrap().now
    }

    fn generate_seed(&self) -> [u8; 32] {
        self.world.lock().unwrap().random.random()
    }

    async fn run_blocking<T: Send + 'static>(
        &self,
        compute: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        compute()
    }
}

impl Channel for TestChannel {
    fn send_request(&mut self, parties: PartySet, body: &RequestBody) {
        let client = ClientId {
            member: self.environment.member,
            connection: self.environment.member.0.into(),
        };
        let frame = encode_value(&Request {
            id: self.id,
            body: body.clone(),
        });
        let packets = parties
            .iter()
            .map(|party| Packet::Request(client, party, postcard::from_bytes(&frame).unwrap()));
        if let Ok(mut world) = self.environment.world.lock() {
            world.packets.extend(packets);
            if let Some(log) = &mut world.request_log {
                log.push(encode_value(body));
            }
        }
    }

    fn cancel_uploads(&mut self, parties: PartySet) {
        if let Ok(mut world) = self.environment.world.lock() {
            world.cancelled_upload_parties = world.cancelled_upload_parties | parties;
        }
    }

    async fn receive_event(&mut self, deadline: Timestamp) -> Option<ChannelEvent> {
        let timeout = deadline - self.environment.get_time();
        tokio::time::timeout(timeout, self.events.recv())
            .await
            .ok()
            .flatten()
    }
}

impl Drop for TestChannel {
    fn drop(&mut self) {
        if let Ok(mut world) = self.environment.world.lock() {
            world.channels.remove(&self.id);
        }
    }
}
