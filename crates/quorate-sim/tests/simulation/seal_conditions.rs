//! A change of the parties must not stop a cluster whose quorum is healthy.

use std::time::Duration;

use quorate_protocol::message::Message;
use quorate_protocol::results::ResultMessage;
use quorate_sim::history::FaultKind;
use quorate_sim::{JobScript, Scenario, Simulation};
use quorate_types::ids::{BankSet, PartyId, PartySet, encode_value};

use crate::common::{TestResult, select_parties};
use crate::party_changes::{
    SECOND, SHAPE, TIMEOUT, finish_run, rekey_parties, replace_parties, start_job, start_parties,
    start_with_spares, wait_for_retirement,
};

pub fn run_job(simulation: &mut Simulation, id: &str) -> TestResult {
    let expected_count = simulation.count_results() + 1;
    start_job(simulation, id, Duration::ZERO);
    simulation.run_until("the job ends", TIMEOUT, |simulation| {
        simulation.count_results() == expected_count
    })
}

fn wait_for_decision(simulation: &mut Simulation) -> TestResult {
    simulation.run_until("the change is decided", TIMEOUT, |simulation| {
        simulation.get_latest_roster().get_version() == 1
    })
}

pub fn is_sealed(simulation: &Simulation) -> bool {
    (simulation.get_statistics(PartyId(0))).is_some_and(|statistics| statistics.is_sealed)
}

#[test]
fn a_change_is_neither_decided_nor_sealed_while_its_quorum_needs_a_full_disk() -> TestResult {
    let (mut simulation, spares) = start_with_spares(3, 3, 1)?;
    let (simulation, full_machine) = (&mut simulation, spares.iter().take(1).collect());
    let fault = simulation.start_fault(FaultKind::FullDisk, full_machine);
    simulation.start_party_changes(&[replace_parties(select_parties(0..3), spares)]);
    simulation.run_for(15 * SECOND);
    assert_eq!(simulation.get_latest_roster().get_version(), 0);
    simulation.end_fault(fault);
    wait_for_decision(simulation)?;

    let fault = simulation.start_fault(FaultKind::FullDisk, full_machine);
    simulation.run_for(15 * SECOND);
    assert!(!is_sealed(simulation));
    run_job(simulation, "meanwhile")?;
    simulation.end_fault(fault);
    wait_for_retirement(simulation, 1, PartySet::default())?;
    finish_run(simulation, 1)
}

#[test]
fn disks_that_are_replaced_before_the_seal_start_the_new_epoch_with_a_bare_quorum() -> TestResult {
    let (mut simulation, spares) = start_with_spares(4, 2, 2)?;
    let simulation = &mut simulation;
    simulation.start_party_changes(&[replace_parties(select_parties([2, 3]), spares)]);
    wait_for_decision(simulation)?;
    let outages = Vec::from_iter(
        (spares.iter())
            .map(|spare| simulation.start_fault(FaultKind::Kill, select_parties([spare.0]))),
    );
    for party in [0, 1] {
        simulation.run_for(10 * SECOND);
        let fault = simulation.start_fault(FaultKind::LostDisk, select_parties([party]));
        simulation.end_fault(fault);
    }
    simulation.run_for(10 * SECOND);
    assert!(!is_sealed(simulation));
    simulation.end_fault(outages[0]);
    wait_for_retirement(simulation, 1, spares)?;
    run_job(simulation, "afterwards")?;
    simulation.end_fault(outages[1]);
    finish_run(simulation, 1)
}

#[test]
#[ignore = "second tier"]
fn disks_that_are_lost_after_the_decision_only_delay_the_seal() -> TestResult {
    ([125_000_100, 1_140_625_225].into_iter())
        .try_for_each(|seed| Scenario::from_seed(seed).run_simulation().map(drop))
}

#[test]
fn the_last_announcement_of_a_stopped_party_completes_no_quorum_for_the_seal() -> TestResult {
    let (mut simulation, spares) = start_with_spares(3, 3, 3)?;
    let simulation = &mut simulation;
    simulation.start_party_changes(&[replace_parties(select_parties(0..3), spares)]);
    wait_for_decision(simulation)?;
    let first_outage = simulation.start_fault(FaultKind::Kill, select_parties([4]));
    simulation.run_for(10 * SECOND);
    let second_outage = simulation.start_fault(FaultKind::Kill, select_parties([6]));
    simulation.end_fault(first_outage);
    simulation.run_for(10 * SECOND);
    assert!(!is_sealed(simulation));
    simulation.end_fault(second_outage);
    wait_for_retirement(simulation, 1, PartySet::default())
}

/// Replaces each nonce that party 0 sends, and drops the true nonces of the other parties.
fn forge_nonces(sender: PartyId, message: &mut Message) {
    // The length of a register's value, and the tag of `Some`.
    const PREFIX: [u8; 2] = [33, 1];
    const FORGED_NONCE: [u8; 32] = [7; 32];
    let Message::Register(inner) = message else {
        return;
    };
    let original = encode_value(inner);
    let mut forged = original.clone();
    for (index, window) in original.windows(34).enumerate() {
        if window.starts_with(&PREFIX) && forged[index..].starts_with(&PREFIX) {
            forged[index + 2..][..32].copy_from_slice(&FORGED_NONCE);
        }
    }
    match postcard::from_bytes(&forged) {
        Ok(value) if sender == PartyId(0) || forged == original => *inner = value,
        _ => *message = ResultMessage::Holdings(Vec::new()).into(),
    }
}

#[test]
fn one_party_cannot_void_the_nonces_of_the_new_parties() -> TestResult {
    let simulation = &mut start_parties(4, 5)?;
    simulation.start_party_changes(&[rekey_parties([1])]);
    wait_for_decision(simulation)?;
    simulation.set_filtered_receivers(select_parties(1..4));
    simulation.set_message_filter(forge_nonces);
    simulation.run_until("the epoch is sealed", TIMEOUT, is_sealed)?;
    simulation.run_for(SECOND);
    simulation.set_message_filter(|_, _| {});
    wait_for_retirement(simulation, 1, PartySet::default())
}

/// Stops n-(2t+1) of 8 parties during `change_count` changes, and then lets them replace t other parties.
fn replace_crashed_parties(change_count: u8, stops_after_decision: bool) -> TestResult {
    let (simulation, absent) = (&mut start_parties(8, 4)?, select_parties(5..8));
    run_job(simulation, "before")?;
    let changes = Vec::from_iter((0..change_count).map(|party| rekey_parties([party])));
    simulation.start_party_changes(&changes);
    if stops_after_decision {
        wait_for_decision(simulation)?;
        simulation.run_for(SECOND / 2);
    }
    let outage = simulation.start_fault(FaultKind::Kill, absent);
    wait_for_retirement(simulation, change_count.into(), absent)?;
    let crash = simulation.start_fault(FaultKind::Kill, select_parties([3, 4]));
    simulation.end_fault(outage);
    run_job(simulation, "afterwards")?;
    simulation.end_fault(crash);
    finish_run(simulation, 2)
}

#[test]
#[ignore = "second tier"]
fn parties_that_were_stopped_during_changes_restore_a_quorum() -> TestResult {
    replace_crashed_parties(1, false)?;
    replace_crashed_parties(2, false)
}

#[test]
#[ignore = "second tier"]
fn parties_that_were_stopped_after_opening_their_new_stores_restore_a_quorum() -> TestResult {
    replace_crashed_parties(1, true)
}

#[test]
#[ignore = "second tier"]
fn parties_that_were_stopped_before_writing_their_nonces_restore_a_quorum() -> TestResult {
    let (simulation, absent) = (&mut start_parties(8, 4)?, select_parties(5..8));
    run_job(simulation, "before")?;
    // Records are refused only under two such faults.
    let full_disks = [FaultKind::FullDisk; 2].map(|kind| simulation.start_fault(kind, absent));
    simulation.start_party_changes(&[rekey_parties([0])]);
    wait_for_decision(simulation)?;
    simulation.run_for(SECOND / 2);
    let outage = simulation.start_fault(FaultKind::Kill, absent);
    for fault in full_disks {
        simulation.end_fault(fault);
    }
    wait_for_retirement(simulation, 1, absent)?;
    let crash = simulation.start_fault(FaultKind::Kill, select_parties([3, 4]));
    simulation.end_fault(outage);
    run_job(simulation, "afterwards")?;
    simulation.end_fault(crash);
    finish_run(simulation, 2)
}

/// Returns whether a job with inputs from before a change ends, after the three of 8 parties that have missed the
/// change have replaced `crashed_count` others.
fn finish_with_moved_inputs(crashed_count: u8) -> TestResult<bool> {
    let (simulation, absent) = (&mut start_parties(8, 4)?, select_parties(5..8));
    let mut job = JobScript::new("open", SHAPE, BankSet::with_all(8).iter());
    (job.deadline, job.submissions[0].delay) = (2 * TIMEOUT, TIMEOUT);
    simulation.start_job(job);
    simulation.run_for(5 * SECOND);
    let outage = simulation.start_fault(FaultKind::Kill, absent);
    simulation.start_party_changes(&[rekey_parties([1])]);
    wait_for_retirement(simulation, 1, absent)?;
    simulation.start_fault(FaultKind::Kill, select_parties(5 - crashed_count..5));
    simulation.end_fault(outage);
    simulation.run_for(2 * TIMEOUT);
    Ok(simulation.count_results() == 1)
}

#[test]
#[ignore = "second tier"]
#[should_panic(expected = "the quorum has only t holders of the moved inputs")]
fn a_bare_quorum_with_the_parties_that_missed_a_change_runs_a_job_with_moved_inputs() {
    assert!(finish_with_moved_inputs(2).unwrap());
    assert!(
        finish_with_moved_inputs(3).unwrap(),
        "the quorum has only t holders of the moved inputs"
    );
}
