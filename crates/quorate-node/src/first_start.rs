//! Holds back a bootstrapped party until 2t peers have said that they never saw it run.
//!
//! A party votes only after 2t peers have recorded its start, and one of them is among any 2t. So a store that was
//! bootstrapped in place of a lost one starts as damaged. A party that is held back answers `Busy`, and has seen nobody.
//!
//! A [copied store of release 0.4.0](crate::copied_state) is held back in the same way.

use quorate_component::peers::timeouts::RECORD_WRITE_RETRY_DELAY;
use quorate_component::storage::{
    BOOTSTRAP_KEY, COPIED_STATE_KEY, DiskCondition, StoredState, WriteId,
};
use quorate_protocol::host::Role;
use quorate_transport::TransportConfig;
use quorate_types::ids::Digest;
use tokio::task::JoinSet;

use crate::NodeError;
use crate::bootstrap::check_peers;
use crate::copied_state::{confirm_copied_state, get_copied_incarnation};
use crate::event::{Event, EventSender};
use crate::storage::Storage;

/// A bootstrapped or copied store that is open, and that the host does not have yet.
pub(crate) struct FirstStart {
    pub epoch: Digest,
    pub stored: StoredState,
    /// The key of the record that requires the check.
    key: [u8; 2],
    sender: EventSender,
    /// Dropping it ends the check.
    _task: JoinSet<()>,
}

impl FirstStart {
    /// Returns whether `stored` has nothing but the record of a bootstrap, or has that of a copied state.
    pub(crate) fn is_needed(stored: &StoredState) -> bool {
        (stored.condition == DiskCondition::Damaged && stored.records.keys().eq([&BOOTSTRAP_KEY]))
            || get_copied_incarnation(stored).is_some()
    }

    /// Asks the peers of `role` in the background, which ends in [`Event::BootstrapChecked`].
    pub(crate) fn start_check(
        (role, transport): (Role, TransportConfig),
        mut stored: StoredState,
        sender: EventSender,
    ) -> Self {
        let (epoch, task_sender) = (role.roster.get_epoch(), sender.clone());
        let peer_count = role.roster.get_parameters().get_quorum_size() - 1;
        let copied_incarnation = get_copied_incarnation(&stored);
        let (key, subject) = match copied_incarnation {
            Some(_) => (COPIED_STATE_KEY, "the copied state file"),
            None => (BOOTSTRAP_KEY, "the bootstrap"),
        };
        tracing::info!("waiting for peers to confirm {subject}");
        let mut task = JoinSet::new();
        task.spawn(async move {
            let is_confirmed = loop {
                let (owner, transport) = ((&role.roster, role.party), transport.clone());
                let outcome = match copied_incarnation {
                    Some(incarnation) => confirm_copied_state(owner, transport, incarnation).await,
                    None => check_peers(owner, transport, peer_count).await,
                };
                match outcome {
                    Ok(()) => break true,
                    Err(NodeError::LostVolume(evidence)) => {
                        tracing::warn!("{evidence}, so {subject} is ignored");
                        break false;
                    }
                    Err(error) => tracing::error!(%error, "cannot ask the peers"),
                }
                tokio::time::sleep(RECORD_WRITE_RETRY_DELAY).await;
            };
            task_sender.send_event(Event::BootstrapChecked(epoch, is_confirmed));
        });
        stored.records.remove(&key[..]);
        Self {
            epoch,
            stored,
            key,
            sender,
            _task: task,
        }
    }

    /// Deletes the record that required the check. The store is intact before any peer hears of this start, if `is_confirmed`.
    pub(crate) fn write_outcome(&mut self, storage: &Storage, is_confirmed: bool) {
        if is_confirmed {
            self.stored.condition = DiskCondition::Intact;
            storage.mark_intact();
        }
        storage.write_records(WriteId(0), vec![(self.key.into(), None)]);
    }

    /// Makes the caller repeat [`Self::write_outcome`] after a failed write.
    pub(crate) fn schedule_retry(&self) {
        let (epoch, sender, is_confirmed) = (
            self.epoch,
            self.sender.clone(),
            self.stored.condition == DiskCondition::Intact,
        );
        tokio::spawn(async move {
            tokio::time::sleep(RECORD_WRITE_RETRY_DELAY).await;
            sender.send_event(Event::BootstrapChecked(epoch, is_confirmed));
        });
    }
}
