//! Key setup between parties whose messages are delivered at once.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use quorate_math::{Field, SharingParameters, index_shares, reconstruct_checked};
use quorate_protocol::key_setup::{KeySetup, Output};
use quorate_types::identity::Identity;
use quorate_types::ids::{Digest, PartyId, PartySet};
use quorate_types::roster::Roster;
use quorate_types::time::Timestamp;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

struct Cluster {
    roster: Arc<Roster>,
    identities: Vec<Arc<Identity>>,
}

impl Cluster {
    fn new(party_count: usize, threshold: usize) -> Self {
        let parameters = SharingParameters::new(party_count, threshold).expect("allowed");
        let (roster, identities) =
            Roster::generate_local(parameters, &mut ChaCha20Rng::seed_from_u64(1));
        Self {
            roster: Arc::new(roster),
            identities: identities.into_iter().map(Arc::new).collect(),
        }
    }

    fn start_party(&self, party: PartyId) -> KeySetup {
        let identity = Arc::clone(&self.identities[party.to_index()]);
        let seed = blake3::derive_key("quorate v1 key setup random", &[party.0; 32]);
        KeySetup::new(party, Arc::clone(&self.roster), identity, seed)
    }

    /// Returns the proposals that the last 2t+1 parties make in their first tick.
    fn collect_proposals(&self, epoch: u64) -> Vec<Bytes> {
        let parameters = self.roster.get_parameters();
        let absent = PartySet::with_all(parameters.party_count - parameters.get_quorum_size());
        let quorum = self.roster.get_parties() - absent;
        let mut proposals = Vec::new();
        for party in quorum.iter() {
            let mut setup = self.start_party(party);
            setup.request_epoch(Timestamp(0), epoch);
            setup.handle_tick(
                Timestamp(0) + Duration::from_millis(20),
                quorum.without_party(party),
            );
            while let Some(output) = setup.poll_output() {
                match output {
                    Output::Propose { value, .. } => proposals.push(value),
                    Output::Send { receivers, message } => {
                        for receiver in (receivers & quorum).iter() {
                            let mut peer = self.start_party(receiver);
                            peer.handle_message(party, message.clone());
                            if let Some(Output::Send { message, .. }) = peer.poll_output() {
                                setup.handle_message(receiver, message);
                            }
                        }
                    }
                }
            }
        }
        proposals
    }

    /// Installs `value` at freshly started parties and returns the random secret that they share.
    fn reconstruct_secret(&self, epoch: u64, value: &[u8]) -> Vec<u8> {
        let compute_share = |party: PartyId| {
            let mut setup = self.start_party(party);
            setup
                .install_epoch(epoch, value)
                .expect("the value is valid");
            let mut share = vec![0; 32];
            let keys = setup.get_keys(epoch).expect("the epoch is installed");
            keys.add_random_elements(Field::Binary, 0, 0, &mut share);
            share
        };
        let shares: Vec<_> = self
            .roster
            .get_parties()
            .iter()
            .map(compute_share)
            .collect();
        let shares = index_shares(&shares);
        let threshold = self.roster.get_parameters().threshold;
        reconstruct_checked(Field::Binary, threshold, &shares).expect("the degree is t")
    }
}

#[test]
fn one_proposal_of_a_bare_quorum_gives_keys_to_all_parties() {
    for (party_count, threshold) in [(3, 1), (4, 1), (8, 2), (11, 3), (13, 6)] {
        let cluster = Cluster::new(party_count, threshold);
        let proposals = cluster.collect_proposals(0);
        assert_eq!(proposals.len(), 1);
        assert!(proposals[0].len() < 1 << 20);
        assert_ne!(cluster.reconstruct_secret(0, &proposals[0]), [0; 32]);
    }
}

#[test]
fn a_value_is_refused_in_another_epoch_and_when_corrupted() {
    let cluster = Cluster::new(4, 1);
    let value = cluster.collect_proposals(1).remove(0);
    let mut setup = cluster.start_party(PartyId(0));
    assert!(setup.install_epoch(2, &value).is_err());
    for index in 0..value.len() {
        let mut corrupted = value.to_vec();
        corrupted[index] ^= 4;
        assert!(setup.install_epoch(1, &corrupted).is_err(), "index {index}");
    }
    assert_eq!(setup.get_latest_epoch(), None);
}

#[test]
fn the_value_and_its_keys_match_their_snapshot() {
    let cluster = Cluster::new(4, 1);
    let value = cluster.collect_proposals(1).remove(0);
    let content = (&value, cluster.reconstruct_secret(1, &value));
    assert_eq!(
        Digest::from_value("snapshot", &content).to_string(),
        "fc97093a2d70ab8d08bc897006a02a6e132643a69e1f88148b90c4a65a21cd2e"
    );
}
