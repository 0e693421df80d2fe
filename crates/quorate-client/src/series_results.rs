//! Finds the previous result of a series, and follows its next ones.

use std::time::Duration;

use quorate_api::job_filter::{JobFilter, StateFilter};
use quorate_api::job_id::JobId;
use quorate_api::plan::JobFailure;
use quorate_api::refusal::Refusal;
use quorate_circuit::Program;
use quorate_types::time::Timestamp;
use serde::{Deserialize, Serialize};

use crate::client::Client;
use crate::environment::Environment;
use crate::error::ClientError;
use crate::job::{Job, download_job, read_instance, read_schedule};
use crate::result::JobResult;
use crate::status::find_last_occurrence;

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

pub(crate) async fn get_previous_result<E: Environment>(
    client: &Client<E>,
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
    while let Some(id) = find_last_occurrence(client, filter.clone(), deadline).await? {
        let job = client.get_job(&id, deadline).await?;
        if name.is_some_and(|name| {
            !list_own_reports(client, &job)
                .iter()
                .any(|other| other == name)
        }) {
            break;
        }
        match client.get_named_result(&id, name, true, deadline).await {
            Err(ClientError::JobFailed(..)) => filter.until = Some(job.instance.get_opening_time()),
            outcome => return outcome.map(Some),
        }
    }
    Ok(None)
}

pub(crate) async fn wait_for_next_result<E: Environment>(
    client: &Client<E>,
    cursor: &mut ResultCursor,
    timeout: Duration,
) -> Result<Option<Result<JobResult, FailedJob>>, ClientError> {
    while let Some(id) = &cursor.id {
        let (_, instance) =
            read_schedule(client, id, true, client.compute_deadline(timeout)).await?;
        let id = cursor.id.insert(instance.get_id()).clone();
        match fetch_next_result(client, id, cursor, client.compute_deadline(timeout)).await {
            Ok(None) => cursor.advance_job(),
            Err(ClientError::Unfinished(_) | ClientError::Timeout { .. }) => {}
            Err(ClientError::Refused(Refusal::UnknownJob(_))) => break,
            outcome => return outcome,
        }
    }
    Ok(None)
}

/// Returns `None` if `cursor` has passed all reports of the job `id`.
async fn fetch_next_result<E: Environment>(
    client: &Client<E>,
    id: JobId,
    cursor: &mut ResultCursor,
    deadline: Timestamp,
) -> Result<Option<Result<JobResult, FailedJob>>, ClientError> {
    let (party, instance) = read_instance(client, &id, true, deadline).await?;
    let names = match &cursor.report {
        Some(name) => vec![name.clone()],
        None => list_own_reports(
            client,
            &download_job(client, party, instance, deadline).await?,
        ),
    };
    let name = names
        .into_iter()
        .find(|name| !cursor.returned_reports.contains(name));
    if name.is_none() && !cursor.returned_reports.is_empty() {
        return Ok(None);
    }
    let (report, outcome) = match client
        .get_named_result(&id, name.as_deref(), true, deadline)
        .await
    {
        Ok(result) => (name, Ok(result)),
        Err(ClientError::JobFailed(_, failure @ JobFailure::Execution(_))) => (name, Err(failure)),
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
fn list_own_reports<E: Environment>(client: &Client<E>, job: &Job) -> Vec<String> {
    let Program::ReportSet(set) = &*job.program else {
        return Vec::new();
    };
    (set.reports.iter())
        .filter(|report| report.recipients.contains(&client.member.0.into()))
        .map(|report| report.name.clone())
        .collect()
}
