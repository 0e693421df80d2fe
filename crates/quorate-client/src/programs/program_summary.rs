//! What a user's program reads, discloses and costs, for a bank that reviews it.

use quorate_api::specification::compute_program_digest;
use quorate_circuit::custom::{ArrayType, CustomProgram, Notation, Operation, ProgramList};
use quorate_circuit::{CostEstimate, Program, ProgramError};
use quorate_files::format_decimal;
use quorate_math::SharingParameters;
use serde::Serialize;

/// The cluster that the time is estimated for: 11 parties, 20 to 150 ms links and 1 Gbit/s.
const USUAL_PARTY_COUNT: usize = 11;
const HOP_SECONDS: f64 = 0.092;
const BANDWIDTH_BYTES_PER_SECOND: f64 = 125e6;
const SENT_BYTES_PER_OPENED_BYTE: f64 = 20.0 / 7.0;
const COMPUTE_SECONDS_PER_OPENED_BYTE: f64 = 15e-9;
/// The check, the commit and the release.
const FINAL_HOP_COUNT: usize = 4;

/// The interface and the cost of a program.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct ProgramSummary {
    /// What a bank approves.
    pub digest: String,
    /// All banks of the cluster that the program is for.
    pub banks: Vec<String>,
    /// What it reads of a counterparty list. The shapes and the costs are then those for the longest list.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub list: Option<ListSummary>,
    /// What the banks supply.
    pub inputs: Vec<ArraySummary>,
    /// What the recipients get.
    pub outputs: Vec<ArraySummary>,
    /// The number of operations.
    pub operation_count: usize,
    /// The number of checkpoints.
    pub stage_count: usize,
    /// The number of rounds of communication.
    pub round_count: usize,
    /// The size of all opened values.
    pub opened_bytes: u64,
    /// The job time on 11 parties with 20 to 150 ms links of 1 Gbit/s.
    pub estimated_seconds: f64,
}

/// What a program reads of its list. The creator of a job chooses the rows and their cells.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ListSummary {
    /// The length of the longest list.
    pub max_row_count: usize,
    /// The inputs by ID.
    pub inputs: Vec<String>,
    /// The columns that it groups by.
    pub group_columns: Vec<String>,
    /// The columns of numbers.
    pub number_columns: Vec<String>,
}

/// An input or an output. Values are spelled as in files.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ArraySummary {
    /// Its name.
    pub name: String,
    /// The banks that supply it, or the members that get it.
    pub members: Vec<String>,
    /// The length of each axis.
    pub shape: Vec<usize>,
    /// How files spell it.
    pub notation: Notation,
    /// No element is smaller.
    pub minimum: String,
    /// No element is larger.
    pub maximum: String,
    /// The value of an input's elements if its bank is absent.
    pub default: Option<String>,
}

/// Returns the stage count and the cost of a new job of `program`, with one party per bank and the smallest threshold.
/// If no such cluster can run it, they are those for [`USUAL_PARTY_COUNT`] parties.
fn estimate_cost(program: &CustomProgram) -> Result<(usize, CostEstimate), ProgramError> {
    let bank_count = program.get_definition().banks.len();
    let program = program.to_filtered().unwrap_or_else(|| program.clone());
    let estimate_for = |party_count| {
        let cluster = SharingParameters::with_default_threshold(party_count)
            .map_err(|error| ProgramError::InvalidContext(error.to_string()))?;
        let (stage_count, job) = (
            program.count_stages(cluster.is_dealt)?,
            Program::Custom(program.clone()),
        );
        Ok((
            stage_count,
            job.estimate_cost(&job.create_context(cluster, bank_count))?,
        ))
    };
    estimate_for(bank_count).or_else(|_: ProgramError| estimate_for(USUAL_PARTY_COUNT))
}

impl ProgramSummary {
    /// Summarizes `program`. It builds every stage, so it blocks for up to seconds.
    pub fn new(program: &CustomProgram) -> Result<Self, ProgramError> {
        let unbound;
        let program = match program.get_list().and_then(ProgramList::get_content) {
            Some(_) => {
                unbound = CustomProgram::try_from(program.to_unbound_definition())?;
                &unbound
            }
            None => program,
        };
        let definition = program.get_definition();
        let (stage_count, cost) = estimate_cost(program)?;
        let inputs = definition.operations.iter().filter_map(|operation| {
            let Operation::Input(input) = operation else {
                return None;
            };
            let members = input
                .bank
                .clone()
                .map_or_else(|| definition.banks.clone(), |bank| vec![bank]);
            let supplied = ArrayType {
                shape: input.shape.clone(),
                minimum: input.minimum,
                maximum: input.maximum,
            };
            Some(summarize_array(
                &input.name,
                members,
                &supplied,
                input.notation,
                input.default,
            ))
        });
        let outputs = definition.outputs.iter().map(|output| {
            let array_type = &program.get_types()[output.array.0];
            summarize_array(
                &output.name,
                output.recipients.clone(),
                array_type,
                output.notation,
                None,
            )
        });
        Ok(Self {
            digest: compute_program_digest(program).to_string(),
            banks: definition.banks.clone(),
            list: program.get_list().map(|list| ListSummary {
                max_row_count: list.get_max_row_count(),
                inputs: list.iter_inputs().map(|input| input.name.clone()).collect(),
                group_columns: list
                    .iter_group_columns()
                    .map(|(name, _)| name.into())
                    .collect(),
                number_columns: (list.iter_number_columns().map(|column| column.name.clone()))
                    .collect(),
            }),
            inputs: inputs.collect(),
            outputs: outputs.collect(),
            operation_count: definition.operations.len(),
            stage_count,
            round_count: cost.round_count,
            opened_bytes: cost.opened_bytes,
            estimated_seconds: (10.0 * estimate_seconds(cost)).round() / 10.0,
        })
    }
}

fn summarize_array(
    name: &str,
    members: Vec<String>,
    array_type: &ArrayType,
    notation: Notation,
    default: Option<i64>,
) -> ArraySummary {
    let format_value = |value: i64| match notation {
        Notation::Decimal(place_count) => format_decimal(value.into(), place_count),
        Notation::Hexadecimal => value.to_string(),
    };
    ArraySummary {
        name: name.to_owned(),
        members,
        shape: array_type.shape.clone(),
        notation,
        minimum: format_value(array_type.minimum),
        maximum: format_value(array_type.maximum),
        default: default.map(format_value),
    }
}

fn estimate_seconds(cost: CostEstimate) -> f64 {
    let seconds_per_byte =
        SENT_BYTES_PER_OPENED_BYTE / BANDWIDTH_BYTES_PER_SECOND + COMPUTE_SECONDS_PER_OPENED_BYTE;
    (cost.round_count + FINAL_HOP_COUNT) as f64 * HOP_SECONDS
        + cost.opened_bytes as f64 * seconds_per_byte
}

#[cfg(test)]
mod tests {
    use quorate_circuit::custom::{Input, ProgramBuilder};

    use super::*;

    #[test]
    fn a_program_of_many_banks_that_needs_prss_has_a_summary() -> Result<(), ProgramError> {
        let mut builder = ProgramBuilder::new((0..20).map(|bank| format!("bank-{bank}")));
        let column =
            builder.declare_input(Input::new("x", [4096, 1], 0..=1).with_bank("bank-0"))?;
        let row = builder.reshape_array(column, [4096])?;
        let flags = [
            builder.test_less(column, row)?,
            builder.test_equal(column, row)?,
        ];
        let flags = builder.add_arrays(flags[0], flags[1])?;
        let counts = builder.sum_axes(flags, &[0])?;
        builder.declare_output("counts", counts, ["risk-desk"])?;
        let program = builder.build_program()?;
        assert!(program.count_stages(true).is_err());
        assert_eq!(
            ProgramSummary::new(&program)?.stage_count,
            program.get_stage_count()
        );
        Ok(())
    }
}
