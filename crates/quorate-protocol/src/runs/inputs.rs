//! Passes the engine's requests for inputs to the input store or to the sums, and their answers back.

use std::ops::Range;
use std::sync::Arc;

use quorate_api::job_id::JobId;
use quorate_transfer::content::Urgency;
use quorate_types::ids::PlanDigest;

use super::{Resources, Runs};
use crate::context::Context;
use crate::directory::Directory;
use crate::inputs::{
    Consumer, InputOutput, InputRequest, InputSums, Reductions, SavedInput, Sources, SumSource,
};

impl Runs {
    /// Starts to answer `request`, from the inputs that its plan names.
    pub(crate) fn load_input(
        &self,
        context: &mut Context,
        resources: &mut Resources,
        request: InputRequest,
    ) {
        let (sums, mut sources, directory) = resources.borrow_sums();
        let digest = match request.consumer {
            Consumer::Engine(digest) | Consumer::Peers(digest) => digest,
            Consumer::Single(header) => {
                return resources.load_single_input(context, header, request);
            }
            Consumer::Reduction(number) => {
                let (reductions, mut sources, _) = resources.borrow_reductions();
                reductions.repeat_load(context, &mut sources, number, request);
                return;
            }
            // The handover repeats its own loads.
            Consumer::Dealer(_) => return,
            Consumer::Sum(load) => {
                return sums.repeat_load(context, &mut sources, load, request.backoff);
            }
        };
        if let Some(id) = self.get_job_id(digest)
            && let Some(job) = directory.get_job(id)
            && let plan = &self.started_plans[id].value
            && sums
                .request_sum(context, &mut sources, job, plan, request)
                .is_none()
            && request.consumer == Consumer::Engine(digest)
            && let Some(Some(record)) = plan.inputs.get(request.input.source.get_party())
        {
            let input = SavedInput::new(&job.instance, record);
            (sources.store).load_input(context, sources.content, &input, request);
        }
    }

    /// Runs the timers of the input store and of the sums.
    pub(crate) fn advance_inputs(&self, context: &mut Context, resources: &mut Resources) {
        if let Some(inputs) = resources.inputs.get_reshared_mut() {
            inputs.scan_inputs(context, &mut resources.content, &mut resources.directory);
        }
        for request in resources.inputs.take_due_retries(context.now) {
            self.load_input(context, resources, request);
        }
        let (sums, mut sources, directory) = resources.borrow_sums();
        sources
            .store
            .handle_tick(context, sources.content, directory);
        let is_running = |id: &JobId| directory.get_job(id).is_some_and(|job| !job.has_ended());
        sums.handle_tick(context, &mut sources, is_running);
        self.advance_reductions(context, resources);
    }
}

impl Resources {
    /// Adds the inputs of `banks` to the running sum of the job `id`, unless its plan is decided.
    pub(crate) fn load_early_inputs(
        &mut self,
        context: &mut Context,
        id: &JobId,
        banks: Range<usize>,
    ) {
        let (sums, mut sources, directory) = self.borrow_sums();
        if let Some(job) = directory.get_job(id).filter(|job| job.get_plan().is_none()) {
            sums.load_early_inputs(context, &mut sources, job, banks);
        }
    }

    /// Drops the requests of a `plan` that the engine no longer has.
    pub(super) fn cancel_input_requests(&mut self, plan: PlanDigest) {
        self.inputs.cancel_requests(Consumer::Engine(plan));
        self.sums.cancel_requests(plan);
        let (reductions, mut sources, _) = self.borrow_reductions();
        reductions.cancel_requests(&mut sources, plan);
    }

    pub(crate) fn handle_input_output(&mut self, context: &mut Context, output: InputOutput) {
        let (reductions, mut sources, _) = self.borrow_reductions();
        let output = match &mut reductions.dealt {
            Some(dealt) => dealt.handle_computed(context, &mut sources, output),
            None => Some(output),
        };
        let (sums, mut sources, _) = self.borrow_sums();
        let Some(output) = output else { return };
        match output {
            InputOutput::Shares(Consumer::Engine(plan), input, shares) => self
                .engine
                .provide_input(context, plan, input, Arc::new(shares)),
            InputOutput::Shares(Consumer::Sum(load), _, shares) => {
                sums.handle_shares(context, load, shares)
            }
            InputOutput::Shares(Consumer::Reduction(number), input, shares) => {
                _ = self
                    .reductions
                    .handle_shares(context, (number, input), shares)
            }
            InputOutput::CodedTerm(Consumer::Sum(load), term) => {
                sums.handle_coded_term(context, load, term)
            }
            InputOutput::CodedTerm(Consumer::Single(_), term) => {
                Self::sum_single_input(context, term)
            }
            InputOutput::SingleSum(header, Some(sum)) => (self.reductions).add_sums(
                context,
                (SumSource::Input(header), Urgency::LOWEST),
                (&[sum], None),
                None,
            ),
            InputOutput::Range(id, range, output) => {
                self.reductions
                    .handle_computed(context, (id, range), output);
                self.advance_dealt_sums(context);
            }
            InputOutput::AppliedTerm(Some(load)) => sums.finish_load(context, &mut sources, load),
            output => sources
                .store
                .handle_computed(context, sources.content, output),
        }
    }

    pub(super) fn borrow_reductions(&mut self) -> (&mut Reductions, Sources<'_>, &mut Directory) {
        let sources = Sources {
            store: &mut *self.inputs,
            content: &mut self.content,
        };
        (&mut self.reductions, sources, &mut self.directory)
    }

    fn borrow_sums(&mut self) -> (&mut InputSums, Sources<'_>, &Directory) {
        let sources = Sources {
            store: &mut *self.inputs,
            content: &mut self.content,
        };
        (&mut self.sums, sources, &self.directory)
    }
}
