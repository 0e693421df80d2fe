//! The key files of a rotation. Every step is atomic and durable, and takes the lock of the key's directory.
//!
//! A store is usable only with the party's key of its epoch, and a client does not know which stores exist. So a party
//! *claims* the key file. A client then retains each party key that it replaces, and the party erases that with the stores.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use quorate_types::identity::{Identity, PublicKeys};
use quorate_types::roster::Roster;

use super::ConfigError;
use super::key_files::{
    encode_identity, parse_identity, read_identity_file, read_private_file, sync_parent,
    write_private_file_like,
};

/// The extension of the empty file that exists while a party has stores under the keys of a key file.
const CLAIM_EXTENSION: &str = "claimed";
/// The extension of a retained key, before the first roster version of the last epoch in which it has a party.
const RETAINED_EXTENSION: &str = "retired";

/// Returns where the key that replaces the one at `identity_path` is kept during a rotation: beside the
/// target of a symbolic link, unless the link itself has such a file beside it.
pub fn get_next_identity_path(identity_path: &Path) -> PathBuf {
    let next_path = identity_path.with_added_extension("next");
    match fs::canonicalize(identity_path) {
        Ok(target) if identity_path.is_symlink() && !next_path.exists() => {
            target.with_added_extension("next")
        }
        _ => next_path,
    }
}

/// Reads the key that replaces the one at `path`, if a rotation is in progress.
pub fn read_next_identity(path: &Path) -> Result<Option<Identity>, ConfigError> {
    let next_path = get_next_identity_path(path);
    match read_private_file(&next_path) {
        Err(_) if !next_path.exists() => Ok(None),
        // An interrupted write of release 0.4.0 leaves such a file. Its key was never proposed.
        Ok(text) if text.bytes().all(|byte| byte == 0) => Ok(None),
        text => {
            (parse_identity(&text?).map(Some)).map_err(|cause| ConfigError::new(&next_path, cause))
        }
    }
}

/// Reads the key file at `path`, and then that of a rotation. The first stays usable if the second is unreadable.
pub fn read_identity_files(path: &Path) -> Result<Vec<Arc<Identity>>, ConfigError> {
    // In this order, a concurrent `promote_next_identity` cannot hide the new key.
    let next = read_next_identity(path).unwrap_or_else(|error| {
        tracing::warn!(%error, "cannot read the next key");
        None
    });
    let identities = [read_identity_file(path)?].into_iter().chain(next);
    Ok(identities.map(Arc::new).collect())
}

/// Fails unless this process can replace the key file at `path`. It does so, with the same content.
pub fn check_identity_replaceable(path: &Path) -> Result<(), ConfigError> {
    let (target, _lock) = lock_key_directory(path)?;
    write_private_file_like(&target, &read_private_file(&target)?, &target).map_err(|error| {
        let cause = format!(
            "a rotation cannot replace this file: {error}. Run it as the file's owner, with the file's directory \
             writable and not the file alone mounted, or use `identity_command`"
        );
        ConfigError::new(path, cause)
    })
}

/// Returns the key that replaces the one at `path`. Without one, it stores `candidate` with the owner and mode of `path`.
pub fn prepare_next_identity(path: &Path, candidate: Identity) -> Result<Identity, ConfigError> {
    let (target, _lock) = lock_key_directory(path)?;
    if let Some(next) = read_next_identity(path)? {
        return Ok(next);
    }
    let next_path = get_next_identity_path(path);
    write_private_file_like(&next_path, &encode_identity(&candidate), &target)
        .map_err(|error| ConfigError::new(&next_path, error))?;
    Ok(candidate)
}

/// Deletes the key that would replace the one at `path`, if it has `keys`.
pub fn discard_next_identity(path: &Path, keys: &PublicKeys) -> Result<(), ConfigError> {
    let _lock = lock_key_directory(path)?;
    if read_next_identity(path)?.is_some_and(|next| next.get_public_keys() == *keys) {
        let next_path = get_next_identity_path(path);
        (fs::remove_file(&next_path).and_then(|()| sync_parent(&next_path)))
            .map_err(|error| ConfigError::new(&next_path, error))?;
    }
    Ok(())
}

/// Replaces the key at `path` by the next one, if that is in effect and no party needs the old one. `live_epochs` has
/// the last version of each epoch that may not have retired, the later one first. If a party has claimed the file, a
/// copy of its old key stays until [`erase_retained_identities`].
pub fn promote_next_identity(path: &Path, live_epochs: &[Roster]) -> Result<(), ConfigError> {
    replace_identity(path, live_epochs, true)
}

/// Records that a party has stores under the keys at `path`, unless this process cannot write to their directory.
pub fn claim_identity(path: &Path) {
    let create_claim = || {
        let claim_path = fs::canonicalize(path)?.with_added_extension(CLAIM_EXTENSION);
        File::create_new(&claim_path).and_then(|_| sync_parent(&claim_path))
    };
    let _ = create_claim();
}

/// Like [`promote_next_identity`], for a party that has erased its stores of all epochs before `live_epochs`. It leaves no copy.
pub fn promote_party_identity(path: &Path, live_epochs: &[Roster]) -> Result<(), ConfigError> {
    replace_identity(path, live_epochs, false)
}

/// Erases the retained keys of the epochs before `live_epochs`, and ends the claim of a party that `is_removed`.
pub fn erase_retained_identities(
    path: &Path,
    live_epochs: &[Roster],
    is_removed: bool,
) -> Result<(), ConfigError> {
    // The directory of a key that no party could claim may be unreadable.
    let is_claimed = |target: PathBuf| target.with_added_extension(CLAIM_EXTENSION).exists();
    if !fs::canonicalize(path).is_ok_and(is_claimed) {
        return Ok(());
    }
    let (target, _lock) = lock_key_directory(path)?;
    let oldest_version = live_epochs.last().map_or(0, Roster::get_epoch_version);
    let retained_paths = (0..oldest_version).map(|version| get_retained_path(&target, version));
    let claim_path = is_removed.then(|| target.with_added_extension(CLAIM_EXTENSION));
    for erased_path in (retained_paths.chain(claim_path)).filter(|path| path.exists()) {
        (fs::remove_file(&erased_path).and_then(|()| sync_parent(&erased_path)))
            .map_err(|error| ConfigError::new(&erased_path, error))?;
    }
    Ok(())
}

fn get_retained_path(target: &Path, epoch_version: u32) -> PathBuf {
    target.with_added_extension(format!("{RETAINED_EXTENSION}.{epoch_version}"))
}

fn replace_identity(
    path: &Path,
    live_epochs: &[Roster],
    may_have_retired_stores: bool,
) -> Result<(), ConfigError> {
    if !get_next_identity_path(path).exists() {
        return Ok(());
    }
    let (target, _lock) = lock_key_directory(path)?;
    let Some(next) = read_next_identity(path)? else {
        return Ok(());
    };
    let old = read_identity_file(path)?;
    let (old_keys, next_keys) = (old.get_public_keys(), next.get_public_keys());
    let is_in_effect =
        (live_epochs.first()).is_some_and(|roster| roster.find_by_keys(&next_keys).is_some());
    let is_needed = old_keys != next_keys
        && (live_epochs.iter()).any(|roster| roster.find_party_by_keys(&old_keys).is_some());
    if !is_in_effect || is_needed {
        return Ok(());
    }
    let next_path = get_next_identity_path(path);
    let is_retained = may_have_retired_stores
        && old_keys != next_keys
        && target.with_added_extension(CLAIM_EXTENSION).exists();
    let retired_epoch = (live_epochs[0].iter_epochs())
        .find(|roster| is_retained && roster.find_party_by_keys(&old_keys).is_some());
    let replace_durably = || {
        if let Some(roster) = retired_epoch {
            let retained_path = get_retained_path(&target, roster.get_epoch_version());
            write_private_file_like(&retained_path, &encode_identity(&old), &target)?;
        }
        match fs::rename(&next_path, &target) {
            Err(error) if error.kind() == ErrorKind::CrossesDevices => {
                write_private_file_like(&target, &encode_identity(&next), &target)?;
                fs::remove_file(&next_path)?;
            }
            outcome => outcome.and_then(|()| sync_parent(&target))?,
        }
        sync_parent(&next_path)
    };
    replace_durably().map_err(|error| {
        let cause = format!("cannot replace the key by {}: {error}", next_path.display());
        ConfigError::new(path, cause)
    })
}

/// Returns the file that `path` resolves to, and its locked directory.
fn lock_key_directory(path: &Path) -> Result<(PathBuf, File), ConfigError> {
    let lock_directory = || {
        let target = fs::canonicalize(path)?;
        let directory = File::open(target.parent().unwrap_or(&target))?;
        directory.lock().map(|()| (target, directory))
    };
    lock_directory().map_err(|error| ConfigError::new(path, error))
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::{MetadataExt, PermissionsExt, chown, symlink};

    use quorate_math::SharingParameters;
    use quorate_types::roster::RosterChange;
    use tempfile::TempDir;

    use super::*;
    use crate::membership::create_identity_file;

    fn derive_next_identity() -> Identity {
        Identity::from_secret_bytes(&[7; 32])
    }

    /// Stores the key of bank-04. Returns its path, the first roster, and one that removes its party and rekeys it.
    fn create_key_file(directory: &TempDir) -> (PathBuf, Roster, Roster) {
        let parameters = SharingParameters::new(4, 1).unwrap();
        let (first, identities) = Roster::generate_local(parameters, &mut rand::rng());
        let path = directory.path().join("identity.key");
        create_identity_file(&path, &identities[3]).unwrap();
        let name = "bank-04".to_owned();
        let second = first.apply_change(RosterChange {
            removed_parties: [name.clone()].into(),
            replaced_keys: [(name, derive_next_identity().get_public_keys())].into(),
            ..RosterChange::default()
        });
        (path, first, second.unwrap())
    }

    fn has_next_key(path: &Path) -> bool {
        read_identity_file(path).unwrap().get_public_keys()
            == derive_next_identity().get_public_keys()
    }

    #[test]
    fn a_key_stays_while_a_live_epoch_has_a_party_with_it() {
        let directory = TempDir::new().unwrap();
        let (path, first, second) = create_key_file(&directory);
        prepare_next_identity(&path, derive_next_identity()).unwrap();
        for live_epochs in [vec![first.clone()], vec![second.clone(), first]] {
            promote_next_identity(&path, &live_epochs).unwrap();
            assert!(!has_next_key(&path));
        }
        promote_next_identity(&path, &[second]).unwrap();
        assert!(has_next_key(&path));
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 1);
    }

    #[test]
    fn a_claimed_key_is_retained_until_the_party_has_erased_its_epoch() {
        let directory = TempDir::new().unwrap();
        let (path, first, second) = create_key_file(&directory);
        let old_key = fs::read(&path).unwrap();
        claim_identity(&path);
        prepare_next_identity(&path, derive_next_identity()).unwrap();
        promote_next_identity(&path, std::slice::from_ref(&second)).unwrap();
        assert!(has_next_key(&path));
        erase_retained_identities(&path, &[second.clone(), first], false).unwrap();
        assert_eq!(fs::read(get_retained_path(&path, 0)).unwrap(), old_key);
        erase_retained_identities(&path, &[second], true).unwrap();
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 1);
    }

    #[test]
    fn a_rotation_replaces_the_target_of_a_link() {
        for is_next_beside_link in [false, true] {
            let [volume, directory] = [(); 2].map(|()| TempDir::new().unwrap());
            let (target, _, second) = create_key_file(&volume);
            let link = directory.path().join("identity.key");
            symlink(&target, &link).unwrap();
            if is_next_beside_link {
                let next_path = link.with_added_extension("next");
                create_identity_file(&next_path, &derive_next_identity()).unwrap();
            }
            check_identity_replaceable(&link).unwrap();
            prepare_next_identity(&link, derive_next_identity()).unwrap();
            assert_eq!(
                target.with_added_extension("next").exists(),
                !is_next_beside_link
            );
            promote_next_identity(&link, &[second]).unwrap();
            assert!(link.is_symlink() && has_next_key(&target));
            assert!(read_next_identity(&link).unwrap().is_none());
        }
    }

    #[test]
    fn an_unusable_next_key_file_does_not_block_the_current_key() {
        let directory = TempDir::new().unwrap();
        let (path, ..) = create_key_file(&directory);
        let next_path = get_next_identity_path(&path);
        fs::copy(&path, &next_path).unwrap();
        fs::write(&next_path, "damaged").unwrap();
        assert_eq!(read_identity_files(&path).unwrap().len(), 1);
        assert!(prepare_next_identity(&path, derive_next_identity()).is_err());
        fs::write(&next_path, "").unwrap();
        assert_eq!(read_identity_files(&path).unwrap().len(), 1);
        prepare_next_identity(&path, derive_next_identity()).unwrap();
        assert!(has_next_key(&next_path));
    }

    #[test]
    fn the_next_key_has_the_owner_and_mode_of_the_current_one() {
        let directory = TempDir::new().unwrap();
        let (path, ..) = create_key_file(&directory);
        fs::set_permissions(&path, fs::Permissions::from_mode(0o440)).unwrap();
        if rustix::process::geteuid().is_root() {
            chown(&path, Some(65534), Some(65534)).unwrap();
        }
        let read_access = |path: &Path| {
            let metadata = fs::metadata(path).unwrap();
            (metadata.uid(), metadata.gid(), metadata.mode())
        };
        let expected = read_access(&path);
        check_identity_replaceable(&path).unwrap();
        prepare_next_identity(&path, derive_next_identity()).unwrap();
        assert_eq!(read_access(&path), expected);
        assert_eq!(read_access(&get_next_identity_path(&path)), expected);
    }
}
