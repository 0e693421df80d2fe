//! Connects users' programs to jobs, inputs and results.

use quorate_api::refusal::Refusal;
use quorate_circuit::Program;
use quorate_circuit::custom::{CustomProgram, OutputArray};
use quorate_files::{InputFile, ProgramResult, TableLayout};
use quorate_types::ids::{Digest, encode_value};

use crate::client::Client;
use crate::environment::Environment;
use crate::error::ClientError;
use crate::job::Job;
use crate::result::JobResult;
use crate::status::format_time;

/// Returns the digest by which a bank approves `program`. It covers the banks, the operations and
/// the recipients, and does not depend on the spacing of a program file.
pub fn compute_program_digest(program: &CustomProgram) -> Digest {
    Digest::from_bytes(&encode_value(&Program::Custom(program.clone())))
}

impl Job {
    /// Returns the user's program that the job runs, or `None` for a report.
    pub fn get_custom_program(&self) -> Option<&CustomProgram> {
        match &*self.program {
            Program::Custom(program) => Some(program),
            Program::Report(_) | Program::ReportSet(_) => None,
        }
    }

    /// Like [`Self::get_custom_program`], with an error for a report.
    pub fn require_custom_program(&self) -> Result<&CustomProgram, ClientError> {
        (self.get_custom_program()).ok_or_else(|| ClientError::NotCustomProgram(self.get_id()))
    }

    /// Returns the job with the bank's approval of the program with this `digest`, in addition to
    /// those of [`crate::Policy::programs`]. The digest must come from a copy that the bank has
    /// reviewed, not from the job.
    pub fn with_approval(self, digest: Digest) -> Self {
        Self {
            approved_program: Some(digest),
            ..self
        }
    }
}

impl<E: Environment> Client<E> {
    /// Returns the values that this bank submits to `program`, and where its input `file` has them.
    pub fn read_program_values(
        &self,
        program: &CustomProgram,
        file: &InputFile,
    ) -> Result<(Vec<i64>, TableLayout), ClientError> {
        let bank = self
            .roster
            .get_party(self.member)
            .ok_or(Refusal::NotBank)?
            .to_index();
        let (arrays, layout) = file.parse_arrays(program, bank)?;
        Ok((program.flatten_input(bank, &arrays)?, layout))
    }
}

impl JobResult {
    /// Decodes the outputs that a user's program gives to this recipient.
    pub fn to_outputs(&self) -> Result<Vec<OutputArray>, ClientError> {
        let program = self.job.require_custom_program()?;
        Ok(program.decode_output(self.view, &self.output)?)
    }

    /// Returns those outputs with the facts that qualify them, ready to be rendered.
    pub fn to_program_result(&self) -> Result<ProgramResult, ClientError> {
        let instance = &self.job.instance;
        Ok(ProgramResult {
            job_id: instance.get_id().to_string(),
            currency: instance.get_specification().currency.clone(),
            as_of: instance.get_as_of_time().map(format_time),
            outputs: self.to_outputs()?,
            included_banks: self.included_banks.clone(),
            absent_banks: self.absent_banks.clone(),
            stale_banks: self.stale_banks.clone(),
        })
    }
}
