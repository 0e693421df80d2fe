//! What a component asks the caller of the state machine to do.

use std::collections::VecDeque;
use std::ops::{Deref, DerefMut};

use bytes::Bytes;
use quorate_api::request::Response;
use quorate_types::delivery::Delivery;
use quorate_types::ids::{ClientId, PartyId, PartySet};

use crate::spool::SpoolOperation;
use crate::storage::{BlobName, RecordKey, WriteId};

/// An effect for the caller to perform.
pub enum Action<Message, TaskOutput> {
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
        /// See [`quorate_types::delivery::SendTag::group`].
        group: u64,
        /// See [`quorate_types::delivery::SendTag::sequence`].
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
        /// Whether it belongs to an uploaded input. Those come in thousands, and are deleted at about the same time.
        is_input: bool,
    },
    /// Reads a blob for `Party::handle_read`.
    ReadBlob(BlobName),
    /// Deletes a blob, if it exists.
    DeleteBlob(BlobName),
    /// Accesses the spool, for `Party::handle_spool_event`.
    Spool(SpoolOperation),
    /// Ends `DiskCondition::Damaged` once all earlier record writes are durable.
    MarkDiskIntact,
    /// Runs a task off the event loop, and passes its output to `Party::handle_computed`.
    Compute(Task<TaskOutput>),
}

impl<Message, TaskOutput: 'static> Action<Message, TaskOutput> {
    fn convert_types<OuterMessage: From<Message>, OuterOutput: From<TaskOutput>>(
        self,
    ) -> Action<OuterMessage, OuterOutput> {
        match self {
            Self::Send {
                receivers,
                message,
                delivery,
            } => Action::Send {
                receivers,
                message: message.into(),
                delivery,
            },
            Self::CancelSends {
                receivers,
                group,
                sequences,
            } => Action::CancelSends {
                receivers,
                group,
                sequences,
            },
            Self::Respond { client, response } => Action::Respond { client, response },
            Self::WriteRecords { id, records } => Action::WriteRecords { id, records },
            Self::WriteBlob {
                id,
                name,
                data,
                priority,
                is_input,
            } => Action::WriteBlob {
                id,
                name,
                data,
                priority,
                is_input,
            },
            Self::ReadBlob(name) => Action::ReadBlob(name),
            Self::DeleteBlob(name) => Action::DeleteBlob(name),
            Self::Spool(operation) => Action::Spool(operation),
            Self::MarkDiskIntact => Action::MarkDiskIntact,
            Self::Compute(Task { priority, run }) => Action::Compute(Task {
                priority,
                run: Box::new(|| run().into()),
            }),
        }
    }
}

/// The priority of short tasks that a client waits for.
pub const CLIENT_PRIORITY: u64 = 0;
/// Marks a task that can take seconds. It must not occupy a thread that another task waits for.
pub const LONG_TASK_PRIORITY: u64 = u64::MAX - 1;

/// A deterministic computation.
pub struct Task<TaskOutput> {
    /// The lowest value runs first.
    pub priority: u64,
    /// The computation.
    pub run: Box<dyn FnOnce() -> TaskOutput + Send>,
}

/// Accepts the actions of a component with these types of messages and task outputs.
///
/// An [`Outbox`] implements it for all types that convert to its own, so the crate of a component
/// does not depend on the enums that have a variant for each component.
pub trait ActionSink<Message, TaskOutput> {
    /// Queues `action`.
    fn push_action(&mut self, action: Action<Message, TaskOutput>);

    /// Returns an ID that no other write of this process has.
    fn allocate_write_id(&mut self) -> WriteId;

    /// Returns whether a control message for exactly `parties` is queued.
    fn has_control_message_for(&self, parties: PartySet) -> bool;
}

/// The actions that have not been polled yet.
pub struct Outbox<Message, TaskOutput> {
    actions: VecDeque<Action<Message, TaskOutput>>,
    write_count: u64,
}

impl<Message, TaskOutput> Default for Outbox<Message, TaskOutput> {
    fn default() -> Self {
        Self {
            actions: VecDeque::new(),
            write_count: 0,
        }
    }
}

impl<Message, TaskOutput> Outbox<Message, TaskOutput> {
    /// Takes the oldest action.
    pub fn poll_action(&mut self) -> Option<Action<Message, TaskOutput>> {
        self.actions.pop_front()
    }
}

impl<Message, TaskOutput: 'static, OuterMessage: From<Message>, OuterOutput: From<TaskOutput>>
    ActionSink<Message, TaskOutput> for Outbox<OuterMessage, OuterOutput>
{
    fn push_action(&mut self, action: Action<Message, TaskOutput>) {
        self.actions.push_back(action.convert_types());
    }

    fn allocate_write_id(&mut self) -> WriteId {
        self.write_count += 1;
        WriteId(self.write_count)
    }

    fn has_control_message_for(&self, parties: PartySet) -> bool {
        self.actions.iter().any(|action| {
            matches!(action, Action::Send { receivers, delivery: Delivery::Control, .. } if *receivers == parties)
        })
    }
}

impl<Message, TaskOutput, Sink: ActionSink<Message, TaskOutput> + ?Sized>
    ActionSink<Message, TaskOutput> for &mut Sink
{
    fn push_action(&mut self, action: Action<Message, TaskOutput>) {
        Sink::push_action(self, action);
    }

    fn allocate_write_id(&mut self) -> WriteId {
        Sink::allocate_write_id(self)
    }

    fn has_control_message_for(&self, parties: PartySet) -> bool {
        Sink::has_control_message_for(self, parties)
    }
}

/// Selects the sink of the outbox's own types among its implementations of [`ActionSink`].
impl<Message: 'static, TaskOutput: 'static> Deref for Outbox<Message, TaskOutput> {
    type Target = dyn ActionSink<Message, TaskOutput>;

    fn deref(&self) -> &Self::Target {
        self
    }
}

impl<Message: 'static, TaskOutput: 'static> DerefMut for Outbox<Message, TaskOutput> {
    fn deref_mut(&mut self) -> &mut Self::Target {
        self
    }
}

impl<Message, TaskOutput> dyn ActionSink<Message, TaskOutput> + '_ {
    /// Queues `message` for `receivers`.
    pub fn send_message(&mut self, receivers: PartySet, message: Message, delivery: Delivery) {
        if !receivers.is_empty() {
            self.push_action(Action::Send {
                receivers,
                message,
                delivery,
            });
        }
    }

    /// Queues a control message for one party.
    pub fn send_control(&mut self, receiver: PartyId, message: Message) {
        self.send_message(PartySet::from_iter([receiver]), message, Delivery::Control);
    }

    /// Queues a record write and returns its ID.
    pub fn write_records(&mut self, records: Vec<(RecordKey, Option<Bytes>)>) -> WriteId {
        let id = self.allocate_write_id();
        self.push_action(Action::WriteRecords { id, records });
        id
    }

    /// Queues a blob write and returns its ID.
    pub fn write_blob(&mut self, name: BlobName, data: Bytes) -> WriteId {
        self.write_blob_with_priority(name, data, 0)
    }

    /// Like [`Self::write_blob`], after the queued writes with a lower `priority` value.
    pub fn write_blob_with_priority(
        &mut self,
        name: BlobName,
        data: Bytes,
        priority: u8,
    ) -> WriteId {
        self.push_blob_write(name, data, priority, false)
    }

    /// Queues an [`Action::WriteBlob`] with these fields.
    pub fn push_blob_write(
        &mut self,
        name: BlobName,
        data: Bytes,
        priority: u8,
        is_input: bool,
    ) -> WriteId {
        let id = self.allocate_write_id();
        self.push_action(Action::WriteBlob {
            id,
            name,
            data,
            priority,
            is_input,
        });
        id
    }

    /// Queues a computation.
    pub fn spawn_task<T: Into<TaskOutput>>(
        &mut self,
        priority: u64,
        run: impl FnOnce() -> T + Send + 'static,
    ) {
        self.push_action(Action::Compute(Task {
            priority,
            run: Box::new(|| run().into()),
        }));
    }
}
