//! The listener and its connections.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::middleware::from_fn_with_state;
use axum::serve::Listener;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use quorate_client::{NetworkClient, TokenStore};
use quorate_transport::compute_descriptor_share;
use quorate_transport::membership::ConfigError;
use tokio::io::{AsyncReadExt, AsyncWriteExt, Interest};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use crate::access::{Authenticator, LogConfirmation};
use crate::api::{self, ApiState};
use crate::error::{ApiError, ErrorCode};
use crate::monitoring::{Metrics, record_request};
use crate::timed_stream::TimedStream;
use crate::token::Token;
use crate::{dashboard, guard};

const MAX_CONNECTION_COUNT: usize = 512;
/// Also closes a connection that is idle between two requests.
const HEADER_TIMEOUT: Duration = Duration::from_secs(30);
/// Closes a connection whose client accepts no byte of a response for this time.
const WRITE_TIMEOUT: Duration = Duration::from_secs(30);
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(5);
/// How long the rest of a refused body is discarded.
const LINGER_TIMEOUT: Duration = Duration::from_secs(2);

/// The settings of a [`Server`].
#[derive(Clone, Debug)]
pub struct ServerConfig {
    /// Port 0 takes a free port.
    pub listen_address: SocketAddr,
    /// The file with the owner's token, an administrator. It is created if absent.
    pub token_file: PathBuf,
    /// The named tokens.
    pub token_store: TokenStore,
    /// A logged request runs only once this has confirmed its line.
    pub confirm_log: LogConfirmation,
    /// The names that are accepted in the `Host` header, besides `localhost` and IP addresses.
    pub allowed_hosts: Vec<String>,
    /// Permits a `listen_address` other than loopback. The server has no TLS, so turn this on only
    /// on a network that is encrypted or private to a TLS proxy. See `journal/http.md`.
    pub allows_remote_plaintext: bool,
}

/// Why a [`Server`] cannot start.
#[derive(Debug, thiserror::Error)]
pub enum ServerError {
    /// The token file cannot be used.
    #[error(transparent)]
    Token(#[from] ConfigError),
    /// The address is reachable from other hosts.
    #[error(
        "{0} is not a loopback address, and the token and the amounts would travel unencrypted; \
         use a TLS proxy on this host, or pass --allow-remote-plaintext"
    )]
    RemoteAddress(SocketAddr),
    /// The operating system refused the address.
    #[error("cannot listen on {0}: {1}")]
    Bind(SocketAddr, io::Error),
}

/// A bound HTTP server that acts for one organization.
pub struct Server {
    listener: TcpListener,
    address: SocketAddr,
    router: Router,
    metrics: Arc<Metrics>,
}

impl Server {
    /// Loads the token and starts to listen.
    pub async fn bind_listener(
        config: &ServerConfig,
        client: NetworkClient,
    ) -> Result<Self, ServerError> {
        let address = config.listen_address;
        if !(address.ip().is_loopback() || config.allows_remote_plaintext) {
            return Err(ServerError::RemoteAddress(address));
        }
        let token = Token::load_file(
            &config.token_file,
            &mut rand::rand_core::UnwrapErr(rand::rngs::OsRng),
        )?;
        let store = config.token_store.clone();
        store.list_tokens()?;
        let to_error = |error| ServerError::Bind(address, error);
        let listener = TcpListener::bind(address).await.map_err(to_error)?;
        let metrics = Arc::new(Metrics::new());
        let allowed_hosts: Arc<[String]> = config.allowed_hosts.clone().into();
        let client = client.without_cache_writes(token.derive_seed_secret());
        let state = ApiState::new(client, metrics.clone(), store.clone());
        let router = api::build_router(
            state,
            Authenticator {
                owner: token,
                store,
                confirm_log: config.confirm_log,
            },
        )
        .merge(dashboard::build_router())
        .fallback(async || ApiError::new(ErrorCode::NotFound, "unknown path; see /openapi.json"))
        .method_not_allowed_fallback(async || {
            ApiError::new(
                ErrorCode::MethodNotAllowed,
                "unknown method; see /openapi.json",
            )
        })
        .layer(from_fn_with_state(allowed_hosts, guard::guard_origin))
        .layer(from_fn_with_state(metrics.clone(), record_request));
        Ok(Self {
            address: listener.local_addr().map_err(to_error)?,
            listener,
            router,
            metrics,
        })
    }

    /// Returns the address with the actual port.
    pub fn get_address(&self) -> SocketAddr {
        self.address
    }

    /// Serves until `shutdown` completes, then gives unfinished requests 5 s.
    pub async fn serve_until(mut self, shutdown: impl Future<Output = ()>) {
        tracing::info!(address = %self.address, "listening");
        // Each connection holds one receiver.
        let stop_signal = watch::Sender::new(());
        let max_connection_count = MAX_CONNECTION_COUNT.min(compute_descriptor_share(2));
        tokio::pin!(shutdown);
        loop {
            let (stream, _) = tokio::select! {
                accepted = Listener::accept(&mut self.listener) => accepted,
                () = &mut shutdown => break,
            };
            if stop_signal.receiver_count() < max_connection_count {
                tokio::spawn(serve_connection(
                    stream,
                    self.router.clone(),
                    WRITE_TIMEOUT,
                    stop_signal.subscribe(),
                ));
            } else {
                self.metrics.refused_connections.inc();
            }
        }
        drop(self.listener);
        stop_signal.send_replace(());
        let _ = tokio::time::timeout(SHUTDOWN_TIMEOUT, stop_signal.closed()).await;
        tracing::info!("stopped");
    }
}

async fn serve_connection(
    stream: TcpStream,
    router: Router,
    write_timeout: Duration,
    mut stop_signal: watch::Receiver<()>,
) {
    let _ = stream.set_nodelay(true);
    let io = TokioIo::new(TimedStream::new(&stream, write_timeout));
    let service = TowerToHyperService::new(router);
    let handle_request = |request| run_until_closed(&stream, service.call(request));
    let mut connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(HEADER_TIMEOUT)
        .serve_connection(io, service_fn(handle_request));
    let result = tokio::select! {
        result = &mut connection => result,
        _ = stop_signal.changed() => {
            std::pin::Pin::new(&mut connection).graceful_shutdown();
            let _ = connection.await;
            return;
        }
    };
    drop(connection);
    if let Err(error) = result {
        tracing::debug!(%error, "a connection failed");
    }
    let _ = tokio::time::timeout(LINGER_TIMEOUT, discard_input(stream)).await;
}

/// Drops `handler` once the client has closed `stream`, so that an abandoned request cannot follow a
/// later one. Hyper does not notice the close while it has buffered bytes that follow the request.
async fn run_until_closed<T>(
    stream: &TcpStream,
    handler: impl Future<Output = Result<T, Infallible>>,
) -> io::Result<T> {
    tokio::select! {
        biased;
        Ok(response) = handler => Ok(response),
        // This interest is met by the peer's close, but not by unread data.
        _ = stream.ready(Interest::PRIORITY) => Err(io::ErrorKind::ConnectionAborted.into()),
    }
}

/// Closing a socket with unread input resets it, and a client that is still sending its body
/// would lose the response that names the cause of the refusal.
async fn discard_input(mut stream: TcpStream) -> io::Result<()> {
    let _ = stream.shutdown().await;
    let mut buffer = vec![0; 64 << 10];
    while stream.read(&mut buffer).await? > 0 {}
    Ok(())
}

#[cfg(test)]
mod tests {
    use axum::routing::{get, put};
    use tokio::task::JoinHandle;

    use super::*;

    const RESPONSE_BYTES: usize = 64 << 20;
    const TEST_TIMEOUT: Duration = Duration::from_secs(2);

    /// Returns a connection that has requested a large response, and the task that serves it.
    async fn request_large_response() -> io::Result<(TcpStream, JoinHandle<()>)> {
        request_response(RESPONSE_BYTES).await
    }

    async fn request_response(size_bytes: usize) -> io::Result<(TcpStream, JoinHandle<()>)> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let mut client = TcpStream::connect(listener.local_addr()?).await?;
        client
            .write_all(b"GET / HTTP/1.1\r\nConnection: close\r\n\r\n")
            .await?;
        let (stream, _) = listener.accept().await?;
        let router = Router::new().route("/", get(async move || vec![0u8; size_bytes]));
        let task = tokio::spawn(async move {
            let stop_signal = watch::Sender::new(());
            serve_connection(stream, router, TEST_TIMEOUT, stop_signal.subscribe()).await;
        });
        Ok((client, task))
    }

    #[tokio::test]
    async fn a_closed_connection_ends_its_handler_whatever_follows_the_request() -> io::Result<()> {
        for suffix in ["", "\r\n", "GET / HTTP/1.1\r\n\r\n"] {
            let listener = TcpListener::bind("127.0.0.1:0").await?;
            let mut client = TcpStream::connect(listener.local_addr()?).await?;
            let request = format!("PUT / HTTP/1.1\r\nContent-Length: 1\r\n\r\n1{suffix}");
            client.write_all(request.as_bytes()).await?;
            drop(client);
            let (stream, _) = listener.accept().await?;
            let handler = async |_: String| std::future::pending::<()>().await;
            let router = Router::new().route("/", put(handler));
            let stop_signal = watch::Sender::new(());
            let connection =
                serve_connection(stream, router, TEST_TIMEOUT, stop_signal.subscribe());
            let outcome = tokio::time::timeout(10 * TEST_TIMEOUT, connection).await;
            assert!(outcome.is_ok(), "the handler still runs after {suffix:?}");
        }
        Ok(())
    }

    #[tokio::test]
    #[ignore = "second tier"]
    async fn an_unread_response_closes_its_connection() -> io::Result<()> {
        let (_client, task) = request_large_response().await?;
        Ok(tokio::time::timeout(30 * TEST_TIMEOUT, task).await??)
    }

    /// TCP shows no read that frees less than a receive window, so this reader stands for a very slow one.
    #[tokio::test]
    #[ignore = "second tier"]
    async fn a_response_that_fits_the_send_buffer_outlasts_the_timeout() -> io::Result<()> {
        const SIZE_BYTES: usize = 512 << 10;
        let (mut client, _task) = request_response(SIZE_BYTES).await?;
        tokio::time::sleep(2 * TEST_TIMEOUT).await;
        let size_bytes = tokio::io::copy(&mut client, &mut tokio::io::sink()).await?;
        assert!(size_bytes as usize > SIZE_BYTES);
        Ok(())
    }

    #[tokio::test]
    #[ignore = "second tier"]
    async fn a_very_slow_reader_gets_a_response_that_exceeds_the_send_buffer() -> io::Result<()> {
        const READ_COUNT: usize = 40;
        let (mut client, _task) = request_large_response().await?;
        for _ in 0..READ_COUNT {
            client.read_u8().await?;
            tokio::time::sleep(TEST_TIMEOUT / 10).await;
        }
        let remaining_bytes = tokio::io::copy(&mut client, &mut tokio::io::sink()).await?;
        assert!(remaining_bytes as usize + READ_COUNT > RESPONSE_BYTES);
        Ok(())
    }

    #[tokio::test]
    #[ignore = "second tier"]
    async fn a_slow_reader_gets_the_whole_response() -> io::Result<()> {
        let (mut client, _task) = request_large_response().await?;
        let mut buffer = vec![0; 128 << 10];
        for _ in 0..60 {
            client.read_exact(&mut buffer).await?;
            tokio::time::sleep(TEST_TIMEOUT / 20).await;
        }
        let remaining_bytes = tokio::io::copy(&mut client, &mut tokio::io::sink()).await?;
        assert!(remaining_bytes as usize + 60 * buffer.len() > RESPONSE_BYTES);
        Ok(())
    }
}
