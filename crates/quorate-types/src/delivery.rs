//! How the transport queues a message.

/// The connection and the queue position of a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Delivery {
    /// A small message on the control connection, first in, first out.
    Control,
    /// A message on the bulk connection.
    Bulk {
        /// The share of the bandwidth that the message competes for.
        class: TrafficClass,
        /// Within a class, the lowest value is sent first.
        priority: u64,
        /// Makes the message cancellable.
        tag: Option<SendTag>,
    },
}

/// While several classes have queued messages, each gets a fixed share of a bulk connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum TrafficClass {
    /// Openings of running jobs.
    Live,
    /// Checkpoints, opened values and inputs that a lagging party needs for a running job.
    CatchUp,
    /// Background repair.
    Repair,
}

/// The queue of a bulk connection in which a message waits. Each has its own share of the bandwidth.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BulkQueue {
    /// Uploads, and the other catch-up traffic that a client waits for. Its share is the largest, because a job has
    /// all its hops ahead of it when its last input arrives (`journal/burst-bytes.md`).
    Client,
    /// [`TrafficClass::Live`].
    Live,
    /// The rest of [`TrafficClass::CatchUp`].
    CatchUp,
    /// [`TrafficClass::Repair`].
    Repair,
}

impl TrafficClass {
    /// Returns the queue of a message of this class with `priority`.
    pub fn select_queue(self, priority: u64) -> BulkQueue {
        match self {
            Self::Live => BulkQueue::Live,
            Self::CatchUp if priority <= RANGE_PRIORITY => BulkQueue::Client,
            Self::CatchUp => BulkQueue::CatchUp,
            Self::Repair => BulkQueue::Repair,
        }
    }
}

/// Identifies queued messages for their cancellation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct SendTag {
    /// Usually the prefix of a digest.
    pub group: u64,
    /// The position within the group.
    pub sequence: u64,
}

/// From this size on, the priority of a [`TrafficClass::Live`] message also orders it among those for other peers.
pub const MIN_PACED_BYTES: usize = 16 << 10;

/// The priority of uploaded ranges in [`TrafficClass::CatchUp`]. Only the data that a client waits for
/// precedes them.
pub const RANGE_PRIORITY: u64 = 1;
