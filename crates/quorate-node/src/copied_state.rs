//! Decides whether a store that was copied with a separate state file of release 0.4.0 is a backup.
//!
//! The files of a moved party equal those of a backup that omits only `party.state`. A later run was recorded by 2t
//! peers, of which one is among any n-2t. Peers that are held back or damaged may have forgotten it, so without n-2t
//! intact ones, all peers must answer.
//!
//! A backup of the party's last run passes this check. Its register sync, which treats it as a copy, restores its later votes.

use quorate_api::names::get_party_name;
use quorate_api::request::{RequestBody, ResponseBody};
use quorate_component::storage::{COPIED_STATE_KEY, StoredState};
use quorate_transport::TransportConfig;
use quorate_types::ids::{PartyId, PartySet};
use quorate_types::roster::Roster;

use crate::NodeError;
use crate::bootstrap::query_peers;

/// Returns the incarnation in the copied state file of `stored`, unless the peers have been asked already.
pub(crate) fn get_copied_incarnation(stored: &StoredState) -> Option<u64> {
    let value = stored.records.get(&COPIED_STATE_KEY[..])?;
    Some(u64::from_le_bytes(*value.first_chunk()?))
}

/// Waits for the answers of enough peers, and fails at the first that has seen `party` run after `incarnation`.
pub(crate) async fn confirm_copied_state(
    (roster, party): (&Roster, PartyId),
    transport: TransportConfig,
    incarnation: u64,
) -> Result<(), NodeError> {
    let parameters = roster.get_parameters();
    let peer_count = parameters.party_count - 1;
    let min_intact_count = parameters.party_count + 1 - parameters.get_quorum_size();
    let (mut responders, mut intact_peers) = (PartySet::default(), PartySet::default());
    let body = RequestBody::GetIncarnation(party);
    query_peers(transport, body, |peer, response| {
        match response {
            _ if peer == party => return Ok(false),
            ResponseBody::Incarnation { counter, .. } if counter > incarnation => {
                let name = get_party_name(roster, peer);
                let evidence = format!("{name} has seen a later run of this party");
                return Err(NodeError::LostVolume(evidence));
            }
            ResponseBody::Incarnation {
                is_intact: true, ..
            } => {
                intact_peers.insert(peer);
            }
            ResponseBody::Incarnation { .. } | ResponseBody::Busy => {}
            _ => return Ok(false),
        }
        responders.insert(peer);
        Ok(intact_peers.len() >= min_intact_count || responders.len() == peer_count)
    })
    .await
}
