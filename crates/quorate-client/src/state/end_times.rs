//! Replaces the parties' own end times with the decided ones, so that no later status shows another.

use std::collections::BTreeMap;

use quorate_api::request::{RequestBody, ResponseBody};
use quorate_types::time::Timestamp;

use crate::client::Client;
use crate::error::ClientError;
use crate::host::environment::Environment;
use crate::requests::exchange::Exchange;
use crate::state::job_views::{JobViews, POLL_INTERVAL};
use crate::state::status::{JobStatus, RUNNING_GRACE_PERIOD};

/// Asks the parties to decide each `finished_at` of `statuses` that none of the `views` has as final. It is
/// `None` if that has not happened within the grace period.
pub(super) async fn finalize_end_times<E: Environment>(
    client: &Client<E>,
    views: &JobViews,
    statuses: &mut [JobStatus],
    deadline: Timestamp,
) -> Result<(), ClientError> {
    let (mut pending, mut times) = (BTreeMap::new(), Vec::new());
    for status in statuses {
        let is_final = (views.list_views(&status.id).iter())
            .any(|view| view.is_end_time_final && view.finished_at == status.finished_at);
        if let Some(time) = status.finished_at.take_if(|_| !is_final) {
            times.push((status.id.clone(), time));
            pending.insert(status.id.clone(), status);
        }
    }
    if times.is_empty() || !views.has_quorum() {
        return Ok(());
    }
    let request = RequestBody::DecideEndTimes(times);
    let mut exchange = Exchange::start_request(client, "reading the end times", request, deadline);
    let timeout_at = client.compute_deadline(RUNNING_GRACE_PERIOD);
    while !pending.is_empty()
        && let Some((party, answer)) = exchange.receive_answer_before(timeout_at).await?
    {
        if let ResponseBody::EndTimes(times) = answer {
            for (id, time) in times {
                if let Some(status) = pending.remove(&id) {
                    status.finished_at = Some(time);
                }
            }
        }
        exchange.repeat_request(party, POLL_INTERVAL);
    }
    Ok(())
}
