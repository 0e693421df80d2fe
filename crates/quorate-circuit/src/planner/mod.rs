//! Divides a circuit without reveals into stages.
//!
//! A [`Planner`] records tasks: pieces of a circuit that one stage must contain whole. Scheduling
//! groups them into stages of bounded depth and size, and the vectors that cross a stage boundary
//! become checkpoint variables. A task is a closure over a [`Builder`], so that planning costs
//! nothing per element and only the requested stage is ever built.

mod footprint;
mod operations;
mod schedule;

use quorate_math::Field;

use crate::stage::NodeId;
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
    layer_count: usize,
    /// The total size of its operands, intermediate vectors and results.
    size_bytes: u64,
    /// The size of its nodes and index lists.
    description_bytes: u64,
    recipe: Box<Recipe>,
}

/// Records the tasks of a circuit, in topological order.
pub(crate) struct Planner {
    field: Field,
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
        let result = self.push_vector(length, is_public);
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

    /// Adds a rearrangement of `operands`, which each stage that needs it builds with `recipe`.
    pub fn add_view(
        &mut self,
        operands: &[Vector],
        length: usize,
        recipe: impl Fn(&mut Builder, &[NodeId]) -> NodeId + Send + Sync + 'static,
    ) -> Vector {
        let result = self.push_vector(length, operands.iter().all(|operand| operand.is_public));
        self.push_view(
            operands,
            result,
            Box::new(move |builder, nodes, _| vec![recipe(builder, nodes)]),
        )
    }

    /// Adds a computation with one result per entry of `lengths`.
    pub fn add_task(
        &mut self,
        operands: &[Vector],
        lengths: &[usize],
        cost: TaskCost,
        recipe: impl Fn(&mut Builder, &[NodeId]) -> Vec<NodeId> + Send + Sync + 'static,
    ) -> Vec<Vector> {
        let results: Vec<_> = lengths
            .iter()
            .map(|&length| self.push_vector(length, false))
            .collect();
        let vectors = operands.iter().chain(&results);
        let size_bytes = vectors
            .map(|vector| self.get_size_bytes(vector.length))
            .sum::<u64>()
            + cost.intermediate_count as u64 * self.get_size_bytes(operands[0].length);
        let node_count =
            operands.len() + results.len() + cost.intermediate_count + cost.slice_count;
        self.multiplication_count += cost.multiplication_count;
        self.push_task(Task {
            operands: operands.to_vec(),
            results: results.clone(),
            is_view: false,
            reads_source: false,
            layer_count: cost.layer_count,
            size_bytes,
            description_bytes: node_count as u64 * NODE_BYTES,
            recipe: Box::new(move |builder, nodes, _| recipe(builder, nodes)),
        });
        results
    }

    fn get_size_bytes(&self, length: usize) -> u64 {
        (length * self.field.get_element_size_bytes()) as u64 + VECTOR_OVERHEAD_BYTES
    }

    fn get_producer(&self, vector: Vector) -> &Task {
        &self.tasks[self.producers[vector.index]]
    }

    fn push_vector(&mut self, length: usize, is_public: bool) -> Vector {
        self.producers.push(self.tasks.len());
        Vector {
            index: self.producers.len() - 1,
            length,
            is_public,
        }
    }

    fn push_view(&mut self, operands: &[Vector], result: Vector, recipe: Box<Recipe>) -> Vector {
        let reads_source = |&operand: &Vector| self.get_producer(operand).reads_source;
        self.push_task(Task {
            operands: operands.to_vec(),
            results: vec![result],
            is_view: true,
            reads_source: operands.is_empty() || operands.iter().any(reads_source),
            layer_count: 0,
            size_bytes: self.get_size_bytes(result.length),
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
