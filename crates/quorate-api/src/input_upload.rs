//! What a bank's client uploads for one input, and how a party verifies it, in both randomness modes.
//!
//! The input of a report is one bundle. That of a user's program also has a range proof:
//!
//! ```text
//! header and trailer, parts        stored
//! part of the witness, proof       dropped after the verification
//! ```

mod range_proof;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use bytes::Bytes;
use quorate_circuit::{InputKind, InputPart};
use quorate_math::{RangeClaim, RangeStatement};
use quorate_types::identity::Identity;
use quorate_types::ids::{Digest, MemberId, PartyId};
use quorate_types::roster::Roster;
use rand::CryptoRng;
use zeroize::Zeroizing;

use crate::bundle::{Bundle, BundleError, VerifiedHeader, check_part_sizes};
use crate::coded_input::{CodedInput, CodedParty, CodedUpload};
use crate::content_id::ContentId;
use crate::dealt_bundle::{DealtBundle, DealtHeader};
use crate::input_shares::InputShares;
use crate::pairwise_keys::PairwiseKeys;
use crate::plan::BundleId;
use crate::transfer::BundleData;

/// What a job expects of one bank's input.
#[derive(Clone, Copy)]
pub struct InputFormat<'a> {
    /// The cluster.
    pub roster: &'a Roster,
    /// The bank that supplies the input.
    pub bank: MemberId,
    /// The digest of the job.
    pub binding: Digest,
    /// The parts.
    pub layout: &'a [InputPart],
    /// The declared range of each part, or nothing for a report.
    pub ranges: &'a [RangeClaim],
}

/// An input that is ready for its transfer.
pub struct InputUpload {
    /// What the parties receive.
    pub data: BundleData,
    /// The blobs that all parties store, which excludes explicit shares.
    pub bundle: BundleId,
}

impl From<CodedUpload> for InputUpload {
    fn from(CodedUpload { header, public }: CodedUpload) -> Self {
        Self {
            bundle: BundleId {
                header: ContentId::from_bytes(&header),
                parts: Vec::new(),
            },
            data: BundleData {
                header,
                part_lists: vec![vec![public]],
            },
        }
    }
}

/// What a party decrypts its shares with.
pub enum ReceiverKeys {
    /// With PRSS, the party and its identity.
    Masked(PartyId, Arc<Identity>),
    /// With dealt randomness.
    Dealt(Arc<PairwiseKeys>),
}

/// An upload that a party has accepted.
#[derive(Debug, PartialEq, Eq)]
pub struct VerifiedInput {
    /// Equals [`InputUpload::bundle`].
    pub bundle: BundleId,
    /// The party stores this many of its blobs, from the first.
    pub stored_blob_count: usize,
}

/// A bundle at the client that has dealt it.
enum Sharing {
    Masked(Bundle),
    Dealt(DealtBundle),
}

impl InputFormat<'_> {
    /// Shares `values`, which has the packed cleartext of each part, and proves their ranges. The parties
    /// refuse the upload if a value is outside its range.
    pub fn build_upload(
        &self,
        identity: &Identity,
        values: &[impl AsRef<[u8]>],
        random: &mut impl CryptoRng,
    ) -> Result<InputUpload, BundleError> {
        self.build_upload_with_witness(identity, values, random, |statement, arrays, random| {
            statement.build_witness(arrays, random)
        })
    }

    /// Like [`Self::build_upload`], with `build_witness` in place of [`RangeStatement::build_witness`].
    pub fn build_upload_with_witness<Generator: CryptoRng>(
        &self,
        identity: &Identity,
        values: &[impl AsRef<[u8]>],
        random: &mut Generator,
        build_witness: impl FnOnce(&RangeStatement, &[&[u8]], &mut Generator) -> Zeroizing<Vec<u8>>,
    ) -> Result<InputUpload, BundleError> {
        let sharing = self.share_values(identity, values, random)?;
        let parts = sharing.list_common_parts();
        let data = match self.ranges {
            [] => sharing.to_data(),
            _ => self.attach_range_proof(identity, &sharing, values, random, build_witness)?,
        };
        let header = ContentId::from_bytes(&data.header);
        let bundle = BundleId { header, parts };
        Ok(InputUpload { data, bundle })
    }

    /// Like [`Self::build_upload`], in the coded form if the input is that of a report.
    pub fn build_coded_upload(
        &self,
        identity: &Identity,
        values: &[impl AsRef<[u8]>],
        random: &mut impl CryptoRng,
    ) -> Result<InputUpload, BundleError> {
        if self.count_coded_rows().is_none() {
            return self.build_upload(identity, values, random);
        }
        check_part_sizes(self.layout, values)?;
        let (owner, rows) = ((self.bank, self.binding), values[0].as_ref());
        Ok(CodedUpload::encode_rows(self.roster, identity, owner, rows, random).into())
    }

    /// Like [`Self::verify_upload`], for a coded header and the piece of `party`.
    pub fn verify_coded_upload(
        &self,
        party: &CodedParty,
        blobs: &[Bytes],
        ids: &[ContentId],
    ) -> Result<VerifiedInput, BundleError> {
        let ([header, piece], &[header_id, piece_id]) = (blobs, ids) else {
            return Err(BundleError::WrongParts);
        };
        let expected = (
            self.bank,
            self.binding,
            self.count_coded_rows().ok_or(BundleError::WrongLayout)?,
        );
        CodedInput::decode_header(header, self.roster, &party.scheme)?.verify_upload(
            (self.roster, &party.scheme),
            expected,
            &party.keys,
            (piece_id, piece),
        )?;
        Ok(VerifiedInput {
            bundle: BundleId {
                header: header_id,
                parts: Vec::new(),
            },
            stored_blob_count: blobs.len(),
        })
    }

    /// Returns the number of amounts, if the input is that of a report.
    fn count_coded_rows(&self) -> Option<usize> {
        match (self.layout, self.ranges) {
            ([part], []) if part.kind == InputKind::Integers => Some(part.length),
            _ => None,
        }
    }

    /// Verifies the `blobs` that a party has received, which start with the header. `ids` has their names.
    pub fn verify_upload(
        &self,
        keys: &ReceiverKeys,
        blobs: &[Bytes],
        ids: &[ContentId],
    ) -> Result<VerifiedInput, BundleError> {
        let blobs = Vec::from_iter(ids.iter().copied().zip(blobs.iter().cloned()));
        let ((header_id, header), parts) = blobs.split_first().ok_or(BundleError::Malformed)?;
        let stored_parts = match self.ranges {
            [] => self.open_shares(keys, header, parts).map(|_| parts)?,
            _ => self.verify_range_proof(keys, header, parts)?,
        };
        Ok(VerifiedInput {
            bundle: BundleId {
                header: *header_id,
                parts: match keys {
                    ReceiverKeys::Masked(..) => stored_parts.iter().map(|(id, _)| *id).collect(),
                    ReceiverKeys::Dealt(_) => Vec::new(),
                },
            },
            stored_blob_count: 1 + stored_parts.len(),
        })
    }

    fn share_values(
        &self,
        identity: &Identity,
        values: &[impl AsRef<[u8]>],
        random: &mut impl CryptoRng,
    ) -> Result<Sharing, BundleError> {
        let (roster, bank, binding, layout) = (self.roster, self.bank, self.binding, self.layout);
        if roster.get_parameters().is_dealt {
            DealtBundle::share_values(roster, identity, bank, binding, layout, values, random)
                .map(Sharing::Dealt)
        } else {
            Bundle::mask_values(roster, identity, bank, binding, layout, values, random)
                .map(Sharing::Masked)
        }
    }

    /// Returns the party's shares of each part, if `header` is valid, has the current format version, and
    /// names exactly `parts`.
    fn open_shares(
        &self,
        keys: &ReceiverKeys,
        header: &[u8],
        parts: &[(ContentId, Bytes)],
    ) -> Result<Vec<InputShares>, BundleError> {
        let (roster, bank, binding, layout) = (self.roster, self.bank, self.binding, self.layout);
        match keys {
            ReceiverKeys::Masked(party, identity) => {
                let header = VerifiedHeader::decode_header(header, roster, bank, binding, layout)?;
                header.verify_upload(parts.iter().map(|(id, _)| *id))?;
                (header.open_seeds(roster, identity, *party)?)
                    .open_parts(parts.iter().map(|(_, data)| data))
            }
            ReceiverKeys::Dealt(keys) => {
                let corrections = Vec::from_iter(parts.iter().map(|(_, data)| data.clone()));
                let bank = (bank, &**keys);
                DealtHeader::verify_upload(header, roster, bank, binding, layout, &corrections)
            }
        }
    }
}

impl ReceiverKeys {
    fn get_party(&self) -> PartyId {
        match self {
            Self::Masked(party, _) => *party,
            Self::Dealt(keys) => keys.party,
        }
    }
}

impl Sharing {
    fn to_data(&self) -> BundleData {
        let (header, part_lists) = match self {
            Self::Masked(bundle) => (bundle.encode_header(), vec![bundle.parts.clone()]),
            Self::Dealt(bundle) => (bundle.header.clone(), bundle.corrections.clone()),
        };
        BundleData { header, part_lists }
    }

    /// Returns the parts that are equal for all parties.
    fn list_common_parts(&self) -> Vec<ContentId> {
        match self {
            Self::Masked(bundle) => bundle.header.value.iter_part_ids().collect(),
            Self::Dealt(_) => Vec::new(),
        }
    }

    fn derive_shares(
        &self,
        roster: &Roster,
        party: PartyId,
    ) -> Result<Vec<InputShares>, BundleError> {
        match self {
            Self::Masked(bundle) => bundle.derive_shares(roster, party),
            Self::Dealt(bundle) => Ok(bundle.derive_shares(party)),
        }
    }
}
