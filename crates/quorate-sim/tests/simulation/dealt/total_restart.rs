//! Successive faults after a restart of all parties, on 10 parties with t=3.

use std::time::Duration;

use quorate_circuit::report::TopKAlgorithm;
use quorate_sim::history::FaultKind;
use quorate_sim::oracle::ReportShape;
use quorate_sim::{ClusterConfig, JobScript, Simulation};
use quorate_types::ids::{BankSet, PartySet};
use rayon::prelude::*;

use crate::common::{TestResult, select_parties, start_cluster};
use crate::dealt::{TIMEOUT, build_restart_configs, find_maximum};

const PARTY_COUNT: usize = 10;
const DEADLINE: Duration = Duration::from_secs(12);
/// A job that ends sooner after it became due has not used the last resort.
const LAST_RESORT_TIMEOUT: Duration = Duration::from_secs(15);

fn has_claimed_segments(simulation: &Simulation) -> bool {
    (PartySet::with_all(PARTY_COUNT).iter()).all(|party| {
        (simulation.get_statistics(party))
            .is_some_and(|statistics| statistics.engine.early_segment_count >= 2)
    })
}

/// Returns the time from the deadline to the result. The parties are numbered from `offset` on.
///
/// The link of party 0 becomes slow after its dealings are claimed. Parties 5 to 8, which need its
/// corrections, then lose them in two restarts. The others are no quorum.
fn measure_job_time((config, offset): (ClusterConfig, u8)) -> TestResult<Duration> {
    let select = |indices: &[u8]| {
        select_parties((indices.iter()).map(|index| (index + offset) % PARTY_COUNT as u8))
    };
    let mut simulation = start_cluster(config, offset.into())?;
    let due_time = simulation.get_time() + DEADLINE;
    let shape = ReportShape {
        counterparty_count: 20_000,
        top_count: 200,
    };
    simulation.start_job(JobScript {
        algorithm: TopKAlgorithm::FilterFirst,
        deadline: DEADLINE,
        ..JobScript::new("job", shape, BankSet::from_indices(2..7).iter())
    });
    simulation.run_until("the segments are claimed", DEADLINE, has_claimed_segments)?;
    let restart = simulation.start_fault(FaultKind::Kill, PartySet::with_all(PARTY_COUNT));
    simulation.end_fault(restart);
    simulation.run_until("they are claimed again", DEADLINE, has_claimed_segments)?;
    assert!(simulation.get_time() < due_time);
    simulation.start_fault(FaultKind::SlowUplink, select(&[0]));
    simulation.run_for(due_time - simulation.get_time());
    for indices in [[5, 6], [7, 8]] {
        let restart = simulation.start_fault(FaultKind::Kill, select(&indices));
        simulation.end_fault(restart);
        simulation.run_until("the parties are ready", TIMEOUT, |simulation| {
            (select(&indices)
                .iter()
                .filter_map(|party| simulation.get_statistics(party)))
            .all(|statistics| statistics.is_ready)
        })?;
    }
    simulation.run_until("the job finishes", TIMEOUT, |simulation| {
        find_maximum(simulation, |engine| engine.finished_job_count) > 0
    })?;
    Ok(simulation.get_time() - due_time)
}

#[test]
#[ignore = "second tier"]
fn faults_after_a_total_restart_do_not_need_the_last_resort() -> TestResult {
    let times = ([0, 3, 5, 8].into_par_iter())
        .flat_map_iter(|offset| build_restart_configs(PARTY_COUNT).map(|config| (config, offset)))
        .map(measure_job_time);
    let times = times.collect::<TestResult<Vec<_>>>()?;
    assert!(
        times.iter().all(|&time| time < LAST_RESORT_TIMEOUT),
        "the job times are {times:.1?}"
    );
    Ok(())
}
