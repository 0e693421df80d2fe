//! Sums of coded inputs that several jobs have in common, and false reports about their inputs.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use quorate_api::coded_input::Alterations;
use quorate_component::storage::BlobName;
use quorate_math::SharingParameters;
use quorate_protocol::message::{DirectoryMessage, Message};
use quorate_protocol::{ExchangeMessage, ReductionMessage};
use quorate_sim::altered_client::Forgery;
use quorate_sim::history::{EventKind, FaultKind, InputSeed};
use quorate_sim::{ClusterConfig, JobScript, Simulation};
use quorate_types::ids::{BankSet, Digest, PartyId};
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

/// Deletes `lost_count` of the 4 shares of a sum, `delay` after they are stored. Returns whether a party has reported a loss.
fn lose_shares_of_sum(lost_count: usize, delay: Duration) -> TestResult<bool> {
    let (simulation, shares) = &mut store_shares_of_sum(4)?;
    simulation.run_for(delay);
    let has_report = Rc::new(Cell::new(false));
    let recorded_flag = has_report.clone();
    simulation.set_message_filter(move |_, message| {
        if let Message::Directory(DirectoryMessage::Reduction(message)) = message
            && format!("{message:?}").contains("lost_position: Some(0)")
        {
            recorded_flag.set(true);
        }
    });
    (shares.iter().take(lost_count)).for_each(|&blob| simulation.delete_public_blob(blob));
    wait_for_result(simulation, "job")?;
    Ok(has_report.get())
}

#[test]
fn a_lost_sharing_of_a_sum_is_dealt_again_from_the_inputs() -> TestResult {
    [3, 4].into_par_iter().try_for_each(|lost_count| {
        let outcomes = (0..4).map(|step| lose_shares_of_sum(lost_count, step * SECOND / 8));
        assert!(outcomes.collect::<TestResult<Vec<_>>>()?.contains(&true));
        Ok(())
    })
}

/// The first t parties give their shares of a sum to their engines, and all others restart without theirs. The last t
/// stop after `stop_delay`.
fn lose_sharing_after_reads(party_count: u8, stop_delay: Duration) -> TestResult {
    let (simulation, shares) = &mut store_shares_of_sum(party_count.into())?;
    let threshold = party_count / 3;
    let others = select_parties(threshold..party_count);
    simulation.set_read_delay(others, Some(shares), 3 * SECOND);
    simulation.run_for(2 * SECOND);
    simulation.set_read_delay(others, None, Duration::ZERO);
    simulation.delete_blobs(others, shares);
    simulation.run_for(stop_delay);
    let spare_parties = select_parties(party_count - threshold..party_count);
    let outage = simulation.start_fault(FaultKind::Kill, spare_parties);
    wait_for_result(simulation, "job")?;
    simulation.end_fault(outage);
    let statistics = simulation.get_statistics(PartyId(threshold));
    assert!(statistics.expect("it runs").faulty_parties.is_empty());
    simulation.finish_run().map(drop)
}

#[test]
#[ignore = "second tier"]
fn a_quorum_whose_parties_have_read_two_sharings_of_a_sum_gives_the_right_result() -> TestResult {
    ([4, 7].into_par_iter()).try_for_each(|count| lose_sharing_after_reads(count, 3 * SECOND))
}

/// The spare parties stop before their denials prove the loss.
#[test]
#[ignore = "second tier"]
fn a_quorum_replaces_the_sharing_of_a_sum_that_only_stopped_parties_may_hold() -> TestResult {
    ([4, 7].into_par_iter()).try_for_each(|count| lose_sharing_after_reads(count, SECOND))
}
