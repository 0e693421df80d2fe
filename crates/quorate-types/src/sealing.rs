//! Public-key encryption to one organization: HPKE (RFC 9180) in base mode with X25519,
//! HKDF-SHA256 and AES-128-GCM.
//!
//! Base mode does not authenticate the sender, so sealed seeds travel inside a signed value. A
//! result share is authenticated by its connection, which ends at the relay if it is relayed.

use bytes::Bytes;
use hpke::{Deserializable, OpModeR, OpModeS, Serializable};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::identity::{Identity, PublicKeys};
use crate::ids::Digest;

pub(crate) type Kem = hpke::kem::X25519HkdfSha256;
pub(crate) type SealingSecret = <Kem as hpke::Kem>::PrivateKey;
type Aead = hpke::aead::AesGcm128;
type Kdf = hpke::kdf::HkdfSha256;

/// A secret that only one organization can read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sealed {
    encapsulated_key: [u8; 32],
    ciphertext: Bytes,
}

/// Why sealing or opening failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SealingError {
    /// The recipient's key is a point of small order.
    #[error("the recipient's sealing key is invalid")]
    InvalidKey,
    /// Authenticated decryption failed.
    #[error("the ciphertext is corrupted, or was sealed to another key or context")]
    InvalidCiphertext,
}

impl Sealed {
    /// Encrypts `plaintext` to `recipient`. It opens only under the same `context`.
    pub fn seal_plaintext(
        recipient: &PublicKeys,
        context: Digest,
        plaintext: &[u8],
        random: &mut impl CryptoRng,
    ) -> Result<Self, SealingError> {
        let key = Deserializable::from_bytes(&recipient.sealing_key)
            .map_err(|_| SealingError::InvalidKey)?;
        let (encapsulated_key, ciphertext) = hpke::single_shot_seal::<Aead, Kdf, Kem, _>(
            &OpModeS::Base,
            &key,
            &context.0,
            plaintext,
            &[],
            random,
        )
        .map_err(|_| SealingError::InvalidKey)?;
        Ok(Self {
            encapsulated_key: encapsulated_key.to_bytes().into(),
            ciphertext: ciphertext.into(),
        })
    }

    /// Decrypts with the recipient's `identity`.
    pub fn open_ciphertext(
        &self,
        identity: &Identity,
        context: Digest,
    ) -> Result<Zeroizing<Vec<u8>>, SealingError> {
        Deserializable::from_bytes(&self.encapsulated_key)
            .and_then(|encapsulated_key| {
                hpke::single_shot_open::<Aead, Kdf, Kem>(
                    &OpModeR::Base,
                    identity.get_sealing_secret(),
                    &encapsulated_key,
                    &context.0,
                    &self.ciphertext,
                    &[],
                )
            })
            .map(Zeroizing::new)
            .map_err(|_| SealingError::InvalidCiphertext)
    }
}
