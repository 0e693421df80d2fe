//! Small blobs that each party derives from its log, and must store in order to free space.
//!
//! No peer may have one either, so its data stays in memory until the disk has accepted its file. On request,
//! a copy in the record log, for which the disk keeps a reserve, takes the place of that file.

use std::collections::BTreeMap;

use bytes::Bytes;
use quorate_component::storage::{RecordKey, StoredState, WriteId};
use quorate_types::ids::Digest;
use quorate_types::time::Timestamp;

use super::Content;
use crate::content::context::Context;

/// The module and the kind of record. The digest of the blob follows, and the value is its content.
const RECORD_PREFIX: [u8; 2] = [b'c', 2];

fn encode_key(digest: Digest) -> RecordKey {
    [&RECORD_PREFIX[..], &digest.0].concat()
}

/// Whether the record log has a copy.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum LogState {
    Absent,
    Writing(WriteId),
    Durable,
}

pub(super) type DerivedBlobs = BTreeMap<Digest, (Bytes, LogState)>;

impl Content {
    /// Writes `data`, unless the blob is held, and repeats that until it succeeds or the blob is swept.
    pub fn store_derived_blob(&mut self, context: &mut Context, digest: Digest, data: Bytes) {
        if !self.is_held(digest) && !self.derived_blobs.contains_key(&digest) {
            (self.derived_blobs).insert(digest, (data.clone(), LogState::Absent));
            // Hundreds can be queued at once, and no client waits for them.
            let now = context.get_wall_time();
            self.store_blob_with_priority(context, digest, data, now, u8::MAX);
        }
    }

    /// Like [`Self::store_derived_blob`], but logs a copy if the last write of the file has failed.
    /// Returns whether either is durable. The caller repeats the call until then.
    pub fn store_essential_blob(
        &mut self,
        context: &mut Context,
        digest: Digest,
        data: Bytes,
    ) -> bool {
        if self.is_durable(digest) {
            return true;
        }
        self.store_derived_blob(context, digest, data);
        let has_failed_write = self.entries.get_entry(digest).has_failed_write;
        (self.derived_blobs.get_mut(&digest)).is_some_and(|(data, state)| {
            if has_failed_write && *state == LogState::Absent {
                let record = (encode_key(digest), Some(data.clone()));
                *state = LogState::Writing(context.outbox.write_records(vec![record]));
            }
            *state == LogState::Durable
        })
    }

    pub(super) fn restore_derived_blobs(&mut self, stored: &StoredState) {
        let keys = encode_key(Digest::default())..=encode_key(Digest([u8::MAX; 32]));
        for (_, data) in stored.records.range(keys) {
            let digest = Digest::from_bytes(data);
            self.entries.insert_entry(digest, |_| ());
            (self.derived_blobs).insert(digest, (data.clone(), LogState::Durable));
        }
    }

    /// Handles the outcome of any write that is not that of a file.
    pub(super) fn finish_logged_copy(&mut self, write: WriteId, is_written: bool) {
        let mut states = self.derived_blobs.values_mut().map(|(_, state)| state);
        if let Some(state) = states.find(|state| **state == LogState::Writing(write)) {
            *state = match is_written {
                true => LogState::Durable,
                false => LogState::Absent,
            };
        }
    }

    /// Drops the data and the logged copy of `digest`, if it is a derived blob.
    pub(super) fn remove_derived_blob(&mut self, context: &mut Context, digest: Digest) {
        if (self.derived_blobs.remove(&digest)).is_some_and(|(_, state)| state != LogState::Absent)
        {
            (context.outbox).write_records(vec![(encode_key(digest), None)]);
        }
    }

    /// Writes the files of the derived blobs again, and drops those that have been swept.
    pub(super) fn rewrite_derived_blobs(&mut self, context: &mut Context) {
        for (digest, (data, _)) in self.derived_blobs.clone() {
            match self.entries.contains_entry(digest) {
                true => self.store_blob(context, digest, data, Timestamp::default()),
                false => self.remove_derived_blob(context, digest),
            }
        }
    }
}
