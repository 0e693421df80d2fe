//! The outputs of the engine's compute tasks.

use bytes::Bytes;
use quorate_types::ids::{Digest, JobDigest, PartyId, PartySet, PlanDigest};

use super::ResultShares;
use super::attempt::Attempt;
use super::certificate::CheckVote;
use super::dealt::{PoolOutput, RecoveryOutput};
use super::error::AttemptError;
use super::message::{Body, Piece};
use super::progress::Position;
use super::resources::ExecutionId;
use super::round::Evaluated;
use super::snapshot::CertifiedSnapshot;
use super::withheld::Withheld;
use crate::engine::context::Context;

/// The output of an engine task.
pub struct TaskOutput(pub(super) Box<Output>);

pub(crate) enum Output {
    /// For the job with this plan, which started the task in this attempt.
    Job(PlanDigest, Attempt, JobOutput),
    /// For the pool of the job with this digest.
    Pool(JobDigest, PoolOutput),
    /// The parties whose shares an audit has found wrong.
    Audit(PartySet),
}

pub(crate) enum JobOutput {
    /// A symbol or a value that this party has opened.
    Piece(Piece),
    Evaluation(ExecutionId, Result<Evaluated, AttemptError>),
    /// This party's share of the check of the stage before this layer.
    Vote(u32, Withheld<CheckVote>),
    /// A snapshot with its certificate, or `None` if the data of the source was invalid.
    Snapshot(SnapshotSource, Option<Box<CertifiedSnapshot>>),
    /// Whether the snapshot that a retry has kept in memory still matches its certificate.
    SnapshotCheck(Position, bool),
    /// The answer to a lagging peer, with the layer of its snapshot if it has one.
    Answer(PartyId, Option<u32>, Body, Bytes),
    Recovery(RecoveryOutput),
    /// The file of the last snapshot with this digest, and the shares in it.
    FinalSnapshot(Digest, Bytes, Option<ResultShares>),
    /// The shares of one view of the result, or of all views.
    Shares(Option<usize>, Result<ResultShares, AttemptError>),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum SnapshotSource {
    OwnExecution,
    /// The index of the slot.
    Disk(usize),
    Peer(PartyId),
    /// The spool has the result of a preparation.
    Spool,
}

/// Runs `run` off the event loop. The lowest `rank` runs first.
pub(crate) fn spawn_task(
    context: &mut Context,
    rank: u64,
    run: impl FnOnce() -> Output + Send + 'static,
) {
    context
        .outbox
        .spawn_task(rank, move || TaskOutput(Box::new(run())));
}
