//! Cuts a block into Reed-Solomon shards of one datagram each.

use std::sync::OnceLock;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use quorate_math::{Field, ReedSolomon};

const HEADER_BYTES: usize = 12;
/// A [`ShardSet`] has a bit for each.
const MAX_SHARD_COUNT: usize = ShardSet::BITS as usize;
const MAX_PARITY_COUNT: usize = 8;

/// The shards of one block, by index.
pub(super) type ShardSet = u64;

/// What all shards of one transmission have in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct BlockLayout {
    pub(super) size_bytes: u16,
    /// Any this many shards give the block.
    pub(super) data_count: u8,
}

impl BlockLayout {
    /// Returns the layout with the fewest datagrams of at most `datagram_bytes`, if there is one.
    pub(super) fn new(size_bytes: usize, datagram_bytes: usize) -> Option<Self> {
        let data_count = size_bytes.div_ceil(datagram_bytes.saturating_sub(HEADER_BYTES).max(1));
        let layout = Self {
            size_bytes: size_bytes.try_into().ok()?,
            data_count: data_count.try_into().ok()?,
        };
        layout.is_valid().then_some(layout)
    }

    fn is_valid(self) -> bool {
        self.size_bytes > 0 && (1..MAX_SHARD_COUNT).contains(&self.data_count.into())
    }

    pub(super) fn get_shard_bytes(self) -> usize {
        self.size_bytes.div_ceil(self.data_count.into()).into()
    }

    /// Returns the parity with which at most one block in 3,000 is incomplete at 1% of independent loss,
    /// or with `is_loss_high` at 3%.
    pub(super) fn get_parity_count(self, is_loss_high: bool) -> usize {
        let count = match self.data_count {
            ..=1 => 1,
            2..=8 => 2,
            9..=24 => 3,
            _ => 4,
        };
        count << usize::from(is_loss_high)
    }

    /// A shard does not depend on the `parity_count` of its code.
    fn get_code(self, parity_count: usize) -> &'static ReedSolomon {
        static CODES: [[OnceLock<ReedSolomon>; MAX_PARITY_COUNT + 1]; MAX_SHARD_COUNT] =
            [const { [const { OnceLock::new() }; _] }; _];
        let data_count = usize::from(self.data_count);
        let shard_count = (data_count + parity_count).min(MAX_SHARD_COUNT);
        CODES[data_count][parity_count]
            .get_or_init(|| ReedSolomon::with_counts(Field::Binary, data_count, shard_count))
    }

    /// Returns the datagrams of `block`, in the order of their indices.
    pub(super) fn encode_block(
        self,
        sequence: u64,
        block: &[u8],
        parity_count: usize,
    ) -> Vec<Bytes> {
        let shards = self.get_code(parity_count).encode_symbols(block);
        let mut output =
            BytesMut::with_capacity(shards.len() * (HEADER_BYTES + self.get_shard_bytes()));
        Vec::from_iter((0..).zip(shards).map(|(index, data)| {
            output.put_u64_le(sequence);
            output.put_u16_le(self.size_bytes);
            output.put_slice(&[self.data_count, index]);
            output.put_slice(&data);
            output.split().freeze()
        }))
    }

    /// Decodes the block from the concatenated `data` of the shards with `indices`.
    pub(super) fn decode_block(self, indices: &[usize], data: &[u8]) -> Option<Vec<u8>> {
        let shards = indices
            .iter()
            .copied()
            .zip(data.chunks(self.get_shard_bytes()));
        (self.get_code(MAX_PARITY_COUNT))
            .decode_symbols(&Vec::from_iter(shards), self.size_bytes.into())
            .ok()
    }
}

/// A datagram from the sender of the blocks.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Shard<'a> {
    pub(super) sequence: u64,
    pub(super) layout: BlockLayout,
    pub(super) index: usize,
    pub(super) data: &'a [u8],
}

impl<'a> Shard<'a> {
    /// Returns `None` if `datagram` is malformed.
    pub(super) fn from_datagram(datagram: &'a [u8]) -> Option<Self> {
        let (mut header, data) = datagram.split_at_checked(HEADER_BYTES)?;
        let shard = Self {
            sequence: header.get_u64_le(),
            layout: BlockLayout {
                size_bytes: header.get_u16_le(),
                data_count: header.get_u8(),
            },
            index: header.get_u8().into(),
            data,
        };
        (shard.layout.is_valid()
            && shard.index < MAX_SHARD_COUNT
            && data.len() == shard.layout.get_shard_bytes())
        .then_some(shard)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn datagrams_match_the_snapshot() {
        let datagrams = BlockLayout::new(3, 14).unwrap().encode_block(7, b"abc", 1);
        let header = [7, 0, 0, 0, 0, 0, 0, 0, 3, 0, 2];
        assert_eq!(datagrams[0], [&header[..], b"\x00ab"].concat());
        assert_eq!(datagrams[1], [&header[..], b"\x01c\x00"].concat());
        assert_eq!(datagrams.len(), 3);
    }

    #[test]
    fn malformed_datagrams_are_refused() {
        let datagram = BlockLayout::new(3, 14)
            .unwrap()
            .encode_block(7, b"abc", 1)
            .remove(0);
        assert!(Shard::from_datagram(&datagram).is_some());
        for size_bytes in 0..datagram.len() {
            assert_eq!(Shard::from_datagram(&datagram[..size_bytes]), None);
        }
        for (offset, value) in [(8, 0), (8, 5), (10, 0), (10, 64), (11, 64)] {
            let mut changed = datagram.to_vec();
            changed[offset] = value;
            assert_eq!(Shard::from_datagram(&changed), None);
        }
    }

    #[test]
    fn the_largest_batch_fits_the_smallest_datagrams_of_quic() {
        assert!(BlockLayout::new(crate::connection::MAX_BATCH_BYTES, 1150).is_some());
        assert_eq!(BlockLayout::new(1000, 0), None);
    }
}
