//! Immutable blobs, named by their hash and replicated to every party.
//!
//! The owner adds a [`Need`] for each blob that the party must hold. A replicated blob that is missing or
//! corrupted is fetched from a peer: in the background, or in job order once it is loaded. Blob
//! data stays in memory only while it is being hashed, written or sent.

mod cache;
mod context;
mod derived;
mod entries;
mod fetcher;
mod inherited;
mod lane;
mod loss_proof;
mod message;
mod needs;
mod sources;
mod sweep;
#[cfg(test)]
mod tests;
mod volatile;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound;
use std::time::Duration;

use bytes::Bytes;
use itertools::Itertools;
use quorate_api::content_id::ContentId;
use quorate_component::action::CLIENT_PRIORITY;
use quorate_component::peers::timeouts::BLOB_WRITE_RETRY_DELAY;
pub use quorate_component::retry::{
    CHUNK_BYTES, PartialData, RequestStart, RequestWindow, count_chunks, get_byte_range,
};
use quorate_component::storage::{
    BlobName, DiskCondition, ReadError, ReadResult, StoredState, WriteError, WriteId,
};
use quorate_types::ids::{Digest, PartyId};
use quorate_types::time::Timestamp;

pub use self::cache::BlobCache;
use self::derived::DerivedBlobs;
use self::entries::{Entries, FileState, Index};
use self::fetcher::Fetcher;
pub use self::loss_proof::LossProof;
use self::message::PeerRequest;
pub use self::message::{Message, Urgency, cancel_chunks};
pub use self::needs::{BlobKind, MissingBlob, Need, NeedSet};
use crate::content::context::{Action, Context};

/// The most blobs, and the most shares, whose repair goes ahead of uploads and jobs for a waiting client.
pub const EXPEDITED_ITEM_COUNT: usize = 8;
/// One stored blob is read per interval, so that corruption is found before the blob is needed.
const SCRUB_INTERVAL: Duration = Duration::from_secs(5);
/// Bounds the memory of the files that are read in the background, and the delay that they add to other reads.
const MAX_FILE_READ_COUNT: usize = 2;
/// The same bound for headers, which are small.
const MAX_HEADER_READ_COUNT: usize = 256;
/// For this long after a start with a damaged disk, missing blobs were lost and are not in flight.
const RECOVERY_DURATION: Duration = Duration::from_secs(60);

/// A blob from a peer, hashed by a compute task.
pub struct TaskOutput {
    digest: Digest,
    data: Option<Bytes>,
}

/// What the owner learns from [`Content::poll_event`].
#[derive(Debug, PartialEq, Eq)]
pub enum Event {
    /// Answers [`Content::load_blob`].
    Loaded(Digest, Bytes),
    /// A write of the blob has ended.
    Stored(Digest, Result<(), WriteError>),
    /// The blob is now needed as a part or the header of an input.
    InputNeeded(Digest),
    /// A replicated blob has lost its last need.
    Released(Digest),
}

/// The blobs of one party.
pub struct Content {
    entries: Entries,
    /// The end of each pin that has a record.
    durable_pins: BTreeMap<Digest, Timestamp>,
    derived_blobs: DerivedBlobs,
    writes: BTreeMap<WriteId, Digest>,
    unwritten_bytes: usize,
    fetcher: Fetcher,
    /// The missing blobs that have been loaded while the previous roster epoch is a source.
    awaited_blobs: BTreeSet<Digest>,
    cache: BlobCache,
    volatile_blobs: BTreeMap<Digest, Bytes>,
    volatile_fetches: BTreeSet<Digest>,
    repair_paused_until: Timestamp,
    link_reserved_until: Timestamp,
    scrub_position: Digest,
    next_scrub_at: Timestamp,
    /// Repairs that are due before this time start at once.
    recovery_ends_at: Timestamp,
    events: VecDeque<Event>,
}

impl Content {
    /// Indexes the blobs of `stored`. They have no need yet.
    pub fn new(now: Timestamp, stored: &StoredState) -> Self {
        let (mut entries, is_unchecked) = (Entries::default(), stored.has_unchecked_files());
        for name in &stored.blobs {
            if let BlobName::Content(digest) = *name {
                entries.insert_entry(digest, |entry| {
                    (entry.file, entry.is_unchecked) = (FileState::Durable, is_unchecked)
                });
            }
        }
        let mut content = Self {
            entries,
            durable_pins: BTreeMap::new(),
            derived_blobs: DerivedBlobs::new(),
            writes: BTreeMap::new(),
            unwritten_bytes: 0,
            fetcher: Fetcher::default(),
            awaited_blobs: BTreeSet::new(),
            cache: BlobCache::default(),
            volatile_blobs: BTreeMap::new(),
            volatile_fetches: BTreeSet::new(),
            repair_paused_until: Timestamp::default(),
            link_reserved_until: Timestamp::default(),
            scrub_position: Digest::default(),
            next_scrub_at: now + SCRUB_INTERVAL,
            recovery_ends_at: match stored.condition {
                DiskCondition::Intact => now,
                DiskCondition::Damaged => now + RECOVERY_DURATION,
            },
            events: VecDeque::new(),
        };
        content.restore_derived_blobs(stored);
        content.restore_pins(stored);
        content
    }

    /// Takes the oldest event.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// Returns whether the blob is on disk.
    pub fn is_durable(&self, digest: Digest) -> bool {
        self.entries.get_entry(digest).is_durable()
    }

    /// Returns whether the blob is on disk, and has been read if the disk was restored.
    pub fn is_held(&self, digest: Digest) -> bool {
        self.entries.get_entry(digest).is_held()
    }

    /// Yields the blobs for which [`Self::is_held`] holds.
    pub fn iter_held_blobs(&self) -> impl Iterator<Item = Digest> {
        (self.entries.iter_files(Bound::Unbounded)).filter(|&digest| self.is_held(digest))
    }

    /// Returns whether the blob is on disk or being written.
    pub fn is_stored(&self, digest: Digest) -> bool {
        let entry = self.entries.get_entry(digest);
        entry.is_durable() || entry.unwritten_data.is_some()
    }

    /// Returns the total size of the blobs whose writes have not ended.
    pub fn get_unwritten_bytes(&self) -> usize {
        self.unwritten_bytes
    }

    /// Returns whether this party has no file of a needed blob, and every other party has
    /// repeatedly said the same. An error or an unresponsive party never counts as such an answer.
    pub fn is_lost(&self, digest: Digest) -> bool {
        self.fetcher.is_lost(digest) && self.is_absent(digest)
    }

    /// Discards the answers that [`Self::is_lost`] has counted for `digest`.
    pub fn restart_loss_proof(&mut self, digest: Digest) {
        self.fetcher.restart_loss_proof(digest);
    }

    /// Returns whether the party has no copy of the blob, not even an unreadable one.
    pub fn is_absent(&self, digest: Digest) -> bool {
        self.entries.get_entry(digest).file == FileState::Absent && self.get_data(digest).is_none()
    }

    /// Returns whether no responsive peer has a missing blob.
    pub fn is_unavailable(&self, digest: Digest) -> bool {
        self.fetcher.is_unavailable(digest)
    }

    /// Repairs a missing blob before those with a greater `rank` or with none.
    pub fn prioritize_repair(&mut self, digest: Digest, rank: u64) {
        self.fetcher.raise_urgency(digest, Urgency::Repair(rank));
    }

    /// Requests no blob or share of the input with `header` before `time`, because its upload is under way.
    /// That also holds for a blob that a job waits for, and for one that is needed only later.
    pub fn postpone_repair(&mut self, header: Digest, time: Timestamp) {
        (self.fetcher.postponed_inputs).insert(header.to_prefix(), time);
    }

    /// Returns whether [`Self::postpone_repair`] applies to `header`, as of the last tick.
    pub fn is_repair_postponed(&self, header: Digest) -> bool {
        (self.fetcher.postponed_inputs).contains_key(&header.to_prefix())
    }

    /// Fetches the oldest missing blobs like those that a client waits for.
    pub fn expedite_repair(&mut self) {
        let blobs = self.iter_missing_blobs().filter(|blob| {
            self.fetcher.contains_blob(blob.digest)
                && !(blob.is_lost || self.is_unavailable(blob.digest))
        });
        let oldest = blobs.k_smallest_by_key(EXPEDITED_ITEM_COUNT, |blob| blob.needed_since);
        for blob in Vec::from_iter(oldest) {
            (self.fetcher).raise_urgency(blob.digest, Urgency::Needed(CLIENT_PRIORITY));
        }
    }

    /// Returns the total size of the chunks that peers have delivered.
    pub fn get_fetched_bytes(&self) -> u64 {
        self.fetcher.get_fetched_bytes()
    }

    /// Returns whether the blob is being requested from peers that may hold it.
    pub fn is_fetching(&self, digest: Digest) -> bool {
        self.fetcher.is_fetching(digest)
    }

    /// Leaves the link to the bank's clients until `time`: the party requests and serves only the
    /// blobs that a job or a client waits for.
    pub fn reserve_link_until(&mut self, time: Timestamp) {
        self.link_reserved_until = time;
    }

    /// Records that the party's link is slow. Until `time`, requests go to two peers, and outlast their usual timeouts.
    pub fn set_slow_link_until(&mut self, time: Timestamp) {
        self.fetcher.slow_link_until = time;
    }

    /// Returns whether the link has room for a peer's request of this `urgency`.
    pub fn may_serve(&self, now: Timestamp, urgency: Urgency) -> bool {
        now >= self.link_reserved_until || urgency.is_awaited()
    }

    /// Returns the highest urgency whose transfers are paused.
    pub fn get_paused_urgency(&self, now: Timestamp) -> Option<Urgency> {
        if now < self.link_reserved_until {
            Some(Urgency::Ahead(0))
        } else {
            (now < self.repair_paused_until).then_some(Urgency::Repair(0))
        }
    }

    /// Writes `data`, whose hash the caller has verified to be `digest`, and keeps it until the
    /// sweep horizon passes `pinned_until`. Emits [`Event::Stored`]. An existing copy is
    /// overwritten, because it may have been corrupted since it was last read.
    pub fn store_blob(
        &mut self,
        context: &mut Context,
        digest: Digest,
        data: Bytes,
        pinned_until: Timestamp,
    ) {
        self.store_blob_with_priority(context, digest, data, pinned_until, 0);
    }

    /// Like [`Self::store_blob`], after the queued writes with a lower `priority` value.
    pub fn store_blob_with_priority(
        &mut self,
        context: &mut Context,
        digest: Digest,
        data: Bytes,
        pinned_until: Timestamp,
        priority: u8,
    ) {
        self.store_upload_blob(context, digest, data, pinned_until, priority, false);
    }

    /// Like [`Self::store_blob_with_priority`]. With `is_input`, the blob may share its file with other inputs.
    pub fn store_upload_blob(
        &mut self,
        context: &mut Context,
        digest: Digest,
        data: Bytes,
        pinned_until: Timestamp,
        priority: u8,
        is_input: bool,
    ) {
        let is_writing = self.entries.insert_entry(digest, |entry| {
            entry.pinned_until = entry.pinned_until.max(pinned_until);
            entry.unwritten_data.replace(data.clone()).is_some()
        });
        if is_writing {
            return;
        }
        self.deliver_data(context, digest, &data);
        self.unwritten_bytes += data.len();
        let write =
            context
                .outbox
                .push_blob_write(BlobName::Content(digest), data, priority, is_input);
        self.writes.insert(write, digest);
        self.fetcher.remove_blob(context, digest);
    }

    /// Emits [`Event::Loaded`] with a needed blob, from the disk or from a peer.
    pub fn load_blob(&mut self, context: &mut Context, digest: Digest, priority: u64) {
        if !self.is_referenced(digest) {
            return;
        }
        if let Some(data) = self.get_data(digest) {
            return self.events.push_back(Event::Loaded(digest, data));
        }
        self.entries.insert_entry(digest, |entry| {
            entry.load_priority = Some(priority.min(entry.load_priority.unwrap_or(u64::MAX)))
        });
        match self.is_durable(digest) {
            true => self.read_file(context, digest),
            false => self.fetch_blob(context, digest, Duration::ZERO),
        }
    }

    /// Emits [`Event::Loaded`] with a blob that no peer has, as soon as it is stored here.
    pub fn load_private_blob(&mut self, context: &mut Context, digest: Digest) {
        if let Some(data) = self.get_data(digest) {
            return self.events.push_back(Event::Loaded(digest, data));
        }
        self.entries.insert_entry(digest, |entry| {
            entry.pinned_until = entry.pinned_until.max(context.get_wall_time());
            entry.load_priority = Some(u64::MAX);
        });
        self.read_file(context, digest);
    }

    /// Handles a message from `peer`.
    pub fn handle_message(&mut self, context: &mut Context, peer: PartyId, message: Message) {
        match message {
            Message::Fetch(digest, chunks, urgency) => self.serve_blob(
                context,
                digest,
                PeerRequest {
                    peer,
                    chunks,
                    urgency,
                },
            ),
            Message::Cancel(digest, chunks) => {
                self.entries.update_entry(digest, |entry| {
                    (entry.peer_requests)
                        .retain(|request| request.peer != peer || request.chunks != chunks)
                });
                cancel_chunks(context, peer, digest.to_prefix(), chunks);
            }
            Message::Missing(digest) => self.fetcher.handle_refusal(context, peer, digest, true),
            Message::Unavailable(digest) => {
                self.fetcher.handle_refusal(context, peer, digest, false)
            }
            Message::Data((digest, index), data) => {
                if let Some((urgency, chunks)) =
                    self.fetcher
                        .handle_chunk(context, peer, (digest, index), data)
                {
                    verify_blob(context, digest, urgency, chunks);
                }
            }
        }
    }

    /// Keeps a fetched blob if its hash is right, and otherwise asks another peer.
    pub fn handle_computed(&mut self, context: &mut Context, output: TaskOutput) {
        let TaskOutput { digest, data } = output;
        match data {
            Some(data) if self.volatile_fetches.remove(&digest) => {
                self.fetcher.remove_blob(context, digest);
                self.hold_volatile_blob(digest, data.clone());
                self.events.push_back(Event::Loaded(digest, data));
            }
            Some(data) if self.entries.contains_entry(digest) => {
                self.store_blob(context, digest, data, Timestamp::default())
            }
            Some(_) => {}
            None => self.fetcher.handle_wrong_hash(digest),
        }
        self.fetcher.send_requests(context);
    }

    /// Handles the outcome of a write; ignores writes of other modules.
    pub fn handle_written(
        &mut self,
        context: &mut Context,
        write: WriteId,
        result: &Result<(), WriteError>,
    ) {
        let Some(digest) = self.writes.remove(&write) else {
            return self.finish_logged_copy(write, result.is_ok());
        };
        self.entries.update_entry(digest, |entry| {
            self.unwritten_bytes -= entry.unwritten_data.take().map_or(0, |data| data.len());
            entry.has_failed_write = result.is_err();
            if result.is_ok() {
                entry.file = FileState::Durable;
            }
        });
        match result {
            Ok(()) => self.remove_derived_blob(context, digest),
            Err(_) => self.repair_paused_until = context.now + BLOB_WRITE_RETRY_DELAY,
        }
        if !self.is_durable(digest) {
            self.fetch_blob(context, digest, BLOB_WRITE_RETRY_DELAY);
        }
        self.events.push_back(Event::Stored(digest, result.clone()));
    }

    /// Handles the result of a read. The party repeats a read that failed.
    pub fn handle_read(&mut self, context: &mut Context, digest: Digest, result: ReadResult) {
        let file = match result {
            Ok(_) => FileState::Durable,
            Err(ReadError::Failed(_)) => FileState::Unreadable,
            Err(ReadError::Missing | ReadError::Corrupted) => FileState::Absent,
        };
        let Some(requests) = self.entries.update_entry(digest, |entry| {
            (entry.file, entry.is_reading, entry.is_unchecked) = (file, false, false);
            std::mem::take(&mut entry.peer_requests)
        }) else {
            return;
        };
        if let Ok(data) = result {
            self.fetcher.remove_blob(context, digest);
            for request in requests {
                if request.send_chunks(context, digest, &data) {
                    self.cache.insert_blob(context.now, digest, data.clone());
                }
            }
            self.deliver_data(context, digest, &data);
        } else {
            if file == FileState::Absent {
                tracing::warn!(%digest, "a stored blob is missing or corrupted");
            }
            // A write that follows this read replaces the copy.
            if !self.is_stored(digest) {
                self.fetch_blob(context, digest, Duration::ZERO);
            }
            for request in requests {
                self.serve_blob(context, digest, request);
            }
        }
        self.read_indexed_files(context, Index::UnreadManifest, MAX_FILE_READ_COUNT);
        self.read_indexed_files(context, Index::Unchecked, MAX_FILE_READ_COUNT);
    }

    /// Reads the file of `digest` if it is durable, which starts its repair if it is missing or corrupted.
    pub fn read_file(&mut self, context: &mut Context, digest: Digest) {
        let entry = self.entries.get_entry(digest);
        if entry.is_durable() && !entry.is_reading {
            (self.entries).insert_entry(digest, |entry| entry.is_reading = true);
            (context.outbox).push_action(Action::ReadBlob(BlobName::Content(digest)));
        }
    }

    /// Reads the file of `digest` at once, if the disk was restored and it has not been read since.
    pub fn check_file(&mut self, context: &mut Context, digest: Digest) {
        if self.entries.get_entry(digest).is_unchecked {
            self.read_file(context, digest);
        }
    }

    /// Retries fetches and scrubs.
    pub fn handle_tick(&mut self, context: &mut Context) {
        self.cache.expire_blobs(context.now);
        self.fetcher
            .set_paused_urgency(self.get_paused_urgency(context.now));
        self.fetcher.handle_tick(context);
        self.read_indexed_files(context, Index::UnreadHeader, MAX_HEADER_READ_COUNT);
        self.read_indexed_files(context, Index::UnreadManifest, MAX_FILE_READ_COUNT);
        self.read_indexed_files(context, Index::Unchecked, MAX_FILE_READ_COUNT);
        if context.now < self.next_scrub_at {
            return;
        }
        self.next_scrub_at = context.now + SCRUB_INTERVAL;
        self.rewrite_derived_blobs(context);
        let next_file = self
            .entries
            .iter_files(Bound::Excluded(self.scrub_position))
            .next();
        self.scrub_position = next_file.unwrap_or_default();
        self.read_file(context, self.scrub_position);
    }

    /// Repeats the requests to `peer`, which may have been lost.
    pub fn handle_peer_returned(&mut self, context: &mut Context, peer: PartyId) {
        self.fetcher.handle_peer_returned(context, peer);
    }

    /// Returns the blob if it is in memory until its file is written.
    fn get_data(&self, digest: Digest) -> Option<Bytes> {
        (self.entries.get_entry(digest).unwritten_data.clone())
            .or_else(|| Some(self.derived_blobs.get(&digest)?.0.clone()))
    }

    /// Passes a blob that has been read or is being written to all that wait for it.
    fn deliver_data(&mut self, context: &mut Context, digest: Digest, data: &Bytes) {
        self.resolve_chunks(context, digest, data);
        let is_awaited = (self.entries).insert_entry(digest, |entry| entry.load_priority.take());
        if is_awaited.is_some() || self.has_unknown_shares(digest) {
            self.events.push_back(Event::Loaded(digest, data.clone()));
        }
    }

    fn read_indexed_files(&mut self, context: &mut Context, index: Index, max_count: usize) {
        for digest in Vec::from_iter(self.entries.iter_index(index).take(max_count)) {
            self.read_file(context, digest);
        }
    }

    fn fetch_blob(&mut self, context: &mut Context, digest: Digest, delay: Duration) {
        let entry = self.entries.get_entry(digest);
        if entry.is_replicated() && !self.is_foreign(digest) {
            if self.fetcher.has_predecessor && entry.load_priority.is_some() {
                self.awaited_blobs.insert(digest);
            }
            let size_bytes = entry.size_bytes;
            let urgency = entry.load_priority.map_or(Urgency::LOWEST, Urgency::Needed);
            let id = ContentId { digest, size_bytes };
            self.fetcher.add_blob(id, urgency, context.now + delay);
            self.fetcher.send_requests(context);
        }
    }

    fn serve_blob(&mut self, context: &mut Context, digest: Digest, request: PeerRequest) {
        let has_link = self.may_serve(context.now, request.urgency);
        let data = (self.volatile_blobs.get(&digest).cloned())
            .or_else(|| self.get_data(digest))
            .or_else(|| self.cache.get_blob(context.now, digest));
        match (data, self.entries.get_entry(digest).file) {
            (None, FileState::Absent) => {
                (context.outbox).send_control(request.peer, Message::Missing(digest))
            }
            (Some(data), _) if has_link => _ = request.send_chunks(context, digest, &data),
            (_, FileState::Durable) if has_link => {
                self.entries.insert_entry(digest, |entry| {
                    if !entry.peer_requests.contains(&request) {
                        entry.peer_requests.push(request);
                    }
                });
                self.read_file(context, digest);
            }
            _ => (context.outbox).send_control(request.peer, Message::Unavailable(digest)),
        }
    }
}

fn verify_blob(context: &mut Context, digest: Digest, urgency: Urgency, chunks: Vec<Bytes>) {
    context.outbox.spawn_task(urgency.to_priority(), move || {
        let data = Bytes::from(chunks.concat());
        let data = (Digest::from_bytes(&data) == digest).then_some(data);
        TaskOutput { digest, data }
    });
}
