//! A bank's input in a form of which any one copy serves every party.
//!
//! The bank draws a fresh seed per t-subset and seals each party's seeds to it. The seeds define a
//! PRSS sharing `[r]`, and the bank publishes `x - r`. A party's share of `x` is `(x - r) + [r]`.
//! Any t parties lack one seed, so `x - r` is pseudorandom to them.
//!
//! A part that holds only the bank's own randomness, such as its permutation, omits the seeds of the
//! subsets that contain the bank's party. Any t *other* parties still lack one of the remaining seeds.
//!
//! The signed header names each masked part by digest, so parts are stored and read separately.

use std::sync::Arc;

use bytes::Bytes;
use quorate_circuit::InputPart;
use quorate_math::{PrssDealer, PrssError, PrssKeys, list_subsets};
use quorate_types::identity::Identity;
use quorate_types::ids::{Digest, MemberId, PartyId, encode_value};
use quorate_types::roster::{Roster, SignatureError};
use quorate_types::signed::{Signable, Signed};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};

use crate::content_id::ContentId;
use crate::input_shares::{InputShares, mask_input};
use crate::names::get_member_name;
use crate::sealed_seeds::{OpenSeeds, SealedSeedLists, SealedSeeds, SeedError};

/// An input as the bank's client uploads it.
#[derive(Clone, Debug)]
pub struct Bundle {
    /// Signed by the bank.
    pub header: Signed<BundleHeader>,
    /// The masked parts, in the order of [`BundleHeader::parts`].
    pub parts: Vec<Bytes>,
    /// The secret seeds, which are not uploaded.
    dealer: PrssDealer,
}

/// Everything in a bundle except the masked data.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BundleHeader {
    /// The digest of the specification or series policy under which the input may be used.
    pub binding: Digest,
    /// The masked parts.
    pub parts: Vec<PartDescriptor>,
    masks: Masks,
}

impl BundleHeader {
    /// Yields the name of each masked part.
    pub fn iter_part_ids(&self) -> impl Iterator<Item = ContentId> {
        self.parts.iter().map(|part| ContentId {
            digest: part.digest,
            size_bytes: part.layout.get_size_bytes() as u64,
        })
    }
}

impl Signable for BundleHeader {
    const CONTEXT: &'static str = "quorate v1 bundle header";
}

/// Part `i` is masked with PRSS stream `i` of these seeds. The variant index is the format version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Masks {
    /// Only in the inputs that releases up to 0.3.0 have saved.
    V1(SealedSeedLists),
    V2(SealedSeeds),
}

/// Names one masked part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartDescriptor {
    /// [`Digest::from_bytes`] of the masked part.
    pub digest: Digest,
    /// Its element type and length.
    pub layout: InputPart,
}

/// Why a bundle cannot be created or used.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BundleError {
    /// The header cannot be decoded.
    #[error("the input header is malformed")]
    Malformed,
    /// Another member signed the header.
    #[error("the input is not signed by {0}")]
    WrongSigner(String),
    /// The header was altered.
    #[error(transparent)]
    Signature(#[from] SignatureError),
    /// The input was made for another specification.
    #[error("the input is bound to another specification")]
    WrongBinding,
    /// The number, types or sizes of the parts differ from the program's.
    #[error("the input does not have the layout that the program expects")]
    WrongLayout,
    /// The parts of an upload are not those that its header names.
    #[error("the parts of the input do not match their header")]
    WrongParts,
    /// An upload has a format that only stored inputs may have.
    #[error("the input header has the format of an earlier release")]
    ObsoleteFormat,
    /// A proof is invalid, or this party's shares do not match it.
    #[error("the shares of the input do not match their proof")]
    InvalidProof,
    /// The bank has signed an input of a program that fails the verification with this error.
    #[error("the declared ranges of the input are not proven: {0}")]
    UnprovenRange(Box<BundleError>),
    /// Two runs of one dealing gave different shares.
    #[error("the shares were corrupted in the dealer's memory")]
    FaultyMemory,
    /// This party's seeds are unusable.
    #[error("the seeds of the input are unusable: {0}")]
    Seeds(#[from] SeedError),
    /// The cluster cannot use PRSS.
    #[error(transparent)]
    Prss(#[from] PrssError),
}

/// Checks that `values` has one packed cleartext of the right size for each part of `layout`.
pub(crate) fn check_part_sizes(
    layout: &[InputPart],
    values: &[impl AsRef<[u8]>],
) -> Result<(), BundleError> {
    let sizes = values.iter().map(|part| part.as_ref().len());
    if !sizes.eq(layout.iter().map(InputPart::get_size_bytes)) {
        return Err(BundleError::WrongLayout);
    }
    Ok(())
}

impl Bundle {
    /// Masks `values`, which has the packed cleartext of each part of `layout`. `owner` is a bank, or
    /// the member of a party that deals randomness.
    pub fn mask_values(
        roster: &Roster,
        identity: &Identity,
        owner: MemberId,
        binding: Digest,
        layout: &[InputPart],
        values: &[impl AsRef<[u8]>],
        random: &mut impl CryptoRng,
    ) -> Result<Self, BundleError> {
        Self::mask_derived_values(roster, identity, owner, binding, layout, random, |_, _| {
            Vec::from_iter(values.iter().map(AsRef::as_ref))
        })
    }

    /// Like [`Self::mask_values`], for the values that `derive_values` returns. It gets the keys of the
    /// parts that are the bank's own randomness. Where part `i` equals their secrets of stream `i`, its
    /// masked form is zero.
    pub fn mask_derived_values<Generator: CryptoRng, Value: AsRef<[u8]>>(
        roster: &Roster,
        identity: &Identity,
        owner: MemberId,
        binding: Digest,
        layout: &[InputPart],
        random: &mut Generator,
        derive_values: impl FnOnce(&PrssDealer, &mut Generator) -> Vec<Value>,
    ) -> Result<Self, BundleError> {
        let parameters = roster.get_parameters();
        if parameters.is_dealt {
            return Err(PrssError::TooManyParties(parameters.party_count).into());
        }
        let context = compute_seed_context(roster, owner, binding);
        let (sealed, seeds) =
            SealedSeeds::generate_seeds(roster, &list_subsets(parameters), context, random)?;
        let dealer = PrssDealer::new(parameters, &seeds)?;
        let selected =
            (roster.get_party(owner)).map(|party| dealer.select_bank_keys(party.to_index()));
        let bank_dealer = selected.as_ref().unwrap_or(&dealer);
        let values = &derive_values(bank_dealer, random);
        check_part_sizes(layout, values)?;
        let parts: Vec<Bytes> = (layout.iter().zip(values).zip(0..))
            .map(|((part, values), stream)| {
                let dealer = match part.is_bank_randomness {
                    true => bank_dealer,
                    false => &dealer,
                };
                mask_input(part.kind, values.as_ref(), dealer, stream).into()
            })
            .collect();
        let descriptors = layout
            .iter()
            .zip(&parts)
            .map(|(&layout, part)| PartDescriptor {
                digest: Digest::from_bytes(part),
                layout,
            });
        let header = BundleHeader {
            binding,
            parts: descriptors.collect(),
            masks: Masks::V2(sealed),
        };
        Ok(Self {
            header: Signed::new(roster, identity, owner, header),
            parts,
            dealer,
        })
    }

    /// Returns the shares of each part that `party` derives.
    pub(crate) fn derive_shares(
        &self,
        roster: &Roster,
        party: PartyId,
    ) -> Result<Vec<InputShares>, BundleError> {
        let opened = OpenedBundle {
            owner_party: roster.get_party(self.header.signer),
            parts: self.header.value.parts.clone(),
            keys: Arc::new(self.dealer.build_party_keys(party.to_index())?),
        };
        opened.open_parts(&self.parts)
    }

    /// Returns the header in the form that [`VerifiedHeader::decode_header`] reads.
    pub fn encode_header(&self) -> Bytes {
        encode_value(&self.header).into()
    }
}

/// A header that the right bank signed for the right specification.
#[derive(Clone, Debug)]
pub struct VerifiedHeader {
    owner: MemberId,
    header: BundleHeader,
}

impl VerifiedHeader {
    /// Verifies that `owner` signed an input with this `binding` and `layout`.
    pub fn new(
        signed: Signed<BundleHeader>,
        roster: &Roster,
        owner: MemberId,
        binding: Digest,
        layout: &[InputPart],
    ) -> Result<Self, BundleError> {
        if signed.signer != owner {
            return Err(BundleError::WrongSigner(get_member_name(roster, owner)));
        }
        // The sealed seeds bind a header of any release to its roster.
        let header = signed.verify_stored_signature(roster)?;
        if header.binding != binding {
            return Err(BundleError::WrongBinding);
        }
        if !header.parts.iter().map(|part| &part.layout).eq(layout) {
            return Err(BundleError::WrongLayout);
        }
        Ok(Self {
            owner,
            header: signed.value,
        })
    }

    /// Like [`Self::new`], for the output of [`Bundle::encode_header`].
    pub fn decode_header(
        encoded: &[u8],
        roster: &Roster,
        owner: MemberId,
        binding: Digest,
        layout: &[InputPart],
    ) -> Result<Self, BundleError> {
        let signed = postcard::from_bytes(encoded).map_err(|_| BundleError::Malformed)?;
        Self::new(signed, roster, owner, binding, layout)
    }

    /// Verifies that the header has the current format, and names exactly `parts`.
    pub fn verify_upload(&self, parts: impl Iterator<Item = ContentId>) -> Result<(), BundleError> {
        if matches!(self.header.masks, Masks::V1(_)) {
            return Err(BundleError::ObsoleteFormat);
        }
        (self.header.iter_part_ids().eq(parts).then_some(())).ok_or(BundleError::WrongParts)
    }

    /// Decrypts and checks the seeds of `party`.
    pub fn open_seeds(
        &self,
        roster: &Roster,
        identity: &Identity,
        party: PartyId,
    ) -> Result<OpenedBundle, BundleError> {
        let parameters = roster.get_parameters();
        let context = compute_seed_context(roster, self.owner, self.header.binding);
        let subsets = list_subsets(parameters);
        let seeds = match &self.header.masks {
            Masks::V1(sealed) => sealed.open_seeds(roster, identity, party, &subsets, context)?,
            Masks::V2(sealed) => sealed.open_seeds(roster, identity, party, &subsets, context)?,
        };
        Ok(OpenedBundle {
            owner_party: roster.get_party(self.owner),
            parts: self.header.parts.clone(),
            keys: Arc::new(PrssKeys::new(parameters, party.to_share_index(), &seeds)?),
        })
    }
}

/// One party's keys for the parts of one bundle.
#[derive(Clone, Debug)]
pub struct OpenedBundle {
    owner_party: Option<PartyId>,
    parts: Vec<PartDescriptor>,
    keys: Arc<PrssKeys>,
}

impl OpenedBundle {
    /// Applies [`Self::open_part`] to all masked `parts`.
    pub(crate) fn open_parts<'a>(
        &self,
        parts: impl IntoIterator<Item = &'a Bytes>,
    ) -> Result<Vec<InputShares>, BundleError> {
        (parts.into_iter().enumerate())
            .map(|(index, masked)| self.open_part(index, masked.clone()))
            .collect()
    }

    /// Returns this party's shares of the part at `index`.
    ///
    /// `masked` is the content that the part's digest names; it is not hashed again here.
    pub fn open_part(&self, index: usize, masked: Bytes) -> Result<InputShares, BundleError> {
        let layout = self
            .parts
            .get(index)
            .ok_or(BundleError::WrongLayout)?
            .layout;
        if masked.len() != layout.get_size_bytes() {
            return Err(BundleError::WrongLayout);
        }
        let keys = match self.owner_party.filter(|_| layout.is_bank_randomness) {
            Some(party) => Arc::new(self.keys.select_bank_keys(party.to_index())),
            None => Arc::clone(&self.keys),
        };
        Ok(InputShares::new(layout.kind, masked, keys, index as u64))
    }
}

fn compute_seed_context(roster: &Roster, owner: MemberId, binding: Digest) -> Digest {
    let content = (roster.get_epoch(), owner, binding);
    Digest::from_value("quorate v1 bundle seeds", &content)
}

#[cfg(test)]
mod tests {
    use quorate_circuit::InputKind;
    use quorate_math::SharingParameters;
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn a_header_with_short_seed_hashes_opens_but_is_refused_as_an_upload() {
        let random = &mut ChaCha8Rng::seed_from_u64(1);
        let (roster, identities) =
            Roster::generate_local(SharingParameters::new(4, 1).unwrap(), random);
        let layout = [InputPart {
            kind: InputKind::Integers,
            length: 1,
            is_bank_randomness: false,
        }];
        let (owner, identity, binding) = (MemberId(0), &identities[0], Digest([1; 32]));
        let subsets = list_subsets(roster.get_parameters());
        let context = compute_seed_context(&roster, owner, binding);
        let (_, seeds) =
            SealedSeeds::generate_seeds(&roster, &subsets, context, &mut random.clone()).unwrap();
        let bundle = Bundle::mask_values(
            &roster,
            identity,
            owner,
            binding,
            &layout,
            &[[7; 8]],
            random,
        )
        .unwrap();
        let open_header = |header: BundleHeader| {
            let (header, mut share) = (VerifiedHeader { owner, header }, [0; 8]);
            let opened = header.open_seeds(&roster, identity, PartyId(0)).unwrap();
            (opened.open_part(0, bundle.parts[0].clone()).unwrap()).write_shares(0, &mut share);
            (
                share,
                header.verify_upload(bundle.header.value.iter_part_ids()),
            )
        };
        let mut header = bundle.header.value.clone();
        let (share, outcome) = open_header(header.clone());
        assert_eq!(outcome, Ok(()));
        header.masks = Masks::V1(SealedSeedLists::seal_seeds(
            &roster, &subsets, context, &seeds, random,
        ));
        assert_eq!(
            open_header(header),
            (share, Err(BundleError::ObsoleteFormat))
        );
    }
}
