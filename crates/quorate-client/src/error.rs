//! Why an operation did not succeed.

use quorate_api::bundle::BundleError;
use quorate_api::job_id::JobId;
use quorate_api::plan::JobFailure;
use quorate_api::policy::PolicyViolation;
use quorate_api::refusal::Refusal;
use quorate_api::specification::SpecificationError;
use quorate_circuit::ProgramError;
use quorate_files::FileError;
use quorate_transport::TransportError;
use quorate_transport::membership::ConfigError;
use quorate_types::roster::RosterError;

const DISCONNECTED_ADVICE: &str = "; no party in the roster file is reachable. If they have all been replaced, \
    overwrite that file with the output of `quorate roster export` from any other member";

/// Why an operation did not succeed.
#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    /// The parties refused the request, or would refuse it.
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// The job is outside the bank's own policy. Nothing was sent.
    #[error("job {0} is refused by this bank's policy: {1}")]
    Policy(JobId, PolicyViolation),
    /// The job has no result.
    #[error("job {0} failed: {1}")]
    JobFailed(JobId, JobFailure),
    /// Too many parties rejected the connection.
    #[error("the parties refused the connection: {0}")]
    ConnectionRefused(String),
    /// The [`crate::ProposalGuard`] has refused the operation, which has changed nothing.
    #[error("{0}")]
    Unauthorized(String),
    /// The client's key is not in its roster.
    #[error("the identity key is not in the roster")]
    NotMember,
    /// The job's counterparty list is absent, malformed, or does not fit its program.
    #[error("job {0} has no counterparty list that fits its program")]
    InvalidCounterparties(JobId),
    /// The program cannot be evaluated or its result cannot be decoded.
    #[error(transparent)]
    Program(ProgramError),
    /// The input bundle cannot be created.
    #[error(transparent)]
    Bundle(#[from] BundleError),
    /// The connections cannot be started.
    #[error(transparent)]
    Transport(#[from] TransportError),
    /// A configuration file cannot be used.
    #[error(transparent)]
    Config(#[from] ConfigError),
    /// The parameters of a new job are invalid. Nothing was sent.
    #[error(transparent)]
    Specification(#[from] SpecificationError),
    /// The named option of a new job is invalid. Nothing was sent.
    #[error("invalid option {0}: {1}")]
    InvalidOption(&'static str, String),
    /// A recipient's name is not in the roster. Nothing was sent.
    #[error("recipient {0:?} is not in the roster")]
    UnknownRecipient(String),
    /// The banks have changed since the job was built. The operations build it again.
    #[error("the roster has changed during the request")]
    OutdatedRoster,
    /// A change does not apply to the current roster. Nothing was proposed.
    #[error(transparent)]
    Roster(#[from] RosterError),
    /// A change of the roster has not taken effect. It needs this many approvals by these members.
    #[error("the change is not in effect yet: it {0}")]
    PendingChange(String),
    /// The job has an input of the bank whose amounts the current key cannot recognize. It stays saved, and the
    /// submission has changed nothing.
    #[error(
        "job {0} has a saved input of this bank, but a replaced key may have submitted it, so whether it has these amounts is unknown; that input stays saved and nothing changed; while the job is open, --replace saves these amounts"
    )]
    UnknownAmounts(JobId),
    /// A command has ended for this cause after its request was sent, so it may have taken effect.
    #[error(
        "{0}. The command may have taken effect; check the status of the job or the roster, or repeat it"
    )]
    UnconfirmedChange(String),
    /// The bank's consent does not let the parties of the epoch with this fingerprint hold its inputs.
    #[error(
        "this bank has not approved the current parties; review them with `quorate roster status`, and run `quorate roster approve {0}`"
    )]
    UnapprovedParties(quorate_types::ids::Digest),
    /// An input file is invalid. Nothing was sent.
    #[error(transparent)]
    File(#[from] FileError),
    /// The values do not fit the program. Nothing was sent.
    #[error("invalid input: {0}")]
    InvalidInput(String),
    /// An operation on users' programs was applied to a report.
    #[error("job {0} is a concentration report, not a program")]
    NotCustomProgram(JobId),
    /// An operation on reports was applied to a user's program.
    #[error(
        "job {0} runs a user's program, which has arrays and outputs in place of exposures and a report"
    )]
    NotReport(JobId),
    /// The job has not ended.
    #[error("job {0} has not finished")]
    Unfinished(JobId),
    /// The deadline passed during this step, which involves no party.
    #[error("timeout while {0}")]
    LocalTimeout(&'static str),
    /// Too few parties answered before the deadline. The outcome is unknown.
    #[error(
        "timeout while {activity}: {answer_count} parties answered{}{}",
        .refusal.as_ref().map(|refusal| format!(", and others refused: {refusal}")).unwrap_or_default(),
        if *.is_disconnected { DISCONNECTED_ADVICE } else { "" }
    )]
    Timeout {
        /// The step that did not complete.
        activity: &'static str,
        /// The number of parties that answered without refusing.
        answer_count: usize,
        /// The most frequent refusal.
        refusal: Option<Refusal>,
        /// Whether no party has answered or is connected.
        is_disconnected: bool,
    },
}

impl ClientError {
    /// Returns 1 for a failure or refusal, 2 for bad usage or input, and 3 for a timeout.
    pub fn get_exit_status(&self) -> u8 {
        match self {
            Self::Config(_)
            | Self::Specification(_)
            | Self::InvalidOption(..)
            | Self::UnknownRecipient(_)
            | Self::Roster(_)
            | Self::File(_)
            | Self::NotCustomProgram(_)
            | Self::NotReport(_)
            | Self::InvalidInput(_) => 2,
            Self::Unfinished(_)
            | Self::PendingChange(..)
            | Self::UnconfirmedChange(_)
            | Self::LocalTimeout(_)
            | Self::Timeout { .. } => 3,
            _ => 1,
        }
    }
}

impl From<ProgramError> for ClientError {
    fn from(error: ProgramError) -> Self {
        match error {
            ProgramError::InvalidInput(cause) => Self::InvalidInput(cause),
            error => Self::Program(error),
        }
    }
}
