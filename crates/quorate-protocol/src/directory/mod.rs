//! Jobs from creation to deletion: specifications, input slots, plans and client requests.

use serde::{Deserialize, Serialize};

/// A directory message between parties.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {}

/// A request from a client.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {}

/// A response to a client.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Response {}

/// The output of a directory task.
pub enum TaskOutput {}
