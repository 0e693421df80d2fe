//! Establishes authenticated connections, over real or emulated links.

mod congestion;
mod dial;
#[cfg(test)]
mod handshake_tests;
mod sockets;

use std::collections::BTreeMap;
use std::future::Future;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use quorate_types::entropy::Entropy;
use quorate_types::ids::{DisplayNames, MemberId, PartyId};
use rand::Rng;
use rustls::pki_types::ServerName;
use rustls::{ClientConfig, ServerConfig};
use tokio::io::AsyncReadExt;
use tokio::net::lookup_host;
use tokio::time::Instant;
use tokio_rustls::{TlsConnector, TlsStream};
use tokio_util::sync::{CancellationToken, DropGuard};

pub(crate) use self::congestion::{Restraint, has_bbr, set_restraint};
use self::dial::race_addresses;
pub(crate) use self::sockets::{Socket, SocketFactory};
use crate::config::TransportConfig;
use crate::error::{ConnectionError, TransportError};
use crate::tls::{ConnectionKind, TlsIdentity, decode_release, is_release_name};

/// The limit on the TCP and TLS handshakes together. It excludes the name lookup, which has the
/// resolver's own timeouts: with glibc, one unresponsive name server already takes this long.
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

const MIN_REDIAL_DELAY: Duration = Duration::from_millis(25);

/// The limit on the answer of a listener with another protocol.
const MAX_RELEASE_BYTES: u64 = 255;

/// The capacity of a `PartySet`.
const MAX_PARTY_COUNT: usize = 128;

/// A connection before its TLS handshake, with its remote address.
pub(crate) type ConnectedSocket = (Box<dyn Socket>, SocketAddr);

/// An authenticated connection.
pub(crate) type Stream = TlsStream<Box<dyn Socket>>;

/// What every kind of endpoint needs to make connections and to run tasks.
pub(crate) struct Connector {
    pub(crate) member: MemberId,
    pub(crate) sockets: Arc<SocketFactory>,
    pub(crate) identity: TlsIdentity,
    pub(crate) server_config: Arc<ServerConfig>,
    party_members: Vec<MemberId>,
    party_addresses: Vec<String>,
    /// Those of the thread that has created the connector.
    display_names: DisplayNames,
    shutdown: CancellationToken,
}

impl Connector {
    /// Validates `config`. Dropping the guard ends the tasks of [`Self::spawn_task`].
    pub(crate) fn new(
        config: TransportConfig,
        sockets: Arc<SocketFactory>,
    ) -> Result<(Self, DropGuard), TransportError> {
        let party_members = &config.party_members;
        if party_members.len() != config.party_addresses.len()
            || party_members.len() > MAX_PARTY_COUNT
            || !party_members
                .iter()
                .all(|member| config.member_keys.contains_key(member))
        {
            return Err(TransportError::InvalidParties);
        }
        let identity = TlsIdentity::new(&config)?;
        let connector = Self {
            member: config.find_own_member().unwrap_or(sockets.member),
            sockets,
            party_members: config.party_members,
            party_addresses: config.party_addresses,
            server_config: Arc::new(identity.build_server_config()?),
            identity,
            display_names: DisplayNames::get_current(),
            shutdown: CancellationToken::new(),
        };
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
        let (names, mut task) = (self.display_names.clone(), Box::pin(task));
        let task =
            std::future::poll_fn(move |context| names.run_in_scope(|| task.as_mut().poll(context)));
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
        let config = self.identity.build_client_config(Some(member), kind);
        let config = config.map_err(io::Error::other)?;
        let (stream, address) = self.race_handshakes(party, addresses, config).await?;
        self.identify_stream(&stream)?;
        Ok((stream, address))
    }

    /// Returns the first TLS connection to any of the `addresses` of `party`. A frozen process or a proxy
    /// without its upstream still completes the TCP handshake. Only `config` checks the remote key.
    pub(crate) async fn race_handshakes(
        &self,
        party: PartyId,
        addresses: &[SocketAddr],
        config: ClientConfig,
    ) -> Result<(Stream, SocketAddr), ConnectionError> {
        let dial_address = |address| {
            let connection = async move { self.connect_socket(party, &[address]).await };
            run_handshakes(connection, config.clone())
        };
        let is_refusal = |error: &ConnectionError| error.get_refusal_reason().is_some();
        race_addresses(addresses, dial_address, is_refusal).await
    }

    /// Opens a TCP connection to `party` at one of its `addresses`.
    pub(crate) async fn connect_socket(
        &self,
        party: PartyId,
        addresses: &[SocketAddr],
    ) -> io::Result<ConnectedSocket> {
        self.sockets
            .connect_socket(self.get_party_member(party), addresses)
            .await
    }

    /// Runs the TLS handshake with `party` on the socket that `connection` yields.
    pub(crate) async fn secure_socket(
        &self,
        party: PartyId,
        connection: impl Future<Output = io::Result<ConnectedSocket>>,
        kind: ConnectionKind,
    ) -> Result<(Stream, SocketAddr), ConnectionError> {
        let member = self.get_party_member(party);
        let config = self.identity.build_client_config(Some(member), kind);
        let config = config.map_err(io::Error::other)?;
        let (stream, address) = run_handshakes(connection, config).await?;
        self.identify_stream(&stream)?;
        Ok((stream, address))
    }

    /// Replaces the keys that may connect. Those of the parties stay.
    pub(crate) fn set_member_keys(&self, keys: BTreeMap<MemberId, [u8; 32]>) {
        self.identity.replace_keys(keys, &self.party_members);
    }

    pub(crate) fn identify_stream(
        &self,
        stream: &Stream,
    ) -> Result<(MemberId, ConnectionKind), ConnectionError> {
        let session = stream.get_ref().1;
        (self.identity.identify_session(session))
            .ok_or(ConnectionError::Violation("the handshake has no hello"))
    }
}

/// Runs TLS on the socket that `connection` yields. Only `config` checks the remote key.
async fn run_handshakes(
    connection: impl Future<Output = io::Result<ConnectedSocket>>,
    config: ClientConfig,
) -> Result<(Stream, SocketAddr), ConnectionError> {
    apply_handshake_timeout(async {
        let (socket, address) = connection.await?;
        // The pinned key identifies the server, so the name is not used.
        let name = ServerName::from(Ipv4Addr::UNSPECIFIED);
        let stream = TlsConnector::from(Arc::new(config)).connect(name, socket);
        let mut stream = Stream::from(stream.await?);
        check_remote_protocol(&mut stream).await?;
        Ok((stream, address))
    })
    .await
}

/// Fails with the release of a listener that has selected another name than the hello.
async fn check_remote_protocol(stream: &mut Stream) -> Result<(), ConnectionError> {
    let name = stream.get_ref().1.alpn_protocol().unwrap_or_default();
    let release = if is_release_name(name) {
        let mut text = String::new();
        stream
            .take(MAX_RELEASE_BYTES)
            .read_to_string(&mut text)
            .await?;
        Some(
            text.parse()
                .or(Err(ConnectionError::Violation("invalid release")))?,
        )
    } else {
        decode_release(name)
    };
    release.map_or(Ok(()), |release| {
        Err(ConnectionError::Release(Some(release)))
    })
}

/// Fails if `step` takes longer than [`HANDSHAKE_TIMEOUT`].
pub(crate) async fn apply_handshake_timeout<T>(
    step: impl Future<Output = Result<T, ConnectionError>>,
) -> Result<T, ConnectionError> {
    let outcome = tokio::time::timeout(HANDSHAKE_TIMEOUT, step).await;
    outcome.unwrap_or(Err(ConnectionError::HandshakeTimeout))
}

/// Returns 75% to 125% of `delay`, so that the clients that start together do not repeat together.
pub(crate) fn add_jitter(delay: Duration) -> Duration {
    delay.mul_f64(Entropy::System.random_range(0.75..1.25))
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

    pub(crate) fn get_next_dial_time(&self) -> Instant {
        self.next_dial_at
    }

    /// Lets the next dial wait for `delay` from now.
    pub(crate) fn postpone_dial(&mut self, delay: Duration) {
        self.next_dial_at = Instant::now() + delay;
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
