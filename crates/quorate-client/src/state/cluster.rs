//! The health of the cluster as one client sees it.

use std::collections::BTreeMap;
use std::time::Duration;

use quorate_api::names::get_party_name;
use quorate_api::request::{PartyStatus, RequestBody, ResponseBody};
use quorate_types::ids::{PartyId, PartySet};
use quorate_types::time::Timestamp;
use serde::Serialize;

use crate::client::{Client, get_party_names};
use crate::error::ClientError;
use crate::host::environment::Environment;
use crate::requests::exchange::Exchange;
use crate::roster::status::RosterStatus;
use crate::state::status::GRACE_PERIOD;

const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The health of all parties.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, utoipa::ToSchema)]
pub struct ClusterStatus {
    /// The number of parties that a job needs: 2t+1.
    pub quorum_size: usize,
    /// The number of parties that are ready.
    pub ready_count: usize,
    /// How many more parties can become unresponsive. Below quorum it is negative: minus the number
    /// of parties that must return or recover. A faulty party does not raise it above 0.
    pub slack: isize,
    /// After a change of the parties, how many of the earlier ones must return for the inputs and results to
    /// move. The jobs that need those are paused while it is above 0.
    pub missing_old_party_count: usize,
    /// All parties, in roster order.
    pub parties: Vec<PartyHealth>,
    /// The current members, and the pending changes.
    pub roster: RosterStatus,
}

/// The health of one party.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, utoipa::ToSchema)]
pub struct PartyHealth {
    /// The name of its bank.
    pub name: String,
    /// Whether it answered this client.
    pub is_responsive: bool,
    /// Whether it has recovered its state and keys, can write to its disk, and is in contact with a
    /// quorum. If no party is, it must be in the largest group of connected parties.
    pub is_ready: bool,
    /// Why it cannot write to its disk.
    pub disk_error: Option<String>,
    /// Whether t+1 parties exclude it, because it has sent corrupted shares.
    pub is_faulty: bool,
    /// Whether 2t+1 other parties are ready and not faulty, hold every input and reach each other without it.
    pub is_safe_to_stop: bool,
    /// The number of such other parties minus 2t+1.
    pub slack_after_stop: isize,
    /// The time from the request to its answer, including any connection set-up.
    pub response_time_milliseconds: Option<u64>,
    /// The banks whose parties it hears from.
    pub responsive_peers: Vec<String>,
    /// The round-trip time of its direct link to each party, in roster order. It is `None` for the
    /// party itself, and for a link that is down or not yet measured.
    pub round_trip_times_microseconds: Vec<Option<u64>>,
    /// Why its sockets cannot use the congestion control BBR, without which packet loss slows jobs.
    pub congestion_control_error: Option<String>,
    /// Its latest key epoch.
    pub key_epoch: Option<u64>,
    /// How far its host's clock is ahead of the other parties', or 0 if it agrees with them.
    pub clock_error_seconds: Option<i64>,
    /// The number of jobs that are collecting inputs or running.
    pub active_job_count: Option<usize>,
    /// The number of blobs, input shares and results that it still has to fetch.
    pub missing_blob_count: Option<usize>,
    /// The number of open or running jobs whose dealt randomness it has lost in a restart, and still lacks.
    pub recovering_job_count: Option<usize>,
    /// The release of its process.
    pub running_release: Option<String>,
    /// The latest release that its bank has installed, and that has passed its check.
    pub installed_release: Option<String>,
}

/// "Safe to stop" needs 2t+1 other parties that hold everything. A further party adds to the slack if
/// it holds what was decided before `waiting_since`, or without that, everything.
pub(crate) async fn get_cluster_status<E: Environment>(
    client: &Client<E>,
    waiting_since: Option<Timestamp>,
    deadline: Timestamp,
) -> Result<ClusterStatus, ClientError> {
    let started_at = client.environment.get_time();
    let accept = |answer| match answer {
        ResponseBody::PartyStatus(status) => {
            Some((status, client.environment.get_time() - started_at))
        }
        _ => None,
    };
    let parties = client.roster.get_parties();
    let mut exchange = Exchange::start_request(
        client,
        "reading the cluster's status",
        match waiting_since {
            Some(_) => RequestBody::ExpediteRepair,
            None => RequestBody::GetPartyStatus,
        },
        deadline,
    );
    let (answers, roster) = tokio::try_join!(
    biased;
            exchange.collect_available(parties.len(), accept, |_| GRACE_PERIOD),
            client.get_roster_status(deadline)
        )?;
    let quorum_size = client.get_quorum_size();
    let is_below_quorum = |status: &PartyStatus| status.responsive_peers.len() + 1 < quorum_size;
    // Without a quorum, a party cannot finish its recovery, which is then no fault of its own.
    let available = answers.iter().filter(|(_, (status, _))| {
        status.disk_error.is_none() && (status.is_ready || is_below_quorum(status))
    });
    let available_links = available.map(|(party, (status, _))| (*party, status.links.direct_peers));
    let available_parties = find_largest_group(&available_links.collect(), parties);
    let is_paused = answers
        .iter()
        .all(|(_, (status, _))| is_below_quorum(status));
    let ready = answers.iter().filter(|(party, (status, _))| {
        is_party_ready(client, status)
            || (is_paused && status.is_ready && available_parties.contains(*party))
    });
    let ready_parties: PartySet = ready.clone().map(|(party, _)| *party).collect();
    let is_faulty = |party: &PartyId| {
        let reports =
            (answers.iter()).filter(|(_, (status, _))| status.faulty_parties.contains(*party));
        reports.count() > client.roster.get_parameters().threshold
    };
    let faulty_parties: PartySet = parties.iter().filter(is_faulty).collect();
    let find_complete_links = |max_age| -> BTreeMap<PartyId, PartySet> {
        (ready.clone())
            .filter(|(party, _)| !faulty_parties.contains(*party))
            .filter(|(_, (status, _))| status.complete_age.is_some_and(|age| age <= max_age))
            .map(|(party, (status, _))| (*party, status.links.direct_peers))
            .collect()
    };
    let complete_links = find_complete_links(Duration::ZERO);
    let lagging_links = find_complete_links(started_at - waiting_since.unwrap_or(started_at));
    // A job that needs a faulty party waits while the fault persists, which the status cannot know.
    let available_count = ((ready_parties - faulty_parties).len())
        .max(ready_parties.len().min(quorum_size))
        .max(available_parties.len().min(quorum_size - 1));
    let build_health = |party: PartyId| {
        let answer = answers.iter().find(|(other, _)| *other == party);
        let (status, response_time) = answer.map(|(_, (status, time))| (status, *time)).unzip();
        let compute_slack = |links| {
            find_largest_group(links, parties.without_party(party)).len() as isize
                - quorum_size as isize
        };
        let slack_after_stop = match compute_slack(&complete_links) {
            0.. => compute_slack(&lagging_links),
            slack => slack,
        };
        let get_round_trip_time = |peer: PartyId| {
            let links = &status?.links;
            let time = (*links.round_trip_times.get(peer.to_index())?)?;
            (links.direct_peers.contains(peer)).then_some(time.as_micros() as u64)
        };
        let peers = status
            .map(|status| status.responsive_peers)
            .unwrap_or_default();
        let releases = status.and_then(|status| status.releases.as_ref());
        PartyHealth {
            name: get_party_name(&client.roster, party),
            is_responsive: status.is_some(),
            is_ready: ready_parties.contains(party),
            disk_error: status.and_then(|status| Some(status.disk_error.as_ref()?.to_string())),
            is_faulty: faulty_parties.contains(party),
            is_safe_to_stop: slack_after_stop >= 0,
            slack_after_stop,
            response_time_milliseconds: response_time.map(|time| time.as_millis() as u64),
            responsive_peers: get_party_names(&client.roster, peers.iter()),
            round_trip_times_microseconds: parties.iter().map(get_round_trip_time).collect(),
            congestion_control_error: status
                .and_then(|status| status.links.congestion_control_error.clone()),
            key_epoch: status.and_then(|status| status.key_epoch),
            clock_error_seconds: status.map(|status| status.links.clock_error_seconds),
            active_job_count: status.map(|status| status.active_job_count),
            missing_blob_count: status.map(|status| status.missing_blob_count),
            recovering_job_count: status.map(|status| status.recovering_job_count),
            running_release: releases.map(|releases| releases.running_release.clone()),
            installed_release: releases.map(|releases| releases.installed_release.clone()),
        }
    };
    // A party that has just started reports 0, so the largest count that t+1 ready parties report applies.
    let mut missing_counts =
        Vec::from_iter((ready.clone()).map(|(_, (status, _))| status.missing_old_party_count));
    missing_counts.sort_unstable();
    let missing_count_index =
        (missing_counts.len()).saturating_sub(client.roster.get_parameters().threshold + 1);
    Ok(ClusterStatus {
        quorum_size,
        ready_count: ready_parties.len(),
        slack: available_count as isize - quorum_size as isize,
        missing_old_party_count: missing_counts
            .get(missing_count_index)
            .copied()
            .unwrap_or(0),
        parties: parties.iter().map(build_health).collect(),
        roster,
    })
}

pub(crate) async fn wait_until_parties_ready<E: Environment>(
    client: &Client<E>,
    party_count: usize,
    deadline: Timestamp,
) -> Result<(), ClientError> {
    let mut exchange = Exchange::start_request(
        client,
        "waiting for the parties",
        RequestBody::GetPartyStatus,
        deadline,
    );
    let mut ready_count = 0;
    while ready_count < party_count {
        match exchange.receive_answer().await? {
            (_, ResponseBody::PartyStatus(status)) if is_party_ready(client, &status) => {
                ready_count += 1
            }
            (party, _) => exchange.repeat_request(party, READINESS_POLL_INTERVAL),
        }
    }
    Ok(())
}

fn is_party_ready<E: Environment>(client: &Client<E>, status: &PartyStatus) -> bool {
    status.is_ready
        && status.disk_error.is_none()
        && status.responsive_peers.len() + 1 >= client.get_quorum_size()
}

/// Returns the largest set of `candidates` in `links` that two-way links connect.
/// `links` holds the peers that each party hears directly.
fn find_largest_group(links: &BTreeMap<PartyId, PartySet>, candidates: PartySet) -> PartySet {
    let mut unvisited = candidates & links.keys().copied().collect();
    let mut largest_group = PartySet::default();
    while let Some(first) = unvisited.iter().next() {
        let previous = unvisited;
        unvisited = unvisited.without_party(first);
        let mut stack = vec![first];
        while let Some(party) = stack.pop() {
            let heard_peers = (links[&party] & unvisited).iter();
            for peer in heard_peers.filter(|peer| links[peer].contains(party)) {
                unvisited = unvisited.without_party(peer);
                stack.push(peer);
            }
        }
        largest_group =
            std::cmp::max_by_key(largest_group, previous - unvisited, |group| group.len());
    }
    largest_group
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stopping_a_relay_splits_a_chain_of_links() {
        let parties = PartySet::with_all(5);
        let find_neighbors = |party: PartyId| {
            let neighbors = parties.iter().filter(|peer| peer.0.abs_diff(party.0) == 1);
            (party, neighbors.collect())
        };
        let links = parties.iter().map(find_neighbors).collect();
        let counts = (parties.iter())
            .map(|party| find_largest_group(&links, parties.without_party(party)).len());
        assert_eq!(counts.collect::<Vec<_>>(), [4, 3, 2, 3, 4]);
    }
}
