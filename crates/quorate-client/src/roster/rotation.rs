//! Replaces the organization's key. The new key is on disk before it is proposed, and replaces the old one
//! only once it is in effect, so the step can be repeated after a crash.

use std::path::Path;
use std::time::Duration;

use quorate_api::refusal::Refusal;
use quorate_transport::membership::{
    ConfigError, create_identity_file, get_next_identity_path, promote_next_identity,
    read_identity_file,
};
use quorate_types::entropy::Entropy;
use quorate_types::identity::Identity;
use quorate_types::roster::{Roster, RosterChange};
use quorate_types::time::Timestamp;

use crate::error::ClientError;
use crate::network::NetworkClient;

impl NetworkClient {
    /// Replaces the key of the `client.toml` at `path`, and returns the roster with the new key. That is in
    /// effect, unless the organization runs a party: it then waits for approvals like any other change.
    pub async fn rotate_key(path: &Path, timeout: Duration) -> Result<Roster, ClientError> {
        let client = Self::connect_from_file(path)?;
        let Some(identity_path) = &client.environment.files.identity_path else {
            return client.rotate_stored_key(timeout).await;
        };
        let next_path = get_next_identity_path(identity_path);
        let is_new = !next_path.exists();
        if is_new {
            create_identity_file(&next_path, &Identity::generate_keys(&mut Entropy::System))?;
        }
        let (next, deadline) = (
            read_identity_file(&next_path)?,
            client.compute_deadline(timeout),
        );
        let roster = match client.propose_rotation(&next, deadline).await {
            Err(refusal @ ClientError::Refused(Refusal::RosterChange(_))) if is_new => {
                std::fs::remove_file(&next_path)
                    .map_err(|error| ConfigError::new(&next_path, error))?;
                return Err(refusal);
            }
            outcome => outcome?,
        };
        if roster.get_party(client.member).is_none() {
            client.environment.files.store_chain(&roster)?;
            promote_next_identity(identity_path, &roster)?;
        }
        Ok(roster)
    }

    /// Proposes the second key that the `identity_command` prints.
    async fn rotate_stored_key(&self, timeout: Duration) -> Result<Roster, ClientError> {
        let files = &self.environment.files;
        let [_, next] = &files.load_files()?.identities[..] else {
            let cause = "a rotation needs two keys: add a new one from `quorate key generate` to the secrets store, after the current one";
            return Err(ConfigError::for_identity(None, cause).into());
        };
        if self.get_chain().find_by_keys(&next.get_public_keys()) == Some(self.member) {
            return Ok(self.get_chain());
        }
        let roster = (self.propose_rotation(next, self.compute_deadline(timeout))).await?;
        files.store_chain(&roster)?;
        Ok(roster)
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
            let roster = self.propose_roster_change(&change, deadline).await?;
            if roster.get_party(self.member).is_some() {
                return Ok(roster);
            }
            (self.wait_for_roster(&[roster.get_fingerprint()], deadline)).await?;
            Ok(self.get_chain())
        };
        // Only before the proposal is a refused connection final.
        self.get_roster_status(deadline).await?;
        loop {
            match rotate_key().await {
                // Another change has won the version.
                Err(ClientError::Refused(Refusal::UnknownRoster(_))) => {}
                // The parties refuse the old key from the decision on, and can prove that once 2t+1 have signed it.
                Err(ClientError::ConnectionRefused(_)) => {}
                outcome => return outcome,
            }
        }
    }
}
