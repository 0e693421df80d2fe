//! This party's shares of the banks' inputs.

mod coded_terms;
mod dealt;
mod dealt_headers;
mod groups;
mod masked;
mod opener;
mod reduction;
mod reshared;
mod retries;
mod share_repair;
mod sharing_check;
mod sums;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::ops::Deref;
use std::sync::Arc;

use bytes::Bytes;
use quorate_api::bundle::BundleError;
use quorate_api::coded_input::{CodedSum, CodedTerm};
use quorate_api::input_shares::InputShares;
use quorate_api::input_upload::ReceiverKeys;
use quorate_api::job_id::JobId;
use quorate_api::plan::{BundleId, InputRecord};
use quorate_api::specification::JobInstance;
use quorate_circuit::stage::InputId;
use quorate_component::retry::Backoff;
use quorate_transfer::content::Content;
use quorate_types::ids::{Digest, JobDigest, PartyId, PlanDigest};
use quorate_types::time::Timestamp;

pub(crate) use self::dealt::DealtInputs;
pub(crate) use self::dealt::PartId;
pub(crate) use self::groups::InputGroups;
pub(crate) use self::masked::MaskedInputs;
use self::reduction::RangeOutput;
pub use self::reduction::{ExchangeMessage, ReductionMessage};
pub(crate) use self::reduction::{Reductions, SumSource, describe_rows};
use self::reshared::Replacement;
pub use self::reshared::has_reshared_input;
pub(crate) use self::reshared::{PartDescriptor, ResharedInputs};
use self::share_repair::RepairOutput;
pub(crate) use self::share_repair::{Holders, RepairMessage, WINDOW_BYTES};
use self::sharing_check::ShareHash;
pub(crate) use self::sums::{InputSums, Sources, SummedGroup};
use crate::context::Context;
use crate::directory::Directory;

/// The inputs of a job that is not due are read after all other work.
const EARLY_PRIORITY: u64 = u64::MAX;

/// What waits for the shares of an input part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Consumer {
    /// The engine, for this plan.
    Engine(PlanDigest),
    /// The load with this number of the [`InputSums`].
    Sum(u64),
    /// The dealer that reshares this part to the next epoch.
    Dealer(PartId),
    /// The peers that need this party's sum of the coded inputs of this plan.
    Peers(PlanDigest),
    /// The exchange of the coded input with this header, which the next epoch needs.
    Single(Digest),
    /// The request with this number of the [`Reductions`].
    Reduction(u64),
}

/// What a party needs to open a stored input.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct SavedInput {
    pub bundle: BundleId,
    /// The job that it was submitted to.
    job: JobDigest,
}

impl SavedInput {
    /// Returns the input `record` in a slot of `job`.
    pub(crate) fn new(job: &JobInstance, record: &InputRecord) -> Self {
        Self {
            bundle: record.bundle.clone(),
            job: record.get_source_digest(job),
        }
    }
}

/// A request for one input part.
#[derive(Clone, Copy)]
pub struct InputRequest {
    pub consumer: Consumer,
    pub input: InputId,
    pub priority: u64,
    /// The delay before this attempt, which is zero for the first.
    pub(crate) backoff: Backoff,
}

/// The output of a task of an [`InputStore`].
pub enum InputOutput {
    /// The answer to an [`InputRequest`].
    Shares(Consumer, InputId, InputShares),
    /// The load whose input the task has applied to its sum, unless another task was first.
    AppliedTerm(Option<u64>),
    /// An input may have been corrupted in memory, so it is loaded again.
    Unopened(InputRequest, BundleError),
    ShareRepair(RepairOutput),
    /// The hash of this party's share of a part without a proof, for the check of this party or of a peer.
    ShareHash(PartyId, PartId, ShareHash),
    /// This party's encrypted share of a reshared part with its digest, unless it was corrupted in memory.
    Reshared(PartId, Replacement, Option<(Digest, Bytes)>),
    /// Like `Reshared`, for the sum with this ID of this job.
    ResharedSum(Digest, JobId, Replacement, Option<(Digest, Bytes)>),
    /// The answer to an [`InputRequest`] for a coded input.
    CodedTerm(Consumer, CodedTerm),
    /// The blob that this header names as this party's piece is intact, but contradicts the header's tags.
    WrongPiece(Digest, InputRequest),
    /// A complete sum that has coded inputs.
    SummedGroup(SummedGroup),
    /// The sum of the coded input with this header alone.
    SingleSum(Digest, Option<Arc<CodedSum>>),
    /// A step of the exchange with this ID, for the range of rows with this index.
    Range(Digest, u32, RangeOutput),
}

/// Derives shares from stored bundles: [`MaskedInputs`] with PRSS, [`DealtInputs`] otherwise. After a change of the
/// parties, [`ResharedInputs`] wraps either.
#[allow(unused_variables)]
pub(crate) trait InputStore: Send {
    /// Returns the store as what it is in an epoch that has a predecessor.
    fn get_reshared(&self) -> Option<&ResharedInputs> {
        None
    }

    fn get_reshared_mut(&mut self) -> Option<&mut ResharedInputs> {
        None
    }

    /// Returns the store of the explicit shares and the coded pieces that were submitted to this epoch.
    fn get_own_shares(&mut self) -> Option<&mut DealtInputs> {
        None
    }

    /// Returns the number of parts of the referenced `bundle`, once it is known.
    fn count_parts(&self, bundle: &BundleId) -> Option<usize> {
        Some(bundle.parts.len())
    }

    /// Returns what this `party` verifies uploads with.
    fn get_receiver_keys(&self, party: PartyId) -> ReceiverKeys;

    /// Starts to answer `request` from `input`, with [`InputOutput::Shares`].
    fn load_input(
        &mut self,
        context: &mut Context,
        content: &mut Content,
        input: &SavedInput,
        request: InputRequest,
    );

    /// Returns false if [`Self::load_input`] is known to need a peer for `bundle`.
    fn is_stored(&self, content: &Content, bundle: &BundleId) -> bool {
        let shares = self.list_share_blobs(bundle).unwrap_or_default();
        (bundle.iter_content().map(|id| id.digest).chain(shares))
            .all(|digest| content.is_stored(digest))
    }

    /// Returns the failed requests that must be loaded again.
    fn take_due_retries(&mut self, now: Timestamp) -> Vec<InputRequest> {
        Vec::new()
    }

    /// Drops the requests of `consumer`.
    fn cancel_requests(&mut self, consumer: Consumer);

    fn handle_run_ended(&mut self, plan: PlanDigest) {}

    fn handle_blob(
        &mut self,
        context: &mut Context,
        content: &mut Content,
        digest: Digest,
        data: &Bytes,
    );

    /// Handles that the blob `digest` has lost its last reference.
    fn handle_released(&mut self, context: &mut Context, content: &mut Content, digest: Digest) {}

    fn handle_computed(
        &mut self,
        context: &mut Context,
        content: &mut Content,
        output: InputOutput,
    );

    fn handle_message(
        &mut self,
        context: &mut Context,
        content: &mut Content,
        peer: PartyId,
        message: RepairMessage,
    ) {
    }

    fn handle_peer_returned(&mut self, context: &mut Context, peer: PartyId) {}

    fn handle_tick(&mut self, context: &mut Context, content: &mut Content, directory: &Directory) {
    }

    /// Repairs the shares that the engine waits for, those of the headers in `ranks`, and then all
    /// other shares that the party retains.
    fn find_missing_shares(
        &mut self,
        context: &mut Context,
        content: &mut Content,
        ranks: &BlobRanks,
    ) {
    }

    /// Repairs the oldest missing shares like those that a client waits for.
    fn expedite_repair(&mut self, now: Timestamp, content: &Content) {}

    /// Returns the blobs besides its own that hold this party's share of the referenced `bundle`, or
    /// `None` until they are known.
    fn list_share_blobs(&self, bundle: &BundleId) -> Option<Vec<Digest>> {
        Some(Vec::new())
    }

    /// Returns the blobs of the referenced `bundle` that this party must hold, and whether that is all of them.
    fn list_blobs(&self, content: &Content, bundle: &BundleId) -> (Vec<Digest>, bool) {
        let share_blobs = self.list_share_blobs(bundle);
        let blobs = (bundle.iter_content().map(|id| id.digest))
            .chain(share_blobs.iter().flatten().copied());
        (blobs.collect(), share_blobs.is_some())
    }

    /// Returns whether this party lacks a share of the input with this `header`, and too few responsive
    /// parties have theirs to restore it.
    fn is_unavailable(&self, header: Digest) -> bool {
        false
    }

    /// Returns whether too few parties hold their shares to restore the one in the missing `blob`.
    fn is_share_lost(&self, blob: Digest) -> bool {
        false
    }

    /// Discards the answers that [`Self::is_lost`] has counted for `header`.
    fn restart_loss_proof(&mut self, header: Digest) {}

    /// Returns whether at most t parties hold a share of some part of the input with this `header`.
    fn is_lost(&self, content: &Content, header: Digest) -> bool {
        false
    }
}

/// The input blobs that jobs may still read, with their order of repair. Computed on first use.
pub(crate) type BlobRanks<'a> = dyn Deref<Target = BTreeMap<Digest, u64>> + 'a;
