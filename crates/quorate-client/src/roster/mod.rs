//! Following the chain of rosters, and proposing and approving its next version.

pub(crate) mod chain;
pub(crate) mod changes;
pub(crate) mod consent;
pub(crate) mod fetcher;
pub(crate) mod options;
pub(crate) mod own_chain;
mod rotation;
pub(crate) mod status;
