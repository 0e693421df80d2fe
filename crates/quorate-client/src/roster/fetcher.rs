//! Finds out why a party refuses a connection: the parties or the client's key may have changed.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use quorate_transport::membership::Membership;
use quorate_transport::{
    ChainReader, DownloadLimiter, FetchError, HELLO_REFUSAL_REASON, KEY_REFUSAL_REASON,
    RELEASE_REFUSAL_PREFIX, TransportConfig, fetch_chain, upload_chain,
};
use quorate_types::identity::{Identity, PublicKeys};
use quorate_types::ids::{PartyId, PartySet};
use quorate_types::roster::{Roster, RosterLink};
use tokio::sync::watch;

/// How long a fetch pauses while another one downloads the chain. Each attempt costs a handshake.
const DEFERRAL_DELAY: Duration = Duration::from_secs(5);

/// Returns the answer of `party` to a client that knows `roster`, once `limiter` admits its download.
pub(super) async fn fetch_answer(
    transport: TransportConfig,
    party: PartyId,
    roster: &Roster,
    limiter: &DownloadLimiter,
) -> Result<Bytes, FetchError> {
    loop {
        match fetch_chain(
            transport.clone(),
            party,
            roster,
            ChainReader::Client,
            limiter,
        )
        .await
        {
            Err(FetchError::Deferred) => tokio::time::sleep(DEFERRAL_DELAY).await,
            outcome => return outcome,
        }
    }
}

/// Returns the unverified links of `answer`, if they start at `roster`.
pub(super) fn decode_links(roster: &Roster, answer: &[u8]) -> Option<Vec<RosterLink>> {
    let (version, links) = postcard::from_bytes::<(u32, Vec<RosterLink>)>(answer).ok()?;
    (version == roster.get_version()).then_some(links)
}

/// Asks the parties of one set of connections for their chain.
pub(crate) struct ChainFetcher {
    /// The version with which the connections were made.
    roster: Arc<Roster>,
    own_keys: PublicKeys,
    transport: TransportConfig,
    /// `transport` with the organization's key that no version of `roster` has, as after an interrupted rotation.
    next_transport: Option<TransportConfig>,
    chain: watch::Sender<Roster>,
    limiter: DownloadLimiter,
    pending_parties: Mutex<PartySet>,
    /// The parties that have answered with `roster` or a later version.
    current_parties: Mutex<PartySet>,
}

impl ChainFetcher {
    pub(crate) fn new(membership: &Membership, identities: &[Arc<Identity>]) -> Self {
        let next_identity = (identities.iter())
            .find(|identity| !(membership.roster).has_admitted_keys(&identity.get_public_keys()));
        Self {
            roster: membership.roster.clone(),
            own_keys: membership.identity.get_public_keys(),
            transport: membership.transport.clone(),
            next_transport: next_identity.map(|identity| TransportConfig {
                signing_key: identity.get_signing_key().clone(),
                ..membership.transport.clone()
            }),
            chain: watch::Sender::new(Roster::clone(&membership.roster)),
            limiter: DownloadLimiter::default(),
            pending_parties: Mutex::default(),
            current_parties: Mutex::default(),
        }
    }

    pub(crate) fn get_party_name(&self, party: PartyId) -> String {
        quorate_api::names::get_party_name(&self.roster, party)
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
        refusal_reason: Option<String>,
        report_refusal: impl FnOnce() + Send + 'static,
    ) {
        let mut pending_parties = self.pending_parties.lock();
        if pending_parties.contains(party) || self.is_outdated() {
            return;
        }
        pending_parties.insert(party);
        let fetcher = self.clone();
        tokio::spawn(async move {
            if fetcher
                .is_refusal_final(party, refusal_reason.as_deref())
                .await
            {
                report_refusal();
            }
            let mut parties = fetcher.pending_parties.lock();
            *parties = parties.without_party(party);
        });
    }

    /// Returns whether neither the versions nor the start of an epoch explain a refusal by `party` for `reason`.
    async fn is_refusal_final(&self, party: PartyId, reason: Option<&str>) -> bool {
        if reason.is_some_and(|reason| reason.starts_with(RELEASE_REFUSAL_PREFIX)) {
            return true;
        }
        (self.confirm_refusal(party, reason == Some(KEY_REFUSAL_REASON))).await
            && (reason != Some(HELLO_REFUSAL_REASON) || self.lacks_epoch(party).await)
    }

    /// Returns whether `party` refuses to serve its chain, or has another change in place of the one that began
    /// the epoch of `roster`. A party serves a change before it has opened the store and the endpoint of its epoch.
    async fn lacks_epoch(&self, party: PartyId) -> bool {
        let parent = (self.roster.get_ancestor(self.roster.get_epoch_version()))
            .and_then(|first| first.get_parent());
        let known = parent.as_ref().unwrap_or(&self.roster);
        match fetch_answer(self.transport.clone(), party, known, &self.limiter).await {
            Ok(answer) => parent.is_some_and(|parent| {
                let link =
                    decode_links(&parent, &answer).and_then(|links| links.into_iter().next());
                link.is_some_and(|link| {
                    (parent
                        .apply_change(link.change)
                        .ok()
                        .map(|next| next.get_fingerprint()))
                        != Some(self.roster.get_epoch())
                })
            }),
            Err(error) => error == FetchError::Refused,
        }
    }

    /// Fetches the chain of `party`, and returns whether its refusal is independent of the versions.
    async fn confirm_refusal(&self, party: PartyId, is_key_refused: bool) -> bool {
        // A party can catch up between its refusal and its answer, so only its next refusal counts.
        let was_current = self.current_parties.lock().contains(party);
        let mut receiver = self.chain.subscribe();
        let answer = tokio::select! {
            answer = self.exchange_chains(party) => answer,
            // Another party has supplied the chain.
            _ = receiver.changed() => return false,
        };
        let is_confirmed = match answer {
            Ok(answer) => {
                self.adopt_answer(party, &answer);
                // A party refuses a replaced key from the decision on, before the link has its signatures.
                was_current && !is_key_refused
            }
            Err(error) => error == FetchError::Refused,
        };
        is_confirmed && !self.is_outdated()
    }

    /// Fetches the answer of `party`, after passing it the versions that it lacks. Only a client may still have
    /// those that follow the backups of all parties.
    async fn exchange_chains(&self, party: PartyId) -> Result<Bytes, FetchError> {
        // The part of the chain that a replaced key gets can end before its replacement.
        if let Some(transport) = self.next_transport.clone()
            && let Ok(answer) = fetch_answer(transport, party, &self.roster, &self.limiter).await
            && decode_links(&self.roster, &answer).is_some()
        {
            return Ok(answer);
        }
        let fetch = || fetch_answer(self.transport.clone(), party, &self.roster, &self.limiter);
        let answer = fetch().await;
        let may_be_behind = match &answer {
            Ok(answer) => decode_links(&self.roster, answer).is_none(),
            Err(error) => *error == FetchError::Refused && self.roster.get_version() > 0,
        };
        if !may_be_behind {
            return answer;
        }
        match upload_chain(self.transport.clone(), party, &self.roster).await {
            // The party applies the links later, so a refusal now would prove nothing.
            Ok(version) if version < self.roster.get_version() => Err(FetchError::Unanswered),
            Ok(_) => fetch().await,
            Err(FetchError::Refused) => answer,
            // The next refusal repeats an upload that has been interrupted.
            Err(error) => Err(error),
        }
    }

    fn adopt_answer(&self, party: PartyId, answer: &[u8]) {
        if let Some(links) = decode_links(&self.roster, answer) {
            self.current_parties.lock().insert(party);
            self.chain.send_if_modified(|chain| {
                self.roster.get_version() as usize + links.len() > chain.get_version() as usize
                    && self
                        .roster
                        .extend_chain(links)
                        .map(|later| *chain = later)
                        .is_ok()
            });
        }
    }

    /// Returns whether the chain has other parties than the connections, or lacks their key.
    fn is_outdated(&self) -> bool {
        let chain = self.chain.borrow();
        chain.get_epoch() != self.roster.get_epoch() || chain.find_by_keys(&self.own_keys).is_none()
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use quorate_transport::{ChainServer, Listener};
    use quorate_types::identity::Identity;
    use quorate_types::ids::MemberId;
    use quorate_types::roster::RosterChange;

    use super::*;

    const PARTY: PartyId = PartyId(0);

    /// Returns the fetcher of `identity` for a `PARTY` at `socket`.
    fn create_fetcher(
        roster: &Roster,
        identity: Arc<Identity>,
        socket: &TcpListener,
    ) -> ChainFetcher {
        let keys = [roster.list_members()[0].keys, identity.get_public_keys()];
        ChainFetcher::new(
            &Membership {
                identity: identity.clone(),
                roster: roster.clone().into(),
                member: MemberId(1),
                transport: TransportConfig {
                    signing_key: identity.get_signing_key().clone(),
                    member_keys: (0..)
                        .map(MemberId)
                        .zip(keys.map(|keys| keys.signing_key))
                        .collect(),
                    party_members: vec![MemberId(0)],
                    party_addresses: vec![socket.local_addr().unwrap().to_string()],
                    roster_fingerprint: roster.get_epoch(),
                    links_file: None,
                },
            },
            &[],
        )
    }

    #[tokio::test]
    async fn only_a_refusal_that_no_roster_version_can_explain_is_confirmed() {
        let parameters = quorate_math::SharingParameters::new(3, 1).unwrap();
        let [
            (roster, mut identities),
            (other_roster, mut other_identities),
        ] = [(); 2].map(|()| Roster::generate_local(parameters, &mut rand::rng()));
        let socket = TcpListener::bind("127.0.0.1:0").unwrap();
        let member = create_fetcher(&roster, identities.remove(1).into(), &socket);
        let stranger = create_fetcher(&other_roster, other_identities.remove(1).into(), &socket);
        let listener = Listener::start_accepting(socket, MemberId(0), None).unwrap();
        let server = ChainServer::start_serving(
            &listener,
            identities[0].get_signing_key().clone(),
            (&roster, &[]),
            |_, _, version| postcard::to_stdvec(&(version, Vec::<RosterLink>::new())).unwrap(),
        );
        assert!(stranger.confirm_refusal(PARTY, true).await);
        assert!(!member.confirm_refusal(PARTY, false).await);
        assert!(member.confirm_refusal(PARTY, false).await);
        // The party has decided a rotation, whose link is not signed yet.
        assert!(!member.confirm_refusal(PARTY, true).await);
        drop((server.unwrap(), listener));
        // The listener's task closes the socket.
        tokio::task::yield_now().await;
        assert!(!member.confirm_refusal(PARTY, true).await);
    }

    #[tokio::test]
    async fn a_refused_hello_is_final_only_if_the_chain_of_the_party_lacks_the_epoch() {
        let parameters = quorate_math::SharingParameters::new(4, 1).unwrap();
        let (first, identities) = Roster::generate_local(parameters, &mut rand::rng());
        let identities = Vec::from_iter(identities.into_iter().map(Arc::new));
        let [roster, other_roster] = [2, 3].map(|index| {
            let change = RosterChange {
                removed_parties: [first.list_members()[index].name.clone()].into(),
                ..RosterChange::default()
            };
            first.apply_change(change).unwrap()
        });
        for (known, served, expected) in [
            (&first, &first, false),
            (&roster, &roster, false),
            (&roster, &other_roster, true),
        ] {
            let socket = TcpListener::bind("127.0.0.1:0").unwrap();
            let fetcher = create_fetcher(known, identities[1].clone(), &socket);
            let listener = Listener::start_accepting(socket, MemberId(0), None).unwrap();
            let (key, chain) = (identities[0].get_signing_key().clone(), served.clone());
            let build_answer = move |_: &PublicKeys, _, version| {
                postcard::to_stdvec(&(version, Vec::from_iter(chain.iter_links(version)))).unwrap()
            };
            let _server =
                ChainServer::start_serving(&listener, key, (served, &[]), build_answer).unwrap();
            // Another release may not serve its chain to this one.
            let reason = format!("{RELEASE_REFUSAL_PREFIX}0.5.0");
            assert!(fetcher.is_refusal_final(PARTY, Some(&reason)).await);
            let reason = Some(HELLO_REFUSAL_REASON);
            assert!(!fetcher.is_refusal_final(PARTY, reason).await);
            assert_eq!(fetcher.is_refusal_final(PARTY, reason).await, expected);
        }
    }
}
