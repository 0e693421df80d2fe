//! A party that keeps starting higher ballots.

use crate::register::testing::{Cluster, HOP_MS, INPUT, build_key};
use crate::register::vote::Ballot;

/// A known issue: any party may start a ballot, and every party promises the highest one.
#[test]
#[should_panic(expected = "undecided while party 3 starts ballots")]
fn one_party_cannot_delay_a_decision_with_its_ballots() {
    let (mut cluster, key) = (Cluster::start_cluster(4, 1), build_key(0));
    for round in 1..200 {
        cluster.call_parties([3], |registers| {
            if let Some(register) = registers.open_peer_register(key.clone()) {
                // No party owns the ballot, so none completes it.
                register.instance.vote.promised = Ballot {
                    round: 10 * round,
                    owner: 0,
                };
                registers.writer.mark_vote_dirty(key.clone());
            }
        });
        cluster.run_for(2 * HOP_MS);
        cluster.propose_value([0], 0, INPUT);
    }
    let is_decided = cluster.decisions.contains_key(&key);
    cluster.crash_parties([3]);
    cluster.wait_for_decision(0);
    assert!(is_decided, "undecided while party 3 starts ballots");
}
