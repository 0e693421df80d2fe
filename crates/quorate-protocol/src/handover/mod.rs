//! Passes the jobs of a roster epoch to its successor. `docs/design/epochs.md` describes the steps.
//!
//! A party is the [`HandoverSource`] of its successor and the [`HandoverTarget`] of its predecessor. Every
//! exchange starts at a new party, which repeats it, so the old parties store nothing but registers for it.

mod blobs;
mod inputs;
pub(crate) mod keys;
mod layers;
pub(crate) mod message;
mod outcomes;
pub(crate) mod predecessor;
mod results;
mod source;
mod target;

pub(crate) use self::message::{Envelope, HandoverMessage};
pub(crate) use self::source::HandoverSource;
pub(crate) use self::target::HandoverTarget;
