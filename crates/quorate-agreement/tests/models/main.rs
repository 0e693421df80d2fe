//! Models of the agreement rules that span several registers, or registers and stored data.
//!
//! `journal/receipt-votes.md` and `journal/roster-seal.md` state the rules and the abstractions.

mod acknowledgements;
mod activation;
mod cluster;
mod copies;
mod dropping_change;
mod evidence;
mod job;
mod job_checks;
#[path = "../../src/register/quorums.rs"]
mod quorums;
mod retirement;
mod seal;
mod search;
mod storage;
mod vote;
mod withdrawal;
