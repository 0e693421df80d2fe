//! Counterparty lists. A reference to one extends to the chunks that its blob names.

use std::collections::{BTreeMap, BTreeSet};

use quorate_api::stored_list::{list_chunks, may_be_manifest};
use quorate_types::ids::Digest;
use quorate_types::time::Timestamp;

use super::{Content, ContentId};
use crate::content::context::Context;

/// Bounds the memory for the lists that are read after a start.
const MAX_CONCURRENT_READ_COUNT: usize = 2;

#[derive(Default)]
pub(super) struct Lists {
    /// The chunks of each possible manifest that has been read or written since the start.
    chunks: BTreeMap<Digest, Vec<ContentId>>,
    /// The lists that hold a reference to each of their chunks.
    referencing: BTreeSet<Digest>,
    /// The referenced lists whose chunks are not known.
    unread: BTreeSet<Digest>,
    /// The lists that are being read for their chunks.
    reads: BTreeSet<Digest>,
}

impl Lists {
    /// Records that the blob `digest` has lost its last reference, and returns the chunks that it has referenced.
    pub(super) fn release_list(&mut self, digest: Digest) -> &[ContentId] {
        self.unread.remove(&digest);
        match self.referencing.remove(&digest) {
            true => &self.chunks[&digest],
            false => &[],
        }
    }

    /// Forgets the deleted blob `digest`.
    pub(super) fn remove_list(&mut self, digest: Digest) {
        self.chunks.remove(&digest);
    }
}

impl Content {
    /// Like [`Self::add_reference`], for a blob that a creator has uploaded. If it is the manifest of a list, the
    /// reference extends to its chunks.
    pub fn add_public_reference(&mut self, blob: ContentId, repair_at: Timestamp) {
        self.add_reference(blob, repair_at);
        if may_be_manifest(blob) {
            self.reference_chunks(blob.digest, repair_at);
        }
    }

    /// Records the chunks of the blob `digest`, which may be named as a list.
    pub fn record_list(&mut self, now: Timestamp, digest: Digest, data: &[u8]) {
        let size_bytes = data.len() as u64;
        if may_be_manifest(ContentId { digest, size_bytes }) || self.lists.unread.contains(&digest)
        {
            self.lists.chunks.insert(digest, list_chunks(data));
        }
        if self.lists.unread.remove(&digest) {
            self.reference_chunks(digest, now);
        }
    }

    /// Yields the blob `list`, and its chunks if they are known.
    pub fn iter_list_blobs(&self, list: Digest) -> impl Iterator<Item = Digest> {
        let chunks = self.lists.chunks.get(&list).into_iter().flatten();
        std::iter::once(list).chain(chunks.map(|chunk| chunk.digest))
    }

    /// Returns whether `list` and its chunks are known to be on disk. Reads it if its chunks are unknown.
    pub fn check_list(&mut self, context: &mut Context, list: ContentId) -> bool {
        if may_be_manifest(list) && !self.lists.chunks.contains_key(&list.digest) {
            self.read_list(context, list.digest);
            return false;
        }
        self.iter_list_blobs(list.digest)
            .all(|blob| self.is_durable(blob))
    }

    /// Returns whether a referenced list has the chunk `digest`.
    pub fn is_list_chunk(&self, digest: Digest) -> bool {
        let lists = self.lists.referencing.iter();
        (lists.flat_map(|list| &self.lists.chunks[list])).any(|chunk| chunk.digest == digest)
    }

    /// Returns whether any blob may be a chunk of a referenced list that has not been read.
    pub fn has_unread_lists(&self) -> bool {
        self.lists.unread.iter().any(|&list| !self.is_lost(list))
    }

    /// Yields the referenced lists that are on disk, and whose chunks are unknown.
    pub(super) fn iter_unread_lists(&self) -> impl Iterator<Item = Digest> {
        (self.lists.unread.iter().copied()).filter(|&list| self.is_durable(list))
    }

    pub(super) fn start_list_reads(&mut self, context: &mut Context) {
        for list in Vec::from_iter(self.iter_unread_lists().take(MAX_CONCURRENT_READ_COUNT)) {
            self.read_list(context, list);
        }
    }

    /// Records the chunks of a blob that is being written, if it is a referenced list.
    pub(super) fn examine_written_blob(&mut self, now: Timestamp, digest: Digest, data: &[u8]) {
        if self.lists.unread.contains(&digest) {
            self.record_list(now, digest, data);
        }
    }

    /// Handles the end of a read of any blob, whose `data` is `None` if the read has failed.
    pub(super) fn finish_list_read(
        &mut self,
        context: &mut Context,
        digest: Digest,
        data: Option<&[u8]>,
    ) {
        if (self.lists.reads.remove(&digest) || self.lists.unread.contains(&digest))
            && let Some(data) = data
        {
            self.record_list(context.now, digest, data);
            self.start_list_reads(context);
        }
    }

    fn read_list(&mut self, context: &mut Context, list: Digest) {
        if let Some(entry) = (self.entries.get_mut(&list)).filter(|entry| entry.is_durable()) {
            self.lists.reads.insert(list);
            entry.start_read(context, list);
        }
    }

    fn reference_chunks(&mut self, list: Digest, repair_at: Timestamp) {
        let Some(chunks) = self.lists.chunks.get(&list) else {
            self.lists.unread.insert(list);
            return;
        };
        if self.lists.referencing.insert(list) {
            for chunk in chunks.clone() {
                self.add_reference(chunk, repair_at);
            }
        }
    }
}
