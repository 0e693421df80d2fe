//! The send queue of one connection: scheduling, cancellation and overflow.
//!
//! Control messages go first, in order. The bulk classes share the rest by start-time fair queueing.
//! The choice is made again for every chunk, so a message can overtake one that has started.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use quorate_types::delivery::{BulkQueue, Delivery, RANGE_PRIORITY, SendTag};

use crate::config::MAX_MESSAGE_BYTES;
use crate::frame::{
    HEADER_BYTES, Header, MAX_CHUNK_BYTES, MAX_PARTIAL_BYTES, MAX_PARTIAL_MESSAGES,
};

#[cfg(test)]
mod tests;

/// The limit on the memory that one queue keeps alive.
const MAX_QUEUED_BYTES: usize = MAX_MESSAGE_BYTES + (64 << 20);

/// The memory charged for a message beside its payload, which bounds the message count.
const MESSAGE_OVERHEAD_BYTES: usize = 512;

const CONTROL_CLASS: usize = 0;
const CLIENT_CLASS: usize = 1 + BulkQueue::Client as usize;

/// The weights of control traffic and of each [`BulkQueue`]. Control messages have strict priority, so their
/// weight applies to overflow only.
const CLASS_WEIGHTS: [u64; 5] = [100, 200, 60, 35, 5];

/// The priority, then the arrival order.
type Rank = (u64, u64);

struct QueuedMessage {
    pieces: Vec<Bytes>,
    size_bytes: usize,
    sent_bytes: usize,
    tag: Option<SendTag>,
}

impl QueuedMessage {
    fn copy_chunk(&mut self, chunk_bytes: usize, output: &mut Vec<u8>) {
        let mut range = self.sent_bytes..self.sent_bytes + chunk_bytes;
        self.sent_bytes = range.end;
        for piece in &self.pieces {
            output.extend_from_slice(
                &piece[range.start.min(piece.len())..range.end.min(piece.len())],
            );
            range = range.start.saturating_sub(piece.len())..range.end.saturating_sub(piece.len());
        }
    }
}

#[derive(Default)]
struct ClassQueue {
    messages: BTreeMap<Rank, QueuedMessage>,
    queued_bytes: usize,
    /// The bytes sent divided by the weight.
    virtual_time: u64,
}

/// The messages that wait for one connection.
#[derive(Default)]
pub(crate) struct SendQueue {
    classes: [ClassQueue; CLASS_WEIGHTS.len()],
    /// The virtual time at which the last chunk started.
    virtual_time: u64,
    message_count: u64,
    /// The size of each started and unfinished message, by class and rank.
    partial_messages: BTreeMap<(usize, Rank), usize>,
    aborted_ids: Vec<u32>,
    /// If set, bulk messages wait, except for the clients' traffic with at most this priority value.
    pub(crate) priority_limit: Option<u64>,
    /// Set when a chunk that a client waits for leaves the queue.
    pub(crate) has_sent_awaited_chunk: bool,
}

impl SendQueue {
    /// Queues a message, and returns the number of messages that were dropped to stay in the limits.
    pub(crate) fn push_message(&mut self, pieces: Vec<Bytes>, delivery: Delivery) -> usize {
        let size_bytes = pieces.iter().map(Bytes::len).sum();
        if size_bytes > MAX_MESSAGE_BYTES {
            tracing::error!(
                size_bytes,
                MAX_MESSAGE_BYTES,
                "dropped an oversized message"
            );
            return 1;
        }
        let (class, priority, tag) = match delivery {
            Delivery::Control => (CONTROL_CLASS, 0, None),
            Delivery::Bulk {
                class,
                priority,
                tag,
            } => (1 + class.select_queue(priority) as usize, priority, tag),
        };
        self.message_count += 1;
        let queue = &mut self.classes[class];
        // An idle class earns no credit.
        queue.virtual_time = queue.virtual_time.max(self.virtual_time);
        queue.queued_bytes += size_bytes + MESSAGE_OVERHEAD_BYTES;
        let message = QueuedMessage {
            pieces,
            size_bytes,
            sent_bytes: 0,
            tag,
        };
        queue
            .messages
            .insert((priority, self.message_count), message);

        let mut dropped_count = 0;
        while let Some((class, rank)) = self.find_overflow_message() {
            self.abort_message(class, rank);
            dropped_count += 1;
        }
        dropped_count
    }

    /// Drops the messages whose tag matches, started or not.
    pub(crate) fn cancel_messages(&mut self, group: u64, sequences: &Range<u64>) {
        let is_match = |tag: SendTag| tag.group == group && sequences.contains(&tag.sequence);
        for class in 0..self.classes.len() {
            let ranks: Vec<Rank> = (self.classes[class].messages.iter())
                .filter(|(_, message)| message.tag.is_some_and(is_match))
                .map(|(&rank, _)| rank)
                .collect();
            for rank in ranks {
                self.abort_message(class, rank);
            }
        }
    }

    /// Rewinds the partial messages, for a new connection.
    pub(crate) fn restart_messages(&mut self) {
        self.aborted_ids.clear();
        for (class, rank) in std::mem::take(&mut self.partial_messages).into_keys() {
            if let Some(message) = self.classes[class].messages.get_mut(&rank) {
                message.sent_bytes = 0;
            }
        }
    }

    /// Returns the size of the queued messages, overhead included.
    pub(crate) fn get_queued_bytes(&self) -> usize {
        self.classes.iter().map(|queue| queue.queued_bytes).sum()
    }

    /// Returns whether a message that a client waits for is queued.
    pub(crate) fn has_awaited_message(&self) -> bool {
        (self.classes[CLIENT_CLASS].messages.keys().next())
            .is_some_and(|&rank| is_awaited(CLIENT_CLASS, rank))
    }

    /// Appends frames to `batch` until it has `limit_bytes` or the queue is empty.
    pub(crate) fn fill_batch(&mut self, batch: &mut Vec<u8>, limit_bytes: usize) {
        for message_id in self.aborted_ids.drain(..) {
            Header::Abort { message_id }.encode_into(batch);
        }
        while batch.len() + HEADER_BYTES < limit_bytes
            && let Some((class, rank)) = self.select_message()
        {
            let queue = &mut self.classes[class];
            let message = queue
                .messages
                .get_mut(&rank)
                .expect("the selected message is queued");
            let chunk_bytes = (message.size_bytes - message.sent_bytes)
                .min(MAX_CHUNK_BYTES)
                .min(limit_bytes - batch.len() - HEADER_BYTES);
            let header = Header::Chunk {
                message_id: get_message_id(rank),
                message_bytes: message.size_bytes as u32,
                chunk_bytes: chunk_bytes as u32,
            };
            header.encode_into(batch);
            message.copy_chunk(chunk_bytes, batch);
            self.has_sent_awaited_chunk |= is_awaited(class, rank);
            if class != CONTROL_CLASS {
                self.virtual_time = self.virtual_time.max(queue.virtual_time);
                queue.virtual_time +=
                    (HEADER_BYTES + chunk_bytes) as u64 * 1000 / CLASS_WEIGHTS[class];
            }
            if message.sent_bytes == message.size_bytes {
                self.remove_message(class, rank);
            } else {
                self.partial_messages
                    .insert((class, rank), message.size_bytes);
            }
        }
    }

    fn select_message(&self) -> Option<(usize, Rank)> {
        let is_allowed = |class, (priority, _): Rank| match self.priority_limit {
            Some(limit) if class != CONTROL_CLASS => class == CLIENT_CLASS && priority <= limit,
            _ => true,
        };
        let (class, queue) = (self.classes.iter().enumerate())
            .filter(|(class, queue)| {
                (queue.messages.keys().next()).is_some_and(|&rank| is_allowed(*class, rank))
            })
            .min_by_key(|(class, queue)| (*class != CONTROL_CLASS, queue.virtual_time))?;
        let (&rank, message) = queue.messages.first_key_value()?;
        let is_within_reassembly_limit = self.partial_messages.len() < MAX_PARTIAL_MESSAGES
            && self.partial_messages.values().sum::<usize>() + message.size_bytes
                <= MAX_PARTIAL_BYTES;
        if message.sent_bytes > 0 || is_within_reassembly_limit {
            Some((class, rank))
        } else {
            self.partial_messages.keys().next().copied()
        }
    }

    /// On overflow, returns the last message of the class that is furthest above its share.
    fn find_overflow_message(&self) -> Option<(usize, Rank)> {
        if self.get_queued_bytes() <= MAX_QUEUED_BYTES {
            return None;
        }
        let (class, queue) = (self.classes.iter().enumerate())
            .max_by_key(|(class, queue)| queue.queued_bytes as u64 / CLASS_WEIGHTS[*class])?;
        Some((class, *queue.messages.last_key_value()?.0))
    }

    fn abort_message(&mut self, class: usize, rank: Rank) {
        if self.partial_messages.contains_key(&(class, rank)) {
            self.aborted_ids.push(get_message_id(rank));
        }
        self.remove_message(class, rank);
    }

    fn remove_message(&mut self, class: usize, rank: Rank) {
        self.partial_messages.remove(&(class, rank));
        let queue = &mut self.classes[class];
        if let Some(message) = queue.messages.remove(&rank) {
            queue.queued_bytes -= message.size_bytes + MESSAGE_OVERHEAD_BYTES;
        }
    }
}

/// Returns whether a client waits for the message, so that it crosses a link that the receiver has reserved.
fn is_awaited(class: usize, (priority, _): Rank) -> bool {
    class == CLIENT_CLASS && priority < RANGE_PRIORITY
}

/// Returns the low bits of the arrival order.
fn get_message_id(rank: Rank) -> u32 {
    rank.1 as u32
}
