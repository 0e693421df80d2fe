//! The party state machine, with no sockets, clock or disk.

#![warn(unreachable_pub)]

pub mod action;
mod context;
pub mod directory;
mod flag_keys;
mod handover;
pub mod host;
mod inputs;
mod inventory;
pub mod key_setup;
pub mod message;
mod migration;
pub mod party;
mod read_retries;
pub mod resharing;
pub mod results;
mod runs;
mod service;

pub use inputs::{ExchangeMessage, ReductionMessage, has_reshared_input};
