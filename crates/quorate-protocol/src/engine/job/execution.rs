//! Drives the evaluator through the stages of a program.

use std::collections::BTreeMap;
use std::sync::Arc;

use quorate_circuit::stage::{InputId, InputSource, Stage};

use super::{Job, PreparationGrant};
use crate::context::Context;
use crate::engine::EngineEvent;
use crate::engine::error::AttemptError;
use crate::engine::message::LayerHeader;
use crate::engine::opening::OwnShares;
use crate::engine::round::{RoundTask, build_stage};
use crate::engine::shared::Shared;
use crate::engine::snapshot::Snapshot;
use crate::engine::task::{Evaluated, JobOutput, StageCosts};
use crate::evaluation::{InputShares, JobRandomness, StageEvaluator};
use crate::preparation::{DealerInputs, PreparationId};

/// The evaluation of the stage that follows `base`.
pub struct Execution {
    /// Distinguishes the outputs of tasks that were started before a preemption or a handoff.
    id: u64,
    base: Arc<Snapshot>,
    stage: Option<Arc<Stage>>,
    costs: StageCosts,
    /// The round of the stage that the evaluator has reached.
    round: usize,
    /// With dealt randomness, that of the stage once it has arrived.
    pub randomness: Option<Arc<JobRandomness>>,

    phase: Phase,
}

enum Phase {
    /// Nothing of the stage is in memory.
    Idle,
    /// The inputs that have been requested, with those that have arrived.
    Loading(BTreeMap<InputId, Option<Arc<InputShares>>>),
    /// A task is running.
    Computing,
    /// The evaluator waits for the value of `header`.
    Waiting {
        evaluator: Box<StageEvaluator>,
        header: LayerHeader,
        unsent_shares: Option<OwnShares>,
        has_deferred_work: bool,
    },
}

impl Execution {
    pub fn new(shared: &mut Shared, base: Arc<Snapshot>) -> Self {
        shared.execution_count += 1;
        Self {
            id: shared.execution_count,
            base,
            stage: None,
            costs: StageCosts::default(),
            round: 0,
            randomness: None,

            phase: Phase::Idle,
        }
    }

    pub fn get_base(&self) -> &Arc<Snapshot> {
        &self.base
    }

    pub fn get_stage(&self) -> Option<&Stage> {
        self.stage.as_deref()
    }

    /// Returns whether the stage is admitted and waits for its inputs or its randomness.
    pub fn is_loading(&self) -> bool {
        matches!(self.phase, Phase::Loading(_))
    }

    pub fn get_base_layer(&self) -> u32 {
        self.base.mark.layer
    }

    /// Returns the size of all values of the stage, or zero until the stage is built.
    pub fn get_stage_size_bytes(&self) -> usize {
        self.costs.size_bytes
    }

    /// Returns whether the evaluator of the stage exists or is being created.
    pub fn is_evaluating(&self) -> bool {
        self.stage.is_some() && matches!(self.phase, Phase::Computing | Phase::Waiting { .. })
    }

    /// Returns the size of the value of `layer`, if it belongs to the current stage.
    pub fn get_value_size_bytes(&self, layer: u32) -> Option<usize> {
        let stage = self.stage.as_ref()?;
        let round = layer.checked_sub(self.get_base_layer())? as usize;
        (round < stage.get_round_count()).then(|| stage.get_round_size_bytes(round))
    }

    /// Makes the state before the first layer that of an attempt with `preparation`.
    pub fn set_preparation(&mut self, preparation: PreparationId) {
        self.base = Arc::new(self.base.with_preparation(preparation));
    }

    /// Takes those of `inputs` that the stage waits for.
    pub fn provide_dealer_inputs(&mut self, inputs: &DealerInputs) {
        if let Phase::Loading(slots) = &mut self.phase {
            for (input, slot) in slots.iter_mut().filter(|(_, slot)| slot.is_none()) {
                *slot = inputs.get(input).cloned();
            }
        }
    }

    fn set_stage(&mut self, stage: Arc<Stage>, costs: StageCosts) {
        self.costs = costs;
        self.stage = Some(stage);
        self.phase = Phase::Idle;
    }
}

impl Job {
    /// Returns the memory that the job needs to compute, or `None` if it has nothing to compute.
    pub fn get_memory_demand_bytes(&self, context: &Context) -> Option<usize> {
        let execution = &self.run.as_ref()?.execution;
        let is_ready =
            self.committee.is_member() && !self.commit.is_reading() && !self.lacks_preparation();
        let is_superseded = !execution.is_evaluating() && self.is_acquiring_snapshot(context);
        let memory_bytes = execution.costs.memory_bytes.get(execution.round)?;
        (is_ready && !is_superseded).then(|| memory_bytes + self.get_reserved_bytes())
    }

    /// Returns whether a preemption would discard work.
    pub fn is_evaluating(&self) -> bool {
        self.run
            .as_ref()
            .is_some_and(|run| run.execution.is_evaluating())
    }

    /// Admits or preempts the job. A preempted job keeps its opened values and replays them later.
    pub fn set_admitted(&mut self, shared: &mut Shared, is_admitted: bool) {
        let demand = (self.run.as_ref().filter(|_| is_admitted))
            .and_then(|run| self.get_demand(run.execution.get_base_layer()));
        shared.link_load.set_layer(self.assignment.plan, demand);
        if std::mem::replace(&mut self.is_admitted, is_admitted)
            && !is_admitted
            && let Some(run) = &mut self.run
            && run.execution.stage.is_some()
        {
            shared.statistics.preemption_count += u64::from(run.execution.is_evaluating());
            shared.execution_count += 1;
            run.execution.id = shared.execution_count;
            run.execution.phase = Phase::Idle;
            run.execution.round = 0;
        }
    }

    /// Accepts an input that an [`EngineEvent::InputNeeded`] asked for.
    pub fn provide_input(&mut self, input: InputId, shares: Arc<InputShares>) {
        if let Some(run) = &mut self.run
            && let Phase::Loading(inputs) = &mut run.execution.phase
            && let Some(slot) = inputs.get_mut(&input)
        {
            *slot = Some(shares);
        }
    }

    pub(super) fn advance_execution(
        &mut self,
        context: &mut Context,
        shared: &mut Shared,
    ) -> Result<(), AttemptError> {
        self.apply_preparation(context, shared);
        let (priority, lacks_dealers) = (self.get_rank(), self.lacks_dealers());
        let is_stage_unknown =
            self.is_stage_unknown(context) || (lacks_dealers && self.dealt.is_none());
        let may_use_preparation = self.may_use_preparation();
        let is_locating_fault = self.is_locating_fault(shared);
        // With PRSS, a peer's snapshot replaces whatever this stage would compute.
        let is_superseded = self.dealt.is_none() && self.is_acquiring_snapshot(context);
        let Some(run) = self
            .run
            .as_mut()
            .filter(|_| !is_stage_unknown && !is_superseded)
        else {
            return Ok(());
        };
        let execution = &mut run.execution;
        if execution.base.mark.is_result || !self.committee.is_member() {
            return Ok(());
        }
        let Some(stage) = execution.stage.clone() else {
            if matches!(
                std::mem::replace(&mut execution.phase, Phase::Computing),
                Phase::Idle
            ) {
                let (assignment, base) = (self.assignment.clone(), execution.base.clone());
                let parameters = shared.parameters;
                self.spawn_evaluation(context, 0, move || {
                    let stage = build_stage(&assignment, &base, &base.checkpoint)?;
                    stage
                        .map(|stage| {
                            Evaluated::Stage(
                                stage.clone(),
                                StageCosts::from_stage(&stage, parameters),
                            )
                        })
                        .ok_or_else(|| AttemptError::from_evaluation("it has no stage"))
                });
            }
            return Ok(());
        };
        if self.is_admitted && matches!(execution.phase, Phase::Idle) {
            let (plan, inputs) = (self.assignment.plan, stage.get_inputs());
            let bank_inputs =
                (inputs.iter()).filter(|input| matches!(input.source, InputSource::Bank(_)));
            shared
                .events
                .extend(bank_inputs.map(|&input| EngineEvent::InputNeeded {
                    plan,
                    input,
                    priority,
                }));
            execution.phase =
                Phase::Loading(inputs.into_iter().map(|input| (input, None)).collect());
        }
        if let Some(PreparationGrant { preparation, .. }) = &self.grant
            && execution.base.preparation == Some(preparation.id)
            && let Some(inputs) = &preparation.inputs
        {
            execution.provide_dealer_inputs(inputs);
        }
        match std::mem::replace(&mut execution.phase, Phase::Computing) {
            Phase::Loading(inputs)
                if !lacks_dealers
                    && inputs.values().all(Option::is_some)
                    && let Some(randomness) =
                        run.source.get_randomness().or(execution.randomness.clone()) =>
            {
                let inputs = inputs
                    .into_iter()
                    .filter_map(|(input, shares)| Some((input, shares?)))
                    .collect();
                let checkpoint = run.source.get_checkpoint(&execution.base).clone();
                let task_stage = stage.clone();
                self.spawn_round(context, shared, stage, None, move || {
                    let evaluator = StageEvaluator::new(task_stage, randomness, checkpoint, inputs);
                    evaluator
                        .map(Box::new)
                        .map_err(AttemptError::from_evaluation)
                });
            }
            Phase::Waiting {
                evaluator,
                header,
                unsent_shares,
                ..
            } if run.layers.get_value(header.layer).is_some()
                && !(is_locating_fault && unsent_shares.is_some()) =>
            {
                self.spawn_round(context, shared, stage, Some(header), move || Ok(evaluator));
            }
            Phase::Waiting {
                mut evaluator,
                header,
                mut unsent_shares,
                has_deferred_work,
            } => {
                // Unmasked values are opened only from a state that has passed the check.
                let base_layer = execution.get_base_layer();
                let is_final = self.assignment.is_final;
                let shares = unsent_shares.take_if(|_| {
                    let round = (header.layer - base_layer) as usize;
                    let is_checked = is_final && run.checks.get_certified_layer() >= base_layer;
                    may_use_preparation && (is_checked || !stage.has_reveal(round))
                });
                if has_deferred_work && unsent_shares.is_none() {
                    self.spawn_evaluation(context, 1, move || {
                        evaluator.run_deferred_work();
                        Ok(Evaluated::Round {
                            evaluator,
                            header,
                            shares: None,
                        })
                    });
                } else {
                    execution.phase = Phase::Waiting {
                        evaluator,
                        header,
                        unsent_shares,
                        has_deferred_work,
                    };
                }
                if let Some(shares) = shares {
                    self.send_shares(context, shared, header, shares)?;
                }
            }
            phase => execution.phase = phase,
        }
        Ok(())
    }

    pub(super) fn handle_evaluation(
        &mut self,
        context: &mut Context,
        shared: &mut Shared,
        execution_id: u64,
        outcome: Result<Evaluated, AttemptError>,
    ) -> Result<(), AttemptError> {
        let Some(run) = self
            .run
            .as_mut()
            .filter(|run| run.execution.id == execution_id)
        else {
            return Ok(());
        };
        let execution = &mut run.execution;
        match outcome? {
            Evaluated::Stage(stage, costs) => execution.set_stage(stage, costs),
            Evaluated::Round {
                evaluator,
                header,
                shares,
            } => {
                let has_deferred_work = shares.is_some();
                if !has_deferred_work {
                    execution.round = (header.layer - execution.get_base_layer()) as usize + 1;
                }
                execution.phase = Phase::Waiting {
                    evaluator,
                    header,
                    unsent_shares: shares,
                    has_deferred_work,
                };
            }
            Evaluated::Checkpoint {
                evaluator,
                snapshot,
                next_stage,
            } => {
                let finished =
                    std::mem::replace(execution, Execution::new(shared, snapshot.clone()));
                if let Some((stage, costs)) = next_stage {
                    execution.set_stage(stage, costs);
                }
                if let Some(stage) = &finished.stage {
                    self.start_check(
                        context,
                        shared,
                        finished.get_base_layer(),
                        stage.field,
                        snapshot,
                        evaluator,
                    );
                }
            }
        }
        Ok(())
    }

    /// Applies the known values from `header` on, or from the start of the stage.
    fn spawn_round(
        &self,
        context: &mut Context,
        shared: &mut Shared,
        stage: Arc<Stage>,
        header: Option<LayerHeader>,
        get_evaluator: impl FnOnce() -> Result<Box<StageEvaluator>, AttemptError> + Send + 'static,
    ) {
        let Some(run) = &self.run else { return };
        let base = run.execution.base.clone();
        let first_layer = header.map_or(base.mark.layer, |header| header.layer);
        let layers = first_layer..base.mark.layer + stage.get_round_count() as u32;
        // A party that skips a layer provides no spare shares of it.
        let max_value_count = match self.is_locating_fault(shared) {
            true => usize::from(header.is_some()),
            false => usize::MAX,
        };
        let values: Vec<_> = layers
            .take(max_value_count)
            .map_while(|layer| run.layers.get_value(layer))
            .collect();
        let task = RoundTask {
            assignment: self.assignment.clone(),
            parameters: shared.parameters,
            coding: self.choose_coding(context, shared, first_layer + values.len() as u32),
            values,
            base,
            stage,
            header,
        };
        self.spawn_evaluation(context, 0, move || task.evaluate_rounds(get_evaluator()?));
    }

    fn spawn_evaluation(
        &self,
        context: &mut Context,
        lead_layer_count: u32,
        evaluate: impl FnOnce() -> Result<Evaluated, AttemptError> + Send + 'static,
    ) {
        if let Some(execution_id) = self.run.as_ref().map(|run| run.execution.id) {
            self.spawn_later_task(context, lead_layer_count, move || JobOutput::Evaluation {
                execution_id,
                outcome: evaluate(),
            });
        }
    }
}
