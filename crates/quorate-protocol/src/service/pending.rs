//! The client requests that a party has not answered yet.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::Discriminant;

use quorate_api::job_id::JobId;
use quorate_api::limits::MAX_PENDING_REQUEST_COUNT;
use quorate_api::request::{RequestBody, Response, ResponseBody};
use quorate_types::ids::{ClientId, Digest, MemberId};
use quorate_types::time::Timestamp;

use super::relay::{ReturnPath, return_response};
use crate::action::Action;
use crate::context::Context;

/// The client that sent a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Origin {
    pub(super) client: ClientId,
    /// Present if another party holds the connection.
    pub(super) relay: Option<ReturnPath>,
}

/// Where a response goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Requester {
    pub(super) origin: Origin,
    pub(super) request_id: u64,
}

impl Requester {
    /// Names a request on a connection to this party.
    pub(crate) fn new(client: ClientId, request_id: u64) -> Self {
        let relay = None;
        let origin = Origin { client, relay };
        Self { origin, request_id }
    }

    pub(crate) fn send_response(self, context: &mut Context, body: ResponseBody) {
        if let Some(relay) = self.origin.relay {
            return return_response(context, self, relay, &body);
        }
        let id = self.request_id;
        context.outbox.push_action(Action::Respond {
            client: self.origin.client,
            response: Response { id, body },
        });
    }
}

pub(super) struct PendingRequest {
    pub(super) job: JobId,
    pub(super) body: RequestBody,
    /// The monotonic time at which its first copy arrived.
    pub(super) received_at: Timestamp,
    /// Whether the step that happens once has happened: a proposal, a load or a release.
    pub(super) is_started: bool,
    /// The kind of the last response that has left the request pending.
    pub(super) interim_response: Option<Discriminant<ResponseBody>>,
}

#[derive(Default)]
pub(super) struct PendingRequests {
    by_origin: BTreeMap<Origin, BTreeMap<u64, PendingRequest>>,
    /// Keyed by the ID without its occurrence, since an occurrence depends on its predecessors.
    by_job_name: BTreeMap<JobId, BTreeSet<Requester>>,
    /// The downloads. Every input that the party loads is looked up here, while thousands of proposals are pending.
    by_blob: BTreeSet<(Digest, Requester)>,
}

impl PendingRequests {
    pub(super) fn has_capacity(&self, origin: Origin) -> bool {
        self.by_origin.get(&origin).map_or(0, BTreeMap::len) < MAX_PENDING_REQUEST_COUNT
    }

    pub(super) fn insert_request(&mut self, requester: Requester, request: PendingRequest) {
        if let RequestBody::GetContent(_, digest, _) = request.body {
            self.by_blob.insert((digest, requester));
        }
        let name = request.job.with_occurrence(None);
        self.by_job_name.entry(name).or_default().insert(requester);
        let requests = self.by_origin.entry(requester.origin).or_default();
        requests.insert(requester.request_id, request);
    }

    pub(super) fn remove_request(&mut self, requester: Requester) -> Option<PendingRequest> {
        let requests = self.by_origin.get_mut(&requester.origin)?;
        let request = requests.remove(&requester.request_id)?;
        if let RequestBody::GetContent(_, digest, _) = request.body {
            self.by_blob.remove(&(digest, requester));
        }
        let name = request.job.with_occurrence(None);
        let requesters = self.by_job_name.get_mut(&name)?;
        requesters.remove(&requester);
        if requesters.is_empty() {
            self.by_job_name.remove(&name);
        }
        Some(request)
    }

    pub(super) fn remove_origin(&mut self, origin: Origin) {
        let requests = self.by_origin.get(&origin).into_iter().flatten();
        for request_id in requests.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.remove_request(Requester { origin, request_id });
        }
        self.by_origin.remove(&origin);
    }

    pub(super) fn get_request(&mut self, requester: Requester) -> Option<&mut PendingRequest> {
        (self.by_origin.get_mut(&requester.origin)?).get_mut(&requester.request_id)
    }

    /// Returns the requesters of the job and of the other occurrences of its series.
    pub(super) fn find_requesters(&self, job: &JobId) -> Vec<Requester> {
        let requesters = self.by_job_name.get(&job.with_occurrence(None));
        requesters.into_iter().flatten().copied().collect()
    }

    /// Like [`Self::find_requesters`], for the requests of `member` only.
    pub(super) fn find_member_requesters(&self, job: &JobId, member: MemberId) -> Vec<Requester> {
        let first = Requester::new(
            ClientId {
                member,
                connection: 0,
            },
            0,
        );
        let requesters = self.by_job_name.get(&job.with_occurrence(None));
        (requesters
            .into_iter()
            .flat_map(|requesters| requesters.range(first..)))
        .take_while(|requester| requester.origin.client.member == member)
        .copied()
        .collect()
    }

    /// Returns the requesters of the blob `digest` whose load has started.
    pub(super) fn find_blob_requesters(&self, digest: Digest) -> Vec<Requester> {
        let (member, connection) = (MemberId(0), 0);
        let first = Requester::new(ClientId { member, connection }, 0);
        let is_started = |requester: &Requester| {
            (self.by_origin.get(&requester.origin))
                .and_then(|requests| requests.get(&requester.request_id))
                .is_some_and(|request| request.is_started)
        };
        (self.by_blob.range((digest, first)..))
            .map_while(|&(blob, requester)| (blob == digest).then_some(requester))
            .filter(is_started)
            .collect()
    }

    pub(super) fn iter_requests(&self) -> impl Iterator<Item = (Requester, &PendingRequest)> {
        self.by_origin.iter().flat_map(|(&origin, requests)| {
            (requests.iter())
                .map(move |(&request_id, request)| (Requester { origin, request_id }, request))
        })
    }

    pub(super) fn iter_job_names(&self) -> impl Iterator<Item = &JobId> {
        self.by_job_name.keys()
    }

    /// Makes the requests for `job` repeat their one-time step.
    pub(super) fn restart_requests(&mut self, job: &JobId) {
        for requester in self.find_requesters(job) {
            if let Some(request) = self
                .get_request(requester)
                .filter(|entry| entry.job == *job)
            {
                request.is_started = false;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use quorate_types::ids::MemberId;

    use super::*;
    use crate::directory::fixture::get_job_id;

    #[test]
    fn limit_applies_per_connection_and_a_closed_connection_leaves_no_requests() {
        let (mut requests, member) = (PendingRequests::default(), MemberId(3));
        let [full, other] =
            [0, 1].map(|connection| Requester::new(ClientId { member, connection }, 0));
        for request_id in 0..MAX_PENDING_REQUEST_COUNT as u64 {
            assert!(requests.has_capacity(full.origin));
            let request = PendingRequest {
                job: get_job_id(),
                body: RequestBody::GetResult(get_job_id()),
                received_at: Timestamp::default(),
                is_started: false,
                interim_response: None,
            };
            requests.insert_request(Requester { request_id, ..full }, request);
        }
        assert!(!requests.has_capacity(full.origin) && requests.has_capacity(other.origin));
        requests.remove_origin(full.origin);
        assert_eq!(
            requests.iter_job_names().count() + requests.iter_requests().count(),
            0
        );
    }
}
