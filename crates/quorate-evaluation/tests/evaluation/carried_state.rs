//! A dealt stage of the prime field that carries secret bits, and so repeats the mask of their hash.

use std::sync::Arc;

use quorate_circuit::report::{ReportParameters, TopKAlgorithm};
use quorate_circuit::stage::{Stage, VariableId};
use quorate_circuit::{Builder, Program};
use quorate_evaluation::evaluation::StateShare;
use quorate_math::{Field, PrssDealer, SharingParameters};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::cluster::Cluster;
use crate::dealt_report::DealtParties;
use crate::report_job::ReportJob;

fn get_dealt_parameters() -> SharingParameters {
    (SharingParameters::new(4, 1).and_then(SharingParameters::with_dealt_randomness))
        .expect("allowed size")
}

/// Stores two binary variables, and then runs a prime stage that publishes a value after `add_variables`.
/// Returns the state shares of both stages.
fn run_both_stages(add_variables: impl Fn(&mut Builder)) -> [Vec<StateShare>; 2] {
    let parameters = get_dealt_parameters();
    let dealer = PrssDealer::generate_seeds(parameters, &mut ChaCha8Rng::seed_from_u64(1));
    let mut cluster = Cluster::new(&dealer.expect("a PRSS cluster"), parameters);
    let mut binary = Builder::new(Field::Binary);
    for index in 0..2 {
        let bits = binary.sample_bits(64);
        binary.store_variable(VariableId(index), bits);
    }
    let mut prime = Builder::new(Field::Prime);
    let constant = prime.create_constant(1, 4);
    let published = prime.publish_random(constant);
    prime.store_published(VariableId(2), published);
    add_variables(&mut prime);
    let mut parties = DealtParties::new(parameters);
    [binary, prime].map(|builder| {
        parties.evaluate_stage(&mut cluster, &Arc::new(builder.compile_stage()));
        parties.state_shares.clone()
    })
}

fn retain_both_variables(builder: &mut Builder) {
    (0..2).for_each(|index| builder.retain_variable(VariableId(index)));
}

#[test]
fn a_stage_that_keeps_all_secret_variables_repeats_the_state_shares() {
    let [first, second] = run_both_stages(retain_both_variables);
    assert_eq!(first.len(), get_dealt_parameters().party_count);
    assert_eq!(first, second);
}

/// The difference of the two state shares would be an unmasked hash of the variables' masks.
#[test]
fn a_stage_that_drops_a_secret_variable_has_no_state_share() {
    for index in 0..2 {
        let [first, second] = run_both_stages(|builder| builder.retain_variable(VariableId(index)));
        assert!(!first.is_empty() && second.is_empty(), "variable {index}");
    }
}

#[test]
fn a_chunked_report_repeats_a_state_share_only_in_its_later_prime_stage() {
    let (sharing, mut repeated_stages) = (get_dealt_parameters(), Vec::new());
    let parameters = ReportParameters {
        algorithm: TopKAlgorithm::ChunkedFilter,
        ..ReportParameters::new(1003, 5)
    };
    let context = Program::Report(parameters.clone()).create_context(sharing, sharing.party_count);
    let (mut parties, mut history) = (DealtParties::new(sharing), Vec::new());
    ReportJob::with_context(context, parameters, 0).run_stages(|cluster, stage: &Arc<Stage>| {
        let check_shares = parties.run_stage(cluster, stage);
        if history.contains(&parties.state_shares) {
            repeated_stages.push((history.len(), stage.field));
        }
        history.push(parties.state_shares.clone());
        check_shares
    });
    assert_eq!(repeated_stages, [(5, Field::Prime)]);
}
