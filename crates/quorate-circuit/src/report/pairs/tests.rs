use quorate_math::Field;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::cleartext::CleartextEvaluator;
use crate::gadgets::pack_planes;
use crate::report::selection::read_bits;

/// Returns keys that share a prefix of any length, so that each digit decides some pairs.
fn generate_keys(shape: &PairShape, rng: &mut ChaCha8Rng) -> Vec<u128> {
    let mut key: u128 = rng.random();
    let generate_key = |_| {
        key ^= rng.random::<u128>() % (1 << rng.random_range(0..=shape.key_bit_count));
        key % (1 << shape.key_bit_count)
    };
    (0..shape.key_count).map(generate_key).collect()
}

/// Asserts that each batch of `shape` orders `partitions` in two rounds, and returns what they publish.
/// The keys do not depend on `seed`.
fn assert_ordered(
    shape: &PairShape,
    digit_count: usize,
    partitions: &Partitions,
    seed: u32,
) -> Vec<u8> {
    let mut rng = ChaCha8Rng::seed_from_u64(digit_count as u64);
    let (keys, pair_count) = (
        generate_keys(shape, &mut rng),
        partitions.count_comparisons(),
    );
    let ties = Vec::from_iter((0..pair_count).map(|_| shape.has_low_results && rng.random()));
    let comparator = PairComparator {
        chain: Chain::new(digit_count, shape.has_low_results),
        ..PairComparator::new(shape.clone(), Namespace::SAMPLE_PAIRS)
    };
    let read_masks = |builder: &mut Builder| {
        let bits = 0..shape.key_bit_count as u32;
        Vec::from_iter(bits.map(|bit| builder.read_prepared_mask(bit, shape.key_count, true)))
    };
    let (mut builder, mut evaluator) = (Builder::new(Field::Binary), CleartextEvaluator::default());
    evaluator.set_preparation_seed(seed);
    let masks = read_masks(&mut builder);
    let low_results = builder.create_literal(ties.iter().map(|&bit| u8::from(bit)).collect());
    comparator.prepare_tables(
        &mut builder,
        &masks,
        shape.has_low_results.then_some(low_results),
    );
    let stage = builder.compile_stage();
    let outputs = (stage.outputs.iter()).map(|(_, id)| stage.openings[id.0 as usize].length);
    assert_eq!(
        outputs.sum::<usize>().div_ceil(8),
        comparator.get_size_bytes()
    );
    evaluator.run_stage(stage).unwrap();

    let (mut builder, variable) = (Builder::new(Field::Binary), crate::stage::VariableId(0));
    let masks = read_masks(&mut builder);
    let masks = pack_planes(&mut builder, &masks);
    let bytes =
        (0..masks.len()).flat_map(|byte| keys.iter().map(move |key| key.to_le_bytes()[byte]));
    let bytes = builder.create_literal(bytes.collect());
    let (masks, length) = (
        builder.concatenate_values(&masks),
        builder.get_length(bytes),
    );
    let published = builder.publish_masked(bytes, masks);
    builder.store_published(variable, published);
    comparator.retain_tables(&mut builder);
    evaluator.run_stage(builder.compile_stage()).unwrap();

    let [left, right] = (partitions.list_operands()).map(|indices| {
        indices
            .into_iter()
            .map(|index| keys[partitions.rows[index as usize] as usize])
    });
    let expected =
        (left.zip(right).zip(ties)).map(|((left, right), tie)| (left, tie) > (right, false));
    let expected = Vec::from_iter(expected);
    let run_batch = |batch: usize| {
        let mut builder = Builder::new(Field::Binary);
        let published = builder.read_published(variable, length);
        let results = comparator.compare_keys(&mut builder, published, partitions, batch);
        builder.reveal_value(results);
        builder.retain_variable(variable);
        comparator.retain_digits(&mut builder);
        comparator.retain_batches(&mut builder, batch + 1);
        let stage = builder.compile_stage();
        assert_eq!(stage.get_round_count(), 2, "{comparator:?}");
        evaluator.run_stage(stage).unwrap();
        let results = read_bits(&evaluator.get_revealed()[2 + batch], pair_count).unwrap();
        assert!(results.eq(expected.iter().copied()), "{comparator:?}");
        evaluator.get_published().to_vec()
    };
    (0..shape.batches.len()).flat_map(run_batch).collect()
}

#[test]
fn all_pairs_are_ordered_and_equal_keys_get_their_prepared_result() {
    let partitions = Partitions::list_all_pairs(90);
    let count = partitions.count_comparisons();
    for digit_count in 1..Chain::MAX_POSITION_COUNT {
        let shape = PairShape {
            key_count: 90,
            key_bit_count: 2 * digit_count + 1,
            has_low_results: true,
            batches: vec![PairBatch {
                prepared_count: count,
                capacity: count,
            }],
        };
        assert_ordered(&shape, digit_count, &partitions, 0);
    }
}

#[test]
fn buckets_are_ordered_in_two_rounds_with_any_share_of_prepared_pairs() {
    let mut rows = Vec::from_iter(0..300);
    rows.shuffle(&mut ChaCha8Rng::seed_from_u64(1));
    rows.truncate(250);
    rows[..200].sort_unstable();
    let buckets = vec![(0..140, 9), (140..200, 60), (200..202, 1), (202..250, 30)];
    let partitions = Partitions { rows, buckets };
    for digit_count in 1..=Chain::MAX_POSITION_COUNT {
        for prepared_count in [0, 1001, 9000] {
            let batch = PairBatch {
                prepared_count,
                capacity: 9000,
            };
            let shape = PairShape {
                key_count: 300,
                key_bit_count: (9 * digit_count).min(77),
                has_low_results: false,
                batches: vec![batch; 2],
            };
            assert_ordered(&shape, digit_count, &partitions, prepared_count as u32);
        }
    }
}

/// With fixed keys, a mask that covered two values would make some published bits linearly dependent.
#[test]
fn the_published_bits_of_all_batches_are_independent() {
    let partitions = Partitions {
        rows: (0..8).collect(),
        buckets: vec![(0..4, 1), (4..8, 3)],
    };
    let batch = PairBatch {
        prepared_count: 5,
        capacity: 9,
    };
    let shape = PairShape {
        key_count: 8,
        key_bit_count: 6,
        has_low_results: false,
        batches: vec![batch; 2],
    };
    let bit_count = 2 * 3 * (8 + 16);
    let rows = (0..bit_count as u32 + 30).map(|seed| {
        let published = assert_ordered(&shape, 3, &partitions, seed);
        Vec::from_iter(
            read_bits(&published, bit_count)
                .unwrap()
                .map(u64::from)
                .chain([1]),
        )
    });
    assert_eq!(Field::Binary.compute_rank(rows), bit_count + 1);
}
