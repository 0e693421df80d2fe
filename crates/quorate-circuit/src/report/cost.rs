//! Counts the rounds and bytes of a report, by answering its comparisons from cleartext keys.

use bytes::Bytes;

use super::layout::Layout;
use super::parameters::ReportParameters;
use super::query::{Partitions, Query};
use super::stages::{OrderedReport, Report};
use crate::stage::Step;
use crate::{CostEstimate, ProgramContext, ProgramError};

/// Counts the cost of a run in which every pivot is near its expected rank.
pub(crate) fn estimate_cost(
    parameters: &ReportParameters,
    context: &ProgramContext,
) -> Result<CostEstimate, ProgramError> {
    let layout = Layout::new(parameters);
    let report = Report::new(parameters, &layout, context)?;
    count_cost(&report, &simulate_typical_reveals(&report))
}

/// Returns the public outputs of the stages in the run of [`estimate_cost`].
pub(crate) fn estimate_reveals(
    parameters: &ReportParameters,
    context: &ProgramContext,
) -> Vec<Bytes> {
    let layout = Layout::new(parameters);
    Report::new(parameters, &layout, context)
        .map_or(Vec::new(), |report| simulate_typical_reveals(&report))
}

fn simulate_typical_reveals(report: &Report) -> Vec<Bytes> {
    // Fibonacci hashing spreads every run of consecutive rows evenly over the ranks.
    let create_keys = |count: usize| {
        (1..=count as u32)
            .map(|row| row.wrapping_mul(0x9e37_79b9))
            .collect()
    };
    simulate_reveals(report, create_keys, |_, count| create_keys(count))
}

/// Returns the public output of each stage up to the last comparison. The closures return the
/// given number of keys, for the shuffled rows and for the sample of these rows.
fn simulate_reveals(
    report: &Report,
    create_keys: impl FnOnce(usize) -> Vec<u32>,
    draw_keys: impl FnOnce(&[u32], usize) -> Vec<u32>,
) -> Vec<Bytes> {
    let Some(ordered) = OrderedReport::new(report) else {
        return Vec::new();
    };
    let mut revealed = vec![Bytes::new(); ordered.get_fixed_stage_count()];
    let mut selection = ordered.start_selection();
    let row_keys = create_keys(ordered.get_row_count());
    let mut sample_keys = Vec::new();
    if let Some(sample) = &ordered.shuffle.layout.sample {
        sample_keys = draw_keys(&row_keys, sample.plan.sample_size);
        let query = Query::Partitions(Partitions::list_all_pairs(sample_keys.len()));
        let output = &mut revealed[ordered.get_sample_stage_index()];
        *output = query.evaluate_cleartext(&sample_keys, &[]).into();
        selection.apply_sample(sample.plan, output);
    }
    while !selection.is_finished() {
        let results = selection
            .get_query()
            .evaluate_cleartext(&row_keys, &sample_keys);
        selection.apply_results(&results);
        revealed.push(results.into());
    }
    revealed
}

fn count_cost(report: &Report, revealed: &[Bytes]) -> Result<CostEstimate, ProgramError> {
    // One more stage, which reveals nothing, may precede the release.
    let revealed = [revealed, &[Bytes::new()]].concat();
    let mut cost = CostEstimate::default();
    for stage_index in 0..revealed.len() {
        if let Step::Stage(stage) = report.build_step(&revealed[..stage_index])? {
            cost.add_stage(&stage);
        }
    }
    Ok(cost)
}

#[cfg(test)]
mod tests {
    use rand::seq::SliceRandom;
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::report::tuning::FilterPlan;

    /// Returns the costs of `run_count` random runs with 11 banks, by ascending round count.
    fn simulate_runs(
        parameters: &ReportParameters,
        plan: Option<FilterPlan>,
        run_count: u64,
    ) -> Vec<CostEstimate> {
        let context = ProgramContext::with_banks(3, 0..11);
        let mut layout = Layout::new(parameters);
        if let Some(plan) = plan {
            layout
                .shuffle
                .as_mut()
                .unwrap()
                .sample
                .as_mut()
                .unwrap()
                .plan = plan;
        }
        let report = Report::new(parameters, &layout, &context).unwrap();
        let simulate_run = |seed| {
            let [mut shuffle_rng, mut sample_rng] =
                [0, 1].map(|stream| ChaCha8Rng::seed_from_u64(2 * seed + stream));
            let create_keys = |count| {
                let mut keys = Vec::from_iter(1..=count as u32);
                keys.shuffle(&mut shuffle_rng);
                keys
            };
            let draw_keys = |keys: &[u32], count| {
                let sample = layout.shuffle.as_ref().unwrap().sample.as_ref().unwrap();
                let index_count = sample.radices.iter().product();
                let draw_key = |_| {
                    keys.get(sample_rng.random_range(0..index_count))
                        .copied()
                        .unwrap_or(0)
                };
                (0..count).map(draw_key).collect()
            };
            count_cost(&report, &simulate_reveals(&report, create_keys, draw_keys)).unwrap()
        };
        let mut costs: Vec<_> = (0..run_count).map(simulate_run).collect();
        costs.sort_by_key(|cost| cost.round_count);
        costs
    }

    #[test]
    fn main_job_takes_23_rounds_and_the_estimate_is_typical() {
        let parameters = ReportParameters::new(40_000, 200);
        let costs = simulate_runs(&parameters, None, 40);
        let context = ProgramContext::with_banks(3, 0..11);
        let estimate = estimate_cost(&parameters, &context).unwrap();
        assert_eq!(
            [
                costs[20].round_count,
                costs[37].round_count,
                estimate.round_count
            ],
            [23; 3]
        );
        let mean_bytes = costs.iter().map(|cost| cost.opened_bytes).sum::<u64>() / 40;
        assert!(estimate.opened_bytes.abs_diff(mean_bytes) < mean_bytes / 20);
    }

    #[test]
    #[ignore = "prints the tables of docs/report.md and journal/top-k.md; run it with --release --nocapture"]
    fn print_simulated_costs() {
        let plans = [
            (96, 4),
            (128, 4),
            (128, 5),
            (160, 4),
            (160, 5),
            (160, 6),
            (192, 5),
            (256, 6),
            (320, 7),
        ];
        let sizes = [
            (500, 200),
            (4_000, 200),
            (40_000, 10),
            (40_000, 200),
            (40_000, 1_000),
            (400_000, 200),
            (1_000_000, 200),
            (1_000_000, 1_000),
        ];
        let main_job = ReportParameters::new(40_000, 200);
        let mut cases: Vec<_> = plans
            .map(|(sample_size, pivot_rank)| {
                (
                    main_job.clone(),
                    Some(FilterPlan {
                        sample_size,
                        pivot_rank,
                    }),
                )
            })
            .into();
        cases.extend(
            sizes.map(|(row_count, top_count)| (ReportParameters::new(row_count, top_count), None)),
        );
        cases.extend(
            [
                ReportParameters {
                    shuffle_stage_count: Some(5),
                    ..main_job.clone()
                },
                ReportParameters {
                    has_ranks_view: true,
                    ..main_job.clone()
                },
                ReportParameters {
                    rounding_unit_hundredths: 100_000,
                    ..main_job.clone()
                },
                ReportParameters {
                    is_floored: true,
                    ..main_job.clone()
                },
                ReportParameters::new(40_000, 40_000),
            ]
            .map(|parameters| (parameters, None)),
        );
        std::thread::scope(|scope| {
            for (parameters, plan) in &cases {
                scope.spawn(move || print_case(parameters, *plan));
            }
        });
    }

    fn print_case(parameters: &ReportParameters, plan: Option<FilterPlan>) {
        let run_count = if parameters.counterparty_count > 40_000 {
            300
        } else {
            2_000
        };
        let costs = simulate_runs(parameters, plan, run_count);
        let rounds = [costs.len() / 2, costs.len() * 99 / 100, costs.len() - 1]
            .map(|index| costs[index].round_count);
        let slow_count = costs
            .iter()
            .filter(|cost| cost.round_count > rounds[0])
            .count();
        let mean_bytes = costs.iter().map(|cost| cost.opened_bytes).sum::<u64>() / run_count;
        let layout = Layout::new(parameters);
        let bundle_bytes: usize = crate::Program::Report(parameters.clone())
            .get_dealer_layout(3, false)
            .iter()
            .map(|part| part.get_size_bytes())
            .sum();
        let plan = plan.or_else(|| Some(layout.shuffle?.sample?.plan));
        println!(
            "{parameters:?} {plan:?}: rounds p50, p99, max {rounds:?}, {slow_count} of {run_count} above p50, mean {mean_bytes} bytes, bundle {bundle_bytes} bytes"
        );
    }
}
