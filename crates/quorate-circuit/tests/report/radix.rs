//! The report with the radix select.

use quorate_circuit::report::{ReportParameters, ReportView, TopKAlgorithm};
use quorate_circuit::stage::Step;
use quorate_circuit::{Program, ProgramContext, ProgramError};

use crate::job::Job;
use crate::{DISTRIBUTIONS, TestResult, draw_heavy_tail};

fn create_parameters(row_count: usize, top_count: usize) -> ReportParameters {
    ReportParameters {
        algorithm: TopKAlgorithm::RadixSelect,
        ..ReportParameters::new(row_count, top_count)
    }
}

#[test]
fn the_result_equals_a_sort_for_every_distribution() -> TestResult {
    for (row_count, top_count, bank_count) in [
        (1, 1, 3),
        (2, 1, 3),
        (3, 2, 100),
        (64, 63, 5),
        (150, 200, 11),
        (1023, 200, 100),
    ] {
        for (seed, draw) in (0..).zip(DISTRIBUTIONS) {
            Job::new(
                create_parameters(row_count, top_count),
                bank_count,
                1,
                draw,
                seed,
            )?
            .verify_result()?;
        }
    }
    Ok(())
}

#[test]
fn a_list_of_several_chunks_equals_a_sort() -> TestResult {
    Job::new(create_parameters(50_001, 200), 11, 3, draw_heavy_tail, 1)?.verify_result()?;
    Ok(())
}

#[test]
fn rounding_flooring_and_the_ranks_view_equal_a_sort() -> TestResult {
    for (row_count, top_count) in [(1, 1), (2, 1), (20, 20), (300, 17)] {
        for (seed, draw) in (0..).zip(DISTRIBUTIONS) {
            let parameters = ReportParameters {
                rounding_unit_hundredths: [1, 2, 3, 100_000, 1_000_000_000_000_000][seed % 5],
                has_ranks_view: seed % 3 == 0,
                is_floored: seed % 4 == 1,
                ..create_parameters(row_count, top_count)
            };
            Job::new(parameters, [100, 4][seed % 2], 1, draw, seed as u64)?.verify_result()?;
        }
    }
    Ok(())
}

#[test]
fn no_stage_reveals_anything() -> TestResult {
    let job = Job::new(create_parameters(500, 20), 4, 1, draw_heavy_tail, 1)?;
    let revealed = job.collect_revealed()?;
    assert!(revealed.iter().all(|output| output.is_empty()));
    assert!(matches!(
        job.get_program().build_step(&job.context, &revealed)?,
        Step::Release(_)
    ));
    Ok(())
}

#[test]
fn a_malformed_view_and_too_many_ordered_rows_are_refused() {
    let parameters = create_parameters(3, 2);
    for elements in [&[1; 23][..], &[0; 24], &[1; 24], &[1; 16]] {
        assert_eq!(
            parameters.decode_output(
                quorate_circuit::OutputFormat::Integers,
                ReportView::Totals,
                elements
            ),
            Err(ProgramError::MalformedOutput)
        );
    }
    let parameters = ReportParameters {
        has_ranks_view: true,
        ..create_parameters(5000, 1025)
    };
    assert!(parameters.validate_limits().is_err());
}

#[test]
fn the_main_job_of_100_banks_takes_69_rounds() -> TestResult {
    let program = Program::Report(create_parameters(40_000, 200));
    let cost = program.estimate_cost(&ProgramContext::with_banks(33, 0..100))?;
    assert_eq!((cost.round_count, cost.opened_bytes), (69, 193_699_960));
    Ok(())
}
