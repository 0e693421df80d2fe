//! Encrypts result files and their records, because any t+1 parties' shares determine a result.

use std::sync::Arc;

use bytes::Bytes;
use quorate_api::pairwise_keys::PairwiseKeys;

/// The first byte of an encrypted file or record. Releases up to 0.4.0 stored its plaintext, which starts with 1.
const FORMAT_VERSION: u8 = 2;

/// The key of one party's result files.
#[derive(Clone)]
pub(super) struct FileKey(pub Arc<PairwiseKeys>);

pub(super) fn is_encrypted(stored: &[u8]) -> bool {
    stored.first() == Some(&FORMAT_VERSION)
}

impl FileKey {
    pub(super) fn encrypt_data(&self, plaintext: &[u8]) -> Bytes {
        let ciphertext = self.0.encrypt_stored(plaintext);
        [&[FORMAT_VERSION], &ciphertext[..]].concat().into()
    }

    /// Returns the plaintext of a file or a record of any release, unless that is corrupted.
    pub(super) fn decrypt_data(&self, stored: &Bytes) -> Option<Bytes> {
        match is_encrypted(stored) {
            true => self.0.decrypt_stored(&stored[1..]).map(Bytes::from_owner),
            false => Some(stored.clone()),
        }
    }
}
