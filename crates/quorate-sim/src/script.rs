//! The client commands that a scenario schedules.

use std::time::Duration;

use quorate_circuit::report::TopKAlgorithm;
use quorate_types::ids::BankId;

use crate::history::InputSeed;
use crate::oracle::ReportShape;
use crate::random_program::RandomProgram;
use crate::report_set::GeneratedSet;

/// The client commands of one job.
#[derive(Clone, Debug)]
pub struct JobScript {
    /// The job ID. With `name@N`, the script is about occurrence N of a series whose period is
    /// `deadline`; the scripts of one series must have equal shapes and deadlines.
    pub id: String,
    /// The size of the report.
    pub shape: ReportShape,
    /// If set, the job runs this program instead of the report.
    pub program: Option<RandomProgram>,
    /// If set, the job is a set of this many reports.
    pub report_count: Option<usize>,
    /// Whether the counterparties of a report that is in no set have names of 2 kB.
    pub has_long_names: bool,
    /// Whether the banks upload the inputs of a report or a set in the coded form.
    pub has_coded_inputs: bool,
    /// The algorithm, unless it is the shuffle and the client finds another cheaper.
    pub algorithm: TopKAlgorithm,
    /// If set, the algorithm that the creator names for every report of a set.
    pub set_algorithm: Option<TopKAlgorithm>,
    /// The time until the risk desk creates the job.
    pub delay: Duration,
    /// The time from creation to the deadline.
    pub deadline: Duration,
    /// If set, the first `job create` dies after this time, and another follows.
    pub creator_lifetime: Option<Duration>,
    /// If set, the risk desk tries to cancel the job this long after it has opened.
    pub cancel_delay: Option<Duration>,
    /// The delay before each amendment of the list, from the opening or from the previous amendment.
    pub amendment_delays: Vec<Duration>,
    /// The correction with which the occurrence is restated once it has a result.
    pub restatement: Option<SubmissionScript>,
    /// If set, the time from the result to the restatement.
    pub restatement_delay: Option<Duration>,
    /// Whether the banks' policies accept any amendment and restatement.
    pub allows_corrections: bool,
    /// For each follow-up of this set, the time from the result to its creation.
    pub follow_up_delays: Vec<Duration>,
    /// Whether the banks consent to follow-ups.
    pub allows_follow_ups: bool,
    /// The job time without faults, if P3 is to be checked.
    pub no_fault_time: Option<Duration>,
    /// See [`crate::history::EventKind::ClosingTimeExcluded`].
    pub excluded_closing_time: Option<Duration>,
    /// If set, the delays of `submissions` count from this time since the start of the run, or from a later creation.
    pub submission_time: Option<Duration>,
    /// The submissions, which may overlap.
    pub submissions: Vec<SubmissionScript>,
    /// The late inputs for this occurrence. Their delays count from its end.
    pub late_submissions: Vec<SubmissionScript>,
}

/// One bank's attempts to submit one input.
#[derive(Clone, Debug)]
pub struct SubmissionScript {
    /// The bank.
    pub bank: BankId,
    /// The time from the creation of the job to the first attempt.
    pub delay: Duration,
    /// The values.
    pub input: InputSeed,
    /// Whether they may replace an earlier input.
    pub is_replacement: bool,
    /// If set, the first attempt dies this long after it has read the job.
    pub lifetime: Option<Duration>,
    /// Whether an attempt with an unknown outcome is repeated.
    pub is_retried: bool,
    /// If set, the command times out after its upload, and its commit request arrives this much later.
    pub commit_delay: Option<Duration>,
}

impl SubmissionScript {
    /// Returns an immediate submission of `bank`, which is repeated until its outcome is known.
    pub(crate) fn new(bank: BankId) -> Self {
        Self {
            bank,
            delay: Duration::ZERO,
            input: InputSeed(bank.0.into()),
            is_replacement: false,
            lifetime: None,
            is_retried: true,
            commit_delay: None,
        }
    }
}

impl JobScript {
    /// Returns the index of each report of a set, or one `None` for any other job.
    pub fn list_reports(&self) -> Vec<Option<u8>> {
        (self.report_count).map_or(vec![None], |count| (0..count as u8).map(Some).collect())
    }

    /// Returns the ID of the restatement of this occurrence.
    pub(crate) fn get_restatement_id(&self) -> String {
        self.id.replace('@', "-fix-")
    }

    /// Returns the report set, if the job is one.
    pub fn get_set(&self) -> Option<GeneratedSet> {
        Some(GeneratedSet {
            report_count: self.report_count?,
            counterparty_count: self.shape.counterparty_count,
            top_count: self.shape.top_count,
        })
    }

    /// Returns a job to which each of `banks` submits at once, with a deadline of one minute.
    pub fn new(id: &str, shape: ReportShape, banks: impl Iterator<Item = BankId>) -> Self {
        Self {
            id: id.to_owned(),
            shape,
            program: None,
            report_count: None,
            has_long_names: false,
            has_coded_inputs: false,
            algorithm: TopKAlgorithm::Shuffle,
            set_algorithm: None,
            delay: Duration::ZERO,
            deadline: Duration::from_secs(60),
            creator_lifetime: None,
            cancel_delay: None,
            amendment_delays: Vec::new(),
            restatement: None,
            restatement_delay: None,
            allows_corrections: false,
            follow_up_delays: Vec::new(),
            allows_follow_ups: false,
            no_fault_time: None,
            excluded_closing_time: None,
            submission_time: None,
            late_submissions: Vec::new(),
            submissions: banks.map(SubmissionScript::new).collect(),
        }
    }
}
