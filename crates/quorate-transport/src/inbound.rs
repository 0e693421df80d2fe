//! Backpressure on received messages.

use std::sync::Arc;

use bytes::Bytes;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// The size of the messages of one kind of connection that may wait for the application.
const INBOUND_BUDGET_BYTES: usize = 128 << 20;
/// The same for the connections on which a party receives uploads. Its timers wait for these messages.
const UPLOAD_BUDGET_BYTES: usize = 32 << 20;

/// The memory charged for a message beside its payload, which bounds the message count.
const MESSAGE_OVERHEAD_BYTES: usize = 1024;

/// A received message. It counts against the endpoint's inbound budget until it is unwrapped or
/// dropped, and connections stop reading while that budget is exhausted.
#[derive(derive_more::Debug)]
#[debug("InboundFrame({} bytes)", bytes.len())]
pub struct InboundFrame {
    bytes: Bytes,
    _permit: OwnedSemaphorePermit,
}

impl InboundFrame {
    /// Returns the message and keeps its share of the budget.
    pub fn get_bytes(&self) -> Bytes {
        self.bytes.clone()
    }

    /// Returns the message and releases its share of the budget.
    pub fn into_bytes(self) -> Bytes {
        self.bytes
    }
}

/// The budget that the connections of one kind share.
pub(crate) struct InboundBudget {
    permits: Arc<Semaphore>,
    size_bytes: usize,
}

impl Default for InboundBudget {
    fn default() -> Self {
        Self::new(INBOUND_BUDGET_BYTES)
    }
}

impl InboundBudget {
    fn new(size_bytes: usize) -> Self {
        let permits = Arc::new(Semaphore::new(size_bytes));
        Self {
            permits,
            size_bytes,
        }
    }

    /// Creates the budget of a party's bulk or client connections.
    pub(crate) fn create_for_uploads() -> Self {
        Self::new(UPLOAD_BUDGET_BYTES)
    }

    /// Waits until the budget has room for `bytes`. A larger message takes the whole budget.
    pub(crate) async fn admit_message(&self, bytes: Bytes) -> InboundFrame {
        let cost_bytes = (bytes.len() + MESSAGE_OVERHEAD_BYTES).min(self.size_bytes);
        let permit = self
            .permits
            .clone()
            .acquire_many_owned(cost_bytes as u32)
            .await;
        InboundFrame {
            bytes,
            _permit: permit.expect("the semaphore is never closed"),
        }
    }
}
