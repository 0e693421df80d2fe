//! Assigns tasks to stages, and builds one stage or the release.

use super::footprint::{Footprint, FootprintMeter};
use super::{Planner, Storage, Vector};
use crate::stage::{NodeId, Release, Stage, Step};
use crate::{Builder, CostEstimate, ProgramContext};
use quorate_math::Field;

/// The depth of a stage, unless one task alone exceeds it. An odd count fills the stage's rounds.
/// A party keeps the values of all of them, so deeper stages admit fewer jobs at once.
const MAX_STAGE_LAYER_COUNT: usize = 25;

/// The total size of the tasks of a stage, unless one task alone exceeds it.
const MAX_STAGE_BYTES: u64 = 96 << 20;

/// The stages of a circuit.
pub(crate) struct StagePlan {
    planner: Planner,
    /// The vectors that each view of the result concatenates.
    views: Vec<Vec<Vector>>,
    /// Per task, its stage. Views and tasks that nothing reads have none.
    task_stages: Vec<Option<usize>>,
    /// Per vector, the last stage that reads it. The release follows the last stage.
    last_stages: Vec<Option<usize>>,
    stage_count: usize,
    stage_fields: Vec<Field>,
}

impl StagePlan {
    /// Schedules the tasks that `views` depend on. There must be at least one vector in `views`.
    pub fn new(mut planner: Planner, mut views: Vec<Vec<Vector>>) -> Self {
        for vector in views.iter_mut().flatten() {
            if planner.get_producer(*vector).reads_source {
                *vector = planner.copy_vector(*vector);
            }
        }
        let mut plan = Self {
            task_stages: vec![Some(0); planner.tasks.len()],
            last_stages: Vec::new(),
            stage_count: 0,
            stage_fields: Vec::new(),
            planner,
            views,
        };
        // The first pass finds the vectors that are read at all.
        plan.find_last_stages();
        plan.assign_stages();
        plan.find_last_stages();
        plan
    }

    pub fn get_stage_count(&self) -> usize {
        self.stage_count
    }

    /// See [`Planner::get_max_comparison_count`].
    pub fn get_max_comparison_count(&self) -> usize {
        self.planner.get_max_comparison_count()
    }

    pub fn get_task_count(&self) -> usize {
        self.planner.get_task_count()
    }

    pub fn get_vector_bytes(&self) -> u64 {
        self.planner.get_total_size_bytes()
    }

    /// Returns an upper bound of the size of the largest checkpoint.
    pub fn compute_checkpoint_bytes(&self) -> u64 {
        let mut changes_bytes = vec![0i64; self.stage_count + 1];
        for (vector, stages) in self.iter_variables() {
            let size_bytes = match vector.field {
                Field::Binary => vector.length.div_ceil(8),
                Field::Prime => vector.length * 8,
            };
            changes_bytes[stages.start] += size_bytes as i64;
            changes_bytes[stages.end] -= size_bytes as i64;
        }
        let sizes_bytes = changes_bytes.iter().scan(0, |size_bytes, change_bytes| {
            *size_bytes += change_bytes;
            Some(size_bytes.unsigned_abs())
        });
        sizes_bytes.max().unwrap_or(0)
    }

    /// Yields the footprint of each stage, and then that of the release.
    pub fn iter_footprints(&self) -> impl Iterator<Item = Footprint> {
        let mut stage_tasks = vec![Vec::new(); self.stage_count];
        for (index, &stage) in self.task_stages.iter().enumerate() {
            if let Some(stage) = stage {
                stage_tasks[stage].push(index);
            }
        }
        let mut meter = FootprintMeter::new(&self.planner);
        let release = meter.measure_tasks(Vec::new(), &self.views.concat());
        stage_tasks
            .into_iter()
            .map(move |tasks| meter.measure_tasks(tasks, &[]))
            .chain([release])
    }

    /// Builds all stages and returns their exact cost.
    pub fn compute_cost(&self, context: &ProgramContext) -> CostEstimate {
        self.iter_stages(context).collect()
    }

    pub fn iter_stages(&self, context: &ProgramContext) -> impl Iterator<Item = Stage> {
        (0..self.stage_count).map(|index| self.build_stage(context, index))
    }

    /// Builds the stage with `stage_index`, or the release if there is no such stage.
    pub fn build_step(&self, context: &ProgramContext, stage_index: usize) -> Step {
        if stage_index < self.stage_count {
            return Step::Stage(self.build_stage(context, stage_index));
        }
        Step::Release(self.build_release(context))
    }

    pub fn build_release(&self, context: &ProgramContext) -> Release {
        let mut builder = Builder::new(self.planner.field);
        let views = self.build_views(&mut builder, context, self.stage_count);
        builder.compile_release(&views)
    }

    /// Builds the stage with `stage_index`, which must not be the first of a plan with a parameter.
    pub fn build_stage(&self, context: &ProgramContext, stage_index: usize) -> Stage {
        let mut builder = Builder::new(self.stage_fields[stage_index]);
        let nodes = self.build_tasks(&mut builder, context, stage_index, &[], None);
        self.finish_stage(builder, stage_index, &nodes)
    }

    /// Builds the first stage of a plan whose [`Planner::add_parameter`] has the node `parameter`.
    pub fn build_first_stage(
        &self,
        mut builder: Builder,
        context: &ProgramContext,
        parameter: NodeId,
    ) -> Stage {
        let nodes = self.build_tasks(&mut builder, context, 0, &[], Some(parameter));
        self.finish_stage(builder, 0, &nodes)
    }

    /// Adds the tasks of the last stage to `builder`, and returns the views instead of storing them.
    pub fn compute_views(&self, builder: &mut Builder, context: &ProgramContext) -> Vec<NodeId> {
        self.build_views(builder, context, self.stage_count - 1)
    }

    fn build_views(
        &self,
        builder: &mut Builder,
        context: &ProgramContext,
        stage_index: usize,
    ) -> Vec<NodeId> {
        let nodes = self.build_tasks(builder, context, stage_index, &self.views.concat(), None);
        let build_view = |vectors: &Vec<Vector>| {
            let parts: Vec<_> = vectors.iter().map(|vector| nodes[vector.index]).collect();
            builder.concatenate_values(&parts)
        };
        self.views.iter().map(build_view).collect()
    }

    fn finish_stage(&self, mut builder: Builder, stage_index: usize, nodes: &[NodeId]) -> Stage {
        for (vector, stages) in self.iter_variables() {
            if stages.start == stage_index && vector.storage == Storage::Masked {
                builder.store_variable(vector.get_variable(), nodes[vector.index]);
            } else if stages.start == stage_index {
                builder.store_published(vector.get_variable(), nodes[vector.index]);
            } else if stages.contains(&stage_index) {
                builder.retain_variable(vector.get_variable());
            }
        }
        builder.compile_stage()
    }

    /// Returns the node of each vector that the stage computes or reads, and of `read_vectors`.
    fn build_tasks(
        &self,
        builder: &mut Builder,
        context: &ProgramContext,
        stage_index: usize,
        read_vectors: &[Vector],
        parameter: Option<NodeId>,
    ) -> Vec<NodeId> {
        let tasks = &self.planner.tasks;
        let mut is_read = vec![false; self.last_stages.len()];
        for vector in read_vectors {
            is_read[vector.index] = true;
        }
        let mut is_built = vec![false; tasks.len()];
        for (index, task) in tasks.iter().enumerate().rev() {
            is_built[index] = self.task_stages[index] == Some(stage_index)
                || task.is_view && is_read[task.results[0].index];
            for operand in &task.operands {
                is_read[operand.index] |= is_built[index];
            }
        }
        let mut nodes = Vec::from_iter(parameter);
        let given_count = nodes.len();
        nodes.resize(is_read.len(), NodeId(u32::MAX));
        for (task, is_built) in tasks.iter().zip(is_built).skip(given_count) {
            if is_built {
                let operands: Vec<_> = task
                    .operands
                    .iter()
                    .map(|vector| nodes[vector.index])
                    .collect();
                for (vector, node) in task
                    .results
                    .iter()
                    .zip((task.recipe)(builder, &operands, context))
                {
                    nodes[vector.index] = node;
                }
            } else {
                for &vector in task.results.iter().filter(|vector| is_read[vector.index]) {
                    let (variable, length) = (vector.get_variable(), vector.length);
                    nodes[vector.index] = match vector.storage {
                        // A conversion reads the variable itself.
                        Storage::Masked if vector.field != builder.get_field() => continue,
                        // In the binary field, all vectors of a plan are bits.
                        Storage::Masked => builder.read_bits(variable, length),
                        Storage::Published => builder.read_published_plane(variable, length),
                        Storage::Sampled => builder.read_sampled_bits(variable, length),
                    };
                }
            }
        }
        nodes
    }

    /// Yields each stored vector with the stages whose checkpoints hold it.
    fn iter_variables(&self) -> impl Iterator<Item = (Vector, std::ops::Range<usize>)> {
        let tasks = self.planner.tasks.iter().zip(&self.task_stages);
        tasks.flat_map(move |(task, &stage)| {
            task.results.iter().filter_map(move |&vector| {
                let stages = stage?..self.last_stages[vector.index]?;
                (!stages.is_empty()).then_some((vector, stages))
            })
        })
    }

    fn find_last_stages(&mut self) {
        self.last_stages = vec![None; self.planner.producers.len()];
        for vector in self.views.iter().flatten() {
            self.last_stages[vector.index] = Some(self.stage_count);
        }
        for (task, &stage) in self.planner.tasks.iter().zip(&self.task_stages).rev() {
            let result_stages = task
                .results
                .iter()
                .map(|vector| self.last_stages[vector.index]);
            let last_stage = result_stages.max().flatten();
            let reading_stage = if task.is_view {
                last_stage
            } else {
                last_stage.and(stage)
            };
            for operand in &task.operands {
                self.last_stages[operand.index] =
                    self.last_stages[operand.index].max(reading_stage);
            }
        }
    }

    /// Fills one stage after another in the order of phase and depth, so that independent tasks share rounds.
    fn assign_stages(&mut self) {
        let Planner {
            tasks, producers, ..
        } = &self.planner;
        let mut depths = Vec::<usize>::with_capacity(tasks.len());
        for task in tasks {
            let operand_depths = task
                .operands
                .iter()
                .map(|operand| depths[producers[operand.index]]);
            depths.push(operand_depths.max().unwrap_or(0) + task.layer_count);
        }
        let is_read = |vector: &Vector| self.last_stages[vector.index].is_some();
        let mut order: Vec<_> = (0..tasks.len())
            .filter(|&index| tasks[index].results.iter().any(is_read))
            .collect();
        order.sort_by_key(|&index| (tasks[index].phase, depths[index]));

        self.task_stages = vec![None; tasks.len()];
        // Per task, the stage and the layer in which its results are complete.
        let mut ends = vec![(0, 0); tasks.len()];
        let (mut stage, mut stage_bytes) = (0, 0);
        self.stage_fields = vec![self.planner.field];
        for index in order {
            let task = &tasks[index];
            let operand_ends = task
                .operands
                .iter()
                .map(|operand| ends[producers[operand.index]]);
            let mut layer = operand_ends.fold((stage, 0), Ord::max).1;
            if !task.is_view {
                let is_too_deep = layer > 0
                    && task.layer_count > 0
                    && layer + task.layer_count > MAX_STAGE_LAYER_COUNT;
                let field = task.results[0].field;
                if stage_bytes > 0
                    && (is_too_deep
                        || stage_bytes + task.size_bytes > MAX_STAGE_BYTES
                        || field != self.stage_fields[stage])
                {
                    self.stage_fields.push(field);
                    (stage, stage_bytes, layer) = (stage + 1, 0, 0);
                }
                self.stage_fields[stage] = field;
                stage_bytes += task.size_bytes;
                self.task_stages[index] = Some(stage);
            }
            ends[index] = (stage, layer + task.layer_count);
        }
        self.stage_count = stage + 1;
    }
}
