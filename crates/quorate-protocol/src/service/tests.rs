use std::sync::Arc;

use quorate_api::plan::{Closing, JobFailure};
use quorate_api::refusal::Refusal;
use quorate_api::request::{RequestBody, ResponseBody};

use quorate_types::identity::Identity;
use quorate_types::ids::{ClientId, MemberId};

use super::{Requester, Service};
use crate::action::{Action, Outbox};
use crate::context::Context;
use crate::directory::fixture::{create_context, create_resources, decide_plan, get_job_id};
use crate::runs::{Randomness, Runs};

fn take_responses(context: &mut Context) -> Vec<(u64, ResponseBody)> {
    let actions = std::iter::from_fn(|| context.outbox.poll_action());
    let responses = actions.filter_map(|action| match action {
        Action::Respond { client, response } => Some((client.connection, response.body)),
        _ => None,
    });
    responses.collect()
}

#[test]
fn a_result_request_of_a_recipient_waits_until_the_job_ends_or_its_connection_closes() {
    let (mut outbox, id) = (Outbox::default(), get_job_id());
    let context = &mut create_context(&mut outbox);
    let resources = &mut create_resources(context);
    let runs = &mut Runs::new(
        resources.directory.get_roster().get_parameters(),
        Randomness::Prss,
    );
    let roster = Arc::new(resources.directory.get_roster().clone());
    let identity = Arc::new(Identity::from_secret_bytes(&[1; 32]));
    let mut service = Service::new(context.party, roster.into(), identity, [0; 32].into());
    // Only member 4 is a recipient.
    let clients = [(4, 0), (4, 1), (3, 2)].map(|(member, connection)| ClientId {
        member: MemberId(member),
        connection,
    });
    for client in clients {
        let body = RequestBody::GetResult(id.clone());
        service.accept_request(context, resources, runs, Requester::new(client, 0), body);
    }
    assert!(matches!(
        take_responses(context)[..],
        [(2, ResponseBody::Refused(Refusal::NotRecipient(_)))]
    ));

    service.handle_client_closed(clients[1]);
    decide_plan(
        context,
        resources,
        Closing::Cancelled { ends_series: false },
    );
    runs.advance_job(context, resources, &id, false);
    service.serve_job_requests(context, resources, runs, &id);
    assert!(matches!(
        take_responses(context)[..],
        [(0, ResponseBody::Failed(JobFailure::Cancelled))]
    ));
    assert_eq!(service.iter_awaited_jobs().count(), 0);
}
