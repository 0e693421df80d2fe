//! Mutual TLS 1.3 with pinned raw Ed25519 keys (RFC 7250).
//!
//! The hello is the ALPN protocol name, which holds the wire version, the roster fingerprint and the
//! kind of connection. The handshake authenticates it at no extra round trip.

mod provider;

use std::collections::BTreeMap;
use std::sync::Arc;

use ed25519_dalek::pkcs8::EncodePrivateKey;
use quorate_types::ids::{Digest, MemberId};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, aws_lc_rs, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::AlwaysResolvesServerRawPublicKeys;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::sign::CertifiedKey;
use rustls::{
    CertificateError, ClientConfig, CommonState, DigitallySignedStruct, DistinguishedName, Error,
    PeerIncompatible, ServerConfig, SignatureScheme,
};
use tokio::sync::watch;

use crate::config::TransportConfig;
use crate::error::ConnectionError;

/// The version of the hello, of the frames and of the messages in them.
const MESSAGE_VERSION: u32 = 3;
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
    provider: Arc<CryptoProvider>,
    own_key: Arc<CertifiedKey>,
    keys: watch::Sender<MemberKeys>,
    pub(crate) fingerprint: Digest,
}

impl TlsIdentity {
    pub(crate) fn new(config: &TransportConfig) -> Result<Self, Error> {
        let provider = Arc::new(provider::build_provider());
        let private_key = (config.signing_key.to_pkcs8_der())
            .map_err(|error| Error::General(error.to_string()))?;
        let signer =
            aws_lc_rs::sign::any_eddsa_type(&PrivatePkcs8KeyDer::from(private_key.as_bytes()))?;
        let public_key = [
            PUBLIC_KEY_PREFIX,
            config.signing_key.verifying_key().as_bytes(),
        ]
        .concat();
        Ok(Self {
            own_key: Arc::new(CertifiedKey::new(vec![public_key.into()], signer)),
            keys: watch::Sender::new(config.member_keys.clone()),
            provider,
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
            provider: self.provider.clone(),
        };
        let resolver = AlwaysResolvesClientRawPublicKeys::new(self.own_key.clone());
        let mut config = ClientConfig::builder_with_provider(self.provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(verifier))
            .with_client_cert_resolver(Arc::new(resolver));
        // Earlier versions are offered only so that a refusal can name the remote end's version.
        config.alpn_protocols = ((1..=WIRE_VERSION).rev())
            .map(|version| kind.encode_hello(version, self.fingerprint))
            .collect();
        config.resumption = Resumption::disabled();
        config.enable_sni = false;
        Ok(config)
    }

    /// Builds a configuration that accepts the key of any member.
    pub(crate) fn build_server_config(&self) -> Result<ServerConfig, Error> {
        let resolver = AlwaysResolvesServerRawPublicKeys::new(self.own_key.clone());
        let mut config = ServerConfig::builder_with_provider(self.provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(Arc::new(PinnedKeys {
                keys: Some(self.keys.clone()),
                provider: self.provider.clone(),
            }))
            .with_cert_resolver(Arc::new(resolver));
        config.alpn_protocols = ConnectionKind::ALL
            .map(|kind| kind.encode_hello(WIRE_VERSION, self.fingerprint))
            .into();
        config.send_tls13_tickets = 0;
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
    provider: Arc<CryptoProvider>,
}

impl PinnedKeys {
    fn check_key(&self, presented: &CertificateDer<'_>) -> Result<(), Error> {
        match &self.keys {
            Some(keys) if find_member(&keys.borrow(), presented).is_none() => {
                Err(CertificateError::ApplicationVerificationFailure.into())
            }
            _ => Ok(()),
        }
    }
}

fn find_member(keys: &MemberKeys, presented: &CertificateDer<'_>) -> Option<MemberId> {
    let presented = presented.strip_prefix(PUBLIC_KEY_PREFIX)?;
    (keys.iter()).find_map(|(&member, key)| (key == presented).then_some(member))
}

/// The methods that the two verifier traits have in common.
macro_rules! implement_signature_methods {
    () => {
        fn verify_tls12_signature(
            &self,
            _message: &[u8],
            _key: &CertificateDer<'_>,
            _signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let algorithms = &self.provider.signature_verification_algorithms;
            verify_tls13_signature_with_raw_key(
                message,
                &key.as_ref().into(),
                signature,
                algorithms,
            )
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for PinnedKeys {
    fn verify_server_cert(
        &self,
        key: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check_key(key)
            .map(|()| ServerCertVerified::assertion())
    }

    implement_signature_methods!();
}

impl ClientCertVerifier for PinnedKeys {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check_key(key)
            .map(|()| ClientCertVerified::assertion())
    }

    implement_signature_methods!();
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hello_matches_the_snapshot() {
        let hellos =
            ConnectionKind::ALL.map(|kind| kind.encode_hello(WIRE_VERSION, Digest([0xab; 32])));
        let expected = ["control", "bulk", "client", "probe", "fenced"]
            .map(|name| format!("quorate/4/{}/{name}", "ab".repeat(32)).into_bytes());
        assert_eq!(hellos, expected);
    }
}
