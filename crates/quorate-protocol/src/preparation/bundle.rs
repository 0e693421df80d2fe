//! Deals and opens a dealer's bundle, inside a compute task.
//!
//! A dealer shares its random parts like a bank's input. The header and the parts travel as one blob.

use std::sync::Arc;

use bytes::Bytes;
use quorate_circuit::{InputPart, Program};
use quorate_math::SharingParameters;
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
        let values = &self.program.draw_dealer_parts(parameters, random);
        let build_offer = |content| Offer {
            dealer: party,
            content,
        };
        if parameters.is_dealt {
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
        let bundle = Bundle::mask_values(roster, identity, party, binding, layout, values, random)?;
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
        Result::from_iter(layout.iter().enumerate().map(|(index, part)| {
            let masked = take_bytes(part.get_size_bytes())?;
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
