//! Records the end of a store's recovery in an epoch after the first, whose state file cannot show the damage.

use quorate_component::peers::timeouts::RECORD_WRITE_RETRY_DELAY;
use quorate_types::time::Timestamp;

/// How far a store is from having the record that it is active.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Recovery {
    /// The party has not recovered its records, or the write that says so is in progress.
    Pending,
    /// The write has failed, and is repeated at this time.
    Failed(Timestamp),
    #[default]
    Ended,
}

impl Recovery {
    /// Applies the outcome of the write.
    pub(super) fn handle_written(&mut self, now: Timestamp, has_succeeded: bool) {
        *self = match has_succeeded {
            true => Self::Ended,
            false => Self::Failed(now + RECORD_WRITE_RETRY_DELAY),
        };
    }

    /// Returns whether the caller must repeat the write now.
    pub(super) fn poll_retry(&mut self, now: Timestamp) -> bool {
        let is_due = matches!(*self, Self::Failed(retry_at) if now >= retry_at);
        if is_due {
            *self = Self::Pending;
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use quorate_component::storage::{DiskCondition, StoredState, WriteError};
    use quorate_math::SharingParameters;
    use quorate_types::roster::{Roster, RosterChange};
    use rand::SeedableRng;

    use super::super::activation::WRITE_ID;
    use super::super::{Chain, Host, HostAction, is_store_active};
    use super::*;
    use crate::action::Action;
    use crate::party::PartyEvent;

    /// Returns whether an action of `host` writes the record of an active store.
    fn poll_recovery_end(host: &mut Host) -> bool {
        std::iter::from_fn(|| host.poll_action()).any(|action| match action {
            HostAction::Party(_, Action::WriteRecords { records, .. }) => {
                let records = (records.into_iter()).filter_map(|(key, value)| Some((key, value?)));
                is_store_active(&records.collect())
            }
            _ => false,
        })
    }

    #[test]
    fn a_store_counts_as_damaged_until_the_repeated_write_of_its_state_succeeds() {
        let random = &mut rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (first, mut identities) =
            Roster::generate_local(SharingParameters::new(4, 1).unwrap(), random);
        let change = RosterChange {
            removed_parties: ["bank-04".to_owned()].into(),
            ..RosterChange::default()
        };
        let roster = first.apply_change(change).unwrap();
        let (epoch, identity) = (roster.get_epoch(), identities.remove(0).into());
        let create_entropy = || [1; 32].into();
        let mut host = Host::new(
            Default::default(),
            Chain::new(roster),
            vec![identity],
            create_entropy,
        );
        let stored = StoredState {
            condition: DiskCondition::Intact,
            records: [(vec![b'h', 1], vec![1].into())].into(),
            ..StoredState::default()
        };
        let now = Timestamp(1 << 40);
        host.handle_opened_store(now, epoch, stored);
        assert!(host.is_recovering() && !poll_recovery_end(&mut host));

        let failure = PartyEvent::Written(WRITE_ID, Err(WriteError::DiskFull));
        host.handle_event(now, epoch, failure);
        let now = now + RECORD_WRITE_RETRY_DELAY;
        host.handle_tick(now);
        assert!(host.is_recovering() && poll_recovery_end(&mut host));
        host.handle_event(now, epoch, PartyEvent::Written(WRITE_ID, Ok(())));
        assert!(!host.is_recovering());
    }
}
