//! A report with generated inputs, and its expected result.

use std::collections::BTreeMap;

use bytes::Bytes;
use quorate_circuit::cleartext::CleartextEvaluator;
use quorate_circuit::migration::BitEncoding;
use quorate_circuit::report::{BreachOrder, ReportParameters, ReportRow, ReportView};
use quorate_circuit::stage::{InputSource, Step};
use quorate_circuit::{OutputFormat, Phase, Program, ProgramContext, ProgramError};
use quorate_math::PRIME_MODULUS;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::input_products::multiplies_input_shares;
use crate::{Distribution, TestResult};

pub struct Job {
    pub parameters: ReportParameters,
    pub context: ProgramContext,
    amounts: Vec<Vec<i64>>,
    bit_input_banks: Vec<usize>,
    preparation_seed: u32,
    /// The packed parts of each bank and of each dealer.
    pub bundles: BTreeMap<InputSource, Vec<Vec<u8>>>,
}

/// The public output of every stage, and the elements of every view.
#[derive(PartialEq)]
pub struct Outcome {
    pub revealed: Vec<Bytes>,
    pub views: Vec<Vec<u8>>,
    pub format: OutputFormat,
}

fn copy_parts(parts: &[impl AsRef<[u8]>]) -> Vec<Vec<u8>> {
    parts.iter().map(|part| part.as_ref().to_vec()).collect()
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
            (0..parameters.get_input_row_count())
                .map(|row| draw(&mut rng, row))
                .collect()
        };
        let amounts: Vec<Vec<i64>> = (0..bank_count).map(&mut draw_amounts).collect();
        let mut bundles = BTreeMap::new();
        for (bank, amounts) in amounts.iter().enumerate() {
            bundles.insert(
                InputSource::Bank(bank),
                copy_parts(&parameters.encode_input(amounts)?),
            );
        }
        let mut job = Self {
            parameters,
            context: ProgramContext::with_banks(threshold, 0..bank_count),
            amounts,
            bit_input_banks: Vec::new(),
            preparation_seed: 0,
            bundles,
        };
        job.set_dealers(job.context.dealers.clone(), seed);
        Ok(job)
    }

    /// Draws a bundle for each of `dealers`. More than t of them make the randomness dealt.
    pub fn set_dealers(&mut self, dealers: Vec<usize>, seed: u64) {
        self.context.is_dealt = dealers.len() > self.context.threshold;
        self.draw_bundles(dealers, seed);
    }

    /// Like [`Self::set_dealers`], in the current randomness mode.
    pub fn draw_bundles(&mut self, dealers: Vec<usize>, seed: u64) {
        self.preparation_seed = seed as u32;
        let mut rng = ChaCha8Rng::seed_from_u64(!seed);
        for &dealer in &dealers {
            let parts = self.get_program().draw_dealer_parts(
                self.context.threshold,
                self.context.is_dealt,
                &mut rng,
            );
            self.bundles
                .insert(InputSource::Dealer(dealer), copy_parts(&parts));
        }
        self.context.dealers = dealers;
    }

    /// Gives the inputs of `banks` the bit encoding, and adds a dealer if there are only t.
    pub fn set_bit_input_banks(&mut self, banks: Vec<usize>) -> TestResult {
        let encoding = BitEncoding::from_report(&self.parameters).ok_or("no bit encoding")?;
        for &bank in &banks {
            let part = encoding.encode_amounts(&self.amounts[bank]);
            self.bundles
                .insert(InputSource::Bank(bank), copy_parts(&[part]));
        }
        let mut dealers = self.context.dealers.clone();
        if !banks.is_empty() && dealers.len() == self.context.threshold {
            dealers.extend((0..).find(|party| !dealers.contains(party)));
            dealers.sort_unstable();
        }
        self.bit_input_banks = banks;
        self.draw_bundles(dealers, 0);
        Ok(())
    }

    /// Replaces one amount in the ring input of `bank`, without the client's check of its range.
    pub fn set_amount(&mut self, bank: usize, row: usize, amount: i64) {
        self.amounts[bank][row] = amount;
        let element = amount.rem_euclid(PRIME_MODULUS as i64).to_le_bytes();
        self.get_part_mut(InputSource::Bank(bank), 0)[8 * row..][..8].copy_from_slice(&element);
    }

    pub fn get_part_mut(&mut self, source: InputSource, part: usize) -> &mut [u8] {
        &mut self.bundles.entry(source).or_default()[part]
    }

    /// Returns the phases in which the job can end.
    pub fn list_phases(&self) -> Vec<Phase> {
        match self.context.is_dealt || !self.get_program().has_phases() {
            true => vec![Phase::Whole],
            false => vec![Phase::Whole, Phase::Remainder],
        }
    }

    pub fn get_program(&self) -> Program {
        Program::Report(ReportParameters {
            converted_banks: self.bit_input_banks.clone(),
            ..self.parameters.clone()
        })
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
        let mut totals: Vec<(usize, i64)> = (0..self.parameters.get_input_row_count())
            .map(sum_row)
            .enumerate()
            .collect();
        if let Some(mapping) = &self.parameters.mapping {
            let mut sums = vec![0; self.parameters.counterparty_count];
            for (source, target) in mapping.rows.iter_pairs() {
                sums[target] += totals[source].1;
            }
            totals = sums.into_iter().enumerate().collect();
        }
        let get_limit = |row: usize| self.parameters.get_limits().map(|limits| limits[row]);
        totals.retain(|&(row, total)| Some(total) > get_limit(row));
        let holder_counts = self.count_holders();
        totals.retain(|&(row, _)| holder_counts[row] >= self.parameters.get_min_holder_count());
        totals.sort_by_key(|&(row, total)| get_limit(row).unwrap_or(0) - total);
        if self.parameters.breach_order == BreachOrder::Utilization {
            let get_limit = |row| i128::from(get_limit(row).unwrap_or(0));
            totals.sort_by(|&(left_row, left), &(right_row, right)| {
                let order = match [get_limit(left_row), get_limit(right_row)] {
                    [0, 0] => right.cmp(&left),
                    [left_limit, right_limit] => {
                        (i128::from(right) * left_limit).cmp(&(i128::from(left) * right_limit))
                    }
                };
                order.then(left_row.cmp(&right_row))
            });
        }
        totals.truncate(self.parameters.top_count);
        let unit = self.parameters.rounding_unit_hundredths as i64;
        let create_row = |(counterparty_index, total): (usize, i64)| ReportRow {
            counterparty_index,
            total_hundredths: Some((total + unit / 2).div_euclid(unit) * unit),
        };
        totals.into_iter().map(create_row).collect()
    }

    /// Returns the number of included banks with a nonzero amount in each row of the report.
    fn count_holders(&self) -> Vec<usize> {
        let count_row = |row: usize| {
            let amounts = (self.context.included_banks.iter()).map(|&bank| self.amounts[bank][row]);
            amounts
                .filter(|&amount| amount > 0 || amount < 0 && !self.parameters.is_floored)
                .count()
        };
        let mut counts = Vec::from_iter((0..self.parameters.get_input_row_count()).map(count_row));
        for (source, target) in self
            .parameters
            .mapping
            .iter()
            .flat_map(|mapping| mapping.rows.iter_pairs())
        {
            counts.resize(counts.len().max(target + 1), 0);
            counts[target] = count_row(source);
        }
        counts.resize(self.parameters.counterparty_count, 0);
        counts
    }

    /// Compares every view with the expected rows, and returns the views. Asserts that a preparation
    /// changes neither them nor the revealed bits.
    pub fn verify_result(&self) -> TestResult<Vec<Vec<u8>>> {
        let Outcome {
            revealed,
            views,
            format,
        } = self.run_phase(Phase::Whole)?;
        for &phase in &self.list_phases()[1..] {
            let outcome = self.run_phase(phase)?;
            assert_eq!(outcome.format, format);
            assert!(outcome.views == views && outcome.revealed.concat() == revealed.concat());
        }
        assert_eq!(views.len(), 1 + usize::from(self.parameters.has_ranks_view));
        let mut expected = self.compute_expected_rows();
        for (view, elements) in [ReportView::Totals, ReportView::Ranks]
            .into_iter()
            .zip(&views)
        {
            let rows = self.parameters.decode_output(format, view, elements)?;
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

    /// Runs `phase`, after the preparation if it is the remainder.
    pub fn run_phase(&self, phase: Phase) -> TestResult<Outcome> {
        self.run_stages(phase, |_, output| output.clone())
    }

    /// Like [`Self::run_phase`]. The program sees each output after `alter_output(stage_index, output)`.
    pub fn run_stages(
        &self,
        phase: Phase,
        alter_output: impl Fn(usize, &Bytes) -> Bytes,
    ) -> TestResult<Outcome> {
        let (program, mut evaluator) = (self.get_program(), self.create_evaluator());
        let context = ProgramContext {
            phase,
            ..self.context.clone()
        };
        if phase == Phase::Remainder {
            let preparation = ProgramContext {
                phase: Phase::Preparation,
                included_banks: Vec::new(),
                ..self.context.clone()
            };
            while let Step::Stage(stage) =
                program.build_step(&preparation, evaluator.get_revealed())?
            {
                evaluator.run_stage(stage)?;
            }
            evaluator.start_remainder();
        }
        let mut revealed = Vec::new();
        let release = loop {
            let stage = match program.build_step(&context, &revealed)? {
                Step::Stage(stage) => stage,
                Step::Release(release) => break release,
            };
            let reads_dealer =
                (stage.get_inputs().iter()).any(|id| matches!(id.source, InputSource::Dealer(_)));
            assert!(!reads_dealer || program.needs_dealers(&context, &revealed));
            assert!(
                !multiplies_input_shares(&stage, &self.bit_input_banks),
                "stage {} multiplies the shares of an input: {:?}",
                revealed.len(),
                self.parameters
            );
            evaluator.run_stage(stage)?;
            let stage_index = revealed.len();
            revealed.push(alter_output(
                stage_index,
                &evaluator.get_revealed()[stage_index],
            ));
        };
        let views = evaluator.evaluate_release(&release)?;
        let is_converted =
            !self.bit_input_banks.is_empty() || self.parameters.holder_batch_count.is_some();
        assert_eq!(program.needs_dealers(&context, &revealed), is_converted);
        Ok(Outcome {
            revealed,
            views,
            format: release.format,
        })
    }

    pub fn decode_views(
        &self,
        format: OutputFormat,
        views: &[Vec<u8>],
    ) -> Result<Vec<Vec<ReportRow>>, ProgramError> {
        let views = [ReportView::Totals, ReportView::Ranks]
            .into_iter()
            .zip(views);
        views
            .map(|(view, elements)| self.parameters.decode_output(format, view, elements))
            .collect()
    }

    pub fn create_evaluator(&self) -> CleartextEvaluator {
        let mut evaluator = CleartextEvaluator::default();
        evaluator.set_preparation_seed(self.preparation_seed);
        for (&source, parts) in &self.bundles {
            let layout = match source {
                InputSource::Dealer(_) => self
                    .get_program()
                    .get_dealer_layout(self.context.threshold, self.context.is_dealt),
                InputSource::Bank(bank) => self.get_program().get_input_layout(bank),
            };
            evaluator.set_bundle(source, &layout, parts);
        }
        evaluator
    }

    pub fn collect_revealed(&self) -> TestResult<Vec<Bytes>> {
        Ok(self.run_phase(Phase::Whole)?.revealed)
    }
}
