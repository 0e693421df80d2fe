//! Random users' programs as jobs, with their inputs and their results in cleartext.

use std::collections::BTreeMap;
use std::ops::Range;

use quorate_circuit::ProgramError;
use quorate_circuit::custom::{
    BankInput, CustomProgram, Input, Operation, OutputArray, ProgramBuilder,
    generate_extended_program, generate_input, generate_program,
};
use quorate_types::ids::{BankId, Digest};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use crate::history::InputSeed;

const MAX_OPERATION_COUNT: usize = 8;

/// An input that no output reads. It holds the bits of the input's seed, because the cluster treats
/// equal values as a repeated submission.
const TAG_NAME: &str = "tag";

/// Names one program for the banks and the risk desk of a generated roster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RandomProgram {
    /// The seed of the operations.
    pub seed: u64,
    /// The number of banks.
    pub bank_count: usize,
}

impl RandomProgram {
    /// The seeds whose programs also divide by arrays, select along an axis and sum by index.
    pub const EXTENDED_SEEDS: Range<u64> = 1 << 40..(1 << 40) + (1 << 32);

    /// The seeds whose programs have comparisons that are long enough to be converted to bits.
    pub const CONVERTED_SEEDS: Range<u64> = 1 << 41..(1 << 41) + (1 << 32);

    /// Returns the program. Every bank has an input, and may be absent.
    pub fn build_program(self) -> CustomProgram {
        let mut random = ChaCha8Rng::seed_from_u64(self.seed);
        let banks =
            Vec::from_iter((0..self.bank_count).map(|bank| BankId::from_index(bank).to_string()));
        let operation_count = random.random_range(1..=MAX_OPERATION_COUNT);
        let generate = match Self::EXTENDED_SEEDS.contains(&self.seed) {
            true => generate_extended_program,
            false => generate_program,
        };
        let program = match Self::CONVERTED_SEEDS.contains(&self.seed) {
            true => generate_converted_program(&banks, &mut random),
            false => generate(&banks, "risk-desk", operation_count, &mut random),
        };
        let tagged_program = program.and_then(|program| {
            let mut definition = program.get_definition().clone();
            definition.operations.push(Operation::Input(
                Input::new(TAG_NAME, [64], 0..=1).with_default(0),
            ));
            definition.try_into()
        });
        tagged_program.expect("a generated program is within the limits")
    }

    /// Returns the values that `input` names for `bank`.
    pub fn generate_values(self, bank: BankId, input: InputSeed) -> Vec<i64> {
        let program = self.build_program();
        let values =
            program.flatten_input(bank.to_index(), &generate_arrays(&program, bank, input));
        values.expect("generated arrays fit their program")
    }

    /// Returns the digest of the outputs that the reference evaluator computes from `inputs`.
    pub fn compute_output(self, inputs: &BTreeMap<BankId, InputSeed>) -> Digest {
        let program = self.build_program();
        let arrays = inputs
            .iter()
            .map(|(&bank, &input)| (bank.to_index(), generate_arrays(&program, bank, input)));
        compute_outputs_digest(
            &program
                .evaluate_outputs(&arrays.collect())
                .expect("every input has a default"),
        )
    }
}

/// Returns a program that ranks the totals by all their pairs, and then does so with the ranks. Half of the programs end in a top-k.
fn generate_converted_program(
    banks: &[String],
    random: &mut ChaCha8Rng,
) -> Result<CustomProgram, ProgramError> {
    let (mut builder, length) = (ProgramBuilder::new(banks), random.random_range(130..150));
    let amounts =
        builder.declare_input(Input::new("amount", [length], -1000..=1000).with_default(0))?;
    let mut values = builder.sum_axes(amounts, &[0])?;
    for _ in 0..2 {
        let column = builder.reshape_array(values, [length, 1])?;
        let is_less = builder.test_less(column, values)?;
        values = builder.sum_axes(is_less, &[1])?;
    }
    if random.random() {
        values = builder.find_top_k(values, 5)?.1;
    }
    builder.declare_output("result", values, ["risk-desk"])?;
    builder.build_program()
}

/// Hashes the names and the values of `outputs`.
pub fn compute_outputs_digest(outputs: &[OutputArray]) -> Digest {
    let outputs = Vec::from_iter(outputs.iter().map(|output| (&output.name, &output.values)));
    Digest::from_value("quorate-sim outputs", &outputs)
}

fn generate_arrays(program: &CustomProgram, bank: BankId, input: InputSeed) -> BankInput {
    let mut arrays = generate_input(
        program,
        bank.to_index(),
        &mut ChaCha8Rng::seed_from_u64(input.0),
    );
    arrays.insert(
        TAG_NAME.to_owned(),
        (0..64).map(|bit| (input.0 >> bit & 1) as i64).collect(),
    );
    arrays
}
