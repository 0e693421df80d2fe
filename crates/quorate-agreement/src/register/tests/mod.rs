//! Scenario tests, a randomized test and a model of the registers.

mod closing_model;
mod continuity;
mod continuity_model;
mod copies;
mod formats;
mod late_voters;
mod model;
mod model_checks;
mod preemption;
mod proof_model;
mod randomized;
mod receipts;
mod recovery;
mod retention;
mod retirement_model;
mod seal;
mod slow_disks;
mod slow_link;
mod stopped_peer;
mod voting;
mod witnesses;
