//! The disk operations that follow a change of the chain. They run on a thread of their own, because a
//! party whose disk hangs must still serve what it has.

use std::collections::BTreeSet;
use std::io;
use std::sync::mpsc::{self, Receiver};

use quorate_component::storage::{BlobName, StoredState};
use quorate_protocol::host::{Chain, Role};
use quorate_transport::membership::{MemberFiles, claim_identity};
use quorate_types::ids::PartyId;
use quorate_types::roster::Roster;

use crate::NodeError;
use crate::event::{Event, EventSender};
use crate::member_files::{erase_replaced_key, find_member_name};
use crate::storage::{PartyStores, Storage, StorageError, StoreOwner};

/// What the disk lacks of `chain`. No step depends on the success of another, except where that is stated.
pub(crate) struct StoreTask {
    pub stores: PartyStores,
    pub files: MemberFiles,
    pub chain: Chain,
    /// The stores of retired epochs.
    pub closed_stores: Vec<Storage>,
    /// Unless the chain is stored already, the epoch versions of the open stores.
    pub chain_versions: Option<Vec<u32>>,
    pub erasure: Option<Erasure>,
    /// The first versions of the retired epochs whose stores an earlier task has found intact, and kept. A later
    /// store may since have taken their region of the state file.
    pub intact_versions: BTreeSet<u32>,
    /// The first version of the epoch whose retirement the process has seen while it ran the successor.
    pub witnessed_version: Option<u32>,
    /// By the first version of a live epoch, the files on which [`Erasure::AllStores`] relies.
    pub inherited_files: Vec<(u32, Vec<BlobName>)>,
    pub opened_roles: Vec<Role>,
}

/// Which retired stores are erased.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Erasure {
    AllStores,
    /// A restored backup may be the only copy, until the party has recovered all shares of the live epoch from its peers.
    ExceptRestoredStores,
    /// The later epoch may have lost its stores, so an intact store may have the only shares too. It counts as replaced
    /// only if the process has witnessed its retirement, or if an earlier one has begun its erasure.
    OnlyIfReplaced,
}

/// The steps of a [`StoreTask`] that have succeeded, and the errors of the others.
#[derive(Default)]
pub(crate) struct StoreOutcome {
    pub is_chain_stored: bool,
    pub is_erased: bool,
    pub has_kept_restored_store: bool,
    /// The additions to [`StoreTask::intact_versions`].
    pub intact_versions: Vec<u32>,
    /// Those of [`StoreTask::inherited_files`] that have made the erasure fail.
    pub invalid_files: Vec<(u32, BlobName)>,
    pub opened_stores: Vec<(Role, Storage, StoredState)>,
    /// The records of a retired store that the process has not opened, with the first version of its epoch.
    pub retired_store: Option<(u32, StoredState)>,
    pub opening_error: Option<StorageError>,
    pub other_error: Option<NodeError>,
}

impl StoreTask {
    pub(crate) fn is_empty(&self) -> bool {
        self.closed_stores.is_empty()
            && self.chain_versions.is_none()
            && self.erasure.is_none()
            && self.opened_roles.is_empty()
    }

    /// Runs the task in the background. [`Event::StoreTaskEnded`] follows the outcome.
    pub(crate) fn start_thread(self, sender: EventSender) -> io::Result<Receiver<StoreOutcome>> {
        let (outcome_sender, receiver) = mpsc::channel();
        let builder = std::thread::Builder::new().name("stores".into());
        builder.spawn(move || {
            let _ = outcome_sender.send(self.run_steps(&sender));
            sender.send_event(Event::StoreTaskEnded);
        })?;
        Ok(receiver)
    }

    fn run_steps(mut self, sender: &EventSender) -> StoreOutcome {
        let mut outcome = StoreOutcome {
            retired_store: self.load_retired_store(),
            ..StoreOutcome::default()
        };
        for store in self.closed_stores.drain(..) {
            drop(store);
            tracing::info!("the previous epoch has retired, and its store is closed");
        }
        // The erasure comes first, since it frees the space that a new store may need.
        outcome.other_error = self.update_files(&mut outcome).err();
        for role in &self.opened_roles {
            let names = role.roster.build_display_names();
            match names.run_in_scope(|| self.open_store(role, sender.clone())) {
                Ok((store, stored)) => outcome.opened_stores.push((role.clone(), store, stored)),
                Err(error) => {
                    // The state file of release 0.4.0 is read only before a later epoch is opened.
                    outcome.opening_error = Some(error);
                    break;
                }
            }
        }
        if let Some(path) = &self.files.identity_path
            && (outcome.has_kept_restored_store || !outcome.opened_stores.is_empty())
        {
            claim_identity(path);
        }
        outcome
    }

    /// A party that starts after several changes opens no retired store, although that can prove its new one intact.
    fn load_retired_store(&self) -> Option<(u32, StoredState)> {
        (self.closed_stores.is_empty() && self.erasure.is_some()).then_some(())?;
        let version = self.opened_roles.first()?.roster.get_epoch_version();
        (!self.stores.get_config().get_log_path(version).exists()).then_some(())?;
        let name = find_member_name(&self.files, self.chain.get_roster())?;
        self.chain.iter_retired_epochs().find_map(|roster| {
            let owner = StoreOwner::find_by_name(&roster, &name)?;
            (!self.stores.may_be_rolled_back(&roster).ok()?).then_some(())?;
            let stored = self.stores.load_latest_store(owner).ok()??;
            Some((roster.get_epoch_version(), stored))
        })
    }

    /// Stores the chain, and erases the retired stores and the replaced key.
    fn update_files(&self, outcome: &mut StoreOutcome) -> Result<(), NodeError> {
        let roster = self.chain.get_roster();
        // A process whose key no version has owns no file yet.
        let Some(name) = find_member_name(&self.files, roster) else {
            (outcome.is_chain_stored, outcome.is_erased) = (true, true);
            return Ok(());
        };
        self.stores.verify_member(roster, &name)?;
        let store_chain = || {
            (self.chain_versions.iter())
                .try_for_each(|versions| self.stores.store_chain(&self.chain, versions))
        };
        // On a full volume, the stores go before the chain. A start without both is one with a damaged disk.
        let chain_outcome = store_chain();
        let erasure_outcome = (self.erasure).map(|erasure| {
            self.verify_inherited_files(&mut outcome.invalid_files)?;
            self.erase_stores(&name, erasure, &mut outcome.intact_versions)
        });
        chain_outcome.or_else(|_| store_chain())?;
        outcome.is_chain_stored = true;
        match erasure_outcome.transpose()? {
            Some(true) => {
                erase_replaced_key(&self.files, &self.chain)?;
                outcome.is_erased = true;
            }
            Some(false) => outcome.has_kept_restored_store = true,
            None => {}
        }
        Ok(())
    }

    /// Fails unless all `inherited_files` are whole, which repeats the erasure later. A running party notices a deleted
    /// or corrupted file only when it reads that, so it has to read `invalid_files`.
    fn verify_inherited_files(
        &self,
        invalid_files: &mut Vec<(u32, BlobName)>,
    ) -> Result<(), StorageError> {
        let mut outcome = Ok(());
        for (version, names) in &self.inherited_files {
            let files = self.stores.iter_invalid_files(*version, names);
            for (name, error) in files {
                invalid_files.push((*version, name));
                outcome = Err(error);
            }
        }
        outcome
    }

    /// Returns whether no retired store of the member `name` is left.
    fn erase_stores(
        &self,
        name: &str,
        erasure: Erasure,
        intact_versions: &mut Vec<u32>,
    ) -> Result<bool, StorageError> {
        let erase_store = |(roster, party): (Roster, PartyId)| {
            let (version, owner) = (roster.get_epoch_version(), StoreOwner::new(&roster, party));
            let is_restored = erasure != Erasure::AllStores
                && !self.intact_versions.contains(&version)
                && self.stores.has_restored_blobs(owner)?;
            if !self.chain.permits_erasure(&roster, party) && self.stores.has_blobs(owner)? {
                let is_intact = !is_restored && erasure != Erasure::AllStores;
                intact_versions.extend(is_intact.then_some(version));
                tracing::warn!(
                    "the store of a retired epoch is kept until another party of that epoch confirms the retirement; if none is left and the change is in effect, stop this party and delete data_directory"
                );
                return Ok(false);
            }
            // A later store that has been recovering since an earlier attempt may have only some of the results.
            if is_restored
                || (erasure == Erasure::OnlyIfReplaced
                    && (self.intact_versions.contains(&version)
                        || self.stores.has_unreplaced_blobs(owner)?
                        || (self.witnessed_version != Some(version)
                            && self.stores.has_unmarked_blobs(owner)?)))
            {
                intact_versions.extend((!is_restored).then_some(version));
                tracing::warn!(
                    "the store of a retired epoch is kept until this party has recovered all inputs and results in an epoch that took it over; a removed party keeps a restored one until data_directory is deleted"
                );
                return Ok(false);
            }
            self.stores.erase_store(owner).map(|()| true)
        };
        let owners = (self.chain.iter_retired_epochs()).filter_map(|roster| {
            let party = roster.get_party(roster.find_by_name(name)?)?;
            Some((roster, party))
        });
        let outcomes = Vec::from_iter(owners.map(erase_store));
        (outcomes.into_iter()).try_fold(true, |is_erased, outcome| Ok(outcome? && is_erased))
    }

    fn open_store(
        &self,
        role: &Role,
        sender: EventSender,
    ) -> Result<(Storage, StoredState), StorageError> {
        // An empty store would revive an epoch that this party has erased.
        let config = self.stores.get_config();
        if !config
            .get_log_path(role.roster.get_epoch_version())
            .exists()
        {
            config.verify_known_epochs(self.chain.get_roster())?;
        }
        let (owner, epoch) = (
            StoreOwner::new(&role.roster, role.party),
            role.roster.get_epoch(),
        );
        Storage::open_store(&self.stores, owner, move |event| {
            sender.send_storage_event(epoch, event);
        })
    }
}
