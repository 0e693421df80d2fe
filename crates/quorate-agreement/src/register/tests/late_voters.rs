//! Contested registers at 11 parties, of which 2t+1 are fast.

use std::ops::Range;

use quorate_types::ids::{PartyId, PartySet};

use crate::register::testing::{Cluster, HOP_MS, INPUT, OTHER_INPUT, WRITE_MS, build_key};
use crate::register::vote::{Ballot, Vote};

const STEP_MS: u64 = HOP_MS + WRITE_MS;
const FAST_PARTIES: Range<usize> = 0..7;

/// Returns a cluster whose last four parties add `extra_latency_ms`. The fast ones endorse two values.
fn start_contest(seed: u64, extra_latency_ms: u64) -> Cluster {
    let mut cluster = Cluster::new(11, 3, seed);
    cluster.start_parties(0..11);
    cluster.run_for(1000);
    for party in FAST_PARTIES.end..11 {
        cluster.nodes[party].extra_latency_ms = extra_latency_ms;
        cluster.late_voters.insert(PartyId(party as u8));
    }
    cluster.propose_value(0..4, 0, INPUT);
    cluster.propose_value(4..FAST_PARTIES.end, 0, OTHER_INPUT);
    cluster
}

#[track_caller]
fn assert_decision_within(cluster: &mut Cluster, hop_count: u64) {
    // The writes take less than a further hop.
    cluster.run_for((hop_count + 1) * HOP_MS - 1);
    let has_decided = |party| (cluster.get_registers(party).get_decision(&build_key(0))).is_some();
    let undecided_parties = Vec::from_iter(FAST_PARTIES.filter(|&party| !has_decided(party)));
    assert!(
        undecided_parties.is_empty(),
        "undecided_parties={undecided_parties:?} after hop_count={hop_count}"
    );
}

/// Lets `receivers` get the promise of the last party for its own ballot, the highest of round 1.
fn preempt_ballot(cluster: &mut Cluster, receivers: PartySet) {
    let nonce = cluster.get_registers(10).incarnation.nonce;
    let vote = Vote {
        promised: Ballot {
            round: 1,
            owner: nonce,
        },
        ..Vote::default()
    };
    cluster.nodes[10].extra_latency_ms = 0;
    cluster.call_party(10, |registers, context| {
        registers.send_votes(context, receivers, vec![(build_key(0), vote)], false)
    });
    cluster.nodes[10].extra_latency_ms = 1000;
}

/// Returns a contest in which the ballots of the last party exceed all others of their round.
fn start_contest_with_highest_late_owner() -> Cluster {
    let is_highest = |cluster: &Cluster| {
        let get_nonce = |party: &usize| cluster.get_registers(*party).incarnation.nonce;
        (0..11).max_by_key(get_nonce) == Some(10)
    };
    let mut clusters = (0..).map(|seed| start_contest(seed, 1000));
    clusters.find(is_highest).unwrap()
}

#[test]
fn a_contested_register_waits_for_no_endorsement_of_a_late_voter() {
    assert_decision_within(&mut start_contest(0, 1000), 5);
}

#[test]
fn a_ballot_starts_when_the_missing_voters_stop() {
    let mut cluster = start_contest(0, 1000);
    cluster.late_voters = PartySet::default();
    cluster.run_for(2 * STEP_MS);
    cluster.crash_parties(FAST_PARTIES.end..11);
    assert_decision_within(&mut cluster, 5);
}

#[test]
fn the_ballot_of_a_late_voter_is_replaced_at_once() {
    let mut cluster = start_contest_with_highest_late_owner();
    cluster.run_for(STEP_MS);
    preempt_ballot(&mut cluster, PartySet::with_all(FAST_PARTIES.end));
    assert_decision_within(&mut cluster, 5);
}

#[test]
fn parties_that_are_preempted_just_before_the_decision_learn_it_from_the_others() {
    let mut cluster = start_contest_with_highest_late_owner();
    // The promise arrives between the acceptances' writes and their arrival.
    cluster.run_for(3 * STEP_MS + HOP_MS / 2);
    let register = &cluster.get_registers(0).open_registers[&build_key(0)];
    let owner = register.instance.vote.promised.owner;
    let is_other = |&party: &usize| cluster.get_registers(party).incarnation.nonce != owner;
    let receivers = FAST_PARTIES.filter(is_other).take(2);
    let receivers = receivers.map(|party| PartyId(party as u8)).collect();
    preempt_ballot(&mut cluster, receivers);
    assert_decision_within(&mut cluster, 5);
}

#[test]
fn late_voters_that_the_quorum_needs_are_awaited() {
    let mut cluster = start_contest(0, HOP_MS);
    cluster.crash_parties([6]);
    cluster.run_for(4 * STEP_MS);
    let register = cluster.get_registers(0).open_registers.get(&build_key(0));
    assert_eq!(
        register.map(|register| register.instance.vote.promised.round),
        Some(0)
    );
    cluster.wait_for_decision(0);
}
