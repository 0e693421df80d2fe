//! Targets for what a job's creator supplies: programs and counterparty lists.

use quorate_api::content_id::ContentId;
use quorate_api::stored_list::StoredList;
use quorate_circuit::custom::{BooleanCircuit, CustomProgram, generate_program};
use quorate_circuit::{Program, ProgramContext};
use quorate_files::{Counterparty, CounterpartyList};
use quorate_types::ids::encode_value;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::Target;
use crate::cluster::build_parameters;

const BANK_COUNT: usize = 4;
const SEED_PROGRAM_COUNT: usize = 40;
/// Building the stages of a larger valid program takes too long for a fuzzer.
const MAX_BUILT_INPUT_BYTES: usize = 64 << 10;
const BRISTOL_CIRCUIT: &str = "6 11\n2 2 2\n2 2 3\n\n4 2 0 1 2 3 6 7 MAND\n2 1 0 1 4 XOR\n\
                               1 1 1 9 EQ\n2 1 4 9 5 AND\n1 1 5 8 INV\n1 1 2 10 EQW\n";

/// The blobs of a job. The stages of a program that passes the validation are built.
pub const CONTENT: Target = Target {
    name: "content",
    run_input: |input| {
        if let Ok(program) = postcard::from_bytes::<Program>(input)
            && program.validate_parameters().is_ok()
        {
            build_stages(&program);
        }
        if let Some(list) = decode_list(input) {
            assert_eq!(list.get_groups().indices.len(), list.len());
        }
    },
    build_seeds: || {
        let report = build_parameters("job");
        let programs = generate_programs()
            .map(Program::Custom)
            .chain([report.program]);
        (programs.map(|program| encode_value(&program)))
            .chain([encode_value(&report.counterparties.unwrap())])
            .collect()
    },
};

/// A program file or a Bristol circuit.
pub const PROGRAM: Target = Target {
    name: "program",
    run_input: |input| {
        if let Ok(program) = CustomProgram::from_json(input) {
            assert_eq!(
                CustomProgram::from_json(program.to_json().as_bytes()),
                Ok(program)
            );
        }
        let _ = BooleanCircuit::from_bristol(&String::from_utf8_lossy(input));
    },
    build_seeds: || {
        let files = generate_programs().map(|program| program.to_json().into());
        files.chain([BRISTOL_CIRCUIT.into()]).collect()
    },
};

fn generate_programs() -> impl Iterator<Item = CustomProgram> {
    let banks = Vec::from_iter((1..=BANK_COUNT).map(|number| format!("bank-{number:02}")));
    let mut random = ChaCha8Rng::seed_from_u64(1);
    (0..SEED_PROGRAM_COUNT).map(move |index| {
        generate_program(&banks, "risk-desk", 1 + index % 8, &mut random).unwrap()
    })
}

fn build_stages(program: &Program) {
    let parts = (0..BANK_COUNT).flat_map(|bank| program.get_input_layout(bank));
    if parts.map(|part| part.get_size_bytes()).sum::<usize>() <= MAX_BUILT_INPUT_BYTES {
        let _ = program.estimate_cost(&ProgramContext::with_banks(1, 0..BANK_COUNT));
    }
}

fn decode_list(input: &[u8]) -> Option<CounterpartyList> {
    let stored = StoredList::new(
        (ContentId::from_bytes(input), input.to_vec().into()),
        |_| None,
    )?;
    let rows = stored.iter_rows().map(|row| row.map(Counterparty::from));
    CounterpartyList::from_stored_rows(rows, stored.count_rows(), stored.count_bytes())
}
