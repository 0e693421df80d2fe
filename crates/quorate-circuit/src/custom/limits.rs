//! Refuses a program that a party could not plan, build or evaluate in bounded memory and time.
//!
//! Each check costs less than the step that it guards, and none builds a stage.

use super::typing::check_condition;
use super::{ArrayType, Definition, Operation};
use crate::ProgramError;
use crate::planner::{Planner, StagePlan};

/// The total size of all vectors, which bounds the time and the traffic of a job.
const MAX_TOTAL_BYTES: u64 = 16 << 30;
/// The same for a plan with conversions, most of whose vectors are views of bit planes.
const MAX_CONVERTED_TOTAL_BYTES: u64 = 32 << 30;
const MAX_MULTIPLICATION_COUNT: u64 = 1 << 34;
const MAX_TASK_COUNT: usize = 500_000;
const MAX_WIRE_COUNT: usize = 1 << 23;
/// A layer takes two tasks.
const MAX_CIRCUIT_LAYER_COUNT: usize = MAX_TASK_COUNT / 2;

const MAX_STAGE_COUNT: usize = 1024;
const MAX_CHECKPOINT_BYTES: u64 = 512 << 20;
const MAX_STAGE_VECTOR_BYTES: u64 = 1536 << 20;
const MAX_STAGE_DESCRIPTION_BYTES: u64 = 256 << 20;
/// The sums over all stages, in which a view counts once for each stage that reads it.
const MAX_REBUILT_VECTOR_BYTES: u64 = 128 << 30;
const MAX_REBUILT_DESCRIPTION_BYTES: u64 = 16 << 30;

const MAX_LIVE_CLEARTEXT_BYTES: usize = 2 << 30;
const MAX_TOTAL_CLEARTEXT_BYTES: usize = 32 << 30;

/// Checks what bounds the cost of planning one operation, which [`check_tasks`] sees only afterwards.
pub(super) fn check_definition(definition: &Definition) -> Result<(), ProgramError> {
    let (mut operand_count, mut wire_count, mut layer_count) = (0, 0, 0);
    for (index, operation) in definition.operations.iter().enumerate() {
        if let Operation::Concatenate { operands, .. } | Operation::Circuit { operands, .. } =
            operation
        {
            operand_count += operands.len();
        }
        if let Operation::Circuit { circuit, .. } = operation {
            let depths = circuit.compute_depths();
            wire_count += depths.len() + circuit.outputs.iter().map(Vec::len).sum::<usize>();
            layer_count += depths.into_iter().max().unwrap_or(0);
        }
        check_limit(
            "operands of concatenations and circuits",
            operand_count,
            MAX_TASK_COUNT,
        )
        .and(check_limit("wires", wire_count, MAX_WIRE_COUNT))
        .and(check_limit(
            "layers of AND gates",
            layer_count,
            MAX_CIRCUIT_LAYER_COUNT,
        ))
        .map_err(|cause| operation.build_error(index, cause))?;
    }
    Ok(())
}

/// Checks the tasks that `planner` has recorded so far.
pub(super) fn check_tasks(planner: &Planner) -> Result<(), String> {
    check_limit(
        "bytes of vectors",
        planner.get_total_size_bytes(),
        match planner.has_conversions() {
            true => MAX_CONVERTED_TOTAL_BYTES,
            false => MAX_TOTAL_BYTES,
        },
    )?;
    check_limit(
        "multiplications in matrix products",
        planner.get_multiplication_count(),
        MAX_MULTIPLICATION_COUNT,
    )?;
    check_limit(
        "vector operations",
        planner.get_task_count(),
        MAX_TASK_COUNT,
    )
}

/// Checks the stages of `plan`, one by one and together.
pub(super) fn check_stages(plan: &StagePlan) -> Result<(), String> {
    check_limit("stages", plan.get_stage_count(), MAX_STAGE_COUNT)?;
    check_limit(
        "bytes of live state",
        plan.compute_checkpoint_bytes(),
        MAX_CHECKPOINT_BYTES,
    )?;
    let (mut vector_bytes, mut description_bytes) = (0, 0);
    for footprint in plan.iter_footprints() {
        vector_bytes += footprint.vector_bytes;
        description_bytes += footprint.description_bytes;
        check_limit(
            "bytes of vectors in one stage",
            footprint.vector_bytes,
            MAX_STAGE_VECTOR_BYTES,
        )?;
        check_limit(
            "bytes to describe one stage",
            footprint.description_bytes,
            MAX_STAGE_DESCRIPTION_BYTES,
        )?;
        check_limit(
            "or more bytes of vectors in all stages",
            vector_bytes,
            MAX_REBUILT_VECTOR_BYTES,
        )?;
        check_limit(
            "or more bytes to describe all stages",
            description_bytes,
            MAX_REBUILT_DESCRIPTION_BYTES,
        )?;
    }
    Ok(())
}

/// Checks an evaluation in cleartext, which stores each array until the operation in `last_readers`.
pub(super) fn check_cleartext(types: &[ArrayType], last_readers: &[usize]) -> Result<(), String> {
    let (mut live_bytes, mut total_bytes, mut freed_bytes) = (0, 0, vec![0; types.len() + 1]);
    for (index, array_type) in types.iter().enumerate() {
        let size_bytes = array_type.get_element_count() * size_of::<i64>();
        live_bytes += size_bytes;
        total_bytes += size_bytes;
        check_limit(
            "bytes of cleartext arrays at once",
            live_bytes,
            MAX_LIVE_CLEARTEXT_BYTES,
        )?;
        freed_bytes[last_readers[index]] += size_bytes;
        live_bytes -= freed_bytes[index];
    }
    check_limit(
        "bytes of cleartext arrays",
        total_bytes,
        MAX_TOTAL_CLEARTEXT_BYTES,
    )
}

fn check_limit<Count: Ord + std::fmt::Display>(
    subject: &str,
    count: Count,
    limit: Count,
) -> Result<(), String> {
    check_condition(count <= limit, || {
        format!("the program needs {count} {subject}, expected at most {limit}")
    })
}
