//! The two snapshots of a job that a party keeps on disk.
//!
//! A snapshot is useful only while t+1 parties hold it. A party therefore never overwrites the one
//! that it knows to be committed, and any quorum can resume from that one or a later one.

use crate::action::Action;
use crate::context::Context;
use crate::engine::job::Job;
use crate::engine::progress::Mark;
use crate::engine::shared::Shared;
use crate::engine::snapshot::CertifiedSnapshot;
use crate::ids::Digest;
use crate::storage::BlobName;

/// Returns the digests in the blob names of a job's two slots. PRSS uses only the first. Each is
/// the second name of the other.
pub fn list_snapshot_names(plan: Digest) -> [Digest; 2] {
    let mut second = plan;
    second.0[31] ^= 1;
    [plan, second]
}

/// What is known about the slots.
#[derive(Default)]
pub struct Slots {
    marks: [Option<Mark>; 2],
    /// The slot of the write in progress.
    written_slot: usize,
    unread_count: usize,
    /// The snapshots that have been read, until the job has chosen among them.
    pub loaded: Vec<CertifiedSnapshot>,
}

impl Slots {
    pub fn contains(&self, mark: Mark) -> bool {
        self.marks.contains(&Some(mark))
    }

    /// Returns the mark in the slot that does not hold `stored`.
    pub fn get_other_mark(&self, stored: Option<Mark>) -> Option<Mark> {
        self.marks
            .into_iter()
            .filter(|&mark| mark != stored)
            .flatten()
            .max()
    }

    /// Returns the names to read.
    pub fn start_read(&mut self, plan: Digest) -> [Digest; 2] {
        self.unread_count = self.marks.len();
        list_snapshot_names(plan)
    }

    /// Returns the name to write, which is not that of `committed`.
    pub fn start_write(&mut self, plan: Digest, committed: Option<Mark>) -> Digest {
        let [first, second] = self
            .marks
            .map(|mark| (mark.is_some() && mark == committed, mark));
        self.written_slot = usize::from(second < first);
        self.marks[self.written_slot] = None;
        list_snapshot_names(plan)[self.written_slot]
    }

    pub fn finish_write(&mut self, mark: Mark) {
        self.marks[self.written_slot] = Some(mark);
    }

    /// Deletes the snapshot beside a committed `result`.
    pub fn delete_other(&mut self, context: &mut Context, plan: Digest, result: Mark) {
        for (mark, name) in self.marks.iter_mut().zip(list_snapshot_names(plan)) {
            if mark.take_if(|mark| *mark != result).is_some() {
                context
                    .outbox
                    .push_action(Action::DeleteBlob(BlobName::Checkpoint(name)));
            }
        }
    }
}

impl Job {
    /// Records the content of a slot, which is `None` if it is missing or corrupted.
    pub(super) fn record_slot(
        &mut self,
        context: &mut Context,
        shared: &mut Shared,
        slot: usize,
        certified: Option<CertifiedSnapshot>,
    ) {
        let is_writing = self.commit.has_pending_write();
        let Some(slots) = &mut self.commit.slots else {
            return;
        };
        if !(is_writing && slot == slots.written_slot) {
            slots.marks[slot] = certified.as_ref().map(|certified| certified.snapshot.mark);
        }
        slots.loaded.extend(certified);
        slots.unread_count = slots.unread_count.saturating_sub(1);
        if slots.unread_count == 0 {
            let marks = slots.marks;
            self.finish_slot_read(context, shared, marks);
            let latest_attempt = marks.into_iter().flatten().map(|mark| mark.attempt).max();
            self.follow_attempt(context, shared, latest_attempt.unwrap_or(0));
        }
    }
}
