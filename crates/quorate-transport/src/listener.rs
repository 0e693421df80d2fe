//! The port of a party process. It passes each connection to the endpoint whose fingerprint the hello names.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use quorate_release::get_own_release;
use quorate_types::ids::{Digest, MemberId};
use rustls::server::Acceptor;
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_rustls::LazyConfigAcceptor;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::connector::{Connector, SocketFactory, Stream, apply_handshake_timeout};
use crate::descriptors::compute_descriptor_share;
use crate::error::{ConnectionError, TransportError};
use crate::tls::{
    ConnectionKind, decode_fingerprint, decode_release, has_other_protocol, is_release_name,
};

/// The number of accepted sockets that may be unauthenticated, and the length of the accept queue.
const MAX_PENDING_HANDSHAKES: usize = 2048;

/// The pause after a failed `accept`, which usually means that no file descriptor is free.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

/// An authenticated connection that the remote end has dialed.
pub(crate) struct AcceptedConnection {
    pub stream: Stream,
    pub member: MemberId,
    pub kind: ConnectionKind,
}

/// An endpoint that accepts connections.
pub(crate) trait Service: Send + Sync {
    fn get_connector(&self) -> &Connector;

    /// Spawns the task of `connection`.
    fn start_connection(self: Arc<Self>, connection: AcceptedConnection);
}

/// A listening socket, which is closed when its clones and its endpoints are dropped.
#[derive(Clone)]
pub struct Listener {
    state: Arc<ListenerState>,
    _shutdown: Arc<DropGuard>,
}

struct ListenerState {
    sockets: Arc<SocketFactory>,
    /// By fingerprint.
    services: Mutex<BTreeMap<Digest, Weak<dyn Service>>>,
    /// Is cancelled by the first service. Earlier connections wait in the accept queue.
    deferral: CancellationToken,
    shutdown: CancellationToken,
}

impl Listener {
    /// Accepts on `socket` for the endpoints of `member`. Must be called inside a tokio runtime.
    /// `links_file` replaces [`crate::TransportConfig::links_file`] for those endpoints.
    pub fn start_accepting(
        socket: std::net::TcpListener,
        member: MemberId,
        links_file: Option<PathBuf>,
    ) -> Result<Self, TransportError> {
        let socket = register_socket(socket).map_err(TransportError::Listener)?;
        let state = Arc::new(ListenerState {
            sockets: SocketFactory::new(member, links_file, true)?,
            services: Mutex::default(),
            deferral: CancellationToken::new(),
            shutdown: CancellationToken::new(),
        });
        // This reveals an unavailable algorithm before the first connection.
        (state.sockets.congestion_control).configure_socket((&socket).into());
        if let Err(error) =
            (socket.local_addr()).and_then(|address| state.sockets.bind_datagram_port(address))
        {
            tracing::warn!(%error, "cannot listen on the UDP port, so packet loss slows jobs");
        }
        state.spawn_task(state.clone().accept_sockets(socket));
        Ok(Self {
            _shutdown: Arc::new(state.shutdown.clone().drop_guard()),
            state,
        })
    }

    pub(crate) fn get_sockets(&self) -> Arc<SocketFactory> {
        self.state.sockets.clone()
    }

    /// Passes the connections with the fingerprint of `service` to it, until it is dropped.
    pub(crate) fn add_service(&self, service: &Arc<impl Service + 'static>) {
        let mut services = self.state.services.lock();
        services.retain(|_, service| service.strong_count() > 0);
        let fingerprint = service.get_connector().identity.fingerprint;
        services.insert(fingerprint, Arc::downgrade(service) as Weak<_>);
        self.state.deferral.cancel();
    }
}

fn register_socket(socket: std::net::TcpListener) -> std::io::Result<TcpListener> {
    // The standard library's backlog of 128 overflows when 99 peers dial twice each.
    socket2::SockRef::from(&socket).listen(MAX_PENDING_HANDSHAKES as i32)?;
    socket.set_nonblocking(true)?;
    TcpListener::from_std(socket)
}

impl ListenerState {
    fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        tokio::spawn(self.shutdown.child_token().run_until_cancelled_owned(task));
    }

    async fn accept_sockets(self: Arc<Self>, listener: TcpListener) {
        self.deferral.cancelled().await;
        let max_count = MAX_PENDING_HANDSHAKES.min(compute_descriptor_share(8));
        let handshake_permits = Arc::new(Semaphore::new(max_count));
        while let Ok(permit) = handshake_permits.clone().acquire_owned().await {
            match listener.accept().await {
                Ok((socket, _)) => self.spawn_task(self.clone().serve_socket(socket, permit)),
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
    }

    async fn serve_socket(self: Arc<Self>, socket: TcpStream, _permit: OwnedSemaphorePermit) {
        let address = socket.peer_addr().ok();
        if let Err(error) = apply_handshake_timeout(self.dispatch_socket(socket)).await {
            match error.get_refusal_reason() {
                Some(reason) => tracing::warn!(?address, reason, "refused a connection"),
                None => tracing::debug!(?address, %error, "handshake failed"),
            }
        }
    }

    /// Authenticates `socket`, and passes it to its service.
    async fn dispatch_socket(&self, socket: TcpStream) -> Result<(), ConnectionError> {
        let socket = self.sockets.wrap_accepted_socket(socket).await?;
        let start = LazyConfigAcceptor::new(Acceptor::default(), socket).await?;
        let names = Vec::from_iter(start.client_hello().alpn().into_iter().flatten());
        let hello = names.first().copied().unwrap_or_default();
        let service = (self.find_service(decode_fingerprint(hello)))
            .ok_or(ConnectionError::Violation("the port has no endpoint"))?;
        let connector = service.get_connector();
        if has_other_protocol(hello) {
            let release_name = names.iter().copied().find(|name| is_release_name(name));
            let release = decode_release(release_name.unwrap_or(hello));
            let mut config = rustls::ServerConfig::clone(&connector.server_config);
            config
                .alpn_protocols
                .extend(release_name.map(<[u8]>::to_vec));
            if let Ok(mut stream) = start.into_stream(config.into()).await {
                (stream.write_all(get_own_release().to_string().as_bytes())).await?;
                stream.shutdown().await?;
            }
            return Err(ConnectionError::Release(release));
        }
        // With another fingerprint, this sends the alert that refuses the hello.
        let stream = start
            .into_stream(connector.server_config.clone())
            .await?
            .into();
        let (member, kind) = connector.identify_stream(&stream)?;
        service.start_connection(AcceptedConnection {
            stream,
            member,
            kind,
        });
        Ok(())
    }

    /// Returns the service with `fingerprint`, or else any.
    fn find_service(&self, fingerprint: Option<Digest>) -> Option<Arc<dyn Service>> {
        let services = self.services.lock();
        let named = fingerprint.and_then(|fingerprint| services.get(&fingerprint));
        (named.into_iter().chain(services.values())).find_map(Weak::upgrade)
    }
}

#[cfg(test)]
mod tests {
    use ed25519_dalek::SigningKey;
    use quorate_types::ids::PartyId;
    use tokio_rustls::{TlsAcceptor, TlsConnector};

    use super::*;
    use crate::config::TransportConfig;

    impl Service for Connector {
        fn get_connector(&self) -> &Connector {
            self
        }

        fn start_connection(self: Arc<Self>, _: AcceptedConnection) {}
    }

    #[tokio::test]
    async fn another_protocol_is_refused_in_both_directions_with_both_releases_named() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let signing_key = SigningKey::from_bytes(&[1; 32]);
        let roster_fingerprint = Digest([1; 32]);
        let config = TransportConfig {
            member_keys: [(MemberId(0), signing_key.verifying_key().to_bytes())].into(),
            party_members: vec![MemberId(0)],
            signing_key,
            party_addresses: vec![address.to_string()],
            roster_fingerprint,
            links_file: None,
        };
        let unused_socket = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let dispatcher = Listener::start_accepting(unused_socket, MemberId(0), None).unwrap();
        let (connector, _shutdown) = Connector::new(config, dispatcher.get_sockets()).unwrap();
        let connector = Arc::new(connector);
        dispatcher.add_service(&connector);
        let kind = ConnectionKind::Client;
        let old_hellos = vec![format!("quorate/5/{roster_fingerprint}/client").into_bytes()];
        let accept_socket = async || listener.accept().await.unwrap().0;

        let mut old_server = connector.identity.build_server_config().unwrap();
        old_server.alpn_protocols = old_hellos.clone();
        let old_server = TlsAcceptor::from(Arc::new(old_server));
        let dial = connector.dial_addresses(PartyId(0), std::slice::from_ref(&address), kind);
        let (dialed, _) = tokio::join!(dial, async {
            old_server.accept(accept_socket().await).await
        });

        let mut old_client = (connector
            .identity
            .build_client_config(Some(MemberId(0)), kind))
        .unwrap();
        old_client.alpn_protocols = old_hellos;
        let socket = TcpStream::connect(address).await.unwrap();
        let (accepted, old_outcome) = tokio::join!(
            dispatcher.state.dispatch_socket(accept_socket().await),
            TlsConnector::from(Arc::new(old_client)).connect(address.ip().into(), socket)
        );

        assert!(old_outcome.is_err());
        let own_release = get_own_release();
        for error in [dialed.err(), accepted.err()] {
            let reason = error.unwrap().get_refusal_reason().unwrap();
            let expected = format!("runs release 0.5.0, and this program is release {own_release}");
            assert!(reason.contains(&expected), "{reason}");
        }

        let later_client = connector
            .identity
            .build_client_config(Some(MemberId(0)), kind);
        let mut later_client = later_client.unwrap();
        later_client.alpn_protocols = vec![
            format!("quorate/client-99/{roster_fingerprint}/client").into_bytes(),
            b"quorate/release/99.0.0".to_vec(),
        ];
        let (accepted, dialed) = tokio::join!(
            async {
                dispatcher
                    .state
                    .dispatch_socket(accept_socket().await)
                    .await
            },
            connector.race_handshakes(PartyId(0), std::slice::from_ref(&address), later_client)
        );
        let reason = accepted.unwrap_err().to_string();
        assert!(reason.ends_with("install release 99.0.0 here"), "{reason}");
        assert!(
            matches!(dialed, Err(ConnectionError::Release(Some(release))) if release == *own_release)
        );
    }
}
