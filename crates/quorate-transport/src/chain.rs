//! Serves the chain of rosters to members whose epoch has ended, or has not begun.
//!
//! The chain carries its own signatures. The dialer therefore accepts any key, which may be newer than its roster.

use std::sync::Arc;

use bytes::Bytes;
use ed25519_dalek::SigningKey;
use quorate_types::identity::PublicKeys;
use quorate_types::ids::{Digest, MemberId, PartyId};
use quorate_types::roster::Roster;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio_util::sync::DropGuard;

use crate::config::TransportConfig;
use crate::connector::{Connector, SocketFactory, apply_handshake_timeout, run_handshakes};
use crate::error::ConnectionError;
use crate::listener::{AcceptedConnection, Listener, Service};
use crate::tls::ConnectionKind;

/// Enough for 2,000 changes of 100 parties.
const MAX_ANSWER_BYTES: u64 = 32 << 20;

fn derive_fingerprint(roster: &Roster) -> Digest {
    Digest::from_value("quorate v4 chain service", &roster.get_first_fingerprint())
}

/// Answers [`fetch_chain`] until it is dropped.
pub struct ChainServer {
    _state: Arc<ServerState>,
    _shutdown: DropGuard,
}

struct ServerState {
    connector: Connector,
    build_answer: Box<dyn Fn(MemberId, u32) -> Vec<u8> + Send + Sync>,
}

impl ChainServer {
    /// Admits every key of any version of `roster` or of `candidates`. `build_answer` gets the dialer's keys and version.
    pub fn start_serving(
        listener: &Listener,
        signing_key: SigningKey,
        (roster, candidates): (&Roster, &[Roster]),
        build_answer: impl Fn(&PublicKeys, u32) -> Vec<u8> + Send + Sync + 'static,
    ) -> Result<Self, crate::TransportError> {
        let changes = (roster.iter_links(0).map(|link| &link.change))
            .chain(candidates.iter().filter_map(Roster::get_change));
        let later_keys = changes
            .flat_map(|change| {
                [
                    &change.added_banks,
                    &change.added_clients,
                    &change.replaced_keys,
                ]
            })
            .flat_map(|keys| keys.values().copied());
        let first_members = roster
            .get_ancestor(0)
            .into_iter()
            .flat_map(|first| first.list_members());
        let keys = Vec::from_iter(first_members.map(|member| member.keys).chain(later_keys));
        let config = TransportConfig {
            signing_key,
            // A member can have several keys, and the answer is the same for all.
            member_keys: (0..=u16::MAX)
                .map(MemberId)
                .zip(keys.iter().map(|keys| keys.signing_key))
                .collect(),
            party_members: Vec::new(),
            party_addresses: Vec::new(),
            roster_fingerprint: derive_fingerprint(roster),
            links_file: None,
        };
        let (connector, shutdown) = Connector::new(config, listener.get_sockets())?;
        let build_answer = Box::new(move |index: MemberId, version| {
            build_answer(&keys[usize::from(index.0)], version)
        });
        let state = Arc::new(ServerState {
            connector,
            build_answer,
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

    fn start_connection(
        self: Arc<Self>,
        AcceptedConnection {
            mut stream, member, ..
        }: AcceptedConnection,
    ) {
        let state = self.clone();
        self.connector.spawn_task(async move {
            let exchange = apply_handshake_timeout(async {
                let known_version = stream.read_u32_le().await?;
                let answer = (state.build_answer)(member, known_version);
                stream.write_u64_le(answer.len() as u64).await?;
                stream.write_all(&answer).await?;
                stream.flush().await?;
                // Closing first could discard the answer.
                Ok(stream.read(&mut [0]).await?)
            });
            if let Err(error) = exchange.await {
                tracing::trace!(%error, "a request for the chain has ended");
            }
        });
    }
}

/// Why [`fetch_chain`] has no answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FetchError {
    /// The party knows neither the key nor the chain, or has another wire version.
    Refused,
    /// The connection failed or timed out, which proves nothing about the key.
    Unanswered,
}

/// Returns the answer of the [`ChainServer`] at the address of `party` in `config` to a member that knows `roster`.
pub async fn fetch_chain(
    config: TransportConfig,
    party: PartyId,
    roster: &Roster,
) -> Result<Bytes, FetchError> {
    // A key that is not in the roster yet gets the emulated links of an unused ID.
    let unused_member = || {
        MemberId(
            config
                .member_keys
                .keys()
                .last()
                .map_or(0, |last| last.0 + 1),
        )
    };
    let member = config.find_own_member().unwrap_or_else(unused_member);
    let sockets = SocketFactory::new(member, config.links_file.clone(), false)
        .or(Err(FetchError::Unanswered))?;
    let config = TransportConfig {
        roster_fingerprint: derive_fingerprint(roster),
        ..config
    };
    let (connector, _shutdown) = Connector::new(config, sockets).or(Err(FetchError::Unanswered))?;
    (request_answer(&connector, party, roster.get_version()).await)
        .inspect_err(|error| tracing::debug!(%party, %error, "cannot fetch the chain"))
        .map_err(|error| match error.get_refusal_reason() {
            Some(_) => FetchError::Refused,
            None => FetchError::Unanswered,
        })
}

async fn request_answer(
    connector: &Connector,
    party: PartyId,
    known_version: u32,
) -> Result<Bytes, ConnectionError> {
    let addresses = connector.resolve_party(party).await?;
    let config = connector
        .identity
        .build_client_config(None, ConnectionKind::Client);
    let member = connector.get_party_member(party);
    let socket = connector.sockets.connect_socket(member, &addresses);
    let (mut stream, _) = run_handshakes(socket, config.map_err(std::io::Error::other)?).await?;
    apply_handshake_timeout(async {
        stream.write_u32_le(known_version).await?;
        stream.flush().await?;
        let (size_bytes, mut answer) = (stream.read_u64_le().await?, Vec::new());
        stream
            .take(size_bytes.min(MAX_ANSWER_BYTES))
            .read_to_end(&mut answer)
            .await?;
        Ok(answer.into())
    })
    .await
}
