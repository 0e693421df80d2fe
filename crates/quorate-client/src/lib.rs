//! Job creation, input submission and result retrieval.
//!
//! A [`Client`] acts for one organization. Each operation sends its request to all parties,
//! completes on the first sufficient answers, and ends at a deadline. The operations are generic
//! over an [`Environment`]; [`NetworkClient`] runs them over TLS connections.
//!
//! | layer, from the top | modules |
//! | --- | --- |
//! | public operations, and the state that they share | `client`, `network` |
//! | reports, sets and users' programs | `programs` |
//! | the steps of any job | `definition`, `input`, `output` |
//! | reads of jobs and the cluster, and changes of its members | `state`, `roster` |
//! | one request to many parties | `requests` |
//! | the local host | `host`, `error` |

mod client;
mod definition;
mod error;
mod host;
mod input;
mod network;
mod output;
mod programs;
mod requests;
mod roster;
mod state;

pub use client::Client;
pub use client::audit::{AuditExport, ExportOptions, ExportSummary};
pub use client::epochs::ProposalGuard;
pub use definition::amendment::{AmendmentCheck, AmendmentOptions, ListSource, PolicyRefusal};
pub use definition::creation::JobParameters;
pub use definition::follow_up::FollowUpOptions;
pub use definition::options::JobOptions;
pub use definition::restatement::RestatementOptions;
pub use error::ClientError;
pub use host::api_tokens::{OWNER_TOKEN_NAME, TokenError, TokenRole, TokenStore, TokenSummary};
pub use host::config_files::ClientConfig;
pub use host::environment::{Channel, ChannelEvent, Environment};
pub use host::local_steps::run_blocking;
pub use input::file_opening::FileOpening;
pub use input::file_submission::{FileInput, FileSummary, SavedEntry, SavedFile};
pub use input::late::{SubmitOptions, ValueReader};
pub use input::manifest::{InputSettings, Manifest, ManifestEntry};
pub use input::parsing_turn::ParsingTurn;
pub use input::submission::{InputValues, StoredInput};
pub use input::submission_turn::{SubmissionQueue, SubmissionTurn};
pub use network::{ClientSetup, NetworkChannel, NetworkClient, NetworkEnvironment};
pub use output::audit::{
    AuditDocument, AuditError, AuditFormat, InputSummary, InputUsage, MAX_AUDIT_DOCUMENT_BYTES,
    PlanSummary,
};
pub use output::result::JobResult;
pub use output::series_results::{FailedJob, ResultCursor};
pub use output::verdict::{AuditVerdict, verify_documents, verify_files};
pub use programs::program_summary::{ArraySummary, ListSummary, ProgramSummary};
pub use programs::report::ReportOptions;
pub use programs::report_set::JobTables;
pub use quorate_api::job_id::JobId;
pub use quorate_api::policy::{FloorRule, Policy, PolicyViolation};
pub use quorate_api::request::JobState;
pub use quorate_api::specification::{Series, compute_program_digest};
pub use quorate_api::statement::{InputReceipt, ResultCertificate};
pub use roster::consent::PartyConsent;
pub use roster::options::{ProposalOptions, parse_fingerprint};
pub use roster::status::{ChangeSummary, MemberSummary, PendingChange, RosterStatus};
pub use state::cluster::{ClusterStatus, PartyHealth};
pub use state::follow_ups::{FollowUpBudget, FollowUpSummary};
pub use state::job::Job;
pub use state::listing::ListOptions;
pub use state::status::{ExpiringInput, JobStatus, format_time};
pub use state::summary::{JobDescription, JobSummary, ReportSummary, SetReportSummary};
pub use state::trace::{BankTimes, JobTrace, Load, PartyTimes, PhaseTrace};
pub use state::upgrade::{PartyRelease, UpgradeStatus};
