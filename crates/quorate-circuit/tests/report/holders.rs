//! The minimum number of holders, in every algorithm and randomness mode.

use quorate_circuit::report::{HolderRule, ReportParameters, RowMap, TopKAlgorithm};
use quorate_circuit::{Phase, Program, ProgramError};
use quorate_math::SharingParameters;
use rand::Rng;

use crate::job::Job;
use crate::mapping::build_parameters;
use crate::{DISTRIBUTIONS, Distribution, MAX_AMOUNT, TestResult, draw_heavy_tail};

const BANK_COUNT: usize = 11;

/// Each algorithm, and whether the randomness is dealt.
pub const VARIANTS: [(TopKAlgorithm, bool); 6] = [
    (TopKAlgorithm::FilterFirst, false),
    (TopKAlgorithm::FilterFirst, true),
    (TopKAlgorithm::Shuffle, false),
    (TopKAlgorithm::Shuffle, true),
    (TopKAlgorithm::ChunkedFilter, false),
    (TopKAlgorithm::ChunkedFilter, true),
];

/// The rows have from no holder to all.
pub const DRAW_SPARSE: Distribution =
    |rng, row| draw_heavy_tail(rng, row) * i64::from(rng.random_range(0..7) < row % 8);

pub fn create_job(
    parameters: ReportParameters,
    (algorithm, is_dealt): (TopKAlgorithm, bool),
    bank_count: usize,
    draw: Distribution,
) -> TestResult<Job> {
    let mut cluster = SharingParameters::new(4, 1)?;
    if is_dealt {
        cluster = cluster.with_dealt_randomness()?;
    }
    let parameters = ReportParameters {
        algorithm,
        ..parameters
    };
    let mut job = Job::new(parameters, bank_count, 1, draw, 1)?;
    job.context = job.get_program().create_context(cluster, bank_count);
    job.draw_bundles(job.context.dealers.clone(), 1);
    Ok(job)
}

fn add_rule(parameters: ReportParameters, min_count: usize) -> ReportParameters {
    ReportParameters {
        holder_rule: Some(HolderRule::new(min_count, BANK_COUNT)),
        ..parameters
    }
}

#[test]
fn every_variant_filters_and_ranks_only_the_rows_with_enough_holders() -> TestResult {
    // Fewer rows than `top_count` have two holders.
    let draw_rare: Distribution = |rng, row| {
        draw_heavy_tail(rng, row) * i64::from(rng.random_range(0..2000) == 0 || row % 999 == 0)
    };
    for variant in VARIANTS {
        for (min_count, draw, is_full) in [(4, DRAW_SPARSE, true), (2, draw_rare, false)] {
            let parameters = add_rule(ReportParameters::new(9001, 20), min_count);
            let job = create_job(parameters, variant, BANK_COUNT, draw)?;
            assert_eq!(job.compute_expected_rows().len() == 20, is_full);
            job.verify_result()?;
        }
    }
    Ok(())
}

#[test]
fn every_minimum_holds_for_extreme_amounts_and_as_many_banks_as_the_rule_counts() -> TestResult {
    let capacity = HolderRule::new(1, BANK_COUNT).get_bank_capacity();
    let draws = [DRAW_SPARSE, DISTRIBUTIONS[2], DISTRIBUTIONS[5]];
    for min_count in 1..=capacity {
        for draw in draws {
            let parameters = add_rule(ReportParameters::new(40, 39), min_count);
            create_job(parameters, VARIANTS[min_count % 3], capacity, draw)?.verify_result()?;
        }
    }
    let parameters = add_rule(ReportParameters::new(40, 5), 2);
    let job = create_job(parameters, VARIANTS[0], capacity + 1, DRAW_SPARSE)?;
    let error = job.run_phase(Phase::Whole).err().ok_or("a result")?;
    assert!(error.to_string().contains("at most 16 banks"), "{error}");
    Ok(())
}

#[test]
fn the_rule_combines_with_the_other_options_and_erases_whole_rows() -> TestResult {
    let subset = RowMap::new(
        (0..120).map(|row| (row % 3 > 0).then(|| row / 3 * 2 + row % 3 - 1)),
        80,
    );
    let options = [
        ReportParameters::new(80, 80),
        ReportParameters {
            rounding_unit_hundredths: 1000,
            has_ranks_view: true,
            is_floored: true,
            ..ReportParameters::new(80, 70)
        },
        ReportParameters {
            has_ranks_view: true,
            ..build_parameters(subset, Some(|row| (row as i64 - 9) << 36), 70)
        },
    ];
    for (parameters, &variant) in options
        .iter()
        .flat_map(|options| std::iter::repeat(options).zip(&VARIANTS[..3]))
    {
        let mut job = create_job(
            add_rule(parameters.clone(), 3),
            variant,
            BANK_COUNT,
            DRAW_SPARSE,
        )?;
        job.context.included_banks.remove(4);
        let row_count = job.compute_expected_rows().len();
        assert!((20..60).contains(&row_count), "{row_count}");
        for view in job.verify_result()? {
            let keys = view[1..].chunks((view.len() - 1) / parameters.top_count);
            let nonzero_count = keys.filter(|key| key.iter().any(|&byte| byte != 0)).count();
            assert_eq!(nonzero_count, row_count);
        }
    }
    Ok(())
}

#[test]
fn a_sum_beyond_the_count_is_an_overflow() -> TestResult {
    for &variant in &VARIANTS[..3] {
        let parameters = ReportParameters {
            has_ranks_view: true,
            ..add_rule(ReportParameters::new(50, 5), 2)
        };
        let mut job = create_job(parameters, variant, BANK_COUNT, DRAW_SPARSE)?;
        job.set_amount(0, 8, 1 << 60);
        let outcome = job.run_phase(Phase::Whole)?;
        assert_eq!(
            job.decode_views(outcome.format, &outcome.views),
            Err(ProgramError::Overflow)
        );
    }
    Ok(())
}

#[test]
fn more_banks_lower_the_amount_limit() -> TestResult {
    for (bank_count, capacity, exponent) in [
        (3, 16, 15),
        (17, 32, 14),
        (33, 128, 13),
        (250, 512, 12),
        (1000, 1024, 11),
        (1500, 2048, 10),
    ] {
        let rule = HolderRule::new(2, bank_count);
        assert_eq!(
            (rule.get_bank_capacity(), rule.get_amount_limit()),
            (capacity, 10i64.pow(exponent))
        );
    }
    let parameters = ReportParameters {
        holder_rule: Some(HolderRule::new(512, 512)),
        ..ReportParameters::new(3, 2)
    };
    assert!(
        parameters
            .encode_input(&[0, 0, MAX_AMOUNT / 1000 + 1])
            .is_err()
    );
    let draw: Distribution = |_, row| [1, 0, -1][row] * (MAX_AMOUNT / 1000);
    create_job(parameters, VARIANTS[0], 512, draw)?.verify_result()?;
    Ok(())
}

#[test]
fn groups_excessive_limits_and_the_radix_select_are_refused() {
    let build_rows = |size: usize| RowMap::new((0..4).map(|row| Some(row / size)), 4 / size);
    let radix = ReportParameters {
        algorithm: TopKAlgorithm::RadixSelect,
        ..ReportParameters::new(4, 1)
    };
    for (parameters, min_count, cause) in [
        (build_parameters(build_rows(2), None, 1), 2, "group_by"),
        (
            build_parameters(build_rows(1), Some(|_| 1 << 51), 1),
            2,
            "largest limit",
        ),
        (radix, 2, "radix select"),
        (ReportParameters::new(4, 1), 17, "expected 1 to 16"),
    ] {
        let error = add_rule(parameters, min_count)
            .validate_limits()
            .unwrap_err();
        assert!(error.to_string().contains(cause), "{error}");
    }
}

#[test]
fn the_rule_keeps_the_filter_and_adds_one_round_and_few_bytes_to_the_main_job() -> TestResult {
    for party_count in [11, 16] {
        let cluster = SharingParameters::with_default_threshold(party_count)?;
        let plain = ReportParameters::new(40_000, 200);
        let [plain, ruled] = [plain.clone(), add_rule(plain, 2)].map(|mut parameters| {
            parameters.select_algorithm(cluster, BANK_COUNT);
            let program = Program::Report(parameters);
            program.estimate_cost(&program.create_context(cluster, BANK_COUNT))
        });
        let (plain, ruled) = (plain?, ruled?);
        assert!(
            ruled.round_count <= plain.round_count + 1,
            "{ruled:?}, {plain:?}"
        );
        assert!(
            ruled.opened_bytes * 100 <= plain.opened_bytes * 101,
            "{ruled:?}, {plain:?}"
        );
    }
    Ok(())
}

#[test]
fn parties_see_the_same_whether_all_rows_or_none_have_enough_holders() -> TestResult {
    for variant in VARIANTS {
        let [all, none] = [(BANK_COUNT, 9), (BANK_COUNT + 1, 0)].map(|(min_count, row_count)| {
            let parameters = add_rule(ReportParameters::new(9001, 9), min_count);
            let job = create_job(parameters, variant, BANK_COUNT, |rng, _| {
                rng.random_range(1..1000)
            })?;
            assert_eq!(job.compute_expected_rows().len(), row_count);
            let outcome = job.run_phase(Phase::Whole)?;
            TestResult::Ok((outcome.revealed, outcome.views[0].len()))
        });
        assert!(all? == none?, "{variant:?}");
    }
    Ok(())
}
