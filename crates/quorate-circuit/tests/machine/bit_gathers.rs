//! Gathers from a vector of bits that is stored with two elements per byte.

use quorate_circuit::cleartext::CleartextEvaluator;
use quorate_circuit::stage::{NodeId, Translation, VariableId};
use quorate_circuit::{Builder, InputKind};
use quorate_math::Field;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::generator::INPUT;

/// Longer than the sources that gathers read with one element per byte.
const LENGTH: usize = 200_000;

/// Asserts that `gather_bits` yields the bits of a random input at `indices`.
fn assert_gathered_bits(
    indices: impl IntoIterator<Item = usize>,
    gather_bits: impl FnOnce(&mut Builder, NodeId) -> NodeId,
) {
    let input = Field::Binary.sample_vector(LENGTH / 8, &mut ChaCha8Rng::seed_from_u64(1));
    let mut builder = Builder::new(Field::Binary);
    let bits = builder.read_input(INPUT, 0, LENGTH);
    let gathered = gather_bits(&mut builder, bits);
    builder.reveal_value(gathered);
    let mut evaluator = CleartextEvaluator::default();
    evaluator.set_input(INPUT, InputKind::Bits, &input);
    evaluator
        .run_stage(builder.compile_stage())
        .expect("a valid stage");
    let get_bit = |bytes: &[u8], index: usize| bytes[index / 8] >> (index % 8) & 1;
    for (position, index) in indices.into_iter().enumerate() {
        assert_eq!(
            get_bit(&evaluator.get_revealed()[0], position),
            get_bit(&input, index),
            "element {position}"
        );
    }
}

#[test]
fn bit_planes_and_broadcasts_have_the_elements_of_their_view() {
    for (offset, row_count, column_count, stride) in [
        (7, 1, LENGTH / 8, 8),
        (14, 1, LENGTH / 8 - 1, 8),
        (3, 5, 6, 8),
        (3, 5, 7, 8),
        (2, 9, 4, 0),
        (LENGTH - 1, 1, 33, 0),
    ] {
        let indices = (0..row_count * column_count)
            .map(|index| offset + index / column_count * 1001 + index % column_count * stride);
        assert_gathered_bits(indices, |builder, bits| {
            builder.gather_strided(bits, offset, &[(row_count, 1001), (column_count, stride)])
        });
    }
}

#[test]
fn long_runs_at_any_offset_have_the_elements_of_their_view() {
    for (offset, run_length, stride) in [
        (0, 1024, 2048),
        (8, 515, 1024),
        (2, 600, 0),
        (5, 40_003, 40_006),
    ] {
        let view =
            (0..4).flat_map(|run| (0..run_length).map(move |index| offset + run * stride + index));
        assert_gathered_bits(view.clone().chain(16..19).chain(view), |builder, bits| {
            let view = builder.gather_strided(bits, offset, &[(4, stride), (run_length, 1)]);
            let separator = builder.gather_strided(bits, 16, &[(3, 1)]);
            builder.concatenate_values(&[view, separator, view])
        });
    }
}

#[test]
fn a_translation_adds_the_digit_of_each_column_to_its_values() {
    let (column_count, columns) = (100, Vec::from_iter((0..100).rev().chain([7, 7, 0])));
    let get_offset = |column: usize| column * 40_503;
    let get_index = |value: usize, column: usize| {
        (value ^ get_offset(column) >> 6 & 31) * column_count + column
    };
    let indices = (0..32).flat_map(|value| {
        columns
            .iter()
            .map(move |&column| get_index(value, column as usize))
    });
    assert_gathered_bits(indices, |builder, bits| {
        let table = builder.gather_strided(bits, 0, &[(32 * column_count, 1)]);
        let offsets = (0..2).flat_map(|byte| {
            (0..column_count).map(move |column| get_offset(column).to_le_bytes()[byte])
        });
        let offsets = builder.create_literal(offsets.collect());
        let translation = Translation {
            bits: 6..11,
            columns: columns.clone().into(),
        };
        builder.translate_columns(table, offsets, translation)
    });
}

#[test]
fn a_list_and_a_list_of_it_have_the_listed_elements() {
    let indices = [LENGTH - 1, 0, 77, 76, 77, 150_001, 4, 9, 31, 1000, 12];
    let gather_bits = |builder: &mut Builder, bits| {
        builder.gather_list(bits, indices.map(|index| index as u32).into())
    };
    assert_gathered_bits(indices, gather_bits);
    assert_gathered_bits(indices.into_iter().rev(), |builder, bits| {
        let listed = gather_bits(builder, bits);
        builder.gather_list(listed, (0..indices.len() as u32).rev().collect())
    });
}

#[test]
fn a_variable_with_a_mask_of_bytes_cannot_be_read_as_bits() {
    let mut evaluator = CleartextEvaluator::default();
    let mut builder = Builder::new(Field::Binary);
    let bytes = builder.read_prepared_mask(0, 8, false);
    builder.store_variable(VariableId(0), bytes);
    evaluator
        .run_stage(builder.compile_stage())
        .expect("a valid stage");
    let mut builder = Builder::new(Field::Binary);
    let bits = builder.read_bits(VariableId(0), 8);
    builder.reveal_value(bits);
    let error = evaluator
        .run_stage(builder.compile_stage())
        .expect_err("an invalid stage");
    assert!(error.to_string().contains("variable 0"), "{error}");
}
