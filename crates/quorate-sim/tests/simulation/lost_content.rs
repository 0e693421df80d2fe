//! A result outlasts the loss of a program or a list at every party, also across a change of the parties.

use std::time::Duration;

use quorate_client::JobState;
use quorate_component::storage::BlobName;
use quorate_sim::{JobScript, Simulation};
use quorate_types::ids::{BankSet, Digest, PartySet};

use crate::common::TestResult;
use crate::party_changes::{
    SECOND, SHAPE, TIMEOUT, rekey_parties, start_job, start_parties, wait_for_retirement,
};

pub fn wait_for_results(simulation: &mut Simulation, count: usize) -> TestResult {
    simulation.run_until("the jobs end", TIMEOUT, |simulation| {
        simulation.count_results() >= count
    })
}

pub fn fetch_state(simulation: &mut Simulation, id: &str) -> TestResult<JobState> {
    let id = id.parse().expect("the ID is valid");
    Ok(simulation.fetch_status(id, TIMEOUT)?.state)
}

/// Deletes the blob `digest` of the finished job `id`, and starts a change of the parties.
fn change_parties_without(simulation: &mut Simulation, id: &str, digest: Digest) -> TestResult {
    simulation.run_for(3 * SECOND);
    simulation.delete_public_blob(digest);
    simulation.run_for(15 * SECOND);
    assert_eq!(fetch_state(simulation, id)?, JobState::Finished);
    simulation.start_party_changes(&[rekey_parties([0])]);
    Ok(())
}

#[test]
fn the_result_of_a_job_with_a_lost_program_moves_to_the_new_parties() -> TestResult {
    let simulation = &mut start_parties(4, 1)?;
    start_job(simulation, "job", Duration::ZERO);
    wait_for_results(simulation, 1)?;
    let program = simulation.get_job_content("job").program;
    change_parties_without(simulation, "job", program)?;
    wait_for_retirement(simulation, 1, PartySet::default())?;
    assert_eq!(fetch_state(simulation, "job")?, JobState::Finished);
    simulation.restore_public_blob(program);
    simulation.finish_run().map(drop)
}

#[test]
fn the_results_of_a_set_with_a_lost_program_stay_with_the_old_parties() -> TestResult {
    let simulation = &mut start_parties(4, 2)?;
    simulation.start_job(JobScript {
        report_count: Some(2),
        ..JobScript::new("set", SHAPE, BankSet::with_all(4).iter())
    });
    wait_for_results(simulation, 1)?;
    let content = simulation.get_job_content("set");
    change_parties_without(simulation, "set", content.program)?;
    simulation.run_for(TIMEOUT);
    assert_eq!(simulation.list_unerased_machines(), PartySet::with_all(4));
    assert_eq!(fetch_state(simulation, "set")?, JobState::Finished);
    for digest in content.tables.into_iter().chain([content.program]) {
        simulation.restore_public_blob(digest);
    }
    wait_for_retirement(simulation, 1, PartySet::default())?;
    simulation.finish_run().map(drop)
}

#[test]
fn a_result_outlasts_the_list_of_a_carried_input() -> TestResult {
    for report_count in [None, Some(2)] {
        let simulation = &mut start_parties(4, 3)?;
        for (id, bank_count) in [("series@1", 4), ("series@2", 3)] {
            simulation.start_job(JobScript {
                report_count,
                deadline: 10 * SECOND,
                allows_corrections: true,
                amendment_delays: Vec::from_iter((bank_count == 4).then_some(3 * SECOND)),
                ..JobScript::new(id, SHAPE, BankSet::with_all(bank_count).iter())
            });
        }
        wait_for_results(simulation, 2)?;
        let list = simulation.get_job_content("series@1").list_blobs[0];
        assert_ne!(list, simulation.get_job_content("series@2").list_blobs[0]);
        change_parties_without(simulation, "series@2", list)?;
        wait_for_retirement(simulation, 1, PartySet::default())?;
        simulation.restore_public_blob(list);
        simulation.finish_run()?;
    }
    Ok(())
}

#[test]
fn the_reports_of_a_set_that_failed_without_its_program_block_no_later_retirement() -> TestResult {
    let simulation = &mut start_parties(4, 4)?;
    simulation.start_job(JobScript {
        report_count: Some(2),
        deadline: 10 * SECOND,
        ..JobScript::new("set", SHAPE, BankSet::with_all(3).iter())
    });
    simulation.run_for(7 * SECOND);
    let content = simulation.get_job_content("set");
    simulation.delete_public_blob(content.program);
    simulation.run_for(10 * SECOND);
    assert_eq!(fetch_state(simulation, "set")?, JobState::Failed);
    simulation.start_party_changes(&[rekey_parties([0])]);
    wait_for_retirement(simulation, 1, PartySet::default())?;
    for digest in content.tables.into_iter().chain([content.program]) {
        simulation.restore_public_blob(digest);
    }
    simulation.start_party_changes(&[rekey_parties([1])]);
    wait_for_retirement(simulation, 2, PartySet::default())?;
    assert_eq!(fetch_state(simulation, "set")?, JobState::Failed);
    Ok(())
}

#[test]
fn the_result_of_a_failed_set_with_a_lost_program_stays_with_the_old_parties() -> TestResult {
    let simulation = &mut start_parties(4, 5)?;
    let is_result = |name| matches!(name, BlobName::Result(_));
    simulation.start_job(JobScript {
        report_count: Some(2),
        deadline: 10 * SECOND,
        ..JobScript::new("set", SHAPE, BankSet::with_all(3).iter())
    });
    simulation.run_for(7 * SECOND);
    let content = simulation.get_job_content("set");
    simulation.delete_public_blob(content.tables[1]);
    simulation.run_for(15 * SECOND);
    assert_eq!(simulation.count_stored_blobs(is_result), 4);
    simulation.delete_public_blob(content.program);
    simulation.run_for(15 * SECOND);
    assert_eq!(fetch_state(simulation, "set")?, JobState::Failed);

    simulation.start_party_changes(&[rekey_parties([0])]);
    simulation.run_for(TIMEOUT);
    assert_eq!(simulation.list_unerased_machines(), PartySet::with_all(4));
    for digest in content.tables.into_iter().chain([content.program]) {
        simulation.restore_public_blob(digest);
    }
    wait_for_retirement(simulation, 1, PartySet::default())?;
    simulation.run_for(10 * SECOND);
    assert_eq!(fetch_state(simulation, "set")?, JobState::Failed);
    assert_eq!(simulation.count_stored_blobs(is_result), 4);
    Ok(())
}
