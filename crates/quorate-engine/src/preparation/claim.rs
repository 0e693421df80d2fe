//! What the parties agree on for one preparation, and what the engine gets of it.

use std::collections::BTreeMap;
use std::sync::Arc;

use quorate_api::content_id::ContentId;
use quorate_api::input_shares::InputShares;
use quorate_circuit::stage::InputId;
use quorate_component::context::Context;
use quorate_evaluation::dealing::select_absent_parties;
use quorate_evaluation::packed_bundle::PackedShares;
use quorate_math::SharingParameters;
use quorate_types::continuity::ContinuityValue;
use quorate_types::ids::{Digest, JobDigest, PartyId, PartySet, PlanDigest};
use serde::{Deserialize, Serialize};

/// Returns the parties that this party would name as absent in the first claim of an open job without inputs.
/// Any other job cannot wait for its claim before it deals.
pub fn find_absent_parties<Sink: ?Sized>(
    context: &Context<Sink>,
    parameters: SharingParameters,
) -> PartySet {
    match parameters.is_dealt {
        true => select_absent_parties(parameters, context.peers - context.responsive_peers),
        false => PartySet::default(),
    }
}

/// Names one dealer's bundle.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    pub(super) dealer: PartyId,
    /// With PRSS, the blob of all parties. With dealt randomness, the header, which is in each
    /// party's blob and has the digests of all shares, or else the nonce of a packed bundle.
    pub(super) content: ContentId,
}

impl Offer {
    /// Returns a short name. A dealer that has restarted can offer a bundle with another one.
    pub(super) fn get_fingerprint(&self) -> u64 {
        self.content.digest.to_prefix()
    }
}

/// The value of the register that gives one attempt of a job its preparation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    /// The attempt of the job.
    pub(super) attempt: u32,
    pub(super) generation: GenerationId,
    /// In ascending order of the dealers.
    pub(super) offers: Vec<Offer>,
    /// With dealt randomness, the parties that the segments of the job do not seed.
    pub absent_parties: PartySet,
}

/// Everything that a dealer's bundle is bound to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct GenerationId {
    pub job: JobDigest,
    /// See [`super::PreparedProgram::layout_digest`].
    pub layout_digest: Digest,
    /// The attempt for which the bundles were dealt.
    pub attempt: u32,
    pub key_epoch: u64,
    pub continuity: ContinuityValue,
    /// Above 1, the bundles are packed. The generations of one attempt compete for one register.
    pub lane_count: usize,
}

impl GenerationId {
    pub(crate) fn compute_digest(&self) -> Digest {
        Digest::from_value("quorate v2 generation", self)
    }
}

impl Claim {
    /// Returns the attempt whose register decides this claim.
    pub fn get_attempt(&self) -> u32 {
        self.attempt
    }

    /// Returns the key epoch that a plan needs in order to use this claim.
    pub fn get_key_epoch(&self) -> u64 {
        self.generation.key_epoch
    }

    pub(super) fn compute_id(&self, has_private_blobs: bool) -> PreparationId {
        PreparationId {
            digest: PlanDigest(Digest::from_value(
                "quorate v2 preparation",
                &(self.generation, &self.offers),
            )),
            dealers: match has_private_blobs {
                true => PartySet::with_all(self.offers.len()),
                false => self.offers.iter().map(|offer| offer.dealer).collect(),
            },
        }
    }
}

/// What the stages and the labels of an attempt depend on, besides the plan.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PreparationId {
    /// Covers the content of every bundle.
    pub digest: PlanDigest,
    /// The dealers as the program names them. With dealt randomness they are numbered from zero, so
    /// that the stages are known before the dealers are.
    pub dealers: PartySet,
}

/// This party's shares of all parts of the dealers' bundles.
pub(crate) type DealerInputs = BTreeMap<InputId, Arc<InputShares>>;

/// A decided preparation that this party may use.
#[derive(Clone)]
pub struct Preparation {
    /// The attempt that starts from it.
    pub attempt: u32,
    /// Its name.
    pub id: PreparationId,
    /// Only a plan that is bound to its job under this value may open anything with it.
    pub continuity: ContinuityValue,
    /// The epoch of the PRSS keys that compute it. Only a plan with this epoch can read its result.
    pub key_epoch: u64,
    /// Only a program with this [`super::PreparedProgram::layout_digest`] can read it.
    pub layout_digest: Digest,
    /// `None` while a bundle is missing, or the result of a packed preparation.
    pub inputs: Option<DealerInputs>,
    /// Whether they are being read from the spool.
    pub is_loading: bool,
    /// Present while this party can evaluate the stage of a packed preparation, and lacks its result.
    pub packed_shares: Option<Arc<PackedShares>>,
}
