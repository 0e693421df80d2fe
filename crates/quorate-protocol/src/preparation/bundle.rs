//! Deals and opens a dealer's bundle, inside a compute task.
//!
//! A dealer shares its random parts like a bank's input. The header and the parts travel as one blob.
//! With PRSS, its integers are the secrets of its seeds. Their masked form is zero, and is omitted.

use std::sync::Arc;

use bytes::{Buf, Bytes};
use quorate_circuit::{InputPart, Program};
use quorate_math::{Field, PrssDealer, SharingParameters};
use rand::CryptoRng;

use super::claim::Offer;
use crate::bundle::{Bundle, BundleError, VerifiedHeader};
use crate::content::ContentId;
use crate::dealing::{DealtBundle, DealtHeader, PairwiseKeys};
use crate::evaluation::InputShares;
use crate::identity::Identity;
use crate::ids::{Digest, PartyId};
use crate::roster::Roster;

const LENGTH_BYTES: usize = size_of::<u32>();

/// Returns about the memory that one preparation of `program` takes at a party.
pub(super) fn estimate_size_bytes(program: &Program, parameters: SharingParameters) -> usize {
    let layout = program.get_dealer_layout(parameters);
    let bundle_bytes = match parameters.is_dealt {
        // A dealer also keeps the blobs of the other parties.
        true => 2 * DealtBundle::get_upload_size_bytes(&layout),
        false => layout.iter().map(InputPart::get_size_bytes).sum(),
    };
    program.get_mixed_dealer_count(parameters) * bundle_bytes
        + program.estimate_preparation_bytes(parameters).unwrap_or(0)
}

/// Encodes and decodes the bundles of one generation at one party.
#[derive(Clone)]
pub(super) struct BundleCodec {
    pub roster: Arc<Roster>,
    pub identity: Arc<Identity>,
    pub party: PartyId,
    pub keys: Arc<PairwiseKeys>,
    pub program: Arc<Program>,
    /// The digest of the generation.
    pub binding: Digest,
}

impl BundleCodec {
    /// Draws and shares a bundle. Returns its offer, and one blob for all parties or one for each.
    pub(crate) fn deal_bundle(
        &self,
        random: &mut impl CryptoRng,
    ) -> Result<(Offer, Vec<(ContentId, Bytes)>), BundleError> {
        let (roster, identity, party, binding) =
            (&self.roster, &self.identity, self.party, self.binding);
        let parameters = roster.get_parameters();
        let layout = &self.program.get_dealer_layout(parameters);
        let build_offer = |content| Offer {
            dealer: party,
            content,
        };
        if parameters.is_dealt {
            let values = &self.program.draw_dealer_parts(parameters, random);
            let bundle = DealtBundle::share_values(
                roster, identity, party, binding, layout, values, random,
            )?;
            let corrections = bundle.corrections.into_iter();
            let blobs = corrections.map(|parts| join_blob(&bundle.header, &parts));
            return Ok((
                build_offer(ContentId::from_bytes(&bundle.header)),
                blobs.collect(),
            ));
        }
        let mut omitted_bytes = 0;
        let derive_values = |keys: &PrssDealer, random: &mut _| {
            self.program
                .build_dealer_parts(parameters, random, |_, integers| {
                    keys.add_secret_elements(Field::Prime, 0, 0, integers);
                    omitted_bytes = integers.len();
                })
        };
        let mut bundle = Bundle::mask_derived_values(
            roster,
            identity,
            party,
            binding,
            layout,
            random,
            derive_values,
        )?;
        bundle.parts[0].advance(omitted_bytes);
        let (id, blob) = join_blob(&bundle.encode_header(), &bundle.parts);
        Ok((build_offer(id), vec![(id, blob)]))
    }

    /// Returns this party's shares of each part in its `blob` of the bundle of `offer`.
    pub(crate) fn open_bundle(
        &self,
        offer: &Offer,
        mut blob: Bytes,
    ) -> Result<Vec<Arc<InputShares>>, BundleError> {
        let length = blob.first_chunk().ok_or(BundleError::Malformed)?;
        let header_bytes = u32::from_le_bytes(*length) as usize;
        let sent_bytes = blob.len().saturating_sub(LENGTH_BYTES + header_bytes);
        let mut take_bytes = |size_bytes: usize| {
            (size_bytes <= blob.len())
                .then(|| blob.split_to(size_bytes))
                .ok_or(BundleError::WrongLayout)
        };
        let header = take_bytes(LENGTH_BYTES + header_bytes)?.slice(LENGTH_BYTES..);
        let parameters = self.roster.get_parameters();
        if parameters.is_dealt {
            if ContentId::from_bytes(&header) != offer.content {
                return Err(BundleError::WrongBinding);
            }
            let parts = DealtHeader::decode_parts(&header, parameters, self.party)?;
            return Result::from_iter(parts.iter().map(|part| {
                let correction = part.correction.map(|_| take_bytes(part.get_size_bytes()));
                let share = part.decrypt_share(&self.keys, correction.transpose()?.as_deref())?;
                Ok(Arc::new(InputShares::from_explicit(share)))
            }));
        }
        let layout = self.program.get_dealer_layout(parameters);
        let bundle = VerifiedHeader::decode_header(
            &header,
            &self.roster,
            offer.dealer,
            self.binding,
            &layout,
        )?
        .open_seeds(&self.roster, &self.identity, self.party)?;
        let size_bytes: usize = layout.iter().map(InputPart::get_size_bytes).sum();
        Result::from_iter(layout.iter().enumerate().map(|(index, part)| {
            let masked = match index {
                0 => {
                    let zeros =
                        vec![0; (size_bytes.saturating_sub(sent_bytes)).min(part.get_size_bytes())];
                    let rest = take_bytes(part.get_size_bytes() - zeros.len())?;
                    [&zeros[..], &rest].concat().into()
                }
                _ => take_bytes(part.get_size_bytes())?,
            };
            Ok(Arc::new(bundle.open_part(index, masked)?.expand_integers()))
        }))
    }
}

fn join_blob(header: &[u8], parts: &[Bytes]) -> (ContentId, Bytes) {
    let length = (header.len() as u32).to_le_bytes();
    let pieces = [&length, header].into_iter();
    let blob = Vec::from_iter(pieces.chain(parts.iter().map(|part| &part[..]))).concat();
    (ContentId::from_bytes(&blob), blob.into())
}

#[cfg(test)]
mod tests {
    use quorate_circuit::report::ReportParameters;
    use quorate_math::reconstruct_vector;
    use rand::SeedableRng;

    use super::*;

    const ROW_COUNT: usize = 1024;

    #[test]
    fn integers_are_not_sent_and_are_the_uniform_ones_that_the_bit_planes_hold() {
        let parameters = SharingParameters::new(3, 1).unwrap();
        let random = &mut rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (roster, identities) = Roster::generate_local(parameters, random);
        let roster = Arc::new(roster);
        let program = Arc::new(Program::Report(ReportParameters::new(ROW_COUNT, 10)));
        let create_codec = |(party, identity)| BundleCodec {
            keys: Arc::new(PairwiseKeys::new(&roster, &identity, party)),
            roster: roster.clone(),
            identity: Arc::new(identity),
            party,
            program: program.clone(),
            binding: Digest([1; 32]),
        };
        let codecs = Vec::from_iter(
            roster
                .get_parties()
                .iter()
                .zip(identities)
                .map(create_codec),
        );
        let (offer, blobs) = codecs[0].deal_bundle(random).unwrap();
        let (blob, layout) = (&blobs[0].1, program.get_dealer_layout(parameters));
        let header_bytes = u32::from_le_bytes(*blob.first_chunk().unwrap()) as usize;
        assert_eq!(
            blob.len() - LENGTH_BYTES - header_bytes,
            layout.iter().map(InputPart::get_size_bytes).sum::<usize>() - 8 * ROW_COUNT
        );

        let open_part = |index: usize, field, size_bytes| {
            let shares = [1, 2].map(|party| {
                let parts = codecs[party].open_bundle(&offer, blob.clone()).unwrap();
                let mut shares = vec![0; size_bytes];
                parts[index].write_shares(0, &mut shares);
                shares
            });
            reconstruct_vector(field, 1, &[(1, &shares[0][..]), (2, &shares[1][..])]).unwrap()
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
