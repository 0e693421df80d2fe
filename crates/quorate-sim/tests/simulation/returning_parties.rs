//! Parties that have missed the start of an epoch return before the previous one has retired.

use std::time::Duration;

use quorate_sim::Simulation;
use quorate_sim::history::FaultKind;
use quorate_types::ids::PartySet;

use crate::common::{TestResult, select_parties};
use crate::party_changes::{
    SECOND, TIMEOUT, finish_run, rekey_parties, start_parties, wait_for_retirement,
};
use crate::seal_conditions::run_job;

/// Returns the simulated time from now until the first machine erases its old store.
fn measure_retirement_delay(simulation: &mut Simulation) -> TestResult<Duration> {
    let started_at = simulation.get_time();
    simulation.run_until("a store is erased", TIMEOUT, |simulation| {
        simulation.get_latest_roster().get_version() == 1
            && simulation.list_unerased_machines().len() < 8
    })?;
    Ok(simulation.get_time() - started_at)
}

/// The old parties decide the nonces of the absent parties as "none" a few hops before the retirement.
#[test]
#[ignore = "second tier"]
fn parties_that_return_just_before_the_retirement_restore_a_quorum() -> TestResult {
    let start_change = || -> TestResult<_> {
        let mut simulation = start_parties(8, 4)?;
        let outage = simulation.start_fault(FaultKind::Kill, select_parties(5..8));
        simulation.start_party_changes(&[rekey_parties([1])]);
        Ok((simulation, outage))
    };
    let retirement_delay = measure_retirement_delay(&mut start_change()?.0)?;
    for step in 1..=6 {
        let (mut simulation, outage) = start_change()?;
        let (simulation, stopped) = (&mut simulation, select_parties(2..5));
        simulation.run_for(retirement_delay - step * SECOND / 5);
        let second_outage = simulation.start_fault(FaultKind::Kill, stopped);
        simulation.end_fault(outage);
        wait_for_retirement(simulation, 1, stopped).inspect_err(|_| eprintln!("step={step}"))?;
        run_job(simulation, "afterwards")?;
        simulation.end_fault(second_outage);
        wait_for_retirement(simulation, 1, PartySet::default())?;
        finish_run(simulation, 1)?;
    }
    Ok(())
}
