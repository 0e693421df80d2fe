//! Bounds the memory and the time of a plan's stages, without building them.

use super::{Planner, Vector};

/// The sizes of one stage or of the release, including the views that it builds again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Footprint {
    /// The total size of the vectors that it reads and computes.
    pub vector_bytes: u64,
    /// The size of its nodes and index lists, which a party needs to build it at all.
    pub description_bytes: u64,
}

/// Measures sets of tasks in time proportional to their footprints.
pub(super) struct FootprintMeter<'a> {
    planner: &'a Planner,
    measurement_count: usize,
    /// Per view, the number of the last measurement that counted it.
    last_measurements: Vec<usize>,
}

impl<'a> FootprintMeter<'a> {
    pub fn new(planner: &'a Planner) -> Self {
        Self {
            planner,
            measurement_count: 0,
            last_measurements: vec![0; planner.tasks.len()],
        }
    }

    /// Returns the footprint of the tasks at `task_indices`, and of the views that they and
    /// `read_vectors` depend on.
    pub fn measure_tasks(
        &mut self,
        mut task_indices: Vec<usize>,
        read_vectors: &[Vector],
    ) -> Footprint {
        self.measurement_count += 1;
        self.push_views(read_vectors, &mut task_indices);
        let mut footprint = Footprint::default();
        while let Some(index) = task_indices.pop() {
            let task = &self.planner.tasks[index];
            footprint.vector_bytes += task.size_bytes;
            footprint.description_bytes += task.description_bytes;
            self.push_views(&task.operands, &mut task_indices);
        }
        footprint
    }

    fn push_views(&mut self, vectors: &[Vector], task_indices: &mut Vec<usize>) {
        for vector in vectors {
            let index = self.planner.producers[vector.index];
            if self.planner.tasks[index].is_view
                && self.last_measurements[index] < self.measurement_count
            {
                self.last_measurements[index] = self.measurement_count;
                task_indices.push(index);
            }
        }
    }
}
