use quorate_math::{Field, MatrixShape};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::Builder;
use crate::InputKind;
use crate::stage::{Encoding, InputId, NodeId, Term};
use crate::testing::evaluate_value;

const SOURCE: InputId = InputId::from_bank(0, 0);

/// Every vector of a random program is a 2 x 2 matrix.
const LENGTH: usize = 4;
const SHAPE: MatrixShape = MatrixShape {
    batch_count: 1,
    row_count: 2,
    inner_count: 2,
    column_count: 2,
};

/// A vector in the builder, and its expected elements.
type Tracked = (NodeId, [u64; LENGTH]);

fn create_random_term(
    field: Field,
    [(left, x), (right, y)]: [Tracked; 2],
    rng: &mut ChaCha8Rng,
) -> (Term, [u64; LENGTH]) {
    let multiply = |left, right| field.multiply_elements(left, right);
    match rng.random_range(0..5) {
        0 => (
            Term::Product(left, right),
            std::array::from_fn(|i| multiply(x[i], y[i])),
        ),
        1 => {
            let get_cell = |i: usize| {
                field.add_elements(multiply(x[i & 2], y[i & 1]), multiply(x[i | 1], y[i | 2]))
            };
            (
                Term::MatrixProduct(left, right, SHAPE),
                std::array::from_fn(get_cell),
            )
        }
        _ => {
            let scalar = if rng.random_ratio(1, 8) {
                rng.random_range(0..field.get_order())
            } else {
                1
            };
            (
                Term::Scaled(scalar, left),
                x.map(|element| multiply(scalar, element)),
            )
        }
    }
}

fn create_random_value(
    builder: &mut Builder,
    field: Field,
    values: &[Tracked],
    rng: &mut ChaCha8Rng,
) -> Tracked {
    let choose_operands = |rng: &mut ChaCha8Rng| {
        [4, values.len()].map(|window| values[values.len() - 1 - rng.random_range(0..window)])
    };
    let mut operands = choose_operands(rng);
    operands.rotate_left(rng.random_range(0..2));
    let [(left, x), (right, y)] = operands;
    match rng.random_range(0..8) {
        0 => (
            builder.gather_strided(left, 0, &[(2, 1), (2, 2)]),
            [x[0], x[2], x[1], x[3]],
        ),
        1 => {
            let joined = builder.concatenate_values(&[left, right]);
            (
                builder.gather_list(joined, [7, 0, 2, 2].into()),
                [y[3], x[0], x[2], x[2]],
            )
        }
        2 => {
            let joined = builder.concatenate_values(&[left, right]);
            (
                builder.sum_axis(joined, 2, LENGTH),
                std::array::from_fn(|i| field.add_elements(x[i], y[i])),
            )
        }
        _ => {
            let (mut terms, mut sum) = (Vec::new(), [0; LENGTH]);
            for _ in 0..rng.random_range(1..4) {
                let (term, elements) = create_random_term(field, operands, rng);
                terms.push(term);
                sum = std::array::from_fn(|i| field.add_elements(sum[i], elements[i]));
                operands = choose_operands(rng);
            }
            (builder.sum_terms(LENGTH, terms), sum)
        }
    }
}

#[test]
fn random_programs_equal_direct_evaluation_in_both_fields() {
    for (field, seed) in [Field::Binary, Field::Prime]
        .into_iter()
        .flat_map(|field| (0..500).map(move |seed| (field, seed)))
    {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let limit = if field == Field::Binary {
            2
        } else {
            field.get_order()
        };
        let [x, y, public]: [[u64; LENGTH]; 3] =
            std::array::from_fn(|_| std::array::from_fn(|_| rng.random_range(0..limit)));
        let secret = [x, y].concat();
        let (kind, data) = match field {
            Field::Binary => (
                InputKind::Bits,
                vec![
                    secret
                        .iter()
                        .rev()
                        .fold(0, |byte, &bit| byte << 1 | bit as u8),
                ],
            ),
            Field::Prime => (InputKind::Integers, field.encode_elements(&secret)),
        };
        let mut builder = Builder::new(field);
        let mut values = vec![
            (builder.create_constant(1, LENGTH), [1; LENGTH]),
            (
                builder.create_literal(field.encode_elements(&public).into()),
                public,
            ),
            (builder.read_input(SOURCE, 0, LENGTH), x),
            (builder.read_input(SOURCE, LENGTH, LENGTH), y),
        ];
        for _ in 0..rng.random_range(1..40) {
            values.push(create_random_value(&mut builder, field, &values, &mut rng));
        }
        let (results, expected): (Vec<_>, Vec<_>) =
            values[values.len() - 3..].iter().copied().unzip();
        let result = builder.concatenate_values(&results);
        let (elements, _) = evaluate_value(builder, result, &[(SOURCE, kind, &data)]);
        assert_eq!(elements, expected.concat(), "{field:?}, seed {seed}");
    }
}

#[test]
fn chain_of_products_takes_two_layers_per_round_and_one_opening_per_layer() {
    let field = Field::Prime;
    for layer_count in 1..=9usize {
        let mut builder = Builder::new(field);
        let input = builder.read_input(SOURCE, 0, 1);
        let result = (0..layer_count).fold(input, |value, _| builder.multiply_values(value, value));
        let data = field.encode_elements(&[3]);
        let (elements, stage) =
            evaluate_value(builder, result, &[(SOURCE, InputKind::Integers, &data)]);
        assert_eq!(elements, [field.raise_to_power(3, 1 << layer_count)]);
        assert_eq!(
            (stage.get_round_count(), stage.openings.len()),
            (layer_count / 2 + 1, layer_count)
        );
    }
}

#[test]
fn sum_of_products_is_one_opening_and_unused_products_are_none() {
    let mut builder = Builder::new(Field::Binary);
    let [a, b, c] = [0, 1, 2].map(|offset| builder.read_input(SOURCE, offset, 1));
    let zero = builder.create_constant(0, 1);
    let products = [(a, b), (b, c), (a, c), (a, zero)]
        .map(|(left, right)| builder.multiply_values(left, right));
    builder.multiply_values(products[0], products[1]);
    let majority = builder.add_values(&products);
    let (elements, stage) =
        evaluate_value(builder, majority, &[(SOURCE, InputKind::Bits, &[0b101])]);
    assert_eq!(elements, [1]);
    assert_eq!((stage.openings.len(), stage.nodes.len()), (1, 3));
    assert_eq!(
        (stage.openings[0].encoding, stage.openings[0].terms.len()),
        (Encoding::Bits, 3)
    );
}

#[test]
fn a_delayed_value_is_multiplied_in_the_given_round_with_the_same_result() {
    let (mut builder, source) = (Builder::new(Field::Prime), InputId::from_bank(0, 0));
    let input = builder.read_input(source, 0, 2);
    let square = builder.multiply_values(input, input);
    let delayed = builder.delay_value(input, 1);
    let delayed_square = builder.multiply_values(delayed, delayed);
    let product = builder.multiply_values(square, delayed_square);
    let elements = Field::Prime.encode_elements(&[2, 3]);
    let inputs = [(source, InputKind::Integers, &elements[..])];
    let (values, stage) = evaluate_value(builder, product, &inputs);
    assert_eq!(values, [16, 81]);
    let rounds: Vec<_> = stage.openings.iter().map(|opening| opening.round).collect();
    assert_eq!(rounds, [0, 1, 2]);
}
