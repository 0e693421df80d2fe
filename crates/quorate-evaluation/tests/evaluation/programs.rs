//! Users' programs on shares.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use quorate_circuit::custom::{
    BankInput, CustomProgram, Input, ProgramBuilder, generate_extended_program, generate_input,
    generate_program,
};
use quorate_circuit::stage::{InputId, Operation, Stage, Step};
use quorate_circuit::{Program, ProgramContext};
use quorate_evaluation::evaluation::{CheckError, verify_check};
use quorate_math::{Field, PrssDealer, SharingParameters};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::cluster::{Cluster, Hooks, derive_randomness};

const BANKS: [&str; 2] = ["bank-01", "bank-02"];

/// Records the value of each round.
#[derive(Default)]
struct Transcript(RefCell<Vec<Bytes>>);

impl Hooks for Transcript {
    fn intercept_opened(&self, party: usize, _round: usize, opened: &mut Bytes) {
        self.0
            .borrow_mut()
            .extend((party == 0).then(|| opened.clone()));
    }
}

/// Adds one to an element that the first party sends.
struct WrongShare {
    round: usize,
    element: usize,
}

impl Hooks for WrongShare {
    fn intercept_sent(&self, party: usize, round: usize, shares: &mut [u8]) {
        if (party, round) == (0, self.round) {
            let offset = 8 * (self.element % (shares.len() / 8));
            Field::Prime.add_scalar(&mut shares[offset..offset + 8], 1);
        }
    }
}

/// Runs `program`, and compares its result with the reference evaluator's unless a check fails.
fn run_program(
    program: &CustomProgram,
    inputs: &BTreeMap<usize, BankInput>,
    party_count: usize,
    hooks: &impl Hooks,
    rng: &mut ChaCha8Rng,
) -> Result<(), CheckError> {
    let sharing = SharingParameters::with_default_threshold(party_count).expect("allowed size");
    let dealer = PrssDealer::generate_seeds(sharing, rng).expect("a PRSS cluster");
    let mut cluster = Cluster::new(&dealer, sharing);
    let job = Program::Custom(program.clone());
    for (&bank, arrays) in inputs {
        let parts = program
            .flatten_input(bank, arrays)
            .and_then(|values| program.encode_input(bank, &values));
        for (part, (layout, data)) in job
            .get_input_layout(bank)
            .iter()
            .zip(parts.expect("valid input"))
            .enumerate()
        {
            cluster.share_input(InputId::from_bank(bank, part), layout.kind, &data, rng);
        }
    }
    let context = ProgramContext {
        party_count,
        ..ProgramContext::with_banks(sharing.threshold, inputs.keys().copied())
    };
    loop {
        match job
            .build_step(&context, &cluster.parties[0].checkpoint.revealed)
            .expect("a valid step")
        {
            Step::Stage(stage) => {
                let field = stage.field;
                let shares = cluster.run_stage(&Arc::new(stage), hooks);
                verify_check(field, sharing.threshold, &shares)?;
                // Every other stage reads the masks of an earlier attempt.
                let attempt = cluster.parties[0].checkpoint.revealed.len() as u32 / 2;
                for party in &mut cluster.parties {
                    party.randomness =
                        derive_randomness(&dealer, party.index, Default::default(), attempt);
                }
            }
            Step::Release(release) => {
                let elements = cluster
                    .open_release(&release, 0)
                    .expect("consistent shares");
                assert_eq!(
                    program.decode_output(0, &elements),
                    program.evaluate_outputs(inputs)
                );
                return Ok(());
            }
        }
    }
}

/// Returns a program with every non-linear operation, and inputs that are all zero.
fn build_nonlinear_job(
    length: usize,
) -> Result<(CustomProgram, BTreeMap<usize, BankInput>), quorate_circuit::ProgramError> {
    let mut builder = ProgramBuilder::new(BANKS);
    let values =
        builder.declare_input(Input::new("values", [length], 0..=1000).with_bank(BANKS[0]))?;
    let one = builder.create_scalar(1)?;
    let outputs = [
        builder.test_less(values, one)?,
        builder.test_equal(values, one)?,
        builder.divide_array(values, 10)?,
        builder.find_top_k(values, 3)?.1,
    ];
    let outputs = builder.concatenate_arrays(&outputs, 0)?;
    builder.declare_output("outputs", outputs, ["risk-desk"])?;
    let arrays = BankInput::from([("values".to_owned(), vec![0; length])]);
    Ok((builder.build_program()?, BTreeMap::from([(0, arrays)])))
}

#[test]
fn random_programs_agree_with_the_reference_evaluator() {
    for seed in 0..60 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let program = generate_program(&BANKS.map(String::from), "risk-desk", 8, rng).unwrap();
        let inputs = (0..BANKS.len())
            .map(|bank| (bank, generate_input(&program, bank, rng)))
            .collect();
        let party_count = if seed == 0 {
            11
        } else {
            rng.random_range(3..=6)
        };
        assert_eq!(
            run_program(&program, &inputs, party_count, &Transcript::default(), rng),
            Ok(())
        );
    }
}

/// With equal inputs, a missing or reused mask gives equal or small elements, and a mask that lacks
/// some of its bits gives a biased bit.
#[test]
fn opened_integers_are_distinct_and_have_unbiased_bits() {
    let (program, inputs) = build_nonlinear_job(200).unwrap();
    let transcript = Transcript::default();
    run_program(
        &program,
        &inputs,
        3,
        &transcript,
        &mut ChaCha8Rng::seed_from_u64(1),
    )
    .unwrap();
    let mut elements = Vec::new();
    for value in transcript.0.take() {
        let round_elements = Field::Prime.decode_elements(&value);
        for window in round_elements.chunks_exact(100) {
            for bit in 0..61 {
                let set_count = window
                    .iter()
                    .filter(|&element| element >> bit & 1 == 1)
                    .count();
                // The bounds are six standard deviations from the mean.
                assert!(
                    (20..=80).contains(&set_count),
                    "bit {bit} is set {set_count} times in 100"
                );
            }
        }
        elements.extend(round_elements);
    }
    elements.sort_unstable();
    assert!(elements.len() > 50_000, "{} elements", elements.len());
    assert!(
        elements[0] > 1 << 30,
        "the smallest element is {}",
        elements[0]
    );
    assert!(elements.windows(2).all(|pair| pair[1] - pair[0] > 1000));
}

#[test]
fn a_wrong_share_of_any_opening_fails_the_check() {
    let (program, inputs) = build_nonlinear_job(4).unwrap();
    let rng = &mut ChaCha8Rng::seed_from_u64(2);
    for index in 0..60 {
        let hooks = WrongShare {
            round: index % 6,
            element: rng.random_range(0..usize::MAX),
        };
        assert!(run_program(&program, &inputs, 3, &hooks, rng).is_err());
    }
}

#[test]
fn random_programs_with_conversions_agree_with_the_reference_evaluator() {
    for seed in 0..11 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let party_count = 3 + seed as usize;
        let (program, inputs) = match party_count {
            ..=8 => {
                let program =
                    generate_extended_program(&BANKS.map(String::from), "risk-desk", 4, rng)
                        .unwrap();
                let inputs =
                    (0..BANKS.len()).map(|bank| (bank, generate_input(&program, bank, rng)));
                (program.clone(), inputs.collect())
            }
            _ => build_comparison_job(&[5, 6, 7, 1000, 0]),
        };
        let program = program.with_conversions_from(1).unwrap();
        assert_eq!(
            run_program(&program, &inputs, party_count, &Transcript::default(), rng),
            Ok(())
        );
    }
}

/// Returns a program that converts `values` to compare them with 6, and its inputs.
fn build_comparison_job(values: &[i64]) -> (CustomProgram, BTreeMap<usize, BankInput>) {
    let build_program = || {
        let mut builder = ProgramBuilder::new(BANKS);
        let input = Input::new("values", [values.len()], 0..=1000).with_bank(BANKS[0]);
        let (values, limit) = (builder.declare_input(input)?, builder.create_scalar(6)?);
        let is_less = builder.test_less(values, limit)?;
        builder.declare_output("is_less", is_less, ["risk-desk"])?;
        builder.build_program()?.with_conversions_from(1)
    };
    let arrays = BankInput::from([("values".to_owned(), values.to_vec())]);
    (
        build_program().expect("a valid program"),
        BTreeMap::from([(0, arrays)]),
    )
}

/// All inputs and all results are equal, so a missing or reused mask repeats a word.
#[test]
fn no_opened_word_of_a_conversion_repeats() {
    let (program, inputs) = build_comparison_job(&[0; 56 * 64]);
    let (transcript, rng) = (Transcript::default(), &mut ChaCha8Rng::seed_from_u64(1));
    run_program(&program, &inputs, 4, &transcript, rng).unwrap();
    let opened = transcript.0.take().concat();
    let mut words = opened.as_chunks::<8>().0.to_vec();
    words.sort_unstable();
    assert!(words.len() > 10_000 && words.is_sorted_by(|left, right| left < right));
}

/// Makes the first party derive its summands under the label of another variable, for its shares and for their check.
struct WrongSummand;

impl Hooks for WrongSummand {
    fn get_stage(&self, party: usize, stage: &Arc<Stage>) -> Arc<Stage> {
        let (mut stage, mut first_variable) = (Stage::clone(stage), None);
        for node in &mut stage.nodes {
            if let (0, Operation::MaskSummand(summand)) = (party, &mut node.operation) {
                summand.variable = *first_variable.get_or_insert(summand.variable);
            }
        }
        stage.into()
    }
}

/// With exactly 2t+1 parties, nothing but the witness contradicts a share of degree 2t.
#[test]
fn a_summand_from_a_wrong_label_fails_the_check() {
    // The value and the random bits of its result both take one integer.
    let (program, inputs) = build_comparison_job(&[3]);
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    assert_eq!(
        run_program(&program, &inputs, 3, &WrongSummand, rng),
        Err(CheckError::Degree)
    );
}

/// Flips one bit of the `group_index` of each first summand at the first party, for its shares and for their check.
struct WrongGroup;

impl Hooks for WrongGroup {
    fn get_stage(&self, party: usize, stage: &Arc<Stage>) -> Arc<Stage> {
        let mut stage = Stage::clone(stage);
        for node in &mut stage.nodes {
            if let (0, Operation::MaskSummand(summand)) = (party, &mut node.operation) {
                summand.group_index |= 1;
            }
        }
        stage.into()
    }
}

/// The first party is the only member of group 0, so the summand opens to zero, which consists of valid bits.
#[test]
fn a_summand_of_another_group_fails_the_check() {
    let (program, inputs) = build_comparison_job(&[3; 64]);
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    assert_eq!(
        run_program(&program, &inputs, 3, &WrongGroup, rng),
        Err(CheckError::Degree)
    );
}
