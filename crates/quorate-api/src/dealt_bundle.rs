//! A bank's input as explicit shares.
//!
//! The bank is the dealer of its input. The t parties after it derive their shares from the header
//! alone. Every other party gets one correction per part, which only that party can decrypt.
//!
//! The client deals with a key that it then discards. With the bank's identity in its place, the
//! bank's own party could derive t shares besides its own, and so the input.

use std::ops::Range;

use bytes::Bytes;
use quorate_circuit::machine::{Buffer, WireVector};
use quorate_circuit::{InputKind, InputPart};
use quorate_math::{
    Dealing, Field, Keystream, LinearHash, SharingKind, SharingParameters, compute_share_tag,
    unpack_bits,
};
use quorate_types::identity::{Identity, Signature};
use quorate_types::ids::{Digest, MemberId, PartyId, PartySet, encode_value};
use quorate_types::roster::Roster;
use quorate_types::signed::{Signable, Signed};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};

use crate::bundle::{BundleError, check_part_sizes};
use crate::coded_input::CodedPiece;
use crate::input_shares::InputShares;
use crate::names::get_member_name;
use crate::pairwise_keys::PairwiseKeys;
use crate::sharing_proof::{ProofSubject, ShareProof, SharingProof};

/// Follows the signed header, and precedes its proofs. A slot records only the size of a header, which
/// the proofs make larger than that of a version 1 header of the same job.
const FORMAT_VERSION: u32 = 2;

/// An input as the bank's client uploads it.
pub struct DealtBundle {
    /// The encoded and signed [`DealtHeader`], with a proof for each part that a client has chosen.
    pub header: Bytes,
    /// For each party, the correction of each part, or nothing if it needs none.
    pub corrections: Vec<Vec<Bytes>>,
    layout: Vec<InputPart>,
    /// The secret of each party, which is not uploaded.
    keystreams: Vec<Keystream>,
}

/// What all parties store of an input.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DealtHeader {
    /// The digest of the specification or series policy under which the input may be used.
    binding: Digest,
    /// The X25519 key whose agreement with a party gives that party's keystream.
    ephemeral_key: [u8; 32],
    layout: Vec<InputPart>,
    /// The digests of [`DealtBundle::corrections`].
    corrections: Vec<Vec<Digest>>,
}

impl Signable for DealtHeader {
    const CONTEXT: &'static str = "quorate v1 dealt bundle header";
}

/// What one party knows about its share of one part.
#[derive(Clone, Copy, Debug)]
pub struct DealtPart {
    /// Absent if earlier parties have reshared the part. The party then encrypts its share to itself, and appends
    /// a tag, because no header has the digest of its correction.
    ephemeral_key: Option<[u8; 32]>,
    label: Digest,
    stream: u64,
    field: Field,
    size_bytes: usize,
    /// Absent for a party's own randomness, for a reshared part, and in format version 1.
    proof: Option<ShareProof>,
    /// Whether the header has format version 1. The share may be used only once the parties have
    /// checked the sharing among themselves.
    pub lacks_proof: bool,
    /// The blob that the party needs besides the header.
    pub correction: Option<Digest>,
    /// Set for a coded input. The share is then the party's piece, which is its own correction.
    pub coded_piece: Option<CodedPiece>,
}

impl DealtBundle {
    /// Shares `values`, which has the packed cleartext of each part of `layout`.
    pub fn share_values(
        roster: &Roster,
        identity: &Identity,
        owner: MemberId,
        binding: Digest,
        layout: &[InputPart],
        values: &[impl AsRef<[u8]>],
        random: &mut impl CryptoRng,
    ) -> Result<Self, BundleError> {
        check_part_sizes(layout, values)?;
        let (parameters, ephemeral) = (roster.get_parameters(), Identity::generate_keys(random));
        let keystreams = PairwiseKeys::new(roster, &ephemeral, select_dealer(parameters, owner))
            .derive_keystreams(compute_label(owner, binding));
        let mut corrections = vec![Vec::new(); parameters.party_count];
        for (index, (part, values)) in layout.iter().zip(values).enumerate() {
            let dealing = build_dealing(parameters, owner, part.kind, index as u64);
            let mut buffers: Vec<_> = (roster.get_parties().iter())
                .filter(|party| dealing.has_correction(party.to_share_index()))
                .map(|party| (party, vec![0; get_share_size_bytes(part)]))
                .collect();
            let mut outputs: Vec<_> = (buffers.iter_mut())
                .map(|(party, buffer)| (party.to_share_index(), &mut buffer[..]))
                .collect();
            let write_secrets = |offset: usize, tile: &mut [u8]| match part.kind {
                InputKind::Bits => {
                    unpack_bits(tile, &values.as_ref()[offset / 8..][..tile.len() / 8])
                }
                InputKind::Integers => {
                    tile.copy_from_slice(&values.as_ref()[offset..][..tile.len()])
                }
            };
            dealing.write_corrections(&keystreams, write_secrets, &mut outputs);
            for (party, buffer) in buffers {
                corrections[party.to_index()].push(Bytes::from(buffer));
            }
        }
        let hash_parts =
            |parts: &Vec<Bytes>| parts.iter().map(|part| Digest::from_bytes(part)).collect();
        let header = DealtHeader {
            binding,
            ephemeral_key: ephemeral.get_public_keys().sealing_key,
            layout: layout.to_vec(),
            corrections: corrections.iter().map(hash_parts).collect(),
        };
        let proofs = header.prove_parts(parameters, owner, &keystreams, &corrections, random);
        let header = Signed::new(roster, identity, owner, header);
        Ok(Self {
            header: encode_value(&(header, FORMAT_VERSION, proofs)).into(),
            corrections,
            layout: layout.to_vec(),
            keystreams,
        })
    }

    /// Returns the shares of each part that `party` decrypts.
    pub(crate) fn derive_shares(&self, party: PartyId) -> Vec<InputShares> {
        let party = party.to_index();
        Vec::from_iter(self.layout.iter().enumerate().map(|(index, part)| {
            let share = decrypt_part(
                &self.keystreams[party],
                &self.corrections[party],
                index,
                part,
            );
            InputShares::from_explicit(wrap_share(get_field(part.kind), Bytes::from_owner(share)))
        }))
    }

    /// Returns the size of the corrections of one party for an input with `layout`.
    pub fn get_upload_size_bytes(layout: &[InputPart]) -> usize {
        layout.iter().map(get_share_size_bytes).sum()
    }
}

impl DealtHeader {
    /// Returns the size of a signed header of format version 1 for an input with `layout`.
    pub fn compute_v1_size_bytes(layout: &[InputPart], parameters: SharingParameters) -> usize {
        let list_digests = |party| match party < parameters.threshold {
            true => Vec::new(),
            false => vec![Digest::default(); layout.len()],
        };
        let header = Signed {
            signer: MemberId(0),
            value: Self {
                binding: Digest::default(),
                ephemeral_key: [0; 32],
                layout: layout.to_vec(),
                corrections: (0..parameters.party_count).map(list_digests).collect(),
            },
            signature: Signature::from_bytes(&[0; 64]),
        };
        encode_value(&header).len()
    }

    /// Verifies that `owner` signed an input with this `binding` and `layout`, and that
    /// `corrections` give `party` a share of a valid sharing. Returns its share of each part.
    pub fn verify_upload(
        encoded: &[u8],
        roster: &Roster,
        (owner, keys): (MemberId, &PairwiseKeys),
        binding: Digest,
        layout: &[InputPart],
        corrections: &[Bytes],
    ) -> Result<Vec<InputShares>, BundleError> {
        let (signed, proofs) = decode_header(encoded)?;
        if signed.signer != owner {
            return Err(BundleError::WrongSigner(get_member_name(roster, owner)));
        }
        let header = signed.verify_signature(roster)?;
        if header.binding != binding {
            return Err(BundleError::WrongBinding);
        }
        let proofs = proofs.ok_or(BundleError::InvalidProof)?;
        let parts = header.list_parts(Some(&proofs), keys.parameters, owner, keys.party)?;
        let expected =
            (parts.iter()).filter_map(|part| Some((part.correction?, part.get_size_bytes())));
        let actual = (corrections.iter()).map(|blob| (Digest::from_bytes(blob), blob.len()));
        if header.layout != layout {
            return Err(BundleError::WrongLayout);
        }
        if expected.ne(actual) {
            return Err(BundleError::WrongParts);
        }
        Result::from_iter(parts.iter().enumerate().map(|(index, part)| {
            (proofs.get(index))
                .filter(|proof| proof.has_valid_tags(part.get_field(), keys.parameters))
                .ok_or(BundleError::InvalidProof)?;
            let share = part.decrypt_share(keys, corrections.get(index).map(Bytes::as_ref))?;
            Ok(InputShares::from_explicit(share))
        }))
    }

    /// Returns the parts of `party` in a header that 2t+1 parties have verified.
    pub fn decode_parts(
        encoded: &[u8],
        roster: &Roster,
        party: PartyId,
    ) -> Result<Vec<DealtPart>, BundleError> {
        let (signed, proofs) = decode_header(encoded)?;
        let first = (roster.get_joining_version(signed.signer))
            .and_then(|version| roster.get_ancestor(version));
        // The bank may have been removed since.
        if first
            .and_then(|first| first.get_bank(signed.signer))
            .is_none()
            && roster.get_party(signed.signer).is_none()
        {
            return Err(BundleError::Malformed);
        }
        (signed.value).list_parts(
            proofs.as_deref(),
            roster.get_parameters(),
            signed.signer,
            party,
        )
    }

    fn list_parts(
        &self,
        proofs: Option<&[SharingProof]>,
        parameters: SharingParameters,
        owner: MemberId,
        party: PartyId,
    ) -> Result<Vec<DealtPart>, BundleError> {
        let dealing = build_dealing(parameters, owner, InputKind::Bits, 0);
        let expected_counts = (PartySet::with_all(parameters.party_count).iter()).map(|party| {
            self.layout.len() * usize::from(dealing.has_correction(party.to_share_index()))
        });
        if !self.corrections.iter().map(Vec::len).eq(expected_counts) {
            return Err(BundleError::WrongLayout);
        }
        let (label, party) = (compute_label(owner, self.binding), party.to_index());
        let parts = (self.iter_subjects(owner).enumerate()).map(|(index, subject)| DealtPart {
            ephemeral_key: Some(self.ephemeral_key),
            label,
            stream: subject.stream,
            field: subject.field,
            size_bytes: get_share_size_bytes(&self.layout[index]),
            lacks_proof: proofs.is_none(),
            proof: (proofs.and_then(|proofs| proofs.get(index)))
                .map(|proof| proof.select_share_proof(subject, party)),
            correction: self.corrections[party].get(index).copied(),
            coded_piece: None,
        });
        Ok(parts.collect())
    }

    /// Returns no proofs for a dealer's randomness, since parties follow the protocol and deal it twice.
    fn prove_parts(
        &self,
        parameters: SharingParameters,
        owner: MemberId,
        keystreams: &[Keystream],
        corrections: &[Vec<Bytes>],
        random: &mut impl CryptoRng,
    ) -> Vec<SharingProof> {
        if self.layout.iter().all(|part| part.is_bank_randomness) {
            return Vec::new();
        }
        let proofs = self
            .iter_subjects(owner)
            .enumerate()
            .map(|(index, subject)| {
                let get_share = |party: usize| {
                    decrypt_part(
                        &keystreams[party],
                        &corrections[party],
                        index,
                        &self.layout[index],
                    )
                };
                SharingProof::prove_shares(subject, parameters, keystreams, get_share, random)
            });
        proofs.collect()
    }

    fn iter_subjects(&self, owner: MemberId) -> impl Iterator<Item = ProofSubject> {
        let commitment = Digest::from_value("quorate v2 dealt shares", &(owner, self));
        (self.layout.iter().zip(0..)).map(move |(part, stream)| ProofSubject {
            commitment,
            field: get_field(part.kind),
            stream,
        })
    }
}

impl DealtPart {
    /// Returns a part of `length` elements that earlier parties have reshared. `sharing` names its polynomials.
    pub fn from_resharing(
        sharing: Digest,
        (field, length): (Field, usize),
        correction: Digest,
    ) -> Self {
        Self {
            ephemeral_key: None,
            label: Digest::from_value("quorate v4 reshared input", &sharing),
            stream: 0,
            field,
            size_bytes: length * field.get_element_size_bytes() + LinearHash::OUTPUT_SIZE_BYTES,
            proof: None,
            lacks_proof: false,
            correction: Some(correction),
            coded_piece: None,
        }
    }

    /// Returns the part that stores and repairs `piece`. The pieces of an input lie on polynomials, like shares.
    pub fn from_coded_piece(piece: CodedPiece) -> Self {
        Self {
            size_bytes: piece.id.size_bytes as usize,
            coded_piece: Some(piece),
            ..Self::from_resharing(Digest::default(), (Field::Prime, 0), piece.id.digest)
        }
    }

    /// Returns the field of the share.
    pub fn get_field(&self) -> Field {
        self.field
    }

    /// Returns the size of the share, with its tag if it is reshared.
    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// Returns this party's share, if it matches the proof. `correction` is the content of [`Self::correction`].
    pub fn decrypt_share(
        &self,
        keys: &PairwiseKeys,
        correction: Option<&[u8]>,
    ) -> Result<WireVector, BundleError> {
        if self.lacks_proof || self.coded_piece.is_some() {
            return Err(BundleError::InvalidProof);
        }
        let (field, size_bytes) = (self.get_field(), self.get_size_bytes());
        let share = self.decrypt_range(keys, correction, 0..size_bytes);
        if let Some(proof) = &self.proof
            && !proof.accepts_share(field, &self.derive_keystream(keys), self.stream, &share)
        {
            return Err(BundleError::InvalidProof);
        }
        let mut share = Bytes::from_owner(share);
        if self.ephemeral_key.is_none() {
            let elements = self
                .verify_tag(keys, &share)
                .ok_or(BundleError::InvalidProof)?;
            share.truncate(elements.len());
        }
        Ok(wrap_share(field, share))
    }

    /// Returns the bytes of [`Self::decrypt_share`] in `range`, which must consist of whole elements.
    pub fn decrypt_range(
        &self,
        keys: &PairwiseKeys,
        correction: Option<&[u8]>,
        range: Range<usize>,
    ) -> Buffer {
        if let Some(piece) = correction.filter(|_| self.coded_piece.is_some()) {
            return piece.get(range).unwrap_or_default().to_vec().into();
        }
        let mut share = Buffer::new(range.len());
        self.derive_keystream(keys)
            .write_share(self.stream, range.start, correction, &mut share);
        if correction.is_none() && self.get_field() == Field::Prime {
            // Reduces each element to its canonical form.
            Field::Prime.add_scalar(&mut share, 0);
        }
        share
    }

    /// Returns the digest and the content of the correction that decrypts to `share`, if it is the one that the
    /// bank signed, or if the part is reshared and `share` ends in its tag. A coded piece must match its signed tags.
    pub fn restore_correction(&self, keys: &PairwiseKeys, share: &[u8]) -> Option<(Digest, Bytes)> {
        let mut correction = Some(share.to_vec()).filter(|share| share.len() == self.size_bytes)?;
        if let Some(piece) = &self.coded_piece {
            let digest = Digest::from_bytes(&correction);
            return piece
                .accepts_piece(&correction)
                .then(|| (digest, correction.into()));
        }
        self.derive_keystream(keys)
            .add_bytes(self.stream, 0, &mut correction);
        // The tag is verified after the digest is computed, so that a valid digest covers no corrupted bytes.
        let digest = Digest::from_bytes(&correction);
        let is_valid = match self.ephemeral_key {
            Some(_) => self.correction == Some(digest),
            None => {
                let share = self.decrypt_range(keys, Some(&correction), 0..self.size_bytes);
                self.verify_tag(keys, &share).is_some()
            }
        };
        is_valid.then(|| (digest, correction.into()))
    }

    /// Like [`Self::restore_correction`], for the `elements` of a reshared part without their tag.
    pub fn encrypt_reshared(
        &self,
        keys: &PairwiseKeys,
        elements: &[u8],
    ) -> Option<(Digest, Bytes)> {
        let share = zeroize::Zeroizing::new([elements, &self.compute_tag(keys, elements)].concat());
        self.restore_correction(keys, &share)
    }

    fn compute_tag(
        &self,
        keys: &PairwiseKeys,
        elements: &[u8],
    ) -> [u8; LinearHash::OUTPUT_SIZE_BYTES] {
        let owner = (keys.parameters.threshold, keys.party.to_share_index());
        compute_share_tag(self.field, &self.label.0, owner, elements)
    }

    /// Returns `share` without its tag, if that is valid.
    fn verify_tag<'a>(&self, keys: &PairwiseKeys, share: &'a [u8]) -> Option<&'a [u8]> {
        let (elements, tag) = share.split_last_chunk::<{ LinearHash::OUTPUT_SIZE_BYTES }>()?;
        let expected = self
            .field
            .decode_elements(&self.compute_tag(keys, elements));
        (self.field.decode_elements(tag) == expected).then_some(elements)
    }

    fn derive_keystream(&self, keys: &PairwiseKeys) -> Keystream {
        match self.ephemeral_key {
            Some(key) => keys.derive_ephemeral_keystream(key, self.label),
            None => keys.derive_keystream(keys.party, self.label),
        }
    }
}

/// Returns no list of proofs for format version 1.
fn decode_header(
    encoded: &[u8],
) -> Result<(Signed<DealtHeader>, Option<Vec<SharingProof>>), BundleError> {
    let (header, suffix) =
        postcard::take_from_bytes(encoded).map_err(|_| BundleError::Malformed)?;
    match postcard::from_bytes(suffix) {
        _ if suffix.is_empty() => Ok((header, None)),
        Ok((FORMAT_VERSION, proofs)) => Ok((header, Some(proofs))),
        _ => Err(BundleError::Malformed),
    }
}

/// Returns a party's share of the `part` at `index`, from its `keystream` and all its `corrections`.
fn decrypt_part(
    keystream: &Keystream,
    corrections: &[Bytes],
    index: usize,
    part: &InputPart,
) -> Buffer {
    let mut share = Buffer::new(get_share_size_bytes(part));
    let correction = corrections.get(index).map(Bytes::as_ref);
    keystream.write_share(index as u64, 0, correction, &mut share);
    share
}

fn wrap_share(field: Field, share: Bytes) -> WireVector {
    WireVector {
        field,
        is_packed: false,
        length: share.len() / field.get_element_size_bytes(),
        data: share,
    }
}

fn get_field(kind: InputKind) -> Field {
    WireVector::from_input(kind, Bytes::new()).field
}

/// A bit takes one byte, the padding bits included.
fn get_share_size_bytes(part: &InputPart) -> usize {
    match part.kind {
        InputKind::Bits => 8 * part.get_size_bytes(),
        InputKind::Integers => part.get_size_bytes(),
    }
}

/// Returns the party that the seeded parties of `owner`'s bundles follow. Any party would do, since all
/// keystreams come from an ephemeral key; the rotation spreads the corrections evenly.
fn select_dealer(parameters: SharingParameters, owner: MemberId) -> PartyId {
    PartyId((usize::from(owner.0) % parameters.party_count) as u8)
}

fn build_dealing(
    parameters: SharingParameters,
    owner: MemberId,
    kind: InputKind,
    stream: u64,
) -> Dealing {
    Dealing {
        absent_parties: 0,
        field: get_field(kind),
        parameters,
        kind: SharingKind::Chosen,
        dealer: select_dealer(parameters, owner).to_index(),
        stream,
    }
}

fn compute_label(owner: MemberId, binding: Digest) -> Digest {
    Digest::from_value("quorate v1 dealt input", &(owner, binding))
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn an_upload_is_refused_without_a_proof_or_with_a_signed_share_of_another_polynomial() {
        let random = &mut ChaCha8Rng::seed_from_u64(1);
        let parameters = SharingParameters::new(16, 5).unwrap();
        let (roster, identities) = Roster::generate_local(parameters, random);
        let (owner, identity, binding) = (MemberId(0), &identities[0], Digest([1; 32]));
        let layout = [InputPart {
            kind: InputKind::Integers,
            length: 1,
            is_bank_randomness: false,
        }];
        let mut bundle = DealtBundle::share_values(
            &roster,
            identity,
            owner,
            binding,
            &layout,
            &[[7; 8]],
            random,
        )
        .unwrap();
        let keys = PairwiseKeys::new(&roster, identity, PartyId(0));
        let verify_upload = |header: &[u8], corrections: &[Bytes]| {
            DealtHeader::verify_upload(
                header,
                &roster,
                (owner, &keys),
                binding,
                &layout,
                corrections,
            )
            .map(drop)
        };
        let corrections = &mut bundle.corrections[0];
        assert_eq!(verify_upload(&bundle.header, corrections), Ok(()));

        let (signed, proofs) = decode_header(&bundle.header).unwrap();
        let refusal = Err(BundleError::InvalidProof);
        assert_eq!(verify_upload(&encode_value(&signed), corrections), refusal);

        let mut header = signed.value;
        corrections[0] = vec![0; 8].into();
        header.corrections[0][0] = Digest::from_bytes(&corrections[0]);
        let header = (
            Signed::new(&roster, identity, owner, header),
            FORMAT_VERSION,
            proofs.unwrap(),
        );
        assert_eq!(verify_upload(&encode_value(&header), corrections), refusal);
    }

    fn share_integers(length: usize) -> (Roster, Vec<Identity>, DealtBundle) {
        let random = &mut ChaCha8Rng::seed_from_u64(1);
        let parameters = SharingParameters::new(16, 5).unwrap();
        let (roster, identities) = Roster::generate_local(parameters, random);
        let layout = [InputPart {
            kind: InputKind::Integers,
            length,
            is_bank_randomness: false,
        }];
        let (owner, binding, values) = (MemberId(0), Digest([1; 32]), [vec![7; 8 * length]]);
        let bundle = DealtBundle::share_values(
            &roster,
            &identities[0],
            owner,
            binding,
            &layout,
            &values,
            random,
        );
        (roster, identities, bundle.unwrap())
    }

    #[test]
    fn a_stored_header_of_version_1_gives_no_share_of_another_polynomial() {
        let (roster, identities, bundle) = share_integers(1);
        let (owner, correction) = (MemberId(0), [0; 8]);
        let mut header = decode_header(&bundle.header).unwrap().0.value;
        header.corrections[0][0] = Digest::from_bytes(&correction);
        let header = encode_value(&Signed::new(&roster, &identities[0], owner, header));
        let parts = DealtHeader::decode_parts(&header, &roster, PartyId(0)).unwrap();
        let keys = PairwiseKeys::new(&roster, &identities[0], PartyId(0));
        let share = parts[0].decrypt_share(&keys, Some(&correction));
        assert!(share.is_err(), "the share of another polynomial is used");
    }

    #[test]
    fn a_reshared_share_is_restored_only_if_it_is_interpolated_from_intact_ones() {
        let random = &mut ChaCha8Rng::seed_from_u64(1);
        let (roster, identities) =
            Roster::generate_local(SharingParameters::new(3, 1).unwrap(), random);
        let keys = [0, 1, 2]
            .map(|index| PairwiseKeys::new(&roster, &identities[index], PartyId(index as u8)));
        for field in [Field::Binary, Field::Prime] {
            let part = DealtPart::from_resharing(Digest([1; 32]), (field, 4), Digest::default());
            let shares = quorate_math::share_vector(
                field,
                &field.encode_elements(&[1, 0, 0, 1]),
                1,
                3,
                random,
            );
            let [receiver, helpers @ ..] = keys.each_ref().map(|keys| keys.party.to_share_index());
            let weights = quorate_math::compute_lagrange_coefficients(
                field,
                &helpers,
                field.get_evaluation_point(receiver),
            );
            let mut recovered = vec![0; part.get_size_bytes()];
            for (index, weight) in (1..).zip(weights) {
                let (_, blob) = part.encrypt_reshared(&keys[index], &shares[index]).unwrap();
                assert!(!blob.starts_with(&shares[index]));
                assert!(part.decrypt_share(&keys[0], Some(&blob)).is_err());
                let share = part.decrypt_range(&keys[index], Some(&blob), 0..blob.len());
                field.add_scaled(&mut recovered, weight, &share);
            }
            let (_, blob) = part.restore_correction(&keys[0], &recovered).unwrap();
            assert_eq!(
                part.decrypt_share(&keys[0], Some(&blob)).unwrap().data,
                shares[0]
            );
            assert_eq!(
                part.restore_correction(&keys[0], &vec![0; blob.len()]),
                None
            );
            recovered[2] ^= 1;
            assert_eq!(part.restore_correction(&keys[0], &recovered), None);
        }
    }

    /// A known issue: a bank on a slow link needs n-t times as long as with PRSS.
    #[test]
    #[should_panic(expected = "copies of the input")]
    fn an_upload_is_about_one_copy_of_the_input() {
        let (_, _, bundle) = share_integers(1000);
        let size_bytes: usize = bundle.corrections.iter().flatten().map(Bytes::len).sum();
        let copy_count = size_bytes / 8000;
        assert!(
            copy_count <= 2,
            "the upload has {copy_count} copies of the input"
        );
    }
}
