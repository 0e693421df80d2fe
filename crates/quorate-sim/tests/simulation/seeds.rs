//! Random scenarios. `quorate-sim run` covers many more seeds.

use quorate_engine::engine::EngineConfig;
use quorate_sim::history::{DealingFault, EventKind};
use quorate_sim::{
    FIRST_CHUNKED_SEED, FIRST_DEALT_SEED, FIRST_MANY_BANKS_SEED, FIRST_PROGRAM_SEED, Scenario,
};
use rayon::prelude::*;

use crate::common::SERIAL_REPORTS_SEED;

fn run_seed(seed: u64) -> Vec<EventKind> {
    match Scenario::from_seed(seed).run_simulation() {
        Ok(history) => history.events.into_iter().map(|event| event.kind).collect(),
        Err(error) => panic!("seed {seed}: {error}"),
    }
}

/// Runs both scenarios of a seed that has found a fault.
fn run_regression_seed(seed: u64) {
    if let Err(error) = Scenario::from_basic_seed(seed).run_simulation() {
        panic!("basic seed {seed}: {error}");
    }
    run_seed(seed);
}

/// Runs `seeds` with lists that are long enough for a sample and a filter.
fn run_filtered_seeds(seeds: std::ops::Range<u64>) {
    let run_filtered = |seed| {
        let mut scenario = Scenario::from_basic_seed(seed);
        for job in scenario
            .jobs
            .iter_mut()
            .filter(|job| job.get_set().is_none())
        {
            job.shape.counterparty_count += 3000;
        }
        (scenario.run_simulation().err()).map(|error| format!("seed {seed}: {error}"))
    };
    let errors: Vec<_> = seeds.into_par_iter().filter_map(run_filtered).collect();
    assert!(errors.is_empty(), "{errors:#?}");
}

#[test]
#[ignore = "second tier"]
fn filtered_reports_keep_every_promise() {
    run_filtered_seeds(0..16);
}

#[test]
#[ignore = "takes minutes"]
fn exhaustive_filtered_reports_keep_every_promise() {
    run_filtered_seeds(16..200);
}

#[test]
#[ignore = "second tier"]
fn the_first_seeds_keep_every_promise_and_reach_the_faults_of_dealers() {
    let seeds = (0..100)
        .into_par_iter()
        .chain(FIRST_DEALT_SEED..FIRST_DEALT_SEED + 60)
        .filter(|&seed| seed != SERIAL_REPORTS_SEED);
    let events: Vec<_> = (seeds.flat_map_iter(run_seed))
        .filter(|kind| matches!(kind, EventKind::DealingFaultSeen { .. }))
        .collect();
    for fault in [
        DealingFault::IncompleteDealing,
        DealingFault::RestoredDealer,
    ] {
        for is_before_due in [false, true] {
            let event = EventKind::DealingFaultSeen {
                fault,
                is_before_due,
            };
            assert!(events.contains(&event), "no seed has {event:?}");
        }
    }
}

#[test]
#[ignore = "second tier"]
fn random_programs_keep_every_promise() {
    (FIRST_PROGRAM_SEED..FIRST_PROGRAM_SEED + 30)
        .into_par_iter()
        .flat_map(|seed| [seed, FIRST_DEALT_SEED + seed])
        .for_each(|seed| drop(run_seed(seed)));
}

#[test]
#[ignore = "second tier"]
fn banks_without_a_party_get_every_promise() {
    let seeds = (0..12)
        .into_par_iter()
        .chain(FIRST_PROGRAM_SEED..FIRST_PROGRAM_SEED + 3);
    (seeds.flat_map(|seed| [seed, FIRST_DEALT_SEED + seed]))
        .for_each(|seed| drop(run_seed(FIRST_MANY_BANKS_SEED + seed)));
}

#[test]
#[ignore = "second tier"]
fn seeds_with_chunks_keep_the_promises() {
    let seeds = [0, 1, FIRST_DEALT_SEED, FIRST_DEALT_SEED + 1];
    (seeds.into_par_iter()).for_each(|seed| drop(run_seed(FIRST_CHUNKED_SEED + seed)));
}

/// The seed has 5 Mbit/s links, and a cut link whose corrections are requested several times.
#[test]
fn repeated_corrections_do_not_accumulate_on_the_link_to_a_relay() {
    run_regression_seed(FIRST_DEALT_SEED + 14_944);
}

/// In each seed, the committee size is 2t+1, and a party stalls as a short program becomes due.
#[test]
fn a_program_of_one_stage_waits_for_no_handoff() {
    for seed in [2571, 2727] {
        run_regression_seed(FIRST_PROGRAM_SEED + seed);
    }
}

/// In the seed, a party with a small catch-up window returns after its peers dropped a preparation.
#[test]
fn requests_for_a_dropped_preparation_do_not_block_a_result() {
    run_regression_seed(245);
}

/// In the seed, a party with faulty memory reads the program of a cancelled job.
#[test]
fn a_program_that_is_corrupted_in_memory_does_not_fail_its_job() {
    run_regression_seed(FIRST_DEALT_SEED + 5693);
}

/// In each seed, a party's stored result becomes committed after it has started the next epoch.
#[test]
#[ignore = "second tier"]
fn a_running_job_with_a_committed_result_stays_scheduled() {
    [1_000_009_538, 1_500_002_956, 1_500_005_686, 1_500_009_378]
        .into_par_iter()
        .for_each(run_regression_seed);
}

/// The seed has memory for one of two jobs. Only two parties have the preparation of the second.
#[test]
fn a_job_without_a_prepared_quorum_does_not_block_the_first_prepared_job() {
    run_regression_seed(6981);
}

/// In the seed, a job beyond the preparations' budget needs a new generation.
#[test]
#[ignore = "second tier"]
fn an_admitted_job_keeps_its_bundles_through_an_epoch_change() {
    run_regression_seed(FIRST_DEALT_SEED + 4662);
}

/// In the seed, one party keeps a snapshot whose position the restored parties reach again.
#[test]
#[ignore = "second tier"]
fn an_epoch_continues_from_only_one_of_two_snapshots_at_a_position() {
    run_regression_seed(FIRST_DEALT_SEED + 8697);
}

#[test]
#[ignore = "second tier"]
fn a_seed_replays_the_same_history() {
    for seed in (0..4).chain(FIRST_DEALT_SEED..FIRST_DEALT_SEED + 4) {
        let run_scenario = || Scenario::from_seed(seed).run_simulation().ok();
        assert_eq!(run_scenario(), run_scenario());
    }
}

#[test]
#[ignore = "second tier"]
fn every_dealt_job_that_needs_events_is_scheduled() {
    run_seed(FIRST_DEALT_SEED + 7388);
}

/// The first layer has 8 bytes, so its tag, which differs between attempts, is within the compared prefix.
#[test]
#[ignore = "second tier"]
fn the_tag_of_a_short_first_layer_is_not_compared_between_attempts() {
    run_seed(FIRST_DEALT_SEED + 6433);
}

/// The quorum needs a party that recovers many small masks. The seed's `catch_up_window_bytes` is 16 KiB.
const SERIAL_MASKS_SEED: u64 = FIRST_DEALT_SEED + 5343;

#[test]
#[ignore = "second tier"]
fn masks_are_recovered_within_the_time_to_resume_under_a_small_window() {
    run_seed(SERIAL_MASKS_SEED);
}

#[test]
#[ignore = "second tier"]
fn masks_are_recovered_within_the_time_to_resume_under_the_default_window() {
    let mut scenario = Scenario::from_seed(SERIAL_MASKS_SEED);
    scenario.config.engine.catch_up_window_bytes = EngineConfig::default().catch_up_window_bytes;
    scenario
        .run_simulation()
        .expect("the run keeps every promise");
}

/// A restarted party has lost the correction of a dealer with a slow link.
/// Another party is down, so the quorum needs that correction or the dealer's own share.
#[test]
#[ignore = "second tier"]
fn a_short_job_whose_claim_has_a_slow_dealer_takes_at_most_three_times_its_no_fault_time() {
    run_seed(FIRST_DEALT_SEED + 5323);
}
