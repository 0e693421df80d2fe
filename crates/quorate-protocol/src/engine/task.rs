//! The outputs of the engine's compute tasks.

use std::sync::Arc;

use bytes::Bytes;
use quorate_circuit::machine::BitShares;
use quorate_circuit::stage::Stage;
use quorate_math::{Field, SharingParameters};

use super::certificate::{CheckClaim, CheckVote};
use super::error::AttemptError;
use super::message::{LayerHeader, PieceKind};
use super::opening::OwnShares;
use super::progress::Mark;
use super::snapshot::{CertifiedSnapshot, Snapshot};
use super::stock::StockOutput;
use crate::evaluation::StageEvaluator;
use crate::ids::{Digest, PartyId, PartySet};

/// The output of an engine task.
pub struct TaskOutput(pub(super) Output);

pub enum Output {
    Job {
        plan: Digest,
        attempt: u32,
        output: JobOutput,
    },
    /// For the stock of the job with this digest.
    Stock(Digest, StockOutput),
    /// The parties whose shares an audit has found wrong.
    Audit(PartySet),
}

pub enum JobOutput {
    /// A symbol or a value that this party has opened.
    Piece {
        header: LayerHeader,
        kind: PieceKind,
        payload: Bytes,
    },
    Evaluation {
        execution_id: u64,
        outcome: Result<Evaluated, AttemptError>,
    },
    /// This party's share of a check.
    Vote { claim: CheckClaim, vote: CheckVote },
    /// A snapshot with its certificate, or `None` if the data of `source` was invalid.
    Snapshot {
        source: SnapshotSource,
        snapshot: Option<CertifiedSnapshot>,
    },
    /// The snapshot with this party's masks, or `None` if they do not match its certificate.
    Completed(Mark, Option<CertifiedSnapshot>),
    Release {
        /// The view and the token.
        request: (usize, u64),
        attempt: u32,
        shares: Result<(Field, Vec<u8>), AttemptError>,
    },
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum SnapshotSource {
    OwnExecution,
    /// The index of the slot.
    Disk(usize),
    Peer(PartyId),
}

pub enum Evaluated {
    /// The stage after the execution's base snapshot.
    Stage(Arc<Stage>, StageCosts),
    /// The evaluator waits for the value of `header`.
    Round {
        evaluator: Box<StageEvaluator>,
        header: LayerHeader,
        shares: Option<OwnShares>,
    },
    /// The stage is complete. `next_stage` is `None` if the snapshot is the result.
    Checkpoint {
        evaluator: Box<StageEvaluator>,
        snapshot: Arc<Snapshot>,
        next_stage: Option<(Arc<Stage>, StageCosts)>,
    },
}

/// What scheduling needs to know about a stage. Computing it is too slow for the event loop.
#[derive(Default)]
pub struct StageCosts {
    /// The size of all opened values.
    pub size_bytes: usize,
    /// For each round, and for the end of the stage, the peak memory from there on.
    pub memory_bytes: Vec<usize>,
}

impl StageCosts {
    pub fn from_stage(stage: &Stage, parameters: SharingParameters) -> Self {
        let bit_shares = if parameters.is_dealt {
            BitShares::Bytes
        } else {
            BitShares::Subfield
        };
        let rounds = 0..stage.get_round_count();
        let mut memory_bytes = stage.estimate_remaining_memory_bytes(bit_shares);
        // A malformed stage has no estimate. It is admitted, and its evaluator reports the cause.
        memory_bytes.resize(rounds.len() + 1, 0);
        Self {
            size_bytes: rounds.map(|round| stage.get_round_size_bytes(round)).sum(),
            memory_bytes,
        }
    }
}
