//! Establishes authenticated connections, over real or emulated links.

mod congestion;
mod dial;

use std::future::Future;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use quorate_types::ids::{MemberId, PartyId};
use rustls::ServerConfig;
use rustls::pki_types::ServerName;
use rustls::server::Acceptor;
use tokio::io::{AsyncRead, AsyncWrite, BufReader};
use tokio::net::{TcpStream, lookup_host};
use tokio::time::Instant;
use tokio_rustls::{LazyConfigAcceptor, TlsConnector, TlsStream};
use tokio_util::sync::{CancellationToken, DropGuard};

use self::congestion::CongestionControl;
use crate::config::TransportConfig;
use crate::emulation::EmulatedNetwork;
use crate::error::{ConnectionError, TransportError};
use crate::tls::{ConnectionKind, TlsIdentity, check_version};

/// The limit on the TCP and TLS handshakes together. It excludes the name lookup, which has the
/// resolver's own timeouts: with glibc, one unresponsive name server already takes this long.
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

const MIN_REDIAL_DELAY: Duration = Duration::from_millis(25);

/// rustls reads 4 KiB at a time, which would cost a system call each.
const READ_BUFFER_BYTES: usize = 128 << 10;

/// The capacity of a `PartySet`.
const MAX_PARTY_COUNT: usize = 128;

/// The byte stream below TLS.
pub(crate) trait Socket: AsyncRead + AsyncWrite + Unpin + Send {}

impl<T: AsyncRead + AsyncWrite + Unpin + Send> Socket for T {}

/// An authenticated connection.
pub(crate) type Stream = TlsStream<Box<dyn Socket>>;

/// What both kinds of endpoint need to make connections and to run tasks.
pub(crate) struct Connector {
    pub(crate) member: MemberId,
    pub(crate) congestion_control: CongestionControl,
    party_members: Vec<MemberId>,
    party_addresses: Vec<String>,
    identity: TlsIdentity,
    server_config: Arc<ServerConfig>,
    network: Option<Arc<EmulatedNetwork>>,
    shutdown: CancellationToken,
}

impl Connector {
    /// Validates `config`. Dropping the guard ends the tasks of [`Self::spawn_task`].
    pub(crate) fn new(config: TransportConfig) -> Result<(Self, DropGuard), TransportError> {
        let party_members = &config.party_members;
        if party_members.len() != config.party_addresses.len()
            || party_members.len() > MAX_PARTY_COUNT
            || !party_members
                .iter()
                .all(|member| config.member_keys.contains_key(member))
        {
            return Err(TransportError::InvalidParties);
        }
        let own_key = config.signing_key.verifying_key().to_bytes();
        let (&member, _) = (config.member_keys.iter().find(|(_, key)| **key == own_key))
            .ok_or(TransportError::UnknownKey)?;
        let identity = TlsIdentity::new(&config)?;
        let network = (config.links_file)
            .map(|path| EmulatedNetwork::open_file(path, member).map(Arc::new))
            .transpose()?;
        let connector = Self {
            member,
            congestion_control: CongestionControl::default(),
            party_members: config.party_members,
            party_addresses: config.party_addresses,
            server_config: Arc::new(identity.build_server_config()?),
            identity,
            network,
            shutdown: CancellationToken::new(),
        };
        if let Some(network) = &connector.network {
            connector.spawn_task(network.clone().run_polling());
        }
        let guard = connector.shutdown.clone().drop_guard();
        Ok((connector, guard))
    }

    pub(crate) fn get_party_member(&self, party: PartyId) -> MemberId {
        self.party_members[party.to_index()]
    }

    /// Returns the party that `member` runs, if any.
    pub(crate) fn find_party(&self, member: MemberId) -> Option<PartyId> {
        self.get_parties()
            .find(|&party| self.get_party_member(party) == member)
    }

    pub(crate) fn get_parties(&self) -> impl Iterator<Item = PartyId> + use<> {
        (0..self.party_addresses.len() as u8).map(PartyId)
    }

    /// Runs `task` until it ends or the endpoint is dropped.
    pub(crate) fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        // A child token has its own lock, which the task takes on every poll.
        tokio::spawn(self.shutdown.child_token().run_until_cancelled_owned(task));
    }

    /// Looks up the addresses of `party`.
    pub(crate) async fn resolve_party(&self, party: PartyId) -> io::Result<Vec<SocketAddr>> {
        let addresses = lookup_host(&self.party_addresses[party.to_index()]).await?;
        Ok(addresses.collect())
    }

    /// Connects to `party` at one of its `addresses`, and also returns that one.
    pub(crate) async fn dial_addresses(
        &self,
        party: PartyId,
        addresses: &[SocketAddr],
        kind: ConnectionKind,
    ) -> Result<(Stream, SocketAddr), ConnectionError> {
        let member = self.get_party_member(party);
        let handshake = async {
            if let Some(network) = &self.network {
                network.delay_dial(member).await;
            }
            let socket = dial::connect_host(addresses).await?;
            let address = socket.peer_addr()?;
            self.configure_socket(&socket)?;
            let socket: Box<dyn Socket> = match &self.network {
                Some(network) => Box::new(network.wrap_dialed_socket(socket, member).await?),
                None => wrap_real_socket(socket)?,
            };
            let config = self
                .identity
                .build_client_config(member, kind)
                .map_err(io::Error::other)?;
            // The pinned key identifies the server, so the name is not used.
            let name = ServerName::from(Ipv4Addr::UNSPECIFIED);
            let stream = TlsConnector::from(Arc::new(config)).connect(name, socket);
            Ok((stream.await?.into(), address))
        };
        let (stream, address) = apply_handshake_timeout(handshake).await?;
        self.identify_stream(&stream)?;
        Ok((stream, address))
    }

    /// Authenticates an accepted socket.
    pub(crate) async fn accept_socket(
        &self,
        socket: TcpStream,
    ) -> Result<(Stream, MemberId, ConnectionKind), ConnectionError> {
        let handshake = async {
            self.configure_socket(&socket)?;
            let socket: Box<dyn Socket> = match &self.network {
                Some(network) => Box::new(network.wrap_accepted_socket(socket).await?),
                None => wrap_real_socket(socket)?,
            };
            let start = LazyConfigAcceptor::new(Acceptor::default(), socket).await?;
            let hello = start.client_hello().alpn().and_then(|mut all| all.next());
            let version_check = hello.map_or(Ok(()), check_version);
            // With another version, this sends the alert that refuses the hello.
            let stream = start.into_stream(self.server_config.clone()).await;
            version_check?;
            Ok(stream?.into())
        };
        let stream = apply_handshake_timeout(handshake).await?;
        let (member, kind) = self.identify_stream(&stream)?;
        Ok((stream, member, kind))
    }

    fn configure_socket(&self, socket: &TcpStream) -> io::Result<()> {
        self.congestion_control.configure_socket(socket.into());
        socket.set_nodelay(true)
    }

    fn identify_stream(
        &self,
        stream: &Stream,
    ) -> Result<(MemberId, ConnectionKind), ConnectionError> {
        let session = stream.get_ref().1;
        session.alpn_protocol().map_or(Ok(()), check_version)?;
        (self.identity.identify_session(session))
            .ok_or(ConnectionError::Violation("the handshake has no hello"))
    }
}

/// Fails if `step` takes longer than [`HANDSHAKE_TIMEOUT`].
pub(crate) async fn apply_handshake_timeout<T>(
    step: impl Future<Output = Result<T, ConnectionError>>,
) -> Result<T, ConnectionError> {
    let outcome = tokio::time::timeout(HANDSHAKE_TIMEOUT, step).await;
    outcome.unwrap_or(Err(ConnectionError::HandshakeTimeout))
}

fn wrap_real_socket(socket: TcpStream) -> io::Result<Box<dyn Socket>> {
    // Unsent data in the kernel can no longer be cancelled or overtaken.
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(&socket).set_tcp_notsent_lowat(32 << 10)?;
    Ok(Box::new(BufReader::with_capacity(
        READ_BUFFER_BYTES,
        socket,
    )))
}

/// Exponential backoff between dials.
pub(crate) struct RedialBackoff {
    delay: Duration,
    max_delay: Duration,
    next_dial_at: Instant,
}

impl RedialBackoff {
    pub(crate) fn new(max_delay: Duration) -> Self {
        Self {
            delay: MIN_REDIAL_DELAY,
            max_delay,
            next_dial_at: Instant::now(),
        }
    }

    /// Waits until the next dial is due. The delay counts from the start of the previous dial, and
    /// is reset by a connection that outlasts a handshake.
    pub(crate) async fn wait_for_dial(&mut self) {
        if self.next_dial_at.elapsed() > HANDSHAKE_TIMEOUT {
            self.delay = MIN_REDIAL_DELAY;
        } else if self.next_dial_at > Instant::now() {
            tokio::time::sleep_until(self.next_dial_at).await;
        }
        self.next_dial_at = Instant::now() + self.delay;
        self.delay = (self.delay * 2).min(self.max_delay);
    }
}

#[cfg(test)]
mod tests {
    use ed25519_dalek::SigningKey;
    use quorate_types::ids::Digest;
    use tokio::net::TcpListener;
    use tokio_rustls::TlsAcceptor;

    use super::*;

    #[tokio::test]
    async fn wire_version_1_is_refused_in_both_directions_with_both_versions_named() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let signing_key = SigningKey::from_bytes(&[1; 32]);
        let roster_fingerprint = Digest([1; 32]);
        let (connector, _shutdown) = Connector::new(TransportConfig {
            member_keys: [(MemberId(0), signing_key.verifying_key().to_bytes())].into(),
            party_members: vec![MemberId(0)],
            signing_key,
            party_addresses: vec![address.to_string()],
            roster_fingerprint,
            links_file: None,
        })
        .unwrap();
        let kind = ConnectionKind::Client;
        let old_hellos = vec![format!("quorate/1/{roster_fingerprint}/client").into_bytes()];
        let accept_socket = async || listener.accept().await.unwrap().0;

        let mut old_server = connector.identity.build_server_config().unwrap();
        old_server.alpn_protocols = old_hellos.clone();
        let old_server = TlsAcceptor::from(Arc::new(old_server));
        let dial = connector.dial_addresses(PartyId(0), std::slice::from_ref(&address), kind);
        let (dialed, _) = tokio::join!(dial, async {
            old_server.accept(accept_socket().await).await
        });

        let mut old_client = (connector.identity.build_client_config(MemberId(0), kind)).unwrap();
        old_client.alpn_protocols = old_hellos;
        let socket = TcpStream::connect(address).await.unwrap();
        let (accepted, old_outcome) = tokio::join!(
            connector.accept_socket(accept_socket().await),
            TlsConnector::from(Arc::new(old_client)).connect(address.ip().into(), socket)
        );

        assert!(old_outcome.is_err());
        for error in [dialed.err(), accepted.err()] {
            let reason = error.unwrap().get_refusal_reason().unwrap();
            let expected = "has wire version 1, and this program has wire version 4";
            assert!(reason.contains(expected), "{reason}");
        }
    }
}
