//! Reports over coded inputs. All times are simulated.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use quorate_api::coded_input::Alterations;
use quorate_component::storage::BlobName;
use quorate_math::{BlockLayout, SharingParameters};
use quorate_protocol::message::{DirectoryMessage, Message};
use quorate_protocol::{ExchangeMessage, ReductionMessage};
use quorate_sim::altered_client::Forgery;
use quorate_sim::history::{EventKind, FaultKind, InputSeed, SubmitOutcome};
use quorate_sim::oracle::ReportShape;
use quorate_sim::{
    ClusterConfig, FIRST_CODED_SEED, FIRST_DEALT_SEED, FIRST_EPOCH_SEED, FIRST_MANY_BANKS_SEED,
    JobScript, Scenario, Simulation,
};
use quorate_types::ids::{BankSet, PartySet};
use rayon::prelude::*;

use crate::common::{TestResult, select_parties, start_cluster};

const TIMEOUT: Duration = Duration::from_secs(30);
const SHAPE: ReportShape = ReportShape {
    counterparty_count: 20,
    top_count: 5,
};

/// Runs `test` at 11 parties with PRSS, and at 10 with dealt randomness. Both have t = 3.
fn run_in_both_modes(test: impl Fn(Simulation, JobScript) -> TestResult + Sync) -> TestResult {
    let dealt = SharingParameters::new(10, 3).and_then(SharingParameters::with_dealt_randomness);
    [SharingParameters::new(11, 3), dealt]
        .into_par_iter()
        .try_for_each(|parameters| {
            let parameters = parameters.expect("the parameters are allowed");
            let job = JobScript {
                has_coded_inputs: true,
                ..JobScript::new(
                    "job",
                    SHAPE,
                    BankSet::with_all(parameters.party_count).iter(),
                )
            };
            test(start_cluster(ClusterConfig::new(parameters), 1)?, job)
        })
}

fn wait_for_saved_inputs(simulation: &mut Simulation, count: usize) -> TestResult {
    simulation.run_until("the inputs are saved", TIMEOUT, |simulation| {
        simulation
            .count_events(|kind| matches!(kind, EventKind::SubmitEnded(_, SubmitOutcome::Saved)))
            >= count
    })
}

fn finish_with_result(mut simulation: Simulation) -> TestResult {
    simulation.run_until("the result arrives", TIMEOUT, |simulation| {
        simulation.count_results() > 0
    })?;
    simulation.finish_run().map(drop)
}

/// Returns the number of fragments that the parties have sent from now on.
fn count_fragments(simulation: &mut Simulation) -> Rc<Cell<usize>> {
    let count = Rc::new(Cell::new(0));
    let recorded_count = count.clone();
    simulation.set_message_filter(move |_, message| {
        if let Message::Directory(DirectoryMessage::Reduction(ReductionMessage::Exchange(
            _,
            ExchangeMessage::Fragment(..),
        ))) = message
        {
            recorded_count.set(recorded_count.get() + 1);
        }
    });
    count
}

fn run_seeds(first_seeds: [u64; 2], count: u64) {
    let seeds = first_seeds
        .into_iter()
        .flat_map(|first| first..first + count)
        .map(|seed| FIRST_CODED_SEED + seed);
    let run_seed = |seed| {
        Some(format!(
            "seed {seed}: {}",
            Scenario::from_seed(seed).run_simulation().err()?
        ))
    };
    let errors: Vec<_> = Vec::from_iter(seeds)
        .into_par_iter()
        .filter_map(run_seed)
        .collect();
    assert!(errors.is_empty(), "{errors:#?}");
}

#[test]
fn random_scenarios_keep_every_promise() {
    run_seeds([0, FIRST_DEALT_SEED], 8);
}

#[test]
#[ignore = "second tier"]
fn random_scenarios_keep_every_promise_with_many_banks_and_changes_of_the_parties() {
    run_seeds(
        [
            FIRST_MANY_BANKS_SEED,
            FIRST_DEALT_SEED + FIRST_MANY_BANKS_SEED,
        ],
        5,
    );
    run_seeds([FIRST_EPOCH_SEED, FIRST_DEALT_SEED + FIRST_EPOCH_SEED], 10);
}

/// Replacements meet a restored disk. One of these schedules has once left a job unfinished.
#[test]
#[ignore = "takes minutes"]
fn exhaustive_replacements_meet_a_restored_disk_in_many_schedules() -> TestResult {
    (0..600).into_par_iter().try_for_each(|seed| {
        let scenario = Scenario {
            seed,
            ..Scenario::from_seed(FIRST_CODED_SEED + 135)
        };
        scenario
            .run_simulation()
            .map(drop)
            .inspect_err(|_| eprintln!("seed {seed}"))
    })
}

#[test]
fn both_forms_and_replacements_mix_in_one_job() -> TestResult {
    run_in_both_modes(|mut simulation, mut job| {
        // Bank 0 changes to the coded form, bank 1 to the other one, and bank 2 keeps that.
        for index in 0..2 {
            let mut replacement = job.submissions[index].clone();
            (replacement.input, replacement.is_replacement) = (InputSeed(20 + index as u64), true);
            replacement.delay = Duration::from_secs(2);
            job.submissions.push(replacement);
        }
        job.submissions[3].delay = Duration::from_secs(4);
        [0, 2, 21]
            .into_iter()
            .for_each(|input| simulation.forge_input(InputSeed(input), Forgery::Uncoded));
        let fragment_count = count_fragments(&mut simulation);
        simulation.start_job(job);
        finish_with_result(simulation)?;
        assert!(fragment_count.get() > 0);
        Ok(())
    })
}

#[test]
fn a_job_runs_after_the_replacement_of_its_only_coded_input() -> TestResult {
    run_in_both_modes(|mut simulation, mut job| {
        let mut replacement = job.submissions[0].clone();
        (replacement.input, replacement.is_replacement) = (InputSeed(20), true);
        replacement.delay = Duration::from_secs(2);
        job.submissions[3].delay = Duration::from_secs(4);
        job.submissions.push(replacement);
        (1..=20).for_each(|input| simulation.forge_input(InputSeed(input), Forgery::Uncoded));
        simulation.start_job(job);
        simulation.run_until("the result arrives", TIMEOUT / 3, |simulation| {
            simulation.count_results() > 0
        })?;
        simulation.finish_run().map(drop)
    })
}

/// Returns the time from the last receipt to the result, at 100 ms per hop. With a `fault`, its parties stop after its delay.
fn measure_wait(
    parameters: SharingParameters,
    fault: Option<(FaultKind, PartySet, Duration)>,
) -> TestResult<Duration> {
    let (hop_time, lead_time) = (Duration::from_millis(100), Duration::from_secs(8));
    let config = ClusterConfig {
        latency: hop_time..=hop_time,
        bank_count: parameters.party_count + 8,
        ..ClusterConfig::new(parameters)
    };
    let banks = BankSet::with_all(config.bank_count);
    let mut simulation = start_cluster(config, 1)?;
    let mut job = JobScript {
        has_coded_inputs: true,
        ..JobScript::new("job", SHAPE, banks.iter())
    };
    (job.submissions.iter_mut()).for_each(|submission| submission.delay = lead_time);
    simulation.start_job(job);
    wait_for_saved_inputs(&mut simulation, banks.len())?;
    let saved_at = simulation.get_time();
    if let Some((kind, parties, delay)) = fault {
        simulation.run_for(delay);
        simulation.start_fault(kind, parties);
    }
    simulation.run_until("the result arrives", TIMEOUT, |simulation| {
        simulation.count_results() > 0
    })?;
    Ok(simulation.get_time() - saved_at)
}

/// The faults fall into every step of the reduction, among them the one after the selection of the dealers.
#[test]
#[ignore = "second tier"]
fn all_spare_parties_stop_during_the_reduction_and_at_most_triple_the_time() -> TestResult {
    let dealt = SharingParameters::new(10, 3).and_then(SharingParameters::with_dealt_randomness);
    [SharingParameters::new(11, 3), dealt]
        .into_par_iter()
        .try_for_each(|parameters| {
            let parameters = parameters.expect("the parameters are allowed");
            let (no_fault_time, parties) = (
                measure_wait(parameters, None)?,
                select_parties(7..parameters.party_count as u8),
            );
            (0..8).into_par_iter().try_for_each(|step| {
                let fault = (
                    FaultKind::Freeze,
                    parties,
                    step * Duration::from_millis(100),
                );
                let time = measure_wait(parameters, Some(fault))?;
                assert!(
                    time <= 3 * no_fault_time,
                    "time is {time:?} with {fault:?}, and no_fault_time is {no_fault_time:?}"
                );
                Ok(())
            })
        })
}

/// With PRSS a party gets 10 symbols and d+1 pieces. Otherwise each of n-t parties gets 9 fragments.
#[test]
fn no_fragment_is_sent_twice_and_few_peers_are_asked_for_their_pieces() -> TestResult {
    run_in_both_modes(|mut simulation, job| {
        let max_count = if job.submissions.len() == 11 {
            11 * (10 + 4)
        } else {
            7 * 9
        };
        let fragment_count = count_fragments(&mut simulation);
        simulation.start_job(job);
        finish_with_result(simulation)?;
        assert!(fragment_count.get() <= max_count, "{fragment_count:?}");
        Ok(())
    })
}

#[test]
fn the_reports_of_a_set_exchange_their_sum_once() -> TestResult {
    run_in_both_modes(|mut simulation, mut job| {
        let party_count = job.submissions.len();
        job.report_count = Some(4);
        let fragment_count = count_fragments(&mut simulation);
        simulation.start_job(job);
        finish_with_result(simulation)?;
        assert!(
            (1..=2 * party_count * (party_count - 1)).contains(&fragment_count.get()),
            "{fragment_count:?}"
        );
        Ok(())
    })
}

/// No party of the final quorum has all pieces, and each input has only d holders in it.
#[test]
fn a_bare_quorum_repairs_the_pieces_that_only_its_other_members_have() -> TestResult {
    run_in_both_modes(|mut simulation, mut job| {
        let (party_count, half_count) = (job.submissions.len() as u8, job.submissions.len() / 2);
        let slack = party_count - 7;
        for (index, submission) in job.submissions.iter_mut().enumerate() {
            submission.delay = Duration::from_secs(if index < half_count { 2 } else { 6 });
        }
        job.submissions.last_mut().expect("the job has banks").delay = Duration::from_secs(12);
        simulation.start_job(job);
        simulation.run_for(Duration::from_secs(1));
        let mut fault = simulation.start_fault(FaultKind::Kill, select_parties(0..slack));
        for (saved_count, stopped) in [
            (half_count, slack..2 * slack),
            (usize::from(party_count) - 1, 7..party_count),
        ] {
            wait_for_saved_inputs(&mut simulation, saved_count)?;
            let next_fault = simulation.start_fault(FaultKind::Kill, select_parties(stopped));
            simulation.end_fault(std::mem::replace(&mut fault, next_fault));
        }
        finish_with_result(simulation)
    })
}

/// A recomputation of the result would need that share.
#[test]
fn a_party_with_a_lost_disk_repairs_its_share_of_a_dealt_sum() -> TestResult {
    let parameters =
        SharingParameters::new(4, 1).and_then(SharingParameters::with_dealt_randomness);
    let mut simulation = start_cluster(
        ClusterConfig::new(parameters.expect("the parameters are allowed")),
        1,
    )?;
    simulation.start_job(JobScript {
        has_coded_inputs: true,
        ..JobScript::new("job", SHAPE, BankSet::with_all(4).iter())
    });
    simulation.run_until("the result arrives", TIMEOUT, |simulation| {
        simulation.count_results() > 0
    })?;
    simulation.run_for(Duration::from_secs(10));
    let count_blobs = |simulation: &Simulation| {
        simulation.count_stored_blobs(|name| matches!(name, BlobName::Content(_)))
    };
    let blob_count = count_blobs(&simulation);
    let fault = simulation.start_fault(FaultKind::LostDisk, select_parties([0]));
    simulation.end_fault(fault);
    simulation.run_until("the party has all blobs", TIMEOUT, |simulation| {
        count_blobs(simulation) == blob_count
    })?;
    simulation.finish_run().map(drop)
}

#[test]
fn parties_whose_pieces_a_header_misnames_join_a_bare_quorum() -> TestResult {
    run_in_both_modes(|mut simulation, mut job| {
        let party_count = job.submissions.len() as u8;
        (job.submissions.iter_mut())
            .for_each(|submission| submission.delay = Duration::from_secs(3));
        job.submissions[5].delay = Duration::from_secs(6);
        simulation.start_job(job);
        simulation.run_for(Duration::from_secs(2));
        // One name is that of no blob, and the other that of a blob which every party has.
        for (input, piece_name) in [
            (0, Default::default()),
            (1, simulation.get_job_content("job").program),
        ] {
            let alterations = Alterations {
                misnamed_pieces: select_parties(0..3),
                piece_name,
                ..Default::default()
            };
            simulation.forge_input(InputSeed(input), Forgery::Coded(alterations));
        }
        wait_for_saved_inputs(&mut simulation, usize::from(party_count) - 1)?;
        simulation.start_fault(FaultKind::Kill, select_parties(7..party_count));
        finish_with_result(simulation)
    })
}

fn forge_seeds(simulation: &mut Simulation, input: u64, wrong_seeds: PartySet) {
    simulation.forge_input(
        InputSeed(input),
        Forgery::Coded(Alterations {
            wrong_seeds,
            ..Default::default()
        }),
    );
}

#[test]
fn parties_with_wrong_seeds_get_their_shares_from_the_others() -> TestResult {
    run_in_both_modes(|mut simulation, job| {
        forge_seeds(&mut simulation, 4, select_parties(0..3));
        simulation.start_job(job);
        finish_with_result(simulation)
    })
}

/// Each input has 2t+1 receipts, but fewer parties have a share of both.
#[test]
fn a_job_fails_and_names_the_banks_whose_wrong_seeds_leave_no_quorum() -> TestResult {
    run_in_both_modes(|mut simulation, job| {
        forge_seeds(&mut simulation, 7, select_parties(0..3));
        forge_seeds(&mut simulation, 8, select_parties(3..6));
        simulation.start_job(job);
        let has_failed = |kind: &EventKind| matches!(kind, EventKind::JobFailed { .. });
        simulation.run_until("the job fails", 2 * TIMEOUT, |simulation| {
            simulation.count_events(has_failed) > 0
        })?;
        let status = simulation.fetch_status("job".parse().expect("the ID is valid"), TIMEOUT)?;
        let cause = format!("{:?}", status.failure);
        assert!(cause.contains("bank-08, bank-09 are unusable"), "{cause}");
        Ok(())
    })
}

#[test]
#[ignore = "second tier"]
fn a_list_of_several_ranges_is_reduced_and_moves_to_other_parties() -> TestResult {
    [FIRST_EPOCH_SEED, FIRST_DEALT_SEED + FIRST_EPOCH_SEED]
        .into_par_iter()
        .try_for_each(|first_seed| {
            let is_small = |scenario: &Scenario| {
                scenario.config.parameters.party_count == 4
                    && scenario.party_changes.len() == 1
                    && !scenario.is_timed
            };
            let mut scenario = (first_seed..)
                .map(Scenario::from_seed)
                .find(is_small)
                .expect("the seeds do not end");
            let shape = ReportShape {
                counterparty_count: BlockLayout::RANGE_ROW_COUNT + 100,
                ..SHAPE
            };
            let mut job = JobScript::new("job", shape, BankSet::with_all(4).iter());
            job.submissions[3].delay = Duration::from_secs(30);
            scenario.config.engine = Default::default();
            (scenario.jobs, scenario.faults, scenario.rollbacks) =
                (vec![job], Vec::new(), Vec::new());
            scenario.with_coded_inputs().run_simulation().map(drop)
        })
}
