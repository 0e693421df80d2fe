//! Job execution: openings, checkpoints, commit and handoff.

use serde::{Deserialize, Serialize};

/// An engine message between parties.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {}

/// The output of an engine task.
pub enum TaskOutput {}
