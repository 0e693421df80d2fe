//! Splits a list into chunks, and reuses those of the list that it replaces.

use std::hash::BuildHasher;

use hashbrown::HashTable;
use quorate_types::ids::encode_value;

use super::{Blob, Chunk, ListRow, RowLocation, Run, StoredList, encode_manifest, split_manifest};
use crate::content_id::ContentId;
use crate::limits::MAX_LIST_CHUNK_BYTES;

/// The ratio of the chunk size to that of the smallest list whose chunks are reused. A smaller list
/// costs less than the round trip for a manifest.
const MIN_REUSED_SIZE_RATIO: usize = 32;
/// A list is encoded anew unless it is this many times larger than its manifest.
const MIN_MANIFEST_RATIO: usize = 32;
/// Each amendment adds a small chunk. Beyond this number, they are merged.
const MAX_SMALL_CHUNK_COUNT: usize = 16;
/// The longest encoding of a chunk's row count.
const MAX_ROW_COUNT_BYTES: usize = 4;

/// The blobs of a list.
#[derive(Clone, Debug)]
pub struct EncodedList {
    /// The blob that a specification names.
    pub root: Blob,
    /// The chunks that the replaced list has too.
    pub reused_chunks: Vec<Blob>,
    /// The other chunks.
    pub new_chunks: Vec<Blob>,
}

impl EncodedList {
    /// Yields the chunks, and then the root.
    pub fn iter_blobs(&self) -> impl Iterator<Item = &Blob> {
        (self.reused_chunks.iter().chain(&self.new_chunks)).chain([&self.root])
    }
}

/// Encodes one list. The blobs are a function of its rows and of the list that it replaces.
pub struct ListEncoder<GetRow> {
    row_count: usize,
    get_row: GetRow,
    pub(super) chunk_bytes: usize,
}

impl<'a, GetRow: Fn(usize) -> ListRow<'a>> ListEncoder<GetRow> {
    /// `get_row` returns the row at each index below `row_count`.
    pub fn new(row_count: usize, get_row: GetRow) -> Self {
        Self {
            row_count,
            get_row,
            chunk_bytes: MAX_LIST_CHUNK_BYTES as usize,
        }
    }

    /// Returns the blobs of the list, which replaces `base`. Equal rows give the blobs of `base`.
    pub fn encode_list(&self, base: Option<&StoredList>) -> EncodedList {
        (base.and_then(|base| self.encode_amendment(base))).unwrap_or_else(|| {
            let locations = std::iter::repeat_n(None, self.row_count);
            self.write_blobs(Vec::new(), locations)
        })
    }

    /// Returns `None` if reusing the chunks of `base` would save little.
    fn encode_amendment(&self, base: &StoredList) -> Option<EncodedList> {
        let get_blob = |chunk: &Chunk| (chunk.id, chunk.data.clone());
        let mut buffer = Vec::new();
        if base.count_rows() == self.row_count
            && base.iter_locations().enumerate().all(|(index, location)| {
                base.get_encoded_row(location) == Some(self.encode_row(index, &mut buffer))
            })
        {
            let chunks = base.chunks.iter().filter(|chunk| chunk.id != base.root.0);
            return Some(EncodedList {
                root: base.root.clone(),
                reused_chunks: chunks.map(get_blob).collect(),
                new_chunks: Vec::new(),
            });
        }
        if base.count_bytes() < self.chunk_bytes / MIN_REUSED_SIZE_RATIO {
            return None;
        }
        let locations = self.locate_rows(base);
        let mut reused_chunks = Vec::new();
        let mut new_indices = vec![None; base.chunks.len()];
        for index in self.select_chunks(base, &locations) {
            new_indices[index] = Some(reused_chunks.len() as u32);
            reused_chunks.push(get_blob(&base.chunks[index]));
        }
        let reused_bytes: usize = reused_chunks.iter().map(|(_, data)| data.len()).sum();
        let locations = locations.into_iter().map(|location| {
            let RowLocation { chunk_index, row } = location?;
            let chunk_index = new_indices[chunk_index as usize]?;
            Some(RowLocation { chunk_index, row })
        });
        let list = self.write_blobs(reused_chunks, locations);
        (split_manifest(&list.root.1).is_some()
            && list.root.1.len() * MIN_MANIFEST_RATIO <= reused_bytes)
            .then_some(list)
    }

    /// Returns, for each row, where a chunk of `base` has it.
    fn locate_rows(&self, base: &StoredList) -> Vec<Option<RowLocation>> {
        let hasher = foldhash::fast::RandomState::default();
        let hash_row = |location: &RowLocation| hasher.hash_one(base.get_encoded_row(*location));
        let mut table = HashTable::with_capacity(base.count_rows());
        for location in base.iter_locations() {
            table.insert_unique(hash_row(&location), location, hash_row);
        }
        let (mut buffer, mut previous) = (Vec::new(), None::<RowLocation>);
        Vec::from_iter((0..self.row_count).map(|index| {
            let encoded = Some(self.encode_row(index, &mut buffer));
            let is_equal = |location: &RowLocation| base.get_encoded_row(*location) == encoded;
            let successor = previous.map(|location| RowLocation {
                row: location.row + 1,
                ..location
            });
            previous = (successor.filter(is_equal))
                .or_else(|| table.find(hasher.hash_one(encoded), is_equal).copied());
            previous
        }))
    }

    /// Returns the indices of the chunks to reuse. At least half of the rows of each are in `locations`.
    fn select_chunks(&self, base: &StoredList, locations: &[Option<RowLocation>]) -> Vec<usize> {
        let mut used_counts = vec![0; base.chunks.len()];
        for location in locations.iter().flatten() {
            used_counts[location.chunk_index as usize] += 1;
        }
        let mut indices = Vec::from_iter((0..base.chunks.len()).filter(|&index| {
            let chunk = &base.chunks[index];
            2 * used_counts[index] >= chunk.get_row_count() && chunk.data.len() <= self.chunk_bytes
        }));
        let min_bytes = self.chunk_bytes.min(base.count_bytes()) / 8;
        let is_large = |index: &usize| base.chunks[*index].data.len() >= min_bytes;
        if indices.iter().filter(|index| !is_large(index)).count() >= MAX_SMALL_CHUNK_COUNT {
            indices.retain(is_large);
        }
        indices
    }

    /// Writes the rows without a location in `reused_chunks` to new chunks, and returns all blobs.
    fn write_blobs(
        &self,
        reused_chunks: Vec<Blob>,
        locations: impl Iterator<Item = Option<RowLocation>>,
    ) -> EncodedList {
        let (mut new_chunks, mut runs) = (Vec::new(), Vec::<Run>::new());
        let (mut writer, mut buffer) = (ChunkWriter::default(), Vec::new());
        for (index, location) in locations.enumerate() {
            let RowLocation { chunk_index, row } = location.unwrap_or_else(|| {
                let encoded = self.encode_row(index, &mut buffer);
                if MAX_ROW_COUNT_BYTES + writer.rows.len() + encoded.len() > self.chunk_bytes {
                    new_chunks.extend(writer.finish_chunk());
                }
                writer.rows.extend_from_slice(encoded);
                writer.row_count += 1;
                RowLocation {
                    chunk_index: (reused_chunks.len() + new_chunks.len()) as u32,
                    row: writer.row_count - 1,
                }
            });
            match runs.last_mut() {
                Some(run) if run.chunk_index == chunk_index && run.get_rows().end == row => {
                    run.row_count += 1
                }
                _ => runs.push(Run {
                    chunk_index,
                    first_row: row,
                    row_count: 1,
                }),
            }
        }
        new_chunks.extend(writer.finish_chunk());
        let root = match (reused_chunks.len(), new_chunks.len()) {
            (0, 1) => new_chunks.remove(0),
            _ => {
                let ids = reused_chunks.iter().chain(&new_chunks).map(|(id, _)| *id);
                hash_blob(encode_manifest(&Vec::from_iter(ids), &runs))
            }
        };
        EncodedList {
            root,
            reused_chunks,
            new_chunks,
        }
    }

    fn encode_row<'b>(&self, index: usize, buffer: &'b mut Vec<u8>) -> &'b [u8] {
        let row @ (id, name, group_id) = (self.get_row)(index);
        // Three lengths and the tag of the option take at most 32 bytes.
        let max_bytes = id.len() + name.len() + group_id.map_or(0, str::len) + 32;
        if buffer.len() < max_bytes {
            buffer.resize(max_bytes, 0);
        }
        postcard::to_slice(&row, buffer).unwrap_or_default()
    }
}

#[derive(Default)]
struct ChunkWriter {
    row_count: u32,
    rows: Vec<u8>,
}

impl ChunkWriter {
    /// Returns the chunk unless it is empty, and starts the next one.
    fn finish_chunk(&mut self) -> Option<Blob> {
        let data = [&encode_value(&self.row_count)[..], &self.rows].concat();
        self.rows.clear();
        (std::mem::take(&mut self.row_count) > 0).then(|| hash_blob(data))
    }
}

fn hash_blob(data: Vec<u8>) -> Blob {
    (ContentId::from_bytes(&data), data.into())
}
