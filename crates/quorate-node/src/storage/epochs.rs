//! The files of the stores of several roster epochs, and the file of their chain.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use quorate_protocol::host::{Chain, ChainUpdate};
use quorate_types::ids::encode_value;
use quorate_types::roster::Roster;

use super::{StorageConfig, StorageError, WithPath, files};

/// In the data directory, it has the directories of all epochs but the first.
const EPOCHS_DIRECTORY_NAME: &str = "epochs";
/// What a store has in its directory. An operator may keep other files in that of the first epoch.
const STORE_ENTRY_NAMES: [&str; 5] = [
    "records.log",
    "records.tmp",
    "content",
    "checkpoints",
    "results",
];
/// The first byte of the chain file.
const CHAIN_FORMAT_VERSION: u8 = 1;

impl StorageConfig {
    /// Returns the configuration of the store for the epoch of `roster`.
    pub fn select_epoch(&self, roster: &Roster) -> Self {
        let name = match roster.get_epoch_version() {
            0 => return self.clone(),
            version => version.to_string(),
        };
        Self {
            data_directory: self.data_directory.join(EPOCHS_DIRECTORY_NAME).join(&name),
            state_file: self.state_file.with_added_extension(name),
            ..self.clone()
        }
    }

    /// Writes and deletes a file in each directory in which a later epoch creates entries.
    pub(crate) fn probe_epoch_directories(&self) -> Result<(), StorageError> {
        let data_path = self
            .data_directory
            .join(EPOCHS_DIRECTORY_NAME)
            .join("probe");
        for path in [data_path, self.state_file.with_added_extension("probe")] {
            std::path::absolute(&path)
                .and_then(|path| files::create_directory(path.parent().unwrap_or(&path)))
                .and_then(|()| files::replace_file(&path, &[&[0]]))
                .and_then(|_| fs::remove_file(&path))
                .with_path(&path)?;
        }
        Ok(())
    }

    /// Durably deletes the closed store for the epoch of `roster`, if it exists.
    pub(crate) fn erase_epoch(&self, roster: &Roster) -> Result<(), StorageError> {
        let store = self.select_epoch(roster);
        let mut paths = match roster.get_epoch_version() {
            0 => STORE_ENTRY_NAMES
                .map(|name| store.data_directory.join(name))
                .to_vec(),
            _ => vec![store.data_directory],
        };
        paths.push(store.state_file);
        paths
            .iter()
            .try_for_each(|path| remove_entry(path).with_path(path))
    }

    /// Extends `roster` by the chain file. That has its own signatures, so an invalid one is ignored.
    pub(crate) fn load_chain(&self, roster: Roster) -> Result<Chain, StorageError> {
        let (mut chain, path) = (Chain::new(roster), self.get_chain_path());
        let data = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(chain),
            outcome => outcome.with_path(&path)?,
        };
        if let Ok((CHAIN_FORMAT_VERSION, update)) = postcard::from_bytes::<(u8, ChainUpdate)>(&data)
        {
            chain.apply_update(update);
        }
        Ok(chain)
    }

    pub(crate) fn store_chain(&self, chain: &Chain) -> Result<(), StorageError> {
        let (path, data) = (
            self.get_chain_path(),
            encode_value(&(CHAIN_FORMAT_VERSION, chain.build_update(0))),
        );
        (files::replace_file(&path, &[&data]).and_then(|_| files::sync_parent(&path)))
            .with_path(&path)
    }

    fn get_chain_path(&self) -> PathBuf {
        self.state_file.with_added_extension("chain")
    }
}

fn remove_entry(path: &Path) -> io::Result<()> {
    // A directory of blobs may be a link to another volume, or its mount point.
    let outcome = match fs::canonicalize(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        Ok(target) if target.is_dir() => fs::remove_dir_all(target),
        target => fs::remove_file(target?),
    };
    match outcome {
        Err(error) if error.kind() != ErrorKind::ResourceBusy => Err(error),
        _ => files::sync_parent(path),
    }
}
