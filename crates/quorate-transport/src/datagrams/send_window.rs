//! The blocks without an acknowledgement, and the choice between datagrams and TCP.
//!
//! A block is sent as datagrams once, and repaired at most once. After that only TCP carries it.
//! TCP always takes the oldest block, so its receiver never waits for a later part of the stream.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use bytes::Bytes;

use super::acknowledgement::Acknowledgement;
use super::shard::{BlockLayout, ShardSet};
use super::{MAX_WINDOW_BLOCK_COUNT, MAX_WINDOW_BYTES};
use crate::connection::BATCH_DURATION;

/// What the two processes may add to the round trips of a block.
const PROCESSING_ALLOWANCE: Duration = BATCH_DURATION.saturating_mul(5);
/// A suspension lasts at most two to this power times the timeout of a block.
const MAX_FAILURE_COUNT: u32 = 7;
/// Each such amount of acknowledged data takes back one failure.
const RECOVERY_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Queued,
    Sent,
    /// The receiver has a later block, and only these shards of this one.
    Incomplete(ShardSet),
    Repaired,
}

struct PendingBlock {
    data: Bytes,
    /// A repair must have the layout of the first transmission.
    layout: Option<BlockLayout>,
    phase: Phase,
    changed_at: Instant,
}

/// A block to send as datagrams.
pub(super) struct Transmission {
    pub(super) sequence: u64,
    pub(super) data: Bytes,
    pub(super) layout: BlockLayout,
    /// What the receiver has of an earlier transmission.
    pub(super) received_shards: ShardSet,
}

impl Transmission {
    /// Returns the datagrams that the receiver lacks.
    pub(super) fn encode_datagrams(
        &self,
        is_loss_high: bool,
    ) -> impl Iterator<Item = Bytes> + use<> {
        let parity_count = self.layout.get_parity_count(is_loss_high);
        let datagrams = self
            .layout
            .encode_block(self.sequence, &self.data, parity_count);
        let received_shards = self.received_shards;
        (datagrams.into_iter().enumerate()).filter_map(move |(index, datagram)| {
            (received_shards >> index & 1 == 0).then_some(datagram)
        })
    }
}

/// The sender's state of one connection.
#[derive(Default)]
pub(super) struct SendWindow {
    blocks: BTreeMap<u64, PendingBlock>,
    next_sequence: u64,
    /// The blocks before this sequence number need no first transmission.
    first_queued_sequence: u64,
    /// The blocks before this sequence number go to TCP.
    tcp_end: u64,
    /// The blocks that may be in [`Phase::Incomplete`], in descending order.
    repairs: Vec<u64>,
    size_bytes: usize,
    /// Is known while there is a QUIC connection.
    round_trip_time: Option<Duration>,
    /// After a timeout, new blocks go to TCP until an acknowledgement arrives after this time.
    suspended_until: Option<Instant>,
    failure_count: u32,
    recovered_bytes: usize,
    /// A block that TCP has taken, of which one datagram asks for an acknowledgement.
    probe: Option<(u64, Bytes)>,
    next_probe_at: Option<Instant>,
}

impl SendWindow {
    /// Records the round-trip time of the QUIC connection, or that there is none.
    pub(super) fn set_round_trip_time(&mut self, time: Option<Duration>) {
        self.round_trip_time = time;
    }

    pub(super) fn is_connected(&self) -> bool {
        self.round_trip_time.is_some()
    }

    /// Adds the next block. Without `prefers_datagrams`, it and all earlier ones go to TCP.
    pub(super) fn push_block(&mut self, now: Instant, data: Bytes, prefers_datagrams: bool) {
        let sequence = self.next_sequence;
        self.next_sequence += 1;
        self.size_bytes += data.len();
        if !prefers_datagrams {
            self.move_to_tcp();
        } else if self.suspended_until.is_some_and(|time| now >= time)
            && self.next_probe_at.is_none_or(|time| now >= time)
        {
            self.next_probe_at = self.round_trip_time.map(|time| now + time / 2);
            self.probe = Some((sequence, data.clone()));
        }
        let block = PendingBlock {
            data,
            layout: None,
            phase: Phase::Queued,
            changed_at: now,
        };
        self.blocks.insert(sequence, block);
    }

    /// Makes TCP carry all blocks that have been pushed.
    pub(super) fn move_to_tcp(&mut self) {
        self.tcp_end = self.next_sequence;
    }

    /// Returns whether another block fits the window, with less than `max_queued_bytes` ahead of it.
    pub(super) fn has_room(&self, max_queued_bytes: usize) -> bool {
        let queued_blocks = self.blocks.range(self.first_queued_sequence..);
        let first_sequence = self.blocks.keys().next().unwrap_or(&self.next_sequence);
        queued_blocks
            .map(|(_, block)| block.data.len())
            .sum::<usize>()
            < max_queued_bytes
            && self.next_sequence - first_sequence < MAX_WINDOW_BLOCK_COUNT
            && self.size_bytes < MAX_WINDOW_BYTES
    }

    fn get_timeout(&self) -> Duration {
        (self.round_trip_time).map_or(Duration::ZERO, |time| 2 * time + PROCESSING_ALLOWANCE)
    }

    /// Returns when the oldest block goes to TCP.
    pub(super) fn get_expiry_time(&self) -> Option<Instant> {
        Some(self.blocks.values().next()?.changed_at + self.get_timeout())
    }

    /// Removes the oldest block, if TCP has to carry it.
    pub(super) fn take_tcp_block(&mut self, now: Instant) -> Option<(u64, Bytes)> {
        let is_moved = *self.blocks.keys().next()? < self.tcp_end || !self.is_connected();
        if !is_moved && self.suspended_until.is_none() {
            if Some(now) < self.get_expiry_time() {
                return None;
            }
            tracing::debug!(
                self.failure_count,
                "the datagrams of a block have timed out"
            );
            self.suspended_until = Some(now + self.get_timeout() * ((1 << self.failure_count) - 1));
            self.failure_count = (self.failure_count + 1).min(MAX_FAILURE_COUNT);
            self.recovered_bytes = 0;
        }
        let (sequence, block) = self.blocks.pop_first()?;
        self.size_bytes -= block.data.len();
        Some((sequence, block.data))
    }

    /// Returns the next block to send in datagrams of at most `datagram_bytes`. Repairs come first.
    pub(super) fn take_transmission(
        &mut self,
        now: Instant,
        datagram_bytes: usize,
    ) -> Option<Transmission> {
        if let Some((sequence, data)) = self.probe.take() {
            return Some(Transmission {
                sequence,
                layout: BlockLayout::new(data.len(), datagram_bytes)?,
                data,
                received_shards: !1,
            });
        }
        while self.suspended_until.is_none() {
            let sequence = self.repairs.pop().or_else(|| {
                let start = self.first_queued_sequence.max(self.tcp_end);
                let (&sequence, _) = self.blocks.range(start..).next()?;
                self.first_queued_sequence = sequence + 1;
                Some(sequence)
            })?;
            let Some(block) = self.blocks.get_mut(&sequence) else {
                continue;
            };
            let (phase, received_shards) = match block.phase {
                Phase::Incomplete(shards) => (Phase::Repaired, shards),
                _ => (Phase::Sent, 0),
            };
            (block.phase, block.changed_at) = (phase, now);
            block.layout = block
                .layout
                .or(BlockLayout::new(block.data.len(), datagram_bytes));
            return Some(Transmission {
                sequence,
                data: block.data.clone(),
                layout: block.layout?,
                received_shards,
            });
        }
        None
    }

    /// Returns the size of the blocks that `acknowledgement` has removed.
    pub(super) fn handle_acknowledgement(
        &mut self,
        now: Instant,
        acknowledgement: &Acknowledgement,
    ) -> usize {
        self.suspended_until.take_if(|time| now >= *time);
        let is_complete = |&sequence: &u64, block: &mut PendingBlock| {
            let shards = acknowledgement.find_shards(sequence);
            // The other shards of the receiver's last block may still be in flight.
            if let (Some(shards), Phase::Sent) = (shards, block.phase)
                && sequence + 1 < acknowledgement.end
            {
                (block.phase, block.changed_at) = (Phase::Incomplete(shards), now);
                self.repairs.insert(0, sequence);
            }
            shards.is_none()
        };
        let removed_blocks = self.blocks.extract_if(..acknowledgement.end, is_complete);
        let removed_bytes = removed_blocks.map(|(_, block)| block.data.len()).sum();
        self.size_bytes -= removed_bytes;
        self.recovered_bytes += removed_bytes;
        if self.recovered_bytes >= RECOVERY_BYTES {
            (self.failure_count, self.recovered_bytes) = (self.failure_count.saturating_sub(1), 0);
        }
        removed_bytes
    }
}

#[cfg(test)]
mod tests;
