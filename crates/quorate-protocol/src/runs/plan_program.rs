//! The programs that start with a conversion of their plan's inputs.

use std::sync::Arc;

use quorate_api::plan::Plan;
use quorate_circuit::Program;
use quorate_circuit::report::ReportParameters;
use quorate_types::roster::Roster;

use crate::migration::bit_inputs::find_converting_program;

/// Returns the program that runs in place of `program`, if that cannot read the inputs of `plan` as they are.
pub(super) fn find_plan_program(
    program: &Program,
    plan: &Plan,
    roster: &Roster,
) -> Option<Arc<Program>> {
    let report = program.get_report()?;
    let Some(rule) = report.holder_rule else {
        return find_converting_program(program, plan, roster);
    };
    Some(Arc::new(Program::Report(ReportParameters {
        holder_batch_count: Some(rule.count_batches(&plan.get_included_banks())?),
        ..report.clone()
    })))
}
