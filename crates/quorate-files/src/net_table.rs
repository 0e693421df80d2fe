//! The net amount of each counterparty in a bank's file.
//!
//! The IDs share one string, because page faults and cache misses dominate the time of a large
//! file (`journal/command-times.md`).

use std::borrow::Cow;
use std::hash::BuildHasher;

use hashbrown::HashTable;
use quorate_circuit::report::fold_id_case;
use zeroize::Zeroizing;

use crate::counterparties::normalize_id;

/// The number of IDs whose lookups overlap.
pub(crate) const BATCH_SIZE: usize = 256;

/// The rows of one counterparty.
pub(crate) struct NetExposure {
    /// The offset in [`NetTable::text`] of the normalized ID.
    id_offset: u32,
    id_size_bytes: u16,
    /// The size of the first spelling, which follows the ID, or zero if it equals the ID.
    spelling_size_bytes: u16,
    pub(crate) first_line: u32,
    pub(crate) last_line: u32,
    /// Whether the rows spell the ID in several Unicode forms.
    pub(crate) has_mixed_forms: bool,
    pub(crate) hundredths: Zeroizing<i128>,
}

impl NetExposure {
    fn get_id<'a>(&self, text: &'a str) -> &'a [u8] {
        &text.as_bytes()[self.id_offset as usize..][..self.id_size_bytes as usize]
    }

    fn get_spelling<'a>(&self, text: &'a str) -> &'a str {
        let (id, rest) = text[self.id_offset as usize..].split_at(self.id_size_bytes as usize);
        match self.spelling_size_bytes {
            0 => id,
            size_bytes => &rest[..size_bytes as usize],
        }
    }
}

/// A map from normalized IDs to their [`NetExposure`].
#[derive(Default)]
pub(crate) struct NetTable {
    text: String,
    entries: Vec<NetExposure>,
    indices: HashTable<u32>,
    hasher: foldhash::fast::RandomState,
    /// The rows that are not merged yet. Their offsets refer to `batch_text`.
    batch: Vec<NetExposure>,
    batch_text: String,
}

impl NetTable {
    pub(crate) fn with_capacity(entry_count: usize, text_size_bytes: usize) -> Self {
        Self {
            text: String::with_capacity(text_size_bytes),
            entries: Vec::with_capacity(entry_count),
            indices: HashTable::with_capacity(entry_count),
            ..Self::default()
        }
    }

    /// Adds the row at `line`, which [`Self::merge_rows`] must follow before any lookup. The caller
    /// limits the size of `spelling` and the number of entries, which keeps the offsets below 2^32.
    pub(crate) fn push_row(&mut self, line: usize, spelling: &str, hundredths: i64) {
        let id = normalize_id(spelling);
        let spelling = if matches!(id, Cow::Borrowed(_)) {
            ""
        } else {
            spelling
        };
        self.batch.push(NetExposure {
            id_offset: self.batch_text.len() as u32,
            id_size_bytes: id.len() as u16,
            spelling_size_bytes: spelling.len() as u16,
            first_line: line as u32,
            last_line: line as u32,
            has_mixed_forms: false,
            hundredths: Zeroizing::new(hundredths.into()),
        });
        self.batch_text.push_str(&id);
        if !spelling.is_empty() {
            self.batch_text.push_str(spelling);
        }
        if self.batch.len() == BATCH_SIZE {
            self.merge_rows();
        }
    }

    /// Adds the pushed rows to their entries.
    pub(crate) fn merge_rows(&mut self) {
        let hash_row = |row: &NetExposure| self.hasher.hash_one(row.get_id(&self.batch_text));
        let hashes = Vec::from_iter(self.batch.iter().map(hash_row));
        // This only loads the table's cache lines.
        std::hint::black_box(self.find_candidates(&hashes));
        for (mut row, hash) in self.batch.drain(..).zip(hashes) {
            let get_id = |&index: &u32| self.entries[index as usize].get_id(&self.text);
            let entry = self.indices.entry(
                hash,
                |index| get_id(index) == row.get_id(&self.batch_text),
                |index| self.hasher.hash_one(get_id(index)),
            );
            let index = *entry.or_insert(self.entries.len() as u32).get();
            if let Some(net) = self.entries.get_mut(index as usize) {
                net.first_line = net.first_line.min(row.first_line);
                net.last_line = net.last_line.max(row.last_line);
                *net.hundredths += *row.hundredths;
                net.has_mixed_forms |= !row.get_id(&self.batch_text).is_ascii()
                    && fold_id_case(row.get_spelling(&self.batch_text))
                        != fold_id_case(net.get_spelling(&self.text));
            } else {
                let offset = std::mem::replace(&mut row.id_offset, self.text.len() as u32) as usize;
                let size_bytes = (row.id_size_bytes + row.spelling_size_bytes) as usize;
                self.text.push_str(&self.batch_text[offset..][..size_bytes]);
                self.entries.push(row);
            }
        }
        self.batch_text.clear();
    }

    /// Divides the merged amounts, which must be multiples of `divisor`.
    pub(crate) fn divide_amounts(&mut self, divisor: usize) {
        for net in &mut self.entries {
            *net.hundredths /= divisor as i128;
        }
    }

    /// Returns the counterparties in order of first appearance.
    pub(crate) fn get_entries(&self) -> &[NetExposure] {
        &self.entries
    }

    /// Returns the ID of `net` as its first row spells it.
    pub(crate) fn get_spelling(&self, net: &NetExposure) -> &str {
        net.get_spelling(&self.text)
    }

    /// Looks up normalized `ids`. A lookup has three dependent cache misses: the table, the entry
    /// and the key. One short loop per step lets the misses of different IDs overlap.
    pub(crate) fn find_entries(
        &self,
        ids: &[Cow<'_, str>],
    ) -> impl Iterator<Item = Option<&NetExposure>> {
        let get_entry = |&index: &u32| {
            let net = &self.entries[index as usize];
            (net.get_id(&self.text), net)
        };
        let hashes = Vec::from_iter(ids.iter().map(|id| self.hasher.hash_one(id.as_bytes())));
        let indices = self.find_candidates(&hashes);
        let candidates = Vec::from_iter(indices.iter().map(|index| index.as_ref().map(get_entry)));
        (ids.iter().zip(hashes).zip(candidates)).map(move |((id, hash), candidate)| {
            let others = self.indices.iter_hash(hash).map(get_entry);
            let mut entries = std::iter::once(candidate?).chain(others);
            entries.find_map(|(key, net)| (key == id.as_bytes()).then_some(net))
        })
    }

    /// Returns the index of the first entry that may have each of `hashes`.
    fn find_candidates(&self, hashes: &[u64]) -> Vec<Option<u32>> {
        let find_candidate = |&hash: &u64| self.indices.find(hash, |_| true).copied();
        hashes.iter().map(find_candidate).collect()
    }
}
