//! The steps of a packed generation at one party, from its bundles to the inputs of the due job.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use quorate_api::bundle::BundleError;
use quorate_api::content_id::ContentId;
use quorate_api::pairwise_keys::PairwiseKeys;
use quorate_evaluation::dealing::deal_twice;
use quorate_evaluation::evaluation::Checkpoint;
use quorate_evaluation::packed_bundle::{NONCE_BYTES, PackedLayout, PackedShares, UnpackingShares};
use quorate_math::SharingParameters;
use quorate_types::ids::{Digest, PartyId};
use rand::CryptoRng;

use super::claim::{DealerInputs, Offer};

/// About a party's degree-t shares of one row: two bits per power of two, and the dealers' integers.
const RESULT_ROW_BYTES: usize = 160;
/// About its packed shares of one row in all lanes, which are mostly the masks of the gates.
const PACKED_ROW_BYTES: usize = 1100;

/// What the engine reports about the stage of a packed preparation.
#[derive(Default)]
pub enum PackedProgress {
    /// It is not started, or waits for the first 2t+1 parties.
    #[default]
    Running,
    /// An unpacked stage would have completed its current hop.
    Lagging,
    /// This result is certified.
    Finished(Checkpoint),
}

/// Deals and reads the bundles of one packed generation, inside compute tasks.
pub struct PackedCodec {
    pub parameters: SharingParameters,
    mask_length: usize,
    binding: Digest,
    layout: OnceLock<Arc<PackedLayout>>,
}

impl PackedCodec {
    pub(super) fn new(parameters: SharingParameters, mask_length: usize, binding: Digest) -> Self {
        Self {
            parameters,
            mask_length,
            binding,
            layout: OnceLock::new(),
        }
    }

    /// Draws a bundle. Returns the content of its offer, and each party's blob.
    pub(super) fn deal_bundle(
        &self,
        keys: &PairwiseKeys,
        random: &mut impl CryptoRng,
    ) -> Result<(ContentId, Vec<(ContentId, Bytes)>), BundleError> {
        let secrets = self.get_layout().draw_secrets(random);
        let (blobs, ids) = deal_twice(
            || self.get_layout().deal_blobs(keys, &secrets),
            |blobs| Vec::from_iter(blobs.iter().map(|blob| ContentId::from_bytes(blob))),
        )
        .filter(|_| keys.has_intact_secrets())
        .ok_or(BundleError::FaultyMemory)?;
        let content = ContentId::from_bytes(&blobs[0][..NONCE_BYTES]);
        Ok((content, ids.into_iter().zip(blobs).collect()))
    }

    /// Checks that the `blob` of `party` has the size of the layout and the nonce of `offer`.
    pub(super) fn validate_blob(
        &self,
        party: PartyId,
        offer: &Offer,
        blob: &[u8],
    ) -> Result<(), BundleError> {
        if blob.len() != self.get_layout().get_blob_size_bytes(offer.dealer, party) {
            return Err(BundleError::WrongLayout);
        }
        (ContentId::from_bytes(&blob[..NONCE_BYTES]) == offer.content)
            .then_some(())
            .ok_or(BundleError::WrongBinding)
    }

    /// `blobs` has the validated blob of each claimed dealer.
    pub(super) fn extract_shares(
        &self,
        keys: &PairwiseKeys,
        blobs: &BTreeMap<PartyId, Bytes>,
    ) -> PackedState {
        let (shares, unpacking_shares) = self.get_layout().clone().extract_shares(keys, blobs);
        PackedState::Running(shares.into(), unpacking_shares.into())
    }

    fn get_layout(&self) -> &Arc<PackedLayout> {
        (self.layout).get_or_init(|| {
            PackedLayout::new(self.mask_length, self.parameters, self.binding).into()
        })
    }
}

/// Where a packed generation stands at this party.
#[derive(Default)]
pub(super) enum PackedState {
    /// It has no claim, or a claimed bundle is missing.
    #[default]
    Collecting,
    /// A task computes the next state.
    Computing,
    /// The engine evaluates the stage.
    Running(Arc<PackedShares>, Arc<UnpackingShares>),
    /// The inputs of the due job. Every generation from the spool has this state, packed or not.
    Finished(DealerInputs),
}

/// Returns about the memory of a packed preparation. Until it `is_finished`, a party has its shares of all bundles. While
/// it `keeps_blobs`, it has all parties' shares of its own, which are as large.
pub(super) fn estimate_packed_bytes(
    mask_length: usize,
    lane_count: usize,
    is_finished: bool,
    keeps_blobs: bool,
) -> usize {
    let bundle_bytes = RESULT_ROW_BYTES + PACKED_ROW_BYTES / lane_count;
    let held_bytes = if is_finished {
        RESULT_ROW_BYTES
    } else {
        bundle_bytes
    };
    mask_length * (held_bytes + usize::from(keeps_blobs) * bundle_bytes)
}
