//! The disk format of the registers.

use super::key::{IndexMigration, RegisterKey};
use std::collections::BTreeMap;

use bytes::Bytes;
use quorate_component::storage::{DiskCondition, RecordKey, StoredState};
use quorate_types::ids::{Digest, PartyId, PartySet, encode_value};
use serde::{Deserialize, Serialize};

use super::Registers;
use super::incarnation::{IncarnationVector, VectorSignatures};
use super::log::{Cursor, Entry, Subject};
use super::retirement::UsableEpochs;
use super::vote::{Ballot, Choice, Vote};

/// The first byte of every record key of the registers.
pub(crate) const RECORD_PREFIX: u8 = b'r';

/// The second byte of every record key.
const FORMAT_VERSION: u8 = 1;

/// The variant indices of [`RecordName::Subject`] and [`Subject::Register`].
const REGISTER_NAME_PREFIX: [u8; 2] = [2, 0];

/// The rest of a record key.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum RecordName {
    Incarnations,
    Cursors,
    /// The decision of a register overwrites this party's vote.
    Subject(Subject),
    UsableEpochs,
}

#[derive(Serialize, Deserialize)]
enum Record {
    /// The unsigned vector of a release up to 0.4.0.
    Incarnations(IncarnationVector),
    Cursors {
        own_segments: Vec<Cursor>,
        peer_cursors: BTreeMap<PartyId, Cursor>,
    },
    /// The promise and the choice of a party without stored values.
    Vote(Ballot, Choice),
    Entry {
        sequence: u64,
        value: Bytes,
    },
    UsableEpochs(UsableEpochs),
    CertifiedEntry {
        sequence: u64,
        certificate: Bytes,
        value: Bytes,
    },
    /// With the values that the party has a receipt for, or misses.
    VoteWithValues(Vote, Vec<Bytes>),
    SignedIncarnations {
        vector: IncarnationVector,
        signatures: VectorSignatures,
        unsigned_vector: IncarnationVector,
    },
}

/// Returns the records of a log whose first `segment` has `entries`, as if it had been read from each of `peers`.
pub(super) fn encode_log(
    entries: impl Iterator<Item = (Subject, Bytes)>,
    segment: u64,
    peers: PartySet,
) -> Vec<(RecordKey, Bytes)> {
    let encode_pair = |name, record| (encode_name(&name), encode_value(&record).into());
    let mut records = Vec::from_iter(entries.zip(0..).map(|((subject, value), sequence)| {
        encode_pair(
            RecordName::Subject(subject),
            Record::Entry { sequence, value },
        )
    }));
    let [start, end] = [0, records.len() as u64].map(|sequence| Cursor { segment, sequence });
    let cursors = Record::Cursors {
        own_segments: vec![start],
        peer_cursors: peers.iter().map(|peer| (peer, end)).collect(),
    };
    records.push(encode_pair(RecordName::Cursors, cursors));
    records
}

/// Returns whether `stored` has a decision, an archive entry or a tombstone.
pub fn has_stored_decisions(stored: &StoredState) -> bool {
    let mut records = (stored.records).range(vec![RECORD_PREFIX]..vec![RECORD_PREFIX + 1]);
    records.any(|(_, record)| {
        matches!(
            postcard::from_bytes(record),
            Ok(Record::Entry { .. } | Record::CertifiedEntry { .. })
        )
    })
}

/// Returns whether `stored` has a vote in the register `key`, or its decision.
pub fn has_stored_register(stored: &StoredState, key: RegisterKey) -> bool {
    let name = RecordName::Subject(Subject::Register(key));
    stored.records.contains_key(&encode_name(&name))
}

fn encode_name(name: &RecordName) -> RecordKey {
    encode_value(&(RECORD_PREFIX, FORMAT_VERSION, name))
}

impl Registers {
    /// Returns the change that brings the record `name` up to date.
    pub(super) fn encode_record(&self, name: &RecordName) -> (RecordKey, Option<Bytes>) {
        let record = match name {
            RecordName::Incarnations => Some(Record::SignedIncarnations {
                vector: self.incarnations.get_vector().clone(),
                signatures: self.incarnations.get_signatures().clone(),
                unsigned_vector: self.incarnations.unsigned_vector.clone(),
            }),
            RecordName::Cursors => Some(Record::Cursors {
                own_segments: self.log.segments.clone(),
                peer_cursors: (self.catch_up.iter_proven_cursors())
                    .filter(|(peer, _)| !self.conflicts.contains_key(peer))
                    .collect(),
            }),
            RecordName::UsableEpochs => {
                Some(Record::UsableEpochs(self.retirement.usable_epochs.clone()))
            }
            RecordName::Subject(subject) => match self.log.get_entry(subject).cloned() {
                Some((sequence, value)) => Some(match self.log.get_certificate(subject).cloned() {
                    Some(certificate) => Record::CertifiedEntry {
                        sequence,
                        certificate,
                        value,
                    },
                    None => Record::Entry { sequence, value },
                }),
                None => self.get_own_vote(name).map(|(key, vote)| {
                    let values = Vec::from_iter(self.iter_stored_values(&key).cloned());
                    match values.is_empty() {
                        true => Record::Vote(vote.promised, vote.choice),
                        false => Record::VoteWithValues(vote, values),
                    }
                }),
            },
        };
        (
            encode_name(name),
            record.map(|record| encode_value(&record).into()),
        )
    }

    /// Loads the records. An unreadable one counts as damage.
    pub(super) fn load_records(&mut self, stored: &StoredState, migrate_index: IndexMigration) {
        self.is_source = stored.condition == DiskCondition::Intact;
        let records = stored
            .records
            .range(vec![RECORD_PREFIX]..vec![RECORD_PREFIX + 1]);
        for (key, value) in records {
            let name = self.decode_name(key, migrate_index);
            if name
                .and_then(|name| self.load_record(name, value))
                .is_none()
            {
                tracing::error!(?key, "a register record has an unknown format");
                self.is_source = false;
            }
        }
        if !self.is_source {
            // Entries may be missing anywhere, which invalidates the cursors in both directions.
            self.log.segments.clear();
            self.catch_up.cursors.clear();
            for register in self.open_registers.values_mut() {
                register.instance.vote.discard_receipts();
            }
        }
    }

    /// Decodes `key`. If it has the form of release 0.3.0, the next write moves its record to the current key.
    fn decode_name(&mut self, key: &[u8], migrate_index: IndexMigration) -> Option<RecordName> {
        let encoded = key.strip_prefix(&[RECORD_PREFIX, FORMAT_VERSION])?;
        postcard::from_bytes(encoded).ok().or_else(|| {
            // The group is followed by one integer, which is too short for a `RegisterIndex`.
            let encoded = encoded.strip_prefix(&REGISTER_NAME_PREFIX)?;
            let ((group, number), []) = postcard::take_from_bytes(encoded).ok()? else {
                return None;
            };
            let register = RegisterKey::new(group, migrate_index(number));
            let name = RecordName::Subject(Subject::Register(register));
            self.writer.move_record(key.to_vec(), name.clone());
            Some(name)
        })
    }

    fn load_record(&mut self, name: RecordName, record: &Bytes) -> Option<()> {
        match (name, postcard::from_bytes(record).ok()?) {
            (RecordName::Incarnations, Record::Incarnations(vector)) => {
                self.incarnations.unsigned_vector = vector;
            }
            (
                RecordName::Incarnations,
                Record::SignedIncarnations {
                    vector,
                    signatures,
                    unsigned_vector,
                },
            ) => {
                self.incarnations.unsigned_vector = unsigned_vector;
                self.incarnations.merge_vector(&vector, &signatures);
            }
            (
                RecordName::Cursors,
                Record::Cursors {
                    own_segments,
                    peer_cursors,
                },
            ) => {
                self.log.segments = own_segments;
                self.catch_up.cursors = peer_cursors;
            }
            (RecordName::Subject(Subject::Register(key)), Record::Vote(promised, choice)) => {
                let vote = &mut self.open_registers.entry(key).or_default().instance.vote;
                (vote.promised, vote.choice) = (promised, choice);
            }
            (RecordName::Subject(Subject::Register(key)), Record::VoteWithValues(vote, values)) => {
                let instance = &mut self.open_registers.entry(key).or_default().instance;
                let values = values
                    .into_iter()
                    .map(|value| (Digest::from_bytes(&value), value));
                (instance.vote, instance.stored_values) = (vote, values.collect());
            }
            (RecordName::Subject(subject), Record::Entry { sequence, value }) => {
                // The value ends the record, and shares the memory of the storage layer's copy.
                let value = record.slice(record.len() - value.len()..);
                self.log.insert_entry(sequence, Entry { subject, value });
            }
            (RecordName::UsableEpochs, Record::UsableEpochs(epochs)) => {
                self.retirement.usable_epochs = epochs.clone();
                self.retirement.durable_epochs = epochs;
            }
            (
                RecordName::Subject(subject),
                Record::CertifiedEntry {
                    sequence,
                    certificate,
                    value,
                },
            ) => {
                self.log.insert_entry(
                    sequence,
                    Entry {
                        subject: subject.clone(),
                        value,
                    },
                );
                self.log.insert_certificate(&subject, certificate);
            }
            _ => return None,
        }
        Some(())
    }
}
