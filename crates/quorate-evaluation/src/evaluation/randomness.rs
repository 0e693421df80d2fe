//! The source of the random sharings of one attempt of one job.

use std::borrow::Cow;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use quorate_circuit::machine::{BitShares, Buffer};
use quorate_circuit::stage::{MaskSummand, RandomVector};
use quorate_math::{Field, PrssKeys, Subset};
use quorate_types::ids::{Attempt, PartyId, PlanDigest, encode_value};

use super::checkpoint::Checkpoint;
use super::dealt::{DealtShares, MaskShares, SegmentLayout};
use super::label::{Label, LabelRegistry, Purpose, StageIdentity};
use super::mask_cache::{MaskCache, MaskKey, PreparedMasks};
use crate::dealing::{Segment, ShareParts};

/// One party's shares of the randomness of one attempt, addressed by label. The evaluator gets
/// randomness only through this type.
pub struct JobRandomness {
    plan: PlanDigest,
    attempt: Attempt,
    source: Box<dyn ShareSource>,
    pub(super) properties: SourceProperties,
    /// The number of secrets in each sharing.
    pub(super) lane_count: usize,
    /// This party, if the sharings are packed.
    pub(super) packed_party: Option<PartyId>,
    /// The digest and the keys of the preparation that this plan computes or names.
    preparation: Option<(PlanDigest, PrssKeys)>,
    /// The masks of the variables that the latest stage reads or outputs. A preparation adds its
    /// prepared masks.
    pub(super) mask_cache: MaskCache,
    prepared_masks: OnceLock<Arc<PreparedMasks>>,
    /// Filled in debug builds only.
    registry: Mutex<LabelRegistry>,
}

/// The sharings of one attempt in one randomness mode.
pub(super) trait ShareSource: Send + Sync {
    fn get_properties(&self) -> SourceProperties;

    /// A checkpoint may hold variables that an earlier attempt masked, so `label` may name one.
    fn find_sharing(&self, label: Label, purpose: Purpose) -> Sharing<'_>;

    /// Returns the masks of `checkpoint`, which ends a stage, that this party cannot derive again.
    fn select_masks(&self, checkpoint: &Checkpoint, attempt: Attempt) -> MaskShares;

    fn get_plan_keys(&self) -> &PrssKeys;
}

/// How the evaluator treats the shares of a [`ShareSource`].
pub(super) struct SourceProperties {
    pub bit_shares: BitShares,
    /// Whether a mask is cached for the next stage.
    pub caches_masks: bool,
    /// Whether the check must prove that the random bits are bits.
    pub needs_bit_check: bool,
}

struct PrssShares {
    attempt: Attempt,
    plan_keys: PrssKeys,
    attempt_keys: PrssKeys,
}

impl ShareSource for PrssShares {
    fn get_properties(&self) -> SourceProperties {
        SourceProperties {
            bit_shares: BitShares::Subfield,
            caches_masks: true,
            needs_bit_check: false,
        }
    }

    fn find_sharing(&self, label: Label, _: Purpose) -> Sharing<'_> {
        Sharing::Keys(match label.attempt == self.attempt {
            true => Cow::Borrowed(&self.attempt_keys),
            false => Cow::Owned(derive_attempt_keys(&self.plan_keys, label.attempt)),
        })
    }

    fn select_masks(&self, _: &Checkpoint, _: Attempt) -> MaskShares {
        MaskShares::default()
    }

    fn get_plan_keys(&self) -> &PrssKeys {
        &self.plan_keys
    }
}

impl JobRandomness {
    /// Derives the randomness of `attempt` of `plan` from the `keys` of the plan's key epoch.
    pub fn new(keys: &PrssKeys, plan: PlanDigest, attempt: Attempt) -> Self {
        let plan_keys = derive_plan_keys(keys, plan);
        let attempt_keys = derive_attempt_keys(&plan_keys, attempt);
        let source = PrssShares {
            attempt,
            plan_keys,
            attempt_keys,
        };
        Self::with_source(plan, attempt, Box::new(source))
    }

    /// Adds the randomness of the one attempt of `preparation`, from the `keys` of its key epoch.
    pub fn with_preparation(self, keys: &PrssKeys, preparation: PlanDigest) -> Self {
        let keys = derive_attempt_keys(&derive_plan_keys(keys, preparation), Attempt(0));
        Self {
            preparation: Some((preparation, keys)),
            ..self
        }
    }

    /// Removes the cached masks of this preparation, for [`Self::set_prepared_masks`].
    pub fn take_prepared_masks(&self) -> PreparedMasks {
        PreparedMasks {
            preparation: self.plan,
            cache: self.mask_cache.take_prepared_masks(),
        }
    }

    /// Uses `masks` instead of deriving them again, if they belong to this plan's preparation.
    pub fn set_prepared_masks(&self, masks: Arc<PreparedMasks>) {
        if self.has_preparation(masks.preparation) {
            self.prepared_masks.get_or_init(|| masks);
        }
    }

    pub(super) fn is_preparation(&self) -> bool {
        self.has_preparation(self.plan)
    }

    fn has_preparation(&self, digest: PlanDigest) -> bool {
        matches!(self.preparation, Some((preparation, _)) if preparation == digest)
    }

    /// Wraps the dealt `masks` of a checkpoint, and the `segment` of the stage after it, which a
    /// release does not need.
    pub fn with_dealt_shares(
        plan: PlanDigest,
        attempt: Attempt,
        masks: MaskShares,
        segment: Option<(SegmentLayout, Arc<Segment>)>,
    ) -> Self {
        Self::with_source(plan, attempt, Box::new(DealtShares { masks, segment }))
    }

    /// Wraps the shares of `party` of the packed `segment` of the only stage and attempt of `preparation`.
    pub(crate) fn with_packed_shares(
        preparation: PlanDigest,
        party: PartyId,
        lane_count: usize,
        segment: (SegmentLayout, Arc<Segment>),
    ) -> Self {
        let mut randomness = Self::with_dealt_shares(
            preparation,
            Attempt(0),
            MaskShares::default(),
            Some(segment),
        );
        randomness.properties.bit_shares = BitShares::Packed;
        Self {
            lane_count,
            packed_party: Some(party),
            ..randomness
        }
    }

    /// Returns the masks of `checkpoint` that this party cannot derive again. The variables of a packed stage are public.
    pub fn select_masks(&self, checkpoint: &Checkpoint) -> MaskShares {
        match self.packed_party {
            Some(_) => MaskShares::default(),
            None => self.source.select_masks(checkpoint, self.attempt),
        }
    }

    fn with_source(plan: PlanDigest, attempt: Attempt, source: Box<dyn ShareSource>) -> Self {
        Self {
            plan,
            attempt,
            properties: source.get_properties(),
            source,
            lane_count: 1,
            packed_party: None,
            preparation: None,
            prepared_masks: OnceLock::new(),
            mask_cache: MaskCache::default(),
            registry: Mutex::default(),
        }
    }

    pub(super) fn get_label(&self, stage_index: u32, opening_index: u32) -> Label {
        Label {
            attempt: self.attempt,
            stage_index,
            opening_index,
        }
    }

    /// Returns the public seed of the check weights of a stage.
    pub(super) fn get_check_seed(&self, stage_index: u32) -> Vec<u8> {
        encode_value(&(self.plan, self.attempt, stage_index))
    }

    /// Returns whether the shares of `mask` are stored two to a byte, as PRSS shares of bits are.
    pub(super) fn is_compact(&self, mask: MaskKey) -> bool {
        mask.is_bits && self.properties.bit_shares == BitShares::Subfield
    }

    /// Overwrites `output` with the degree-t shares of `mask`, in the form of [`Self::is_compact`].
    pub(super) fn write_mask(&self, mask: MaskKey, purpose: Purpose, output: &mut [u8]) {
        let stream = mask.label.to_stream(purpose);
        match self.find_sharing(mask.label, purpose) {
            Sharing::Keys(keys) if mask.is_bits => keys.fill_bit_nibbles(stream, 0, None, output),
            Sharing::Keys(keys) => keys.fill_random_elements(mask.field, stream, 0, output),
            Sharing::Shares(shares) => shares.write_to(0, output),
        }
    }

    /// Passes the shares of an opening's `mask`, in the form of [`Self::is_compact`], to `visit`. They
    /// are in the cache afterwards only if `is_kept`.
    pub(super) fn visit_mask(&self, mask: MaskKey, is_kept: bool, visit: impl FnOnce(&[u8])) {
        let take_prepared = || self.prepared_masks.get()?.cache.take_mask(mask);
        let cached = self.mask_cache.take_mask(mask).or_else(take_prepared);
        let shares = cached.unwrap_or_else(|| {
            let mut shares = Buffer::new(match self.is_compact(mask) {
                true => mask.length.div_ceil(2),
                false => mask.length * mask.field.get_element_size_bytes(),
            });
            self.write_mask(mask, Purpose::OpeningMask, &mut shares);
            shares
        });
        visit(&shares);
        match is_kept && self.properties.caches_masks {
            true if self.is_preparation() => self.mask_cache.insert_prepared_mask(mask, shares),
            true => self.mask_cache.insert_mask(mask, shares),
            false => {}
        }
    }

    /// Overwrites `output` with the share of the plan's permutation that is hidden from `subset`.
    ///
    /// It must not depend on the attempt. The dealers' permutations do not, and the comparison results
    /// of two shuffles that differ only in a known permutation would reveal the order of the inputs.
    /// A preparation and all attempts of the plans that name it have the same permutation.
    pub(super) fn write_permutation(&self, subset: Subset, output: &mut [u8]) {
        (self.derive_subset_keys(b"permutation")).fill_permutation(subset, output);
    }

    /// Overwrites `output` with the share of the `vector` that is hidden from `subset`. Like the
    /// permutation, it does not depend on the attempt.
    pub(super) fn write_subset_randomness(
        &self,
        subset: Subset,
        vector: RandomVector,
        output: &mut [u8],
    ) {
        let keys = self.derive_subset_keys(b"random vectors");
        match keys.find_subset_seed(vector.get_field(), subset) {
            Some((seed, factor)) => vector.write_share(seed, factor, output),
            None => output.fill(0),
        }
    }

    /// Overwrites `integers` with `summand` of the mask with `label`, and returns the factor of
    /// [`PrssKeys::fill_summand`].
    ///
    /// A corrupted key, label or parameter would give the shares and their check the same wrong bits. So `witness`
    /// depends on all of them, for the degree check.
    pub(super) fn write_mask_summand(
        &self,
        label: Label,
        summand: MaskSummand,
        integers: &mut [u8],
        witness: &mut [u8],
    ) -> u64 {
        let keys = derive_attempt_keys(self.source.get_plan_keys(), label.attempt);
        let stream = label.to_stream(Purpose::OpeningMask);
        let factor = keys.fill_summand(summand.group_index, stream, integers, witness);
        Field::Binary.add_vector(witness, &(summand.first_bit as u64).to_le_bytes());
        factor
    }

    /// Returns the keys for `purpose` of the preparation, or of the plan if it has none.
    fn derive_subset_keys(&self, purpose: &[u8]) -> PrssKeys {
        let plan_keys = self.source.get_plan_keys();
        let preparation = self.preparation.as_ref();
        (preparation.map_or(plan_keys, |(_, keys)| keys)).derive_keys(purpose)
    }

    fn get_preparation_keys(&self) -> &PrssKeys {
        match &self.preparation {
            Some((_, keys)) => keys,
            None => unreachable!("only an attempt with a preparation has prepared values"),
        }
    }

    /// Adds shares of uniform degree-2t sharings of zero.
    pub(super) fn add_zero_sharing(
        &self,
        label: Label,
        purpose: Purpose,
        field: Field,
        output: &mut [u8],
    ) {
        match self.find_sharing(label, purpose) {
            Sharing::Keys(keys) => keys.add_zero_shares(field, label.to_stream(purpose), 0, output),
            Sharing::Shares(shares) => shares.add_to(field, output),
        }
    }

    /// Panics if a label of the stage has been used for another computation.
    pub(super) fn register_stage(
        &self,
        stage_index: u32,
        (opening_count, round_count): (usize, usize),
        stage: StageIdentity,
    ) {
        let opening_uses = (0..opening_count as u32)
            .flat_map(|index| [(index, Purpose::OpeningMask), (index, Purpose::OpeningZero)]);
        let mut registry = self.registry.lock();
        let zero_uses = (0..=round_count as u32).map(|index| (index, Purpose::CheckZero));
        for (index, purpose) in (opening_uses.chain(zero_uses)).chain([(0, Purpose::CheckMask)]) {
            let label = self.get_label(stage_index, index);
            let is_unique = registry.register_use(label, purpose, stage);
            assert!(
                is_unique,
                "{label:?} ({purpose:?}) is used for two purposes"
            );
        }
    }

    fn find_sharing(&self, label: Label, purpose: Purpose) -> Sharing<'_> {
        match label.attempt {
            Label::PREPARATION_ATTEMPT => Sharing::Keys(Cow::Borrowed(self.get_preparation_keys())),
            _ => self.source.find_sharing(label, purpose),
        }
    }
}

pub(super) enum Sharing<'a> {
    Keys(Cow<'a, PrssKeys>),
    Shares(ShareParts<'a>),
}

fn derive_plan_keys(keys: &PrssKeys, plan: PlanDigest) -> PrssKeys {
    keys.derive_keys(&encode_value(&("quorate job randomness v1", plan)))
}

fn derive_attempt_keys(plan_keys: &PrssKeys, attempt: Attempt) -> PrssKeys {
    plan_keys.derive_keys(&attempt.0.to_le_bytes())
}
