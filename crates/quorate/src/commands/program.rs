//! `quorate program`.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use quorate_api::names::{format_list, list_current_banks};
use quorate_circuit::custom::{
    BooleanCircuit, CustomProgram, Input, Notation, Output, ProgramBuilder,
};
use quorate_client::{ArraySummary, ProgramSummary};
use quorate_files::{
    InputFile, InputOptions, InputTarget, ListFileOptions, OutputFormat, OutputIds, ProgramResult,
    parse_file,
};
use quorate_transport::membership::{RosterFile, read_toml_file};

use super::exit_status::UsageError;
use super::job_creation::read_list;
use super::output::print_result;
use super::table::format_table;

/// A command of the `program` group.
#[derive(clap::Subcommand)]
pub enum ProgramCommand {
    /// Show a program's digest, inputs, outputs and cost
    Inspect {
        /// The program file
        file: PathBuf,
        /// Print a JSON object
        #[arg(long)]
        json: bool,
    },
    /// Run a program on cleartext input files, on this machine, and print all its outputs
    Evaluate(EvaluateCommand),
    /// Print the program that evaluates a Bristol Fashion circuit
    ImportBristol(ImportCommand),
}

/// The arguments of `program evaluate`.
#[derive(clap::Args)]
pub struct EvaluateCommand {
    /// The program file
    file: PathBuf,
    /// The input file of a bank; may be repeated. A bank without one is absent
    #[arg(long = "input", value_name = "BANK=FILE", value_parser = parse_assignment)]
    inputs: Vec<(String, String)>,
    /// The counterparty list of a program with inputs by ID
    #[arg(long, value_name = "FILE")]
    counterparties: Option<PathBuf>,
    /// table, csv or json
    #[arg(long, default_value = "table")]
    format: OutputFormat,
}

/// The arguments of `program import-bristol`.
#[derive(clap::Args)]
pub struct ImportCommand {
    /// The circuit
    file: PathBuf,
    /// The name of the circuit's next input and the bank that supplies it; once per input
    #[arg(long = "input", value_name = "NAME=BANK", required = true, value_parser = parse_assignment)]
    inputs: Vec<(String, String)>,
    /// The name of the circuit's next output and its recipients; once per output
    #[arg(long = "output", value_name = "NAME=MEMBER,...", required = true, value_parser = parse_assignment)]
    outputs: Vec<(String, String)>,
    /// The number of instances; each input and output has one value per instance
    #[arg(long, value_name = "N", default_value_t = 1)]
    instances: usize,
    /// An input that has one value for all instances, such as a key; may be repeated
    #[arg(long = "common", value_name = "NAME")]
    common_inputs: Vec<String>,
    /// The roster of the cluster
    #[arg(long, value_name = "FILE")]
    roster: PathBuf,
}

impl ProgramCommand {
    /// Runs the command.
    pub fn run_command(self) -> anyhow::Result<()> {
        let text = match self {
            Self::Inspect { file, json } => {
                let summary = ProgramSummary::new(&read_program(&file)?)?;
                if json {
                    serde_json::to_string_pretty(&summary)?
                } else {
                    format_summary(&summary)
                }
            }
            Self::Evaluate(command) => command.evaluate_program()?.render_text(command.format),
            Self::ImportBristol(command) => command.import_circuit()?.to_json(),
        };
        Ok(print_result(&text)?)
    }
}

impl EvaluateCommand {
    fn evaluate_program(&self) -> anyhow::Result<ProgramResult> {
        let (program, options) = (read_program(&self.file)?, ListFileOptions::default());
        let (program, list) = match &self.counterparties {
            Some(path) => {
                let (program, file) =
                    read_list(path)?.bind_program(&program, &options, &options)?;
                (program, Some(file.list))
            }
            None if program.get_list().is_some() => {
                return Err(UsageError::new(
                    "the program has inputs by ID, and needs --counterparties",
                )
                .into());
            }
            None => (program, None),
        };
        let mut inputs = BTreeMap::new();
        for (name, path) in &self.inputs {
            let bank = (program
                .find_bank(name)
                .filter(|bank| !inputs.contains_key(bank)))
            .ok_or_else(|| {
                UsageError::new(format!(
                    "{name:?} is repeated, or not one of the program's banks"
                ))
            })?;
            inputs.insert(
                bank,
                InputFile::read_file(Path::new(path), InputOptions::default())?
                    .parse_arrays(InputTarget::new(&program, bank, list.as_ref()))?
                    .arrays,
            );
        }
        let mut result = ProgramResult {
            outputs: program.evaluate_outputs(&inputs).map_err(UsageError::new)?,
            ..ProgramResult::default()
        };
        if let Some(list) = &list {
            result.ids = OutputIds::label_outputs(&program, list, &result.outputs);
        }
        for (bank, name) in program.get_definition().banks.iter().enumerate() {
            if inputs.contains_key(&bank) {
                result.included_banks.push(name.clone());
            } else if program.iter_inputs(bank).next().is_some() {
                result.absent_banks.push(name.clone());
            }
        }
        Ok(result)
    }
}

impl ImportCommand {
    fn import_circuit(&self) -> anyhow::Result<CustomProgram> {
        let circuit = read_file(&self.file, |content| {
            BooleanCircuit::from_bristol(&String::from_utf8_lossy(content))
        })?;
        let counts = [circuit.input_widths.len(), circuit.outputs.len()];
        if counts != [self.inputs.len(), self.outputs.len()] {
            let [input_count, output_count] = counts;
            let cause = format!(
                "the circuit needs {input_count} --input and {output_count} --output options"
            );
            return Err(UsageError::new(cause).into());
        }
        if let Some(name) = self
            .common_inputs
            .iter()
            .find(|&name| self.inputs.iter().all(|input| input.0 != *name))
        {
            return Err(
                UsageError::new(format!("--common {name:?} is not the name of an input")).into(),
            );
        }
        let RosterFile { roster, .. } = read_toml_file(&self.roster)?;
        let builder = ProgramBuilder::new(list_current_banks(&roster));
        Ok(self
            .build_program(builder, circuit)
            .map_err(UsageError::new)?)
    }

    fn build_program(
        &self,
        mut builder: ProgramBuilder,
        circuit: BooleanCircuit,
    ) -> Result<CustomProgram, quorate_circuit::ProgramError> {
        let notation = Notation::Hexadecimal;
        let mut operands = Vec::new();
        for ((name, bank), &width) in self.inputs.iter().zip(&circuit.input_widths) {
            let instance_count = if self.common_inputs.contains(name) {
                1
            } else {
                self.instances
            };
            let input = Input::new(name, [instance_count, width], 0..=1);
            operands.push(builder.declare_input(input.with_bank(bank).with_notation(notation))?);
        }
        for (array, (name, recipients)) in builder
            .apply_circuit(Arc::new(circuit), &operands)?
            .into_iter()
            .zip(&self.outputs)
        {
            let recipients = recipients.split(',').map(str::to_owned).collect();
            builder.push_output(Output {
                name: name.clone(),
                array,
                recipients,
                notation,
            })?;
        }
        builder.build_program()
    }
}

/// Reads and validates a program file.
pub fn read_program(path: &Path) -> Result<CustomProgram, UsageError> {
    read_file(path, CustomProgram::from_json)
}

fn read_file<T, E: Display>(
    path: &Path,
    parse: impl FnOnce(&[u8]) -> Result<T, E>,
) -> Result<T, UsageError> {
    let outcome = parse_file(path, |_, content| Ok(parse(content))).map_err(UsageError::new)?;
    outcome.map_err(|cause| UsageError::new(format!("{}: {cause}", path.display())))
}

fn parse_assignment(text: &str) -> Result<(String, String), &'static str> {
    let (name, value) = text
        .split_once('=')
        .ok_or("expected two parts separated by '='")?;
    Ok((name.to_owned(), value.to_owned()))
}

fn format_summary(summary: &ProgramSummary) -> String {
    let format_array = |array: &ArraySummary| {
        let members = if array.members == summary.banks {
            "every bank".to_owned()
        } else {
            format_list(&array.members)
        };
        let range = match array.notation {
            Notation::Decimal(_) => format!("{} to {}", array.minimum, array.maximum),
            Notation::Hexadecimal => "bits, in hexadecimal".to_owned(),
        };
        [
            array.name.clone(),
            members,
            format!("{:?}", array.shape),
            range,
        ]
    };
    let inputs = summary.inputs.iter().map(|input| {
        let [name, members, shape, range] = format_array(input);
        [
            name,
            members,
            shape,
            range,
            input
                .default
                .clone()
                .unwrap_or_else(|| "the job fails".to_owned()),
        ]
    });
    let list = summary.list.iter().flat_map(|list| {
        [
            (
                "list",
                format!("up to {} counterparties", list.max_row_count),
            ),
            ("inputs by ID", list.inputs.join(", ")),
            ("groups from the list", list.group_columns.join(", ")),
            ("numbers from the list", list.number_columns.join(", ")),
        ]
    });
    let list = list.filter(|(_, text)| !text.is_empty());
    let costs = [
        ("banks", format_list(&summary.banks)),
        ("operations", summary.operation_count.to_string()),
        ("stages", summary.stage_count.to_string()),
        ("rounds", summary.round_count.to_string()),
        ("opened bytes", summary.opened_bytes.to_string()),
        (
            "estimated time",
            format!(
                "{:.1} s with 11 parties, 20-150 ms links and 1 Gbit/s",
                summary.estimated_seconds
            ),
        ),
    ];
    [
        format_table(
            ["digest", &summary.digest],
            (list.chain(costs)).map(|(name, value)| [name.to_owned(), value]),
        ),
        format_table(["input", "from", "shape", "range", "if absent"], inputs),
        format_table(
            ["output", "to", "shape", "range"],
            summary.outputs.iter().map(format_array),
        ),
    ]
    .join("\n")
}
