//! The randomness of a packed preparation. Its snapshot has no private masks, so it runs in the mode of PRSS.

use std::sync::Weak;

use quorate_evaluation::evaluation::JobRandomness;
use quorate_evaluation::packed_bundle::PackedShares;

use super::PrssMode;
use super::slot::SingleSlot;
use crate::engine::mode::RandomnessMode;
use crate::engine::slots::Slots;
use crate::engine::snapshot::{CertifiedSnapshot, Snapshot};
use crate::engine::{Assignment, RandomnessSource};

/// The generation owns the shares, and frees them once the stage has its result.
impl RandomnessSource for Weak<PackedShares> {
    fn create_mode(&self) -> Box<dyn RandomnessMode> {
        Box::new(PrssMode)
    }

    fn create_slots(&self) -> Box<dyn Slots> {
        Box::new(SingleSlot)
    }

    fn can_prepare_early(&self) -> bool {
        true
    }

    fn derive_randomness(&self, job: &Assignment, _: &Snapshot) -> Option<JobRandomness> {
        Some(self.upgrade()?.create_randomness(job.plan))
    }

    fn restore_masks(
        &self,
        public: CertifiedSnapshot,
        _: Option<&[u8]>,
    ) -> Option<CertifiedSnapshot> {
        Some(public)
    }
}
