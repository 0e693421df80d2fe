//! Shared append-only files for the blobs of uploaded inputs. One sync commits many of them.
//!
//! A blob never moves, so a backup can copy the files in any order. Its deletion punches a hole, and the deletion of the
//! last one removes the file. Lists and records live much longer than inputs, and therefore have files of their own.

mod commit_queue;
mod file;
mod listing;

use std::collections::{BTreeMap, HashMap};
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use parking_lot::Mutex;
use quorate_component::storage::{ReadError, ReadResult};
use quorate_types::entropy::Entropy;
use quorate_types::ids::Digest;
use rand::Rng;

pub(super) use self::commit_queue::{CommitQueue, MAX_SEGMENT_BLOB_BYTES, QueuedWrite};
pub(super) use self::file::SEGMENT_EXTENSION;
use self::file::{Entry, SLOT_BYTES, SLOT_COUNT, TABLE_BYTES, get_segment_path, list_segments};
use self::file::{punch_hole, read_table, write_slots};
pub use self::listing::ContentListing;
use super::error::{StorageError, WithPath};
use super::sync_pool::SyncPool;
use super::{StorageStatistics, files};

const MAX_SEGMENT_BYTES: u32 = 64 << 20;

/// Where a durable blob is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Location {
    segment: Digest,
    entry: Entry,
}

/// The end of a segment that can take further blobs. A commit has it exclusively.
struct Tail {
    segment: Digest,
    slot: u32,
    offset: u32,
}

#[derive(Default)]
struct Index {
    /// By segment and slot, the entries that occupy a file: also those being written or removed.
    segments: BTreeMap<Digest, BTreeMap<u32, Entry>>,
    /// The readable blobs. Only a start can find several copies of one.
    locations: HashMap<Digest, Vec<Location>>,
    tails: Vec<Tail>,
    /// The entries that have yet to be removed from their files.
    removals: Vec<Location>,
}

impl Index {
    fn iter_readable(&self, segment: Digest) -> impl Iterator<Item = &Entry> {
        let entries = self
            .segments
            .get(&segment)
            .into_iter()
            .flat_map(BTreeMap::values);
        entries.filter(move |&&entry| {
            (self.locations.get(&entry.digest))
                .is_some_and(|locations| locations.contains(&Location { segment, entry }))
        })
    }
}

/// The segments of one store. The caller serializes the operations on each digest, except for [`Self::append_blobs`].
pub(super) struct Segments {
    directory: PathBuf,
    statistics: Arc<StorageStatistics>,
    index: Mutex<Index>,
    /// Its holder performs the removals of all threads, so they share their syncs.
    removal_lock: Mutex<()>,
}

/// Returns how much a blob of `size_bytes` counts toward [`StorageStatistics::blob_bytes`].
pub(super) fn count_stored_bytes(size_bytes: usize) -> u64 {
    (SLOT_BYTES + size_bytes) as u64
}

impl Segments {
    /// Lists the segments in `directory`, and frees what interrupted writes and deletions have left in them.
    pub(super) fn open_directory(
        directory: PathBuf,
        statistics: Arc<StorageStatistics>,
    ) -> Result<Self, StorageError> {
        let mut segments = Self {
            directory,
            statistics,
            index: Mutex::default(),
            removal_lock: Mutex::default(),
        };
        for id in list_segments(&segments.directory).with_path(&segments.directory)? {
            let path = get_segment_path(&segments.directory, id);
            segments.load_segment(id).with_path(&path)?;
        }
        Ok(segments)
    }

    fn load_segment(&mut self, segment: Digest) -> io::Result<()> {
        let file = self.open_segment(segment)?;
        let mut table = read_table(&file)?;
        if table.corrupted_count > 0 {
            // Faulty memory may have corrupted the copy of an intact table.
            table = read_table(&file)?;
            (self.statistics.corrupted_blob_count)
                .fetch_add(table.corrupted_count, Ordering::Relaxed);
        }
        if table.entries.is_empty() {
            return files::remove_if_present(&get_segment_path(&self.directory, segment));
        }
        if !table.unsynced_entries.is_empty() {
            file.sync_data()?;
        }
        let entries = BTreeMap::from_iter(table.entries.iter().map(|entry| (entry.slot, *entry)));
        let tidy_file = || {
            (table.unsynced_entries.iter())
                .try_for_each(|entry| write_slots(&file, &[*entry], true))?;
            let end = u32::try_from(file.metadata()?.len()).unwrap_or(u32::MAX);
            (list_gaps(&table.entries, end).into_iter())
                .try_for_each(|gap| punch_hole(&file, gap).map(drop))
        };
        if let Err(error) = tidy_file() {
            tracing::warn!(%segment, %error, "cannot free the unused parts of a segment");
        }
        let index = self.index.get_mut();
        index.segments.insert(segment, entries);
        for entry in table.entries {
            let size_bytes = count_stored_bytes(entry.size_bytes as usize);
            (self.statistics.blob_bytes).fetch_add(size_bytes, Ordering::Relaxed);
            (index.locations.entry(entry.digest).or_default()).push(Location { segment, entry });
        }
        Ok(())
    }

    pub(super) fn list_blobs(&self) -> Vec<Digest> {
        self.index.lock().locations.keys().copied().collect()
    }

    pub(super) fn contains_blob(&self, digest: Digest) -> bool {
        self.index.lock().locations.contains_key(&digest)
    }

    /// Durably appends `blobs`, whose bytes the caller has added to the statistics. They are readable after [`Self::publish_blob`].
    pub(super) fn append_blobs(
        &self,
        blobs: &[(Digest, &Bytes)],
        directory_syncs: &SyncPool,
    ) -> io::Result<Vec<Location>> {
        let size_bytes: u32 = blobs.iter().map(|(_, data)| data.len() as u32).sum();
        let (tail, entries, file) = loop {
            let (tail, entries) = self.reserve_entries(blobs, size_bytes);
            let (segment, start) = (tail.segment, tail.offset - size_bytes);
            if tail.slot as usize == blobs.len() {
                let path = get_segment_path(&self.directory, segment);
                break (
                    tail,
                    entries,
                    files::open_private_file(&path).map(|file| (file, Some(path))),
                );
            }
            // The file is opened for each commit, because another program may have deleted or replaced it.
            match self.open_segment(segment) {
                Ok(file)
                    if file
                        .metadata()
                        .is_ok_and(|metadata| metadata.len() == u64::from(start)) =>
                {
                    break (tail, entries, Ok((file, None)));
                }
                _ => self.cancel_entries(segment, &entries),
            }
        };
        let write_file = |(file, new_path): (File, Option<PathBuf>)| {
            let directory_sync =
                new_path.map(|path| directory_syncs.start_sync(move || files::sync_parent(&path)));
            let outcome = (entries.iter().zip(blobs))
                .try_for_each(|(entry, (_, data))| file.write_all_at(data, entry.offset.into()))
                .and_then(|()| write_slots(&file, &entries, false))
                .and_then(|()| file.sync_data())
                .and(directory_sync.map_or(Ok(()), |sync| sync.wait_for_result()))
                .and_then(|()| write_slots(&file, &entries, true));
            // On a full disk, the removal of the entries may fail too.
            outcome.inspect_err(|_| drop(file.set_len((tail.offset - size_bytes).into())))
        };
        let segment = tail.segment;
        let locations = Vec::from_iter(entries.iter().map(|&entry| Location { segment, entry }));
        if let Err(error) = file.and_then(write_file) {
            self.index.lock().removals.extend(locations);
            self.run_removals();
            return Err(error);
        }
        self.index.lock().tails.push(tail);
        Ok(locations)
    }

    /// Returns the entries of `blobs`, which have `size_bytes` in all, and the tail after them.
    fn reserve_entries(&self, blobs: &[(Digest, &Bytes)], size_bytes: u32) -> (Tail, Vec<Entry>) {
        let index = &mut *self.index.lock();
        let has_room = |tail: &Tail| {
            tail.slot + blobs.len() as u32 <= SLOT_COUNT
                && tail.offset + size_bytes <= MAX_SEGMENT_BYTES
        };
        let mut tail =
            (std::iter::from_fn(|| index.tails.pop()).find(has_room)).unwrap_or_else(|| Tail {
                segment: Digest(Entropy::System.random()),
                slot: 0,
                offset: TABLE_BYTES,
            });
        let entries = Vec::from_iter(blobs.iter().map(|&(digest, data)| {
            let entry = Entry {
                digest,
                slot: tail.slot,
                offset: tail.offset,
                size_bytes: data.len() as u32,
            };
            (tail.slot, tail.offset) = (tail.slot + 1, entry.get_end());
            entry
        }));
        let segment = index.segments.entry(tail.segment).or_default();
        segment.extend(entries.iter().map(|entry| (entry.slot, *entry)));
        (tail, entries)
    }

    /// Drops reserved `entries` that were not written. The next start removes a file that this leaves empty.
    fn cancel_entries(&self, segment: Digest, entries: &[Entry]) {
        let segments = &mut self.index.lock().segments;
        let occupied = segments.entry(segment).or_default();
        occupied.retain(|_, entry| !entries.contains(entry));
        if occupied.is_empty() {
            segments.remove(&segment);
        }
    }

    /// Makes an appended blob readable. If it has an intact copy, that stays instead, since a backup may rely on it.
    pub(super) fn publish_blob(&self, location: Location) {
        let digest = location.entry.digest;
        let has_copy = self.read_blob(digest).is_ok();
        let mut index = self.index.lock();
        let replaced = match has_copy {
            true => Some(vec![location]),
            false => index.locations.insert(digest, vec![location]),
        };
        if let Some(locations) = replaced {
            index.removals.extend(locations);
            drop(index);
            self.run_removals();
        }
    }

    /// Returns the verified data of a blob. An entry is deleted only if two reads return the same invalid data.
    pub(super) fn read_blob(&self, digest: Digest) -> ReadResult {
        let locations = self.index.lock().locations.get(&digest).cloned();
        let mut worst_error = ReadError::Missing;
        for location in locations.into_iter().flatten() {
            let error = match self.read_location(location) {
                Ok(data) => return Ok(data),
                Err(error) => error,
            };
            if !matches!(error, ReadError::Failed(_)) {
                self.delete_locations(digest, |other| *other == location);
            }
            if !matches!(worst_error, ReadError::Failed(_)) && error != ReadError::Missing {
                worst_error = error;
            }
        }
        Err(worst_error)
    }

    fn read_location(&self, Location { segment, entry }: Location) -> ReadResult {
        let path = get_segment_path(&self.directory, segment);
        let to_read_error = |error: io::Error| match files::is_missing(&path, &error) {
            true => ReadError::Missing,
            false => ReadError::Failed(error.to_string()),
        };
        let file = File::open(&path).map_err(to_read_error)?;
        let mut copies = Vec::new();
        for _ in 0..2 {
            let data = entry.read_data(&file).map_err(to_read_error)?;
            if Digest::from_bytes(&data) == entry.digest {
                if let Err(error) = self.restore_slot(&file, Location { segment, entry }) {
                    tracing::warn!(%segment, %error, "cannot check or restore a slot");
                }
                return Ok(data.into());
            }
            copies.push(data);
        }
        if copies[0] != copies[1] {
            return Err(ReadError::Failed("two reads of the segment differ".into()));
        }
        tracing::warn!(%segment, digest = %entry.digest, "deleting a blob with an invalid checksum");
        (self.statistics.corrupted_blob_count).fetch_add(1, Ordering::Relaxed);
        Err(ReadError::Corrupted)
    }

    /// Rewrites the slot of an intact blob if it is corrupted, because the next start would lose the blob.
    fn restore_slot(&self, file: &File, Location { segment, entry }: Location) -> io::Result<()> {
        if !entry.is_listed(file)? {
            let file = self.open_segment(segment)?;
            write_slots(&file, &[entry], true)?;
            file.sync_data()?;
        }
        Ok(())
    }

    /// Deletes a blob, if a segment has it. A power loss may undo that.
    pub(super) fn delete_blob(&self, digest: Digest) {
        self.delete_locations(digest, |_| true);
    }

    fn delete_locations(&self, digest: Digest, is_deleted: impl Fn(&Location) -> bool) {
        let mut index = self.index.lock();
        let Some(locations) = index.locations.remove(&digest) else {
            return;
        };
        let (deleted, kept): (Vec<_>, Vec<_>) = locations.into_iter().partition(is_deleted);
        index.removals.extend(deleted);
        index
            .locations
            .extend((!kept.is_empty()).then_some((digest, kept)));
        drop(index);
        self.run_removals();
    }

    /// Removes the deleted entries from their files, unless another thread does. The next call repeats failed removals.
    pub(super) fn run_removals(&self) {
        let Some(_guard) = self.removal_lock.try_lock() else {
            return;
        };
        let mut failed_removals: Vec<Location> = Vec::new();
        loop {
            let mut removals = std::mem::take(&mut self.index.lock().removals);
            if removals.is_empty() {
                break;
            }
            removals.sort_by_key(|location| (location.segment, location.entry.slot));
            for locations in removals.chunk_by(|left, right| left.segment == right.segment) {
                let _operation = self.statistics.health.start_operation();
                let entries = Vec::from_iter(locations.iter().map(|location| location.entry));
                if let Err(error) = self.remove_entries(locations[0].segment, &entries) {
                    tracing::debug!(%error, "the deletion from a segment failed, and will be repeated");
                    failed_removals.extend(locations);
                }
            }
        }
        self.index.lock().removals.extend(failed_removals);
    }

    fn remove_entries(&self, segment: Digest, entries: &[Entry]) -> io::Result<()> {
        let mut index = self.index.lock();
        let occupied = index.segments.get(&segment).cloned().unwrap_or_default();
        let end = (occupied.values().map(Entry::get_end).max()).unwrap_or(TABLE_BYTES);
        let kept = Vec::from_iter(
            occupied
                .into_values()
                .filter(|entry| !entries.contains(entry)),
        );
        if kept.is_empty() {
            index.tails.retain(|tail| tail.segment != segment);
        }
        drop(index);
        let path = get_segment_path(&self.directory, segment);
        let erase_entries = || {
            let file = self.open_segment(segment)?;
            entries
                .iter()
                .try_for_each(|entry| entry.clear_slot(&file))?;
            // After a power loss, a slot without its data would count as a stored blob.
            file.sync_data()?;
            // A hole spans the earlier ones beside it, whose common blocks would otherwise stay.
            for gap in list_gaps(&kept, end) {
                let erased =
                    Vec::from_iter(entries.iter().filter(|entry| gap.contains(&entry.offset)));
                if !erased.is_empty() && !punch_hole(&file, gap)? {
                    for entry in erased {
                        file.write_all_at(
                            &vec![0; entry.size_bytes as usize],
                            entry.offset.into(),
                        )?;
                    }
                }
            }
            Ok(())
        };
        match if kept.is_empty() {
            std::fs::remove_file(&path)
        } else {
            erase_entries()
        } {
            Err(error) if !files::is_missing(&path, &error) => return Err(error),
            _ => self.cancel_entries(segment, entries),
        }
        let sizes = entries
            .iter()
            .map(|entry| count_stored_bytes(entry.size_bytes as usize));
        self.statistics.release_blob_bytes(sizes.sum());
        Ok(())
    }

    /// Returns the number of readable blobs whose segment another program has deleted. A truncated one counts as
    /// corrupted, so the periodic reads repair it without a restart.
    pub(super) fn count_lost_blobs(&self) -> usize {
        let segments = Vec::from_iter(self.index.lock().segments.keys().copied());
        let count_lost = |segment| {
            // Only a segment with readable entries both before and after the check must have had a file.
            self.index.lock().iter_readable(segment).next()?;
            let path = get_segment_path(&self.directory, segment);
            let is_missing = files::is_missing(&path, &path.metadata().err()?);
            is_missing.then(|| self.index.lock().iter_readable(segment).count())
        };
        segments.into_iter().filter_map(count_lost).sum()
    }

    fn open_segment(&self, segment: Digest) -> io::Result<File> {
        let path = get_segment_path(&self.directory, segment);
        File::options().read(true).write(true).open(path)
    }
}

/// Returns the ranges of data before `end` that are in none of the ordered `entries`.
fn list_gaps(entries: &[Entry], end: u32) -> Vec<Range<u32>> {
    let starts = std::iter::once(TABLE_BYTES).chain(entries.iter().map(Entry::get_end));
    let ends = entries.iter().map(|entry| entry.offset).chain([end]);
    Vec::from_iter(
        starts
            .zip(ends)
            .map(|(start, end)| start..end)
            .filter(|gap| !gap.is_empty()),
    )
}
