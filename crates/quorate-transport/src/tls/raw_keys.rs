//! TLS 1.3 configurations in which both ends prove raw Ed25519 keys.

use std::sync::{Arc, LazyLock};

use ed25519_dalek::SigningKey;
use ed25519_dalek::pkcs8::EncodePrivateKey;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, aws_lc_rs, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::ResolvesServerCert;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::sign::CertifiedKey;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error,
    PeerIncompatible, ServerConfig, SignatureScheme,
};

use super::PUBLIC_KEY_PREFIX;
use super::provider::build_provider;

static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| Arc::new(build_provider()));

/// The keys that one end accepts from the other.
pub(super) trait KeySet: std::fmt::Debug + Send + Sync {
    fn contains_key(&self, key: &CertificateDer<'_>) -> bool;
}

pub(super) fn convert_key(signing_key: &SigningKey) -> Result<Arc<CertifiedKey>, Error> {
    let private_key =
        (signing_key.to_pkcs8_der()).map_err(|error| Error::General(error.to_string()))?;
    let signer =
        aws_lc_rs::sign::any_eddsa_type(&PrivatePkcs8KeyDer::from(private_key.as_bytes()))?;
    let public_key = [PUBLIC_KEY_PREFIX, signing_key.verifying_key().as_bytes()].concat();
    Ok(Arc::new(CertifiedKey::new(vec![public_key.into()], signer)))
}

pub(super) fn build_client_config(
    own_key: Arc<CertifiedKey>,
    remote_keys: Arc<dyn KeySet>,
) -> Result<ClientConfig, Error> {
    let mut config = ClientConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(KeyVerifier(remote_keys)))
        .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(own_key)));
    config.resumption = Resumption::disabled();
    Ok(config)
}

pub(super) fn build_server_config(
    resolver: Arc<dyn ResolvesServerCert>,
    remote_keys: Arc<dyn KeySet>,
) -> Result<ServerConfig, Error> {
    let mut config = ServerConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_client_cert_verifier(Arc::new(KeyVerifier(remote_keys)))
        .with_cert_resolver(resolver);
    config.send_tls13_tickets = 0;
    Ok(config)
}

#[derive(Debug)]
struct KeyVerifier(Arc<dyn KeySet>);

impl KeyVerifier {
    fn check_key(&self, key: &CertificateDer<'_>) -> Result<(), Error> {
        (self.0.contains_key(key).then_some(()))
            .ok_or(CertificateError::ApplicationVerificationFailure.into())
    }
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
            let algorithms = &PROVIDER.signature_verification_algorithms;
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

impl ServerCertVerifier for KeyVerifier {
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

impl ClientCertVerifier for KeyVerifier {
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
