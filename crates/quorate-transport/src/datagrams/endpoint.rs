//! The UDP socket of a party, and the thread that runs its QUIC connections.
//!
//! The kernel drops datagrams that are not read in time, so the event loop must not delay them.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use futures_util::future::select_ok;
use parking_lot::Mutex;
use quinn::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn::{Connection, Endpoint, EndpointConfig, Incoming, TokioRuntime, TransportConfig};
use rustls::pki_types::CertificateDer;
use socket2::{Domain, Socket, Type};
use tokio::runtime::Runtime;
use tokio::sync::{Semaphore, watch};
use tokio_util::task::AbortOnDropHandle;

use super::MAX_WINDOW_BYTES;
use super::congestion::DelayController;
use crate::connection::{BATCH_DURATION, KEEPALIVE_INTERVAL, MAX_BATCH_BYTES};
use crate::connector::HANDSHAKE_TIMEOUT;
use crate::tls::{SessionKey, SessionKeys};

const MAX_PENDING_HANDSHAKES: usize = 256;
/// QUIC acknowledges every second packet by default, but only the congestion control needs that here.
const PACKETS_PER_ACKNOWLEDGEMENT: u8 = 128;
/// The kernel lowers it to `net.core.rmem_max` or `net.core.wmem_max`.
const SOCKET_BUFFER_BYTES: usize = MAX_WINDOW_BYTES;

type Receivers = BTreeMap<String, watch::Sender<Option<Connection>>>;

/// Dials and accepts QUIC connections. Dropping it closes them and the socket.
pub(crate) struct DatagramEndpoint {
    endpoint: Endpoint,
    keys: Arc<SessionKeys>,
    /// By the name of its key, who gets a connection.
    receivers: Arc<Mutex<Receivers>>,
    /// Is taken only by the destructor.
    runtime: Option<Runtime>,
}

impl DatagramEndpoint {
    /// Binds the UDP port `address`. `[::]` stands for IPv4 as well.
    pub(crate) fn bind_address(address: SocketAddr) -> io::Result<Self> {
        let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
        if address.is_ipv6() {
            socket.set_only_v6(false)?;
        }
        // A smaller buffer only loses more datagrams.
        let _ = socket.set_recv_buffer_size(SOCKET_BUFFER_BYTES);
        let _ = socket.set_send_buffer_size(SOCKET_BUFFER_BYTES);
        socket.bind(&address.into())?;
        let keys = Arc::new(SessionKeys::default());
        let tls_config = keys.build_server_config().map_err(io::Error::other)?;
        let tls_config = QuicServerConfig::try_from(tls_config).map_err(io::Error::other)?;
        let mut config = quinn::ServerConfig::with_crypto(Arc::new(tls_config));
        config.transport_config(build_transport_config(0));
        config.max_incoming(MAX_PENDING_HANDSHAKES);
        config.incoming_buffer_size_total(MAX_WINDOW_BYTES as u64);
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .thread_name("datagrams")
            .enable_all()
            .build()?;
        let context = runtime.enter();
        let outcome = Endpoint::new(
            EndpointConfig::default(),
            Some(config),
            socket.into(),
            Arc::new(TokioRuntime),
        );
        drop(context);
        let endpoint = match outcome {
            Ok(endpoint) => endpoint,
            Err(error) => {
                runtime.shutdown_background();
                return Err(error);
            }
        };
        let receivers = Arc::default();
        runtime.spawn(accept_connections(endpoint.clone(), Arc::clone(&receivers)));
        Ok(Self {
            endpoint,
            keys,
            receivers,
            runtime: Some(runtime),
        })
    }

    /// Runs `task` on the endpoint's thread until the handle is dropped.
    pub(super) fn spawn_task<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> AbortOnDropHandle<T> {
        let runtime = self
            .runtime
            .as_ref()
            .expect("the endpoint has not been dropped");
        AbortOnDropHandle::new(runtime.spawn(task))
    }

    /// Starts to accept dialers that have `key`. The channel has their latest connection.
    pub(super) fn register_key(&self, key: &SessionKey) -> watch::Receiver<Option<Connection>> {
        let (sender, receiver) = watch::channel(None);
        self.receivers.lock().insert(key.get_name(), sender);
        self.keys.insert_key(key.clone());
        receiver
    }

    pub(super) fn unregister_key(&self, key: &SessionKey) {
        self.keys.remove_key(key);
        self.receivers.lock().remove(&key.get_name());
    }

    /// Connects to whichever of `addresses` has registered `key`.
    pub(super) async fn dial_addresses(
        &self,
        addresses: Vec<SocketAddr>,
        key: &SessionKey,
        tcp_window_bytes: u64,
    ) -> io::Result<Connection> {
        let tls_config = key.build_client_config().map_err(io::Error::other)?;
        let tls_config = QuicClientConfig::try_from(tls_config).map_err(io::Error::other)?;
        let mut config = quinn::ClientConfig::new(Arc::new(tls_config));
        config.transport_config(build_transport_config(tcp_window_bytes));
        let (endpoint, name) = (self.endpoint.clone(), key.get_name());
        let dial = async move {
            let connect = |address| endpoint.connect_with(config.clone(), address, &name).ok();
            let attempts = Vec::from_iter(addresses.into_iter().filter_map(connect));
            if attempts.is_empty() {
                return Err(io::ErrorKind::AddrNotAvailable.into());
            }
            Ok(tokio::time::timeout(HANDSHAKE_TIMEOUT, select_ok(attempts))
                .await??
                .0)
        };
        self.spawn_task(dial).await?
    }
}

impl Drop for DatagramEndpoint {
    fn drop(&mut self) {
        // The caller may be a task of another runtime, which must not block.
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

async fn accept_connections(endpoint: Endpoint, receivers: Arc<Mutex<Receivers>>) {
    let handshake_permits = Arc::new(Semaphore::new(MAX_PENDING_HANDSHAKES));
    while let Some(incoming) = endpoint.accept().await {
        let Ok(permit) = handshake_permits.clone().try_acquire_owned() else {
            incoming.ignore();
            continue;
        };
        let receivers = receivers.clone();
        tokio::spawn(async move {
            if let Some((name, connection)) = authenticate_dialer(incoming).await
                && let Some(receiver) = receivers.lock().get(&name)
            {
                receiver.send_replace(Some(connection));
            }
            drop(permit);
        });
    }
}

/// Returns the connection, with the name of the key that its dialer has proven.
async fn authenticate_dialer(incoming: Incoming) -> Option<(String, Connection)> {
    let connection = tokio::time::timeout(HANDSHAKE_TIMEOUT, incoming)
        .await
        .ok()?
        .ok()?;
    let identity = connection.peer_identity()?;
    let key = identity.downcast_ref::<Vec<CertificateDer>>()?.first()?;
    Some((SessionKey::compute_name(key), connection))
}

fn build_transport_config(tcp_window_bytes: u64) -> Arc<TransportConfig> {
    let mut acknowledgements = quinn::AckFrequencyConfig::default();
    acknowledgements
        .ack_eliciting_threshold(PACKETS_PER_ACKNOWLEDGEMENT.into())
        .reordering_threshold(0u8.into())
        .max_ack_delay(Some(BATCH_DURATION / 2));
    let mut config = TransportConfig::default();
    config
        .ack_frequency_config(Some(acknowledgements))
        .max_concurrent_bidi_streams(0u8.into())
        .max_concurrent_uni_streams(0u8.into())
        .datagram_send_buffer_size(MAX_BATCH_BYTES)
        .datagram_receive_buffer_size(Some(MAX_WINDOW_BYTES / 4))
        .keep_alive_interval(Some(2 * KEEPALIVE_INTERVAL))
        .max_idle_timeout((2 * HANDSHAKE_TIMEOUT).try_into().ok())
        .congestion_controller_factory(Arc::new(DelayController::new(
            Instant::now(),
            tcp_window_bytes,
        )));
    Arc::new(config)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[tokio::test]
    async fn only_a_dialer_with_a_registered_key_connects() {
        let [dialer, acceptor] =
            [(); 2].map(|()| DatagramEndpoint::bind_address(([127, 0, 0, 1], 0).into()).unwrap());
        let address = acceptor.endpoint.local_addr().unwrap();
        let [key, other_key] = [1, 2].map(|byte| SessionKey::from_seed(&[byte; 32]).unwrap());
        let mut connections = acceptor.register_key(&key);
        assert!(
            dialer
                .dial_addresses(vec![address], &other_key, 0)
                .await
                .is_err()
        );

        // The name of a key is visible on the network.
        let mut config = key.build_client_config().unwrap();
        config.client_auth_cert_resolver = other_key
            .build_client_config()
            .unwrap()
            .client_auth_cert_resolver;
        let config =
            quinn::ClientConfig::new(Arc::new(QuicClientConfig::try_from(config).unwrap()));
        let attempt = dialer
            .endpoint
            .connect_with(config, address, &key.get_name());
        if let Ok(connection) = attempt.unwrap().await {
            let error = connection.closed().await;
            assert!(
                matches!(error, quinn::ConnectionError::ConnectionClosed(_)),
                "{error}"
            );
        }
        assert!(!connections.has_changed().unwrap());

        let _connection = dialer.dial_addresses(vec![address], &key, 0).await.unwrap();
        tokio::time::timeout(Duration::from_secs(30), connections.changed())
            .await
            .unwrap()
            .unwrap();
        acceptor.unregister_key(&key);
        assert!(dialer.dial_addresses(vec![address], &key, 0).await.is_err());
    }
}
