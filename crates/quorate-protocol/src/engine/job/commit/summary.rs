//! The record of a job whose result is committed.

use quorate_types::ids::{PartySet, PlanDigest};
use quorate_types::time::Timestamp;
use serde::{Deserialize, Serialize};

use crate::engine::progress::Position;
use crate::storage::RecordKey;

/// Returns the key of a job's [`Summary`]: the module's prefix, the format version and the plan.
pub(crate) fn get_summary_key(plan: PlanDigest) -> RecordKey {
    [&[b'e', 1], &plan.0.0[..]].concat()
}

/// The record of a job whose result is committed. It lets a party start without reading results.
#[derive(Serialize, Deserialize)]
pub(crate) struct Summary {
    pub position: Position,
    pub finished_at: Timestamp,
    pub committee: PartySet,
    pub handoff_counts: Vec<u32>,
}
