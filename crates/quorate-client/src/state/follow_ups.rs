//! What has been asked of saved inputs, and what their banks still allow.

use futures_util::stream::{self, StreamExt, TryStreamExt};
use quorate_api::follow_up::{FollowUpAllowance, FollowUpRefusal};
use quorate_api::job_filter::JobFilter;
use quorate_api::job_id::JobId;
use quorate_api::refusal::Refusal;
use quorate_api::request::{JobState, RequestBody, ResponseBody};
use quorate_types::ids::Digest;
use quorate_types::time::Timestamp;
use serde::Serialize;

use crate::client::Client;
use crate::error::ClientError;
use crate::host::environment::Environment;
use crate::requests::exchange::Exchange;
use crate::state::job::{download_job, read_instance};
use crate::state::status::{JobStatus, format_time, list_filtered_jobs};
use crate::state::summary::JobDescription;

/// The specifications that are downloaded at a time.
const MAX_CONCURRENT_JOB_COUNT: usize = 32;

/// What the inputs of a finished job allow together. The strictest bank decides each field.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, utoipa::ToSchema)]
pub struct FollowUpBudget {
    /// The job or occurrence.
    #[schema(value_type = String)]
    pub source: JobId,
    /// How many more follow-ups the budget has now. The occurrences of a series share it.
    pub remaining_count: u32,
    /// The budget per window, which is 0 unless every bank has consented.
    pub max_count: u32,
    /// When the first bank's window ends.
    pub closes_at: Option<String>,
    /// Why the asking member can create no follow-up now.
    pub refusal: Option<String>,
    /// The most rows of one report.
    pub max_top_count: usize,
    /// Whether a report may have `where`.
    pub allows_subsets: bool,
    /// Whether a report may have `group_by`.
    pub allows_groups: bool,
    /// Whether a report may have `above`.
    pub allows_limits: bool,
    /// The digests of the programs that every bank has approved.
    pub programs: Vec<String>,
}

/// One question that was asked of saved inputs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, utoipa::ToSchema)]
pub struct FollowUpSummary {
    /// Its specification, whose `inputs_from` names the source.
    #[serde(flatten)]
    pub description: JobDescription,
    /// Its phase.
    #[schema(value_type = String)]
    pub state: JobState,
    /// The banks whose inputs it uses.
    pub included_banks: Vec<String>,
}

/// Returns the least budget that a quorum reports, which has every follow-up that has been created.
pub(crate) async fn read_budget<E: Environment>(
    client: &Client<E>,
    source: JobId,
    deadline: Timestamp,
) -> Result<FollowUpBudget, ClientError> {
    let request = RequestBody::GetAllowance(source.clone());
    let answers = Exchange::start_request(client, "reading the budget", request, deadline)
        .collect_quorum(|_, answer| match answer {
            ResponseBody::Allowance(allowance) => Some(*allowance),
            _ => None,
        })
        .await?;
    let allowance: FollowUpAllowance = (answers.into_iter().map(|(_, allowance)| allowance))
        .min_by_key(|allowance| (allowance.remaining_count, allowance.refusal.is_none()))
        .unwrap_or_default();
    let describe_refusal =
        |refusal: FollowUpRefusal| Refusal::FollowUp(source.clone(), Box::new(refusal)).to_string();
    Ok(FollowUpBudget {
        remaining_count: allowance.remaining_count,
        max_count: allowance.max_count,
        closes_at: allowance.closes_at.map(format_time),
        refusal: allowance.refusal.map(describe_refusal),
        max_top_count: allowance.max_top_count,
        allows_subsets: allowance.allows_subsets,
        allows_groups: allowance.allows_groups,
        allows_limits: allowance.allows_limits,
        programs: allowance.programs.iter().map(Digest::to_string).collect(),
        source,
    })
}

/// Returns the follow-ups of the sources that `filter` selects, newest first.
pub(crate) async fn list_follow_ups<E: Environment>(
    client: &Client<E>,
    filter: JobFilter,
    deadline: Timestamp,
) -> Result<Vec<FollowUpSummary>, ClientError> {
    let filter = JobFilter {
        selects_follow_ups: true,
        ..filter
    };
    let summarize_job = |status: JobStatus| async move {
        let (party, instance) = read_instance(client, &status.id, false, deadline).await?;
        let job = download_job(client, party, instance, deadline).await?;
        let banks = (job.instance.get_specification().get_follow_up().into_iter())
            .flat_map(|follow_up| follow_up.banks.iter().map(|bank| bank.to_index()));
        Ok(FollowUpSummary {
            description: job.build_description(&client.roster),
            state: status.state,
            included_banks: crate::client::get_bank_names(&client.roster, banks),
        })
    };
    stream::iter(list_filtered_jobs(client, filter, deadline).await?)
        .map(summarize_job)
        .buffered(MAX_CONCURRENT_JOB_COUNT)
        .try_collect()
        .await
}
