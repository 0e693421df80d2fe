//! The whole cluster moves to the next compiler version in the middle of a job.

use std::time::Duration;

use quorate_circuit::report::TopKAlgorithm;
use quorate_circuit::{Program, ProgramContext};
use quorate_engine::engine::EngineStatistics;
use quorate_math::SharingParameters;
use quorate_sim::history::{EventKind, FaultKind};
use quorate_sim::oracle::ReportShape;
use quorate_sim::random_program::RandomProgram;
use quorate_sim::{ClusterConfig, JobScript, PlantedBug, Simulation};
use quorate_types::ids::{BankSet, PartySet};
use rayon::prelude::*;

use crate::common::{TestResult, select_parties, start_cluster};

const PARTY_COUNT: usize = 7;
const TIMEOUT: Duration = Duration::from_secs(60);
/// Chunks need a list that is much longer than `top_count`.
const CHUNKED_SHAPE: ReportShape = ReportShape {
    counterparty_count: 1000,
    top_count: 5,
};

/// Returns whether a client sees a committed layer of `program` before its end.
fn has_many_rounds(program: &RandomProgram) -> bool {
    let context = ProgramContext::with_banks(2, 0..PARTY_COUNT);
    let program = program.build_program();
    program.to_filtered().is_none()
        && (Program::Custom(program).estimate_cost(&context))
            .is_ok_and(|cost| cost.round_count >= 30)
}

fn list_scripts(is_dealt: bool) -> Vec<JobScript> {
    let shape = ReportShape {
        counterparty_count: 300,
        top_count: 10,
    };
    let create_script = |id| JobScript::new(id, shape, BankSet::with_all(PARTY_COUNT).iter());
    let algorithms = (TopKAlgorithm::ALL.into_iter())
        .filter(|&algorithm| is_dealt || algorithm != TopKAlgorithm::FilterFirst);
    let mut scripts = Vec::from_iter(algorithms.map(|algorithm| JobScript {
        algorithm,
        shape: match algorithm {
            TopKAlgorithm::ChunkedFilter => CHUNKED_SHAPE,
            _ => shape,
        },
        ..create_script("job")
    }));
    let mut programs = (0..).map(|seed| RandomProgram {
        seed,
        bank_count: PARTY_COUNT,
    });
    scripts.extend([
        create_script("series@1"),
        JobScript {
            report_count: Some(2),
            ..create_script("set")
        },
        JobScript {
            program: programs.find(has_many_rounds),
            ..create_script("program")
        },
    ]);
    scripts
}

/// Runs each kind of job in both modes, with its inputs after `input_delay`. It must have a result after
/// `interrupt_job`, and the checkers must find no wrong result and no reused mask.
fn run_variants(
    input_delay: Duration,
    interrupt_job: impl Fn(&mut Simulation) -> TestResult + Sync,
) {
    let run_variant = |is_dealt, mut script: JobScript| -> TestResult {
        let mut parameters = SharingParameters::new(PARTY_COUNT, 2).expect("the size is allowed");
        if is_dealt {
            parameters = (parameters.with_dealt_randomness()).expect("the size is allowed");
        }
        let mut config = ClusterConfig::new(parameters);
        config.latency = Duration::from_millis(200)..=Duration::from_millis(250);
        // Otherwise the restart alone would change most labels.
        config.planted_bug = Some(PlantedBug::RepeatedContinuityValue);
        let mut simulation = start_cluster(config, 1)?;
        (script.submissions.iter_mut()).for_each(|submission| submission.delay = input_delay);
        simulation.start_job(script);
        interrupt_job(&mut simulation)?;
        simulation.finish_run()?;
        let failure_count =
            simulation.count_events(|kind| matches!(kind, EventKind::JobFailed { .. }));
        assert!(simulation.count_results() > 0 && failure_count == 0);
        Ok(())
    };
    for is_dealt in [false, true] {
        list_scripts(is_dealt).into_par_iter().for_each(|script| {
            let name = format!(
                "{} with {:?}, is_dealt {is_dealt}",
                script.id, script.algorithm
            );
            run_variant(is_dealt, script).unwrap_or_else(|error| panic!("{name}: {error}"));
        });
    }
}

fn upgrade_cluster(simulation: &mut Simulation) {
    let outage = simulation.start_fault(FaultKind::Kill, PartySet::with_all(PARTY_COUNT));
    // The last answers of the old processes reach their clients.
    simulation.run_for(Duration::from_secs(5));
    simulation.upgrade_compiler();
    simulation.end_fault(outage);
}

fn wait_for_count(
    simulation: &mut Simulation,
    parties: PartySet,
    get_count: fn(EngineStatistics) -> u64,
) -> TestResult {
    simulation.run_until("the parties reach the upgrade", TIMEOUT, |simulation| {
        (parties
            .iter()
            .filter_map(|party| simulation.get_statistics(party)))
        .all(|statistics| get_count(statistics.engine) > 0)
    })
}

#[test]
fn an_open_job_is_prepared_again() {
    run_variants(Duration::from_secs(30), |simulation| {
        simulation.run_for(Duration::from_secs(15));
        upgrade_cluster(simulation);
        Ok(())
    });
}

#[test]
fn a_job_with_a_committed_checkpoint_is_recomputed_under_other_masks() {
    run_variants(Duration::ZERO, |simulation| {
        simulation.run_until_stored_checkpoint(TIMEOUT)?;
        upgrade_cluster(simulation);
        assert_eq!(simulation.count_results(), 0);
        Ok(())
    });
}

/// The others cannot write, so the result is on at most t disks, on t+1, or on 2t+1. Only 2t+1 parties return.
#[test]
fn a_job_whose_result_only_some_parties_have_stored_has_one_result() {
    for holder_count in [2, 3, 5] {
        run_variants(Duration::ZERO, |simulation| {
            simulation.run_until("the job opens a layer", TIMEOUT, |simulation| {
                simulation.count_events(|kind| {
                    matches!(kind, EventKind::StatusReceived { layer: 1.., .. })
                }) > 0
            })?;
            let others = select_parties(holder_count..PARTY_COUNT as u8);
            let full_disks = simulation.start_fault(FaultKind::FullDisk, others);
            wait_for_count(simulation, select_parties(0..holder_count), |engine| {
                engine.finished_job_count
            })?;
            simulation.run_for(Duration::from_millis(230));
            let outage = simulation.start_fault(FaultKind::Kill, select_parties([0, 6]));
            upgrade_cluster(simulation);
            simulation.end_fault(full_disks);
            simulation.finish_run()?;
            simulation.end_fault(outage);
            simulation.run_for(Duration::from_secs(20));
            simulation.start_fault(FaultKind::Kill, select_parties([3, 4]));
            Ok(())
        });
    }
}
