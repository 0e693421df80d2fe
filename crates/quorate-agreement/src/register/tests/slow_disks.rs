//! A bare quorum in which every disk is slow.

use quorate_component::peers::timeouts::BALLOT_TIMEOUT;
use quorate_types::ids::PartySet;

use crate::register::testing::{Cluster, HOP_MS, INPUT, OTHER_INPUT};

#[test]
fn slow_disks_do_not_preempt_the_owner_of_a_ballot() {
    for (party_count, threshold) in [(4, 1), (8, 2)] {
        for (seed, max_write_ms) in (0..4).zip([3000, 6000, 6000, 9000]) {
            let (mut cluster, quorum) = (
                Cluster::new(party_count, threshold, seed),
                0..2 * threshold + 1,
            );
            cluster.start_parties(quorum.clone());
            cluster.run_for(1000);
            cluster.write_ms = max_write_ms / 2..=max_write_ms;
            cluster.propose_value([0], 0, INPUT);
            cluster.propose_value(1..quorum.end, 0, OTHER_INPUT);
            // The endorsements, own promises, promises of the highest ballot, its owner's acceptance and the others.
            let (time_ms, write_count) = (cluster.wait_for_decision(0), 5);
            assert!(
                time_ms <= write_count * (max_write_ms + HOP_MS),
                "{time_ms} ms at {party_count} parties and {max_write_ms} ms per write"
            );
        }
    }
}

#[test]
fn a_freeze_during_a_write_does_not_delay_a_ballot() {
    let mut cluster = Cluster::start_cluster(4, 1);
    // The others wait for this endorsement until their ballot timers expire.
    cluster.nodes[3].vote_cut_links = PartySet::with_all(4);
    cluster.propose_value(0..2, 0, INPUT);
    cluster.propose_value([2], 0, OTHER_INPUT);
    // No party gets an event during this time.
    cluster.now_ms += 7000;
    let time_ms = cluster.wait_for_decision(0);
    let max_time_ms = 2 * BALLOT_TIMEOUT.as_millis() as u64 + 8 * HOP_MS;
    assert!(time_ms <= max_time_ms, "{time_ms} ms after the freeze");
}
