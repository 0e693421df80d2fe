//! Random proposals and faults against the production code. A seed replays its run.

use std::collections::BTreeMap;

use bytes::Bytes;
use quorate_component::storage::{DiskCondition, StoredState};
use quorate_types::ids::{PartyId, PartySet};
use rand::Rng;

use crate::register::testing::{ABSENT, Cluster};
use crate::register::{ProofRequirement, RegisterIndex, RegisterKey, Registers, RemovalKind};

/// The party counts and thresholds. Quorums overlap least at 4t parties.
const SIZES: [(usize, usize); 5] = [(4, 1), (3, 1), (4, 1), (8, 2), (11, 3)];
const STEP_COUNT: u32 = 400;

struct Run {
    cluster: Cluster,
    threshold: usize,
    backups: Vec<StoredState>,
    /// The parties that were damaged or rolled back. Once one has recovered, it still counts until
    /// the listed parties have finished the syncs that may hold its earlier answer.
    stale_parties: BTreeMap<usize, Option<Vec<usize>>>,
    /// Detected damage is mixed with rollbacks only within the limit for rollbacks.
    has_rollbacks: bool,
}

/// What a peer's statement needs before it counts.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Evidence {
    None,
    /// A proof, which the owner gives late.
    Proof,
    /// Such a proof, and witnesses for a decision.
    Witnesses,
}

impl Run {
    fn new(seed: u64, evidence: Evidence, permits_rollbacks: bool) -> Self {
        let (party_count, threshold) = SIZES[seed as usize % SIZES.len()];
        let mut cluster = Cluster::new(party_count, threshold, seed);
        cluster.latency_ms = 1..=cluster.rng.random_range(2..150);
        cluster.write_ms = 1..=cluster.rng.random_range(1..60);
        cluster.fault_probability = cluster.rng.random_range(0.0..0.3);
        if evidence != Evidence::None {
            cluster.proof_rule = Some(|_, _| ProofRequirement::Always);
        }
        if evidence == Evidence::Witnesses {
            cluster.witness_rule = |_| true;
        }
        cluster.start_parties(0..party_count);
        Self {
            // The draw keeps the other random choices of a seed independent of `permits_rollbacks`.
            has_rollbacks: cluster.rng.random::<bool>() && permits_rollbacks,
            backups: vec![StoredState::default(); party_count],
            stale_parties: BTreeMap::new(),
            cluster,
            threshold,
        }
    }

    fn update_stale_parties(&mut self) {
        let nodes = &self.cluster.nodes;
        let get_registers = |party: usize| nodes[party].registers.as_ref();
        self.stale_parties.retain(|&party, syncing_parties| {
            // A party with an intact disk completes its sync without the values that stay unproven.
            if get_registers(party).is_some_and(|own| {
                own.is_synced() && own.writer.is_idle() && own.unproven.list_holders().is_empty()
            }) {
                syncing_parties.get_or_insert_with(|| (0..nodes.len()).collect());
            }
            syncing_parties.as_mut().is_none_or(|parties| {
                parties.retain(|&peer| get_registers(peer).is_some_and(|peer| !peer.is_synced()));
                !parties.is_empty()
            })
        });
    }

    /// Returns whether one more party may lose its votes.
    fn can_lose_votes(&self) -> bool {
        let nodes = &self.cluster.nodes;
        if self.has_rollbacks {
            return self.stale_parties.len() < 4 * self.threshold + 1 - nodes.len();
        }
        let conditions = nodes.iter().map(|node| node.disk.condition);
        conditions
            .filter(|condition| *condition == DiskCondition::Damaged)
            .count()
            < 2 * self.threshold
    }

    fn damage_disk(&mut self, party: usize) {
        self.stale_parties.insert(party, None);
        let cluster = &mut self.cluster;
        cluster.crash_parties([party]);
        let disk = &mut cluster.nodes[party].disk;
        match cluster
            .rng
            .random_range(0..if self.has_rollbacks { 6 } else { 3 })
        {
            0 => disk.records.clear(),
            1 => disk.records.retain(|_, _| cluster.rng.random()),
            2 => disk.records = self.backups[party].records.clone(),
            _ => {
                *disk = self.backups[party].clone();
                return;
            }
        }
        disk.condition = DiskCondition::Damaged;
    }

    /// Proposes for a recent register, so that proposals compete.
    fn propose_value(&mut self, party: usize, step: u32) {
        let rng = &mut self.cluster.rng;
        let number = (step / 8).saturating_sub(rng.random_range(0..4));
        let key = RegisterKey::new(&[(number / 4) as u8], RegisterIndex::from_number(number));
        let value = Bytes::from(vec![number as u8, rng.random_range(0..3)]);
        let is_default = rng.random_bool(0.3);
        self.cluster.call_parties([party], |registers| {
            if registers.get_tombstone(&key.group).is_none() {
                match is_default {
                    true => registers
                        .propose_default(key.clone(), value.clone())
                        .unwrap(),
                    false => registers.propose_value(key.clone(), value.clone()).unwrap(),
                }
            }
        });
    }

    fn run_step(&mut self, step: u32) {
        let party_count = self.cluster.nodes.len();
        let party = self.cluster.rng.random_range(0..party_count);
        let peer = self.cluster.rng.random_range(0..party_count);
        match self.cluster.rng.random_range(0..100) {
            0..3 => self.cluster.crash_parties([party]),
            3..6 => self.cluster.start_parties([party]),
            6..16 if self.can_lose_votes() => {
                self.damage_disk(party);
                self.cluster.start_parties([party]);
            }
            16..20 => self.backups[party] = self.cluster.nodes[party].disk.clone(),
            20..26 => {
                _ = self.cluster.nodes[party]
                    .cut_links
                    .insert(PartyId(peer as u8))
            }
            26..30 => self.cluster.partition_network(party..peer),
            30..32 => self.cluster.nodes[party].is_disk_full = true,
            32..40 => self.repair_cluster(),
            40 => {
                let group = [(step / 32).saturating_sub(1) as u8];
                self.cluster
                    .remove_group([party], RemovalKind::Expiry, (&group, ABSENT));
            }
            41 if party == peer => self.cluster.start_parties(0..party_count),
            42..48 => self.cluster.restrict_votes(PartySet::with_all(party)),
            _ => self.propose_value(party, step),
        }
        if self.cluster.proof_rule.is_some() {
            self.cluster.call_parties([peer], admit_values);
        }
        let pause_ms = self.cluster.rng.random_range(0..200);
        self.cluster.run_for(pause_ms);
        self.update_stale_parties();
    }

    fn repair_cluster(&mut self) {
        self.cluster.heal_links();
        self.cluster
            .restrict_votes(PartySet::with_all(self.cluster.nodes.len()));
        for party in 0..self.cluster.nodes.len() {
            self.cluster.nodes[party].is_disk_full = false;
            if self.cluster.nodes[party].registers.is_none() {
                self.cluster.start_parties([party]);
            }
        }
    }

    /// Checks that a healed cluster closes every register, and has lost no decision.
    fn check_convergence(&mut self) {
        self.repair_cluster();
        let cluster = &mut self.cluster;
        cluster.fault_probability = 0.0;
        let keys: Vec<_> = (0..STEP_COUNT / 8)
            .map(|number| {
                RegisterKey::new(&[(number / 4) as u8], RegisterIndex::from_number(number))
            })
            .collect();
        let is_deleted = |registers: &Registers, key: &RegisterKey| {
            registers.get_tombstone(&key.group).is_some()
        };
        cluster.call_parties(0..cluster.nodes.len(), |registers| {
            for key in &keys {
                let value = vec![
                    key.index.fields[0] as u8,
                    registers.entropy.random_range(0..3),
                ];
                let result = registers.propose_default(key.clone(), value.into());
                assert_eq!(result.is_err(), is_deleted(registers, key));
            }
        });
        for _ in 0..cluster.proof_rule.map_or(0, |_| 200) {
            cluster.call_parties(0..cluster.nodes.len(), admit_values);
            cluster.run_for(100);
        }
        let duration_ms = cluster
            .wait_until(|registers| registers.is_synced() && registers.open_registers.is_empty());
        assert!(duration_ms < 30_000, "{duration_ms}");
        cluster.run_for(10_000);
        let digest = cluster.get_registers(0).log.get_digest();
        assert!(
            cluster
                .iter_running()
                .all(|registers| registers.log.get_digest() == digest)
        );
        for (key, value) in &cluster.decisions {
            assert_eq!(u32::from(value[0]), key.index.fields[0]);
        }
    }
}

fn admit_values(registers: &mut Registers) {
    for group in 0..=(STEP_COUNT / 32) as u8 {
        for (key, value) in registers.list_unproven_values(&[group]) {
            registers.admit_value(&key, &value);
        }
    }
}

fn run_seed(seed: u64, evidence: Evidence, permits_rollbacks: bool) {
    let result = std::panic::catch_unwind(|| {
        let mut run = Run::new(seed, evidence, permits_rollbacks);
        (0..STEP_COUNT).for_each(|step| run.run_step(step));
        run.check_convergence();
    });
    assert!(result.is_ok(), "seed {seed} failed");
}

/// Runs the first `seed_count` seeds on eight threads, once for each of `rollback_permissions`.
fn run_many_seeds(seed_count: u64, evidence: Evidence, rollback_permissions: &[bool]) {
    std::thread::scope(|scope| {
        for first_seed in 0..8 {
            scope.spawn(move || {
                for seed in (first_seed..seed_count).step_by(8) {
                    for &permits_rollbacks in rollback_permissions {
                        run_seed(seed, evidence, permits_rollbacks);
                    }
                }
            });
        }
    });
}

#[test]
fn random_faults_keep_agreement_and_progress() {
    (0..50).for_each(|seed| run_seed(seed, Evidence::None, true));
}

#[test]
#[ignore = "second tier"]
fn random_faults_keep_agreement_and_progress_with_delayed_proofs() {
    // At three parties, the last run depends on what a sync takes from deferred votes.
    ((0..50).chain([436])).for_each(|seed| run_seed(seed, Evidence::Proof, false));
}

#[test]
#[ignore = "second tier"]
fn random_faults_and_rollbacks_keep_agreement_and_progress_with_delayed_proofs() {
    (0..50).for_each(|seed| run_seed(seed, Evidence::Proof, true));
}

#[test]
#[ignore = "second tier"]
fn random_faults_and_rollbacks_keep_agreement_and_progress_with_witnesses() {
    (0..50).for_each(|seed| run_seed(seed, Evidence::Witnesses, true));
}

#[test]
#[ignore = "takes minutes"]
fn exhaustive_many_random_faults_keep_agreement_and_progress_with_delayed_proofs() {
    run_many_seeds(4000, Evidence::Proof, &[false, true]);
}

#[test]
#[ignore = "takes minutes"]
fn exhaustive_many_random_faults_keep_agreement_and_progress_with_witnesses() {
    run_many_seeds(4000, Evidence::Witnesses, &[true]);
}

#[test]
#[ignore = "takes minutes"]
fn exhaustive_many_random_faults_keep_agreement_and_progress() {
    run_many_seeds(10_000, Evidence::None, &[true]);
}
