//! The party state machine, with no sockets, clock or disk.

pub mod action;
pub mod bundle;
pub mod content;
pub mod context;
pub mod dealing;
pub mod decided_plan;
pub mod directory;
pub mod engine;
pub mod entropy;
pub mod evaluation;
pub mod identity;
pub mod ids;
pub mod key_setup;
pub mod message;
pub mod party;
pub mod preparation;
mod read_retries;
pub mod register;
pub mod roster;
pub mod routing;
pub mod sealed_seeds;
pub mod sealing;
pub mod signed;
pub mod storage;
pub mod time;
pub mod transfer;
