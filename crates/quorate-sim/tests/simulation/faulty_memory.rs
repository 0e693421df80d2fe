//! A party with faulty memory is located, named and excluded.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use quorate_engine::engine::{self, Body, PieceKind};
use quorate_math::SharingParameters;
use quorate_protocol::message::Message;
use quorate_sim::checker::measure_job_times;
use quorate_sim::history::{EventKind, FaultKind};
use quorate_sim::oracle::ReportShape;
use quorate_sim::{ClusterConfig, FaultId, JobScript, Simulation};
use quorate_types::ids::{BankSet, PartyId, PartySet};
use rayon::prelude::*;

use crate::common::{TestResult, select_parties, start_cluster};

const PARTY_COUNT: usize = 10;
const FAULTY_PARTY: PartyId = PartyId(1);
const OBSERVER: PartyId = PartyId(0);

/// The bits of `seed` select dealt randomness, coded layers, a committee of 2t+1, and the absence of
/// a party, which leaves exactly 2t+3.
fn start_variant(seed: u64) -> TestResult<Simulation> {
    start_configured_variant(seed, |_| {})
}

fn start_configured_variant(
    seed: u64,
    configure: impl FnOnce(&mut ClusterConfig),
) -> TestResult<Simulation> {
    let mut parameters = SharingParameters::new(PARTY_COUNT, 3);
    if seed & 1 != 0 {
        parameters = parameters.and_then(SharingParameters::with_dealt_randomness);
    }
    let mut config = ClusterConfig::new(parameters.expect("the parameters are allowed"));
    if seed & 2 != 0 {
        (
            config.engine.coding_threshold_bytes,
            config.engine.hop_bytes,
        ) = (0, 0);
    }
    config.engine.committee_size = (seed & 4 != 0).then_some(7);
    configure(&mut config);
    let mut simulation = start_cluster(config, seed)?;
    simulation.start_fault(
        FaultKind::Kill,
        select_parties((seed & 8 != 0).then_some(9)),
    );
    Ok(simulation)
}

fn start_job(simulation: &mut Simulation, id: &str) {
    let shape = ReportShape {
        counterparty_count: 100,
        top_count: 10,
    };
    let banks = BankSet::with_all(PARTY_COUNT).iter();
    simulation.start_job(JobScript::new(id, shape, banks));
}

fn count_failures(simulation: &Simulation) -> usize {
    simulation.count_events(|kind| matches!(kind, EventKind::JobFailed { .. }))
}

fn count_stopped_attempts(simulation: &Simulation, party: PartyId) -> u64 {
    let statistics = simulation.get_statistics(party).expect("the party runs");
    statistics.engine.stopped_attempt_count
}

/// Runs a job, which must not fail. Returns the number of attempts that it has lost.
fn run_job(simulation: &mut Simulation, id: &str) -> TestResult<u64> {
    let initial_count = count_stopped_attempts(simulation, OBSERVER);
    start_job(simulation, id);
    simulation.finish_run()?;
    assert_eq!(count_failures(simulation), 0, "the job has failed");
    Ok(count_stopped_attempts(simulation, OBSERVER) - initial_count)
}

fn get_faulty_parties(simulation: &Simulation) -> PartySet {
    simulation
        .get_statistics(OBSERVER)
        .expect("the party runs")
        .faulty_parties
}

fn get_piece(message: &mut Message) -> Option<&mut Bytes> {
    match message {
        Message::Engine(engine::Message::Job {
            body: Body::Piece(..),
            payload,
            ..
        }) => Some(payload),
        _ => None,
    }
}

fn corrupt_pieces(sender: PartyId, message: &mut Message) {
    if let Some(payload) = get_piece(message).filter(|_| sender == FAULTY_PARTY) {
        *payload = payload.iter().map(|byte| byte ^ 1).collect();
    }
}

fn record_corruption(simulation: &mut Simulation) -> FaultId {
    simulation.record_fault_start(FaultKind::CorruptedMemory, select_parties([FAULTY_PARTY.0]))
}

/// Two shares that are computed from different opened values under one mask differ by a multiple of a
/// share of a secret.
#[test]
#[ignore = "second tier"]
fn no_party_sends_shares_that_follow_from_a_wrong_value() -> TestResult {
    (0..32).into_par_iter().try_for_each(|seed| {
        let mut simulation = start_variant(seed)?;
        let transcripts = Rc::new(RefCell::new(BTreeMap::<_, BTreeSet<_>>::new()));
        let (recorded, mut faulty_attempt) = (transcripts.clone(), None);
        simulation.set_message_filter(move |sender, message| {
            if let Message::Engine(engine::Message::Job {
                plan,
                attempt,
                body: Body::Piece(header, PieceKind::Shares | PieceKind::SymbolShares(_)),
                payload,
            }) = message
            {
                let key = (*plan, *attempt, header.layer);
                (recorded.borrow_mut().entry(key).or_default()).insert(header.transcript);
                // Only the first of these layers can belong to a preparation.
                if sender.0 < 3
                    && header.layer == [3, 9][seed as usize / 16]
                    && *faulty_attempt.get_or_insert(key) == key
                {
                    *payload = [&[payload[0] ^ 1], &payload[1..]].concat().into();
                }
            }
        });
        simulation.record_fault_start(FaultKind::CorruptedMemory, select_parties(0..3));
        start_job(&mut simulation, "job");
        simulation.finish_run()?;
        assert!(simulation.count_results() > 0, "seed {seed}");
        for (key, transcripts) in transcripts.take() {
            assert_eq!(transcripts.len(), 1, "seed {seed}, {key:?}");
        }
        Ok(())
    })
}

#[test]
#[ignore = "second tier"]
fn a_job_finishes_if_one_of_2t_plus_2_parties_corrupts_every_piece() -> TestResult {
    (8..16).into_par_iter().try_for_each(|seed| {
        let mut simulation = start_variant(seed)?;
        simulation.start_fault(FaultKind::Kill, select_parties([8]));
        // Whether each plan with a corrupted piece has ended as a failed preparation, which locates no fault.
        let corrupted_plans = Rc::new(RefCell::new(BTreeMap::new()));
        let recorded = corrupted_plans.clone();
        simulation.set_message_filter(move |sender, message| {
            match message {
                Message::Engine(engine::Message::Job {
                    plan,
                    body: Body::Piece(..),
                    ..
                }) if sender == FAULTY_PARTY => {
                    recorded.borrow_mut().entry(*plan).or_insert(false);
                }
                Message::Engine(engine::Message::Progress { jobs, .. }) => {
                    let failed_jobs = jobs.iter().filter(|(_, progress)| progress.has_failed);
                    recorded
                        .borrow_mut()
                        .extend(failed_jobs.map(|&(plan, _)| (plan, true)));
                }
                _ => {}
            }
            corrupt_pieces(sender, message);
        });
        run_job(&mut simulation, "job")?;
        // A party outside a job's committee sends no piece, so that job has no fault to locate.
        for index in 0..5 {
            if corrupted_plans
                .borrow()
                .values()
                .all(|&has_failed| has_failed)
            {
                assert!(get_faulty_parties(&simulation).is_empty(), "seed {seed}");
                run_job(&mut simulation, &format!("job-{index}"))?;
            }
        }
        let expected = select_parties([FAULTY_PARTY.0]);
        assert_eq!(get_faulty_parties(&simulation), expected, "seed {seed}");
        Ok(())
    })
}

#[test]
#[ignore = "second tier"]
fn a_job_finishes_if_two_of_2t_plus_3_parties_corrupt_every_piece() -> TestResult {
    (8..12).into_par_iter().try_for_each(|seed| {
        let mut simulation = start_variant(seed)?;
        simulation.set_message_filter(|sender, message| {
            if let (1 | 2, Some(payload)) = (sender.0, get_piece(message)) {
                let errors = (1..=sender.0 + 1).cycle();
                *payload = (payload.iter().zip(errors))
                    .map(|(byte, error)| byte ^ error)
                    .collect();
            }
        });
        run_job(&mut simulation, "job")?;
        let other_parties = get_faulty_parties(&simulation) - select_parties([1, 2]);
        assert_eq!(other_parties, PartySet::default(), "seed {seed}");
        Ok(())
    })
}

/// Bit 4 of the seed selects whether the fault ends, or another party returns.
#[test]
#[ignore = "second tier"]
fn a_job_waits_while_one_of_2t_plus_1_parties_corrupts_every_piece() -> TestResult {
    let seeds = (8..12).into_par_iter().chain(24..28);
    seeds.try_for_each(|seed| {
        let mut simulation = start_variant(seed)?;
        simulation.start_fault(FaultKind::Kill, select_parties([8]));
        let outage = simulation.start_fault(FaultKind::Kill, select_parties([7]));
        simulation.set_message_filter(corrupt_pieces);
        let corruption = record_corruption(&mut simulation);
        start_job(&mut simulation, "job");
        simulation.run_for(Duration::from_secs(90));
        let ended_count = count_failures(&simulation) + simulation.count_results();
        assert_eq!(ended_count, 0, "seed {seed}");
        match seed & 16 {
            0 => simulation.end_fault(outage),
            _ => {
                simulation.set_message_filter(|_, _| {});
                simulation.record_fault_end(corruption);
            }
        }
        let has_result = |simulation: &Simulation| simulation.count_results() > 0;
        simulation.run_until("the job finishes", Duration::from_secs(30), has_result)?;
        simulation.finish_run().map(drop)
    })
}

#[test]
#[ignore = "second tier"]
fn a_party_that_corrupts_every_piece_is_excluded_unless_the_quorum_needs_it() -> TestResult {
    (0..16).into_par_iter().try_for_each(|seed| {
        let mut simulation = start_variant(seed)?;
        simulation.set_message_filter(corrupt_pieces);
        // A small committee need not include the faulty party.
        for index in 0..6 {
            if get_faulty_parties(&simulation).is_empty() {
                run_job(&mut simulation, &format!("first-{index}"))?;
            }
        }
        assert_eq!(
            get_faulty_parties(&simulation),
            select_parties([FAULTY_PARTY.0]),
            "seed {seed}"
        );
        assert_eq!(run_job(&mut simulation, "second")?, 0, "seed {seed}");

        simulation.set_message_filter(|_, _| {});
        simulation.start_fault(FaultKind::Kill, select_parties(7..10));
        assert_eq!(run_job(&mut simulation, "third")?, 0, "seed {seed}");
        Ok(())
    })
}

#[test]
#[ignore = "second tier"]
fn random_bit_flips_at_one_party_fail_no_job_and_name_no_other_party() -> TestResult {
    (0..32).into_par_iter().try_for_each(|seed| {
        let mut simulation = start_variant(seed)?;
        simulation.start_fault(FaultKind::CorruptedMemory, select_parties([FAULTY_PARTY.0]));
        run_job(&mut simulation, "job")?;
        let other_parties = get_faulty_parties(&simulation).without_party(FAULTY_PARTY);
        assert_eq!(other_parties, PartySet::default(), "seed {seed}");
        Ok(())
    })
}

/// Bit 4 of the seed selects whether all parties restart during the retry.
#[test]
#[ignore = "second tier"]
fn a_retry_after_corrupted_memory_continues_from_the_committed_layer() -> TestResult {
    let seeds = (8..16).into_par_iter().chain(24..28);
    seeds.try_for_each(|seed| {
        let mut simulation = start_configured_variant(seed, |config| {
            config.latency = Duration::from_millis(200)..=Duration::from_millis(250);
        })?;
        // From the first stored snapshot on, no layer opens until a client has seen its commit. With PRSS the
        // job can end before that snapshot is announced, so the first vote on the second stage identifies it.
        let (mut blocked_layer, is_prss) = (u32::MAX, seed & 1 == 0);
        simulation.set_message_filter(move |_, message| match message {
            Message::Engine(engine::Message::Progress { jobs, .. })
                if jobs.iter().any(|(_, progress)| progress.stored.is_some()) =>
            {
                blocked_layer = 0
            }
            Message::Engine(engine::Message::Job { body, payload, .. }) => match body {
                Body::Check(claim, _) if is_prss && claim.layer > 1 => {
                    blocked_layer = blocked_layer.min(claim.layer)
                }
                Body::Piece(header, _) if header.layer >= blocked_layer => payload.clear(),
                _ => {}
            },
            _ => {}
        });
        start_job(&mut simulation, "job");
        simulation.run_until_commit(Duration::from_secs(60))?;
        let corruption =
            simulation.record_fault_start(FaultKind::CorruptedMemory, select_parties(1..4));
        // No layer has 2t+1 intact shares.
        simulation.set_message_filter(|sender, message| {
            if let (1..4, Some(payload)) = (sender.0, get_piece(message)) {
                *payload = payload.iter().map(|byte| byte ^ (1 << sender.0)).collect();
            }
        });
        let outcome =
            simulation.run_until("an attempt stops", Duration::from_secs(30), |simulation| {
                (simulation.get_statistics(OBSERVER))
                    .is_some_and(|statistics| statistics.engine.stopped_attempt_count > 0)
            });
        assert!(outcome.is_ok(), "seed {seed}: no attempt stops");
        simulation.set_message_filter(|_, _| {});
        simulation.record_fault_end(corruption);
        if seed & 16 != 0 {
            simulation.run_for(Duration::from_millis(100 * seed));
            let outage = simulation.start_fault(FaultKind::Kill, select_parties(0..9));
            simulation.end_fault(outage);
        }
        simulation.finish_run()?;
        assert!(simulation.count_results() > 0, "seed {seed}");
        Ok(())
    })
}

/// Checks P3 for a job with one faulty party among 8 of 10, on links of `min_latency` to twice that.
fn check_slowdowns(min_latency: Duration) {
    let measure_slowdown = |seed| {
        let [no_fault_time, time] = [false, true].map(|has_fault| {
            let mut config = ClusterConfig::new(
                SharingParameters::new(PARTY_COUNT, 3).expect("the parameters are allowed"),
            );
            config.latency = min_latency..=2 * min_latency;
            let mut simulation = start_cluster(config, seed).expect("the cluster starts");
            simulation.start_fault(FaultKind::Kill, select_parties([8, 9]));
            if has_fault {
                simulation.set_message_filter(corrupt_pieces);
                record_corruption(&mut simulation);
            }
            start_job(&mut simulation, "job");
            measure_job_times(&simulation.finish_run().expect("the job finishes"))["job"]
        });
        time.div_duration_f64(no_fault_time)
    };
    let slowdowns: Vec<_> = (0..4).into_par_iter().map(measure_slowdown).collect();
    assert!(
        slowdowns.iter().all(|&slowdown| slowdown <= 3.0),
        "slowdowns: {slowdowns:?}"
    );
}

#[test]
#[ignore = "second tier"]
fn a_job_that_locates_a_faulty_party_takes_at_most_three_times_its_no_fault_time() {
    check_slowdowns(Duration::from_millis(10));
}

/// A known issue: P3 has no exception for corrupted memory, and the timers of a retry do not shrink with the job.
#[test]
#[should_panic(expected = "slowdowns")]
#[ignore = "second tier"]
fn a_short_job_that_locates_a_faulty_party_takes_at_most_three_times_its_no_fault_time() {
    check_slowdowns(Duration::from_micros(50));
}

/// Lets the faulty party act as if it stopped the first `stop_count` of the 8 attempts: it reports the
/// next one or the failure, and adds no piece to the attempt of the others.
fn stop_attempts(sender: PartyId, message: &mut Message, stop_count: u32) {
    match message {
        _ if sender != FAULTY_PARTY => {}
        Message::Engine(engine::Message::Progress { jobs, .. }) => {
            for (_, progress) in jobs {
                let next_retry =
                    (progress.attempt.0 / engine::EPOCHS_PER_RETRY + 1).min(stop_count);
                progress.attempt.0 = next_retry.min(7) * engine::EPOCHS_PER_RETRY;
                progress.has_failed |= next_retry == 8;
            }
        }
        _ => get_piece(message).into_iter().for_each(Bytes::clear),
    }
}

#[test]
fn a_job_waits_while_one_of_2t_plus_1_parties_stops_every_attempt() {
    let mut simulation = start_variant(8).unwrap();
    simulation.start_fault(FaultKind::Kill, select_parties([8]));
    let outage = simulation.start_fault(FaultKind::Kill, select_parties([7]));
    simulation.set_message_filter(|sender, message| stop_attempts(sender, message, 8));
    record_corruption(&mut simulation);
    start_job(&mut simulation, "job");
    simulation.run_for(Duration::from_secs(90));
    assert_eq!(count_failures(&simulation), 0, "the job has failed");
    simulation.end_fault(outage);
    let has_result = |simulation: &Simulation| simulation.count_results() > 0;
    (simulation.run_until("the job finishes", Duration::from_secs(30), has_result)).unwrap();
}

/// The faulty party finds that the others have another transcript, so it stops every attempt by itself.
/// Bit 4 of the seed selects whether that happens before or after the first stored snapshot.
#[test]
#[ignore = "second tier"]
fn the_last_attempt_is_repeated_at_a_bounded_rate_until_the_fault_ends() -> TestResult {
    let seeds = (8..12).into_par_iter().chain(24..28);
    seeds.try_for_each(|seed| {
        let mut simulation = start_variant(seed)?;
        simulation.start_fault(FaultKind::Kill, select_parties([7, 8]));
        let mut is_active = seed & 16 == 0;
        simulation.set_filtered_receivers(select_parties([FAULTY_PARTY.0]));
        simulation.set_message_filter(move |_, message| match message {
            Message::Engine(engine::Message::Progress { jobs, .. }) => {
                is_active |= jobs.iter().any(|(_, progress)| progress.stored.is_some());
            }
            Message::Engine(engine::Message::Job {
                body: Body::Piece(header, _),
                ..
            }) if is_active => header.transcript.0[0] ^= 1,
            _ => {}
        });
        let corruption = record_corruption(&mut simulation);
        start_job(&mut simulation, "job");
        let stop_counts = [0, 1].map(|_| {
            simulation.run_for(Duration::from_secs(90));
            count_stopped_attempts(&simulation, FAULTY_PARTY)
        });
        let ended_count = count_failures(&simulation) + simulation.count_results();
        assert_eq!(ended_count, 0, "seed {seed}");
        assert!(
            stop_counts[0] > 8 && stop_counts[1] - stop_counts[0] <= 30,
            "seed {seed}: {stop_counts:?}"
        );
        simulation.set_message_filter(|_, _| {});
        simulation.record_fault_end(corruption);
        let has_result = |simulation: &Simulation| simulation.count_results() > 0;
        simulation.run_until("the job finishes", Duration::from_secs(30), has_result)?;
        simulation.finish_run().map(drop)
    })
}

#[test]
fn the_eighth_attempt_continues_from_the_committed_layer() {
    let mut simulation = start_configured_variant(8, |config| {
        config.latency = Duration::from_millis(200)..=Duration::from_millis(250);
    })
    .unwrap();
    simulation.start_fault(FaultKind::Kill, select_parties([7, 8]));
    // From the first stored snapshot on, the faulty party sends no piece until a client has seen its commit.
    let mut has_snapshot = false;
    simulation.set_message_filter(move |sender, message| {
        if let Message::Engine(engine::Message::Progress { jobs, .. }) = message {
            has_snapshot |= jobs.iter().any(|(_, progress)| progress.stored.is_some());
        }
        if let Some(payload) = get_piece(message).filter(|_| has_snapshot && sender == FAULTY_PARTY)
        {
            payload.clear();
        }
    });
    start_job(&mut simulation, "job");
    simulation
        .run_until_commit(Duration::from_secs(60))
        .unwrap();
    let corruption = record_corruption(&mut simulation);
    simulation.set_message_filter(|sender, message| stop_attempts(sender, message, 7));
    let is_last_attempt = |simulation: &Simulation| {
        (simulation.get_statistics(OBSERVER))
            .is_some_and(|statistics| statistics.engine.stopped_attempt_count >= 7)
    };
    (simulation.run_until(
        "seven attempts stop",
        Duration::from_secs(60),
        is_last_attempt,
    ))
    .unwrap();
    simulation.set_message_filter(|_, _| {});
    simulation.record_fault_end(corruption);
    simulation.finish_run().unwrap();
}
