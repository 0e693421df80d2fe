//! Saved and carried inputs that move to the parties of a new epoch.

use std::time::Duration;

use quorate_math::{Field, SharingParameters};
use quorate_sim::history::{EventKind, FaultKind, SubmitOutcome};
use quorate_sim::oracle::ReportShape;
use quorate_sim::party_changes::PartyChange;
use quorate_sim::random_program::RandomProgram;
use quorate_sim::{ClusterConfig, JobScript, Simulation};
use quorate_types::ids::{BankId, BankSet, PartyId, PartySet};

use crate::common::{TestResult, select_parties, start_cluster};
use crate::party_changes::{
    SECOND, SHAPE, TIMEOUT, finish_run, rekey_parties, start_parties, wait_for_retirement,
};

fn count_saved_inputs(simulation: &Simulation) -> usize {
    simulation.count_events(|kind| matches!(kind, EventKind::SubmitEnded(_, SubmitOutcome::Saved)))
}

pub fn wait_for_inputs(simulation: &mut Simulation, count: usize) -> TestResult {
    simulation.run_until("the inputs are saved", TIMEOUT, |simulation| {
        count_saved_inputs(simulation) >= count
    })
}

/// Returns a job to which bank 0 submits after `delay`, and all others at once.
pub fn build_open_job(id: &str, bank_count: usize, delay: Duration) -> JobScript {
    let mut script = JobScript::new(id, SHAPE, BankSet::with_all(bank_count).iter());
    (script.submissions[0].delay, script.deadline) = (delay, delay + TIMEOUT);
    script
}

/// Starts a report, a set and `program_count` programs in each field, which become due after `delay`. Returns their number.
fn save_inputs(
    simulation: &mut Simulation,
    program_count: usize,
    delay: Duration,
) -> TestResult<usize> {
    let bank_count = simulation.get_latest_roster().get_bank_count();
    let build_job =
        |name: &str| build_open_job(&format!("{name}-{}", delay.as_secs()), bank_count, delay);
    let mut scripts = vec![
        build_job("report"),
        JobScript {
            report_count: Some(2),
            ..build_job("set")
        },
    ];
    for field in [Field::Binary, Field::Prime] {
        let programs = (0..).map(|seed| RandomProgram { seed, bank_count });
        let programs = programs.filter(|program| program.build_program().get_field() == field);
        scripts.extend(programs.take(program_count).map(|program| JobScript {
            program: Some(program),
            ..build_job(&format!("program-{}", program.seed))
        }));
    }
    let (job_count, saved_count) = (scripts.len(), count_saved_inputs(simulation));
    scripts
        .into_iter()
        .for_each(|script| simulation.start_job(script));
    wait_for_inputs(simulation, saved_count + job_count * (bank_count - 1))?;
    Ok(job_count)
}

fn remove_and_add(parties: PartySet, thresholds: [Option<usize>; 2]) -> [PartyChange; 2] {
    [
        PartyChange {
            removed: parties,
            threshold: thresholds[0],
            ..PartyChange::default()
        },
        PartyChange {
            added: parties,
            threshold: thresholds[1],
            ..PartyChange::default()
        },
    ]
}

/// Saves inputs in the first two of three epochs, and uses some of them in each later one.
fn move_inputs_twice(
    party_count: usize,
    program_count: usize,
    changes: [PartyChange; 2],
) -> TestResult {
    let simulation = &mut start_parties(party_count, 1)?;
    let early_count = save_inputs(simulation, program_count, 20 * SECOND)?;
    let mut result_count = early_count + save_inputs(simulation, program_count, 50 * SECOND)?;
    simulation.start_party_changes(&changes[..1]);
    wait_for_retirement(simulation, 1, PartySet::default())?;
    assert_eq!(simulation.count_results(), 0);
    simulation.run_until("the early jobs end", TIMEOUT, |simulation| {
        simulation.count_results() == early_count
    })?;
    result_count += save_inputs(simulation, program_count, 25 * SECOND)?;
    simulation.start_party_changes(&changes[1..]);
    wait_for_retirement(simulation, 2, PartySet::default())?;
    assert_eq!(simulation.count_results(), early_count);
    finish_run(simulation, result_count)
}

#[test]
#[ignore = "second tier"]
fn inputs_move_to_a_lower_and_then_to_a_higher_threshold() -> TestResult {
    move_inputs_twice(
        5,
        2,
        remove_and_add(select_parties([0, 2]), [Some(1), Some(2)]),
    )
}

#[test]
#[ignore = "second tier"]
fn inputs_move_from_dealt_randomness_to_prss_and_back() -> TestResult {
    move_inputs_twice(14, 1, remove_and_add(select_parties([0]), [None; 2]))
}

#[test]
fn a_bare_quorum_moves_inputs_to_a_bare_quorum() -> TestResult {
    let (simulation, absent) = (&mut start_parties(7, 2)?, select_parties([1, 4]));
    let result_count = save_inputs(simulation, 1, 20 * SECOND)?;
    let fault = simulation.start_fault(FaultKind::Kill, absent);
    simulation.start_party_changes(&[rekey_parties([0, 2])]);
    wait_for_retirement(simulation, 1, absent)?;
    simulation.run_until("the jobs end", TIMEOUT, |simulation| {
        simulation.count_results() == result_count
    })?;
    simulation.end_fault(fault);
    finish_run(simulation, result_count)
}

#[test]
#[ignore = "second tier"]
fn reshared_inputs_survive_the_damage_of_every_disk_in_turn_and_a_further_change() -> TestResult {
    for kind in [FaultKind::LostVolume, FaultKind::RestoredDisk] {
        let simulation = &mut start_parties(5, 3)?;
        let result_count = save_inputs(simulation, 1, 100 * SECOND)?;
        simulation.start_party_changes(&[PartyChange {
            threshold: Some(2),
            ..rekey_parties(0..5)
        }]);
        simulation.run_for(3 * SECOND);
        simulation.take_backup(select_parties(0..5));
        wait_for_retirement(simulation, 1, PartySet::default())?;
        for parties in [[0, 1], [2, 3], [4, 0]] {
            let fault = simulation.start_fault(kind, select_parties(parties));
            simulation.end_fault(fault);
            simulation.run_until("the shares are repaired", TIMEOUT, Simulation::is_repaired)?;
        }
        simulation.start_party_changes(&[rekey_parties([1])]);
        wait_for_retirement(simulation, 2, PartySet::default())?;
        assert_eq!(simulation.count_results(), 0);
        finish_run(simulation, result_count)?;
    }
    Ok(())
}

#[test]
#[ignore = "second tier"]
fn a_fault_at_any_step_of_the_resharing_loses_no_input() -> TestResult {
    use FaultKind::{CorruptedMemory, FullDisk, LostVolume, PowerLoss};
    for (kind, parties) in [
        (PowerLoss, 0..4),
        (LostVolume, 1..2),
        (FullDisk, 1..3),
        (CorruptedMemory, 1..2),
    ] {
        for step in 0..24 {
            let simulation = &mut start_parties(4, step.into())?;
            simulation.start_job(build_open_job("open", 4, 50 * SECOND));
            wait_for_inputs(simulation, 3)?;
            simulation.start_party_changes(&[rekey_parties([0])]);
            simulation.run_for(SECOND + step * SECOND / 6);
            let fault = simulation.start_fault(kind, select_parties(parties.clone()));
            simulation.run_for(3 * SECOND);
            simulation.end_fault(fault);
            wait_for_retirement(simulation, 1, PartySet::default())
                .and_then(|()| finish_run(simulation, 1))
                .inspect_err(|_| eprintln!("kind={kind:?}, step={step}"))?;
        }
    }
    Ok(())
}

/// Returns the first two occurrences of a series. The last bank submits only to the first.
fn build_series(
    name: &str,
    shape: ReportShape,
    bank_count: usize,
    period: Duration,
) -> [JobScript; 2] {
    [(1, bank_count), (2, bank_count - 1)].map(|(occurrence, submitter_count)| JobScript {
        deadline: period,
        ..JobScript::new(
            &format!("{name}@{occurrence}"),
            shape,
            BankSet::with_all(submitter_count).iter(),
        )
    })
}

#[test]
fn an_occurrence_carries_an_input_from_one_of_the_previous_epoch() -> TestResult {
    let simulation = &mut start_parties(4, 4)?;
    for script in build_series("hourly", SHAPE, 4, 20 * SECOND) {
        simulation.start_job(script);
    }
    simulation.run_until("the first occurrence ends", TIMEOUT, |simulation| {
        simulation.count_results() == 1
    })?;
    simulation.start_party_changes(&[rekey_parties(0..4)]);
    wait_for_retirement(simulation, 1, PartySet::default())?;
    assert_eq!(simulation.count_results(), 1);
    finish_run(simulation, 2)?;
    assert!(simulation.count_events(|kind| matches!(kind, EventKind::InputCarried { .. })) > 0);
    Ok(())
}

#[test]
fn a_restatement_reads_the_inputs_of_an_occurrence_of_the_previous_epoch() -> TestResult {
    let simulation = &mut start_parties(4, 5)?;
    let [mut script, _] = build_series("hourly", SHAPE, 4, 5 * SECOND);
    let mut correction = script.submissions[1].clone();
    (script.restatement_delay, correction.input) = (Some(25 * SECOND), script.submissions[2].input);
    (script.restatement, script.allows_corrections) = (Some(correction), true);
    simulation.start_job(script.clone());
    simulation.start_job(JobScript {
        id: "hourly@2".to_owned(),
        restatement: None,
        ..script
    });
    simulation.run_until("two occurrences end", TIMEOUT, |simulation| {
        simulation.count_results() == 2
    })?;
    simulation.start_party_changes(&[rekey_parties([0])]);
    wait_for_retirement(simulation, 1, PartySet::default())?;
    assert_eq!(simulation.count_results(), 2);
    simulation.run_until("the restatement ends", TIMEOUT, |simulation| {
        simulation.count_results() == 3
    })?;
    simulation.finish_run().map(drop)
}

const SILENT_BANK: BankId = BankId(3);

/// Returns a run in which [`SILENT_BANK`] has saved an input between the decision of a change and the seal.
fn save_unapproved_input() -> TestResult<Simulation> {
    for step in 0..20 {
        let mut simulation = start_parties(4, 6)?;
        let mut script = JobScript::new("open", SHAPE, BankSet::with_all(4).iter());
        script.submissions[0].delay = 15 * SECOND;
        script.submissions[3].delay = 2 * SECOND + step * SECOND / 8;
        simulation.start_job(script);
        simulation.start_party_changes(&[PartyChange {
            delay: 2 * SECOND,
            silent_banks: BankSet::from_iter([SILENT_BANK]),
            ..rekey_parties([0])
        }]);
        simulation.run_for(10 * SECOND);
        let has_changed = simulation.get_latest_roster().get_version() == 1;
        simulation.run_for(20 * SECOND);
        if has_changed && count_saved_inputs(&simulation) == 4 && simulation.count_results() == 0 {
            assert_eq!(simulation.list_unerased_machines(), select_parties(0..4));
            return Ok(simulation);
        }
    }
    panic!("no job has waited for the approval of its input");
}

#[test]
fn an_input_stays_with_the_old_parties_until_its_bank_approves() -> TestResult {
    let simulation = &mut save_unapproved_input()?;
    simulation.start_approval(SILENT_BANK);
    wait_for_retirement(simulation, 1, PartySet::default())?;
    finish_run(simulation, 1)
}

#[test]
fn a_job_fails_at_its_deadline_with_the_name_of_a_bank_that_has_not_approved() -> TestResult {
    let simulation = &mut save_unapproved_input()?;
    let is_failure = |kind: &_| matches!(kind, EventKind::JobFailed { reason, .. } if reason.contains("bank-04 cannot move"));
    simulation.run_for(25 * SECOND);
    assert_eq!(simulation.count_events(is_failure), 0);
    simulation.run_until("the job fails", TIMEOUT, |simulation| {
        simulation.count_events(is_failure) > 0
    })?;
    wait_for_retirement(simulation, 1, PartySet::default())
}

#[test]
fn an_unapproved_input_of_the_previous_change_blocks_no_change_that_drops_it() {
    let simulation = &mut save_unapproved_input().unwrap();
    simulation.start_party_changes(&[PartyChange {
        silent_banks: BankSet::from_iter([SILENT_BANK]),
        drops_unapproved_inputs: true,
        ..rekey_parties([1])
    }]);
    let has_changed = |simulation: &Simulation| simulation.get_latest_roster().get_version() == 2;
    simulation.run_for(20 * SECOND);
    let is_prompt = has_changed(simulation);
    (simulation.run_until("the second change is in effect", 2 * TIMEOUT, has_changed)).unwrap();
    assert!(is_prompt, "the second change waits for the silent bank");
}

#[test]
fn a_dropped_input_keeps_no_party_that_missed_the_change_from_erasing_its_store() -> TestResult {
    let (simulation, absent) = (&mut start_parties(4, 8)?, select_parties([2]));
    simulation.start_job(build_open_job("open", 4, 2 * TIMEOUT));
    wait_for_inputs(simulation, 3)?;
    let outage = simulation.start_fault(FaultKind::Kill, absent);
    simulation.start_party_changes(&[PartyChange {
        silent_banks: BankSet::from_iter([SILENT_BANK]),
        drops_unapproved_inputs: true,
        ..rekey_parties([0])
    }]);
    wait_for_retirement(simulation, 1, absent)?;
    simulation.end_fault(outage);
    simulation.run_for(30 * SECOND);
    assert!(simulation.check_recovered_shares(PartyId(2)));
    // An approval after the retirement moves nothing.
    simulation.start_approval(SILENT_BANK);
    simulation.run_for(10 * SECOND);
    assert!(simulation.check_recovered_shares(PartyId(2)));
    Ok(())
}

#[test]
fn a_dropped_input_does_not_count_as_lost_in_later_epochs() -> TestResult {
    let simulation = &mut start_parties(4, 8)?;
    simulation.start_job(build_open_job("open", 4, 4 * TIMEOUT));
    wait_for_inputs(simulation, 3)?;
    simulation.start_party_changes(&[PartyChange {
        silent_banks: BankSet::from_iter([SILENT_BANK]),
        drops_unapproved_inputs: true,
        ..rekey_parties([0])
    }]);
    wait_for_retirement(simulation, 1, PartySet::default())?;
    simulation.run_for(10 * SECOND);
    for version in 2..=3 {
        simulation.start_party_changes(&[rekey_parties([1])]);
        wait_for_retirement(simulation, version, PartySet::default())?;
        simulation.run_for(10 * SECOND);
        assert!(
            simulation.check_recovered_shares(PartyId(2)),
            "version={version}"
        );
    }
    Ok(())
}

#[test]
fn a_change_that_drops_unapproved_inputs_erases_them_without_waiting() -> TestResult {
    let simulation = &mut start_parties(4, 8)?;
    simulation.start_job(build_open_job("open", 4, 30 * SECOND));
    wait_for_inputs(simulation, 3)?;
    simulation.start_party_changes(&[PartyChange {
        silent_banks: BankSet::from_iter([SILENT_BANK]),
        drops_unapproved_inputs: true,
        ..rekey_parties([0])
    }]);
    wait_for_retirement(simulation, 1, PartySet::default())?;
    assert_eq!(count_saved_inputs(simulation), 3);
    let is_failure = |kind: &_| matches!(kind, EventKind::JobFailed { reason, .. } if reason.contains("bank-04 cannot move"));
    simulation.run_until("the job fails", 2 * TIMEOUT, |simulation| {
        simulation.count_events(is_failure) > 0
    })
}

/// On short links, the first party that fails can move the others to an attempt in which they reach no input without it.
#[test]
fn a_bare_quorum_fails_a_prepared_job_with_a_dropped_input() -> TestResult {
    let (none, last_two) = (PartySet::default(), select_parties([5, 6]));
    let cases = [(last_two, none), (none, last_two)];
    for (seed, (removed, absent)) in (1..=6).flat_map(|seed| cases.map(|case| (seed, case))) {
        let config = ClusterConfig {
            latency: Duration::from_millis(1)..=Duration::from_millis(2),
            ..ClusterConfig::new(SharingParameters::new(7, 2).expect("the size is allowed"))
        };
        let simulation = &mut start_cluster(config, seed)?;
        simulation.start_job(JobScript {
            shape: ReportShape {
                counterparty_count: 50,
                top_count: 5,
            },
            ..build_open_job("open", 7, 20 * SECOND)
        });
        wait_for_inputs(simulation, 6)?;
        simulation.start_party_changes(&[PartyChange {
            removed,
            silent_banks: BankSet::from_iter([SILENT_BANK]),
            drops_unapproved_inputs: true,
            ..rekey_parties([0])
        }]);
        wait_for_retirement(simulation, 1, PartySet::default())?;
        simulation.start_fault(FaultKind::Kill, absent);
        let is_failure = |kind: &_| matches!(kind, EventKind::JobFailed { reason, .. } if reason.contains("bank-04 cannot move"));
        simulation.run_until("the job fails", 2 * TIMEOUT, |simulation| {
            simulation.count_events(is_failure) > 0
        })?;
    }
    Ok(())
}

#[test]
#[ignore = "takes minutes"]
fn exhaustive_the_inputs_of_30_series_move_within_30_seconds_while_4_parties_are_down() -> TestResult
{
    let (simulation, absent) = (&mut start_parties(11, 7)?, select_parties(7..11));
    let shape = ReportShape {
        counterparty_count: 40_000,
        top_count: 200,
    };
    for index in 0..30 {
        let [script, _] = build_series(&format!("series-{index}"), shape, 11, 3600 * SECOND);
        simulation.start_job(script);
    }
    simulation.run_until("the first occurrences end", 5 * TIMEOUT, |simulation| {
        simulation.count_results() == 30
    })?;
    simulation.start_fault(FaultKind::Kill, absent);
    let proposed_at = simulation.get_time();
    simulation.start_party_changes(&[rekey_parties([0])]);
    wait_for_retirement(simulation, 1, absent)?;
    let duration = simulation.get_time() - proposed_at;
    println!("from the proposal to the retirement: {duration:?}");
    assert!(duration < 30 * SECOND, "duration={duration:?}");
    Ok(())
}
