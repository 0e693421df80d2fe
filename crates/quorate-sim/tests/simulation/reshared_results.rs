//! Results that outlast the parties that have computed them.

use std::time::Duration;

use quorate_math::SharingParameters;
use quorate_protocol::message::{DirectoryMessage, Message};
use quorate_protocol::results::ResultMessage;
use quorate_sim::history::FaultKind;
use quorate_sim::party_changes::PartyChange;
use quorate_sim::{ClusterConfig, Simulation};
use quorate_types::ids::PartySet;

use crate::common::{TestResult, select_parties, start_cluster};
use crate::party_changes::{
    SECOND, TIMEOUT, finish_run, rekey_parties, start_job, wait_for_retirement,
};

const JOB_COUNT: usize = 2;

/// Returns a cluster with one archived result, and one that is not archived yet.
fn compute_results(party_count: usize, seed: u64) -> TestResult<Simulation> {
    let parameters =
        SharingParameters::with_default_threshold(party_count).expect("the size is allowed");
    let mut config = ClusterConfig::new(parameters);
    config.directory.archive_delay = 20 * SECOND;
    let mut simulation = start_cluster(config, seed)?;
    start_job(&mut simulation, "archived", Duration::ZERO);
    simulation.run_until("the job is archived", TIMEOUT, |simulation| {
        (PartySet::with_all(party_count).iter())
            .filter_map(|party| simulation.get_statistics(party))
            .all(|statistics| statistics.archived_job_count == 1)
    })?;
    start_job(&mut simulation, "recent", Duration::ZERO);
    simulation.run_until("the job ends", TIMEOUT, |simulation| {
        simulation.count_results() == JOB_COUNT
    })?;
    Ok(simulation)
}

fn replace_parties(removed: PartySet, added: PartySet, threshold: usize) -> PartyChange {
    PartyChange {
        removed,
        added,
        threshold: Some(threshold),
        ..PartyChange::default()
    }
}

/// Lets only `receivers` hear the announcements of a resharing.
fn restrict_announcements(simulation: &mut Simulation, receivers: PartySet) {
    simulation.set_filtered_receivers(PartySet::with_all(4) - receivers);
    simulation.set_message_filter(|_, message| {
        if matches!(message, Message::Directory(DirectoryMessage::Resharing(_))) {
            *message = ResultMessage::Holdings(Vec::new()).into();
        }
    });
}

#[test]
fn results_are_readable_after_disjoint_parties_and_other_thresholds_have_held_them() -> TestResult {
    let simulation = &mut compute_results(7, 1)?;
    let [first, last, none] = [0..4, 4..7, 0..0].map(select_parties);
    simulation.start_party_changes(&[
        replace_parties(last, none, 1),
        replace_parties(first, last, 1),
        replace_parties(none, first, 3),
    ]);
    wait_for_retirement(simulation, 3, none)?;
    finish_run(simulation, JOB_COUNT)
}

#[test]
#[ignore = "second tier"]
fn results_cross_thirteen_parties_in_both_directions() -> TestResult {
    let simulation = &mut compute_results(14, 2)?;
    let [first, none] = [0..1, 0..0].map(select_parties);
    simulation.start_party_changes(&[replace_parties(first, none, 4)]);
    wait_for_retirement(simulation, 1, none)?;
    start_job(simulation, "with-prss", Duration::ZERO);
    simulation.run_until("the job ends", TIMEOUT, |simulation| {
        simulation.count_results() > JOB_COUNT
    })?;
    simulation.start_party_changes(&[replace_parties(none, first, 5)]);
    wait_for_retirement(simulation, 2, none)?;
    finish_run(simulation, JOB_COUNT + 1)
}

#[test]
fn a_bare_old_quorum_repairs_its_shares_and_deals_them() -> TestResult {
    let (simulation, absent) = (&mut compute_results(7, 3)?, select_parties([0, 3]));
    let wipe = simulation.start_fault(FaultKind::LostDisk, select_parties([1, 6]));
    let outage = simulation.start_fault(FaultKind::Kill, absent);
    simulation.end_fault(wipe);
    simulation.start_party_changes(&[replace_parties(absent, PartySet::default(), 2)]);
    wait_for_retirement(simulation, 1, absent)?;
    simulation.end_fault(outage);
    finish_run(simulation, JOB_COUNT)
}

#[test]
fn the_old_shares_stay_while_a_quorum_has_files_of_different_sharings() -> TestResult {
    let (simulation, all) = (&mut compute_results(4, 4)?, PartySet::with_all(4));
    simulation.start_party_changes(&[rekey_parties([0])]);
    for party in [0, 1, 2, 3] {
        restrict_announcements(simulation, select_parties([party]));
        simulation.run_for(25 * SECOND);
        assert_eq!(simulation.list_unerased_machines(), all, "party {party}");
        let fault = simulation.start_fault(FaultKind::Kill, all);
        simulation.end_fault(fault);
    }
    restrict_announcements(simulation, all);
    wait_for_retirement(simulation, 1, PartySet::default())?;
    finish_run(simulation, JOB_COUNT)
}

#[test]
fn a_bare_new_quorum_survives_a_lost_disk_right_after_the_retirement() -> TestResult {
    let (simulation, absent) = (&mut compute_results(4, 5)?, select_parties([3]));
    let outage = simulation.start_fault(FaultKind::Kill, absent);
    simulation.start_party_changes(&[rekey_parties([0])]);
    wait_for_retirement(simulation, 1, absent)?;
    let wipe = simulation.start_fault(FaultKind::LostDisk, select_parties([1]));
    [wipe, outage]
        .into_iter()
        .for_each(|fault| simulation.end_fault(fault));
    finish_run(simulation, JOB_COUNT)
}

/// Starts a fault at each hop after the first announcement. `absent` parties stop then, and return after the retirement.
fn interrupt_each_hop(kind: FaultKind, parties: PartySet, absent: PartySet) -> TestResult {
    for step in 0..10 {
        let simulation = &mut compute_results(4, step.into())?;
        let (sender, receiver) = std::sync::mpsc::channel();
        simulation.set_message_filter(move |_, message| {
            if matches!(message, Message::Directory(DirectoryMessage::Resharing(_))) {
                _ = sender.send(());
            }
        });
        simulation.start_party_changes(&[rekey_parties([0])]);
        simulation.run_until("the resharing starts", TIMEOUT, |_| {
            receiver.try_recv().is_ok()
        })?;
        simulation.take_backup(parties);
        simulation.run_for(step * SECOND / 14);
        let fault = simulation.start_fault(kind, parties);
        let outage = simulation.start_fault(FaultKind::Kill, absent);
        simulation.run_for(2 * SECOND);
        simulation.end_fault(fault);
        let retirement = wait_for_retirement(simulation, 1, absent);
        simulation.end_fault(outage);
        (retirement.and_then(|()| finish_run(simulation, JOB_COUNT)))
            .inspect_err(|_| eprintln!("{kind:?} was at step {step}"))?;
    }
    Ok(())
}

#[test]
#[ignore = "second tier"]
fn a_fault_of_all_parties_of_which_one_stays_down_only_delays_the_resharing() -> TestResult {
    let kinds = [
        FaultKind::PowerLoss,
        FaultKind::FullDisk,
        FaultKind::DiskErrors,
    ];
    (kinds.into_iter())
        .try_for_each(|kind| interrupt_each_hop(kind, select_parties(0..3), select_parties([3])))
}

#[test]
#[ignore = "second tier"]
fn a_damaged_party_only_delays_the_resharing() -> TestResult {
    let kinds = [
        FaultKind::LostVolume,
        FaultKind::RestoredMachine,
        FaultKind::CorruptedMemory,
    ];
    (kinds.into_iter())
        .try_for_each(|kind| interrupt_each_hop(kind, select_parties([1]), PartySet::default()))
}
