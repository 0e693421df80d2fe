//! The client of bank-01 without its range check, for a list of three counterparties.

use std::sync::Arc;

use quorate_circuit::Program;
use quorate_circuit::custom::{Input, MAX_MAGNITUDE, ProgramBuilder};
use quorate_client::Job;

/// Returns `job` with a program that has the same input layout, and encodes any field element.
pub fn remove_range_check(job: &Job) -> Job {
    let mut builder = ProgramBuilder::new(["bank-01"]);
    let input = Input::new("amounts", [3], -MAX_MAGNITUDE..=MAX_MAGNITUDE).with_bank("bank-01");
    let amounts = builder.declare_input(input).unwrap();
    (builder.declare_output("amounts", amounts, ["bank-01"])).unwrap();
    let digest = job.instance.get_specification().program.digest;
    let mut job = job.clone().with_approval(digest);
    job.program = Arc::new(Program::Custom(builder.build_program().unwrap()));
    job
}
