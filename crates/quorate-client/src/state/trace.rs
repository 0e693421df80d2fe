//! Where the time of one or more jobs has gone.

use std::collections::BTreeMap;

use quorate_api::job_id::JobId;
use quorate_api::limits::MAX_ACTIVE_JOB_COUNT;
use quorate_api::names::{get_bank_name, get_party_name};
use quorate_api::request::{RequestBody, ResponseBody};
use quorate_api::trace::{Activity, BankTrace, Milestone, PartyTrace, RunTrace, Usage};
use quorate_types::ids::{BankId, PartyId};
use quorate_types::time::Timestamp;
use serde::Serialize;

use crate::client::Client;
use crate::error::ClientError;
use crate::host::environment::Environment;
use crate::requests::exchange::Exchange;
use crate::state::status::{GRACE_PERIOD, format_precise_time};

/// What the parties have measured of one or more jobs. All times are seconds since `started_at`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, utoipa::ToSchema)]
pub struct JobTrace {
    /// When the first submission reached a party. It is `None` if no party remembers the jobs.
    pub started_at: Option<String>,
    /// When the banks and the parties ended each phase of their last job.
    pub phases: Vec<PhaseTrace>,
    /// The mean time of a started job in each activity, over the parties and jobs.
    #[schema(value_type = BTreeMap<String, f64>)]
    pub activity_seconds: BTreeMap<Activity, f64>,
    /// The banks that have contacted a party.
    pub banks: Vec<BankTimes>,
    /// The parties that have answered.
    pub parties: Vec<PartyTimes>,
}

/// When the machines ended one phase.
#[derive(Clone, Debug, PartialEq, Serialize, utoipa::ToSchema)]
pub struct PhaseTrace {
    /// `inputs_saved`, or a [`Milestone`].
    pub name: String,
    /// The number of banks or parties that have ended it.
    pub machine_count: usize,
    /// When half of them had.
    pub p50_seconds: f64,
    /// When 90% of them had.
    pub p90_seconds: f64,
    /// When all of them had.
    pub last_seconds: f64,
    /// The name of the last one.
    pub last_machine: String,
}

/// The submissions of one bank.
#[derive(Clone, Debug, PartialEq, Serialize, utoipa::ToSchema)]
pub struct BankTimes {
    /// The bank.
    pub name: String,
    /// When its first request reached a party.
    pub requested_seconds: Option<f64>,
    /// When half of the parties knew that its last input was saved.
    pub saved_seconds: Option<f64>,
}

/// The work of one party.
#[derive(Clone, Debug, PartialEq, Serialize, utoipa::ToSchema)]
pub struct PartyTimes {
    /// Its bank.
    pub name: String,
    /// The number of the jobs, or of the reports of sets, that it has started and remembers.
    pub job_count: usize,
    /// When the last of them reached each milestone.
    #[schema(value_type = BTreeMap<String, f64>)]
    pub milestone_seconds: BTreeMap<Milestone, f64>,
    /// Their mean time in each activity.
    #[schema(value_type = BTreeMap<String, f64>)]
    pub activity_seconds: BTreeMap<Activity, f64>,
    /// The number of unfinished ones in each activity.
    #[schema(value_type = BTreeMap<String, usize>)]
    pub current_activities: BTreeMap<Activity, usize>,
    /// Its load until 90% of the banks had saved their inputs.
    pub upload_load: Option<Load>,
    /// Its load from then until a quorum had stored the results, or until now.
    pub computation_load: Option<Load>,
}

/// What a party's process has used in an interval, for all its jobs.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, utoipa::ToSchema)]
pub struct Load {
    /// The length of the interval.
    pub seconds: f64,
    /// The used share of all cores.
    pub cpu_percent: f64,
    /// The share of the time in which the event loop ran.
    pub event_loop_percent: f64,
    /// The share of the time with a disk operation in progress.
    pub disk_percent: f64,
    /// The share of the time in which messages waited for the link to a peer, averaged over the peers.
    pub sending_percent: f64,
    /// The mean rate to peers and clients.
    pub sent_mbit: f64,
    /// The mean rate from peers and clients.
    pub received_mbit: f64,
}

impl Load {
    fn from_usage(usage: Usage) -> Option<Self> {
        let rates = usage * usage.elapsed_seconds.recip();
        (usage.elapsed_seconds > 0.0).then(|| Self {
            seconds: usage.elapsed_seconds,
            cpu_percent: 100.0 * rates.core_seconds,
            event_loop_percent: 100.0 * rates.event_loop_seconds,
            disk_percent: 100.0 * rates.disk_seconds.max(0.0),
            sending_percent: 100.0 * rates.sending_seconds,
            sent_mbit: 8e-6 * rates.sent_bytes,
            received_mbit: 8e-6 * rates.received_bytes,
        })
    }
}

/// Returns the least of the sorted `values` that `percent` of them do not exceed.
pub(super) fn get_percentile<T>(values: &[T], percent: usize) -> Option<&T> {
    values.get((values.len() * percent).div_ceil(100).saturating_sub(1))
}

fn sort_values<T: Ord>(values: impl IntoIterator<Item = T>) -> Vec<T> {
    let mut values = Vec::from_iter(values);
    values.sort();
    values
}

fn compute_mean_seconds(run: &RunTrace) -> BTreeMap<Activity, f64> {
    (run.durations.iter())
        .map(|(&activity, sum)| (activity, sum.as_secs_f64() / run.job_count as f64))
        .collect()
}

/// Combines the parties' views of each bank.
fn merge_banks(traces: &[(PartyId, Box<PartyTrace>)]) -> BTreeMap<usize, BankTrace> {
    let mut views = BTreeMap::<_, Vec<_>>::new();
    for (&bank, &view) in traces.iter().flat_map(|(_, trace)| &trace.banks) {
        views.entry(bank).or_default().push(view);
    }
    let merge_views = |views: Vec<BankTrace>| BankTrace {
        requested_at: views.iter().filter_map(|view| view.requested_at).min(),
        saved_at: get_percentile(
            &sort_values(views.iter().filter_map(|view| view.saved_at)),
            50,
        )
        .copied(),
    };
    (views
        .into_iter()
        .map(|(bank, views)| (bank, merge_views(views))))
    .collect()
}

/// Returns the answers that arrive within the grace period.
async fn collect_answers<E: Environment, T>(
    client: &Client<E>,
    request: RequestBody,
    accept: impl FnMut(ResponseBody) -> Option<T>,
    deadline: Timestamp,
) -> Result<Vec<(PartyId, T)>, ClientError> {
    let mut exchange = Exchange::start_request(client, "reading the trace", request, deadline);
    let party_count = client.roster.get_parties().len();
    let mut answers = (exchange.collect_available(party_count, accept, |_| GRACE_PERIOD)).await?;
    answers.sort_by_key(|&(party, _)| party);
    Ok(answers)
}

impl<E: Environment> Client<E> {
    /// Returns where the time of the jobs `ids` has gone, from the parties that answer.
    pub async fn get_trace(
        &self,
        ids: &[JobId],
        deadline: Timestamp,
    ) -> Result<JobTrace, ClientError> {
        self.follow_epochs(|client| async move { read_trace(&client, ids, deadline).await })
            .await
    }
}

async fn read_trace<E: Environment>(
    client: &Client<E>,
    ids: &[JobId],
    deadline: Timestamp,
) -> Result<JobTrace, ClientError> {
    if ids.len() > MAX_ACTIVE_JOB_COUNT {
        return Err(ClientError::InvalidOption(
            "ids",
            format!(
                "a trace covers at most {MAX_ACTIVE_JOB_COUNT} jobs, and {} are named",
                ids.len()
            ),
        ));
    }
    let accept = |answer| match answer {
        ResponseBody::Trace(trace) => Some(trace),
        _ => None,
    };
    let traces = collect_answers(
        client,
        RequestBody::GetTrace(ids.to_vec()),
        accept,
        deadline,
    )
    .await?;
    let (roster, banks) = (&client.roster, merge_banks(&traces));
    let get_name = |bank: usize| get_bank_name(roster, BankId::from_index(bank));
    let list_times = |milestone| {
        sort_values(traces.iter().filter_map(|(party, trace)| {
            Some((
                *trace.run.milestones.get(&milestone)?,
                get_party_name(roster, *party),
            ))
        }))
    };
    let saved_times = sort_values(
        (banks.iter()).filter_map(|(&bank, trace)| Some((trace.saved_at?, get_name(bank)))),
    );
    let first_times = (banks
        .values()
        .flat_map(|bank| bank.requested_at.or(bank.saved_at)))
    .chain(
        list_times(Milestone::Started)
            .first()
            .map(|(time, _)| *time),
    );
    let Some(started_at) = first_times.min() else {
        return Ok(JobTrace::default());
    };
    let to_seconds = |time: Timestamp| (time.0 as f64 - started_at.0 as f64) / 1e6;

    // A party answers a future time with its current usage.
    let now = Timestamp(u64::MAX);
    let get_time = |entry: Option<&(Timestamp, String)>| entry.map_or(now, |(time, _)| *time);
    let times = vec![
        started_at,
        get_time(get_percentile(&saved_times, 90)),
        get_time(list_times(Milestone::Stored).get(client.get_quorum_size() - 1)),
    ];
    let accept = |answer| match answer {
        ResponseBody::Usage(usages) => <[Usage; 3]>::try_from(usages).ok(),
        _ => None,
    };
    let usages = BTreeMap::from_iter(
        collect_answers(client, RequestBody::GetUsage(times), accept, deadline).await?,
    );

    let milestone_times =
        Milestone::ALL.map(|milestone| (milestone.to_string(), list_times(milestone)));
    let mut phase_times = Vec::from(milestone_times);
    phase_times.insert(1, ("inputs_saved".to_owned(), saved_times));
    let phases = phase_times.into_iter().filter_map(|(name, times)| {
        let get_seconds = |percent| Some(to_seconds(get_percentile(&times, percent)?.0));
        Some(PhaseTrace {
            name,
            machine_count: times.len(),
            p50_seconds: get_seconds(50)?,
            p90_seconds: get_seconds(90)?,
            last_seconds: get_seconds(100)?,
            last_machine: times.last()?.1.clone(),
        })
    });
    let mut all_runs = RunTrace::default();
    (traces.iter()).for_each(|(_, trace)| all_runs.merge_trace(trace.run.clone()));
    let build_party = |(party, trace): &(PartyId, Box<PartyTrace>)| {
        let get_load = |index: usize| {
            Load::from_usage(
                usages
                    .get(party)
                    .map(|usages| usages[index + 1] - usages[index])?,
            )
        };
        PartyTimes {
            name: get_party_name(roster, *party),
            job_count: trace.run.job_count,
            milestone_seconds: (trace.run.milestones.iter())
                .map(|(&milestone, &time)| (milestone, to_seconds(time)))
                .collect(),
            activity_seconds: compute_mean_seconds(&trace.run),
            current_activities: trace.run.current_activities.clone(),
            upload_load: get_load(0),
            computation_load: get_load(1),
        }
    };
    Ok(JobTrace {
        started_at: Some(format_precise_time(started_at)),
        phases: phases.collect(),
        activity_seconds: compute_mean_seconds(&all_runs),
        banks: Vec::from_iter(banks.iter().map(|(&bank, trace)| BankTimes {
            name: get_name(bank),
            requested_seconds: trace.requested_at.map(to_seconds),
            saved_seconds: trace.saved_at.map(to_seconds),
        })),
        parties: traces.iter().map(build_party).collect(),
    })
}
