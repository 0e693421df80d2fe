//! The digests with which files name their party and their epoch.

use quorate_types::ids::{Digest, PartyId};
use quorate_types::roster::Roster;
use serde::{Deserialize, Serialize};

/// The store of one party in one epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct StoreId {
    /// The roster version at which the epoch starts.
    pub epoch_version: u32,
    /// The owner in the header of the record log.
    pub digest: Digest,
}

/// Whose store is opened or erased.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StoreOwner {
    /// The owner in the headers of the state file. It is the same in all epochs of a cluster.
    pub(super) member: Digest,
    pub(super) store: StoreId,
    /// The number of earlier epochs.
    pub(super) epoch_index: usize,
}

impl StoreOwner {
    /// Returns the owner of the store of `party` in the epoch of `roster`.
    pub fn new(roster: &Roster, party: PartyId) -> Self {
        let name = roster.get_name(roster.expect_party_member(party));
        Self {
            member: derive_member_owner(roster, name.unwrap_or_default()),
            store: StoreId {
                epoch_version: roster.get_epoch_version(),
                digest: derive_store_owner(roster, party),
            },
            epoch_index: roster.iter_epochs().count() - 1,
        }
    }

    /// Returns `None` if the member `name` runs no party in `roster`.
    pub(crate) fn find_by_name(roster: &Roster, name: &str) -> Option<Self> {
        Some(Self::new(roster, find_party(roster, name)?))
    }
}

impl From<Digest> for StoreOwner {
    /// Returns the owner of a store of the first epoch under PRSS, whose files all have `digest`.
    fn from(digest: Digest) -> Self {
        Self {
            member: digest,
            store: StoreId {
                epoch_version: 0,
                digest,
            },
            epoch_index: 0,
        }
    }
}

/// For a party of the first epoch, this is the owner of its first store, as in the state files of releases up to 0.4.0.
pub(super) fn derive_member_owner(roster: &Roster, name: &str) -> Digest {
    (roster.get_ancestor(0))
        .and_then(|first| Some(derive_store_owner(&first, find_party(&first, name)?)))
        .unwrap_or_else(|| {
            let member = (roster.get_first_fingerprint(), name);
            Digest::from_value("quorate v5 state file owner", &member)
        })
}

fn derive_store_owner(roster: &Roster, party: PartyId) -> Digest {
    Digest::from_value("quorate v1 storage owner", &(roster.get_epoch(), party))
}

fn find_party(roster: &Roster, name: &str) -> Option<PartyId> {
    roster.get_party(roster.find_by_name(name)?)
}
