//! The party process: event loop, compute pool and durable storage.
//!
//! One thread owns the protocol's `Host`. Sockets and TLS run on a tokio runtime, arithmetic on a
//! priority pool, and disk operations on the storage threads; all of them report to that thread.

mod bootstrap;
mod clock;
mod config;
mod copied_state;
mod data_loss;
mod epoch;
mod error;
mod event;
mod event_loop;
mod first_start;
mod handover_link;
mod layout;
mod listener;
mod member_files;
mod metrics;
mod monitoring;
mod pool;
mod process;
mod space_probe;
mod startup;
pub mod storage;
mod store_task;
mod upgrade;
mod usage;

pub use bootstrap::{bootstrap_party, create_first_store};
pub use config::{NodeConfig, validate_committee_size};
pub use data_loss::accept_data_loss;
pub use error::NodeError;
pub use process::{disable_core_dumps, disable_huge_pages};
pub use startup::run_party;
pub use upgrade::{build_executable_path, check_party, is_on_trial, run_check, select_executable};
