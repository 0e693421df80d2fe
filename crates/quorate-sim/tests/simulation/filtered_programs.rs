//! Faults during users' programs that divide or whose top-k filters first, with both kinds of randomness.

use std::time::Duration;

use quorate_math::SharingParameters;
use quorate_sim::history::{EventKind, FaultKind};
use quorate_sim::oracle::ReportShape;
use quorate_sim::random_program::RandomProgram;
use quorate_sim::{ClusterConfig, JobScript, Simulation};
use quorate_types::ids::{BankSet, PartySet};
use rayon::prelude::*;

use crate::common::{TestResult, select_parties, start_cluster};

const PARTY_COUNT: usize = 7;

fn run_program(
    (index, program): (usize, RandomProgram),
    start_faults: impl Fn(&mut Simulation),
) -> TestResult {
    let mut parameters = SharingParameters::new(PARTY_COUNT, 2).expect("the size is allowed");
    if index % 2 == 1 {
        parameters = (parameters.with_dealt_randomness()).expect("the threshold allows dealing");
    }
    let mut simulation = start_cluster(ClusterConfig::new(parameters), index as u64)?;
    let shape = ReportShape {
        counterparty_count: 1,
        top_count: 1,
    };
    simulation.start_job(JobScript {
        program: Some(program),
        ..JobScript::new("job", shape, BankSet::with_all(PARTY_COUNT).iter())
    });
    simulation.run_until("the banks submit", Duration::from_secs(90), |simulation| {
        simulation.count_events(|kind| matches!(kind, EventKind::SubmitEnded(..))) == PARTY_COUNT
    })?;
    simulation.run_for(Duration::from_millis(150 * index as u64));
    start_faults(&mut simulation);
    simulation.finish_run()?;
    let failure_count = simulation.count_events(|kind| matches!(kind, EventKind::JobFailed { .. }));
    assert_eq!(failure_count, 0, "{program:?}");
    Ok(())
}

fn kill_two_parties(simulation: &mut Simulation) {
    let outage = simulation.start_fault(FaultKind::Kill, select_parties(0..2));
    simulation.run_for(Duration::from_secs(15));
    simulation.end_fault(outage);
}

fn cut_power(simulation: &mut Simulation) {
    let outage = simulation.start_fault(FaultKind::PowerLoss, PartySet::with_all(PARTY_COUNT));
    simulation.run_for(Duration::from_secs(1));
    simulation.end_fault(outage);
}

/// Starts the faults after each of 24 delays, which cover all stages.
fn sweep_delays(start_faults: impl Fn(&mut Simulation) + Sync) {
    let programs = (0..).map(|seed| RandomProgram {
        seed,
        bank_count: PARTY_COUNT,
    });
    let programs = programs.filter(|program| program.build_program().to_filtered().is_some());
    (Vec::from_iter(programs.take(24).enumerate()).into_par_iter()).for_each(|case| {
        run_program(case, &start_faults).unwrap_or_else(|error| panic!("{case:?}: {error}"))
    });
}

#[test]
#[ignore = "second tier"]
fn two_parties_fail_in_any_stage() {
    sweep_delays(kill_two_parties);
}

#[test]
#[ignore = "second tier"]
fn two_parties_fail_during_divisions_and_selections() {
    let programs = RandomProgram::EXTENDED_SEEDS.map(|seed| RandomProgram {
        seed,
        bank_count: PARTY_COUNT,
    });
    (Vec::from_iter(programs.take(12).enumerate()).into_par_iter()).for_each(|case| {
        run_program(case, kill_two_parties).unwrap_or_else(|error| panic!("{case:?}: {error}"))
    });
}

/// Restarts or epochs in the later stages read the masks of a conversion that an earlier attempt has drawn.
#[test]
#[ignore = "second tier"]
fn parties_fail_between_the_stages_of_a_conversion() {
    let programs = RandomProgram::CONVERTED_SEEDS.map(|seed| RandomProgram {
        seed,
        bank_count: PARTY_COUNT,
    });
    // The even indices have PRSS.
    let cases = (0..).step_by(2).zip(programs).take(12);
    (Vec::from_iter(cases).into_par_iter()).for_each(|case| {
        let start_faults = [kill_two_parties, cut_power][case.0 / 2 % 2];
        run_program(case, start_faults).unwrap_or_else(|error| panic!("{case:?}: {error}"))
    });
}

#[test]
#[ignore = "second tier"]
fn all_parties_lose_power_and_their_bundles_in_any_stage() {
    sweep_delays(cut_power);
}
