//! What the first stage of a report publishes.

use std::collections::BTreeSet;
use std::sync::Arc;

use quorate_circuit::report::ReportParameters;
use quorate_circuit::stage::{InputId, Step};
use quorate_circuit::{InputKind, Program, ProgramContext};
use quorate_evaluation::evaluation::{CheckError, verify_check};
use quorate_math::{Field, PrssDealer, SharingParameters, Subset, list_subsets};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::cluster::Cluster;
use crate::fixture::NoHooks;

const ROW_COUNT: usize = 50;
const DEALERS: [usize; 2] = [1, 3];

/// Runs the first stage on amounts that are all zero, and returns the published integers and the
/// verdict of the check. The cluster's seed of `changed_subset` differs from that of other runs.
fn publish_sums(
    changed_subset: Option<Subset>,
    alter_integers: impl Fn(&mut [u8]),
) -> (Vec<u64>, Result<(), CheckError>) {
    let sharing = SharingParameters::new(5, 2).expect("allowed size");
    let build_seed =
        |subset: Subset| [subset.0 as u8 | u8::from(Some(subset) == changed_subset) << 7; 16];
    let seeds = Vec::from_iter(list_subsets(sharing).into_iter().map(build_seed));
    let mut cluster = Cluster::new(
        &PrssDealer::new(sharing, &seeds).expect("one seed per subset"),
        sharing,
    );
    let (parameters, rng) = (
        ReportParameters::new(ROW_COUNT, 5),
        &mut ChaCha8Rng::seed_from_u64(1),
    );
    for bank in 0..sharing.party_count {
        cluster.share_input(
            InputId::from_bank(bank, 0),
            InputKind::Integers,
            &[0; 8 * ROW_COUNT],
            rng,
        );
    }
    for dealer in DEALERS {
        let mut part = quorate_circuit::Program::Report(parameters.clone())
            .draw_dealer_parts(sharing.threshold, sharing.is_dealt, rng)
            .swap_remove(0);
        alter_integers(&mut part[..8 * ROW_COUNT]);
        cluster.share_part(
            InputId::from_dealer(dealer, 0),
            InputKind::Integers,
            true,
            &part,
            rng,
        );
    }
    let context = ProgramContext {
        dealers: DEALERS.into(),
        ..ProgramContext::from_cluster(sharing)
    };
    let Ok(Step::Stage(stage)) = Program::Report(parameters).build_step(&context, &[]) else {
        panic!("step 0 is no stage");
    };
    let stage = Arc::new(stage);
    let shares = Vec::from_iter(
        (cluster.parties.iter()).map(|party| party.start_stage(&stage).compute_shares()),
    );
    let published = Field::Prime.decode_elements(&cluster.open_shares(stage.field, &shares));
    let check_shares = cluster.run_stage(&stage, &NoHooks);
    (
        published,
        verify_check(stage.field, sharing.threshold, &check_shares),
    )
}

#[test]
fn the_published_sums_depend_on_the_key_that_the_dealers_lack() {
    let [(first, first_verdict), (second, second_verdict)] =
        [None, Some(Subset::from_members(DEALERS))].map(|subset| publish_sums(subset, |_| {}));
    assert_eq!([first_verdict, second_verdict], [Ok(()), Ok(())]);
    assert!(first.iter().zip(&second).all(|(left, right)| left != right));
}

/// Parties 0 and 2 know the summand of the PRSS key, so only the erased summands hid the totals from them.
#[test]
fn erased_summands_fail_the_check_and_leave_the_totals_masked() {
    let [(first, verdict), (second, _)] = [None, Some(Subset::from_members([0, 2]))]
        .map(|subset| publish_sums(subset, |integers| integers.fill(0)));
    assert_eq!(verdict, Err(CheckError::Identity));
    let differences = (first.into_iter().zip(second))
        .map(|(left, right)| Field::Prime.subtract_elements(left, right));
    assert_eq!(BTreeSet::from_iter(differences).len(), ROW_COUNT);
}
