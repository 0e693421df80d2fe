//! What a job computes, for whom and when.

mod encoding;
mod kept_options;
mod members;
mod origin;
mod reports;
mod series;

use std::collections::BTreeSet;
use std::time::Duration;

use quorate_circuit::Program;
use quorate_circuit::custom::CustomProgram;
use quorate_circuit::report::ReportView;
use quorate_types::ids::{BankId, BankSet, Digest, JobDigest, MemberId, encode_value};
use quorate_types::names::summarize_banks;
use quorate_types::roster::Roster;
use quorate_types::signed::{Signable, Signed};
use quorate_types::time::Timestamp;
use serde::{Deserialize, Serialize};

use self::encoding::EncodedSpecification;
pub use self::kept_options::KeptOptions;
pub use self::origin::{Amendment, Origin, Restatement};
pub use self::reports::{decode_table, get_table_id};
use self::series::Alignment;
pub use self::series::Series;
use crate::content_id::ContentId;
use crate::job_id::{JobId, NAME_RANK_COUNT};
use crate::limits::{
    MAX_COUNTERPARTY_LIST_BYTES, MAX_DURATION, MAX_PROGRAM_BYTES, MAX_RECIPIENT_COUNT, MIN_PERIOD,
};
use crate::names::{get_bank_name, get_member_name, list_current_banks};

/// The parameters of a job. Creating a job again with an equal specification is a success.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedSpecification", into = "EncodedSpecification")]
pub struct Specification {
    /// The name of the job or series, without an occurrence.
    pub id: JobId,
    /// The postcard encoding of the [`Program`].
    pub program: ContentId,
    /// Whether a user's program runs as [`CustomProgram::to_filtered`]. The choice is not part of the
    /// program, whose digest banks approve. A report has its algorithm in its parameters.
    pub is_filtered_first: bool,
    /// For a user's program over a list, its [`compute_program_digest`], which no amendment changes.
    pub list_program: Option<Digest>,
    /// The counterparty list, which parties store and never interpret.
    pub counterparties: Option<ContentId>,
    /// The further columns of the list of a report set, which only the creators of follow-ups and reviewing members read.
    pub list_columns: Option<ContentId>,
    /// The only members that get the result.
    pub recipients: Vec<Recipient>,
    /// The version of the roster that the creator used.
    pub roster_version: u32,
    /// The banks of that version that have an input in the program. For a report, those are all banks.
    pub suppliers: BankSet,
    /// The time from the opening of the job to its deadline.
    pub deadline: Duration,
    /// The job fails with fewer inputs, carried ones included. See [`Self::get_required_count`].
    pub min_bank_count: usize,
    /// Whether `min_bank_count` does not mean all banks, although removals have left no more suppliers.
    pub has_fixed_minimum: bool,
    /// The ISO 4217 code of all amounts.
    pub currency: Option<String>,
    /// The time that the amounts refer to. In a series it advances by one period per period, from the
    /// one that begins at its start time, or else from the first.
    pub as_of: Option<Timestamp>,
    /// Makes the job recur.
    pub series: Option<Series>,
    /// Whether the job stays open until its deadline, also after every bank has submitted.
    pub waits_for_deadline: bool,
    /// Whether every input and confirmation in the slots has the bank's signature on [`crate::statement::SlotProposed`].
    /// Those that releases up to 0.4.0 decided have none, so a party cannot demand it in their jobs.
    pub has_signed_slots: bool,
    /// Whether the banks' clients upload [`crate::coded_input`]s. It has no effect on a user's program.
    pub has_coded_inputs: bool,
    /// Where the specification comes from.
    pub origin: Origin,
    /// What an amendment needs to keep the options that it omits.
    pub kept_options: KeptOptions,
}

/// A member that gets the result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recipient {
    /// The member.
    pub member: MemberId,
    /// The index of the program's view that it gets.
    pub view: usize,
}

/// A specification with its creation time. The creator signs it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Definition {
    /// The parameters.
    pub specification: Specification,
    /// When the job, or the first occurrence, opens, unless the series starts later.
    pub created_at: Timestamp,
}

impl Signable for Definition {
    const CONTEXT: &'static str = "quorate v1 job definition";
}

/// One job: a definition and, for a series, one of its occurrences.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobInstance {
    /// The definition, signed by the creator.
    pub definition: Signed<Definition>,
    /// The one-based number of the occurrence.
    pub occurrence: Option<u32>,
}

/// Why a specification is refused.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum SpecificationError {
    /// The ID names an occurrence.
    #[error("the ID of a new job cannot contain '@'")]
    OccurrenceId,
    /// A blob is too large.
    #[error("the {name} has {size_bytes} bytes; the limit is {limit_bytes}")]
    TooLarge {
        /// What the blob holds.
        name: String,
        /// Its size.
        size_bytes: u64,
        /// The limit.
        limit_bytes: u64,
    },
    /// The recipients are not distinct members.
    #[error("expected 1 to {MAX_RECIPIENT_COUNT} distinct recipients from the roster")]
    Recipients,
    /// A recipient is assigned a view that it may not get.
    #[error("recipient {0} is not entitled to its view of the result")]
    View(String),
    /// A duration is out of range.
    #[error("the deadline, period and maximum input age must not exceed 366 days")]
    DurationTooLong,
    /// The deadline is zero.
    #[error("the deadline must be greater than zero")]
    ZeroDeadline,
    /// Occurrences would overlap or be too frequent.
    #[error("the period of a series must be at least 1 s and at least its deadline")]
    Period,
    /// The job could never run.
    #[error("the minimum of {0} banks exceeds the number of banks that have an input")]
    BankCount(usize),
    /// The currency is not three capital letters.
    #[error("the currency must be an ISO 4217 code of three capital letters")]
    Currency,
    /// The program does not decode or validate.
    #[error("the program is refused: {0}")]
    Program(String),
    /// The first occurrence would open too late.
    #[error("a series must start within 366 days")]
    StartTooLate,
    /// An amendment changes what saved inputs rely on.
    #[error(
        "an amendment cannot change the schedule, the currency, the as-of time or the kind of inputs"
    )]
    FixedField,
    /// The roster has no such version.
    #[error("the roster has no version {0}")]
    RosterVersion(u32),
}

impl Specification {
    /// Returns the blobs that the specification names.
    pub fn iter_content(&self) -> impl Iterator<Item = ContentId> + use<> {
        std::iter::once(self.program)
            .chain(self.counterparties)
            .chain(self.list_columns)
    }

    /// Returns the digest by which a bank approves the program.
    pub fn get_program_digest(&self) -> Digest {
        self.list_program.unwrap_or(self.program.digest)
    }

    /// Returns the view that `member` gets, if it is a recipient.
    pub fn find_view(&self, member: MemberId) -> Option<usize> {
        let mut recipients = self.recipients.iter();
        Some(recipients.find(|entry| entry.member == member)?.view)
    }

    /// Returns the number of fresh inputs below which the job fails: t+2, or all suppliers if
    /// there are fewer.
    pub fn get_min_fresh_count(&self, threshold: usize) -> usize {
        self.suppliers.len().min(threshold + 2)
    }

    /// Returns whether `requested` has the options that this specification was created with.
    pub fn is_repeated_by(&self, requested: &Self) -> bool {
        if !self.kept_options.is_repeated_by(&requested.kept_options) {
            return false;
        }
        // A client of another version may have chosen other stages for the same program.
        let requested = &Self {
            is_filtered_first: self.is_filtered_first,
            has_signed_slots: self.has_signed_slots,
            has_coded_inputs: self.has_coded_inputs,
            kept_options: self.kept_options.clone(),
            // Releases up to 0.5.0 stored none.
            list_columns: self.list_columns.and(requested.list_columns),
            ..requested.clone()
        };
        let mut upgraded = self.clone();
        // The default alignment of release 0.1.0 stands for the current default.
        if let Some(series) = &mut upgraded.series
            && series.alignment == Alignment::Creation
        {
            series.alignment = Alignment::Clock;
        }
        [self, &upgraded].contains(&requested)
    }

    /// Checks everything that does not need the program's content.
    pub fn validate_fields(&self, roster: &Roster) -> Result<(), SpecificationError> {
        let ensure = |condition: bool, error| if condition { Ok(()) } else { Err(error) };
        let roster = &self.find_roster(roster)?;
        let has_no_occurrence = self.id == self.id.with_occurrence(None);
        ensure(has_no_occurrence, SpecificationError::OccurrenceId)?;
        check_size("program", self.program, MAX_PROGRAM_BYTES)?;
        if let Some(list) = self.counterparties {
            check_size("counterparty list", list, MAX_COUNTERPARTY_LIST_BYTES)?;
        }
        if let Some(columns) = self.list_columns {
            check_size(
                "table of the list's columns",
                columns,
                MAX_COUNTERPARTY_LIST_BYTES,
            )?;
        }
        self.kept_options.validate_sizes()?;
        let mut members = BTreeSet::new();
        let has_valid_recipients = (1..=MAX_RECIPIENT_COUNT).contains(&self.recipients.len())
            && (self.recipients.iter()).all(|entry| {
                roster.get_name(entry.member).is_some() && members.insert(entry.member)
            });
        ensure(has_valid_recipients, SpecificationError::Recipients)?;
        ensure(!self.deadline.is_zero(), SpecificationError::ZeroDeadline)?;
        let mut longest = self.deadline;
        if let Some(series) = self.series {
            let is_valid = series.period >= MIN_PERIOD.max(self.deadline);
            ensure(is_valid, SpecificationError::Period)?;
            longest = series.period.max(series.max_input_age);
        }
        ensure(longest <= MAX_DURATION, SpecificationError::DurationTooLong)?;
        ensure(
            self.min_bank_count <= (&self.suppliers & &roster.get_banks()).len()
                || (self.has_fixed_minimum && self.follows_roster()),
            SpecificationError::BankCount(self.min_bank_count),
        )?;
        let is_code =
            |code: &String| code.len() == 3 && code.bytes().all(|byte| byte.is_ascii_uppercase());
        ensure(
            self.currency.iter().all(is_code),
            SpecificationError::Currency,
        )
    }

    /// Decodes and validates the content that [`Self::program`] names, with the recipients' views.
    pub fn decode_program(
        &self,
        roster: &Roster,
        data: &[u8],
    ) -> Result<Program, SpecificationError> {
        let first_cluster = self.find_selection_cluster(roster);
        let (cluster, roster) = (roster.get_parameters(), &self.find_roster(roster)?);
        let mut program: Program = postcard::from_bytes(data).map_err(|error| {
            SpecificationError::Program(
                find_validation_error(data).unwrap_or_else(|| error.to_string()),
            )
        })?;
        reports::adapt_program(&mut program, first_cluster, cluster);
        program
            .validate_parameters()
            .map_err(|error| SpecificationError::Program(error.to_string()))?;
        if let Program::Custom(custom) = &mut program {
            assign_bank_indices(custom, roster)?;
            if let Some(follow_up) = self.get_follow_up() {
                *custom = (follow_up.adapt_program(custom.clone(), &self.suppliers))
                    .map_err(|error| SpecificationError::Program(error.to_string()))?;
            }
        }
        self.check_list_program(&program)?;
        if let Program::ReportSet(set) = &program {
            (set.reports.iter()).try_for_each(|report| self.check_report(roster, report))?;
        }
        if self.suppliers != find_suppliers(&program, roster) {
            let cause = "the banks with an input are not those of the specification";
            return Err(SpecificationError::Program(cause.to_owned()));
        }
        for recipient in &self.recipients {
            if !is_view_allowed(&program, roster, recipient) {
                let name = get_member_name(roster, recipient.member);
                return Err(SpecificationError::View(name));
            }
        }
        self.select_stages(program)
    }

    /// Checks that a user's program has a list and [`Self::list_program`] exactly if it is over a list.
    fn check_list_program(&self, program: &Program) -> Result<(), SpecificationError> {
        let cause = match program {
            _ if self.list_program != find_list_program(program) => {
                "its digest is not that of the specification"
            }
            Program::Custom(custom) => match (custom.get_list(), self.counterparties) {
                (Some(list), Some(_)) if list.get_content().is_some() => return Ok(()),
                (Some(_), _) => "it has inputs by ID, and needs a counterparty list",
                (None, Some(_)) => "its inputs are positional, so it takes no counterparty list",
                (None, None) => return Ok(()),
            },
            _ => return Ok(()),
        };
        Err(SpecificationError::Program(cause.to_owned()))
    }

    /// Applies [`Self::is_filtered_first`] to the decoded `program`.
    pub fn select_stages(&self, program: Program) -> Result<Program, SpecificationError> {
        let selected = match &program {
            _ if !self.is_filtered_first => Some(program),
            // Another compiler version may have made the choice.
            Program::Custom(custom) => Some(custom.to_filtered().map_or(program, Program::Custom)),
            _ => None,
        };
        let cause = "is_filtered_first is set, but the job does not run a user's program";
        selected.ok_or_else(|| SpecificationError::Program(cause.to_owned()))
    }
}

/// Returns the digest by which a bank approves `program`. It covers the banks, the operations and the
/// recipients, and depends neither on the spacing of a program file nor on a counterparty list.
pub fn compute_program_digest(program: &CustomProgram) -> Digest {
    // The encoding of `Program::Custom`, whose constructor would plan the stages again.
    const VARIANT_INDEX: u32 = 1;
    Digest::from_bytes(&encode_value(&(
        VARIANT_INDEX,
        program.to_unbound_definition(),
    )))
}

/// Returns [`Specification::list_program`] of a job that runs `program`.
pub fn find_list_program(program: &Program) -> Option<Digest> {
    match program {
        Program::Custom(custom) => custom.get_list().map(|_| compute_program_digest(custom)),
        _ => None,
    }
}

/// Returns why the user's program in `data` is invalid. Postcard drops the message of that error.
fn find_validation_error(data: &[u8]) -> Option<String> {
    let (_variant_index, definition): (u32, quorate_circuit::custom::Definition) =
        postcard::from_bytes(data).ok()?;
    CustomProgram::try_from(definition)
        .err()
        .map(|error| error.to_string())
}

/// Returns the banks of `roster` that have an input in `program`.
pub fn find_suppliers(program: &Program, roster: &Roster) -> BankSet {
    match program {
        Program::Report(_) | Program::ReportSet(_) => roster.get_banks(),
        Program::Custom(custom) => (roster.get_banks().iter())
            .filter(|bank| {
                (custom.find_bank(&get_bank_name(roster, *bank)))
                    .is_some_and(|index| custom.iter_inputs(index).next().is_some())
            })
            .collect(),
    }
}

/// Gives the banks of `program` their indices in `roster`. They must be those of one of its versions, in the same order.
fn assign_bank_indices(
    program: &mut CustomProgram,
    roster: &Roster,
) -> Result<(), SpecificationError> {
    let actual = &program.get_definition().banks;
    let mut versions = std::iter::successors(Some(roster.clone()), Roster::get_parent);
    let Some(version) = versions.find(|version| list_current_banks(version) == *actual) else {
        let expected = list_current_banks(roster);
        let index = (actual.iter().zip(&expected))
            .take_while(|(left, right)| left == right)
            .count();
        return Err(SpecificationError::Program(format!(
            "its banks from index {index} on are [{}], expected the roster's [{}]",
            summarize_banks(&actual[index..]),
            summarize_banks(&expected[index..])
        )));
    };
    if version.get_bank_count() > actual.len() {
        let indices = version.get_banks().iter().map(BankId::to_index).collect();
        *program = CustomProgram::with_bank_indices(program.get_source().clone(), indices)
            .map_err(|error| SpecificationError::Program(error.to_string()))?;
    }
    Ok(())
}

fn is_view_allowed(
    program: &Program,
    roster: &Roster,
    &Recipient { member, view }: &Recipient,
) -> bool {
    match program {
        Program::Custom(custom) => {
            let name = custom.get_recipients().get(view);
            name.is_some_and(|name| roster.get_name(member) == Some(name))
        }
        // Each report is checked with its own recipients.
        Program::ReportSet(_) => true,
        // A bank gets ranks without totals: a total with two holders tells each the other's amount.
        Program::Report(parameters) => {
            let is_bank = roster.get_bank(member).is_some();
            (view == ReportView::Totals.get_index() && !is_bank)
                || (view == ReportView::Ranks.get_index() && parameters.has_ranks_view)
        }
    }
}

fn check_size(name: &str, id: ContentId, limit_bytes: u64) -> Result<(), SpecificationError> {
    if id.size_bytes <= limit_bytes {
        return Ok(());
    }
    Err(SpecificationError::TooLarge {
        name: name.to_owned(),
        size_bytes: id.size_bytes,
        limit_bytes,
    })
}

impl Definition {
    /// Checks the specification, and its start time against the creation time.
    pub fn validate_fields(&self, roster: &Roster) -> Result<(), SpecificationError> {
        self.specification.validate_fields(roster)?;
        if self.get_period_start(1) > self.created_at + MAX_DURATION {
            return Err(SpecificationError::StartTooLate);
        }
        Ok(())
    }

    /// Returns [`Series::get_timer_tolerance`], or zero for a single job.
    pub fn get_timer_tolerance(&self) -> Duration {
        (self.specification.series).map_or(Duration::ZERO, Series::get_timer_tolerance)
    }

    /// Returns the occurrence of a series whose period contains `time`, or the first before that.
    pub fn find_occurrence(&self, time: Timestamp) -> Option<u32> {
        self.specification
            .series?
            .find_occurrence(time - self.get_period_start(1))
    }

    fn get_period_start(&self, occurrence: u32) -> Timestamp {
        self.specification.series.map_or(self.created_at, |series| {
            series.get_period_start(self.created_at, occurrence)
        })
    }
}

impl JobInstance {
    /// Returns the job that `id` names at time `now`: for a series ID, the occurrence that opened
    /// last. Returns `None` if `id` names an occurrence and `definition` is no series.
    pub fn resolve_id(definition: Signed<Definition>, id: &JobId, now: Timestamp) -> Option<Self> {
        let occurrence = match (definition.value.specification.series, id.get_occurrence()) {
            (None, Some(_)) => return None,
            (Some(_), None) => Some(definition.value.find_occurrence(now)?),
            (_, occurrence) => occurrence,
        };
        Some(Self {
            definition,
            occurrence,
        })
    }

    /// Returns the parameters.
    pub fn get_specification(&self) -> &Specification {
        &self.definition.value.specification
    }

    /// Returns the ID, with the occurrence.
    pub fn get_id(&self) -> JobId {
        self.get_specification().id.with_occurrence(self.occurrence)
    }

    /// Returns the digest that inputs are bound to.
    pub fn compute_digest(&self) -> JobDigest {
        self.compute_occurrence_digest(self.occurrence)
    }

    /// Returns the digest of another `occurrence` of the same series.
    pub fn compute_occurrence_digest(&self, occurrence: Option<u32>) -> JobDigest {
        JobDigest(Digest::from_value(
            "quorate v1 job",
            &(&self.definition, occurrence),
        ))
    }

    /// Returns when the job starts to accept inputs.
    pub fn get_opening_time(&self) -> Timestamp {
        self.get_occurrence_opening_time(self.occurrence.unwrap_or(1))
    }

    /// Returns when the job becomes due without the remaining inputs.
    pub fn get_deadline(&self) -> Timestamp {
        let specification = self.get_specification();
        let deadline = self.get_opening_time() + specification.deadline;
        specification.series.map_or(deadline, |series| {
            deadline.min(self.get_period_start() + series.period)
        })
    }

    /// Returns the position of the job in the order in which all banks and parties work on open jobs.
    ///
    /// That is the deadline, rounded up by at most an eighth of the time for inputs or by about 1 s, plus
    /// [`JobId::compute_name_rank`]. Jobs that are created together so have the order that a waiting client derives from their names.
    pub fn compute_rank_time(&self) -> Timestamp {
        let deadline = self.get_deadline();
        let max_step_us = (deadline - self.get_opening_time()).as_micros() as u64 / 8;
        let step_us = 1 << max_step_us.max(NAME_RANK_COUNT).ilog2();
        let time_us = deadline.0.div_ceil(step_us).saturating_mul(step_us);
        Timestamp(time_us.saturating_add(self.get_specification().id.compute_name_rank()))
    }

    /// Returns the time that the amounts of this job refer to.
    pub fn get_as_of_time(&self) -> Option<Timestamp> {
        let specification = self.get_specification();
        let origin = match specification.series.map(|series| series.alignment) {
            Some(Alignment::StartAt(start_at)) => start_at,
            _ => self.definition.value.get_period_start(1),
        };
        Some(specification.as_of? + (self.get_period_start() - origin))
    }

    /// Returns the job of this definition whose amounts refer to `as_of`. In a series without an
    /// as-of time, that is the occurrence whose period contains `as_of`.
    pub fn find_by_as_of_time(&self, as_of: Timestamp) -> Option<Self> {
        // As-of times are printed without their fractions of a second.
        const SECOND_US: u64 = 1_000_000;
        let is_whole = self.get_as_of_time().is_some() && as_of.0.is_multiple_of(SECOND_US);
        let latest = as_of + Duration::from_micros(if is_whole { SECOND_US - 1 } else { 0 });
        let is_named = |time| (as_of..=latest).contains(&time);
        let mut instance = self.clone();
        let Some(series) = self.get_specification().series else {
            return self
                .get_as_of_time()
                .is_some_and(is_named)
                .then_some(instance);
        };
        instance.occurrence = Some(1);
        let first = (instance.get_as_of_time()).unwrap_or(instance.get_period_start());
        instance.occurrence = Some(series.find_occurrence(latest - first)?);
        let is_match = latest >= first && instance.get_as_of_time().is_none_or(is_named);
        is_match.then_some(instance)
    }

    fn get_period_start(&self) -> Timestamp {
        (self.definition.value).get_period_start(self.occurrence.unwrap_or(1))
    }

    /// Returns the first occurrence that is beyond the maximum input age for an input to `source`.
    pub fn find_expiry_occurrence(&self, source: u32) -> Option<u32> {
        let series = self.get_specification().series?;
        let expires_at = self.get_occurrence_opening_time(source) + series.max_input_age;
        (self.definition.value.find_occurrence(expires_at)?).checked_add(1)
    }

    /// Returns whether an input to the earlier `occurrence` is within the maximum input age.
    pub fn can_carry_from(&self, occurrence: Option<u32>) -> bool {
        let age = (occurrence.filter(|&source| source > 0).zip(self.occurrence))
            .map(|(source, own)| self.compute_input_age(source, own));
        (self.get_specification().series.zip(age))
            .is_some_and(|(series, age)| age <= series.max_input_age)
    }

    /// Returns when another `occurrence` of the same series opens.
    pub fn get_occurrence_opening_time(&self, occurrence: u32) -> Timestamp {
        let definition = &self.definition.value;
        (definition.get_period_start(occurrence)).max(definition.created_at)
    }

    /// Returns the time from the opening of the occurrence `source` to that of `target`.
    pub(crate) fn compute_input_age(&self, source: u32, target: u32) -> Duration {
        self.get_occurrence_opening_time(target) - self.get_occurrence_opening_time(source)
    }
}
