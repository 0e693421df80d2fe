//! Random scenarios. `quorate-sim run` covers many more seeds.

use quorate_sim::{FIRST_DEALT_SEED, FIRST_PROGRAM_SEED, Scenario};
use rayon::prelude::*;

#[test]
fn the_first_seeds_keep_every_promise() {
    (0..100)
        .into_par_iter()
        .chain(FIRST_DEALT_SEED..FIRST_DEALT_SEED + 60)
        .for_each(|seed| {
            if let Err(error) = Scenario::from_seed(seed).run_simulation() {
                panic!("seed {seed}: {error}");
            }
        });
}

#[test]
fn random_programs_keep_every_promise() {
    (FIRST_PROGRAM_SEED..FIRST_PROGRAM_SEED + 30)
        .into_par_iter()
        .flat_map(|seed| [seed, FIRST_DEALT_SEED + seed])
        .for_each(|seed| {
            if let Err(error) = Scenario::from_seed(seed).run_simulation() {
                panic!("seed {seed}: {error}");
            }
        });
}

#[test]
fn a_seed_replays_the_same_history() {
    for seed in (0..4).chain(FIRST_DEALT_SEED..FIRST_DEALT_SEED + 4) {
        let run_seed = || Scenario::from_seed(seed).run_simulation().ok();
        assert_eq!(run_seed(), run_seed());
    }
}
