//! The blobs that a party must keep. A needed blob can name further ones, which are needed as long as it is.

use std::collections::BTreeSet;

use quorate_api::stored_list::{list_chunks, may_be_manifest};
use quorate_component::peers::timeouts::REPAIR_DELAY;
use quorate_types::ids::Digest;
use quorate_types::time::Timestamp;

use super::entries::Index;
use super::{Content, ContentId, Event, Urgency};
use crate::content::context::Context;

/// Why a blob is needed, which determines how it is repaired and who may read it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum BlobKind {
    /// A program, a table, a list or the record of a job.
    Public,
    /// Like `Public`, and it may name the chunks of a list.
    Manifest,
    /// A chunk that a manifest names.
    Chunk,
    /// A blob of an input that is equal at all parties.
    Input,
    /// Like `Input`, and it names shares. [`Event::Loaded`] passes it on until [`Content::resolve_shares`] is called.
    Header,
    /// A blob that only this party has. It counts as missing until its owner has stored it or proven its loss.
    Share,
    /// A blob that is kept, but neither repaired nor counted.
    Optional,
}

impl BlobKind {
    pub(super) const ALL: [Self; 7] = [
        Self::Public,
        Self::Manifest,
        Self::Chunk,
        Self::Input,
        Self::Header,
        Self::Share,
        Self::Optional,
    ];

    /// Returns whether the blob may go to the parties of another roster epoch.
    pub fn is_public(self) -> bool {
        self <= Self::Chunk
    }

    /// Returns whether every party has the blob, so that it is fetched from a peer.
    pub(super) fn is_replicated(self) -> bool {
        self <= Self::Header
    }

    /// Returns the kind of the blobs that such a blob can name.
    pub(super) fn get_named_kind(self) -> Option<Self> {
        match self {
            Self::Manifest => Some(Self::Chunk),
            Self::Input | Self::Header => Some(Self::Share),
            _ => None,
        }
    }
}

/// One reason to keep one blob.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Need {
    digest: Digest,
    kind: BlobKind,
    size_bytes: u64,
    /// See [`Self::with_header`].
    header_prefix: Option<u64>,
}

impl Need {
    /// Returns the need for the blob `id`.
    pub fn new(kind: BlobKind, id: ContentId) -> Self {
        let ContentId { digest, size_bytes } = id;
        Self {
            digest,
            kind,
            size_bytes,
            header_prefix: None,
        }
    }

    /// Makes [`Content::postpone_repair`] of `header` apply to this blob.
    pub fn with_header(self, header: Digest) -> Self {
        let header_prefix = Some(header.to_prefix());
        Self {
            header_prefix,
            ..self
        }
    }

    /// Returns the need for a blob that is never fetched, so that its size does not matter.
    pub fn from_digest(kind: BlobKind, digest: Digest) -> Self {
        let size_bytes = 0;
        Self::new(kind, ContentId { digest, size_bytes })
    }

    /// Returns the need for a blob that a creator has uploaded, and which may thus be a manifest.
    pub fn from_upload(id: ContentId) -> Self {
        match may_be_manifest(id) {
            true => Self::new(BlobKind::Manifest, id),
            false => Self::new(BlobKind::Public, id),
        }
    }
}

/// The needs of one owner, which may add each of them any number of times.
#[derive(Default)]
pub struct NeedSet(BTreeSet<Need>);

impl NeedSet {
    /// Adds `needs`. Their uploads have [`REPAIR_DELAY`] to arrive.
    pub fn add_needs(
        &mut self,
        now: Timestamp,
        content: &mut Content,
        needs: impl IntoIterator<Item = Need>,
    ) {
        for need in needs.into_iter().filter(|&need| self.0.insert(need)) {
            content.add_need(need, now, now + REPAIR_DELAY);
        }
    }

    /// Releases the blobs whose digests `is_kept` rejects.
    pub fn retain_needs(
        &mut self,
        context: &mut Context,
        content: &mut Content,
        is_kept: impl Fn(Digest) -> bool,
    ) {
        for need in self.0.extract_if(.., |need| !is_kept(need.digest)) {
            content.remove_need(context, need);
        }
    }

    /// Releases all blobs.
    pub fn release_needs(mut self, context: &mut Context, content: &mut Content) {
        self.retain_needs(context, content, |_| false);
    }

    /// Yields the digests of the blobs.
    pub fn iter_blobs(&self) -> impl Iterator<Item = Digest> {
        self.0.iter().map(|need| need.digest)
    }

    /// Returns whether the blob `digest` is among them.
    pub fn contains_blob(&self, digest: Digest) -> bool {
        let mut later = self.0.range(Need::from_digest(BlobKind::ALL[0], digest)..);
        later.next().is_some_and(|need| need.digest == digest)
    }
}

/// A blob that the party needs and does not hold, or a file that it has yet to read.
#[derive(Clone, Copy, Debug)]
pub struct MissingBlob {
    /// Its name.
    pub digest: Digest,
    /// The first kind for which it is needed. A stored header stands for its unknown shares.
    pub kind: BlobKind,
    /// It was not needed before this time.
    pub needed_since: Timestamp,
    /// Whether every other party has repeatedly denied a copy. That never holds for a share.
    pub is_lost: bool,
}

impl Content {
    /// Keeps a blob until as many calls of [`Self::remove_need`]. If it is missing at `repair_at`, it is fetched.
    pub fn add_need(&mut self, need: Need, needed_since: Timestamp, repair_at: Timestamp) {
        let Need { digest, kind, .. } = need;
        let had_named_needs = self.entries.get_entry(digest).keeps_named_needs(kind);
        self.entries.insert_entry(digest, |entry| {
            if !entry.is_needed() || needed_since < entry.needed_since {
                entry.needed_since = needed_since;
            }
            if kind.is_replicated() {
                entry.size_bytes = need.size_bytes;
            }
            entry.need_counts[kind as usize] += 1;
        });
        if kind.is_replicated() && !self.is_stored(digest) && !self.is_foreign(digest) {
            let size_bytes = need.size_bytes;
            let not_before = match repair_at < self.recovery_ends_at {
                true => Timestamp::default(),
                false => repair_at,
            };
            (self.fetcher).add_blob(
                ContentId { digest, size_bytes },
                Urgency::LOWEST,
                not_before,
            );
            self.fetcher.set_header_prefix(digest, need.header_prefix);
        }
        if let Some(named_kind) = kind.get_named_kind().filter(|_| !had_named_needs) {
            for need in self.entries.list_named_needs(digest, named_kind) {
                self.add_need(need, needed_since, repair_at);
            }
            let event = (named_kind == BlobKind::Share).then_some(Event::InputNeeded(digest));
            self.events.extend(event);
        }
    }

    /// Reverts one [`Self::add_need`], and pins the blob until now.
    pub fn remove_need(&mut self, context: &mut Context, Need { digest, kind, .. }: Need) {
        let is_released = self.entries.insert_entry(digest, |entry| {
            let count = &mut entry.need_counts[kind as usize];
            debug_assert!(*count > 0, "blob {digest} has no need of kind {kind:?}");
            *count = count.saturating_sub(1);
            entry.pinned_until = entry.pinned_until.max(context.get_wall_time());
            let is_released = kind.is_replicated() && !entry.is_replicated();
            entry.load_priority.take_if(|_| is_released);
            is_released
        });
        if is_released {
            self.events.push_back(Event::Released(digest));
            self.fetcher.remove_blob(context, digest);
        }
        if let Some(named_kind) = kind.get_named_kind()
            && !self.entries.get_entry(digest).keeps_named_needs(kind)
        {
            for need in self.entries.list_named_needs(digest, named_kind) {
                self.remove_need(context, need);
            }
        }
    }

    /// Replaces the blobs with this party's shares of the input that has this `header`. `None` makes them unknown.
    pub fn resolve_shares(
        &mut self,
        context: &mut Context,
        header: Digest,
        shares: Option<Vec<Digest>>,
    ) {
        let to_need = |digest| Need::from_digest(BlobKind::Share, digest);
        let needs = shares.map(|shares| shares.into_iter().map(to_need).collect());
        self.replace_named_needs(context, (header, BlobKind::Header), needs);
    }

    /// Records the chunks of a blob that has been read or is being written, if it may be an unknown manifest.
    pub(super) fn resolve_chunks(&mut self, context: &mut Context, digest: Digest, data: &[u8]) {
        let size_bytes = data.len() as u64;
        if (may_be_manifest(ContentId { digest, size_bytes })
            || self.entries.is_indexed(Index::UnknownChunks, digest))
            && !self.entries.has_named_needs(digest, BlobKind::Chunk)
            // A read that faulty memory has corrupted is repeated.
            && Digest::from_bytes(data) == digest
        {
            let chunks = list_chunks(data).into_iter();
            let needs = chunks.map(|id| Need::new(BlobKind::Chunk, id)).collect();
            self.replace_named_needs(context, (digest, BlobKind::Manifest), Some(needs));
        }
    }

    fn replace_named_needs(
        &mut self,
        context: &mut Context,
        (digest, kind): (Digest, BlobKind),
        needs: Option<Vec<Need>>,
    ) -> Option<()> {
        let previous =
            (self.entries).set_named_needs(digest, kind.get_named_kind()?, needs.clone());
        let entry = self.entries.get_entry(digest);
        let needed_since = entry
            .keeps_named_needs(kind)
            .then_some(entry.needed_since)?;
        for need in needs.unwrap_or_default() {
            self.add_need(need, needed_since, context.now);
        }
        (previous.into_iter()).for_each(|need| self.remove_need(context, need));
        Some(())
    }

    /// Returns whether every party needs the blob.
    pub fn is_referenced(&self, digest: Digest) -> bool {
        self.entries.get_entry(digest).is_replicated()
    }

    /// Returns a time before which the needed blob `digest` had no need.
    pub fn get_needed_time(&self, digest: Digest) -> Timestamp {
        self.entries.get_entry(digest).needed_since
    }

    /// Returns whether the blob is needed as a program, a table, a list, a chunk or a record.
    pub fn is_public(&self, digest: Digest) -> bool {
        (self.entries.get_entry(digest).find_kind()).is_some_and(BlobKind::is_public)
    }

    /// Returns whether a needed list has the chunk `digest`.
    pub fn is_list_chunk(&self, digest: Digest) -> bool {
        self.entries.get_entry(digest).has_need(BlobKind::Chunk)
    }

    /// Returns whether `header` is needed, and [`Self::resolve_shares`] has yet to be called for it.
    pub fn has_unknown_shares(&self, header: Digest) -> bool {
        self.entries.is_indexed(Index::UnknownShares, header)
    }

    /// Returns whether any blob may be a chunk of a needed list that has not been read.
    pub fn has_unread_lists(&self) -> bool {
        (self.entries.iter_index(Index::UnknownChunks)).any(|list| !self.is_lost(list))
    }

    /// Yields the blob `list`, and its chunks if they are known.
    pub fn iter_list_blobs(&self, list: Digest) -> impl Iterator<Item = Digest> {
        let chunks = self.entries.list_named_needs(list, BlobKind::Chunk);
        std::iter::once(list).chain(chunks.into_iter().map(|chunk| chunk.digest))
    }

    /// Yields the blobs with this party's shares of the input that has this `header`.
    pub(super) fn iter_share_blobs(&self, header: Digest) -> impl Iterator<Item = Digest> + use<> {
        let shares = self.entries.list_named_needs(header, BlobKind::Share);
        shares.into_iter().map(|share| share.digest)
    }

    /// Returns whether `list` and its chunks are known to be on disk. Reads it if its chunks are unknown.
    pub fn check_list(&mut self, context: &mut Context, list: ContentId) -> bool {
        if may_be_manifest(list) && !self.entries.has_named_needs(list.digest, BlobKind::Chunk) {
            self.read_file(context, list.digest);
            return false;
        }
        (self.iter_list_blobs(list.digest)).all(|blob| self.is_durable(blob))
    }

    /// Yields the needed shares that are not durable.
    pub fn iter_missing_shares(&self) -> impl Iterator<Item = Digest> {
        self.entries.iter_index(Index::MissingShare)
    }

    /// Yields each blob that keeps this store from being complete, and the lost ones.
    pub fn iter_missing_blobs(&self) -> impl Iterator<Item = MissingBlob> {
        self.entries.iter_index(Index::Missing).map(|digest| {
            let entry = self.entries.get_entry(digest);
            MissingBlob {
                digest,
                kind: match entry.find_kind() {
                    Some(BlobKind::Header) if entry.is_held() => BlobKind::Share,
                    kind => kind.unwrap_or(BlobKind::Optional),
                },
                needed_since: match entry.is_unchecked {
                    true => Timestamp::default(),
                    false => entry.needed_since,
                },
                is_lost: self.fetcher.is_lost(digest),
            }
        })
    }
}
