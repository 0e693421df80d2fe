//! Checksummed frames, of which the record log and the state file consist.
//!
//! A frame is `length: u64 LE || payload || checksum`. The checksum is a BLAKE3 hash of the payload,
//! keyed with the checksum of the previous frame, so a frame is valid only after its predecessor.

use std::path::Path;
use std::sync::atomic::{AtomicU32, Ordering};

use quorate_types::ids::{Digest, encode_value};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{FORMAT_VERSION, StorageError};

/// The checksum of a frame.
pub(super) type Checksum = [u8; 32];

/// The key of the first frame of a file.
pub(super) const FIRST_KEY: Checksum = *b"quorate storage: the first frame";

/// Appends the frame of `value` to `output` and advances `chain` to its checksum.
pub(super) fn encode_frame(output: &mut Vec<u8>, chain: &mut Checksum, value: &impl Serialize) {
    let payload = encode_value(value);
    *chain = blake3::keyed_hash(chain, &payload).into();
    output.extend_from_slice(&(payload.len() as u64).to_le_bytes());
    output.extend_from_slice(&payload);
    output.extend_from_slice(chain);
}

/// Decodes the frame at the start of `input`. Only a valid frame advances `input` and `chain`.
pub(super) fn decode_frame<T: DeserializeOwned>(
    input: &mut &[u8],
    chain: &mut Checksum,
) -> Option<T> {
    let (length, rest) = input.split_first_chunk()?;
    let (payload, rest) = rest.split_at_checked(u64::from_le_bytes(*length).try_into().ok()?)?;
    let (checksum, rest) = rest.split_first_chunk()?;
    if blake3::keyed_hash(chain, payload) != *checksum {
        return None;
    }
    let value = postcard::from_bytes(payload).ok()?;
    (*input, *chain) = (rest, *checksum);
    Some(value)
}

/// The version that this process writes. It is the previous release's until this one is final.
pub(super) static WRITTEN_VERSION: AtomicU32 = AtomicU32::new(FORMAT_VERSION);

pub(super) fn get_written_version() -> u32 {
    WRITTEN_VERSION.load(Ordering::Relaxed)
}

/// Returns the first frame of a file of `owner`, and its checksum.
pub(super) fn encode_header(owner: Digest) -> (Vec<u8>, Checksum) {
    let (mut output, mut chain) = (Vec::new(), FIRST_KEY);
    encode_frame(&mut output, &mut chain, &(get_written_version(), owner));
    (output, chain)
}

/// Decodes the first frame of the file at `path`. Returns its version and checksum, or `None` if it
/// is corrupted. All versions have the same layout.
pub(super) fn decode_header(
    input: &mut &[u8],
    expected_owner: Digest,
    path: &Path,
) -> Result<Option<(u32, Checksum)>, StorageError> {
    let mut chain = FIRST_KEY;
    match decode_frame::<(u32, Digest)>(input, &mut chain) {
        None => Ok(None),
        Some((version @ 1..=FORMAT_VERSION, owner)) if owner == expected_owner => {
            Ok(Some((version, chain)))
        }
        Some((1..=FORMAT_VERSION, _)) => Err(StorageError::ForeignOwner(path.to_owned())),
        Some((version, _)) => Err(StorageError::UnsupportedVersion {
            path: path.to_owned(),
            version,
        }),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_valid_header_of_another_version_is_refused() {
        let mut header = Vec::new();
        encode_frame(
            &mut header,
            &mut FIRST_KEY.clone(),
            &(FORMAT_VERSION + 1, Digest::default()),
        );
        let result = decode_header(
            &mut &header[..],
            Digest::default(),
            Path::new("records.log"),
        );
        assert!(matches!(
            result,
            Err(StorageError::UnsupportedVersion { version, .. }) if version == FORMAT_VERSION + 1
        ));
    }
}
