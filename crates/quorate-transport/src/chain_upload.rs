//! Passes signed changes of the roster to a party that has lost them, as after the restore of all backups.
//!
//! That party may know no current key of the dialer. The dialer therefore uses a key that follows from the first
//! roster's fingerprint, and learns only the party's version. The links carry their own signatures.

use std::sync::Arc;

use ed25519_dalek::SigningKey;
use quorate_types::ids::{Digest, MemberId, PartyId, encode_value};
use quorate_types::roster::{Roster, RosterLink};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::Semaphore;
use tokio_util::sync::DropGuard;

use crate::TransportError;
use crate::chain::FetchError;
use crate::config::TransportConfig;
use crate::connector::{Connector, SocketFactory, apply_handshake_timeout};
use crate::error::ConnectionError;
use crate::listener::{AcceptedConnection, Listener, Service};
use crate::tls::ConnectionKind;

/// A link is below the size of a register's value, plus its signatures.
const MAX_LINK_BYTES: u32 = 2 << 20;
/// A roster keeps only the signatures of its last link and of those that start an epoch. This bounds the size of the
/// links up to the next signed one, which are unverified until it arrives.
const MAX_UNVERIFIED_BYTES: usize = 2 * MAX_LINK_BYTES as usize;
/// The same bound for their number.
const MAX_UNVERIFIED_LINK_COUNT: usize = 4096;
/// Bounds the memory of the links in transit.
const MAX_CONCURRENT_UPLOAD_COUNT: usize = 4;

fn derive_fingerprint(roster: &Roster) -> Digest {
    Digest::from_value("quorate v5 chain upload", &roster.get_first_fingerprint())
}

fn derive_dialer_key(roster: &Roster) -> SigningKey {
    let first = roster.get_first_fingerprint();
    SigningKey::from_bytes(&Digest::from_value("quorate v5 chain upload key", &first).0)
}

/// Answers [`upload_chain`] until it is dropped.
pub struct ChainReceiver {
    _state: Arc<ReceiverState>,
    _shutdown: DropGuard,
}

struct ReceiverState {
    connector: Connector,
    roster: Roster,
    uploads: Semaphore,
    handle_chain: Box<dyn Fn(Roster) + Send + Sync>,
}

impl ChainReceiver {
    /// Calls `handle_chain` with each verified extension of `roster`.
    pub fn start_receiving(
        listener: &Listener,
        signing_key: SigningKey,
        roster: &Roster,
        handle_chain: impl Fn(Roster) + Send + Sync + 'static,
    ) -> Result<Self, TransportError> {
        let dialer_key = derive_dialer_key(roster).verifying_key().to_bytes();
        let config = TransportConfig {
            signing_key,
            member_keys: [(MemberId(0), dialer_key)].into(),
            party_members: Vec::new(),
            party_addresses: Vec::new(),
            roster_fingerprint: derive_fingerprint(roster),
            links_file: None,
        };
        let (connector, shutdown) = Connector::new(config, listener.get_sockets())?;
        let state = Arc::new(ReceiverState {
            connector,
            roster: roster.clone(),
            uploads: Semaphore::new(MAX_CONCURRENT_UPLOAD_COUNT),
            handle_chain: Box::new(handle_chain),
        });
        listener.add_service(&state);
        Ok(Self {
            _state: state,
            _shutdown: shutdown,
        })
    }
}

impl Service for ReceiverState {
    fn get_connector(&self) -> &Connector {
        &self.connector
    }

    fn start_connection(
        self: Arc<Self>,
        AcceptedConnection { mut stream, .. }: AcceptedConnection,
    ) {
        let state = self.clone();
        self.connector.spawn_task(async move {
            let Ok(_permit) = state.uploads.try_acquire() else {
                return;
            };
            // Each step names the version that the next link must extend.
            let (mut roster, mut links, mut size_bytes) = (state.roster.clone(), Vec::new(), 0);
            while size_bytes <= MAX_UNVERIFIED_BYTES
                && links.len() < MAX_UNVERIFIED_LINK_COUNT
                && let Ok(data) = apply_handshake_timeout(async {
                    (stream.write_u32_le(roster.get_version() + links.len() as u32)).await?;
                    stream.flush().await?;
                    let mut data =
                        vec![0; stream.read_u32_le().await?.min(MAX_LINK_BYTES) as usize];
                    stream.read_exact(&mut data).await?;
                    Ok(data)
                })
                .await
                && let Ok(link) = postcard::from_bytes::<RosterLink>(&data)
            {
                let is_signed = !link.signatures.is_empty();
                links.push(link);
                size_bytes += data.len();
                if is_signed {
                    let Ok(later) = roster.extend_chain(std::mem::take(&mut links)) else {
                        break;
                    };
                    (roster, size_bytes) = (later, 0);
                }
            }
            if roster != state.roster {
                (state.handle_chain)(roster);
            }
        });
    }
}

/// Sends the links of `roster` that `party` lacks to its address in `config`. Returns the version that it had before.
pub async fn upload_chain(
    config: TransportConfig,
    party: PartyId,
    roster: &Roster,
) -> Result<u32, FetchError> {
    let member = config.find_own_member().unwrap_or(MemberId(0));
    let sockets = SocketFactory::new(member, config.links_file.clone(), false);
    let config = TransportConfig {
        signing_key: derive_dialer_key(roster),
        roster_fingerprint: derive_fingerprint(roster),
        ..config
    };
    let sockets = sockets.or(Err(FetchError::Unanswered))?;
    let (connector, _shutdown) = Connector::new(config, sockets).or(Err(FetchError::Unanswered))?;
    (send_links(&connector, party, roster).await)
        .inspect_err(|error| tracing::debug!(%party, %error, "cannot upload the chain"))
        .map_err(FetchError::from_connection_error)
}

async fn send_links(
    connector: &Connector,
    party: PartyId,
    roster: &Roster,
) -> Result<u32, ConnectionError> {
    let addresses = connector.resolve_party(party).await?;
    let config = (connector.identity).build_client_config(None, ConnectionKind::Client);
    let config = config.map_err(std::io::Error::other)?;
    let (mut stream, _) = connector.race_handshakes(party, &addresses, config).await?;
    let version = apply_handshake_timeout(async { Ok(stream.read_u32_le().await?) }).await?;
    for link in roster.iter_links(version.min(roster.get_version())) {
        let data = encode_value(link);
        apply_handshake_timeout(async {
            stream.write_u32_le(data.len() as u32).await?;
            stream.write_all(&data).await?;
            stream.flush().await?;
            Ok(stream.read_u32_le().await?)
        })
        .await?;
    }
    Ok(version)
}
