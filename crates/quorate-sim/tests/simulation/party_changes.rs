//! Parties that leave, return and change their keys or their threshold.

use std::time::Duration;

use quorate_math::SharingParameters;
use quorate_sim::history::{EventKind, FaultKind, SubmitOutcome};
use quorate_sim::oracle::ReportShape;
use quorate_sim::party_changes::PartyChange;
use quorate_sim::{
    ClusterConfig, FIRST_DEALT_SEED, FIRST_EPOCH_SEED, JobScript, Scenario, Simulation,
};
use quorate_types::ids::{BankSet, PartyId, PartySet};

use crate::common::{TestResult, select_parties, start_cluster};

pub const SECOND: Duration = Duration::from_secs(1);
pub const TIMEOUT: Duration = Duration::from_secs(60);
pub const SHAPE: ReportShape = ReportShape {
    counterparty_count: 4,
    top_count: 2,
};

pub fn start_parties(party_count: usize, seed: u64) -> TestResult<Simulation> {
    let parameters =
        SharingParameters::with_default_threshold(party_count).expect("the size is allowed");
    start_cluster(ClusterConfig::new(parameters), seed)
}

/// Creates a job now, to which all banks submit after `delay`.
pub fn start_job(simulation: &mut Simulation, id: &str, delay: Duration) {
    let banks = BankSet::with_all(simulation.get_latest_roster().get_bank_count());
    let mut script = JobScript::new(id, SHAPE, banks.iter());
    script
        .submissions
        .iter_mut()
        .for_each(|submission| submission.delay = delay);
    simulation.start_job(script);
}

pub fn rekey_parties(parties: impl IntoIterator<Item = u8>) -> PartyChange {
    PartyChange {
        rekeyed: select_parties(parties),
        ..PartyChange::default()
    }
}

/// Runs until the roster has `version`, and only `absent` machines have an earlier store.
pub fn wait_for_retirement(
    simulation: &mut Simulation,
    version: u32,
    absent: PartySet,
) -> TestResult {
    simulation.run_until("the old epoch retires", TIMEOUT, |simulation| {
        simulation.get_latest_roster().get_version() == version
            && (simulation.list_unerased_machines() - absent).is_empty()
    })
}

pub fn finish_run(simulation: &mut Simulation, job_count: usize) -> TestResult {
    simulation.finish_run()?;
    assert_eq!(simulation.count_results(), 2 * job_count);
    simulation.run_until("the parties are repaired", TIMEOUT, Simulation::is_repaired)
}

#[test]
fn a_bare_quorum_removes_the_absent_parties_and_hands_over_an_open_job() -> TestResult {
    let (simulation, absent) = (&mut start_parties(7, 1)?, select_parties([0, 3]));
    start_job(simulation, "open", 20 * SECOND);
    let fault = simulation.start_fault(FaultKind::Kill, absent);
    simulation.start_party_changes(&[PartyChange {
        removed: absent,
        threshold: Some(2),
        ..PartyChange::default()
    }]);
    wait_for_retirement(simulation, 1, absent)?;
    simulation.end_fault(fault);
    finish_run(simulation, 1)
}

#[test]
fn a_party_that_has_slept_through_three_changes_joins_the_last_epoch() -> TestResult {
    let (simulation, sleeper) = (&mut start_parties(4, 2)?, select_parties([3]));
    let fault = simulation.start_fault(FaultKind::Kill, sleeper);
    simulation.start_party_changes(&[0, 1, 2].map(|party| rekey_parties([party])));
    wait_for_retirement(simulation, 3, sleeper)?;
    simulation.end_fault(fault);
    wait_for_retirement(simulation, 3, PartySet::default())?;
    let fault = simulation.start_fault(FaultKind::Kill, select_parties([0]));
    start_job(simulation, "late", Duration::ZERO);
    simulation.run_until("the job ends", TIMEOUT, |simulation| {
        simulation.count_results() == 1
    })?;
    simulation.end_fault(fault);
    finish_run(simulation, 1)
}

/// Injects a fault at each step of a change that removes party 0, and of one that adds it again.
fn interrupt_each_step(kind: FaultKind, parties: PartySet) -> TestResult {
    for step in 0..40 {
        let (simulation, first) = (&mut start_parties(4, step.into())?, select_parties([0]));
        start_job(simulation, "open", 40 * SECOND);
        let [removal, addition] =
            [(first, PartySet::default()), (PartySet::default(), first)].map(|(removed, added)| {
                PartyChange {
                    removed,
                    added,
                    ..PartyChange::default()
                }
            });
        simulation.start_party_changes(&[removal, addition]);
        simulation.run_for(step * SECOND / 3);
        simulation.take_backup(parties);
        simulation.run_for(2 * SECOND);
        let fault = simulation.start_fault(kind, parties);
        simulation.end_fault(fault);
        wait_for_retirement(simulation, 2, PartySet::default())
            .and_then(|()| finish_run(simulation, 1))
            .inspect_err(|_| eprintln!("the fault was at step {step}"))?;
    }
    Ok(())
}

#[test]
#[ignore = "second tier"]
fn a_power_loss_of_all_parties_at_any_step_only_delays_a_change() -> TestResult {
    interrupt_each_step(FaultKind::PowerLoss, select_parties(0..4))
}

#[test]
#[ignore = "second tier"]
fn a_lost_disk_at_any_step_only_delays_a_change() -> TestResult {
    interrupt_each_step(FaultKind::LostVolume, select_parties([1]))
}

#[test]
#[ignore = "second tier"]
fn a_restored_backup_at_any_step_only_delays_a_change() -> TestResult {
    interrupt_each_step(FaultKind::RestoredDisk, select_parties([1]))
}

#[test]
fn a_bank_that_is_cut_off_with_its_party_uploads_nothing_for_the_old_parties() -> TestResult {
    let (simulation, isolated) = (&mut start_parties(4, 3)?, select_parties([3]));
    let mut script = JobScript::new("open", SHAPE, BankSet::with_all(4).iter());
    for (submission, seconds) in script.submissions.iter_mut().zip([30, 30, 30, 20]) {
        submission.delay = seconds * SECOND;
    }
    simulation.start_job(script);
    simulation.start_party_changes(&[rekey_parties([0])]);
    simulation.run_for(3 * SECOND / 2);
    let fault = simulation.start_fault(FaultKind::Partition, isolated);
    simulation.run_for(25 * SECOND);
    assert_eq!(simulation.list_unerased_machines(), isolated);
    let is_upload = |kind: &_| matches!(kind, EventKind::MaskedValueSeen { label, .. } if label.contains("bundle"));
    assert_eq!(simulation.count_events(is_upload), 0);
    simulation.end_fault(fault);
    finish_run(simulation, 1)?;
    assert!(simulation.count_events(is_upload) >= 4);
    Ok(())
}

#[test]
fn submissions_that_the_seal_delays_beyond_their_deadline_are_saved_within_5_seconds() -> TestResult
{
    let run_job = |delay, deadline| -> TestResult<Simulation> {
        let mut simulation = start_parties(7, 4)?;
        simulation.start_fault(FaultKind::Kill, select_parties([5, 6]));
        let mut script = JobScript::new("open", SHAPE, BankSet::with_all(7).iter());
        script
            .submissions
            .iter_mut()
            .for_each(|submission| submission.delay = delay);
        simulation.start_job(JobScript { deadline, ..script });
        simulation.start_party_changes(&[rekey_parties([0])]);
        Ok(simulation)
    };
    let is_created = |kind: &_| matches!(kind, EventKind::JobCreated { .. });
    let mut probe = run_job(TIMEOUT, TIMEOUT)?;
    let opened_at = probe.get_time();
    probe.run_until("the job is created", TIMEOUT, |probe| {
        probe.count_events(is_created) > 0
    })?;
    let created_at = probe.get_time();
    probe.run_until("the epoch is sealed", TIMEOUT, |probe| {
        (probe.get_statistics(PartyId(0))).is_some_and(|statistics| statistics.is_sealed)
    })?;
    let sealed_at = probe.get_time();

    let simulation = &mut run_job(sealed_at - created_at, sealed_at - opened_at + SECOND)?;
    simulation.run_for(sealed_at - opened_at + 5 * SECOND);
    let is_saved = |kind: &_| matches!(kind, EventKind::SubmitEnded(_, SubmitOutcome::Saved));
    assert_eq!(simulation.count_events(is_saved), 7);
    simulation.finish_run()?;
    assert_eq!(simulation.count_results(), 2);
    Ok(())
}

#[test]
fn a_change_waits_while_a_job_needs_the_input_of_a_bank_that_has_not_approved() -> TestResult {
    let (simulation, silent) = (&mut start_parties(4, 5)?, select_parties([3]));
    let mut script = JobScript::new("open", SHAPE, BankSet::with_all(4).iter());
    script.submissions[0].delay = 20 * SECOND;
    simulation.start_job(script);
    simulation.run_for(5 * SECOND);
    let fault = simulation.start_fault(FaultKind::Partition, silent);
    simulation.start_party_changes(&[rekey_parties([1])]);
    simulation.run_for(14 * SECOND);
    assert_eq!(simulation.get_latest_roster().get_version(), 0);
    wait_for_retirement(simulation, 1, silent)?;
    simulation.end_fault(fault);
    finish_run(simulation, 1)
}

#[test]
#[ignore = "second tier"]
fn a_sealed_party_that_has_restarted_does_not_deny_a_job_of_the_next_epoch() -> TestResult {
    (Scenario::from_seed(FIRST_DEALT_SEED + FIRST_EPOCH_SEED + 57).run_simulation()).map(drop)
}

#[test]
#[ignore = "second tier"]
fn random_changes_keep_every_promise() -> TestResult {
    (FIRST_EPOCH_SEED..FIRST_EPOCH_SEED + 10).try_for_each(|seed| {
        let outcome = Scenario::from_seed(seed).run_simulation().map(drop);
        outcome.inspect_err(|_| eprintln!("seed {seed} failed"))
    })
}

#[test]
fn a_cut_link_within_a_bare_quorum_only_delays_a_change() -> TestResult {
    let simulation = &mut start_parties(3, 6)?;
    simulation.start_fault(FaultKind::LinkCut, select_parties([0, 1]));
    simulation.start_party_changes(&[rekey_parties([2])]);
    wait_for_retirement(simulation, 1, PartySet::default())
}
