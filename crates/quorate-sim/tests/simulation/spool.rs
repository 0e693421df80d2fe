//! More open jobs than the memory holds, whose randomness goes to the spool.

use std::time::Duration;

use quorate_circuit::report::TopKAlgorithm;
use quorate_engine::engine::EngineStatistics;
use quorate_math::SharingParameters;
use quorate_sim::history::FaultKind;
use quorate_sim::oracle::ReportShape;

use quorate_sim::{ClusterConfig, JobScript, Rollback, Simulation};
use quorate_types::ids::{BankSet, PartyId, PartySet};

use crate::common::{TestResult, select_parties, start_cluster};
use crate::rollback::count_consuming_plans;

const PARTY_COUNT: usize = 7;
const JOB_COUNT: u64 = 8;
const SUBMISSION_DELAY: Duration = Duration::from_secs(90);
/// The time in which all jobs are prepared.
const PREPARATION_TIME: Duration = Duration::from_secs(30);
/// It holds the preparations of about two jobs.
const MEMORY_BUDGET_BYTES: usize = 2 << 20;
const CHUNKED_BUDGET_BYTES: usize = 3 << 20;
/// It holds the segments of about two jobs.
const DEALT_BUDGET_BYTES: usize = 16 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Mode {
    Prss,
    /// PRSS, and a preparation of several stages.
    Chunked,
    Dealt,
    Packed,
}

const MODES: [Mode; 4] = [Mode::Prss, Mode::Chunked, Mode::Dealt, Mode::Packed];

fn get_budget_bytes(mode: Mode) -> usize {
    match mode {
        Mode::Prss => MEMORY_BUDGET_BYTES,
        Mode::Chunked => CHUNKED_BUDGET_BYTES,
        _ => DEALT_BUDGET_BYTES,
    }
}

fn build_config(mode: Mode) -> ClusterConfig {
    let mut parameters = SharingParameters::new(PARTY_COUNT, 2);
    if matches!(mode, Mode::Dealt | Mode::Packed) {
        parameters = parameters.and_then(SharingParameters::with_dealt_randomness);
    }
    let mut config = ClusterConfig::new(parameters.expect("the parameters are allowed"));
    config.engine.memory_budget_bytes = get_budget_bytes(mode);
    config.engine.packed_lane_count = (mode == Mode::Packed).then_some(2);
    config
}

/// All banks but one submit after `delay`.
fn start_jobs(simulation: &mut Simulation, mode: Mode, delay: Duration) {
    let shape = ReportShape {
        counterparty_count: 1024,
        top_count: 10,
    };
    for index in 0..JOB_COUNT {
        let mut job = JobScript::new(
            &format!("job-{index}"),
            shape,
            BankSet::with_all(PARTY_COUNT).iter(),
        );
        job.algorithm = match mode {
            Mode::Chunked => TopKAlgorithm::ChunkedFilter,
            _ => TopKAlgorithm::FilterFirst,
        };
        job.deadline = SUBMISSION_DELAY + Duration::from_secs(10 + index);
        (job.submissions.iter_mut()).for_each(|submission| submission.delay = delay);
        job.submissions[0].delay = SUBMISSION_DELAY;
        simulation.start_job(job);
    }
}

fn prepare_jobs(mode: Mode, seed: u64) -> TestResult<Simulation> {
    let mut simulation = start_cluster(build_config(mode), seed)?;
    start_jobs(&mut simulation, mode, Duration::ZERO);
    simulation.run_for(PREPARATION_TIME);
    Ok(simulation)
}

fn get_statistics(simulation: &Simulation, party: u8) -> EngineStatistics {
    simulation
        .get_statistics(PartyId(party))
        .expect("the party runs")
        .engine
}

/// Returns the number of preparations that the process of `party` has computed or fetched.
fn count_new_preparations(simulation: &Simulation, party: u8) -> u64 {
    let statistics = get_statistics(simulation, party);
    statistics.prepared_job_count - statistics.loaded_preparation_count
}

/// Returns the number of preparations that `party` has in `mode`, if it has made one per job.
fn get_expected_count(mode: Mode) -> u64 {
    JOB_COUNT * u64::from(mode != Mode::Dealt)
}

fn restart_parties(simulation: &mut Simulation, kind: FaultKind, parties: PartySet) {
    let fault = simulation.start_fault(kind, parties);
    simulation.end_fault(fault);
}

/// Checks the promises, and that every job has a result.
fn finish_jobs(simulation: &mut Simulation) -> TestResult {
    simulation.run_until(
        "all jobs have results",
        2 * SUBMISSION_DELAY,
        |simulation| simulation.count_results() as u64 >= JOB_COUNT,
    )?;
    simulation.finish_run().map(drop)
}

#[test]
fn every_open_job_is_prepared_once_and_its_files_end_with_it() -> TestResult {
    for mode in MODES {
        let mut simulation = prepare_jobs(mode, 1)?;
        let statistics = get_statistics(&simulation, 0);
        assert!(
            statistics.spool_bytes > get_budget_bytes(mode) as u64 / 2,
            "{mode:?}: {statistics:?}"
        );
        assert!(
            statistics.budgeted_bytes <= get_budget_bytes(mode),
            "{mode:?}: {statistics:?}"
        );
        assert_eq!(
            count_new_preparations(&simulation, 0),
            get_expected_count(mode),
            "{mode:?}"
        );
        finish_jobs(&mut simulation)?;
        assert_eq!(
            count_new_preparations(&simulation, 0),
            get_expected_count(mode),
            "{mode:?}"
        );
        assert_eq!(
            get_statistics(&simulation, 0).dealt_sent_bytes,
            statistics.dealt_sent_bytes,
            "{mode:?}"
        );
        simulation.run_for(Duration::from_secs(6));
        assert_eq!(get_statistics(&simulation, 0).spool_bytes, 0, "{mode:?}");
    }
    Ok(())
}

#[test]
#[ignore = "second tier"]
fn restarts_and_failures_discard_no_preparation() -> TestResult {
    for mode in MODES {
        let mut simulation = prepare_jobs(mode, 2)?;
        for indices in [0..2, 2..4, 4..6] {
            restart_parties(&mut simulation, FaultKind::Kill, select_parties(indices));
            simulation.run_for(Duration::from_secs(5));
        }
        simulation.start_fault(FaultKind::Kill, select_parties(5..7));
        finish_jobs(&mut simulation)?;
        for party in 0..5 {
            let statistics = get_statistics(&simulation, party);
            assert_eq!(count_new_preparations(&simulation, party), 0, "{mode:?}");
            assert!(mode != Mode::Prss || statistics.loaded_preparation_count >= JOB_COUNT);
            assert_eq!(
                (statistics.dealt_sent_bytes, statistics.epoch_change_count),
                (0, 0),
                "{mode:?}"
            );
        }
    }
    Ok(())
}

#[test]
#[ignore = "second tier"]
fn party_with_a_lost_disk_gets_the_preparations_from_the_spools_of_its_peers() -> TestResult {
    for mode in [Mode::Prss, Mode::Dealt] {
        let mut simulation = prepare_jobs(mode, 3)?;
        let peer_count = count_new_preparations(&simulation, 1);
        restart_parties(&mut simulation, FaultKind::LostDisk, select_parties([0]));
        simulation.run_for(PREPARATION_TIME);
        let [own_bytes, peer_bytes] =
            [0, 1].map(|party| get_statistics(&simulation, party).spool_bytes);
        assert!(
            2 * own_bytes > peer_bytes,
            "{mode:?}: {own_bytes} of {peer_bytes} bytes"
        );
        assert_eq!(
            count_new_preparations(&simulation, 0),
            get_expected_count(mode)
        );
        assert_eq!(count_new_preparations(&simulation, 1), peer_count);
        finish_jobs(&mut simulation)?;
    }
    Ok(())
}

#[test]
#[ignore = "second tier"]
fn truncated_and_swapped_files_cost_only_time() -> TestResult {
    for (mode, damaged_count) in MODES.into_iter().flat_map(|mode| [(mode, 2), (mode, 7)]) {
        let mut simulation = prepare_jobs(mode, 4)?;
        simulation.damage_spools(select_parties(0..damaged_count));
        finish_jobs(&mut simulation)?;
    }
    Ok(())
}

#[test]
#[ignore = "second tier"]
fn full_disks_and_a_small_budget_cost_only_time() -> TestResult {
    let mut config = build_config(Mode::Prss);
    config.engine.spool_budget_bytes = 1 << 20;
    let mut simulation = start_cluster(config, 5)?;
    start_jobs(&mut simulation, Mode::Prss, SUBMISSION_DELAY);
    simulation.run_for(Duration::from_secs(1));
    let fault = simulation.start_fault(FaultKind::FullDisk, PartySet::with_all(PARTY_COUNT));
    simulation.run_for(PREPARATION_TIME);
    assert_eq!(get_statistics(&simulation, 0).spool_bytes, 0);
    simulation.end_fault(fault);
    simulation.run_for(PREPARATION_TIME);
    assert!((1..=1 << 20).contains(&get_statistics(&simulation, 0).spool_bytes));
    finish_jobs(&mut simulation)
}

/// The backups have the unused files of every job, which the first plans then consume.
#[test]
#[ignore = "second tier"]
fn restored_files_serve_no_second_plan() -> TestResult {
    for (mode, survivor_count) in [
        (Mode::Prss, 0),
        (Mode::Prss, 2),
        (Mode::Chunked, 2),
        (Mode::Packed, 2),
    ] {
        let mut simulation = prepare_jobs(mode, 6)?;
        simulation.take_backup(PartySet::with_all(PARTY_COUNT));
        simulation.run_for(SUBMISSION_DELAY);
        simulation.apply_rollback(&Rollback {
            delay: Duration::ZERO,
            survivors: select_parties(0..survivor_count),
            partition_duration: PREPARATION_TIME,
        });
        simulation.damage_spools(select_parties([6]));
        simulation.run_for(3 * PREPARATION_TIME);
        let history = simulation.check_secrecy()?;
        assert_eq!(
            count_consuming_plans(&history) as u64,
            2 * JOB_COUNT,
            "{mode:?}"
        );
    }
    Ok(())
}

/// The parties roll back to before the last input, and keep the spools of the first plans, with their bindings.
#[test]
#[ignore = "second tier"]
fn spooled_binding_serves_no_second_plan() -> TestResult {
    [Mode::Prss, Mode::Chunked]
        .into_iter()
        .try_for_each(roll_back_with_bindings)
}

fn roll_back_with_bindings(mode: Mode) -> TestResult {
    let mut simulation = prepare_jobs(mode, 7)?;
    let parties = PartySet::with_all(PARTY_COUNT);
    simulation.take_backup(parties);
    simulation.run_until("a job has a result", 2 * SUBMISSION_DELAY, |simulation| {
        simulation.count_results() > 0
    })?;
    simulation.add_spools_to_backups();
    simulation.apply_rollback(&Rollback {
        delay: Duration::ZERO,
        survivors: PartySet::default(),
        partition_duration: Duration::ZERO,
    });
    simulation.run_for(3 * PREPARATION_TIME);
    assert!(count_consuming_plans(&simulation.check_secrecy()?) as u64 > JOB_COUNT);
    Ok(())
}

/// Returns what the responsive parties of 16 deal for an open job, and then finishes it after the others have returned.
fn count_dealt_bytes(absent_count: u8, has_input: bool) -> TestResult<u64> {
    let parameters = SharingParameters::with_default_threshold(16);
    let mut simulation = start_cluster(
        ClusterConfig::new(parameters.expect("the parameters are allowed")),
        8,
    )?;
    let outage = simulation.start_fault(
        FaultKind::Kill,
        select_parties((0..absent_count).map(|index| 3 * index + 1)),
    );
    simulation.run_for(Duration::from_secs(2));
    let shape = ReportShape {
        counterparty_count: 1024,
        top_count: 10,
    };
    let mut job = JobScript::new("job", shape, BankSet::with_all(16).iter());
    job.algorithm = TopKAlgorithm::FilterFirst;
    (job.submissions.iter_mut()).for_each(|submission| submission.delay = Duration::from_secs(20));
    job.submissions[0].delay *= u32::from(!has_input);
    simulation.start_job(job);
    simulation.run_for(Duration::from_secs(12));
    let size_bytes = get_statistics(&simulation, 0).dealt_sent_bytes;
    simulation.end_fault(outage);
    simulation.finish_run()?;
    assert!(simulation.count_results() > 0);
    Ok(size_bytes)
}

#[test]
#[ignore = "second tier"]
fn open_job_seeds_only_the_responsive_parties() -> TestResult {
    let (seeded_bytes, unseeded_bytes) =
        (count_dealt_bytes(5, false)?, count_dealt_bytes(5, true)?);

    assert!(
        3 * seeded_bytes < 2 * unseeded_bytes,
        "{seeded_bytes} against {unseeded_bytes} bytes"
    );
    Ok(())
}

#[test]
fn series_deals_its_next_occurrence_before_that_opens() -> TestResult {
    let mut simulation = start_cluster(build_config(Mode::Dealt), 9)?;
    let shape = ReportShape {
        counterparty_count: 64,
        top_count: 10,
    };
    simulation.start_job(JobScript::new(
        "series@1",
        shape,
        BankSet::with_all(PARTY_COUNT).iter(),
    ));
    simulation.run_until("the occurrence ends", PREPARATION_TIME, |simulation| {
        simulation.count_results() > 0
    })?;

    simulation.run_for(Duration::from_secs(10));
    let statistics = get_statistics(&simulation, 0);
    assert!(
        statistics.randomness_stock_bytes > 0 && statistics.spool_bytes > 0,
        "{statistics:?}"
    );

    Ok(())
}
