//! Random scenarios. `quorate-sim run` covers many more seeds.

use quorate_sim::Scenario;
use rayon::prelude::*;

#[test]
fn the_first_seeds_keep_every_promise() {
    (0..100).into_par_iter().for_each(|seed| {
        if let Err(error) = Scenario::generate(seed).run() {
            panic!("seed {seed}: {error}");
        }
    });
}

#[test]
fn a_seed_replays_the_same_history() {
    for seed in 0..4 {
        let run_seed = || Scenario::generate(seed).run().ok();
        assert_eq!(run_seed(), run_seed());
    }
}
