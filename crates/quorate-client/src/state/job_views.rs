//! Collects the parties' views of jobs, until no earlier status can have shown more progress.
//!
//! A layer or a result that any status has shown as committed is stored at 2t+1 parties. So the
//! snapshots of the parties that answer bound it from above. The parties are asked again until one
//! of them knows that this bound is committed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use quorate_api::job_id::JobId;
use quorate_api::request::{JobState, JobView, ResponseBody, StoredProgress};
use quorate_types::ids::PartyId;

use crate::client::Client;
use crate::error::ClientError;
use crate::host::environment::Environment;
use crate::requests::exchange::Exchange;
use crate::roster::chain::follow_chain;
use crate::state::status::{GRACE_PERIOD, RUNNING_GRACE_PERIOD};

pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// 1 Mbit/s, less the share of other traffic.
const MIN_LINK_BYTES_PER_MILLISECOND: usize = 100;

/// The answers to one request for a status or a list.
pub(crate) struct JobViews {
    quorum_size: usize,
    party_count: usize,
    threshold: usize,
    max_answer_bytes: usize,
    /// The latest answer of each party.
    answers: BTreeMap<PartyId, BTreeMap<JobId, JobView>>,
    /// The parties whose latest answers are provisional.
    provisional_parties: BTreeSet<PartyId>,
    /// The first known progress that each party has reported for each job that has not ended there.
    first_progress: BTreeMap<(PartyId, JobId), StoredProgress>,
}

impl JobViews {
    /// Collects answers until 2t+1 are conclusive, or until a grace period has passed since the first.
    /// While a quorum is connected, that period includes the time that its answers need on a slow link.
    pub(crate) async fn collect_answers<E: Environment>(
        client: &Client<E>,
        exchange: &mut Exchange<'_, E>,
    ) -> Result<Self, ClientError> {
        let views = Self::receive_views(client, exchange).await?;
        let counts = views
            .list_ids()
            .into_iter()
            .flat_map(|id| views.list_views(id))
            .map(|view| view.participation.len());
        let bank_count = counts.max().unwrap_or_default();
        follow_chain(
            client,
            |roster| roster.get_bank_count() >= bank_count,
            exchange.get_deadline(),
        )
        .await?;
        Ok(views)
    }

    async fn receive_views<E: Environment>(
        client: &Client<E>,
        exchange: &mut Exchange<'_, E>,
    ) -> Result<Self, ClientError> {
        let mut views = Self {
            quorum_size: client.get_quorum_size(),
            party_count: client.roster.get_parties().len(),
            threshold: client.roster.get_parameters().threshold,
            provisional_parties: BTreeSet::new(),
            max_answer_bytes: 0,
            answers: BTreeMap::new(),
            first_progress: BTreeMap::new(),
        };
        while views.answers.is_empty() {
            views.insert_answer(exchange.receive_answer().await?);
        }
        let started_at = client.environment.get_time();
        let mut unrepeated_parties = Vec::from_iter(views.answers.keys().copied());
        loop {
            if views.has_quorum() {
                if !views.is_confirmation_expected() {
                    return Ok(views);
                }
                for party in unrepeated_parties.drain(..) {
                    exchange.repeat_request(party, POLL_INTERVAL);
                }
            }
            let time = started_at + views.get_grace_period();
            let mut answer = exchange.receive_answer_before(time).await?;
            let limit = (exchange.get_deadline()).min(time + views.estimate_transfer_time());
            while answer.is_none()
                && !views.has_quorum()
                && client.environment.get_time() < limit
                && client.environment.get_connected_parties().len() >= views.quorum_size
            {
                let time = limit.min(client.compute_deadline(POLL_INTERVAL));
                answer = exchange.receive_answer_before(time).await?;
            }
            let Some(answer) = answer else {
                return Ok(views);
            };
            unrepeated_parties.push(answer.0);
            views.insert_answer(answer);
        }
    }

    /// Returns whether 2t+1 parties have answered.
    pub(crate) fn has_quorum(&self) -> bool {
        self.answers.len() >= self.quorum_size
    }

    /// Returns whether 2t+1 parties have answered, and every quorum that has confirmed a command has a
    /// member whose answer is not provisional. More than t such answers outvote fast clocks.
    pub(crate) fn is_confirmed(&self) -> bool {
        let count = self.answers.len() - self.provisional_parties.len();
        self.has_quorum() && count > self.threshold.max(self.party_count - self.quorum_size)
    }

    pub(crate) fn count_answers(&self) -> usize {
        self.answers.len()
    }

    /// Returns the jobs that any party has listed.
    pub(crate) fn list_ids(&self) -> BTreeSet<&JobId> {
        self.answers.values().flat_map(BTreeMap::keys).collect()
    }

    /// Returns the views of the job `id`.
    pub(crate) fn list_views(&self, id: &JobId) -> Vec<&JobView> {
        let views = self.answers.values().filter_map(|views| views.get(id));
        views.collect()
    }

    /// Returns the latest occurrence that most parties have reached, if each has answered with one.
    pub(crate) fn find_median_id(&self) -> Option<&JobId> {
        let mut ids = Vec::from_iter(self.answers.values().flat_map(BTreeMap::keys));
        ids.sort();
        ids.get(ids.len().checked_sub(1)? / 2).copied()
    }

    /// Returns whether the views of the job `id` show all progress that 2t+1 parties can have stored.
    pub(crate) fn is_conclusive(&self, id: &JobId) -> bool {
        let views = self.list_views(id);
        let silent_count = self.party_count - self.answers.len() + self.provisional_parties.len();
        let get_progress = |party: &PartyId| {
            let progress = self.first_progress.get(&(*party, id.clone()));
            progress.copied().unwrap_or(StoredProgress::Layer(0))
        };
        let exceeds_commit = |progress: &StoredProgress| {
            (views.iter()).all(|view| *progress > StoredProgress::Layer(view.committed_layer))
        };
        let progress = (self.answers.keys())
            .filter(|party| !self.provisional_parties.contains(party))
            .map(get_progress);
        self.is_confirmed()
            && (views.iter().any(|view| view.state >= JobState::Failed)
                || silent_count + progress.filter(exceeds_commit).count() < self.quorum_size)
    }

    fn is_confirmation_expected(&self) -> bool {
        let is_expected = |id| {
            !self.provisional_parties.is_empty()
                || self.list_views(id).into_iter().any(is_advancing)
        };
        !self.is_confirmed()
            || (self.list_ids().into_iter()).any(|id| !self.is_conclusive(id) && is_expected(id))
    }

    fn get_grace_period(&self) -> Duration {
        if (self.answers.values().flat_map(BTreeMap::values)).any(is_advancing)
            || (self.has_quorum() && !self.provisional_parties.is_empty())
        {
            RUNNING_GRACE_PERIOD
        } else {
            GRACE_PERIOD
        }
    }

    fn estimate_transfer_time(&self) -> Duration {
        let size_bytes = self.max_answer_bytes * self.party_count;
        Duration::from_millis((size_bytes / MIN_LINK_BYTES_PER_MILLISECOND) as u64)
    }

    fn insert_answer(&mut self, (party, answer): (PartyId, ResponseBody)) {
        let size_bytes = postcard::experimental::serialized_size(&answer).unwrap_or(0);
        self.max_answer_bytes = self.max_answer_bytes.max(size_bytes);
        let (views, is_provisional) = match answer {
            ResponseBody::Status(view) => (vec![*view], false),
            ResponseBody::Jobs(views) => (views, false),
            ResponseBody::ProvisionalJobs(views) => (views, true),
            _ => return,
        };
        match is_provisional {
            true => self.provisional_parties.insert(party),
            false => self.provisional_parties.remove(&party),
        };
        for view in (views.iter()).filter(|view| !is_provisional && view.state < JobState::Failed) {
            let progress = self.first_progress.entry((party, view.id.clone()));
            let progress = progress.or_insert(StoredProgress::Unknown);
            *progress = view.stored_progress.min(*progress);
        }
        let earlier_views = self.answers.remove(&party).unwrap_or_default();
        let views = views.into_iter().map(|mut view| {
            if let Some(earlier) = earlier_views.get(&view.id) {
                keep_known_layers(&mut view, earlier);
            }
            (view.id.clone(), view)
        });
        self.answers.insert(party, views.collect());
    }
}

/// Copies the layers of a party's `earlier` answer to `view`, if the party has restarted and no longer knows them.
fn keep_known_layers(view: &mut JobView, earlier: &JobView) {
    if view.stored_progress == StoredProgress::Unknown && view.plan == earlier.plan {
        view.layer = view.layer.max(earlier.layer);
        view.committed_layer = view.committed_layer.max(earlier.committed_layer);
    }
}

/// Returns whether the party is in contact with a quorum, or is reading what it has stored.
fn is_advancing(view: &JobView) -> bool {
    view.state == JobState::Running || view.stored_progress == StoredProgress::Unknown
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::state::status::tests::build_view;

    #[test]
    fn an_answer_with_unknown_progress_keeps_the_layers_of_the_earlier_answer() {
        let mut views = JobViews {
            quorum_size: 3,
            party_count: 4,
            threshold: 1,
            max_answer_bytes: 0,
            answers: BTreeMap::new(),
            provisional_parties: BTreeSet::new(),
            first_progress: BTreeMap::new(),
        };
        let (mut known, mut unknown) = (build_view(6, 3), build_view(0, 0));
        (known.committed_layer, unknown.stored_progress) = (5, StoredProgress::Unknown);
        let id = known.id.clone();
        views.insert_answer((PartyId(0), ResponseBody::Status(Box::new(known))));
        for _ in 0..2 {
            let answer = ResponseBody::ProvisionalJobs(vec![unknown.clone()]);
            views.insert_answer((PartyId(0), answer));
            let view = views.list_views(&id)[0];
            assert_eq!((view.layer, view.committed_layer), (6, 5));
        }
    }
}
