//! Support for unit tests of circuits.

use crate::cleartext::CleartextEvaluator;
use crate::stage::{InputId, NodeId, Stage, VariableId};
use crate::{Builder, InputKind};

/// Compiles a stage that stores `value`, and returns the elements of `value` and the stage.
pub fn evaluate_value(
    mut builder: Builder,
    value: NodeId,
    inputs: &[(InputId, InputKind, &[u8])],
) -> (Vec<u64>, Stage) {
    let length = builder.get_length(value);
    builder.store_variable(VariableId(0), value);
    let stage = builder.compile_stage();
    let mut evaluator = CleartextEvaluator::default();
    for &(id, kind, data) in inputs {
        evaluator.set_input(id, kind, data);
    }
    evaluator.run_stage(stage.clone()).unwrap();
    let mut builder = Builder::new(stage.field);
    let view = builder.read_elements(VariableId(0), length);
    let views = evaluator
        .evaluate_release(&builder.compile_release(&[view]))
        .unwrap();
    (stage.field.decode_elements(&views[0]), stage)
}
