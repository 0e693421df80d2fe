//! Epoch changes, restarts and lost disks.

use std::time::Duration;

use quorate_sim::history::{DealingFault, EventKind, FaultKind};
use quorate_sim::{ClusterConfig, FaultId, JobScript, Simulation};
use quorate_types::ids::{BankSet, PartySet};
use rayon::prelude::*;

use crate::common::{TestResult, select_parties, start_cluster};
use crate::dealt::{
    PARTY_COUNT, SHAPE, TIMEOUT, build_config, build_restart_configs, count_epoch_changes,
    expect_results, find_maximum, submit_jobs, sweep_delays,
};

/// Returns a job that parties 2 to 6 have run up to a commit, and the outage of the other two.
fn commit_with_bare_quorum(seed: u64) -> TestResult<(Simulation, FaultId)> {
    let mut simulation = start_cluster(build_config(PARTY_COUNT), seed)?;
    let outage = simulation.start_fault(FaultKind::Kill, select_parties(0..2));
    submit_jobs(&mut simulation, PARTY_COUNT, 1)?;
    simulation.run_until_commit(TIMEOUT)?;
    Ok((simulation, outage))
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
#[ignore = "second tier"]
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
#[ignore = "second tier"]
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
    let banks = BankSet::with_all(PARTY_COUNT - 1).iter();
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
#[ignore = "second tier"]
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
#[ignore = "second tier"]
fn thirty_jobs_finish_through_a_rolling_restart_without_an_epoch_change() -> TestResult {
    (build_restart_configs(PARTY_COUNT).into_par_iter())
        .try_for_each(restart_parties_under_thirty_jobs)
}

fn restart_parties_under_thirty_jobs(config: ClusterConfig) -> TestResult {
    let mut simulation = start_cluster(config, 7)?;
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
