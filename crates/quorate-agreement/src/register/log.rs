//! Decisions and tombstones, numbered in the order in which this party learned them.
//!
//! A peer keeps a cursor into this order, so catching up costs only what it has not read yet.

use std::collections::{BTreeMap, btree_map};
use std::ops::Bound;

use bytes::Bytes;
use quorate_types::ids::Digest;
use serde::{Deserialize, Serialize};

use super::key::RegisterKey;
use super::retirement::UsableEpochs;
use super::vote::MOVED;

/// The number of starts of this party that a peer's cursor survives.
const MAX_SEGMENT_COUNT: usize = 64;

/// What a log entry is about.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Subject {
    Register(RegisterKey),
    Group(Bytes),
    /// The group has ended, and the value stands for its decisions until a tombstone replaces it.
    Archive(Bytes),
    /// The epochs outside this set are retired. The value is empty.
    Retirement(UsableEpochs),
}

/// The decision of a register, or a [removal](super::removal).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Entry {
    pub subject: Subject,
    pub value: Bytes,
}

/// An entry as it is sent to a peer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct CertifiedEntry {
    pub entry: Entry,
    /// The encoded certificate of a removal, if the sender has one.
    pub certificate: Option<Bytes>,
}

/// A position in the log of one party.
///
/// A crash or a rollback truncates the log, and the next start reuses the sequence numbers. So each
/// start opens a segment with a random ID, and a cursor is valid only up to the end of its segment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Cursor {
    pub segment: u64,
    pub sequence: u64,
}

#[derive(Default)]
pub(super) struct DecisionLog {
    /// The sequence number and the value of every entry.
    entries: BTreeMap<Subject, (u64, Bytes)>,
    subjects: BTreeMap<u64, Subject>,
    /// The start of each segment, oldest first.
    pub segments: Vec<Cursor>,
    /// The XOR of the hashes of all entries, which is independent of their order.
    digest: u128,
    /// By the sequence number of the removal.
    certificates: BTreeMap<u64, Bytes>,
    certificate_bytes: usize,
}

impl DecisionLog {
    pub(crate) fn get_digest(&self) -> u128 {
        self.digest
    }

    pub(crate) fn get_entry(&self, subject: &Subject) -> Option<&(u64, Bytes)> {
        self.entries.get(subject)
    }

    pub(crate) fn get_decision(&self, key: &RegisterKey) -> Option<&Bytes> {
        let (_, value) = self.get_entry(&Subject::Register(key.clone()))?;
        (*value != MOVED).then_some(value)
    }

    pub(crate) fn get_tombstone(&self, group: Bytes) -> Option<&Bytes> {
        let (_, value) = self.get_entry(&Subject::Group(group))?;
        Some(value)
    }

    /// Returns the decision, the tombstone or the archive entry that ends voting on `key`.
    pub(super) fn find_outcome(&self, key: &RegisterKey) -> Option<Entry> {
        let find_entry = |subject| {
            let value = self.get_entry(&subject)?.1.clone();
            Some(Entry { subject, value })
        };
        if let Some(decision) = find_entry(Subject::Register(key.clone())) {
            return Some(decision);
        }
        let parent = key.get_parent_group();
        let subjects = [
            Some(Subject::Group(key.group.clone())),
            parent.clone().map(Subject::Group),
            Some(Subject::Archive(
                parent.unwrap_or_else(|| key.group.clone()),
            )),
        ];
        subjects.into_iter().flatten().find_map(find_entry)
    }

    /// Iterates over the decisions from `first` on, in key order.
    pub(crate) fn iter_decisions(
        &self,
        first: RegisterKey,
    ) -> impl Iterator<Item = (&RegisterKey, &Bytes)> {
        let entries = self.entries.range(Subject::Register(first)..);
        let entries = entries.filter(|(_, (_, value))| *value != MOVED);
        entries.map_while(|(subject, (_, value))| match subject {
            Subject::Register(key) => Some((key, value)),
            _ => None,
        })
    }

    /// Iterates over the tombstones from the group `first` on, in group order.
    pub(crate) fn iter_tombstones(&self, first: Bytes) -> impl Iterator<Item = (&Bytes, &Bytes)> {
        let entries = self.entries.range(Subject::Group(first)..);
        entries.map_while(|(subject, (_, value))| match subject {
            Subject::Group(group) => Some((group, value)),
            _ => None,
        })
    }

    /// Iterates over the archive entries, in group order.
    pub(super) fn iter_archive_entries(&self) -> impl Iterator<Item = (&Bytes, &Bytes)> {
        let entries = self.entries.range(Subject::Archive(Bytes::new())..);
        entries.map_while(|(subject, (_, value))| match subject {
            Subject::Archive(group) => Some((group, value)),
            _ => None,
        })
    }

    /// Iterates over the retirements, none of which implies another.
    pub(super) fn iter_retirements(&self) -> impl Iterator<Item = &UsableEpochs> {
        let entries = self
            .entries
            .range(Subject::Retirement(UsableEpochs::default())..);
        entries.map_while(|(subject, _)| match subject {
            Subject::Retirement(epochs) => Some(epochs),
            _ => None,
        })
    }

    /// Returns whether the log has an entry of `subject`, or one that supersedes it.
    pub(super) fn is_settled(&self, subject: &Subject) -> bool {
        match subject {
            Subject::Register(key) => self.find_outcome(key).is_some(),
            Subject::Group(group) | Subject::Archive(group) => {
                self.entries.contains_key(subject) || self.get_tombstone(group.clone()).is_some()
            }
            Subject::Retirement(epochs) => self.iter_retirements().any(|own| own.is_subset(epochs)),
        }
    }

    pub(super) fn get_certificate(&self, subject: &Subject) -> Option<&Bytes> {
        self.certificates.get(&self.get_entry(subject)?.0)
    }

    /// Returns the entry of `subject` if it is a removal without a certificate.
    pub(super) fn find_uncertified_removal(&self, subject: &Subject) -> Option<Entry> {
        if matches!(subject, Subject::Register(_)) || self.get_certificate(subject).is_some() {
            return None;
        }
        let (subject, value) = (subject.clone(), self.get_entry(subject)?.1.clone());
        Some(Entry { subject, value })
    }

    /// Iterates over the subjects from `first_sequence` on, with their sequence numbers.
    pub(super) fn iter_subjects(
        &self,
        first_sequence: u64,
    ) -> impl Iterator<Item = (u64, &Subject)> {
        (self.subjects.range(first_sequence..)).map(|(&sequence, subject)| (sequence, subject))
    }

    pub(super) fn get_certificate_bytes(&self) -> usize {
        self.certificate_bytes
    }

    pub(super) fn attach_certificate(&self, entry: Entry) -> CertifiedEntry {
        let certificate = self.get_certificate(&entry.subject).cloned();
        CertifiedEntry { entry, certificate }
    }

    /// Adds the certificate of the entry of `subject`, if that exists and has none.
    pub(super) fn insert_certificate(&mut self, subject: &Subject, certificate: Bytes) {
        if let Some(&(sequence, _)) = self.get_entry(subject)
            && let btree_map::Entry::Vacant(entry) = self.certificates.entry(sequence)
        {
            self.certificate_bytes += entry.insert(certificate).len();
        }
    }

    /// Removes the oldest certificate if its sequence number is below `end`, and returns its subject.
    pub(super) fn pop_certificate_before(&mut self, end: u64) -> Option<Subject> {
        let oldest = self
            .certificates
            .first_entry()
            .filter(|entry| *entry.key() < end)?;
        let (sequence, certificate) = oldest.remove_entry();
        self.certificate_bytes -= certificate.len();
        self.subjects.get(&sequence).cloned()
    }

    /// Iterates over the entries from `cursor` on, each with the cursor that follows it.
    pub(crate) fn iter_entries(
        &self,
        cursor: Cursor,
    ) -> impl Iterator<Item = (CertifiedEntry, Cursor)> {
        let range = (
            Bound::Included(self.resolve_cursor(cursor)),
            Bound::Unbounded,
        );
        let segment = self.get_end().segment;
        self.subjects.range(range).filter_map(move |(_, subject)| {
            let (sequence, value) = self.get_entry(subject)?.clone();
            let (subject, sequence) = (subject.clone(), sequence + 1);
            Some((
                self.attach_certificate(Entry { subject, value }),
                Cursor { segment, sequence },
            ))
        })
    }

    /// Returns the cursor after the last entry. A tombstone follows the decisions that it removes,
    /// so the end never moves back.
    pub(crate) fn get_end(&self) -> Cursor {
        Cursor {
            segment: self.segments.last().map_or(0, |start| start.segment),
            sequence: self.subjects.keys().last().map_or(0, |last| last + 1),
        }
    }

    /// Starts the segment of this process, after the stored entries were inserted.
    pub(crate) fn open_segment(&mut self, segment: u64) {
        let sequence = self.get_end().sequence;
        self.segments.push(Cursor { segment, sequence });
        let excess_count = self.segments.len().saturating_sub(MAX_SEGMENT_COUNT);
        self.segments.drain(..excess_count);
    }

    /// Adds an entry whose subject and `sequence` are unused.
    pub(crate) fn insert_entry(&mut self, sequence: u64, entry: Entry) {
        self.digest ^= hash_entry(&entry.subject, &entry.value);
        self.subjects.insert(sequence, entry.subject.clone());
        self.entries.insert(entry.subject, (sequence, entry.value));
    }

    pub(crate) fn remove_entry(&mut self, subject: &Subject) {
        if let Some((sequence, value)) = self.entries.remove(subject) {
            self.subjects.remove(&sequence);
            self.certificate_bytes -= self
                .certificates
                .remove(&sequence)
                .unwrap_or_default()
                .len();
            self.digest ^= hash_entry(subject, &value);
        }
    }

    /// Returns the first sequence number that the holder of `cursor` may not have read.
    pub(super) fn resolve_cursor(&self, cursor: Cursor) -> u64 {
        let mut starts = self.segments.iter();
        if !starts.any(|start| start.segment == cursor.segment) {
            return 0;
        }
        starts.fold(cursor.sequence, |first, start| first.min(start.sequence))
    }
}

/// Covers the value of a decision, so that parties with conflicting ones exchange them. Each party
/// may have another tombstone or archive entry for a group.
fn hash_entry(subject: &Subject, value: &Bytes) -> u128 {
    let decision = matches!(subject, Subject::Register(_)).then_some(value);
    let Digest(hash) = Digest::from_value("quorate register entry", &(subject, decision));
    u128::from_le_bytes(std::array::from_fn(|index| hash[index]))
}
