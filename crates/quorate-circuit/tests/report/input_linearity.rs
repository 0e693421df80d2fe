//! A report is linear in the shares of its inputs, so two sharings of one sum may meet the same masks.

use quorate_circuit::report::{BreachOrder, HolderRule, ReportParameters, RowMap, TopKAlgorithm};
use quorate_circuit::stage::{InputId, VariableId};
use quorate_circuit::{Builder, Phase};
use quorate_math::{Field, SharingParameters};

use crate::TestResult;
use crate::input_products::multiplies_input_shares;
use crate::job::Job;
use crate::mapping::{build_groups, build_parameters};

#[test]
fn a_product_of_an_input_and_a_secret_is_detected() {
    for (source, expected) in [
        (InputId::from_bank(0, 0), true),
        (InputId::from_dealer(1, 0), false),
    ] {
        let mut builder = Builder::new(Field::Prime);
        let input = builder.read_input(source, 0, 8);
        let slice = builder.gather_strided(input, 1, &[(4, 2)]);
        let factor = builder.read_input(InputId::from_dealer(0, 0), 0, 4);
        let product = builder.multiply_and_add(slice, factor, factor);
        builder.store_variable(VariableId(0), product);
        assert_eq!(
            multiplies_input_shares(&builder.compile_stage(), &[]),
            expected
        );
    }
}

/// Returns reports with each kind of mapping, for few and for all rows, with each option.
fn list_reports() -> Vec<ReportParameters> {
    let subset = RowMap::new((0..60).map(|row| (row % 2 > 0).then_some(row / 2)), 30);
    let limited = build_parameters(subset, Some(|row| row as i64), 5);
    let mappings = [
        ReportParameters::new(1, 5),
        ReportParameters::new(40, 5),
        ReportParameters::new(3000, 5),
        build_parameters(build_groups(5), None, 5),
        // A radix select compares the signs of totals with this range.
        build_parameters(build_groups(52), None, 5),
        build_parameters(build_groups(5), Some(|_| 7), 5),
        ReportParameters {
            breach_order: BreachOrder::Utilization,
            ..limited.clone()
        },
        limited,
    ];
    let rule = Some(HolderRule::new(2, 4));
    let options = [
        (1, false, None, None),
        (1, true, None, None),
        (1000, false, None, None),
        (1, false, rule, None),
        (1, false, rule, Some(2)),
    ];
    let mut reports = Vec::new();
    for (mapping, top_count) in (mappings.iter()).flat_map(|mapping| [(mapping, 5), (mapping, 40)])
    {
        for (rounding_unit_hundredths, has_ranks_view, holder_rule, holder_batch_count) in options {
            reports.push(ReportParameters {
                top_count,
                rounding_unit_hundredths,
                has_ranks_view,
                holder_rule,
                holder_batch_count,
                ..mapping.clone()
            });
        }
    }
    reports
}

/// [`Job::run_stages`] makes the assertion, so all other tests of this binary make it too.
#[test]
fn no_report_with_dealt_randomness_multiplies_the_shares_of_an_input() -> TestResult {
    let cluster = SharingParameters::new(4, 1)?.with_dealt_randomness()?;
    for algorithm in TopKAlgorithm::ALL {
        let reports = list_reports().into_iter().map(|report| ReportParameters {
            algorithm,
            ..report
        });
        let mut report_count = 0;
        for report in reports.filter(|report| report.validate_limits().is_ok()) {
            let bank_count = report.holder_batch_count.map_or(3, |_| 17);
            let mut job = Job::new(report, bank_count, 1, |_, row| row as i64, 0)?;
            job.context = job.get_program().create_context(cluster, bank_count);
            job.draw_bundles(job.context.dealers.clone(), 0);
            job.run_phase(Phase::Whole)?;
            report_count += 1;
        }
        assert!(report_count > 0, "{algorithm:?} has no valid report");
    }
    Ok(())
}
