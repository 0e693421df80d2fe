//! Amounts beyond the limit: every view has the exact rows, or every view reports the overflow.

use quorate_circuit::ProgramError;
use quorate_circuit::custom::MAX_MAGNITUDE;
use quorate_circuit::report::{BreachOrder, ReportParameters, ReportView, compute_amount_limit};

use crate::job::Job;
use crate::mapping::{ALGORITHMS, build_groups, build_job, build_parameters};
use crate::{MAX_AMOUNT, TestResult, draw_heavy_tail};

const VIEWS: [ReportView; 2] = [ReportView::Totals, ReportView::Ranks];

/// Asserts that no view has a wrong row, and returns whether the views report an overflow.
fn detect_overflow(job: &Job) -> TestResult<bool> {
    let mut verdicts = Vec::new();
    for phase in job.list_phases() {
        let mut expected = job.compute_expected_rows();
        let outcome = job.run_phase(phase)?;
        for (view, elements) in VIEWS.into_iter().zip(outcome.views) {
            let rows = job
                .parameters
                .decode_output(outcome.format, view, &elements);
            verdicts.push(rows == Err(ProgramError::Overflow));
            if rows != Err(ProgramError::Overflow) {
                assert_eq!(rows?, expected, "{phase:?}, {view:?}, {:?}", job.parameters);
            }
            (expected.iter_mut()).for_each(|row| row.total_hundredths = None);
        }
    }
    verdicts.dedup();
    assert_eq!(verdicts.len(), 1, "{:?}", job.parameters);
    Ok(verdicts[0])
}

/// Submits amounts of each magnitude for one row, of which the largest must be detected.
fn check_amounts(job: &mut Job) -> TestResult {
    for magnitude in [1 << 50, 1 << 54, 1 << 55, 1 << 58, 1 << 59, MAX_MAGNITUDE] {
        for amount in [magnitude, -magnitude] {
            job.set_amount(0, 1, amount);
            assert!(detect_overflow(job)? || magnitude < MAX_MAGNITUDE);
        }
    }
    Ok(())
}

#[test]
fn the_amount_limit_is_the_largest_power_of_ten_that_fits() {
    for (bank_count, has_groups, exponent) in [
        (3, true, 13),
        (114, true, 13),
        (115, true, 12),
        (574, false, 13),
        (575, false, 12),
        (2048, false, 12),
        (1500, true, 11),
    ] {
        assert_eq!(
            compute_amount_limit(bank_count, has_groups),
            100 * 10i64.pow(exponent)
        );
    }
}

#[test]
#[ignore = "second tier"]
fn the_largest_amounts_of_many_banks_give_exact_totals() -> TestResult {
    let rounded = ReportParameters {
        rounding_unit_hundredths: 1000,
        has_ranks_view: true,
        ..ReportParameters::new(4, 4)
    };
    let floored = ReportParameters {
        is_floored: true,
        ..ReportParameters::new(4, 3)
    };
    for parameters in [
        ReportParameters::new(4, 3),
        ReportParameters::new(4, 4),
        rounded,
        floored,
    ] {
        for (algorithm, bank_count) in ALGORITHMS
            .into_iter()
            .flat_map(|algorithm| [(algorithm, 574), (algorithm, 2048)])
        {
            let parameters = ReportParameters {
                algorithm,
                ..parameters.clone()
            };
            let mut job = Job::new(parameters, bank_count, 1, |_, _| 0, 1)?;
            let amount = compute_amount_limit(bank_count, false) - 1;
            let least_amount = if job.parameters.is_floored {
                0
            } else {
                -amount
            };
            for bank in 0..bank_count {
                for (row, amount) in [least_amount, amount, least_amount].into_iter().enumerate() {
                    job.set_amount(bank, row, amount);
                }
            }
            job.verify_result()?;
        }
    }
    Ok(())
}

#[test]
#[ignore = "second tier"]
fn every_kind_of_report_is_exact_or_reports_the_overflow() -> TestResult {
    let ranked = |parameters| ReportParameters {
        has_ranks_view: true,
        ..parameters
    };
    let limited = build_parameters(build_groups(3), Some(|row| row as i64), 4);
    let variants = [
        ReportParameters::new(9, 2),
        ReportParameters::new(9, 9),
        ReportParameters {
            rounding_unit_hundredths: 1000,
            ..ranked(ReportParameters::new(9, 2))
        },
        build_parameters(build_groups(52), None, 4),
        build_parameters(build_groups(52), None, 21),
        limited.clone(),
        ranked(limited),
    ];
    for algorithm in ALGORITHMS {
        for variant in variants.clone() {
            let parameters = ReportParameters {
                algorithm,
                ..variant
            };
            for seed in [1, 2] {
                check_amounts(&mut build_job(parameters.clone(), draw_heavy_tail, seed)?)?;
            }
        }
    }
    Ok(())
}

#[test]
fn a_large_group_is_exact_within_its_limit_and_overflows_up_to_the_detectable_magnitude()
-> TestResult {
    let plain = build_parameters(build_groups(200), None, 4);
    let variants = [
        build_parameters(build_groups(200), None, 21),
        build_parameters(build_groups(200), Some(|row| row as i64 * MAX_AMOUNT), 4),
        ReportParameters {
            rounding_unit_hundredths: MAX_AMOUNT as u64,
            has_ranks_view: true,
            ..plain.clone()
        },
        plain,
    ];
    for (variant, seed) in variants.into_iter().zip(0..) {
        let group_limit = variant.mapping.as_ref().unwrap().compute_group_limit(11) as i64;
        let magnitude = variant.get_detectable_magnitude() as i64;
        for algorithm in ALGORITHMS {
            let parameters = ReportParameters {
                algorithm,
                ..variant.clone()
            };
            let mut job = build_job(parameters, |_, _| 0, seed)?;
            for (amount, is_overflow) in [(group_limit - 1, false), (magnitude / 11, true)] {
                for sign in [1, -1] {
                    (0..11).for_each(|bank| job.set_amount(bank, 40, sign * amount));
                    assert_eq!(
                        detect_overflow(&job)?,
                        is_overflow,
                        "{algorithm:?}, variant {seed}"
                    );
                }
            }
        }
    }
    Ok(())
}

#[test]
fn a_large_group_ranked_by_utilization_is_exact_or_overflows() -> TestResult {
    let parameters = ReportParameters {
        breach_order: BreachOrder::Utilization,
        ..build_parameters(build_groups(200), Some(|row| 7 + row as i64), 4)
    };
    let (group_limit, magnitude) = (
        parameters.compute_group_limit(11),
        parameters.get_detectable_magnitude(),
    );
    let mut job = build_job(parameters, |_, _| 0, 0)?;
    for (amount, is_overflow) in [(group_limit - 1, false), (magnitude / 11, true)] {
        for sign in [1, -1] {
            (0..11).for_each(|bank| job.set_amount(bank, 40, sign * amount as i64));
            assert_eq!(detect_overflow(&job)?, is_overflow);
        }
    }
    Ok(())
}

#[test]
fn an_overflowed_row_passes_the_filter_of_a_long_list() -> TestResult {
    for algorithm in ALGORITHMS {
        let parameters = ReportParameters {
            algorithm,
            ..ReportParameters::new(30_000, 5)
        };
        let mut job = build_job(parameters, draw_heavy_tail, 2)?;
        job.set_amount(0, 29_999, -1 << 56);
        assert!(detect_overflow(&job)?, "{algorithm:?}");
    }
    Ok(())
}

#[test]
fn the_least_negative_total_of_a_floored_report_is_an_overflow() -> TestResult {
    for algorithm in ALGORITHMS {
        let parameters = ReportParameters {
            algorithm,
            is_floored: true,
            ..ReportParameters::new(9, 2)
        };
        for row in 0..9 {
            let mut job = build_job(parameters.clone(), |_, _| 0, 0)?;
            job.set_amount(0, row, -1);
            assert!(detect_overflow(&job)?, "{algorithm:?}, row {row}");
        }
    }
    Ok(())
}

#[test]
fn bit_inputs_hide_no_overflow() -> TestResult {
    for top_count in [2, 9] {
        let mut job = Job::new(
            ReportParameters::new(9, top_count),
            3,
            1,
            |_, _| MAX_AMOUNT,
            0,
        )?;
        job.set_bit_input_banks(vec![1, 2])?;
        check_amounts(&mut job)?;
        // The offset sum of the ring inputs is p - 1, but the total is in range.
        job.set_amount(0, 1, (-1 << 50) - 1);
        job.verify_result()?;
        job.set_amount(0, 1, 1 << 59);
        assert!(detect_overflow(&job)?);
    }
    Ok(())
}
