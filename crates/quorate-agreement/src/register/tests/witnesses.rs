//! A decision that few peers report counts only if the other parties do not refute it.

use itertools::iproduct;
use quorate_component::storage::UNSYNCED_COPY_KEY;
use quorate_math::SharingParameters;

use crate::register::ProofRequirement;
use crate::register::log::{Entry, Subject};
use crate::register::quorums::Quorums;
use crate::register::testing::{Cluster, INPUT, OTHER_INPUT, build_key};
use crate::register::witnesses::{WitnessReport, is_claim_unrefuted};

fn iter_sizes() -> impl Iterator<Item = (usize, usize)> {
    iproduct!(3..=22, 1..=7)
        .filter(|&(party_count, threshold)| SharingParameters::new(party_count, threshold).is_ok())
}

fn build_reports(
    witness_count: usize,
    absent_count: usize,
    damaged_count: usize,
) -> Vec<WitnessReport> {
    [
        vec![WitnessReport::Decided; witness_count],
        vec![WitnessReport::Absent; absent_count],
        vec![WitnessReport::Damaged; damaged_count],
    ]
    .concat()
}

/// Returns whether any 2t+1 or more reports on a decided value fail to let it count. Of its 2t+1 acceptors, some
/// have been rolled back or damaged, within the limits of the sync plus `excess_count`.
fn has_refuted_decision(party_count: usize, threshold: usize, excess_count: usize) -> bool {
    let quorums = Quorums::new(party_count, threshold);
    let rollback_limit = 4 * threshold + 1 - party_count + excess_count;
    let mut cases = iproduct!(
        0..=rollback_limit,
        0..=2 * threshold,
        0..=party_count,
        0..=party_count
    );
    cases.any(|(rollback_count, damaged_count, witness_count, absent_count)| {
        let report_count = witness_count + absent_count + damaged_count;
        (rollback_count == 0 || rollback_count + damaged_count <= rollback_limit)
            && absent_count <= party_count - quorums.vote_count + rollback_count
            && (quorums.vote_count..=party_count).contains(&report_count)
            // A damaged party waits for n-2t sources in any case.
            && witness_count + absent_count >= quorums.source_count
            && !is_claim_unrefuted(&quorums, &build_reports(witness_count, absent_count, damaged_count))
    })
}

#[test]
fn no_quorum_refutes_a_decision_within_the_fault_limits() {
    for (party_count, threshold) in iter_sizes() {
        assert!(
            !has_refuted_decision(party_count, threshold, 0),
            "{party_count}, {threshold}"
        );
        assert!(
            has_refuted_decision(party_count, threshold, 1),
            "{party_count}, {threshold}"
        );
    }
}

#[test]
fn a_quorum_without_the_claimants_refutes_their_claim() {
    for (party_count, threshold) in iter_sizes() {
        let quorums = Quorums::new(party_count, threshold);
        for (witness_count, absent_count) in
            iproduct!(0..=threshold, quorums.source_count..=quorums.vote_count)
        {
            let reports = build_reports(
                witness_count,
                absent_count,
                quorums.vote_count - absent_count,
            );
            assert!(!is_claim_unrefuted(&quorums, &reports), "{reports:?}");
        }
    }
}

/// Starts a cluster in which every value is legitimate, and every decision needs witnesses.
fn start_cluster(party_count: usize, threshold: usize) -> Cluster {
    let mut cluster = Cluster::new(party_count, threshold, 0);
    cluster.proof_rule = Some(|_, _| ProofRequirement::Never);
    cluster.witness_rule = |_| true;
    cluster.start_parties(0..party_count);
    cluster.run_for(1000);
    cluster
}

/// Adds a decision of `OTHER_INPUT` to the log of `party`, without an event.
fn forge_decision(cluster: &mut Cluster, party: usize) {
    cluster.call_parties([party], |registers| {
        let subject = Subject::Register(build_key(0));
        registers.learn_entries([Entry {
            subject,
            value: OTHER_INPUT,
        }]);
        registers.events.clear();
    });
}

#[test]
fn a_false_decision_is_refuted_while_parties_restart_or_fall_silent_for_a_second() {
    let mut cluster = start_cluster(4, 1);
    forge_decision(&mut cluster, 3);
    for party in 0..3 {
        cluster.run_for(5000);
        cluster.wipe_parties([party]);
        cluster.run_for(1000);
        cluster.start_parties([party]);
    }
    cluster.propose_value(0..3, 0, INPUT);
    cluster.run_for(5000);
    assert_eq!(cluster.decisions.get(&build_key(0)), Some(&INPUT));
}

#[test]
fn a_bare_quorum_learns_a_decision_from_a_single_witness_despite_rollbacks_and_lost_disks() {
    for (party_count, threshold, rollback_count) in
        [(4, 1, 0), (4, 1, 1), (11, 3, 0), (11, 3, 1), (11, 3, 2)]
    {
        let mut cluster = start_cluster(party_count, threshold);
        let (quorum_size, loss_count) = (2 * threshold + 1, 4 * threshold + 1 - party_count);
        let backups = Vec::from_iter(cluster.nodes.iter().map(|node| node.disk.clone()));
        cluster.crash_parties(quorum_size..party_count);
        cluster.propose_value([0], 0, INPUT);
        cluster.wait_for_decision(0);
        cluster.run_for(100);
        let first_party = party_count - quorum_size;
        cluster.crash_parties(0..first_party);
        cluster.wipe_parties(first_party..first_party + loss_count);
        let rolled_back = first_party..first_party + rollback_count;
        for (node, backup) in cluster.nodes[rolled_back.clone()]
            .iter_mut()
            .zip(&backups[rolled_back])
        {
            node.disk = backup.clone();
        }
        cluster.start_parties(first_party..party_count);
        let duration_ms =
            cluster.wait_for_decision(0) + cluster.wait_until(|registers| registers.is_synced());
        assert!(
            duration_ms < 5000,
            "{duration_ms} ms at {party_count} parties"
        );
    }
}

#[test]
fn a_wiped_party_does_not_follow_a_contradicted_decision() {
    let mut cluster = start_cluster(4, 1);
    forge_decision(&mut cluster, 3);
    cluster.propose_value(0..3, 0, INPUT);
    cluster.run_for(1000);
    cluster.wipe_parties([0]);
    cluster.crash_parties([1]);
    cluster.start_parties([0]);
    cluster.run_for(20_000);
    assert_eq!(cluster.get_registers(0).get_decision(&build_key(0)), None);
    cluster.start_parties([1]);
    cluster.wait_for_decision(0);
    assert_eq!(
        cluster.get_registers(0).get_decision(&build_key(0)),
        Some(&INPUT)
    );
}

#[test]
fn copies_that_have_forgotten_a_decision_do_not_refute_it() {
    let mut cluster = start_cluster(4, 1);
    let backups = Vec::from_iter(cluster.nodes.iter().map(|node| node.disk.clone()));
    cluster.crash_parties([3]);
    cluster.propose_value([0], 0, INPUT);
    cluster.wait_for_decision(0);
    cluster.run_for(100);
    cluster.crash_parties(0..3);
    for (node, backup) in cluster.nodes[..2].iter_mut().zip(backups) {
        node.disk = backup;
        (node.disk.records).insert(UNSYNCED_COPY_KEY.into(), Default::default());
    }
    cluster.start_parties(0..4);
    cluster.propose_value([0, 1, 3], 0, OTHER_INPUT);
    cluster.wait_for_decision(0);
    assert_eq!(
        cluster.get_registers(3).get_decision(&build_key(0)),
        Some(&INPUT)
    );
}
