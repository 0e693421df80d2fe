//! Merges the parties' views of jobs.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use quorate_api::job_filter::JobFilter;
use quorate_api::job_id::JobId;
use quorate_api::limits::MAX_LISTED_JOB_COUNT;
use quorate_api::plan::{JobFailure, Participation};
use quorate_api::request::{JobState, JobView, RequestBody, ResponseBody};
use quorate_files::StaleInput;
use quorate_types::ids::{PartyId, PartySet};
use quorate_types::time::Timestamp;
use serde::{Serialize, Serializer};

use crate::client::{Client, get_bank_names};
use crate::environment::Environment;
use crate::error::ClientError;
use crate::exchange::Exchange;
use crate::stale_inputs::describe_stale_input;

/// How long the client waits for a quorum after the first answer.
pub(crate) const GRACE_PERIOD: Duration = Duration::from_secs(2);
/// The same, if a party reports that it is in contact with a quorum.
pub(crate) const RUNNING_GRACE_PERIOD: Duration = Duration::from_secs(5);
/// The end of the year 9999, after which RFC 3339 has no representation.
const LATEST_FORMATTED_TIME: Duration = Duration::from_secs(253_402_300_799);

/// The state of a job. Its JSON form has times in RFC 3339.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, utoipa::ToSchema)]
pub struct JobStatus {
    /// The job, with the occurrence.
    #[schema(value_type = String)]
    pub id: JobId,
    /// Its phase.
    #[schema(value_type = String, pattern = "^(collecting|running|paused|finished|failed)$")]
    pub state: JobState,
    /// Why it failed.
    pub failure: Option<String>,
    /// The number of layers that have been opened.
    pub layer: u32,
    /// The number of layers that are durable at 2t+1 parties.
    pub committed_layer: u32,
    /// The banks whose parties hold the live state.
    pub committee: Vec<String>,
    /// How often a party took over the state from a checkpoint.
    pub handoff_count: u32,
    /// The banks with a saved input.
    pub submitted_banks: Vec<String>,
    /// The banks whose earlier input was carried forward.
    pub stale_banks: Vec<String>,
    /// The age of each carried input.
    pub stale_inputs: Vec<StaleInput>,
    /// The banks whose saved inputs are lost. The job fails unless they replace them in time.
    pub lost_banks: Vec<String>,
    /// The digest of the decided plan, in hexadecimal.
    pub plan_digest: Option<String>,
    /// When the job opened.
    #[serde(serialize_with = "serialize_time")]
    #[schema(value_type = String, format = DateTime)]
    pub opened_at: Timestamp,
    /// Its deadline.
    #[serde(serialize_with = "serialize_time")]
    #[schema(value_type = String, format = DateTime)]
    pub deadline_at: Timestamp,
    /// When it became due.
    #[serde(serialize_with = "serialize_time")]
    #[schema(value_type = Option<String>, format = DateTime)]
    pub due_at: Option<Timestamp>,
    /// When it finished or failed.
    #[serde(serialize_with = "serialize_time")]
    #[schema(value_type = Option<String>, format = DateTime)]
    pub finished_at: Option<Timestamp>,
    /// Whether 2t+1 parties answered. If not, the other fields may be outdated.
    pub has_quorum: bool,
}

fn serialize_time<S: Serializer>(
    time: &(impl Into<Option<Timestamp>> + Copy),
    serializer: S,
) -> Result<S::Ok, S::Error> {
    let format_time = |time| humantime::format_rfc3339_micros(to_system_time(time)).to_string();
    (*time).into().map(format_time).serialize(serializer)
}

/// Returns `time` in RFC 3339, to the second.
pub fn format_time(time: Timestamp) -> String {
    humantime::format_rfc3339_seconds(to_system_time(time)).to_string()
}

fn to_system_time(time: Timestamp) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_micros(time.0).min(LATEST_FORMATTED_TIME)
}

pub(crate) async fn list_filtered_jobs<E: Environment>(
    client: &Client<E>,
    filter: JobFilter,
    deadline: Timestamp,
) -> Result<Vec<JobStatus>, ClientError> {
    let max_count = filter.max_count.unwrap_or(MAX_LISTED_JOB_COUNT);
    let request = RequestBody::ListJobs(filter);
    let mut exchange = Exchange::start_request(client, "listing the jobs", request, deadline);
    let accept = |answer| match answer {
        ResponseBody::Jobs(views) => Some(views),
        _ => None,
    };
    let answers = exchange
        .collect_available(client.get_quorum_size(), accept, |_| GRACE_PERIOD)
        .await?;
    let answer_count = answers.len();
    let views = answers.into_iter().flat_map(|(_, views)| views);
    let mut statuses = merge_jobs(client, views, answer_count);
    // Beyond `max_count`, a job can be missing from the page of every party that knows it.
    statuses.truncate(max_count);
    Ok(statuses)
}

/// Returns the newest occurrence that `filter` selects at any party of a quorum.
pub(crate) async fn find_last_occurrence<E: Environment>(
    client: &Client<E>,
    filter: JobFilter,
    deadline: Timestamp,
) -> Result<Option<JobId>, ClientError> {
    let request = RequestBody::ListJobs(JobFilter {
        max_count: Some(1),
        ..filter
    });
    // A result is released by 2t+1 parties, so every quorum has a party that knows of it.
    let answers = Exchange::start_request(client, "finding the last result", request, deadline)
        .collect_quorum(|_, answer| match answer {
            ResponseBody::Jobs(views) => Some(views),
            _ => None,
        })
        .await?;
    let views = answers.into_iter().flat_map(|(_, views)| views);
    Ok(views.map(|view| view.id).max())
}

/// Returns one status per job ID in `views`, newest first.
pub(crate) fn merge_jobs<E: Environment>(
    client: &Client<E>,
    views: impl Iterator<Item = JobView>,
    answer_count: usize,
) -> Vec<JobStatus> {
    let mut jobs: BTreeMap<JobId, Vec<JobView>> = BTreeMap::new();
    for view in views {
        jobs.entry(view.id.clone()).or_default().push(view);
    }
    let mut statuses: Vec<_> = jobs
        .values()
        .filter_map(|views| merge_views(client, views, answer_count))
        .collect();
    statuses.sort_by_key(|status| Reverse(status.opened_at));
    statuses
}

fn merge_views<E: Environment>(
    client: &Client<E>,
    views: &[JobView],
    answer_count: usize,
) -> Option<JobStatus> {
    // Up to t parties may fail alone, through a corrupted disk or memory.
    let failure_count = views.iter().filter(|view| view.failure.is_some()).count();
    let is_local_failure = |view: &&JobView| {
        matches!(view.failure, Some(JobFailure::Execution(_)))
            && failure_count <= client.roster.get_parameters().threshold
            && failure_count < views.len()
    };
    let trusted = views.iter().filter(|view| !is_local_failure(view));
    let latest = trusted
        .clone()
        .max_by_key(|view| (view.state, view.layer))?;
    let state = match latest.state {
        JobState::Running | JobState::Paused if answer_count < client.get_quorum_size() => {
            JobState::Paused
        }
        state => state,
    };
    let committee = select_committee(trusted.clone(), client.get_quorum_size());
    let banks = 0..client.roster.get_parties().len();
    let find_banks = |kind: Participation| {
        let has_kind = |bank: &usize| {
            views
                .iter()
                .any(|view| view.participation.get(*bank) == Some(&kind))
        };
        get_bank_names(&client.roster, banks.clone().filter(has_kind))
    };
    let is_lost = |&bank: &usize| {
        let reports = views
            .iter()
            .filter(|view| view.lost_banks.contains(PartyId(bank as u8)));
        reports.count() > client.roster.get_parameters().threshold
    };
    let describe_input = |bank| {
        let view = views
            .iter()
            .find(|view| view.participation.get(bank) == Some(&Participation::Stale))?;
        let due_at = latest.due_at.unwrap_or(latest.deadline_at);
        Some(describe_stale_input(
            &client.roster,
            bank,
            (*view.input_times.get(bank)?)?,
            due_at,
        ))
    };
    let count_handoffs = |party| {
        views
            .iter()
            .filter_map(|view| view.handoff_counts.get(party))
            .max()
    };
    Some(JobStatus {
        id: latest.id.clone(),
        state,
        failure: latest.failure.as_ref().map(JobFailure::to_string),
        layer: views.iter().map(|view| view.layer).max()?,
        committed_layer: views.iter().map(|view| view.committed_layer).max()?,
        committee: get_bank_names(&client.roster, committee.iter().map(PartyId::to_index)),
        handoff_count: banks.clone().filter_map(count_handoffs).sum(),
        submitted_banks: find_banks(Participation::Fresh),
        stale_banks: find_banks(Participation::Stale),
        stale_inputs: banks.clone().filter_map(describe_input).collect(),
        lost_banks: get_bank_names(&client.roster, banks.clone().filter(is_lost)),
        plan_digest: views
            .iter()
            .find_map(|view| view.plan)
            .map(|digest| digest.to_string()),
        opened_at: latest.opened_at,
        deadline_at: latest.deadline_at,
        due_at: latest.due_at,
        finished_at: trusted.filter_map(|view| view.finished_at).min(),
        has_quorum: answer_count >= client.get_quorum_size(),
    })
}

/// Returns the committee of the latest view that names a quorum, or else of the latest view. A
/// party that has just restarted or reconnected can have the latest layer and know few members.
fn select_committee<'a>(views: impl Iterator<Item = &'a JobView>, quorum_size: usize) -> PartySet {
    views
        .max_by_key(|view| (view.committee.len() >= quorum_size, view.state, view.layer))
        .map(|view| view.committee)
        .unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_view(layer: u32, member_count: u8) -> JobView {
        JobView {
            lost_banks: PartySet::default(),
            id: "job".parse().unwrap(),
            state: JobState::Running,
            failure: None,
            plan: None,
            layer,
            committed_layer: 0,
            committee: (0..member_count).map(PartyId).collect(),
            handoff_counts: Vec::new(),
            participation: Vec::new(),
            input_times: Vec::new(),
            opened_at: Timestamp(0),
            deadline_at: Timestamp(0),
            due_at: None,
            finished_at: None,
        }
    }

    #[test]
    fn the_committee_comes_from_the_latest_view_with_a_quorum() {
        let views = [build_view(2, 11), build_view(3, 8), build_view(4, 3)];
        assert_eq!(select_committee(views.iter(), 7).len(), 8);
    }

    #[test]
    fn below_quorum_the_committee_comes_from_the_latest_view() {
        let views = [build_view(4, 5), build_view(3, 6)];
        assert_eq!(select_committee(views.iter(), 7).len(), 5);
    }
}
