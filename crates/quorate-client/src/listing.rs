//! Lists jobs by series and time, in pages.

use quorate_api::job_filter::JobFilter;
use quorate_api::job_id::JobId;
use quorate_api::limits::MAX_LISTED_JOB_COUNT;
use quorate_types::time::Timestamp;
use serde::Deserialize;

use crate::client::Client;
use crate::environment::Environment;
use crate::error::ClientError;
use crate::options::parse_time;
use crate::status::JobStatus;

/// Selects a page of jobs. The names are those of `quorate job list`.
#[derive(Clone, Debug, Default, Deserialize, utoipa::IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ListOptions {
    /// Only the occurrences of this series, or only this job.
    #[param(value_type = Option<String>)]
    pub series: Option<JobId>,
    /// Only jobs that opened at or after this UTC time.
    #[param(format = DateTime)]
    pub since: Option<String>,
    /// Only jobs that opened before this UTC time.
    #[param(format = DateTime)]
    pub until: Option<String>,
    /// The ID of the last job of the previous page.
    #[param(value_type = Option<String>)]
    pub after: Option<JobId>,
    /// The size of the page: 1,000 by default and at most.
    pub limit: Option<usize>,
}

impl<E: Environment> Client<E> {
    /// Returns the jobs that `options` select, newest first. A page below the limit is the last.
    pub async fn list_job_page(
        &self,
        options: &ListOptions,
        deadline: Timestamp,
    ) -> Result<Vec<JobStatus>, ClientError> {
        if let Some(limit) = options
            .limit
            .filter(|limit| !(1..=MAX_LISTED_JOB_COUNT).contains(limit))
        {
            let cause = format!("expected 1 to {MAX_LISTED_JOB_COUNT}, got {limit}");
            return Err(ClientError::InvalidOption("limit", cause));
        }
        let mut filter = JobFilter {
            id: options.series.clone(),
            since: parse_time("since", options.since.as_deref())?,
            until: parse_time("until", options.until.as_deref())?,
            max_count: options.limit,
            ..JobFilter::default()
        };
        if let Some(id) = &options.after {
            let (_, instance) = self.read_schedule(id, false, deadline).await?;
            filter.after = Some((instance.get_opening_time(), instance.get_id()));
        }
        self.list_filtered_jobs(filter, deadline).await
    }
}
