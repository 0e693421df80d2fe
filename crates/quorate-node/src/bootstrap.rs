//! Declares the storage of a party of a new cluster complete.

use std::path::Path;
use std::time::Duration;
use std::{fs, io};

use quorate_api::names::get_party_name;
use quorate_api::request::{Request, RequestBody, Response, ResponseBody};
use quorate_transport::membership::{ConfigError, Membership};
use quorate_transport::{ClientEndpoint, ClientEvent, Dialing, TransportConfig};
use quorate_types::ids::{Digest, PartyId, PartySet};
use quorate_types::roster::Roster;

use crate::config::NO_PARTY_CAUSE;
use crate::storage::{IntactReason, Storage, StorageConfig, StoreOwner, write_durably};
use crate::{NodeConfig, NodeError};

/// Replaces the extension of `party.toml` in the name of the file that records a bootstrap.
const MARKER_EXTENSION: &str = "bootstrapped";

/// The answer of a peer changes when it starts its epoch or recovers its records.
const QUERY_INTERVAL: Duration = Duration::from_secs(1);

/// A party whose process does not run.
struct StoppedParty {
    storage: StorageConfig,
    membership: Membership,
    party: PartyId,
}

/// Records that the party of the file at `config_path` has never voted. The caller has just generated its keys.
pub fn create_first_store(config_path: &Path) -> Result<(), NodeError> {
    StoppedParty::load_files(config_path)?.declare_intact(IntactReason::NewCluster)
}

/// Records that the party has never voted, unless there is evidence of a lost volume: the marker of an
/// earlier bootstrap beside `config_path`, or a peer that reports an earlier start within `timeout`.
/// The record applies only after the first start has the answers of enough peers.
pub async fn bootstrap_party(config_path: &Path, timeout: Duration) -> Result<(), NodeError> {
    let party = StoppedParty::load_files(config_path)?;
    let roster = &party.membership.roster;
    if roster.get_epoch_version() > 0 {
        let cause =
            "the parties of this cluster have changed, and a party that joins needs no bootstrap";
        return Err(ConfigError::new(config_path, cause).into());
    }
    // A new cluster has no earlier release.
    StorageConfig::set_written_format(crate::storage::FORMAT_VERSION);
    let marker_path = config_path.with_extension(MARKER_EXTENSION);
    // Release 0.4.0 did not sync the marker, so a power loss may have emptied it.
    let is_own_marker = |text: String| {
        (text.trim().parse::<Digest>().ok()).is_none_or(|epoch| epoch == roster.get_epoch())
    };
    if fs::read_to_string(&marker_path).is_ok_and(is_own_marker)
        && !fs::metadata(&party.storage.state_file).is_ok_and(|metadata| metadata.len() > 0)
    {
        let evidence = format!("{} records an earlier bootstrap", marker_path.display());
        return Err(NodeError::LostVolume(evidence));
    }
    let (transport, peer_count) = (
        party.membership.transport.clone(),
        roster.get_parties().len() - 1,
    );
    let check = check_peers((roster, party.party), transport, peer_count);
    (tokio::time::timeout(timeout, check).await).unwrap_or(Ok(()))?;
    party.declare_intact(IntactReason::UnconfirmedBootstrap)?;
    let marker = format!("{}\n", roster.get_epoch());
    if let Err(error) = write_durably(&marker_path, marker.as_bytes()) {
        tracing::warn!(%error, "cannot record the bootstrap, so only a running peer can refuse a second one");
    }
    Ok(())
}

impl StoppedParty {
    fn load_files(config_path: &Path) -> Result<Self, NodeError> {
        let (config, files, chain) = NodeConfig::load_file(config_path)?;
        let membership = files.build_membership(chain.get_roster())?;
        Ok(Self {
            storage: config.storage,
            party: (membership.roster.get_party(membership.member))
                .ok_or_else(|| ConfigError::new(config_path, NO_PARTY_CAUSE))?,
            membership,
        })
    }

    fn declare_intact(&self, reason: IntactReason) -> Result<(), NodeError> {
        let roster = &self.membership.roster;
        self.storage.verify_known_epochs(roster)?;
        Ok(Storage::declare_intact(
            &self.storage,
            StoreOwner::new(roster, self.party),
            reason,
        )?)
    }
}

/// Waits for the answers of `peer_count` peers, and fails if one has seen `party` run and one has a history.
///
/// Peers also record the start of a party that missed its bootstrap, and so never voted. After the answer of such a
/// witness, all peers must answer. If none has a history, no vote of `party` can have been counted.
pub(crate) async fn check_peers(
    (roster, party): (&Roster, PartyId),
    transport: TransportConfig,
    peer_count: usize,
) -> Result<(), NodeError> {
    let (mut responders, mut witness, mut has_history) = (PartySet::default(), None, false);
    query_peers(transport, RequestBody::GetPartyStatus, |peer, response| {
        let build_error = |peer, evidence| {
            NodeError::LostVolume(format!("{} {evidence}", get_party_name(roster, peer)))
        };
        match response {
            ResponseBody::PartyStatus(status) => {
                witness = witness.or(status.started_parties.contains(party).then_some(peer));
                has_history |= status.has_history;
            }
            ResponseBody::Moved => {
                return Err(build_error(peer, "reports that the parties have changed"));
            }
            ResponseBody::Busy => {}
            _ => return Ok(false),
        }
        responders.insert(peer);
        let responder_count = responders.without_party(party).len();
        match witness {
            Some(witness) if has_history => Err(build_error(witness, "has seen this party run")),
            Some(_) => Ok(responder_count + 1 == roster.get_parties().len()),
            None => Ok(responder_count >= peer_count),
        }
    })
    .await
}

/// Sends `body` to every connected party once per [`QUERY_INTERVAL`], until `handle_response` fails or returns true.
pub(crate) async fn query_peers(
    transport: TransportConfig,
    body: RequestBody,
    mut handle_response: impl FnMut(PartyId, ResponseBody) -> Result<bool, NodeError>,
) -> Result<(), NodeError> {
    let (endpoint, mut events) = ClientEndpoint::start_dialing(transport, Dialing::AllParties)?;
    let frame = Request { id: 0, body }.to_frame();
    let mut connected_peers = PartySet::default();
    let mut repetitions = tokio::time::interval(QUERY_INTERVAL);
    loop {
        let event = tokio::select! {
            event = events.recv() => event,
            _ = repetitions.tick() => {
                for peer in connected_peers.iter() {
                    endpoint.send_request(peer, frame.clone());
                }
                continue;
            }
        };
        match event {
            Some(ClientEvent::Connected(peer)) => {
                connected_peers.insert(peer);
                endpoint.send_request(peer, frame.clone());
            }
            Some(ClientEvent::Response { party, frame }) => {
                if let Ok(response) = Response::from_frame(frame.into_bytes())
                    && handle_response(party, response.body)?
                {
                    return Ok(());
                }
            }
            Some(_) => {}
            None => return Err(io::Error::from(io::ErrorKind::BrokenPipe).into()),
        }
    }
}
