//! A seeded simulator, and checkers that test a history against the five promises.
//!
//! A [`Simulation`] runs the production party and client code under a simulated clock, network and
//! disk. A [`Scenario`] derives a whole run from one seed. [`history`], [`checker`] and [`oracle`]
//! do not depend on the simulator, and also serve tests with real processes.

mod action_digest;
pub mod altered_client;
mod archive_phase;
mod channel;
pub mod checker;
mod client_runtime;
mod config;
mod corrections;
mod corruption;
mod deletions;
mod disk;
mod event;
mod fault;
mod follow_ups;
pub mod history;
mod late_inputs;
mod layout;
mod link;
pub mod list_variant;
pub mod members;
mod needed_data;
mod network;
mod observer;
pub mod oracle;
pub mod party_changes;
pub mod planted;
mod process;
pub mod random_program;
pub mod report_set;
mod rollback;
mod scenario;
mod schedule;
mod script;
mod simulation;
mod slow_reads;
mod slow_uplinks;
mod status_reads;
mod stored_blobs;
mod workload;

pub use action_digest::ActionDigest;
pub use config::{ClusterConfig, PlantedBug};
pub use fault::FaultId;
pub use follow_ups::MAX_FOLLOW_UP_COUNT;
pub use late_inputs::FIRST_LATE_INPUT_SEED;
pub use needed_data::JobContent;
pub use rollback::Rollback;
pub use scenario::{
    FIRST_CHUNKED_SEED, FIRST_CODED_SEED, FIRST_DEALT_SEED, FIRST_EPOCH_SEED,
    FIRST_MANY_BANKS_SEED, FIRST_PACKED_SEED, FIRST_PROGRAM_SEED, FIRST_SLOW_READ_SEED, Scenario,
};
pub use schedule::ScheduledFault;
pub use script::{JobScript, SubmissionScript};
pub use simulation::{RunError, Simulation};
