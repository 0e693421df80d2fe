//! The status of a job that has committed a layer in the previous roster epoch, whose parties restart.

use std::time::Duration;

use quorate_client::JobStatus;
use quorate_math::SharingParameters;
use quorate_sim::history::FaultKind;
use quorate_sim::{ClusterConfig, JobScript, Simulation};
use quorate_types::ids::{BankSet, PartyId};

use crate::common::{TestResult, select_parties, start_cluster};
use crate::party_changes::{SECOND, SHAPE, TIMEOUT, rekey_parties};

fn restart_parties(simulation: &mut Simulation) {
    let faults = [FaultKind::SlowDisk, FaultKind::Kill]
        .map(|kind| simulation.start_fault(kind, select_parties(0..4)));
    simulation.run_for(SECOND / 10);
    simulation.end_fault(faults[1]);
    simulation.run_for(SECOND / 10);
    simulation.end_fault(faults[0]);
}

/// Returns once the job `job` has a committed layer and is inherited, while the old parties still read their blobs.
fn start_inherited_job(report_count: Option<usize>) -> TestResult<Simulation> {
    let parameters = SharingParameters::with_default_threshold(4).expect("the size is allowed");
    let mut config = ClusterConfig::new(parameters);
    config.latency = Duration::from_millis(100)..=Duration::from_millis(120);
    config.slow_read_delay = 40 * SECOND;
    let mut simulation = start_cluster(config, 1)?;
    let mut script = JobScript::new("job", SHAPE, BankSet::with_all(4).iter());
    script.report_count = report_count;
    simulation.start_job(script);
    simulation.run_until_stored_checkpoint(TIMEOUT)?;
    restart_parties(&mut simulation);
    simulation.start_party_changes(&[rekey_parties([0])]);
    simulation.run_until("the new parties start", TIMEOUT, |simulation| {
        (0..4).all(|party| {
            (simulation.get_statistics(PartyId(party))).is_some_and(|party| party.has_predecessor)
        })
    })?;
    Ok(simulation)
}

fn fetch_status(simulation: &mut Simulation) -> TestResult<JobStatus> {
    simulation.fetch_status("job".parse().expect("the ID is valid"), 2 * TIMEOUT)
}

#[test]
fn the_status_of_an_inherited_set_has_no_quorum_until_the_old_parties_know_its_layer() -> TestResult
{
    let simulation = &mut start_inherited_job(Some(2))?;
    simulation.run_for(3 * SECOND);
    let status = fetch_status(simulation)?;
    assert!(
        !status.has_quorum || status.committed_layer > 0,
        "{status:?}"
    );
    simulation.run_for(TIMEOUT);
    let status = fetch_status(simulation)?;
    assert!(
        status.has_quorum && status.committed_layer > 0,
        "{status:?}"
    );
    Ok(())
}

#[test]
fn a_status_without_a_quorum_shows_the_committed_layer_of_an_inherited_job() {
    let simulation = &mut start_inherited_job(None).expect("the job is inherited");
    simulation.run_for(3 * SECOND);
    restart_parties(simulation);
    let status = fetch_status(simulation).expect("a party answers");
    assert!(status.layer > 0 || !status.has_quorum, "{status:?}");
    assert!(status.layer > 0, "the status is behind the committed layer");
}

#[test]
fn an_archived_job_keeps_its_committed_layer_until_its_result_has_moved() {
    let mut config = ClusterConfig::new(SharingParameters::with_default_threshold(4).unwrap());
    config.directory.archive_delay = SECOND;
    let simulation = &mut start_cluster(config, 1).unwrap();
    simulation.start_job(JobScript::new("job", SHAPE, BankSet::with_all(4).iter()));
    crate::lost_content::wait_for_results(simulation, 1).unwrap();
    simulation.run_for(20 * SECOND);
    let expected_layer = fetch_status(simulation).unwrap().committed_layer;
    simulation.start_party_changes(&[rekey_parties([0])]);
    for _ in 0..200 {
        let status = fetch_status(simulation).unwrap();
        assert!(
            status.committed_layer == expected_layer,
            "the archived job is behind its committed layer"
        );
    }
}

#[test]
fn parties_that_restart_below_quorum_answer_for_an_inherited_job() -> TestResult {
    let simulation = &mut start_inherited_job(None)?;
    simulation.run_for(3 * SECOND);
    simulation.start_fault(FaultKind::Kill, select_parties(2..4));
    let outage = simulation.start_fault(FaultKind::Kill, select_parties(0..2));
    simulation.run_for(SECOND);
    simulation.end_fault(outage);
    let status = simulation.fetch_status("job".parse().expect("the ID is valid"), 15 * SECOND)?;
    assert!(!status.has_quorum, "{status:?}");
    Ok(())
}
