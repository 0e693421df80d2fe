//! Which release the parties run. `docs/upgrades.md` has the rules, and `journal/rolling-upgrades.md` their reasons.
//!
//! Parties of different releases exchange only the [`Request`] and the [`Report`]. Like the party's other logic, this
//! crate has no socket, clock or file.

mod coordinator;
mod decision;
mod message;
mod stamp;

pub use coordinator::{Coordinator, FormatVersions, PartyCondition};
pub use decision::{Decision, Observation, Trial};
pub use message::{ActivationRequest, Certificate, ReleaseRecord, Report, Request, Vote};
pub use stamp::{get_own_release, replace_stamp};

/// The version of the package.
pub type Release = semver::Version;
