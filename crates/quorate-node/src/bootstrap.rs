//! Declares the storage of a party of a new cluster complete.

use std::fs;
use std::path::Path;
use std::time::Duration;

use quorate_api::names::get_party_name;
use quorate_api::request::{Request, RequestBody, Response, ResponseBody};
use quorate_transport::membership::{ConfigError, Membership};
use quorate_transport::{ClientEndpoint, ClientEvent, Dialing};
use quorate_types::ids::{Digest, PartyId};

use crate::config::NO_PARTY_CAUSE;
use crate::storage::{IntactReason, Storage, StorageConfig, StoreOwner, write_durably};
use crate::{NodeConfig, NodeError};

/// Replaces the extension of `party.toml` in the name of the file that records a bootstrap.
const MARKER_EXTENSION: &str = "bootstrapped";

/// A party whose process does not run.
struct StoppedParty {
    storage: StorageConfig,
    membership: Membership,
    party: PartyId,
}

/// Records that the party of the file at `config_path` has never voted. The caller has just generated its keys.
pub fn create_first_store(config_path: &Path) -> Result<(), NodeError> {
    StoppedParty::load_files(config_path)?.declare_intact()
}

/// Records that the party has never voted, unless there is evidence of a lost volume: the marker of an
/// earlier bootstrap beside `config_path`, or a peer that reports an earlier start within `timeout`.
pub async fn bootstrap_party(config_path: &Path, timeout: Duration) -> Result<(), NodeError> {
    let party = StoppedParty::load_files(config_path)?;
    let roster = &party.membership.roster;
    if roster.get_epoch_version() > 0 {
        let cause =
            "the parties of this cluster have changed, and a party that joins needs no bootstrap";
        return Err(ConfigError::new(config_path, cause).into());
    }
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
    (tokio::time::timeout(timeout, party.check_peers()).await).unwrap_or(Ok(()))?;
    party.declare_intact()?;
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

    fn declare_intact(&self) -> Result<(), NodeError> {
        let (roster, reason) = (&self.membership.roster, IntactReason::NewCluster);
        self.storage.verify_known_epochs(roster)?;
        Ok(Storage::declare_intact(
            &self.storage,
            StoreOwner::new(roster, self.party),
            reason,
        )?)
    }

    /// Waits for the status of every peer, and fails at the first that has seen this party run.
    async fn check_peers(&self) -> Result<(), NodeError> {
        let roster = &self.membership.roster;
        let (endpoint, mut events) =
            ClientEndpoint::start_dialing(self.membership.transport.clone(), Dialing::AllParties)?;
        let body = RequestBody::GetPartyStatus;
        let frame = Request { id: 0, body }.to_frame();
        let mut pending_peers = roster.get_parties().without_party(self.party);
        while !pending_peers.is_empty()
            && let Some(event) = events.recv().await
        {
            let (peer, response) = match event {
                ClientEvent::Connected(peer) => {
                    endpoint.send_request(peer, frame.clone());
                    continue;
                }
                ClientEvent::Response { party, frame } => (party, frame.into_bytes()),
                _ => continue,
            };
            let evidence = match Response::from_frame(response).map(|response| response.body) {
                Ok(ResponseBody::PartyStatus(status))
                    if status.started_parties.contains(self.party) =>
                {
                    "has seen this party run"
                }
                Ok(ResponseBody::Moved) => "reports that the parties have changed",
                _ => {
                    pending_peers = pending_peers.without_party(peer);
                    continue;
                }
            };
            let name = get_party_name(roster, peer);
            return Err(NodeError::LostVolume(format!("{name} {evidence}")));
        }
        Ok(())
    }
}
