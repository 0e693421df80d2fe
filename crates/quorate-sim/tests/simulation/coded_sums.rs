//! Sums of coded inputs that several jobs have in common, and false reports about their inputs.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::time::Duration;

use quorate_api::coded_input::Alterations;
use quorate_component::storage::BlobName;
use quorate_math::SharingParameters;
use quorate_protocol::message::{DirectoryMessage, Message};
use quorate_protocol::{ExchangeMessage, ReductionMessage};
use quorate_sim::altered_client::Forgery;
use quorate_sim::checker::Property;
use quorate_sim::history::{EventKind, FaultKind, InputSeed};
use quorate_sim::{ClusterConfig, JobScript, Scenario, Simulation};
use quorate_types::ids::{BankSet, Digest, PartyId, PartySet};
use rayon::prelude::*;

use crate::common::{TestResult, select_parties, start_cluster};
use crate::input_resharing::wait_for_inputs;
use crate::party_changes::{SECOND, SHAPE, TIMEOUT};

const PERIOD: Duration = Duration::from_secs(20);

fn wait_for_result(simulation: &mut Simulation, id: &'static str) -> TestResult {
    let is_result = |kind: &_| matches!(kind, EventKind::ResultReceived { job, .. } if job == id);
    simulation.run_until(id, TIMEOUT, |simulation| {
        simulation.count_events(is_result) > 0
    })
}

/// After an amendment, the carried input of bank 3 is a sum of its own, which is equal in two occurrences.
fn run_series(has_coded_inputs: bool) -> TestResult {
    let parameters =
        SharingParameters::new(4, 1).and_then(SharingParameters::with_dealt_randomness);
    let simulation = &mut start_cluster(ClusterConfig::new(parameters.expect("allowed")), 1)?;
    for (occurrence, bank_count) in [(1, 4), (2, 3), (3, 3)] {
        let id = format!("series@{occurrence}");
        let mut job = JobScript {
            has_coded_inputs,
            allows_corrections: true,
            deadline: PERIOD,
            amendment_delays: Vec::from_iter((occurrence == 1).then_some(3 * SECOND)),
            ..JobScript::new(&id, SHAPE, BankSet::with_all(bank_count).iter())
        };
        for submission in &mut job.submissions {
            submission.input.0 += 10 * occurrence;
        }
        simulation.start_job(job);
    }
    wait_for_result(simulation, "series@1")?;
    simulation.run_for(PERIOD + PERIOD / 2);
    let outage = simulation.start_fault(FaultKind::Kill, select_parties([3]));
    wait_for_result(simulation, "series@2")?;
    simulation.end_fault(outage);
    simulation.run_for(PERIOD / 2);
    simulation.start_fault(FaultKind::Kill, select_parties([0]));
    wait_for_result(simulation, "series@3")
}

#[test]
fn a_party_that_has_missed_a_job_joins_the_next_one_with_an_equal_sum() {
    run_series(false).expect("inputs of degree t");
    run_series(true).expect("coded inputs");
}

/// The same verdict makes the old parties deny an input in a change of the parties, which then erases it.
#[test]
fn one_party_and_its_bank_get_no_other_input_declared_lost() -> TestResult {
    let parameters = SharingParameters::new(11, 3).expect("allowed");
    let simulation = &mut start_cluster(ClusterConfig::new(parameters), 1)?;
    let mut job = JobScript {
        has_coded_inputs: true,
        ..JobScript::new("job", SHAPE, BankSet::with_all(11).iter())
    };
    job.submissions[10].delay = 6 * SECOND;
    let alterations = Alterations {
        wrong_seeds: select_parties(0..4),
        ..Default::default()
    };
    simulation.forge_input(InputSeed(8), Forgery::Coded(alterations));
    simulation.start_job(job);
    simulation.run_for(5 * SECOND);
    let headers = simulation.list_input_headers();
    assert_eq!(headers.len(), 10);
    simulation.set_message_filter(move |sender, message| {
        if let Message::Directory(DirectoryMessage::Reduction(message)) = message
            && let (PartyId(8), ReductionMessage::Exchange(_, body)) = (sender, message)
        {
            *body = ExchangeMessage::Invalid(headers.clone());
        }
    });
    simulation.run_for(TIMEOUT);
    let status = simulation.fetch_status("job".parse().expect("the ID is valid"), TIMEOUT)?;
    let cause = format!("{:?}", status.failure);
    assert!(
        status.lost_banks.iter().all(|bank| bank == "bank-09") && !cause.contains("bank-01"),
        "lost_banks={:?}, failure={cause}",
        status.lost_banks
    );
    Ok(())
}

fn list_content_blobs(simulation: &Simulation) -> BTreeSet<Digest> {
    let blobs = RefCell::new(BTreeSet::new());
    simulation.count_stored_blobs(
        |name| matches!(name, BlobName::Content(digest) if blobs.borrow_mut().insert(digest)),
    );
    blobs.into_inner()
}

/// Runs a job with dealt randomness until every party has stored its share of the sum, and returns those blobs.
fn store_shares_of_sum(party_count: usize) -> TestResult<(Simulation, Vec<Digest>)> {
    let parameters = SharingParameters::new(party_count, party_count / 3)
        .and_then(SharingParameters::with_dealt_randomness);
    let config = ClusterConfig {
        latency: SECOND / 10..=SECOND / 10,
        ..ClusterConfig::new(parameters.expect("allowed"))
    };
    let mut simulation = start_cluster(config, 1)?;
    let mut job = JobScript {
        has_coded_inputs: true,
        ..JobScript::new("job", SHAPE, BankSet::with_all(party_count).iter())
    };
    (job.submissions.iter_mut()).for_each(|submission| submission.delay = 5 * SECOND);
    simulation.start_job(job);
    wait_for_inputs(&mut simulation, party_count)?;
    let input_blobs = list_content_blobs(&simulation);
    simulation.run_until("the shares are stored", TIMEOUT, |simulation| {
        list_content_blobs(simulation).len() == input_blobs.len() + party_count
    })?;
    let shares = Vec::from_iter(&list_content_blobs(&simulation) - &input_blobs);
    Ok((simulation, shares))
}

/// The first party gives its share of a sum to its engine, and the others restart without theirs.
/// Kills `stopped_parties` before their denials prove the loss, and runs until the job ends.
fn lose_sharing_after_a_read(stopped_parties: PartySet) -> TestResult<Simulation> {
    let (mut simulation, shares) = store_shares_of_sum(4)?;
    let others = select_parties(1..4);
    simulation.set_read_delay(others, Some(&shares), 3 * SECOND);
    simulation.run_for(2 * SECOND);
    simulation.set_read_delay(others, None, Duration::ZERO);
    simulation.delete_blobs(others, &shares);
    if !stopped_parties.is_empty() {
        simulation.run_for(SECOND);
        simulation.start_fault(FaultKind::Kill, stopped_parties);
    }
    simulation.run_until("the job ends", 2 * TIMEOUT, |simulation| {
        let has_failed = |kind: &_| matches!(kind, EventKind::JobFailed { .. });
        simulation.count_results() + simulation.count_events(has_failed) > 0
    })?;
    Ok(simulation)
}

/// The job's failure is the known issue of the next test.
#[test]
fn a_job_that_fails_for_a_lost_sharing_of_a_sum_violates_no_other_property() -> TestResult {
    let mut simulation = lose_sharing_after_a_read(PartySet::default())?;
    let statistics = simulation.get_statistics(PartyId(1));
    assert!(statistics.expect("it runs").faulty_parties.is_empty());
    simulation.finish_run_except(&mut |violation| {
        violation.property == Property::DurableInput
            && (violation.description).starts_with("job job failed with 4 saved inputs")
    })?;
    Ok(())
}

/// A known issue: the job fails, although its inputs are intact.
#[test]
#[should_panic(expected = "the job has no result")]
fn a_lost_sharing_of_a_sum_is_dealt_again_from_the_inputs() {
    let simulation = lose_sharing_after_a_read(PartySet::default()).expect("the job ends");
    assert!(simulation.count_results() > 0, "the job has no result");
}

/// A known issue: the job waits for the stopped party, although a quorum runs and has the inputs.
#[test]
#[should_panic(expected = "Timeout(\"the job ends\")")]
fn a_quorum_replaces_the_sharing_of_a_sum_that_only_stopped_parties_may_hold() {
    let simulation = lose_sharing_after_a_read(select_parties([3])).expect("the job ends");
    assert!(simulation.count_results() > 0, "the job has no result");
}

/// In these, more than t machines are rolled back after the others have read a sum.
#[test]
#[ignore = "second tier"]
fn no_mask_covers_two_sharings_of_a_sum() -> TestResult {
    ([11_250_000_098, 11_000_000_782].into_par_iter())
        .try_for_each(|seed| Scenario::from_seed(seed).run_simulation().map(drop))
}
