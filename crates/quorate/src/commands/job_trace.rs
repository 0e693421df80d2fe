//! `quorate job trace`.

use quorate_api::job_id::JobId;

use super::connection::ConnectionOptions;
use super::output::print_result;

/// The arguments of `job trace`.
#[derive(clap::Args)]
pub struct TraceCommand {
    /// The jobs, whose figures are combined; the ID of a series names the occurrence that opened last
    #[arg(required = true, value_name = "ID")]
    ids: Vec<JobId>,
    /// Print a JSON object, which has every bank and party
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionOptions,
}

impl TraceCommand {
    /// Runs the command.
    pub fn run_command(self) -> anyhow::Result<()> {
        self.connection.run_with_client(async |client, deadline| {
            let trace = client.get_trace(&self.ids, deadline).await?;
            Ok(print_result(&match self.json {
                true => serde_json::to_string_pretty(&trace)?,
                false => trace.format_tables(),
            })?)
        })
    }
}
