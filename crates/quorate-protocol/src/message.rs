//! Messages between parties.

use serde::{Deserialize, Serialize};

use crate::{directory, engine};

/// A message from one party to another.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    /// Registers, keys and replicated content.
    Directory(directory::Message),
    /// Job execution.
    Engine(engine::Message),
    /// Write-once registers.
    Register(crate::register::Message),
}
