//! What every component of a party uses: its context, actions, failure detector and retries.

#![warn(unreachable_pub)]

pub mod action;
pub mod context;
pub mod peers;
pub mod retry;
pub mod spool;
pub mod storage;
