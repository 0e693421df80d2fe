//! The seal, and the log that the next epoch starts with.

use bytes::Bytes;
use quorate_types::ids::{Digest, PartySet};
use rand::Rng;

use crate::register::testing::{Cluster, build_key};
use crate::register::{
    LogCopy, RegisterIndex, RegisterKey, Registers, RemovalKind, RemovalRules, SealRules,
};

const VALUE: Bytes = Bytes::from_static(b"input");

fn start_cluster(party_count: usize, threshold: usize, seed: u64) -> Cluster {
    let mut cluster = Cluster::new(party_count, threshold, seed);
    cluster.seal_rules = Some(SealRules {
        seal_key: build_seal_key(),
        is_handed_over: |key| key.group != build_seal_key().group,
    });
    cluster.start_parties(0..party_count);
    cluster.wait_until(Registers::is_synced);
    cluster
}

fn build_seal_key() -> RegisterKey {
    RegisterKey::new(b"seal", RegisterIndex::FIRST)
}

fn propose_seal(cluster: &mut Cluster) {
    cluster.call_parties(0..cluster.nodes.len(), |registers| {
        (registers.propose_value(build_seal_key(), Bytes::new())).unwrap()
    });
}

fn copy_log(registers: &Registers, copy: &mut LogCopy) {
    while copy.get_position() != registers.get_log_end() {
        let page = registers.read_log_page(copy.get_position());
        assert!(copy.apply_page(&RemovalRules::default(), page));
    }
}

/// Copies the log of each running party that reports for the first time.
fn record_reports(cluster: &mut Cluster, reports: &mut [Option<LogCopy>]) {
    for (node, report) in cluster.nodes.iter_mut().zip(reports) {
        if let Some(registers) = &mut node.registers
            && report.is_none()
            && registers.check_report()
        {
            copy_log(registers, report.insert(LogCopy::default()));
        }
    }
}

#[test]
fn any_quorum_of_reports_has_every_decision_with_uploads_and_lost_disks_around_the_seal() {
    const REGISTER_COUNT: u32 = 12;
    let mut decision_count = 0;
    for seed in 0..60 {
        let (party_count, threshold) = [(4, 1), (7, 2)][seed as usize % 2];
        let mut cluster = start_cluster(party_count, threshold, seed);
        cluster.latency_ms = 1..=150;
        let mut reports = Vec::from_iter((0..party_count).map(|_| None));
        for step in 0..2000 {
            let party = cluster.rng.random_range(0..party_count);
            let index = cluster.rng.random_range(0..REGISTER_COUNT);
            cluster.call_parties([party], |registers| {
                let outcome = match index % 3 {
                    0 => registers.propose_default(build_key(index), vec![party as u8].into()),
                    _ => registers.add_receipt(build_key(index), VALUE, false),
                };
                outcome.unwrap()
            });
            if step >= 8 * party_count {
                propose_seal(&mut cluster);
            }
            if step == 8 * party_count + seed as usize {
                cluster.wipe_parties([party]);
                cluster.start_parties([party]);
            }
            cluster.run_for(5);
            record_reports(&mut cluster, &mut reports);
        }
        assert!(reports.iter().all(Option::is_some), "seed {seed}");
        for key in (0..REGISTER_COUNT).map(build_key) {
            if (cluster.iter_running()).any(|registers| registers.get_decision(&key).is_some()) {
                let lacks_key = |copy: &&LogCopy| copy.iter_decisions().all(|(own, _)| *own != key);
                let lacking_count = reports.iter().flatten().filter(lacks_key).count();
                assert!(lacking_count <= 2 * threshold, "seed {seed}: {key:?}");
                decision_count += 1;
            }
        }
    }
    assert!((60..600).contains(&decision_count), "{decision_count}");
}

#[test]
fn a_bare_quorum_reports_after_a_partial_upload() {
    let mut cluster = start_cluster(4, 1, 0);
    cluster.call_parties([0], |registers| {
        registers.add_receipt(build_key(0), VALUE, false).unwrap()
    });
    cluster.crash_parties([3]);
    propose_seal(&mut cluster);
    cluster.run_for(1000);
    let mut reports = [None, None, None];
    record_reports(&mut cluster, &mut reports);
    for report in reports {
        assert_eq!(report.unwrap().iter_decisions().count(), 0);
    }
}

#[test]
fn a_new_cluster_continues_from_a_copy_without_exchanging_it() {
    let mut old_cluster = start_cluster(4, 1, 0);
    let deleted_key = RegisterKey::new(b"deleted", RegisterIndex::FIRST);
    old_cluster.call_parties([0], |registers| {
        registers.propose_value(deleted_key.clone(), VALUE).unwrap()
    });
    let large_value = Bytes::from(vec![1; 600_000]);
    for index in 0..3 {
        old_cluster.propose_value([0], index, large_value.clone());
        old_cluster.wait_for_decision(index);
    }
    let [mut early_copy, mut late_copy] = [(); 2].map(|()| LogCopy::default());
    copy_log(old_cluster.get_registers(0), &mut early_copy);
    let early_digest = early_copy.compute_digest();
    old_cluster.remove_group(0..4, RemovalKind::Expiry, (b"deleted", VALUE));
    copy_log(old_cluster.get_registers(0), &mut early_copy);
    copy_log(old_cluster.get_registers(1), &mut late_copy);
    assert_eq!(early_copy.compute_digest(), late_copy.compute_digest());
    assert_ne!(early_digest, late_copy.compute_digest());

    let mut cluster = Cluster::new(4, 1, 0);
    let origin = (Digest([1; 32]), PartySet::with_all(4));
    let records = late_copy.encode_records(Vec::new(), |key| *key != build_key(2), origin);
    for node in &mut cluster.nodes {
        node.disk.records.extend(records.clone());
    }
    cluster.start_parties(0..3);
    cluster.propose_value([0], 2, VALUE);
    cluster.wait_for_decision(2);
    cluster.start_parties([3]);
    cluster.wait_for_decision(2);
    for registers in cluster.iter_running() {
        assert_eq!(registers.get_decision(&build_key(1)), Some(&large_value));
        assert_eq!(registers.get_decision(&build_key(2)), Some(&VALUE));
        assert_eq!(registers.get_tombstone(b"deleted"), Some(&VALUE));
    }
    assert!((cluster.nodes.iter()).all(|node| node.sent_bytes < large_value.len()));
}

#[test]
fn a_removal_that_one_new_party_has_inherited_is_proven_by_t_plus_one_old_parties() {
    let (group, value) = (bytes::Bytes::from("job"), bytes::Bytes::from("tombstone"));
    let remove_group = |cluster: &mut Cluster, parties| {
        cluster.call_parties(parties, |registers| {
            let removal = (group.clone(), value.clone());
            registers.apply_signed_removal(&[], crate::register::RemovalKind::Expiry, removal)
        });
        cluster.run_for(5000);
    };
    let (mut old, mut new) = (start_cluster(5, 2, 1), start_cluster(3, 1, 2));
    remove_group(&mut old, 0..5);
    remove_group(&mut new, 0..1);
    for party in 0..3 {
        assert_eq!(new.get_registers(1).get_tombstone(&group), None);
        let query = new.get_registers(1).list_unproven_removals().unwrap();
        let answer = old.get_registers(party.into()).list_held_removals(query);
        // A repeated answer adds no holder.
        new.call_parties([1, 1], |registers| {
            registers.record_held_removals((quorate_types::ids::PartyId(party), 2), answer.clone())
        });
    }
    new.run_for(5000);
    assert!((new.iter_running()).all(|registers| registers.get_tombstone(&group) == Some(&value)));
}
