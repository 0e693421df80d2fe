//! Runs one report in cleartext and prints what each stage opens.
//!
//! Arguments, all optional: counterparties, top count, banks, threshold, shuffle stages (0 for the
//! default), rounding unit, 1 for a ranks view, 1 for the radix select, 2 to filter first or 3 to filter chunks, and 1 for a
//! preparation, which needs a filter. Over 13 banks make the randomness dealt.

use std::time::Instant;

use quorate_circuit::cleartext::CleartextEvaluator;
use quorate_circuit::machine::{BitShares, ScheduledStage};
use quorate_circuit::report::{ReportParameters, TopKAlgorithm};
use quorate_circuit::stage::{Encoding, InputSource, Opening, Stage, Step};
use quorate_circuit::{CostEstimate, Phase, Program, ProgramContext};
use quorate_math::SharingParameters;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut arguments = [40_000, 200, 11, 3, 0, 1, 0, 0, 0];
    for (argument, text) in arguments.iter_mut().zip(std::env::args().skip(1)) {
        *argument = text.parse()?;
    }
    let [
        row_count,
        top_count,
        bank_count,
        threshold,
        stage_count,
        unit,
        ranks,
        algorithm,
        preparation,
    ] = arguments;
    let parameters = ReportParameters {
        shuffle_stage_count: (stage_count > 0).then_some(stage_count as u8),
        rounding_unit_hundredths: unit as u64,
        has_ranks_view: ranks == 1,
        algorithm: match algorithm {
            0 => TopKAlgorithm::Shuffle,
            1 => TopKAlgorithm::RadixSelect,
            2 => TopKAlgorithm::FilterFirst,
            _ => TopKAlgorithm::ChunkedFilter,
        },
        ..ReportParameters::new(row_count, top_count)
    };
    let program = Program::Report(parameters.clone());
    let mut context = ProgramContext::with_banks(threshold, 0..bank_count);
    if algorithm >= 2 {
        let cluster = SharingParameters::new(bank_count, threshold)?;
        context = program.create_context(cluster, cluster.party_count);
    }
    let (mut rng, mut evaluator) = (ChaCha8Rng::seed_from_u64(1), CleartextEvaluator::default());
    for bank in 0..bank_count {
        let amounts: Vec<i64> = (0..row_count)
            .map(|_| rng.random_range(0..1 << 40))
            .collect();
        let (layout, parts) = (
            parameters.get_input_layout(),
            parameters.encode_input(&amounts)?,
        );
        evaluator.set_bundle(InputSource::Bank(bank), &layout, &parts);
    }
    for &dealer in &context.dealers {
        let start = Instant::now();
        let parts = program.draw_dealer_parts(threshold, context.is_dealt, &mut rng);
        if dealer == 0 {
            let size_bytes: usize = parts.iter().map(|part| part.len()).sum();
            println!(
                "bundle: {size_bytes} bytes, drawn in {:.1?}",
                start.elapsed()
            );
        }
        evaluator.set_bundle(
            InputSource::Dealer(dealer),
            &program.get_dealer_layout(threshold, context.is_dealt),
            &parts,
        );
    }
    if preparation == 1 {
        context.phase = Phase::Preparation;
        print_stages(&program, &context, &mut evaluator)?;
        evaluator.start_remainder();
        context.phase = Phase::Remainder;
    }
    print_stages(&program, &context, &mut evaluator)
}

fn print_stages(
    program: &Program,
    context: &ProgramContext,
    evaluator: &mut CleartextEvaluator,
) -> Result<(), Box<dyn std::error::Error>> {
    let mut total = CostEstimate::default();
    loop {
        let start = Instant::now();
        let Step::Stage(stage) = program.build_step(context, evaluator.get_revealed())? else {
            break;
        };
        let build_time = start.elapsed();
        let sizes: Vec<usize> = (0..stage.get_round_count())
            .map(|round| stage.get_round_size_bytes(round))
            .collect();
        let mask_bit_count = count_mask_bits(&stage);
        println!(
            "stage {}: {} bytes {sizes:?}, {mask_bit_count} mask bits, {} nodes, {} openings, {:?} MB of memory, built in {build_time:.1?}",
            evaluator.get_revealed().len(),
            sizes.iter().sum::<usize>(),
            stage.nodes.len(),
            stage.openings.len(),
            ScheduledStage::from(stage.clone())
                .estimate_remaining_memory_bytes(BitShares::Subfield, &[])
                .iter()
                .map(|bytes| bytes / 1_000_000)
                .collect::<Vec<_>>(),
        );
        total.add_stage(&stage);
        evaluator.run_stage(stage)?;
    }
    println!(
        "counted: {total:?}\nestimated: {:?}",
        program.estimate_cost(context)?
    );
    if let Some(stages) = program
        .predict_stages(context, &[])
        .filter(|_| context.is_dealt)
    {
        let counts = Vec::from_iter(stages.iter().map(count_mask_bits));
        let total_count: usize = counts.iter().sum();
        println!("dealt from stage 1 on: {total_count} mask bits {counts:?}");
    }
    Ok(())
}

fn count_mask_bits(stage: &Stage) -> usize {
    (stage.openings.iter())
        .filter(|opening| opening.encoding != Encoding::Elements && !opening.is_revealed())
        .map(Opening::get_mask_length)
        .sum()
}
