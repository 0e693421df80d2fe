//! Plans with more banks than their holder rule counts at once.

use quorate_circuit::report::{BreachOrder, HolderRule, ReportParameters, RowMap, TopKAlgorithm};
use quorate_circuit::stage::InputSource;
use quorate_circuit::{Phase, ProgramError};

use crate::holders::{DRAW_SPARSE, VARIANTS, create_job};
use crate::job::Job;
use crate::mapping::build_parameters;
use crate::{Distribution, MAX_AMOUNT, TestResult};

/// Returns a job of `bank_count` banks whose rule counts 16.
fn create_batched_job(
    parameters: ReportParameters,
    variant: (TopKAlgorithm, bool),
    (min_count, bank_count): (usize, usize),
    draw: Distribution,
) -> TestResult<Job> {
    let rule = HolderRule::new(min_count, 4);
    let parameters = ReportParameters {
        holder_rule: Some(rule),
        holder_batch_count: rule.count_batches(&Vec::from_iter(0..bank_count)),
        ..parameters
    };
    create_job(parameters, variant, bank_count, draw)
}

fn set_amount(job: &mut Job, bank: usize, row: usize, amount: i64) -> TestResult {
    let mut amounts = vec![0; job.parameters.get_input_row_count()];
    amounts[row] = amount;
    let element = job.parameters.encode_input(&amounts)?[0][8 * row..][..8].to_vec();
    job.set_amount(bank, row, amount);
    job.get_part_mut(InputSource::Bank(bank), 0)[8 * row..][..8].copy_from_slice(&element);
    Ok(())
}

fn has_overflow(job: &Job) -> TestResult<bool> {
    let outcome = job.run_phase(Phase::Whole)?;
    Ok(job.decode_views(outcome.format, &outcome.views) == Err(ProgramError::Overflow))
}

#[test]
#[ignore = "second tier"]
fn every_variant_counts_the_holders_of_all_batches() -> TestResult {
    for variant in VARIANTS {
        let parameters = ReportParameters::new(9001, 20);
        create_batched_job(parameters, variant, (9, 17), DRAW_SPARSE)?.verify_result()?;
    }
    Ok(())
}

#[test]
fn batches_are_exact_for_every_minimum_and_with_the_other_options() -> TestResult {
    let subset = RowMap::new((0..60).map(|row| (row % 2 > 0).then_some(row / 2)), 30);
    let limited = build_parameters(subset, Some(|row| (row as i64) << 36), 25);
    let options = [
        ReportParameters::new(41, 41),
        ReportParameters {
            rounding_unit_hundredths: 1000,
            has_ranks_view: true,
            is_floored: true,
            ..ReportParameters::new(41, 40)
        },
        ReportParameters {
            breach_order: BreachOrder::Utilization,
            ..limited.clone()
        },
        limited,
    ];
    for min_count in 1..=16 {
        let bank_count = [17, 32, 33, 48, 65][min_count % 5];
        let (parameters, variant) = (options[min_count % 4].clone(), VARIANTS[min_count % 3]);
        create_batched_job(parameters, variant, (min_count, bank_count), DRAW_SPARSE)?
            .verify_result()?;
    }
    Ok(())
}

#[test]
fn an_eligible_total_beyond_the_range_of_the_rule_is_an_overflow() -> TestResult {
    let limited = build_parameters(RowMap::new((0..9).map(Some), 9), Some(|_| MAX_AMOUNT), 8);
    for (parameters, sign) in [ReportParameters::new(9, 8), limited]
        .iter()
        .flat_map(|parameters| [(parameters, 1), (parameters, -1)])
    {
        let mut job = create_batched_job(parameters.clone(), VARIANTS[0], (2, 40), |_, _| 0)?;
        for bank in 8..24 {
            set_amount(&mut job, bank, 3, sign * MAX_AMOUNT)?;
        }
        set_amount(&mut job, 39, 3, sign * 16)?;
        job.verify_result()?;
        set_amount(&mut job, 39, 3, sign * 17)?;
        assert!(has_overflow(&job)?);
        for bank in 0..40 {
            set_amount(&mut job, bank, 3, sign * MAX_AMOUNT)?;
            assert!(has_overflow(&job)?, "bank={bank}");
        }
    }
    Ok(())
}

#[test]
fn an_amount_that_overflows_its_batch_is_an_overflow() -> TestResult {
    let mut job = create_batched_job(ReportParameters::new(9, 8), VARIANTS[0], (2, 17), |_, _| 0)?;
    job.set_amount(16, 3, 1 << 60);
    assert!(has_overflow(&job)?);
    Ok(())
}
