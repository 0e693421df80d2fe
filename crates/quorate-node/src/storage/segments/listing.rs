//! Finds the content blobs of a store without opening it, and so also while its party runs.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use quorate_component::storage::BlobName;
use quorate_types::ids::Digest;

use super::Location;
use super::file::{get_segment_path, list_segments, read_table};
use crate::storage::blob_files::{HEADER_SIZE_BYTES, split_name};

/// The content blobs of one store at one time, in segments and in files of their own.
#[derive(Default)]
pub struct ContentListing {
    directory: PathBuf,
    /// The size of each blob, and its location if a segment has it.
    blobs: BTreeMap<Digest, (u64, Option<Location>)>,
}

impl ContentListing {
    /// Lists the store in `data_directory`. It skips the files that are deleted meanwhile.
    pub fn read_directory(data_directory: &Path) -> io::Result<Self> {
        let directory = data_directory.join(split_name(BlobName::Content(Digest::default())).0);
        let mut blobs = BTreeMap::new();
        for entry in directory.read_dir()? {
            let entry = entry?;
            if let Some(digest) = entry
                .file_name()
                .to_str()
                .and_then(|name| name.parse().ok())
                && let Ok(metadata) = entry.metadata()
            {
                blobs.insert(
                    digest,
                    (
                        metadata.len().saturating_sub(HEADER_SIZE_BYTES as u64),
                        None,
                    ),
                );
            }
        }
        for segment in list_segments(&directory)? {
            let file = match File::open(get_segment_path(&directory, segment)) {
                Err(error) if error.kind() == ErrorKind::NotFound => continue,
                outcome => outcome?,
            };
            for entry in read_table(&file)?.entries {
                blobs.insert(
                    entry.digest,
                    (entry.size_bytes.into(), Some(Location { segment, entry })),
                );
            }
        }
        Ok(Self { directory, blobs })
    }

    /// Yields the digest and the size of each blob.
    pub fn iter_blobs(&self) -> impl Iterator<Item = (Digest, u64)> {
        (self.blobs.iter()).map(|(&digest, &(size_bytes, _))| (digest, size_bytes))
    }

    /// Returns whether the blob `digest` is listed.
    pub fn contains_blob(&self, digest: Digest) -> bool {
        self.blobs.contains_key(&digest)
    }

    /// Returns whether a segment has the blob `digest`, with a valid checksum.
    pub(in crate::storage) fn has_valid_entry(&self, digest: Digest) -> bool {
        let Some((_, Some(Location { segment, entry }))) = self.blobs.get(&digest) else {
            return false;
        };
        (File::open(get_segment_path(&self.directory, *segment)))
            .and_then(|file| entry.read_data(&file))
            .is_ok_and(|data| Digest::from_bytes(&data) == digest)
    }
}
