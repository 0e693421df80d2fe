//! Ties the output of the compiler to [`COMPILER_VERSION`].
//!
//! A label names a mask by compiler version, plan, attempt, stage and opening. Two compilers with one
//! version and different stages would cover two values with one mask, when a job resumes after an upgrade.

use std::sync::Arc;

use quorate_circuit::cleartext::CleartextEvaluator;
use quorate_circuit::report::{
    BreachOrder, HolderRule, ReportMapping, ReportParameters, RowMap, TopKAlgorithm,
};
use quorate_circuit::stage::InputSource;
use quorate_circuit::stage::Step;
use quorate_circuit::{COMPILER_VERSION, Phase, Program, ProgramContext};
use quorate_math::SharingParameters;
use quorate_sim::random_program::RandomProgram;
use quorate_types::ids::Digest;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

/// The digest of all plans under each compiler version from 1 on. After a change of the
/// compiler, raise the version and append a digest. Replace one only if no release has its version.
const DIGESTS: &[&str] = &[
    "d68b51934173d8283ace7870b8e771ff1559981f13aa6810023bd5718a97712a",
    "34ef8dd891e9e77cc6372b69b150fca456f9b5759617f8ab8b2c330981431f9c",
];

const BANK_COUNT: usize = 7;

fn list_reports(algorithm: TopKAlgorithm) -> Vec<ReportParameters> {
    let build_report = |row_count, top_count| ReportParameters {
        algorithm,
        ..ReportParameters::new(row_count, top_count)
    };
    // Chunks need a list that is much longer than `top_count`.
    let factor = match algorithm {
        TopKAlgorithm::ChunkedFilter => 20,
        _ => 1,
    };
    let group_count = 100 * factor;
    let mapping = ReportMapping {
        rows: RowMap::new(
            (0..3 * group_count).map(|row| (row % 7 > 0).then_some(row % group_count)),
            group_count,
        ),
        limits_hundredths: Some((-50..).take(group_count).collect()),
        bank_count: BANK_COUNT,
    };
    let held = ReportParameters {
        holder_rule: Some(HolderRule::new(2, BANK_COUNT)),
        ..build_report(6000, 10)
    };
    let utilized = ReportParameters {
        breach_order: BreachOrder::Utilization,
        mapping: Some(Arc::new(ReportMapping {
            limits_hundredths: Some((0..).take(group_count).collect()),
            ..mapping.clone()
        })),
        ..build_report(group_count, 10)
    };
    let mut reports = vec![
        build_report(40_000, 200),
        build_report(3000, 10),
        build_report(50, 50),
        ReportParameters {
            rounding_unit_hundredths: 1000,
            is_floored: true,
            has_ranks_view: true,
            ..build_report(300 * factor, 10)
        },
        ReportParameters {
            mapping: Some(mapping.into()),
            ..build_report(group_count, 10)
        },
        ReportParameters {
            converted_banks: vec![1, 2],
            unavailable_algorithm_number: Some(0),
            ..build_report(300 * factor, 10)
        },
    ];
    match algorithm {
        TopKAlgorithm::RadixSelect => {}
        TopKAlgorithm::ChunkedFilter => reports.push(held),
        TopKAlgorithm::Shuffle | TopKAlgorithm::FilterFirst => reports.extend([held, utilized]),
    }
    reports
}

fn list_programs(cluster: SharingParameters) -> Vec<Program> {
    let mut programs = Vec::from_iter(
        (TopKAlgorithm::ALL.into_iter().flat_map(list_reports)).map(Program::Report),
    );
    let mut replaced = Program::Report(ReportParameters {
        unavailable_algorithm_number: Some(u32::MAX),
        ..ReportParameters::new(3000, 10)
    });
    replaced.adapt_algorithm(cluster);
    programs.push(replaced);
    let bank_count = BANK_COUNT;
    let custom = (0..).map(|seed| RandomProgram { seed, bank_count }.build_program());
    let filtered = custom.clone().filter_map(|program| program.to_filtered());
    programs.extend(custom.take(40).chain(filtered.take(4)).map(Program::Custom));
    let extended = RandomProgram::EXTENDED_SEEDS.take(12).map(|seed| {
        let program = RandomProgram { seed, bank_count }.build_program();
        program
            .with_conversions_from(1)
            .expect("the program is within the limits")
    });
    let converted = RandomProgram::CONVERTED_SEEDS
        .take(2)
        .map(|seed| RandomProgram { seed, bank_count }.build_program());
    programs.extend(extended.chain(converted).map(Program::Custom));
    programs
}

/// Returns the main job as each cluster size compiles it, with the dealers and adders of that size.
fn list_main_jobs() -> [(Program, ProgramContext); 4] {
    [11, 16, 31, 100].map(|party_count| {
        let cluster =
            SharingParameters::with_default_threshold(party_count).expect("party_count is allowed");
        let mut report = ReportParameters::new(40_000, 200);
        report.select_algorithm(cluster, party_count);
        let program = Program::Report(report);
        let context = program.create_context(cluster, party_count);
        (program, context)
    })
}

/// Returns each program with all inputs, and again with inputs that change its stages: for a report an absent
/// input and one of another list, and for a user's program two without a range proof.
fn list_plans(cluster: SharingParameters) -> Vec<(Program, ProgramContext)> {
    let mut plans = Vec::new();
    for program in list_programs(cluster) {
        let mut context = program.create_context(cluster, BANK_COUNT);
        plans.push((program.clone(), context.clone()));
        match program.get_report() {
            Some(report) if report.mapping.is_some() => continue,
            Some(report) => {
                let row_count = report.counterparty_count;
                let rows = RowMap::new((0..row_count).rev().map(Some), row_count);
                context.input_maps.insert(0, rows.into());
                context.included_banks.pop();
            }
            None => context.unproven_banks = vec![0, 3],
        }
        plans.push((program, context));
    }
    plans
}

/// Runs `program` as the parties of `context` do, on inputs of zeros. Returns the digest of its bundles' layout and its steps.
fn compute_program_digest(program: &Program, context: &ProgramContext) -> Digest {
    let mut evaluator = CleartextEvaluator::default();
    for &bank in &context.included_banks {
        let layout = program.get_input_layout(bank);
        let parts = Vec::from_iter(layout.iter().map(|part| vec![0; part.get_size_bytes()]));
        evaluator.set_bundle(InputSource::Bank(bank), &layout, &parts);
    }
    let (layout, mut random) = (
        program.get_dealer_layout(context.threshold, context.is_dealt),
        ChaCha8Rng::seed_from_u64(0),
    );
    for &dealer in &context.dealers {
        let parts = program.draw_dealer_parts(context.threshold, context.is_dealt, &mut random);
        evaluator.set_bundle(InputSource::Dealer(dealer), &layout, &parts);
    }
    let mut digests = vec![Digest::from_value("bundles", &(&context.dealers, layout))];
    let phases = match program.has_phases() && !context.is_dealt {
        true => &[Phase::Preparation, Phase::Remainder][..],
        false => &[Phase::Whole],
    };
    for &phase in phases {
        let context = ProgramContext {
            phase,
            ..context.clone()
        };
        loop {
            let step = (program.build_step(&context, evaluator.get_revealed()))
                .expect("the program is valid");
            digests.push(Digest::from_bytes(format!("{step:?}").as_bytes()));
            let Step::Stage(stage) = step else { break };
            evaluator
                .run_stage(stage)
                .expect("the stage passes its check");
        }
        evaluator.start_remainder();
    }
    Digest::from_value("steps", &digests)
}

#[test]
#[ignore = "second tier"]
fn the_compiled_stages_change_only_with_the_compiler_version() {
    let prss = SharingParameters::new(BANK_COUNT, 2).unwrap();
    let clusters = [prss, prss.with_dealt_randomness().unwrap()];
    let mut plans = Vec::from(list_main_jobs());
    plans.extend(clusters.into_iter().flat_map(list_plans));
    let digests: Vec<_> = (plans.par_iter())
        .map(|(program, context)| compute_program_digest(program, context))
        .collect();
    assert_eq!(
        DIGESTS.get(COMPILER_VERSION as usize - 1),
        Some(
            &Digest::from_value("programs", &digests)
                .to_string()
                .as_str()
        ),
        "the stages have changed: raise COMPILER_VERSION, and append the new digest to DIGESTS"
    );
}

/// Like [`DIGESTS`], for the packed preparation of the main job and the two stages that read it.
const PACKED_DIGESTS: &[&str] = &[
    "c975281f553977772431ab48790959a591b55ba2a17a4d2df4ff792d98068a72",
    "c975281f553977772431ab48790959a591b55ba2a17a4d2df4ff792d98068a72",
];

#[test]
#[ignore = "second tier"]
fn the_packed_stages_change_only_with_the_compiler_version() {
    let mut digests = Vec::new();
    for ((program, mut context), lane_count) in list_main_jobs().into_iter().skip(1).zip([2, 4, 8])
    {
        context.set_lane_count(lane_count);
        for (phase, stage_index) in [
            (Phase::Preparation, 0),
            (Phase::Whole, 0),
            (Phase::Whole, 1),
        ] {
            context.phase = phase;
            let step = program
                .build_step(&context, &vec![Default::default(); stage_index])
                .unwrap();
            digests.push(Digest::from_bytes(format!("{step:?}").as_bytes()));
        }
    }
    assert_eq!(
        PACKED_DIGESTS.get(COMPILER_VERSION as usize - 1),
        Some(
            &Digest::from_value("programs", &digests)
                .to_string()
                .as_str()
        ),
        "the stages have changed: raise COMPILER_VERSION, and append the new digest to PACKED_DIGESTS"
    );
}
