//! Connects users' programs to jobs, inputs and results.

use std::sync::Arc;

use quorate_api::job_id::JobId;
use quorate_api::plan::JobFailure;
use quorate_circuit::custom::{CustomProgram, OutputArray, ProgramList};
use quorate_circuit::{Program, ProgramError};
use quorate_files::{
    CounterpartyList, ListFile, ListFileOptions, OutputIds, ProgramResult, ReportDefinition,
    TableSource,
};

use crate::definition::amendment::ListSource;
use crate::definition::creation::JobParameters;
use crate::definition::options::build_error;
use crate::error::ClientError;
use crate::output::result::JobResult;
use crate::state::job::Job;
use crate::state::status::format_time;

impl ListSource {
    /// Reads this list with the `named` options and the `kept` ones that they omit, and binds `program` to it.
    pub fn bind_program(
        &self,
        program: &CustomProgram,
        named: &ListFileOptions,
        kept: &ListFileOptions,
    ) -> Result<(CustomProgram, ListFile), ClientError> {
        let list = (program.get_list())
            .ok_or_else(|| build_error("counterparties", "the program has no inputs by ID"))?;
        let definitions = ReportDefinition::list_for_program(list);
        let parse_table =
            |name, source| ListFile::parse_amended_table(name, source, named, kept, &definitions);
        let (name, mut file) = match self {
            Self::File(name, bytes) => (&**name, parse_table(name, TableSource::Bytes(bytes))?),
            Self::Columns(columns) => (
                "table",
                parse_table("table", TableSource::Columns(columns))?,
            ),
            Self::Rows(list) if definitions.is_empty() && *named == ListFileOptions::default() => {
                ("counterparties", list.clone().into())
            }
            Self::Rows(_) => {
                return Err(build_error("counterparties", "it needs the list as a file"));
            }
        };
        Ok((file.bind_program(name, program)?, file))
    }
}

impl JobParameters {
    /// Returns a single job that runs `program` over the list that it is bound to.
    pub fn new_list_program(id: JobId, (program, file): (CustomProgram, ListFile)) -> Self {
        Self {
            counterparties: Some(Arc::new(file.list)),
            list_options: file.options,
            ..Self::new(id, Program::Custom(program))
        }
    }
}

impl Job {
    /// Returns the list that the job's program is bound to, if it has one.
    pub(crate) fn find_program_list(&self) -> Result<Option<&CounterpartyList>, ClientError> {
        let content =
            (self.require_custom_program()?.get_list()).and_then(ProgramList::get_content);
        let list = self.counterparties.as_deref();
        (content.map(|content| content.row_count) == list.map(CounterpartyList::len))
            .then_some(list)
            .ok_or_else(|| ClientError::InvalidCounterparties(self.get_id()))
    }
}

impl JobResult {
    /// Decodes the outputs that a user's program gives to this recipient.
    pub fn to_outputs(&self) -> Result<Vec<OutputArray>, ClientError> {
        let program = self.job.require_custom_program()?;
        (program.decode_output(self.view, &self.output)).map_err(|error| match error {
            ProgramError::InputOutOfRange(_) | ProgramError::InvalidInput(_) => {
                ClientError::JobFailed(self.job.get_id(), JobFailure::Execution(error.to_string()))
            }
            error => error.into(),
        })
    }

    /// Returns those outputs with the facts that qualify them, ready to be rendered.
    pub fn to_program_result(&self) -> Result<ProgramResult, ClientError> {
        let (instance, outputs) = (&self.job.instance, self.to_outputs()?);
        let mut result = ProgramResult::default();
        if let Some(list) = self.job.find_program_list()? {
            let program = self.job.require_custom_program()?;
            result.ids = OutputIds::label_outputs(program, list, &outputs);
            result.skipping_banks.clone_from(&self.skipping_banks);
            let has_input_by_id = |bank: &String| {
                (program
                    .get_list()
                    .into_iter()
                    .flat_map(ProgramList::iter_inputs))
                .any(|input| input.bank.as_ref().is_none_or(|name| name == bank))
            };
            for (bank, is_mismatched) in
                (self.list_changes.iter()).filter(|(bank, _)| has_input_by_id(bank))
            {
                let ids = Vec::from_iter(
                    (list.iter_counterparties().zip(is_mismatched.iter()))
                        .filter(|(_, is_mismatched)| **is_mismatched)
                        .map(|(counterparty, _)| counterparty.id.to_owned()),
                );
                (result.missing_ids).extend((!ids.is_empty()).then(|| (bank.clone(), ids)));
            }
        }
        Ok(ProgramResult {
            job_id: instance.get_id().to_string(),
            currency: instance.get_specification().currency.clone(),
            as_of: instance.get_as_of_time().map(format_time),
            outputs,
            included_banks: self.included_banks.clone(),
            absent_banks: self.absent_banks.clone(),
            stale_banks: self.stale_banks.clone(),
            stale_inputs: self.stale_inputs.clone(),
            ..result
        })
    }
}
