//! Identifiers, time, keys and the roster, which parties, clients and the transport share.

pub mod continuity;
pub mod delivery;
pub mod entropy;
pub mod identity;
pub mod ids;
pub mod names;
pub mod roster;
pub mod sealing;
pub mod signed;
pub mod threshold;
pub mod time;
