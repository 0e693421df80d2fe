//! Replaces the organization's key. The new key is on disk before it is proposed, and replaces the old one
//! only once it is in effect and no party needs the old one, so the step can be repeated after a crash.

use std::path::Path;
use std::time::Duration;

use quorate_api::refusal::Refusal;
use quorate_api::roster_change::RosterView;
use quorate_transport::membership::{
    ConfigError, check_identity_replaceable, discard_next_identity, prepare_next_identity,
    promote_next_identity, read_identity_file, read_next_identity,
};
use quorate_types::entropy::Entropy;
use quorate_types::identity::{Identity, PublicKeys};
use quorate_types::ids::Digest;
use quorate_types::roster::{Roster, RosterChange};
use quorate_types::time::Timestamp;

use super::status::iter_proposed_rosters;
use crate::error::ClientError;
use crate::network::NetworkClient;
use crate::requests::exchange::BUSY_RETRY_DELAY;

impl NetworkClient {
    /// Replaces the key of the `client.toml` at `path`, and returns the roster with the new key. That is in
    /// effect, unless the organization runs a party: it then waits for approvals like any other change.
    pub async fn rotate_key(path: &Path, timeout: Duration) -> Result<Roster, ClientError> {
        let client = Self::connect_from_file(path)?;
        let deadline = client.compute_deadline(timeout);
        match &client.environment.files.identity_path {
            Some(identity_path) => client.rotate_key_file(identity_path, deadline).await,
            None => client.rotate_stored_key(deadline).await,
        }
    }

    async fn rotate_key_file(
        &self,
        path: &Path,
        deadline: Timestamp,
    ) -> Result<Roster, ClientError> {
        let earlier_keys = read_next_identity(path)?.map(|next| next.get_public_keys());
        check_identity_replaceable(path)?;
        self.get_roster_status(deadline).await?;
        let chain = self.get_chain();
        if let Some(keys) = earlier_keys.filter(|keys| chain.has_admitted_keys(keys)) {
            if chain.find_by_keys(&keys).is_none() {
                discard_next_identity(path, &keys)?;
            } else {
                self.replace_key_file(path, deadline).await?;
                // The call repeats one that has not seen its outcome.
                if self.identity.get_public_keys() != keys && chain.get_party(self.member).is_none()
                {
                    return Ok(chain);
                }
            }
        }
        let next = prepare_next_identity(path, Identity::generate_keys(&mut Entropy::System))?;
        let roster = self.propose_rotation(&next, deadline).await?;
        if roster.get_party(self.member).is_none() {
            self.replace_key_file(path, deadline).await?;
        }
        Ok(roster)
    }

    /// Replaces the key at `path` by the next one, which is in effect. If the old key runs a party in the previous
    /// epoch, that must retire first.
    async fn replace_key_file(&self, path: &Path, deadline: Timestamp) -> Result<(), ClientError> {
        let replace_file = async {
            let old_keys = read_identity_file(path)?.get_public_keys();
            let chain = self.wait_until_key_is_unused(&old_keys, deadline).await?;
            Ok(promote_next_identity(path, &[chain])?)
        };
        replace_file.await.map_err(|error: ClientError| {
            ClientError::UnconfirmedChange(format!(
                "a rotation is in effect, but {} still has the replaced key: {error}",
                path.display()
            ))
        })
    }

    /// Returns the chain once `keys` are current, or t+1 parties know that no live epoch has a party with them.
    async fn wait_until_key_is_unused(
        &self,
        keys: &PublicKeys,
        deadline: Timestamp,
    ) -> Result<Roster, ClientError> {
        self.follow_epochs(|client| async move {
            loop {
                let chain = client.get_chain();
                let predecessor = chain.iter_epochs().nth(1);
                if chain.find_by_keys(keys).is_some()
                    || predecessor.is_none_or(|roster| roster.find_party_by_keys(keys).is_none())
                {
                    return Ok(chain);
                }
                client
                    .pause_before_retry(deadline, "waiting for the previous epoch to retire")
                    .await?;
                let (chain, views) = client.read_quorum_views(deadline).await?;
                if is_predecessor_retired(&client.roster, &views) {
                    return Ok(chain);
                }
            }
        })
        .await
    }

    /// Proposes the second key that the `identity_command` prints.
    async fn rotate_stored_key(&self, deadline: Timestamp) -> Result<Roster, ClientError> {
        let [_, next] = &self.environment.files.list_identities()[..] else {
            let cause = "a rotation needs two keys: add a new one from `quorate key generate` to the secrets store, after the current one";
            return Err(ConfigError::for_identity(None, cause).into());
        };
        // Only before the proposal is a refused connection final.
        self.get_roster_status(deadline).await?;
        if self.get_chain().find_by_keys(&next.get_public_keys()) == Some(self.member) {
            return Ok(self.get_chain());
        }
        self.propose_rotation(next, deadline).await
    }

    async fn propose_rotation(
        &self,
        next: &Identity,
        deadline: Timestamp,
    ) -> Result<Roster, ClientError> {
        let change = RosterChange {
            replaced_keys: [(self.get_name().to_owned(), next.get_public_keys())].into(),
            ..RosterChange::default()
        };
        let rotate_key = || async {
            self.wait_for_other_proposal(&change, deadline).await?;
            self.wait_for_own_approval(deadline).await?;
            let roster = self.propose_roster_change(&change, deadline).await?;
            if roster.get_party(self.member).is_some() {
                return Ok(roster);
            }
            (self.wait_for_roster(&[roster.get_fingerprint()], deadline)).await?;
            Ok(self.get_chain())
        };
        let old_member = self.get_chain().get_member(self.member).cloned();
        loop {
            let outcome = rotate_key().await;
            let chain = self.get_chain();
            let is_in_effect = chain.find_by_keys(&next.get_public_keys()) == Some(self.member);
            match outcome {
                Err(_) if is_in_effect => return Ok(chain),
                // Another change has removed the member or replaced its key.
                Err(error @ ClientError::Refused(Refusal::NotMember))
                    if chain.get_member(self.member) != old_member.as_ref() =>
                {
                    return Err(error);
                }
                // Another change has won the version. Or the parties refuse the old key, as they do from the
                // decision on, and can prove that once 2t+1 have signed it.
                Err(
                    ClientError::Refused(Refusal::UnknownRoster(_) | Refusal::NotMember)
                    | ClientError::ConnectionRefused(_)
                    | ClientError::UnconfirmedChange(_),
                ) => {
                    self.pause_before_retry(deadline, "waiting for the outcome of the rotation")
                        .await?
                }
                outcome => return outcome,
            }
        }
    }

    /// Waits while this member has a pending proposal other than `change`, which would replace it.
    async fn wait_for_other_proposal(
        &self,
        change: &RosterChange,
        deadline: Timestamp,
    ) -> Result<(), ClientError> {
        let (chain, views) = self
            .follow_epochs(|client| async move { client.read_quorum_views(deadline).await })
            .await?;
        let Some((other, _)) = iter_proposed_rosters(&chain, &views).find(|(roster, proposers)| {
            proposers.contains(&self.member) && roster.get_change() != Some(change)
        }) else {
            return Ok(());
        };
        let fingerprint = other.get_fingerprint();
        (self.wait_for_roster(&[fingerprint], deadline).await).map_err(|error| match error {
            ClientError::PendingChange(_) => ClientError::PendingChange(format!(
                "waits for this member's pending proposal {fingerprint}, which `quorate roster withdraw` ends"
            )),
            error => error,
        })
    }

    /// Waits while the previous epoch may keep inputs of this bank that only its current key can let move.
    async fn wait_for_own_approval(&self, deadline: Timestamp) -> Result<(), ClientError> {
        let mut awaited_fingerprint = None;
        loop {
            let read_views = self
                .follow_epochs(|client| async move { client.read_quorum_views(deadline).await });
            let (chain, views) = match (read_views.await, awaited_fingerprint) {
                (Err(ClientError::Timeout { .. }), Some(fingerprint)) => {
                    return Err(build_approval_error(fingerprint));
                }
                (outcome, _) => outcome?,
            };
            // The rotation of a party's key is decided only after the retirement.
            let first = chain
                .get_ancestor(chain.get_epoch_version())
                .filter(|first| {
                    first.get_bank(self.member).is_some()
                        && first.get_party(self.member).is_none()
                        && first.get_member(self.member) == chain.get_member(self.member)
                        && (views.iter()).all(|view| view.approved_version < first.get_version())
                });
            let Some(first) = first.filter(|_| !is_predecessor_retired(&chain, &views)) else {
                return Ok(());
            };
            let fingerprint = *awaited_fingerprint.insert(first.get_fingerprint());
            (self
                .pause_before_retry(deadline, "waiting for the previous epoch to retire")
                .await)
                .map_err(|_| build_approval_error(fingerprint))?;
        }
    }

    async fn pause_before_retry(
        &self,
        deadline: Timestamp,
        activity: &'static str,
    ) -> Result<(), ClientError> {
        self.run_local_step(activity, deadline, tokio::time::sleep(BUSY_RETRY_DELAY))
            .await
    }
}

/// Returns whether t+1 parties of `roster` say in their `views` that the previous epoch has retired.
fn is_predecessor_retired(roster: &Roster, views: &[RosterView]) -> bool {
    let retired_views = views.iter().filter(|view| view.is_predecessor_retired);
    retired_views.count() > roster.get_parameters().threshold
}

fn build_approval_error(fingerprint: Digest) -> ClientError {
    ClientError::PendingChange(format!(
        "waits for the previous parties to retire, or for `quorate roster approve {fingerprint}`, since only the current key can let this bank's saved inputs move"
    ))
}
