//! Upgrades one bank at a time: which executable runs, and when the process switches. See `docs/upgrades.md`.

mod driver;
mod launcher;
mod record_file;

pub(crate) use driver::{UpgradeDriver, UpgradeEvent};
pub use launcher::{build_executable_path, check_party, is_on_trial, run_check, select_executable};
pub(crate) use record_file::select_written_format;
