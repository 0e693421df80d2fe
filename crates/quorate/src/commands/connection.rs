//! What all commands that talk to the cluster share.

use std::path::PathBuf;
use std::time::Duration;

use quorate_client::{ClientError, ClientSetup, NetworkClient};
use quorate_types::time::Timestamp;

use super::progress_line::{end_progress, show_activity, show_fraction};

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
    /// Returns what is left of `--timeout`.
    pub fn compute_remaining_time(&self) -> Duration {
        (self.timeout).map_or(Duration::MAX, |timeout| {
            timeout.saturating_sub(crate::STARTED_AT.elapsed())
        })
    }

    /// Runs `operation` with the client of `setup` and the deadline, then closes the client.
    /// See [`ClientSetup::connect_for_submission`] for `spread_index`.
    pub fn run_with_client<T>(
        &self,
        setup: ClientSetup,
        spread_index: Option<usize>,
        operation: impl AsyncFnOnce(&NetworkClient, Timestamp) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let connect = || {
            let client = (setup.connect_for_submission(spread_index)?)
                .with_upload_observer(show_fraction)
                .with_wait_observer(show_activity);
            Ok(match self.timeout {
                Some(_) => client,
                None => client.with_progress_timeout(PROGRESS_TIMEOUT),
            })
        };
        let timeout = (self.timeout).map_or(PROGRESS_TIMEOUT, |_| self.compute_remaining_time());
        run_with_client(connect, timeout, async |client, deadline| {
            let outcome = operation(client, deadline).await;
            end_progress();
            outcome
        })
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
