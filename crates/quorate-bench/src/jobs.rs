//! The clients' side of one benchmark job.

use std::time::{Duration, Instant};

use futures_util::future::try_join_all;
use quorate_api::job_id::JobId;
use quorate_api::specification::find_suppliers;
use quorate_client::{Job, JobResult, StoredInput};
use quorate_types::ids::BankId;

use crate::clients::Clients;
use crate::workload::Workload;

/// The timeout of every client call. A job that exceeds it counts as stalled.
pub const CALL_TIMEOUT: Duration = Duration::from_secs(900);

/// A job that exists on the cluster.
pub struct BenchJob {
    pub id: JobId,
    job: Job,
    workload: Box<dyn Workload>,
    /// The banks that submit.
    bank_indices: Vec<usize>,
    started_at: Instant,
}

/// The times of a job whose result has arrived.
pub struct FinishedJob {
    /// When the banks started to submit.
    pub started_at: Instant,
    /// When the last input had its 2t+1 storage receipts.
    pub stored_at: Instant,
    /// When the last submission returned, or the deadline passed.
    pub due_at: Instant,
    pub finished_at: Instant,
    pub result: JobResult,
}

impl BenchJob {
    /// Creates the job, and waits for `lead_time`. A `deadline` counts from the end of that wait.
    pub async fn create_job(
        clients: &Clients,
        name: &str,
        workload: Box<dyn Workload>,
        mut bank_indices: Vec<usize>,
        lead_time: Duration,
        deadline: Option<Duration>,
    ) -> anyhow::Result<Self> {
        let id: JobId = name.parse()?;
        let mut parameters = workload.build_parameters(id.clone())?;
        parameters.deadline = lead_time + deadline.unwrap_or(parameters.deadline);
        let suppliers = find_suppliers(&parameters.program, clients.desk.get_roster());
        bank_indices.retain(|&index| suppliers.contains(BankId::from_index(index)));
        let job = clients
            .desk
            .create_job(&parameters, clients.desk.compute_deadline(CALL_TIMEOUT))
            .await?;
        let digest = job.instance.get_specification().program.digest;
        tokio::time::sleep(lead_time).await;

        Ok(Self {
            id,
            job: job.with_approval(digest),
            workload,
            bank_indices,
            started_at: Instant::now(),
        })
    }

    /// Submits the inputs of all banks, or of all but the last.
    pub async fn submit_inputs(
        &self,
        clients: &Clients,
        is_last_included: bool,
    ) -> anyhow::Result<()> {
        let bank_count = self.bank_indices.len() - usize::from(!is_last_included);
        try_join_all(self.bank_indices[..bank_count].iter().map(|&bank_index| {
            clients.run_with_bank(bank_index, move |client| async move {
                let values = self.workload.get_values(bank_index);
                client
                    .submit_input(
                        &self.job,
                        values,
                        false,
                        client.compute_deadline(CALL_TIMEOUT),
                    )
                    .await
            })
        }))
        .await?;
        Ok(())
    }

    /// Uploads the last bank's input without putting it into the plan.
    pub async fn store_last_input(&self, clients: &Clients) -> anyhow::Result<StoredInput> {
        let bank_index = self.get_last_bank_index();
        let values = self.workload.get_values(bank_index);
        clients
            .run_with_bank(bank_index, |client| async move {
                client
                    .store_input(
                        &self.job,
                        values,
                        false,
                        client.compute_deadline(CALL_TIMEOUT),
                    )
                    .await
            })
            .await
    }

    /// Makes the job due with `last_input`, while the risk desk waits for the result.
    pub async fn finish_after_input(
        &self,
        clients: &Clients,
        last_input: StoredInput,
    ) -> anyhow::Result<FinishedJob> {
        let stored_at = Instant::now();
        let commit = clients.run_with_bank(self.get_last_bank_index(), |client| async move {
            client
                .commit_input(last_input, client.compute_deadline(CALL_TIMEOUT))
                .await?;
            Ok(Instant::now())
        });
        let (due_at, finished) =
            tokio::try_join!(commit, self.wait_for_result(clients, stored_at))?;
        Ok(FinishedJob { due_at, ..finished })
    }

    /// Waits for the result of a job that its deadline makes due.
    pub async fn finish_after_deadline(&self, clients: &Clients) -> anyhow::Result<FinishedJob> {
        let remaining = self.job.instance.get_deadline() - clients.desk.get_wall_time();
        anyhow::ensure!(
            !remaining.is_zero(),
            "the submissions took until after the deadline"
        );
        self.wait_for_result(clients, Instant::now() + remaining)
            .await
    }

    /// Checks the result against the cleartext computation.
    pub fn verify_result(&self, result: &JobResult) -> anyhow::Result<()> {
        self.workload.verify_result(result, &self.bank_indices)
    }

    /// Waits for the result of a job that became due at `due_at`.
    pub async fn wait_for_result(
        &self,
        clients: &Clients,
        due_at: Instant,
    ) -> anyhow::Result<FinishedJob> {
        let result = clients
            .desk
            .get_result(&self.job, true, clients.desk.compute_deadline(CALL_TIMEOUT))
            .await?;
        Ok(FinishedJob {
            started_at: self.started_at,
            stored_at: due_at,
            due_at,
            finished_at: Instant::now(),
            result,
        })
    }

    fn get_last_bank_index(&self) -> usize {
        self.bank_indices[self.bank_indices.len() - 1]
    }
}
