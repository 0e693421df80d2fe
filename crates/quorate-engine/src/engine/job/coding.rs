//! Which members keep up with a job, and the form of its layers that follows from that.

use std::time::Duration;

use quorate_circuit::Program;
use quorate_types::ids::{PartyId, PartySet};

use super::state::JobView;
use crate::engine::opening::{Coding, Substitute};
use crate::engine::resources::JobContext;
use crate::engine::wire_form::{Capacity, LayerDemand, WireForm, compute_coded_factor};

/// A preparation that no job waits for, or a job behind a long backlog, is coded, unless that would save less than this.
const MAX_BACKGROUND_EXTRA_BYTES: usize = 64 << 10;
/// From this backlog on, which is that of 8 reports of 40,000 rows, the due jobs and their uploads fill the links.
const FULL_LINK_BACKLOG: Duration = Duration::from_secs(6);
/// Behind 40 such reports, a further job waits longer for the links than a small committee would delay it.
const LONG_BACKLOG: Duration = Duration::from_secs(32);

/// Returns the members that are likely to send their shares of `layer` in time.
pub(crate) fn find_senders(context: &JobContext, job: &JobView, layer: u32) -> PartySet {
    let is_lag_visible = context.engine.mode.layer_announcement_interval.is_zero();
    let is_current = |&peer: &PartyId| {
        let progress = job.reports.get_progress(peer).unwrap_or_default();
        !is_lag_visible || !progress.is_lagging(layer)
    };
    let members = (job.receivers & context.responsive_peers).iter();
    members.filter(is_current).chain([context.party]).collect()
}

/// Returns whether faults have left at most one sender of `layer` beyond the quorum.
pub(crate) fn is_degraded(context: &JobContext, job: &JobView, layer: u32) -> bool {
    let sender_count = find_senders(context, job, layer).len();
    sender_count < (job.committee_size).min(job.parameters.get_quorum_size() + 2)
}

/// Returns whether the running jobs would fill the links even in the coded form, if all had whole committees.
pub(crate) fn are_links_saturated(context: &JobContext) -> bool {
    let (engine, quorum_size) = (&*context.engine, context.parameters.get_quorum_size());
    let coded_bytes = engine.link_load.get_size_bytes() as f64
        * compute_coded_factor(engine.committee_size, quorum_size);
    coded_bytes > 2.0 * engine.config.hop_bytes as f64
}

/// Returns whether the due jobs fill the links, now or once they have their preparations.
pub(crate) fn has_backlog(context: &JobContext) -> bool {
    context.engine.backlog > FULL_LINK_BACKLOG
}

/// Returns whether so many PRSS jobs are due that only their bytes matter, and not their hops.
pub(crate) fn has_long_backlog(context: &JobContext) -> bool {
    !context.parameters.is_dealt && context.engine.backlog > LONG_BACKLOG
}

/// Records that `layer` is next, and returns how this party sends its shares of it.
pub(crate) fn choose_coding(
    context: &mut JobContext,
    job: &JobView,
    layer: u32,
    demand: LayerDemand,
) -> Coding {
    let plan = job.channel.plan;
    context.engine.link_load.set_layer(plan, Some(demand));
    if job.is_locating_fault {
        return Coding::Direct;
    }
    let senders = find_senders(context, job, layer);
    let is_degraded = is_degraded(context, job, layer);
    let (engine, quorum_size) = (&*context.engine, job.parameters.get_quorum_size());
    let max_extra_bytes = match *job.assignment.program {
        _ if job.is_background || (has_long_backlog(context) && !is_degraded) => {
            MAX_BACKGROUND_EXTRA_BYTES
        }
        Program::Report(_) if !is_degraded || (job.parameters.is_dealt && has_backlog(context)) => {
            engine.config.coding_threshold_bytes
        }
        _ => usize::MAX,
    };
    let capacity = Capacity {
        quorum_size,
        sender_count: senders.len().clamp(quorum_size, job.committee_size),
        committee_size: job.committee_size,
        is_degraded,
        hop_bytes: engine.config.hop_bytes,
        max_extra_bytes,
    };
    match engine.link_load.choose_form(plan, demand, capacity) {
        WireForm::Direct => Coding::Direct,
        WireForm::Coded => Coding::Coded(Vec::new()),
        WireForm::Substituted => {
            let openers = (engine.latencies).sort_by_quorum_latency(senders, quorum_size);
            let substitutes = ((context.peers - senders).iter().zip(openers))
                .take(job.committee_size - capacity.sender_count)
                .map(|(symbol, opener)| Substitute { symbol, opener });
            Coding::Coded(substitutes.collect())
        }
    }
}

#[cfg(test)]
mod tests {
    use quorate_circuit::Phase;

    use super::*;
    use crate::engine::tests::components::run_test;
    use crate::engine::tests::tentative_plan::Mode;

    #[test]
    fn a_preparation_is_coded_until_a_job_waits_for_it() {
        run_test(Mode::Prss, |job, context| {
            job.state.assignment.program_context.phase = Phase::Preparation;
            for (is_awaited, size_bytes, is_direct) in [
                (false, 1_000, true),
                (false, 500_000, false),
                (true, 500_000, true),
            ] {
                job.state.dependent = is_awaited.then_some(job.state.assignment.plan);
                let (view, ..) = job.state.borrow_components(context);
                let coding = choose_coding(
                    context,
                    &view,
                    0,
                    LayerDemand {
                        rank: 0,
                        size_bytes,
                    },
                );
                assert_eq!(matches!(coding, Coding::Direct), is_direct);
            }
        });
    }
}
