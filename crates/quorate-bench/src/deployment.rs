//! A burst on parties that run elsewhere. Whoever runs them injects the faults.

use std::path::Path;
use std::time::Duration;

use anyhow::ensure;

use crate::clients::Clients;
use crate::measurement::Summary;
use crate::options::{Options, Scenario};
use crate::round::{PreparedJobs, measure_jobs};
use crate::scenarios::BURST_JOB_COUNT;
use crate::workload::ReportWorkload;

/// Runs one burst through the clients in `directory`.
pub async fn run_burst(options: &Options, directory: &Path) -> anyhow::Result<Summary> {
    ensure!(
        options.scenario == Scenario::Burst,
        "--client-directory runs only the burst scenario"
    );
    let clients = Clients::connect_clients(directory)?;
    let job_count = options.jobs.map_or(BURST_JOB_COUNT, usize::from);
    let workloads = (0..job_count as u64).map(|index| {
        let seed = options.seed.wrapping_mul(1000).wrapping_add(index);

        ReportWorkload::generate_workload(
            options,
            clients.get_bank_count(),
            options.counterparties,
            seed,
        )
    });
    let name = format!("bench-{:08x}", rand::random::<u32>());
    let mut prepared =
        PreparedJobs::prepare_jobs(&clients, &name, workloads.collect(), options.lead_time).await?;
    tokio::time::sleep(Duration::from_secs(options.due_delay_seconds.unwrap_or(0))).await;
    let (jobs, results) = prepared.finish_jobs(&clients);
    Ok(measure_jobs(jobs, &results.await?).build_summary(options.scenario))
}
