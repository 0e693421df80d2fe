//! The blobs with this party's reshared shares. No header has their digests, so a record names each of them.

use std::collections::BTreeMap;

use bytes::Bytes;
use quorate_component::storage::{RecordKey, StoredState, WriteId};
use quorate_transfer::content::{BlobKind, Content, Need};
use quorate_types::ids::{Digest, encode_value};
use quorate_types::time::Timestamp;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::replacement::Replacement;
use crate::context::Context;
use crate::inputs::PartId;

/// A record's key is this byte, its kind and [`Replacement::id`]. The value is `(part, replacement, blob, owner)`.
const RECORD_MODULE: u8 = b'i';
/// The kind of the records of inherited inputs, whose owner is empty.
pub(super) const INPUT_RECORD_KIND: u8 = 1;

/// A part, and a [`Replacement::id`].
type FileId = (PartId, Digest);

fn encode_key(kind: u8, (_, id): FileId) -> RecordKey {
    [&[RECORD_MODULE, kind][..], &id.0].concat()
}

fn decode_records<Owner: DeserializeOwned>(
    records: &BTreeMap<RecordKey, Bytes>,
    kind: u8,
) -> impl Iterator<Item = (PartId, Replacement, Digest, Owner)> {
    (records.range(vec![RECORD_MODULE, kind]..vec![RECORD_MODULE, kind + 1]))
        .filter_map(|(_, value)| postcard::from_bytes(value).ok())
}

/// Returns whether the `records` of a store name a reshared share of each part of the input with `header`, in a
/// content blob that `is_stored`. The fault tests count the copies of an input with it.
pub fn has_reshared_input(
    records: &BTreeMap<RecordKey, Bytes>,
    header: Digest,
    is_stored: impl Fn(Digest) -> bool,
) -> bool {
    let part_counts: BTreeMap<_, _> = decode_records(records, INPUT_RECORD_KIND)
        .filter(|&(part, _, blob, ())| part.header == header && is_stored(blob))
        .map(|(part, replacement, ..)| (part.index, replacement.descriptor.part_count))
        .collect();
    part_counts.get(&0) == Some(&part_counts.len())
}

struct ShareFile<Owner> {
    owner: Owner,
    replacement: Replacement,
    blob: Digest,
    is_retained: bool,
}

impl<Owner> ShareFile<Owner> {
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

/// Each file has an `Owner`, which tells how long it is needed.
pub(crate) struct ShareFiles<Owner> {
    record_kind: u8,
    files: BTreeMap<FileId, ShareFile<Owner>>,
    /// The records that are not durable, each with its write unless that has failed.
    unwritten_records: BTreeMap<FileId, Option<WriteId>>,
}

impl<Owner: Serialize + DeserializeOwned> ShareFiles<Owner> {
    /// Restores the files whose records have `record_kind`, which is part of the stored format.
    pub(crate) fn new(stored: &StoredState, record_kind: u8) -> Self {
        let files =
            decode_records(&stored.records, record_kind).map(|(part, replacement, blob, owner)| {
                let file = ShareFile {
                    owner,
                    replacement,
                    blob,
                    is_retained: false,
                };
                ((part, replacement.id), file)
            });
        Self {
            record_kind,
            files: files.collect(),
            unwritten_records: BTreeMap::new(),
        }
    }

    pub(crate) fn get_blob(&self, id: FileId) -> Option<Digest> {
        Some(self.files.get(&id)?.blob)
    }

    pub(crate) fn count_unwritten_records(&self) -> usize {
        self.unwritten_records.len()
    }

    pub(crate) fn iter_parts(&self) -> impl Iterator<Item = PartId> {
        self.files.keys().map(|&(part, _)| part)
    }

    /// Yields the sharings of `part` whose blob and record are durable.
    pub(crate) fn iter_held_replacements(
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
    pub(crate) fn store_share(
        &mut self,
        context: &mut Context,
        content: &mut Content,
        (part, replacement, owner): (PartId, Replacement, Owner),
        (blob, data): (Digest, Bytes),
    ) {
        let (id, now) = ((part, replacement.id), context.get_wall_time());
        let mut file = ShareFile {
            owner,
            replacement,
            blob,
            is_retained: false,
        };
        file.set_retained(context, content, true);
        if let Some(mut previous) = self.files.insert(id, file) {
            previous.set_retained(context, content, false);
        }
        content.store_blob_with_priority(context, blob, data, now, u8::MAX);
        let write = write_record(context, (self.record_kind, id), &self.files[&id]);
        self.unwritten_records.insert(id, Some(write));
    }

    pub(crate) fn handle_written(&mut self, write: WriteId, is_durable: bool) {
        (self.unwritten_records)
            .retain(|_, pending| pending.take_if(|id| *id == write).is_none() || !is_durable);
    }

    /// Leaves the blobs that `is_kept` rejects to the sweep, deletes the records of those that it has deleted,
    /// and repeats the failed writes of records.
    pub(crate) fn update_retention(
        &mut self,
        context: &mut Context,
        content: &mut Content,
        is_kept: impl Fn(&Content, FileId, &Owner) -> bool,
    ) {
        let mut deletions = Vec::new();
        self.files.retain(|&id, file| {
            file.set_retained(context, content, is_kept(content, id, &file.owner));
            if !file.is_retained && content.is_absent(file.blob) {
                deletions.push((encode_key(self.record_kind, id), None));
                self.unwritten_records.remove(&id);
                return false;
            }
            true
        });
        if !deletions.is_empty() {
            context.outbox.write_records(deletions);
        }
        for (&id, write) in &mut self.unwritten_records {
            write.get_or_insert_with(|| {
                write_record(context, (self.record_kind, id), &self.files[&id])
            });
        }
    }
}

fn write_record(
    context: &mut Context,
    (kind, id): (u8, FileId),
    file: &ShareFile<impl Serialize>,
) -> WriteId {
    let value = encode_value(&(id.0, file.replacement, file.blob, &file.owner));
    (context.outbox).write_records(vec![(encode_key(kind, id), Some(value.into()))])
}
