//! Serves the chain of rosters to members whose epoch has ended, or has not begun.
//!
//! The chain carries its own signatures. The dialer therefore accepts any key, which may be newer than its roster.

use std::sync::Arc;

use bytes::Bytes;
use ed25519_dalek::SigningKey;
use parking_lot::Mutex;
use quorate_types::identity::PublicKeys;
use quorate_types::ids::{Digest, MemberId, PartyId};
use quorate_types::roster::Roster;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::Instant;
use tokio_util::sync::DropGuard;

use crate::config::TransportConfig;
use crate::connector::{Connector, HANDSHAKE_TIMEOUT, SocketFactory, apply_handshake_timeout};
use crate::error::ConnectionError;
use crate::listener::{AcceptedConnection, Listener, Service};
use crate::tls::ConnectionKind;

/// Enough for 2,000 changes of 100 parties.
const MAX_ANSWER_BYTES: u64 = 32 << 20;
/// The timeout applies to each chunk, which the dialer acknowledges. A server sends an answer of several chunks
/// only once the dialer has acknowledged its size.
const CHUNK_BYTES: usize = 8 << 10;

/// What the dialer of [`fetch_chain`] uses the chain for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChainReader {
    /// It takes part in a change of the parties from the approval on.
    Party,
    /// It stays with the old parties until their seal.
    Client,
}

/// Keeps the concurrent fetches of one dialer from dividing a slow link between copies of a large answer.
#[derive(Default)]
pub struct DownloadLimiter {
    /// The start of the latest download, until that ends.
    started_at: Mutex<Option<Instant>>,
}

impl DownloadLimiter {
    /// A slow download delays the next one by at most [`HANDSHAKE_TIMEOUT`].
    fn start_download(&self) -> Option<DownloadPermit<'_>> {
        let mut started_at = self.started_at.lock();
        (started_at.is_none_or(|time| time.elapsed() >= HANDSHAKE_TIMEOUT))
            .then(|| DownloadPermit(self, *started_at.insert(Instant::now())))
    }
}

struct DownloadPermit<'a>(&'a DownloadLimiter, Instant);

impl Drop for DownloadPermit<'_> {
    fn drop(&mut self) {
        self.0.started_at.lock().take_if(|time| *time == self.1);
    }
}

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
    build_answer: Box<BuildAnswer>,
}

type BuildAnswer = dyn Fn(MemberId, ChainReader, u32) -> Vec<u8> + Send + Sync;

impl ChainServer {
    /// Admits every key of any version of `roster` or of `candidates`. `build_answer` gets the dialer's keys, kind and version.
    pub fn start_serving(
        listener: &Listener,
        signing_key: SigningKey,
        (roster, candidates): (&Roster, &[Roster]),
        build_answer: impl Fn(&PublicKeys, ChainReader, u32) -> Vec<u8> + Send + Sync + 'static,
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
        let build_answer = Box::new(move |index: MemberId, reader, version| {
            build_answer(&keys[usize::from(index.0)], reader, version)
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
            let exchange = async {
                let known_version = run_step(stream.read_u32_le()).await?;
                let reader = match run_step(stream.read_u8()).await? {
                    0 => ChainReader::Party,
                    _ => ChainReader::Client,
                };
                let answer = (state.build_answer)(member, reader, known_version);
                run_step(stream.write_u64_le(answer.len() as u64)).await?;
                if answer.len() > CHUNK_BYTES {
                    run_step(stream.flush()).await?;
                    run_step(stream.read_u8()).await?;
                }
                let (mut input, mut output) = tokio::io::split(stream);
                let send_answer = async {
                    output.write_all(&answer).await?;
                    Ok(output.flush().await?)
                };
                // Closing before the last acknowledgement could discard the answer.
                let receive_acknowledgements = async {
                    for _ in answer.chunks(CHUNK_BYTES) {
                        run_step(input.read_u8()).await?;
                    }
                    Ok::<_, ConnectionError>(())
                };
                tokio::try_join!(send_answer, receive_acknowledgements)
            };
            if let Err(error) = exchange.await {
                tracing::trace!(%error, "a request for the chain has ended");
            }
        });
    }
}

async fn run_step<T>(step: impl Future<Output = std::io::Result<T>>) -> Result<T, ConnectionError> {
    apply_handshake_timeout(async { Ok(step.await?) }).await
}

/// Why [`fetch_chain`] has no answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FetchError {
    /// The party knows neither the key nor the chain, or has another protocol.
    Refused,
    /// The connection failed or timed out, which proves nothing about the key.
    Unanswered,
    /// The answer is large, and another fetch with the same [`DownloadLimiter`] is downloading one.
    Deferred,
}

impl FetchError {
    pub(crate) fn from_connection_error(error: ConnectionError) -> Self {
        match error.get_refusal_reason() {
            Some(_) => Self::Refused,
            None => Self::Unanswered,
        }
    }
}

/// Returns the answer of the [`ChainServer`] at the address of `party` in `config` to a member that knows `roster`.
pub async fn fetch_chain(
    config: TransportConfig,
    party: PartyId,
    roster: &Roster,
    reader: ChainReader,
    limiter: &DownloadLimiter,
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
    (request_answer(&connector, party, (reader, roster.get_version()), limiter).await)
        .inspect_err(|error| tracing::debug!(%party, %error, "cannot fetch the chain"))
        .map_err(FetchError::from_connection_error)?
        .ok_or(FetchError::Deferred)
}

async fn request_answer(
    connector: &Connector,
    party: PartyId,
    (reader, known_version): (ChainReader, u32),
    limiter: &DownloadLimiter,
) -> Result<Option<Bytes>, ConnectionError> {
    let addresses = connector.resolve_party(party).await?;
    let config = connector
        .identity
        .build_client_config(None, ConnectionKind::Client);
    let config = config.map_err(std::io::Error::other)?;
    let (mut stream, _) = connector.race_handshakes(party, &addresses, config).await?;
    let size_bytes = run_step(async {
        stream.write_u32_le(known_version).await?;
        stream.write_u8(reader as u8).await?;
        stream.flush().await?;
        stream.read_u64_le().await
    })
    .await?;
    if size_bytes > MAX_ANSWER_BYTES {
        return Err(ConnectionError::Violation("the chain exceeds its limit"));
    }
    let (size_bytes, mut answer) = (size_bytes as usize, Vec::new());
    let mut _permit = None;
    if size_bytes > CHUNK_BYTES {
        _permit = limiter.start_download();
        if _permit.is_none() {
            return Ok(None);
        }
        run_step(send_acknowledgement(&mut stream)).await?;
    }
    while answer.len() < size_bytes {
        let offset = answer.len();
        answer.resize(size_bytes.min(offset + CHUNK_BYTES), 0);
        run_step(stream.read_exact(&mut answer[offset..])).await?;
        // After a failure, the next read fails unless its chunk has arrived.
        let _ = run_step(send_acknowledgement(&mut stream)).await;
    }
    Ok(Some(answer.into()))
}

async fn send_acknowledgement(stream: &mut (impl AsyncWriteExt + Unpin)) -> std::io::Result<()> {
    stream.write_u8(0).await?;
    stream.flush().await
}
