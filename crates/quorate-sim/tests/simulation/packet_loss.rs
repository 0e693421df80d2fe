//! All links lose 1% of their packets, and only TCP passes. All times are simulated.
//!
//! The reference has no loss, since the parity of datagrams hides nearly all of it.

use std::time::Duration;

use quorate_circuit::report::TopKAlgorithm;
use quorate_math::SharingParameters;
use quorate_sim::history::{EventKind, FaultKind};
use quorate_sim::oracle::ReportShape;
use quorate_sim::{ClusterConfig, JobScript, Simulation};
use quorate_types::ids::BankSet;

use crate::common::{TestResult, assert_slowdowns, select_parties, start_cluster};

const LOSS_PROBABILITY: f64 = 0.01;
const LEAD_TIME: Duration = Duration::from_secs(20);
const TIMEOUT: Duration = Duration::from_secs(60);

/// Returns a cluster with `job_count` prepared reports, at the time of its first submission.
fn start_submissions(
    party_count: usize,
    job_count: usize,
    counterparty_count: usize,
) -> TestResult<Simulation> {
    let parameters = SharingParameters::with_default_threshold(party_count);
    let config = ClusterConfig {
        latency: Duration::from_millis(20)..=Duration::from_millis(150),
        link_bandwidth_mbit: 1000,
        link_chunk_bytes: Some(16 << 10),
        ..ClusterConfig::new(parameters.expect("the size is allowed"))
    };
    let mut simulation = start_cluster(config, 1)?;
    let shape = ReportShape {
        counterparty_count,
        top_count: 200,
    };
    for index in 0..job_count {
        let mut job = JobScript::new(
            &format!("job-{index}"),
            shape,
            BankSet::with_all(party_count).iter(),
        );
        job.algorithm = TopKAlgorithm::FilterFirst;
        (job.submissions.iter_mut()).for_each(|submission| submission.delay = LEAD_TIME);
        simulation.start_job(job);
    }
    simulation.run_until("a bank starts", TIMEOUT, |simulation| {
        simulation.count_events(|kind| matches!(kind, EventKind::SubmitStarted(_))) > 0
    })?;
    Ok(simulation)
}

/// Returns the ratio of the times that `measure_job` returns with and without a block of UDP.
fn measure_slowdown(measure_job: fn(bool) -> TestResult<Duration>) -> f64 {
    let (blocked, reference) = rayon::join(|| measure_job(true), || measure_job(false));
    let [blocked_time, reference_time] =
        [blocked, reference].map(|time| time.expect("the run keeps every other promise"));
    blocked_time.div_duration_f64(reference_time)
}

fn measure_lossy_job(is_udp_blocked: bool) -> TestResult<Duration> {
    let mut simulation = start_submissions(4, 1, 40_000)?;
    let started_at = simulation.get_time();
    if is_udp_blocked {
        simulation.set_segment_loss(LOSS_PROBABILITY);
    }
    simulation.run_until("the result arrives", TIMEOUT, |simulation| {
        simulation.count_results() > 0
    })?;
    let duration = simulation.get_time() - started_at;
    simulation.finish_run().map(|_| duration)
}

/// A known issue: nearly every piece loses a segment, so waiting for only 2t+1 of them hides no retransmission.
#[test]
#[ignore = "second tier"]
#[should_panic(expected = "the layers wait for retransmissions")]
fn loss_on_all_links_does_not_delay_a_job_over_tcp() {
    let slowdown = measure_slowdown(measure_lossy_job);
    assert!(slowdown <= 2.5, "slowdown={slowdown:.2}");
    assert!(
        slowdown <= 1.25,
        "the layers wait for retransmissions: slowdown={slowdown:.2}"
    );
}

/// One of 16 parties restarts, and three at a time are frozen for 2 s.
fn measure_job_with_freezes(is_udp_blocked: bool) -> TestResult<Duration> {
    /// The simulator has no congestion control. This is what real connections with BBR reached after they had taken over from
    /// datagrams (`journal/bugs/tcp-after-datagrams.md`).
    const TCP_BANDWIDTH_MBIT: u64 = 2;
    const FREEZE_DURATION: Duration = Duration::from_secs(2);
    let mut simulation = start_submissions(16, 2, 4000)?;
    let started_at = simulation.get_time();
    simulation.run_for(Duration::from_secs(1));
    if is_udp_blocked {
        simulation.set_segment_loss(LOSS_PROBABILITY);
        simulation.set_link_bandwidth(TCP_BANDWIDTH_MBIT);
    }
    let restart = simulation.start_fault(FaultKind::Kill, select_parties([0]));
    simulation.end_fault(restart);
    for first_party in (1..16).step_by(3).cycle() {
        let parties = select_parties(first_party..first_party + 3);
        let freeze = simulation.start_fault(FaultKind::Freeze, parties);
        let outcome = simulation.run_until("the results arrive", FREEZE_DURATION, |simulation| {
            simulation.count_results() == 2
        });
        simulation.end_fault(freeze);
        if outcome.is_ok() || simulation.get_time() - started_at > TIMEOUT {
            outcome?;
            break;
        }
    }
    let duration = simulation.get_time() - started_at;
    simulation.finish_run().map(|_| duration)
}

/// A known issue: the bytes of a due job then take several times as long as its hops.
#[test]
#[ignore = "second tier"]
#[should_panic(expected = "late jobs")]
fn a_dealt_job_with_freezes_takes_at_most_three_times_as_long_once_udp_stops() {
    assert_slowdowns(&[measure_slowdown(measure_job_with_freezes)], 6.0);
}
