//! Keeps the stores, endpoints and files of the process equal to what its [`Host`] needs.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::mpsc::Receiver;

use quorate_api::request::{BackupStatus, ResponseBody};
use quorate_component::storage::{DiskCondition, StoredState};
use quorate_protocol::host::{Chain, Host, LinkFrame, LinkId, Role, is_from_after_retirement};
use quorate_transport::membership::MemberFiles;
use quorate_transport::{
    ChainReader, ChainReceiver, ChainServer, DownloadLimiter, Listener, PartyEndpoint, Traffic,
    fetch_chain,
};
use quorate_types::ids::{Digest, PartyId, PartySet, encode_value};
use quorate_types::roster::Roster;

use crate::NodeError;
use crate::clock::Clock;
use crate::epoch::EpochIo;
use crate::event::{Event, EventSender};
use crate::first_start::FirstStart;
use crate::handover_link::LinkEndpoint;
use crate::listener::bind_listener;
use crate::member_files::{admit_own_client, find_member_name, reload_identities};
use crate::space_probe::SpaceProbe;
use crate::storage::{
    PartyStores, Storage, StorageError, StorageStatistics, StoreOwner, encode_chain,
};
use crate::store_task::{Erasure, StoreOutcome, StoreTask};

/// What a [`StoreTask`] establishes if it succeeds.
#[derive(Clone, Default)]
struct DiskState {
    /// The content of the chain files, and the epoch versions of the stores that have one.
    chain_files: (Vec<u8>, Vec<u32>),
    /// The number of retired epochs whose stores and keys are erased.
    erased_count: usize,
    /// The erasure that the task attempts.
    erasure: Option<Erasure>,
    /// The number of confirmed retirements at the last attempt.
    confirmation_count: usize,
}

/// Everything that the process has opened.
pub(crate) struct Layout {
    pub epochs: BTreeMap<Digest, EpochIo>,
    /// The statistics of the stores of retired epochs.
    pub closed_stores: Vec<Arc<StorageStatistics>>,
    /// The traffic of the endpoints of retired epochs.
    closed_traffic: Traffic,
    pub first_starts: BTreeMap<Digest, FirstStart>,
    files: MemberFiles,
    stores: PartyStores,
    listen_address: SocketAddr,
    sender: EventSender,
    links: BTreeMap<LinkId, LinkEndpoint>,
    /// Present from the first role on.
    listener: Option<Listener>,
    /// With the chain that it serves.
    chain_server: Option<(ChainServer, Chain)>,
    chain_receiver: Option<ChainReceiver>,
    download_limiter: Arc<DownloadLimiter>,
    disk_state: DiskState,
    task: Option<(Receiver<StoreOutcome>, DiskState)>,
    /// The last erasure, if it has kept a store.
    incomplete_erasure: Option<Erasure>,
    /// See [`StoreTask::intact_versions`].
    intact_versions: BTreeSet<u32>,
    /// Whether the last task could not open a store because the volume is full.
    lacks_opening_space: bool,
    space_probe: SpaceProbe,
}

impl Layout {
    pub(crate) fn new(
        files: MemberFiles,
        stores: PartyStores,
        listen_address: SocketAddr,
        sender: EventSender,
    ) -> Self {
        Self {
            epochs: BTreeMap::new(),
            closed_stores: Vec::new(),
            closed_traffic: Traffic::default(),
            first_starts: BTreeMap::new(),
            files,
            stores,
            listen_address,
            sender,
            links: BTreeMap::new(),
            listener: None,
            chain_server: None,
            chain_receiver: None,
            download_limiter: Arc::default(),
            disk_state: DiskState::default(),
            task: None,
            incomplete_erasure: None,
            intact_versions: BTreeSet::new(),
            lacks_opening_space: false,
            space_probe: SpaceProbe::default(),
        }
    }

    /// Waits for the stores of a starting process. An error that need not keep it from serving, or from learning
    /// the chain, is left to [`Self::apply_host`].
    pub(crate) fn open_first_stores(
        &mut self,
        host: &mut Host,
        clock: &Clock,
    ) -> Result<(), NodeError> {
        let roster = host.get_chain().get_roster();
        if let Some(name) = find_member_name(&self.files, roster) {
            self.stores.verify_member(roster, &name)?;
        }
        self.start_task(host, clock)?;
        if let Some(Ok(mut outcome)) = self.task.as_ref().map(|(receiver, _)| receiver.recv()) {
            let has_store = !outcome.opened_stores.is_empty();
            match outcome.opening_error.take() {
                None | Some(StorageError::UnknownEpoch { .. }) => {}
                Some(error) if has_store && error.is_disk_full() => {}
                Some(error) => return Err(error.into()),
            }
            outcome.other_error = None;
            self.finish_task(outcome, host, clock)?;
        }
        self.update_links(host)
    }

    /// Opens, closes and erases what `host` requires. Until it returns true, the caller repeats the call.
    pub(crate) fn apply_host(&mut self, host: &mut Host, clock: &Clock) -> Result<bool, NodeError> {
        let key_outcome = reload_identities(&mut self.files, host);
        // After an error, the next task waits for the next call.
        let task_outcome = match self.task.as_ref().map(|(receiver, _)| receiver.try_recv()) {
            Some(Ok(outcome)) => self.finish_task(outcome, host, clock),
            _ => Ok(()),
        };
        let task_outcome = task_outcome.and_then(|()| self.start_task(host, clock));
        let link_outcome = self.update_links(host);
        self.publish_chain(host.get_chain().clone())?;
        task_outcome.and(link_outcome)?;
        key_outcome?;
        Ok(self.task.is_none() && !self.is_erasure_pending(host.get_chain()))
    }

    /// Returns whether the store of a retired epoch of `chain`, or a replaced key, may still exist.
    pub(crate) fn is_erasure_pending(&self, chain: &Chain) -> bool {
        self.disk_state.erased_count < chain.iter_retired_epochs().count()
    }

    /// Returns the answer to `GetBackupStatus` in `epoch`.
    pub(crate) fn get_backup_status(&self, host: &Host, epoch: Digest) -> ResponseBody {
        let chain = host.get_chain();
        let status = if self.has_unreplaced_store() {
            BackupStatus::BeforeRetirement
        } else if (self.epochs.get(&epoch)).is_some_and(|io| io.is_from_after_retirement)
            || (host.iter_parties()).any(|party| {
                party.get_roster().get_epoch() == epoch && party.has_intact_retirement()
            })
        {
            BackupStatus::AfterRetirement
        } else if self.incomplete_erasure.is_some() {
            BackupStatus::BeforeRetirement
        } else if self.is_erasure_pending(chain)
            || (chain.iter_live_epochs().last()).is_none_or(|oldest| oldest.get_epoch() != epoch)
        {
            return ResponseBody::Busy;
        } else {
            BackupStatus::Absent
        };
        ResponseBody::BackupStatus(status)
    }

    /// Writes the outcome of the check of the [`FirstStart`] of `epoch`, unless that has retired meanwhile.
    pub(crate) fn record_bootstrap(&mut self, epoch: Digest, is_confirmed: bool) {
        if let Some(start) = self.first_starts.get_mut(&epoch)
            && let Some(io) = self.epochs.get(&start.epoch)
        {
            start.write_outcome(&io.storage, is_confirmed);
        }
    }

    /// Tells `host` what the stores of its pending roles would accept.
    pub(crate) fn measure_space(&mut self, host: &mut Host) {
        let roles = Vec::from_iter(host.iter_pending_roles().cloned());
        let Some(role) = roles.first() else {
            self.space_probe.discard_outcome();
            return;
        };
        let owner = StoreOwner::new(&role.roster, role.party);
        let Some(free_bytes) = self.space_probe.poll_free_bytes(&self.stores, owner) else {
            return;
        };
        for epoch in roles.iter().map(|role| role.roster.get_epoch()) {
            let is_writable = (self.epochs.get(&epoch))
                .is_none_or(|io| io.storage.get_statistics().health.get_error().is_none());
            host.set_free_bytes(epoch, if is_writable { free_bytes } else { 0 });
        }
    }

    /// Returns the files and the port of the process, once it has a role.
    pub(crate) fn find_port(&self) -> Option<(&MemberFiles, &Listener)> {
        Some((&self.files, self.listener.as_ref()?))
    }

    pub(crate) fn send_frame(&self, link: LinkId, receivers: PartySet, frame: &LinkFrame) {
        if let Some(endpoint) = self.links.get(&link) {
            endpoint.send_frame(receivers, frame);
        }
    }

    /// Returns the traffic of all epochs since the start of the process.
    pub(crate) fn sum_traffic(&self) -> Traffic {
        let open_traffic = self.epochs.values().map(|io| io.endpoint.get_traffic());
        self.closed_traffic + open_traffic.sum()
    }

    /// Asks `party` of `party_roster` for what follows `roster`, in the background.
    pub(crate) fn start_fetch(&self, roster: Roster, (party_roster, party): (&Roster, PartyId)) {
        let (identities, member) = (
            &self.files.identities,
            party_roster.expect_party_member(party),
        );
        let latest = std::cmp::max_by_key(&roster, party_roster, |roster| roster.get_version());
        // The key that was valid last gets the longest part of the chain.
        let identity =
            std::iter::successors(Some(latest.clone()), Roster::get_parent).find_map(|version| {
                (identities.iter())
                    .find(|identity| version.find_by_keys(&identity.get_public_keys()).is_some())
            });
        let config = self
            .files
            .build_transport(party_roster, identity.unwrap_or(&identities[0]));
        let (sender, limiter) = (self.sender.clone(), self.download_limiter.clone());
        tokio::spawn(async move {
            let answer = fetch_chain(config, party, &roster, ChainReader::Party, &limiter).await;
            if let Some(answer) = answer
                .ok()
                .and_then(|data| postcard::from_bytes(&data).ok())
            {
                sender.send_event(Event::Chain(member, answer));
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

    fn start_epoch(
        &mut self,
        role: &Role,
        (storage, stored): (Storage, &StoredState),
    ) -> Result<(), NodeError> {
        let (roster, epoch) = (&role.roster, role.roster.get_epoch());
        tracing::info!(
            party = %role.party,
            version = %quorate_release::get_own_release(),
            listen_address = %self.listen_address,
            roster_fingerprint = %roster.get_fingerprint(),
            incarnation = stored.incarnation,
            disk_condition = ?stored.condition,
            record_count = stored.records.len(),
            blob_count = stored.blobs.len(),
            "starting"
        );
        if stored.condition == DiskCondition::Damaged
            && roster.get_epoch_version() == 0
            && !FirstStart::is_needed(stored)
        {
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
            is_from_after_retirement: is_from_after_retirement(stored),
        };
        self.epochs.insert(epoch, io);
        Ok(())
    }

    fn update_links(&mut self, host: &Host) -> Result<(), NodeError> {
        let links = host.list_links().into_iter();
        let links = BTreeMap::from_iter(links.map(|link| (link.id, link)));
        self.links.retain(|key, _| links.contains_key(key));
        for (key, link) in links {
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
        Ok(())
    }

    /// Serves `chain`, unless it is served already: replacing the server ends its transfers.
    fn publish_chain(&mut self, chain: Chain) -> Result<(), NodeError> {
        if let Some(listener) = &self.listener
            && (self.chain_server.as_ref()).is_none_or(|(_, served)| *served != chain)
        {
            admit_own_client(&self.files, &chain);
            let key = self.files.identities[0].get_signing_key().clone();
            let sender = self.sender.clone();
            let handle_chain = move |roster| sender.send_event(Event::UploadedRoster(roster));
            self.chain_receiver = Some(ChainReceiver::start_receiving(
                listener,
                key.clone(),
                chain.get_roster(),
                handle_chain,
            )?);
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
                    encode_value(&chain.restrict_to(keys).build_answer(known_version))
                },
            )?;
            self.chain_server = Some((server, chain));
        }
        Ok(())
    }

    /// Returns whether a live store cannot be opened or written for lack of space on its volume.
    fn is_disk_full(&self) -> bool {
        let is_full = |io: &EpochIo| io.storage.get_statistics().health.is_volume_full();
        self.lacks_opening_space || self.epochs.values().any(is_full)
    }

    /// Returns whether an intact retired store is kept, as after a missed change. The later store can then have the
    /// retirement, and none of the shares.
    fn has_unreplaced_store(&self) -> bool {
        self.incomplete_erasure == Some(Erasure::OnlyIfReplaced) && !self.intact_versions.is_empty()
    }

    /// Starts the disk operations that `host` requires, unless earlier ones are in progress.
    fn start_task(&mut self, host: &mut Host, clock: &Clock) -> Result<(), NodeError> {
        if self.task.is_some() {
            return Ok(());
        }
        let has_all_shares = self.is_erasure_pending(host.get_chain())
            && host.check_recovered_shares(clock.read_time());
        let chain = host.get_chain();
        let closed = (chain.iter_retired_epochs())
            .filter_map(|roster| self.epochs.remove(&roster.get_epoch()));
        let closed_stores = Vec::from_iter(closed.map(|io| {
            self.closed_traffic = self.closed_traffic + io.endpoint.get_traffic();
            io.storage
        }));
        (self.first_starts).retain(|epoch, _| self.epochs.contains_key(epoch));
        (self.closed_stores).extend(closed_stores.iter().map(Storage::get_statistics));
        let (open_roles, opened_roles): (Vec<_>, Vec<_>) = (host.iter_roles().cloned())
            .partition(|role| self.epochs.contains_key(&role.roster.get_epoch()));
        let versions = Vec::from_iter(
            open_roles
                .iter()
                .map(|role| role.roster.get_epoch_version()),
        );
        let has_role = (host.iter_roles())
            .any(|role| role.roster.get_epoch() == chain.get_roster().get_epoch());
        let has_recovered = host.has_recovered_retirement();
        let witnessed_version = (chain.iter_retired_epochs().next())
            .filter(|_| host.has_witnessed_retirement())
            .map(|roster| roster.get_epoch_version());
        // A removed party has no epoch to recover, and a full volume can prevent the recovery.
        let erases_intact_stores = !has_role
            || (witnessed_version.is_some() && !self.has_unreplaced_store())
            || ((has_recovered || !self.closed_stores.is_empty()) && self.is_disk_full());
        let confirmation_count = chain.count_confirmations();
        let has_new_input =
            !closed_stores.is_empty() || confirmation_count != self.disk_state.confirmation_count;
        let erasure = match erases_intact_stores {
            _ if has_all_shares => Some(Erasure::AllStores),
            true => Some(Erasure::ExceptRestoredStores),
            false if self.incomplete_erasure.is_some() && !has_new_input => None,
            false => Some(Erasure::OnlyIfReplaced),
        };
        let erasure =
            erasure.filter(|&kind| self.incomplete_erasure != Some(kind) || has_new_input);
        let state = DiskState {
            chain_files: (encode_chain(chain), versions.clone()),
            erased_count: chain.iter_retired_epochs().count(),
            erasure,
            confirmation_count,
        };
        let inherited_files = (host.iter_parties())
            .filter(|_| erasure == Some(Erasure::AllStores) && witnessed_version.is_none())
            .map(|party| {
                (
                    party.get_roster().get_epoch_version(),
                    party.list_inherited_files(),
                )
            });
        let task = StoreTask {
            stores: self.stores.clone(),
            files: self.files.clone(),
            chain: chain.clone(),
            closed_stores,
            chain_versions: (chain.get_roster().get_version() > 0
                && state.chain_files != self.disk_state.chain_files)
                .then_some(versions),
            erasure: erasure.filter(|_| self.is_erasure_pending(chain)),
            intact_versions: self.intact_versions.clone(),
            witnessed_version,
            inherited_files: inherited_files.collect(),
            opened_roles,
        };
        if !task.is_empty() {
            self.task = Some((task.start_thread(self.sender.clone())?, state));
        }
        Ok(())
    }

    fn finish_task(
        &mut self,
        outcome: StoreOutcome,
        host: &mut Host,
        clock: &Clock,
    ) -> Result<(), NodeError> {
        let state = self.task.take().map(|(_, state)| state).unwrap_or_default();
        if outcome.is_chain_stored {
            self.disk_state.chain_files = state.chain_files;
        }
        if outcome.is_erased {
            self.disk_state.erased_count = state.erased_count;
        }
        if outcome.is_erased || outcome.has_kept_restored_store {
            self.incomplete_erasure = state.erasure.filter(|_| !outcome.is_erased);
            self.disk_state.confirmation_count = state.confirmation_count;
        }
        self.intact_versions.extend(outcome.intact_versions);
        for (version, name) in outcome.invalid_files {
            let mut parties = host.iter_parties_mut();
            if let Some(party) =
                parties.find(|party| party.get_roster().get_epoch_version() == version)
            {
                party.scrub_file(clock.read_time(), name);
            }
        }
        self.lacks_opening_space =
            (outcome.opening_error.as_ref()).is_some_and(StorageError::is_disk_full);
        if let Some((epoch_version, stored)) = outcome.retired_store {
            host.inspect_store(epoch_version, &stored);
        }
        for (role, storage, stored) in outcome.opened_stores {
            let names = role.roster.build_display_names();
            names.run_in_scope(|| self.start_epoch(&role, (storage, &stored)))?;
            if FirstStart::is_needed(&stored) {
                let transport = self.files.build_transport(&role.roster, &role.identity);
                let start = FirstStart::start_check((role, transport), stored, self.sender.clone());
                self.first_starts.insert(start.epoch, start);
                continue;
            }
            host.handle_opened_store(clock.read_time(), role.roster.get_epoch(), stored);
        }
        (outcome.opening_error.map(NodeError::from))
            .or(outcome.other_error)
            .map_or(Ok(()), Err)
    }
}
