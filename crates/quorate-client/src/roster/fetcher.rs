//! Finds out why a party refuses a connection: the parties or the client's key may have changed.

use std::sync::Arc;

use parking_lot::Mutex;
use quorate_transport::membership::Membership;
use quorate_transport::{TransportConfig, fetch_chain};
use quorate_types::identity::PublicKeys;
use quorate_types::ids::{PartyId, PartySet};
use quorate_types::roster::{Roster, RosterLink};
use tokio::sync::watch;

/// Asks the parties of one set of connections for their chain.
pub(crate) struct ChainFetcher {
    /// The version with which the connections were made.
    roster: Arc<Roster>,
    own_keys: PublicKeys,
    transport: TransportConfig,
    chain: watch::Sender<Roster>,
    pending_parties: Mutex<PartySet>,
    /// The parties that have answered with `roster` or a later version.
    current_parties: Mutex<PartySet>,
}

impl ChainFetcher {
    pub(crate) fn new(membership: &Membership) -> Self {
        Self {
            roster: membership.roster.clone(),
            own_keys: membership.identity.get_public_keys(),
            transport: membership.transport.clone(),
            chain: watch::Sender::new(Roster::clone(&membership.roster)),
            pending_parties: Mutex::default(),
            current_parties: Mutex::default(),
        }
    }

    /// Returns a verified chain beyond `known_version`.
    pub(crate) async fn wait_for_chain(&self, known_version: u32) -> Roster {
        let mut receiver = self.chain.subscribe();
        let chain = receiver.wait_for(|chain| chain.get_version() > known_version);
        chain.await.expect("`self` owns the sender").clone()
    }

    /// Asks `party` in the background, unless a request to it is pending. Calls `report_refusal` if the versions
    /// of the two ends do not explain a refusal.
    pub(crate) fn start_fetch(
        self: &Arc<Self>,
        party: PartyId,
        report_refusal: impl FnOnce() + Send + 'static,
    ) {
        let mut pending_parties = self.pending_parties.lock();
        if pending_parties.contains(party) || self.is_outdated() {
            return;
        }
        pending_parties.insert(party);
        let fetcher = self.clone();
        tokio::spawn(async move {
            // A party can catch up between its refusal and its answer, so only its next refusal counts.
            let was_current = fetcher.current_parties.lock().contains(party);
            let has_answered = fetcher.fetch_links(party).await.is_some();
            if (was_current || !has_answered) && !fetcher.is_outdated() {
                report_refusal();
            }
            let mut parties = fetcher.pending_parties.lock();
            *parties = parties.without_party(party);
        });
    }

    async fn fetch_links(&self, party: PartyId) -> Option<()> {
        let answer = fetch_chain(self.transport.clone(), party, &self.roster).await?;
        let (version, links): (u32, Vec<RosterLink>) = postcard::from_bytes(&answer).ok()?;
        if version == self.roster.get_version() {
            self.current_parties.lock().insert(party);
            self.chain.send_if_modified(|chain| {
                version as usize + links.len() > chain.get_version() as usize
                    && self
                        .roster
                        .extend_chain(links)
                        .map(|later| *chain = later)
                        .is_ok()
            });
        }
        Some(())
    }

    /// Returns whether the chain has other parties than the connections, or lacks their key.
    fn is_outdated(&self) -> bool {
        let chain = self.chain.borrow();
        chain.get_epoch() != self.roster.get_epoch() || chain.find_by_keys(&self.own_keys).is_none()
    }
}
