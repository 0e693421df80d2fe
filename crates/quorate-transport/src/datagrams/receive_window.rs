//! Joins shards into blocks, and puts the blocks in order.

use std::collections::VecDeque;

use super::acknowledgement::{Acknowledgement, MAX_INCOMPLETE_COUNT};
use super::shard::{BlockLayout, Shard, ShardSet};
use super::{MAX_WINDOW_BLOCK_COUNT, MAX_WINDOW_BYTES};

#[derive(Default)]
struct Slot {
    /// The layout of the first shard.
    layout: Option<BlockLayout>,
    indices: Vec<usize>,
    /// The shards of `indices`, or the block if `is_complete`.
    data: Vec<u8>,
    is_complete: bool,
}

impl Slot {
    fn get_shards(&self) -> ShardSet {
        self.indices.iter().map(|index| 1 << index).sum()
    }
}

/// The blocks that have not been read.
#[derive(Default)]
pub(super) struct ReceiveWindow {
    /// The sequence number of the first slot.
    start: u64,
    slots: VecDeque<Slot>,
    /// The size of the blocks of which a shard has been kept.
    reserved_bytes: usize,
}

impl ReceiveWindow {
    /// Adds `shard`, unless it is not needed or the window is full.
    pub(super) fn insert_shard(&mut self, shard: &Shard<'_>) {
        let size_bytes = usize::from(shard.layout.size_bytes);
        let has_room = self.reserved_bytes + size_bytes <= MAX_WINDOW_BYTES;
        let Some(index) = self.open_slot(shard.sequence) else {
            return;
        };
        let slot = &mut self.slots[index];
        if slot.layout.is_none() && has_room {
            slot.layout = Some(shard.layout);
            slot.data
                .reserve_exact(size_bytes + usize::from(shard.layout.data_count));
            self.reserved_bytes += size_bytes;
        }
        if slot.layout != Some(shard.layout) || slot.indices.contains(&shard.index) {
            return;
        }
        slot.indices.push(shard.index);
        slot.data.extend_from_slice(shard.data);
        if slot.indices.len() < shard.layout.data_count.into() {
            return;
        }
        if !slot.indices.iter().copied().eq(0..slot.indices.len()) {
            slot.data = (shard.layout.decode_block(&slot.indices, &slot.data))
                .expect("the shards have distinct indices and the size of their layout");
        }
        slot.data.truncate(size_bytes);
        slot.is_complete = true;
    }

    /// Adds a block that has arrived whole. Returns false if an earlier block is incomplete, which its
    /// sender must rule out.
    pub(super) fn insert_block(&mut self, sequence: u64, data: Vec<u8>) -> bool {
        let complete_count = self
            .slots
            .iter()
            .take_while(|slot| slot.is_complete)
            .count();
        let is_in_order = sequence <= self.start + complete_count as u64;
        if is_in_order && let Some(index) = self.open_slot(sequence) {
            (self.slots[index].data, self.slots[index].is_complete) = (data, true);
        }
        is_in_order
    }

    /// Returns the index of the slot for `sequence`, if that block is within the window and incomplete.
    fn open_slot(&mut self, sequence: u64) -> Option<usize> {
        let offset = sequence.checked_sub(self.start)?;
        let index = (offset < MAX_WINDOW_BLOCK_COUNT).then_some(offset as usize)?;
        if index >= self.slots.len() {
            self.slots.resize_with(index + 1, Slot::default);
        }
        (!self.slots[index].is_complete).then_some(index)
    }

    /// Removes the next block, if it is complete.
    pub(super) fn take_block(&mut self) -> Option<Vec<u8>> {
        let slot = self.slots.pop_front_if(|slot| slot.is_complete)?;
        self.start += 1;
        self.reserved_bytes -= slot.layout.map_or(0, |layout| layout.size_bytes.into());
        Some(slot.data)
    }

    pub(super) fn has_block(&self) -> bool {
        self.slots.front().is_some_and(|slot| slot.is_complete)
    }

    pub(super) fn build_acknowledgement(&self) -> Acknowledgement {
        let mut incomplete_blocks = ((self.start..).zip(&self.slots))
            .filter(|(_, slot)| !slot.is_complete)
            .map(|(sequence, slot)| (sequence, slot.get_shards()));
        Acknowledgement {
            incomplete_blocks: incomplete_blocks
                .by_ref()
                .take(MAX_INCOMPLETE_COUNT)
                .collect(),
            end: (incomplete_blocks.next())
                .map_or(self.start + self.slots.len() as u64, |(sequence, _)| {
                    sequence
                }),
        }
    }
}
