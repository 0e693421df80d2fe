//! What all commands that talk to the cluster share.

use std::path::PathBuf;
use std::time::Duration;

use quorate_client::NetworkClient;
use quorate_protocol::time::Timestamp;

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
        // Without worker threads, none can be in a handshake at exit; see `stop_runtime`.
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        let result = runtime.block_on(async {
            let client = NetworkClient::connect_from_file(&self.config)?;
            let result = operation(&client, client.compute_deadline(self.timeout)).await;
            client.close().await;
            result
        });
        // A name lookup that is still running must not delay the exit.
        runtime.shutdown_background();
        result
    }
}

/// Joins the worker threads of `runtime`. The TLS library destroys its random generator at exit, and
/// aborts the process if another thread still uses it.
pub fn stop_runtime(runtime: tokio::runtime::Runtime) {
    runtime.shutdown_timeout(SHUTDOWN_TIMEOUT);
}
