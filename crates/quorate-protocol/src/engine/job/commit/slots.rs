//! The two snapshots of a job that a party keeps on disk.
//!
//! A snapshot is useful only while t+1 parties hold it. A party therefore never overwrites the one
//! that it knows to be committed, and any quorum can resume from that one or a later one.

use crate::action::Action;
use crate::context::Context;
use crate::engine::progress::Position;
use crate::engine::snapshot::CertifiedSnapshot;
use crate::ids::PlanDigest;
use crate::storage::BlobName;

/// Returns the digests in the blob names of a job's two slots. PRSS uses only the first. Each is
/// the second name of the other.
pub fn list_snapshot_names(plan: PlanDigest) -> [PlanDigest; 2] {
    let mut second = plan;
    second.0.0[31] ^= 1;
    [plan, second]
}

/// What is known about the slots.
#[derive(Default)]
pub(crate) struct Slots {
    positions: [Option<Position>; 2],
    /// The slot of the write in progress.
    written_slot: usize,
    unread_count: usize,
    /// The snapshots that have been read, until the job has chosen among them.
    loaded: Vec<CertifiedSnapshot>,
}

impl Slots {
    pub(crate) fn contains(&self, position: Position) -> bool {
        self.positions.contains(&Some(position))
    }

    /// Returns the position in the slot that does not hold `stored`.
    pub(crate) fn get_other_position(&self, stored: Option<Position>) -> Option<Position> {
        self.positions
            .into_iter()
            .filter(|&position| position != stored)
            .flatten()
            .max()
    }

    /// Returns the names to read.
    pub(crate) fn start_read(&mut self, plan: PlanDigest) -> [PlanDigest; 2] {
        self.unread_count = self.positions.len();
        list_snapshot_names(plan)
    }

    /// Returns the name to write, which is not that of `committed`.
    pub(crate) fn start_write(
        &mut self,
        plan: PlanDigest,
        committed: Option<Position>,
    ) -> PlanDigest {
        let [first, second] = self
            .positions
            .map(|position| (position.is_some() && position == committed, position));
        self.written_slot = usize::from(second < first);
        self.positions[self.written_slot] = None;
        list_snapshot_names(plan)[self.written_slot]
    }

    pub(crate) fn finish_write(&mut self, position: Position) {
        self.positions[self.written_slot] = Some(position);
    }

    /// Deletes the snapshot beside a committed `result`.
    pub(crate) fn delete_other(
        &mut self,
        context: &mut Context,
        plan: PlanDigest,
        result: Position,
    ) {
        for (position, name) in self.positions.iter_mut().zip(list_snapshot_names(plan)) {
            if position.take_if(|position| *position != result).is_some() {
                context
                    .outbox
                    .push_action(Action::DeleteBlob(BlobName::Checkpoint(name)));
            }
        }
    }

    /// Records the content of `slot`, which is `None` if it is missing or corrupted. Returns the
    /// positions in both slots once both have been read.
    pub(crate) fn finish_read(
        &mut self,
        slot: usize,
        certified: Option<&CertifiedSnapshot>,
        is_writing: bool,
    ) -> Option<[Option<Position>; 2]> {
        if !(is_writing && slot == self.written_slot) {
            self.positions[slot] = certified.map(|certified| certified.snapshot.position);
        }
        self.loaded.extend(certified.cloned());
        self.unread_count = self.unread_count.saturating_sub(1);
        (self.unread_count == 0).then_some(self.positions)
    }

    pub(crate) fn take_loaded_snapshots(&mut self) -> Vec<CertifiedSnapshot> {
        std::mem::take(&mut self.loaded)
    }
}
