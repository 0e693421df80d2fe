//! What the state machine asks its caller to do.

use std::collections::VecDeque;

use bytes::Bytes;
use quorate_api::request::Response;
pub(crate) use quorate_types::delivery::{Delivery, SendTag, TrafficClass};
use quorate_types::ids::{ClientId, PartyId, PartySet};

use crate::storage::{BlobName, RecordKey, WriteId};

/// Declares the enums that have one variant per component, so that this module and the components
/// need not import them. A component converts its own types with `into`.
pub trait Envelopes {
    /// A message of any component.
    type Message;
    /// The output of a task of any component.
    type TaskOutput;
}

/// The only implementor of [`Envelopes`]. The module `message` has the implementation.
pub enum AllComponents {}

/// A message that an [`Outbox`] accepts.
pub type Message = <AllComponents as Envelopes>::Message;
/// The output of a [`Task`].
pub type TaskOutput = <AllComponents as Envelopes>::TaskOutput;

/// An effect for the caller to perform.
pub enum Action {
    /// Queues a message. It may be lost, duplicated or overtaken.
    Send {
        /// The receivers, never including the sender.
        receivers: PartySet,
        /// The message.
        message: Message,
        /// Its position in the send queue.
        delivery: Delivery,
    },
    /// Drops queued messages whose tag has this `group` and a sequence in `sequences`.
    CancelSends {
        /// The receivers whose queues are affected.
        receivers: PartySet,
        /// See [`SendTag::group`].
        group: u64,
        /// See [`SendTag::sequence`].
        sequences: std::ops::Range<u64>,
    },
    /// Answers a client. A request may have any number of responses.
    Respond {
        /// The connection that carried the request.
        client: ClientId,
        /// The response.
        response: Response,
    },
    /// Atomically and durably applies the changes after all earlier ones; `None` deletes a record.
    WriteRecords {
        /// Reported to `Party::handle_written`.
        id: WriteId,
        /// The changes.
        records: Vec<(RecordKey, Option<Bytes>)>,
    },
    /// Durably writes a blob. Operations on one name are applied in order.
    WriteBlob {
        /// Reported to `Party::handle_written`.
        id: WriteId,
        /// The blob.
        name: BlobName,
        /// Its content.
        data: Bytes,
        /// Among the queued writes of different blobs, the lowest value starts first.
        priority: u8,
    },
    /// Reads a blob for `Party::handle_read`.
    ReadBlob(BlobName),
    /// Deletes a blob, if it exists.
    DeleteBlob(BlobName),
    /// Ends `DiskCondition::Damaged` once all earlier record writes are durable.
    MarkDiskIntact,
    /// Runs a task off the event loop, and passes its output to `Party::handle_computed`.
    Compute(Task),
}

/// The priority of short tasks that a client waits for.
pub(crate) const CLIENT_PRIORITY: u64 = 0;

/// A deterministic computation.
pub struct Task {
    /// The lowest value runs first.
    pub priority: u64,
    /// The computation.
    pub run: Box<dyn FnOnce() -> TaskOutput + Send>,
}

/// The actions that have not been polled yet.
#[derive(Default)]
pub struct Outbox {
    actions: VecDeque<Action>,
    write_count: u64,
}

impl Outbox {
    /// Queues `action`.
    pub(crate) fn push_action(&mut self, action: Action) {
        self.actions.push_back(action);
    }

    /// Takes the oldest action.
    pub(crate) fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    /// Queues `message` for `receivers`.
    pub(crate) fn send_message(
        &mut self,
        receivers: PartySet,
        message: Message,
        delivery: Delivery,
    ) {
        if !receivers.is_empty() {
            self.push_action(Action::Send {
                receivers,
                message,
                delivery,
            });
        }
    }

    /// Queues a control message for one party.
    pub(crate) fn send_control(&mut self, receiver: PartyId, message: Message) {
        self.send_message(PartySet::from_iter([receiver]), message, Delivery::Control);
    }

    /// Returns whether a control message for exactly `parties` is queued.
    pub(crate) fn has_control_message_for(&self, parties: PartySet) -> bool {
        self.actions.iter().any(|action| {
            matches!(action, Action::Send { receivers, delivery: Delivery::Control, .. } if *receivers == parties)
        })
    }

    /// Queues a record write and returns its ID.
    pub(crate) fn write_records(&mut self, records: Vec<(RecordKey, Option<Bytes>)>) -> WriteId {
        let id = self.allocate_write_id();
        self.push_action(Action::WriteRecords { id, records });
        id
    }

    /// Queues a blob write and returns its ID.
    pub(crate) fn write_blob(&mut self, name: BlobName, data: Bytes) -> WriteId {
        self.write_blob_with_priority(name, data, 0)
    }

    /// Like [`Self::write_blob`], after the queued writes with a lower `priority` value.
    pub(crate) fn write_blob_with_priority(
        &mut self,
        name: BlobName,
        data: Bytes,
        priority: u8,
    ) -> WriteId {
        let id = self.allocate_write_id();
        self.push_action(Action::WriteBlob {
            id,
            name,
            data,
            priority,
        });
        id
    }

    /// Queues a computation.
    pub(crate) fn spawn_task<T: Into<TaskOutput>>(
        &mut self,
        priority: u64,
        run: impl FnOnce() -> T + Send + 'static,
    ) {
        self.push_action(Action::Compute(Task {
            priority,
            run: Box::new(|| run().into()),
        }));
    }

    fn allocate_write_id(&mut self) -> WriteId {
        self.write_count += 1;
        WriteId(self.write_count)
    }
}
