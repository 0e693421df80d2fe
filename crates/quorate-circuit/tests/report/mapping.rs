//! Subsets, groups and limits, and inputs that have the rows of another list.

use std::sync::Arc;

use quorate_circuit::report::{
    ReportMapping, ReportParameters, ReportRow, ReportSet, ReportView, RowMap, SetReport,
    TopKAlgorithm, can_outgrow_tables,
};
use quorate_circuit::{Program, ProgramContext};
use quorate_math::SharingParameters;
use rand::Rng;

use crate::job::Job;
use crate::{DISTRIBUTIONS, Distribution, MAX_AMOUNT, TestResult};

pub type GetLimit = fn(usize) -> i64;

const BANK_COUNT: usize = 11;
pub const ALGORITHMS: [TopKAlgorithm; 3] = [
    TopKAlgorithm::Shuffle,
    TopKAlgorithm::RadixSelect,
    TopKAlgorithm::FilterFirst,
];

pub fn build_parameters(
    rows: RowMap,
    limit: Option<GetLimit>,
    top_count: usize,
) -> ReportParameters {
    let row_count = rows.get_output_row_count();
    ReportParameters {
        mapping: Some(Arc::new(ReportMapping {
            bank_count: BANK_COUNT,
            rows,
            limits_hundredths: limit.map(|get_limit| (0..row_count).map(get_limit).collect()),
        })),
        ..ReportParameters::new(row_count, top_count)
    }
}

/// A job that filters first has dealt randomness if `seed` is odd.
pub fn build_job(parameters: ReportParameters, draw: Distribution, seed: u64) -> TestResult<Job> {
    let mut job = Job::new(parameters, BANK_COUNT, 3, draw, seed)?;
    let cluster = SharingParameters::new(10, 3)?;
    let is_dealt = seed % 2 == 1 && job.parameters.algorithm == TopKAlgorithm::FilterFirst;
    let cluster = if is_dealt {
        cluster.with_dealt_randomness()?
    } else {
        cluster
    };
    job.set_dealers(
        job.get_program()
            .create_context(cluster, BANK_COUNT)
            .dealers,
        0,
    );
    Ok(job)
}

fn build_identity(row_count: usize) -> RowMap {
    RowMap::new((0..row_count).map(Some), row_count)
}

/// Returns a map with one group of `size` rows, 10 of 2 and 10 single rows, which drops 10 rows.
pub fn build_groups(size: usize) -> RowMap {
    let targets = (0..30).map(|row| Some(row % 20)).chain([None; 10]);
    RowMap::new(targets.chain(vec![Some(20); size]), 21)
}

#[test]
#[ignore = "second tier"]
fn every_algorithm_matches_the_cleartext_report() -> TestResult {
    let subset = RowMap::new((0..90).map(|row| (row % 3 == 1).then_some(row / 3)), 30);
    let limits: [Option<GetLimit>; 3] = [
        None,
        Some(|row| row as i64 % 3 - 1),
        Some(|row| [MAX_AMOUNT, -MAX_AMOUNT][row % 2]),
    ];
    let mut seed = 0;
    for rows in [
        build_identity(1),
        build_identity(300),
        subset,
        build_groups(52),
    ] {
        for (limit, algorithm) in limits
            .into_iter()
            .flat_map(|limit| ALGORITHMS.map(|other| (limit, other)))
        {
            for (top_count, has_ranks_view) in [(7, false), (7, true), (1000, false)] {
                let parameters = ReportParameters {
                    algorithm,
                    has_ranks_view,
                    rounding_unit_hundredths: if has_ranks_view && limit.is_none() {
                        1000
                    } else {
                        1
                    },
                    ..build_parameters(rows.clone(), limit, top_count)
                };
                for draw in DISTRIBUTIONS {
                    seed += 1;
                    build_job(parameters.clone(), draw, seed)?.verify_result()?;
                }
            }
        }
    }
    Ok(())
}

#[test]
fn every_algorithm_ranks_the_largest_groups_at_both_ends_of_their_range() -> TestResult {
    const GROUP_COUNT: usize = 12;
    let targets = (0..52 * GROUP_COUNT).map(|row| Some(row % GROUP_COUNT));
    let rows = RowMap::new(targets, GROUP_COUNT);
    let draw: Distribution = |rng, row| match row % 3 {
        0 => MAX_AMOUNT - rng.random_range(0..2),
        1 => -MAX_AMOUNT,
        _ => 0,
    };
    for (seed, algorithm) in (0..12).zip(ALGORITHMS.into_iter().cycle()) {
        let parameters = ReportParameters {
            algorithm,
            has_ranks_view: true,
            ..build_parameters(rows.clone(), None, GROUP_COUNT - seed as usize % 2)
        };
        build_job(parameters, draw, seed)?.verify_result()?;
    }
    Ok(())
}

#[test]
fn views_do_not_depend_on_the_rows_that_are_not_above_their_limits() -> TestResult {
    let draw: Distribution = |rng, row| {
        if row == 40 {
            5
        } else {
            rng.random_range(-1000..=0)
        }
    };
    for algorithm in ALGORITHMS {
        for has_ranks_view in [false, true] {
            let parameters = ReportParameters {
                algorithm,
                has_ranks_view,
                ..build_parameters(build_identity(100), Some(|_| 0), 9)
            };
            let [first, second] = [1, 2].map(|seed| {
                let mut views = build_job(parameters.clone(), draw, seed)?.verify_result()?;
                // Unless the parties sort, the keys are in the order of the shuffle.
                if !has_ranks_view && algorithm != TopKAlgorithm::RadixSelect {
                    views[0].sort_unstable();
                }
                TestResult::Ok(views)
            });
            assert_eq!(first?, second?, "{algorithm:?}");
        }
    }
    Ok(())
}

#[test]
fn parties_see_the_same_whether_all_rows_or_none_are_above_their_limits() -> TestResult {
    for algorithm in ALGORITHMS {
        let limits: [GetLimit; 2] = [|_| -1, |_| MAX_AMOUNT];
        let [all, none] = limits.map(|limit| {
            let parameters = ReportParameters {
                algorithm,
                ..build_parameters(build_identity(500), Some(limit), 9)
            };
            let outcome = build_job(parameters, |rng, _| rng.random_range(0..1000), 1)?
                .run_phase(quorate_circuit::Phase::Whole)?;
            TestResult::Ok((outcome.revealed, outcome.views[0].len()))
        });
        assert_eq!(all?, none?);
    }
    Ok(())
}

#[test]
fn groups_are_checked_if_amounts_within_their_limit_could_overflow_them() {
    for (group_size, limit, is_large) in [(52, 0, false), (53, 0, true), (52, 3 * MAX_AMOUNT, true)]
    {
        let mapping = ReportMapping {
            bank_count: BANK_COUNT,
            rows: build_groups(group_size),
            limits_hundredths: Some(vec![limit; 21]),
        };
        assert_eq!(mapping.has_large_groups(), is_large);
        let max_amount = group_size as u128 * MAX_AMOUNT as u128;
        assert_eq!(
            max_amount >= mapping.compute_group_limit(BANK_COUNT),
            is_large
        );
        if !is_large {
            assert_eq!(
                [22, 23].map(|count| mapping.is_outgrown(count)),
                [false, true]
            );
        }
    }
    for first_count in [3, 11, 114, 115, 600, 1150] {
        let capacity =
            (1..).take_while(|&size| !build_mapping(size, first_count).has_large_groups());
        let mapping = build_mapping(capacity.last().unwrap(), first_count);
        for count in first_count..=2048 {
            assert!(!mapping.is_outgrown(count) || can_outgrow_tables(first_count, count));
        }
    }
}

fn build_mapping(group_size: usize, bank_count: usize) -> ReportMapping {
    ReportMapping {
        bank_count,
        rows: build_groups(group_size),
        limits_hundredths: None,
    }
}

#[test]
fn added_banks_widen_the_totals_for_the_highest_amount_limit() -> TestResult {
    // The amount limit falls at 115 banks, but 114 carried inputs can have the earlier one.
    for (first_count, bank_count) in [(11, 20), (11, 200), (200, 200), (200, 11)] {
        let mut mapping = build_mapping(5, first_count);
        mapping.widen_totals(bank_count);
        let included_count = first_count.max(bank_count).min(114);
        let parameters = ReportParameters {
            mapping: Some(Arc::new(mapping)),
            ..ReportParameters::new(21, 4)
        };
        for draw in [|_: &mut _, _| MAX_AMOUNT, |_: &mut _, _| -MAX_AMOUNT] as [Distribution; 2] {
            Job::new(parameters.clone(), included_count, 1, draw, 1)?.verify_result()?;
        }
    }
    Ok(())
}

#[test]
fn a_table_may_do_only_what_its_report_declares() {
    let mut report = SetReport {
        name: "plain".into(),
        parameters: ReportParameters::new(2, 1),
        input_row_count: 0,
        recipients: Vec::new(),
        filter: Vec::new(),
        group_column: None,
        limit_column: None,
        table_digest: [0; 32],
        table_size_bytes: 0,
    };
    for (targets, limits_hundredths, is_valid) in [
        (vec![Some(0), Some(1)], None, true),
        (vec![Some(0), None, Some(1)], None, false),
        (vec![Some(0), Some(1), Some(1)], None, false),
        (vec![Some(0), Some(2)], None, false),
        (vec![Some(0), Some(1)], Some(vec![0, 0]), false),
    ] {
        let mapping = ReportMapping {
            bank_count: BANK_COUNT,
            rows: RowMap::new(targets, 2),
            limits_hundredths,
        };
        report.input_row_count = mapping.rows.get_input_row_count();
        assert_eq!(report.attach_mapping(mapping.clone()).is_ok(), is_valid);
        report.input_row_count += 1;
        assert!(report.attach_mapping(mapping).is_err());
    }
    for surplus_count in [0, 1] {
        let set = ReportSet {
            counterparty_count: report.input_row_count + surplus_count,
            is_floored: false,
            reports: vec![Arc::new(report.clone())],
        };
        assert_eq!(set.validate_limits().is_ok(), surplus_count == 0);
    }
}

#[test]
fn an_input_of_another_list_is_mapped_before_the_sum() -> TestResult {
    for algorithm in [TopKAlgorithm::Shuffle, TopKAlgorithm::RadixSelect] {
        let parameters = ReportParameters {
            algorithm,
            ..ReportParameters::new(3, 2)
        };
        let inputs = [
            (0, parameters.encode_input(&[1, 2, 50])?),
            (2, parameters.encode_input(&[10, 900, 70])?),
        ];
        let context = ProgramContext {
            input_maps: [(2, Arc::new(RowMap::new([Some(1), None, Some(0)], 3)))].into(),
            ..ProgramContext::with_banks(1, [0, 2])
        };
        let views = quorate_circuit::cleartext::evaluate_cleartext(
            &Program::Report(parameters.clone()),
            &context,
            &inputs.into(),
        )?;
        let expected = [(0, 71), (2, 50)].map(|(counterparty_index, total)| ReportRow {
            counterparty_index,
            total_hundredths: Some(total),
        });
        let job = Job::new(parameters.clone(), 2, 1, |_, _| 0, 0)?;
        let format = job.run_phase(quorate_circuit::Phase::Whole)?.format;
        assert_eq!(
            parameters.decode_output(format, ReportView::Totals, &views[0])?,
            expected
        );
    }
    Ok(())
}

/// A higher limit could overflow a total, and would lower the group limit of the banks.
#[test]
fn only_a_limit_that_no_list_can_have_is_refused() {
    const MAX_LIMIT: i64 = 10i64.pow(17) - 1;
    let validate_limit =
        |limit| build_parameters(build_identity(3), Some(limit), 1).validate_limits();
    validate_limit(|_| MAX_LIMIT).unwrap();
    for limit in [|_| MAX_LIMIT + 1, |_| -MAX_LIMIT - 1] as [GetLimit; 2] {
        let error = validate_limit(limit).unwrap_err().to_string();
        assert!(error.contains("the largest limit"), "{error}");
    }
}
