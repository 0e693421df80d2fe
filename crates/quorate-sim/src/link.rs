//! One direction of the control and bulk connections between two endpoints.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use quorate_types::delivery::{BulkQueue, SendTag, TrafficClass};

/// The order in which the other queues take turns while all of them have frames.
const QUEUE_ROTATION: [BulkQueue; 8] = {
    use BulkQueue::{CatchUp, Live, Repair};
    [Live, Live, CatchUp, Live, Live, CatchUp, Live, Repair]
};
/// Of this many turns, [`BulkQueue::Client`] has all but the first, which belongs to [`QUEUE_ROTATION`].
const TURN_GROUP_SIZE: usize = 3;

/// The send queue of an open link.
#[derive(Default)]
pub struct Link {
    /// Distinguishes the link from earlier ones between the same endpoints.
    pub id: u64,
    /// When the control connection has transmitted what it holds.
    pub control_idle_at: Duration,
    /// The arrival time of the last control frame.
    pub control_arrival_at: Duration,
    /// No bulk frame arrives before this time, at which a retransmitted segment does.
    pub bulk_blocked_until: Duration,
    /// Whether a bulk frame is being transmitted.
    pub is_transmitting: bool,
    /// Per [`BulkQueue`], the frames by priority and age.
    bulk_queues: [BTreeMap<(u64, u64), QueuedFrame>; 4],
    queued_count: u64,
    rotation_index: usize,
}

struct QueuedFrame {
    frame: Bytes,
    unsent_bytes: usize,
    tag: Option<SendTag>,
}

impl Link {
    pub fn new(id: u64) -> Self {
        Self {
            id,
            ..Self::default()
        }
    }

    pub fn push_bulk(
        &mut self,
        frame: Bytes,
        class: TrafficClass,
        priority: u64,
        tag: Option<SendTag>,
    ) {
        self.queued_count += 1;
        let queued = QueuedFrame {
            unsent_bytes: frame.len(),
            frame,
            tag,
        };
        self.bulk_queues[class.select_queue(priority) as usize]
            .insert((priority, self.queued_count), queued);
    }

    /// Returns the size of the next chunk, which is at most `max_chunk_bytes`, and the frame that it completes.
    pub fn pop_bulk(&mut self, max_chunk_bytes: usize) -> Option<(usize, Option<Bytes>)> {
        let turn_count = QUEUE_ROTATION.len() * TURN_GROUP_SIZE;
        (0..turn_count).find_map(|_| {
            self.rotation_index = (self.rotation_index + 1) % turn_count;
            let queue = &mut self.bulk_queues[match self.rotation_index % TURN_GROUP_SIZE {
                0 => QUEUE_ROTATION[self.rotation_index / TURN_GROUP_SIZE],
                _ => BulkQueue::Client,
            } as usize];
            let mut entry = queue.first_entry()?;
            let size_bytes = entry.get().unsent_bytes.min(max_chunk_bytes);
            entry.get_mut().unsent_bytes -= size_bytes;
            let frame = (entry.get().unsent_bytes == 0).then(|| entry.remove().frame);
            Some((size_bytes, frame))
        })
    }

    pub fn cancel_frames(&mut self, group: u64, sequences: &Range<u64>) {
        let is_cancelled = |tag: SendTag| tag.group == group && sequences.contains(&tag.sequence);
        for queue in &mut self.bulk_queues {
            queue.retain(|_, queued| !queued.tag.is_some_and(is_cancelled));
        }
    }
}
