//! A copy of the decisions and removals that the next roster epoch starts with.

use std::collections::BTreeMap;

use bytes::Bytes;
use quorate_component::storage::RecordKey;
use quorate_types::ids::{Digest, PartySet};
use serde::{Deserialize, Serialize};

use super::log::{Cursor, Entry, Subject};
use super::records::encode_log;
use super::vote::MOVED;
use super::{RegisterIndex, RegisterKey, Registers, RemovalRules};

/// A page ends with the entry that takes the values that were examined for it to this size.
const PAGE_BYTES: usize = 1 << 20;
/// What an entry counts as besides its value.
const ENTRY_OVERHEAD_BYTES: usize = 64;

/// A position in the log of one party.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogPosition(Cursor);

/// The handed-over entries in one range of a party's log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LogPage {
    start: LogPosition,
    end: LogPosition,
    entries: Vec<Entry>,
    /// Whether the log continues.
    pub has_more_entries: bool,
}

impl Registers {
    /// Returns the position after the last entry.
    pub fn get_log_end(&self) -> LogPosition {
        LogPosition(self.log.get_end())
    }

    /// Returns the page that begins at `start`.
    pub fn read_log_page(&self, start: LogPosition) -> LogPage {
        let (mut entries, mut end, mut size_bytes) = (Vec::new(), self.log.get_end(), 0);
        for (certified, next_cursor) in self.log.iter_entries(start.0) {
            let entry = certified.entry;
            size_bytes += entry.value.len() + ENTRY_OVERHEAD_BYTES;
            let is_handed_over = match &entry.subject {
                Subject::Register(key) => entry.value != MOVED && self.seal.covers_key(key),
                Subject::Group(group) | Subject::Archive(group) => {
                    (self.seal).covers_key(&RegisterKey::new(group, RegisterIndex::FIRST))
                }
                Subject::Retirement(_) => false,
            };
            entries.extend(is_handed_over.then_some(entry));
            if size_bytes >= PAGE_BYTES {
                end = next_cursor;
                break;
            }
        }
        LogPage {
            start,
            end: LogPosition(end),
            entries,
            has_more_entries: end != self.log.get_end(),
        }
    }
}

/// The handed-over entries of one party's log, up to a position.
#[derive(Default)]
pub struct LogCopy {
    /// Each value has the digest of what is equal at all parties.
    entries: BTreeMap<Subject, (Digest, Bytes)>,
    position: LogPosition,
    digest: Option<Digest>,
    read_bytes: u64,
}

impl LogCopy {
    /// Returns where the next page begins.
    pub fn get_position(&self) -> LogPosition {
        self.position
    }

    /// Returns the size of all entries that were added, including the superseded ones.
    pub fn get_read_bytes(&self) -> u64 {
        self.read_bytes
    }

    /// Adds `page` if it is the next one, and returns whether it is.
    pub fn apply_page(&mut self, rules: &RemovalRules, page: LogPage) -> bool {
        if page.start != self.position {
            return false;
        }
        self.position = page.end;
        for Entry { subject, value } in page.entries {
            self.read_bytes += (value.len() + ENTRY_OVERHEAD_BYTES) as u64;
            let mut content = None;
            if let Subject::Group(group) | Subject::Archive(group) = &subject {
                self.entries.remove(&Subject::Archive(group.clone()));
                for keys in RegisterKey::list_group_ranges(group) {
                    let subjects = Subject::Register(keys.start)..Subject::Register(keys.end);
                    (self.entries.extract_if(subjects, |_, _| true)).for_each(drop);
                }
            }
            if let Subject::Archive(_) = subject {
                content = (rules.describe_archive_entry)(&value).map(|entry| entry.digest);
            }
            let content = content.unwrap_or_else(|| Digest::from_bytes(&value));
            let digest = Digest::from_value("quorate v4 handed-over entry", &(&subject, content));
            self.entries.insert(subject, (digest, value));
            self.digest = None;
        }
        true
    }

    /// Returns a digest that is equal for the copies of equal logs, in whichever order they were learned.
    pub fn compute_digest(&mut self) -> Digest {
        *self.digest.get_or_insert_with(|| {
            let digests = Vec::from_iter(self.entries.values().map(|(digest, _)| digest.0));
            Digest::from_bytes(digests.as_flattened())
        })
    }

    /// Iterates over the decisions, in key order.
    pub fn iter_decisions(&self) -> impl Iterator<Item = (&RegisterKey, &Bytes)> {
        (self.entries.iter()).map_while(|(subject, (_, value))| match subject {
            Subject::Register(key) => Some((key, value)),
            _ => None,
        })
    }

    /// Returns the records of a log that has `first_decisions`, and then this copy's removals and the
    /// decisions that `is_kept` selects. Those of `peers` that pass the same `handover` must pass the same
    /// entries, which they then do not read from each other.
    pub fn encode_records(
        &self,
        first_decisions: Vec<(RegisterKey, Bytes)>,
        is_kept: impl Fn(&RegisterKey) -> bool,
        (handover, peers): (Digest, PartySet),
    ) -> Vec<(RecordKey, Bytes)> {
        let copied = (self.entries.iter())
            .filter(|(subject, _)| !matches!(subject, Subject::Register(key) if !is_kept(key)))
            .map(|(subject, (_, value))| (subject.clone(), value.clone()));
        let first =
            (first_decisions.into_iter()).map(|(key, value)| (Subject::Register(key), value));
        encode_log(first.chain(copied), handover.to_prefix(), peers)
    }
}
