//! Drives the evaluator through one stage of a program.

use std::collections::BTreeMap;
use std::sync::Arc;

use quorate_api::input_shares::InputShares;
use quorate_api::trace::Activity;
use quorate_circuit::stage::{InputId, InputSource, Stage};
use quorate_evaluation::dealing::SegmentId;
use quorate_evaluation::evaluation::{JobRandomness, StageEvaluator, ValueCheck};
use quorate_math::Field;

use super::channel::Channel;
use super::coding::choose_coding;
use super::layers::Layers;
use super::preparation::AttemptSource;
use super::state::JobView;
use crate::engine::EngineEvent;
use crate::engine::error::AttemptError;
use crate::engine::message::LayerHeader;
use crate::engine::opening::{Coding, OwnShares};
use crate::engine::resources::{ExecutionId, JobContext};
use crate::engine::round::{CompiledStage, Evaluated, LayerShares, RoundTask, WaitingRound};
use crate::engine::snapshot::Snapshot;
use crate::engine::task::JobOutput;
use crate::engine::wire_form::LayerDemand;

/// The evaluation of the stage that follows `base`.
pub struct Executor {
    id: ExecutionId,
    base: Arc<Snapshot>,
    compiled: Option<CompiledStage>,
    /// The round of the stage that the evaluator has reached.
    round: usize,
    /// Randomness that covers only this stage.
    randomness: Option<Arc<JobRandomness>>,
    segment: Option<SegmentId>,
    phase: Phase,
}

enum Phase {
    /// No state of the stage is in memory.
    Idle,
    /// The inputs that have been requested, with those that have arrived.
    Loading(BTreeMap<InputId, Option<Arc<InputShares>>>),
    /// A task is running.
    Computing,
    Waiting(WaitingRound),
    /// The shares of this layer are sent, and the evaluator is freed until its value is known.
    Suspended(u32),
}

/// A stage whose layers are all opened, and whose check is still to be computed.
pub(crate) struct CompletedStage {
    pub first_layer: u32,
    pub field: Field,
    pub snapshot: Arc<Snapshot>,
    pub evaluator: Box<StageEvaluator>,
    /// The memory of `snapshot` and `evaluator`.
    pub size_bytes: usize,
}

impl Executor {
    pub(crate) fn new(context: &mut JobContext, base: Arc<Snapshot>) -> Self {
        Self {
            id: context.engine.allocate_execution_id(),
            base,
            compiled: None,
            round: 0,
            randomness: None,
            segment: None,
            phase: Phase::Idle,
        }
    }

    pub(crate) fn get_base(&self) -> &Arc<Snapshot> {
        &self.base
    }

    /// Replaces the state before the first layer, which must not have been evaluated.
    pub(crate) fn set_base(&mut self, base: Snapshot) {
        self.base = Arc::new(base);
    }

    /// Returns the size of the base's dealt masks, which take a byte for each bit of a packed variable.
    pub(crate) fn get_mask_bytes(&self) -> usize {
        self.base.masks.0.values().map(|share| share.len()).sum()
    }

    pub(crate) fn get_base_layer(&self) -> u32 {
        self.base.position.layer
    }

    pub(crate) fn get_stage(&self) -> Option<&Arc<Stage>> {
        Some(&self.compiled.as_ref()?.stage)
    }

    /// Returns the size of all values of the stage, or zero until the stage is built.
    pub(crate) fn get_stage_size_bytes(&self) -> usize {
        self.compiled.as_ref().map_or(0, |stage| stage.size_bytes)
    }

    /// Returns the peak memory of the remaining rounds, once the stage is built and unless it is suspended.
    pub(crate) fn get_memory_bytes(&self) -> Option<usize> {
        self.compiled
            .as_ref()
            .filter(|_| !self.is_suspended())?
            .memory_bytes
            .get(self.round)
            .copied()
    }

    /// Returns the rank and size of `layer`, if it belongs to the stage.
    pub(crate) fn get_demand(&self, channel: Channel, layer: u32) -> Option<LayerDemand> {
        let stage = self.get_stage()?;
        let round = layer.checked_sub(self.get_base_layer())? as usize;
        (round < stage.get_round_count()).then(|| LayerDemand {
            rank: channel.get_layer_rank(layer),
            size_bytes: stage.get_round_size_bytes(round),
        })
    }

    /// Returns whether the stage is admitted and waits for its inputs or its randomness.
    pub(crate) fn is_loading(&self) -> bool {
        matches!(self.phase, Phase::Loading(_))
    }

    /// Returns whether the evaluator of the stage exists or is being created.
    pub(crate) fn is_evaluating(&self) -> bool {
        self.compiled.is_some() && matches!(self.phase, Phase::Computing | Phase::Waiting(_))
    }

    /// Returns what the stage does or waits for, unless it has yet to start.
    pub(crate) fn get_activity(&self) -> Option<Activity> {
        let is_bank = |id: &InputId| matches!(id.source, InputSource::Bank(_));
        Some(match &self.phase {
            _ if self.base.position.is_result => Activity::Votes,
            Phase::Idle => return None,
            Phase::Loading(inputs)
                if inputs
                    .iter()
                    .any(|(id, shares)| is_bank(id) && shares.is_none()) =>
            {
                Activity::Inputs
            }
            Phase::Loading(_) => Activity::Randomness,
            Phase::Computing => Activity::Computing,
            Phase::Waiting(round) if round.unsent_shares.is_some() => match self.get_base_layer() {
                0 => Activity::Agreement,
                _ => Activity::Votes,
            },
            Phase::Waiting(_) | Phase::Suspended(_) => Activity::Pieces,
        })
    }

    pub(crate) fn has_randomness(&self) -> bool {
        self.randomness.is_some()
    }

    pub(crate) fn set_randomness(&mut self, segment: SegmentId, randomness: JobRandomness) {
        self.segment = Some(segment);
        self.randomness = Some(Arc::new(randomness));
    }

    /// Frees the evaluator. The opened values are replayed when the stage is admitted again.
    pub(crate) fn preempt_stage(&mut self, context: &mut JobContext) {
        if self.compiled.is_some() && !self.is_suspended() {
            context.engine.statistics.preemption_count += u64::from(self.is_evaluating());
            self.restart_stage(context);
        }
    }

    pub(crate) fn is_suspended(&self) -> bool {
        matches!(self.phase, Phase::Suspended(_))
    }

    /// Frees the evaluator if it only waits for a value. The stage is replayed once that is known.
    pub(crate) fn suspend_stage(&mut self, context: &mut JobContext) {
        if let Phase::Waiting(round) = &self.phase
            && round.unsent_shares.is_none()
        {
            let layer = round.header.layer;
            self.preempt_stage(context);
            self.phase = Phase::Suspended(layer);
        }
    }

    /// Evaluates the stage again from its base, with the values that are opened.
    pub(crate) fn restart_stage(&mut self, context: &mut JobContext) {
        self.id = context.engine.allocate_execution_id();
        (self.phase, self.round) = (Phase::Idle, 0);
    }

    /// Accepts an input that an [`EngineEvent::InputNeeded`] asked for.
    pub(crate) fn provide_input(&mut self, input: InputId, shares: Arc<InputShares>) {
        if let Phase::Loading(inputs) = &mut self.phase {
            inputs.entry(input).and_modify(|slot| *slot = Some(shares));
        }
    }

    /// Starts the next task, if there is one. Returns the shares that have become sendable.
    pub(crate) fn advance_state(
        &mut self,
        context: &mut JobContext,
        job: &JobView,
        source: &AttemptSource,
        layers: &Layers,
        certified_layer: u32,
    ) -> Option<(LayerHeader, OwnShares, ValueCheck)> {
        let Some(stage) = (self.compiled.as_ref()).map(|compiled| compiled.stage.clone()) else {
            self.build_stage(context, job);
            return None;
        };
        if matches!(self.phase, Phase::Suspended(layer) if layers.get_value(layer).is_some()) {
            self.phase = Phase::Idle;
        }
        self.load_inputs(context, job, &stage);
        match std::mem::replace(&mut self.phase, Phase::Computing) {
            Phase::Loading(inputs)
                if !job.assignment.lacks_dealers(&self.base)
                    && inputs.values().all(Option::is_some)
                    && let Some(randomness) =
                        source.get_randomness().or(self.randomness.clone()) =>
            {
                let inputs = (inputs.into_iter()).filter_map(|(id, shares)| Some((id, shares?)));
                let checkpoint = source.get_checkpoint(&self.base).clone();
                let task = self.build_round_task(context, job, layers, None)?;
                self.spawn_task(context, job.channel, move || {
                    let evaluator =
                        StageEvaluator::new(stage, randomness, checkpoint, inputs.collect());
                    task.evaluate_rounds(evaluator.map_err(AttemptError::from_evaluation)?.into())
                });
            }
            Phase::Waiting(round)
                if layers.get_value(round.header.layer).is_some()
                    && !(job.is_locating_fault && round.unsent_shares.is_some()) =>
            {
                let task = self.build_round_task(context, job, layers, Some(round.header))?;
                self.spawn_task(context, job.channel, move || {
                    task.evaluate_rounds(round.evaluator)
                });
            }
            Phase::Waiting(mut round) => {
                let shares = self.take_sendable_shares(job, &mut round, certified_layer);
                if round.has_deferred_work && round.unsent_shares.is_none() {
                    let channel = job.channel.with_next_layer(job.channel.next_layer + 1);
                    self.spawn_task(context, channel, move || Ok(round.run_deferred_work()));
                } else {
                    self.phase = Phase::Waiting(round);
                }
                return shares;
            }
            phase => self.phase = phase,
        }
        None
    }

    /// Applies the output of a task. At the end of the stage, moves to the next one.
    pub(crate) fn handle_output(
        &mut self,
        context: &mut JobContext,
        id: ExecutionId,
        output: Result<Evaluated, AttemptError>,
    ) -> Result<Option<CompletedStage>, AttemptError> {
        if id != self.id {
            return Ok(None);
        }
        let first_layer = self.get_base_layer();
        match output? {
            Evaluated::Stage(stage) => (self.compiled, self.phase) = (Some(stage), Phase::Idle),
            Evaluated::Round(round) => {
                if !round.has_deferred_work {
                    self.round = (round.header.layer - first_layer) as usize + 1;
                }
                self.phase = Phase::Waiting(round);
            }
            Evaluated::Snapshot(evaluator, snapshot, next_stage) => {
                let field = self.get_stage().map(|stage| stage.field);
                let evaluator_bytes = self.get_memory_bytes().unwrap_or(0);
                *self = Self::new(context, snapshot.clone());
                self.compiled = next_stage;
                return Ok(field.map(|field| CompletedStage {
                    first_layer,
                    field,
                    snapshot,
                    evaluator,
                    size_bytes: evaluator_bytes
                        + self.base.checkpoint.get_size_bytes()
                        + self.get_mask_bytes(),
                }));
            }
        }
        Ok(None)
    }

    fn build_stage(&mut self, context: &mut JobContext, job: &JobView) {
        if let Phase::Idle = std::mem::replace(&mut self.phase, Phase::Computing) {
            let (assignment, base) = (job.assignment.clone(), self.base.clone());
            let bit_shares = context.engine.mode.bit_shares;
            self.spawn_task(context, job.channel, move || {
                CompiledStage::build_next(&assignment, &base, &base.checkpoint, bit_shares)?
                    .map(Evaluated::Stage)
                    .ok_or_else(|| AttemptError::from_evaluation("it has no stage"))
            });
        }
    }

    /// Requests the banks' inputs of an admitted stage, and takes those of the dealers.
    fn load_inputs(&mut self, context: &mut JobContext, job: &JobView, stage: &Stage) {
        if job.is_admitted && matches!(self.phase, Phase::Idle) {
            let inputs = stage.get_inputs();
            for &input in (inputs.iter()).filter(|id| matches!(id.source, InputSource::Bank(_))) {
                context.push_event(EngineEvent::InputNeeded {
                    plan: job.channel.plan,
                    input,
                    priority: job.channel.get_rank(),
                });
            }
            self.phase = Phase::Loading(inputs.into_iter().map(|input| (input, None)).collect());
        }
        if let Phase::Loading(slots) = &mut self.phase
            && let Some(grant) = job.grant
            && self.base.preparation == Some(grant.preparation.id)
            && let Some(inputs) = &grant.preparation.inputs
        {
            for (input, slot) in slots.iter_mut().filter(|(_, slot)| slot.is_none()) {
                *slot = inputs.get(input).cloned();
            }
        }
    }

    fn take_sendable_shares(
        &self,
        job: &JobView,
        round: &mut WaitingRound,
        certified_layer: u32,
    ) -> Option<(LayerHeader, OwnShares, ValueCheck)> {
        // Once a layer is open, 2t+1 parties have found the plan bound.
        let bound = job.grant.filter(|grant| grant.is_bound);
        if self.get_base_layer() == 0
            && self.base.preparation != bound.map(|grant| grant.preparation.id)
        {
            return None;
        }
        let is_checked = certified_layer >= self.get_base_layer();
        let shares = match (round.unsent_shares.take()?, &job.assignment.decided_plan) {
            (LayerShares::Masked(shares), _) => shares,
            (LayerShares::Prepared(shares), Some(plan)) => shares.release_value(plan),
            (LayerShares::Revealing(shares), Some(plan)) if is_checked => {
                shares.release_value(plan)
            }
            (shares, _) => {
                round.unsent_shares = Some(shares);
                return None;
            }
        };
        Some((round.header, shares, round.evaluator.get_value_check()))
    }

    /// Returns the task that applies the known values from `header` on, or from the stage's start.
    fn build_round_task(
        &self,
        context: &mut JobContext,
        job: &JobView,
        layers: &Layers,
        header: Option<LayerHeader>,
    ) -> Option<RoundTask> {
        let stage = self.get_stage()?.clone();
        let first_layer = header.map_or(self.get_base_layer(), |header| header.layer);
        // A party that skips a layer provides no spare shares of it.
        let max_value_count = match job.is_locating_fault {
            true => usize::from(header.is_some()),
            false => usize::MAX,
        };
        let values: Vec<_> = (first_layer..self.get_base_layer() + stage.get_round_count() as u32)
            .take(max_value_count)
            .map_while(|layer| layers.get_value(layer))
            .collect();
        let layer = first_layer + values.len() as u32;
        Some(RoundTask {
            assignment: job.assignment.clone(),
            party: context.party,
            parameters: job.parameters,
            bit_shares: context.engine.mode.bit_shares,
            coding: match self.get_demand(job.channel, layer) {
                Some(demand) => choose_coding(context, job, layer, demand),
                None => Coding::Direct,
            },
            values,
            segment: self.segment,
            base: self.base.clone(),
            stage,
            header,
        })
    }

    fn spawn_task(
        &self,
        context: &mut JobContext,
        channel: Channel,
        evaluate: impl FnOnce() -> Result<Evaluated, AttemptError> + Send + 'static,
    ) {
        let id = self.id;
        channel.spawn_task(context, move || JobOutput::Evaluation(id, evaluate()));
    }
}

#[cfg(test)]
mod tests {
    use quorate_evaluation::evaluation::MaskShares;

    use super::*;
    use crate::engine::context::Action;
    use crate::engine::job::Job;
    use crate::engine::scheduler::count_held_bytes;
    use crate::engine::task::Output;
    use crate::engine::tests::components::run_test;
    use crate::engine::tests::tentative_plan::Mode;

    type Evaluation = (ExecutionId, Result<Evaluated, AttemptError>);

    /// Advances `executor` twice, and returns the outputs of the tasks that it has started.
    fn advance_executor(
        executor: &mut Executor,
        job: &mut Job,
        context: &mut JobContext,
    ) -> Vec<Evaluation> {
        let (view, ..) = job.state.borrow_components(context);
        let source = AttemptSource::new(view.assignment, executor.get_base());
        for _ in 0..2 {
            assert!(
                executor
                    .advance_state(context, &view, &source, &Layers::new(0), 0)
                    .is_none()
            );
        }
        let mut evaluations = Vec::new();
        while let Some(action) = context.outbox.poll_action() {
            if let Action::Compute(task) = action
                && let Output::Job(.., JobOutput::Evaluation(id, output)) = *(task.run)().0
            {
                evaluations.push((id, output));
            }
        }
        evaluations
    }

    fn create_executor(context: &mut JobContext) -> Executor {
        Executor::new(context, Snapshot::with_no_layers(Default::default()).into())
    }

    #[test]
    fn stage_is_compiled_once_and_loads_its_inputs_only_while_admitted() {
        run_test(Mode::Prss, |job, context| {
            let mut executor = create_executor(context);
            let mut evaluations = advance_executor(&mut executor, job, context);
            assert_eq!(evaluations.len(), 1);
            let (id, output) = evaluations.remove(0);
            assert!(matches!(
                executor.handle_output(context, id, output),
                Ok(None)
            ));
            assert!(executor.get_memory_bytes() > Some(0));
            for is_admitted in [false, true] {
                job.state.is_admitted = is_admitted;
                assert!(advance_executor(&mut executor, job, context).is_empty());
                assert_eq!(executor.is_loading(), is_admitted);
            }
            executor.preempt_stage(context);
            assert!(!executor.is_loading() && executor.get_stage().is_some());
        });
    }

    #[test]
    fn dealt_masks_of_a_checkpoint_count_toward_the_budget() {
        run_test(Mode::Dealt, |job, _| {
            let mut base = Snapshot::with_no_layers(Default::default());
            let labels = MaskShares::list_masks(&base.checkpoint, Default::default()).into_keys();
            base.masks
                .0
                .extend(labels.map(|label| (label, vec![0; 8000].into())));
            (job.state.phase.get_run_mut().unwrap().executor).set_base(base);
            assert_eq!(count_held_bytes(job), 8000);
        });
    }

    #[test]
    fn a_stage_does_not_start_while_large_earlier_ones_wait_for_their_checks() {
        run_test(Mode::Prss, |job, context| {
            let mut executor = create_executor(context);
            let (id, output) = advance_executor(&mut executor, job, context).remove(0);
            assert!(executor.handle_output(context, id, output).is_ok());
            job.state.is_admitted = true;
            let (view, run, ..) = job.state.borrow_components(context);
            let run = run.unwrap();
            run.executor = executor;
            let [first, _second] = [0, 1].map(|_| run.certifier.track_stage(416 << 20));
            run.advance_execution(context, &view).unwrap();
            assert!(!run.executor.is_loading());
            drop(first);
            run.advance_execution(context, &view).unwrap();
            assert!(run.executor.is_loading());
        });
    }

    #[test]
    fn error_of_a_task_is_ignored_after_a_preemption() {
        run_test(Mode::Prss, |job, context| {
            let mut executor = create_executor(context);
            let (id, output) = advance_executor(&mut executor, job, context).remove(0);
            assert!(executor.handle_output(context, id, output).is_ok());
            let build_failure = || Err(AttemptError::WrongMasks);
            assert!(
                executor
                    .handle_output(context, id, build_failure())
                    .is_err()
            );
            executor.preempt_stage(context);
            assert!(executor.handle_output(context, id, build_failure()).is_ok());
        });
    }
}
