//! A job that was shown as ended keeps its state and its end time.

use std::time::Duration;

use quorate_client::JobState;
use quorate_sim::history::{EventKind, FaultKind};
use quorate_sim::party_changes::PartyChange;
use quorate_sim::{JobScript, Simulation};
use quorate_types::ids::{BankSet, PartyId, PartySet};

use crate::common::{TestResult, select_parties};
use crate::lost_content::wait_for_results;
use crate::party_changes::{
    SECOND, SHAPE, TIMEOUT, rekey_parties, start_job, start_parties, wait_for_retirement,
};

fn has_shown_end(simulation: &Simulation, id: &str) -> bool {
    simulation.count_events(|kind| {
        matches!(kind, EventKind::StateReported { job, finished_at: Some(_), .. } if job == id)
    }) > 0
}

#[test]
fn ended_jobs_are_listed_unchanged_during_a_change_of_the_parties() -> TestResult {
    let simulation = &mut start_parties(4, 1)?;
    start_job(simulation, "finished", Duration::ZERO);
    let mut script = JobScript::new("failed", SHAPE, std::iter::empty());
    script.deadline = 2 * SECOND;
    simulation.start_job(script);
    simulation.run_until("both jobs end", TIMEOUT, |simulation| {
        has_shown_end(simulation, "finished") && has_shown_end(simulation, "failed")
    })?;
    simulation.start_party_changes(&[rekey_parties([0])]);
    let timeout_at = simulation.get_time() + TIMEOUT;
    while simulation.get_latest_roster().get_version() == 0
        || !simulation.list_unerased_machines().is_empty()
    {
        assert!(
            simulation.get_time() < timeout_at,
            "the old epoch has not retired"
        );
        simulation.list_jobs()?;
    }
    simulation.check_states()
}

#[test]
fn a_finished_job_is_listed_with_a_quorum_during_a_change_of_the_parties() -> TestResult {
    let simulation = &mut start_parties(4, 1)?;
    start_job(simulation, "finished", Duration::ZERO);
    simulation.run_until("the job ends", TIMEOUT, |simulation| {
        has_shown_end(simulation, "finished")
    })?;
    simulation.start_party_changes(&[rekey_parties([0])]);
    // A state is recorded only with a quorum.
    let is_state = |kind: &_| matches!(kind, EventKind::StateReported { .. });
    let timeout_at = simulation.get_time() + TIMEOUT;
    while simulation.get_latest_roster().get_version() == 0
        || !simulation.list_unerased_machines().is_empty()
    {
        assert!(simulation.get_time() < timeout_at);
        let state_count = simulation.count_events(is_state);
        simulation.list_jobs()?;
        assert!(
            simulation.count_events(is_state) > state_count,
            "the job has no quorum"
        );
    }
    Ok(())
}

#[test]
fn a_power_loss_at_the_release_of_a_result_keeps_the_end_time() -> TestResult {
    let simulation = &mut start_parties(4, 1)?;
    start_job(simulation, "job", Duration::ZERO);
    simulation.run_until("the result arrives", TIMEOUT, |simulation| {
        simulation.count_results() > 0
    })?;
    let fault = simulation.start_fault(FaultKind::PowerLoss, select_parties(0..4));
    simulation.run_for(20 * SECOND);
    simulation.end_fault(fault);
    let status = simulation.fetch_status("job".parse().expect("the ID is valid"), TIMEOUT)?;
    let duration = (status.finished_at.zip(status.due_at)).map(|(end, start)| end - start);
    assert!(
        duration.is_some_and(|duration| duration < 10 * SECOND),
        "{status:?}"
    );
    simulation.list_jobs()?;
    simulation.run_for(100 * SECOND);
    simulation.check_states()
}

#[test]
fn a_job_is_paused_while_its_inputs_wait_for_a_quorum_of_the_old_parties() -> TestResult {
    let (simulation, removed) = (&mut start_parties(7, 1)?, select_parties(4..7));
    let mut script = JobScript::new("open", SHAPE, BankSet::with_all(7).iter());
    script.deadline = 200 * SECOND;
    script.submissions[0].delay = 30 * SECOND;
    simulation.start_job(script);
    simulation.run_for(5 * SECOND);
    simulation.start_party_changes(&[PartyChange {
        removed,
        threshold: Some(1),
        ..PartyChange::default()
    }]);
    simulation.run_until("a new party starts", TIMEOUT, |simulation| {
        (simulation.get_statistics(PartyId(0))).is_some_and(|party| party.has_predecessor)
    })?;
    simulation.run_for(SECOND / 5);
    simulation.start_fault(FaultKind::Kill, removed);
    simulation.run_for(40 * SECOND);
    let status = simulation.fetch_status("open".parse().expect("the ID is valid"), TIMEOUT)?;
    assert_eq!(status.state, JobState::Paused, "{status:?}");
    assert_eq!(status.unavailable_banks.len(), 6, "{status:?}");
    Ok(())
}

#[test]
fn the_restart_of_a_new_party_does_not_hide_the_missing_quorum_of_the_old_parties() -> TestResult {
    let (simulation, removed) = (&mut start_parties(7, 1)?, select_parties(4..7));
    simulation.start_party_changes(&[PartyChange {
        removed,
        threshold: Some(1),
        ..PartyChange::default()
    }]);
    simulation.run_until("the new parties start", TIMEOUT, |simulation| {
        (0..4).all(|party| {
            (simulation.get_statistics(PartyId(party))).is_some_and(|party| party.has_predecessor)
        })
    })?;
    simulation.start_fault(FaultKind::Kill, removed);
    simulation.run_for(15 * SECOND);
    let fault = simulation.start_fault(FaultKind::Kill, select_parties([0]));
    simulation.end_fault(fault);
    let started_at = simulation.get_time();
    while simulation.get_time() < started_at + 8 * SECOND {
        let status = simulation.fetch_cluster_status(TIMEOUT)?;
        assert!(status.missing_old_party_count > 0, "{status:?}");
        simulation.run_for(SECOND / 2);
    }
    Ok(())
}

#[test]
fn the_committee_of_a_finished_job_keeps_its_names_after_a_change_of_the_parties() {
    let simulation = &mut start_parties(5, 1).unwrap();
    let fetch_committee = |simulation: &mut Simulation| {
        let status = simulation.fetch_status("job".parse().unwrap(), TIMEOUT);
        status.unwrap().committee
    };
    start_job(simulation, "job", Duration::ZERO);
    wait_for_results(simulation, 1).unwrap();
    let expected_committee = fetch_committee(simulation);
    // The removal of party 0 changes the index of every other party.
    let removed = select_parties([0]);
    simulation.start_party_changes(&[PartyChange {
        removed,
        threshold: Some(1),
        ..PartyChange::default()
    }]);
    wait_for_retirement(simulation, 1, PartySet::default()).unwrap();
    assert_eq!(
        fetch_committee(simulation),
        expected_committee,
        "the committee has other names"
    );
}
