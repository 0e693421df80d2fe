//! The operations that give an auditor evidence: the proof of an input's file, and the export of a period.

use std::io::Write;
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use futures_util::future::try_join_all;
use quorate_api::job_filter::JobFilter;
use quorate_api::job_id::JobId;
use quorate_api::request::JobState;
use quorate_api::statement::InputReceipt;
use quorate_files::FileSource;
use quorate_transport::membership::ConfigError;
use quorate_types::time::Timestamp;
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

use super::export_batch::{
    ListedJob, MAX_BATCH_JOB_COUNT, MAX_LARGE_ITEM_COUNT, build_encoding_error, build_statements,
    describe_jobs, select_batch,
};
use crate::client::Client;
use crate::definition::options::parse_time;
use crate::error::ClientError;
use crate::host::environment::Environment;
use crate::input::file_opening::FileOpening;
use crate::output::audit::AuditDocument;
use crate::output::export::{ExportScope, LineSigner, Statement};
use crate::state::job::read_definition;
use crate::state::status::{JobStatus, format_precise_time, format_time, list_confirmed_jobs};

/// The pages grow while a step takes less than this, and shrink if it takes twice as long, as on a slow link.
const STEP_DURATION: Duration = Duration::from_secs(2);

/// How far a party's time can be behind a client's. A client's is within 1 s of some party's, and each party's
/// within 2 s of a correct clock.
const MAX_CLOCK_DIFFERENCE: Duration = Duration::from_secs(5);

/// The delay before a page with a running job is read again.
const RUNNING_JOB_RETRY_DELAY: Duration = Duration::from_millis(250);

/// Selects the jobs of an export. The names are those of `quorate audit export`.
#[derive(Clone, Debug, Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ExportOptions {
    /// The jobs that opened at or after this UTC time.
    #[param(format = DateTime)]
    pub since: String,
    /// The jobs that opened before this UTC time, by default the present.
    #[param(format = DateTime)]
    pub until: Option<String>,
    /// Only the occurrences of this series, or only this job.
    #[param(value_type = Option<String>)]
    pub series: Option<JobId>,
}

/// How many lines of each kind an export has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct ExportSummary {
    /// The signed reports and outputs of programs.
    pub result_count: usize,
    /// The jobs and reports that have failed, have not finished, or are for other recipients.
    pub no_result_count: usize,
}

/// An export in progress, from the newest job to the oldest.
pub struct AuditExport<E: Environment> {
    client: Client<E>,
    timeout: Duration,
    /// The next page, or `None` after the last one.
    filter: Option<JobFilter>,
    page_job_count: usize,
    /// The jobs of the earlier pages that have no lines yet.
    listed_jobs: Vec<ListedJob>,
    /// The period, from its inclusive start to its exclusive end.
    period: Range<Timestamp>,
    /// The scope, until the first line has it.
    scope: Option<ExportScope>,
    signer: LineSigner,
    summary: ExportSummary,
}

impl<E: Environment> Client<E> {
    /// Returns the document of this bank's `receipt`. With the `source` of the input, that is an input proof.
    pub fn build_receipt_document(
        &self,
        receipt: &InputReceipt,
        source: Option<FileSource>,
    ) -> Result<AuditDocument, ClientError> {
        let (latest, record) = (self.clone(), &receipt.record);
        let find_opening = |file: FileSource| {
            let job = receipt.job.compute_digest();
            let openings = [&self.identity, &latest.identity]
                .map(|identity| FileOpening::new(identity, job, record.amounts_tag, file.clone()));
            let cause = "these amounts are saved, but from another file or with other options; nothing changed. \
                         While the job is open, a replacement makes this file the input";
            (openings.into_iter())
                .find(|opening| record.file_commitment == Some(opening.compute_commitment()))
                .ok_or_else(|| ClientError::InvalidOption("proof", cause.to_owned()))
        };
        Ok(AuditDocument {
            opening: source.map(find_opening).transpose()?,
            ..AuditDocument::from_receipt(latest.get_roster(), receipt)
        })
    }

    /// Starts to export the jobs that `options` select. `timeout` bounds each step, not the export.
    pub async fn start_export(
        &self,
        options: &ExportOptions,
        timeout: Duration,
    ) -> Result<AuditExport<E>, ClientError> {
        let since = parse_time("since", Some(&options.since))?.unwrap_or_default();
        let until = parse_time("until", options.until.as_deref())?;
        if until.is_some_and(|until| until <= since) {
            return Err(ClientError::InvalidOption(
                "until",
                "it must be later than `since`".to_owned(),
            ));
        }
        let deadline = self.compute_deadline(timeout);
        let read_time = |client: Self| async move {
            if let Some(id) = &options.series {
                read_definition(&client, id, deadline).await?;
            }
            client.compare_clocks(deadline).await?;
            Ok(client.get_wall_time())
        };
        let now = self.follow_epochs(read_time).await?;
        // Jobs can still open after the present, so the export says nothing about them.
        let until = until.map_or(now, |until| until.min(now));
        // A job that is still open after this delay gets an end time in the next period, by any party's clock.
        (self.sleep_until(self.compute_deadline(until + MAX_CLOCK_DIFFERENCE - now))).await;
        Ok(AuditExport {
            client: self.clone().with_progress_timeout(timeout),
            timeout,
            filter: Some(JobFilter {
                id: options.series.clone(),
                since: Some(since),
                until: Some(until),
                ..JobFilter::default()
            }),
            page_job_count: MAX_LARGE_ITEM_COUNT,
            listed_jobs: Vec::new(),
            period: since..until,
            scope: Some(ExportScope {
                since: format_precise_time(since),
                until: format_precise_time(until),
                series: options.series.as_ref().map(JobId::to_string),
                exported_at: format_time(now),
            }),
            signer: LineSigner::default(),
            summary: ExportSummary::default(),
        })
    }
}

impl<E: Environment> AuditExport<E> {
    /// Returns the next lines, or `None` after the last one. After an error, the call can be repeated.
    pub async fn read_lines(&mut self) -> Result<Option<String>, ClientError> {
        let started_at = self.client.environment.get_time();
        if self.listed_jobs.is_empty() {
            if self.filter.is_none() {
                return Ok(None);
            }
            (self.listed_jobs, self.filter) = self.read_page().await?;
        }
        // The next page is read while the results of this one arrive.
        let batch = select_batch(&self.listed_jobs);
        let read_next_page = async {
            match batch.len() == self.listed_jobs.len() {
                true => self.read_page().await,
                false => Ok((Vec::new(), self.filter.clone())),
            }
        };
        let results = batch
            .iter()
            .map(|job| build_statements(&self.client, job, self.timeout));
        let (batch, (page, next_filter)) = tokio::try_join!(try_join_all(results), read_next_page)?;
        self.listed_jobs.drain(..batch.len());
        self.listed_jobs.extend(page);
        self.filter = next_filter;
        self.page_job_count = match self.client.environment.get_time() - started_at {
            duration if duration < STEP_DURATION => {
                let factor = if duration < STEP_DURATION / 2 { 4 } else { 2 };
                (factor * self.page_job_count).min(MAX_BATCH_JOB_COUNT)
            }
            duration if duration < 2 * STEP_DURATION => self.page_job_count,
            _ => (self.page_job_count / 2).max(MAX_LARGE_ITEM_COUNT),
        };

        let has_ended = self.filter.is_none() && self.listed_jobs.is_empty();
        let statements = (self.scope.take().map(Statement::Start).into_iter())
            .chain(batch.into_iter().flatten())
            .chain(has_ended.then_some(Statement::End));
        // The clone has the keys and the roster after any change.
        let (client, mut text) = (self.client.clone(), String::new());
        let roster = client.get_roster().clone();
        for statement in statements {
            self.summary.result_count += usize::from(matches!(statement, Statement::Result { .. }));
            self.summary.no_result_count +=
                usize::from(matches!(statement, Statement::NoResult { .. }));
            let line =
                (self.signer).sign_statement((&roster, &client.identity, client.member), statement);
            text += &line.map_err(build_encoding_error)?;
        }
        Ok(Some(text))
    }

    /// Returns the jobs of the next page, and the filter of the one after it.
    async fn read_page(&self) -> Result<(Vec<ListedJob>, Option<JobFilter>), ClientError> {
        let Some(mut filter) = self.filter.clone() else {
            return Ok(Default::default());
        };
        filter.max_count = Some(self.page_job_count);
        let (client, timeout) = (&self.client, self.timeout);
        let mut jobs = Vec::new();
        let next_filter = loop {
            let (page_filter, deadline) = (&filter, client.compute_deadline(timeout));
            let until = self.period.end;
            let read_page = |client| async move {
                list_settled_jobs(&client, page_filter, until, deadline).await
            };
            let page = client.follow_epochs(read_page).await?;
            let after =
                (page.get(self.page_job_count - 1)).map(|last| (last.opened_at, last.id.clone()));
            let is_backdated = filter.backdated_ends_since.is_some();
            let has_ended_in_period = |job: &JobStatus| {
                job.state >= JobState::Failed
                    && (job.finished_at).is_none_or(|time| self.period.contains(&time))
            };
            jobs.extend((page.into_iter()).filter(|job| !is_backdated || has_ended_in_period(job)));
            if after.is_some() || is_backdated {
                break after.is_some().then_some(JobFilter { after, ..filter });
            }
            // A creation can be decided after the export of the period in which its job opens. The job then
            // ends after that period, so the export of the period in which it ends has it too.
            filter = JobFilter {
                since: None,
                until: Some(self.period.start),
                after: None,
                backdated_ends_since: Some(self.period.start),
                ..filter
            };
        };
        Ok((describe_jobs(client, &jobs, timeout).await?, next_filter))
    }

    /// Writes the remaining lines to a new file at `path`, which appears only when it is complete and durable.
    pub async fn write_file(mut self, path: &Path) -> Result<ExportSummary, ClientError> {
        let build_error = |error: std::io::Error| ConfigError::new(path, error);
        if path.symlink_metadata().is_ok() {
            return Err(build_error(std::io::ErrorKind::AlreadyExists.into()).into());
        }
        let absolute_path = std::path::absolute(path).map_err(build_error)?;
        let directory = absolute_path.parent().unwrap_or(path);
        let mut file = NamedTempFile::new_in(directory).map_err(build_error)?;
        while let Some(text) = self.read_lines().await? {
            file.write_all(text.as_bytes()).map_err(build_error)?;
        }
        let finish_file = || {
            file.as_file().sync_all()?;
            file.persist_noclobber(path)?;
            std::fs::File::open(directory)?.sync_all()
        };
        finish_file().map_err(build_error)?;
        Ok(self.summary)
    }
}

/// Returns the page of `filter` once its jobs that became due before `until` have ended. A party that is cut off
/// may have finished such a job already, and the next export would omit it because of that end time.
async fn list_settled_jobs<E: Environment>(
    client: &Client<E>,
    filter: &JobFilter,
    until: Timestamp,
    deadline: Timestamp,
) -> Result<Vec<JobStatus>, ClientError> {
    let is_unsettled = |job: &&JobStatus| {
        matches!(job.state, JobState::Paused | JobState::Running) && job.due_at < Some(until)
    };
    loop {
        let page = list_confirmed_jobs(client, filter.clone(), deadline).await?;
        let Some(job) = page.iter().find(is_unsettled) else {
            return Ok(page);
        };
        let retry_at = client.compute_deadline(RUNNING_JOB_RETRY_DELAY);
        if retry_at >= deadline {
            return Err(ClientError::Unfinished(job.id.clone()));
        }
        client.sleep_until(retry_at).await;
    }
}
