//! The operations that read, propose and approve changes of the roster.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use quorate_api::refusal::Refusal;
use quorate_api::request::{RequestBody, ResponseBody};
use quorate_api::roster_change::{RosterApproval, RosterProposal, RosterRequest, RosterView};
use quorate_types::ids::Digest;
use quorate_types::roster::{Roster, RosterChange};
use quorate_types::signed::Signed;
use quorate_types::time::Timestamp;

use super::chain::read_views;
use super::options::{ProposalOptions, check_addresses};
use super::status::{
    ChangeSummary, RosterStatus, find_last_position, iter_proposed_rosters,
    iter_unapproved_versions,
};
use crate::client::Client;
use crate::error::ClientError;
use crate::host::environment::Environment;
use crate::requests::exchange::{BUSY_RETRY_DELAY, Exchange};
use crate::state::status::GRACE_PERIOD;

impl<E: Environment> Client<E> {
    /// Returns the current members and the pending changes. Below quorum they come from the parties that answer.
    pub async fn get_roster_status(
        &self,
        deadline: Timestamp,
    ) -> Result<RosterStatus, ClientError> {
        self.follow_epochs(|client| async move {
            let views = read_views(&client, |_| false, Some(GRACE_PERIOD), deadline).await?;
            Ok(RosterStatus::from_views(
                &client.get_chain(),
                &views,
                client.get_quorum_size(),
            ))
        })
        .await
    }

    /// Proposes `change` in place of this member's pending proposal, and returns the roster that it leads to.
    /// Repeating the call is a success, also after the change has taken effect, unless a later one has undone it.
    pub async fn propose_roster_change(
        &self,
        change: &RosterChange,
        deadline: Timestamp,
    ) -> Result<Roster, ClientError> {
        self.follow_epochs(|client| async move {
            loop {
                let (chain, views) = client.read_quorum_views(deadline).await?;
                let proposed = match chain.apply_change(change.clone()) {
                    Ok(roster) => roster,
                    Err(error) => {
                        let is_in_effect = is_change_in_effect(&chain, change);
                        let mut versions = std::iter::successors(Some(chain), Roster::get_parent);
                        return (versions.find(|roster| roster.get_change() == Some(change)))
                            .filter(|_| is_in_effect)
                            .ok_or(error.into());
                    }
                };
                let own = iter_proposed_rosters(&chain, &views)
                    .find(|(_, proposers)| proposers.contains(&client.member));
                let is_pending = own.as_ref().is_some_and(|(roster, _)| *roster == proposed);
                // A quorum must know the proposal before it can be approved, so a pending one is repeated.
                let position = find_last_position(&chain, &views, client.member)
                    .map_or(0, |last| last.saturating_add(u32::from(!is_pending)));
                client.record_proposal()?;
                if client
                    .send_proposal(&chain, position, Some(change), deadline)
                    .await?
                {
                    if let Some((replaced, _)) = own.filter(|_| !is_pending) {
                        let fingerprint = replaced.get_fingerprint();
                        tracing::warn!(%fingerprint, "the proposal replaces this member's pending one");
                    }
                    return Ok(proposed);
                }
            }
        })
        .await
    }

    /// Like [`Self::propose_roster_change`], for the change that `options` describe.
    pub async fn propose_from_options(
        &self,
        options: &ProposalOptions,
        deadline: Timestamp,
    ) -> Result<Roster, ClientError> {
        let (chain, _) = self
            .follow_epochs(|client| async move { client.read_quorum_views(deadline).await })
            .await?;
        let change = options.build_change(&chain)?;
        check_addresses(&chain, &change, self.environment.read_addresses(&chain)?)?;
        self.propose_roster_change(&change, deadline).await
    }

    /// Withdraws this member's pending proposal, if it has one. It fails if that has taken effect meanwhile.
    pub async fn withdraw_roster_change(&self, deadline: Timestamp) -> Result<(), ClientError> {
        // A change of the parties starts the operation again.
        let withdrawn = &Mutex::new(None);
        self.follow_epochs(|client| async move {
            loop {
                let (chain, views) = client.read_quorum_views(deadline).await?;
                if (*withdrawn.lock())
                    .and_then(|fingerprint| chain.find_version(fingerprint))
                    .is_some()
                {
                    return Err(Refusal::RosterChange(
                        "it has taken effect, and cannot be withdrawn".to_owned(),
                    )
                    .into());
                }
                let own = iter_proposed_rosters(&chain, &views)
                    .find(|(_, proposers)| proposers.contains(&client.member));
                let Some(((roster, _), last)) =
                    own.zip(find_last_position(&chain, &views, client.member))
                else {
                    return Ok(());
                };
                *withdrawn.lock() = Some(roster.get_fingerprint());
                client.record_proposal()?;
                client
                    .send_proposal(&chain, last.saturating_add(1), None, deadline)
                    .await?;
            }
        })
        .await
    }

    /// Approves the pending or effective version with `fingerprint`, and all earlier ones. The member's policy
    /// then accepts the clients that they add as recipients. Returns those that it had not approved yet.
    pub async fn approve_roster_change(
        &self,
        fingerprint: Digest,
        deadline: Timestamp,
    ) -> Result<Vec<ChangeSummary>, ClientError> {
        self.follow_epochs(|client| async move {
            let (chain, views) = client
                .read_with_clock(client.read_quorum_views(deadline), deadline)
                .await?;
            let roster = find_roster(&chain, &views, fingerprint)?;
            let versions = Vec::from_iter(iter_unapproved_versions(&roster, &views));
            // The stored policy may be older than the parties' record of an approval of `roster`.
            let applied = (versions.iter()).chain([&roster]);
            let recipients = BTreeMap::from_iter(applied.flat_map(|version| {
                (version.get_change().into_iter())
                    .flat_map(|change| change.added_clients.keys())
                    .filter(|name| roster.find_by_name(name).is_some())
                    .map(|name| (name.clone(), version.get_fingerprint()))
            }));
            client.check_proposal_guard()?;
            // A repeated call would skip this step once the parties have the approval.
            client.environment.update_policy(&roster, &recipients)?;
            client.record_proposal()?;
            // The parties read only the approvals of decided versions, and a pending one may lapse or wait for them.
            let current = (versions.iter().map(Roster::get_fingerprint))
                .find(|&other| other == chain.get_fingerprint() && other != fingerprint);
            for fingerprint in current.into_iter().chain([fingerprint]) {
                let approval = RosterApproval {
                    fingerprint,
                    approved_at: client.get_wall_time(),
                };
                let request = RosterRequest::Approve(Signed::new(
                    &client.roster,
                    &client.identity,
                    client.member,
                    approval,
                ));
                client
                    .send_roster_request("approving the change", request, deadline)
                    .await?;
            }
            Ok(versions.iter().map(ChangeSummary::new).collect())
        })
        .await
    }

    /// Waits until 2t+1 parties act under one of the versions with `fingerprints`. It fails once all have lapsed.
    pub async fn wait_for_roster(
        &self,
        fingerprints: &[Digest],
        deadline: Timestamp,
    ) -> Result<(), ClientError> {
        self.follow_epochs(|client| async move {
            let mut waiting_error = None;
            loop {
                let (chain, views) = match client.read_quorum_views(deadline).await {
                    Err(error @ ClientError::Timeout { .. }) => {
                        return Err(waiting_error.unwrap_or(error));
                    }
                    outcome => outcome?,
                };
                if chain.get_epoch() != client.roster.get_epoch() {
                    // The call starts again, and then waits for a quorum of the new parties.
                    return std::future::pending().await;
                }
                if fingerprints
                    .iter()
                    .any(|&fingerprint| chain.find_version(fingerprint).is_some())
                {
                    return Ok(());
                }
                let status = RosterStatus::from_views(&chain, &views, client.get_quorum_size());
                let is_awaited = |text: &str| {
                    text.parse()
                        .is_ok_and(|fingerprint| fingerprints.contains(&fingerprint))
                };
                let pending = (status.pending_changes.into_iter())
                    .find(|change| is_awaited(&change.summary.fingerprint));
                let Some(pending) = pending else {
                    return fingerprints
                        .first()
                        .map_or(Ok(()), |&first| Err(Refusal::UnknownRoster(first).into()));
                };
                waiting_error = Some(ClientError::PendingChange(pending.progress));
                client
                    .sleep_until(client.compute_deadline(BUSY_RETRY_DELAY).min(deadline))
                    .await;
            }
        })
        .await
    }

    /// Returns the status once one of the changes that are pending now, if any, is in effect.
    pub async fn wait_for_pending_changes(
        &self,
        deadline: Timestamp,
    ) -> Result<RosterStatus, ClientError> {
        self.follow_epochs(|client| async move {
            let (chain, views) = client.read_quorum_views(deadline).await?;
            let rosters = iter_proposed_rosters(&chain, &views);
            let fingerprints = Vec::from_iter(rosters.map(|(roster, _)| roster.get_fingerprint()));
            client.wait_for_roster(&fingerprints, deadline).await?;
            client.get_roster_status(deadline).await
        })
        .await
    }

    /// Returns the chain of a quorum, and its views.
    pub(super) async fn read_quorum_views(
        &self,
        deadline: Timestamp,
    ) -> Result<(Roster, Vec<RosterView>), ClientError> {
        let views = read_views(self, |_| false, None, deadline).await?;
        Ok((self.get_chain(), views))
    }

    async fn send_proposal(
        &self,
        chain: &Roster,
        position: u32,
        change: Option<&RosterChange>,
        deadline: Timestamp,
    ) -> Result<bool, ClientError> {
        let proposal = RosterProposal {
            parent: chain.get_fingerprint(),
            position,
            change: change.cloned(),
            requires_evidence: true,
        };
        let request =
            RosterRequest::Propose(Signed::new(chain, &self.identity, self.member, proposal));
        self.send_roster_request("proposing the change", request, deadline)
            .await
    }

    /// Returns true once a quorum knows that `request` is decided, and false if it is superseded.
    async fn send_roster_request(
        &self,
        activity: &'static str,
        request: RosterRequest,
        deadline: Timestamp,
    ) -> Result<bool, ClientError> {
        let mut exchange = Exchange::start_request(
            self,
            activity,
            RequestBody::Roster(Box::new(request)),
            deadline,
        );
        let mut done_count = 0;
        while done_count < self.get_quorum_size() {
            match exchange.receive_answer().await?.1 {
                ResponseBody::Done => done_count += 1,
                ResponseBody::Superseded => return Ok(false),
                _ => {}
            }
        }
        Ok(true)
    }
}

/// Returns whether the last version of `chain` still has everything that `change` has introduced.
fn is_change_in_effect(chain: &Roster, change: &RosterChange) -> bool {
    let has_party =
        |name: &String| (chain.find_by_name(name)).is_some_and(|id| chain.get_party(id).is_some());
    let mut keys = (change.added_banks.values())
        .chain(change.added_clients.values())
        .chain(change.replaced_keys.values());
    let current_keys = Vec::from_iter(chain.iter_members().map(|(_, member)| member.keys));
    keys.all(|keys| current_keys.contains(keys))
        && change.added_parties.keys().all(has_party)
        && !change.removed_parties.iter().any(has_party)
        && (change.threshold).is_none_or(|threshold| threshold == chain.get_parameters().threshold)
}

/// Returns the version of `chain` or the pending one that has `fingerprint`.
fn find_roster(
    chain: &Roster,
    views: &[RosterView],
    fingerprint: Digest,
) -> Result<Roster, Refusal> {
    let mut candidates = iter_proposed_rosters(chain, views)
        .map(|(roster, _)| roster)
        .chain([chain.clone()]);
    (candidates.find_map(|roster| roster.find_version(fingerprint)))
        .ok_or(Refusal::UnknownRoster(fingerprint))
}
