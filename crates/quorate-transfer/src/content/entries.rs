//! The state of each blob. Every change passes through one function, which derives all indexes from it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use bytes::Bytes;
use quorate_types::ids::Digest;
use quorate_types::time::Timestamp;

use super::message::PeerRequest;
use super::needs::{BlobKind, Need};

/// What the party knows about the file of a blob.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum FileState {
    #[default]
    Absent,
    Durable,
    /// The last read failed. The file is kept and read again, and a peer's copy may replace it.
    Unreadable,
}

#[derive(Default)]
pub(super) struct Entry {
    pub size_bytes: u64,
    /// By [`BlobKind`].
    pub need_counts: [u32; BlobKind::ALL.len()],
    /// The blob had no need before this time.
    pub needed_since: Timestamp,
    /// A blob without a need is kept until the sweep horizon passes this time.
    pub pinned_until: Timestamp,
    /// Whether a slot has named the blob, so that it is no undecided upload, program, table or list.
    pub is_input: bool,
    pub file: FileState,
    /// Whether the file is on a restored disk and has not been read. Its name is then no evidence of the blob.
    pub is_unchecked: bool,
    pub has_failed_write: bool,
    pub unwritten_data: Option<Bytes>,
    pub is_reading: bool,
    pub load_priority: Option<u64>,
    pub peer_requests: Vec<PeerRequest>,
    /// By [`Index`], whether that has the blob.
    index_flags: [bool; INDEX_COUNT],
}

impl Entry {
    pub(super) fn is_durable(&self) -> bool {
        self.file == FileState::Durable
    }

    pub(super) fn is_held(&self) -> bool {
        self.is_durable() && !self.is_unchecked
    }

    pub(super) fn has_need(&self, kind: BlobKind) -> bool {
        self.need_counts[kind as usize] > 0
    }

    /// Returns the first kind for which the blob is needed.
    pub(super) fn find_kind(&self) -> Option<BlobKind> {
        BlobKind::ALL.into_iter().find(|&kind| self.has_need(kind))
    }

    pub(super) fn is_needed(&self) -> bool {
        self.find_kind().is_some()
    }

    pub(super) fn is_replicated(&self) -> bool {
        self.find_kind().is_some_and(BlobKind::is_replicated)
    }

    /// Returns whether the blobs are needed that this one names as a blob of `kind`.
    pub(super) fn keeps_named_needs(&self, kind: BlobKind) -> bool {
        (BlobKind::ALL.into_iter())
            .any(|other| self.has_need(other) && other.get_named_kind() == kind.get_named_kind())
    }
}

/// The blobs in one state.
#[derive(Clone, Copy)]
pub(super) enum Index {
    /// They have no need.
    Released,
    /// They are needed and not durable, or the party has yet to read them.
    Missing,
    /// They are needed as shares, and not durable.
    MissingShare,
    /// The needed manifests whose chunks are unknown.
    UnknownChunks,
    /// The needed headers whose shares are unknown.
    UnknownShares,
    /// Those of `UnknownChunks` that are durable.
    UnreadManifest,
    /// Those of `UnknownShares` that are durable.
    UnreadHeader,
    /// See [`Entry::is_unchecked`].
    Unchecked,
}

const INDEX_COUNT: usize = Index::Unchecked as usize + 1;

#[derive(Default)]
pub(super) struct Entries {
    entries: BTreeMap<Digest, Entry>,
    /// Stands for every blob without an entry.
    absent_entry: Entry,
    /// The blobs of one kind that a blob names, once they are known.
    named_needs: BTreeMap<(Digest, BlobKind), Vec<Need>>,
    /// The blobs of inputs that are sealed to the parties of an earlier roster epoch.
    foreign_blobs: BTreeSet<Digest>,
    indexes: [BTreeSet<Digest>; INDEX_COUNT],
}

impl Entries {
    pub(super) fn get_entry(&self, digest: Digest) -> &Entry {
        self.entries.get(&digest).unwrap_or(&self.absent_entry)
    }

    pub(super) fn contains_entry(&self, digest: Digest) -> bool {
        self.entries.contains_key(&digest)
    }

    /// Like [`Self::insert_entry`], unless the blob has no entry.
    pub(super) fn update_entry<T>(
        &mut self,
        digest: Digest,
        change: impl FnOnce(&mut Entry) -> T,
    ) -> Option<T> {
        (self.contains_entry(digest)).then(|| self.insert_entry(digest, change))
    }

    /// Applies `change` to the entry of `digest`, which is created if necessary.
    pub(super) fn insert_entry<T>(
        &mut self,
        digest: Digest,
        change: impl FnOnce(&mut Entry) -> T,
    ) -> T {
        let entry = self.entries.entry(digest).or_default();
        let output = change(entry);
        let (is_durable, is_own) = (entry.is_durable(), !self.foreign_blobs.contains(&digest));
        let is_unknown = |kind, named_kind| {
            entry.has_need(kind) && !self.named_needs.contains_key(&(digest, named_kind))
        };
        let has_unknown_chunks = is_unknown(BlobKind::Manifest, BlobKind::Chunk);
        let has_unknown_shares = is_unknown(BlobKind::Header, BlobKind::Share) && is_own;
        let is_missing_share = entry.has_need(BlobKind::Share) && !is_durable;
        let is_missing = (entry.is_replicated() && is_own && !is_durable)
            || (is_durable && (has_unknown_chunks || has_unknown_shares))
            || is_missing_share
            || entry.is_unchecked;
        for (index, is_member) in [
            (Index::Released, !entry.is_needed()),
            (Index::Missing, is_missing),
            (Index::MissingShare, is_missing_share),
            (Index::UnknownChunks, has_unknown_chunks),
            (Index::UnknownShares, has_unknown_shares),
            (Index::UnreadManifest, has_unknown_chunks && is_durable),
            (Index::UnreadHeader, has_unknown_shares && is_durable),
            (Index::Unchecked, entry.is_unchecked),
        ] {
            let was_member = std::mem::replace(&mut entry.index_flags[index as usize], is_member);
            match (was_member, is_member) {
                (false, true) => _ = self.indexes[index as usize].insert(digest),
                (true, false) => _ = self.indexes[index as usize].remove(&digest),
                _ => {}
            }
        }
        output
    }

    pub(super) fn remove_entry(&mut self, digest: Digest) {
        self.entries.remove(&digest);
        for kind in [BlobKind::Chunk, BlobKind::Share] {
            self.named_needs.remove(&(digest, kind));
        }
        (self.indexes.iter_mut()).for_each(|index| _ = index.remove(&digest));
    }

    pub(super) fn iter_index(&self, index: Index) -> impl Iterator<Item = Digest> {
        self.indexes[index as usize].iter().copied()
    }

    pub(super) fn is_indexed(&self, index: Index, digest: Digest) -> bool {
        self.get_entry(digest).index_flags[index as usize]
    }

    /// Yields the durable blobs from `start` on.
    pub(super) fn iter_files(&self, start: Bound<Digest>) -> impl Iterator<Item = Digest> {
        let later = self.entries.range((start, Bound::Unbounded));
        later.filter_map(|(&digest, entry)| entry.is_durable().then_some(digest))
    }

    pub(super) fn has_named_needs(&self, digest: Digest, named_kind: BlobKind) -> bool {
        self.named_needs.contains_key(&(digest, named_kind))
    }

    pub(super) fn list_named_needs(&self, digest: Digest, named_kind: BlobKind) -> Vec<Need> {
        (self.named_needs.get(&(digest, named_kind)).cloned()).unwrap_or_default()
    }

    /// Replaces the needs of `named_kind` that the blob `digest` names, and returns the previous ones.
    pub(super) fn set_named_needs(
        &mut self,
        digest: Digest,
        named_kind: BlobKind,
        needs: Option<Vec<Need>>,
    ) -> Vec<Need> {
        let previous = self.named_needs.remove(&(digest, named_kind));
        if let Some(needs) = needs.filter(|_| self.contains_entry(digest)) {
            self.named_needs.insert((digest, named_kind), needs);
        }
        self.update_entry(digest, |_| ());
        previous.unwrap_or_default()
    }

    pub(super) fn is_foreign(&self, digest: Digest) -> bool {
        self.foreign_blobs.contains(&digest)
    }

    pub(super) fn mark_foreign(&mut self, digest: Digest) {
        self.foreign_blobs.insert(digest);
        self.update_entry(digest, |_| ());
    }
}
