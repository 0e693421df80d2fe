//! The concentration report on a lock-step cluster.

use std::cmp::Reverse;
use std::sync::Arc;

use quorate_circuit::migration::BitEncoding;
use quorate_circuit::report::{ReportParameters, ReportRow, ReportView};
use quorate_circuit::stage::{InputId, InputSource, Stage, Step};
use quorate_circuit::{Phase, Program, ProgramContext};
use quorate_evaluation::evaluation::{CheckShare, JobRandomness, verify_check};
use quorate_math::{PrssDealer, ShareIndex, SharingParameters};
use quorate_types::ids::{Attempt, Digest, PlanDigest};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::cluster::{Cluster, Hooks};

pub const TOP_COUNT: usize = 200;
pub const PREPARATION: PlanDigest = PlanDigest(Digest([1; 32]));

/// Returns the amount of a row.
pub type AmountDistribution = fn(&mut ChaCha8Rng, usize) -> i64;

pub struct ReportJob {
    pub cluster: Cluster,
    pub dealer: PrssDealer,
    context: ProgramContext,
    parameters: ReportParameters,
    program: Program,
    expected_rows: Vec<ReportRow>,
}

impl ReportJob {
    /// Shares heavy-tailed amounts of one bank per party.
    #[allow(dead_code, reason = "not every binary that includes this file uses it")]
    pub fn new(party_count: usize, counterparty_count: usize, seed: u64) -> Self {
        let sharing = SharingParameters::with_default_threshold(party_count).expect("allowed size");
        let mut parameters = ReportParameters::new(counterparty_count, TOP_COUNT);
        parameters.select_algorithm(sharing, party_count);
        Self::with_context(ProgramContext::from_cluster(sharing), parameters, seed)
    }

    /// Like [`Self::new`], with the dealers of `context`, which includes all banks.
    pub fn with_context(context: ProgramContext, parameters: ReportParameters, seed: u64) -> Self {
        Self::with_bit_inputs(context, parameters, &[], seed)
    }

    /// Like [`Self::with_context`], but the inputs of `bit_input_banks` have the bit encoding.
    pub fn with_bit_inputs(
        context: ProgramContext,
        parameters: ReportParameters,
        bit_input_banks: &[usize],
        seed: u64,
    ) -> Self {
        let draw_amount: AmountDistribution =
            |rng, _| rng.random_range(-1 << 47..1 << 49) >> rng.random_range(0..49);
        Self::with_amounts(context, parameters, bit_input_banks, draw_amount, seed)
    }

    /// Like [`Self::with_bit_inputs`], with each bank's amounts from `draw_amount`.
    pub fn with_amounts(
        context: ProgramContext,
        parameters: ReportParameters,
        bit_input_banks: &[usize],
        draw_amount: AmountDistribution,
        seed: u64,
    ) -> Self {
        let program = Program::Report(ReportParameters {
            converted_banks: bit_input_banks.into(),
            ..parameters.clone()
        });
        let (party_count, counterparty_count) =
            (context.party_count, parameters.counterparty_count);
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let sharing = SharingParameters::new(party_count, context.threshold).expect("allowed size");
        let dealer = PrssDealer::generate_seeds(sharing, &mut rng).expect("a PRSS cluster");
        let mut cluster = Cluster::new(&dealer, sharing);
        let mut bundles = Vec::new();
        let mut totals = vec![0; counterparty_count];
        for bank in 0..party_count {
            let amounts: Vec<i64> = (0..counterparty_count)
                .map(|row| draw_amount(&mut rng, row))
                .collect();
            totals
                .iter_mut()
                .zip(&amounts)
                .for_each(|(total, amount)| *total += amount);
            let parts = match BitEncoding::from_report(&parameters) {
                Some(bits) if bit_input_banks.contains(&bank) => {
                    vec![bits.encode_amounts(&amounts)]
                }
                _ => parameters.encode_input(&amounts).expect("valid amounts"),
            };
            bundles.push((
                InputSource::Bank(bank),
                program.get_input_layout(bank),
                parts,
            ));
        }
        for &dealer in &context.dealers {
            let parts = program.draw_dealer_parts(sharing.threshold, context.is_dealt, &mut rng);
            bundles.push((
                InputSource::Dealer(dealer),
                program.get_dealer_layout(sharing.threshold, context.is_dealt),
                parts,
            ));
        }
        for (source, layout, parts) in bundles {
            for (part, (layout, data)) in layout.iter().zip(parts).enumerate() {
                let id = InputId { source, part };
                cluster.share_part(id, layout.kind, layout.is_bank_randomness, &data, &mut rng);
            }
        }
        let mut expected_rows: Vec<_> = (0..counterparty_count)
            .map(|counterparty_index| ReportRow {
                counterparty_index,
                total_hundredths: Some(totals[counterparty_index]),
            })
            .collect();
        expected_rows.sort_by_key(|row| Reverse(row.total_hundredths));
        expected_rows.truncate(parameters.top_count);
        let mut job = Self {
            cluster,
            dealer,
            context,
            parameters,
            program,
            expected_rows,
        };
        job.set_plan(PlanDigest::default());
        job
    }

    /// Runs the preparation, which [`Self::run_job`] then reads, and returns its stages.
    #[allow(dead_code, reason = "not every binary that includes this file uses it")]
    pub fn run_preparation(&mut self, hooks: &impl Hooks) -> Vec<Arc<Stage>> {
        let (threshold, mut stages) = (self.context.threshold, Vec::new());
        self.context.phase = Phase::Preparation;
        self.set_plan(PREPARATION);
        while let Step::Stage(stage) = (self.program)
            .build_step(&self.context, &self.cluster.parties[0].checkpoint.revealed)
            .expect("a valid step")
        {
            let stage = Arc::new(stage);
            let shares = self.cluster.run_stage(&stage, hooks);
            assert_eq!(verify_check(stage.field, threshold, &shares), Ok(()));
            stages.push(stage);
        }
        let masks = Vec::from_iter(
            (self.cluster.parties.iter()).map(|party| party.randomness.take_prepared_masks()),
        );
        self.set_plan(PlanDigest::default());
        for (party, masks) in self.cluster.parties.iter_mut().zip(masks) {
            party.randomness.set_prepared_masks(Arc::new(masks));
            party.checkpoint = party.checkpoint.to_prepared_state();
        }
        self.context.phase = Phase::Remainder;
        stages
    }

    /// Gives every party unused randomness of `plan`, which names [`PREPARATION`].
    pub fn set_plan(&mut self, plan: PlanDigest) {
        for party in &mut self.cluster.parties {
            let keys = self
                .dealer
                .build_party_keys(party.index)
                .expect("valid party");
            party.randomness = Arc::new(
                JobRandomness::new(&keys, plan, Attempt(0)).with_preparation(&keys, PREPARATION),
            );
        }
    }

    /// Runs the job, asserts that every check passes and that the result equals a cleartext sort,
    /// and returns the stages.
    pub fn run_job(&mut self, hooks: &impl Hooks) -> Vec<Arc<Stage>> {
        self.run_stages(|cluster, stage| cluster.run_stage(stage, hooks))
    }

    /// Like [`Self::run_job`], with `run_stage` instead of [`Cluster::run_stage`].
    pub fn run_stages(
        &mut self,
        mut run_stage: impl FnMut(&mut Cluster, &Arc<Stage>) -> Vec<(ShareIndex, CheckShare)>,
    ) -> Vec<Arc<Stage>> {
        let threshold = self.context.threshold;
        let program = self.program.clone();
        let mut stages = Vec::new();
        let release = loop {
            let revealed = &self.cluster.parties[0].checkpoint.revealed;
            let stage = match program
                .build_step(&self.context, revealed)
                .expect("a valid step")
            {
                Step::Stage(stage) => Arc::new(stage),
                Step::Release(release) => break release,
            };
            let shares = run_stage(&mut self.cluster, &stage);
            assert_eq!(verify_check(stage.field, threshold, &shares), Ok(()));
            stages.push(stage);
        };
        let view = ReportView::Totals;
        let elements = self
            .cluster
            .open_release(&release, view.get_index())
            .expect("consistent shares");
        assert_eq!(
            self.parameters
                .decode_output(release.format, view, &elements)
                .as_ref(),
            Ok(&self.expected_rows)
        );
        stages
    }
}
