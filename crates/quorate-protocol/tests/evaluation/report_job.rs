//! The concentration report on a lock-step cluster.

use std::cmp::Reverse;
use std::sync::Arc;

use quorate_circuit::report::{ReportParameters, ReportRow, ReportView};
use quorate_circuit::stage::{InputId, Stage, Step};
use quorate_circuit::{Program, ProgramContext};
use quorate_math::{PrssDealer, SharingParameters};
use quorate_protocol::evaluation::verify_check;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::cluster::{Cluster, Hooks};

const TOP_COUNT: usize = 200;

pub struct ReportJob {
    pub cluster: Cluster,
    parameters: ReportParameters,
    expected_rows: Vec<ReportRow>,
}

impl ReportJob {
    /// Shares heavy-tailed amounts of one bank per party.
    pub fn new(party_count: usize, counterparty_count: usize, seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let sharing = SharingParameters::with_default_threshold(party_count).expect("allowed size");
        let dealer = PrssDealer::generate_seeds(sharing, &mut rng).expect("a PRSS cluster");
        let mut cluster = Cluster::new(&dealer, sharing);
        let parameters = ReportParameters::new(counterparty_count, TOP_COUNT);
        let mut totals = vec![0; counterparty_count];
        for bank in 0..party_count {
            let draw_amount = |_| rng.random_range(-1 << 47..1 << 49) >> rng.random_range(0..49);
            let amounts: Vec<i64> = (0..counterparty_count).map(draw_amount).collect();
            totals
                .iter_mut()
                .zip(&amounts)
                .for_each(|(total, amount)| *total += amount);
            let parts = parameters
                .encode_input(&amounts, &mut rng)
                .expect("valid amounts");
            for (part, (layout, data)) in
                parameters.get_input_layout().iter().zip(parts).enumerate()
            {
                let id = InputId { bank, part };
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
        expected_rows.truncate(TOP_COUNT);
        Self {
            cluster,
            parameters,
            expected_rows,
        }
    }

    /// Runs the job, asserts that every check passes and that the result equals a cleartext sort,
    /// and returns the stages.
    pub fn run_job(&mut self, hooks: &impl Hooks) -> Vec<Arc<Stage>> {
        let SharingParameters {
            party_count,
            threshold,
            ..
        } = self.cluster.parameters;
        let program = Program::Report(self.parameters.clone());
        let context = ProgramContext::with_fresh_banks(threshold, 0..party_count);
        let mut stages = Vec::new();
        let release = loop {
            let revealed = &self.cluster.parties[0].checkpoint.revealed;
            let stage = match program
                .build_step(&context, revealed)
                .expect("a valid step")
            {
                Step::Stage(stage) => Arc::new(stage),
                Step::Release(release) => break release,
            };
            let shares = self.cluster.run_stage(&stage, hooks);
            assert_eq!(verify_check(stage.field, threshold, &shares), Ok(()));
            stages.push(stage);
        };
        let view = ReportView::Totals;
        let elements = self
            .cluster
            .open_release(&release, view.get_index())
            .expect("consistent shares");
        assert_eq!(
            self.parameters.decode_output(view, &elements).as_ref(),
            Ok(&self.expected_rows)
        );
        stages
    }
}
