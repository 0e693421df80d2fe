//! The Bristol Fashion importer.

use std::sync::Arc;

use quorate_circuit::custom::BooleanCircuit;

use crate::{Example, TestResult};

/// Outputs `a0 & b0`, `a1 & b1`, `!(a0 ^ a1)`, `1` and `b0`, with every kind of gate.
const CIRCUIT: &str = "6 11\r\n2 2 2 \n2 2 3\n\n4 2 0 1 2 3 6 7 MAND\n2 1 0 1 4 XOR\n\
                       1 1 1 9 EQ\n2 1 4 9 5 AND\n1 1 5 8 INV\n1 1 2 10 EQW\n\n";

#[test]
fn every_kind_of_gate_is_evaluated_over_a_broadcast_batch() -> TestResult {
    let mut example = Example::new();
    let batch = example.add_input(&[4, 2], &[0, 0, 1, 0, 0, 1, 1, 1])?;
    let single = example.add_input(&[2], &[0, 1])?;
    let circuit = Arc::new(BooleanCircuit::from_bristol(CIRCUIT)?);
    let outputs = example.builder.apply_circuit(circuit, &[batch, single])?;
    let expected: [&[i64]; 2] = [
        &[0, 0, 0, 0, 0, 1, 0, 1],
        &[1, 1, 0, 0, 1, 0, 0, 1, 0, 1, 1, 0],
    ];
    assert_eq!(example.evaluate_arrays(&outputs)?, expected);
    Ok(())
}

#[test]
fn a_malformed_file_is_refused_with_its_line() {
    for (valid, invalid, expected) in [
        ("6 11", "6 x", "line 1: \"x\" is not a number"),
        ("6 11", "6 99999999999", "line 1: 99999999999 wires"),
        ("6 11", "7 11", "its header says 7"),
        ("2 2 3", "2 2 30", "line 3: expected a count"),
        ("0 1 4 XOR", "0 5 4 XOR", "line 6: wire 5 has no value"),
        ("0 1 4 XOR", "0 1 11 XOR", "line 6: wire 11 exceeds"),
        ("0 1 4 XOR", "0 4 XOR", "line 6: expected the numbers"),
        ("XOR", "NAND", "line 6: \"NAND\""),
        ("2 10 EQW", "2 4 EQW", "wire 10 has no value"),
    ] {
        let error = BooleanCircuit::from_bristol(&CIRCUIT.replace(valid, invalid)).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
}

#[test]
fn arithmetic_beside_a_circuit_is_refused() -> TestResult {
    let mut example = Example::new();
    let bits = example.add_input(&[2], &[0, 1])?;
    let product = example.builder.multiply_arrays(bits, bits)?;
    let circuit = Arc::new(BooleanCircuit::from_bristol(CIRCUIT)?);
    let outputs = example.builder.apply_circuit(circuit, &[bits, product])?;
    let error = example.build_program(&outputs).unwrap_err().to_string();
    assert!(
        error.contains("operation 1 (multiply): a program with a circuit"),
        "{error}"
    );
    Ok(())
}
