//! Random programs and inputs, for property tests, the simulator and fault injection.

use std::sync::Arc;

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::{
    Array, BankInput, BinaryOperator, BooleanCircuit, CustomProgram, Gate, Input, Operation,
    ProgramBuilder, Reduction,
};
use crate::ProgramError;

const OPERATORS: [BinaryOperator; 11] = {
    use BinaryOperator::*;
    [
        Add,
        Subtract,
        Multiply,
        Less,
        LessOrEqual,
        Greater,
        GreaterOrEqual,
        Equal,
        NotEqual,
        Minimum,
        Maximum,
    ]
};

/// Larger arrays are not used as operands, which keeps the programs quick.
const MAX_OPERAND_ELEMENT_COUNT: usize = 64;

/// Returns a small program with about `operation_count` operations, in either domain. Each of
/// `banks` has an input, each input has a default, and all outputs go to `recipient`.
pub fn generate_program(
    banks: &[String],
    recipient: &str,
    operation_count: usize,
    rng: &mut impl Rng,
) -> Result<CustomProgram, ProgramError> {
    let mut builder = ProgramBuilder::new(banks);
    let outputs = match rng.random_ratio(1, 5) {
        true => add_circuit(&mut builder, banks, 20 * operation_count, rng)?,
        false => add_arithmetic(&mut builder, banks, operation_count, draw_operation, rng)?,
    };
    finish_program(builder, outputs, recipient)
}

/// Like [`generate_program`], over the integers, and also with the operations that release 0.3.0 lacks.
/// Tests of that release depend on the programs of each seed, so those never have them.
pub fn generate_extended_program(
    banks: &[String],
    recipient: &str,
    operation_count: usize,
    rng: &mut impl Rng,
) -> Result<CustomProgram, ProgramError> {
    let mut builder = ProgramBuilder::new(banks);
    let outputs = add_arithmetic(
        &mut builder,
        banks,
        operation_count,
        draw_extended_operation,
        rng,
    )?;
    finish_program(builder, outputs, recipient)
}

fn finish_program(
    mut builder: ProgramBuilder,
    outputs: Vec<Array>,
    recipient: &str,
) -> Result<CustomProgram, ProgramError> {
    for (index, array) in outputs.into_iter().enumerate() {
        builder.declare_output(&format!("output_{index}"), array, [recipient])?;
    }
    builder.build_program()
}

/// Returns arrays for the inputs of the zero-based `bank`, with many extreme and equal elements.
pub fn generate_input(program: &CustomProgram, bank: usize, rng: &mut impl Rng) -> BankInput {
    let generate_array = |input: &Input| {
        let values =
            (0..input.get_element_count()).map(|_| draw_value(input.minimum, input.maximum, rng));
        (input.name.clone(), values.collect())
    };
    program.iter_inputs(bank).map(generate_array).collect()
}

fn draw_value(minimum: i64, maximum: i64, rng: &mut impl Rng) -> i64 {
    match rng.random_range(0..6) {
        0 => minimum,
        1 => maximum,
        2 => rng.random_range(-2..=2).clamp(minimum, maximum),
        _ => rng.random_range(minimum..=maximum),
    }
}

fn draw_input(name: &str, shape: Vec<usize>, rng: &mut impl Rng) -> Input {
    let bit_count = *[1, 3, 8, 20, 29, 54, 58].choose(rng).unwrap_or(&1);
    let limit = rng.random_range(1 << (bit_count - 1)..1 << bit_count);
    let minimum = *[0, -limit, limit / 2].choose(rng).unwrap_or(&0);
    Input::new(name, shape, minimum..=limit).with_default(draw_value(minimum, limit, rng))
}

fn draw_item<T: Clone>(items: &[T], rng: &mut impl Rng) -> T {
    items[rng.random_range(0..items.len())].clone()
}

fn add_arithmetic<Generator: Rng>(
    builder: &mut ProgramBuilder,
    banks: &[String],
    operation_count: usize,
    draw_operation: fn(
        &ProgramBuilder,
        &[Array],
        &mut Generator,
    ) -> Result<Operation, ProgramError>,
    rng: &mut Generator,
) -> Result<Vec<Array>, ProgramError> {
    let (rows, columns) = (rng.random_range(1..=4), rng.random_range(1..=5));
    let shapes = [
        vec![],
        vec![columns],
        vec![rows, 1],
        vec![rows, columns],
        vec![columns, rows],
    ];
    let mut arrays = vec![
        builder.read_presence()?,
        builder.declare_input(draw_input("common", vec![columns], rng))?,
    ];
    for index in 0..3 {
        let input = draw_input(&format!("input_{index}"), draw_item(&shapes, rng), rng);
        arrays.push(builder.declare_input(input.with_bank(&draw_item(banks, rng)))?);
    }
    let values = Vec::from_iter((0..columns).map(|_| rng.random_range(-9..=9)));
    arrays.extend([
        builder.create_constant([columns], values)?,
        builder.create_scalar(rng.random_range(-9..=9))?,
    ]);
    let leaf_count = arrays.len();
    while arrays.len() < leaf_count + operation_count {
        // The builder refuses operations with mismatched shapes or a possible overflow.
        let operation = draw_operation(builder, &arrays, rng)?;
        if let Ok(array) = builder.push_operation(operation)
            && builder.get_type(array)?.get_element_count() <= MAX_OPERAND_ELEMENT_COUNT
        {
            arrays.push(array);
        }
    }
    let mut outputs = vec![arrays[arrays.len() - 1]];
    outputs.extend(arrays.into_iter().filter(|_| rng.random_ratio(1, 3)));
    Ok(outputs)
}

fn draw_operation(
    builder: &ProgramBuilder,
    arrays: &[Array],
    rng: &mut impl Rng,
) -> Result<Operation, ProgramError> {
    // Recent arrays are preferred, which makes programs deep.
    let recent = &arrays[arrays.len() - 3..];
    let [operand, other, third] =
        [[recent, arrays][rng.random_range(0..2)], arrays, arrays].map(|pool| draw_item(pool, rng));
    let shape = &builder.get_type(operand)?.shape;
    let axis = rng.random_range(0..shape.len().max(1));
    let length = shape.get(axis).copied().unwrap_or(1);
    let mut axes = Vec::from_iter(0..shape.len());
    axes.shuffle(rng);
    let count = rng.random_range(1..=length);
    Ok(match rng.random_range(0..27) {
        0..8 => Operation::Binary {
            operator: draw_item(&OPERATORS, rng),
            left: operand,
            right: other,
        },
        8..10 => Operation::Binary {
            operator: BinaryOperator::Multiply,
            left: other,
            right: operand,
        },
        10..12 => Operation::Select {
            condition: operand,
            if_true: other,
            if_false: third,
        },
        12 => Operation::Divide {
            operand,
            divisor: 1 << rng.random_range(0..60),
        },
        13 => Operation::Divide {
            operand,
            divisor: (rng.random_range(0..1 << 59) >> rng.random_range(0..59)) + 1,
        },
        14..16 => Operation::MatrixProduct {
            left: operand,
            right: other,
        },
        16..18 => {
            axes.truncate(rng.random_range(1..=2));
            let reduction = draw_item(
                &[
                    Reduction::Sum,
                    Reduction::Sum,
                    Reduction::Minimum,
                    Reduction::Maximum,
                ],
                rng,
            );
            Operation::Reduce {
                reduction,
                operand,
                axes,
            }
        }
        18 => Operation::TopKMask { operand, count },
        19 => Operation::TopKValues { operand, count },
        20 => Operation::TopKIndices { operand, count },
        21 => Operation::Reshape {
            operand,
            shape: vec![shape.iter().product()],
        },
        22 => Operation::Broadcast {
            operand,
            shape: builder.get_type(other)?.shape.clone(),
        },
        23 => Operation::Transpose { operand, axes },
        24 => Operation::Slice {
            operand,
            axis,
            start: rng.random_range(0..count),
            end: count,
            step: rng.random_range(1..=2),
        },
        25 => Operation::Take {
            operand,
            axis,
            indices: (0..count).map(|_| rng.random_range(0..length)).collect(),
        },
        _ => Operation::Concatenate {
            operands: vec![operand, other],
            axis,
        },
    })
}

fn draw_extended_operation(
    builder: &ProgramBuilder,
    arrays: &[Array],
    rng: &mut impl Rng,
) -> Result<Operation, ProgramError> {
    let recent = &arrays[arrays.len() - 3..];
    let [operand, other] = [recent, arrays].map(|pool| draw_item(pool, rng));
    let [operand, other] = draw_item(&[[operand, other], [other, operand]], rng);
    let shape = &builder.get_type(operand)?.shape;
    let axis = rng.random_range(0..shape.len().max(1));
    let [axis_length, row_length] =
        [shape.get(axis), shape.last()].map(|length| *length.unwrap_or(&1));
    let count = rng.random_range(1..=row_length);
    Ok(match rng.random_range(0..16) {
        0 => Operation::Remainder {
            operand,
            divisor: draw_magnitude(59, rng),
        },
        1..3 => Operation::Quotient {
            dividend: operand,
            divisor: other,
            factor: draw_magnitude(30, rng),
            limit: rng.random::<bool>().then(|| draw_magnitude(40, rng)),
        },
        3 => Operation::Modulo {
            dividend: operand,
            divisor: other,
        },
        4 => Operation::RowTopKValues { operand, count },
        5 => Operation::RowTopKIndices { operand, count },
        6 => Operation::OrderStatistics {
            operand,
            ranks: (0..count)
                .map(|_| rng.random_range(0..row_length))
                .collect(),
        },
        7..10 => Operation::TakeAlongAxis {
            operand,
            indices: other,
        },
        10 => Operation::SumByIndex {
            operand,
            axis,
            indices: (0..axis_length)
                .map(|_| rng.random_range(0..axis_length))
                .collect(),
        },
        _ => draw_operation(builder, arrays, rng)?,
    })
}

/// Returns a positive number of a random size, up to `2^max_bit_count`.
fn draw_magnitude(max_bit_count: u32, rng: &mut impl Rng) -> i64 {
    (rng.random_range(0..1 << max_bit_count) >> rng.random_range(0..max_bit_count)) + 1
}

fn add_circuit(
    builder: &mut ProgramBuilder,
    banks: &[String],
    gate_count: usize,
    rng: &mut impl Rng,
) -> Result<Vec<Array>, ProgramError> {
    let input_widths = vec![rng.random_range(1..=9), rng.random_range(1..=9)];
    let common = Input::new("common", [input_widths[0]], 0..=1).with_default(0);
    let single = Input::new(
        "single",
        [rng.random_range(1..=3), 1, input_widths[1]],
        0..=1,
    );
    let single = single.with_bank(&draw_item(banks, rng)).with_default(1);
    let operands = [
        builder.declare_input(common)?,
        builder.declare_input(single)?,
    ];
    let first_gate = (input_widths[0] + input_widths[1]) as u32;
    let wire_count = first_gate + gate_count as u32;
    let draw_gate = |wire: u32| {
        let (recent, any) = (
            rng.random_range(wire.saturating_sub(3)..wire),
            rng.random_range(0..wire),
        );
        match rng.random_range(0..32) {
            0 => Gate::Constant(rng.random()),
            1..5 => Gate::Not(recent),
            5..20 => Gate::Xor(recent, any),
            _ => Gate::And(recent, any),
        }
    };
    let gates = (first_gate..wire_count).map(draw_gate).collect();
    let outputs = vec![
        vec![wire_count - 1],
        (0..12).map(|_| rng.random_range(0..wire_count)).collect(),
    ];
    builder.apply_circuit(
        Arc::new(BooleanCircuit {
            input_widths,
            gates,
            outputs,
        }),
        &operands,
    )
}
