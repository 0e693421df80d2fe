//! A client gives wrong seeds to all parties whose receipts it does not need.

use quorate_api::coded_input::Alterations;
use quorate_sim::altered_client::Forgery;
use quorate_sim::history::{FaultKind, InputSeed};
use quorate_sim::{JobScript, Simulation};
use quorate_types::ids::BankSet;

use crate::common::{TestResult, select_parties};
use crate::input_resharing::wait_for_inputs;
use crate::party_changes::{SECOND, SHAPE, TIMEOUT, start_parties};

/// Party 0 has wrong seeds for one input, and `stopped_party` stops before the last input.
fn start_job(stopped_party: u8) -> TestResult<Simulation> {
    let mut simulation = start_parties(4, 1)?;
    let mut job = JobScript {
        has_coded_inputs: true,
        ..JobScript::new("job", SHAPE, BankSet::with_all(4).iter())
    };
    job.submissions[3].delay = 5 * SECOND;
    let alterations = Alterations {
        wrong_seeds: select_parties([0]),
        ..Default::default()
    };
    simulation.forge_input(InputSeed(2), Forgery::Coded(alterations));
    simulation.start_job(job);
    wait_for_inputs(&mut simulation, 3)?;
    simulation.start_fault(FaultKind::Kill, select_parties([stopped_party]));
    Ok(simulation)
}

fn run_job(stopped_party: u8) -> TestResult {
    start_job(stopped_party)?.run_until("the job has a result", 2 * TIMEOUT, |simulation| {
        simulation.count_results() > 0
    })
}

/// A known issue: only 2t parties then have a share of that input.
#[test]
#[should_panic(expected = "the job waits for the stopped party: Timeout(\"the job has a result\")")]
fn a_job_with_wrong_seeds_at_one_party_finishes_without_another() {
    run_job(0).expect("the three parties with valid seeds suffice");
    run_job(1).expect("the job waits for the stopped party");
}

#[test]
fn the_status_of_the_waiting_job_names_the_bank() -> TestResult {
    let mut simulation = start_job(1)?;
    simulation.run_for(15 * SECOND);
    let status = simulation.fetch_status("job".parse().expect("the ID is valid"), TIMEOUT)?;
    assert_eq!(status.unavailable_banks, ["bank-03"]);
    Ok(())
}
