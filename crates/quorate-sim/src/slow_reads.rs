//! Workloads in which a party learns late what it needs: only a program names the tables of a set, and only a
//! manifest the chunks of a list.

use std::time::Duration;

use quorate_circuit::report::TopKAlgorithm;
use quorate_types::ids::PartySet;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::history::FaultKind;
use crate::list_variant::MIN_CHUNKED_ROW_COUNT;
use crate::scenario::Scenario;
use crate::schedule::ScheduledFault;
use crate::script::JobScript;

/// Distinguishes these draws from the others of the seed.
const RANDOM_STREAM: u64 = 7;
const RESTART_DURATION: Duration = Duration::from_millis(100);

/// Makes the reports of `scenario` sets or a series with chunked lists, and adds restarts with slow reads.
pub(crate) fn add_slow_reads(mut scenario: Scenario) -> Scenario {
    let random = &mut ChaCha8Rng::seed_from_u64(scenario.seed);
    random.set_stream(RANDOM_STREAM);
    if scenario.jobs[0].program.is_none() {
        match random.random_bool(0.5) {
            true => (scenario.jobs.iter_mut()).for_each(|job| job.report_count = Some(2)),
            false => scenario.jobs = build_chunked_series(&scenario.jobs[0]),
        }
    }
    let mut draw_duration = |max_ms| Duration::from_millis(random.random_range(0..max_ms));
    scenario.config.slow_read_delay = Duration::from_secs(1) + draw_duration(6000);
    let parties = PartySet::with_all(scenario.config.parameters.party_count);
    for _ in 0..=scenario.party_changes.len() {
        let start = draw_duration(20_000);
        let durations = [
            (FaultKind::SlowDisk, RESTART_DURATION + draw_duration(3000)),
            (FaultKind::Kill, RESTART_DURATION),
        ];
        (scenario.faults).extend(durations.map(|(kind, duration)| ScheduledFault {
            kind,
            parties,
            start,
            end: Some(start + duration),
        }));
    }
    scenario
}

/// Returns two occurrences with the clients of `job`. An amendment gives the second a manifest.
fn build_chunked_series(job: &JobScript) -> Vec<JobScript> {
    let build_occurrence = |number| {
        let mut script = JobScript {
            id: format!("series@{number}"),
            has_long_names: true,
            report_count: None,
            algorithm: TopKAlgorithm::Shuffle,
            allows_corrections: true,
            amendment_delays: Vec::from_iter((number == 1).then_some(Duration::ZERO)),
            restatement: None,
            ..job.clone()
        };
        script.shape.counterparty_count = MIN_CHUNKED_ROW_COUNT;
        script
    };
    Vec::from([1, 2].map(build_occurrence))
}
