//! Finds the previous result of a series, and follows its next ones.

use std::time::Duration;

use quorate_api::job_filter::{JobFilter, StateFilter};
use quorate_api::job_id::JobId;
use quorate_api::plan::JobFailure;
use quorate_api::refusal::Refusal;
use quorate_circuit::Program;
use quorate_files::ReportComparison;
use quorate_types::time::Timestamp;
use serde::{Deserialize, Serialize};

use crate::client::Client;
use crate::environment::Environment;
use crate::error::ClientError;
use crate::job::Job;
use crate::result::JobResult;

/// A position in the results of a series.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ResultCursor {
    /// The job of the next result, or `None` after the last one.
    id: Option<JobId>,
    /// The only report of a set that is followed.
    report: Option<String>,
    /// The reports of `id` that were returned.
    returned_reports: Vec<String>,
}

impl ResultCursor {
    /// Starts at the job `id`. Without `report`, a set yields each report that the member receives.
    pub fn new(id: JobId, report: Option<String>) -> Self {
        Self {
            id: Some(id),
            report,
            returned_reports: Vec::new(),
        }
    }

    fn advance_job(&mut self) {
        self.id = self.id.as_ref().and_then(JobId::get_successor);
        self.returned_reports.clear();
    }
}

/// A job, or one report of a set, that has no result.
#[derive(Clone, Debug, Serialize, utoipa::ToSchema)]
pub struct FailedJob {
    /// The job, with the occurrence.
    #[schema(value_type = String)]
    pub job_id: JobId,
    /// The name of the report, unless the whole job has failed.
    pub report: Option<String>,
    /// The cause.
    pub failure: String,
}

impl<E: Environment> Client<E> {
    /// Returns the report in `result` with that of the latest earlier occurrence that has not failed.
    /// It waits for that occurrence, so the comparison does not depend on the time of the call.
    /// A restatement is compared with its source.
    pub async fn compare_with_previous(
        &self,
        result: JobResult,
        deadline: Timestamp,
    ) -> Result<ReportComparison, ClientError> {
        let id = result.job.get_id();
        let restatement = result.job.instance.get_specification().get_restatement();
        if (id.get_occurrence().is_none() && restatement.is_none())
            || result.job.get_custom_program().is_some()
        {
            let cause = format!("job {id} is not a report of a series");
            return Err(ClientError::InvalidOption("changes", cause));
        }
        let previous = match restatement {
            Some(restatement) => Some(
                self.get_named_result(
                    &restatement.source,
                    result.get_report_name(),
                    true,
                    deadline,
                )
                .await?,
            ),
            None => self.get_previous_result(&result, deadline).await?,
        };
        let decode_reports = move || {
            Ok(ReportComparison {
                current: result.to_report()?,
                previous: previous.map(|result| result.to_report()).transpose()?,
            })
        };
        self.environment.run_blocking(decode_reports).await
    }

    async fn get_previous_result(
        &self,
        result: &JobResult,
        deadline: Timestamp,
    ) -> Result<Option<JobResult>, ClientError> {
        let name = result.get_report_name();
        let mut filter = JobFilter {
            id: Some(result.job.get_id().with_occurrence(None)),
            state: StateFilter::NotFailed,
            until: Some(result.job.instance.get_opening_time()),
            ..JobFilter::default()
        };
        while let Some(id) = self.find_last_occurrence(filter.clone(), deadline).await? {
            let job = self.get_job(&id, deadline).await?;
            if name.is_some_and(|name| {
                !self
                    .list_own_reports(&job)
                    .iter()
                    .any(|other| other == name)
            }) {
                break;
            }
            match self.get_named_result(&id, name, true, deadline).await {
                Err(ClientError::JobFailed(..)) => {
                    filter.until = Some(job.instance.get_opening_time())
                }
                outcome => return outcome.map(Some),
            }
        }
        Ok(None)
    }

    /// Waits for the result or the failure at `cursor`, and advances it. Returns `None` once the
    /// series has ended. `timeout` bounds each request, not the wait: the call times out only if no
    /// party answers.
    pub async fn wait_for_next_result(
        &self,
        cursor: &mut ResultCursor,
        timeout: Duration,
    ) -> Result<Option<Result<JobResult, FailedJob>>, ClientError> {
        while let Some(id) = &cursor.id {
            let (_, instance) = self
                .read_schedule(id, true, self.compute_deadline(timeout))
                .await?;
            let id = cursor.id.insert(instance.get_id()).clone();
            match self
                .fetch_next_result(id, cursor, self.compute_deadline(timeout))
                .await
            {
                Ok(None) => cursor.advance_job(),
                Err(ClientError::Unfinished(_) | ClientError::Timeout { .. }) => {}
                Err(ClientError::Refused(Refusal::UnknownJob(_))) => break,
                outcome => return outcome,
            }
        }
        Ok(None)
    }

    /// Returns `None` if `cursor` has passed all reports of the job `id`.
    async fn fetch_next_result(
        &self,
        id: JobId,
        cursor: &mut ResultCursor,
        deadline: Timestamp,
    ) -> Result<Option<Result<JobResult, FailedJob>>, ClientError> {
        let (party, instance) = self.read_instance(&id, true, deadline).await?;
        let names = match &cursor.report {
            Some(name) => vec![name.clone()],
            None => self.list_own_reports(&self.download_job(party, instance, deadline).await?),
        };
        let name = names
            .into_iter()
            .find(|name| !cursor.returned_reports.contains(name));
        if name.is_none() && !cursor.returned_reports.is_empty() {
            return Ok(None);
        }
        let (report, outcome) = match self
            .get_named_result(&id, name.as_deref(), true, deadline)
            .await
        {
            Ok(result) => (name, Ok(result)),
            Err(ClientError::JobFailed(_, failure @ JobFailure::Execution(_))) => {
                (name, Err(failure))
            }
            Err(ClientError::JobFailed(_, failure)) => (None, Err(failure)),
            Err(error) => return Err(error),
        };
        match report.clone() {
            Some(name) => cursor.returned_reports.push(name),
            None => cursor.advance_job(),
        }
        Ok(Some(outcome.map_err(|failure| FailedJob {
            job_id: id,
            report,
            failure: failure.to_string(),
        })))
    }

    /// Returns the names of the reports of a set that this member receives.
    fn list_own_reports(&self, job: &Job) -> Vec<String> {
        let Program::ReportSet(set) = &*job.program else {
            return Vec::new();
        };
        (set.reports.iter())
            .filter(|report| report.recipients.contains(&self.member.0.into()))
            .map(|report| report.name.clone())
            .collect()
    }
}
