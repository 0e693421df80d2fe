//! Files with secrets, and the format of an identity key.

use std::fs::{self, OpenOptions};
use std::io::Write;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use quorate_types::identity::Identity;
use quorate_types::roster::Roster;
use zeroize::Zeroizing;

use super::ConfigError;

const IDENTITY_PREFIX: &str = "quorate-identity-v1:";

/// Reads a file with a secret, and refuses one that other users have access to.
pub fn read_private_file(path: &Path) -> Result<Zeroizing<String>, ConfigError> {
    let to_error = |error| ConfigError::new(path, error);
    let metadata = fs::metadata(path).map_err(to_error)?;
    let mode = metadata.mode() & 0o777;
    if !is_private_mode(mode, metadata.uid() == rustix::process::geteuid().as_raw()) {
        return Err(ConfigError::new(
            path,
            format!("mode {mode:o} gives other users access to the key; run chmod 600"),
        ));
    }
    Ok(Zeroizing::new(fs::read_to_string(path).map_err(to_error)?))
}

/// A container reads a mounted secret through its group, and cannot write to it.
fn is_private_mode(mode: u32, is_owner: bool) -> bool {
    let is_writable = is_owner && mode & 0o200 != 0;
    mode & if is_writable { 0o077 } else { 0o037 } == 0
}

/// Writes `pieces` to a new file that is private to its owner. An existing file is never overwritten.
pub fn create_private_file(path: &Path, pieces: &[&str]) -> Result<(), ConfigError> {
    create_file(path, 0o600, pieces)
}

/// Reads a key file, and refuses one that other users have access to.
pub fn read_identity_file(path: &Path) -> Result<Identity, ConfigError> {
    parse_identity(&read_private_file(path)?).map_err(|cause| ConfigError::new(path, cause))
}

pub(super) fn parse_identity(text: &str) -> Result<Identity, String> {
    let mut secret = Zeroizing::new([0; 32]);
    text.trim()
        .strip_prefix(IDENTITY_PREFIX)
        .and_then(|digits| hex::decode_to_slice(digits, secret.as_mut()).ok())
        .ok_or_else(|| format!("expected {IDENTITY_PREFIX} and 64 hexadecimal digits"))?;
    Ok(Identity::from_secret_bytes(&secret))
}

/// Returns where the key that replaces the one at `identity_path` is kept during a rotation.
pub fn get_next_identity_path(identity_path: &Path) -> PathBuf {
    let mut path = identity_path.as_os_str().to_owned();
    path.push(".next");
    path.into()
}

/// Reads the key file at `path`, and then that of a rotation, if one is in progress.
pub fn read_identity_files(path: &Path) -> Result<Vec<Arc<Identity>>, ConfigError> {
    // In this order, a concurrent `promote_next_identity` cannot hide the new key.
    let next_path = get_next_identity_path(path);
    let next = match read_identity_file(&next_path) {
        Err(_) if !next_path.exists() => None,
        outcome => Some(outcome?),
    };
    Ok([read_identity_file(path)?]
        .into_iter()
        .chain(next)
        .map(Arc::new)
        .collect())
}

/// Ends a rotation that is in effect in `roster`: the new key replaces the one at `path`.
pub fn promote_next_identity(path: &Path, roster: &Roster) -> Result<(), ConfigError> {
    let next_path = get_next_identity_path(path);
    match read_identity_file(&next_path) {
        Ok(next) if roster.find_by_keys(&next.get_public_keys()).is_some() => {
            fs::rename(&next_path, path).map_err(|error| ConfigError::new(path, error))
        }
        _ => Ok(()),
    }
}

/// Writes a new key file that is private to its owner. An existing file is never overwritten.
pub fn create_identity_file(path: &Path, identity: &Identity) -> Result<(), ConfigError> {
    let digits = Zeroizing::new(hex::encode(identity.to_secret_bytes()));
    create_private_file(path, &[IDENTITY_PREFIX, &digits, "\n"])
}

pub(super) fn create_file(path: &Path, mode: u32, pieces: &[&str]) -> Result<(), ConfigError> {
    let write_durably = || {
        let mut file = OpenOptions::new()
            .write(true)
            .create_new(true)
            .mode(mode)
            .open(path)?;
        pieces
            .iter()
            .try_for_each(|piece| file.write_all(piece.as_bytes()))?;
        file.sync_all()?;
        let path = std::path::absolute(path)?;
        fs::File::open(path.parent().unwrap_or(&path))?.sync_all()
    };
    write_durably().map_err(|error| ConfigError::new(path, error))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_mounted_secret_may_be_readable_by_its_group() {
        for (mode, is_owner) in [
            (0o600, true),
            (0o400, true),
            (0o440, true),
            (0o440, false),
            (0o640, false),
        ] {
            assert!(is_private_mode(mode, is_owner), "{mode:o}");
        }
        for (mode, is_owner) in [(0o640, true), (0o444, false), (0o460, false), (0o602, true)] {
            assert!(!is_private_mode(mode, is_owner), "{mode:o}");
        }
    }
}
