//! `quorate input`.

use std::path::PathBuf;

use quorate_files::Exposures;
use quorate_protocol::directory::JobId;

use super::connection::ConnectionOptions;
use super::print_progress;

/// A command of the `input` group.
#[derive(clap::Subcommand)]
pub enum InputCommand {
    /// Secret-share an exposure file and wait until it is saved and in the job's plan
    Submit {
        /// The job
        id: JobId,
        /// The exposures, with the columns counterparty_id and exposure
        file: PathBuf,
        /// Replace an earlier input with other amounts, if the job has not closed
        #[arg(long)]
        replace: bool,
        #[command(flatten)]
        connection: ConnectionOptions,
    },
}

impl InputCommand {
    /// Runs the command.
    pub fn run(self) -> anyhow::Result<()> {
        let Self::Submit {
            id,
            file,
            replace,
            connection,
        } = self;
        let exposures = Exposures::read_file(&file)?;
        connection.run_with_client(async |client, deadline| {
            let job = client.get_job(&id, deadline).await?;
            let values = job.compute_values(&exposures)?;
            client.submit_input(&job, values, replace, deadline).await?;
            print_progress(format_args!(
                "Saved {} rows for job {id}",
                exposures.get_row_count()
            ));
            Ok(())
        })
    }
}
