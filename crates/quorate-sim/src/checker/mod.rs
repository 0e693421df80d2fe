//! Tests a [`History`] against the promises, with one module per promise or invariant.

mod availability;
mod carried_inputs;
mod correct_output;
mod corrections;
mod durable_input;
mod follow_ups;
mod job_record;
mod privacy;
mod removed_banks;
mod resumption;
mod retention;
mod single_result;
mod status;
mod timeliness;
mod unique_mask;

use std::collections::BTreeMap;

use quorate_types::ids::{BankId, Digest};
use serde::Serialize;

use crate::history::{History, InputSeed};
use crate::list_variant::JobLists;
pub use job_record::{DueCause, find_due_causes, measure_job_times};
pub use resumption::RESUME_TIMEOUT;

/// Computes results in cleartext, independently of the product.
pub trait Oracle {
    /// Returns the digest of the correct output of `job` on exactly these `inputs`.
    fn compute_output(
        &self,
        job: &str,
        inputs: &BTreeMap<BankId, InputSeed>,
        lists: &JobLists,
    ) -> Digest;
}

/// A promise or invariant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub enum Property {
    /// P1: an output is correct or never released.
    CorrectOutput,
    /// P1: a job ID releases at most one result.
    SingleResult,
    /// P2: a saved input is durable at 2t+1 parties and is in the result.
    DurableInput,
    /// P3: with a responsive quorum, a job takes at most 3 times its no-fault time.
    Timeliness,
    /// P4: a job resumes from its committed layer within 30 seconds of quorum returning.
    Resumption,
    /// P5: parties hold no cleartext, and only recipients get a result.
    Privacy,
    /// One mask covers one value.
    UniqueMask,
    /// No party deletes what a retained job needs, or fails a job that has a result.
    Retention,
    /// A job that a status has shown as ended keeps its state and its end time.
    Status,
}

/// A violation of a property in a history.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, thiserror::Error)]
#[error("{property:?}: {description}")]
pub struct Violation {
    /// What was broken.
    pub property: Property,
    /// The job and the values that show it.
    pub description: String,
}

impl Violation {
    /// Returns whether a job has ended, but later than P4 allows.
    pub fn is_late_resumption(&self) -> bool {
        self.property == Property::Resumption
            && self.description.contains("was due and had a quorum")
    }
}

/// Runs all checkers. An empty result means that every promise was kept.
pub fn check_history(history: &History, oracle: &impl Oracle) -> Vec<Violation> {
    let jobs = job_record::collect_jobs(history);
    [
        (
            Property::CorrectOutput,
            correct_output::check_jobs(&jobs, oracle),
        ),
        (
            Property::CorrectOutput,
            corrections::check_jobs(history, &jobs),
        ),
        (Property::CorrectOutput, follow_ups::check_jobs(&jobs)),
        (
            Property::CorrectOutput,
            removed_banks::check_jobs(history, &jobs),
        ),
        (
            Property::CorrectOutput,
            carried_inputs::check_jobs(history, &jobs),
        ),
        (Property::SingleResult, single_result::check_jobs(&jobs)),
        (
            Property::DurableInput,
            durable_input::check_jobs(history, &jobs),
        ),
        (Property::Timeliness, timeliness::check_jobs(history, &jobs)),
        (Property::Resumption, resumption::check_jobs(history, &jobs)),
        (Property::Privacy, privacy::check_events(history)),
        (Property::UniqueMask, unique_mask::check_events(history)),
        (Property::Retention, retention::check_events(history, &jobs)),
        (Property::Status, status::check_events(history)),
    ]
    .into_iter()
    .flat_map(|(property, descriptions)| {
        descriptions.into_iter().map(move |description| Violation {
            property,
            description,
        })
    })
    .collect()
}
