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
use quorate_types::time::Timestamp;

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

/// Returns the `finished_at` of a job at its end, after every disk is replaced, and after a change of the parties.
fn list_end_times() -> TestResult<[Timestamp; 3]> {
    let simulation = &mut start_parties(4, 1)?;
    let fetch_end_time = |simulation: &mut Simulation| -> TestResult<Timestamp> {
        let id = "job".parse().expect("the ID is valid");
        let status = simulation.fetch_status(id, TIMEOUT)?;
        Ok(status.finished_at.expect("the job has ended"))
    };
    start_job(simulation, "job", Duration::ZERO);
    simulation.run_for(10 * SECOND);
    let original_time = fetch_end_time(simulation)?;
    for party in 0..4 {
        let fault = simulation.start_fault(FaultKind::LostVolume, select_parties([party]));
        simulation.end_fault(fault);
        simulation.run_for(5 * SECOND);
    }
    let repaired_time = fetch_end_time(simulation)?;
    simulation.start_party_changes(&[rekey_parties([0])]);
    wait_for_retirement(simulation, 1, PartySet::default())?;
    Ok([original_time, repaired_time, fetch_end_time(simulation)?])
}

#[test]
fn a_change_keeps_the_end_time_of_a_job_that_its_parties_have_recovered() {
    let [original_time, repaired_time, changed_time] = list_end_times().unwrap();
    assert!(repaired_time - original_time < SECOND);
    let error = changed_time - original_time;
    assert!(
        error < SECOND,
        "the change has moved finished_at by {error:?}"
    );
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

/// Starts `party_count` parties, and returns the machines of `spare_count` further banks too.
pub fn start_with_spares(
    party_count: u8,
    spare_count: u8,
    seed: u64,
) -> TestResult<(Simulation, PartySet)> {
    let parameters = SharingParameters::with_default_threshold(party_count.into());
    let config = ClusterConfig {
        bank_count: (party_count + spare_count).into(),
        has_spare_machines: true,
        ..ClusterConfig::new(parameters.expect("the size is allowed"))
    };
    let spares = select_parties(party_count + 1..=party_count + spare_count);
    Ok((start_cluster(config, seed)?, spares))
}

/// Creates a job to which all banks but the first submit now, and that one after `delay`.
fn start_waiting_job(simulation: &mut Simulation, id: &str, delay: Duration) {
    let mut script = JobScript::new(id, SHAPE, simulation.get_latest_roster().get_banks().iter());
    script.submissions[0].delay = delay;
    simulation.start_job(script);
}

pub fn replace_parties(removed: PartySet, added: PartySet) -> PartyChange {
    PartyChange {
        removed,
        added,
        ..PartyChange::default()
    }
}

#[test]
fn new_machines_replace_all_parties_although_one_reaches_a_single_old_party() -> TestResult {
    let (mut simulation, spares) = start_with_spares(3, 3, 7)?;
    start_job(&mut simulation, "finished", Duration::ZERO);
    start_waiting_job(&mut simulation, "open", 25 * SECOND);
    simulation.run_for(5 * SECOND);
    for link in [[0, 4], [1, 4], [0, 5], [4, 5]] {
        simulation.start_fault(FaultKind::LinkCut, select_parties(link));
    }
    simulation.start_party_changes(&[replace_parties(select_parties(0..3), spares)]);
    wait_for_retirement(&mut simulation, 1, PartySet::default())?;
    finish_run(&mut simulation, 2)
}

#[test]
fn a_change_is_not_decided_while_its_new_parties_cannot_reach_each_other() -> TestResult {
    let (mut simulation, spares) = start_with_spares(3, 3, 8)?;
    let fault = simulation.start_fault(FaultKind::LinkCut, spares);
    simulation.start_party_changes(&[replace_parties(select_parties(0..3), spares)]);
    simulation.run_for(15 * SECOND);
    assert_eq!(simulation.get_latest_roster().get_version(), 0);
    simulation.end_fault(fault);
    wait_for_retirement(&mut simulation, 1, PartySet::default())
}

#[test]
fn the_old_parties_run_new_jobs_while_those_of_a_decided_change_are_absent() -> TestResult {
    let (mut simulation, spares) = start_with_spares(3, 3, 9)?;
    simulation.start_party_changes(&[replace_parties(select_parties(0..3), spares)]);
    simulation.run_until("the change is decided", TIMEOUT, |simulation| {
        simulation.get_latest_roster().get_version() == 1
    })?;
    let fault = simulation.start_fault(FaultKind::Kill, spares);
    simulation.run_for(3 * SECOND);
    start_job(&mut simulation, "meanwhile", Duration::ZERO);
    simulation.run_until("the job ends", TIMEOUT, |simulation| {
        simulation.count_results() == 1
    })?;
    simulation.end_fault(fault);
    wait_for_retirement(&mut simulation, 1, PartySet::default())?;
    finish_run(&mut simulation, 1)
}

#[test]
fn a_cancellation_that_meets_the_seal_takes_effect_in_the_next_epoch() -> TestResult {
    let simulation = &mut start_parties(4, 13)?;
    for step in 0..40 {
        let script = JobScript::new(&format!("job-{step}"), SHAPE, std::iter::empty());
        simulation.start_job(JobScript {
            cancel_delay: Some(SECOND + step * SECOND / 8),
            ..script
        });
    }
    simulation.start_party_changes(&[rekey_parties([0])]);
    wait_for_retirement(simulation, 1, PartySet::default())?;
    finish_run(simulation, 0)
}

#[test]
fn one_of_two_approved_changes_takes_effect() -> TestResult {
    let (mut simulation, spares) = start_with_spares(4, 2, 10)?;
    start_waiting_job(&mut simulation, "open", 15 * SECOND);
    let changes = (spares.iter().zip(0..))
        .map(|(spare, party)| replace_parties(select_parties([party]), select_parties([spare.0])));
    simulation.start_competing_changes(&Vec::from_iter(changes));
    wait_for_retirement(&mut simulation, 1, PartySet::default())?;
    finish_run(&mut simulation, 1)?;
    assert_eq!(simulation.get_latest_roster().get_version(), 1);
    Ok(())
}

#[test]
fn a_result_with_the_fewest_inputs_outlasts_a_higher_threshold() -> TestResult {
    let simulation = &mut start_parties(7, 11)?;
    let script = JobScript::new("minimal", SHAPE, BankSet::with_all(4).iter());
    simulation.start_job(JobScript {
        deadline: 4 * SECOND,
        ..script
    });
    simulation.run_until("the job ends", TIMEOUT, |simulation| {
        simulation.count_results() == 1
    })?;
    simulation.start_party_changes(&[PartyChange {
        threshold: Some(3),
        ..PartyChange::default()
    }]);
    wait_for_retirement(simulation, 1, PartySet::default())?;
    finish_run(simulation, 1)
}

#[test]
#[ignore = "second tier"]
fn inputs_and_results_cross_13_parties_in_both_directions() -> TestResult {
    let ((mut simulation, spare), none) = (start_with_spares(13, 1, 12)?, PartySet::default());
    for (id, seconds) in [("prss", 0), ("dealt", 15), ("prss-again", 45)] {
        start_waiting_job(&mut simulation, id, seconds * SECOND);
    }
    for (change, version) in [replace_parties(none, spare), replace_parties(spare, none)]
        .into_iter()
        .zip(1..)
    {
        simulation.run_until("a job ends", TIMEOUT, |simulation| {
            simulation.count_results() == version as usize
        })?;
        simulation.start_party_changes(&[change]);
        wait_for_retirement(&mut simulation, version, none)?;
        assert_eq!(
            simulation.get_latest_roster().get_parameters().is_dealt,
            version == 1
        );
    }
    finish_run(&mut simulation, 3)
}

#[test]
#[ignore = "long search"]
fn exhaustive_faults_at_each_step_of_replacing_all_parties_only_delay_it() -> TestResult {
    let faults = [
        (FaultKind::PowerLoss, select_parties(0..4)),
        (FaultKind::PowerLoss, select_parties(5..9)),
        (FaultKind::LostVolume, select_parties([1, 6])),
        (FaultKind::Partition, select_parties(5..9)),
    ];
    for (step, (kind, machines)) in (0..50u32).flat_map(|step| faults.map(|fault| (step, fault))) {
        let (mut simulation, spares) = start_with_spares(4, 4, step.into())?;
        start_job(&mut simulation, "running", Duration::ZERO);
        start_waiting_job(&mut simulation, "open", 30 * SECOND);
        simulation.start_party_changes(&[replace_parties(select_parties(0..4), spares)]);
        simulation.run_for(SECOND * step / 5);
        let fault = simulation.start_fault(kind, machines);
        simulation.run_for(SECOND * (step % 3) * 3);
        simulation.end_fault(fault);
        wait_for_retirement(&mut simulation, 1, PartySet::default())
            .and_then(|()| finish_run(&mut simulation, 2))
            .inspect_err(|_| eprintln!("{kind:?} of {machines:?} was at step {step}"))?;
    }
    Ok(())
}

#[test]
#[ignore = "second tier"]
fn an_occurrence_can_be_restated_before_its_result_has_moved() -> TestResult {
    ([87, 157].into_iter()).try_for_each(|offset| {
        Scenario::from_seed(FIRST_EPOCH_SEED + offset)
            .run_simulation()
            .map(drop)
    })
}
