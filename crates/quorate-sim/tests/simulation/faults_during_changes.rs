//! As many parties as a quorum permits fail at the seal, or before the retirement.

use std::time::Duration;

use quorate_math::SharingParameters;
use quorate_sim::history::FaultKind;
use quorate_sim::oracle::ReportShape;
use quorate_sim::party_changes::PartyChange;
use quorate_sim::random_program::RandomProgram;
use quorate_sim::{ClusterConfig, FaultId, JobScript, Simulation};
use quorate_types::ids::{BankId, BankSet, PartyId, PartySet};

use crate::common::{TestResult, select_parties, start_cluster};
use crate::party_changes::{
    SECOND, SHAPE, TIMEOUT, finish_run, rekey_parties, start_parties, wait_for_retirement,
};
use crate::seal_conditions::{is_sealed, run_job};

/// Kills three of the five parties that have locked a result, and returns their outage. The other three return.
fn stop_lock_holders(has_result: bool) -> TestResult<(Simulation, FaultId)> {
    let (mut simulation, bank) = (start_parties(8, 1)?, BankId(3));
    if has_result {
        run_job(&mut simulation, "finished")?;
    }
    // The retirement waits until the bank of this input approves with its new key.
    simulation.start_job(JobScript {
        deadline: 10 * TIMEOUT,
        ..JobScript::new("open", SHAPE, [bank].into_iter())
    });
    simulation.run_for(5 * SECOND);
    let first_outage = simulation.start_fault(FaultKind::Kill, select_parties(5..8));
    simulation.start_party_changes(&[PartyChange {
        silent_banks: BankSet::from_iter([bank]),
        ..rekey_parties([3])
    }]);
    simulation.run_for(30 * SECOND);
    let second_outage = simulation.start_fault(FaultKind::Kill, select_parties(0..3));
    simulation.end_fault(first_outage);
    simulation.run_for(10 * SECOND);
    simulation.start_approval(bank);
    Ok((simulation, second_outage))
}

/// Returns whether the old epoch retires while three of the five parties that have locked a result are away.
fn retire_without_lock_holders(has_result: bool) -> TestResult<bool> {
    let (mut simulation, outage) = stop_lock_holders(has_result)?;
    let has_retired = wait_for_retirement(&mut simulation, 1, select_parties(0..3)).is_ok();
    simulation.end_fault(outage);
    wait_for_retirement(&mut simulation, 1, PartySet::default())?;
    Ok(has_retired)
}

#[test]
#[ignore = "second tier"]
fn a_result_is_reshared_again_once_its_absent_lock_holders_start_with_empty_disks() -> TestResult {
    let (mut simulation, outage) = stop_lock_holders(true)?;
    let loss = simulation.start_fault(FaultKind::LostVolume, select_parties(0..3));
    simulation.end_fault(outage);
    simulation.end_fault(loss);
    wait_for_retirement(&mut simulation, 1, PartySet::default())?;
    simulation.run_until(
        "all parties hold the result",
        TIMEOUT,
        Simulation::is_repaired,
    )
}

#[test]
#[ignore = "second tier"]
#[should_panic(expected = "the retirement waits for the holders of a locked sharing")]
fn a_bare_quorum_with_t_locked_files_of_a_result_reshares_it_again() {
    assert!(retire_without_lock_holders(false).unwrap());
    assert!(
        retire_without_lock_holders(true).unwrap(),
        "the retirement waits for the holders of a locked sharing"
    );
}

#[test]
#[ignore = "second tier"]
fn the_old_shares_stay_and_jobs_run_until_enough_holders_of_a_result_return() -> TestResult {
    let mut config = ClusterConfig::new(SharingParameters::new(8, 2).expect("the size is allowed"));
    config.directory.archive_delay = 5 * SECOND;
    let simulation = &mut start_cluster(config, 2)?;
    let first_outage = simulation.start_fault(FaultKind::Kill, select_parties(5..8));
    run_job(simulation, "archived")?;
    simulation.run_for(90 * SECOND);
    let second_outage = simulation.start_fault(FaultKind::Kill, select_parties(0..3));
    simulation.end_fault(first_outage);
    simulation.start_party_changes(&[rekey_parties([3])]);
    simulation.run_for(TIMEOUT);
    assert_eq!(simulation.get_latest_roster().get_version(), 1);
    assert_eq!(simulation.list_unerased_machines(), select_parties(0..8));
    run_job(simulation, "meanwhile")?;
    simulation.end_fault(second_outage);
    wait_for_retirement(simulation, 1, PartySet::default())?;
    finish_run(simulation, 2)
}

/// Lets two of seven parties fail at the seal, while reports and programs are at different layers.
fn fail_at_seal(kind: FaultKind, seed: u64) -> TestResult {
    const JOB_COUNT: u32 = 6;
    let mut config = ClusterConfig::new(SharingParameters::new(7, 2).expect("the size is allowed"));
    config.engine.committee_size = (!seed.is_multiple_of(3)).then_some(5);
    let simulation = &mut start_cluster(config, seed)?;
    for index in 0..JOB_COUNT {
        let shape = ReportShape {
            counterparty_count: 20,
            top_count: 5,
        };
        let program = RandomProgram {
            seed: seed + u64::from(index),
            bank_count: 7,
        };
        simulation.start_job(JobScript {
            delay: index * SECOND / 2,
            program: (index % 2 == 0).then_some(program),
            ..JobScript::new(&format!("job-{index}"), shape, BankSet::with_all(7).iter())
        });
    }
    simulation.start_party_changes(&[rekey_parties([(seed % 5) as u8])]);
    simulation.run_until("the epoch is sealed", TIMEOUT, is_sealed)?;
    simulation.run_for(Duration::from_millis(seed % 4 * 60));
    let failed = PartySet::from_iter([seed, seed + 1 + seed % 6].map(|id| PartyId((id % 7) as u8)));
    let fault = simulation.start_fault(kind, failed);
    wait_for_retirement(simulation, 1, failed)?;
    simulation.run_until("the jobs end", TIMEOUT, |simulation| {
        simulation.count_results() == JOB_COUNT as usize
    })?;
    simulation.end_fault(fault);
    finish_run(simulation, JOB_COUNT as usize)
}

const SEAL_FAULT_KINDS: [FaultKind; 3] = [FaultKind::Kill, FaultKind::PowerLoss, FaultKind::Freeze];

fn fail_at_seals(cases: impl IntoIterator<Item = (u64, FaultKind)>) -> TestResult {
    cases.into_iter().try_for_each(|(seed, kind)| {
        fail_at_seal(kind, seed).inspect_err(|_| eprintln!("{kind:?} failed with seed {seed}"))
    })
}

#[test]
#[ignore = "second tier"]
fn running_jobs_end_without_the_parties_that_fail_at_the_seal() -> TestResult {
    fail_at_seals((0..).zip(SEAL_FAULT_KINDS))
}

#[test]
#[ignore = "long search"]
fn exhaustive_running_jobs_end_without_the_parties_that_fail_at_the_seal() -> TestResult {
    fail_at_seals((0..42).flat_map(|seed| SEAL_FAULT_KINDS.map(|kind| (seed, kind))))
}
