//! Job execution: preparations, openings, snapshots, commit and handoff.

#![warn(unreachable_pub)]

mod dealer_timers;
pub mod decided_plan;
pub mod engine;
pub mod job_order;
pub mod lazy_program;
pub mod preparation;
pub mod spool;
