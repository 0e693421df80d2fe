//! The results of an export's jobs, in batches that are bounded by their memory.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::try_join_all;
use quorate_api::content_id::ContentId;
use quorate_api::job_id::JobId;
use quorate_api::refusal::Refusal;
use quorate_api::request::JobState;
use quorate_circuit::Program;
use tokio::sync::Semaphore;

use crate::client::Client;
use crate::error::ClientError;
use crate::host::environment::Environment;
use crate::output::audit::AuditDocument;
use crate::output::export::Statement;
use crate::state::job::{ReadPurpose, download_job_without_list, read_amendments, read_schedule};
use crate::state::status::JobStatus;

/// The most jobs of a batch.
pub(super) const MAX_BATCH_JOB_COUNT: usize = 256;
/// The most lists, large programs and large results that are in memory at once.
pub(super) const MAX_LARGE_ITEM_COUNT: usize = 16;
/// A report with up to this many rows counts as one job of a batch.
const SMALL_REPORT_ROW_COUNT: usize = 1000;
const SMALL_PROGRAM_BYTES: u64 = 64 << 10;
/// The share of a batch that a large item takes.
const LARGE_ITEM_WEIGHT: usize = MAX_BATCH_JOB_COUNT / MAX_LARGE_ITEM_COUNT;

/// A job whose results have yet to be fetched.
pub(super) struct ListedJob {
    id: JobId,
    /// The name of each report, or why the job has no result.
    report_names: Result<Vec<Option<String>>, String>,
    list: Option<ContentId>,
    /// The memory of its results, in small reports.
    weight: usize,
}

/// Reads which results each job of `page` has.
pub(super) async fn describe_jobs<E: Environment>(
    client: &Client<E>,
    page: &[JobStatus],
    timeout: Duration,
) -> Result<Vec<ListedJob>, ClientError> {
    let program_permits = Semaphore::new(MAX_LARGE_ITEM_COUNT);
    try_join_all(
        (page.iter()).map(|status| describe_job(client, status, &program_permits, timeout)),
    )
    .await
}

async fn describe_job<E: Environment>(
    client: &Client<E>,
    status: &JobStatus,
    program_permits: &Semaphore,
    timeout: Duration,
) -> Result<ListedJob, ClientError> {
    let id = &status.id;
    let deny_results = |cause| ListedJob {
        id: id.clone(),
        report_names: Err(cause),
        list: None,
        weight: 1,
    };
    if status.state < JobState::Failed {
        return Ok(deny_results(format!("the job is {}", status.state)));
    }
    let read_job = |client: Client<E>| async move {
        let deadline = client.compute_deadline(timeout);
        let scheduled = read_schedule(&client, id, true, deadline).await?;
        let (party, instance) =
            read_amendments(&client, scheduled, ReadPurpose::Display, deadline).await?;
        let is_large = instance.get_specification().program.size_bytes > SMALL_PROGRAM_BYTES;
        let _permit = program_permits.acquire_many(u32::from(is_large)).await;
        download_job_without_list(&client, party, instance, client.compute_deadline(timeout)).await
    };
    let job = match client.follow_epochs(read_job).await {
        Err(error) if is_final(&error) => {
            return Ok(deny_results(
                status.failure.clone().unwrap_or(error.to_string()),
            ));
        }
        job => job?,
    };
    // A set has failed if any report has, and the others have results.
    let (report_names, row_count) = match (&*job.program, &status.failure) {
        (Program::ReportSet(set), _) if !status.is_cancelled => (
            Vec::from_iter(set.reports.iter().map(|report| Some(report.name.clone()))),
            set.count_result_rows(),
        ),
        (_, Some(cause)) => return Ok(deny_results(cause.clone())),
        (Program::Report(report), _) => (vec![None], report.get_result_row_count()),
        _ => (vec![None], usize::MAX),
    };
    Ok(ListedJob {
        id: id.clone(),
        report_names: Ok(report_names),
        list: job.instance.get_specification().counterparties,
        weight: row_count
            .div_ceil(SMALL_REPORT_ROW_COUNT)
            .clamp(1, LARGE_ITEM_WEIGHT),
    })
}

/// Returns the first of `jobs` that fit the memory of one batch.
pub(super) fn select_batch(jobs: &[ListedJob]) -> &[ListedJob] {
    let (mut lists, mut weight) = (BTreeSet::new(), 0);
    let has_room = |job: &&ListedJob| {
        lists.extend(job.list);
        weight += job.weight;
        lists.len() <= MAX_LARGE_ITEM_COUNT && weight <= MAX_BATCH_JOB_COUNT
    };
    &jobs[..jobs.iter().take_while(has_room).count()]
}

/// Returns one statement for each result that this member gets of `job`, and at least one.
pub(super) async fn build_statements<E: Environment>(
    client: &Client<E>,
    job: &ListedJob,
    timeout: Duration,
) -> Result<Vec<Statement>, ClientError> {
    let (id, compute_deadline) = (&job.id, || client.compute_deadline(timeout));
    let deny_result = |report: Option<String>, cause: String| Statement::NoResult {
        job_id: id.to_string(),
        report,
        cause,
    };
    let names = match job.report_names.clone() {
        Ok(names) => names,
        Err(cause) => return Ok(vec![deny_result(None, cause)]),
    };
    let mut statements = Vec::new();
    for name in names {
        let read_result = async {
            let result = client
                .get_named_result(id, name.as_deref(), true, compute_deadline())
                .await?;
            let certificate =
                AuditDocument::from_certificate(client.clone().get_roster(), &result.certificate);
            let encode_result = move || {
                let content = match result.job.get_custom_program() {
                    Some(_) => serde_json::to_value(result.to_program_result()?),
                    None => serde_json::to_value(result.to_report()?),
                };
                content.map_err(build_encoding_error)
            };
            Ok(Statement::Result {
                job_id: id.to_string(),
                content: client.environment.run_blocking(encode_result).await?,
                certificate: Box::new(certificate),
            })
        };
        statements.push(match read_result.await {
            Err(error) if is_final(&error) => deny_result(name, error.to_string()),
            statement => statement?,
        });
    }
    Ok(statements)
}

/// Returns whether `error` shows that this member will never get the result. Any other error ends the
/// export, which must not state that a result is absent because it was unavailable.
fn is_final(error: &ClientError) -> bool {
    matches!(
        error,
        ClientError::JobFailed(..)
            | ClientError::Refused(
                Refusal::NotRecipient(_)
                    | Refusal::DeletedJob(_)
                    | Refusal::LostRecord(_)
                    | Refusal::Specification(_)
            )
    )
}

pub(super) fn build_encoding_error(error: serde_json::Error) -> ClientError {
    ClientError::InvalidInput(format!("a result has no JSON form: {error}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_ends_at_its_weight_or_its_number_of_lists() {
        let count_jobs = |weight, list_count: usize| {
            let jobs = Vec::from_iter((0..300).map(|index: usize| ListedJob {
                id: "job".parse().unwrap(),
                report_names: Ok(vec![None]),
                list: Some(ContentId::from_bytes(&(index % list_count).to_le_bytes())),
                weight,
            }));
            select_batch(&jobs).len()
        };
        assert_eq!(count_jobs(1, 3), MAX_BATCH_JOB_COUNT);
        assert_eq!(count_jobs(1, 300), MAX_LARGE_ITEM_COUNT);
        assert_eq!(count_jobs(LARGE_ITEM_WEIGHT, 1), MAX_LARGE_ITEM_COUNT);
    }
}
