//! Old parties that record their `retention` only after the seal, as after an upgrade from release 0.4.0.

use std::time::Duration;

use quorate_component::storage::BlobName;
use quorate_protocol::directory::DirectoryConfig;
use quorate_sim::Simulation;
use quorate_sim::history::FaultKind;
use quorate_types::ids::PartySet;

use super::{build_set, replace_parties, start_with_spares};
use crate::common::{TestResult, select_parties};
use crate::lost_content::wait_for_results;
use crate::party_changes::{SECOND, TIMEOUT, wait_for_retirement};

const LONG_RETENTION: Duration = Duration::from_secs(7 * 366 * 24 * 3600);

/// Restarts `machines` with `retention`. Processes that start later have the default.
fn restart_with_retention(simulation: &mut Simulation, machines: PartySet, retention: Duration) {
    let fault = simulation.start_fault(FaultKind::Kill, machines);
    simulation.set_retention(retention);
    simulation.end_fault(fault);
    simulation.set_retention(DirectoryConfig::default().retention);
}

/// Returns a cluster with results and no recorded setting, and its old and spare machines.
fn start_with_results() -> TestResult<(Simulation, [PartySet; 2])> {
    let (mut simulation, [old, spare]) = start_with_spares(SECOND)?;
    restart_with_retention(
        &mut simulation,
        old | spare,
        DirectoryConfig::default().retention,
    );
    simulation.start_job(build_set(super::BANK_COUNT));
    wait_for_results(&mut simulation, 1)?;
    simulation.run_for(5 * SECOND);
    Ok((simulation, [old, spare]))
}

/// Steps the clocks of `machines` by 400 days, and returns whether the results outlast the grace period.
fn are_results_kept(simulation: &mut Simulation, machines: PartySet) -> bool {
    let is_result = |name| matches!(name, BlobName::Result(_));
    assert!(simulation.count_stored_blobs(is_result) > 0);
    for _ in 0..50 {
        simulation.start_fault(FaultKind::FastClock, machines);
    }
    simulation.run_for(90 * SECOND);
    simulation.count_stored_blobs(is_result) > 0
}

/// Replaces all parties, of which `configured_count` restart with [`LONG_RETENTION`] after the seal.
fn configure_after_seal(configured_count: u8) -> TestResult<bool> {
    let (mut simulation, [old, new]) = start_with_results()?;
    replace_parties(&mut simulation, [old, new]);
    simulation.run_until("a new party starts", TIMEOUT, |simulation| {
        (new.iter()
            .filter_map(|party| simulation.get_statistics(party)))
        .any(|party| party.has_predecessor)
    })?;
    restart_with_retention(
        &mut simulation,
        select_parties(0..configured_count),
        LONG_RETENTION,
    );
    wait_for_retirement(&mut simulation, 1, PartySet::default())?;
    Ok(are_results_kept(&mut simulation, new))
}

#[test]
fn the_new_parties_apply_the_retention_of_a_sealed_party() -> TestResult {
    assert!(configure_after_seal(1)?);
    Ok(())
}

#[test]
fn the_default_retention_applies_if_no_sealed_party_has_a_setting() -> TestResult {
    assert!(!configure_after_seal(0)?);
    Ok(())
}

#[test]
fn the_retention_outlasts_a_change_that_left_t_old_parties_before_the_upgrade() {
    let (mut simulation, _) = start_with_results().unwrap();
    let (remaining, added) = (select_parties([0]), select_parties(4..6));
    replace_parties(&mut simulation, [select_parties(1..3), added]);
    wait_for_retirement(&mut simulation, 1, PartySet::default()).unwrap();
    restart_with_retention(&mut simulation, remaining, LONG_RETENTION);
    simulation.run_for(5 * SECOND);
    assert!(
        are_results_kept(&mut simulation, remaining | added),
        "the results were deleted"
    );
}
