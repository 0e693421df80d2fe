//! Merges the parties' views of jobs.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::{Duration, SystemTime};

use quorate_api::job_filter::{JobFilter, StateFilter};
use quorate_api::job_id::JobId;
use quorate_api::limits::MAX_LISTED_JOB_COUNT;
use quorate_api::plan::{JobFailure, Participation};
use quorate_api::refusal::Refusal;
use quorate_api::request::{JobState, JobView, RequestBody, ResponseBody, StoredProgress};
use quorate_api::specification::JobInstance;
use quorate_files::StaleInput;
use quorate_types::ids::{BankId, BankSet, PartySet};
use quorate_types::roster::Roster;
use quorate_types::time::Timestamp;
use serde::{Serialize, Serializer};

use crate::client::{Client, get_bank_name, get_bank_names, get_party_names};
use crate::error::ClientError;
use crate::host::environment::Environment;
use crate::output::stale_inputs::describe_stale_input;
use crate::programs::report_set::{find_own_report, find_report};
use crate::requests::exchange::Exchange;
use crate::state::end_times::finalize_end_times;
use crate::state::job::{download_job, read_instance};
use crate::state::job_views::JobViews;

/// How long the client waits for a quorum after the first answer.
pub(crate) const GRACE_PERIOD: Duration = Duration::from_secs(2);
/// The same, if a party reports that it is in contact with a quorum.
pub(crate) const RUNNING_GRACE_PERIOD: Duration = Duration::from_secs(5);
const PAGE_RETRY_DELAY: Duration = Duration::from_millis(250);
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
    /// Whether `opened_at` has passed by the parties' clocks.
    pub has_opened: bool,
    /// Whether it has finished, or is a failed set with a finished report.
    pub has_result: bool,
    /// Whether it failed because its creator cancelled it.
    pub is_cancelled: bool,
    /// Whether that cancellation has ended its series.
    pub is_end_of_series: bool,
    /// The occurrence that it restates.
    #[schema(value_type = Option<String>)]
    pub restated_job: Option<JobId>,
    /// The job whose inputs a follow-up uses.
    #[schema(value_type = Option<String>)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub inputs_from: Option<JobId>,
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
    /// The inputs that the series carries now, also those saved since this job closed. Only its latest
    /// occurrences have them.
    pub expiring_inputs: Vec<ExpiringInput>,
    /// The banks that can submit to the job, and have neither a saved nor a carried input. In a series of a
    /// program, they include the banks that have joined since it was built.
    pub absent_banks: Vec<String>,
    /// The banks whose saved inputs are lost. The job fails unless they replace them in time.
    pub lost_banks: Vec<String>,
    /// The banks whose saved inputs too few responsive parties hold. The job waits until more return.
    pub unavailable_banks: Vec<String>,
    /// The banks with an upload that the parties have refused, because it fails the proof of the program's
    /// declared ranges. Such a bank can submit again, and stays in this list.
    pub refused_banks: Vec<String>,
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
    /// When it finished or failed, once the parties have agreed on that time.
    #[serde(serialize_with = "serialize_time")]
    #[schema(value_type = Option<String>, format = DateTime)]
    pub finished_at: Option<Timestamp>,
    /// Whether 2t+1 parties answered, and knew which layer is committed. If not, the other fields may be outdated.
    pub has_quorum: bool,
}

/// A bank's newest input to a series, if it was late or the bank has missed an occurrence since.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, utoipa::ToSchema)]
pub struct ExpiringInput {
    /// The bank.
    pub bank: String,
    /// When the input was saved.
    #[serde(serialize_with = "serialize_time")]
    #[schema(value_type = String, format = DateTime)]
    pub saved_at: Timestamp,
    /// When the first occurrence opens that cannot carry it. That may be in the past.
    #[serde(serialize_with = "serialize_time")]
    #[schema(value_type = String, format = DateTime)]
    pub expires_at: Timestamp,
}

fn serialize_time<S: Serializer>(
    time: &(impl Into<Option<Timestamp>> + Copy),
    serializer: S,
) -> Result<S::Ok, S::Error> {
    (*time)
        .into()
        .map(format_precise_time)
        .serialize(serializer)
}

/// Returns `time` in RFC 3339, to the microsecond.
pub(crate) fn format_precise_time(time: Timestamp) -> String {
    humantime::format_rfc3339_micros(to_system_time(time)).to_string()
}

/// Returns `time` in RFC 3339, to the second.
pub fn format_time(time: Timestamp) -> String {
    humantime::format_rfc3339_seconds(to_system_time(time)).to_string()
}

fn to_system_time(time: Timestamp) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_micros(time.0).min(LATEST_FORMATTED_TIME)
}

/// Returns the status of the job `id`. With a quorum, the ID of a series is resolved for the start of
/// the command or call.
pub(crate) async fn read_status<E: Environment>(
    client: &Client<E>,
    id: &JobId,
    deadline: Timestamp,
) -> Result<JobStatus, ClientError> {
    let started_at = client.started_at.unwrap_or(client.environment.get_time());
    let find_earlier_id = |status: &JobStatus| {
        let has_opened_later = status.opened_at > client.to_wall_time(started_at);
        (status.id.get_predecessor()).filter(|_| status.has_quorum && has_opened_later)
    };
    let mut status = read_latest_status(client, id, deadline).await?;
    if id.get_occurrence().is_none() && find_earlier_id(&status).is_some() {
        client.compare_clocks(deadline).await?;
        while let Some(earlier_id) = find_earlier_id(&status) {
            status = read_latest_status(client, &earlier_id, deadline).await?;
        }
    }
    Ok(status)
}

/// Like [`read_status`], but waits until an occurrence has ended or a quorum confirms that it has not.
pub(crate) async fn read_confirmed_status<E: Environment>(
    client: &Client<E>,
    id: &JobId,
    deadline: Timestamp,
) -> Result<JobStatus, ClientError> {
    match id.get_occurrence() {
        Some(_) => {
            wait_for_confirmed_status(client, id, "reading the job's status", deadline).await
        }
        None => client.get_status(id, deadline).await,
    }
}

/// Repeats the request for the status of the occurrence or report `id` until it has ended, or a quorum confirms that it has not.
async fn wait_for_confirmed_status<E: Environment>(
    client: &Client<E>,
    id: &JobId,
    activity: &'static str,
    deadline: Timestamp,
) -> Result<JobStatus, ClientError> {
    let request = RequestBody::GetStatus(id.clone());
    let mut exchange = Exchange::start_request(client, activity, request, deadline);
    let mut last_answer_count = 0;
    loop {
        let views = collect_repeated_answers(client, &mut exchange, &mut last_answer_count).await?;
        if let Some(status) = merge_views(client, &views, id)
            .filter(|status| status.has_quorum || status.state >= JobState::Failed)
        {
            return Ok(status);
        }
        for party in client.roster.get_parties().iter() {
            exchange.repeat_request(party, PAGE_RETRY_DELAY);
        }
    }
}

/// Collects the answers to one repetition of `exchange`. A timeout has the count of the previous one,
/// since the last may have had no time for an answer.
async fn collect_repeated_answers<E: Environment>(
    client: &Client<E>,
    exchange: &mut Exchange<'_, E>,
    last_answer_count: &mut usize,
) -> Result<JobViews, ClientError> {
    let mut outcome = JobViews::collect_answers(client, exchange).await;
    match &mut outcome {
        Err(ClientError::Timeout { answer_count, .. }) => *answer_count = *last_answer_count,
        Ok(views) => *last_answer_count = views.count_answers(),
        Err(_) => {}
    }
    outcome
}

/// Returns the status of the job `id`. For a series, that is the occurrence that most parties name.
async fn read_latest_status<E: Environment>(
    client: &Client<E>,
    id: &JobId,
    deadline: Timestamp,
) -> Result<JobStatus, ClientError> {
    let mut id = id.clone();
    loop {
        let request = RequestBody::GetStatus(id.clone());
        let mut exchange =
            Exchange::start_request(client, "reading the job's status", request, deadline);
        let views = JobViews::collect_answers(client, &mut exchange).await?;
        let median_id = views.find_median_id().unwrap_or(&id);
        if views.list_ids().len() == 1 || *median_id == id {
            let mut status = merge_views(client, &views, median_id)
                .ok_or_else(|| exchange.build_timeout_error())?;
            finalize_end_times(client, &views, std::slice::from_mut(&mut status), deadline).await?;
            mark_unknown_layer(&views, &mut status);
            return Ok(status);
        }
        id = median_id.clone();
    }
}

pub(crate) async fn list_filtered_jobs<E: Environment>(
    client: &Client<E>,
    filter: JobFilter,
    deadline: Timestamp,
) -> Result<Vec<JobStatus>, ClientError> {
    // An empty page has no status that could say that it lacks a quorum.
    read_page(client, filter, "listing the jobs", deadline, |page| {
        !page.is_empty()
    })
    .await
}

/// Like [`list_filtered_jobs`], but waits until a quorum confirms the page.
pub(crate) async fn list_confirmed_jobs<E: Environment>(
    client: &Client<E>,
    filter: JobFilter,
    deadline: Timestamp,
) -> Result<Vec<JobStatus>, ClientError> {
    read_page(client, filter, "listing the jobs", deadline, |_| false).await
}

/// Returns the newest occurrence of the series `id` whose result, or whose `report` of a set, can be fetched.
pub(crate) async fn find_last_result<E: Environment>(
    client: &Client<E>,
    id: &JobId,
    report: Option<&str>,
    deadline: Timestamp,
) -> Result<Option<JobId>, ClientError> {
    let mut filter = JobFilter {
        id: Some(id.clone()),
        state: StateFilter::Finished,
        max_count: Some(1),
        ..JobFilter::default()
    };
    // Without any result of `report`, the request for the newest result names the reports that exist.
    let mut newest_id = None;
    loop {
        let activity = "finding the last result";
        match (read_page(client, filter.clone(), activity, deadline, |_| false).await?).pop() {
            Some(status)
                if status.state != JobState::Finished
                    && !has_finished_report(client, &status.id, report, deadline).await? =>
            {
                filter.after = Some((status.opened_at, status.id));
            }
            Some(status) => {
                match find_time_without_report(client, &status.id, report, deadline).await? {
                    Some(time) => {
                        filter.until = Some(time);
                        newest_id.get_or_insert(status.id);
                    }
                    None => return Ok(Some(status.id)),
                }
            }
            None => return Ok(newest_id),
        }
    }
}

/// If the occurrence `id` has no report `name`, returns the opening time from which its series has had that definition.
async fn find_time_without_report<E: Environment>(
    client: &Client<E>,
    id: &JobId,
    name: Option<&str>,
    deadline: Timestamp,
) -> Result<Option<Timestamp>, ClientError> {
    if name.is_none() || id.get_occurrence().is_none() {
        return Ok(None);
    }
    let (party, instance) = read_instance(client, id, false, deadline).await?;
    let amendment = instance.get_specification().get_amendment();
    let first = JobInstance {
        occurrence: Some(amendment.map_or(1, |amendment| amendment.first_occurrence)),
        ..instance.clone()
    };
    let job = download_job(client, party, instance, deadline).await?;
    Ok(find_report(&job, name)
        .is_err()
        .then(|| first.get_opening_time()))
}

/// Returns whether the job `id` is a set whose report `name` has finished. Without `name`, that is the
/// report which a request for the result would select.
async fn has_finished_report<E: Environment>(
    client: &Client<E>,
    id: &JobId,
    name: Option<&str>,
    deadline: Timestamp,
) -> Result<bool, ClientError> {
    let (party, instance) = read_instance(client, id, false, deadline).await?;
    if !instance.get_specification().is_report() {
        return Ok(false);
    }
    let job = match download_job(client, party, instance, deadline).await {
        Err(ClientError::Refused(Refusal::ContentMissing | Refusal::DeletedJob(_))) => {
            return Ok(false);
        }
        job => job?,
    };
    let Ok((index, _)) = find_own_report(&job, client.member, name) else {
        return Ok(false);
    };
    let (id, activity) = (id.with_report(Some(index)), "finding the last result");
    let status = wait_for_confirmed_status(client, &id, activity, deadline).await?;
    Ok(status.state == JobState::Finished)
}

/// Returns a page, newest first, once a quorum confirms all of it or `is_sufficient` accepts it.
async fn read_page<E: Environment>(
    client: &Client<E>,
    filter: JobFilter,
    activity: &'static str,
    deadline: Timestamp,
    is_sufficient: impl Fn(&[JobStatus]) -> bool,
) -> Result<Vec<JobStatus>, ClientError> {
    let request = RequestBody::ListJobs(filter.clone());
    let mut exchange = Exchange::start_request(client, activity, request, deadline);
    let mut last_answer_count = 0;
    loop {
        let views = collect_repeated_answers(client, &mut exchange, &mut last_answer_count).await?;
        // A party that lags still has jobs as collecting which the others omit.
        let is_listed = |id: &&JobId| {
            filter.state != StateFilter::Collecting
                || 2 * views.list_views(id).len() > views.count_answers()
        };
        let threshold = client.roster.get_parameters().threshold;
        let ids = (views.list_ids().into_iter().filter(is_listed))
            .filter(|id| !is_listed_by_fast_clocks(&views, id, threshold));
        let mut page = Vec::from_iter(ids.filter_map(|id| merge_views(client, &views, id)));
        page.sort_by_key(|status| Reverse(status.opened_at));
        // Beyond `max_count`, a job can be missing from the page of every party that knows it.
        let max_count = filter.max_count.unwrap_or(MAX_LISTED_JOB_COUNT);
        let (mut candidates, mut page) = (page.into_iter(), Vec::new());
        while page.len() < max_count && candidates.len() > 0 {
            let mut jobs = Vec::from_iter(candidates.by_ref().take(max_count - page.len()));
            remove_deleted_jobs(client, &views, &mut jobs, activity, deadline).await?;
            page.extend(jobs);
        }
        let is_confirmed = views.is_confirmed() && page.iter().all(|status| status.has_quorum);
        if is_confirmed || is_sufficient(&page) {
            finalize_end_times(client, &views, &mut page, deadline).await?;
            (page.iter_mut()).for_each(|status| mark_unknown_layer(&views, status));
            return Ok(page);
        }
        for party in client.roster.get_parties().iter() {
            exchange.repeat_request(party, PAGE_RETRY_DELAY);
        }
    }
}

/// Clears `has_quorum` if the job has finished, and no party knows after how many layers. Its state is final all
/// the same, so no request is repeated for that.
fn mark_unknown_layer(answers: &JobViews, status: &mut JobStatus) {
    let is_known = |view: &&JobView| view.stored_progress != StoredProgress::Unknown;
    status.has_quorum &=
        status.state != JobState::Finished || answers.list_views(&status.id).iter().any(is_known);
}

/// Returns whether only the clocks of a minority of at most `threshold` parties say that the occurrence
/// `id` has opened. A party uses its host's clock until it has compared that with its peers'.
fn is_listed_by_fast_clocks(answers: &JobViews, id: &JobId, threshold: usize) -> bool {
    let views = answers.list_views(id);
    id.get_occurrence() > Some(1)
        && views.len() <= threshold.min(answers.count_answers() / 2)
        && (views.iter()).all(|view| view.state == JobState::Collecting || view.is_due_by_clock)
}

/// Removes the `jobs` that a party has omitted because it has deleted them. A party that lags omits
/// new jobs too, so only a tombstone tells the two apart. One is final.
async fn remove_deleted_jobs<E: Environment>(
    client: &Client<E>,
    views: &JobViews,
    jobs: &mut Vec<JobStatus>,
    activity: &'static str,
    deadline: Timestamp,
) -> Result<(), ClientError> {
    let is_omitted = |id: &JobId| views.list_views(id).len() < views.count_answers();
    let ids = Vec::from_iter(jobs.iter().map(|job| job.id.clone()).filter(is_omitted));
    if ids.is_empty() {
        return Ok(());
    }
    let request = RequestBody::FindDeletedJobs(ids);
    let mut exchange = Exchange::start_request(client, activity, request, deadline);
    let timeout_at = client.compute_deadline(RUNNING_GRACE_PERIOD);
    let required_count = views.count_answers().min(client.get_quorum_size());
    let (mut parties, mut deleted_ids) = (BTreeSet::new(), BTreeSet::new());
    while parties.len() < required_count
        && let Some((party, answer)) = exchange.receive_answer_before(timeout_at).await?
    {
        if let ResponseBody::DeletedJobs(ids) = answer {
            parties.insert(party);
            deleted_ids.extend(ids);
        }
    }
    jobs.retain_mut(|job| {
        job.has_quorum &= parties.len() == required_count || !is_omitted(&job.id);
        !deleted_ids.contains(&job.id)
    });
    Ok(())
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
    let mut exchange =
        Exchange::start_request(client, "finding the last result", request, deadline);
    let mut answers = Vec::new();
    while answers.len() < client.get_quorum_size() {
        match exchange.receive_answer().await? {
            (_, ResponseBody::Jobs(views)) => answers.push(views),
            (party, _) => exchange.repeat_request(party, PAGE_RETRY_DELAY),
        }
    }
    let views = answers.into_iter().flatten();
    Ok(views.map(|view| view.id).max())
}

fn merge_views<E: Environment>(
    client: &Client<E>,
    answers: &JobViews,
    id: &JobId,
) -> Option<JobStatus> {
    let mut views = answers.list_views(id);
    // A party that has missed an amendment describes another specification.
    let amendment_number = (views.iter().filter_map(|view| view.amendment_number)).max();
    views.retain(|view| {
        view.amendment_number.is_none() || view.amendment_number == amendment_number
    });
    // Up to t parties may fail alone, through a corrupted disk or memory.
    let failure_count = views.iter().filter(|view| view.failure.is_some()).count();
    let is_local_failure = |view: &&JobView| {
        matches!(view.failure, Some(JobFailure::Execution(_)))
            && failure_count <= client.roster.get_parameters().threshold
            && failure_count < views.len()
    };
    // One party's clock may be wrong, so a deadline has passed only if most parties say so.
    let collecting_count = (views.iter())
        .filter(|view| view.state == JobState::Collecting)
        .count();
    let is_outvoted = |view: &&JobView| view.is_due_by_clock && 2 * collecting_count >= views.len();
    let trusted =
        (views.iter().copied()).filter(|view| !is_local_failure(view) && !is_outvoted(view));
    let latest = trusted
        .clone()
        .max_by_key(|view| (view.state, view.layer))?;
    let state = match latest.state {
        JobState::Running | JobState::Paused if !answers.has_quorum() => JobState::Paused,
        state => state,
    };
    let committee_roster = (trusted.clone().map(|view| view.committee_version).min())
        .and_then(|version| client.roster.get_ancestor(version))
        .unwrap_or_else(|| Roster::clone(&client.roster));
    let quorum_size = committee_roster.get_parameters().get_quorum_size();
    let committee = select_committee(trusted.clone(), quorum_size) & committee_roster.get_parties();
    let banks = 0..client.roster.get_bank_count();
    // A party that lags can still have an input that the bank has replaced, or that the plan omits.
    let has_plan = views.iter().any(|view| view.plan.is_some());
    let input_views = (views.iter()).filter(|view| view.plan.is_some() == has_plan);
    let find_input_view = |bank: usize| {
        let has_input = |view: &&&JobView| matches!(view.input_times.get(bank), Some(Some(_)));
        (input_views.clone().filter(has_input)).max_by_key(|view| {
            let is_fresh = view.participation.get(bank) == Some(&Participation::Fresh);
            (is_fresh, view.input_times[bank])
        })
    };
    let find_banks = |kind: Participation| {
        let has_kind = |&bank: &usize| {
            find_input_view(bank).is_some_and(|view| view.participation.get(bank) == Some(&kind))
        };
        get_bank_names(&client.roster, banks.clone().filter(has_kind))
    };
    let find_reported_banks = |get_banks: fn(&JobView) -> &BankSet| {
        let is_reported = |&bank: &usize| {
            let reports =
                (views.iter()).filter(|view| get_banks(view).contains(BankId::from_index(bank)));
            reports.count() > client.roster.get_parameters().threshold
        };
        get_bank_names(&client.roster, banks.clone().filter(is_reported))
    };
    let describe_input = |bank| {
        let view = find_input_view(bank)
            .filter(|view| view.participation.get(bank) == Some(&Participation::Stale))?;
        let missed_at = (view.missed_times.iter()).find(|(other, _)| *other == bank);
        let due_at = latest.due_at.unwrap_or(latest.deadline_at);
        Some(describe_stale_input(
            &client.roster,
            bank,
            (view.input_times[bank]?, missed_at.map(|&(_, time)| time)),
            due_at,
        ))
    };
    let describe_expiry = |bank: usize| {
        let lifetimes = (views.iter()).filter_map(|view| *view.input_lifetimes.get(bank)?);
        let lifetime = lifetimes.max().filter(|lifetime| lifetime.is_carried)?;
        Some(ExpiringInput {
            bank: get_bank_name(&client.roster, BankId::from_index(bank)),
            saved_at: lifetime.saved_at,
            expires_at: lifetime.expires_at,
        })
    };
    let count_handoffs = |party| {
        views
            .iter()
            .filter_map(|view| view.handoff_counts.get(party))
            .max()
    };
    let is_absent = |&bank: &usize| {
        let has_input = |view: &&JobView| {
            (view.participation.get(bank)).is_some_and(|&kind| kind != Participation::Absent)
        };
        latest.submitters.contains(BankId::from_index(bank)) && !input_views.clone().any(has_input)
    };
    let end_times = trusted.filter_map(|view| Some((!view.is_end_time_final, view.finished_at?)));
    let finished_at = end_times.min().map(|(_, time)| time);
    Some(JobStatus {
        id: latest.id.clone(),
        state,
        failure: latest.failure.as_ref().map(JobFailure::to_string),
        has_opened: views.iter().any(|view| view.has_opened),
        has_result: state == JobState::Finished || (state == JobState::Failed && latest.has_result),
        is_cancelled: latest.failure == Some(JobFailure::Cancelled),
        is_end_of_series: latest.is_end_of_series && id.get_occurrence().is_some(),
        restated_job: latest.restated_job.clone(),
        inputs_from: latest.inputs_from.clone(),
        layer: views.iter().map(|view| view.layer).max()?,
        committed_layer: views.iter().map(|view| view.committed_layer).max()?,
        committee: get_party_names(&committee_roster, committee.iter()),
        handoff_count: (0..committee_roster.get_parties().len())
            .filter_map(count_handoffs)
            .sum(),
        submitted_banks: find_banks(Participation::Fresh),
        stale_banks: find_banks(Participation::Stale),
        stale_inputs: banks.clone().filter_map(describe_input).collect(),
        expiring_inputs: banks.clone().filter_map(describe_expiry).collect(),
        absent_banks: get_bank_names(&client.roster, banks.clone().filter(is_absent)),
        lost_banks: find_reported_banks(|view| &view.lost_banks),
        unavailable_banks: find_reported_banks(|view| &view.unavailable_banks),
        refused_banks: find_reported_banks(|view| &view.refused_banks),
        plan_digest: views
            .iter()
            .find_map(|view| view.plan)
            .map(|digest| digest.to_string()),
        opened_at: latest.opened_at,
        deadline_at: latest.deadline_at,
        due_at: latest.due_at,
        finished_at: finished_at.filter(|_| state >= JobState::Failed),
        has_quorum: answers.is_conclusive(id),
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
pub(super) mod tests {
    use quorate_types::ids::PartyId;

    use super::*;

    pub(crate) fn build_view(layer: u32, member_count: u8) -> JobView {
        JobView {
            lost_banks: BankSet::default(),
            unavailable_banks: BankSet::default(),
            refused_banks: BankSet::default(),
            id: "job".parse().unwrap(),
            state: JobState::Running,
            failure: None,
            is_end_of_series: false,
            restated_job: None,
            inputs_from: None,
            plan: None,
            layer,
            committed_layer: 0,
            stored_progress: StoredProgress::Layer(0),
            amendment_number: None,
            has_opened: true,
            has_result: false,
            is_due_by_clock: false,
            submitters: BankSet::default(),
            committee: (0..member_count).map(PartyId).collect(),
            committee_version: 0,
            handoff_counts: Vec::new(),
            participation: Vec::new(),
            input_times: Vec::new(),
            missed_times: Vec::new(),
            input_lifetimes: Vec::new(),
            opened_at: Timestamp(0),
            deadline_at: Timestamp(0),
            due_at: None,
            finished_at: None,
            is_end_time_final: false,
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
