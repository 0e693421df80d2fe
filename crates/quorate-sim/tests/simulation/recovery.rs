//! Named fault scenarios on 11 parties.

use std::time::Duration;

use quorate_math::SharingParameters;
use quorate_sim::checker::measure_job_times;
use quorate_sim::history::{EventKind, FaultKind};
use quorate_sim::oracle::ReportShape;
use quorate_sim::{ClusterConfig, JobScript, RunError, Simulation};
use quorate_types::ids::{BankSet, PartyId, PartySet};

use crate::common::{TestResult, select_parties, start_cluster};

const PARTY_COUNT: usize = 11;
const TIMEOUT: Duration = Duration::from_secs(60);
const SHAPE: ReportShape = ReportShape {
    counterparty_count: 24,
    top_count: 10,
};

fn build_config() -> ClusterConfig {
    ClusterConfig::new(SharingParameters::new(PARTY_COUNT, 3).expect("the parameters are allowed"))
}

fn build_job(id: &str) -> JobScript {
    JobScript::new(id, SHAPE, BankSet::with_all(PARTY_COUNT).iter())
}

/// Checks the promises, and that no job failed.
fn expect_results(simulation: &mut Simulation) -> TestResult {
    simulation.finish_run()?;
    assert_eq!(
        simulation.count_events(|kind| matches!(kind, EventKind::JobFailed { .. })),
        0
    );
    Ok(())
}

fn wait_for_submissions(simulation: &mut Simulation, count: usize) -> TestResult {
    simulation.run_until("the banks submit", TIMEOUT, |simulation| {
        simulation.count_events(|kind| matches!(kind, EventKind::SubmitEnded(..))) == count
    })
}

fn count_handoffs(simulation: &Simulation) -> u64 {
    let statistics = PartySet::with_all(PARTY_COUNT)
        .iter()
        .filter_map(|party| simulation.get_statistics(party));
    statistics
        .map(|statistics| statistics.engine.handoff_count)
        .sum()
}

#[test]
fn a_job_finishes_while_every_party_in_turn_is_wiped() -> TestResult {
    // Slow tasks make the job last longer than the 11 recoveries.
    let config = ClusterConfig {
        latency: Duration::from_millis(5)..=Duration::from_millis(10),
        max_evaluation_time: Duration::from_millis(400),
        ..build_config()
    };
    let mut simulation = start_cluster(config, 1)?;
    let shape = ReportShape {
        counterparty_count: 2000,
        top_count: 10,
    };
    simulation.start_job(JobScript {
        shape,
        ..build_job("job")
    });
    simulation.run_until_commit(TIMEOUT)?;
    for index in 0..11 {
        let fault = simulation.start_fault(FaultKind::LostDisk, select_parties([index]));
        simulation.end_fault(fault);
        simulation.run_until("the party recovers", TIMEOUT, Simulation::is_repaired)?;
    }
    assert_eq!(simulation.count_results(), 0);
    expect_results(&mut simulation)?;
    // Each party counts only the handoffs since it was wiped.
    assert!(count_handoffs(&simulation) >= PARTY_COUNT as u64);
    Ok(())
}

/// Runs `job_count` jobs, once without faults, and once per set with a fault in mid-job.
fn check_handoff(
    committee_size: usize,
    job_count: usize,
    kind: FaultKind,
    target_sets: &[PartySet],
) -> TestResult {
    let mut config = build_config();
    config.engine.committee_size = Some(committee_size);
    let mut jobs: Vec<_> = (0..job_count)
        .map(|index| build_job(&format!("job-{index}")))
        .collect();
    let start_jobs = |jobs: &[JobScript]| {
        let mut simulation = start_cluster(config.clone(), 2)?;
        jobs.iter()
            .for_each(|job| simulation.start_job(job.clone()));
        wait_for_submissions(&mut simulation, job_count * PARTY_COUNT).map(|()| simulation)
    };
    let mut baseline = start_jobs(&jobs)?;
    let job_times = measure_job_times(&baseline.finish_run()?);
    jobs.iter_mut()
        .for_each(|job| job.no_fault_time = Some(job_times[&job.id]));

    let mut handoff_count = 0;
    for &targets in target_sets {
        let mut simulation = start_jobs(&jobs)?;
        simulation.run_for(job_times["job-0"] / 4);
        simulation.start_fault(kind, targets);
        expect_results(&mut simulation)?;
        handoff_count += count_handoffs(&simulation);
    }
    assert!(handoff_count > 0);
    Ok(())
}

#[test]
#[ignore = "second tier"]
fn a_dead_or_lagging_member_is_replaced_within_three_times_the_job_time() -> TestResult {
    for committee_size in [7, 8] {
        for kind in [FaultKind::Kill, FaultKind::Freeze, FaultKind::SlowLink] {
            // Any five parties include a member.
            check_handoff(
                committee_size,
                1,
                kind,
                &[select_parties(0..3), select_parties(3..5)],
            )?;
        }
    }
    Ok(())
}

#[test]
#[ignore = "second tier"]
fn a_dead_member_is_replaced_among_thirty_jobs() -> TestResult {
    check_handoff(7, 30, FaultKind::PowerLoss, &[select_parties(0..2)])
}

/// Returns a cluster with a job that is not due, whose ten inputs only parties 0 to 6 hold.
fn save_inputs_at_seven_parties() -> TestResult<(Simulation, quorate_sim::FaultId)> {
    let mut simulation = start_cluster(build_config(), 3)?;
    let outage = simulation.start_fault(FaultKind::Kill, select_parties(7..11));
    let mut job = JobScript {
        deadline: Duration::from_secs(5),
        ..build_job("job")
    };
    job.submissions.pop();
    simulation.start_job(job);
    wait_for_submissions(&mut simulation, 10)?;
    let has_seven_copies = |kind: &_| {
        matches!(
            kind,
            EventKind::InputInspected {
                durable_count: 7,
                ..
            }
        )
    };
    assert_eq!(simulation.count_events(has_seven_copies), 10);
    Ok((simulation, outage))
}

#[test]
fn inputs_saved_at_seven_parties_survive_three_lost_disks() -> TestResult {
    let (mut simulation, outage) = save_inputs_at_seven_parties()?;
    let loss = simulation.start_fault(FaultKind::LostDisk, select_parties(0..3));
    simulation.end_fault(loss);
    simulation.end_fault(outage);
    expect_results(&mut simulation)?;
    simulation.run_until("all parties are repaired", TIMEOUT, Simulation::is_repaired)
}

#[test]
fn a_job_runs_when_four_of_its_seven_holders_are_exchanged_for_the_others() -> TestResult {
    let (mut simulation, outage) = save_inputs_at_seven_parties()?;
    simulation.start_fault(FaultKind::PowerLoss, select_parties(0..4));
    simulation.end_fault(outage);
    expect_results(&mut simulation)
}

/// Three wiped parties and four that were away form a quorum in which nobody knows the job.
#[test]
fn wiped_parties_do_not_lose_a_job() -> TestResult {
    let (mut simulation, outage) = save_inputs_at_seven_parties()?;
    let freeze = simulation.start_fault(FaultKind::Freeze, select_parties(3..7));
    let loss = simulation.start_fault(FaultKind::LostDisk, select_parties(0..3));
    simulation.end_fault(loss);
    simulation.end_fault(outage);
    simulation.start_job(JobScript {
        deadline: Duration::from_secs(5),
        submissions: Vec::new(),
        ..build_job("job")
    });
    simulation.run_for(Duration::from_secs(15));
    simulation.end_fault(freeze);
    expect_results(&mut simulation)
}

#[test]
fn a_different_quorum_resumes_after_a_total_power_loss() -> TestResult {
    let mut simulation = start_cluster(build_config(), 4)?;
    let outage = simulation.start_fault(FaultKind::Kill, select_parties(7..11));
    // A job of `SHAPE` ends before a status poll shows its first commit.
    let shape = ReportShape {
        counterparty_count: 1_000,
        ..SHAPE
    };
    let banks = BankSet::with_all(PARTY_COUNT);
    simulation.start_job(JobScript::new("job", shape, banks.iter()));
    simulation.run_until_commit(TIMEOUT)?;
    simulation.start_fault(FaultKind::PowerLoss, select_parties(0..4));
    let power_loss = simulation.start_fault(FaultKind::PowerLoss, select_parties(4..7));
    simulation.end_fault(outage);
    simulation.run_for(TIMEOUT);
    assert_eq!(simulation.count_results(), 0);
    simulation.end_fault(power_loss);
    expect_results(&mut simulation)
}

#[test]
fn a_bare_quorum_makes_progress_around_cut_links() -> TestResult {
    let mut simulation = start_cluster(build_config(), 5)?;
    simulation.start_job(build_job("job"));
    wait_for_submissions(&mut simulation, PARTY_COUNT)?;
    simulation.start_fault(FaultKind::Freeze, select_parties(7..11));
    simulation.start_fault(FaultKind::LinkCut, select_parties(0..4));
    expect_results(&mut simulation)
}

/// Returns the bytes that one job makes the parties forward, with the links among parties 0 to 3 cut.
fn measure_forwarded_bytes(killed_parties: PartySet) -> TestResult<u64> {
    let mut simulation = start_cluster(build_config(), 5)?;
    let shape = ReportShape {
        counterparty_count: 2000,
        top_count: 10,
    };
    simulation.start_fault(FaultKind::LinkCut, select_parties(0..4));
    simulation.run_for(Duration::from_secs(2));
    // The uploads of these banks cross no cut link.
    let banks = BankSet::from_indices(4..11);
    simulation.start_job(JobScript::new("job", shape, banks.iter()));
    wait_for_submissions(&mut simulation, banks.len())?;
    simulation.start_fault(FaultKind::Kill, killed_parties);
    let sum_forwarded_bytes = |simulation: &Simulation| -> u64 {
        (select_parties(0..7).iter())
            .filter_map(|party| Some(simulation.get_statistics(party)?.forwarded_bytes))
            .sum()
    };
    let initial_bytes = sum_forwarded_bytes(&simulation);
    // The job is due at its deadline.
    simulation.run_until("the job ends", TIMEOUT * 2, |simulation| {
        simulation.count_results() > 0
    })?;
    let forwarded_bytes = sum_forwarded_bytes(&simulation) - initial_bytes;
    expect_results(&mut simulation)?;
    Ok(forwarded_bytes)
}

#[test]
#[ignore = "second tier"]
fn pieces_are_relayed_only_if_no_quorum_has_direct_links() -> TestResult {
    let with_direct_quorum = measure_forwarded_bytes(PartySet::default())?;
    let without_direct_quorum = measure_forwarded_bytes(select_parties(7..11))?;
    println!("{with_direct_quorum} and {without_direct_quorum} bytes were forwarded");
    assert!(with_direct_quorum * 10 < without_direct_quorum);
    Ok(())
}

#[test]
#[ignore = "second tier"]
fn corruption_at_three_parties_of_a_bare_quorum_never_gives_a_wrong_result() -> TestResult {
    let mut stopped_attempt_count = 0;
    for seed in 0..8 {
        let mut simulation = start_cluster(build_config(), seed)?;
        simulation.start_fault(FaultKind::Kill, select_parties(7..11));
        simulation.start_job(build_job("job"));
        wait_for_submissions(&mut simulation, PARTY_COUNT)?;
        let corruption = simulation.start_fault(FaultKind::CorruptedMemory, select_parties(0..3));
        simulation.run_for(Duration::from_secs(1 + seed));
        let statistics = simulation.get_statistics(PartyId(6)).unwrap();
        stopped_attempt_count += statistics.engine.stopped_attempt_count;
        simulation.end_fault(corruption);
        simulation.finish_run()?;
    }
    assert!(stopped_attempt_count > 0);
    Ok(())
}

#[test]
#[ignore = "second tier"]
fn a_suspected_party_joins_the_committee_if_the_only_quorum_needs_it() -> TestResult {
    let measure_slowest_time = |freeze_duration| {
        let mut config = build_config();
        config.engine.committee_size = Some(7);
        let mut simulation = start_cluster(config, 4)?;
        simulation.start_fault(FaultKind::Kill, select_parties(0..4));
        simulation.start_job(build_job("first"));
        wait_for_submissions(&mut simulation, PARTY_COUNT)?;
        simulation.run_for(Duration::from_millis(500));
        let fault = simulation.start_fault(FaultKind::Freeze, select_parties([4]));
        simulation.run_for(freeze_duration);
        simulation.end_fault(fault);
        (0..10).for_each(|index| simulation.start_job(build_job(&format!("job-{index}"))));
        let mut job_times = measure_job_times(&simulation.finish_run()?);
        job_times.remove("first");
        Ok::<_, RunError>(job_times.into_values().max().unwrap_or_default())
    };
    let reference_time = measure_slowest_time(Duration::ZERO)?;
    let slowest_time = measure_slowest_time(Duration::from_secs(2))?;
    assert!(
        slowest_time < reference_time * 3 / 2,
        "{slowest_time:?} against {reference_time:?}"
    );
    Ok(())
}

#[test]
fn parties_that_restart_one_by_one_resume_an_old_job_without_a_timeout() -> TestResult {
    let runs_job = |simulation: &Simulation, party| {
        (simulation.get_statistics(party)).is_some_and(|party| party.engine.running_job_count > 0)
    };
    let mut simulation = start_cluster(build_config(), 4)?;
    simulation.start_job(build_job("job"));
    simulation.run_until("the job starts", TIMEOUT, |simulation| {
        (select_parties(0..11).iter()).all(|party| runs_job(simulation, party))
    })?;
    // The job starts with a tentative plan, and the parties must store the decided one.
    simulation.run_for(Duration::from_millis(300));
    let kills = Vec::from_iter((1..11).map(|index| {
        simulation.start_fault(FaultKind::Kill, PartySet::from_iter([PartyId(index)]))
    }));
    // After this time, a restarted party queries its peers before it runs the job.
    simulation.run_for(Duration::from_secs(15));
    for kill in kills.into_iter().take(6) {
        simulation.run_for(Duration::from_millis(150));
        simulation.end_fault(kill);
    }
    let restarted_at = simulation.get_time();
    simulation.run_until("the quorum runs the job", TIMEOUT, |simulation| {
        (select_parties(0..7).iter()).all(|party| runs_job(simulation, party))
    })?;
    let delay = simulation.get_time() - restarted_at;
    assert!(delay < Duration::from_secs(1), "delay: {delay:?}");
    expect_results(&mut simulation)
}
