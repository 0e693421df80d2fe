//! The party state machine, with no sockets, clock or disk.

pub mod action;
pub mod context;
pub mod directory;
pub mod engine;
pub mod identity;
pub mod ids;
pub mod message;
pub mod roster;
pub mod sealing;
pub mod signed;
pub mod storage;
pub mod time;
