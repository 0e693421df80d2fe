//! The algorithm of a report set whose cluster changes from PRSS to dealt randomness.

use quorate_circuit::report::TopKAlgorithm;
use quorate_sim::JobScript;
use quorate_types::ids::{PartyId, PartySet};

use crate::common::TestResult;
use crate::party_changes::{
    SECOND, SHAPE, replace_parties, start_with_spares, wait_for_retirement,
};

/// Returns the hops that 14 parties need for a set that 13 have created with `algorithm`. The results are checked.
fn count_hops_after_growth(algorithm: TopKAlgorithm) -> TestResult<u64> {
    let ((mut simulation, spare), none) = (start_with_spares(13, 1, 12)?, PartySet::default());
    let banks = simulation.get_latest_roster().get_banks();
    let mut job = JobScript::new("set", SHAPE, banks.iter());
    (job.set_algorithm, job.report_count) = (Some(algorithm), Some(2));
    job.submissions[0].delay = 20 * SECOND;
    simulation.start_job(job);
    simulation.run_for(3 * SECOND);
    simulation.start_party_changes(&[replace_parties(none, spare)]);
    wait_for_retirement(&mut simulation, 1, none)?;
    assert_eq!(simulation.count_results(), 0);
    simulation.finish_run()?;
    assert_eq!(simulation.count_results(), 2);
    let statistics = simulation.get_statistics(PartyId(0));
    Ok(statistics.expect("the party runs").engine.hop_count)
}

#[test]
#[ignore = "second tier"]
fn the_new_parties_select_the_algorithms_of_an_inherited_set() -> TestResult {
    let (radix_count, default_count) = rayon::join(
        || count_hops_after_growth(TopKAlgorithm::RadixSelect),
        || count_hops_after_growth(TopKAlgorithm::Shuffle),
    );
    assert_eq!(radix_count?, default_count?);
    Ok(())
}
