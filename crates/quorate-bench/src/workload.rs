//! What a benchmark job computes, with its inputs and its expected result.

use quorate::dataset::Dataset;
use quorate_api::job_id::JobId;
use quorate_circuit::Program;
use quorate_circuit::report::TopKAlgorithm;
use quorate_client::{JobParameters, JobResult, ReportOptions};
use quorate_files::CounterpartyList;

use crate::options::Options;

pub const TOP_COUNT: usize = 200;

/// The program and the data of one job.
pub trait Workload: Send + Sync {
    /// Returns the parameters that the risk desk creates the job with.
    fn build_parameters(&self, id: JobId) -> anyhow::Result<JobParameters>;

    /// Returns the input of one bank.
    fn get_values(&self, bank_index: usize) -> Vec<i64>;

    /// Checks `result` against a cleartext computation over the banks with `bank_indices`.
    fn verify_result(&self, result: &JobResult, bank_indices: &[usize]) -> anyhow::Result<()>;
}

/// The concentration report on heavy-tailed exposures.
pub struct ReportWorkload {
    pub dataset: Dataset,
    pub shuffle_stage_count: Option<u8>,
    pub is_radix_select: bool,
}

impl ReportWorkload {
    /// Generates the data from `seed`, and takes the algorithm from `options`.
    pub fn generate_workload(
        options: &Options,
        bank_count: usize,
        counterparty_count: usize,
        seed: u64,
    ) -> Box<dyn Workload> {
        Box::new(Self {
            dataset: Dataset::generate_exposures(bank_count, counterparty_count, seed),
            shuffle_stage_count: options.shuffle_stages,
            is_radix_select: options.radix_select,
        })
    }
}

impl Workload for ReportWorkload {
    fn build_parameters(&self, id: JobId) -> anyhow::Result<JobParameters> {
        let list = CounterpartyList::parse_bytes(
            "counterparties",
            self.dataset.format_counterparties().as_bytes(),
        )?;
        let options = ReportOptions {
            top_count: TOP_COUNT,
            ..ReportOptions::default()
        };
        let mut parameters = JobParameters::new_report(id, list, &options)?;
        if let Program::Report(report) = &mut parameters.program {
            report.shuffle_stage_count = self.shuffle_stage_count;
            if self.is_radix_select {
                report.algorithm = TopKAlgorithm::RadixSelect;
            }
        }
        Ok(parameters)
    }

    fn get_values(&self, bank_index: usize) -> Vec<i64> {
        self.dataset.amounts[bank_index].clone()
    }

    fn verify_result(&self, result: &JobResult, bank_indices: &[usize]) -> anyhow::Result<()> {
        Ok(self
            .dataset
            .verify_report(&result.to_report()?, bank_indices, TOP_COUNT)?)
    }
}
