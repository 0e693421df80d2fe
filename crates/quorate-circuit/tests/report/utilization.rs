//! Limit breaches in the order of their totals divided by their limits.

use quorate_circuit::report::{
    BreachOrder, HolderRule, MAX_UTILIZATION_ROW_COUNT, ReportParameters, RowMap, TopKAlgorithm,
};
use quorate_circuit::{Phase, ProgramError};

use crate::holders::{DRAW_SPARSE, VARIANTS, create_job};
use crate::mapping::{GetLimit, build_parameters};
use crate::{DISTRIBUTIONS, Distribution, MAX_AMOUNT, TestResult, draw_heavy_tail};

/// The variants without chunks.
const VARIANT_COUNT: usize = 4;

const GET_UNEVEN_LIMIT: GetLimit =
    |row| 1 + ((row as i64 * 0x9e37_79b9_7f4b % MAX_AMOUNT) >> (row % 47));

fn create_parameters(row_count: usize, top_count: usize, get_limit: GetLimit) -> ReportParameters {
    let rows = RowMap::new((0..row_count).map(Some), row_count);
    ReportParameters {
        breach_order: BreachOrder::Utilization,
        ..build_parameters(rows, Some(get_limit), top_count)
    }
}

#[test]
fn every_variant_ranks_a_list_that_it_filters() -> TestResult {
    for &variant in &VARIANTS[..VARIANT_COUNT] {
        let parameters = create_parameters(6001, 20, |row| 100_000 * (1 + row as i64 % 977));
        create_job(parameters, variant, 11, draw_heavy_tail)?.verify_result()?;
    }
    Ok(())
}

#[test]
fn the_order_is_exact_for_ties_near_ties_and_extreme_limits() -> TestResult {
    // Both the excess and the limit are a multiple of the row's odd factor, so each of three ratios has many ties.
    let ties: (GetLimit, Distribution) = (
        |row| 7 * (1 + 2 * (row as i64 * 7919 % 1009)),
        |_, row| (8 + row as i64 % 3) * (1 + 2 * (row as i64 * 7919 % 1009)),
    );
    // The ratios `1 + 1 / limit` of consecutive limits differ by about 10^-30.
    let near_ties: (GetLimit, Distribution) = (
        |row| MAX_AMOUNT - 1 - row as i64 * 37 % 61,
        |_, row| MAX_AMOUNT - row as i64 * 37 % 61,
    );
    for (index, (get_limit, draw, bank_count)) in [
        (ties.0, ties.1, 1),
        (near_ties.0, near_ties.1, 1),
        (GET_UNEVEN_LIMIT, DISTRIBUTIONS[0], 11),
        (GET_UNEVEN_LIMIT, DISTRIBUTIONS[5], 11),
        (|row| [0, 1, MAX_AMOUNT, 3][row % 4], DISTRIBUTIONS[6], 11),
        (|_| 0, DISTRIBUTIONS[1], 11),
        (|_| 500, DISTRIBUTIONS[0], 11),
        (|row| 1 << (row % 50), DISTRIBUTIONS[5], 11),
    ]
    .into_iter()
    .enumerate()
    {
        for (offset, top_count) in [7, 60].into_iter().enumerate() {
            let parameters = ReportParameters {
                has_ranks_view: index % 2 == offset,
                ..create_parameters(60, top_count, get_limit)
            };
            let job = create_job(
                parameters,
                VARIANTS[(index + offset) % VARIANT_COUNT],
                bank_count,
                draw,
            )?;
            assert!(job.compute_expected_rows().len() >= 7);
            job.verify_result()?;
        }
    }
    Ok(())
}

#[test]
fn groups_single_rows_and_a_minimum_of_holders_are_ranked() -> TestResult {
    let groups = RowMap::new((0..200).map(|row| (row % 7 > 0).then_some(row % 30)), 30);
    let grouped = ReportParameters {
        breach_order: BreachOrder::Utilization,
        ..build_parameters(groups, Some(GET_UNEVEN_LIMIT), 10)
    };
    let held = ReportParameters {
        holder_rule: Some(HolderRule::new(5, 11)),
        has_ranks_view: true,
        ..create_parameters(60, 50, GET_UNEVEN_LIMIT)
    };
    for parameters in [grouped, held, create_parameters(1, 1, |_| 3)] {
        for variant in [VARIANTS[0], VARIANTS[2]] {
            create_job(parameters.clone(), variant, 11, DRAW_SPARSE)?.verify_result()?;
        }
    }
    Ok(())
}

#[test]
fn an_overflow_is_reported() -> TestResult {
    for (variant, amount) in VARIANTS.into_iter().zip([1 << 57, -(1 << 57), 1 << 60]) {
        let parameters = create_parameters(40, 3, GET_UNEVEN_LIMIT);
        let mut job = create_job(parameters, variant, 11, draw_heavy_tail)?;
        job.set_amount(2, 9, amount);
        let outcome = job.run_phase(Phase::Whole)?;
        assert_eq!(
            job.decode_views(outcome.format, &outcome.views),
            Err(ProgramError::Overflow)
        );
    }
    Ok(())
}

#[test]
fn negative_limits_long_lists_and_other_algorithms_are_refused() {
    let with_algorithm = |algorithm| ReportParameters {
        algorithm,
        ..create_parameters(5000, 1, |_| 1)
    };
    for (parameters, cause) in [
        (
            create_parameters(2, 1, |row| -(row as i64)),
            "negative limit",
        ),
        (
            create_parameters(MAX_UTILIZATION_ROW_COUNT + 1, 1, |_| 1),
            "expected at most",
        ),
        (with_algorithm(TopKAlgorithm::RadixSelect), "cannot rank"),
        (with_algorithm(TopKAlgorithm::ChunkedFilter), "cannot rank"),
    ] {
        let error = parameters.validate_limits().unwrap_err().to_string();
        assert!(error.contains(cause), "{error}");
    }
}
