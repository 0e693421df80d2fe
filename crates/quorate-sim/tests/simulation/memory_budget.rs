//! More jobs than the memory budget holds.

use std::cell::Cell;
use std::time::Duration;

use quorate_math::SharingParameters;
use quorate_sim::checker::{Property, measure_job_times};
use quorate_sim::oracle::ReportShape;
use quorate_sim::{
    ClusterConfig, FIRST_DEALT_SEED, FIRST_EPOCH_SEED, FIRST_PROGRAM_SEED, JobScript, RunError,
    Scenario,
};
use quorate_types::ids::BankSet;

use crate::common::{
    SERIAL_REPORTS_SEED, TestResult, assert_no_late_jobs, select_parties, start_cluster,
};

const PARTY_COUNT: u8 = 4;
const JOB_COUNT: u32 = 12;
const JOB_INTERVAL: Duration = Duration::from_millis(100);

/// Returns a job that becomes due at its `deadline`, because one bank is absent.
fn build_job(id: &str, counterparty_count: usize, deadline: Duration) -> JobScript {
    let shape = ReportShape {
        counterparty_count,
        top_count: 10,
    };
    let mut job = JobScript::new(
        id,
        shape,
        BankSet::from_indices((0..PARTY_COUNT).map(usize::from)).iter(),
    );
    job.submissions.pop();
    job.deadline = Duration::from_secs(10) + deadline;
    job
}

fn build_config(is_dealt: bool, budget_bytes: usize) -> ClusterConfig {
    let mut parameters = SharingParameters::new(PARTY_COUNT.into(), 1);
    if is_dealt {
        parameters = parameters.and_then(SharingParameters::with_dealt_randomness);
    }
    let mut config = ClusterConfig::new(parameters.expect("the parameters are allowed"));
    config.engine.memory_budget_bytes = budget_bytes;
    config
}

#[test]
#[ignore = "second tier"]
fn a_backlog_stays_within_the_budget_and_the_earliest_deadlines_end_first() -> TestResult {
    for (is_dealt, budget_bytes) in [(false, 6 << 20), (true, 12 << 20)] {
        let mut simulation = start_cluster(build_config(is_dealt, budget_bytes), 1)?;
        for index in (0..JOB_COUNT).rev() {
            simulation.start_job(build_job(
                &format!("job-{index}"),
                500,
                index * JOB_INTERVAL,
            ));
        }
        let (peak_bytes, has_waited) = (Cell::new(0), Cell::new(false));
        simulation.run_until("all jobs end", Duration::from_secs(120), |simulation| {
            let parties = select_parties(0..PARTY_COUNT).iter();
            let mut finished_count = 0;
            for party in parties.filter_map(|party| simulation.get_statistics(party)) {
                let engine = party.engine;
                peak_bytes.set(peak_bytes.get().max(engine.budgeted_bytes));
                let is_waiting = engine.running_job_count >= engine.admitted_job_count + 4;
                has_waited.set(has_waited.get() || is_waiting);
                finished_count += engine.finished_job_count;
            }
            finished_count == u64::from(JOB_COUNT) * u64::from(PARTY_COUNT)
        })?;
        let peak_bytes = peak_bytes.get();
        assert!(has_waited.get(), "is_dealt={is_dealt}");
        assert!(
            (budget_bytes / 2..=budget_bytes).contains(&peak_bytes),
            "is_dealt={is_dealt}: peak_bytes={peak_bytes}"
        );
        let job_times = measure_job_times(&simulation.finish_run()?);
        let end_times = Vec::from_iter(
            (0..JOB_COUNT).map(|index| index * JOB_INTERVAL + job_times[&format!("job-{index}")]),
        );
        assert!(
            end_times[..3].iter().max() < end_times[9..].iter().min(),
            "is_dealt={is_dealt}: {end_times:?}"
        );
    }
    Ok(())
}

#[test]
fn a_budget_below_one_job_admits_one_job_at_a_time() -> TestResult {
    for is_dealt in [false, true] {
        let mut simulation = start_cluster(build_config(is_dealt, 1), 2)?;
        for (id, counterparty_count) in [("large", 500), ("medium", 100), ("small", 20)] {
            simulation.start_job(build_job(id, counterparty_count, Duration::ZERO));
        }
        simulation.run_until("all jobs end", Duration::from_secs(120), |simulation| {
            let parties = select_parties(0..PARTY_COUNT).iter();
            let parties =
                Vec::from_iter(parties.filter_map(|party| simulation.get_statistics(party)));
            assert!(
                parties
                    .iter()
                    .all(|party| party.engine.admitted_job_count <= 1)
            );
            parties
                .iter()
                .all(|party| party.engine.finished_job_count == 3)
        })?;
        simulation.finish_run()?;
    }
    Ok(())
}

/// Runs equal jobs with one deadline, of which the budget admits one at a time.
fn run_queued_jobs(is_dealt: bool, job_count: u32, max_job_time: Duration) {
    assert_no_late_jobs(Property::Resumption, max_job_time, |is_late| {
        let mut simulation = start_cluster(build_config(is_dealt, 1), 3)?;
        for index in 0..job_count {
            simulation.start_job(build_job(&format!("job-{index}"), 20, Duration::ZERO));
        }
        simulation.finish_run_except(is_late)
    });
}

#[test]
#[should_panic(expected = "late jobs")]
#[ignore = "second tier"]
fn jobs_that_queue_under_a_small_budget_start_within_the_time_to_resume() {
    run_queued_jobs(false, 2 * JOB_COUNT, Duration::from_secs(45));
}

#[test]
#[should_panic(expected = "late jobs")]
#[ignore = "second tier"]
fn dealt_jobs_that_queue_under_a_small_budget_start_within_the_time_to_resume() {
    run_queued_jobs(true, 3 * JOB_COUNT, Duration::from_secs(55));
}

/// The seed has memory for one of three programs, which take 37 s one after another.
#[test]
fn programs_that_wait_for_memory_advance_within_the_time_to_resume() {
    let scenario = Scenario::from_seed(FIRST_PROGRAM_SEED + 4224);
    scenario
        .run_simulation()
        .expect("the run keeps every promise");
}

/// In the seed, full buffers drop the corrections that arrive while a report waits for memory.
#[test]
#[ignore = "second tier"]
fn dropped_corrections_do_not_stall_a_report_after_its_admission() {
    let scenario = Scenario::from_seed(FIRST_DEALT_SEED + 805);
    scenario
        .run_simulation()
        .expect("the run keeps every promise");
}

fn run_serial_reports(scenario: Scenario, max_job_time: Duration) {
    assert_no_late_jobs(Property::Resumption, max_job_time, |is_late| {
        scenario.run_simulation_except(is_late)
    });
}

/// The seed has memory for the preparation of one of 12 reports, which take 10 s each.
#[test]
#[ignore = "second tier"]
fn the_last_of_three_sets_under_a_small_budget_advances_within_the_time_to_resume() {
    run_serial_reports(Scenario::from_seed(286), Duration::from_secs(75));
}

#[test]
#[should_panic(expected = "late jobs: 1 ")]
#[ignore = "second tier"]
fn the_last_of_three_dealt_sets_under_a_small_budget_advances_within_the_time_to_resume() {
    run_serial_reports(
        Scenario::from_seed(SERIAL_REPORTS_SEED),
        Duration::from_secs(60),
    );
}

/// Runs a seed with 40 reports, which take 5 s each, and 6 parties that shrink to 3. Only `last_job` may never end.
fn run_series_with_restatements(budget_bytes: usize, last_job: Option<&str>) {
    let mut scenario = Scenario::from_seed(FIRST_EPOCH_SEED + 15_000_167);
    scenario.config.engine.memory_budget_bytes = budget_bytes;
    let mut violations = Vec::new();
    let outcome = scenario.run_simulation_except(&mut |violation| {
        let is_last_job = violation.property == Property::Resumption
            && last_job.is_some_and(|id| violation.description.starts_with(&format!("job {id} ")))
            && violation.description.ends_with("never ended");
        violations.push(violation.to_string());
        is_last_job || violation.is_late_resumption()
    });
    if let Err(RunError::Timeout("the clients finish")) = outcome {
        assert!(violations.is_empty(), "late jobs: {violations:#?}");
    }
    outcome.expect("the run keeps every other promise");
    assert!(violations.is_empty(), "violations={violations:#?}");
}

/// The budget admits one report at a time, so the sets end late, and the last may outlast the simulator's timeout for the clients.
#[test]
#[should_panic(expected = "was due and had a quorum")]
#[ignore = "second tier"]
fn ten_sets_under_a_small_budget_advance_within_the_time_to_resume() {
    run_series_with_restatements(16 << 10, Some("series-fix-4"));
}

#[test]
#[ignore = "second tier"]
fn ten_sets_within_the_budget_advance_within_the_time_to_resume() {
    run_series_with_restatements(1 << 30, None);
}

/// The seed has memory for the preparation of one report. Its faults leave the second set with too few inputs.
#[test]
#[ignore = "second tier"]
fn a_set_under_faults_and_a_small_budget_advances_within_the_time_to_resume() {
    Scenario::from_seed(2722)
        .run_simulation()
        .expect("the run keeps every promise");
}

/// Runs two report sets, whose deadlines order them whatever the job digests are.
fn run_two_sets(report_counts: [usize; 2], budget_bytes: usize) {
    let mut simulation =
        start_cluster(build_config(false, budget_bytes), 1).expect("the cluster starts");
    for (id, report_count, delay_s) in [
        ("first", report_counts[0], 0),
        ("second", report_counts[1], 1),
    ] {
        simulation.start_job(JobScript {
            report_count: Some(report_count),
            ..build_job(id, 200, Duration::from_secs(delay_s))
        });
    }
    assert_no_late_jobs(Property::Resumption, Duration::from_secs(70), |is_late| {
        simulation.finish_run_except(is_late)
    });
}

/// The budget admits one preparation at a time, so the second set waits for all reports of the first.
#[test]
#[should_panic(expected = "late jobs: 1 {\"second\"")]
#[ignore = "second tier"]
fn the_second_of_two_sets_under_a_small_budget_advances_within_the_time_to_resume() {
    run_two_sets([32, 4], 16 << 10);
}

#[test]
#[ignore = "second tier"]
fn two_sets_within_the_budget_advance_within_the_time_to_resume() {
    run_two_sets([32, 4], 1 << 30);
}

/// The budget admits the preparation of one of 8 reports.
#[test]
#[ignore = "second tier"]
fn a_set_that_waits_for_a_smaller_one_advances_within_the_time_to_resume() {
    run_two_sets([3, 5], 16 << 10);
}
