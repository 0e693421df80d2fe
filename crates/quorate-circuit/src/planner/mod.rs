//! Divides a circuit without reveals into stages.
//!
//! A [`Planner`] records tasks: pieces of a circuit that one stage must contain whole. Scheduling
//! groups them into stages of bounded depth and size, and the vectors that cross a stage boundary
//! become checkpoint variables. A task is a closure over a [`Builder`], so that planning costs
//! nothing per element and only the requested stage is ever built.
//!
//! A stage has one field. A plan with `conversion`s alternates between stages of both.

mod conversion;
mod footprint;
mod operations;
mod schedule;

use std::collections::BTreeMap;

use quorate_math::Field;

use crate::stage::{NodeId, VariableId};
use crate::{Builder, ProgramContext};

pub(crate) use schedule::StagePlan;

/// The cost of one more vector in a stage, whatever its length.
const VECTOR_OVERHEAD_BYTES: u64 = 2 << 10;

/// The memory that building and scheduling a stage takes for one more vector.
const NODE_BYTES: u64 = 512;

/// A vector of a [`Planner`].
#[derive(Clone, Copy, Debug)]
pub(crate) struct Vector {
    index: usize,
    pub length: usize,
    /// Whether the vector is known to be public. It only improves the cost estimates.
    is_public: bool,
    field: Field,
    storage: Storage,
}

/// How a checkpoint keeps a vector.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Storage {
    /// Under the fresh mask of an opening of its own.
    Masked,
    /// As the result of [`Builder::publish_masked`] of bits.
    Published,
    /// As the opening of [`Builder::sample_bits`].
    Sampled,
}

impl Vector {
    /// Returns the variable that holds the vector if it is stored. No other vector has it.
    pub fn get_variable(self) -> VariableId {
        VariableId(self.index as u32)
    }
}

/// An estimate of what a task adds to a stage. It affects only the boundaries and the limits.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct TaskCost {
    /// Multiplicative depth.
    pub layer_count: usize,
    /// Number of intermediate vectors, each as long as the task's first operand.
    pub intermediate_count: usize,
    /// Number of multiplications in matrix products.
    pub multiplication_count: u64,
    /// Number of slices that the task takes of its operands or joins into its results.
    pub slice_count: usize,
}

impl TaskCost {
    pub fn new(layer_count: usize, intermediate_count: usize) -> Self {
        Self {
            layer_count,
            intermediate_count,
            ..Self::default()
        }
    }
}

type Recipe = dyn Fn(&mut Builder, &[NodeId], &ProgramContext) -> Vec<NodeId> + Send + Sync;

struct Task {
    operands: Vec<Vector>,
    results: Vec<Vector>,
    /// Whether every stage that reads the result builds it again, so that it is never stored.
    is_view: bool,
    /// Whether the task is a view that a release cannot build, as it depends on a source.
    reads_source: bool,
    /// Whether the task is a view of its operands one after another.
    is_concatenation: bool,
    /// The number of changes of the field that precede it.
    phase: usize,
    layer_count: usize,
    /// The total size of its operands, intermediate vectors and results.
    size_bytes: u64,
    /// The size of its nodes and index lists.
    description_bytes: u64,
    recipe: Box<Recipe>,
}

/// Records the tasks of a circuit, in topological order.
pub(crate) struct Planner {
    /// The field of the sources and of the result.
    field: Field,
    /// See [`Self::should_convert`].
    min_converted_count: Option<usize>,
    /// The largest argument of [`Self::should_convert`].
    max_comparison_count: usize,
    /// The bits in the prime field of each unsigned result of [`Self::convert_from_planes`].
    decompositions: BTreeMap<VariableId, Vec<Vector>>,
    tasks: Vec<Task>,
    /// Per vector, the index of its task.
    producers: Vec<usize>,
    total_size_bytes: u64,
    multiplication_count: u64,
}

impl Planner {
    pub fn new(field: Field) -> Self {
        Self {
            field,
            min_converted_count: None,
            max_comparison_count: 0,
            decompositions: BTreeMap::new(),
            tasks: Vec::new(),
            producers: Vec::new(),
            total_size_bytes: 0,
            multiplication_count: 0,
        }
    }

    /// Returns the total size of the vectors that all tasks read and compute.
    pub fn get_total_size_bytes(&self) -> u64 {
        self.total_size_bytes
    }

    pub fn get_task_count(&self) -> usize {
        self.tasks.len()
    }

    /// Returns the number of multiplications in all matrix products.
    pub fn get_multiplication_count(&self) -> u64 {
        self.multiplication_count
    }

    /// Adds an input or a public vector, which each stage that needs it builds with `recipe`.
    pub fn add_source(
        &mut self,
        length: usize,
        is_public: bool,
        recipe: impl Fn(&mut Builder, &ProgramContext) -> NodeId + Send + Sync + 'static,
    ) -> Vector {
        self.add_source_in(self.field, length, is_public, recipe)
    }

    fn add_source_in(
        &mut self,
        field: Field,
        length: usize,
        is_public: bool,
        recipe: impl Fn(&mut Builder, &ProgramContext) -> NodeId + Send + Sync + 'static,
    ) -> Vector {
        let result = self.push_vector(field, Storage::Masked, length, is_public);
        self.push_view(
            &[],
            result,
            Box::new(move |builder, _, context| vec![recipe(builder, context)]),
        )
    }

    /// Adds the vector that [`StagePlan::build_first_stage`] is given. It must precede all other tasks.
    pub fn add_parameter(&mut self, length: usize) -> Vector {
        assert!(self.tasks.is_empty(), "the parameter is the first vector");
        let source = self.add_source(length, false, |_, _| {
            unreachable!("only the first stage reads the parameter, and is given its node")
        });
        self.copy_vector(source)
    }

    /// Returns a copy of `vector` that a checkpoint can keep.
    fn copy_vector(&mut self, vector: Vector) -> Vector {
        let copy_operands = |_: &mut Builder, nodes: &[NodeId]| nodes.to_vec();
        self.add_task(
            &[vector],
            &[vector.length],
            TaskCost::default(),
            copy_operands,
        )[0]
    }

    /// Adds a local function of `operands`, in the field of the first one, which each stage that needs it builds with `recipe`.
    pub fn add_view(
        &mut self,
        operands: &[Vector],
        length: usize,
        recipe: impl Fn(&mut Builder, &[NodeId]) -> NodeId + Send + Sync + 'static,
    ) -> Vector {
        let is_public = operands.iter().all(|operand| operand.is_public);
        let result = self.push_vector(operands[0].field, Storage::Masked, length, is_public);
        self.push_view(
            operands,
            result,
            Box::new(move |builder, nodes, _| vec![recipe(builder, nodes)]),
        )
    }

    /// Adds a computation in the field of the first operand, with one result per entry of `lengths`.
    pub fn add_task(
        &mut self,
        operands: &[Vector],
        lengths: &[usize],
        cost: TaskCost,
        recipe: impl Fn(&mut Builder, &[NodeId]) -> Vec<NodeId> + Send + Sync + 'static,
    ) -> Vec<Vector> {
        let recipe = Box::new(move |builder: &mut _, nodes: &_, _: &_| recipe(builder, nodes));
        self.push_computation(
            (operands[0].field, Storage::Masked),
            operands,
            lengths,
            cost,
            recipe,
        )
    }

    /// Applies the element-wise `recipe` in one task per chunk of up to `max_length` elements.
    pub fn map_chunks(
        &mut self,
        operands: &[Vector],
        max_length: usize,
        result_count: usize,
        cost: TaskCost,
        recipe: impl Fn(&mut Builder, &[NodeId]) -> Vec<NodeId> + Clone + Send + Sync + 'static,
    ) -> Vec<Vector> {
        self.join_chunks(operands, max_length, |planner, chunks| {
            planner.add_task(
                chunks,
                &vec![chunks[0].length; result_count],
                cost,
                recipe.clone(),
            )
        })
    }

    /// Divides `operands`, which have one length, into chunks of up to `max_length` elements. Returns the
    /// concatenations of the results of `map_chunk`.
    pub fn join_chunks(
        &mut self,
        operands: &[Vector],
        max_length: usize,
        mut map_chunk: impl FnMut(&mut Self, &[Vector]) -> Vec<Vector>,
    ) -> Vec<Vector> {
        let length = operands[0].length;
        let chunk_length = length.div_ceil(length.div_ceil(max_length));
        let results = Vec::from_iter((0..length).step_by(chunk_length).map(|start| {
            let range = start..length.min(start + chunk_length);
            let chunks = Vec::from_iter(
                operands
                    .iter()
                    .map(|&operand| self.slice_vector(operand, range.clone())),
            );
            map_chunk(self, &chunks)
        }));
        self.concatenate_columns(&results)
    }

    fn push_computation(
        &mut self,
        (field, storage): (Field, Storage),
        operands: &[Vector],
        lengths: &[usize],
        cost: TaskCost,
        recipe: Box<Recipe>,
    ) -> Vec<Vector> {
        let results: Vec<_> = lengths
            .iter()
            .map(|&length| self.push_vector(field, storage, length, false))
            .collect();
        let vectors = || operands.iter().chain(&results);
        let first_length = vectors().next().map_or(0, |vector| vector.length);
        let size_bytes = vectors()
            .map(|vector| self.get_size_bytes(vector.field, vector.length))
            .sum::<u64>()
            + cost.intermediate_count as u64 * self.get_size_bytes(field, first_length);
        let node_count =
            operands.len() + results.len() + cost.intermediate_count + cost.slice_count;
        self.multiplication_count += cost.multiplication_count;
        let phase = self.find_phase(operands);
        self.push_task(Task {
            operands: operands.to_vec(),
            results: results.clone(),
            is_view: false,
            reads_source: false,
            is_concatenation: false,
            phase: phase + usize::from(phase.is_multiple_of(2) != (field == self.field)),
            layer_count: cost.layer_count,
            size_bytes,
            description_bytes: node_count as u64 * NODE_BYTES,
            recipe,
        });
        results
    }

    /// Converted bits have PRSS shares, which take half a byte.
    fn get_size_bytes(&self, field: Field, length: usize) -> u64 {
        let size_bytes =
            (length * field.get_element_size_bytes()) >> usize::from(field != self.field);
        size_bytes as u64 + VECTOR_OVERHEAD_BYTES
    }

    fn find_phase(&self, operands: &[Vector]) -> usize {
        let phases = operands
            .iter()
            .map(|&operand| self.get_producer(operand).phase);
        phases.max().unwrap_or(0)
    }

    fn get_producer_mut(&mut self, vector: Vector) -> &mut Task {
        &mut self.tasks[self.producers[vector.index]]
    }

    fn get_producer(&self, vector: Vector) -> &Task {
        &self.tasks[self.producers[vector.index]]
    }

    fn push_vector(
        &mut self,
        field: Field,
        storage: Storage,
        length: usize,
        is_public: bool,
    ) -> Vector {
        self.producers.push(self.tasks.len());
        Vector {
            index: self.producers.len() - 1,
            length,
            is_public,
            field,
            storage,
        }
    }

    fn push_view(&mut self, operands: &[Vector], result: Vector, recipe: Box<Recipe>) -> Vector {
        let reads_source = |&operand: &Vector| self.get_producer(operand).reads_source;
        self.push_task(Task {
            operands: operands.to_vec(),
            results: vec![result],
            is_view: true,
            reads_source: operands.is_empty() || operands.iter().any(reads_source),
            is_concatenation: false,
            phase: self.find_phase(operands),
            layer_count: 0,
            size_bytes: self.get_size_bytes(result.field, result.length),
            description_bytes: operands.len().max(1) as u64 * NODE_BYTES,
            recipe,
        });
        result
    }

    fn push_task(&mut self, task: Task) {
        self.total_size_bytes += task.size_bytes;
        self.tasks.push(task);
    }
}
