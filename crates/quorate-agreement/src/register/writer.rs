//! Group commit. One write is in flight, it holds every changed record, and a vote counts and is
//! sent only after its write has succeeded.

use std::collections::BTreeSet;
use std::time::Duration;

use quorate_component::peers::timeouts::RECORD_WRITE_RETRY_DELAY;
use quorate_component::storage::{
    ACCEPTED_LOSS_KEY, RecordKey, UNSYNCED_COPY_KEY, WriteError, WriteId,
};
use quorate_types::ids::PartyId;
use quorate_types::time::{TICK_INTERVAL, Timestamp};

use super::Registers;
use super::incarnation::{Incarnation, IncarnationVector};
use super::key::RegisterKey;
use super::log::Subject;
use super::records::RecordName;
use super::retirement::UsableEpochs;
use super::vote::Vote;
use crate::register::context::{Action, Context};

/// Each write causes a message to every peer. Above [`MAX_UNPACED_PARTY_COUNT`], each further party
/// adds this pause between writes, which bounds the rate of vote messages that a party receives.
const BATCH_INTERVAL_PER_PARTY: Duration = Duration::from_micros(800);
const MAX_UNPACED_PARTY_COUNT: usize = 16;
/// After an idle time this many writes need no pause, so a lone register is not delayed.
const BURST_WRITE_COUNT: u32 = 6;

#[derive(Default)]
pub(super) struct Writer {
    dirty_records: BTreeSet<RecordName>,
    /// The keys of an earlier release. The write that stores their records under new keys deletes them.
    obsolete_keys: Vec<RecordKey>,
    /// Whether the first write after the sync has yet to delete [`ACCEPTED_LOSS_KEY`].
    pub has_accepted_loss_record: bool,
    /// The same for [`UNSYNCED_COPY_KEY`].
    pub has_copy_record: bool,
    /// Some dirty record is not deferred.
    is_write_needed: bool,
    pending_write: Option<PendingWrite>,
    /// Whether the last write has failed.
    pub has_failed: bool,
    /// How long it took while this process was running. A freeze says nothing about the disks.
    pub last_write_duration: Duration,
    retry_at: Timestamp,
    /// Until this time, votes are only recorded, so that they are evaluated and written as a batch.
    next_batch_at: Timestamp,
    /// When [`BURST_WRITE_COUNT`] writes are again possible without a pause.
    burst_restored_at: Timestamp,
    durable_vector: IncarnationVector,
    /// `Action::MarkDiskIntact` is due once a completed sync is durable.
    pub is_disk_damaged: bool,
}

struct PendingWrite {
    id: WriteId,
    tick_count: u32,
    names: BTreeSet<RecordName>,
    votes: Vec<(RegisterKey, Vote)>,
    vector: Option<IncarnationVector>,
    usable_epochs: Option<UsableEpochs>,
    follows_sync: bool,
}

impl Writer {
    /// Replaces the record at `obsolete_key` by the record `name`, atomically.
    pub(crate) fn move_record(&mut self, obsolete_key: RecordKey, name: RecordName) {
        self.obsolete_keys.push(obsolete_key);
        self.mark_dirty(name);
    }

    pub(crate) fn mark_dirty(&mut self, name: RecordName) {
        self.dirty_records.insert(name);
        self.is_write_needed = true;
    }

    pub(crate) fn mark_vote_dirty(&mut self, key: RegisterKey) {
        self.mark_dirty(RecordName::Subject(Subject::Register(key)));
    }

    /// Adds one tick to the duration of the write in flight.
    pub(crate) fn record_tick(&mut self) {
        if let Some(write) = &mut self.pending_write {
            write.tick_count = write.tick_count.saturating_add(1);
        }
    }

    pub(crate) fn is_batch_due(&self, now: Timestamp) -> bool {
        now >= self.next_batch_at
    }

    /// Adds `name` to the next write without causing one.
    pub(crate) fn defer_write(&mut self, name: RecordName) {
        self.dirty_records.insert(name);
    }

    /// Keeps the votes of the write in flight from being sent under a later incarnation.
    pub(crate) fn discard_unsent_votes(&mut self) {
        if let Some(write) = &mut self.pending_write {
            write.votes.clear();
        }
    }

    #[cfg(test)]
    pub(crate) fn is_idle(&self) -> bool {
        !self.is_write_needed && self.pending_write.is_none()
    }

    /// Returns whether the disk holds `incarnation` of `party`.
    pub(crate) fn is_recorded(&self, party: PartyId, incarnation: Incarnation) -> bool {
        self.durable_vector.get(&party) == Some(&incarnation)
    }
}

impl Registers {
    /// Returns whether the disk holds the decision of `key`.
    pub fn has_durable_decision(&self, key: RegisterKey) -> bool {
        let (is_decided, writer) = (self.get_decision(&key).is_some(), &self.writer);
        let name = RecordName::Subject(Subject::Register(key));
        is_decided
            && !writer.dirty_records.contains(&name)
            && (writer.pending_write.as_ref()).is_none_or(|write| !write.names.contains(&name))
    }

    /// Returns whether the last write has failed, so that this party casts no vote.
    pub fn has_failed_write(&self) -> bool {
        self.writer.has_failed
    }

    /// Handles the outcome of a write, and returns whether `id` belongs to the registers.
    pub fn handle_written(
        &mut self,
        context: &mut Context,
        id: WriteId,
        result: &Result<(), WriteError>,
    ) -> bool {
        let Some(mut write) = self.writer.pending_write.take_if(|write| write.id == id) else {
            return false;
        };
        self.writer.has_failed = result.is_err();
        self.writer.last_write_duration = TICK_INTERVAL * write.tick_count;
        if let Err(error) = result {
            tracing::warn!(%error, "this party cannot vote until a register write succeeds");
            self.writer.dirty_records.append(&mut write.names);
            self.writer.is_write_needed = true;
            self.writer.retry_at = context.now + RECORD_WRITE_RETRY_DELAY;
            return true;
        }
        self.writer.obsolete_keys = Vec::new();
        if let Some(vector) = write.vector {
            self.writer.durable_vector = vector;
        }
        if let Some(epochs) = write.usable_epochs {
            self.retirement.durable_epochs = epochs;
        }
        self.writer.has_accepted_loss_record &= !write.follows_sync;
        self.writer.has_copy_record &= !write.follows_sync;
        if write.follows_sync && std::mem::take(&mut self.writer.is_disk_damaged) {
            context.outbox.push_action(Action::MarkDiskIntact);
        }
        self.publish_votes(context, write.votes);
        true
    }

    pub(super) fn start_write(&mut self, context: &mut Context) {
        let writer = &mut self.writer;
        if !writer.is_write_needed
            || writer.pending_write.is_some()
            || context.now < writer.retry_at
            || !writer.is_batch_due(context.now)
        {
            return;
        }
        let paced_count = (context.peers.len() + 1).saturating_sub(MAX_UNPACED_PARTY_COUNT);
        let interval = BATCH_INTERVAL_PER_PARTY * paced_count as u32;
        writer.burst_restored_at = writer.burst_restored_at.max(context.now) + interval;
        let deficit = writer.burst_restored_at - context.now;
        writer.next_batch_at = context.now + deficit.saturating_sub(interval * BURST_WRITE_COUNT);
        writer.is_write_needed = false;
        let names = std::mem::take(&mut writer.dirty_records);
        let deletions = (self.writer.obsolete_keys.iter()).map(|key| (key.clone(), None));
        let ends_loss = self.writer.has_accepted_loss_record && self.is_synced();
        let ends_copy = self.writer.has_copy_record && self.is_synced();
        let records = deletions
            .chain(ends_copy.then(|| (UNSYNCED_COPY_KEY.into(), None)))
            .chain(ends_loss.then(|| (ACCEPTED_LOSS_KEY.into(), None)))
            .chain(names.iter().map(|name| self.encode_record(name)))
            .collect();
        let votes = names.iter().filter_map(|name| self.get_own_vote(name));
        let is_cast = |vote: &Vote| self.is_synced() && *vote != Vote::default();
        self.writer.pending_write = Some(PendingWrite {
            id: context.outbox.write_records(records),
            tick_count: 0,
            votes: votes.filter(|(_, vote)| is_cast(vote)).collect(),
            vector: names
                .contains(&RecordName::Incarnations)
                .then(|| self.incarnations.get_vector().clone()),
            usable_epochs: names
                .contains(&RecordName::UsableEpochs)
                .then(|| self.retirement.usable_epochs.clone()),
            follows_sync: self.is_synced(),
            names,
        });
    }

    /// Returns this party's vote if `name` is the record of an undecided register.
    pub(super) fn get_own_vote(&self, name: &RecordName) -> Option<(RegisterKey, Vote)> {
        let RecordName::Subject(Subject::Register(key)) = name else {
            return None;
        };
        let register = self.open_registers.get(key)?;
        Some((key.clone(), register.instance.vote.clone()))
    }
}
