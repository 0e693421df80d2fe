//! Holds back a bootstrapped party until 2t peers have said that they never saw it run.
//!
//! A party votes only after 2t peers have recorded its start, and one of them is among any 2t. So a store that was
//! bootstrapped in place of a lost one starts as damaged. A party that is held back answers `Busy`, and has seen nobody.

use quorate_component::peers::timeouts::RECORD_WRITE_RETRY_DELAY;
use quorate_component::storage::{BOOTSTRAP_KEY, DiskCondition, StoredState, WriteId};
use quorate_protocol::host::Role;
use quorate_transport::TransportConfig;
use quorate_types::ids::Digest;

use crate::NodeError;
use crate::bootstrap::check_peers;
use crate::event::{Event, EventSender};
use crate::storage::Storage;

/// A bootstrapped store that is open, and that the host does not have yet.
pub(crate) struct FirstStart {
    pub epoch: Digest,
    pub stored: StoredState,
    sender: EventSender,
}

impl FirstStart {
    /// Returns whether `stored` has nothing but the record of a bootstrap.
    pub(crate) fn is_needed(stored: &StoredState) -> bool {
        stored.condition == DiskCondition::Damaged && stored.records.keys().eq([&BOOTSTRAP_KEY])
    }

    /// Asks the peers of `role` in the background, which ends in [`Event::BootstrapChecked`].
    pub(crate) fn start_check(
        (role, transport): (Role, TransportConfig),
        mut stored: StoredState,
        sender: EventSender,
    ) -> Self {
        let (epoch, task_sender) = (role.roster.get_epoch(), sender.clone());
        let peer_count = role.roster.get_parameters().get_quorum_size() - 1;
        tracing::info!(peer_count, "waiting for peers to confirm the bootstrap");
        tokio::spawn(async move {
            let is_confirmed = loop {
                match check_peers((&role.roster, role.party), transport.clone(), peer_count).await {
                    Ok(()) => break true,
                    Err(NodeError::LostVolume(evidence)) => {
                        tracing::warn!("{evidence}, so the bootstrap is ignored");
                        break false;
                    }
                    Err(error) => tracing::error!(%error, "cannot ask the peers"),
                }
                tokio::time::sleep(RECORD_WRITE_RETRY_DELAY).await;
            };
            task_sender.send_event(Event::BootstrapChecked(is_confirmed));
        });
        stored.records.clear();
        Self {
            epoch,
            stored,
            sender,
        }
    }

    /// Deletes the record of the bootstrap. The store is intact before any peer hears of this start, if `is_confirmed`.
    pub(crate) fn write_outcome(&mut self, storage: &Storage, is_confirmed: bool) {
        if is_confirmed {
            self.stored.condition = DiskCondition::Intact;
            storage.mark_intact();
        }
        storage.write_records(WriteId(0), vec![(BOOTSTRAP_KEY.into(), None)]);
    }

    /// Makes the caller repeat [`Self::write_outcome`] after a failed write.
    pub(crate) fn schedule_retry(&self) {
        let (sender, is_confirmed) = (
            self.sender.clone(),
            self.stored.condition == DiskCondition::Intact,
        );
        tokio::spawn(async move {
            tokio::time::sleep(RECORD_WRITE_RETRY_DELAY).await;
            sender.send_event(Event::BootstrapChecked(is_confirmed));
        });
    }
}
