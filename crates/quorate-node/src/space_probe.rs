//! Measures what the store of a proposed or decided epoch would accept, off the event loop.

use std::sync::mpsc::{self, Receiver, TryRecvError};
use std::time::Instant;

use crate::storage::{OPERATION_TIMEOUT, PartyStores, StorageError, StoreOwner};

/// A repeated [`PartyStores::probe_store`], of which at most one is in progress.
#[derive(Default)]
pub(crate) struct SpaceProbe {
    /// With its start time.
    pending: Option<(Instant, Receiver<Result<u64, StorageError>>)>,
    free_bytes: Option<u64>,
    has_failed: bool,
}

impl SpaceProbe {
    /// Returns the outcome of the last probe, or 0 if the disk fails or hangs. Starts the next one.
    pub(crate) fn poll_free_bytes(
        &mut self,
        stores: &PartyStores,
        owner: StoreOwner,
    ) -> Option<u64> {
        if let Some((started_at, receiver)) = &self.pending {
            match receiver.try_recv() {
                Ok(outcome) => self.record_outcome(outcome),
                Err(TryRecvError::Empty) if started_at.elapsed() > OPERATION_TIMEOUT => {
                    return Some(0);
                }
                Err(TryRecvError::Empty) => return self.free_bytes,
                Err(TryRecvError::Disconnected) => self.free_bytes = Some(0),
            }
        }
        let ((sender, receiver), stores) = (mpsc::channel(), stores.clone());
        // A thread that cannot start disconnects the channel.
        let _ = (std::thread::Builder::new().name("space-probe".into()))
            .spawn(move || sender.send(stores.probe_store(owner)).is_ok());
        self.pending = Some((Instant::now(), receiver));
        self.free_bytes
    }

    /// Forgets the last outcome. A probe in progress stays pending, because a second one would use the same files.
    pub(crate) fn discard_outcome(&mut self) {
        let pending = (self.pending.take())
            .filter(|(_, receiver)| matches!(receiver.try_recv(), Err(TryRecvError::Empty)));
        *self = Self {
            pending,
            ..Self::default()
        };
    }

    fn record_outcome(&mut self, outcome: Result<u64, StorageError>) {
        if !std::mem::replace(&mut self.has_failed, outcome.is_err())
            && let Err(error) = &outcome
        {
            tracing::error!(%error, "cannot follow a change of the parties yet");
        }
        self.free_bytes = Some(outcome.unwrap_or(0));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_probe_stays_pending_until_its_thread_has_ended() {
        let (sender, receiver) = mpsc::channel();
        let mut probe = SpaceProbe {
            pending: Some((Instant::now(), receiver)),
            free_bytes: Some(1),
            has_failed: false,
        };
        probe.discard_outcome();
        assert!(probe.pending.is_some() && probe.free_bytes.is_none());
        sender.send(Ok(2)).unwrap();
        probe.discard_outcome();
        assert!(probe.pending.is_none() && probe.free_bytes.is_none());
    }
}
