//! The format of one segment: a table of slots, followed by the data of the blobs that they name.
//!
//! A slot is `digest || offset: u32 LE || size: u32 LE || checksum: [u8; 23] || synced flag`. The table has a
//! fixed position, so a corrupted slot loses one blob, and no blob's data can be taken for a slot.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use quorate_types::ids::Digest;

pub(in crate::storage) const SEGMENT_EXTENSION: &str = "segment";
pub(super) const SLOT_COUNT: u32 = 512;
pub(super) const SLOT_BYTES: usize = 64;
pub(super) const TABLE_BYTES: u32 = SLOT_COUNT * SLOT_BYTES as u32;
/// The bytes of a slot before its checksum.
const FIELD_BYTES: usize = 40;
/// It is written after the sync of the data. Without it, a power loss may have kept only the slot.
const SYNCED_FLAG: u8 = 0xa5;
const CHECKSUM_CONTEXT: &str = "quorate v1 segment slot";

/// One blob of a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Entry {
    pub(super) digest: Digest,
    pub(super) slot: u32,
    pub(super) offset: u32,
    pub(super) size_bytes: u32,
}

/// What the table of a segment lists.
#[derive(Default)]
pub(super) struct Table {
    /// In the order of their slots and offsets.
    pub(super) entries: Vec<Entry>,
    /// Those of them that are whole, but may be in the page cache only.
    pub(super) unsynced_entries: Vec<Entry>,
    pub(super) corrupted_count: u64,
}

impl Entry {
    pub(super) fn get_end(&self) -> u32 {
        self.offset + self.size_bytes
    }

    fn get_slot_offset(&self) -> u64 {
        u64::from(self.slot) * SLOT_BYTES as u64
    }

    fn encode_slot(&self, is_synced: bool) -> [u8; SLOT_BYTES] {
        let (offset, size) = (self.offset.to_le_bytes(), self.size_bytes.to_le_bytes());
        let fields = [&self.digest.0[..], &offset, &size].concat();
        let checksum = blake3::derive_key(CHECKSUM_CONTEXT, &fields);
        let mut slot = [if is_synced { SYNCED_FLAG } else { 0 }; SLOT_BYTES];
        slot[..FIELD_BYTES].copy_from_slice(&fields);
        slot[FIELD_BYTES..SLOT_BYTES - 1]
            .copy_from_slice(&checksum[..SLOT_BYTES - 1 - FIELD_BYTES]);
        slot
    }

    /// Returns the entry in the `bytes` of `slot`, and whether it is synced.
    fn decode_slot(slot: u32, bytes: &[u8]) -> Option<(Self, bool)> {
        let (digest, rest) = bytes.split_first_chunk()?;
        let (offset, rest) = rest.split_first_chunk()?;
        let entry = Self {
            digest: Digest(*digest),
            slot,
            offset: u32::from_le_bytes(*offset),
            size_bytes: u32::from_le_bytes(*rest.first_chunk()?),
        };
        let (&flag, checked_bytes) = bytes.split_last()?;
        (entry.encode_slot(false)[..SLOT_BYTES - 1] == *checked_bytes)
            .then_some((entry, flag == SYNCED_FLAG))
    }

    /// Returns the entry's bytes in `file`, which are fewer if that is truncated.
    pub(super) fn read_data(&self, file: &File) -> io::Result<Vec<u8>> {
        read_range(file, self.offset..self.get_end())
    }

    /// Returns whether a start would find the entry in `file`.
    pub(super) fn is_listed(&self, file: &File) -> io::Result<bool> {
        let offset = self.get_slot_offset() as u32;
        let bytes = read_range(file, offset..offset + SLOT_BYTES as u32)?;
        Ok(bytes.len() == SLOT_BYTES
            && Self::decode_slot(self.slot, &bytes).is_some_and(|(entry, _)| entry == *self))
    }

    pub(super) fn clear_slot(&self, file: &File) -> io::Result<()> {
        file.write_all_at(&[0; SLOT_BYTES], self.get_slot_offset())
    }
}

/// Writes the slots of `entries`, which are consecutive.
pub(super) fn write_slots(file: &File, entries: &[Entry], is_synced: bool) -> io::Result<()> {
    let slots = Vec::from_iter(
        entries
            .iter()
            .flat_map(|entry| entry.encode_slot(is_synced)),
    );
    (entries.first()).map_or(Ok(()), |first| {
        file.write_all_at(&slots, first.get_slot_offset())
    })
}

/// Lists the whole blobs of `file`. It reads the data only of those whose write may have been interrupted.
pub(super) fn read_table(file: &File) -> io::Result<Table> {
    // A copy of a running party's file can have more slots than data.
    let (size_bytes, mut table) = (file.metadata()?.len(), Table::default());
    let slots = read_range(file, 0..TABLE_BYTES)?;
    for (slot, bytes) in (0..).zip(slots.chunks_exact(SLOT_BYTES)) {
        match Entry::decode_slot(slot, bytes) {
            None => table.corrupted_count += u64::from(*bytes != [0; SLOT_BYTES]),
            Some((entry, _)) if u64::from(entry.get_end()) > size_bytes => {}
            Some((entry, true)) => table.entries.push(entry),
            Some((entry, false)) => {
                if Digest::from_bytes(&entry.read_data(file)?) == entry.digest {
                    table.entries.push(entry);
                    table.unsynced_entries.push(entry);
                }
            }
        }
    }
    Ok(table)
}

fn read_range(file: &File, range: Range<u32>) -> io::Result<Vec<u8>> {
    let (mut bytes, mut length) = (vec![0; range.len()], 0);
    while length < bytes.len() {
        match file.read_at(&mut bytes[length..], u64::from(range.start) + length as u64) {
            Ok(0) => break,
            Ok(count) => length += count,
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
    }
    bytes.truncate(length);
    Ok(bytes)
}

/// Frees the blocks of `range`, which then reads as zeros. Returns false if the file system cannot do that.
pub(super) fn punch_hole(file: &File, range: Range<u32>) -> io::Result<bool> {
    #[cfg(target_os = "linux")]
    if !range.is_empty() {
        use rustix::fs::{FallocateFlags, fallocate};
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        return match fallocate(file, flags, range.start.into(), range.len() as u64) {
            Err(rustix::io::Errno::OPNOTSUPP | rustix::io::Errno::NOSYS) => Ok(false),
            outcome => Ok(outcome.map(|()| true)?),
        };
    }
    let _ = file;
    Ok(range.is_empty())
}

pub(super) fn get_segment_path(directory: &Path, id: Digest) -> PathBuf {
    directory.join(format!("{id}.{SEGMENT_EXTENSION}"))
}

/// Returns the IDs of the segments in `directory`.
pub(super) fn list_segments(directory: &Path) -> io::Result<Vec<Digest>> {
    let mut ids = Vec::new();
    for entry in directory.read_dir()? {
        let name = entry?.file_name();
        let stem = (name.to_str()).and_then(|name| name.strip_suffix(SEGMENT_EXTENSION));
        ids.extend(stem.and_then(|stem| stem.strip_suffix('.')?.parse::<Digest>().ok()));
    }
    Ok(ids)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slot_matches_the_snapshot() {
        let entry = Entry {
            digest: Digest([7; 32]),
            slot: 3,
            offset: 0x8001,
            size_bytes: 2,
        };
        let slot = entry.encode_slot(true);
        let checksum = blake3::derive_key("quorate v1 segment slot", &slot[..40]);
        let fields = [1, 0x80, 0, 0, 2, 0, 0, 0];
        assert_eq!(
            slot[..],
            [&[7; 32][..], &fields, &checksum[..23], &[0xa5]].concat()
        );
        assert_eq!(Entry::decode_slot(3, &slot), Some((entry, true)));
    }
}
