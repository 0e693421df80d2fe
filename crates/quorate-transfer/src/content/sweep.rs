//! Deletes the blobs without a need. A pin keeps one for a time, such as an upload that no decision names yet.

use quorate_component::storage::{BlobName, RecordKey, StoredState};
use quorate_types::ids::{Digest, encode_value};
use quorate_types::time::Timestamp;

use super::Content;
use super::entries::{FileState, Index};
use crate::content::context::{Action, Context};

/// The module and the format version. The digest of the blob follows, and the value is the end of its pin.
const RECORD_PREFIX: [u8; 2] = [b'c', 1];

fn encode_key(digest: Digest) -> RecordKey {
    [&RECORD_PREFIX[..], &digest.0].concat()
}

impl Content {
    /// Keeps a blob until the sweep horizon passes `pinned_until`.
    pub fn pin_blob(&mut self, digest: Digest, pinned_until: Timestamp) {
        self.entries.update_entry(digest, |entry| {
            entry.pinned_until = entry.pinned_until.max(pinned_until)
        });
    }

    /// Like [`Self::pin_blob`], and also for later starts. Nothing else tells a restarted party why it has the blob.
    pub fn pin_blob_durably(
        &mut self,
        context: &mut Context,
        digest: Digest,
        pinned_until: Timestamp,
    ) {
        self.pin_blob(digest, pinned_until);
        let stored_time = self.durable_pins.entry(digest).or_default();
        *stored_time = pinned_until.max(*stored_time);
        let record = (encode_key(digest), Some(encode_value(stored_time).into()));
        context.outbox.write_records(vec![record]);
    }

    /// Replaces the pins of a blob that a slot has named, and those of its shares.
    pub fn replace_input_pin(&mut self, digest: Digest, pinned_until: Timestamp) {
        for digest in self.iter_share_blobs(digest).chain([digest]) {
            self.entries.update_entry(digest, |entry| {
                (entry.pinned_until, entry.is_input) = (pinned_until, true)
            });
        }
    }

    /// Pins every blob that may be an undecided upload.
    pub fn pin_unreferenced(&mut self, pinned_until: Timestamp) {
        for digest in Vec::from_iter(self.entries.iter_index(Index::Released)) {
            if !self.entries.get_entry(digest).is_input {
                self.pin_blob(digest, pinned_until);
            }
        }
    }

    pub(super) fn restore_pins(&mut self, stored: &StoredState) {
        let keys = encode_key(Digest::default())..=encode_key(Digest([u8::MAX; 32]));
        for (key, value) in stored.records.range(keys) {
            if let Some((&digest, pinned_until)) =
                key.last_chunk().zip(postcard::from_bytes(value).ok())
            {
                self.pin_blob(Digest(digest), pinned_until);
                self.durable_pins.insert(Digest(digest), pinned_until);
            }
        }
    }

    /// Deletes the blobs without a need whose pins end before `horizon`. With `has_unknown_needs`, a job may
    /// need any program, table or list, so only inputs are deleted. The same holds while a needed blob may name others.
    pub fn sweep_blobs(
        &mut self,
        context: &mut Context,
        horizon: Timestamp,
        has_unknown_needs: bool,
    ) {
        let iter_headers = || self.entries.iter_index(Index::UnknownShares);
        // Small shares of different inputs can be equal, so such a header may name even a released one.
        if iter_headers().any(|header| !self.is_absent(header)) {
            return;
        }
        let has_unknown_needs = has_unknown_needs
            || self.has_unread_lists()
            || iter_headers().any(|header| !self.is_lost(header));
        let is_expired = |&digest: &Digest| {
            let entry = self.entries.get_entry(digest);
            entry.pinned_until < horizon
                && entry.unwritten_data.is_none()
                && !entry.is_reading
                && (entry.is_input || !has_unknown_needs)
        };
        for digest in Vec::from_iter(self.entries.iter_index(Index::Released).filter(is_expired)) {
            let entry = self.entries.get_entry(digest);
            assert!(!entry.is_needed(), "the sweep has the needed blob {digest}");
            // A write can fail after it has created the file.
            if entry.file != FileState::Absent || entry.has_failed_write {
                (context.outbox).push_action(Action::DeleteBlob(BlobName::Content(digest)));
            }
            self.entries.remove_entry(digest);
        }
        let expired = (self.durable_pins).extract_if(.., |_, pinned_until| *pinned_until < horizon);
        let records = Vec::from_iter(expired.map(|(digest, _)| (encode_key(digest), None)));
        if !records.is_empty() {
            context.outbox.write_records(records);
        }
    }
}
