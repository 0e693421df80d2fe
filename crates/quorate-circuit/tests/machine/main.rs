//! Compares the machine with an element-by-element interpreter, and tests stage validation.

mod bit_gathers;
mod generator;
mod reference;
mod validation;

use quorate_circuit::InputKind;
use quorate_circuit::cleartext::CleartextEvaluator;
use quorate_circuit::machine::{BitShares, ScheduledStage};
use quorate_math::Field;

use generator::{Generator, INPUT};

fn assert_random_stages_match_reference(field: Field, kind: InputKind) {
    for seed in 0..300 {
        let (stage, input, expected) = Generator::generate_case(field, seed);
        assert!(
            ScheduledStage::from(stage.clone()).estimate_memory_bytes(BitShares::Subfield) > 0,
            "seed {seed}"
        );
        let mut evaluator = CleartextEvaluator::default();
        evaluator.set_input(INPUT, kind, &input);
        assert_eq!(evaluator.run_stage(stage), Ok(()), "seed {seed}");
        assert!(evaluator.get_revealed()[0] == expected, "seed {seed}");
    }
}

#[test]
fn random_binary_stages_match_the_reference() {
    assert_random_stages_match_reference(Field::Binary, InputKind::Bits);
}

#[test]
fn random_prime_stages_match_the_reference() {
    assert_random_stages_match_reference(Field::Prime, InputKind::Integers);
}
