//! Keeps the changes of an abandoned chain from ending an epoch that is in use.
//!
//! A cluster that restores all its files, as to return to an earlier release, abandons its later changes. Their
//! signatures stay valid, and a member that joined through them has no earlier files to restore.

use std::time::Duration;

use quorate_component::peers::timeouts::SUSPICION_DURATION;
use quorate_types::roster::Roster;
use quorate_types::time::Timestamp;

use super::{Chain, Host};
use crate::party::Party;

/// A quorum counts as running for this long after the last contact, so that a pause of its parties does not end its epoch.
const CONTACT_LIFETIME: Duration = SUSPICION_DURATION.saturating_mul(2);

impl Host {
    /// Applies the certified `roster` that a client has uploaded. It changes the parties only if the live epochs
    /// have lost their records, or this process has none and hears no peer. Otherwise those records decide such a change, and the parties have it to fetch.
    pub fn handle_uploaded_roster(&mut self, now: Timestamp, roster: Roster) {
        let has_lost_records = self.iter_parties().next().is_some()
            && self.iter_parties().all(Party::lacks_intact_disks);
        // After the loss of its volume, a party's roster file may name only peers that have been removed since.
        // A party that has just started has yet to connect to its peers.
        let is_isolated = self.is_isolated()
            && (self.isolated_since).is_some_and(|time| now - time >= SUSPICION_DURATION);
        if roster.get_epoch_version() <= self.chain.get_roster().get_version()
            || has_lost_records
            || is_isolated
        {
            let mut chain = self.chain.clone();
            chain.apply_update(Chain::new(roster).build_update(0));
            self.admit_chain(chain);
        } else {
            tracing::warn!(
                uploaded_version = roster.get_version(),
                "ignoring a change of the parties that a client has uploaded; if the cluster was restored to before that change, the client needs a current roster.toml, and otherwise this party does"
            );
        }
    }

    /// Returns whether this process has no intact party, and hears no peer.
    fn is_isolated(&self) -> bool {
        self.iter_roles().next().is_some()
            && self.epochs.iter().all(|hosted| match &hosted.party {
                Some(party) => party.is_damaged_and_isolated(),
                None => (hosted.activation.as_ref())
                    .is_some_and(|activation| activation.stored.is_some()),
            })
    }

    pub(super) fn update_contact_times(&mut self, now: Timestamp) {
        self.isolated_since = (self.isolated_since.or(Some(now))).filter(|_| self.is_isolated());
        (self.contact_times).retain(|_, &mut time| now - time < CONTACT_LIFETIME);
        for hosted in &self.epochs {
            if hosted.party.as_ref().is_some_and(Party::is_in_contact) {
                self.contact_times.insert(hosted.epoch, now);
            }
        }
    }

    /// Returns whether `chain` retires an epoch whose running quorum has not signed that.
    pub(super) fn is_contradicted(&self, chain: &Chain) -> bool {
        // A party that has missed the change starts only with the retirement, and the new quorum may need it.
        let may_wait = self.iter_pending_roles().next().is_none()
            && chain.get_roster().get_epoch() == self.chain.get_roster().get_epoch();
        self.iter_parties().any(|party| {
            let epoch = party.get_roster().get_epoch();
            let successors =
                (chain.get_roster().iter_epochs()).take_while(|later| later.get_epoch() != epoch);
            (party.is_in_contact() || (may_wait && self.contact_times.contains_key(&epoch)))
                && (chain.iter_retired_epochs()).any(|retired| retired.get_epoch() == epoch)
                && (successors.last()).is_some_and(|successor| party.has_open_nonces(&successor))
        })
    }
}
