//! Named fault scenarios with dealt randomness, on 7 parties with t=2 unless stated.

use std::time::Duration;

use quorate_circuit::report::TopKAlgorithm;
use quorate_math::SharingParameters;
use quorate_protocol::engine::EngineStatistics;
use quorate_protocol::ids::{PartyId, PartySet};
use quorate_sim::history::{DealingFault, EventKind, FaultKind, History};
use quorate_sim::oracle::ReportShape;
use quorate_sim::{ClusterConfig, FaultId, JobScript, RunError, Simulation};
use rayon::prelude::*;

const PARTY_COUNT: usize = 7;
const TIMEOUT: Duration = Duration::from_secs(90);
const SHAPE: ReportShape = ReportShape {
    counterparty_count: 24,
    top_count: 5,
};

type TestResult<T = ()> = Result<T, RunError>;

fn build_config(party_count: usize) -> ClusterConfig {
    let parameters = SharingParameters::new(party_count, (party_count - 1).div_ceil(3))
        .and_then(SharingParameters::with_dealt_randomness);
    ClusterConfig::new(parameters.expect("the parameters are allowed"))
}

fn select_parties(indices: impl IntoIterator<Item = u8>) -> PartySet {
    indices.into_iter().map(PartyId).collect()
}

fn start_cluster(config: ClusterConfig, seed: u64) -> TestResult<Simulation> {
    let mut simulation = Simulation::new(config, seed);
    simulation.run_until("the cluster starts", TIMEOUT, Simulation::is_repaired)?;
    Ok(simulation)
}

/// Starts `job_count` jobs and returns once they are due.
fn submit_jobs(simulation: &mut Simulation, party_count: usize, job_count: usize) -> TestResult {
    for index in 0..job_count {
        let banks = PartySet::with_all(party_count).iter();
        let job = JobScript::new(&format!("job-{index}"), SHAPE, banks);
        // Its five stages outlast the faults. The simulator's seeds cover the shuffle too.
        simulation.start_job(JobScript {
            algorithm: TopKAlgorithm::RadixSelect,
            ..job
        });
    }
    simulation.run_until("the banks submit", TIMEOUT, |simulation| {
        simulation.count_events(|kind| matches!(kind, EventKind::SubmitEnded(..)))
            == party_count * job_count
    })
}

/// Returns the greatest `figure` of any running party.
fn find_maximum(simulation: &Simulation, figure: fn(&EngineStatistics) -> u64) -> u64 {
    let statistics = (PartySet::with_all(PARTY_COUNT).iter())
        .filter_map(|party| simulation.get_statistics(party));
    statistics
        .map(|statistics| figure(&statistics.engine))
        .max()
        .unwrap_or(0)
}

fn count_epoch_changes(simulation: &Simulation) -> u64 {
    find_maximum(simulation, |statistics| statistics.epoch_change_count)
}

/// Checks the promises, that no job failed, and that no party saw inconsistent shares.
fn expect_results(simulation: &mut Simulation) -> TestResult<History> {
    let history = simulation.finish_run()?;
    assert_eq!(
        simulation.count_events(|kind| matches!(kind, EventKind::JobFailed { .. })),
        0
    );
    assert_eq!(
        find_maximum(simulation, |statistics| statistics.stopped_attempt_count),
        0
    );
    Ok(history)
}

/// The outcome of a scenario with a fault after each of 12 delays.
struct Sweep {
    max_epoch_count: u64,
    events: Vec<EventKind>,
}

impl Sweep {
    fn has_fault(&self, fault: DealingFault, is_before_due: bool) -> bool {
        (self.events).contains(&EventKind::DealingFaultSeen {
            fault,
            is_before_due,
        })
    }
}

fn sweep_delays(
    step_ms: u64,
    scenario: impl Fn(u64, Duration) -> TestResult<Simulation> + Sync,
) -> Sweep {
    let run_seed = |seed: u64| {
        let outcome =
            scenario(seed, Duration::from_millis(seed * step_ms)).and_then(|mut simulation| {
                let history = expect_results(&mut simulation)?;
                Ok((count_epoch_changes(&simulation), history.events))
            });
        outcome.unwrap_or_else(|error| panic!("seed {seed}: {error}"))
    };
    let (epoch_counts, events): (Vec<_>, Vec<_>) = (0..12).into_par_iter().map(run_seed).unzip();
    Sweep {
        max_epoch_count: epoch_counts.into_iter().max().unwrap_or(0),
        events: (events.into_iter().flatten().map(|event| event.kind)).collect(),
    }
}

/// Returns a job that bank 6 does not submit to, so that it is open until `deadline`.
fn build_open_job(deadline: Duration) -> JobScript {
    JobScript {
        algorithm: TopKAlgorithm::RadixSelect,
        deadline,
        ..JobScript::new("job", SHAPE, PartySet::with_all(PARTY_COUNT - 1).iter())
    }
}

/// Returns a job that parties 2 to 6 have run up to a commit, and the outage of the other two.
fn commit_with_bare_quorum(seed: u64) -> TestResult<(Simulation, FaultId)> {
    let mut simulation = start_cluster(build_config(PARTY_COUNT), seed)?;
    let outage = simulation.start_fault(FaultKind::Kill, select_parties(0..2));
    submit_jobs(&mut simulation, PARTY_COUNT, 1)?;
    simulation.run_until_commit(TIMEOUT)?;
    Ok((simulation, outage))
}

#[test]
fn sixteen_parties_finish_a_job_without_an_epoch_change() -> TestResult {
    let mut simulation = start_cluster(build_config(16), 1)?;
    submit_jobs(&mut simulation, 16, 1)?;
    expect_results(&mut simulation)?;
    assert_eq!(count_epoch_changes(&simulation), 0);
    Ok(())
}

/// Cuts party 6 off from `fault_time` on, and kills parties 0 and 1 when it returns.
fn kill_dealers_halfway(config: &ClusterConfig, fault_time: Duration) -> Sweep {
    sweep_delays(200, |seed, delay| {
        let mut simulation = start_cluster(config.clone(), seed)?;
        simulation.start_job(build_open_job(Duration::from_secs(3)));
        simulation.run_for(fault_time);
        // The corrections of parties 0 and 1 do not reach party 6 before they die.
        let partition = simulation.start_fault(FaultKind::Partition, select_parties([6]));
        simulation.run_for(delay);
        simulation.start_fault(FaultKind::PowerLoss, select_parties(0..2));
        simulation.end_fault(partition);
        Ok(simulation)
    })
}

#[test]
fn dealers_that_die_halfway_cost_at_most_an_epoch() {
    let mut config = build_config(PARTY_COUNT);
    // Without a budget, dealing starts when the job is due.
    config.engine.memory_budget_bytes = 0;
    let sweep = kill_dealers_halfway(&config, Duration::from_millis(2900));
    assert!(sweep.has_fault(DealingFault::IncompleteDealing, false));
    assert_eq!(sweep.max_epoch_count, 1);
}

#[test]
fn dealers_that_die_after_dealing_before_due_cost_no_epoch() {
    let sweep = kill_dealers_halfway(&build_config(PARTY_COUNT), Duration::from_millis(2900));
    assert_eq!(sweep.max_epoch_count, 0);
}

#[test]
fn dealers_that_die_halfway_before_due_cost_at_most_an_epoch() {
    let sweep = kill_dealers_halfway(&build_config(PARTY_COUNT), Duration::ZERO);
    assert!(sweep.has_fault(DealingFault::IncompleteDealing, true));
    assert_eq!(sweep.max_epoch_count, 1);
}

#[test]
fn a_dealer_restored_before_due_repeats_its_dealings_exactly() {
    for kind in [FaultKind::RestoredDisk, FaultKind::RestoredMachine] {
        let sweep = sweep_delays(200, |seed, delay| {
            let mut simulation = start_cluster(build_config(PARTY_COUNT), seed)?;
            let outage = simulation.start_fault(FaultKind::Kill, select_parties(0..2));
            simulation.take_backup(select_parties([3]));
            simulation.start_job(build_open_job(Duration::from_secs(8)));
            simulation.run_for(delay);
            let restore = simulation.start_fault(kind, select_parties([3]));
            simulation.end_fault(restore);
            simulation.end_fault(outage);
            Ok(simulation)
        });
        assert!(sweep.has_fault(DealingFault::RestoredDealer, true));
        assert_eq!(sweep.max_epoch_count, 0);
    }
}

/// The checker compares every share that a party sends under one label, before and after.
#[test]
fn a_dealer_restored_from_backup_repeats_its_dealings_exactly() {
    for kind in [FaultKind::RestoredDisk, FaultKind::RestoredMachine] {
        let sweep = sweep_delays(300, |seed, delay| {
            let mut simulation = start_cluster(build_config(PARTY_COUNT), seed)?;
            // With two parties away, every other party is a dealer of every segment.
            let outage = simulation.start_fault(FaultKind::Kill, select_parties(0..2));
            submit_jobs(&mut simulation, PARTY_COUNT, 1)?;
            simulation.take_backup(select_parties([3]));
            simulation.run_for(delay);
            let restore = simulation.start_fault(kind, select_parties([3]));
            simulation.end_fault(restore);
            simulation.end_fault(outage);
            Ok(simulation)
        });
        assert!(sweep.has_fault(DealingFault::RestoredDealer, false));
    }
}

fn get_stock_bytes(simulation: &Simulation) -> u64 {
    find_maximum(simulation, |statistics| {
        statistics.randomness_stock_bytes as u64
    })
}

#[test]
fn a_job_that_was_dealt_before_due_never_waits_although_a_bank_is_absent() -> TestResult {
    let mut simulation = start_cluster(build_config(PARTY_COUNT), 8)?;
    simulation.start_job(build_open_job(Duration::from_secs(6)));
    simulation.run_for(Duration::from_secs(4));
    assert!(get_stock_bytes(&simulation) > 0);
    expect_results(&mut simulation)?;
    assert_eq!(
        find_maximum(&simulation, |statistics| statistics.randomness_wait_ms),
        0
    );
    assert_eq!(get_stock_bytes(&simulation), 0);
    Ok(())
}

#[test]
fn open_jobs_share_half_the_budget_and_a_cancelled_one_frees_its_stock() -> TestResult {
    let mut config = build_config(PARTY_COUNT);
    config.engine.memory_budget_bytes = 200 << 10;
    let mut simulation = start_cluster(config, 9)?;
    for index in 0..10 {
        simulation.start_job(JobScript {
            id: format!("job-{index}"),
            cancel_delay: Some(Duration::from_secs(6)),
            ..build_open_job(Duration::from_secs(20))
        });
    }
    simulation.run_for(Duration::from_secs(5));
    assert!((1..=100 << 10).contains(&get_stock_bytes(&simulation)));
    simulation.finish_run()?;
    assert_eq!(get_stock_bytes(&simulation), 0);
    Ok(())
}

#[test]
fn an_epoch_change_discards_only_the_claimed_segments() -> TestResult {
    let (mut simulation, outage) = commit_with_bare_quorum(2)?;
    simulation.run_for(Duration::from_millis(500));
    simulation.start_fault(FaultKind::PowerLoss, select_parties(2..4));
    simulation.end_fault(outage);
    let history = expect_results(&mut simulation)?;
    assert_eq!(count_epoch_changes(&simulation), 1);
    assert_eq!(
        find_maximum(&simulation, |statistics| statistics
            .randomness_discard_count),
        1
    );
    let has_consumed = |generation: &str| {
        history.events.iter().any(|event| {
            matches!(&event.kind, EventKind::SegmentConsumed { segment, attempt: 1, .. } if segment.contains(generation))
        })
    };
    assert!(has_consumed("generation: 0") && has_consumed("generation: 1"));
    Ok(())
}

#[test]
fn parties_without_state_join_from_t_plus_one_holders() -> TestResult {
    let (mut simulation, outage) = commit_with_bare_quorum(1)?;
    simulation.start_fault(FaultKind::PowerLoss, select_parties(2..4));
    simulation.end_fault(outage);
    expect_results(&mut simulation)?;
    assert!(find_maximum(&simulation, |statistics| statistics.recovered_share_bytes) > 0);
    Ok(())
}

#[test]
fn an_epoch_change_during_an_epoch_change_loses_no_committed_layer() {
    let sweep = sweep_delays(180, |seed, delay| {
        let (mut simulation, first_outage) = commit_with_bare_quorum(seed)?;
        // The next segment is decided without parties 0 and 1 by then.
        simulation.run_for(Duration::from_millis(500));
        let second_outage = simulation.start_fault(FaultKind::PowerLoss, select_parties(2..4));
        simulation.end_fault(first_outage);
        simulation.run_until("an epoch starts", TIMEOUT, |simulation| {
            count_epoch_changes(simulation) + simulation.count_results() as u64 > 0
        })?;
        simulation.run_for(delay);
        simulation.start_fault(FaultKind::PowerLoss, select_parties(4..6));
        simulation.end_fault(second_outage);
        Ok(simulation)
    });
    assert!(sweep.max_epoch_count >= 2);
    assert!(sweep.has_fault(DealingFault::InterruptedEpoch, false));
}

#[test]
fn a_different_quorum_resumes_after_a_total_power_loss() {
    sweep_delays(200, |seed, delay| {
        let (mut simulation, outage) = commit_with_bare_quorum(seed)?;
        simulation.run_for(delay);
        simulation.start_fault(FaultKind::PowerLoss, select_parties(2..4));
        let power_loss = simulation.start_fault(FaultKind::PowerLoss, select_parties(4..7));
        simulation.end_fault(outage);
        simulation.run_for(Duration::from_secs(5));
        simulation.end_fault(power_loss);
        Ok(simulation)
    });
}

#[test]
fn inputs_saved_at_a_bare_quorum_survive_t_lost_disks_and_are_repaired() -> TestResult {
    let mut simulation = start_cluster(build_config(PARTY_COUNT), 3)?;
    let outage = simulation.start_fault(FaultKind::Kill, select_parties(0..2));
    let banks = PartySet::with_all(PARTY_COUNT - 1).iter();
    simulation.start_job(JobScript {
        deadline: Duration::from_secs(25),
        ..JobScript::new("job", SHAPE, banks)
    });
    simulation.run_for(Duration::from_secs(4));
    let loss = simulation.start_fault(FaultKind::LostDisk, select_parties(2..4));
    simulation.end_fault(loss);
    simulation.end_fault(outage);
    simulation.run_for(Duration::from_secs(15));
    // Only repaired shares can now give the inputs t+1 holders.
    simulation.start_fault(FaultKind::PowerLoss, select_parties(4..6));
    expect_results(&mut simulation).map(drop)
}

#[test]
fn a_result_is_repaired_while_every_party_in_turn_is_wiped() -> TestResult {
    let mut simulation = start_cluster(build_config(PARTY_COUNT), 4)?;
    submit_jobs(&mut simulation, PARTY_COUNT, 1)?;
    simulation.run_until("the job finishes", TIMEOUT, |simulation| {
        simulation.count_results() > 0
    })?;
    for index in 0..PARTY_COUNT as u8 {
        let loss = simulation.start_fault(FaultKind::LostDisk, select_parties([index]));
        simulation.end_fault(loss);
        simulation.run_until("the party recovers", TIMEOUT, Simulation::is_repaired)?;
    }
    simulation.start_fault(FaultKind::Kill, select_parties(5..7));
    // The run ends by fetching the result again.
    expect_results(&mut simulation)?;
    assert!(simulation.count_results() > 1);
    assert_eq!(count_epoch_changes(&simulation), 0);
    Ok(())
}

#[test]
fn a_job_finishes_while_every_party_in_turn_is_wiped() -> TestResult {
    // Slow tasks make the job last longer than the recoveries.
    let config = ClusterConfig {
        latency: Duration::from_millis(5)..=Duration::from_millis(10),
        max_evaluation_time: Duration::from_millis(200),
        ..build_config(PARTY_COUNT)
    };
    let mut simulation = start_cluster(config, 5)?;
    submit_jobs(&mut simulation, PARTY_COUNT, 1)?;
    simulation.run_until_commit(TIMEOUT)?;
    for party in PartySet::with_all(PARTY_COUNT).iter() {
        assert_eq!(simulation.count_results(), 0);
        let loss = simulation.start_fault(FaultKind::LostDisk, PartySet::from_iter([party]));
        simulation.end_fault(loss);
        simulation.run_until("the party takes over", TIMEOUT, |simulation| {
            (simulation.get_statistics(party))
                .is_some_and(|statistics| statistics.engine.randomness_stock_bytes > 0)
        })?;
    }
    expect_results(&mut simulation).map(drop)
}

#[test]
fn a_standby_replaces_a_dead_member_of_a_bare_committee() -> TestResult {
    let mut config = build_config(PARTY_COUNT);
    config.engine.committee_size = Some(5);
    let mut simulation = start_cluster(config, 6)?;
    submit_jobs(&mut simulation, PARTY_COUNT, 6)?;
    simulation.run_until_commit(TIMEOUT)?;
    simulation.start_fault(FaultKind::PowerLoss, select_parties(0..2));
    expect_results(&mut simulation)?;
    assert!(find_maximum(&simulation, |statistics| statistics.handoff_count) > 0);
    Ok(())
}

#[test]
fn thirty_jobs_finish_through_a_rolling_restart_without_an_epoch_change() -> TestResult {
    let mut simulation = start_cluster(build_config(PARTY_COUNT), 7)?;
    submit_jobs(&mut simulation, PARTY_COUNT, 30)?;
    for party in PartySet::with_all(PARTY_COUNT).iter() {
        let restart = simulation.start_fault(FaultKind::Kill, PartySet::from_iter([party]));
        simulation.run_for(Duration::from_millis(200));
        simulation.end_fault(restart);
        simulation.run_for(Duration::from_millis(1500));
    }
    expect_results(&mut simulation)?;
    assert_eq!(count_epoch_changes(&simulation), 0);
    assert_eq!(
        find_maximum(&simulation, |statistics| statistics
            .randomness_discard_count),
        0
    );
    Ok(())
}
