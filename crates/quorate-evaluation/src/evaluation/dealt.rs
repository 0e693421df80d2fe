//! One party's shares of dealt masks, which it cannot derive again and therefore holds.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use quorate_circuit::machine::BitShares;
use quorate_circuit::stage::{Encoding, Masking, Stage};
use quorate_math::{Field, LinearHash, PrssKeys};
use quorate_types::ids::{Attempt, encode_value};
use serde::{Deserialize, Serialize};

use super::checkpoint::Checkpoint;
use super::label::{Label, Purpose};
use super::randomness::{ShareSource, Sharing, SourceProperties};
use crate::dealing::{Demand, Segment, ShareParts};

const HASH_BYTES: usize = LinearHash::OUTPUT_SIZE_BYTES;
/// The opening index in the label of the mask that hides a [`StateShare`].
const STATE_MASK_INDEX: u32 = u32::MAX;

/// A share of a masked linear hash of all masks of a checkpoint. The 2t+1 of them in a certificate
/// define a polynomial of degree t, against which any party can test its own shares.
pub type StateShare = [u8; HASH_BYTES];

/// One party's shares of the masks of a checkpoint. With PRSS there are none.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct MaskShares(pub BTreeMap<Label, Bytes>);

impl MaskShares {
    /// Returns the label and the size of each mask of `checkpoint`, which `attempt` produced.
    ///
    /// A segment has one field. So a stage that carries secret variables of the other field also keeps the mask of
    /// their hash, and its votes repeat the previous [`StateShare`].
    pub fn list_masks(checkpoint: &Checkpoint, attempt: Attempt) -> BTreeMap<Label, usize> {
        let variables = checkpoint.iter_secret_variables().map(|variable| {
            let masked = &variable.masked;
            (
                variable.label,
                masked.length * masked.field.get_element_size_bytes(),
            )
        });
        let (attempt, stage_index) = match checkpoint.find_carried_label() {
            Some(label) => (label.attempt, label.stage_index),
            None => (
                attempt,
                (checkpoint.revealed.len() as u32).saturating_sub(1),
            ),
        };
        let state_label = Label {
            attempt,
            stage_index,
            opening_index: STATE_MASK_INDEX,
        };
        variables.chain([(state_label, HASH_BYTES)]).collect()
    }

    /// Returns the share of the hash, or `None` if there are no masks.
    pub fn compute_state_share(
        &self,
        checkpoint: &Checkpoint,
        stage_field: Field,
    ) -> Option<StateShare> {
        self.0.first_key_value()?;
        let field = checkpoint.get_mask_field(stage_field);
        let seed = encode_value(&("state", checkpoint.compute_secret_digest()));
        let mut hash = LinearHash::new(field, &seed);
        let mut state_share = None;
        for (stream, (label, share)) in (0..).zip(&self.0) {
            match label.opening_index {
                STATE_MASK_INDEX => state_share = StateShare::try_from(&share[..]).ok(),
                _ => hash.absorb_vector(stream, 0, share),
            }
        }
        field.add_vector(state_share.as_mut()?, &hash.compute_hash());
        state_share
    }
}

/// The position of each of a stage's sharings in its segment.
#[derive(Clone)]
pub struct SegmentLayout {
    /// The size of the segment.
    pub demand: Demand,
    openings: Vec<OpeningRanges>,
    /// Where the sharings of zero of the rounds' tags start.
    tag_offset_bytes: usize,
}

#[derive(Clone)]
struct OpeningRanges {
    is_bits: bool,
    mask: Range<usize>,
    zero: Range<usize>,
}

impl SegmentLayout {
    /// Lays out the sharings of the check and of the state share, then those of the openings and the tags.
    pub fn new(stage: &Stage) -> Self {
        Self::with_masks(stage, |masking| masking != Masking::Revealed)
    }

    /// Like [`Self::new`], without the masks of publications, which no checkpoint of a packed stage keeps.
    pub(crate) fn from_packed_stage(stage: &Stage) -> Self {
        Self::with_masks(stage, |masking| masking == Masking::Fresh)
    }

    fn with_masks(stage: &Stage, has_mask: impl Fn(Masking) -> bool) -> Self {
        let field = stage.field;
        let mut demand = Demand {
            field,
            element_bytes: 2 * HASH_BYTES,
            bit_bytes: 0,
            zero_bytes: HASH_BYTES,
        };
        let allocate = |end: &mut usize, size_bytes| {
            *end += size_bytes;
            *end - size_bytes..*end
        };
        let openings = stage.openings.iter().map(|opening| {
            let is_bits = opening.encoding != Encoding::Elements;
            let end = if is_bits {
                &mut demand.bit_bytes
            } else {
                &mut demand.element_bytes
            };
            let mask_length = match has_mask(opening.masking) {
                true => opening.get_mask_length(),
                false => 0,
            };
            OpeningRanges {
                is_bits,
                mask: allocate(end, mask_length * field.get_element_size_bytes()),
                zero: allocate(&mut demand.zero_bytes, opening.get_size_bytes(field)),
            }
        });
        let openings = openings.collect();
        let tag_bytes = stage.get_round_count() * HASH_BYTES;
        Self {
            openings,
            tag_offset_bytes: allocate(&mut demand.zero_bytes, tag_bytes).start,
            demand,
        }
    }

    /// Returns the part of the demand that [`Self::copy_mask`] reads.
    pub fn get_mask_demand(&self) -> Demand {
        Demand {
            zero_bytes: 0,
            ..self.demand
        }
    }

    /// Returns a copy of the share of a mask that [`MaskShares::list_masks`] names, if the stage
    /// has it. `segment` must cover [`Self::get_mask_demand`].
    pub fn copy_mask(&self, segment: &Segment, label: Label) -> Option<Bytes> {
        let share = match label.opening_index {
            STATE_MASK_INDEX => segment.elements.get_shares(HASH_BYTES..2 * HASH_BYTES),
            index if (index as usize) < self.openings.len() => {
                self.get_shares(segment, label, Purpose::OpeningMask)
            }
            _ => return None,
        };
        Some(Bytes::from_owner(share.to_buffer()))
    }

    fn get_shares<'a>(
        &self,
        segment: &'a Segment,
        label: Label,
        purpose: Purpose,
    ) -> ShareParts<'a> {
        if let (Purpose::CheckZero, Some(round)) = (purpose, label.opening_index.checked_sub(1)) {
            let start = self.tag_offset_bytes + round as usize * HASH_BYTES;
            return segment.zeros.get_shares(start..start + HASH_BYTES);
        }
        let ranges = &self.openings[label.opening_index as usize];
        match purpose {
            Purpose::OpeningMask if ranges.is_bits => segment.bits.get_shares(ranges.mask.clone()),
            Purpose::OpeningMask => segment.elements.get_shares(ranges.mask.clone()),
            Purpose::OpeningZero => segment.zeros.get_shares(ranges.zero.clone()),
            Purpose::CheckMask => segment.elements.get_shares(0..HASH_BYTES),
            Purpose::CheckZero => segment.zeros.get_shares(0..HASH_BYTES),
        }
    }
}

/// The masks of a checkpoint, and the segment of the stage after it.
pub(super) struct DealtShares {
    pub masks: MaskShares,
    pub segment: Option<(SegmentLayout, Arc<Segment>)>,
}

impl ShareSource for DealtShares {
    fn get_properties(&self) -> SourceProperties {
        SourceProperties {
            bit_shares: BitShares::Bytes,
            // The masks are in memory already.
            caches_masks: false,
            needs_bit_check: true,
        }
    }

    fn get_plan_keys(&self) -> &PrssKeys {
        unreachable!("no stage for dealt randomness reads the key of a subset")
    }

    /// Panics if `label` belongs neither to the checkpoint nor to the stage.
    fn find_sharing(&self, label: Label, purpose: Purpose) -> Sharing<'_> {
        Sharing::Shares(match (self.masks.0.get(&label), &self.segment) {
            (Some(share), _) => share[..].into(),
            (None, Some((layout, segment))) => layout.get_shares(segment, label, purpose),
            (None, None) => unreachable!("{label:?} is not held"),
        })
    }

    fn select_masks(&self, checkpoint: &Checkpoint, attempt: Attempt) -> MaskShares {
        let select = |label| {
            let (layout, segment) = self.segment.as_ref()?;
            let retained = self.masks.0.get(&label).cloned();
            Some((
                label,
                retained.or_else(|| layout.copy_mask(segment, label))?,
            ))
        };
        let sizes = MaskShares::list_masks(checkpoint, attempt);
        // The kept mask of the hash must not cover that of other variables. Without masks, the stage gets no certificate.
        if checkpoint.find_carried_label().is_some() && !sizes.keys().eq(self.masks.0.keys()) {
            return MaskShares::default();
        }
        MaskShares(sizes.into_keys().filter_map(select).collect())
    }
}
