//! The datagram in which a receiver reports its blocks. Each one replaces all earlier ones.

use bytes::{Buf, BufMut, Bytes};

use super::shard::ShardSet;

/// The entries that fit the smallest datagram of QUIC.
pub(super) const MAX_INCOMPLETE_COUNT: usize = 64;

#[derive(Debug, PartialEq, Eq)]
pub(super) struct Acknowledgement {
    /// The receiver has every block before this sequence number, except for `incomplete_blocks`.
    pub(super) end: u64,
    /// Sequence numbers in ascending order, with the shards that have arrived.
    pub(super) incomplete_blocks: Vec<(u64, ShardSet)>,
}

impl Acknowledgement {
    pub(super) fn to_datagram(&self) -> Bytes {
        let mut output = self.end.to_le_bytes().to_vec();
        for &(sequence, shards) in &self.incomplete_blocks {
            output.put_u64_le(sequence);
            output.put_u64_le(shards);
        }
        output.into()
    }

    /// Returns `None` if `datagram` is malformed.
    pub(super) fn from_datagram(mut datagram: &[u8]) -> Option<Self> {
        let end = datagram.try_get_u64_le().ok()?;
        let mut incomplete_blocks = Vec::new();
        while !datagram.is_empty() {
            incomplete_blocks.push((
                datagram.try_get_u64_le().ok()?,
                datagram.try_get_u64_le().ok()?,
            ));
        }
        Some(Self {
            end,
            incomplete_blocks,
        })
    }

    /// Returns the shards of the block `sequence`, if that is listed as incomplete.
    pub(super) fn find_shards(&self, sequence: u64) -> Option<ShardSet> {
        let index = (self.incomplete_blocks).binary_search_by_key(&sequence, |entry| entry.0);
        Some(self.incomplete_blocks[index.ok()?].1)
    }
}
