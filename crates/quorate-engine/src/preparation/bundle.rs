//! Deals and opens a dealer's bundle, inside a compute task.
//!
//! A dealer shares its random parts like a bank's input. The header and the parts travel as one blob.
//! With PRSS, its integers are the secrets of its seeds. Their masked form is zero, and is omitted.

use std::sync::Arc;

use bytes::{Buf, Bytes};
use quorate_api::bundle::{Bundle, BundleError, VerifiedHeader};
use quorate_api::content_id::ContentId;
use quorate_api::dealt_bundle::{DealtBundle, DealtHeader};
use quorate_api::input_shares::InputShares;
use quorate_api::pairwise_keys::PairwiseKeys;
use quorate_circuit::{InputKind, InputPart, Program};
use quorate_evaluation::dealing::deal_twice;
use quorate_math::{Field, PrssDealer};
use quorate_types::identity::Identity;
use quorate_types::ids::{Digest, PartyId};
use quorate_types::roster::Roster;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use zeroize::Zeroizing;

use super::claim::Offer;
use super::packed_stage::PackedCodec;

/// With PRSS, a party derives its shares of up to so many bytes of a bundle's integers when it opens the bundle.
/// More would take a quarter of the memory of a long list's preparation, so the due job derives them.
const MAX_EXPANDED_BYTES: usize = 9 << 20;

/// One blob for all parties, or one for each.
type Blobs = Vec<(ContentId, Bytes)>;

/// How a randomness mode shares the parts of a bundle.
pub trait BundleScheme: Sync {
    /// Returns whether each party gets a different blob, which only the dealer can send.
    fn has_private_blobs(&self) -> bool;

    /// Returns about the memory that one bundle with `layout` takes at a party.
    fn estimate_size_bytes(&self, layout: &[InputPart]) -> usize;

    /// Draws the parts. Returns the content of their offer, and the blobs.
    fn share_parts(
        &self,
        codec: &BundleCodec,
        random: &mut ChaCha20Rng,
    ) -> Result<(ContentId, Blobs), BundleError>;

    /// Returns the shares of `codec.party` in the blob that consists of `header` and `body`.
    fn open_parts(
        &self,
        codec: &BundleCodec,
        offer: &Offer,
        header: Bytes,
        body: Bytes,
    ) -> Result<Vec<Arc<InputShares>>, BundleError>;
}

/// Encodes and decodes the bundles of one generation at one party.
#[derive(Clone)]
pub struct BundleCodec {
    pub scheme: &'static dyn BundleScheme,
    pub roster: Arc<Roster>,
    pub identity: Arc<Identity>,
    pub party: PartyId,
    pub keys: Arc<PairwiseKeys>,
    pub program: Arc<Program>,
    /// The digest of the generation.
    pub binding: Digest,
    /// It replaces `scheme` if the generation is packed.
    pub packing: Option<Arc<PackedCodec>>,
}

/// What a party holds of one bundle.
pub(super) enum HeldBundle {
    /// Its shares of each part.
    Parts(Vec<Arc<InputShares>>),
    /// Its blob of a packed bundle. It is empty once the extraction has taken it.
    Blob(Bytes),
}

impl BundleCodec {
    /// Returns whether [`Self::deal_bundle`] gives the same bundle after a restart.
    pub(super) fn is_deterministic(&self) -> bool {
        self.packing.is_none() && self.scheme.has_private_blobs()
    }

    /// Draws and shares a bundle.
    pub(crate) fn deal_bundle(
        &self,
        random: &mut ChaCha20Rng,
    ) -> Result<(Offer, Blobs), BundleError> {
        let (content, blobs) = match &self.packing {
            Some(packing) => packing.deal_bundle(&self.keys, random)?,
            None => self.scheme.share_parts(self, random)?,
        };
        let dealer = self.party;
        Ok((Offer { dealer, content }, blobs))
    }

    /// Reads this party's `blob` of the bundle of `offer`.
    pub(super) fn open_bundle(
        &self,
        offer: &Offer,
        mut blob: Bytes,
    ) -> Result<HeldBundle, BundleError> {
        if let Some(packing) = &self.packing {
            packing.validate_blob(self.party, offer, &blob)?;
            return Ok(HeldBundle::Blob(blob));
        }
        let header_bytes = blob.try_get_u32_le().or(Err(BundleError::Malformed))?;
        let header = take_bytes(&mut blob, header_bytes as usize)?;
        self.scheme
            .open_parts(self, offer, header, blob)
            .map(HeldBundle::Parts)
    }
}

/// The scheme with PRSS: masked parts, and the sealed seeds of their masks.
pub struct MaskedBundles;

impl BundleScheme for MaskedBundles {
    fn has_private_blobs(&self) -> bool {
        false
    }

    fn estimate_size_bytes(&self, layout: &[InputPart]) -> usize {
        sum_sizes_bytes(layout, InputKind::Bits) + count_expanded_bytes(layout)
    }

    fn share_parts(
        &self,
        codec: &BundleCodec,
        random: &mut ChaCha20Rng,
    ) -> Result<(ContentId, Blobs), BundleError> {
        let (roster, identity, party, binding) =
            (&codec.roster, &codec.identity, codec.party, codec.binding);
        let parameters = roster.get_parameters();
        let layout = &codec
            .program
            .get_dealer_layout(parameters.threshold, parameters.is_dealt);
        let derive_values = |keys: &PrssDealer, random: &mut _| {
            codec.program.build_dealer_parts(
                parameters.threshold,
                parameters.is_dealt,
                random,
                |_, part, integers| {
                    keys.add_secret_elements(Field::Prime, part as u64, 0, integers);
                },
            )
        };
        let mut bundle = Bundle::mask_derived_values(
            roster,
            identity,
            roster.expect_party_member(party),
            binding,
            layout,
            random,
            derive_values,
        )?;
        for (part, size_bytes) in bundle.parts.iter_mut().zip(list_omitted_sizes_bytes(codec)) {
            part.advance(size_bytes);
        }
        let (id, blob) = join_blob(&bundle.encode_header(), &bundle.parts);
        Ok((id, vec![(id, blob)]))
    }

    fn open_parts(
        &self,
        codec: &BundleCodec,
        offer: &Offer,
        header: Bytes,
        mut body: Bytes,
    ) -> Result<Vec<Arc<InputShares>>, BundleError> {
        let parameters = codec.roster.get_parameters();
        let layout = codec
            .program
            .get_dealer_layout(parameters.threshold, parameters.is_dealt);
        let bundle = VerifiedHeader::decode_header(
            &header,
            &codec.roster,
            codec
                .roster
                .get_party_member(offer.dealer)
                .ok_or(BundleError::Malformed)?,
            codec.binding,
            &layout,
        )?
        .open_seeds(&codec.roster, &codec.identity, codec.party)?;
        let omitted_sizes_bytes = list_omitted_sizes_bytes(codec);
        // The zeros of each part are a slice of this.
        let zeros = (layout.iter().zip(&omitted_sizes_bytes))
            .filter(|&(_, &omitted_bytes)| omitted_bytes > 0)
            .map(|(part, _)| part.get_size_bytes());
        let zeros = Bytes::from(vec![0; zeros.max().unwrap_or(0)]);
        let is_expanded = count_expanded_bytes(&layout) > 0;
        Result::from_iter(layout.iter().enumerate().map(|(index, part)| {
            let omitted_bytes = omitted_sizes_bytes.get(index).copied().unwrap_or(0);
            let rest = take_bytes(&mut body, part.get_size_bytes() - omitted_bytes)?;
            let shares = match omitted_bytes {
                0 => bundle.open_part(index, rest)?,
                _ => {
                    (bundle.open_part(index, zeros.slice(..part.get_size_bytes()))?).with_tail(rest)
                }
            };
            Ok(Arc::new(match is_expanded {
                true => shares.expand_integers(),
                false => shares,
            }))
        }))
    }
}

fn sum_sizes_bytes(layout: &[InputPart], kind: InputKind) -> usize {
    let parts = layout.iter().filter(|part| part.kind == kind);
    parts.map(InputPart::get_size_bytes).sum()
}

/// Returns the size of the shares that a party derives when it opens a PRSS bundle with `layout`.
fn count_expanded_bytes(layout: &[InputPart]) -> usize {
    let size_bytes = sum_sizes_bytes(layout, InputKind::Integers);
    size_bytes * usize::from(size_bytes <= MAX_EXPANDED_BYTES)
}

/// The scheme with dealt randomness: an encrypted share for each party.
///
/// Only the dealer can send a share. Like the dealing of a segment, its bundle is therefore a function of its own
/// secret and the generation, so that it can repeat the bundle after a restart.
pub struct DealtBundles;

impl BundleScheme for DealtBundles {
    fn has_private_blobs(&self) -> bool {
        true
    }

    fn estimate_size_bytes(&self, layout: &[InputPart]) -> usize {
        // A dealer also keeps the blobs of the other parties.
        2 * DealtBundle::get_upload_size_bytes(layout)
    }

    fn share_parts(
        &self,
        codec: &BundleCodec,
        _: &mut ChaCha20Rng,
    ) -> Result<(ContentId, Blobs), BundleError> {
        let (roster, identity, party, binding) =
            (&codec.roster, &codec.identity, codec.party, codec.binding);
        let parameters = roster.get_parameters();
        let layout = &codec
            .program
            .get_dealer_layout(parameters.threshold, parameters.is_dealt);
        let create_generator = |label| {
            let mut seed = Zeroizing::new([0; 32]);
            (codec.keys.derive_keystream(party, label)).add_bytes(0, 0, &mut *seed);
            ChaCha20Rng::from_seed(*seed)
        };
        let values = &codec.program.draw_dealer_parts(
            parameters.threshold,
            parameters.is_dealt,
            &mut create_generator(Digest::from_value("quorate v5 bundle values", &binding)),
        );
        // The label covers the values, so that no keystream encrypts the shares of two bundles.
        let value_digests = Vec::from_iter(values.iter().map(|part| Digest::from_bytes(part)));
        let label = Digest::from_value("quorate v5 bundle sharing", &(binding, value_digests));
        let deal_blobs = || {
            let random = &mut create_generator(label);
            let bundle = DealtBundle::share_values(
                roster,
                identity,
                roster.expect_party_member(party),
                binding,
                layout,
                values,
                random,
            )?;
            let corrections = bundle.corrections.into_iter();
            let blobs = corrections.map(|parts| join_blob(&bundle.header, &parts));
            Ok((ContentId::from_bytes(&bundle.header), blobs.collect()))
        };
        let list_ids = |dealt: &Result<(ContentId, Blobs), _>| {
            Vec::from_iter(dealt.iter().flat_map(|(_, blobs)| blobs).map(|&(id, _)| id))
        };
        (deal_twice(deal_blobs, list_ids).ok_or(BundleError::FaultyMemory)?).0
    }

    fn open_parts(
        &self,
        codec: &BundleCodec,
        offer: &Offer,
        header: Bytes,
        mut body: Bytes,
    ) -> Result<Vec<Arc<InputShares>>, BundleError> {
        if ContentId::from_bytes(&header) != offer.content {
            return Err(BundleError::WrongBinding);
        }
        let parts = DealtHeader::decode_parts(&header, &codec.roster, codec.party)?;
        Result::from_iter(parts.iter().map(|part| {
            let correction = part
                .correction
                .map(|_| take_bytes(&mut body, part.get_size_bytes()));
            let share = part.decrypt_share(&codec.keys, correction.transpose()?.as_deref())?;
            Ok(Arc::new(InputShares::from_explicit(share)))
        }))
    }
}

/// Returns the size of the zeros with which each of the first masked parts starts.
fn list_omitted_sizes_bytes(codec: &BundleCodec) -> Vec<usize> {
    (codec.program).list_filled_sizes_bytes(codec.roster.get_parameters().threshold, false)
}

fn take_bytes(blob: &mut Bytes, size_bytes: usize) -> Result<Bytes, BundleError> {
    (size_bytes <= blob.len())
        .then(|| blob.split_to(size_bytes))
        .ok_or(BundleError::WrongLayout)
}

fn join_blob(header: &[u8], parts: &[Bytes]) -> (ContentId, Bytes) {
    let length = (header.len() as u32).to_le_bytes();
    let pieces = [&length, header].into_iter();
    let blob = Vec::from_iter(pieces.chain(parts.iter().map(|part| &part[..]))).concat();
    (ContentId::from_bytes(&blob), blob.into())
}

#[cfg(test)]
mod tests {
    use quorate_circuit::report::{MAX_COUNTERPARTY_COUNT, ReportParameters};
    use quorate_math::{SharingParameters, reconstruct_vector};

    use super::*;
    use crate::engine::EngineConfig;
    use crate::preparation::PreparedProgram;

    const ROW_COUNT: usize = 1024;

    #[test]
    fn dealt_bundle_depends_only_on_its_dealer_and_its_generation() {
        let parameters = SharingParameters::new(4, 1).unwrap();
        let (roster, identities) = Roster::generate_local(
            parameters.with_dealt_randomness().unwrap(),
            &mut ChaCha20Rng::seed_from_u64(1),
        );
        let (roster, identities) = (
            Arc::new(roster),
            Vec::from_iter(identities.into_iter().map(Arc::new)),
        );
        let deal_bundle = |party: u8, generation: u8, entropy_seed| {
            let (party, identity) = (PartyId(party), &identities[usize::from(party)]);
            let codec = BundleCodec {
                scheme: &DealtBundles,
                keys: Arc::new(PairwiseKeys::new(&roster, identity, party)),
                roster: roster.clone(),
                identity: identity.clone(),
                party,
                program: Arc::new(Program::Report(ReportParameters::new(64, 10))),
                binding: Digest([generation; 32]),
                packing: None,
            };
            let (offer, blobs) =
                (codec.deal_bundle(&mut ChaCha20Rng::seed_from_u64(entropy_seed))).unwrap();
            let shares = [2, 3].map(|receiver| {
                let codec = BundleCodec {
                    party: PartyId(receiver as u8),
                    keys: Arc::new(PairwiseKeys::new(
                        &roster,
                        &identities[receiver],
                        PartyId(receiver as u8),
                    )),
                    ..codec.clone()
                };
                let Ok(HeldBundle::Parts(parts)) =
                    codec.open_bundle(&offer, blobs[receiver].1.clone())
                else {
                    panic!("party {receiver} has no parts");
                };
                let mut share = vec![0; 64];
                parts[0].write_shares(0, &mut share);
                (codec.party.to_share_index(), share)
            });
            let shares = shares.each_ref().map(|(index, share)| (*index, &share[..]));
            (offer, reconstruct_vector(Field::Prime, 1, &shares).unwrap())
        };
        let expected = deal_bundle(0, 1, 1);
        assert_eq!(deal_bundle(0, 1, 2), expected);
        assert_eq!(
            Digest::from_value("bundle", &expected).to_string(),
            "3fb9f2a73136ab62e26b05543f9365e6d589c3dc2e08c0877a0fcb43fa71ae19",
            "an upgraded dealer would reuse its random bytes in other roles: change the labels of the generators"
        );
        assert_ne!(deal_bundle(0, 2, 1).1, expected.1);
        assert_ne!(deal_bundle(1, 1, 1).1, expected.1);
    }

    /// Asserts that a report of the longest list prepares less than `limit_percent` of the default memory budget.
    fn assert_preparation_size(top_count: usize, limit_percent: usize) {
        let parameters = SharingParameters::new(11, 3).unwrap();
        let budget_bytes = EngineConfig::default().memory_budget_bytes;
        let mut report = ReportParameters::new(MAX_COUNTERPARTY_COUNT, top_count);
        report.select_algorithm(parameters, 11);
        let program = Arc::new(Program::Report(report));
        let prepared = PreparedProgram::new(&program, parameters, &MaskedBundles, 0).unwrap();
        assert!(
            prepared.size_bytes < budget_bytes / 100 * limit_percent,
            "the preparation exceeds {limit_percent}% of the budget: k={top_count}, size_bytes={}",
            prepared.size_bytes
        );
    }

    #[test]
    fn preparation_of_the_longest_list_fits_the_share_of_an_open_job() {
        for (top_count, limit_percent) in [(1, 44), (200, 44), (1000, 50), (2048, 50)] {
            assert_preparation_size(top_count, limit_percent);
        }
    }

    /// A known issue: a report with this k has no chunks.
    #[test]
    #[should_panic(expected = "the preparation exceeds 44% of the budget")]
    fn preparation_of_the_longest_list_with_a_large_k_fits_the_share_of_an_open_job() {
        assert_preparation_size(10_000, 44);
    }

    #[test]
    fn integers_are_not_sent_and_are_the_uniform_ones_that_the_bit_planes_hold() {
        let parameters = SharingParameters::new(3, 1).unwrap();
        let random = &mut ChaCha20Rng::seed_from_u64(1);
        let (roster, identities) = Roster::generate_local(parameters, random);
        let roster = Arc::new(roster);
        let program = Arc::new(Program::Report(ReportParameters::new(ROW_COUNT, 10)));
        let create_codec = |(party, identity)| BundleCodec {
            scheme: &MaskedBundles,
            keys: Arc::new(PairwiseKeys::new(&roster, &identity, party)),
            roster: roster.clone(),
            identity: Arc::new(identity),
            party,
            program: program.clone(),
            binding: Digest([1; 32]),
            packing: None,
        };
        let codecs = Vec::from_iter(
            roster
                .get_parties()
                .iter()
                .zip(identities)
                .map(create_codec),
        );
        let (offer, blobs) = codecs[0].deal_bundle(random).unwrap();
        let (blob, layout) = (
            &blobs[0].1,
            program.get_dealer_layout(parameters.threshold, parameters.is_dealt),
        );
        let header_bytes = u32::from_le_bytes(*blob.first_chunk().unwrap()) as usize;
        assert_eq!(
            blob.len() - size_of::<u32>() - header_bytes,
            layout.iter().map(InputPart::get_size_bytes).sum::<usize>() - 8 * ROW_COUNT
        );

        let open_part = |index: usize, field, size_bytes| {
            let shares = [1, 2].map(|party| {
                let Ok(HeldBundle::Parts(parts)) = codecs[party].open_bundle(&offer, blob.clone())
                else {
                    panic!("party {party} has no parts");
                };
                let mut shares = vec![0; size_bytes];
                parts[index].write_shares(0, &mut shares);
                shares
            });
            reconstruct_vector(
                field,
                1,
                &[
                    (PartyId(1).to_share_index(), &shares[0][..]),
                    (PartyId(2).to_share_index(), &shares[1][..]),
                ],
            )
            .unwrap()
        };
        let integers = Field::Prime.decode_elements(&open_part(0, Field::Prime, 8 * ROW_COUNT));
        let planes = open_part(1, Field::Binary, 61 * ROW_COUNT);
        for (bit, plane) in planes.chunks(ROW_COUNT).enumerate() {
            let expected = integers.iter().map(|integer| (integer >> bit & 1) as u8);
            assert_eq!(plane, Vec::from_iter(expected), "bit {bit}");
            let one_count = plane.iter().filter(|&&value| value == 1).count();
            assert!((430..600).contains(&one_count), "bit {bit}: {one_count}");
        }
    }
}
