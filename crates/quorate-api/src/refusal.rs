//! Why a party refuses a request.

use quorate_types::ids::Digest;
use quorate_types::names::summarize_banks;
use serde::{Deserialize, Serialize};

use crate::follow_up::FollowUpRefusal;
use crate::job_id::JobId;
use crate::limits::{
    MAX_ACTIVE_JOB_COUNT, MAX_CLOCK_SKEW, MAX_REVISION_COUNT, MAX_SUBMISSION_COUNT,
    MAX_UPLOADED_BYTES,
};
use crate::specification::SpecificationError;

/// Why a party refuses a request. A refused request changes nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// The party knows no such job.
    #[error("job {0} does not exist")]
    UnknownJob(JobId),
    /// The job's retention period has ended.
    #[error("job {0} was deleted after its retention period, and its ID cannot be reused")]
    DeletedJob(JobId),
    /// The ID belongs to a job with another specification or creator.
    #[error("job {0} already exists with other parameters")]
    ConflictingJob(JobId),
    /// The occurrence opens in the future.
    #[error("job {0} has not opened yet")]
    NotOpen(JobId),
    /// The job's inputs are fixed.
    #[error("job {0} is closed and accepts no further input")]
    JobClosed(JobId),
    /// The slot holds other amounts.
    #[error("this bank already submitted other amounts to job {0}; use --replace to correct them")]
    AlreadySubmitted(JobId),
    /// The job became due before the cancellation was decided.
    #[error("job {0} is already due and cannot be cancelled")]
    AlreadyDue(JobId),
    /// A bank tried to create a job.
    #[error("banks cannot create jobs")]
    BankAsCreator,
    /// The client is not the job's creator.
    #[error("only the creator of job {0} can do this")]
    NotCreator(JobId),
    /// The client has no slot.
    #[error("only banks can submit inputs")]
    NotBank,
    /// The client is not a recipient.
    #[error("this organization is not a recipient of job {0}")]
    NotRecipient(JobId),
    /// The specification is invalid.
    #[error(transparent)]
    Specification(#[from] SpecificationError),
    /// The creation time is far from the party's clock.
    #[error("the client's clock differs from the parties' by more than {MAX_CLOCK_SKEW:?}")]
    ClockSkew,
    /// A signature, receipt, bundle or size is wrong.
    #[error("the request is invalid: {0}")]
    InvalidRequest(String),
    /// Too many jobs are collecting inputs or running.
    #[error("the cluster already has {MAX_ACTIVE_JOB_COUNT} active jobs")]
    TooManyJobs,
    /// The bank has replaced its input too often.
    #[error(
        "a bank can save at most {MAX_REVISION_COUNT} inputs per job, in {MAX_SUBMISSION_COUNT} submissions"
    )]
    TooManyRevisions,
    /// The bank has uploaded too many bundles.
    #[error("a bank can upload at most {} GiB per job", MAX_UPLOADED_BYTES >> 30)]
    TooManyUploads,
    /// The upload is not durable.
    #[error("the upload was not saved: {0}")]
    Storage(String),
    /// A set has no result of its own.
    #[error("job {0} is a report set; name one of its reports")]
    ReportRequired(JobId),
    /// The ID of an amendment names a single job or an occurrence.
    #[error("{0} is not the ID of a series, so it cannot be amended")]
    NotSeries(JobId),
    /// The source of a restatement has no report.
    #[error("{0} is not a finished occurrence of a series of reports, so it cannot be restated")]
    NotRestatable(JobId),
    /// See [`crate::limits::MAX_RESTATEMENT_COUNT`].
    #[error("job {0} has reached the limit of {limit} restatements", limit = crate::limits::MAX_RESTATEMENT_COUNT)]
    TooManyRestatements(JobId),
    /// These banks have not signed a restatement window that is still open.
    #[error("job {} cannot be restated: `restatement_window_seconds` is 0 or has elapsed for the inputs of {}", .0, summarize_banks(.1))]
    RestatementWindow(JobId, Vec<String>),
    /// Another bank corrects its input.
    #[error("job {0} is a restatement, to which only the correcting bank submits")]
    NotCorrectingBank(JobId),
    /// The series was cancelled.
    #[error("series {0} has ended, and its ID cannot be reused")]
    SeriesEnded(JobId),
    /// The party lacks a blob of the proposed definition. If a quorum does, the client uploads again.
    /// For a download, the blob is lost.
    #[error(
        "the program or the counterparty list of the job is not stored; repeating its creation or amendment stores it"
    )]
    ContentMissing,
    /// The party has no reservation for the proposed job. If a quorum has none, the client reserves again.
    #[error("no capacity is reserved for the job within the limit of active jobs")]
    NotReserved,
    /// The range proof of a program's input is invalid. Only t+1 such refusals show that the fault is the bank's.
    #[error(
        "the input to job {0} fails the proof that it is within the program's declared ranges; submit values within them with an unaltered client"
    )]
    UnprovenRange(JobId),
    /// The client has been removed or its key replaced, or the party has yet to learn that it has joined.
    #[error(
        "the current roster does not accept this identity key; the member may have been removed, or its key replaced"
    )]
    NotMember,
    /// The job has no slot for the bank.
    #[error("job {0} opened before this bank joined; it can submit to later jobs and occurrences")]
    JoinedLater(JobId),
    /// The fingerprint names neither a version of the roster nor a pending change.
    #[error(
        "no version of the roster and no pending change has the fingerprint {0}; a proposal lapses when another change takes effect"
    )]
    UnknownRoster(Digest),
    /// A proposal or an approval is invalid.
    #[error("the roster change is refused: {0}")]
    RosterChange(String),
    /// The occurrence includes these banks, whose inputs no longer count.
    #[error("the occurrence cannot be restated: it includes the removed {}", .0.join(", "))]
    RemovedBanks(Vec<String>),
    /// A late input would replace the amounts of a later period.
    #[error(
        "this bank has already saved amounts for the later job {0}, so the late input is not saved"
    )]
    NewerInput(JobId),
    /// The job has closed, and every open occurrence is beyond the maximum age of an input to it.
    #[error(
        "job {0} is closed, and the series' `max_input_age` is too short to carry an input for it to an open occurrence"
    )]
    ExpiredInput(JobId),
    /// The bank's policy has become stricter, and the slot that holds these amounts takes no further input.
    #[error(
        "job {0} is closed, and its input with these amounts keeps the bank's earlier policy, which accepts more; save the current one with --carry-if-late, or submit to a later occurrence"
    )]
    EarlierPolicy(JobId),
    /// Every party has denied having the record of this archived job.
    #[error("the record of job {0} is lost: no party still holds it")]
    LostRecord(JobId),
    /// The slot has an input, which no job will use.
    #[error(
        "job {0} was cancelled, so it is closed, and this bank's input to it counts in no result"
    )]
    DiscardedInput(JobId),
    /// This job cannot be the source of the follow-up.
    #[error("a follow-up of job {0} is refused: {1}")]
    FollowUp(JobId, Box<FollowUpRefusal>),
    /// A bank tried to submit to a follow-up.
    #[error("job {0} is a follow-up, which uses the inputs of its source and accepts no others")]
    FollowUpInput(JobId),
}

impl Refusal {
    /// Returns whether the same party may soon serve the same request: once it has caught up with the
    /// others, its clock has advanced, or it has space.
    pub fn is_transient(&self) -> bool {
        matches!(
            self,
            Self::UnknownJob(_)
                | Self::ContentMissing
                | Self::NotOpen(_)
                | Self::NotRecipient(_)
                | Self::NotReserved
                | Self::NotMember
                | Self::UnknownRoster(_)
                | Self::NotRestatable(_)
                | Self::ReportRequired(_)
                | Self::ClockSkew
                | Self::TooManyJobs
                | Self::Storage(_)
        ) || self.get_follow_up_rule() == Some(&FollowUpRefusal::Unfinished)
    }

    /// Returns the rule that has refused a follow-up.
    pub fn get_follow_up_rule(&self) -> Option<&FollowUpRefusal> {
        match self {
            Self::FollowUp(_, refusal) => Some(refusal),
            _ => None,
        }
    }
}
