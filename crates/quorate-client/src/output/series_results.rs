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
use crate::error::ClientError;
use crate::host::environment::Environment;
use crate::output::result::JobResult;
use crate::state::job::{Job, download_job, read_definition, read_instance, read_schedule};
use crate::state::status::find_last_occurrence;

/// A position in the results of a series.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ResultCursor {
    /// The job of the next result, or `None` after the last one.
    id: Option<JobId>,
    /// The only report of a set that is followed.
    report: Option<String>,
    /// The reports of `id` that were returned.
    returned_reports: Vec<String>,
    /// Whether `id` is later than the first job, whose lack of `report` is an error of the caller.
    #[serde(default)]
    has_advanced: bool,
}

impl ResultCursor {
    /// Starts at the job `id`. Without `report`, a set yields each report that the member receives.
    pub fn new(id: JobId, report: Option<String>) -> Self {
        Self {
            id: Some(id),
            report,
            returned_reports: Vec::new(),
            has_advanced: false,
        }
    }

    fn advance_job(&mut self) {
        self.id = self.id.as_ref().and_then(JobId::get_successor);
        self.returned_reports.clear();
        self.has_advanced = true;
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
    if let Some(restatement) = result.job.instance.get_specification().get_restatement() {
        return match client
            .get_named_result(&restatement.source, name, true, deadline)
            .await
        {
            Err(ClientError::Refused(Refusal::DeletedJob(_))) => Ok(None),
            outcome => outcome.map(Some),
        };
    }
    let mut filter = JobFilter {
        id: Some(result.job.get_id().with_occurrence(None)),
        state: StateFilter::NotFailed,
        until: Some(result.job.instance.get_opening_time()),
        ..JobFilter::default()
    };
    while let Some(id) = find_last_occurrence(client, filter.clone(), deadline).await? {
        match get_comparable_result(client, &id, name, deadline).await {
            // A party that lags can list an occurrence that has failed or was deleted, and a result can be lost.
            Err(
                ClientError::JobFailed(..)
                | ClientError::Refused(Refusal::DeletedJob(_) | Refusal::ContentMissing),
            ) => {}
            outcome => return outcome,
        }
        // An amendment does not change the opening times.
        let Some(job) = id
            .get_occurrence()
            .and_then(|number| result.job.with_occurrence(number))
        else {
            break;
        };
        filter.until = Some(job.instance.get_opening_time());
    }
    Ok(None)
}

/// Returns `None` if the job `id` precedes the amendment that added the recipient or the report.
async fn get_comparable_result<E: Environment>(
    client: &Client<E>,
    id: &JobId,
    name: Option<&str>,
    deadline: Timestamp,
) -> Result<Option<JobResult>, ClientError> {
    // The final definition decides, since a party that lags can refuse a real recipient.
    let (party, instance) = read_instance(client, id, true, deadline).await?;
    let job = download_job(client, party, instance, deadline).await?;
    if job.check_recipient(client.member, name).is_err() {
        return Ok(None);
    }
    client
        .get_named_result(id, name, true, deadline)
        .await
        .map(Some)
}

pub(crate) async fn wait_for_comparison<E: Environment>(
    client: &Client<E>,
    result: JobResult,
    timeout: Duration,
) -> Result<ReportComparison, ClientError> {
    // A repeated attempt would restart a download, so one that makes progress does not time out.
    let client = &client.clone().with_progress_timeout(timeout);
    loop {
        let deadline = client.compute_deadline(timeout);
        match client.compare_with_previous(result.clone(), deadline).await {
            Err(ClientError::Unfinished(_) | ClientError::Timeout { .. }) => {}
            outcome => return outcome,
        }
        check_connection(client, &result.job.get_id(), timeout).await?;
    }
}

/// Reads the definition of the job `id`. That needs the answer of one party, so it times out only if none answers.
async fn check_connection<E: Environment>(
    client: &Client<E>,
    id: &JobId,
    timeout: Duration,
) -> Result<(), ClientError> {
    let deadline = client.compute_deadline(timeout);
    client
        .follow_epochs(
            |client| async move { read_definition(&client, id, deadline).await.map(drop) },
        )
        .await
}

pub(crate) async fn wait_for_next_result<E: Environment>(
    client: &Client<E>,
    cursor: &mut ResultCursor,
    timeout: Duration,
) -> Result<Option<Result<JobResult, FailedJob>>, ClientError> {
    // A repeated attempt would restart a download, so one that makes progress does not time out.
    let mut client = client.clone().with_progress_timeout(timeout);
    // The ID of a series names the occurrence of the call's start, however long the parties' time is unknown.
    (client.started_at).get_or_insert(client.environment.get_time());
    let client = &client;
    while let Some(id) = &cursor.id {
        let deadline = client.compute_deadline(timeout);
        let read_instance =
            |client| async move { read_schedule(&client, id, true, deadline).await };
        let instance = match client.follow_epochs(read_instance).await {
            // Parties that have started without a quorum do not know the time that selects the occurrence.
            Err(ClientError::Timeout { .. }) if id.get_occurrence().is_none() => {
                check_connection(client, id, timeout).await?;
                continue;
            }
            outcome => outcome?.1,
        };
        let id = cursor.id.insert(instance.get_id()).clone();
        match fetch_next_result(client, id, cursor, client.compute_deadline(timeout)).await {
            Ok(None) => cursor.advance_job(),
            Err(ClientError::Unfinished(_) | ClientError::Timeout { .. }) => {}
            Err(ClientError::Refused(Refusal::UnknownJob(_))) => break,
            // The program or the list is lost, and an amendment can store another.
            Err(ClientError::Refused(refusal @ Refusal::ContentMissing)) => {
                cursor.advance_job();
                return Ok(Some(Err(FailedJob {
                    job_id: instance.get_id(),
                    report: None,
                    failure: refusal.to_string(),
                })));
            }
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
    let (job_id, report) = (&id, &cursor.report);
    let list_names = |client| async move {
        let (party, instance) = read_instance(&client, job_id, true, deadline).await?;
        Ok(match report {
            Some(name) => vec![name.clone()],
            None => list_own_reports(
                &client,
                &download_job(&client, party, instance, deadline).await?,
            ),
        })
    };
    let names = client.follow_epochs(list_names).await?;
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
        Err(ClientError::JobFailed(_, failure @ JobFailure::Execution(_))) => {
            (name, Err(failure.to_string()))
        }
        Err(ClientError::Refused(refusal @ Refusal::ContentMissing)) => {
            (name, Err(refusal.to_string()))
        }
        Err(ClientError::JobFailed(_, failure)) => (None, Err(failure.to_string())),
        // An amendment has removed the report, and a later one can add it again.
        Err(ClientError::InvalidOption("report", _))
            if cursor.has_advanced && cursor.report.is_some() =>
        {
            (
                name,
                Err("the occurrence has no report of this name".to_owned()),
            )
        }
        Err(error) => return Err(error),
    };
    match report.clone() {
        Some(name) => cursor.returned_reports.push(name),
        None => cursor.advance_job(),
    }
    Ok(Some(outcome.map_err(|failure| FailedJob {
        job_id: id,
        report,
        failure,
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
