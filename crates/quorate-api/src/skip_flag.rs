//! Whether a bank has skipped unlisted IDs, which only the recipients of a result may learn.

use std::sync::Arc;

use quorate_types::ids::{BankId, Digest};
use quorate_types::threshold::{Ciphertext, DecryptionShare, EncryptionKey, KeyShare};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};

use crate::plan::Plan;

/// The key to which banks encrypt their flags.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FlagKey {
    /// The first version of the roster epoch whose parties have generated the key.
    pub epoch_version: u32,
    /// Its public half.
    pub key: EncryptionKey,
}

/// What a bank's file had beyond the lists of its series or job.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SkippedIds {
    /// Whether the input omits IDs that the list of its job lacks.
    pub has_skipped_ids: bool,
    /// Whether the file of a late input had IDs that the list of the missed occurrence lacks. It is then not limited
    /// to that list, so [`crate::input_terms::LateTerms::is_row_missing`] does not apply.
    pub exceeds_missed_list: bool,
    /// Whether the amounts exceed [`crate::follow_up::FollowUpConsent::gross_limit_hundredths`].
    pub exceeds_gross_limit: bool,
}

impl SkippedIds {
    /// Decodes the plaintext of [`EncryptedFlag::ciphertext`].
    pub fn from_byte(byte: u8) -> Self {
        Self {
            has_skipped_ids: byte & 1 != 0,
            exceeds_missed_list: byte & 2 != 0,
            exceeds_gross_limit: byte & 4 != 0,
        }
    }

    fn to_byte(self) -> u8 {
        u8::from(self.has_skipped_ids)
            | u8::from(self.exceeds_missed_list) << 1
            | u8::from(self.exceeds_gross_limit) << 2
    }
}

/// The stored form of [`SkippedIds`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum SkipFlag {
    /// Releases up to 0.3.0 did not record it.
    #[default]
    Unknown,
    /// [`SkippedIds::has_skipped_ids`] of an input of release 0.4.0 or 0.5.0. It is false for a job without a list.
    Plain(bool),
    /// Every later input to a job with a list.
    Encrypted(Arc<EncryptedFlag>),
}

/// A flag whose size and distribution are the same for all files.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EncryptedFlag {
    /// [`FlagKey::epoch_version`].
    pub epoch_version: u32,
    /// The [`SkippedIds`], which t+1 parties decrypt for a recipient.
    pub ciphertext: Ciphertext,
    /// [`SkippedIds::has_skipped_ids`] under a mask that only the bank can derive, for its repeated submissions.
    bank_bit: bool,
}

/// By bank, one party's share of the decryption of its flag.
pub type FlagShares = Vec<Option<DecryptionShare>>;

/// Binds a flag to one input of one bank.
fn compute_context(bank: BankId, amounts_tag: Digest) -> Digest {
    Digest::from_value("quorate v6 skip flag", &(bank, amounts_tag))
}

impl SkipFlag {
    /// Encrypts the `flags` of the input of `bank` with `amounts_tag`. `derive_mask` is a secret function of a nonce.
    pub fn encrypt_flags(
        key: FlagKey,
        (bank, amounts_tag): (BankId, Digest),
        flags: SkippedIds,
        derive_mask: impl FnOnce(&[u8; 32]) -> bool,
        random: &mut impl CryptoRng,
    ) -> Self {
        let context = compute_context(bank, amounts_tag);
        let ciphertext = key.key.encrypt_byte(context, flags.to_byte(), random);
        Self::Encrypted(Arc::new(EncryptedFlag {
            epoch_version: key.epoch_version,
            bank_bit: flags.has_skipped_ids ^ derive_mask(ciphertext.get_nonce()),
            ciphertext,
        }))
    }

    /// Returns [`SkippedIds::has_skipped_ids`] to the bank that has `derive_mask`, if it is recorded.
    pub fn read_own_flag(&self, derive_mask: impl FnOnce(&[u8; 32]) -> bool) -> Option<bool> {
        match self {
            Self::Encrypted(flag) => Some(flag.bank_bit ^ derive_mask(flag.ciphertext.get_nonce())),
            _ => self.get_plain_flag(),
        }
    }

    /// Returns the value of [`Self::Plain`].
    pub fn get_plain_flag(&self) -> Option<bool> {
        match self {
            &Self::Plain(flag) => Some(flag),
            _ => None,
        }
    }
}

impl Plan {
    /// Yields the encrypted flag of each bank, if it has one.
    pub fn iter_encrypted_flags(&self) -> impl Iterator<Item = Option<&EncryptedFlag>> {
        (self.inputs.iter()).map(|input| match &input.as_ref()?.skip_flag {
            SkipFlag::Encrypted(flag) => Some(&**flag),
            _ => None,
        })
    }

    /// Returns one party's shares of the flags. `find_share` returns its share of the key with an `epoch_version`.
    pub fn compute_flag_shares<'a>(
        &self,
        find_share: impl Fn(u32) -> Option<&'a KeyShare>,
    ) -> FlagShares {
        let compute_share = |(bank, flag): (usize, Option<&EncryptedFlag>)| {
            let (flag, record) = (flag?, self.inputs[bank].as_ref()?);
            let context = compute_context(BankId::from_index(bank), record.amounts_tag);
            find_share(flag.epoch_version)?.compute_decryption_share(context, &flag.ciphertext)
        };
        (self.iter_encrypted_flags().enumerate())
            .map(compute_share)
            .collect()
    }
}
