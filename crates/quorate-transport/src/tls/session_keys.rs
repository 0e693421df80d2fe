//! Authenticates a QUIC connection as part of a TLS session.
//!
//! Both ends of the session export one Ed25519 key for each direction (RFC 8446, section 7.5). Both ends of the
//! QUIC connection for that direction prove it. So only the two processes of the session can connect, under
//! whatever roster and admission the session has passed.

use std::collections::BTreeMap;
use std::sync::Arc;

use ed25519_dalek::SigningKey;
use parking_lot::Mutex;
use rustls::pki_types::CertificateDer;
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use rustls::{ClientConfig, Error, ServerConfig};
use tokio_rustls::TlsStream;
use zeroize::Zeroizing;

use super::raw_keys::{KeySet, build_client_config, build_server_config, convert_key};

const EXPORTER_LABEL: &[u8] = b"EXPORTER-quorate-datagrams";
const HELLO: &[u8] = b"quorate-datagrams";
/// The bytes of a public key that name it.
const NAME_BYTES: usize = 16;

/// The secret key of one direction of a TLS session.
#[derive(Clone, Debug)]
pub(crate) struct SessionKey(Arc<CertifiedKey>);

impl SessionKey {
    /// Returns the keys of the outbound and of the inbound direction of `stream`.
    pub(crate) fn export_keys<S>(stream: &TlsStream<S>) -> Result<[Self; 2], Error> {
        let seeds = Zeroizing::new([0; 64]);
        let (seeds, indices) = match stream {
            TlsStream::Client(stream) => (
                stream
                    .get_ref()
                    .1
                    .export_keying_material(seeds, EXPORTER_LABEL, None)?,
                [0, 1],
            ),
            TlsStream::Server(stream) => (
                stream
                    .get_ref()
                    .1
                    .export_keying_material(seeds, EXPORTER_LABEL, None)?,
                [1, 0],
            ),
        };
        let [outbound, inbound] = indices.map(|index| Self::from_seed(&seeds.as_chunks().0[index]));
        Ok([outbound?, inbound?])
    }

    pub(crate) fn from_seed(seed: &[u8; 32]) -> Result<Self, Error> {
        convert_key(&SigningKey::from_bytes(seed)).map(Self)
    }

    /// Returns the server name under which a dialer asks for this key.
    pub(crate) fn get_name(&self) -> String {
        Self::compute_name(&self.0.cert[0])
    }

    pub(crate) fn compute_name(public_key: &CertificateDer<'_>) -> String {
        let suffix = &public_key[public_key.len().saturating_sub(NAME_BYTES)..];
        format!("key-{}.invalid", hex::encode(suffix))
    }

    /// Builds a configuration that proves this key, and accepts no other.
    pub(crate) fn build_client_config(&self) -> Result<ClientConfig, Error> {
        let verifier = Arc::new(SessionKeys::default());
        verifier.insert_key(self.clone());
        let mut config = build_client_config(self.0.clone(), verifier)?;
        config.alpn_protocols = vec![HELLO.into()];
        Ok(config)
    }
}

/// The keys that an end accepts, by name.
#[derive(Debug, Default)]
pub(crate) struct SessionKeys {
    keys: Mutex<BTreeMap<String, SessionKey>>,
}

impl SessionKeys {
    pub(crate) fn insert_key(&self, key: SessionKey) {
        self.keys.lock().insert(key.get_name(), key);
    }

    pub(crate) fn remove_key(&self, key: &SessionKey) {
        self.keys.lock().remove(&key.get_name());
    }

    /// Builds a configuration that follows the later changes of the keys.
    pub(crate) fn build_server_config(self: &Arc<Self>) -> Result<ServerConfig, Error> {
        let mut config = build_server_config(self.clone(), self.clone())?;
        config.alpn_protocols = vec![HELLO.into()];
        Ok(config)
    }
}

impl KeySet for SessionKeys {
    fn contains_key(&self, public_key: &CertificateDer<'_>) -> bool {
        (self.keys.lock().get(&SessionKey::compute_name(public_key)))
            .is_some_and(|key| key.0.cert[0] == *public_key)
    }
}

impl ResolvesServerCert for SessionKeys {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.keys.lock().get(hello.server_name()?)?.0.clone())
    }

    fn only_raw_public_keys(&self) -> bool {
        true
    }
}
