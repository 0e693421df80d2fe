//! A report with generated inputs, and its expected result.

use std::collections::BTreeMap;

use bytes::Bytes;
use quorate_circuit::cleartext::CleartextEvaluator;
use quorate_circuit::report::{ReportParameters, ReportRow, ReportView};
use quorate_circuit::stage::{InputId, Step};
use quorate_circuit::{Phase, Program, ProgramContext, evaluate_cleartext};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::{Distribution, TestResult};

pub struct Job {
    pub parameters: ReportParameters,
    pub context: ProgramContext,
    amounts: Vec<Vec<i64>>,
    pub inputs: BTreeMap<usize, Vec<Vec<u8>>>,
}

impl Job {
    pub fn new(
        parameters: ReportParameters,
        bank_count: usize,
        threshold: usize,
        draw: Distribution,
        seed: u64,
    ) -> TestResult<Self> {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut draw_amounts = |_| {
            (0..parameters.counterparty_count)
                .map(|row| draw(&mut rng, row))
                .collect()
        };
        let amounts: Vec<Vec<i64>> = (0..bank_count).map(&mut draw_amounts).collect();
        let mut inputs = BTreeMap::new();
        for (bank, amounts) in amounts.iter().enumerate() {
            let parts = parameters.encode_input(amounts, &mut rng)?;
            inputs.insert(bank, parts.iter().map(|part| part.to_vec()).collect());
        }
        let context = ProgramContext::with_fresh_banks(threshold, 0..bank_count);
        Ok(Self {
            parameters,
            context,
            amounts,
            inputs,
        })
    }

    pub fn get_program(&self) -> Program {
        Program::Report(self.parameters.clone())
    }

    pub fn compute_expected_rows(&self) -> Vec<ReportRow> {
        let floor = if self.parameters.is_floored {
            0
        } else {
            i64::MIN
        };
        let sum_row = |row: usize| {
            self.context
                .included_banks
                .iter()
                .map(|&bank| self.amounts[bank][row].max(floor))
                .sum::<i64>()
        };
        let mut totals: Vec<(usize, i64)> = (0..self.parameters.counterparty_count)
            .map(sum_row)
            .enumerate()
            .collect();
        totals.sort_by_key(|&(_, total)| -total);
        totals.truncate(self.parameters.top_count);
        let unit = self.parameters.rounding_unit_hundredths as i64;
        let create_row = |(counterparty_index, total): (usize, i64)| ReportRow {
            counterparty_index,
            total_hundredths: Some((total + unit / 2).div_euclid(unit) * unit),
        };
        totals.into_iter().map(create_row).collect()
    }

    /// Compares every view with the expected rows, and returns the views.
    pub fn verify_result(&self) -> TestResult<Vec<Vec<u8>>> {
        let views = evaluate_cleartext(&self.get_program(), &self.context, &self.inputs)?;
        assert_eq!(views.len(), 1 + usize::from(self.parameters.has_ranks_view));
        let mut expected = self.compute_expected_rows();
        for (view, elements) in [ReportView::Totals, ReportView::Ranks]
            .into_iter()
            .zip(&views)
        {
            let rows = self.parameters.decode_output(view, elements)?;
            assert!(
                rows == expected,
                "{view:?} differs for {:?}, {:?}",
                self.parameters,
                self.context
            );
            expected
                .iter_mut()
                .for_each(|row| row.total_hundredths = None);
        }
        Ok(views)
    }

    /// Returns the rows of a run whose first stage reads the preparation of `early_banks`. Asserts
    /// that a retry, which reads no preparation, reveals the same bits.
    pub fn run_prepared(&self, early_banks: Vec<usize>) -> TestResult<Vec<ReportRow>> {
        let preparation = ProgramContext {
            phase: Phase::Preparation,
            ..ProgramContext::with_fresh_banks(self.context.threshold, early_banks.clone())
        };
        let Step::Stage(stage) = self.get_program().build_step(&preparation, &[])? else {
            return Err("the preparation has no stage".into());
        };
        let mut evaluator = self.create_evaluator();
        evaluator.run_stage(stage)?;
        evaluator.start_remainder();
        let remainder = ProgramContext {
            fresh_banks: early_banks.clone(),
            phase: Phase::Remainder(early_banks),
            ..self.context.clone()
        };
        let keep_output = |_, output: &Bytes| output.clone();
        let (revealed, view) = self.run_evaluator(evaluator, &remainder, keep_output)?;
        let retry = ProgramContext {
            phase: Phase::Whole,
            ..remainder
        };
        let (retry_revealed, _) =
            self.run_evaluator(self.create_evaluator(), &retry, keep_output)?;
        assert_eq!(revealed, retry_revealed);
        Ok(self.parameters.decode_output(ReportView::Totals, &view)?)
    }

    /// Returns the public output of every stage, and the totals view. The program sees each output
    /// after `alter_output(stage_index, output)`.
    pub fn run_stages(
        &self,
        alter_output: impl Fn(usize, &Bytes) -> Bytes,
    ) -> TestResult<(Vec<Bytes>, Vec<u8>)> {
        self.run_evaluator(self.create_evaluator(), &self.context, alter_output)
    }

    fn create_evaluator(&self) -> CleartextEvaluator {
        let (program, mut evaluator) = (self.get_program(), CleartextEvaluator::default());
        for (&bank, parts) in &self.inputs {
            for (part, layout) in program.get_input_layout(bank).iter().enumerate() {
                evaluator.set_input(InputId { bank, part }, layout.kind, &parts[part]);
            }
        }
        evaluator
    }

    fn run_evaluator(
        &self,
        mut evaluator: CleartextEvaluator,
        context: &ProgramContext,
        alter_output: impl Fn(usize, &Bytes) -> Bytes,
    ) -> TestResult<(Vec<Bytes>, Vec<u8>)> {
        let mut revealed = Vec::new();
        loop {
            match self.get_program().build_step(context, &revealed)? {
                Step::Stage(stage) => evaluator.run_stage(stage)?,
                Step::Release(release) => {
                    return Ok((revealed, evaluator.evaluate_release(&release)?.remove(0)));
                }
            }
            revealed.push(alter_output(
                revealed.len(),
                &evaluator.get_revealed()[revealed.len()],
            ));
        }
    }

    pub fn collect_revealed(&self) -> TestResult<Vec<Bytes>> {
        Ok(self.run_stages(|_, output| output.clone())?.0)
    }
}
