//! Joins ranges that may overlap, repeat or arrive out of order.

use std::collections::BTreeMap;

use bytes::Bytes;

const MAX_EARLY_RANGE_COUNT: usize = 1024;
/// The buffer of a payload is at most this many times larger than what has arrived.
const GROWTH_FACTOR: usize = 8;

/// The received ranges of one payload.
#[derive(Default)]
pub struct Assembly {
    size_bytes: u64,
    /// A copy of the ranges before the first gap, so that the last range costs no more than the others.
    prefix: Vec<u8>,
    prefix_bytes: u64,
    /// The ranges after a gap, by offset.
    early_ranges: BTreeMap<u64, Bytes>,
}

impl Assembly {
    /// Starts a payload of `size_bytes`.
    pub fn new(size_bytes: u64) -> Self {
        Self {
            size_bytes,
            ..Self::default()
        }
    }

    /// Adds a range that ends within the payload.
    pub fn insert_range(&mut self, offset: u64, data: Bytes) {
        let early_bytes: usize = self.early_ranges.values().map(Bytes::len).sum();
        let is_full = self.early_ranges.len() >= MAX_EARLY_RANGE_COUNT
            || self.prefix_bytes + (early_bytes + data.len()) as u64 > self.size_bytes;
        if data.is_empty() || (offset > self.prefix_bytes && is_full) {
            return;
        }
        self.early_ranges.insert(offset, data);
        while let Some(entry) = self.early_ranges.first_entry()
            && let Some(overlap_bytes) = self.prefix_bytes.checked_sub(*entry.key())
        {
            if let Some(data) = entry.remove().get(overlap_bytes as usize..) {
                self.extend_prefix(data);
            }
        }
    }

    fn extend_prefix(&mut self, data: &[u8]) {
        self.prefix_bytes += data.len() as u64;
        let mut capacity = self.size_bytes as usize;
        while capacity / GROWTH_FACTOR > self.prefix_bytes as usize {
            capacity /= GROWTH_FACTOR;
        }
        (self.prefix).reserve_exact(capacity.saturating_sub(self.prefix.len()));
        self.prefix.extend_from_slice(data);
    }

    /// Returns the size of the prefix without a gap.
    pub(crate) fn get_received_bytes(&self) -> u64 {
        self.prefix_bytes
    }

    pub(crate) fn has_early_ranges(&self) -> bool {
        !self.early_ranges.is_empty()
    }

    pub(crate) fn discard_early_ranges(&mut self) {
        self.early_ranges.clear();
    }

    /// Returns that prefix, unless the payload has been taken.
    pub(crate) fn get_prefix(&self) -> &[u8] {
        &self.prefix
    }

    /// Returns the payload once, when it is complete.
    pub fn take_payload(&mut self) -> Option<Bytes> {
        (self.prefix.len() as u64 == self.size_bytes)
            .then(|| std::mem::take(&mut self.prefix).into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overlapping_repeated_and_reordered_ranges_give_the_payload() {
        let payload = Bytes::from_iter(0..100);
        let mut assembly = Assembly::new(100);
        let steps = [
            (0..20, 20),
            (60..100, 20),
            (0..20, 20),
            (10..40, 40),
            (30..70, 100),
        ];
        for (range, expected_bytes) in steps {
            assert_eq!(assembly.take_payload(), None);
            assembly.insert_range(range.start as u64, payload.slice(range));
            assert_eq!(assembly.get_received_bytes(), expected_bytes);
        }
        assert_eq!(assembly.take_payload(), Some(payload));
    }
}
