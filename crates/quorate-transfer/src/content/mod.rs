//! Immutable blobs, named by their hash and replicated to every party.
//!
//! The owner references the blobs that the party must hold. A referenced blob that is missing or
//! corrupted is fetched from a peer: in the background, or in job order once it is loaded. Blob
//! data stays in memory only while it is being hashed, written or sent.

mod cache;
mod check;
mod context;
mod fetcher;
mod inherited;
mod lane;
mod lifetime;
mod lists;
mod logged_copies;
mod message;
mod pins;
mod sources;
#[cfg(test)]
mod tests;
mod volatile;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound;
use std::time::Duration;

use bytes::Bytes;
use quorate_api::content_id::ContentId;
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
use self::check::FileCheck;
use self::fetcher::Fetcher;
use self::inherited::InheritedBlobs;
use self::lists::Lists;
use self::logged_copies::LoggedCopies;
use self::message::PeerRequest;
pub use self::message::{Message, Urgency, cancel_chunks};
pub use self::sources::LOSS_ROUND_COUNT;
use crate::content::context::{Action, Context};

/// The most blobs, and the most shares, whose repair goes ahead of uploads and jobs for a waiting client.
pub const EXPEDITED_ITEM_COUNT: usize = 8;
/// One stored blob is read per interval, so that corruption is found before the blob is needed.
const SCRUB_INTERVAL: Duration = Duration::from_secs(5);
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
    /// The last reference to the blob was removed.
    Released(Digest),
}

/// What the party knows about the file of a blob.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum FileState {
    #[default]
    Absent,
    Durable,
    /// The last read failed. The file is kept and read again, and a peer's copy may replace it.
    Unreadable,
}

#[derive(Default)]
struct Entry {
    size_bytes: u64,
    reference_count: usize,
    /// An unreferenced blob is kept until the sweep horizon passes this time.
    pinned_until: Timestamp,
    /// Whether the blob is kept without being fetched, because no peer has it.
    is_private: bool,
    /// Whether a job has referenced the blob as an input, so that it is no program, table or list.
    is_input: bool,
    file: FileState,
    has_failed_write: bool,
    unwritten_data: Option<Bytes>,
    is_reading: bool,
    load_priority: Option<u64>,
    peer_requests: Vec<PeerRequest>,
}

/// The blobs of one party.
pub struct Content {
    entries: BTreeMap<Digest, Entry>,
    /// Includes every entry that is neither referenced nor private.
    sweep_candidates: BTreeSet<Digest>,
    /// The end of each pin that has a record.
    durable_pins: BTreeMap<Digest, Timestamp>,
    /// The private blobs that are not durable.
    missing_private_blobs: BTreeSet<Digest>,
    file_check: FileCheck,
    lists: Lists,
    logged_copies: LoggedCopies,
    writes: BTreeMap<WriteId, Digest>,
    unwritten_bytes: usize,
    fetcher: Fetcher,
    inherited: InheritedBlobs,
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
    /// Indexes the blobs of `stored`. They have no reference yet.
    pub fn new(now: Timestamp, stored: &StoredState) -> Self {
        let entries = stored.blobs.iter().filter_map(|name| match name {
            BlobName::Content(digest) => {
                let entry = Entry {
                    file: FileState::Durable,
                    ..Entry::default()
                };
                Some((*digest, entry))
            }
            _ => None,
        });
        let mut content = Self {
            durable_pins: BTreeMap::new(),
            sweep_candidates: entries.clone().map(|(digest, _)| digest).collect(),
            file_check: FileCheck::new(stored, entries.clone().map(|(digest, _)| digest)),
            entries: entries.collect(),
            missing_private_blobs: BTreeSet::new(),
            lists: Lists::default(),
            logged_copies: LoggedCopies::new(),
            writes: BTreeMap::new(),
            unwritten_bytes: 0,
            fetcher: Fetcher::default(),
            inherited: InheritedBlobs::default(),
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
        content.restore_logged_copies(stored);
        content.restore_pins(stored);
        content
    }

    /// Takes the oldest event.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// Returns whether the blob is on disk.
    pub fn is_durable(&self, digest: Digest) -> bool {
        (self.entries.get(&digest)).is_some_and(|entry| entry.is_durable())
    }

    /// Returns whether the blob is on disk or being written.
    pub fn is_stored(&self, digest: Digest) -> bool {
        (self.entries.get(&digest))
            .is_some_and(|entry| entry.is_durable() || entry.unwritten_data.is_some())
    }

    /// Returns the total size of the blobs whose writes have not ended.
    pub fn get_unwritten_bytes(&self) -> usize {
        self.unwritten_bytes
    }

    /// Returns the private blobs that are not durable.
    pub fn iter_missing_private_blobs(&self) -> impl Iterator<Item = Digest> {
        self.missing_private_blobs.iter().copied()
    }

    /// Returns the number of referenced blobs that are neither durable nor lost, and of unchecked files
    /// and unread lists.
    pub fn get_missing_count(&self) -> usize {
        (self.fetcher.get_missing_count()).saturating_sub(self.volatile_fetches.len())
            + self.iter_unwritten_blobs().count()
            + self.file_check.count_files()
            + self.iter_unread_lists().count()
    }

    /// Yields the blobs that [`Self::get_missing_count`] counts, some of them twice.
    pub fn iter_missing_blobs(&self) -> impl Iterator<Item = Digest> {
        let fetched = (self
            .fetcher
            .iter_reference_times()
            .map(|(digest, _)| digest))
        .filter(|digest| !self.volatile_fetches.contains(digest));
        (fetched.chain(self.iter_unwritten_blobs()))
            .chain(self.file_check.iter_files())
            .chain(self.iter_unread_lists())
    }

    fn iter_unwritten_blobs(&self) -> impl Iterator<Item = Digest> {
        (self.writes.values().copied())
            .filter(|&digest| self.is_referenced(digest) && !self.is_durable(digest))
    }

    /// Returns whether this party has no file of a referenced blob, and every other party has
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
        (self.entries.get(&digest))
            .is_none_or(|entry| entry.file == FileState::Absent && entry.unwritten_data.is_none())
            && !self.logged_copies.contains_key(&digest)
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
        self.examine_written_blob(context.now, digest, &data);
        self.sweep_candidates.insert(digest);
        let entry = self.entries.entry(digest).or_default();
        entry.pinned_until = entry.pinned_until.max(pinned_until);
        if entry.unwritten_data.is_some() {
            return;
        }
        if entry.load_priority.take().is_some() {
            self.events.push_back(Event::Loaded(digest, data.clone()));
        }
        self.unwritten_bytes += data.len();
        entry.unwritten_data = Some(data.clone());
        let write =
            context
                .outbox
                .write_blob_with_priority(BlobName::Content(digest), data, priority);
        self.writes.insert(write, digest);
        self.fetcher.remove_blob(context, digest);
    }

    /// Emits [`Event::Loaded`] with a referenced blob, from the disk or from a peer.
    pub fn load_blob(&mut self, context: &mut Context, digest: Digest, priority: u64) {
        let logged_data = self.get_logged_copy(digest).cloned();
        let entry = self.entries.get_mut(&digest);
        let Some(entry) = entry.filter(|entry| entry.reference_count > 0) else {
            return;
        };
        if let Some(data) = entry.unwritten_data.clone().or(logged_data) {
            return self.events.push_back(Event::Loaded(digest, data));
        }
        entry.load_priority = Some(priority.min(entry.load_priority.unwrap_or(u64::MAX)));
        if entry.is_durable() {
            entry.start_read(context, digest);
        } else {
            self.fetch_blob(context, digest, Duration::ZERO);
        }
    }

    /// Emits [`Event::Loaded`] with a blob that no peer has, as soon as it is stored here.
    pub fn load_private_blob(&mut self, context: &mut Context, digest: Digest) {
        self.sweep_candidates.insert(digest);
        let entry = self.entries.entry(digest).or_default();
        entry.pinned_until = entry.pinned_until.max(context.get_wall_time());
        if let Some(data) = &entry.unwritten_data {
            return self.events.push_back(Event::Loaded(digest, data.clone()));
        }
        entry.load_priority = Some(u64::MAX);
        if entry.is_durable() {
            entry.start_read(context, digest);
        }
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
                if let Some(entry) = self.entries.get_mut(&digest) {
                    (entry.peer_requests)
                        .retain(|request| request.peer != peer || request.chunks != chunks);
                }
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
            Some(data) if self.entries.contains_key(&digest) => {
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
        if let Some(entry) = self.entries.get_mut(&digest) {
            self.unwritten_bytes -= entry.unwritten_data.take().map_or(0, |data| data.len());
            entry.has_failed_write = result.is_err();
            if result.is_ok() {
                entry.file = FileState::Durable;
                self.missing_private_blobs.remove(&digest);
            }
        }
        if result.is_err() {
            self.repair_paused_until = context.now + BLOB_WRITE_RETRY_DELAY;
        }
        if !self.is_durable(digest) {
            self.fetch_blob(context, digest, BLOB_WRITE_RETRY_DELAY);
        }
        self.events.push_back(Event::Stored(digest, result.clone()));
    }

    /// Handles the result of a read. The party repeats a read that failed.
    pub fn handle_read(&mut self, context: &mut Context, digest: Digest, result: ReadResult) {
        self.finish_file_check(context, digest);
        let data = result.as_ref().ok().cloned();
        self.finish_read(context, digest, result);
        self.finish_list_read(context, digest, data.as_deref());
    }

    fn finish_read(&mut self, context: &mut Context, digest: Digest, result: ReadResult) {
        let Some(entry) = self.entries.get_mut(&digest) else {
            return;
        };
        entry.is_reading = false;
        entry.file = match result {
            Ok(_) => FileState::Durable,
            Err(ReadError::Failed(_)) => FileState::Unreadable,
            Err(ReadError::Missing | ReadError::Corrupted) => FileState::Absent,
        };
        if entry.is_private && !entry.is_durable() {
            self.missing_private_blobs.insert(digest);
        } else {
            self.missing_private_blobs.remove(&digest);
        }
        let requests = std::mem::take(&mut entry.peer_requests);
        let Ok(data) = result else {
            if entry.file == FileState::Absent {
                tracing::warn!(%digest, "a stored blob is missing or corrupted");
            }
            // A write that follows this read replaces the copy.
            if entry.unwritten_data.is_none() {
                self.fetch_blob(context, digest, Duration::ZERO);
            }
            for request in requests {
                self.serve_blob(context, digest, request);
            }
            return;
        };
        self.fetcher.remove_blob(context, digest);
        for request in requests {
            if request.send_chunks(context, digest, &data) {
                self.cache.insert_blob(context.now, digest, data.clone());
            }
        }
        if entry.load_priority.take().is_some() {
            self.events.push_back(Event::Loaded(digest, data));
        }
    }

    /// Reads the file of `digest` as the scrub does, which starts its repair if it is missing.
    pub fn scrub_blob(&mut self, context: &mut Context, digest: Digest) {
        if let Some(entry) = (self.entries.get_mut(&digest)).filter(|entry| entry.is_durable()) {
            entry.start_read(context, digest);
        }
    }

    /// Retries fetches and scrubs.
    pub fn handle_tick(&mut self, context: &mut Context) {
        self.cache.expire_blobs(context.now);
        self.fetcher
            .set_paused_urgency(self.get_paused_urgency(context.now));
        self.fetcher.handle_tick(context);
        self.start_file_checks(context);
        self.start_list_reads(context);
        if context.now < self.next_scrub_at {
            return;
        }
        self.next_scrub_at = context.now + SCRUB_INTERVAL;
        self.replace_logged_copies(context);
        let position = std::mem::take(&mut self.scrub_position);
        let range = (Bound::Excluded(position), Bound::Unbounded);
        let mut remaining = self.entries.range_mut(range);
        if let Some((digest, entry)) = remaining.find(|(_, entry)| entry.is_durable()) {
            self.scrub_position = *digest;
            entry.start_read(context, *digest);
        }
    }

    /// Repeats the requests to `peer`, which may have been lost.
    pub fn handle_peer_returned(&mut self, context: &mut Context, peer: PartyId) {
        self.fetcher.handle_peer_returned(context, peer);
    }

    fn fetch_blob(&mut self, context: &mut Context, digest: Digest, delay: Duration) {
        let is_foreign = self.inherited.foreign_blobs.contains(&digest);
        let entry = self.entries.get(&digest).filter(|_| !is_foreign);
        if let Some(entry) = entry.filter(|entry| entry.reference_count > 0) {
            if self.fetcher.has_predecessor && entry.load_priority.is_some() {
                self.inherited.awaited_blobs.insert(digest);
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
        let logged_data = self.get_logged_copy(digest).cloned();
        let entry = self.entries.get_mut(&digest);
        let data = (self.volatile_blobs.get(&digest).cloned())
            .or(logged_data)
            .or_else(|| entry.as_ref()?.unwritten_data.clone())
            .or_else(|| self.cache.get_blob(context.now, digest));
        let entry = entry.filter(|entry| entry.file != FileState::Absent);
        match (data, entry) {
            (None, None) => (context.outbox).send_control(request.peer, Message::Missing(digest)),
            (Some(data), _) if has_link => {
                request.send_chunks(context, digest, &data);
            }
            (_, Some(entry)) if has_link && entry.is_durable() => {
                if !entry.peer_requests.contains(&request) {
                    entry.peer_requests.push(request);
                }
                entry.start_read(context, digest);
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

impl Entry {
    fn is_durable(&self) -> bool {
        self.file == FileState::Durable
    }

    fn start_read(&mut self, context: &mut Context, digest: Digest) {
        if !std::mem::replace(&mut self.is_reading, true) {
            let name = BlobName::Content(digest);
            context.outbox.push_action(Action::ReadBlob(name));
        }
    }
}
