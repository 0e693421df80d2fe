//! The dealers' bundles, the conversion mask, and inputs that no honest client submits.

use std::cell::Cell;
use std::collections::BTreeSet;

use quorate_circuit::cleartext::CleartextError;
use quorate_circuit::machine::SecretSource;
use quorate_circuit::report::{ReportParameters, ReportView};
use quorate_circuit::stage::{InputId, InputSource, PRIME_BIT_COUNT, Step};
use quorate_circuit::{Phase, Program, ProgramContext, ProgramError};
use quorate_math::{Field, PRIME_MODULUS, SharingParameters};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::filter_first::create_parameters;
use crate::job::Job;
use crate::{DISTRIBUTIONS, TestResult, draw_heavy_tail};

const SHUFFLE_PART: usize = 2;
/// At t=2, the dealers of a cluster with PRSS and of one with dealt randomness.
const DEALER_SETS: [&[usize]; 2] = [&[1, 4], &[0, 1, 3]];
const DEALER: InputSource = InputSource::Dealer(1);

fn create_job(parameters: ReportParameters, dealers: &[usize]) -> TestResult<Job> {
    let mut job = Job::new(parameters, 5, 2, draw_heavy_tail, 1)?;
    job.set_dealers(dealers.to_vec(), 1);
    Ok(job)
}

/// Asserts that, with the bits at `indices` of a part of [`DEALER`] flipped, a check fails before any
/// stage has revealed anything.
pub fn assert_flips_are_caught(job: &mut Job, part: usize, indices: &[usize]) -> TestResult {
    let flip_bits = |job: &mut Job| {
        for index in indices {
            job.get_part_mut(DEALER, part)[index / 8] ^= 1 << (index % 8);
        }
    };
    flip_bits(job);
    for phase in job.list_phases() {
        let revealed_bytes = Cell::new(0);
        let result = job.run_stages(phase, |_, output| {
            revealed_bytes.set(revealed_bytes.get() + output.len());
            output.clone()
        });
        let error =
            (result.err()).ok_or(format!("bits {indices:?} of part {part} pass in {phase:?}"))?;
        let last_stage_index = if part == SHUFFLE_PART { 2 } else { 1 };
        assert!(
            matches!(error.downcast_ref(), Some(&CleartextError::Check(index, _)) if index <= last_stage_index),
            "{error}"
        );
        assert_eq!(revealed_bytes.get(), 0);
    }
    flip_bits(job);
    Ok(())
}

fn is_bit_set(part: &[u8], index: usize) -> bool {
    part[index / 8] >> (index % 8) & 1 == 1
}

/// Returns the integers that the first stage publishes.
fn collect_published_sums(job: &Job) -> TestResult<Vec<u64>> {
    let Step::Stage(stage) = job.get_program().build_step(&job.context, &[])? else {
        return Err("step 0 is no stage".into());
    };
    assert!((stage.get_inputs()).contains(&InputId::from_dealer(job.context.dealers[0], 0)));
    let (variable, mut evaluator) = (stage.outputs[0].0, job.create_evaluator());
    evaluator.run_stage(stage)?;
    let source = &evaluator;
    let published = source
        .get_variable(variable)
        .ok_or("nothing is published")?;
    Ok(Field::Prime.decode_elements(&published.data))
}

/// Asserts that each of the 61 bits is set in half of 10,000 `integers`, within 5 standard deviations.
fn assert_balanced_bits(integers: &[u64]) {
    for bit in 0..PRIME_BIT_COUNT {
        let count: u64 = integers[..10_000]
            .iter()
            .map(|integer| integer >> bit & 1)
            .sum();
        assert!(
            count.abs_diff(5_000) < 250,
            "bit {bit} is set {count} times"
        );
    }
}

#[test]
fn every_summand_of_the_mask_is_uniform_on_all_61_bits() -> TestResult {
    for dealers in DEALER_SETS {
        let parameters = ReportParameters {
            is_floored: true,
            ..ReportParameters::new(10_000, 5)
        };
        let mut job = Job::new(parameters, 5, 2, |_, _| 0, 1)?;
        job.set_dealers(dealers.to_vec(), 1);
        let mut remainders = collect_published_sums(&job)?;
        for &dealer in dealers {
            let summands =
                Field::Prime.decode_elements(job.get_part_mut(InputSource::Dealer(dealer), 0));
            assert_balanced_bits(&summands);
            for (remainder, summand) in remainders.iter_mut().zip(summands) {
                *remainder = Field::Prime.subtract_elements(*remainder, summand);
            }
        }
        // What remains is the summand of the PRSS key, which alone hides the totals from the dealers.
        match job.context.is_dealt {
            true => assert!(remainders.iter().all(|&remainder| remainder == 0)),
            false => assert_balanced_bits(&remainders),
        }
    }
    Ok(())
}

#[test]
fn a_flipped_bit_in_any_part_of_a_bundle_fails_the_check() -> TestResult {
    for dealers in DEALER_SETS {
        // With a multiple of 128 rows, the planes of the mask have no padding.
        let mut job = create_job(ReportParameters::new(20_480, 20), dealers)?;
        for (part, layout) in job
            .get_program()
            .get_dealer_layout(job.context.threshold, job.context.is_dealt)
            .iter()
            .enumerate()
        {
            let bit_count = 8 * layout.get_size_bytes();
            for index in [0, bit_count / 2, bit_count - 160] {
                assert_flips_are_caught(&mut job, part, &[index])?;
            }
        }
    }
    Ok(())
}

#[test]
fn every_bit_of_a_summand_is_tied_to_its_integer() -> TestResult {
    let mut job = create_job(ReportParameters::new(128, 5), DEALER_SETS[0])?;
    for bit in 0..PRIME_BIT_COUNT {
        let row = 127 - 2 * bit;
        assert_flips_are_caught(&mut job, 0, &[64 * row + bit])?;
        assert_flips_are_caught(&mut job, 1, &[128 * bit + row])?;
    }
    Ok(())
}

#[test]
fn four_flipped_bits_that_preserve_every_parity_of_a_matrix_fail_the_check() -> TestResult {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for dealers in DEALER_SETS {
        // The first matrix of the one-stage network has 30 rows, and that of the other has 16.
        for (row_count, stage_count, size) in [(30, 1, 30), (512, 3, 16)] {
            let parameters = ReportParameters {
                shuffle_stage_count: Some(stage_count),
                ..ReportParameters::new(row_count, 5)
            };
            let mut job = create_job(parameters, dealers)?;
            for _ in 0..20 {
                let [row, column] = [(); 2].map(|()| rng.random_range(1..size));
                let corners = [0, column, row * size, row * size + column];
                let matrices = job.get_part_mut(DEALER, SHUFFLE_PART);
                // With two corners set, the flips give another permutation.
                if corners
                    .iter()
                    .filter(|&&index| is_bit_set(matrices, index))
                    .count()
                    < 2
                {
                    assert_flips_are_caught(&mut job, SHUFFLE_PART, &corners)?;
                }
            }
        }
    }
    Ok(())
}

/// The revealed bits must be those of honest inputs with the same order of the rows. Comparisons of
/// differences modulo the prime would be cyclic instead.
#[test]
fn arbitrary_elements_from_a_client_reveal_only_a_total_order() -> TestResult {
    const ROW_COUNT: usize = 90;
    let parameters = ReportParameters {
        has_ranks_view: true,
        ..ReportParameters::new(ROW_COUNT, ROW_COUNT)
    };
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let mut elements = vec![
        PRIME_MODULUS / 3,
        PRIME_MODULUS / 3 * 2,
        1 << 60,
        PRIME_MODULUS,
        u64::MAX,
    ];
    elements.resize_with(ROW_COUNT, || rng.random());
    let elements = Vec::from_iter(elements.iter().flat_map(|element| element.to_le_bytes()));
    for dealers in DEALER_SETS {
        let mut job = Job::new(parameters.clone(), 5, 2, |_, _| 0, 1)?;
        job.set_dealers(dealers.to_vec(), 1);
        for phase in job.list_phases() {
            job.get_part_mut(InputSource::Bank(0), 0)
                .copy_from_slice(&elements);
            let outcome = job.run_phase(phase)?;
            let view = ReportView::Ranks;
            // The header is followed by the first key: 7 bits of its index, and its overflow bits.
            let mut ranks = outcome.views[view.get_index()].clone();
            (ranks[1], ranks[2]) = (ranks[1] & 0x7f, 0);
            let rows = parameters.decode_output(outcome.format, view, &ranks)?;
            for (amount, row) in (0..).zip(rows.iter().rev()) {
                let part = job.get_part_mut(InputSource::Bank(0), 0);
                Field::Prime.write_element(part, row.counterparty_index, amount);
            }
            assert_eq!(job.run_phase(phase)?.revealed, outcome.revealed);
        }
    }
    Ok(())
}

#[test]
fn totals_have_room_for_more_banks_than_parties() -> TestResult {
    for (top_count, bank_count) in [(5, 127), (5, 128), (5, 260), (300, 260)] {
        let mut job = Job::new(
            ReportParameters::new(300, top_count),
            bank_count,
            1,
            DISTRIBUTIONS[5],
            1,
        )?;
        job.context.party_count = 4;
        job.set_dealers(vec![0], 1);
        job.verify_result()?;
    }
    Ok(())
}

#[test]
fn a_preparation_has_room_for_every_bank_at_the_limit() -> TestResult {
    for bank_count in 3..=13 {
        Job::new(
            create_parameters(300, 250),
            bank_count,
            1,
            DISTRIBUTIONS[5],
            1,
        )?
        .verify_result()?;
    }
    let context = ProgramContext {
        bank_count: 4,
        ..ProgramContext::with_banks(1, 0..5)
    };
    let step = Program::Report(ReportParameters::new(300, 250)).build_step(&context, &[]);
    assert!(matches!(step, Err(ProgramError::InvalidContext(_))));
    Ok(())
}

#[test]
fn exactly_the_reports_that_compare_have_dealers_and_a_preparation() -> TestResult {
    let cluster = SharingParameters::new(11, 3)?;
    for row_count in [1, 2, 127, 40_000] {
        for (top_count, has_ranks_view) in [(1, false), (row_count, false), (row_count, true)] {
            let program = Program::Report(ReportParameters {
                has_ranks_view,
                ..create_parameters(row_count, top_count)
            });
            let is_compared = has_ranks_view || top_count < row_count;
            let dealer_counts = [cluster, SharingParameters::new(16, 5)?]
                .map(|cluster| program.get_dealer_count(cluster));
            assert_eq!(dealer_counts, if is_compared { [3, 6] } else { [0, 0] });
            assert_eq!(
                program.estimate_preparation_bytes(cluster).is_some(),
                is_compared
            );
            let context = ProgramContext {
                dealers: [2, 5, 10][..dealer_counts[0]].to_vec(),
                phase: if is_compared {
                    Phase::Preparation
                } else {
                    Phase::Whole
                },
                ..ProgramContext::from_cluster(cluster)
            };
            let Step::Stage(stage) = program.build_step(&context, &[])? else {
                return Err("step 0 is no stage".into());
            };
            stage.validate_graph()?;
            let sources = BTreeSet::from_iter(stage.get_inputs().iter().map(|id| id.source));
            let expected = match is_compared {
                true => context
                    .dealers
                    .into_iter()
                    .map(InputSource::Dealer)
                    .collect(),
                false => (0..11).map(InputSource::Bank).collect(),
            };
            assert_eq!(sources, expected);
        }
    }
    Ok(())
}
