//! Reads the progress of the jobs that still run in the previous epoch, for their status.

use quorate_api::job_id::JobId;
use quorate_api::request::ResponseBody;
use quorate_component::peers::timeouts::{ANNOUNCEMENT_LIFETIME, BACKLOG_QUERY_TIMEOUT};
use quorate_types::ids::{PartyId, PartySet};
use quorate_types::time::Timestamp;

use super::message::{Answer, Query};
use super::predecessor::Predecessor;
use crate::context::Context;
use crate::runs::{Resources, RunProgress, Runs};
use crate::service::read_status;

pub(super) fn answer_query(
    context: &Context,
    (resources, runs): (&Resources, &Runs),
    id: JobId,
    sent_at: Timestamp,
) -> Option<Answer> {
    if !resources.directory.has_recovered_decisions() {
        return None;
    }
    match read_status(context, resources, runs, &id).ok()?? {
        ResponseBody::Status(view) => {
            Some(Answer::Layers(id, sent_at, RunProgress::from_view(&view)))
        }
        _ => None,
    }
}

pub(super) fn send_queries(now: Timestamp, runs: &mut Runs, predecessor: &mut Predecessor) {
    runs.queries_started_at.get_or_insert(now);
    runs.inherited_progress.retain(|id, progress| {
        let is_awaited = progress.confirmed_at < progress.requested_at;
        if is_awaited
            && progress
                .query
                .is_none_or(|(sent_at, _)| now - sent_at >= BACKLOG_QUERY_TIMEOUT)
        {
            progress.query = Some((now, PartySet::default()));
            progress.restoring_parties = PartySet::default();
            predecessor.send_query(
                predecessor.roster.get_parties().iter(),
                Query::Layers(id.clone(), now),
            );
        }
        is_awaited || now - progress.requested_at <= ANNOUNCEMENT_LIFETIME
    });
}

/// Applies the answer of the old `party`, and returns `id` if that completes a quorum.
pub(super) fn record_answer(
    (runs, predecessor): (&mut Runs, &Predecessor),
    party: PartyId,
    (id, sent_at, run): (JobId, Timestamp, RunProgress),
) -> Option<JobId> {
    let progress = runs.inherited_progress.get_mut(&id)?;
    progress.run.merge_progress(run);
    let (_, parties) = progress
        .query
        .as_mut()
        .filter(|(time, _)| *time == sent_at)?;
    parties.insert(party);
    if !run.is_known() {
        progress.restoring_parties.insert(party);
    }
    let answer_count = parties.len();
    let known_count = answer_count - progress.restoring_parties.len();
    let quorum_size = predecessor.roster.get_parameters().get_quorum_size();
    (answer_count >= quorum_size).then(|| {
        // The holders of a committed layer are a quorum, which may include none of the known answers.
        progress.is_inconclusive = !progress.restoring_parties.is_empty()
            && known_count + quorum_size <= predecessor.roster.get_parties().len();
        (progress.query, progress.confirmed_at) = (None, sent_at);
        id
    })
}
