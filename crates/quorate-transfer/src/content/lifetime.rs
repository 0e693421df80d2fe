//! How long a blob is kept: references, pins and the sweep.

use itertools::Itertools;
use quorate_component::action::CLIENT_PRIORITY;
use quorate_component::peers::timeouts::REPAIR_DELAY;
use quorate_component::storage::BlobName;
use quorate_types::ids::Digest;
use quorate_types::time::Timestamp;

use super::{Content, ContentId, EXPEDITED_ITEM_COUNT, Event, FileState, Urgency};
use crate::content::context::{Action, Context};

impl Content {
    /// Makes the party hold the blob. If it is missing at `repair_at`, it is fetched.
    pub fn add_reference(&mut self, id: ContentId, repair_at: Timestamp) {
        let entry = self.entries.entry(id.digest).or_default();
        entry.size_bytes = id.size_bytes;
        entry.reference_count += 1;
        self.sweep_candidates.remove(&id.digest);
        let is_foreign = self.inherited.foreign_blobs.contains(&id.digest);
        if !entry.is_durable() && entry.unwritten_data.is_none() && !is_foreign {
            let is_lost = repair_at < self.recovery_ends_at;
            let not_before = if is_lost {
                Timestamp::default()
            } else {
                repair_at
            };
            self.fetcher.add_blob(id, Urgency::LOWEST, not_before);
            if entry.reference_count == 1 {
                let earliest_time =
                    Timestamp::default() + (repair_at - (Timestamp::default() + REPAIR_DELAY));
                self.fetcher.set_reference_time(id.digest, earliest_time);
            }
        }
    }

    /// Reverts one [`Self::add_reference`], and pins the blob until now.
    pub fn remove_reference(&mut self, context: &mut Context, digest: Digest) {
        let mut digests = vec![digest];
        while let Some(digest) = digests.pop() {
            let Some(entry) = self.entries.get_mut(&digest) else {
                continue;
            };
            entry.pinned_until = entry.pinned_until.max(context.get_wall_time());
            entry.reference_count = entry.reference_count.saturating_sub(1);
            if entry.reference_count == 0 {
                entry.load_priority = None;
                self.sweep_candidates.insert(digest);
                self.events.push_back(Event::Released(digest));
                self.fetcher.remove_blob(context, digest);
                digests.extend(self.lists.release_list(digest).iter().map(|id| id.digest));
            }
        }
    }

    /// Returns a time before which no blob of [`Self::get_missing_count`] had a reference, if there is any.
    pub fn find_oldest_missing_time(&self) -> Option<Timestamp> {
        let blobs = self.fetcher.iter_reference_times();
        let referenced = blobs.filter(|(digest, _)| !self.volatile_fetches.contains(digest));
        let times = Vec::from_iter(referenced.map(|(_, time)| time));
        // The files that are being written or checked may be of any age.
        let has_others = self.get_missing_count() > times.len();
        (times.into_iter().chain(has_others.then(Timestamp::default))).min()
    }

    /// Fetches the oldest missing blobs like those that a client waits for.
    pub fn expedite_repair(&mut self) {
        let blobs = self.fetcher.iter_reference_times().filter(|&(digest, _)| {
            !self.volatile_fetches.contains(&digest) && !self.is_unavailable(digest)
        });
        let oldest =
            blobs.k_smallest_by_key(EXPEDITED_ITEM_COUNT, |&(digest, time)| (time, digest));
        for (digest, _) in Vec::from_iter(oldest) {
            (self.fetcher).raise_urgency(digest, Urgency::Needed(CLIENT_PRIORITY));
        }
    }

    /// Returns whether no responsive peer has a missing blob.
    pub fn is_unavailable(&self, digest: Digest) -> bool {
        self.fetcher.is_unavailable(digest)
    }

    /// Returns whether the blob has a reference.
    pub fn is_referenced(&self, digest: Digest) -> bool {
        (self.entries.get(&digest)).is_some_and(|entry| entry.reference_count > 0)
    }

    /// Repairs a missing blob before those with a greater `rank` or with none.
    pub fn prioritize_repair(&mut self, digest: Digest, rank: u64) {
        self.fetcher.raise_urgency(digest, Urgency::Repair(rank));
    }

    /// Keeps a blob that no peer has until [`Self::release_private_blob`].
    pub fn retain_private_blob(&mut self, digest: Digest) {
        self.entries.entry(digest).or_default().is_private = true;
        if !self.is_durable(digest) {
            self.missing_private_blobs.insert(digest);
        }
    }

    /// Reverts [`Self::retain_private_blob`], and pins the blob only until `now`.
    pub fn release_private_blob(&mut self, now: Timestamp, digest: Digest) {
        self.unpin_blob(digest);
        self.pin_blob(digest, now);
        self.missing_private_blobs.remove(&digest);
        if let Some(entry) = self.entries.get_mut(&digest) {
            entry.is_private = false;
            self.sweep_candidates.insert(digest);
        }
    }

    /// Keeps an unreferenced blob until the sweep horizon passes `pinned_until`.
    pub fn pin_blob(&mut self, digest: Digest, pinned_until: Timestamp) {
        if let Some(entry) = self.entries.get_mut(&digest) {
            entry.pinned_until = entry.pinned_until.max(pinned_until);
        }
    }

    /// Leaves the lifetime of a referenced input blob to its references.
    pub fn unpin_blob(&mut self, digest: Digest) {
        if let Some(entry) = self.entries.get_mut(&digest) {
            entry.pinned_until = Timestamp::default();
            entry.is_input = true;
        }
    }

    /// Keeps every unreferenced blob that may be an undecided upload until the sweep horizon passes `pinned_until`.
    pub fn pin_unreferenced(&mut self, pinned_until: Timestamp) {
        for entry in self.entries.values_mut() {
            if entry.reference_count == 0 && !entry.is_input {
                entry.pinned_until = entry.pinned_until.max(pinned_until);
            }
        }
    }

    /// Deletes the unreferenced blobs whose pin ends before `horizon`. With `has_unknown_references`, a job
    /// may need any program, table or list, so only inputs are deleted.
    pub fn sweep_blobs(
        &mut self,
        context: &mut Context,
        horizon: Timestamp,
        has_unknown_references: bool,
    ) {
        self.sweep_pins(context, horizon);
        let has_unknown_references = has_unknown_references || self.has_unread_lists();
        self.sweep_candidates.retain(|digest| {
            let entry = self.entries.get(digest);
            let Some(entry) = entry.filter(|entry| entry.reference_count == 0 && !entry.is_private)
            else {
                return false;
            };
            if entry.pinned_until >= horizon
                || entry.unwritten_data.is_some()
                || entry.is_reading
                || (has_unknown_references && !entry.is_input)
            {
                return true;
            }
            // A write can fail after it has created the file.
            if entry.file != FileState::Absent || entry.has_failed_write {
                let name = BlobName::Content(*digest);
                context.outbox.push_action(Action::DeleteBlob(name));
            }
            self.entries.remove(digest);
            self.lists.remove_list(*digest);
            false
        });
    }
}
