//! The production environment: TLS connections, the system clock and tokio.

use std::collections::{BTreeMap, HashMap};
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;

use quorate_api::policy::Policy;
use quorate_api::request::{Request, RequestBody, Response, ResponseBody};
use quorate_transport::membership::{ConfigError, Membership, read_toml_file};
use quorate_transport::{ClientEndpoint, ClientEvent, Dialing, WRONG_PARTY_REASON};
use quorate_types::entropy::Entropy;
use quorate_types::identity::Identity;
use quorate_types::ids::{Digest, PartySet};
use quorate_types::roster::Roster;
use quorate_types::time::Timestamp;
use rand::RngCore;

use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use crate::client::Client;
use crate::error::ClientError;
use crate::host::config_files::{ClientConfig, ConfigFiles};
use crate::host::disk_cache::find_cache_directory;
use crate::host::environment::{Channel, ChannelEvent, Environment};
use crate::input::submission_turn::{
    count_turns, is_crowded, record_gateway_load, write_turn_count,
};
use crate::roster::fetcher::ChainFetcher;
use crate::roster::own_chain::{find_own_chain, load_own_chain};

/// How long [`NetworkClient::close`] waits for uploads. Parties fetch the rest from each other.
const DRAIN_TIMEOUT: Duration = Duration::from_millis(500);
/// The same with dealt randomness, where a missing share costs t+1 times its size to repair.
const DEALT_DRAIN_TIMEOUT: Duration = Duration::from_secs(3);

/// A client with one persistent connection to each party. Clones share the connections.
pub type NetworkClient = Client<NetworkEnvironment>;

/// The files of a client that has not connected yet.
pub struct ClientSetup {
    membership: Membership,
    files: ConfigFiles,
    policy: Policy,
    is_roster_file_outdated: bool,
}

impl ClientSetup {
    /// Reads the `client.toml` at `path`, and the files that it names.
    pub fn load_files(path: &Path) -> Result<Self, ClientError> {
        let config: ClientConfig = read_toml_file(path)?;
        let loaded = (config.membership).load_files(path.parent().unwrap_or(path))?;
        let membership = loaded.build_membership(&load_own_chain(&loaded))?;
        let files = ConfigFiles::new(path, &config, &loaded, membership.member)?;
        let mut policy = files.generalize_policy(config.policy);
        policy.recipients =
            (config.consent).select_recipients(&membership.roster, policy.recipients);
        Ok(Self {
            is_roster_file_outdated: *membership.roster != loaded.roster_file.roster,
            membership,
            files,
            policy,
        })
    }

    /// Returns the organization's key, and the latest roster that it has stored.
    pub fn get_membership(&self) -> &Membership {
        &self.membership
    }

    /// Tells the processes in [`crate::SubmissionTurn::wait_for_turn`] how many may have a turn.
    pub fn publish_turn_count(&self, config_path: &Path) {
        let turn_count = count_turns(&self.membership.roster, self.membership.member);
        write_turn_count(config_path, turn_count);
    }

    /// Starts to connect for submissions, through the bank's own party or one other. Needs a tokio runtime.
    ///
    /// That is the nearest party, unless the bank has many inputs and a `spread_index`, and so do many other banks.
    /// The gateways' uplinks then limit all banks, so each party should forward for equally many.
    pub fn connect_for_submission(
        self,
        spread_index: Option<usize>,
    ) -> Result<NetworkClient, ClientError> {
        let (roster, member) = (&self.membership.roster, self.membership.member);
        let dialing = match spread_index.filter(|_| is_crowded(roster, member)) {
            Some(index) => Dialing::Spread(usize::from(member.0) + index),
            None => Dialing::Nearest,
        };
        self.connect_client(dialing)
    }

    pub(crate) fn connect_client(self, dialing: Dialing) -> Result<NetworkClient, ClientError> {
        let membership = self.membership;
        let environment =
            NetworkEnvironment::start_dialing(&membership, dialing, self.files.into())?;
        if self.is_roster_file_outdated {
            environment.store_chain(&membership.roster);
        }
        let (roster, identity) = (membership.roster, membership.identity);
        let mut client = NetworkClient::new(environment, roster, identity, self.policy)?;
        let (roster, member) = (client.roster.clone(), client.member);
        let record_load = move |sender_count| record_gateway_load(&roster, member, sender_count);
        client.progress.load_observer = Some(Arc::new(record_load));
        tokio::spawn(client.start_following());
        Ok(match find_cache_directory() {
            Some(directory) => client.with_cache_directory(&directory),
            None => client,
        })
    }
}

pub(crate) async fn drain_uploads(client: &NetworkClient) {
    if !(client.environment.channels.has_sent_upload).load(Ordering::Relaxed) {
        return;
    }
    let drained = client.environment.endpoint.wait_until_drained();
    let is_dealt = client.roster.get_parameters().is_dealt;
    let timeout = if is_dealt {
        DEALT_DRAIN_TIMEOUT
    } else {
        DRAIN_TIMEOUT
    };
    if tokio::time::timeout(timeout, drained).await.is_err() {
        tracing::debug!("some parties have not received every upload");
    }
}

/// The [`Environment`] of a [`NetworkClient`].
#[derive(Clone)]
pub struct NetworkEnvironment {
    endpoint: Arc<ClientEndpoint>,
    channels: Arc<ChannelTable>,
    fetcher: Arc<ChainFetcher>,
    dialing: Dialing,
    pub(crate) files: Arc<ConfigFiles>,
}

impl NetworkEnvironment {
    fn start_dialing(
        membership: &Membership,
        dialing: Dialing,
        files: Arc<ConfigFiles>,
    ) -> Result<Self, ClientError> {
        let (endpoint, events) =
            ClientEndpoint::start_dialing(membership.transport.clone(), dialing)?;
        let channels = Arc::new(ChannelTable::default());
        let fetcher = Arc::new(ChainFetcher::new(membership, &files.list_identities()));
        tokio::spawn(route_events(events, channels.clone(), fetcher.clone()));
        Ok(Self {
            endpoint: endpoint.into(),
            channels,
            fetcher,
            dialing,
            files,
        })
    }
}

#[derive(Default)]
struct ChannelTable {
    next_id: AtomicU64,
    has_sent_upload: AtomicBool,
    connected_parties: Mutex<PartySet>,
    senders: Mutex<HashMap<u64, UnboundedSender<ChannelEvent>>>,
}

impl ChannelTable {
    /// Delivers `event` to the channel `id`, or to all channels.
    fn deliver_event(&self, id: Option<u64>, event: ChannelEvent) {
        let senders = self.senders.lock();
        // A channel removes its sender before it drops its receiver, so sending cannot fail.
        match id {
            Some(id) => drop(senders.get(&id).map(|sender| sender.send(event))),
            None => senders
                .values()
                .for_each(|sender| drop(sender.send(event.clone()))),
        }
    }
}

async fn route_events(
    mut events: UnboundedReceiver<ClientEvent>,
    channels: Arc<ChannelTable>,
    fetcher: Arc<ChainFetcher>,
) {
    let mut misaddressed_parties = PartySet::default();
    while let Some(event) = events.recv().await {
        match event {
            ClientEvent::Connected(party) => {
                channels.connected_parties.lock().insert(party);
                channels.deliver_event(None, ChannelEvent::Connected(party))
            }
            // Another party listens at the address. The expected one has refused nothing, and relays may reach it.
            ClientEvent::Refused { party, reason } if reason == WRONG_PARTY_REASON => {
                if !misaddressed_parties.contains(party) {
                    misaddressed_parties.insert(party);
                    let party = fetcher.get_party_name(party);
                    tracing::warn!(
                        party,
                        reason,
                        "another party listens at the party's address"
                    );
                }
            }
            ClientEvent::Refused { party, reason } => {
                let channels = channels.clone();
                fetcher.start_fetch(party, Some(reason.clone()), move || {
                    channels.deliver_event(None, ChannelEvent::Refused(party, reason))
                })
            }
            ClientEvent::Full { has_progressed, .. } => {
                channels.deliver_event(None, ChannelEvent::Full { has_progressed })
            }
            ClientEvent::Disconnected(party) => {
                let mut parties = channels.connected_parties.lock();
                *parties = parties.without_party(party);
            }
            ClientEvent::Response { party, frame } => {
                match Response::from_frame(frame.into_bytes()) {
                    Ok(Response { id, body }) => {
                        if matches!(body, ResponseBody::Moved) {
                            fetcher.start_fetch(party, None, || {});
                        }
                        channels.deliver_event(Some(id), ChannelEvent::Response(party, body))
                    }
                    Err(error) => tracing::warn!(%party, %error, "a response does not decode"),
                }
            }
        }
    }
}

impl Environment for NetworkEnvironment {
    type Channel = NetworkChannel;

    fn open_channel(&self) -> NetworkChannel {
        let id = self.channels.next_id.fetch_add(1, Ordering::Relaxed);
        let (sender, events) = unbounded_channel();
        self.channels.senders.lock().insert(id, sender);
        NetworkChannel {
            id,
            environment: self.clone(),
            events,
        }
    }

    fn get_connected_parties(&self) -> PartySet {
        *self.channels.connected_parties.lock()
    }

    fn get_sending_parties(&self) -> PartySet {
        self.endpoint.get_sending_parties()
    }

    fn is_dialing_deferred(&self) -> bool {
        self.endpoint.is_dialing_deferred()
    }

    fn add_gateway(&self) {
        self.endpoint.add_gateway();
    }

    fn dial_all_parties(&self) {
        self.endpoint.dial_all_parties();
    }

    fn store_chain(&self, chain: &Roster) {
        if let Err(error) = self.files.store_chain(chain) {
            tracing::warn!(%error, "cannot store the new roster, so every process fetches it again");
        }
    }

    async fn wait_for_chain(&self, known_version: u32) -> Roster {
        self.fetcher.wait_for_chain(known_version).await
    }

    fn reconnect(&self, chain: &Roster) -> Option<(Self, Arc<Identity>)> {
        let connect = || {
            let membership = self.files.load_membership(chain)?;
            let environment = Self::start_dialing(&membership, self.dialing, self.files.clone())?;
            Ok((environment, membership.identity))
        };
        self.endpoint.close_connections();
        connect()
            .inspect_err(|error: &ClientError| tracing::debug!(%error, "cannot reconnect"))
            .ok()
    }

    async fn reload_keys(&self, chain: &Roster) -> Result<Roster, ClientError> {
        let guard = self.files.reload_lock.clone().lock_owned().await;
        if self.files.load_membership(chain).is_ok() {
            return Ok(chain.clone());
        }
        let files = self.files.clone();
        // The lock outlasts a caller that times out.
        let (loaded, _guard) = self.run_blocking(move || (files.load_files(), guard)).await;
        Ok((find_own_chain(&loaded?, chain).await).unwrap_or_else(|| chain.clone()))
    }

    fn read_addresses(&self, chain: &Roster) -> Result<BTreeMap<String, String>, ConfigError> {
        self.files.read_addresses(chain)
    }

    fn check_parties(&self, roster: &Roster) -> Result<(), ClientError> {
        match roster.get_epoch_version() == 0
            || self.files.read_config()?.consent.accepts_parties(roster)
        {
            true => Ok(()),
            false => Err(ClientError::UnapprovedParties(roster.get_epoch())),
        }
    }

    fn update_policy(
        &self,
        roster: &Roster,
        recipients: &BTreeMap<String, Digest>,
    ) -> Result<(), ConfigError> {
        self.files.update_policy(Some(roster), recipients)
    }

    fn read_recipients(&self, roster: &Roster) -> Result<Option<Vec<String>>, ConfigError> {
        // A pipe can be read only once, and a program may delete a temporary file once its client has started.
        if !self.files.config_path.is_file() {
            return Ok(None);
        }
        let config = self.files.read_config()?;
        Ok(Some(
            (config.consent).select_recipients(roster, config.policy.recipients),
        ))
    }

    fn read_listed_recipients(&self) -> Vec<String> {
        (self.files.read_config()).map_or(Vec::new(), |config| config.policy.recipients)
    }

    fn get_time(&self) -> Timestamp {
        // All clients of a process share the origin, and so their deadlines.
        static ORIGIN: OnceLock<(Instant, Timestamp)> = OnceLock::new();
        let (instant, time) = *ORIGIN.get_or_init(|| (Instant::now(), self.get_wall_time()));
        time + instant.elapsed()
    }

    fn get_wall_time(&self) -> Timestamp {
        Timestamp::default() + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
    }

    fn generate_seed(&self) -> [u8; 32] {
        let mut seed = [0; 32];
        Entropy::System.fill_bytes(&mut seed);
        seed
    }

    async fn run_blocking<T: Send + 'static>(
        &self,
        compute: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        crate::host::local_steps::run_blocking(compute).await
    }
}

/// The [`Channel`] of a [`NetworkEnvironment`].
pub struct NetworkChannel {
    id: u64,
    environment: NetworkEnvironment,
    events: UnboundedReceiver<ChannelEvent>,
}

impl Channel for NetworkChannel {
    fn send_request(&mut self, parties: PartySet, body: &RequestBody) {
        let request = Request {
            id: self.id,
            body: body.clone(),
        };
        let frame = request.to_frame();
        let endpoint = &self.environment.endpoint;
        (self.environment.channels.has_sent_upload)
            .fetch_or(body.get_upload_size_bytes() > 0, Ordering::Relaxed);
        for party in parties.iter() {
            if request.is_upload() {
                endpoint.send_upload(party, self.id, frame.clone());
            } else {
                endpoint.send_request(party, frame.clone());
            }
        }
    }

    fn cancel_uploads(&mut self, parties: PartySet) {
        for party in parties.iter() {
            self.environment.endpoint.cancel_uploads(party, self.id);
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

impl Drop for NetworkChannel {
    fn drop(&mut self) {
        self.environment.channels.senders.lock().remove(&self.id);
    }
}
