//! Files with secrets, and the format of an identity key.

use std::fs::{self, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::Path;

use quorate_types::identity::Identity;
use tempfile::NamedTempFile;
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

/// Creates an empty private file with the owner of the file at `template_path`, if this process may assign that.
/// An existing file is never overwritten.
pub fn create_private_file_for(path: &Path, template_path: &Path) -> Result<(), ConfigError> {
    let create_durably = || {
        let template = fs::metadata(template_path)?;
        let file = write_temporary_file(path, 0o600, &[])?;
        // Only root can assign another user.
        let _ = fchown(&file, Some(template.uid()), Some(template.gid()));
        persist_new_file(file, path)
    };
    create_durably().map_err(|error| ConfigError::new(path, error))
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

pub(super) fn encode_identity(identity: &Identity) -> Zeroizing<String> {
    let digits = Zeroizing::new(hex::encode(identity.to_secret_bytes()));
    Zeroizing::new([IDENTITY_PREFIX, &digits, "\n"].concat())
}

/// Writes a new key file that is private to its owner. An existing file is never overwritten.
pub fn create_identity_file(path: &Path, identity: &Identity) -> Result<(), ConfigError> {
    create_private_file(path, &[&encode_identity(identity)])
}

/// The file appears only with its whole content.
pub(super) fn create_file(path: &Path, mode: u32, pieces: &[&str]) -> Result<(), ConfigError> {
    (write_temporary_file(path, mode, pieces).and_then(|file| persist_new_file(file, path)))
        .map_err(|error| ConfigError::new(path, error))
}

fn persist_new_file(file: NamedTempFile, path: &Path) -> io::Result<()> {
    file.as_file().sync_all()?;
    file.persist_noclobber(path)?;
    sync_parent(path)
}

/// Atomically and durably writes `text` to `path`, with the owner and the mode of the file at `template_path`.
pub(super) fn write_private_file_like(
    path: &Path,
    text: &str,
    template_path: &Path,
) -> io::Result<()> {
    let template = fs::metadata(template_path)?;
    let file = write_temporary_file(path, 0o600, &[text])?;
    if file.as_file().metadata()?.uid() != template.uid() {
        fchown(&file, Some(template.uid()), None)?;
    }
    // An owner may be no member of its file's group, which matters only if that group has access.
    if let Err(error) = fchown(&file, None, Some(template.gid()))
        && template.mode() & 0o070 != 0
    {
        return Err(error);
    }
    file.as_file().set_permissions(template.permissions())?;
    file.as_file().sync_all()?;
    file.persist(path)?;
    sync_parent(path)
}

/// Returns a file beside `path` that is deleted unless it is persisted.
fn write_temporary_file(path: &Path, mode: u32, pieces: &[&str]) -> io::Result<NamedTempFile> {
    let path = std::path::absolute(path)?;
    let file = tempfile::Builder::new()
        .permissions(Permissions::from_mode(mode))
        .tempfile_in(path.parent().unwrap_or(&path))?;
    (pieces.iter()).try_for_each(|piece| file.as_file().write_all(piece.as_bytes()))?;
    Ok(file)
}

pub(super) fn sync_parent(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    fs::File::open(path.parent().unwrap_or(&path))?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_root_creates_for_another_user_belongs_to_that_user() {
        let directory = tempfile::tempdir().unwrap();
        let [path, template_path] = ["tokens", "config"].map(|name| directory.path().join(name));
        fs::write(&template_path, "").unwrap();
        if rustix::process::geteuid().is_root() {
            std::os::unix::fs::chown(&template_path, Some(65534), None).unwrap();
        }
        create_private_file_for(&path, &template_path).unwrap();
        let [created, template] = [&path, &template_path].map(|path| fs::metadata(path).unwrap());
        assert_eq!(
            (created.uid(), created.mode() & 0o777),
            (template.uid(), 0o600)
        );
        assert!(create_private_file_for(&path, &template_path).is_err());
    }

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
