//! Connects the reductions of coded sums with the plans that name their inputs.

use std::sync::Arc;

use quorate_api::coded_input::{CodedAccumulator, CodedTerm};
use quorate_circuit::stage::InputId;
use quorate_transfer::content::Urgency;
use quorate_types::ids::{Digest, PartyId};

use super::{Resources, Runs};
use crate::context::Context;
use crate::inputs::{
    Consumer, InputOutput, InputRequest, PartId, ReductionMessage, SumSource, SummedGroup,
};

impl Runs {
    /// Starts the reduction of the coded sums in `group`, for each request whose plan is still started.
    pub(crate) fn reduce_group(
        &self,
        context: &mut Context,
        resources: &mut Resources,
        group: SummedGroup,
    ) {
        for request in group.requests {
            if let Consumer::Engine(plan) | Consumer::Peers(plan) = request.consumer
                && let Some(id) = self.get_job_id(plan)
                && let Some(key_epoch) = self.started_plans[id].value.closing.get_key_epoch()
            {
                // A plan starts only with its keys.
                let keys = resources.directory.find_keys(key_epoch).ok().flatten();
                if keys.is_none() && resources.reductions.dealt.is_none() {
                    continue;
                }
                let source = SumSource::Plan(id.clone(), request.input.source.get_party());
                let terms = Vec::from_iter(group.other_shares.clone());
                resources.reductions.add_sums(
                    context,
                    (source, Urgency::InJobOrder(request.priority)),
                    (&group.coded_sums, keys.as_deref()),
                    matches!(request.consumer, Consumer::Engine(_)).then_some((request, terms)),
                );
            }
        }
    }

    /// Runs the timers of the reductions, and starts the sums that they need.
    pub(super) fn advance_reductions(&self, context: &mut Context, resources: &mut Resources) {
        let (reductions, mut sources, directory) = resources.borrow_reductions();
        reductions.advance_dealt_sums(context, &mut sources, directory);
        let is_running = |id: &_| directory.get_job(id).is_some_and(|job| !job.has_ended());
        reductions.handle_tick(context, &mut sources, |id| {
            is_running(&id.with_report(None))
        });
        let find_plan = |id: &_| {
            Some(
                self.started_plans
                    .get(id)
                    .filter(|_| is_running(id))?
                    .digest,
            )
        };
        for (source, urgency) in reductions.poll_needed_sums(context.now, find_plan) {
            let (consumer, bank) = match source {
                SumSource::Plan(id, bank) => {
                    (Consumer::Peers(self.started_plans[&id].digest), bank)
                }
                SumSource::Input(header) => (Consumer::Single(header), 0),
            };
            let request = InputRequest {
                consumer,
                input: InputId::from_bank(bank, 0),
                priority: urgency.to_priority(),
                backoff: Default::default(),
            };
            self.load_input(context, resources, request);
        }
    }
}

impl Resources {
    /// Starts to answer `request` with the term of the input with `header`, if that is known to be coded.
    pub(super) fn load_single_input(
        &mut self,
        context: &mut Context,
        header: Digest,
        request: InputRequest,
    ) {
        if let Some(shares) = self
            .inputs
            .get_own_shares()
            .filter(|shares| shares.is_coded(header))
        {
            shares.load_part(
                context,
                &mut self.content,
                PartId { header, index: 0 },
                request,
            );
        }
    }

    /// Takes the steps of the dealt sums that a task has made possible, ahead of the next tick.
    pub(crate) fn advance_dealt_sums(&mut self, context: &mut Context) {
        let (reductions, mut sources, directory) = self.borrow_reductions();
        reductions.advance_dealt_sums(context, &mut sources, directory);
    }

    /// Starts the task that turns `term` into a sum of its own.
    pub(super) fn sum_single_input(context: &mut Context, term: CodedTerm) {
        context.outbox.spawn_task(u64::MAX, move || {
            let mut sum = CodedAccumulator::default();
            sum.apply_term(&term, false);
            InputOutput::SingleSum(term.header, sum.copy_sum().map(Arc::new))
        });
    }

    pub(crate) fn handle_reduction_message(
        &mut self,
        context: &mut Context,
        peer: PartyId,
        message: ReductionMessage,
    ) {
        match (message, &mut self.reductions.dealt) {
            (ReductionMessage::Exchange(id, message), _) => {
                self.reductions.handle_message(context, peer, id, message)
            }
            (message, Some(dealt)) => dealt.handle_message(context, peer, message),
            (_, None) => {}
        }
    }
}
