//! A bank's own rules for the jobs that it submits to.

mod comparison;

use quorate_circuit::Program;
use quorate_circuit::custom::ProgramList;
use quorate_circuit::report::ReportSet;
use quorate_types::roster::Roster;
use serde::{Deserialize, Serialize};

use crate::list_change::ListChange;
use crate::names::get_member_name;
use crate::specification::JobInstance;

const RISK_DESK_NAME: &str = "risk-desk";
/// The default of [`Policy::max_skipped_percent`] and of [`Policy::max_removed_percent`].
const DEFAULT_OMITTED_PERCENT: u8 = 1;

/// The `[policy]` table of a bank's `client.toml`. It is checked before any input leaves the bank.
/// An input to a series also carries it in its [`crate::input_terms::InputTerms`], which parties store.
///
/// The defaults refuse the jobs whose results, subtracted from each other, isolate a bank
/// (`journal/disclosure-defaults.md`).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Policy {
    /// [`Policy::VERSION`], or 0 in a file whose `min_bank_count` may be the number of banks that an earlier
    /// release wrote for all banks. It is not signed.
    #[serde(default)]
    pub version: u32,
    /// The members whose jobs the bank submits to.
    pub creators: Vec<String>,
    /// The members that may get results.
    pub recipients: Vec<String>,
    /// The largest number of rows that a report, or all reports of a set together, may ask for.
    pub max_top_count: usize,
    /// A lower limit than `max_top_count` for each single report.
    pub max_report_top_count: Option<usize>,
    /// Whether a report may release the totals of all counterparties, beyond `max_top_count`.
    pub allow_all_totals: bool,
    /// Whether a counterparty list, a report of a set or a program may have groups. Its author can use them to choose the
    /// counterparties that reach the top.
    pub allow_groups: bool,
    /// Whether a report of a set may rank only some rows, which its author chooses.
    pub allow_subsets: bool,
    /// Whether a report of a set may have limits, and a program may read numbers from the list. Its author can use them to choose the rows.
    pub allow_limits: bool,
    /// Whether a report floors each bank's net amounts at zero.
    pub floor: FloorRule,
    /// A job must fail with fewer banks than this; `None` means all banks. For a creator, it is
    /// the default of its single jobs. Every job fails with fewer than t+2.
    pub min_bank_count: Option<usize>,
    /// The longest time for which a series may carry the bank's input forward.
    pub max_input_age_seconds: Option<u64>,
    /// The currencies that a job may name. If empty, any currency and none are accepted.
    pub currencies: Vec<String>,
    /// The hexadecimal digests of the users' programs that the bank submits to. A digest covers the
    /// program's recipients, so `recipients` applies only to reports.
    pub programs: Vec<String>,
    /// The largest share of a file's distinct IDs that `skip_unknown` may skip. A list that omits more
    /// chooses the rows that reach the top.
    pub max_skipped_percent: u8,
    /// The largest share of an input's list that amendments may remove while the input is carried.
    pub max_removed_percent: u8,
    /// Whether an input may be carried to a list that has one of its counterparties in another group.
    pub allow_regrouping: bool,
    /// How long after its submission a restatement may reuse an input. With 0, none may.
    pub restatement_window_seconds: u32,
    /// A report must release only rows in which at least this many banks have a nonzero amount.
    pub min_holder_count: usize,
    /// How long after its submission a follow-up may use an input, and how long each follow-up counts toward
    /// `max_follow_up_count`. With 0, none may.
    pub follow_up_window_seconds: u32,
    /// The most follow-ups of one job, or of all occurrences of one series, within `follow_up_window_seconds`.
    pub max_follow_up_count: u32,
}

impl Default for Policy {
    fn default() -> Self {
        Self {
            version: Self::VERSION,
            creators: vec![RISK_DESK_NAME.to_owned()],
            recipients: vec![RISK_DESK_NAME.to_owned()],
            max_top_count: 1000,
            max_report_top_count: None,
            allow_all_totals: false,
            allow_groups: false,
            allow_subsets: false,
            allow_limits: false,
            floor: FloorRule::Never,
            min_bank_count: None,
            max_input_age_seconds: None,
            currencies: Vec::new(),
            programs: Vec::new(),
            max_skipped_percent: DEFAULT_OMITTED_PERCENT,
            max_removed_percent: DEFAULT_OMITTED_PERCENT,
            allow_regrouping: false,
            restatement_window_seconds: 0,
            min_holder_count: 0,
            follow_up_window_seconds: 0,
            max_follow_up_count: 0,
        }
    }
}

/// The values of [`Policy::floor`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum FloorRule {
    /// Reports add up signed amounts.
    Never,
    /// Reports floor the amounts.
    Always,
    /// Both kinds are accepted. Their difference is the sum of the negative amounts.
    Any,
}

/// The rule of a [`Policy`] that a job breaks.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PolicyViolation {
    /// See [`Policy::creators`].
    #[error("its creator {0} is not in `creators`")]
    Creator(String),
    /// See [`Policy::recipients`].
    #[error("its recipient {0} is not in `recipients`")]
    Recipient(String),
    /// The recipients cannot be checked.
    #[error("it names the unknown roster version {0}")]
    RosterVersion(u32),
    /// See [`Policy::max_top_count`].
    #[error("it asks for the top {0}, and `max_top_count` is {1}")]
    TopCount(usize, usize),
    /// See [`Policy::allow_all_totals`].
    #[error(
        "it asks for more rows than `max_top_count` and so for all totals, and `allow_all_totals` is false"
    )]
    AllTotals,
    /// See [`Policy::allow_groups`].
    #[error("its counterparty list has a group_id column, and `allow_groups` is false")]
    Groups,
    /// A report of a set needs the named permission.
    #[error("its report {0} has `{1}`, and `{2}` is false")]
    ReportOption(String, &'static str, &'static str),
    /// See [`Policy::max_top_count`].
    #[error("its reports have {0} rows together, and `max_top_count` is {1}")]
    SetRowCount(usize, usize),
    /// See [`Policy::max_report_top_count`].
    #[error(
        "it asks for the top {0} in one report, and `max_report_top_count` limits `max_top_count` to {1} per report"
    )]
    ReportTopCount(usize, usize),
    /// See [`Policy::floor`].
    #[error("it floors net amounts at zero, and `floor` is \"never\"")]
    Floored,
    /// See [`Policy::floor`].
    #[error("it does not floor net amounts at zero, and `floor` is \"always\"")]
    NotFloored,
    /// See [`Policy::min_holder_count`].
    #[error("its `min_holders` is {0}, and `min_holder_count` is {1}")]
    HolderCount(usize, usize),
    /// See [`crate::input_terms::InputTerms::holder_rule`].
    #[error("its `min_holders` was amended after the input was saved")]
    HolderRule,
    /// See [`Policy::min_bank_count`].
    #[error("it runs with {0} banks, and `min_bank_count` is {1}")]
    BankCount(usize, usize),
    /// See [`crate::specification::Specification::has_fixed_minimum`].
    #[error(
        "it runs with {0} banks also after others have joined, and `min_bank_count` is all banks"
    )]
    FixedBankCount(usize),
    /// See [`Policy::max_input_age_seconds`].
    #[error("it carries inputs forward for {0} s, and `max_input_age_seconds` is {1}")]
    InputAge(u64, u64),
    /// See [`Policy::currencies`].
    #[error("its currency is not in `currencies`")]
    Currency,
    /// See [`Policy::programs`].
    #[error("its program, with the digest {0}, is not in `programs` and has no other approval")]
    Program(String),
    /// A column that a user's program reads needs the named permission.
    #[error("its program reads the column {0} of the list, and `{1}` is false")]
    ListColumn(String, &'static str),
    /// See [`Policy::max_skipped_percent`].
    #[error("its list lacks {0} of the file's {1} IDs, and `max_skipped_percent` is {2}")]
    SkippedIds(usize, usize, u8),
    /// See [`Policy::max_removed_percent`].
    #[error(
        "its list lacks {0} of the input's {1} counterparties, and `max_removed_percent` is {2}"
    )]
    RemovedIds(usize, usize, u8),
    /// See [`crate::input_terms::InputTerms::max_rank`].
    #[error(
        "its rows and the removed counterparties reach rank {0} of the input's list, and `max_top_count` allows rank {1}"
    )]
    Rank(usize, usize),
    /// See [`Policy::allow_regrouping`].
    #[error(
        "its list has {0} of the input's counterparties in another group, and `allow_regrouping` is false"
    )]
    Regrouping(usize),
    /// See [`ListChange::has_group_totals`].
    #[error(
        "the input has only the totals of groups, and a report has `where` or lacks `group_by = \"group_id\"`"
    )]
    GroupTotals,
    /// See [`ListChange::inexact_count`].
    #[error(
        "the input has only the totals of groups, and the list splits or merges {0} of them, or removes some of their members"
    )]
    InexactTotals(usize),
    /// See [`crate::input_terms::RecipientApprovals`].
    #[error(
        "its recipient {0} was added by a change that this bank has not approved; run `quorate roster approve`"
    )]
    UnapprovedRecipient(String),
    /// The input predates both the amendment and signed policies.
    #[error("it is amended, and the input has no signed policy")]
    Unsigned,
    /// The bank has not consented to a restatement.
    #[error(
        "it is a restatement, which shows this bank's correction to its recipients; consent with --restate"
    )]
    Restatement,
    /// See [`Policy::follow_up_window_seconds`].
    #[error(
        "it is a follow-up, and `follow_up_window_seconds` or `max_follow_up_count` is 0, or that window has elapsed"
    )]
    FollowUpWindow,
    /// See [`crate::follow_up::FollowUpConsent::rounding_unit_hundredths`].
    #[error("its rounding differs from the `round_to` of the job that the input was submitted to")]
    FollowUpRounding,
    /// See [`crate::follow_up::FollowUpConsent::declarations`].
    #[error(
        "it does not declare the inputs, or the rows, of the job that the input was submitted to"
    )]
    FollowUpInputs,
}

/// Returns the number of rows of the input and of the result, unless `program` is a user's.
pub(crate) fn count_report_rows(program: &Program) -> Option<(usize, usize)> {
    match program {
        Program::Report(report) => Some((report.counterparty_count, report.get_result_row_count())),
        Program::ReportSet(set) => Some((set.counterparty_count, set.count_result_rows())),
        Program::Custom(_) => None,
    }
}

impl Policy {
    /// The current [`Self::version`].
    pub const VERSION: u32 = 2;

    /// Returns the policy of a local test cluster, which also accepts absent banks, floored amounts
    /// and any 30 reports of a set.
    pub fn new_for_local_cluster() -> Self {
        Self {
            allow_groups: true,
            allow_subsets: true,
            allow_limits: true,
            max_top_count: 30_000,
            max_report_top_count: Some(1000),
            floor: FloorRule::Any,
            min_bank_count: Some(0),
            ..Self::default()
        }
    }

    /// Returns whether an input under this policy may be used in follow-ups.
    pub fn allows_follow_ups(&self) -> bool {
        self.follow_up_window_seconds > 0 && self.max_follow_up_count > 0
    }

    /// Returns the policy with the current clients that changes have added to `roster` as further recipients.
    pub fn with_added_clients(mut self, roster: &Roster) -> Self {
        for name in roster
            .iter_links(0)
            .flat_map(|link| link.change.added_clients.keys())
        {
            if roster.find_by_name(name).is_some() && !self.recipients.contains(name) {
                self.recipients.push(name.clone());
            }
        }
        self
    }

    /// Returns the fewest inputs that a job with `supplier_count` suppliers must require.
    pub fn get_min_bank_count(&self, supplier_count: usize) -> usize {
        self.min_bank_count
            .map_or(supplier_count, |count| count.min(supplier_count))
    }

    /// Checks that a file with `id_count` distinct IDs may have `skipped_count` unlisted ones.
    pub fn check_skipped_ids(
        &self,
        skipped_count: usize,
        id_count: usize,
    ) -> Result<(), PolicyViolation> {
        let percent = self.max_skipped_percent;
        (100 * skipped_count <= usize::from(percent) * id_count)
            .then_some(())
            .ok_or(PolicyViolation::SkippedIds(
                skipped_count,
                id_count,
                percent,
            ))
    }

    /// Returns the highest rank number that the reports of one input to `program` may reach. Returns `None`
    /// if `max_top_count` covers the whole input, or if the policy lets the creator choose the rows.
    pub fn find_max_rank(&self, program: &Program) -> Option<usize> {
        let allows_choice = self.allow_all_totals
            || self.allow_groups
            || self.allow_subsets
            || self.allow_limits
            || self.max_skipped_percent.max(self.max_removed_percent) > DEFAULT_OMITTED_PERCENT;
        let (row_count, _) = count_report_rows(program).filter(|_| !allows_choice)?;
        (row_count > self.max_top_count).then_some(self.max_top_count)
    }

    /// Checks that an input may be carried across `change`.
    pub fn check_list_change(&self, change: &ListChange) -> Result<(), PolicyViolation> {
        let percent = self.max_removed_percent;
        if 100 * change.removed_count > usize::from(percent) * change.old_count {
            return Err(PolicyViolation::RemovedIds(
                change.removed_count,
                change.old_count,
                percent,
            ));
        }
        if change.regrouped_count > 0 && !self.allow_regrouping {
            return Err(PolicyViolation::Regrouping(change.regrouped_count));
        }
        Ok(())
    }

    /// Returns the first rule that `job` breaks, with its `program` and a list that `has_groups`.
    pub fn check_job(
        &self,
        roster: &Roster,
        job: &JobInstance,
        program: &Program,
        has_groups: bool,
    ) -> Result<(), PolicyViolation> {
        let specification = job.get_specification();
        if specification.roster_version > roster.get_version() {
            return Err(PolicyViolation::RosterVersion(specification.roster_version));
        }
        let creator = get_member_name(roster, job.definition.signer);
        if !self.creators.contains(&creator) {
            return Err(PolicyViolation::Creator(creator));
        }
        // A removed member gets no result.
        let mut recipients = (specification.recipients.iter())
            .filter_map(|entry| Some(roster.get_member(entry.member)?.name.clone()));
        if let Some(name) = recipients.find(|name| !self.recipients.contains(name))
            && !matches!(program, Program::Custom(_))
        {
            return Err(PolicyViolation::Recipient(name));
        }
        let bank_count = specification
            .min_bank_count
            .max(specification.get_min_fresh_count(roster.get_parameters().threshold));
        let min_bank_count = match (specification.get_source(), self.min_bank_count) {
            // The parties require all inputs of the source, which has none of the banks that were added later.
            (Some(_), None) => specification.min_bank_count,
            // Such a job needs no more inputs after banks have joined.
            (_, None) if specification.has_fixed_minimum => {
                return Err(PolicyViolation::FixedBankCount(bank_count));
            }
            (_, Some(count)) if specification.has_fixed_minimum => count,
            _ => self.get_min_bank_count(specification.suppliers.len()),
        };
        if bank_count < min_bank_count {
            return Err(PolicyViolation::BankCount(bank_count, min_bank_count));
        }
        if let (Some(series), Some(limit)) = (specification.series, self.max_input_age_seconds)
            && series.max_input_age.as_secs() > limit
        {
            return Err(PolicyViolation::InputAge(
                series.max_input_age.as_secs(),
                limit,
            ));
        }
        let is_listed = |currency: &String| self.currencies.contains(currency);
        if !self.currencies.is_empty() && !specification.currency.as_ref().is_some_and(is_listed) {
            return Err(PolicyViolation::Currency);
        }
        if !self.allow_groups && has_groups {
            return Err(PolicyViolation::Groups);
        }
        self.check_program(job, program)
    }

    fn check_program(&self, job: &JobInstance, program: &Program) -> Result<(), PolicyViolation> {
        let holder_count = program.get_holder_rule().map_or(0, |rule| rule.min_count);
        if holder_count < self.min_holder_count && !matches!(program, Program::Custom(_)) {
            return Err(PolicyViolation::HolderCount(
                holder_count,
                self.min_holder_count,
            ));
        }
        match program {
            Program::Custom(program) => {
                let digest = job.get_specification().get_program_digest();
                let is_approved = self
                    .programs
                    .iter()
                    .any(|listed| listed.parse().ok() == Some(digest));
                is_approved
                    .then_some(())
                    .ok_or_else(|| PolicyViolation::Program(digest.to_string()))?;
                (program.get_list()).map_or(Ok(()), |list| self.check_list_columns(list))
            }
            Program::ReportSet(set) => self.check_set(set),
            Program::Report(report) => {
                self.check_floor(report.is_floored)?;
                match self.check_top_count(report.top_count) {
                    Err(_) if report.has_all_rows() => self
                        .allow_all_totals
                        .then_some(())
                        .ok_or(PolicyViolation::AllTotals),
                    outcome => outcome,
                }
            }
        }
    }

    /// The digest of a program covers the names of the columns that it reads, but not their cells.
    fn check_list_columns(&self, list: &ProgramList) -> Result<(), PolicyViolation> {
        let groups = (list.iter_group_columns().filter(|_| !self.allow_groups))
            .map(|(name, _)| (name, "allow_groups"));
        let numbers = (list.iter_number_columns().filter(|_| !self.allow_limits))
            .map(|column| (column.name.as_str(), "allow_limits"));
        groups.chain(numbers).next().map_or(Ok(()), |(name, key)| {
            Err(PolicyViolation::ListColumn(name.to_owned(), key))
        })
    }

    fn check_floor(&self, is_floored: bool) -> Result<(), PolicyViolation> {
        match (self.floor, is_floored) {
            (FloorRule::Never, true) => Err(PolicyViolation::Floored),
            (FloorRule::Always, false) => Err(PolicyViolation::NotFloored),
            _ => Ok(()),
        }
    }

    fn check_top_count(&self, count: usize) -> Result<(), PolicyViolation> {
        match self.max_report_top_count {
            _ if count > self.max_top_count => {
                Err(PolicyViolation::TopCount(count, self.max_top_count))
            }
            Some(limit) if count > limit => Err(PolicyViolation::ReportTopCount(count, limit)),
            _ => Ok(()),
        }
    }

    fn check_set(&self, set: &ReportSet) -> Result<(), PolicyViolation> {
        self.check_floor(set.is_floored)?;
        let row_count = set.count_result_rows();
        if row_count > self.max_top_count {
            return Err(PolicyViolation::SetRowCount(row_count, self.max_top_count));
        }
        for report in &set.reports {
            self.check_top_count(report.parameters.get_result_row_count())?;
            let rules = [
                (
                    !report.filter.is_empty() && !self.allow_subsets,
                    "where",
                    "allow_subsets",
                ),
                (
                    report.group_column.is_some() && !self.allow_groups,
                    "group_by",
                    "allow_groups",
                ),
                (
                    report.limit_column.is_some() && !self.allow_limits,
                    "above",
                    "allow_limits",
                ),
            ];
            if let Some((_, option, key)) = rules.into_iter().find(|rule| rule.0) {
                return Err(PolicyViolation::ReportOption(
                    report.name.clone(),
                    option,
                    key,
                ));
            }
        }
        Ok(())
    }
}
