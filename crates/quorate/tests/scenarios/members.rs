//! Changes of the members that hold no shares, with default policies.

mod agreement;
mod amendments;
mod dropped_input;
mod due_time;
mod export;
mod groups;
mod holder_rule;
mod late_inputs;
mod outcomes;
mod programs;
mod recipients;
mod series;
mod unknown_outcomes;

use std::collections::BTreeMap;
use std::sync::Arc;

use quorate_client::{Client, Policy};
use quorate_protocol::directory::DirectoryConfig;
use quorate_types::identity::{Identity, PublicKeys};
use quorate_types::roster::{Roster, RosterChange};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use crate::amendments::choose_parameters;
use crate::cluster::Cluster;
use crate::world::TestEnvironment;

/// Starts four parties with five banks. `bank-05` has the index 4, and runs no party.
async fn start_cluster(is_dealt: bool, config: DirectoryConfig) -> Cluster {
    let random = &mut ChaCha20Rng::seed_from_u64(0);
    let (roster, identities) = Roster::generate_with_banks(choose_parameters(is_dealt), 5, random);
    let mut cluster = Cluster::start_roster(roster, identities, config).await;
    cluster.banks = [0, 1, 2, 3, 5]
        .map(|member| {
            connect_client(
                &cluster,
                &cluster.roster,
                cluster.identities[member].clone(),
                &[],
            )
        })
        .into();
    cluster
}

/// Returns a client whose policy is the default one with further `recipients`.
fn connect_client(
    cluster: &Cluster,
    roster: &Roster,
    identity: Arc<Identity>,
    recipients: &[&str],
) -> Client<TestEnvironment> {
    let member = roster.find_by_keys(&identity.get_public_keys()).unwrap();
    let mut policy = Policy {
        restatement_window_seconds: 3600,
        ..Policy::default()
    };
    policy
        .recipients
        .extend(recipients.iter().map(ToString::to_string));
    let environment = cluster.build_environment(member.0.into());
    Client::new(environment, roster.clone().into(), identity, policy).unwrap()
}

fn derive_identity(seed: u8) -> Arc<Identity> {
    Identity::from_secret_bytes(&[seed; 32]).into()
}

fn build_keys(name: &str, seed: u8) -> BTreeMap<String, PublicKeys> {
    [(name.to_owned(), derive_identity(seed).get_public_keys())].into()
}

fn build_addition(name: &str, seed: u8) -> RosterChange {
    let (keys, change) = (build_keys(name, seed), RosterChange::default());
    match name.starts_with("bank") {
        true => RosterChange {
            added_banks: keys,
            ..change
        },
        false => RosterChange {
            added_clients: keys,
            ..change
        },
    }
}

fn build_rekeying(name: &str, seed: u8) -> RosterChange {
    RosterChange {
        replaced_keys: build_keys(name, seed),
        ..RosterChange::default()
    }
}

fn build_removal(name: &str) -> RosterChange {
    RosterChange {
        removed_members: [name.to_owned()].into(),
        ..RosterChange::default()
    }
}

async fn approve_roster(
    cluster: &Cluster,
    roster: &Roster,
    banks: impl IntoIterator<Item = usize>,
) {
    for bank in banks {
        let approval = cluster.banks[bank]
            .approve_roster_change(roster.get_fingerprint(), cluster.get_deadline());
        approval.await.unwrap();
    }
}

/// Returns the certified roster once `change` is in effect.
async fn change_roster(cluster: &Cluster, change: RosterChange) -> Roster {
    let (proposer, deadline) = (&cluster.banks[0], cluster.get_deadline());
    let roster = proposer
        .propose_roster_change(&change, deadline)
        .await
        .unwrap();
    approve_roster(
        cluster,
        &roster,
        0..roster.get_parameters().get_quorum_size(),
    )
    .await;
    proposer
        .wait_for_roster(&[roster.get_fingerprint()], deadline)
        .await
        .unwrap();
    proposer.get_chain()
}

/// Returns the roster of each running party.
fn list_party_rosters(cluster: &Cluster) -> Vec<Roster> {
    let world = cluster.lock_world();
    let parties = world.nodes.iter().flat_map(|node| &node.party);
    parties.map(|party| party.get_roster().clone()).collect()
}
