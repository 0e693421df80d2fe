//! Decisions without restarts. Durations are in fake time, so they count hops and writes.

use bytes::Bytes;

use crate::register::key::{MAX_GROUP_BYTES, MAX_VALUE_BYTES};
use crate::register::message::PAGE_BYTES;
use crate::register::testing::{ABSENT, Cluster, HOP_MS, INPUT, OTHER_INPUT, WRITE_MS, build_key};
use crate::register::vote::{Ballot, Choice, Vote};
use crate::register::{
    MAX_UNDECIDED_COUNT, ProposeError, RegisterEvent, RegisterIndex, RegisterKey,
};

const STEP_MS: u64 = HOP_MS + WRITE_MS;

#[test]
fn common_proposal_is_decided_in_two_hops_by_any_quorum() {
    for crashed in [0..0, 0..4, 7..11] {
        let mut cluster = Cluster::start_cluster(11, 3);
        cluster.crash_parties(crashed);
        cluster.propose_value(0..11, 0, INPUT);
        assert_eq!(cluster.wait_for_decision(0), 2 * STEP_MS);
    }
}

#[test]
fn probable_value_is_reported_before_any_write() {
    let mut cluster = Cluster::start_cluster(4, 1);
    cluster.propose_value([0], 0, INPUT);
    let (key, value) = (build_key(0), INPUT);
    assert_eq!(cluster.get_registers(0).get_probable(&key), Some(&value));
    assert_eq!(cluster.get_registers(0).get_decision(&key), None);
    let expected = RegisterEvent::Probable {
        key,
        value,
        is_accepted: false,
    };
    assert_eq!(cluster.nodes[0].events.last(), Some(&expected));
}

#[test]
fn acceptors_finish_the_proposal_of_a_crashed_party() {
    let mut cluster = Cluster::start_cluster(11, 3);
    cluster.partition_network([0, 1]);
    cluster.propose_value([0], 0, INPUT);
    cluster.run_for(WRITE_MS);
    cluster.crash_parties([0]);
    cluster.heal_links();
    assert_eq!(cluster.wait_for_decision(0), HOP_MS + 3 * STEP_MS);
}

#[test]
fn split_endorsements_fall_back_to_one_classic_round() {
    let mut cluster = Cluster::start_cluster(11, 3);
    cluster.propose_value(0..5, 0, INPUT);
    cluster.propose_value(5..11, 0, OTHER_INPUT);
    assert_eq!(cluster.wait_for_decision(0) / HOP_MS, 5);
}

#[test]
fn value_adopted_after_a_higher_promise_is_no_acceptance() {
    let promised = Ballot { round: 1, owner: 1 };
    let mut vote = Vote {
        receipts: Vec::new(),
        promised,
        choice: Choice::Empty,
    };
    let choice = Choice::Accepted(Ballot::default(), INPUT);
    vote.adopt_ballots(&Vote {
        receipts: Vec::new(),
        promised: Ballot::default(),
        choice,
    });
    assert_eq!(vote.get_value(), Some(&INPUT));
    assert_eq!(vote.get_acceptance(), None);
}

#[test]
fn deadline_at_t_parties_leaves_the_slot_open() {
    let mut cluster = Cluster::start_cluster(11, 3);
    cluster.pass_deadline(0..3, 0);
    cluster.run_for(20_000);
    assert!(cluster.decisions.is_empty());
    cluster.propose_value([5], 0, INPUT);
    assert_eq!(cluster.wait_for_decision(0), 3 * STEP_MS);
    assert_eq!(cluster.decisions[&build_key(0)], INPUT);
}

#[test]
fn deadline_at_t_plus_one_parties_closes_the_slot() {
    let mut cluster = Cluster::start_cluster(11, 3);
    cluster.pass_deadline(0..4, 0);
    assert_eq!(cluster.wait_for_decision(0), 3 * STEP_MS);
    assert_eq!(cluster.decisions[&build_key(0)], ABSENT);
}

#[test]
fn different_defaults_close_the_slot() {
    let mut cluster = Cluster::start_cluster(11, 3);
    for party in 0..11 {
        cluster.call_parties([party], |registers| {
            registers
                .propose_default(build_key(0), vec![party as u8].into())
                .unwrap();
        });
    }
    assert_eq!(cluster.wait_for_decision(0) / HOP_MS, 5);
}

#[test]
fn input_wins_a_slot_that_is_contested_at_the_deadline() {
    let mut cluster = Cluster::start_cluster(11, 3);
    cluster.crash_parties(7..11);
    cluster.pass_deadline(0..6, 0);
    cluster.propose_value([6], 0, INPUT);
    cluster.wait_for_decision(0);
    assert_eq!(cluster.decisions[&build_key(0)], INPUT);
}

#[test]
fn nothing_is_decided_below_quorum() {
    let mut cluster = Cluster::start_cluster(11, 3);
    cluster.partition_network(0..6);
    cluster.propose_value(0..11, 0, INPUT);
    cluster.run_for(60_000);
    assert!(cluster.decisions.is_empty());
    cluster.heal_links();
    assert!(cluster.wait_for_decision(0) < 5000);
}

#[test]
fn party_with_a_full_disk_votes_only_after_its_write_succeeds() {
    let mut cluster = Cluster::start_cluster(3, 1);
    cluster.nodes[2].is_disk_full = true;
    cluster.propose_value(0..3, 0, INPUT);
    cluster.run_for(10_000);
    assert!(cluster.decisions.is_empty());
    cluster.nodes[2].is_disk_full = false;
    cluster.wait_for_decision(0);
}

#[test]
fn party_that_missed_every_vote_learns_the_decision() {
    let mut cluster = Cluster::start_cluster(11, 3);
    cluster.partition_network([10]);
    cluster.propose_value(0..10, 0, INPUT);
    cluster.run_for(1000);
    cluster.heal_links();
    assert!(cluster.wait_for_decision(0) < 1000);
}

#[test]
fn slots_of_thirty_jobs_share_their_writes_and_messages() {
    let mut cluster = Cluster::start_cluster(11, 3);
    cluster.call_parties(0..11, |registers| {
        for index in 0..330 {
            registers.propose_value(build_key(index), INPUT).unwrap();
        }
    });
    assert_eq!(cluster.wait_for_decision(329), 2 * STEP_MS);
    assert_eq!(cluster.decisions.len(), 330);
    for node in &cluster.nodes {
        assert_eq!(node.write_count, 3);
        assert!(node.sent_message_count < 30, "{}", node.sent_message_count);
    }
}

#[test]
fn votes_of_a_hundred_parties_omit_the_incarnation_vector() {
    let mut cluster = Cluster::start_cluster(100, 33);
    cluster.propose_value(0..100, 0, INPUT);
    cluster.run_for(3 * STEP_MS);
    cluster.reset_counters();
    cluster.propose_value(0..100, 1, INPUT);
    assert_eq!(cluster.wait_for_decision(1), 2 * STEP_MS);
    let node = &cluster.nodes[0];
    assert!(node.sent_bytes < 2 * 99 * 64, "{}", node.sent_bytes);
}

#[test]
#[ignore = "second tier"]
fn a_large_cluster_batches_the_votes_of_a_stream_of_proposals() {
    const PROPOSAL_COUNT: u32 = 400;
    let mut cluster = Cluster::start_cluster(46, 15);
    for index in 0..PROPOSAL_COUNT {
        cluster.propose_value([index as usize % 46], index, INPUT);
        cluster.run_for(2);
    }
    cluster.wait_until(|registers| registers.iter_group(b"job").count() == PROPOSAL_COUNT as usize);
    let write_count = cluster.nodes[0].write_count;
    assert!(write_count < PROPOSAL_COUNT as usize / 5, "{write_count}");
}

#[test]
fn large_batches_are_split_into_bounded_messages() {
    let mut cluster = Cluster::start_cluster(4, 1);
    let value = Bytes::from(vec![7; 20_000]);
    cluster.crash_parties([2, 3]);
    cluster.call_parties([0], |registers| {
        for index in 0..100 {
            registers
                .propose_value(build_key(index), value.clone())
                .unwrap();
        }
    });
    cluster.run_for(1000);
    cluster.start_parties([2]);
    cluster.wait_until(|registers| registers.iter_group(b"job").count() == 100);
    assert!(cluster.max_message_bytes < PAGE_BYTES + 2 * value.len());
}

#[test]
fn largest_value_is_sent_twice_over_slow_links() {
    let mut cluster = Cluster::start_cluster(4, 1);
    cluster.latency_ms = 1500..=1500;
    cluster.propose_value(0..4, 0, vec![7; MAX_VALUE_BYTES].into());
    cluster.wait_for_decision(0);
    assert_eq!(cluster.nodes[0].sent_bytes / MAX_VALUE_BYTES, 2 * 3);
}

#[test]
fn proposals_beyond_the_limits_are_refused() {
    Cluster::start_cluster(3, 1).call_parties([0], |registers| {
        let result = registers.propose_value(build_key(0), vec![0; MAX_VALUE_BYTES + 1].into());
        assert_eq!(result, Err(ProposeError::ValueTooLong(MAX_VALUE_BYTES + 1)));
        let result = registers.propose_value(
            RegisterKey::new(&[0; MAX_GROUP_BYTES + 1], RegisterIndex::FIRST),
            INPUT,
        );
        assert_eq!(result, Err(ProposeError::GroupTooLong(MAX_GROUP_BYTES + 1)));
        for index in 0..MAX_UNDECIDED_COUNT as u32 {
            registers.propose_value(build_key(index), INPUT).unwrap();
        }
        let result = registers.propose_value(build_key(u32::MAX), INPUT);
        assert_eq!(
            result,
            Err(ProposeError::TooManyUndecided(MAX_UNDECIDED_COUNT))
        );
        assert_eq!(registers.propose_value(build_key(0), INPUT), Ok(()));
    });
}

#[test]
fn a_delayed_vote_is_sent_only_if_the_quorum_needs_it() {
    let [spare_count, needed_count] = [0, 4].map(|crashed_count| {
        let mut cluster = Cluster::start_cluster(11, 3);
        cluster.crash_parties(11 - crashed_count..11);
        let registers = cluster.nodes[0].registers.as_mut().unwrap();
        registers.delay_votes_until(quorate_types::time::Timestamp(u64::MAX));
        cluster.reset_counters();
        cluster.propose_value(0..7, 0, INPUT);
        cluster.wait_for_decision(0);
        cluster.run_for(1000);
        cluster.nodes[0].sent_message_count
    });
    assert!(
        spare_count < 10 && needed_count >= 12,
        "{spare_count}, {needed_count}"
    );
}

#[test]
fn no_vote_is_delayed_if_the_parties_with_free_links_are_no_quorum() {
    let [free_ms, saturated_ms] = [0, 5].map(|saturated_count| {
        let mut cluster = Cluster::start_cluster(11, 3);
        for index in 0..saturated_count {
            let registers = cluster.nodes[index].registers.as_mut().unwrap();
            registers.delay_votes_until(quorate_types::time::Timestamp(u64::MAX));
            (cluster.self_suspects).insert(quorate_types::ids::PartyId(index as u8));
        }
        let started_at_ms = cluster.now_ms;
        cluster.propose_value(0..11, 0, INPUT);
        cluster.wait_for_decision(0);
        cluster.now_ms - started_at_ms
    });
    assert!(
        saturated_ms <= 3 * free_ms,
        "{saturated_ms} against {free_ms}"
    );
}

#[test]
fn a_standby_that_delays_votes_sends_no_value_in_a_retry_or_a_pull() {
    const VALUE_BYTES: usize = 10_000;
    let mut cluster = Cluster::start_cluster(11, 3);
    cluster.latency_ms = 700..=700;
    cluster.standbys.insert(quorate_types::ids::PartyId(0));
    let registers = cluster.nodes[0].registers.as_mut().unwrap();
    registers.delay_votes_until(quorate_types::time::Timestamp(u64::MAX));
    cluster.propose_value(0..11, 0, vec![0; VALUE_BYTES].into());
    cluster.wait_for_decision(0);
    cluster.run_for(3000);
    // It only answers the retry of each peer with the outcome.
    let value_count = cluster.nodes[0].sent_bytes / VALUE_BYTES;
    assert!(value_count <= 10, "{value_count}");
}

#[test]
fn a_lagging_party_catches_up_while_all_parties_delay_votes() {
    let mut cluster = Cluster::start_cluster(4, 1);
    cluster.partition_network([3]);
    cluster.propose_value(0..3, 0, INPUT);
    cluster.run_for(1000);
    cluster.call_parties(0..4, |registers| {
        registers.delay_votes_until(quorate_types::time::Timestamp(u64::MAX))
    });
    cluster.heal_links();
    assert!(cluster.wait_for_decision(0) < 1000);
}

#[test]
fn a_quorum_that_needs_a_slow_disk_decides_within_a_few_of_its_writes() {
    for write_ms in [1000, 4000, 9000] {
        for (proposer, is_contested) in [(0, false), (1, false), (1, true)] {
            let mut cluster = Cluster::start_cluster(11, 3);
            cluster.crash_parties(7..11);
            cluster.nodes[0].extra_write_ms = write_ms;
            cluster.propose_value([proposer], 0, INPUT);
            cluster.propose_value(is_contested.then_some(2), 0, OTHER_INPUT);
            let write_count = if is_contested { 4 } else { 2 };
            let time_ms = cluster.wait_for_decision(0);
            assert!(
                time_ms <= write_count * write_ms + 10 * HOP_MS,
                "{time_ms} ms at {write_ms} ms per write, proposer {proposer}, {is_contested}"
            );
        }
    }
}
