//! A short job behind the backlog of an outage, while all parties share the cores of one host. All times are simulated.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use quorate_engine::engine::{self, Body};
use quorate_protocol::message::Message;
use quorate_sim::JobScript;
use quorate_sim::checker::measure_job_times;
use quorate_sim::history::FaultKind;
use quorate_sim::oracle::ReportShape;
use quorate_sim::random_program::RandomProgram;
use quorate_types::ids::{BankSet, PartySet};

use crate::common::{TestResult, assert_slowdowns};
use crate::party_changes::{SECOND, TIMEOUT, start_parties};

const PARTY_COUNT: usize = 4;
const REPORT_COUNT: u32 = 30;
const REPORT_INTERVAL: Duration = Duration::from_millis(500);
const OUTAGE_DURATION: Duration = Duration::from_secs(12);
/// The short job gets its inputs this long after the outage, when no party counts as recovering.
const RECOVERY_TIME: Duration = Duration::from_secs(5);
const STEP: Duration = Duration::from_millis(10);

/// Returns the time of the short job. Each piece that a party sends adds `piece_cpu_time` to one queue, for which all tasks wait.
fn measure_job_time(piece_cpu_time: Duration, has_outage: bool) -> TestResult<Duration> {
    let mut simulation = start_parties(PARTY_COUNT, 1)?;
    let queued_time = Rc::new(Cell::new(Duration::ZERO));
    let recorded_time = queued_time.clone();
    simulation.set_message_filter(move |_, message| {
        if let Message::Engine(engine::Message::Job {
            body: Body::Piece(..),
            ..
        }) = message
        {
            recorded_time.update(|time| time + piece_cpu_time);
        }
    });
    let (parties, banks) = (
        PartySet::with_all(PARTY_COUNT),
        BankSet::with_all(PARTY_COUNT),
    );
    let shape = ReportShape {
        counterparty_count: 300,
        top_count: 5,
    };
    for index in 0..REPORT_COUNT {
        simulation.start_job(JobScript {
            delay: REPORT_INTERVAL * index,
            ..JobScript::new(&format!("report-{index}"), shape, banks.iter())
        });
    }
    simulation.start_job(JobScript {
        delay: OUTAGE_DURATION + RECOVERY_TIME - SECOND,
        program: Some(RandomProgram {
            seed: 0,
            bank_count: PARTY_COUNT,
        }),
        ..JobScript::new("short", shape, banks.iter())
    });
    let started_at = simulation.get_time();
    let mut outage = has_outage.then(|| simulation.start_fault(FaultKind::Kill, parties));
    while simulation.count_results() <= REPORT_COUNT as usize {
        let elapsed_time = simulation.get_time() - started_at;
        assert!(elapsed_time < TIMEOUT, "a job has no result");
        if let Some(fault) = outage.take_if(|_| elapsed_time >= OUTAGE_DURATION) {
            simulation.end_fault(fault);
        }
        queued_time.update(|time| time.saturating_sub(STEP));
        for party in parties.iter() {
            simulation.set_task_delay(party, queued_time.get());
        }
        simulation.run_for(STEP);
    }
    Ok(measure_job_times(&simulation.finish_run()?)["short"])
}

fn measure_slowdown(piece_cpu_time: Duration) -> f64 {
    let [no_fault_time, time] = [false, true].map(|has_outage| {
        measure_job_time(piece_cpu_time, has_outage).expect("the run keeps every other promise")
    });
    time.div_duration_f64(no_fault_time)
}

#[test]
#[ignore = "second tier"]
fn the_backlog_of_an_outage_does_not_delay_a_short_job_on_idle_cores() {
    let slowdown = measure_slowdown(Duration::ZERO);
    assert!(slowdown < 1.5, "slowdown={slowdown:.1}");
}

/// A known issue: the jobs that an outage has held back run together, and saturate cores that suffice without it.
#[test]
#[should_panic(expected = "late jobs")]
#[ignore = "second tier"]
fn a_short_job_behind_a_backlog_on_shared_cores_takes_at_most_three_times_its_no_fault_time() {
    assert_slowdowns(&[measure_slowdown(Duration::from_millis(5))], 7.0);
}
