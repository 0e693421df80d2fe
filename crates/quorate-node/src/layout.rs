//! Keeps the stores, endpoints and files of the process equal to what its [`Host`] needs.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::net::SocketAddr;
use std::sync::Arc;
use std::thread::JoinHandle;

use quorate_component::storage::{DiskCondition, StoredState};
use quorate_protocol::host::{Chain, Host, LinkFrame, LinkId, Role};
use quorate_transport::membership::MemberFiles;
use quorate_transport::{
    ChainReader, ChainServer, DownloadLimiter, Listener, PartyEndpoint, fetch_chain,
};
use quorate_types::ids::{Digest, PartyId, PartySet, encode_value};
use quorate_types::roster::Roster;

use crate::NodeError;
use crate::clock::Clock;
use crate::epoch::EpochIo;
use crate::event::{Event, EventSender};
use crate::handover_link::LinkEndpoint;
use crate::listener::bind_listener;
use crate::member_files::{admit_own_client, erase_replaced_key, reload_identities};
use crate::storage::{Storage, StorageConfig};

/// The epochs that a chain has, and how many of them have retired.
type ChainState = (Digest, usize);

/// Everything that the process has opened.
pub(crate) struct Layout {
    pub epochs: BTreeMap<Digest, EpochIo>,
    files: MemberFiles,
    storage: StorageConfig,
    listen_address: SocketAddr,
    sender: EventSender,
    links: BTreeMap<LinkId, LinkEndpoint>,
    /// Present from the first role on.
    listener: Option<Listener>,
    /// With the chain that it serves.
    chain_server: Option<(ChainServer, Chain)>,
    download_limiter: Arc<DownloadLimiter>,
    stored_state: Option<ChainState>,
    erased_state: Option<ChainState>,
    erasure: Option<JoinHandle<Result<ChainState, NodeError>>>,
}

/// Returns the digest that names the party and its epoch in its files.
pub(crate) fn derive_owner(roster: &Roster, party: PartyId) -> Digest {
    Digest::from_value("quorate v1 storage owner", &(roster.get_epoch(), party))
}

impl Layout {
    pub(crate) fn new(
        files: MemberFiles,
        storage: StorageConfig,
        listen_address: SocketAddr,
        sender: EventSender,
    ) -> Self {
        Self {
            epochs: BTreeMap::new(),
            files,
            storage,
            listen_address,
            sender,
            links: BTreeMap::new(),
            listener: None,
            chain_server: None,
            download_limiter: Arc::default(),
            stored_state: None,
            erased_state: None,
            erasure: None,
        }
    }

    /// Opens, closes and erases what `host` requires. Until it returns true, the caller repeats the call.
    pub(crate) fn apply_host(&mut self, host: &mut Host, clock: &Clock) -> Result<bool, NodeError> {
        let key_outcome = reload_identities(&mut self.files, host);
        for role in Vec::from_iter(host.iter_roles().cloned()) {
            if !self.epochs.contains_key(&role.roster.get_epoch()) {
                let stored = role
                    .roster
                    .build_display_names()
                    .run_in_scope(|| self.open_epoch(&role))?;
                host.handle_opened_store(clock.read_time(), role.roster.get_epoch(), stored);
            }
        }
        let link_outcome = self.update_links(host);
        self.publish_chain(host.get_chain().clone())?;
        let has_ended = link_outcome.and(self.erase_retired_epochs(host.get_chain()))?;
        Ok(key_outcome.map(|()| has_ended)?)
    }

    pub(crate) fn send_frame(&self, link: LinkId, receivers: PartySet, frame: &LinkFrame) {
        if let Some(endpoint) = self.links.get(&link) {
            endpoint.send_frame(receivers, frame);
        }
    }

    /// Asks `party` for what follows `roster`, in the background.
    pub(crate) fn start_fetch(&self, roster: Roster, party: PartyId) {
        let identities = &self.files.identities;
        let identity = identities
            .iter()
            .find(|identity| roster.find_by_keys(&identity.get_public_keys()).is_some());
        let config = self
            .files
            .build_transport(&roster, identity.unwrap_or(&identities[0]));
        let (sender, limiter) = (self.sender.clone(), self.download_limiter.clone());
        tokio::spawn(async move {
            let answer = fetch_chain(config, party, &roster, ChainReader::Party, &limiter).await;
            if let Some(update) = answer
                .ok()
                .and_then(|data| postcard::from_bytes(&data).ok())
            {
                sender.send_event(Event::Chain(update));
            }
        });
    }

    fn get_listener(&mut self, role: &Role) -> Result<Listener, NodeError> {
        if let Some(listener) = &self.listener {
            return Ok(listener.clone());
        }
        let listener = Listener::start_accepting(
            bind_listener(self.listen_address)?,
            role.roster.expect_party_member(role.party),
            self.files
                .build_transport(&role.roster, &role.identity)
                .links_file,
        )?;
        Ok(self.listener.insert(listener).clone())
    }

    fn open_epoch(&mut self, role: &Role) -> Result<StoredState, NodeError> {
        let (roster, epoch) = (&role.roster, role.roster.get_epoch());
        let (config, sender) = (self.storage.select_epoch(roster), self.sender.clone());
        let (storage, stored) =
            Storage::open_directory(&config, derive_owner(roster, role.party), move |event| {
                sender.send_storage_event(epoch, event);
            })?;
        tracing::info!(
            party = %role.party,
            version = env!("CARGO_PKG_VERSION"),
            listen_address = %self.listen_address,
            roster_fingerprint = %roster.get_fingerprint(),
            incarnation = stored.incarnation,
            disk_condition = ?stored.condition,
            record_count = stored.records.len(),
            blob_count = stored.blobs.len(),
            "starting"
        );
        if stored.condition == DiskCondition::Damaged && roster.get_epoch_version() == 0 {
            tracing::warn!(
                "the data is missing or damaged, and is recovered from the peers; the parties of a new cluster need `quorate party bootstrap` before their first start"
            );
        }
        let (config, sender) = (
            self.files.build_transport(roster, &role.identity),
            self.sender.clone(),
        );
        let endpoint =
            PartyEndpoint::start_listening(config, &self.get_listener(role)?, move |event| {
                sender.send_transport_event(epoch, event);
            })?;
        if let Some(error) = endpoint.get_congestion_control_error() {
            tracing::warn!(
                error,
                "the sockets cannot use BBR, so packet loss slows jobs; install the files of deploy/"
            );
        }
        let io = EpochIo {
            roster_version: roster.get_version(),
            epoch,
            endpoint,
            storage,
        };
        self.epochs.insert(epoch, io);
        Ok(stored)
    }

    fn update_links(&mut self, host: &Host) -> Result<(), NodeError> {
        let links = host.list_links().into_iter();
        let links = BTreeMap::from_iter(links.map(|link| (link.id, link)));
        self.links.retain(|key, _| links.contains_key(key));
        let mut outcome = Ok(());
        for (key, link) in links {
            // A proposed party that could not create its store must not count as ready.
            if !self.links.contains_key(&key)
                && !self.epochs.contains_key(&link.role.roster.get_epoch())
                && let Err(error) = self.storage.probe_epoch_directories()
            {
                outcome = Err(error.into());
                continue;
            }
            let listener = self.get_listener(&link.role)?;
            if let Entry::Vacant(entry) = self.links.entry(key) {
                let open_link = || {
                    LinkEndpoint::open_link(&link, (&self.files, &listener), self.sender.clone())
                };
                entry.insert(
                    link.remote_roster
                        .build_display_names()
                        .run_in_scope(open_link)?,
                );
            }
        }
        outcome
    }

    /// Serves `chain`, unless it is served already: replacing the server ends its transfers.
    fn publish_chain(&mut self, chain: Chain) -> Result<(), NodeError> {
        if let Some(listener) = &self.listener
            && (self.chain_server.as_ref()).is_none_or(|(_, served)| *served != chain)
        {
            admit_own_client(&self.files, &chain);
            let key = self.files.identities[0].get_signing_key().clone();
            let (party_chain, client_chain) =
                (chain.clone(), Chain::new(chain.get_effective_roster()));
            let server = ChainServer::start_serving(
                listener,
                key,
                (chain.get_roster(), chain.list_candidates()),
                move |keys, reader, known_version| {
                    let chain = match reader {
                        ChainReader::Party => &party_chain,
                        ChainReader::Client => &client_chain,
                    };
                    encode_value(&chain.restrict_to(keys).build_update(known_version))
                },
            )?;
            self.chain_server = Some((server, chain));
        }
        Ok(())
    }

    /// Stores `chain`, and then erases the stores and the key of its retired epochs. Returns whether that has ended.
    fn erase_retired_epochs(&mut self, chain: &Chain) -> Result<bool, NodeError> {
        let state = (
            chain.get_roster().get_epoch(),
            chain.iter_retired_epochs().count(),
        );
        if chain.get_roster().get_epoch_version() > 0 && self.stored_state != Some(state) {
            self.storage.store_chain(chain)?;
            self.stored_state = Some(state);
        }
        if let Some(Ok(outcome)) = self
            .erasure
            .take_if(|thread| thread.is_finished())
            .map(JoinHandle::join)
        {
            self.erased_state = Some(outcome?);
        }
        let has_ended = state.1 == 0 || self.erased_state == Some(state);
        if !has_ended && self.erasure.is_none() {
            let closed = chain
                .iter_retired_epochs()
                .filter_map(|roster| self.epochs.remove(&roster.get_epoch()));
            let stores = Vec::from_iter(closed.map(|io| io.storage));
            let (config, files, chain) = (self.storage.clone(), self.files.clone(), chain.clone());
            self.erasure = Some(std::thread::Builder::new().name("erasure".into()).spawn(
                move || {
                    for store in stores {
                        drop(store);
                        tracing::info!("the previous epoch has retired, and its store is erased");
                    }
                    erase_files(&config, &files, &chain).map(|()| state)
                },
            )?);
        }
        Ok(has_ended)
    }
}

fn erase_files(
    config: &StorageConfig,
    files: &MemberFiles,
    chain: &Chain,
) -> Result<(), NodeError> {
    chain
        .iter_retired_epochs()
        .try_for_each(|roster| config.erase_epoch(&roster))?;
    Ok(erase_replaced_key(files, chain)?)
}
