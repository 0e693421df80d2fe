//! The exchange that no release changes: a [`Request`] and a [`Report`], each as JSON after its size as a little-endian `u32`.

use std::io;
use std::sync::Arc;

use quorate_release::{Report, Request};
use quorate_types::ids::{Digest, MemberId, PartyId};
use quorate_types::roster::Roster;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::oneshot;
use tokio_util::sync::DropGuard;

use crate::config::TransportConfig;
use crate::connector::{Connector, SocketFactory, Stream, apply_handshake_timeout};
use crate::error::{ConnectionError, TransportError};
use crate::listener::{AcceptedConnection, Listener, Service};
use crate::tls::ConnectionKind;

/// A certificate of 100 parties has 16 kB.
const MAX_JSON_BYTES: u32 = 128 << 10;

fn derive_fingerprint(roster: &Roster) -> Digest {
    Digest::from_value("quorate v1 releases", &roster.get_first_fingerprint())
}

async fn write_message(stream: &mut Stream, message: &impl Serialize) -> io::Result<()> {
    let data = serde_json::to_vec(message)?;
    stream.write_u32_le(data.len() as u32).await?;
    stream.write_all(&data).await?;
    stream.flush().await
}

async fn read_message<T: DeserializeOwned>(stream: &mut Stream) -> io::Result<T> {
    let (size_bytes, mut data) = (stream.read_u32_le().await?.min(MAX_JSON_BYTES), Vec::new());
    stream
        .take(size_bytes.into())
        .read_to_end(&mut data)
        .await?;
    Ok(serde_json::from_slice(&data)?)
}

type HandleRequest = dyn Fn(MemberId, Request, oneshot::Sender<Report>) + Send + Sync;

/// Answers [`ReleaseDialer::exchange_reports`] until it is dropped.
pub struct ReleaseServer {
    _state: Arc<ServerState>,
    _shutdown: DropGuard,
}

struct ServerState {
    connector: Connector,
    handle_request: Box<HandleRequest>,
}

impl ReleaseServer {
    /// Admits the members of `config`. `roster` is any version of the chain.
    pub fn start_serving(
        listener: &Listener,
        config: TransportConfig,
        roster: &Roster,
        handle_request: impl Fn(MemberId, Request, oneshot::Sender<Report>) + Send + Sync + 'static,
    ) -> Result<Self, TransportError> {
        let config = TransportConfig {
            roster_fingerprint: derive_fingerprint(roster),
            ..config
        };
        let (connector, shutdown) = Connector::new(config, listener.get_sockets())?;
        let state = Arc::new(ServerState {
            connector,
            handle_request: Box::new(handle_request),
        });
        listener.add_service(&state);
        Ok(Self {
            _state: state,
            _shutdown: shutdown,
        })
    }
}

impl Service for ServerState {
    fn get_connector(&self) -> &Connector {
        &self.connector
    }

    fn start_connection(self: Arc<Self>, connection: AcceptedConnection) {
        let (state, mut stream, member) = (self.clone(), connection.stream, connection.member);
        let exchange = apply_handshake_timeout(async move {
            let (sender, receiver) = oneshot::channel();
            (state.handle_request)(member, read_message(&mut stream).await?, sender);
            write_message(&mut stream, &receiver.await.map_err(io::Error::other)?).await?;
            Ok(stream.shutdown().await?)
        });
        self.connector.spawn_task(async {
            if let Err(error) = exchange.await {
                tracing::trace!(%error, "an exchange of reports has ended");
            }
        });
    }
}

/// Asks parties of any release for their reports.
pub struct ReleaseDialer {
    connector: Connector,
    _shutdown: DropGuard,
}

impl ReleaseDialer {
    /// Dials the parties of `config`, with the sockets of a party's `listener` or with new ones.
    pub fn new(
        config: TransportConfig,
        roster: &Roster,
        listener: Option<&Listener>,
    ) -> Result<Self, TransportError> {
        let sockets = match listener {
            Some(listener) => listener.get_sockets(),
            None => {
                let member = config.find_own_member().ok_or(TransportError::UnknownKey)?;
                SocketFactory::new(member, config.links_file.clone(), false)?
            }
        };
        let config = TransportConfig {
            roster_fingerprint: derive_fingerprint(roster),
            ..config
        };
        let (connector, shutdown) = Connector::new(config, sockets)?;
        Ok(Self {
            connector,
            _shutdown: shutdown,
        })
    }

    /// Sends `request` to `party`, and returns its report or the cause of the failure.
    pub async fn exchange_reports(
        &self,
        party: PartyId,
        request: &Request,
    ) -> Result<Report, String> {
        let exchange = async {
            let addresses = self.connector.resolve_party(party).await?;
            let dial = (self.connector).dial_addresses(party, &addresses, ConnectionKind::Releases);
            let (mut stream, _) = dial.await?;
            apply_handshake_timeout(async {
                write_message(&mut stream, request).await?;
                Ok(read_message(&mut stream).await?)
            })
            .await
        };
        (exchange.await).map_err(|error: ConnectionError| {
            error.get_refusal_reason().unwrap_or(error.to_string())
        })
    }
}
