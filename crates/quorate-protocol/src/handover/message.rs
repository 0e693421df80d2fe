//! The messages between the parties of an epoch and those of its successor.

use bytes::Bytes;
use quorate_agreement::register::{HeldRemovals, LogPage, LogPosition, UnprovenRemovals};
use quorate_api::job_id::JobId;
use quorate_api::plan::JobFailure;
use quorate_types::identity::Signature;
use quorate_types::ids::{BankSet, Digest, PartyId, PartySet};
use quorate_types::signed::{Signable, Signed};
use quorate_types::time::Timestamp;
use serde::{Deserialize, Serialize};

use super::inputs::Approvals;
use crate::directory::RetentionSetting;
use crate::flag_keys::InheritedDealing;
use crate::resharing::{DealerAnswer, DealerQuery};
use crate::runs::RunProgress;

/// A message for parties of the other epoch.
pub(crate) struct Envelope {
    /// The later of the two epochs.
    pub successor: Digest,
    /// Their indices in their own epoch.
    pub receivers: PartySet,
    /// The message.
    pub message: HandoverMessage,
}

/// A message between two epochs. It may be lost or duplicated.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum HandoverMessage {
    /// From a new party to an old one.
    Query(Query),
    /// From an old party to a new one.
    Answer(Answer),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Query {
    /// Answered with `Status`.
    Progress(Progress),
    /// Answered with `Log`.
    Log(LogPosition),
    /// The range of each blob that begins at this offset. Answered with `Range` or `Denial`.
    Ranges(Vec<(Digest, u64)>),
    /// Answered with the `Outcomes` of those of the jobs that have ended.
    Outcomes(Vec<JobId>),
    /// With the sender's monotonic time. Answered with `Layers`.
    Layers(JobId, Timestamp),
    /// Answered with any number of `Dealer`.
    Dealer(DealerQuery),
    /// Has no answer.
    Approvals(Approvals),
    /// Answered with `Removals`.
    Removals(UnprovenRemovals),
    /// With the epoch version of the key. Answered with `FlagKey`.
    FlagKey(u32),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Answer {
    Status(Box<Status>),
    Log(LogPage),
    Range(Digest, u64, Bytes),
    /// The blob is lost, or is no public blob of the old epoch.
    Denial(Digest),
    Outcomes(Vec<(JobId, OldOutcome)>),
    /// The fields of the query, and the job's progress.
    Layers(JobId, Timestamp, RunProgress),
    Dealer(DealerAnswer),
    Removals(HeldRemovals),
    /// Replaces `Status` if the seal has kept the sender from recording its `retention`.
    StatusWithRetention(Box<Status>, Box<Signed<RetentionSetting>>),
    FlagKey(Box<InheritedDealing>),
}

/// One old party's support for the [`crate::directory::InheritedOutcome`] of the same name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum OldOutcome {
    Finished,
    /// With a signature on [`crate::directory::InheritedFailure`].
    Failed(JobFailure, Signature),
    OwnResult,
}

/// How far a new party is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// Whether it could start without much delay after a seal, and has the disk space for the old epoch's data.
    pub(crate) is_ready: bool,
    /// The other new parties with which it has a two-way link.
    pub(crate) linked_peers: PartySet,
    /// The durable nonce of its store, until that has started.
    pub(crate) nonce: Option<Digest>,
    /// Whether it holds the replacement of everything that the old epoch stores.
    pub(crate) is_complete: bool,
    /// If it lacks only unapproved inputs, which a further change would drop, the digest of their banks.
    pub(crate) awaited_banks: Option<Digest>,
    /// On [`crate::directory::PartyPrepared`], with `is_ready`.
    pub(crate) preparation: Option<Signature>,
    /// On [`PartyReady`], once that holds.
    pub(crate) readiness: Option<Signature>,
}

/// A new party's statement that it is ready, and has opened its store for this certified epoch.
#[derive(Serialize)]
pub(crate) struct PartyReady(pub Digest);

impl Signable for PartyReady {
    const CONTEXT: &'static str = "quorate v5 party ready";
}

/// What a synced old party tells one new party.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    pub(crate) log_end: LogPosition,
    /// The size of the sender's blobs.
    pub(crate) blob_bytes: u64,
    /// The decision of the new party's nonce register.
    pub(crate) nonce: Option<Option<Digest>>,
    pub(crate) report: Option<Report>,
    /// On [`EpochRetired`].
    pub(crate) retirement: Option<Signature>,
    /// On [`RetirementPrepared`].
    pub(crate) prepared_retirement: Option<Signature>,
}

/// The state of a party that knows every decision to which it has contributed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Report {
    pub log_digest: Digest,
    /// The jobs whose closing is dropped, because their plans are incomplete.
    pub reopened_jobs: Vec<JobId>,
}

/// An old party's statement that 2t+1 parties of this successor are complete, and that every nonce
/// register is decided.
#[derive(Serialize)]
pub(crate) struct EpochRetired(pub Digest);

impl Signable for EpochRetired {
    const CONTEXT: &'static str = "quorate v4 epoch retired";
}

/// Like [`EpochRetired`], but those parties may lack the unapproved inputs of some banks. It retires nothing, because
/// the change that drops them can still be withdrawn.
#[derive(Serialize)]
pub(crate) struct RetirementPrepared {
    pub successor: Digest,
    /// See [`Progress::awaited_banks`].
    pub awaited_banks: Digest,
}

impl RetirementPrepared {
    pub(crate) fn new(successor: Digest, awaited_banks: &BankSet) -> Self {
        Self {
            successor,
            awaited_banks: Digest::from_value("quorate v6 awaited banks", awaited_banks),
        }
    }
}

impl Signable for RetirementPrepared {
    const CONTEXT: &'static str = "quorate v6 retirement prepared";
}

/// The messages for other epochs that have not been polled yet.
#[derive(Default)]
pub(crate) struct HandoverOutbox(pub std::collections::VecDeque<Envelope>);

impl HandoverOutbox {
    pub(crate) fn send_query(&mut self, successor: Digest, receivers: PartySet, query: Query) {
        self.0.push_back(Envelope {
            successor,
            receivers,
            message: HandoverMessage::Query(query),
        });
    }

    pub(crate) fn send_answer(&mut self, successor: Digest, receiver: PartyId, answer: Answer) {
        self.0.push_back(Envelope {
            successor,
            receivers: PartySet::from_iter([receiver]),
            message: HandoverMessage::Answer(answer),
        });
    }
}
