//! The blobs of a counterparty list.
//!
//! A *chunk* is an encoded sequence of rows. The blob that a specification names is either the only
//! chunk, or a *manifest*, which names chunks and lists runs of their rows. An amended list reuses the
//! chunks of its predecessor, so whoever holds those lacks only the manifest and the changed rows.

mod encoding;
#[cfg(test)]
mod tests;

use std::ops::Range;

use bytes::Bytes;
use quorate_circuit::report::MAX_COUNTERPARTY_COUNT;
use quorate_types::ids::encode_value;
use serde::{Deserialize, Serialize};

pub use self::encoding::{EncodedList, ListEncoder};
use crate::content_id::ContentId;
use crate::limits::{MAX_CHUNKED_LIST_BYTES, MAX_LIST_CHUNK_BYTES};

/// The row count 0, which no chunk has, a name and the format version. The chunks' IDs and the runs follow.
const MANIFEST_PREFIX: [u8; 8] = *b"\0chunks1";
/// A manifest is padded to a multiple of this prime, so that few other blobs must be read to rule one out.
const MANIFEST_UNIT_BYTES: usize = 509;
const MAX_CHUNK_COUNT: usize = 512;

/// The ID, the name and the group ID of a counterparty.
pub type ListRow<'a> = (&'a str, &'a str, Option<&'a str>);

/// The data of a blob, with its ID.
pub type Blob = (ContentId, Bytes);

/// Consecutive rows of one chunk.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Run {
    chunk_index: u32,
    first_row: u32,
    row_count: u32,
}

impl Run {
    fn get_rows(self) -> Range<u32> {
        self.first_row..self.first_row.saturating_add(self.row_count)
    }
}

/// Where a row is stored.
#[derive(Clone, Copy)]
pub(crate) struct RowLocation {
    pub(crate) chunk_index: u32,
    pub(crate) row: u32,
}

/// Returns false if the size of `blob` shows that it is no manifest.
pub fn may_be_manifest(blob: ContentId) -> bool {
    is_manifest_size(blob.size_bytes)
}

fn is_manifest_size(size_bytes: u64) -> bool {
    size_bytes <= MAX_LIST_CHUNK_BYTES && size_bytes.is_multiple_of(MANIFEST_UNIT_BYTES as u64)
}

/// Returns the chunks that the blob `root` of a list names. There are none unless it is a manifest.
pub fn list_chunks(root: &[u8]) -> Vec<ContentId> {
    split_manifest(root).map_or_else(Vec::new, |(chunks, _)| chunks)
}

/// Returns the chunks and the encoded runs of a manifest that is within the limits.
fn split_manifest(root: &[u8]) -> Option<(Vec<ContentId>, &[u8])> {
    let data = root.strip_prefix(&MANIFEST_PREFIX)?;
    let (chunk_count, _) = postcard::take_from_bytes::<usize>(data).ok()?;
    if chunk_count > MAX_CHUNK_COUNT || !is_manifest_size(root.len() as u64) {
        return None;
    }
    let (chunks, runs) = postcard::take_from_bytes::<Vec<ContentId>>(data).ok()?;
    let sizes = chunks.iter().map(|chunk| chunk.size_bytes);
    (sizes.clone().all(|size| size <= MAX_LIST_CHUNK_BYTES)
        && sizes.sum::<u64>() <= MAX_CHUNKED_LIST_BYTES)
        .then_some((chunks, runs))
}

fn encode_manifest(chunks: &[ContentId], runs: &[Run]) -> Vec<u8> {
    let mut data = encode_value(&(MANIFEST_PREFIX, chunks, runs));
    data.resize(data.len().next_multiple_of(MANIFEST_UNIT_BYTES), 0);
    data
}

pub(crate) struct Chunk {
    pub(crate) id: ContentId,
    data: Bytes,
    /// The offset of each row in `data`, and the end of the last one.
    offsets: Vec<u32>,
    has_groups: bool,
}

impl Chunk {
    fn index_rows((id, data): Blob) -> Option<Self> {
        let (row_count, mut rest) = postcard::take_from_bytes::<usize>(&data).ok()?;
        let mut offsets = Vec::with_capacity(row_count.min(data.len()) + 1);
        let mut has_groups = false;
        offsets.push((data.len() - rest.len()) as u32);
        for _ in 0..row_count {
            let cells: (&[u8], &[u8], Option<&[u8]>);
            (cells, rest) = postcard::take_from_bytes(rest).ok()?;
            has_groups |= cells.2.is_some();
            offsets.push((data.len() - rest.len()) as u32);
        }
        Some(Self {
            id,
            data,
            offsets,
            has_groups,
        })
    }

    pub(crate) fn get_row_count(&self) -> usize {
        self.offsets.len() - 1
    }

    fn get_encoded_row(&self, row: u32) -> Option<&[u8]> {
        let &[start, end] = self.offsets.get(row as usize..)?.first_chunk()?;
        Some(&self.data[start as usize..end as usize])
    }
}

/// A list whose blobs are all in memory.
pub struct StoredList {
    root: Blob,
    pub(crate) chunks: Vec<Chunk>,
    runs: Vec<Run>,
}

impl StoredList {
    /// Indexes the list `root`. `get_chunk` returns the data of each blob of [`list_chunks`].
    /// Returns `None` if the list is malformed.
    pub fn new(root: Blob, get_chunk: impl Fn(ContentId) -> Option<Bytes>) -> Option<Self> {
        let (chunks, runs) = match split_manifest(&root.1) {
            Some((ids, runs)) => {
                let index_chunk = |id| Chunk::index_rows((id, get_chunk(id)?));
                let chunks: Option<_> = ids.into_iter().map(index_chunk).collect();
                (chunks?, postcard::from_bytes(runs).ok()?)
            }
            None if root.1.starts_with(&MANIFEST_PREFIX) => return None,
            None => {
                let chunk = Chunk::index_rows(root.clone())?;
                let run = Run {
                    chunk_index: 0,
                    first_row: 0,
                    row_count: chunk.get_row_count() as u32,
                };
                (vec![chunk], vec![run])
            }
        };
        let list = Self { root, chunks, runs };
        let is_valid = |run: &Run| {
            (list.chunks.get(run.chunk_index as usize))
                .is_some_and(|chunk| run.get_rows().end as usize <= chunk.get_row_count())
        };
        (list.runs.iter().all(is_valid) && list.count_rows() <= MAX_COUNTERPARTY_COUNT)
            .then_some(list)
    }

    /// Returns the number of counterparties.
    pub fn count_rows(&self) -> usize {
        self.runs.iter().map(|run| run.row_count as usize).sum()
    }

    /// Returns the total size of the chunks.
    pub fn count_bytes(&self) -> usize {
        self.chunks.iter().map(|chunk| chunk.data.len()).sum()
    }

    /// Yields the rows in list order, and `None` for one that is not UTF-8.
    pub fn iter_rows(&self) -> impl Iterator<Item = Option<ListRow<'_>>> {
        (self.iter_locations()).map(|location| self.decode_row(location))
    }

    /// Returns whether any counterparty has a group ID.
    pub(crate) fn has_groups(&self) -> bool {
        self.iter_locations().any(|location| {
            self.chunks[location.chunk_index as usize].has_groups
                && (self.decode_row(location)).is_some_and(|(.., group_id)| group_id.is_some())
        })
    }

    pub(crate) fn iter_locations(&self) -> impl Iterator<Item = RowLocation> {
        self.runs.iter().flat_map(|run| {
            let chunk_index = run.chunk_index;
            (run.get_rows()).map(move |row| RowLocation { chunk_index, row })
        })
    }

    pub(crate) fn decode_row(&self, location: RowLocation) -> Option<ListRow<'_>> {
        postcard::from_bytes(self.get_encoded_row(location)?).ok()
    }

    fn get_encoded_row(&self, location: RowLocation) -> Option<&[u8]> {
        (self.chunks.get(location.chunk_index as usize)?).get_encoded_row(location.row)
    }
}
