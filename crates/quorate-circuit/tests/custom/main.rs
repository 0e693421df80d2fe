//! Users' programs: the compiled stages against the reference evaluator and known answers.

mod arithmetic;
mod bristol;
mod division;
mod filtered;
mod format;
#[path = "../common/input_products.rs"]
mod input_products;
mod limits;
mod lists;
mod long_vectors;
mod refusals;
mod report_inputs;
mod reshared_inputs;
mod row_order;
mod unproven_inputs;

use std::collections::{BTreeMap, BTreeSet};

use quorate_circuit::custom::{
    Array, BankInput, CustomProgram, Input, Operation, ProgramBuilder, generate_extended_program,
    generate_input, generate_program,
};
use quorate_circuit::stage::Step;
use quorate_circuit::{Program, ProgramContext, evaluate_cleartext};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

type TestResult<T = ()> = Result<T, Box<dyn std::error::Error>>;

const BANKS: [&str; 3] = ["bank-01", "bank-02", "bank-03"];

fn create_context(included_banks: Vec<usize>) -> ProgramContext {
    ProgramContext {
        party_count: BANKS.len(),
        is_dealt: true,
        dealers: vec![0, 2],
        ..ProgramContext::with_banks(1, included_banks)
    }
}

/// Runs the compiled stages, compares each view with the reference evaluator, and returns the
/// values of all outputs.
fn evaluate_both_ways(
    program: &CustomProgram,
    inputs: &BTreeMap<usize, BankInput>,
) -> TestResult<Vec<Vec<i64>>> {
    let expected = program.evaluate_outputs(inputs)?;
    let mut parts = BTreeMap::new();
    for (&bank, arrays) in inputs {
        parts.insert(
            bank,
            program.encode_input(bank, &program.flatten_input(bank, arrays)?)?,
        );
    }
    let context = create_context(inputs.keys().copied().collect());
    let views = evaluate_cleartext(&Program::Custom(program.clone()), &context, &parts)?;
    if Program::Custom(program.clone()).has_phases() {
        let context = ProgramContext {
            is_dealt: false,
            dealers: vec![1],
            ..context
        };
        assert!(evaluate_cleartext(&Program::Custom(program.clone()), &context, &parts)? == views);
    }
    // The sizes have 2, 11 and 19 groups of key holders.
    let (party_count, threshold) = match program.to_json().len() % 16 {
        1 => (11, 3),
        2 => (13, 4),
        _ => (3, 1),
    };
    let context = ProgramContext {
        party_count,
        dealers: (0..threshold).collect(),
        ..ProgramContext::with_banks(threshold, inputs.keys().copied())
    };
    let mut converted = program.with_conversions_from(1)?;
    if Program::Custom(program.clone()).has_phases() {
        converted = converted.to_filtered().unwrap_or(converted);
    }
    let converted_views = evaluate_cleartext(&Program::Custom(converted), &context, &parts)?;
    assert!(
        converted_views == views,
        "with conversions: {}",
        program.to_json()
    );
    assert_eq!(views.len(), program.get_recipients().len());
    for (view, elements) in views.iter().enumerate() {
        let mut expected = expected.clone();
        expected.retain(|array| {
            program
                .iter_outputs(view)
                .any(|output| output.name == array.name)
        });
        assert!(
            program.decode_output(view, elements) == Ok(expected),
            "{}",
            program.to_json()
        );
    }
    Ok(expected.into_iter().map(|array| array.values).collect())
}

/// A program whose inputs come from the first bank.
struct Example {
    builder: ProgramBuilder,
    arrays: BankInput,
}

impl Example {
    fn new() -> Self {
        Self {
            builder: ProgramBuilder::new(BANKS),
            arrays: BankInput::new(),
        }
    }

    /// Declares an input whose range is that of `values`.
    fn add_input(&mut self, shape: &[usize], values: &[i64]) -> TestResult<Array> {
        let name = format!("input_{}", self.arrays.len());
        let range =
            *values.iter().min().ok_or("no value")?..=*values.iter().max().ok_or("no value")?;
        self.arrays.insert(name.clone(), values.to_vec());
        Ok(self
            .builder
            .declare_input(Input::new(&name, shape, range).with_bank(BANKS[0]))?)
    }

    fn build_program(&self, outputs: &[Array]) -> TestResult<CustomProgram> {
        let mut builder = self.builder.clone();
        for (index, &array) in outputs.iter().enumerate() {
            builder.declare_output(&format!("output_{index}"), array, ["risk-desk"])?;
        }
        Ok(builder.build_program()?)
    }

    fn evaluate_arrays(&self, outputs: &[Array]) -> TestResult<Vec<Vec<i64>>> {
        evaluate_both_ways(
            &self.build_program(outputs)?,
            &BTreeMap::from([(0, self.arrays.clone())]),
        )
    }
}

#[test]
fn random_programs_agree_with_the_reference_and_reveal_nothing() -> TestResult {
    let banks = BANKS.map(String::from);
    let seed_count = std::env::var("QUORATE_SEED_COUNT").map_or(Ok(300), |count| count.parse())?;
    let mut max_stage_count = 0;
    for seed in 0..seed_count {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let program = generate_program(&banks, "risk-desk", rng.random_range(1..25), &mut rng)?;
        assert_eq!(
            CustomProgram::from_json(program.to_json().as_bytes())?,
            program
        );
        let absent_bank = rng.random_range(0..2 * BANKS.len());
        let included_banks: Vec<_> = (0..BANKS.len())
            .filter(|&bank| bank != absent_bank)
            .collect();
        let inputs = included_banks
            .iter()
            .map(|&bank| (bank, generate_input(&program, bank, &mut rng)));
        evaluate_both_ways(&program, &inputs.collect())
            .map_err(|error| format!("seed {seed}: {error}"))?;

        let (program, context) = (Program::Custom(program), create_context(included_banks));
        let mut revealed = Vec::new();
        while let Step::Stage(stage) = program.build_step(&context, &revealed)? {
            assert!(stage.openings.iter().all(|opening| !opening.is_revealed()));
            revealed.push(bytes::Bytes::new());
        }
        max_stage_count = max_stage_count.max(revealed.len());
    }
    assert!(max_stage_count > 3);
    Ok(())
}

#[test]
fn random_divisions_and_selections_agree_with_the_reference() -> TestResult {
    let banks = BANKS.map(String::from);
    let seed_count = std::env::var("QUORATE_SEED_COUNT").map_or(Ok(100), |count| count.parse())?;
    let mut names = BTreeSet::new();
    for seed in 0..seed_count {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let program = generate_extended_program(&banks, "risk-desk", 8, &mut rng)?;
        names.extend((program.get_definition().operations.iter()).map(Operation::get_name));
        let inputs = (0..BANKS.len()).map(|bank| (bank, generate_input(&program, bank, &mut rng)));
        evaluate_both_ways(&program, &inputs.collect())
            .map_err(|error| format!("seed {seed}: {error}"))?;
    }
    let expected = "remainder quotient modulo row_top_k_values row_top_k_indices order_statistics \
                    take_along_axis sum_by_index";
    assert!(
        expected.split(' ').all(|name| names.contains(name)),
        "{names:?}"
    );
    Ok(())
}

#[test]
fn each_recipient_gets_only_its_outputs() -> TestResult {
    let mut builder = ProgramBuilder::new(BANKS);
    let amounts = builder.declare_input(Input::new("amount", [], 0..=9).with_default(0))?;
    let total = builder.sum_axes(amounts, &[0])?;
    let presence = builder.read_presence()?;
    builder.declare_output("total", total, ["risk-desk"])?;
    builder.declare_output("presence", presence, ["risk-desk", "bank-02"])?;
    let program = builder.build_program()?;
    assert_eq!(program.get_recipients(), ["bank-02", "risk-desk"]);
    assert!(
        program
            .iter_outputs(0)
            .map(|output| &output.name)
            .eq(["presence"])
    );
    let create_input = |amount| BankInput::from([("amount".to_owned(), vec![amount])]);
    let inputs = BTreeMap::from([(0, create_input(4)), (2, create_input(9))]);
    assert_eq!(
        evaluate_both_ways(&program, &inputs)?,
        [vec![13], vec![1, 0, 1]]
    );
    Ok(())
}
