//! Job creation, input submission and result retrieval.
//!
//! A [`Client`] acts for one organization. Each operation sends its request to all parties,
//! completes on the first sufficient answers, and ends at a deadline. The operations are generic
//! over an [`Environment`]; [`NetworkClient`] runs them over TLS connections.

mod amendment;
mod amounts_tag;
mod audit;
mod client;
mod cluster;
mod creation;
mod disk_cache;
mod environment;
mod error;
mod exchange;
mod group_floor;
mod job;
mod job_views;
mod list_cache;
mod listing;
mod local_steps;
mod network;
mod options;
mod parsing_turn;
mod restatement;
mod series_results;
mod stale_inputs;

mod program;
mod program_summary;
mod progress;
mod reconstruction;
mod relay;
mod report;
mod report_set;
mod result;
mod status;
mod submission;
mod submission_turn;
mod summary;
mod upload;
mod upload_seeds;

pub use amendment::{AmendmentOptions, ListSource};
pub use audit::{
    AuditDocument, AuditError, AuditFormat, InputSummary, InputUsage, MAX_AUDIT_DOCUMENT_BYTES,
    PlanSummary,
};
pub use client::Client;
pub use cluster::{ClusterStatus, PartyHealth};
pub use creation::JobParameters;
pub use environment::{Channel, ChannelEvent, Environment};
pub use error::ClientError;
pub use job::Job;
pub use listing::ListOptions;
pub use local_steps::run_blocking;
pub use network::{ClientConfig, NetworkChannel, NetworkClient, NetworkEnvironment};
pub use options::JobOptions;
pub use parsing_turn::ParsingTurn;
pub use program::compute_program_digest;
pub use program_summary::{ArraySummary, ProgramSummary};
pub use quorate_api::job_id::JobId;
pub use quorate_api::policy::{FloorRule, Policy, PolicyViolation};
pub use quorate_api::request::JobState;
pub use quorate_api::specification::Series;
pub use quorate_api::statement::{InputReceipt, ResultCertificate};
pub use report::ReportOptions;
pub use restatement::RestatementOptions;
pub use result::JobResult;
pub use series_results::{FailedJob, ResultCursor};
pub use status::{JobStatus, format_time};
pub use submission::StoredInput;
pub use submission_turn::{SubmissionQueue, SubmissionTurn};
pub use summary::{JobDescription, JobSummary, ReportSummary, SetReportSummary};
