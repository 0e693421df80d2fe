//! Amendments, restatements and archived jobs under the faults of random scenarios.

use quorate_sim::history::EventKind;
use quorate_sim::{FIRST_DEALT_SEED, FIRST_LATE_INPUT_SEED, Scenario};
use rayon::prelude::*;

/// In the seed, a party that was frozen learns the closing of an occurrence before its amendments.
#[test]
#[ignore = "second tier"]
fn an_occurrence_with_a_closing_waits_for_its_amendments() {
    Scenario::from_seed(FIRST_DEALT_SEED + 176)
        .run_simulation()
        .unwrap();
}

#[test]
#[ignore = "second tier"]
fn amended_and_restated_series_keep_the_promises_in_both_modes() {
    for first_seed in [1000, FIRST_DEALT_SEED + 1000] {
        let has_amendments = |&seed: &u64| {
            !Scenario::from_seed(seed).jobs[0]
                .amendment_delays
                .is_empty()
        };
        let seeds = Vec::from_iter((first_seed..).filter(has_amendments).take(8));
        let run_seed = |&seed: &u64| match Scenario::from_seed(seed).run_simulation() {
            Ok(history) => history.events.into_iter().map(|event| event.kind),
            Err(error) => panic!("seed {seed}: {error}"),
        };
        let events: Vec<_> = seeds.par_iter().flat_map_iter(run_seed).collect();
        assert!(
            events
                .iter()
                .any(|kind| matches!(kind, EventKind::ListReceived { list, .. } if list.0 > 0))
        );
        assert!(events.iter().any(
            |kind| matches!(kind, EventKind::ResultReceived { job, .. } if job.contains("-fix-"))
        ));
    }
}

#[test]
#[ignore = "second tier"]
fn series_with_late_inputs_keep_the_promises_in_both_modes() {
    for first_seed in [0, FIRST_DEALT_SEED].map(|seed| seed + FIRST_LATE_INPUT_SEED) {
        let run_seed = |seed: u64| match Scenario::from_seed(seed).run_simulation() {
            Ok(history) => history.events.into_iter().map(|event| event.kind),
            Err(error) => panic!("seed {seed}: {error}"),
        };
        let events = (first_seed..first_seed + 6)
            .into_par_iter()
            .flat_map_iter(run_seed);
        let late_events = events.filter(|kind| matches!(kind, EventKind::LateInputUsed { .. }));
        assert!(late_events.count() > 0);
    }
}
