//! Random scenarios with changes of the parties, selected by what the first such seeds lack.

use quorate_sim::{FIRST_DEALT_SEED, FIRST_EPOCH_SEED, Scenario};
use rayon::prelude::*;

/// Runs the first `seed_count` seeds of each randomness mode whose scenario `is_selected`.
fn run_seeds(seed_count: usize, is_selected: fn(&Scenario) -> bool) {
    let seeds = [FIRST_EPOCH_SEED, FIRST_DEALT_SEED + FIRST_EPOCH_SEED].map(|first_seed| {
        let seeds = (first_seed..).filter(|&seed| is_selected(&Scenario::from_seed(seed)));
        Vec::from_iter(seeds.take(seed_count))
    });
    let run_seed = |seed| {
        let error = Scenario::from_seed(seed).run_simulation().err()?;
        Some(format!("seed {seed}: {error}"))
    };
    let errors: Vec<_> = (seeds.concat().into_par_iter())
        .filter_map(run_seed)
        .collect();
    assert!(errors.is_empty(), "{errors:#?}");
}

#[test]
#[ignore = "second tier"]
fn minority_outages_during_a_change_at_most_triple_the_time_of_a_job() {
    run_seeds(5, |scenario| scenario.is_timed);
}

#[test]
#[ignore = "second tier"]
fn a_bank_that_is_cut_off_during_a_change_delays_no_job() {
    run_seeds(5, |scenario| {
        !scenario.party_changes[0].cut_off_banks.is_empty()
    });
}

#[test]
#[ignore = "second tier"]
fn rollbacks_during_a_change_reuse_no_mask() {
    run_seeds(3, |scenario| !scenario.rollbacks.is_empty());
}

/// In the seed, the disks of all new parties fail while they write the records of two inherited jobs, which are not archived.
#[test]
#[ignore = "second tier"]
fn the_old_parties_retire_although_no_new_one_has_written_the_record_of_an_inherited_job() {
    Scenario::from_seed(FIRST_EPOCH_SEED + 15_000_027)
        .run_simulation()
        .expect("the run keeps every promise");
}
