//! Follow-ups, which are jobs on the inputs of a finished one. `docs/follow-ups.md` has the rules.

mod budget;
mod consent;
#[cfg(test)]
mod model;

use std::time::Duration;

use quorate_circuit::ProgramError;
use quorate_circuit::custom::CustomProgram;
use quorate_types::ids::{BankId, BankSet, Digest, MemberId};
use quorate_types::names::summarize_banks;
use quorate_types::roster::Roster;
use quorate_types::time::Timestamp;
use serde::{Deserialize, Serialize};

pub use self::budget::{BudgetEntry, FollowUpAllowance, SpentBudget};
pub use self::consent::FollowUpConsent;
use crate::job_id::JobId;
use crate::names::{get_bank_names, get_member_name};
use crate::plan::{InputRecord, Plan};
use crate::policy::PolicyViolation;
use crate::specification::{KeptOptions, Origin, Specification};

/// A follow-up is due at once. Its deadline only ends the wait for an input that a change of the parties has not moved.
const DEADLINE: Duration = Duration::from_secs(60);

/// What a follow-up states of its source, so that the budget can be checked after the source is archived.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FollowUp {
    /// The job or occurrence whose inputs it uses.
    pub source: JobId,
    /// The banks that the source includes.
    pub banks: BankSet,
    /// The digest of the holder rules and the rounding units of their inputs.
    pub rules: Digest,
    /// When the last of those inputs was saved.
    pub saved_at: Timestamp,
    /// The longest of their windows.
    pub max_window: Duration,
    /// Whether they were submitted to a report or a set, and so have no range proofs.
    pub has_report_inputs: bool,
}

impl FollowUp {
    /// Returns `program` for the inputs of the source, of which it must read all and need no other.
    pub(crate) fn adapt_program(
        &self,
        program: CustomProgram,
        suppliers: &BankSet,
    ) -> Result<CustomProgram, ProgramError> {
        if !self.banks.iter().all(|bank| suppliers.contains(bank)) {
            let cause = format!("it has no input for a bank that {} includes", self.source);
            return Err(ProgramError::InvalidParameters(cause));
        }
        program.require_inputs(|bank| self.banks.contains(BankId::from_index(bank)))?;
        match self.has_report_inputs {
            true => program.for_report_inputs(),
            false => Ok(program),
        }
    }
}

/// The rule that refuses a follow-up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum FollowUpRefusal {
    /// The source has no result, or not yet.
    #[error("it has not finished")]
    Unfinished,
    /// Its results differ from those of another job by one bank's correction, or it has no inputs of its own.
    #[error("it is a restatement or a follow-up")]
    DerivedSource,
    /// These banks have signed no consent.
    #[error("`follow_up_window_seconds` or `max_follow_up_count` is 0 for the inputs of {}", summarize_banks(.0))]
    NoConsent(Vec<String>),
    /// The windows of these banks have ended.
    #[error("`follow_up_window_seconds` has elapsed for the inputs of {}", summarize_banks(.0))]
    Window(Vec<String>),
    /// The budgets of these banks are spent.
    #[error(
        "the budget is spent: the follow-ups within the last `follow_up_window_seconds` have reached `max_follow_up_count` of {}",
        summarize_banks(.0)
    )]
    Budget(Vec<String>),
    /// The difference to a follow-up of this job would be the amounts of a few banks.
    #[error(
        "it includes other banks than {0}, which had a follow-up within `follow_up_window_seconds` of these inputs"
    )]
    OtherBanks(JobId),
    /// The difference to a follow-up of this job would undo a rounding, or count holders.
    #[error(
        "it has another `round_to` or `min_holders` than {0}, which had a follow-up within `follow_up_window_seconds` of these inputs"
    )]
    OtherRules(JobId),
    /// A source with other banks or rules has had follow-ups after this one.
    #[error(
        "its inputs predate a change of the banks, of `round_to` or of `min_holders` between the follow-ups of its series"
    )]
    Superseded,
    /// The inputs of these banks no longer count.
    #[error("it includes the removed {}", summarize_banks(.0))]
    RemovedBanks(Vec<String>),
    /// These banks had not approved a change of the parties when the old ones erased their shares.
    #[error("a change of the parties has dropped the inputs of {}", summarize_banks(.0))]
    DroppedInputs(Vec<String>),
    /// The limits that the banks have signed do not rule out an overflow in this report.
    #[error("its inputs were not checked for groups as large as those of report {0}")]
    LargeGroups(String),
    /// The policy in an input excludes the follow-up.
    #[error("the input of {bank} refuses the follow-up: {cause}")]
    Policy {
        /// The first such bank.
        bank: String,
        /// The rule that the follow-up breaks.
        cause: String,
    },
}

impl Specification {
    /// Returns what the job states of its source, if it is a follow-up.
    pub fn get_follow_up(&self) -> Option<&FollowUp> {
        match &self.origin {
            Origin::FollowUp(follow_up) => Some(follow_up),
            _ => None,
        }
    }

    /// Returns the job whose inputs a restatement or a follow-up takes.
    pub fn get_source(&self) -> Option<&JobId> {
        match &self.origin {
            Origin::Restatement(restatement) => Some(&restatement.source),
            Origin::FollowUp(follow_up) => Some(&follow_up.source),
            Origin::Creation | Origin::Amendment(_) => None,
        }
    }
}

impl Plan {
    /// Returns `specification` as a follow-up of this plan. Only its ID, program, recipients and roster remain.
    pub fn build_follow_up(&self, specification: Specification) -> Specification {
        let (source, banks) = (self.job.get_specification(), self.get_included_banks());
        Specification {
            counterparties: source.counterparties,
            list_columns: source.list_columns,
            deadline: DEADLINE,
            min_bank_count: banks.len(),
            has_fixed_minimum: false,
            currency: source.currency.clone(),
            as_of: self.job.get_as_of_time(),
            series: None,
            waits_for_deadline: false,
            has_signed_slots: true,
            has_coded_inputs: source.has_coded_inputs,
            origin: Origin::FollowUp(self.describe_source()),
            kept_options: KeptOptions::default(),
            ..specification
        }
    }

    /// Returns what a follow-up of this plan states of it.
    pub fn describe_source(&self) -> FollowUp {
        let records = || self.inputs.iter().flatten();
        let mut rules = Vec::from_iter(records().filter_map(|record| {
            let min_holder_count = record.get_terms()?.holder_rule.map(|rule| rule.min_count);
            Some((
                min_holder_count,
                record.get_consent()?.rounding_unit_hundredths,
            ))
        }));
        rules.dedup();
        let windows = records().filter_map(|record| Some(record.get_consent()?.get_window()));
        FollowUp {
            source: self.job.get_id(),
            banks: BankSet::from_indices(self.get_included_banks()),
            rules: Digest::from_value("quorate v6 follow-up rules", &rules),
            saved_at: (records().map(|record| record.committed_at).max()).unwrap_or_default(),
            max_window: windows.max().unwrap_or_default(),
            has_report_inputs: (records().filter_map(InputRecord::get_consent))
                .any(|consent| consent.declarations.is_none()),
        }
    }

    /// Returns until when every input allows follow-ups, if this plan can be their source.
    pub fn get_follow_up_deadline(&self) -> Option<Timestamp> {
        let records = self.inputs.iter().flatten();
        (records.map(InputRecord::get_follow_up_deadline).min()?)
            .filter(|_| self.job.get_specification().get_source().is_none())
    }

    /// Checks that this plan can be the source of a follow-up at `time`, apart from the budget.
    pub fn check_source(&self, roster: &Roster, time: Timestamp) -> Result<(), FollowUpRefusal> {
        if self.job.get_specification().get_source().is_some() {
            return Err(FollowUpRefusal::DerivedSource);
        }
        self.refuse_banks(roster, FollowUpRefusal::NoConsent, |_, record| {
            record.get_consent().is_none()
        })?;
        self.refuse_banks(roster, FollowUpRefusal::Window, |_, record| {
            record.get_follow_up_deadline() < Some(time)
        })
    }

    /// Checks that `roster` still has every bank that this plan includes.
    pub fn check_banks(&self, roster: &Roster) -> Result<(), FollowUpRefusal> {
        self.refuse_banks(roster, FollowUpRefusal::RemovedBanks, |bank, _| {
            roster.is_bank_removed(BankId::from_index(bank))
        })
    }

    /// Checks that every input accepts follow-ups of `creator`.
    pub fn check_creator(&self, roster: &Roster, creator: MemberId) -> Result<(), FollowUpRefusal> {
        let name = get_member_name(roster, creator);
        let build_refusal = |mut banks: Vec<String>| FollowUpRefusal::Policy {
            bank: banks.swap_remove(0),
            cause: PolicyViolation::Creator(name.clone()).to_string(),
        };
        self.refuse_banks(roster, build_refusal, |_, record| {
            (record.get_terms()).is_none_or(|terms| !terms.policy.creators.contains(&name))
        })
    }

    /// Returns the refusal that names the banks whose index and input `is_refusing` selects, if there are any.
    pub fn refuse_banks(
        &self,
        roster: &Roster,
        build_refusal: impl FnOnce(Vec<String>) -> FollowUpRefusal,
        is_refusing: impl Fn(usize, &InputRecord) -> bool,
    ) -> Result<(), FollowUpRefusal> {
        let banks = (self.inputs.iter().enumerate())
            .filter_map(|(bank, input)| is_refusing(bank, input.as_ref()?).then_some(bank));
        match get_bank_names(roster, banks) {
            names if names.is_empty() => Ok(()),
            names => Err(build_refusal(names)),
        }
    }
}
