//! Malformed stages are refused with their cause.

use quorate_circuit::InputKind;
use quorate_circuit::cleartext::{CleartextError, CleartextEvaluator};
use quorate_circuit::machine::{Defect, StageError, Subject};
use quorate_circuit::stage::{
    Encoding, Indices, Masking, Node, NodeId, Opening, OpeningId, Operation, Stage, Term,
    Translation, VariableId,
};
use quorate_math::Field;

use crate::generator::INPUT;

const SECRET: NodeId = NodeId(0);
const ADDED: NodeId = NodeId(1);

/// Returns a stage that squares eight input bits, with `operation` as an unused second node.
fn build_stage(operation: Operation) -> Stage {
    let nodes = [
        Operation::Input {
            source: INPUT,
            offset: 0,
        },
        operation,
    ];
    Stage {
        field: Field::Binary,
        nodes: nodes
            .map(|operation| Node {
                length: 8,
                operation,
            })
            .to_vec(),
        openings: vec![Opening {
            round: 0,
            length: 8,
            terms: vec![Term::Product(SECRET, SECRET)],
            encoding: Encoding::Bits,
            masking: Masking::Fresh,
        }],
        zero_assertions: Vec::new(),
        outputs: vec![(VariableId(0), OpeningId(0))],
        retained: Vec::new(),
    }
}

#[test]
fn malformed_nodes_are_refused() {
    let gather = |indices| Operation::Gather {
        source: SECRET,
        indices,
    };
    let cases = [
        (Operation::Constant(256), Defect::Scalar(256)),
        (
            Operation::Literal(vec![0; 7].into()),
            Defect::Length {
                actual: 7,
                expected: 8,
            },
        ),
        (Operation::Mask(OpeningId(1)), Defect::UndefinedOpening(1)),
        (
            Operation::Sum(vec![Term::Scaled(1, ADDED)]),
            Defect::UndefinedNode(1),
        ),
        (
            Operation::Sum(vec![Term::Product(SECRET, SECRET)]),
            Defect::SecretProduct,
        ),
        (
            Operation::Concatenate(vec![SECRET; 2]),
            Defect::Length {
                actual: 8,
                expected: 16,
            },
        ),
        (
            Operation::SumAxis {
                source: SECRET,
                count: 1,
                inner: 3,
            },
            Defect::Length {
                actual: 8,
                expected: 6,
            },
        ),
        (
            gather(Indices::List([8; 8].into())),
            Defect::IndexOutOfRange(8),
        ),
        (
            gather(Indices::Strided {
                offset: 1,
                axes: vec![(8, 1)],
            }),
            Defect::IndexOutOfRange(8),
        ),
        (
            gather(Indices::Strided {
                offset: 1,
                axes: vec![(8, usize::MAX)],
            }),
            Defect::IndexOutOfRange(8),
        ),
    ];
    for (operation, defect) in cases {
        assert_eq!(
            build_stage(operation).validate_graph(),
            Err(StageError::Node(1, defect))
        );
    }
}

#[test]
fn a_translation_needs_public_offsets_and_operands_that_cover_it() {
    for (offsets, bits, columns, is_valid) in [
        (ADDED, 30..32, &[1, 0][..], true),
        (SECRET, 30..32, &[1, 0], false),
        (ADDED, 31..33, &[1, 0], false),
        (ADDED, 0..2, &[2, 0], false),
        (ADDED, 0..2, &[0], false),
        (ADDED, 0..0, &[0; 8], false),
        (ADDED, 0..64, &[0; 8], false),
    ] {
        let translation = Translation {
            bits,
            columns: columns.into(),
        };
        let operation = Operation::Translate {
            table: SECRET,
            offsets,
            translation,
        };
        let mut stage = build_stage(Operation::Constant(0));
        stage.nodes.push(Node {
            length: 8,
            operation,
        });
        let expected = (!is_valid).then_some(StageError::Node(2, Defect::Translation));
        assert_eq!(
            stage.validate_graph().err(),
            expected,
            "{:?}",
            stage.nodes[2]
        );
    }
}

#[test]
fn malformed_openings_and_outputs_are_refused() {
    let assert_refused = |change: fn(&mut Stage), error| {
        let mut stage = build_stage(Operation::Opened(OpeningId(0)));
        assert_eq!(stage.validate_graph(), Ok(()));
        change(&mut stage);
        assert_eq!(stage.validate_graph(), Err(error));
    };
    assert_refused(|stage| stage.openings.clear(), StageError::NoOpening);
    assert_refused(
        |stage| stage.openings[0].round = 1,
        StageError::Opening(0, Defect::RoundOrder(1)),
    );
    assert_refused(
        |stage| stage.openings[0].terms.push(Term::Scaled(1, ADDED)),
        StageError::Opening(0, Defect::RoundDependency(0)),
    );
    assert_refused(
        |stage| stage.field = Field::Prime,
        StageError::Opening(0, Defect::Encoding(Encoding::Bits)),
    );
    assert_refused(
        |stage| stage.openings[0].masking = Masking::Revealed,
        StageError::Output(Defect::RevealedMask(0)),
    );
    assert_refused(
        |stage| stage.retained.push(VariableId(0)),
        StageError::Output(Defect::DuplicateVariable(0)),
    );
}

#[test]
fn cleartext_evaluation_reports_what_the_check_would_refuse() {
    let run_stage = |stage, input: &[u8]| {
        let mut evaluator = CleartextEvaluator::default();
        evaluator.set_input(INPUT, InputKind::Bits, input);
        evaluator.run_stage(stage)
    };
    let mut stage = build_stage(Operation::Constant(2));
    stage.zero_assertions.push(SECRET);
    assert_eq!(run_stage(stage.clone(), &[0]), Ok(()));
    assert_eq!(
        run_stage(stage.clone(), &[4]),
        Err(CleartextError::Check(0, Subject::Assertion(0)))
    );
    assert_eq!(
        run_stage(stage.clone(), &[]),
        Err(CleartextError::Stage(
            0,
            StageError::Node(0, Defect::MissingInput(INPUT))
        ))
    );
    stage.openings[0].terms.push(Term::Scaled(1, ADDED));
    assert_eq!(
        run_stage(stage, &[0]),
        Err(CleartextError::Check(0, Subject::Opening(OpeningId(0))))
    );
}
