//! Mutual TLS 1.3 with pinned raw Ed25519 keys (RFC 7250).
//!
//! The hello is the ALPN protocol name, which holds the protocol, the roster fingerprint and the
//! kind of connection. The handshake authenticates it at no extra round trip.
//!
//! A dialer also offers a name with its release. A listener with another protocol selects that one, and answers
//! with its own release. No release may change this.

mod provider;
mod raw_keys;
mod session_keys;

use std::collections::BTreeMap;
use std::sync::Arc;

use quorate_circuit::COMPILER_VERSION;
use quorate_release::{Release, get_own_release};
use quorate_types::ids::{Digest, MemberId};
use rustls::pki_types::CertificateDer;
use rustls::server::AlwaysResolvesServerRawPublicKeys;
use rustls::sign::CertifiedKey;
use rustls::{ClientConfig, CommonState, Error, ServerConfig};
use tokio::sync::watch;

use self::raw_keys::{KeySet, build_client_config, build_server_config, convert_key};
pub(crate) use self::session_keys::{SessionKey, SessionKeys};
use crate::config::TransportConfig;

/// The version of the frames and messages between parties.
const MESSAGE_VERSION: u32 = 5;
/// The version of the frames and messages of clients, and of the exchanges of the chain. It rises only with a change
/// that the clients of the previous release cannot follow.
const CLIENT_PROTOCOL_VERSION: u32 = 1;

const RELEASE_PREFIX: &str = "quorate/release/";
/// Release 0.5.0 has this protocol for all connections, and does not answer with its release.
const UNNAMED_PROTOCOL: (&str, Release) = ("5", Release::new(0, 5, 0));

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
    /// Any two releases [exchange reports](crate::releases).
    Releases,
}

impl ConnectionKind {
    const ALL: [Self; 6] = [
        Self::Party(Lane::Control),
        Self::Party(Lane::Bulk),
        Self::Client,
        Self::Probe,
        Self::Fenced,
        Self::Releases,
    ];

    /// Parties must have the same release, messages and compiler. Clients depend on none of them.
    fn format_protocol(self) -> String {
        match self {
            Self::Client => format!("client-{CLIENT_PROTOCOL_VERSION}"),
            Self::Releases => "releases".to_owned(),
            Self::Party(_) | Self::Probe | Self::Fenced => {
                let release = get_own_release();
                format!("party-{release}-{MESSAGE_VERSION}-{COMPILER_VERSION}")
            }
        }
    }

    fn encode_hello(self, roster_fingerprint: Digest) -> Vec<u8> {
        self.encode_for_protocol(&self.format_protocol(), roster_fingerprint)
    }

    fn encode_for_protocol(self, protocol: &str, roster_fingerprint: Digest) -> Vec<u8> {
        let name = match self {
            Self::Party(Lane::Control) => "control",
            Self::Party(Lane::Bulk) => "bulk",
            Self::Client => "client",
            Self::Probe => "probe",
            Self::Fenced => "fenced",
            Self::Releases => "releases",
        };
        format!("quorate/{protocol}/{roster_fingerprint}/{name}").into_bytes()
    }
}

fn decode_protocol(hello: &[u8]) -> Option<&str> {
    let fields = str::from_utf8(hello).ok()?.strip_prefix("quorate/")?;
    Some(fields.split_once('/')?.0)
}

/// Returns whether `hello` is one of Quorate, with a protocol that this release lacks.
pub(crate) fn has_other_protocol(hello: &[u8]) -> bool {
    decode_protocol(hello).is_some_and(|protocol| {
        (ConnectionKind::ALL.iter()).all(|kind| kind.format_protocol() != protocol)
    })
}

/// Returns whether the ALPN `name` states the release of a dialer.
pub(crate) fn is_release_name(name: &[u8]) -> bool {
    name.starts_with(RELEASE_PREFIX.as_bytes())
}

/// Returns the release that the ALPN `name` states or implies.
pub(crate) fn decode_release(name: &[u8]) -> Option<Release> {
    match name.strip_prefix(RELEASE_PREFIX.as_bytes()) {
        Some(text) => str::from_utf8(text).ok()?.parse().ok(),
        None => (decode_protocol(name)? == UNNAMED_PROTOCOL.0).then_some(UNNAMED_PROTOCOL.1),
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
        config.alpn_protocols = vec![
            kind.encode_hello(self.fingerprint),
            format!("{RELEASE_PREFIX}{}", get_own_release()).into_bytes(),
            kind.encode_for_protocol(UNNAMED_PROTOCOL.0, self.fingerprint),
        ];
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
            .map(|kind| kind.encode_hello(self.fingerprint))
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
            .find(|kind| kind.encode_hello(self.fingerprint) == hello)?;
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
        let hellos = ConnectionKind::ALL.map(|kind| kind.encode_hello(Digest([0xab; 32])));
        let party = format!(
            "party-{}-{MESSAGE_VERSION}-{COMPILER_VERSION}",
            env!("CARGO_PKG_VERSION")
        );
        let expected = [
            (party.as_str(), "control"),
            (&party, "bulk"),
            ("client-1", "client"),
            (&party, "probe"),
            (&party, "fenced"),
            ("releases", "releases"),
        ]
        .map(|(protocol, name)| {
            format!("quorate/{protocol}/{}/{name}", "ab".repeat(32)).into_bytes()
        });
        assert_eq!(hellos, expected);
    }
}
