//! What a bank signs into an input about follow-ups.

use std::time::Duration;

use quorate_circuit::Program;
use quorate_circuit::custom::{ListOperation, Operation};
use quorate_circuit::report::compute_gross_limit;
use quorate_math::Field;
use quorate_types::ids::Digest;
use quorate_types::time::Timestamp;
use serde::{Deserialize, Serialize};

use crate::limits::MAX_DURATION;
use crate::plan::InputRecord;
use crate::policy::{Policy, PolicyViolation, count_report_rows};
use crate::specification::JobInstance;

/// The part of [`crate::input_terms::InputTerms`] that allows follow-ups. Its policy limits each of them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FollowUpConsent {
    /// [`Policy::follow_up_window_seconds`].
    pub window_seconds: u32,
    /// [`Policy::max_follow_up_count`].
    pub max_count: u32,
    /// The rounding unit of the job that the input was submitted to, which every follow-up must have.
    pub rounding_unit_hundredths: u64,
    /// If the policy allows groups, the exclusive limit of the sum of the input's positive amounts, and of its negative
    /// ones. It does not depend on the amounts: [`crate::skip_flag::SkippedIds::exceeds_gross_limit`] tells the recipients whether it holds.
    pub gross_limit_hundredths: Option<u64>,
    /// [`Policy::programs`].
    pub programs: Vec<Digest>,
    /// In an input to a user's program, the digest of its declarations of inputs, which every follow-up must have.
    pub declarations: Option<Digest>,
    /// The number of rows of an input by ID. The parties read only as many as a program names, which would select a subset.
    pub row_count: Option<usize>,
}

/// Returns [`FollowUpConsent::row_count`].
fn count_input_rows(program: &Program) -> Option<usize> {
    match program {
        Program::Custom(program) => Some(program.get_list()?.get_content()?.row_count),
        _ => count_report_rows(program).map(|(row_count, _)| row_count),
    }
}

/// Returns [`FollowUpConsent::declarations`]. They determine the parts of each input and the ranges that it has proven.
fn digest_declarations(program: &Program) -> Option<Digest> {
    let Program::Custom(program) = program else {
        return None;
    };
    let operations = program.get_source().operations.iter();
    let inputs = operations.filter(|operation| {
        matches!(
            operation,
            Operation::Input(_) | Operation::List(ListOperation::Input(_))
        )
    });
    let declarations = (program.get_field() == Field::Binary, Vec::from_iter(inputs));
    (program.get_report_inputs().is_none())
        .then(|| Digest::from_value("quorate v6 input declarations", &declarations))
}

/// Returns the rounding unit of each report of `program`. A user's program rounds nothing.
fn list_rounding_units(program: &Program) -> Vec<u64> {
    match program {
        Program::Report(report) => vec![report.rounding_unit_hundredths],
        Program::ReportSet(set) => (set.reports.iter())
            .map(|report| report.parameters.rounding_unit_hundredths)
            .collect(),
        Program::Custom(_) => vec![1],
    }
}

impl FollowUpConsent {
    /// Returns the consent that `policy` gives in an input to `job`, which runs `program`.
    pub fn new(job: &JobInstance, program: &Program, policy: &Policy) -> Option<Self> {
        if !policy.allows_follow_ups() || job.get_specification().get_source().is_some() {
            return None;
        }
        Some(Self {
            window_seconds: policy.follow_up_window_seconds,
            max_count: policy.max_follow_up_count,
            rounding_unit_hundredths: list_rounding_units(program).into_iter().max()?,
            // The other half is left for limits, and for the banks that join a series.
            gross_limit_hundredths: (policy.allow_groups && !matches!(program, Program::Custom(_)))
                .then(|| compute_gross_limit(2 * job.get_specification().suppliers.len()) as u64),
            programs: (policy.programs.iter())
                .filter_map(|text| text.parse().ok())
                .collect(),
            declarations: digest_declarations(program),
            row_count: count_input_rows(program),
        })
    }

    /// Returns how long the input allows follow-ups, and how long each counts toward `max_count`.
    pub fn get_window(&self) -> Duration {
        Duration::from_secs(self.window_seconds.into()).min(MAX_DURATION)
    }

    /// Gives `policy` the keys that this consent was made from.
    pub(crate) fn restore_keys(&self, policy: &mut Policy) {
        policy.follow_up_window_seconds = self.window_seconds;
        policy.max_follow_up_count = self.max_count;
        (policy.programs).extend(self.programs.iter().map(Digest::to_string));
    }
}

impl InputRecord {
    /// Returns the bank's consent to follow-ups.
    pub fn get_consent(&self) -> Option<&FollowUpConsent> {
        self.get_terms()?.follow_ups.as_ref()
    }

    /// Returns the end of the input's window for follow-ups, if it has one.
    pub fn get_follow_up_deadline(&self) -> Option<Timestamp> {
        Some(self.committed_at + self.get_consent()?.get_window())
    }

    /// Checks the rules that apply only to a follow-up, which `job` is.
    pub(crate) fn check_follow_up(
        &self,
        job: &JobInstance,
        program: &Program,
    ) -> Result<(), PolicyViolation> {
        let consent = (self.get_consent())
            .filter(|_| self.get_follow_up_deadline() >= Some(job.definition.value.created_at))
            .ok_or(PolicyViolation::FollowUpWindow)?;
        let expected = consent.rounding_unit_hundredths;
        if list_rounding_units(program)
            .iter()
            .any(|&unit| unit != expected)
        {
            return Err(PolicyViolation::FollowUpRounding);
        }
        // A map between two lists has the length of each.
        let has_all_rows = self.find_changed_rows(job, program).is_some()
            || consent.row_count == count_input_rows(program);
        (has_all_rows && consent.declarations == digest_declarations(program))
            .then_some(())
            .ok_or(PolicyViolation::FollowUpInputs)
    }
}
