//! When the continuity value is kept and replaced, and which plan is bound under it.

use std::collections::BTreeMap;
use std::ops::Range;

use quorate_types::continuity::ContinuityValue;
use quorate_types::ids::{Digest, PlanDigest};
use rand::Rng;

use crate::register::Registers;
use crate::register::continuity::{MAX_ENDED_ROUND_COUNT, MAX_ENDORSEMENT_COUNT};
use crate::register::testing::{Cluster, HOP_MS};

const PLAN: PlanDigest = PlanDigest(Digest([1; 32]));
const OTHER_PLAN: PlanDigest = PlanDigest(Digest([2; 32]));

/// Returns the value that all running parties come to hold, and the milliseconds until then.
#[track_caller]
fn wait_for_value(cluster: &mut Cluster) -> (ContinuityValue, u64) {
    for elapsed_ms in 0..60_000 {
        let values: Vec<_> = (cluster.iter_running().map(Registers::get_continuity)).collect();
        if let Some(value) = values[0].filter(|_| values.iter().all(|other| *other == values[0])) {
            return (value, elapsed_ms);
        }
        cluster.run_for(1);
    }
    panic!("the parties hold no common value after 60 s");
}

fn bind_plan(
    cluster: &mut Cluster,
    parties: impl IntoIterator<Item = usize>,
    plan: PlanDigest,
) -> Vec<Option<ContinuityValue>> {
    let mut values = Vec::new();
    cluster.call_parties(parties, |registers| {
        values.push(registers.bind_decided_plan(b"job", plan));
    });
    values
}

#[test]
fn founded_and_wholly_restarted_clusters_get_new_values_within_four_hops() {
    let mut cluster = Cluster::new(11, 3, 0);
    let mut values = Vec::new();
    for party_count in [11, 11, 7] {
        cluster.crash_parties(0..11);
        cluster.run_for(1000);
        cluster.start_parties(0..party_count);
        let (value, elapsed_ms) = wait_for_value(&mut cluster);
        assert!(elapsed_ms <= 4 * HOP_MS, "elapsed_ms={elapsed_ms}");
        assert!(!values.contains(&value));
        values.push(value);
    }
}

#[test]
fn rolling_restart_keeps_the_value_and_the_binding() {
    let mut cluster = Cluster::start_cluster(11, 3);
    let (value, _) = wait_for_value(&mut cluster);
    bind_plan(&mut cluster, 0..11, PLAN);
    cluster.run_for(HOP_MS);
    cluster.crash_parties(7..11);
    for party in 0..7 {
        cluster.start_parties([party]);
        assert_eq!(wait_for_value(&mut cluster), (value, 2 * HOP_MS));
    }
    cluster.start_parties(7..11);
    cluster.run_for(30_000);
    assert_eq!(bind_plan(&mut cluster, 0..11, PLAN), [Some(value); 11]);
    assert_eq!(bind_plan(&mut cluster, 0..11, OTHER_PLAN), [None; 11]);
}

#[test]
fn party_that_outlives_the_others_does_not_keep_the_value() {
    for is_cut_off in [false, true] {
        let mut cluster = Cluster::start_cluster(11, 3);
        let (old_value, _) = wait_for_value(&mut cluster);
        cluster.partition_network(is_cut_off.then_some(10));
        cluster.start_parties(0..10);
        cluster.run_for(6 * HOP_MS);
        let new_value = cluster.get_registers(0).get_continuity();
        assert!(new_value.is_some_and(|value| value != old_value));
        cluster.heal_links();
        assert_ne!(wait_for_value(&mut cluster).0, old_value);
    }
}

/// Cycles of the parties that are cut off, and for how many milliseconds. Of nine running parties, a quorum
/// is connected for a second at a time in the first cycle, and never in the second.
const OUTAGE_CYCLES: [&[(Range<usize>, u64)]; 2] = [
    &[(0..4, 100), (0..0, 1000)],
    &[(0..3, 400), (3..6, 400), (6..9, 400)],
];

/// Checks that the value of the job changes after `block_parties`, during each of the [`OUTAGE_CYCLES`].
fn assert_renewal_during_outages(block_parties: impl Fn(&mut Cluster)) {
    for cycle in OUTAGE_CYCLES {
        let mut cluster = Cluster::start_cluster(11, 3);
        let (old_value, _) = wait_for_value(&mut cluster);
        cluster.crash_parties(9..11);
        block_parties(&mut cluster);
        cluster.run_for(500);
        for (parties, duration_ms) in std::iter::repeat_n(cycle, 10).flatten() {
            cluster.partition_network(parties.clone());
            cluster.run_for(*duration_ms);
        }
        let value = cluster.get_registers(8).get_job_continuity(b"job");
        assert!(value.is_some_and(|value| value != old_value), "{cycle:?}");
    }
}

#[test]
fn value_with_too_few_holders_is_renewed_by_an_intermittent_quorum() {
    assert_renewal_during_outages(|cluster| cluster.start_parties(3..9));
}

#[test]
fn round_with_a_conflicting_endorsement_is_ended_by_an_intermittent_quorum() {
    assert_renewal_during_outages(|cluster| {
        cluster.call_parties(0..4, |registers| {
            registers.endorse_probable_plan(b"job", OTHER_PLAN);
        });
        bind_plan(cluster, 0..9, PLAN);
    });
}

#[test]
fn long_outage_does_not_cause_a_renewal() {
    let mut cluster = Cluster::start_cluster(11, 3);
    let (value, _) = wait_for_value(&mut cluster);
    // Parties 3 to 5 reach a quorum with only four holders, and then only each other.
    cluster.partition_network([0, 1, 2, 3, 4, 5, 6]);
    cluster.start_parties(3..6);
    cluster.run_for(1000);
    assert_eq!(cluster.get_registers(3).get_continuity(), None);
    cluster.partition_network(3..6);
    cluster.run_for(30_000);
    cluster.heal_links();
    cluster.run_for(30_000);
    assert_eq!(wait_for_value(&mut cluster).0, value);
}

#[test]
fn one_party_binds_a_plan_that_no_other_has_requested() {
    let mut cluster = Cluster::start_cluster(4, 1);
    let (value, _) = wait_for_value(&mut cluster);
    assert_eq!(bind_plan(&mut cluster, [0], PLAN), [None]);
    cluster.run_for(1000);
    assert_eq!(bind_plan(&mut cluster, [0], PLAN), [Some(value)]);
}

#[test]
fn conflict_changes_only_the_value_of_its_job_also_at_absent_and_restarted_parties() {
    let mut cluster = Cluster::start_cluster(4, 1);
    let (old_value, _) = wait_for_value(&mut cluster);
    cluster.call_parties(0..2, |registers| {
        registers.endorse_probable_plan(b"job", OTHER_PLAN);
    });
    cluster.partition_network([3]);
    bind_plan(&mut cluster, 0..3, PLAN);
    cluster.run_for(3000);
    let value = old_value.derive_job_value(1);
    assert_ne!(value, old_value);
    assert_eq!(bind_plan(&mut cluster, 0..3, PLAN), [Some(value); 3]);

    cluster.heal_links();
    cluster.start_parties([0]);
    cluster.run_for(10_000);
    for registers in cluster.iter_running() {
        assert_eq!(registers.get_job_continuity(b"job"), Some(value));
        assert_eq!(registers.get_job_continuity(b"other job"), Some(old_value));
    }
    assert_eq!(bind_plan(&mut cluster, [0], OTHER_PLAN), [None]);
}

#[test]
fn value_is_renewed_at_the_limit_on_binding_rounds() {
    let mut cluster = Cluster::start_cluster(3, 1);
    let (old_value, _) = wait_for_value(&mut cluster);
    cluster.call_parties([0], |registers| {
        for index in 0..MAX_ENDED_ROUND_COUNT {
            registers.endorse_probable_plan(&index.to_le_bytes(), OTHER_PLAN);
            registers.bind_decided_plan(&index.to_le_bytes(), PLAN);
        }
    });
    cluster.run_for(5000);
    assert_ne!(wait_for_value(&mut cluster).0, old_value);
}

#[test]
fn party_with_another_decided_plan_gets_no_binding_and_renews_nothing() {
    let mut cluster = Cluster::start_cluster(4, 1);
    let (value, _) = wait_for_value(&mut cluster);
    bind_plan(&mut cluster, [3], OTHER_PLAN);
    bind_plan(&mut cluster, 0..3, PLAN);
    cluster.run_for(30_000);
    assert_eq!(bind_plan(&mut cluster, 0..3, PLAN), [Some(value); 3]);
    assert_eq!(bind_plan(&mut cluster, [3], OTHER_PLAN), [None]);
}

#[test]
fn value_is_renewed_at_the_limit_on_endorsements() {
    let mut cluster = Cluster::start_cluster(3, 1);
    let (old_value, _) = wait_for_value(&mut cluster);
    cluster.call_parties(0..3, |registers| {
        for index in 0..MAX_ENDORSEMENT_COUNT {
            registers.endorse_probable_plan(&index.to_le_bytes(), PLAN);
        }
    });
    cluster.run_for(1000);
    assert_ne!(wait_for_value(&mut cluster).0, old_value);
}

#[test]
fn no_value_binds_two_plans_under_random_rollbacks() {
    let mut binding_count = 0;
    for seed in 0..60 {
        let (party_count, threshold) = [(3, 1), (4, 1), (7, 2)][seed % 3];
        let mut cluster = Cluster::new(party_count, threshold, seed as u64);
        (cluster.latency_ms, cluster.fault_probability) = (1..=100, 0.1);
        cluster.start_parties(0..party_count);
        let mut bindings = BTreeMap::new();
        for step in 0..600_u32 {
            let party = cluster.rng.random_range(0..party_count);
            match cluster.rng.random_range(0..20) {
                0 | 1 => {
                    cluster.nodes[party].disk = Default::default();
                    cluster.start_parties([party]);
                }
                2 => cluster.partition_network([party]),
                3..6 => cluster.heal_links(),
                _ => {
                    let plan = [PLAN, OTHER_PLAN][usize::from(cluster.rng.random_bool(0.3))];
                    let group = (step / 60).to_le_bytes();
                    cluster.call_parties([party], |registers| {
                        if let Some(value) = registers.bind_decided_plan(&group, plan) {
                            let first_plan = *bindings.entry((value, group)).or_insert(plan);
                            assert_eq!(first_plan, plan, "seed={seed}");
                        }
                    });
                }
            }
            let delay_ms = cluster.rng.random_range(0..80);
            cluster.run_for(delay_ms);
        }
        cluster.heal_links();
        cluster.fault_probability = 0.0;
        wait_for_value(&mut cluster);
        binding_count += bindings.len();
    }
    assert!(binding_count > 100, "binding_count={binding_count}");
}
