//! The operations of a recipient.

use std::time::Duration;

use quorate_api::job_id::JobId;
use quorate_files::ReportComparison;
use quorate_types::time::Timestamp;

use crate::client::Client;
use crate::error::ClientError;
use crate::host::environment::Environment;
use crate::output::result::{JobResult, build_result, reconstruct_view};
use crate::output::series_results;
use crate::output::series_results::{FailedJob, ResultCursor, get_previous_result};
use crate::output::stale_inputs::add_list_changes;
use crate::programs::report_set;
use crate::state::job::{Job, download_job, read_instance};

impl<E: Environment> Client<E> {
    /// Like [`Self::get_result_by_id`]. Of a set, it returns the report `name` as soon as that is ready.
    pub async fn get_named_result(
        &self,
        id: &JobId,
        name: Option<&str>,
        should_wait: bool,
        deadline: Timestamp,
    ) -> Result<JobResult, ClientError> {
        self.follow_epochs(|client| async move {
            report_set::get_named_result(&client, id, name, should_wait, deadline).await
        })
        .await
    }

    /// Combines [`Self::get_job`] and [`Self::get_result`], and collects the shares during the
    /// download of the job's content. Without `should_wait`, the ID of a series never names an
    /// occurrence that has not opened.
    pub async fn get_result_by_id(
        &self,
        id: &JobId,
        should_wait: bool,
        deadline: Timestamp,
    ) -> Result<JobResult, ClientError> {
        self.follow_epochs(|client| async move {
            let (party, instance) = read_instance(&client, id, should_wait, deadline).await?;
            let (view, job) = tokio::try_join!(
                reconstruct_view(&client, &instance, None, should_wait, deadline),
                download_job(&client, party, instance.clone(), deadline)
            )?;
            add_list_changes(&client, build_result(&client, job, view), deadline).await
        })
        .await
    }

    /// Returns this member's view of the result. With `should_wait`, the parties send their shares
    /// as soon as the job finishes; without, an unfinished job is an error.
    pub async fn get_result(
        &self,
        job: &Job,
        should_wait: bool,
        deadline: Timestamp,
    ) -> Result<JobResult, ClientError> {
        self.follow_epochs(|client| async move {
            let view =
                reconstruct_view(&client, &job.instance, None, should_wait, deadline).await?;
            add_list_changes(&client, build_result(&client, job.clone(), view), deadline).await
        })
        .await
    }

    /// Returns the report in `result` with that of the latest earlier occurrence that has not failed.
    /// It waits for that occurrence, so the comparison does not depend on the time of the call.
    /// A restatement is compared with its source. If a total of the previous report has overflowed, there is
    /// none to compare with: a request for an earlier one would reveal the overflow to the parties.
    pub async fn compare_with_previous(
        &self,
        result: JobResult,
        deadline: Timestamp,
    ) -> Result<ReportComparison, ClientError> {
        self.follow_epochs(|client| {
            let result = result.clone();
            async move {
                let id = result.job.get_id();
                let restatement = result.job.instance.get_specification().get_restatement();
                if (id.get_occurrence().is_none() && restatement.is_none())
                    || result.job.get_custom_program().is_some()
                {
                    let cause = format!("job {id} is not a report of a series");
                    return Err(ClientError::InvalidOption("changes", cause));
                }
                let previous = get_previous_result(&client, &result, deadline).await?;
                let decode_reports = move || {
                    let previous = previous.filter(|result| result.find_overflow().is_none());
                    let previous_report =
                        previous.as_ref().map(JobResult::to_report).transpose()?;
                    let mut comparison =
                        ReportComparison::new(result.to_report()?, previous_report);
                    let get_content_ids = |result: &JobResult| {
                        let specification = result.job.instance.get_specification();
                        (specification.program, specification.counterparties)
                    };
                    if let Some(previous) = previous
                        && get_content_ids(&previous) != get_content_ids(&result)
                    {
                        comparison
                            .attribute_amendment(&[result.build_scope()?, previous.build_scope()?]);
                    }
                    Ok(comparison)
                };
                client.environment.run_blocking(decode_reports).await
            }
        })
        .await
    }

    /// Like [`Self::compare_with_previous`], for a follower. `timeout` bounds each request, not the
    /// wait: the call times out only if no party answers.
    pub async fn wait_for_comparison(
        &self,
        result: JobResult,
        timeout: Duration,
    ) -> Result<ReportComparison, ClientError> {
        series_results::wait_for_comparison(self, result, timeout).await
    }

    /// Waits for the result or the failure at `cursor`, and advances it. Returns `None` once the
    /// series has ended. `timeout` bounds each request, not the wait: the call times out only if no
    /// party answers.
    pub async fn wait_for_next_result(
        &self,
        cursor: &mut ResultCursor,
        timeout: Duration,
    ) -> Result<Option<Result<JobResult, FailedJob>>, ClientError> {
        let result = match self.wait_for_next_view(cursor, timeout).await? {
            Some(Ok(result)) => result,
            outcome => return Ok(outcome),
        };
        let check_overflow = move || result.find_overflow().map_or(Ok(result), Err);
        Ok(Some(self.environment.run_blocking(check_overflow).await))
    }

    /// Like [`Self::wait_for_next_result`], but an overflowed report is a result. A follower that sends
    /// further requests for each result must send them for that one too, or the parties learn of the overflow.
    pub async fn wait_for_next_view(
        &self,
        cursor: &mut ResultCursor,
        timeout: Duration,
    ) -> Result<Option<Result<JobResult, FailedJob>>, ClientError> {
        series_results::wait_for_next_result(self, cursor, timeout).await
    }
}
