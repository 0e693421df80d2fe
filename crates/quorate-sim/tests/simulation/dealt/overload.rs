//! The rate of saved inputs on uplinks of 1 Mbit/s, and the cost of a job under load. All times are simulated.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use quorate_circuit::report::TopKAlgorithm;
use quorate_engine::engine::{self, Body, PoolBody};
use quorate_protocol::message::Message;
use quorate_sim::JobScript;
use quorate_sim::history::{EventKind, FaultKind, SubmitOutcome};
use quorate_sim::oracle::ReportShape;
use quorate_types::ids::{BankSet, PartySet};

use crate::common::{TestResult, select_parties, start_cluster};
use crate::dealt::{PARTY_COUNT, TIMEOUT, build_config, build_open_job};

const LEAD_TIME: Duration = Duration::from_secs(10);
/// The shares of this many jobs occupy each uplink for 0.5 s.
const JOB_COUNT: usize = 2;
const COUNTERPARTY_COUNT: usize = 1000;

/// Two parties get only a header of 0.8 kB per input, so their links run up to 8 inputs ahead.
const LATER_HEADER_TIME: Duration = Duration::from_millis(2 * 8 * 65 / 10);
const BANK_COUNT: usize = PARTY_COUNT - 1;

/// Returns the time until `input_count` inputs are saved, if six banks submit to `job_count` jobs at once.
/// Panics if a submission timed out and was repeated.
fn measure_saving_time(
    job_count: usize,
    counterparty_count: usize,
    input_count: usize,
) -> TestResult<Duration> {
    let mut config = build_config(PARTY_COUNT);

    config.engine.memory_budget_bytes = 0;
    let mut simulation = start_cluster(config, 1)?;
    for index in 0..job_count {
        let mut job = JobScript {
            id: format!("job-{index}"),
            ..build_open_job(Duration::from_secs(600))
        };
        job.shape.counterparty_count = counterparty_count;
        (job.submissions.iter_mut()).for_each(|submission| submission.delay = LEAD_TIME);
        simulation.start_job(job);
    }
    simulation.run_for(LEAD_TIME);
    for bank in 0..PARTY_COUNT as u8 {
        simulation.start_fault(FaultKind::SlowUplink, select_parties([bank]));
    }
    simulation.run_until("a bank starts", TIMEOUT, |simulation| {
        simulation.count_events(|kind| matches!(kind, EventKind::SubmitStarted(_))) > 0
    })?;
    let started_at = simulation.get_time();
    simulation.run_until("the inputs are saved", TIMEOUT, |simulation| {
        simulation
            .count_events(|kind| matches!(kind, EventKind::SubmitEnded(_, SubmitOutcome::Saved)))
            >= input_count
    })?;
    let attempt_count = simulation.count_events(|kind| matches!(kind, EventKind::SubmitStarted(_)));
    assert_eq!(attempt_count, job_count * BANK_COUNT);
    Ok(simulation.get_time() - started_at)
}

#[test]
#[ignore = "second tier"]
fn ten_times_as_many_submissions_are_saved_at_no_lower_rate() -> TestResult {
    let reference_time =
        measure_saving_time(JOB_COUNT, COUNTERPARTY_COUNT, JOB_COUNT * BANK_COUNT)?;
    let overload_time = measure_saving_time(
        10 * JOB_COUNT,
        COUNTERPARTY_COUNT,
        10 * JOB_COUNT * BANK_COUNT,
    )?;

    assert!(
        overload_time <= 10 * reference_time,
        "{overload_time:?} against {reference_time:?}"
    );
    Ok(())
}

#[test]
#[ignore = "second tier"]
fn ten_times_as_many_submissions_do_not_delay_the_first_inputs() -> TestResult {
    let (job_count, counterparty_count) = (4, 4000);
    let input_count = job_count * BANK_COUNT;
    let reference_time = measure_saving_time(job_count, counterparty_count, input_count)?;
    let overload_time = measure_saving_time(10 * job_count, counterparty_count, input_count)?;

    assert!(
        overload_time <= reference_time + LATER_HEADER_TIME,
        "{overload_time:?} against {reference_time:?}"
    );
    Ok(())
}

/// Runs `job_count` jobs on 16 parties whose links and tasks are slow, but lose nothing. Returns the time until
/// all parties have finished them, and the number of corrections that were sent more than once.
fn measure_overload(job_count: u32) -> TestResult<(Duration, usize)> {
    let mut config = build_config(16);
    config.max_evaluation_time = Duration::from_millis(100);
    config.engine.memory_budget_bytes = 0;
    config.link_bandwidth_mbit = 1;
    let mut simulation = start_cluster(config, 1)?;
    let send_counts = Rc::new(RefCell::new(BTreeMap::<_, usize>::new()));
    let recorded_counts = send_counts.clone();
    simulation.set_message_filter(move |dealer, message| {
        if let Message::Engine(engine::Message::Job {
            body: Body::Pool(PoolBody::Correction(id, checksum)),
            ..
        }) = *message
        {
            // The checksum distinguishes the receivers.
            let key = (dealer, id.segment, id.index, checksum);
            *recorded_counts.borrow_mut().entry(key).or_default() += 1;
        }
    });
    let shape = ReportShape {
        counterparty_count: 1000,
        top_count: 5,
    };
    for index in 0..job_count {
        simulation.start_job(JobScript {
            algorithm: TopKAlgorithm::FilterFirst,
            ..JobScript::new(&format!("job-{index}"), shape, BankSet::with_all(16).iter())
        });
    }
    let started_at = simulation.get_time();
    simulation.run_until("the jobs finish", 4 * TIMEOUT, |simulation| {
        PartySet::with_all(16).iter().all(|party| {
            (simulation.get_statistics(party)).is_some_and(|statistics| {
                statistics.engine.finished_job_count == u64::from(job_count)
            })
        })
    })?;
    let send_counts = send_counts.take();
    assert!(!send_counts.is_empty());
    let repeated_count = send_counts.values().filter(|&&count| count > 1).count();
    Ok((simulation.get_time() - started_at, repeated_count))
}

/// Overload only makes later work wait, so jobs that compete take no longer than one after another.
#[test]
#[ignore = "second tier"]
fn overload_repeats_no_correction_and_lowers_no_throughput() -> TestResult {
    const JOB_COUNT: u32 = 4;
    let (lone, burst) = rayon::join(|| measure_overload(1), || measure_overload(JOB_COUNT));
    let ((lone_time, lone_repeated_count), (burst_time, burst_repeated_count)) = (lone?, burst?);
    assert_eq!((lone_repeated_count, burst_repeated_count), (0, 0));
    assert!(
        burst_time <= JOB_COUNT * lone_time,
        "burst_time is {burst_time:?}, and lone_time is {lone_time:?}"
    );
    Ok(())
}
