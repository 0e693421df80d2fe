//! Starts the store of a party in a new roster epoch.
//!
//! An empty store cannot tell whether it is its party's first one or replaces a lost one. It therefore draws
//! a nonce, and the previous epoch decides one nonce per party. The store with that nonce starts from the
//! previous epoch's log, as does one that is provably the first. Any other one starts as a damaged disk. None votes
//! before it knows the decision, which could otherwise admit a later store.
//!
//! After the retirement no log is left to copy. A store that is provably the first one then syncs as an intact
//! disk, since it has forgotten no vote.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use quorate_agreement::register::{LogCopy, has_stored_decisions, has_stored_register};
use quorate_component::peers::timeouts::{PAGE_TIMEOUTS, RECORD_WRITE_RETRY_DELAY};
use quorate_component::retry::Backoff;
use quorate_component::storage::{
    ACCEPTED_LOSS_KEY, DiskCondition, FORCED_SEAL_KEY, RecordKey, StoredState, UNSYNCED_COPY_KEY,
    WriteId,
};
use quorate_types::ids::{Digest, PartyId, PartySet, encode_value};
use quorate_types::time::Timestamp;
use serde::{Deserialize, Serialize};

use super::Role;
use crate::action::Action;
use crate::directory::{JobRegister, JobRegisters, REMOVAL_RULES, is_drop_key, list_input_markers};
use crate::handover::keys::{build_retirement_key, build_seal_rules};
use crate::handover::message::{Answer, Progress, Query, Report};
use crate::handover::predecessor::Predecessor;

/// The key of the [`StoreState`]. The second byte is the version of its format.
const STATE_KEY: [u8; 2] = [b'h', 1];
/// A party allocates its IDs from 1 on.
pub(super) const WRITE_ID: WriteId = WriteId(0);

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum StoreState {
    /// The store has this nonce, and has not started.
    Pending(Digest),
    /// It counts as damaged, whatever the storage layer reports.
    Recovering,
    Active,
    /// Like `Pending`, and no other store of its party has run in this epoch or in a later one.
    First(Digest),
}

impl StoreState {
    /// A restored backup may have started after it was taken, so its nonce is void.
    fn read_record(stored: &StoredState) -> Option<Self> {
        let state: Self = postcard::from_bytes(stored.records.get(&STATE_KEY[..])?).ok()?;
        (stored.condition == DiskCondition::Intact || state.get_nonce().is_none()).then_some(state)
    }

    fn get_nonce(self) -> Option<Digest> {
        match self {
            Self::Pending(nonce) | Self::First(nonce) => Some(nonce),
            Self::Recovering | Self::Active => None,
        }
    }

    pub(super) fn encode_record(self) -> (RecordKey, Bytes) {
        (STATE_KEY.into(), encode_value(&self).into())
    }
}

/// Returns whether `records` are those of a store that has voted in an epoch after the first, or may.
pub fn is_store_active(records: &BTreeMap<RecordKey, Bytes>) -> bool {
    records.get(&STATE_KEY[..]) == Some(&StoreState::Active.encode_record().1)
}

/// Returns whether `records` consist of the mark of a store that was provably its party's first one.
pub fn has_only_first_mark(records: &BTreeMap<RecordKey, Bytes>) -> bool {
    let state = (records.get(&STATE_KEY[..])).and_then(|value| postcard::from_bytes(value).ok());
    records.len() == 1 && matches!(state, Some(StoreState::First(_)))
}

/// Returns whether `records` are from after the old parties signed the retirement of the previous epoch.
/// An earlier store may lack the inputs and results of that epoch, even if it is active.
pub fn has_stored_retirement(records: BTreeMap<RecordKey, Bytes>) -> bool {
    let stored = StoredState {
        records,
        ..StoredState::default()
    };
    has_stored_register(&stored, build_retirement_key())
}

/// Returns whether `records` have a vote for the seal of their epoch, or its decision.
pub fn has_stored_seal(records: BTreeMap<RecordKey, Bytes>) -> bool {
    let stored = StoredState {
        records,
        ..StoredState::default()
    };
    has_stored_register(&stored, build_seal_rules().seal_key)
}

/// Returns whether `stored` has been in use since the retirement of the previous epoch. One that has only learned
/// the retirement from its peers is not active.
pub fn is_from_after_retirement(stored: &StoredState) -> bool {
    is_store_active(&stored.records) && has_stored_register(stored, build_retirement_key())
}

fn is_early_backup(stored: &StoredState) -> bool {
    stored.condition == DiskCondition::Damaged && !is_from_after_retirement(stored)
}

/// Returns whether `stored` proves that its party has run in no later epoch on another disk. A store that
/// replaces a lost one after the seal learns the seal before it is intact.
pub(super) fn precedes_later_epochs(stored: &StoredState) -> bool {
    let has_accepted_loss = ([ACCEPTED_LOSS_KEY, FORCED_SEAL_KEY].iter())
        .any(|key| stored.records.contains_key(&key[..]));
    stored.condition == DiskCondition::Intact
        && !has_accepted_loss
        && !stored.records.contains_key(&UNSYNCED_COPY_KEY[..])
        && !has_stored_register(stored, build_seal_rules().seal_key)
        && (has_stored_decisions(stored)
            || matches!(StoreState::read_record(stored), Some(StoreState::First(_))))
}

/// Returns the write that precedes [`Action::MarkDiskIntact`] in every epoch but the first.
pub(super) fn build_recovery_end() -> Action {
    build_write(&[StoreState::Active.encode_record()])
}

fn build_write(records: &[(RecordKey, Bytes)]) -> Action {
    let records = records
        .iter()
        .cloned()
        .map(|(key, value)| (key, Some(value)));
    Action::WriteRecords {
        id: WRITE_ID,
        records: records.collect(),
    }
}

/// Follows the log of one old party at a time.
#[derive(Default)]
struct LogReader {
    log: LogCopy,
    source: Option<PartyId>,
    /// When the unanswered query times out.
    expires_at: Option<Timestamp>,
    backoff: Backoff,
    /// Whether the last page has reached the end of the log, and no status has arrived since.
    is_at_end: bool,
    has_reached_end: bool,
}

impl LogReader {
    /// Returns whether the copy has the digest of `report`. Otherwise it reads on, or from another source.
    fn advance_copy(
        &mut self,
        now: Timestamp,
        predecessor: &mut Predecessor,
        report: Option<&Report>,
    ) -> bool {
        let is_comparable = self.is_at_end && report.is_some();
        if is_comparable
            && report.is_some_and(|report| report.log_digest == self.log.compute_digest())
        {
            return true;
        }
        if self.source.is_none() || self.expires_at.take_if(|time| now >= *time).is_some() {
            if self.source.is_some() {
                self.backoff.record_failure(PAGE_TIMEOUTS);
            }
            *self = Self {
                source: predecessor.choose_source(now, self.source),
                backoff: self.backoff,
                ..Self::default()
            };
        }
        // A source whose log differs from the report gets one timeout to catch up.
        if self.expires_at.is_none() && self.source.is_some() && (is_comparable || !self.is_at_end)
        {
            self.expires_at = Some(now + self.backoff.get_delay(PAGE_TIMEOUTS));
            if !self.is_at_end {
                predecessor.send_query(self.source, Query::Log(self.log.get_position()));
            }
        }
        false
    }
}

/// A party of a proposed or decided epoch, until it starts.
pub(super) struct Activation {
    pub predecessor: Predecessor,
    /// Present once the epoch is decided and the store is open.
    pub stored: Option<StoredState>,
    pub actions: Vec<Action>,
    /// The size of the blobs that the store would accept, once it is measured.
    pub free_bytes: Option<u64>,
    /// Whether an earlier store of this process [`precedes_later_epochs`].
    pub has_unsealed_store: bool,
    lacks_space: bool,
    peers: PartySet,
    /// The nonce of a store that has none.
    new_nonce: Digest,
    reader: LogReader,
    unwritten_records: Vec<(RecordKey, Bytes)>,
    next_write_at: Timestamp,
}

impl Activation {
    /// Returns `None` if `role` is in the first epoch, whose stores need no activation.
    pub(super) fn new(role: &Role, new_nonce: Digest) -> Option<Self> {
        let (roster, party) = (&role.roster, role.party);
        Some(Self {
            predecessor: Predecessor::new(roster, party, &role.identity)?,
            stored: None,
            actions: Vec::new(),
            free_bytes: None,
            has_unsealed_store: false,
            lacks_space: false,
            peers: roster.get_parties().without_party(party),
            new_nonce,
            reader: LogReader::default(),
            unwritten_records: Vec::new(),
            next_write_at: Timestamp::default(),
        })
    }

    /// Handles an answer of the old `party`.
    pub(super) fn handle_answer(&mut self, now: Timestamp, party: PartyId, answer: Answer) {
        let reader = Some(&mut self.reader).filter(|reader| reader.source == Some(party));
        match (answer, reader) {
            (Answer::Status(status) | Answer::StatusWithRetention(status, _), reader) => {
                if let Some(reader) = reader
                    && reader.is_at_end
                    && reader.log.get_position() != status.log_end
                {
                    (reader.is_at_end, reader.expires_at) = (false, None);
                }
                self.predecessor.record_status(now, party, *status);
            }
            (Answer::Log(page), Some(reader)) => {
                let is_last = !page.has_more_entries;
                if reader.log.apply_page(&REMOVAL_RULES, page) {
                    (reader.is_at_end, reader.expires_at) = (is_last, None);
                    reader.has_reached_end |= is_last;
                }
            }
            _ => {}
        }
    }

    pub(super) fn handle_written(&mut self, now: Timestamp, has_succeeded: bool) {
        let records = std::mem::take(&mut self.unwritten_records);
        let Some(stored) = self.stored.as_mut().filter(|_| has_succeeded) else {
            self.next_write_at = now + RECORD_WRITE_RETRY_DELAY;
            return;
        };
        let has_new_nonce = [StoreState::Pending, StoreState::First]
            .iter()
            .any(|build_state| records.contains(&build_state(self.new_nonce).encode_record()));
        if has_new_nonce && stored.condition == DiskCondition::Damaged {
            // The mark must follow the new nonce. It has no completion, so the repeated write stands for one.
            self.actions.push(Action::MarkDiskIntact);
            stored.condition = DiskCondition::Intact;
            return self.start_write(records);
        }
        stored.records.extend(records);
    }

    /// Takes the next step, and returns what the party starts with once it may.
    pub(super) fn advance_state(
        &mut self,
        now: Timestamp,
        is_predecessor_retired: bool,
        linked_peers: PartySet,
    ) -> Option<StoredState> {
        let state = self.stored.as_ref().and_then(StoreState::read_record);
        let has_accepted_loss = (self.stored.as_ref())
            .is_some_and(|stored| stored.records.contains_key(&ACCEPTED_LOSS_KEY[..]));
        let nonce = match state {
            // The store is about to learn the retirement from its peers, and must not then pass for a later backup.
            Some(StoreState::Active) if self.stored.as_ref().is_some_and(is_early_backup) => {
                if self.unwritten_records.is_empty() && now >= self.next_write_at {
                    self.start_write(vec![StoreState::Recovering.encode_record()]);
                }
                return None;
            }
            Some(StoreState::Active) => return self.stored.take(),
            // A store that has learned nothing from its peers copies the predecessor's log, whatever its nonce.
            _ if has_accepted_loss
                && (is_predecessor_retired
                    || self.stored.as_ref().is_some_and(has_stored_decisions)) =>
            {
                self.actions.push(build_recovery_end());
                return self.stored.take();
            }
            Some(StoreState::Recovering) if !has_accepted_loss => {
                let condition = DiskCondition::Damaged;
                return Some(StoredState {
                    condition,
                    ..self.stored.take()?
                });
            }
            Some(state) if self.unwritten_records.is_empty() => state.get_nonce(),
            _ => None,
        };
        let parameters = self.predecessor.roster.get_parameters();
        let decision =
            (self.predecessor).find_common_value(parameters.threshold + 1, |status| status.nonce);
        let report = (self.predecessor)
            .find_common_value(parameters.get_quorum_size(), |status| {
                status.report.as_ref()
            })
            .cloned();
        let mut is_copied = false;
        if !is_predecessor_retired {
            is_copied = self
                .reader
                .advance_copy(now, &mut self.predecessor, report.as_ref());
            let is_ready = self.reader.has_reached_end && self.check_space();
            let progress = Progress {
                is_ready,
                preparation: is_ready.then_some(self.predecessor.preparation),
                readiness: (is_ready && nonce.is_some()).then_some(self.predecessor.readiness),
                linked_peers,
                nonce,
                is_complete: false,
                awaited_banks: None,
            };
            self.predecessor.announce_progress(now, progress);
        }
        if self.stored.is_none() || !self.unwritten_records.is_empty() || now < self.next_write_at {
            return None;
        }
        let is_marked = matches!(state, Some(StoreState::First(_)));
        let is_first = self.has_unsealed_store && self.stored.as_ref()?.is_new;
        // Another store's nonce shows that the mark is from a copy of an earlier state.
        let is_only_store = is_marked && decision.flatten().is_none();
        if is_first && !is_marked {
            self.start_write(vec![StoreState::First(self.new_nonce).encode_record()]);
        } else if nonce.is_none() {
            self.start_write(vec![StoreState::Pending(self.new_nonce).encode_record()]);
        } else if is_predecessor_retired && (is_only_store || decision == Some(nonce)) {
            self.start_write(vec![StoreState::Active.encode_record()]);
        } else if is_predecessor_retired
            || (decision? != nonce && !is_only_store && !has_accepted_loss)
        {
            self.start_write(vec![StoreState::Recovering.encode_record()]);
        } else if is_copied {
            self.start_write(self.encode_handover(&report?));
        }
        None
    }

    /// Returns whether the store can take the blobs and the log of an old party.
    fn check_space(&mut self) -> bool {
        let Some((free_bytes, blob_bytes)) =
            (self.free_bytes).zip(self.predecessor.estimate_blob_bytes())
        else {
            return false;
        };
        let required_bytes = blob_bytes.saturating_add(self.reader.log.get_read_bytes());
        let has_space = free_bytes > required_bytes;
        if !std::mem::replace(&mut self.lacks_space, !has_space) && !has_space {
            tracing::warn!(
                required_bytes,
                free_bytes,
                "this party is not ready for the change of the parties: its new store needs \
                 required_bytes within quota_bytes and beyond reserve_bytes"
            );
        }
        has_space
    }

    fn encode_handover(&self, report: &Report) -> Vec<(RecordKey, Bytes)> {
        let dropped_keys = BTreeSet::from_iter(
            (report.reopened_jobs.iter()).map(|id| id.to_register_key(JobRegister::Closing)),
        );
        let markers = list_input_markers(&self.reader.log);
        let input_groups = BTreeSet::from_iter(markers.iter().map(|(key, _)| key.group.clone()));
        let mut records = self.reader.log.encode_records(
            markers,
            |key| {
                !dropped_keys.contains(key)
                    && (!is_drop_key(key) || input_groups.contains(&key.group))
            },
            (
                Digest::from_value("quorate v4 handover", report),
                self.peers,
            ),
        );
        records.push(StoreState::Active.encode_record());
        records
    }

    fn start_write(&mut self, records: Vec<(RecordKey, Bytes)>) {
        self.actions.push(build_write(&records));
        self.unwritten_records = records;
    }
}
