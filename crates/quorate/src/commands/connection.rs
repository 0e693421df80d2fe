//! What all commands that talk to the cluster share.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use quorate_client::{ClientError, NetworkClient};
use quorate_types::time::Timestamp;

use super::progress_line::ProgressLine;

/// The timeout of [`SubmissionOptions`] without `--timeout`, which progress restarts.
pub const PROGRESS_TIMEOUT: Duration = Duration::from_secs(60);
/// Bounds the wait for blocking tasks, such as a name lookup.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(2);

/// The client's configuration and the command's timeout.
#[derive(clap::Args)]
pub struct ConnectionOptions {
    /// The organization's client.toml
    #[arg(long, value_name = "FILE")]
    pub config: PathBuf,
    /// Exit with status 3 after this time
    #[arg(long, value_name = "DURATION", default_value = "60s", value_parser = humantime::parse_duration)]
    pub timeout: Duration,
}

impl ConnectionOptions {
    /// Runs `operation` with a client and the deadline, then closes the client.
    pub fn run_with_client<T>(
        &self,
        operation: impl AsyncFnOnce(&NetworkClient, Timestamp) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let connect = || NetworkClient::connect_from_file(&self.config);
        run_with_client(connect, self.timeout, operation)
    }
}

/// Like [`ConnectionOptions`], for a bank's commands that move an input or its counterparty list.
#[derive(clap::Args)]
pub struct SubmissionOptions {
    /// The organization's client.toml
    #[arg(long, value_name = "FILE")]
    pub config: PathBuf,
    /// Exit with status 3 after this time [default: after 60s without progress]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    pub timeout: Option<Duration>,
}

impl SubmissionOptions {
    /// Runs `operation` with a client and the deadline, then closes the client.
    pub fn run_with_client<T>(
        &self,
        operation: impl AsyncFnOnce(&NetworkClient, Timestamp) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let line = ProgressLine::new().map(Arc::new);
        let connect = || {
            let mut client = NetworkClient::connect_for_submission(&self.config)?;
            if self.timeout.is_none() {
                client = client.with_progress_timeout(PROGRESS_TIMEOUT);
            }
            if let Some(line) = line.clone() {
                client = client.with_upload_observer(move |fraction| line.show_fraction(fraction));
            }
            Ok(client)
        };
        let result = run_with_client(connect, self.timeout.unwrap_or(PROGRESS_TIMEOUT), operation);
        line.inspect(|line| line.erase_line());
        result
    }
}

fn run_with_client<T>(
    connect: impl FnOnce() -> Result<NetworkClient, ClientError>,
    timeout: Duration,
    operation: impl AsyncFnOnce(&NetworkClient, Timestamp) -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    run_future(async {
        let client = connect()?.with_elapsed_time(crate::STARTED_AT.elapsed());
        let deadline = client.compute_deadline(timeout);
        let result = operation(&client, deadline).await;
        // The outcome does not depend on the remaining uploads.
        let _ = client
            .run_local_step("closing", deadline, client.clone().close())
            .await;
        result
    })?
}

/// Runs `future` on this thread.
pub fn run_future<T>(future: impl Future<Output = T>) -> std::io::Result<T> {
    quorate_node::disable_huge_pages();
    // Without worker threads, none can be in a handshake at exit; see `stop_runtime`.
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    let result = runtime.block_on(future);
    // A name lookup that is still running must not delay the exit.
    runtime.shutdown_background();
    Ok(result)
}

/// Joins the worker threads of `runtime`. None is then in the TLS library while the exit runs its
/// destructors.
pub fn stop_runtime(runtime: tokio::runtime::Runtime) {
    runtime.shutdown_timeout(SHUTDOWN_TIMEOUT);
}
