//! Errors of endpoints and connections.

use std::io;

use quorate_release::{Release, get_own_release};

use crate::emulation::LinksError;

/// The cause of an endpoint's failure to start.
#[derive(Debug, thiserror::Error)]
pub enum TransportError {
    /// The public half of `signing_key` is not in `member_keys`.
    #[error("the identity key is not in the roster")]
    UnknownKey,
    /// A party endpoint was given the key of a member that runs no party.
    #[error("the identity key belongs to an organization that has no party in the roster")]
    NotParty,
    /// `party_members` does not match `party_addresses` or `member_keys`, or is longer than a `PartySet`.
    #[error("expected at most 128 parties, each with an address and the key of its member")]
    InvalidParties,
    /// The TLS library rejected the configuration.
    #[error("cannot configure TLS: {0}")]
    Tls(#[from] rustls::Error),
    /// The listener could not be registered with the runtime.
    #[error("cannot use the listening socket: {0}")]
    Listener(#[source] io::Error),
    /// The link emulation could not start.
    #[error(transparent)]
    Links(#[from] LinksError),
}

/// The reason of a refusal by an end that has no endpoint for the dialer's fingerprint.
pub const HELLO_REFUSAL_REASON: &str = "the two ends have different roster fingerprints";
/// The start of the reason of a refusal by an end with another protocol.
pub const RELEASE_REFUSAL_PREFIX: &str = "the remote end runs release ";

/// The reason of a refusal by an end whose roster lacks the dialer's key.
pub const KEY_REFUSAL_REASON: &str = "the remote end does not accept this identity key";
/// The reason of a refusal by a dialer that has reached another party than the expected one.
pub const WRONG_PARTY_REASON: &str = "the key of the remote end does not match the roster";

/// The cause of the end of a connection or of a connection attempt.
#[derive(Debug, thiserror::Error)]
pub(crate) enum ConnectionError {
    /// The socket or TLS failed, or the remote end closed the connection.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// The handshake took too long.
    #[error("the handshake timed out")]
    HandshakeTimeout,
    /// Not even a keepalive arrived.
    #[error("the link is silent")]
    Silent,
    /// The party has too many connections from this organization.
    #[error("too many client connections")]
    ConnectionLimit,
    /// The party has no descriptor for a further client.
    #[error("the party has no capacity for a further client for {retry_delay:?}")]
    Full {
        /// When the client may return.
        retry_delay: std::time::Duration,
        /// The number of client connections that the party has admitted so far, which wraps.
        admitted_count: u32,
    },
    /// The client has replaced this gateway.
    #[error("the connection is idle")]
    Idle,
    /// One end is a duplicate of the process that is admitted for its party.
    #[error("another process with this party's identity key is running")]
    Duplicate,
    /// Another process of the remote party was admitted.
    #[error("another process of the peer has connected")]
    Replaced,
    /// The data in flight to a reserved link would have delayed a message that a client waits for.
    #[error("discarded {0} bytes in flight to a reserved link")]
    Backlog(u64),
    /// This process became fenced.
    #[error("this process is fenced")]
    Fenced,
    /// The remote end has another protocol, and this release if it is known.
    #[error("{}", describe_release_mismatch(.0.as_ref()))]
    Release(Option<Release>),
    /// The remote end broke the wire format or a limit.
    #[error("protocol violation: {0}")]
    Violation(&'static str),
}

fn describe_release_mismatch(remote_release: Option<&Release>) -> String {
    let own_release = get_own_release();
    let remedy = match remote_release {
        Some(release) if release > own_release => format!("install release {release} here"),
        Some(release) if release == own_release => "install the same build at both ends".to_owned(),
        _ => format!("use that release here until the remote end runs {own_release}"),
    };
    let remote_release = remote_release.map_or("0.4.0 or earlier".to_owned(), Release::to_string);
    format!(
        "{RELEASE_REFUSAL_PREFIX}{remote_release}, and this program is release {own_release}, which has another protocol; {remedy}"
    )
}

impl ConnectionError {
    /// Returns the cause if either end rejected the other's key, roster, version or process, or if
    /// the party is at its connection limit.
    pub(crate) fn get_refusal_reason(&self) -> Option<String> {
        use rustls::AlertDescription::{AccessDenied, NoApplicationProtocol};
        let error = match self {
            Self::Io(error) => error,
            Self::ConnectionLimit => {
                return Some(
                    "this organization has reached its limit of client connections".into(),
                );
            }
            Self::Release(_) | Self::Duplicate => return Some(self.to_string()),
            _ => return None,
        };
        let reason = match error.get_ref()?.downcast_ref()? {
            rustls::Error::AlertReceived(NoApplicationProtocol)
            | rustls::Error::NoApplicationProtocol => HELLO_REFUSAL_REASON,
            rustls::Error::AlertReceived(AccessDenied) => KEY_REFUSAL_REASON,
            rustls::Error::InvalidCertificate(_) => WRONG_PARTY_REASON,
            _ => return None,
        };
        Some(reason.to_owned())
    }
}
