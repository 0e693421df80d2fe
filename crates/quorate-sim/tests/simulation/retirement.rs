//! The old stores stay until a new quorum holds everything that is needed, however late it learns of that.

mod retention;

use std::time::Duration;

use quorate_client::JobState;
use quorate_component::storage::BlobName;
use quorate_math::SharingParameters;
use quorate_sim::history::{EventKind, FaultKind, SubmitOutcome};
use quorate_sim::list_variant::MIN_CHUNKED_ROW_COUNT;
use quorate_sim::oracle::ReportShape;
use quorate_sim::party_changes::PartyChange;
use quorate_sim::{
    ClusterConfig, FIRST_DEALT_SEED, FIRST_EPOCH_SEED, FIRST_SLOW_READ_SEED, JobScript, Scenario,
    Simulation,
};
use quorate_types::ids::{BankSet, Digest, PartyId, PartySet};
use rayon::prelude::*;

use crate::common::{TestResult, select_parties, start_cluster};
use crate::lost_content::{fetch_state, wait_for_results};
use crate::party_changes::{SECOND, SHAPE, TIMEOUT, rekey_parties, wait_for_retirement};

const BANK_COUNT: usize = 6;
const READ_DELAY: Duration = Duration::from_secs(15);

/// Starts 3 parties, and returns their machines and 3 others.
fn start_with_spares(archive_delay: Duration) -> TestResult<(Simulation, [PartySet; 2])> {
    let mut config = ClusterConfig {
        bank_count: BANK_COUNT,
        has_spare_machines: true,
        ..ClusterConfig::new(SharingParameters::new(3, 1).expect("the size is allowed"))
    };
    config.directory.archive_delay = archive_delay;
    Ok((start_cluster(config, 1)?, [0..3, 4..7].map(select_parties)))
}

fn replace_parties(simulation: &mut Simulation, [removed, added]: [PartySet; 2]) {
    simulation.start_party_changes(&[PartyChange {
        removed,
        added,
        ..PartyChange::default()
    }]);
}

fn build_set(submitter_count: usize) -> JobScript {
    JobScript {
        report_count: Some(2),
        ..JobScript::new("set", SHAPE, BankSet::with_all(submitter_count).iter())
    }
}

/// Replaces the parties, and restarts `restarted` with slow reads of the program of `set` once the new parties
/// have that program, but no table.
fn restart_before_tables_move(
    simulation: &mut Simulation,
    [old, new]: [PartySet; 2],
    restarted: PartySet,
) -> TestResult {
    let content = simulation.get_job_content("set");
    let count_copies = |simulation: &Simulation, digest: Digest| {
        simulation.count_stored_blobs(|name| name == BlobName::Content(digest))
    };
    simulation.set_read_delay(old, Some(&content.tables), READ_DELAY);
    replace_parties(simulation, [old, new]);
    simulation.run_until("the program moves", TIMEOUT, |simulation| {
        simulation.get_latest_roster().get_version() == 1
            && count_copies(simulation, content.program) == new.len()
    })?;
    assert!((content.tables.iter()).all(|&table| count_copies(simulation, table) == 0));
    let fault = simulation.start_fault(FaultKind::Kill, restarted);
    simulation.set_read_delay(restarted, Some(&[content.program]), READ_DELAY);
    simulation.end_fault(fault);
    simulation.set_read_delay(old | new, None, Duration::ZERO);
    wait_for_retirement(simulation, 1, PartySet::default())?;
    simulation.finish_run().map(drop)
}

#[test]
fn the_old_parties_retire_although_all_disks_of_both_epochs_have_refused_a_record() -> TestResult {
    let mut config = ClusterConfig::new(SharingParameters::new(4, 1).expect("the size is allowed"));
    // Archiving would write the record too.
    config.directory.archive_delay = 60 * TIMEOUT;
    let mut simulation = start_cluster(config, 1)?;
    let (running, absent) = (select_parties(0..3), select_parties([3]));
    simulation.start_fault(FaultKind::Kill, absent);
    simulation.start_job(JobScript {
        deadline: 10 * SECOND,
        ..JobScript::new("job", SHAPE, BankSet::with_all(3).iter())
    });
    let fill_disks = |simulation: &mut Simulation| {
        let fault = simulation.start_fault(FaultKind::FullDisk, running);
        simulation.run_for(6 * SECOND);
        simulation.end_fault(fault);
    };
    simulation.run_for(8 * SECOND);
    fill_disks(&mut simulation);
    simulation.start_party_changes(&[rekey_parties([0])]);
    simulation.run_until("the epoch is sealed", TIMEOUT, |simulation| {
        (simulation.get_statistics(PartyId(1))).is_some_and(|statistics| statistics.is_sealed)
    })?;
    fill_disks(&mut simulation);
    wait_for_retirement(&mut simulation, 1, absent)
}

#[test]
fn old_parties_deny_no_table_before_they_have_decoded_its_program() -> TestResult {
    let (mut simulation, machines) = start_with_spares(60 * TIMEOUT)?;
    simulation.start_job(build_set(BANK_COUNT));
    wait_for_results(&mut simulation, 1)?;
    restart_before_tables_move(&mut simulation, machines, machines[0])
}

#[test]
fn new_parties_are_not_complete_before_they_have_decoded_the_program_of_an_open_set() -> TestResult
{
    let (mut simulation, machines) = start_with_spares(60 * TIMEOUT)?;
    let mut script = build_set(BANK_COUNT);
    (script.submissions.iter_mut()).for_each(|submission| submission.delay = 45 * SECOND);
    simulation.start_job(script);
    simulation.run_for(5 * SECOND);
    restart_before_tables_move(&mut simulation, machines, machines[1])
}

#[test]
fn the_old_stores_stay_until_the_chunks_of_a_late_manifest_have_moved() -> TestResult {
    let (mut simulation, machines) = start_with_spares(60 * TIMEOUT)?;
    let shape = ReportShape {
        counterparty_count: MIN_CHUNKED_ROW_COUNT,
        top_count: 2,
    };
    for (id, amendment_delays) in [("series@1", vec![3 * SECOND]), ("series@2", Vec::new())] {
        simulation.start_job(JobScript {
            has_long_names: true,
            deadline: 40 * SECOND,
            allows_corrections: true,
            amendment_delays,
            ..JobScript::new(id, shape, BankSet::with_all(BANK_COUNT).iter())
        });
    }
    wait_for_results(&mut simulation, 2)?;
    let mut blobs = simulation.get_job_content("series@2").list_blobs;
    assert_eq!(blobs.len(), 3, "a manifest, a reused chunk and a new one");
    blobs.remove(1);
    simulation.set_read_delay(machines[0], Some(&blobs), READ_DELAY);
    replace_parties(&mut simulation, machines);
    wait_for_retirement(&mut simulation, 1, PartySet::default())?;
    simulation.finish_run().map(drop)
}

#[test]
fn a_set_with_a_failed_report_keeps_its_other_result_although_its_program_moves_late() -> TestResult
{
    let archive_delay = 30 * SECOND;
    let (mut simulation, machines) = start_with_spares(archive_delay)?;
    simulation.start_job(JobScript {
        deadline: 20 * SECOND,
        ..build_set(BANK_COUNT - 1)
    });
    simulation.run_for(10 * SECOND);
    let content = simulation.get_job_content("set");
    simulation.delete_public_blob(content.tables[1]);
    simulation.run_for(20 * SECOND);
    let count_results = |simulation: &Simulation| {
        simulation.count_stored_blobs(|name| matches!(name, BlobName::Result(_)))
    };
    assert_eq!(fetch_state(&mut simulation, "set")?, JobState::Failed);
    assert_eq!(count_results(&simulation), 3);

    let delay = archive_delay + READ_DELAY;
    simulation.set_read_delay(machines[0], Some(&[content.program]), delay);
    replace_parties(&mut simulation, machines);
    simulation.run_for(delay);
    wait_for_retirement(&mut simulation, 1, PartySet::default())?;
    simulation.run_for(2 * archive_delay);
    let statistics = simulation.get_statistics(PartyId(4));
    assert_eq!(statistics.map(|party| party.archived_job_count), Some(1));
    assert_eq!(count_results(&simulation), 3);
    assert_eq!(fetch_state(&mut simulation, "set")?, JobState::Failed);
    Ok(())
}

#[test]
fn the_new_parties_report_the_failure_of_an_archived_job() -> TestResult {
    let (mut simulation, machines) = start_with_spares(SECOND)?;
    simulation.start_job(JobScript {
        deadline: 3 * SECOND,
        ..build_set(1)
    });
    simulation.run_until("the job is archived", TIMEOUT, |simulation| {
        (simulation.get_statistics(PartyId(0))).is_some_and(|party| party.archived_job_count == 1)
    })?;
    replace_parties(&mut simulation, machines);
    wait_for_retirement(&mut simulation, 1, PartySet::default())?;
    simulation.finish_run()?;
    let is_failure = |kind: &_| matches!(kind, EventKind::JobFailed { .. });
    assert_eq!(simulation.count_events(is_failure), 2);
    Ok(())
}

/// Changes the parties while banks submit `lead_hop_count` hops before the deadlines of several series, and then
/// `submitter_count` banks to their next occurrences. Returns whether the seal has reopened an occurrence whose
/// successor had those inputs.
///
/// While a party's disk delays its votes, a submission that meets the deadline leaves its slot undecided. The
/// deadlines differ, so that the seal falls into that delay for some of them. From then on, that party cannot write.
fn seal_after_deadlines(lead_hop_count: u32, submitter_count: usize) -> TestResult<bool> {
    const SERIES_COUNT: u32 = 8;
    const PERIOD: Duration = Duration::from_secs(15);
    const LATENCY: Duration = Duration::from_millis(20);
    let config = ClusterConfig {
        bank_count: BANK_COUNT,
        latency: LATENCY..=LATENCY,
        max_clock_skew: Duration::ZERO,
        ..ClusterConfig::new(SharingParameters::new(4, 1).expect("the size is allowed"))
    };
    let simulation = &mut start_cluster(config, 1)?;
    for index in 0..SERIES_COUNT {
        let build_script = |occurrence, bank_count| JobScript {
            delay: index * SECOND / 3,
            deadline: PERIOD,
            ..JobScript::new(
                &format!("series-{index}@{occurrence}"),
                SHAPE,
                BankSet::with_all(bank_count).iter(),
            )
        };
        let mut first = build_script(1, BANK_COUNT);
        for (submission, hop_count) in first.submissions[..3].iter_mut().zip(lead_hop_count..) {
            submission.delay = PERIOD - hop_count * LATENCY;
        }
        simulation.start_job(first);
        simulation.start_job(build_script(2, submitter_count));
    }
    simulation.start_party_changes(&[PartyChange {
        delay: PERIOD + SECOND,
        ..rekey_parties([0])
    }]);
    simulation.run_for(PERIOD - SECOND);
    let slow_disk = simulation.start_fault(FaultKind::SlowDisk, select_parties([3]));
    simulation.run_until("the epoch is sealed", TIMEOUT, |simulation| {
        (simulation.get_statistics(PartyId(1))).is_some_and(|party| party.is_sealed)
    })?;
    simulation.end_fault(slow_disk);
    // The second fault makes the disk refuse records too.
    for _ in 0..2 {
        simulation.start_fault(FaultKind::FullDisk, select_parties([3]));
    }
    let has_saved_inputs = |index: &u32| {
        let id = format!("series-{index}@2");
        let is_saved = |kind: &_| matches!(kind, EventKind::SubmitEnded(submission, SubmitOutcome::Saved) if submission.job == id);
        simulation.count_events(is_saved) == submitter_count
    };
    let continued_series = Vec::from_iter((0..SERIES_COUNT).filter(has_saved_inputs));
    wait_for_retirement(simulation, 1, select_parties([3]))?;
    simulation.finish_run()?;
    Ok(continued_series.into_iter().any(|index| {
        let plan = simulation.get_released_plan(&format!("series-{index}@1"));
        plan.and_then(|plan| plan.closing.find_roster(&simulation.get_latest_roster()))
            .is_some_and(|roster| roster.get_version() == 1)
    }))
}

fn reopen_occurrence(submitter_count: usize) -> TestResult {
    for lead_hop_count in (5..16).chain(0..5) {
        if seal_after_deadlines(lead_hop_count, submitter_count)? {
            return Ok(());
        }
    }
    panic!("no seal has reopened an occurrence");
}

#[test]
#[ignore = "second tier"]
fn the_inputs_that_follow_a_reopened_occurrence_move() -> TestResult {
    reopen_occurrence(BANK_COUNT - 1)
}

#[test]
#[ignore = "second tier"]
fn the_result_that_follows_a_reopened_occurrence_moves() -> TestResult {
    reopen_occurrence(BANK_COUNT)
}

#[test]
#[ignore = "second tier"]
fn random_changes_with_slow_reads_keep_every_promise() -> TestResult {
    let first_seed = FIRST_EPOCH_SEED + FIRST_SLOW_READ_SEED;
    ((first_seed..first_seed + 4).into_par_iter())
        .flat_map(|seed| [seed, FIRST_DEALT_SEED + seed])
        .try_for_each(|seed| {
            let outcome = Scenario::from_seed(seed).run_simulation().map(drop);
            outcome.inspect_err(|_| eprintln!("seed {seed} failed"))
        })
}
