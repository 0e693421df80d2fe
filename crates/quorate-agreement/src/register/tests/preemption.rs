//! A party that keeps starting higher ballots, or voiding the votes of the others.

use quorate_types::ids::{Digest, PartyId, PartySet};

use crate::register::ProofRequirement;
use crate::register::incarnation::{Incarnation, VectorEncoding};
use crate::register::message::{Body, Message};
use crate::register::testing::{Cluster, HOP_MS, INPUT, OTHER_INPUT, build_key};
use crate::register::vote::{BASE_ROUND_LIMIT, Ballot, Choice, Vote};

/// Checks that the first 2t+1 parties decide within `max_duration_ms`, while the last party sends one of them a
/// forged vote in every step. `forge_vote` gets the receiver's promise and the time in milliseconds.
fn assert_decision_despite(max_duration_ms: u64, forge_vote: impl Fn(Ballot, u64) -> Vote) {
    for (party_count, threshold) in [(4, 1), (11, 3)] {
        let mut cluster = Cluster::new(party_count, threshold, 0);
        let (key, forger, quorum_size) = (build_key(0), party_count - 1, 2 * threshold + 1);
        cluster.proof_rule = Some(|_, _| ProofRequirement::Always);
        cluster.start_parties((0..quorum_size).chain([forger]));
        cluster.run_for(1000);
        // The forger casts no true vote, so the quorum needs every other party.
        cluster.nodes[forger].is_disk_full = true;
        for step in 0.. {
            let (receiver, now_ms) = (step % quorum_size, cluster.now_ms);
            assert!(
                now_ms < max_duration_ms,
                "undecided at {party_count} parties"
            );
            let register = cluster.get_registers(receiver).open_registers.get(&key);
            let promised = register.map(|register| register.instance.vote.promised);
            let votes = vec![(
                key.clone(),
                forge_vote(promised.unwrap_or_default(), now_ms),
            )];
            let receivers = PartySet::from_iter([PartyId(receiver as u8)]);
            cluster.call_party(forger, |registers, context| {
                registers.send_votes(context, receivers, votes, step % 2 == 0)
            });
            cluster.run_for(HOP_MS / 5);
            if step == 10 {
                cluster.propose_value(0..quorum_size, 0, INPUT);
            }
            if let Some(value) = cluster.decisions.get(&key) {
                assert_eq!(*value, INPUT);
                break;
            }
        }
    }
}

fn build_promise(round: u32, owner: u64) -> Vote {
    Vote {
        promised: Ballot { round, owner },
        ..Vote::default()
    }
}

#[test]
fn higher_rounds_for_single_parties_prevent_no_decision() {
    assert_decision_despite(30_000, |promised, _| build_promise(promised.round + 1, 0));
}

#[test]
fn highest_plausible_ballots_prevent_no_decision() {
    assert_decision_despite(30_000, |_, now_ms| {
        build_promise(
            (BASE_ROUND_LIMIT + now_ms / 1000) as u32,
            u64::MAX - 1_000_000 + now_ms,
        )
    });
}

#[test]
fn unproven_acceptances_of_every_ballot_prevent_no_decision() {
    assert_decision_despite(30_000, |promised, _| match promised.round {
        0 => build_promise(1, 0),
        _ => Vote {
            promised,
            choice: Choice::Accepted(promised, OTHER_INPUT),
            ..Vote::default()
        },
    });
}

#[test]
fn further_receipts_do_not_postpone_every_ballot() {
    assert_decision_despite(60_000, |_, now_ms| Vote {
        receipts: vec![Digest([0; 32]); now_ms as usize / 500],
        ..build_promise(1, 0)
    });
}

#[test]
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

#[test]
fn invented_incarnations_of_other_parties_void_no_vote() {
    for has_signatures in [false, true] {
        let mut cluster = Cluster::start_cluster(4, 1);
        let known = &cluster.get_registers(3).incarnations;
        let (mut vector, mut signatures) =
            (known.get_vector().clone(), known.get_signatures().clone());
        signatures.retain(|_, _| has_signatures);
        cluster.propose_value([0], 0, INPUT);
        for counter in 100..120 {
            vector.extend((0..3).map(|party| {
                (
                    PartyId(party),
                    Incarnation {
                        counter: 10 * counter,
                        nonce: 0,
                    },
                )
            }));
            let message = Message {
                sender: vector[&PartyId(3)],
                vector: VectorEncoding::Full(vector.clone(), signatures.clone()),
                usable_epochs: Default::default(),
                is_sealed: false,
                body: Body::Superseded.into(),
                roster_version: 0,
            };
            for party in 0..3 {
                cluster.call_party(party, |registers, context| {
                    registers.handle_message(context, PartyId(3), message.clone())
                });
            }
            cluster.run_for(HOP_MS);
        }
        assert_eq!(cluster.decisions.get(&build_key(0)), Some(&INPUT));
    }
}
