//! Immutable blobs, named by their hash and replicated to every party.
//!
//! The owner references the blobs that the party must hold. A referenced blob that is missing or
//! corrupted is fetched from a peer: in the background, or in job order once it is loaded. Blob
//! data stays in memory only while it is being hashed, written or sent.

mod fetcher;
mod lifetime;
mod message;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use self::fetcher::Fetcher;
pub use self::message::{Message, Urgency};
use self::message::{cancel_blob, send_blob};
use crate::action::{self, Action};
use crate::context::Context;
use crate::directory;
use crate::ids::{Digest, PartyId};
use crate::storage::{BlobName, DiskCondition, StoredState, WriteError, WriteId};
use crate::time::Timestamp;

/// One stored blob is read per interval, so that corruption is found before the blob is needed.
const SCRUB_INTERVAL: Duration = Duration::from_secs(5);
/// The delay before a blob whose write failed is fetched again.
const WRITE_RETRY_DELAY: Duration = Duration::from_secs(10);
/// For this long after a start with a damaged disk, missing blobs were lost and are not in flight.
const RECOVERY_DURATION: Duration = Duration::from_secs(60);

/// The name and size of a blob.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ContentId {
    /// [`Digest::from_bytes`] of the data.
    pub digest: Digest,
    /// The length of the data.
    pub size_bytes: u64,
}

impl ContentId {
    /// Hashes `data`.
    pub fn from_bytes(data: &[u8]) -> Self {
        Self {
            digest: Digest::from_bytes(data),
            size_bytes: data.len() as u64,
        }
    }
}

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
}

#[derive(Default)]
struct Entry {
    size_bytes: u64,
    reference_count: usize,
    /// An unreferenced blob is kept until the sweep horizon passes this time.
    pinned_until: Timestamp,
    is_durable: bool,
    unwritten_data: Option<Bytes>,
    is_reading: bool,
    is_hashing: bool,
    load_priority: Option<u64>,
    waiting_peers: BTreeMap<PartyId, Urgency>,
}

/// The blobs of one party.
pub struct Content {
    entries: BTreeMap<Digest, Entry>,
    writes: BTreeMap<WriteId, Digest>,
    unwritten_bytes: usize,
    fetcher: Fetcher,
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
                    is_durable: true,
                    ..Entry::default()
                };
                Some((*digest, entry))
            }
            _ => None,
        });
        Self {
            entries: entries.collect(),
            writes: BTreeMap::new(),
            unwritten_bytes: 0,
            fetcher: Fetcher::default(),
            scrub_position: Digest::default(),
            next_scrub_at: now + SCRUB_INTERVAL,
            recovery_ends_at: match stored.condition {
                DiskCondition::Intact => now,
                DiskCondition::Damaged => now + RECOVERY_DURATION,
            },
            events: VecDeque::new(),
        }
    }

    /// Takes the oldest event.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// Returns whether the blob is on disk.
    pub fn is_durable(&self, digest: Digest) -> bool {
        (self.entries.get(&digest)).is_some_and(|entry| entry.is_durable)
    }

    /// Returns whether the blob is on disk or being written.
    pub fn is_stored(&self, digest: Digest) -> bool {
        (self.entries.get(&digest))
            .is_some_and(|entry| entry.is_durable || entry.unwritten_data.is_some())
    }

    /// Returns the total size of the blobs whose writes have not ended.
    pub fn get_unwritten_bytes(&self) -> usize {
        self.unwritten_bytes
    }

    /// Returns the number of referenced blobs that are being fetched.
    pub fn get_missing_count(&self) -> usize {
        self.fetcher.get_missing_count()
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
        let write = context.outbox.write_blob(BlobName::Content(digest), data);
        self.writes.insert(write, digest);
        self.fetcher.remove_blob(context, digest);
    }

    /// Emits [`Event::Loaded`] with a referenced blob, from the disk or from a peer.
    pub fn load_blob(&mut self, context: &mut Context, digest: Digest, priority: u64) {
        let entry = self.entries.get_mut(&digest);
        let Some(entry) = entry.filter(|entry| entry.reference_count > 0) else {
            return;
        };
        if let Some(data) = &entry.unwritten_data {
            return self.events.push_back(Event::Loaded(digest, data.clone()));
        }
        entry.load_priority = Some(priority.min(entry.load_priority.unwrap_or(u64::MAX)));
        if entry.is_durable {
            entry.start_read(context, digest);
        } else {
            self.fetch_blob(context, digest, Duration::ZERO);
        }
    }

    /// Emits [`Event::Loaded`] with a blob that no peer has, as soon as it is stored here.
    pub fn load_private_blob(&mut self, context: &mut Context, digest: Digest) {
        let entry = self.entries.entry(digest).or_default();
        entry.pinned_until = entry.pinned_until.max(context.now);
        if let Some(data) = &entry.unwritten_data {
            return self.events.push_back(Event::Loaded(digest, data.clone()));
        }
        entry.load_priority = Some(u64::MAX);
        if entry.is_durable {
            entry.start_read(context, digest);
        }
    }

    /// Handles a message from `peer`.
    pub fn handle_message(&mut self, context: &mut Context, peer: PartyId, message: Message) {
        match message {
            Message::Fetch(digest, urgency) => self.serve_blob(context, peer, digest, urgency),
            Message::Cancel(digest) => {
                if let Some(entry) = self.entries.get_mut(&digest) {
                    entry.waiting_peers.remove(&peer);
                }
                cancel_blob(context, peer, digest);
            }
            Message::Missing(digest) => self.fetcher.handle_missing(context, peer, digest),
            Message::Data(digest, data) => self.verify_blob(context, peer, digest, data),
        }
    }

    /// Stores a fetched blob if its hash is right, and otherwise asks another peer.
    pub fn handle_computed(&mut self, context: &mut Context, output: TaskOutput) {
        let TaskOutput { digest, data } = output;
        let Some(entry) = self.entries.get_mut(&digest) else {
            return;
        };
        entry.is_hashing = false;
        match data {
            Some(data) => self.store_blob(context, digest, data, Timestamp::default()),
            None => self.fetcher.handle_corrupted(digest),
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
            return;
        };
        if let Some(entry) = self.entries.get_mut(&digest) {
            self.unwritten_bytes -= entry.unwritten_data.take().map_or(0, |data| data.len());
            entry.is_durable |= result.is_ok();
        }
        if !self.is_durable(digest) {
            self.fetch_blob(context, digest, WRITE_RETRY_DELAY);
        }
        self.events.push_back(Event::Stored(digest, result.clone()));
    }

    /// Handles a read; `data` is `None` for a missing or corrupted blob.
    pub fn handle_read(&mut self, context: &mut Context, digest: Digest, data: Option<Bytes>) {
        let Some(entry) = self.entries.get_mut(&digest) else {
            return;
        };
        entry.is_reading = false;
        for (peer, urgency) in std::mem::take(&mut entry.waiting_peers) {
            send_blob(context, peer, digest, urgency, data.clone());
        }
        match data {
            Some(data) if entry.load_priority.take().is_some() => {
                self.events.push_back(Event::Loaded(digest, data));
            }
            Some(_) => {}
            // The write that follows this read replaces the copy.
            None if entry.unwritten_data.is_some() => entry.is_durable = false,
            None => {
                tracing::warn!(%digest, "a stored blob is missing or corrupted");
                entry.is_durable = false;
                let name = BlobName::Content(digest);
                context.outbox.push_action(Action::DeleteBlob(name));
                self.fetch_blob(context, digest, Duration::ZERO);
            }
        }
    }

    /// Retries fetches and scrubs.
    pub fn handle_tick(&mut self, context: &mut Context) {
        self.fetcher.handle_tick(context);
        if context.now < self.next_scrub_at {
            return;
        }
        self.next_scrub_at = context.now + SCRUB_INTERVAL;
        let position = std::mem::take(&mut self.scrub_position);
        let range = (Bound::Excluded(position), Bound::Unbounded);
        let mut remaining = self.entries.range_mut(range);
        if let Some((digest, entry)) = remaining.find(|(_, entry)| entry.is_durable) {
            self.scrub_position = *digest;
            entry.start_read(context, *digest);
        }
    }

    /// Repeats the requests to `peer`, which may have been lost.
    pub fn handle_peer_returned(&mut self, context: &mut Context, peer: PartyId) {
        self.fetcher.handle_peer_returned(context, peer);
    }

    fn fetch_blob(&mut self, context: &mut Context, digest: Digest, delay: Duration) {
        let entry = self.entries.get(&digest);
        if let Some(entry) = entry.filter(|entry| entry.reference_count > 0) {
            let size_bytes = entry.size_bytes;
            let urgency = entry.load_priority.map_or(Urgency::Repair, Urgency::Needed);
            let id = ContentId { digest, size_bytes };
            self.fetcher.add_blob(id, urgency, context.now + delay);
            self.fetcher.send_requests(context);
        }
    }

    fn serve_blob(
        &mut self,
        context: &mut Context,
        peer: PartyId,
        digest: Digest,
        urgency: Urgency,
    ) {
        match self.entries.get_mut(&digest) {
            Some(entry) if entry.is_durable => {
                entry.waiting_peers.insert(peer, urgency);
                entry.start_read(context, digest);
            }
            entry => {
                let data = entry.and_then(|entry| entry.unwritten_data.clone());
                send_blob(context, peer, digest, urgency, data);
            }
        }
    }

    fn verify_blob(&mut self, context: &mut Context, peer: PartyId, digest: Digest, data: Bytes) {
        let entry = self.entries.get_mut(&digest);
        let Some(entry) = entry.filter(|entry| !entry.is_hashing) else {
            return;
        };
        if !self.fetcher.handle_received(context, peer, digest) {
            return;
        }
        entry.is_hashing = true;
        let priority = entry.load_priority.unwrap_or(u64::MAX);
        context.outbox.spawn_task(priority, move || {
            let data = (Digest::from_bytes(&data) == digest).then_some(data);
            action::TaskOutput::Directory(directory::TaskOutput::from(TaskOutput { digest, data }))
        });
    }
}

impl Entry {
    fn start_read(&mut self, context: &mut Context, digest: Digest) {
        if !std::mem::replace(&mut self.is_reading, true) {
            let name = BlobName::Content(digest);
            context.outbox.push_action(Action::ReadBlob(name));
        }
    }
}
