//! The blobs with this party's reshared shares. No header has their digests, so a record names each of them.

use std::collections::BTreeMap;

use bytes::Bytes;
use quorate_component::storage::{RecordKey, StoredState, WriteId};
use quorate_transfer::content::{BlobKind, Content, Need};
use quorate_types::ids::{Digest, encode_value};
use quorate_types::time::Timestamp;

use super::replacement::Replacement;
use crate::context::Context;
use crate::inputs::PartId;

/// The module and the format version. [`Replacement::id`] follows, and the value is `(part, replacement, blob)`.
const RECORD_PREFIX: [u8; 2] = [b'i', 1];

/// A part, and a [`Replacement::id`].
type FileId = (PartId, Digest);

fn encode_key((_, id): FileId) -> RecordKey {
    [&RECORD_PREFIX[..], &id.0].concat()
}

fn decode_records(
    records: &BTreeMap<RecordKey, Bytes>,
) -> impl Iterator<Item = (PartId, Replacement, Digest)> {
    (records.range(RECORD_PREFIX.to_vec()..))
        .take_while(|(key, _)| key.starts_with(&RECORD_PREFIX))
        .filter_map(|(_, value)| postcard::from_bytes(value).ok())
}

/// Returns whether the `records` of a store name a reshared share of each part of the input with `header`, in a
/// content blob that `is_stored`. The fault tests count the copies of an input with it.
pub fn has_reshared_input(
    records: &BTreeMap<RecordKey, Bytes>,
    header: Digest,
    is_stored: impl Fn(Digest) -> bool,
) -> bool {
    let part_counts: BTreeMap<_, _> = decode_records(records)
        .filter(|&(part, _, blob)| part.header == header && is_stored(blob))
        .map(|(part, replacement, _)| (part.index, replacement.descriptor.part_count))
        .collect();
    part_counts.get(&0) == Some(&part_counts.len())
}

struct ShareFile {
    replacement: Replacement,
    blob: Digest,
    is_retained: bool,
}

impl ShareFile {
    /// Keeps the blob, which no header names until its sharing is decided, or leaves it to the sweep.
    fn set_retained(&mut self, context: &mut Context, content: &mut Content, is_retained: bool) {
        let need = Need::from_digest(BlobKind::Optional, self.blob);
        match (
            std::mem::replace(&mut self.is_retained, is_retained),
            is_retained,
        ) {
            (false, true) => content.add_need(need, context.now, context.now),
            (true, false) => {
                content.replace_input_pin(self.blob, Timestamp::default());
                content.remove_need(context, need);
            }
            _ => {}
        }
    }
}

pub(super) struct ShareFiles {
    files: BTreeMap<FileId, ShareFile>,
    /// The records that are not durable, each with its write unless that has failed.
    unwritten_records: BTreeMap<FileId, Option<WriteId>>,
}

impl ShareFiles {
    pub(super) fn new(stored: &StoredState) -> Self {
        let files = decode_records(&stored.records).map(|(part, replacement, blob)| {
            let file = ShareFile {
                replacement,
                blob,
                is_retained: false,
            };
            ((part, replacement.id), file)
        });
        Self {
            files: files.collect(),
            unwritten_records: BTreeMap::new(),
        }
    }

    pub(super) fn get_blob(&self, id: FileId) -> Option<Digest> {
        Some(self.files.get(&id)?.blob)
    }

    pub(super) fn count_unwritten_records(&self) -> usize {
        self.unwritten_records.len()
    }

    pub(super) fn iter_parts(&self) -> impl Iterator<Item = PartId> {
        self.files.keys().map(|&(part, _)| part)
    }

    /// Yields the sharings of `part` whose blob and record are durable.
    pub(super) fn iter_held_replacements(
        &self,
        content: &Content,
        part: PartId,
    ) -> impl Iterator<Item = Replacement> {
        (self
            .files
            .range((part, Digest::default())..=(part, Digest([u8::MAX; 32]))))
        .filter(|(id, file)| content.is_held(file.blob) && !self.unwritten_records.contains_key(id))
        .map(|(_, file)| file.replacement)
    }

    /// Stores this party's encrypted share `data` of `part`, whose digest is `blob`.
    pub(super) fn store_share(
        &mut self,
        context: &mut Context,
        content: &mut Content,
        (part, replacement): (PartId, Replacement),
        (blob, data): (Digest, Bytes),
    ) {
        let (id, now) = ((part, replacement.id), context.get_wall_time());
        let mut file = ShareFile {
            replacement,
            blob,
            is_retained: false,
        };
        file.set_retained(context, content, true);
        if let Some(mut previous) = self.files.insert(id, file) {
            previous.set_retained(context, content, false);
        }
        content.store_blob_with_priority(context, blob, data, now, u8::MAX);
        let write = write_record(context, id, &self.files[&id]);
        self.unwritten_records.insert(id, Some(write));
    }

    pub(super) fn handle_written(&mut self, write: WriteId, is_durable: bool) {
        (self.unwritten_records)
            .retain(|_, pending| pending.take_if(|id| *id == write).is_none() || !is_durable);
    }

    /// Leaves the blobs that `is_kept` rejects to the sweep, deletes the records of those that it has deleted,
    /// and repeats the failed writes of records.
    pub(super) fn update_retention(
        &mut self,
        context: &mut Context,
        content: &mut Content,
        is_kept: impl Fn(&Content, FileId) -> bool,
    ) {
        let mut deletions = Vec::new();
        self.files.retain(|&id, file| {
            file.set_retained(context, content, is_kept(content, id));
            if !file.is_retained && content.is_absent(file.blob) {
                deletions.push((encode_key(id), None));
                self.unwritten_records.remove(&id);
                return false;
            }
            true
        });
        if !deletions.is_empty() {
            context.outbox.write_records(deletions);
        }
        for (&id, write) in &mut self.unwritten_records {
            write.get_or_insert_with(|| write_record(context, id, &self.files[&id]));
        }
    }
}

fn write_record(context: &mut Context, id: FileId, file: &ShareFile) -> WriteId {
    let value = encode_value(&(id.0, file.replacement, file.blob));
    (context.outbox).write_records(vec![(encode_key(id), Some(value.into()))])
}
