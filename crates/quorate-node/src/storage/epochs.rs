//! The files of one party in all roster epochs: their directories, their lock, and the files of their chain.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use quorate_component::storage::StoredState;
use quorate_protocol::host::{Chain, ChainAnswer, ChainUpdate, has_stored_seal};
use quorate_types::identity::Identity;
use quorate_types::ids::encode_value;
use quorate_types::roster::Roster;

use super::health::MIN_HEADROOM_BYTES;
use super::owner::derive_member_owner;
use super::record_store::{LOG_FILE_NAME, RecordStore};
use super::{
    StorageConfig, StorageError, StoreOwner, WithPath, files, frame, lock_directory, read_records,
    state_slots,
};

/// In the data directory, it has the directories of all epochs but the first.
const EPOCHS_DIRECTORY_NAME: &str = "epochs";
/// The copy of the chain file in the directory of a store, and so in its backups.
pub(super) const CHAIN_FILE_NAME: &str = "roster.chain";
/// The first byte of a chain file. Release 0.4.0 ignores this version, and so keeps a store that was restored for it.
const CHAIN_FORMAT_VERSION: u8 = 2;
/// Release 0.4.0 writes it, without the confirmations at the end.
const FIRST_CHAIN_FORMAT_VERSION: u8 = 1;

/// The stores of one party. No other process opens or erases them while this or one of them is open.
#[derive(Clone)]
pub(crate) struct PartyStores {
    pub(super) config: StorageConfig,
    _state_file_lock: Arc<File>,
}

impl StorageConfig {
    /// Returns the configuration of the store for the epoch of `roster`.
    pub fn select_epoch(&self, roster: &Roster) -> Self {
        self.select_version(roster.get_epoch_version())
    }

    pub(super) fn select_version(&self, epoch_version: u32) -> Self {
        let mut config = self.clone();
        if epoch_version > 0 {
            (config.data_directory).extend([EPOCHS_DIRECTORY_NAME, &epoch_version.to_string()]);
            config.spool_directory =
                Some(self.get_spool_directory().join(epoch_version.to_string()));
        }
        config
    }

    pub(super) fn get_spool_directory(&self) -> PathBuf {
        (self.spool_directory.clone())
            .unwrap_or_else(|| self.data_directory.with_added_extension("spool"))
    }

    /// Returns the path of the record log of the epoch that starts at `epoch_version`.
    pub(crate) fn get_log_path(&self, epoch_version: u32) -> PathBuf {
        (self.select_version(epoch_version).data_directory).join(LOG_FILE_NAME)
    }

    /// Returns the first roster versions of the epochs that have a record log, in ascending order.
    pub(crate) fn list_stored_epochs(&self) -> Result<Vec<u32>, StorageError> {
        let (path, mut versions) = (self.data_directory.join(EPOCHS_DIRECTORY_NAME), vec![0]);
        if path.is_dir() {
            for entry in fs::read_dir(&path).with_path(&path)? {
                let name = entry.with_path(&path)?.file_name();
                versions.extend(name.to_str().and_then(|name| name.parse::<u32>().ok()));
            }
        }
        versions.retain(|&version| self.get_log_path(version).exists());
        versions.sort_unstable();
        Ok(versions)
    }

    /// Fails if the data directory has the store of an epoch that starts after the version of `roster`.
    pub(crate) fn verify_known_epochs(&self, roster: &Roster) -> Result<(), StorageError> {
        match self.list_stored_epochs()?.pop() {
            Some(version) if version > roster.get_version() => Err(StorageError::UnknownEpoch {
                path: self.select_version(version).data_directory,
                known_version: roster.get_version(),
            }),
            _ => Ok(()),
        }
    }

    /// Fails if this release would refuse the state file of the member `name`, or one of its record logs.
    pub(crate) fn verify_formats(
        &self,
        roster: &Roster,
        name: Option<&str>,
    ) -> Result<(), StorageError> {
        let Some(name) = name else { return Ok(()) };
        state_slots::read_slots(&self.state_file, derive_member_owner(roster, name))?;
        for version in self.list_stored_epochs()? {
            let owner = (roster.get_ancestor(version))
                .and_then(|first| StoreOwner::find_by_name(&first, name));
            if let Some(owner) = owner {
                let path = self.get_log_path(version);
                let content = fs::read(&path).with_path(&path)?;
                frame::decode_header(&mut content.as_slice(), owner.store.digest, &path)?;
            }
        }
        Ok(())
    }

    /// Keeps all stores of the process readable by the release with `format_version`.
    pub(crate) fn set_written_format(format_version: u32) {
        frame::WRITTEN_VERSION.store(format_version, Ordering::Relaxed);
    }

    pub(crate) fn get_written_format() -> u32 {
        frame::get_written_version()
    }

    /// Returns the format of the state file, unless that is missing or corrupted.
    pub(crate) fn read_stored_format(&self) -> Result<Option<u32>, StorageError> {
        state_slots::read_format_version(&self.state_file)
    }

    /// Returns the chain format of the release that has last written the state file, or 0 if that has no chain file.
    ///
    /// A chain file of a later format is *abandoned*: the operator has since gone back to the earlier release, whose
    /// cluster has neither made those changes nor retired its epoch.
    fn read_chain_version(&self) -> Result<u8, StorageError> {
        Ok(match state_slots::read_format_version(&self.state_file)? {
            Some(..=2) => 0,
            Some(3) => FIRST_CHAIN_FORMAT_VERSION,
            Some(4..) | None => CHAIN_FORMAT_VERSION,
        })
    }

    /// Returns the path, the format version and the content of each chain file that decodes.
    fn read_chain_files(&self) -> Result<Vec<(PathBuf, u8, Vec<u8>)>, StorageError> {
        let mut chain_files = Vec::new();
        for path in self.list_chain_paths(self.list_stored_epochs()?) {
            let data = match fs::read(&path) {
                Err(error) if error.kind() == ErrorKind::NotFound => continue,
                outcome => outcome.with_path(&path)?,
            };
            if let Ok((version @ FIRST_CHAIN_FORMAT_VERSION..=CHAIN_FORMAT_VERSION, _)) =
                postcard::from_bytes::<(u8, ChainUpdate)>(&data)
            {
                chain_files.push((path, version, data[1..].to_vec()));
            }
        }
        Ok(chain_files)
    }

    /// Deletes the abandoned chain files, which a converted state file would no longer reveal.
    fn remove_abandoned_chains(&self) -> Result<(), StorageError> {
        let max_version = self.read_chain_version()?;
        for (path, version, _) in self.read_chain_files()? {
            if version > max_version {
                tracing::warn!(path = %path.display(), "deleting the chain file of an upgrade that was rolled back");
                (fs::remove_file(&path).and_then(|()| files::sync_parent(&path)))
                    .with_path(&path)?;
            }
        }
        Ok(())
    }

    /// Extends `roster` by the chain files that are not abandoned. They have their own signatures, so an invalid one is ignored.
    /// `identities` determine what a file of release 0.4.0 confirms.
    pub(crate) fn load_chain(
        &self,
        roster: Roster,
        identities: &[Arc<Identity>],
    ) -> Result<Chain, StorageError> {
        let (mut chain, max_version) = (Chain::new(roster), self.read_chain_version()?);
        for (_, version, data) in self.read_chain_files()? {
            let convert_update =
                |update| ChainAnswer::from_stored_update(update, chain.get_roster(), identities);
            if version <= max_version
                && let Ok(answer) = postcard::from_bytes(&data)
                    .or_else(|_| postcard::from_bytes(&data).map(convert_update))
            {
                chain.apply_stored_answer(answer);
            }
        }
        // A store from before the seal may have been restored beside a later chain file.
        chain.retain_confirmations(|retired| {
            let version = retired.get_epoch_version();
            read_records(&self.get_log_path(version)).map_or(true, has_stored_seal)
                || matches!(self.has_blobs(version), Ok(false))
        });
        Ok(chain)
    }

    /// Returns the path of the chain file that survives the loss of the data directory.
    pub(crate) fn get_chain_path(&self) -> PathBuf {
        self.state_file.with_added_extension("chain")
    }

    fn list_chain_paths(&self, epoch_versions: impl IntoIterator<Item = u32>) -> Vec<PathBuf> {
        let copies = (epoch_versions.into_iter())
            .map(|version| self.get_log_path(version).with_file_name(CHAIN_FILE_NAME));
        std::iter::once(self.get_chain_path())
            .chain(copies)
            .collect()
    }
}

impl PartyStores {
    /// Locks the state file, creates it and the data directory if they are missing, and deletes abandoned chain files.
    pub(crate) fn lock_files(config: &StorageConfig) -> Result<Self, StorageError> {
        let (directory, path) = (&config.data_directory, &config.state_file);
        files::create_directory(directory).with_path(directory)?;
        let file = files::open_private_file(path).with_path(path)?;
        files::lock_file(&file, path)?;
        let canonical_directory = directory.canonicalize().with_path(directory)?;
        if (path.canonicalize().with_path(path)?).starts_with(canonical_directory) {
            return Err(StorageError::StateInsideData(path.clone()));
        }
        config.remove_abandoned_chains()?;
        Ok(Self {
            config: config.clone(),
            _state_file_lock: file.into(),
        })
    }

    pub(crate) fn get_config(&self) -> &StorageConfig {
        &self.config
    }

    /// Fails if the state file has content of another cluster than that of `roster`, or of another member than `name`.
    pub(crate) fn verify_member(&self, roster: &Roster, name: &str) -> Result<(), StorageError> {
        let member = derive_member_owner(roster, name);
        state_slots::read_slots(&self.config.state_file, member).map(drop)
    }

    /// Checks that the store of `owner` could be created, by writing and deleting a file in each directory that needs a new entry.
    /// Returns the size of the blobs that it could take without counting as full.
    pub(crate) fn probe_store(&self, owner: StoreOwner) -> Result<u64, StorageError> {
        state_slots::read_slots(&self.config.state_file, owner.member)?;
        let directory = self.config.data_directory.join(EPOCHS_DIRECTORY_NAME);
        let data_path = directory.join("probe");
        let state_path = self.config.state_file.with_added_extension("probe");
        for path in [data_path, state_path] {
            std::path::absolute(&path)
                .and_then(|path| files::create_directory(path.parent().unwrap_or(&path)))
                .and_then(|()| files::replace_file(&path, &[&[0]]))
                .and_then(|_| fs::remove_file(&path))
                .with_path(&path)?;
        }
        let file_system = rustix::fs::statvfs(&directory).map_err(std::io::Error::from);
        let file_system = file_system.with_path(&directory)?;
        let free_bytes = (file_system.f_bavail.saturating_mul(file_system.f_frsize))
            .saturating_sub(self.config.reserve_bytes)
            .min(self.config.quota_bytes.unwrap_or(u64::MAX));
        Ok(free_bytes.saturating_sub(MIN_HEADROOM_BYTES))
    }

    /// Returns whether the state file may have been restored with the store of the retired epoch of `roster`: it is of
    /// an earlier release, or a chain file has the retirement already. The store then proves nothing about later epochs.
    pub(crate) fn may_be_rolled_back(&self, roster: &Roster) -> Result<bool, StorageError> {
        let chain = self.config.load_chain(roster.clone(), &[])?;
        Ok(self.config.read_chain_version()? < CHAIN_FORMAT_VERSION
            || (chain.iter_retired_epochs())
                .any(|retired| retired.get_epoch() == roster.get_epoch()))
    }

    /// Returns the chain that ends in the first epoch with an intact store of one of `identities`, if only the roster
    /// file has retired that epoch. That file can be from an abandoned change.
    pub(crate) fn find_intact_chain(
        &self,
        chain: &Chain,
        identities: &[Arc<Identity>],
    ) -> Result<Option<Chain>, StorageError> {
        let versions = self.config.list_stored_epochs()?;
        let mut rosters = Vec::from_iter(
            (chain.iter_retired_epochs())
                .filter(|roster| versions.contains(&roster.get_epoch_version())),
        );
        while let Some(roster) = rosters.pop() {
            let party = (identities.iter())
                .find_map(|identity| roster.find_party_by_keys(&identity.get_public_keys()));
            if let Some(owner) = party.map(|party| StoreOwner::new(&roster, party))
                && !self.may_be_rolled_back(&roster)?
                && self.has_blobs(owner)?
                && !self.has_restored_blobs(owner)?
            {
                return self
                    .config
                    .load_chain(roster.get_certified_ancestor(), identities)
                    .map(Some);
            }
        }
        Ok(None)
    }

    /// Returns the records of the closed store of `owner`, if it is the latest one in the state file.
    pub(crate) fn load_latest_store(
        &self,
        owner: StoreOwner,
    ) -> Result<Option<StoredState>, StorageError> {
        let version = owner.store.epoch_version;
        let slots = state_slots::read_slots(&self.config.state_file, owner.member)?;
        if slots.iter().any(|slot| slot.store.epoch_version > version)
            || !self.config.get_log_path(version).exists()
        {
            return Ok(None);
        }
        let config = self.config.select_version(version);
        let _directory_lock = lock_directory(&config.data_directory)?;
        let (_, stored) = RecordStore::open_directory(&config, owner, Arc::default())?;
        Ok(Some(stored))
    }

    /// Stores `chain` beside the state file, and in the open stores of the epochs that start at `epoch_versions`.
    pub(crate) fn store_chain(
        &self,
        chain: &Chain,
        epoch_versions: &[u32],
    ) -> Result<(), StorageError> {
        // Until a store has converted the state file, the current version would count as abandoned.
        let version = (self.config.read_chain_version()?).max(FIRST_CHAIN_FORMAT_VERSION);
        let data = [vec![version], encode_chain(chain)].concat();
        // Each file is attempted, since they may be on different volumes.
        (self.config.list_chain_paths(epoch_versions.iter().copied()))
            .iter()
            .map(|path| files::write_durably(path, &data).with_path(path))
            .fold(Ok(()), Result::and)
    }
}

/// Returns the content of a chain file after its version.
pub(crate) fn encode_chain(chain: &Chain) -> Vec<u8> {
    encode_value(&chain.build_answer(0))
}
