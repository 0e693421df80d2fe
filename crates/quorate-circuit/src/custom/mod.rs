//! Users' own programs over secret arrays. `docs/programs.md` is the manual.
//!
//! A [`ProgramBuilder`] records operations on whole arrays, with the broadcasting rules of NumPy,
//! and tracks the shape and the range of every array. The result is a [`CustomProgram`], which
//! [`crate::Program::Custom`] turns into a job. No operation reveals anything about its operands to the
//! parties, so the named outputs are all that a program discloses.
//!
//! ```
//! use std::collections::BTreeMap;
//!
//! use quorate_circuit::custom::{BankInput, Input, ProgramBuilder};
//!
//! let mut builder = ProgramBuilder::new(["bank-01", "bank-02", "bank-03"]);
//! // Every bank supplies two exposures, so this array has the shape [3, 2].
//! let exposures = builder.declare_input(Input::new("exposure", [2], 0..=1_000_000))?;
//! let totals = builder.sum_axes(exposures, &[0])?;
//! let limit = builder.create_scalar(500)?;
//! let is_breached = builder.test_greater(totals, limit)?;
//! builder.declare_output("is_breached", is_breached, ["risk-desk"])?;
//! let program = builder.build_program()?;
//!
//! let input = |values: [i64; 2]| BankInput::from([("exposure".to_owned(), values.to_vec())]);
//! let inputs = BTreeMap::from([(0, input([100, 1])), (1, input([450, 2])), (2, input([0, 3]))]);
//! assert_eq!(program.evaluate_outputs(&inputs)?[0].values, [1, 0]);
//! # Ok::<(), quorate_circuit::ProgramError>(())
//! ```

mod array_type;
mod boolean;
mod boolean_lowering;
mod bristol;
mod builder;
mod definition;
mod division_typing;
mod exchange;
mod file;
mod filtered;
mod generator;
mod limits;
mod list;
mod lowering;
mod plans;
mod program;
mod reference;
mod report_inputs;
mod shape;
mod typing;
mod unproven_inputs;

pub use array_type::ArrayType;
pub use boolean::{BooleanCircuit, Gate, MAX_GATE_COUNT};
pub use builder::ProgramBuilder;
pub use definition::{
    Array, BinaryOperator, Definition, Input, Notation, Operation, Output, Reduction,
};
pub use exchange::{BankInput, OutputArray};
pub(crate) use filtered::FilteredPlan;
pub use generator::{generate_extended_program, generate_input, generate_program};
pub use list::{
    ListAxis, ListColumn, ListContent, ListGroups, ListOperation, OutputLabels, ProgramList,
    RankFormula,
};
pub use program::{CustomProgram, MAX_OPERATION_COUNT};
pub use report_inputs::ReportInputs;
pub use shape::MAX_ELEMENT_COUNT;

pub use crate::integer::MAX_MAGNITUDE;
