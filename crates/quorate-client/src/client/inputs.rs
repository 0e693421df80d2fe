//! The operations of a bank that supplies an input.

use std::sync::Arc;
use std::time::Duration;

use quorate_api::refusal::Refusal;
use quorate_api::roster_change::RosterView;
use quorate_api::statement::InputReceipt;
use quorate_files::{Exposures, FileError, InputFile, InputTarget, ProgramInput, TableLayout};
use quorate_types::time::Timestamp;
use zeroize::Zeroizing;

use crate::client::Client;
use crate::error::ClientError;
use crate::host::environment::Environment;
use crate::input::bounds::check_bounds;
use crate::input::late::{SubmitOptions, submit_with_options};
use crate::input::submission;
use crate::input::submission::{InputValues, StoredInput, upload_input};
use crate::input::terms::check_approvals;
use crate::input::upload::UploadGoal;
use crate::programs::report;
use crate::roster::chain::read_views;
use crate::state::job::Job;

impl<E: Environment> Client<E> {
    /// Returns the values that this bank submits to the program of `job`, and where its input `file` has them.
    ///
    /// Refuses a file that states another currency or as-of time.
    pub fn read_program_values(
        &self,
        job: &Job,
        file: &InputFile,
    ) -> Result<(InputValues, TableLayout), ClientError> {
        self.compute_program_values(job, |target| file.parse_arrays(target))
    }

    /// Like [`Self::read_program_values`], for the input that `read_input` returns.
    pub fn compute_program_values(
        &self,
        job: &Job,
        read_input: impl FnOnce(InputTarget<'_>) -> Result<ProgramInput, FileError>,
    ) -> Result<(InputValues, TableLayout), ClientError> {
        let bank = self
            .roster
            .get_bank(self.member)
            .ok_or(Refusal::NotBank)?
            .to_index();
        let program = job.require_custom_program()?;
        let specification = job.instance.get_specification();
        if program.iter_inputs(bank).next().is_none() {
            let cause = "the program has no input for this bank; if the bank has joined since, the job's \
                creator must build the program for the current banks and create a new job or series";
            return Err(quorate_circuit::ProgramError::InvalidInput(cause.to_owned()).into());
        }
        let input = read_input(InputTarget {
            currency: specification.currency.as_deref(),
            as_of: job.get_input_as_of_time(),
            is_series: specification.series.is_some(),
            ..InputTarget::new(program, bank, job.find_program_list()?)
        })?;
        // A pass per column can outlast the timeout without progress.
        self.progress.record_activity(self.environment.get_time());
        (self
            .policy
            .check_skipped_ids(input.skipped_ids.len(), input.id_count))
        .map_err(|violation| ClientError::Policy(job.get_id(), violation))?;
        let values = InputValues {
            values: program.flatten_input(bank, &input.arrays)?,
            skipped_ids: input.skipped_ids,
            source: input.source,
        };
        Ok((values, input.layout))
    }

    /// Like [`Job::compute_values`], but applies the option `skip_unknown` within the bank's policy, and
    /// also returns the skipped IDs.
    pub fn compute_report_values(
        &self,
        job: &Job,
        exposures: &Exposures,
    ) -> Result<InputValues, ClientError> {
        report::compute_report_values(self, job, exposures)
    }

    /// Applies the checks of [`Self::submit_input`] without sending `values`: the bank's policy, and the limits
    /// of a report's amounts and groups.
    pub async fn check_input(
        &self,
        job: &Job,
        values: Vec<i64>,
        deadline: Timestamp,
    ) -> Result<(), ClientError> {
        let amounts = &Arc::new(Zeroizing::new(values));
        self.check_policy(job)?;
        self.follow_epochs(|client| async move {
            // Added banks lower the limits. One view suffices, so that the check needs no quorum.
            let views = read_views(&client, |_| false, Some(Duration::ZERO), deadline).await?;
            let check_views = |views: Vec<RosterView>| {
                let version = views.iter().map(|view| view.approved_version).max();
                check_approvals(&client, job, version.unwrap_or_default())
            };
            // That party may have missed an approval.
            if check_views(views).is_err() {
                check_views(read_views(&client, |_| false, None, deadline).await?)?;
            }
            (check_bounds(&client, job, amounts.clone(), job.bank_count, deadline).await).map(drop)
        })
        .await
    }

    /// Saves `values` as this bank's input, and returns once they are in the job's plan.
    ///
    /// Repeating the call with equal values is a success. Other values need [`SubmitOptions::is_replacement`]. Equal values
    /// that add skipped IDs are saved as a new revision, so the job must still be open.
    pub async fn submit_input(
        &self,
        job: &Job,
        values: impl Into<InputValues>,
        options: impl Into<SubmitOptions>,
        deadline: Timestamp,
    ) -> Result<InputReceipt, ClientError> {
        let (values, options): (InputValues, _) = (values.into(), &options.into());
        // After a key rotation, the call must still recognize the input of its earlier attempt.
        let tag_identity = &self.clone().identity;
        self.follow_epochs(|client| {
            let values = values.clone();
            async move {
                submit_with_options(&client, tag_identity, job, values, options, deadline).await
            }
        })
        .await
    }

    /// Uploads the bundle without changing the job. [`Self::submit_input`] overlaps this with [`Self::commit_input`].
    pub async fn store_input(
        &self,
        job: &Job,
        values: impl Into<InputValues>,
        is_replacement: bool,
        deadline: Timestamp,
    ) -> Result<StoredInput, ClientError> {
        let options = SubmitOptions::from(is_replacement);
        let upload = upload_input(
            self,
            self.identity.clone(),
            job,
            (values.into(), &options),
            UploadGoal::Quorum,
            deadline,
        );
        Ok(upload.await?.0)
    }

    /// Proposes the stored bundle for the bank's slot.
    ///
    /// If the slot holds the same amounts, it proposes a confirmation instead. Either proposal has to
    /// win a register, which excludes the pending proposal of any earlier call that timed out.
    pub async fn commit_input(
        &self,
        input: StoredInput,
        deadline: Timestamp,
    ) -> Result<InputReceipt, ClientError> {
        submission::commit_input(self, input, None, deadline).await
    }
}
