//! Learns the later versions of the roster. A client asks for them when an answer needs one, and periodically.

use std::time::Duration;

use quorate_api::request::{RequestBody, ResponseBody};
use quorate_api::roster_change::{RosterRequest, RosterView};
use quorate_api::specification::Definition;
use quorate_types::ids::PartyId;
use quorate_types::roster::Roster;
use quorate_types::signed::Signed;
use quorate_types::time::Timestamp;

use crate::client::Client;
use crate::error::ClientError;
use crate::host::environment::Environment;
use crate::requests::exchange::{BUSY_RETRY_DELAY, Exchange};

/// How often a running client asks for changes of the members. Only those of the parties end its connections.
const ROSTER_POLL_INTERVAL: Duration = Duration::from_secs(10);

/// Adopts the changes that the connected parties know, until it is dropped.
pub(crate) async fn poll_roster<E: Environment>(client: Client<E>) {
    let mut poll_at = client.compute_deadline(ROSTER_POLL_INTERVAL);
    loop {
        client.sleep_until(poll_at).await;
        poll_at = client.compute_deadline(ROSTER_POLL_INTERVAL);
        let known_version = client.get_chain().get_version();
        let request = RequestBody::Roster(Box::new(RosterRequest::Read { known_version }));
        let mut exchange =
            Exchange::start_without_dialing(&client, "reading the roster", request, poll_at);
        while let Ok((_, answer)) = exchange.receive_answer().await {
            if let ResponseBody::Roster(view) = answer {
                client.adopt_links(known_version, &view.links);
            }
        }
    }
}

/// Returns the views of a quorum, and adopts their links. It returns fewer once the client's roster
/// `is_sufficient`, or `grace_period` after the first.
pub(crate) async fn read_views<E: Environment>(
    client: &Client<E>,
    is_sufficient: impl Fn(&Roster) -> bool,
    grace_period: Option<Duration>,
    deadline: Timestamp,
) -> Result<Vec<RosterView>, ClientError> {
    let known_version = client.get_chain().get_version();
    let request = RequestBody::Roster(Box::new(RosterRequest::Read { known_version }));
    let mut exchange = Exchange::start_request(client, "reading the roster", request, deadline);
    let (mut views, mut timeout_at) = (Vec::new(), None);
    while views.len() < client.get_quorum_size() && !is_sufficient(&client.roster) {
        let answer = match timeout_at {
            Some(time) => exchange.receive_answer_before(time).await?,
            None => Some(exchange.receive_answer().await?),
        };
        match answer {
            Some((party, ResponseBody::Roster(view))) => {
                client.adopt_links(known_version, &view.links);
                timeout_at =
                    timeout_at.or(grace_period.map(|period| client.compute_deadline(period)));
                // The signatures of a version follow its decision.
                match view.is_synced && view.version <= client.get_chain().get_version() {
                    true => views.push(*view),
                    false => exchange.repeat_request(party, BUSY_RETRY_DELAY),
                }
            }
            Some(_) => {}
            None => break,
        }
    }
    Ok(views)
}

/// Follows the chain until the client's roster `is_sufficient`, or is as new as that of a quorum.
pub(crate) async fn follow_chain<E: Environment>(
    client: &Client<E>,
    is_sufficient: impl Fn(&Roster) -> bool,
    deadline: Timestamp,
) -> Result<(), ClientError> {
    if !is_sufficient(&client.roster) {
        Box::pin(read_views(client, is_sufficient, None, deadline)).await?;
    }
    Ok(())
}

/// Returns the first `count` definitions of `exchange` that `is_expected` accepts and that have a valid signature.
/// It follows the chain to the version that each names, which has its signer's key and its recipients.
pub(crate) async fn collect_definitions<E: Environment>(
    client: &Client<E>,
    exchange: &mut Exchange<'_, E>,
    count: usize,
    is_expected: impl Fn(&Signed<Definition>) -> bool,
) -> Result<Vec<(PartyId, Signed<Definition>)>, ClientError> {
    let mut definitions = Vec::new();
    while definitions.len() < count {
        if let (party, ResponseBody::Definition(definition)) = exchange.receive_answer().await?
            && is_expected(&definition)
        {
            let version = definition.value.specification.roster_version;
            follow_chain(
                client,
                |roster| roster.get_version() >= version,
                exchange.get_deadline(),
            )
            .await?;
            if definition.verify_stored_signature(&client.roster).is_ok() {
                definitions.push((party, *definition));
            }
            if definitions.len() < count {
                exchange.relay_to_undialed_parties();
            }
        }
    }
    Ok(definitions)
}
