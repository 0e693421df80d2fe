//! Jobs on the inputs of finished ones, under faults.

use std::time::Duration;

use quorate_sim::history::{EventKind, FaultKind, InputSeed};
use quorate_sim::oracle::ReportShape;
use quorate_sim::{JobScript, MAX_FOLLOW_UP_COUNT, Simulation, SubmissionScript};
use quorate_types::ids::{BankSet, PartySet};
use rayon::prelude::*;

use crate::common::{TestResult, select_parties};
use crate::party_changes::{SECOND, TIMEOUT, rekey_parties, start_parties, wait_for_retirement};

const SHAPE: ReportShape = ReportShape {
    counterparty_count: 12,
    top_count: 6,
};

/// Runs `test` in both input forms, with PRSS at 11 parties and with dealt randomness at 16. The last bank is absent.
fn run_in_every_mode(test: impl Fn(&mut Simulation, JobScript) -> TestResult + Sync) -> TestResult {
    let modes = [(11, false), (11, true), (16, false), (16, true)];
    modes
        .into_par_iter()
        .try_for_each(|(party_count, has_coded_inputs)| {
            let simulation = &mut start_parties(party_count, 1)?;
            let script = JobScript {
                report_count: Some(2),
                has_coded_inputs,
                allows_follow_ups: true,
                deadline: 8 * SECOND,
                ..JobScript::new("source", SHAPE, BankSet::with_all(party_count - 1).iter())
            };
            test(simulation, script)?;
            simulation.finish_run()?;
            let count =
                simulation.count_events(|kind| matches!(kind, EventKind::FollowUpCreated { .. }));
            assert_eq!(count, MAX_FOLLOW_UP_COUNT as usize);
            Ok(())
        })
}

/// Starts `script` with a follow-up after each of `delay_seconds`, and waits for its result.
fn run_source(simulation: &mut Simulation, script: JobScript, delay_seconds: &[u64]) -> TestResult {
    simulation.start_job(JobScript {
        follow_up_delays: Vec::from_iter(delay_seconds.iter().copied().map(Duration::from_secs)),
        ..script
    });
    wait_for_results(simulation, 1)
}

fn wait_for_results(simulation: &mut Simulation, count: usize) -> TestResult {
    simulation.run_until("the results arrive", TIMEOUT, |simulation| {
        simulation.count_results() >= count
    })
}

#[test]
#[ignore = "second tier"]
fn concurrent_follow_ups_keep_the_budget_across_a_total_power_loss() -> TestResult {
    run_in_every_mode(|simulation, script| {
        run_source(simulation, script, &[0, 0, 0, 0, 0, 20])?;
        simulation.run_until("a follow-up exists", TIMEOUT, |simulation| {
            simulation.count_events(|kind| matches!(kind, EventKind::FollowUpCreated { .. })) > 0
        })?;
        let fault = simulation.start_fault(
            FaultKind::PowerLoss,
            simulation.get_latest_roster().get_parties(),
        );
        simulation.run_for(SECOND);
        simulation.end_fault(fault);
        Ok(())
    })
}

#[test]
#[ignore = "second tier"]
fn the_inputs_and_the_budget_move_with_a_change_of_the_parties() -> TestResult {
    run_in_every_mode(|simulation, script| {
        run_source(simulation, script, &[0, 5, 60, 60, 60])?;
        wait_for_results(simulation, 2)?;
        simulation.start_party_changes(&[rekey_parties([1])]);
        wait_for_retirement(simulation, 1, PartySet::default())
    })
}

#[test]
#[ignore = "second tier"]
fn a_restored_backup_returns_no_budget() -> TestResult {
    run_in_every_mode(|simulation, script| {
        run_source(simulation, script, &[1, 1, 20, 20, 20])?;
        let parties = select_parties(0..3);
        simulation.take_backup(parties);
        wait_for_results(simulation, 3)?;
        let fault = simulation.start_fault(FaultKind::RestoredDisk, parties);
        simulation.end_fault(fault);
        let fault = simulation.start_fault(FaultKind::LostDisk, select_parties([5]));
        simulation.end_fault(fault);
        Ok(())
    })
}

/// The second occurrence has a late input of the first bank, and a carried one of the second.
#[test]
#[ignore = "second tier"]
fn a_follow_up_has_the_late_and_carried_inputs_of_its_source_and_no_newer_ones() -> TestResult {
    run_in_every_mode(|simulation, script| {
        let late = SubmissionScript {
            input: InputSeed(99),
            is_replacement: true,
            ..script.submissions[0].clone()
        };
        let mut occurrences = [1, 2].map(|number| JobScript {
            id: format!("series@{number}"),
            follow_up_delays: vec![10 * SECOND; 2],
            deadline: 20 * SECOND,
            ..script.clone()
        });
        occurrences[0].late_submissions.push(late);
        occurrences[1].submissions.drain(..2);
        (occurrences[1].submissions.iter_mut()).for_each(|submission| submission.input.0 += 64);
        occurrences
            .into_iter()
            .for_each(|script| simulation.start_job(script));
        Ok(())
    })
}
