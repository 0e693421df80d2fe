//! The party state machine, with no sockets, clock or disk.

#![warn(unreachable_pub)]

pub mod action;
pub mod content;
mod context;
pub mod dealing;
pub mod decided_plan;
pub mod directory;
pub mod engine;
pub mod evaluation;
mod inputs;
mod job_order;
pub mod key_setup;
mod lazy_program;
pub mod message;
pub mod party;
mod peers;
mod preparation;
mod read_retries;
pub mod register;
mod retry;
mod runs;
mod service;
pub mod storage;
pub mod transfer;
