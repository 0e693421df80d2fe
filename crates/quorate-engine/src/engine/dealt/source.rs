//! The private masks that a snapshot has with dealt randomness.

use std::sync::Arc;

use bytes::Bytes;
use quorate_api::pairwise_keys::PairwiseKeys;
use quorate_circuit::machine::Buffer;
use quorate_evaluation::evaluation::MaskShares;
use quorate_types::ids::{JobDigest, append_encoding};

use super::DealtMode;
use super::slots::SlotPair;
use crate::engine::RandomnessSource;
use crate::engine::certificate::Certificate;
use crate::engine::mode::RandomnessMode;
use crate::engine::slots::Slots;
use crate::engine::snapshot::{CertifiedSnapshot, Snapshot};

/// The keys with which the parties deal to each other, and the job that they deal for.
pub struct DealtSource(pub Arc<PairwiseKeys>, pub JobDigest);

impl RandomnessSource for DealtSource {
    fn create_mode(&self) -> Box<dyn RandomnessMode> {
        Box::new(DealtMode::new(self.0.clone(), self.1))
    }

    fn create_slots(&self) -> Box<dyn Slots> {
        Box::new(SlotPair::default())
    }

    fn can_prepare_early(&self) -> bool {
        false
    }

    fn has_consistent_voters(&self, certificate: &Certificate) -> bool {
        certificate.has_consistent_states(self.0.parameters, None)
    }

    fn has_valid_masks(&self, snapshot: &Snapshot, certificate: &Certificate) -> bool {
        let (keys, claim, masks) = (&self.0, certificate.claim, &snapshot.masks);
        let sizes = masks.0.iter().map(|(&label, share)| (label, share.len()));
        let expected = MaskShares::list_masks(&snapshot.checkpoint, snapshot.position.attempt);
        let is_consistent =
            |share| certificate.has_consistent_states(keys.parameters, Some((keys.party, share)));
        sizes.eq(expected)
            && (masks.compute_state_share(&snapshot.checkpoint, claim.field))
                .is_some_and(is_consistent)
    }

    fn append_masks(&self, public: Bytes, snapshot: &Snapshot) -> Bytes {
        let masks = Buffer::from(append_encoding(&[], &snapshot.masks));
        [&public[..], &self.0.encrypt_stored(&masks)]
            .concat()
            .into()
    }

    fn restore_masks(
        &self,
        public: CertifiedSnapshot,
        stored_masks: Option<&[u8]>,
    ) -> Option<CertifiedSnapshot> {
        match stored_masks {
            Some(masks) => {
                // A snapshot of version 5 has plaintext. The certificate verifies either form.
                let decrypted = self.0.decrypt_stored(masks);
                let masks = decrypted.as_deref().map_or(masks, Vec::as_slice);
                public.with_masks(self, postcard::from_bytes(masks).ok()?)
            }
            None => Some(public),
        }
    }
}
