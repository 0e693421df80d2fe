use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use quorate_math::{Field, PRIME_MODULUS, Subset, split_bit_planes};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::super::compaction::order_rows;
use super::*;
use crate::cleartext::{CleartextError, CleartextEvaluator};
use crate::gadgets::{count_bits, pack_planes};
use crate::machine::Subject;
use crate::report::contributors::Contributor;
use crate::report::layout::SHUFFLE_PART;
use crate::report::selection::Selection;
use crate::report::variables::KEY_BITS;
use crate::stage::{InputId, NodeId, PRIME_BIT_COUNT, Stage};
use crate::{Builder, InputKind};

const TOTALS: InputId = InputId::from_bank(0, 0);
const FLAGS: InputId = InputId::from_bank(0, 1);

/// Functions from a row and a random word to its total.
const AMOUNTS: [fn(u64, u64) -> u64; 7] = [
    |_, word| word % PRIME_MODULUS,
    |_, _| 11 << 50,
    |_, word| (11 << 50) - 1 + word % 3,
    |row, _| row,
    |row, _| (1 << 55) - (row << 30),
    |_, word| (11 << 50) + u64::from(word % 500 == 0) * (word >> 20),
    |_, word| [0, (1 << 55) - 1, PRIME_MODULUS - 1][word as usize % 3],
];

/// The stages of one job in cleartext.
struct Run {
    evaluator: CleartextEvaluator,
    stages: Vec<Stage>,
    compaction: PreparedCompaction,
    ranking: PreparedRanking,
    index_bit_count: usize,
    keys: Vec<u128>,
}

impl Run {
    /// Runs the preparation, and the stage that reveals the setup.
    fn start_job(
        row_count: usize,
        counts: SurvivorCounts,
        sorted_count: usize,
        amounts: usize,
        seed: u32,
    ) -> (Self, CountSetup) {
        let (mut rng, index_bit_count) = (
            ChaCha8Rng::seed_from_u64(seed.into()),
            count_bits(row_count as u128),
        );
        let totals =
            Vec::from_iter((0..row_count as u64).map(|row| AMOUNTS[amounts](row, rng.random())));
        let keys = (0..)
            .zip(&totals)
            .map(|(row, &total)| (u128::from(total + 1) << index_bit_count) - 1 - row);
        let mut run = Self {
            evaluator: CleartextEvaluator::default(),
            stages: Vec::new(),
            compaction: PreparedCompaction::new(row_count, counts.capacity),
            ranking: PreparedRanking::new(counts, sorted_count, index_bit_count + PRIME_BIT_COUNT),
            index_bit_count,
            keys: keys.collect(),
        };
        let stride_bytes = row_count.next_multiple_of(128) / 8;
        let mut planes = vec![0; PRIME_BIT_COUNT * stride_bytes];
        split_bit_planes(
            &mut planes,
            stride_bytes,
            &Field::Prime.encode_elements(&totals),
        );
        run.evaluator.set_preparation_seed(seed);
        run.evaluator.set_input(TOTALS, InputKind::Bits, &planes);
        let part = run.ranking.draw_dealer_part(&mut rng);
        (run.evaluator).set_input(
            InputId::from_dealer(0, SHUFFLE_PART),
            InputKind::Bits,
            &part,
        );
        run.run_stage(|run, builder| {
            let contributors = [
                Contributor::Key(Subset::from_members([0])),
                Contributor::Dealer(0),
            ];
            run.compaction.prepare_tables(builder);
            run.ranking.prepare_tables(builder, &contributors);
        })
        .unwrap();
        let output = run.run_stage(|run, builder| {
            run.compaction.reveal_setup(builder);
            run.compaction.retain_tables(builder);
            run.ranking.retain_tables(builder);
        });
        let (setup, _) = run.compaction.parse_setup(&output.unwrap()).unwrap();
        (run, setup)
    }

    fn run_stage(
        &mut self,
        build: impl FnOnce(&Self, &mut Builder),
    ) -> Result<Bytes, CleartextError> {
        let mut builder = Builder::new(Field::Binary);
        build(self, &mut builder);
        self.stages.push(builder.compile_stage());
        self.evaluator
            .run_stage(self.stages[self.stages.len() - 1].clone())?;
        Ok(self.evaluator.get_revealed()[self.stages.len() - 1].clone())
    }

    fn count_flags(&mut self, setup: CountSetup, flagged: &[u32]) -> MaskedCounts {
        let mut packed = vec![0; self.keys.len().div_ceil(8)];
        for &row in flagged {
            packed[row as usize / 8] |= 1 << (row % 8);
        }
        self.evaluator.set_input(FLAGS, InputKind::Bits, &packed);
        let output = self.run_stage(|run, builder| {
            let flags = builder.read_input(FLAGS, 0, run.keys.len());
            run.compaction.count_flags(builder, flags, &setup);
            run.ranking.retain_tables(builder);
        });
        self.compaction
            .parse_counts(setup, &output.unwrap())
            .unwrap()
    }

    fn compact_keys(&self, builder: &mut Builder, counts: &MaskedCounts) -> NodeId {
        let (row_count, stride) = (self.keys.len(), self.keys.len().next_multiple_of(128));
        let totals = Vec::from_iter(
            (0..PRIME_BIT_COUNT).map(|bit| builder.read_input(TOTALS, bit * stride, row_count)),
        );
        self.compaction
            .compact_keys(builder, &totals, (self.index_bit_count, 0), counts)
    }

    /// Returns the occupied cells.
    fn shuffle_survivors(&mut self, counts: &MaskedCounts) -> Result<Vec<u32>, CleartextError> {
        let output = self.run_stage(|run, builder| {
            let keys = run.compact_keys(builder, counts);
            run.ranking.shuffle_keys(builder, keys);
        })?;
        Ok(self
            .ranking
            .list_occupied_cells(&output, counts.get_total())
            .unwrap())
    }

    /// Returns the cells of the top rows. No stage has more than `max_comparison_count` comparisons, unless
    /// one pivot per bucket takes more.
    fn select_cells(
        &mut self,
        mut selection: Selection,
        row_count: usize,
        max_comparison_count: usize,
    ) -> Vec<u32> {
        for step in 0.. {
            if selection.is_finished() {
                break;
            }
            let limit = self.ranking.get_comparison_limit(step, row_count);
            let partitions = selection.limit_partitions(limit.min(max_comparison_count));
            let results = self.run_stage(|run, builder| {
                run.ranking
                    .reveal_comparisons(builder, step, row_count, &partitions)
            });
            selection
                .apply_partitions(&partitions, &results.unwrap())
                .unwrap();
        }
        selection.get_top_rows().to_vec()
    }

    fn read_keys(&self, row_count: usize, cells: &[u32]) -> Vec<u128> {
        let (mut builder, table) = (
            Builder::new(Field::Binary),
            self.ranking.get_table(row_count),
        );
        let bits = builder.read_bits(KEY_BITS, table.get_length());
        let planes = table.load_rows(&mut builder, bits, cells);
        let planes = pack_planes(&mut builder, &planes);
        let planes = self
            .evaluator
            .evaluate_release(&builder.compile_release(&planes))
            .unwrap();
        let read_key = |index: usize| {
            planes
                .iter()
                .rev()
                .fold(0, |key, plane| key << 8 | u128::from(plane[index]))
        };
        (0..cells.len()).map(read_key).collect()
    }

    fn list_top_rows(&self, count: usize) -> Vec<u32> {
        let mut rows = Vec::from_iter(0..self.keys.len() as u32);
        rows.sort_by_key(|&row| std::cmp::Reverse(self.keys[row as usize]));
        rows[..count].to_vec()
    }
}

fn create_counts(typical: usize) -> SurvivorCounts {
    SurvivorCounts {
        median: (2 * typical).div_ceil(3),
        typical,
        capacity: 2 * typical,
    }
}

/// Asserts that the top rows are exact, and returns the rounds of each stage after the count.
fn assert_exact(
    [row_count, typical, survivor_count, top_count]: [usize; 4],
    is_sorted: bool,
    max_comparison_count: usize,
    seed: u32,
) -> Vec<usize> {
    let (amounts, sorted_count) = (
        seed as usize % AMOUNTS.len(),
        top_count * usize::from(is_sorted),
    );
    let (mut run, setup) = Run::start_job(
        row_count,
        create_counts(typical),
        sorted_count,
        amounts,
        seed,
    );
    let survivors = run.list_top_rows(survivor_count);
    let counts = run.count_flags(setup, &survivors);
    assert_eq!(counts.get_total(), survivor_count);
    let selection = Selection::with_rows(
        run.shuffle_survivors(&counts).unwrap(),
        top_count,
        is_sorted,
    );
    let cells = run.select_cells(selection, survivor_count, max_comparison_count);
    let mut keys = run.read_keys(survivor_count, &cells);
    if !is_sorted {
        keys.sort_by_key(|&key| std::cmp::Reverse(key));
    }
    let expected = survivors[..top_count]
        .iter()
        .map(|&row| run.keys[row as usize]);
    assert!(
        expected.eq(keys),
        "{row_count} rows, {survivor_count} survivors, seed {seed}"
    );
    run.stages[3..].iter().map(Stage::get_round_count).collect()
}

#[test]
fn the_top_rows_are_exact_for_all_amounts_lengths_and_counts() {
    for seed in 0..42 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed.into());
        let mut draw_count = |max: usize| 1 + (rng.random_range(0..max) >> rng.random_range(0..3));
        let row_count = draw_count(2 << (seed / 3));
        let typical = draw_count(row_count.min(400));
        let survivor_count = draw_count(4 * typical).min(2 * typical).min(row_count);
        let counts = [
            row_count,
            typical,
            survivor_count,
            draw_count(survivor_count),
        ];
        assert_exact(counts, seed % 2 == 0, usize::MAX, seed);
    }
}

#[test]
fn the_main_job_takes_six_rounds_after_its_count_or_seven_with_many_survivors() {
    for (survivor_count, expected) in [(1250, [2, 2, 2]), (3800, [3, 2, 2])] {
        assert_eq!(
            assert_exact([40_000, 1900, survivor_count, 200], false, usize::MAX, 0),
            expected
        );
    }
}

#[test]
fn each_batch_has_masks_for_its_predicted_partitions() {
    for row_count in (1..400).chain([1250, 9000, PreparedCompaction::MAX_CAPACITY]) {
        for sorted_count in [0, row_count] {
            let counts = SurvivorCounts {
                median: row_count,
                typical: row_count,
                capacity: row_count,
            };
            let ranking = PreparedRanking::new(counts, sorted_count, 77);
            for (step, partitions) in ranking.predict_partitions(row_count).iter().enumerate() {
                let limit = ranking.get_comparison_limit(step, row_count);
                assert!(
                    partitions.count_comparisons() <= limit,
                    "{ranking:?}, step {step}"
                );
            }
        }
    }
}

#[test]
fn comparisons_continue_without_prepared_masks_after_the_last_batch() {
    let round_counts = assert_exact([500, 60, 60, 30], true, 0, 2);
    assert_eq!(round_counts[..6], [2, 2, 2, 2, 4, 4]);
}

#[test]
fn spare_draws_replace_any_masks_of_the_counter() {
    let (mut run, _) = Run::start_job(1000, create_counts(100), 0, 0, 1);
    let mut output = run.evaluator.get_revealed()[1].to_vec();
    let mut discard_draws = |draws: &[usize]| {
        draws
            .iter()
            .for_each(|draw| output[16 + draw % 128] &= !(1 << (draw / 128)));
        run.compaction.parse_setup(&output).map(|(setup, _)| setup)
    };
    // The first and the last mask, adjacent ones, those before two groups, and a spare one.
    let setup = discard_draws(&[1, 999, 500, 501, 60, 120, 1001]).unwrap();
    assert!(discard_draws(&Vec::from_iter(200..218)).is_none());
    let survivors = run.list_top_rows(150);
    let counts = run.count_flags(setup, &survivors);
    let cells = run.shuffle_survivors(&counts).unwrap();
    let expected = BTreeSet::from_iter(survivors.iter().map(|&row| run.keys[row as usize]));
    assert_eq!(BTreeSet::from_iter(run.read_keys(150, &cells)), expected);
}

#[test]
fn a_group_with_more_flags_than_slots_fails_the_check() {
    // The groups have 240 rows, or 720 for up to 66 flags.
    for (positions, is_valid) in [
        (0..51, true),
        (669..735, true),
        (0..52, false),
        (240..393, false),
        (3948..4000, false),
    ] {
        let (mut run, setup) = Run::start_job(4000, create_counts(100), 0, 0, 1);
        let order = order_rows(4000, setup.seed);
        let counts = run.count_flags(setup, &order[positions.clone()]);
        let result = run.shuffle_survivors(&counts);
        let expected = (!is_valid).then_some(CleartextError::Check(3, Subject::Assertion(0)));
        assert_eq!(result.err(), expected, "{positions:?}");
    }
}

#[test]
fn a_count_that_wraps_around_fails_the_check() {
    let (mut run, setup) = Run::start_job(66_000, create_counts(200), 0, 0, 1);
    let counts = run.count_flags(setup, &Vec::from_iter(0..65_835));
    assert_eq!(counts.get_total(), 300);
    assert!(matches!(
        run.shuffle_survivors(&counts),
        Err(CleartextError::Check(..))
    ));
}

#[test]
fn the_prepared_size_is_that_of_the_variables() {
    let (run, _) = Run::start_job(9000, create_counts(300), 100, 0, 1);
    let stage = &run.stages[0];
    let openings = stage
        .outputs
        .iter()
        .map(|(_, id)| &stage.openings[id.0 as usize]);
    let size_bytes: usize = openings.map(|opening| opening.get_wire_length()).sum();
    let expected = run.compaction.get_size_bytes() + run.ranking.get_size_bytes();
    assert!(
        size_bytes.abs_diff(expected) < stage.outputs.len(),
        "{size_bytes}, expected {expected}"
    );
}

/// A party that knew the survivors' positions in the public order could compute these statistics.
#[test]
#[ignore = "second tier"]
fn the_masked_counts_and_the_shuffled_order_are_uniform_for_all_amounts() {
    const RUN_COUNT: u32 = 240;
    let mut first_outputs = Vec::new();
    for amounts in 0..AMOUNTS.len() {
        let mut frequencies = [const { BTreeMap::new() }; 3];
        for seed in 0..RUN_COUNT {
            // Five survivors take the dense scatter of 8 rows, or the other scatter after that of 4.
            let (mut run, setup) =
                Run::start_job(40, create_counts(4 << (seed % 2)), 5, amounts, seed);
            let (order, survivors) = (order_rows(40, setup.seed), run.list_top_rows(5));
            let counts = run.count_flags(setup, &survivors);
            let selection = Selection::with_rows(run.shuffle_survivors(&counts).unwrap(), 5, true);
            let cells = run.select_cells(selection, 5, usize::MAX);

            let positions = survivors
                .iter()
                .map(|row| order.iter().position(|other| other == row).unwrap());
            let mut moves = Vec::from_iter(positions.zip(cells));
            let exponents = [0, 1].map(|side| counts.get_boundary(moves[0].0 + side).1);
            moves.sort_unstable();
            let pattern =
                [(0, 1), (0, 2), (1, 2)].map(|(left, right)| moves[left].1 < moves[right].1);
            let statistics = [
                exponents[0] % 5,
                (exponents[1] + 4 * exponents[0]) % 5,
                pattern
                    .iter()
                    .fold(0, |bits, &bit| bits << 1 | usize::from(bit)),
            ];
            for (frequencies, statistic) in frequencies.iter_mut().zip(statistics) {
                *frequencies.entry(statistic).or_insert(0u32) += 1;
            }
            // The setup and the occupied cells depend on no input.
            let outputs = [1, 3].map(|stage| run.evaluator.get_revealed()[stage].clone());
            first_outputs.extend((amounts == 0).then(|| outputs.clone()));
            assert_eq!(outputs, first_outputs[seed as usize]);
        }
        for (frequencies, value_count) in frequencies.iter().zip([5, 5, 6]) {
            // The bound is four standard deviations.
            let is_expected = |count: &u32| count.abs_diff(RUN_COUNT / value_count) <= 24;
            assert_eq!(frequencies.len(), value_count as usize);
            assert!(
                frequencies.values().all(is_expected),
                "amounts {amounts}: {frequencies:?}"
            );
        }
    }
}
