//! Sends the clients of a sealed epoch to its successor.

use quorate_api::request::{RequestBody, ResponseBody};

use super::{Requester, Service};
use crate::context::Context;
use crate::directory::{Directory, Job};

impl Service {
    /// Answers the pending requests that the next epoch serves.
    pub(crate) fn redirect_requests(&mut self, context: &mut Context, directory: &Directory) {
        let requesters = (self.requests.iter_requests())
            .filter(|(requester, request)| is_moved(directory, *requester, &request.body))
            .map(|(requester, _)| requester);
        for requester in Vec::from_iter(requesters) {
            self.requests.remove_request(requester);
            requester.send_response(context, ResponseBody::Moved);
        }
    }
}

/// Returns whether a sealed epoch leaves the request to its successor. It still releases the results of its
/// own plans, to the recipients whose keys stay valid.
pub(super) fn is_moved(directory: &Directory, requester: Requester, body: &RequestBody) -> bool {
    let member = requester.origin.client.member;
    match body {
        RequestBody::Withdraw => false,
        RequestBody::GetResult(id) => {
            let successor = directory.get_members().list_successors().first();
            directory.get_job(id).and_then(Job::get_plan).is_none()
                || successor.and_then(|roster| roster.get_member(member))
                    != directory.get_roster().get_member(member)
        }
        _ => true,
    }
}
