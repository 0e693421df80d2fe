//! Mutual TLS 1.3 with pinned raw Ed25519 keys (RFC 7250).
//!
//! The hello is the ALPN protocol name, which holds the wire version, the roster fingerprint and the
//! kind of connection. The handshake authenticates it at no extra round trip.

mod provider;
mod raw_keys;
mod session_keys;

use std::collections::BTreeMap;
use std::sync::Arc;

use quorate_types::ids::{Digest, MemberId};
use rustls::pki_types::CertificateDer;
use rustls::server::AlwaysResolvesServerRawPublicKeys;
use rustls::sign::CertifiedKey;
use rustls::{ClientConfig, CommonState, Error, ServerConfig};
use tokio::sync::watch;

use self::raw_keys::{KeySet, build_client_config, build_server_config, convert_key};
pub(crate) use self::session_keys::{SessionKey, SessionKeys};
use crate::config::TransportConfig;
use crate::error::ConnectionError;

/// The version of the hello, of the frames and of the messages in them.
const MESSAGE_VERSION: u32 = 5;
/// It rises with either version, because all parties must also build identical stages.
pub(crate) const WIRE_VERSION: u32 = MESSAGE_VERSION + quorate_circuit::COMPILER_VERSION;

/// The DER encoding of an Ed25519 `SubjectPublicKeyInfo`, up to the key (RFC 8410).
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";

/// One of the two connections between two parties.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Lane {
    Control,
    Bulk,
}

/// The purpose of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ConnectionKind {
    Party(Lane),
    Client,
    /// A party asks which process answers at a peer's address.
    Probe,
    /// A fenced process asks whether a peer would admit it.
    Fenced,
}

impl ConnectionKind {
    const ALL: [Self; 5] = [
        Self::Party(Lane::Control),
        Self::Party(Lane::Bulk),
        Self::Client,
        Self::Probe,
        Self::Fenced,
    ];

    fn encode_hello(self, version: u32, roster_fingerprint: Digest) -> Vec<u8> {
        let name = match self {
            Self::Party(Lane::Control) => "control",
            Self::Party(Lane::Bulk) => "bulk",
            Self::Client => "client",
            Self::Probe => "probe",
            Self::Fenced => "fenced",
        };
        format!("quorate/{version}/{roster_fingerprint}/{name}").into_bytes()
    }
}

/// Fails if `hello` names another wire version.
pub(crate) fn check_version(hello: &[u8]) -> Result<(), ConnectionError> {
    let decode_version = || {
        let fields = str::from_utf8(hello).ok()?.strip_prefix("quorate/")?;
        fields.split_once('/')?.0.parse().ok()
    };
    match decode_version() {
        Some(version) if version != WIRE_VERSION => Err(ConnectionError::Version(version)),
        _ => Ok(()),
    }
}

/// Returns the fingerprint that `hello` names.
pub(crate) fn decode_fingerprint(hello: &[u8]) -> Option<Digest> {
    str::from_utf8(hello).ok()?.split('/').nth(2)?.parse().ok()
}

type MemberKeys = BTreeMap<MemberId, [u8; 32]>;

/// The keys from which an endpoint builds its TLS configurations.
pub(crate) struct TlsIdentity {
    own_key: Arc<CertifiedKey>,
    keys: watch::Sender<MemberKeys>,
    pub(crate) fingerprint: Digest,
}

impl TlsIdentity {
    pub(crate) fn new(config: &TransportConfig) -> Result<Self, Error> {
        Ok(Self {
            own_key: convert_key(&config.signing_key)?,
            keys: watch::Sender::new(config.member_keys.clone()),
            fingerprint: config.roster_fingerprint,
        })
    }

    /// Builds a configuration that accepts only the key of `member`, or any key for `None`.
    pub(crate) fn build_client_config(
        &self,
        member: Option<MemberId>,
        kind: ConnectionKind,
    ) -> Result<ClientConfig, Error> {
        let select_key = |member| [(member, self.keys.borrow()[&member])].into();
        let verifier = PinnedKeys {
            keys: member.map(select_key).map(watch::Sender::new),
        };
        let mut config = build_client_config(self.own_key.clone(), Arc::new(verifier))?;
        // Earlier versions are offered only so that a refusal can name the remote end's version.
        config.alpn_protocols = ((1..=WIRE_VERSION).rev())
            .map(|version| kind.encode_hello(version, self.fingerprint))
            .collect();
        config.enable_sni = false;
        Ok(config)
    }

    /// Builds a configuration that accepts the key of any member.
    pub(crate) fn build_server_config(&self) -> Result<ServerConfig, Error> {
        let resolver = AlwaysResolvesServerRawPublicKeys::new(self.own_key.clone());
        let verifier = PinnedKeys {
            keys: Some(self.keys.clone()),
        };
        let mut config = build_server_config(Arc::new(resolver), Arc::new(verifier))?;
        config.alpn_protocols = ConnectionKind::ALL
            .map(|kind| kind.encode_hello(WIRE_VERSION, self.fingerprint))
            .into();
        Ok(config)
    }

    /// Returns the remote member and the hello of a completed handshake, if it had both.
    pub(crate) fn identify_session(
        &self,
        session: &CommonState,
    ) -> Option<(MemberId, ConnectionKind)> {
        let member = find_member(&self.keys.borrow(), session.peer_certificates()?.first()?)?;
        let hello = session.alpn_protocol()?;
        let kind = (ConnectionKind::ALL.into_iter())
            .find(|kind| kind.encode_hello(WIRE_VERSION, self.fingerprint) == hello)?;
        Some((member, kind))
    }

    /// Replaces the keys of all members outside `fixed_members`.
    pub(crate) fn replace_keys(&self, mut keys: MemberKeys, fixed_members: &[MemberId]) {
        self.keys.send_if_modified(|current| {
            keys.extend(fixed_members.iter().map(|id| (*id, current[id])));
            std::mem::replace(current, keys) != *current
        });
    }

    /// Returns a future that ends when the remote key of `session` no longer belongs to `member`.
    pub(crate) fn wait_until_revoked(
        &self,
        session: &CommonState,
        member: MemberId,
    ) -> impl Future<Output = ()> + use<> {
        let presented = session.peer_certificates().and_then(<[_]>::first).cloned();
        let mut receiver = self.keys.subscribe();
        async move {
            let is_revoked = |keys: &MemberKeys| {
                presented.as_ref().and_then(|key| find_member(keys, key)) != Some(member)
            };
            // The only error is a dropped endpoint.
            let _ = receiver.wait_for(is_revoked).await;
        }
    }
}

/// Accepts a remote end that proves possession of one of `keys`, or of any key for `None`.
#[derive(Debug)]
struct PinnedKeys {
    keys: Option<watch::Sender<MemberKeys>>,
}

impl KeySet for PinnedKeys {
    fn contains_key(&self, key: &CertificateDer<'_>) -> bool {
        (self.keys.as_ref()).is_none_or(|keys| find_member(&keys.borrow(), key).is_some())
    }
}

fn find_member(keys: &MemberKeys, presented: &CertificateDer<'_>) -> Option<MemberId> {
    let presented = presented.strip_prefix(PUBLIC_KEY_PREFIX)?;
    (keys.iter()).find_map(|(&member, key)| (key == presented).then_some(member))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hello_matches_the_snapshot() {
        let hellos =
            ConnectionKind::ALL.map(|kind| kind.encode_hello(WIRE_VERSION, Digest([0xab; 32])));
        let expected = ["control", "bulk", "client", "probe", "fenced"]
            .map(|name| format!("quorate/{WIRE_VERSION}/{}/{name}", "ab".repeat(32)).into_bytes());
        assert_eq!(hellos, expected);
    }
}
