//! Changes the members of a local cluster, for every organization whose directory exists.

use std::fs;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use quorate_api::refusal::Refusal;
use quorate_client::{ClientError, NetworkClient, ProposalOptions, run_blocking};
use quorate_node::NodeConfig;
use quorate_transport::membership::{
    IDENTITY_FILE_NAME, MemberFile, RosterFile, create_identity_file, get_next_identity_path,
    promote_next_identity, read_identity_file, read_identity_files, read_toml_file,
};
use quorate_types::entropy::Entropy;
use quorate_types::identity::Identity;
use quorate_types::ids::{MemberId, PartySet};
use quorate_types::roster::{Member, Roster};
use quorate_types::time::Timestamp;

use super::create::{create_client_config, create_party_config};
use super::{
    CLIENT_CONFIG_FILE_NAME, ClusterError, ClusterOptions, LocalCluster, PARTY_CONFIG_FILE_NAME,
    ROSTER_FILE_NAME, WithPath, ports,
};

/// Bounds the sockets of the organizations that approve at the same time.
const MAX_CONNECTION_COUNT: usize = 512;

/// What `cluster change` changes.
#[derive(Clone, Debug, Default, clap::Args)]
#[group(required = true)]
pub struct MemberChanges {
    /// Add a bank with a party, or give an existing bank one; each option may be repeated
    #[arg(long, value_name = "NAME")]
    pub add_party: Vec<String>,
    /// Add a bank without a party
    #[arg(long, value_name = "NAME")]
    pub add_bank: Vec<String>,
    /// Add a client that may receive reports
    #[arg(long, value_name = "NAME")]
    pub add_client: Vec<String>,
    /// Remove a member
    #[arg(long, value_name = "NAME")]
    pub remove: Vec<String>,
    /// Remove the party of a bank, which still submits
    #[arg(long, value_name = "NAME")]
    pub remove_party: Vec<String>,
    /// Replace a member's key, also a lost one
    #[arg(long, value_name = "NAME")]
    pub rekey: Vec<String>,
    /// The largest number of colluding parties that learn nothing
    #[arg(long, value_name = "T")]
    pub threshold: Option<usize>,
}

impl LocalCluster {
    /// Generates keys, proposes and approves `changes`, and returns once they are in effect. After a timeout,
    /// a repeated call continues with the same keys. Needs a tokio runtime.
    pub async fn change_members(
        &mut self,
        changes: &MemberChanges,
        timeout: Duration,
    ) -> Result<(), ClusterError> {
        let keeps_key = |member: &Member| {
            !changes.remove.contains(&member.name) && !changes.rekey.contains(&member.name)
        };
        let proposer = (self
            .iter_local_members()
            .find(|(_, member)| keeps_key(member)))
        .ok_or_else(|| {
            ClusterError::Usage("no organization with a directory keeps its key".to_owned())
        })?;
        let client = NetworkClient::connect_from_file(&self.get_client_config_path(proposer.0))?;
        let deadline = client.compute_deadline(timeout);
        let mut new_paths = Vec::new();
        let proposal = async {
            let options = self.generate_keys(changes, &mut new_paths)?;
            Ok(client.propose_from_options(&options, deadline).await?)
        };
        let proposed = proposal.await.inspect_err(|error| {
            if !matches!(error, ClusterError::Client(error) if error.get_exit_status() == 3) {
                new_paths.iter().for_each(remove_unused_file);
            }
        })?;
        self.roster = client.get_chain();
        // The operators' approvals put the change into effect, so they come last.
        for has_party in [false, true] {
            let approvers = (self.iter_local_members())
                .filter(|&(id, _)| self.roster.get_party(id).is_some() == has_party)
                .map(|(id, member)| self.approve_as(id, keeps_key(member), &proposed, deadline));
            (stream::iter(Vec::from_iter(approvers)))
                .buffer_unordered(MAX_CONNECTION_COUNT / self.get_parties().len())
                .try_collect::<()>()
                .await?;
        }
        self.start_added_parties(&proposed).await?;
        client
            .wait_for_roster(&[proposed.get_fingerprint()], deadline)
            .await?;
        self.roster = client.get_chain();
        self.update_member_files()?;
        // The inputs of a bank whose previous key has not approved move only once its new key has.
        for (id, member) in self.iter_local_members() {
            if changes.rekey.contains(&member.name) && proposed.get_bank(id).is_some() {
                self.approve_as(id, true, &proposed, deadline).await?;
            }
        }
        Ok(())
    }

    /// Yields the members whose directories have their configuration and their current key.
    fn iter_local_members(&self) -> impl Iterator<Item = (MemberId, &Member)> {
        self.roster.iter_members().filter(|&(id, member)| {
            let identities =
                read_identity_files(&self.get_member_directory(id).join(IDENTITY_FILE_NAME));
            self.get_client_config_path(id).exists()
                && identities
                    .iter()
                    .flatten()
                    .any(|identity| identity.get_public_keys() == member.keys)
        })
    }

    async fn approve_as(
        &self,
        member: MemberId,
        keeps_key: bool,
        roster: &Roster,
        deadline: Timestamp,
    ) -> Result<(), ClientError> {
        // Parsing a roster with 1,500 banks takes 40 ms.
        let path = self.get_client_config_path(member);
        let client = run_blocking(move || NetworkClient::connect_from_file(&path)).await?;
        match client
            .approve_roster_change(roster.get_fingerprint(), deadline)
            .await
        {
            // The other approvals have put the change into effect.
            Err(
                ClientError::ConnectionRefused(_)
                | ClientError::Refused(Refusal::NotMember)
                | ClientError::UnconfirmedChange(_),
            ) if !keeps_key => Ok(()),
            outcome => outcome.map(drop),
        }
    }

    /// Writes the new keys of `changes` that do not exist yet, and adds their paths to `new_paths`.
    fn generate_keys(
        &self,
        changes: &MemberChanges,
        new_paths: &mut Vec<PathBuf>,
    ) -> Result<ProposalOptions, ClusterError> {
        let mut build_file = |name: &String, is_bank, is_replacement: bool| {
            let mut identity = Identity::generate_keys(&mut Entropy::System);
            let mut member = Member {
                name: name.clone(),
                keys: identity.get_public_keys(),
            };
            member.validate_fields().map_err(ClientError::from)?;
            let directory = self.directory.join(name);
            let mut path = directory.join(IDENTITY_FILE_NAME);
            if is_replacement && path.exists() {
                path = get_next_identity_path(&path);
            }
            if path.exists() {
                identity = read_identity_file(&path)?;
            } else {
                fs::create_dir_all(&directory).with_path(&directory)?;
                create_identity_file(&path, &identity)?;
                new_paths.push(path);
            }
            member.keys = identity.get_public_keys();
            Ok::<_, ClusterError>(MemberFile {
                address: None,
                is_bank,
                member,
            })
        };
        let mut options = ProposalOptions {
            remove: changes.remove.clone(),
            remove_party: changes.remove_party.clone(),
            threshold: changes.threshold,
            ..ProposalOptions::default()
        };
        for name in &changes.add_party {
            options.add.push(build_file(name, true, false)?);
        }
        for (names, is_bank) in [(&changes.add_bank, true), (&changes.add_client, false)] {
            for name in names {
                options.add.push(build_file(name, is_bank, false)?);
            }
        }
        for name in &changes.rekey {
            options.rekey.push(build_file(name, false, true)?);
        }
        for file in &mut options.add[..changes.add_party.len()] {
            file.address = Some(
                self.configure_party(&file.member.name, new_paths)?
                    .to_string(),
            );
        }
        Ok(options)
    }

    /// Returns the address of the party of `name`. Writes its `party.toml` unless that exists, and adds it to `new_paths`.
    fn configure_party(
        &self,
        name: &str,
        new_paths: &mut Vec<PathBuf>,
    ) -> Result<SocketAddr, ClusterError> {
        let path = self.directory.join(name).join(PARTY_CONFIG_FILE_NAME);
        if !path.exists() {
            let addresses = ports::allocate_addresses(2)?;
            // The stored size is the default for the first parties, unless it was chosen.
            let first_config = self.get_parties().iter().find_map(|party| {
                read_toml_file::<NodeConfig>(&self.get_party_config_path(party)).ok()
            });
            let options = ClusterOptions {
                committee_size: first_config.and_then(|config| config.engine.committee_size),
                ..self.options.clone()
            };
            create_party_config(
                &path,
                (addresses[0], addresses[1]),
                self.get_parties().len(),
                &options,
            )?;
            new_paths.push(path.clone());
        }
        Ok(read_toml_file::<NodeConfig>(&path)?.listen_address)
    }

    /// Starts the parties that `proposed` adds.
    async fn start_added_parties(&self, proposed: &Roster) -> Result<(), ClusterError> {
        let names = proposed
            .get_change()
            .into_iter()
            .flat_map(|change| change.added_parties.keys());
        let parties = PartySet::from_iter(
            names.filter_map(|name| proposed.get_party(proposed.find_by_name(name)?)),
        );
        let cluster = Self {
            roster: proposed.clone(),
            ..self.clone()
        };
        run_blocking(move || cluster.start_parties(parties))
            .await
            .map(drop)
    }

    /// Stores the roster, configures its new members, and ends the key replacements whose old keys no party needs.
    fn update_member_files(&self) -> Result<(), ClusterError> {
        RosterFile::store_chain(&self.directory.join(ROSTER_FILE_NAME), &self.roster)?;
        let live_epochs = Vec::from_iter(self.roster.iter_epochs().take(2));
        for (id, _) in self.roster.iter_members() {
            let directory = self.get_member_directory(id);
            let identity_path = directory.join(IDENTITY_FILE_NAME);
            promote_next_identity(&identity_path, &live_epochs)?;
            if identity_path.exists() && !directory.join(CLIENT_CONFIG_FILE_NAME).exists() {
                create_client_config(&directory, &self.roster, &self.options)?;
            }
        }
        Ok(())
    }
}

/// Removes a file of a refused change, and its directory if that is then empty.
fn remove_unused_file(path: &PathBuf) {
    let _ = fs::remove_file(path);
    let _ = path.parent().map(fs::remove_dir);
}
