//! `quorate serve`.

use std::net::SocketAddr;
use std::path::PathBuf;

use quorate_client::{NetworkClient, TokenStore};
use quorate_http::{Server, ServerConfig};
use tokio::signal::unix::{SignalKind, signal};

use super::connection::stop_runtime;
use super::output::print_result;

const WORKER_THREAD_COUNT: usize = 4;

/// The arguments of `serve`.
#[derive(clap::Args)]
pub struct ServeCommand {
    /// The organization's client.toml
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The address to listen on; port 0 takes a free port
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:7480")]
    listen: SocketAddr,
    /// An administrator's token, created if absent [default: api.token beside the configuration]
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// Also answer requests for this host name, such as that of a TLS proxy; repeatable
    #[arg(long = "allow-host", value_name = "NAME")]
    allowed_hosts: Vec<String>,
    /// Permit a non-loopback address, although the token and the amounts travel unencrypted
    #[arg(long)]
    allow_remote_plaintext: bool,
}

impl ServeCommand {
    /// Serves until SIGTERM or SIGINT.
    pub fn run_command(self) -> anyhow::Result<()> {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(WORKER_THREAD_COUNT)
            .enable_all()
            .build()?;
        let result = runtime.block_on(self.serve_requests());
        // A name lookup that is still running must not delay the exit.
        stop_runtime(runtime);
        result
    }

    async fn serve_requests(self) -> anyhow::Result<()> {
        let mut terminate = signal(SignalKind::terminate())?;
        let mut interrupt = signal(SignalKind::interrupt())?;
        let client = NetworkClient::connect_from_file(&self.config)?;
        let config = ServerConfig {
            listen_address: self.listen,
            token_file: (self.token_file)
                .unwrap_or_else(|| self.config.with_file_name("api.token")),
            token_store: TokenStore::open_beside(&self.config)?,
            confirm_log: super::output::confirm_log,
            allowed_hosts: self.allowed_hosts,
            allows_remote_plaintext: self.allow_remote_plaintext,
        };
        let server = Server::bind_listener(&config, client.clone()).await?;
        print_result(&format!(
            "Dashboard and API: http://{}/\nToken file: {}",
            server.get_address(),
            config.token_file.display()
        ))?;
        let shutdown = async {
            tokio::select! {
                _ = terminate.recv() => {}
                _ = interrupt.recv() => {}
            }
        };
        server.serve_until(shutdown).await;
        client.close().await;
        Ok(())
    }
}
