//! Decides the end times that a client is about to show, ahead of the parties' own turns.

use std::time::Duration;

use quorate_api::job_id::JobId;
use quorate_api::limits::MAX_LISTED_JOB_COUNT;
use quorate_api::request::{JobState, ResponseBody};
use quorate_types::time::Timestamp;

use super::status::read_status;
use crate::context::Context;
use crate::runs::{Resources, Runs};

/// A party proposes a client's time only if that differs from its own by at most this.
const MAX_TIME_DIFFERENCE: Duration = Duration::from_millis(100);

/// Proposes those of the `requested` times that this party confirms, and returns the final ones.
pub(super) fn decide_end_times(
    context: &Context,
    (resources, runs, has_predecessor): (&mut Resources, &mut Runs, bool),
    requested: &[(JobId, Timestamp)],
) -> ResponseBody {
    let mut final_times = Vec::new();
    for (id, time) in requested.iter().take(MAX_LISTED_JOB_COUNT) {
        let Ok(Some(ResponseBody::Status(mut view))) = read_status(context, resources, runs, id)
        else {
            continue;
        };
        if has_predecessor {
            runs.add_inherited_progress(resources, &mut view, Timestamp::default());
        }
        let Some(own_time) = (view.finished_at).filter(|_| view.state >= JobState::Failed) else {
            continue;
        };
        if view.is_end_time_final {
            final_times.push((view.id, own_time));
        } else if (own_time - *time).max(*time - own_time) <= MAX_TIME_DIFFERENCE {
            let layer_count = (view.state == JobState::Finished).then_some(view.committed_layer);
            (resources.directory).propose_end_time(&view.id, *time, layer_count);
        }
    }
    ResponseBody::EndTimes(final_times)
}
