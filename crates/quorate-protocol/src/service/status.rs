//! A party's view of its jobs and of the cluster. It is served below quorum too.

use quorate_api::input_terms::list_missed_times;
use quorate_api::job_filter::JobFilter;
use quorate_api::job_id::JobId;
use quorate_api::plan::{Closing, JobFailure, Participation};
use quorate_api::refusal::Refusal;
use quorate_api::request::{
    JobState, JobView, LinkStatus, PartyReleases, PartyStatus, ResponseBody, StoredProgress,
};
use quorate_api::specification::{JobInstance, Specification};
use quorate_component::storage::WriteError;
use quorate_engine::decided_plan::Certainty;
use quorate_engine::engine::{RunState, RunStatus};
use quorate_types::ids::{BankId, BankSet, PartySet, PlanDigest};
use quorate_types::time::Timestamp;

use super::reads::{Outcome, read_definition};
use crate::context::Context;
use crate::directory::{ArchiveEntry, CarriedInputs, Directory, EndTimes, Job, MissedOccurrences};
use crate::inventory::Inventory;
use crate::runs::{Resources, Runs};

/// What the party's process observes. It is only reported to clients.
#[derive(Default)]
pub(crate) struct HostStatus {
    pub disk_error: Option<WriteError>,
    pub congestion_control_error: Option<String>,
    pub releases: Option<PartyReleases>,
    /// Whether the previous roster epoch has yet to retire, and so needs its quorum.
    pub has_predecessor: bool,
}

/// Reports a job; for a series, the occurrence that opened last.
pub(crate) fn read_status(
    context: &Context,
    resources: &Resources,
    runs: &Runs,
    id: &JobId,
) -> Outcome {
    let directory = &resources.directory;
    if let Some(entry) = directory.get_archive().get_entry(id) {
        let view = build_archived_view(context, resources, id, entry);
        return Ok(Some(ResponseBody::Status(Box::new(view))));
    }
    let Some(ResponseBody::Definition(definition)) = read_definition(directory, id)? else {
        return Ok(None);
    };
    let job = match (definition.value.specification.series, id.get_occurrence()) {
        (None, Some(_)) => return Err(Refusal::UnknownJob(id.clone())),
        (Some(_), None) => {
            let jobs = || directory.iter_occurrences(id).map(|(_, job)| job);
            let has_opened =
                |job: &&Job| job.instance.get_opening_time() <= context.get_wall_time();
            let job = jobs().rfind(has_opened).or_else(|| jobs().next());
            // The scheduled occurrence may be archived, or wait for its predecessor's closing.
            let number = definition.value.find_occurrence(context.get_wall_time());
            let scheduled_id = id.with_occurrence(number);
            if number.is_some() && matches!(directory.find_job(&scheduled_id), Ok(None)) {
                return read_status(context, resources, runs, &scheduled_id);
            }
            job
        }
        _ => match directory.find_job(id)? {
            None => directory.find_opened_job(context.get_wall_time(), id)?,
            job => job,
        },
    };
    if job.is_none() && id.get_occurrence().is_some() && id.get_report().is_none() {
        let filter = JobFilter {
            id: Some(id.clone()),
            ..JobFilter::default()
        };
        let view = (MissedOccurrences::new(directory)
            .iter_queued_occurrences(&filter)
            .next())
        .map(|job| build_queued_view(context, directory, &job))
        .or_else(|| build_scheduled_view(context, directory, id));
        return Ok(view.map(|view| ResponseBody::Status(Box::new(view))));
    }
    if job.is_some_and(|job| is_restoring(resources, job)) {
        return Ok(Some(ResponseBody::Busy));
    }
    Ok(job.map(|job| ResponseBody::Status(Box::new(build_view(context, resources, runs, job)))))
}

/// Returns whether the party has yet to read a stored snapshot of `job` or of one of its reports.
fn is_restoring(resources: &Resources, job: &Job) -> bool {
    (resources.directory.iter_reports(&job.get_id()).chain([job]))
        .filter(|job| !job.has_ended())
        .filter_map(Job::get_plan)
        .any(|plan| resources.engine.is_restoring(plan.digest))
}

/// Returns whether the party does not know yet what it has stored of `job`. It knows the reports of a
/// set only after it has decoded the program.
pub(super) fn is_progress_unknown(resources: &Resources, job: &Job) -> bool {
    let lacks_program = job.get_plan().is_some() && job.get_program().is_none();
    !job.has_ended() && (lacks_program || is_restoring(resources, job))
}

/// Returns whether the party knows that each result of the ended `job` has been durable at 2t+1 parties.
/// Only a final result can be proven lost.
fn has_committed_results(resources: &Resources, job: &Job) -> bool {
    let directory = &resources.directory;
    let mut reports = directory.iter_reports(&job.get_id()).peekable();
    // A set without its program has no reports, and no result of its own.
    let may_be_set = job.is_outcome_provisional() && !job.is_single();
    let single_job = (reports.peek().is_none() && !may_be_set).then_some(job);
    (reports.chain(single_job).filter_map(Job::get_plan)).all(|plan| {
        resources.engine.has_finished(plan.digest)
            || resources.has_result(plan.digest)
            || resources.results.is_lost(plan.digest)
    })
}

/// Returns the view of a skipped occurrence that has not opened. It is due, and has decided nothing.
pub(super) fn build_queued_view(
    context: &Context,
    directory: &Directory,
    job: &JobInstance,
) -> JobView {
    let bank_count = directory.get_roster().get_bank_count();
    JobView {
        id: job.get_id(),
        state: match directory.has_quorum(context) {
            true => JobState::Running,
            false => JobState::Paused,
        },
        failure: None,
        has_opened: job.get_opening_time() <= context.get_wall_time(),
        has_result: false,
        is_end_of_series: false,
        restated_job: None,
        inputs_from: None,
        plan: None,
        layer: 0,
        committed_layer: 0,
        stored_progress: StoredProgress::Layer(0),
        amendment_number: Some(job.get_specification().get_amendment_number()),
        is_due_by_clock: false,
        submitters: &job.get_specification().suppliers & &directory.get_roster().get_banks(),
        committee: PartySet::default(),
        committee_version: find_committee_version(directory, None),
        handoff_counts: Vec::new(),
        participation: vec![Participation::Absent; bank_count],
        input_times: vec![None; bank_count],
        missed_times: Vec::new(),
        input_lifetimes: Vec::new(),
        lost_banks: BankSet::default(),
        unavailable_banks: BankSet::default(),
        refused_banks: BankSet::default(),
        opened_at: job.get_opening_time(),
        deadline_at: job.get_deadline(),
        due_at: Some(job.get_deadline()),
        finished_at: None,
        is_end_time_final: false,
    }
}

/// Returns the view of an occurrence whose opening time has passed, while this party is still at an
/// earlier one. Its progress is unknown, so the answers of such parties alone are never conclusive.
fn build_scheduled_view(context: &Context, directory: &Directory, id: &JobId) -> Option<JobView> {
    let (last_id, _) = directory.iter_occurrences(id).next_back()?;
    let ((job, _), now) = (directory.find_instance(id)?, context.get_wall_time());
    if last_id > id || job.get_opening_time() > now {
        return None;
    }
    let mut view = build_queued_view(context, directory, &job);
    view.stored_progress = StoredProgress::Unknown;
    view.is_due_by_clock = job.get_deadline() <= now;
    if !view.is_due_by_clock {
        (view.state, view.due_at) = (JobState::Collecting, None);
    }
    Some(view)
}

pub(super) fn get_party_status(
    context: &Context,
    resources: &Resources,
    runs: &Runs,
    host: &HostStatus,
) -> ResponseBody {
    let directory = &resources.directory;
    let inventory = Inventory::new(context, resources, runs);
    let rejoining_job_count = resources.engine.count_rejoining_jobs();
    ResponseBody::PartyStatus(Box::new(PartyStatus {
        is_ready: directory.can_serve(context.responsive_peers),
        responsive_peers: context.responsive_peers,
        key_epoch: directory.get_keys().get_latest_epoch(),
        active_job_count: runs.count_active_jobs(directory),
        missing_blob_count: inventory.count_missing_items() + usize::from(host.has_predecessor),
        complete_age: (inventory.find_complete_age())
            .filter(|_| !host.has_predecessor && rejoining_job_count == Some(0)),
        missing_old_party_count: runs.missing_old_party_count,
        recovering_job_count: resources.engine.count_recovering_jobs(context),
        started_parties: directory.get_registers().get_started_parties(),
        has_history: directory.get_registers().has_history(),
        disk_error: host.disk_error.clone(),
        faulty_parties: resources.engine.get_faulty_parties(),
        releases: host.releases.clone(),
        links: LinkStatus {
            direct_peers: context.peer_view.direct_peers,
            round_trip_times: context.peer_view.round_trip_times.to_vec(),
            congestion_control_error: host.congestion_control_error.clone(),
            clock_error_seconds: context.peer_view.clock_error_seconds,
        },
    }))
}

/// Returns whether the job has not ended. After a start, that is unknown for a moment.
pub(super) fn is_unfinished(context: &Context, resources: &Resources, id: &JobId) -> bool {
    let directory = &resources.directory;
    let is_active = |job: &Job| {
        let run = job
            .get_plan()
            .map(|plan| resources.engine.get_status(context, plan.digest));
        run.is_none_or(|run| {
            run.is_some_and(|run| matches!(run.state, RunState::Running | RunState::Paused))
        })
    };
    directory.has_recovered_decisions()
        && !directory.get_archive().contains_job(id)
        && directory.get_job(id).is_none_or(is_active)
}

/// A set shows the run of the report that is furthest behind. Once all have finished, it shows the one
/// with the most layers, and the latest of their times.
fn select_run(
    context: &Context,
    resources: &Resources,
    plans: impl IntoIterator<Item = PlanDigest>,
) -> Option<RunStatus> {
    let (finished, unfinished): (Vec<_>, Vec<_>) = (plans.into_iter())
        .filter_map(|plan| resources.get_run_status(context, plan))
        .partition(|run| run.finished_at.is_some());
    if !unfinished.is_empty() {
        return unfinished.into_iter().min_by_key(|run| run.committed_layer);
    }
    let latest_time = finished.iter().filter_map(|run| run.finished_at).max();
    Some(RunStatus {
        finished_at: latest_time.filter(|&time| time != RunStatus::UNKNOWN_TIME),
        ..finished.into_iter().max_by_key(|run| run.committed_layer)?
    })
}

/// Returns the opened and the committed layers. The decided number outlasts the result that it was taken from.
fn select_layers(decided_count: Option<u32>, run: Option<&RunStatus>) -> (u32, u32) {
    (decided_count.map(|count| (count, count)))
        .or(run.map(|run| (run.layer, run.committed_layer)))
        .unwrap_or_default()
}

pub(super) fn build_archived_view(
    context: &Context,
    resources: &Resources,
    id: &JobId,
    entry: ArchiveEntry,
) -> JobView {
    let plan = entry.plan.derive_report(id.get_report());
    let plans = (id.get_report()).map_or_else(|| entry.list_results(), |_| vec![plan]);
    let layer_count = (entry.details.layer_count).filter(|_| id.get_report().is_none());
    let is_layer_unknown = layer_count.is_none()
        && entry.get_failure(id.get_report()).is_none()
        && (plans.iter()).any(|&plan| resources.get_run_status(context, plan).is_none());
    let run = select_run(context, resources, plans);
    let (layer, committed_layer) = select_layers(layer_count, run.as_ref());
    // A report can end before its set, and an entry of release 0.2.0 can have the time of a restart.
    let stored_time = (run.as_ref().and_then(|run| run.finished_at))
        .filter(|_| entry.get_failure(id.get_report()).is_none())
        .filter(|_| id.get_report().is_some() || entry.skip_flags.is_empty());
    let due_at = (resources.directory).add_removal_time(
        entry.closing,
        entry.summary.due_at,
        entry.summary.deadline_at,
    );
    let has_result = entry
        .list_results()
        .iter()
        .any(|other| id.get_report().is_none() || *other == plan);
    let (failure, summary) = (entry.get_failure(id.get_report()).cloned(), entry.summary);
    JobView {
        id: id.clone(),
        state: failure
            .as_ref()
            .map_or(JobState::Finished, |_| JobState::Failed),
        failure,
        has_opened: summary.opened_at <= context.get_wall_time(),
        has_result,
        is_end_of_series: entry.closing.is_end_of_series(),
        restated_job: entry.restated_job,
        inputs_from: entry.details.inputs_from,
        plan: Some(plan),
        layer,
        committed_layer,
        stored_progress: match is_layer_unknown {
            true => StoredProgress::Unknown,
            false => StoredProgress::Result,
        },
        amendment_number: None,
        is_due_by_clock: false,
        submitters: &summary.absent_banks
            | &(resources.directory.get_definition(id)).map_or_else(BankSet::default, |series| {
                let specification = &series.value.specification;
                find_omitted_banks(&resources.directory, specification, Some(entry.closing))
            }),
        committee: run.as_ref().map(|run| run.committee).unwrap_or_default(),
        committee_version: find_committee_version(&resources.directory, Some(entry.closing)),
        handoff_counts: run.map(|run| run.handoff_counts).unwrap_or_default(),
        participation: summary.list_participation(),
        input_times: summary.input_times,
        missed_times: entry.details.missed_times,
        input_lifetimes: Vec::new(),
        lost_banks: BankSet::default(),
        unavailable_banks: BankSet::default(),
        refused_banks: BankSet::default(),
        opened_at: summary.opened_at,
        deadline_at: summary.deadline_at,
        due_at: filter_due_time(context, due_at, summary.deadline_at),
        finished_at: stored_time.into_iter().chain([entry.ended_at]).min(),
        is_end_time_final: true,
    }
}

/// Returns a roster version of the epoch that computes a job with the decided `closing`, also after a change of the parties.
fn find_committee_version(directory: &Directory, closing: Option<Closing>) -> u32 {
    let roster = directory.get_roster();
    (closing.filter(|closing| directory.is_inherited_run(closing)))
        .and_then(|closing| closing.find_roster(roster))
        .map_or(roster.get_epoch_version(), |roster| {
            roster.get_epoch_version()
        })
}

/// Returns [`Specification::find_omitted_banks`] for the roster of a job with this `closing`.
fn find_omitted_banks(
    directory: &Directory,
    specification: &Specification,
    closing: Option<Closing>,
) -> BankSet {
    let roster = closing.and_then(|closing| closing.find_roster(directory.get_roster()));
    specification.find_omitted_banks(roster.as_ref().unwrap_or(directory.get_roster()))
}

/// Returns `due_at`, unless it only stands for a deadline that has not passed.
fn filter_due_time(
    context: &Context,
    due_at: Timestamp,
    deadline_at: Timestamp,
) -> Option<Timestamp> {
    (due_at < deadline_at || deadline_at <= context.get_wall_time()).then_some(due_at)
}

/// Returns whether `job` is an occurrence whose successor has no plan that runs.
fn is_current_occurrence(directory: &Directory, job: &Job) -> bool {
    let has_run = |id: JobId| {
        let plan = directory.get_job(&id).and_then(Job::get_plan);
        directory.get_archive().contains_job(&id)
            || plan.is_some_and(|plan| matches!(plan.value.closing, Closing::Run { .. }))
    };
    !job.is_skipped() && (job.instance.get_id().get_successor()).is_some_and(|id| !has_run(id))
}

pub(super) fn build_view(
    context: &Context,
    resources: &Resources,
    runs: &Runs,
    job: &Job,
) -> JobView {
    let directory = &resources.directory;
    let started_plan = runs.get_started_plan(&job.get_id());

    // A job that has finished without its program or a list has a stored run, and no started one.
    let plans = (directory.iter_reports(&job.get_id()).chain([job])).filter_map(|job| {
        let stored_plan = job.get_plan().filter(|_| job.is_outcome_provisional());
        Some(runs.get_started_plan(&job.get_id()).or(stored_plan)?.digest)
    });
    let plans = Vec::from_iter(plans);
    let run = select_run(context, resources, plans.iter().copied());
    let stored_progress = if job.has_ended() {
        StoredProgress::Result
    } else if is_progress_unknown(resources, job)
        || (job.get_plan()).is_some_and(|plan| runs.is_deferred(plan.digest))
    {
        StoredProgress::Unknown
    } else {
        let precedes_process = (job.get_plan())
            .is_some_and(|plan| plan.value.get_due_time(directory.get_roster()) < runs.restored_at);
        // Like its committed layer, that of a set is the lowest of its unfinished reports.
        let progress = plans.iter().map(|&plan| match precedes_process {
            true => resources.engine.get_max_progress(context, plan),
            false => resources.engine.get_stored_progress(plan),
        });
        progress.min().unwrap_or(StoredProgress::Layer(0))
    };
    let is_open_at =
        |time| job.is_collecting() && !directory.get_input_owner(job).should_close(time);
    // A cancellation is final before the slots, and with them the plan, are decided.
    let is_cancelled = job.is_cancelled();
    let failure = (job.get_failure().cloned()).or(is_cancelled.then_some(JobFailure::Cancelled));
    let lacks_old_quorum = runs.missing_old_party_count > 0;
    let stalled_banks = match lacks_old_quorum {
        true => resources.find_moving_banks(job),
        false => BankSet::default(),
    };
    let needs_old_quorum =
        !stalled_banks.is_empty() || directory.find_inherited_plan(job).is_some();
    let state = match run.as_ref().map(|run| &run.state) {
        _ if failure.is_some() => JobState::Failed,
        _ if job.has_ended() && has_committed_results(resources, job) => JobState::Finished,
        _ if is_open_at(context.get_wall_time()) => JobState::Collecting,
        Some(RunState::Paused) => JobState::Paused,
        _ if lacks_old_quorum && needs_old_quorum => JobState::Paused,
        _ if directory.has_quorum(context) => JobState::Running,
        _ => JobState::Paused,
    };
    let layer_count = (EndTimes::new(directory).find_decided_layer_count(&job.get_id()))
        .filter(|_| state == JobState::Finished);
    let (layer, committed_layer) = select_layers(layer_count, run.as_ref());
    let result_time = (run.as_ref().and_then(|run| run.finished_at))
        .filter(|_| job.has_ended() && job.get_failure().is_none())
        .filter(|_| {
            job.get_report().is_some()
                || EndTimes::new(directory)
                    .find_decided_time(&job.get_id(), false)
                    .is_none()
        });
    let deadline_at = job.instance.get_deadline();
    let known_plan = job.get_plan().or(started_plan);
    let due_at = known_plan.map_or(deadline_at, |plan| {
        directory.add_removal_time(
            plan.value.closing,
            plan.value.get_due_time(directory.get_roster()),
            deadline_at,
        )
    });
    // The slot of a removed bank can have an input that the plan omits.
    let input_owner = directory.get_input_owner(job);
    let suppliers = input_owner.get_suppliers();
    let inputs = (input_owner.get_slots().iter().enumerate()).map(|(bank, slot)| {
        (slot.find_end(Certainty::Decided).record)
            .filter(|_| suppliers.contains(BankId::from_index(bank)))
    });
    JobView {
        id: job.get_id(),
        state,
        failure,
        has_opened: job.instance.get_opening_time() <= context.get_wall_time(),
        has_result: state == JobState::Finished
            || (state == JobState::Failed
                && (directory.iter_reports(&job.get_id()))
                    .any(|report| report.has_ended() && report.get_failure().is_none())),
        is_end_of_series: (job.get_decided_closing())
            .is_some_and(|closing| closing.is_end_of_series()),
        restated_job: (job.instance.get_specification().get_restatement())
            .map(|restatement| restatement.source.clone()),
        inputs_from: (job.instance.get_specification().get_follow_up())
            .map(|follow_up| follow_up.source.clone()),
        plan: job.get_plan().map(|plan| plan.digest),
        layer,
        committed_layer,
        stored_progress,
        amendment_number: Some(job.instance.get_specification().get_amendment_number()),
        is_due_by_clock: state != JobState::Collecting && is_open_at(Timestamp::default()),
        submitters: &job.get_submitters()
            | &find_omitted_banks(
                directory,
                job.instance.get_specification(),
                job.get_decided_closing(),
            ),
        committee: run
            .as_ref()
            .map_or(PartySet::default(), |run| run.committee),
        committee_version: find_committee_version(directory, job.get_decided_closing()),
        participation: inputs
            .clone()
            .map(|input| Participation::from_input(&job.instance, input))
            .collect(),
        input_lifetimes: match is_current_occurrence(directory, job) {
            true => CarriedInputs::new(directory).list_input_lifetimes(&job.get_id()),
            false => Vec::new(),
        },
        missed_times: list_missed_times(&job.instance, inputs.clone()),
        input_times: inputs.map(|input| Some(input?.committed_at)).collect(),
        lost_banks: resources.find_lost_banks(job),
        unavailable_banks: (resources.find_unavailable_banks(context, job).iter())
            .chain(stalled_banks.iter())
            .collect(),
        refused_banks: (job.input_refusals)
            .find_refused_banks(directory.get_roster().get_parameters().threshold),
        opened_at: job.instance.get_opening_time(),
        deadline_at,
        due_at: filter_due_time(context, due_at, deadline_at),
        finished_at: (result_time.into_iter())
            .chain(EndTimes::new(directory).find_end_time(context, job))
            .min(),
        // A report has no register of its own.
        is_end_time_final: job.get_report().is_some()
            || EndTimes::new(directory).is_decided(&job.get_id()),
        handoff_counts: run.map(|run| run.handoff_counts).unwrap_or_default(),
    }
}
