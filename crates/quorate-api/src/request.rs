//! The wire format between clients and parties.
//!
//! Every request is idempotent, so a client repeats it after a reconnect. A party holds a request
//! until it can answer it.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use quorate_circuit::OutputFormat;
use quorate_types::identity::{Identity, Signature};
use quorate_types::ids::{BankSet, Digest, PartyId, PartySet, PlanDigest};
use quorate_types::roster::Roster;
use quorate_types::sealing::Sealed;
use quorate_types::signed::{Signable, Signed};
use quorate_types::time::Timestamp;
use serde::{Deserialize, Serialize};

use crate::client_frame::{deserialize_blob, deserialize_blobs};
use crate::follow_up::FollowUpAllowance;
use crate::job_filter::JobFilter;
use crate::job_id::JobId;
use crate::limits::{MAX_REVISION_COUNT, MAX_SUBMISSION_COUNT};
use crate::mac::Mac;
use crate::plan::{InputRecord, JobFailure, Participation, Plan, SlotValue};
use crate::policy::Policy;
use crate::refusal::Refusal;
use crate::roster_change::{RosterRequest, RosterView};
use crate::skip_flag::{FlagKey, SkipFlag};
use crate::specification::{Definition, JobInstance};
use crate::statement::{SlotProposed, sign_statement};
use crate::trace::{PartyTrace, Usage};
use crate::transfer::{TransferRange, TransferStatus};
use crate::write_error::WriteError;

/// The size of all chunks of a blob but the last. See [`RequestBody::GetContent`].
pub const CONTENT_CHUNK_BYTES: usize = 16 << 10;

/// A request from a client.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request {
    /// Chosen by the client. A request replaces an unanswered one with the same ID.
    pub id: u64,
    /// What the client asks for.
    pub body: RequestBody,
}

impl Request {
    /// Returns whether the request is large, so that other requests should overtake it.
    pub fn is_upload(&self) -> bool {
        self.body.is_upload()
    }
}

/// A response to the [`Request`] with the same ID.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Response {
    /// [`Request::id`].
    pub id: u64,
    /// The answer.
    pub body: ResponseBody,
}

/// What a client asks for. Any request can be answered with `Refused` or `Busy`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RequestBody {
    /// Drops the unanswered request with the same ID. It has no response.
    Withdraw,
    /// Stores the program and counterparty list of a new job. Answered with `Done`.
    StoreContent(#[serde(deserialize_with = "deserialize_blobs")] Vec<Bytes>),
    /// Proposes a job whose content 2t+1 parties have stored. Answered with the decided `Definition`.
    CreateJob(Box<Signed<Definition>>),
    /// Answered with `Definition`.
    GetDefinition(JobId),
    /// Reads the chunks with these indices of a job's program, table or counterparty list.
    /// Answered with one `Content` for each.
    GetContent(JobId, Digest, Range<u32>),
    /// Reads the client's own slot. Answered with `Slot` when no register is being decided.
    GetSlot(JobId),
    /// Uploads a range of a bundle. Answered with `Transfer`, and again whenever the status changes.
    Transfer(Box<TransferRange>),
    /// Proposes a value for one register of the client's own slot, and waits for its decision.
    /// Answered with `InputSaved`, `Superseded` or `WrongTime`. A party votes for an input once its upload has
    /// arrived, which may be after the request.
    CommitInput {
        /// The job.
        job: JobId,
        /// [`SlotStatus::position`].
        position: u32,
        /// The value.
        proposal: Box<InputProposal>,
        /// The result of [`InputProposal::sign_value`].
        signature: Signature,
        /// Whether `InputMissing` or `InputHeld` precedes the answer.
        reports_holding: bool,
    },
    /// Cancels a job or one occurrence, or ends a series. Answered with `Done`.
    /// The signature is the creator's, on [`crate::statement::JobCancelled`].
    CancelJob(JobId, Signature),
    /// Answered with `Status`, also below quorum.
    GetStatus(JobId),
    /// Answered with `ResultShare` or `Failed`, preceded by `Unfinished` if the job has not ended.
    GetResult(JobId),
    /// Answered with `Jobs`: the most recently opened ones, also below quorum.
    ListJobs(JobFilter),
    /// Answered with `PartyStatus`, also below quorum.
    GetPartyStatus,
    /// Like `GetPartyStatus`, for a client that waits until the party is complete. The party fetches its
    /// oldest missing inputs at once, also over a link that its bank's uploads have reserved.
    ExpediteRepair,
    /// Passes a request on to parties that the client cannot reach. Answered with `Relayed`.
    Relay(PartySet, Box<Signed<RelayedRequest>>),
    /// Reads an occurrence's definition, which may be an amendment. Answered with `Definition`.
    GetOccurrence {
        /// The occurrence.
        job: JobId,
        /// Waits until the occurrence can no longer be amended.
        requires_final: bool,
    },
    /// Proposes a value for one register in the chain of an occurrence, and waits for its decision.
    /// Answered with `Done` if the value has won, and otherwise with `Superseded`.
    AmendSeries {
        /// The occurrence.
        job: JobId,
        /// [`AmendmentRegister::position`].
        position: u32,
        /// The value.
        request: Box<AmendmentRequest>,
    },
    /// Like `StoreContent`, with only the digest of the counterparty list. Answered with `ListNeeded`
    /// unless the party has stored that list recently, or with `Busy` while another client uploads it.
    /// Without other blobs it offers a chunk of a list, of which any copy that a job references suffices.
    OfferList(
        Digest,
        #[serde(deserialize_with = "deserialize_blobs")] Vec<Bytes>,
    ),
    /// Answered with the first undecided `AmendmentRegister` of a series.
    GetAmendmentRegister(JobId),
    /// Answered with `Time`, also below quorum.
    GetTime,
    /// Checks a creation or an amendment without proposing it, and reserves capacity for its jobs.
    /// Answered with `Reservation`.
    ReserveJobs {
        /// The job or series.
        job: JobId,
        /// The number of active jobs that it will count as. 0 releases the reservation.
        job_count: usize,
        /// The definition of a creation.
        definition: Option<Box<Signed<Definition>>>,
    },
    /// Checks up to [`crate::limits::MAX_LISTED_JOB_COUNT`] jobs. Answered with `DeletedJobs`, also below quorum.
    FindDeletedJobs(Vec<JobId>),
    /// Reads or changes the roster.
    Roster(Box<RosterRequest>),
    /// Like `GetSlot`, for a late input. The occurrence need not have opened, and can no longer be amended.
    GetLateSlot(JobId),
    /// Like `GetLateSlot`, but the occurrence stays amendable. Until its definition is final, the slot is empty.
    InspectLateSlot(JobId),
    /// The creator of a series reads each bank's newest input, for its terms. Answered with `NewestInputs`.
    GetNewestInputs(JobId),
    /// Asks the parties whose own end time of each job is near the given one to propose that. Answered with `EndTimes`.
    DecideEndTimes(Vec<(JobId, Timestamp)>),
    /// Asks for the latest known start of a party, also in an epoch that has moved.
    GetIncarnation(PartyId),
    /// Asks what the party holds of the retired epochs. It answers `Busy` until it knows.
    GetBackupStatus,
    /// Answered with the `Trace` of these jobs together, also below quorum.
    GetTrace(Vec<JobId>),
    /// Answered with the party's `Usage` at each of these wall times.
    GetUsage(Vec<Timestamp>),
    /// The creator of a follow-up reads the plan of its source. Answered with `SourcePlan`.
    GetSourcePlan(JobId),
    /// Answered with the `Allowance` for follow-ups of this job.
    GetAllowance(JobId),
}

impl RequestBody {
    /// Returns whether the request may carry blobs.
    pub fn is_upload(&self) -> bool {
        match self {
            Self::Transfer(range) => range.get_end() > 0,
            _ => matches!(
                self,
                Self::StoreContent(_) | Self::OfferList(..) | Self::Relay(..)
            ),
        }
    }

    /// Returns the total size of the blobs that the request carries.
    pub fn get_upload_size_bytes(&self) -> usize {
        match self {
            Self::StoreContent(blobs) | Self::OfferList(_, blobs) => {
                blobs.iter().map(Bytes::len).sum()
            }
            Self::Transfer(range) => range.data.len(),
            _ => 0,
        }
    }
}

/// A party's answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ResponseBody {
    /// The party will not serve the request.
    Refused(Refusal),
    /// The party has no capacity now; the client repeats the request later.
    Busy,
    /// The request has taken effect.
    Done,
    /// The decided definition.
    Definition(Box<Signed<Definition>>),
    /// The chunk of a blob with this index.
    Content(u32, #[serde(deserialize_with = "deserialize_blob")] Bytes),
    /// The client's own slot.
    Slot(Box<SlotStatus>),
    /// The progress of an upload, and the storage receipts.
    Transfer(Box<TransferStatus>),
    /// The saved or confirmed input, and a signature on [`crate::statement::InputSaved`].
    InputSaved(Box<InputRecord>, Signature),
    /// The party's view of a job.
    Status(Box<JobView>),
    /// The job has not ended at this party; another response follows when it has.
    Unfinished,
    /// The party's share of the result.
    ResultShare(Box<ResultShare>),
    /// The job has no result.
    Failed(JobFailure),
    /// The party's view of several jobs.
    Jobs(Vec<JobView>),
    /// The party's view of the cluster.
    PartyStatus(Box<PartyStatus>),
    /// Another party's answer to a relayed request.
    Relayed {
        /// The party that answered.
        party: PartyId,
        /// [`RelayedRequest::nonce`].
        nonce: u64,
        /// The postcard encoding of its `ResponseBody`.
        body: Bytes,
        /// Of [`RelayedResponse`], under the key from `party` to the client.
        mac: Mac,
    },
    /// Another submission or the closing of the job won the register.
    Superseded,
    /// The client must send `StoreContent` with the list that it has offered.
    ListNeeded,
    /// The party does not hold the input; another response follows when it does.
    InputMissing,
    /// The register that the next amendment of a series must win.
    AmendmentRegister(Box<AmendmentRegister>),
    /// The party's wall time, if other parties' clocks have supported it.
    Time(Option<Timestamp>),
    /// The party does not propose the input, because its time does not fit the party's.
    WrongTime,
    /// Whether the party has capacity for the jobs.
    Reservation(ReservationState),
    /// The requested jobs of which the party has a tombstone.
    DeletedJobs(Vec<JobId>),
    /// The party's roster. It also answers a creation whose roster version has other banks.
    Roster(Box<RosterView>),
    /// The party's epoch is sealed. The client repeats its command in the next one.
    Moved,
    /// The party has a receipt for the input; another response follows the decision.
    InputHeld,
    /// By bank, the newest input to a series that the parties keep.
    NewestInputs(Vec<Option<InputRecord>>),
    /// Replaces `Status` and `Jobs` while the party may lack jobs or decisions that other parties have
    /// confirmed. The views count as lower bounds, and an omitted job may exist.
    ProvisionalJobs(Vec<JobView>),
    /// The final end times of those of the requested jobs that have one.
    EndTimes(Vec<(JobId, Timestamp)>),
    /// The answer to [`RequestBody::GetIncarnation`].
    Incarnation {
        /// The counter of the latest recorded incarnation, or 0.
        counter: u64,
        /// Whether the responder's records are intact or recovered.
        is_intact: bool,
    },
    /// The answer to [`RequestBody::GetBackupStatus`].
    BackupStatus(BackupStatus),
    /// The answer to [`RequestBody::GetTrace`].
    Trace(Box<PartyTrace>),
    /// The answer to [`RequestBody::GetUsage`].
    Usage(Vec<Usage>),
    /// The plan of a finished job, with every recipient that the banks' approvals add to its inputs.
    SourcePlan(Box<Plan>),
    /// The answer to [`RequestBody::GetAllowance`].
    Allowance(Box<FollowUpAllowance>),
}

/// What a party has of the data that its epoch took over from the retired ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BackupStatus {
    /// Its store is intact or restored, and from after the retirement.
    AfterRetirement,
    /// It has no such store, but one of a retired epoch.
    BeforeRetirement,
    /// It has neither.
    Absent,
}

/// One party's answer to [`RequestBody::ReserveJobs`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReservationState {
    /// The party has reserved the capacity, or the request needs none.
    Granted,
    /// The capacity is free, but reserved for other requests.
    Contended,
    /// The jobs would exceed [`crate::limits::MAX_ACTIVE_JOB_COUNT`].
    Full,
    /// Like `Granted`, but the party may not know all active jobs. A quorum needs one member that does.
    Provisional,
}

/// An undecided register in the amendment chain of an occurrence. All earlier ones of the series are decided.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AmendmentRegister {
    /// The occurrence, with the definition that the earlier registers give it.
    pub job: JobInstance,
    /// The zero-based position in the chain.
    pub position: u32,
    /// The party's version of the roster.
    pub roster_version: u32,
}

/// What a creator proposes for an [`AmendmentRegister`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AmendmentRequest {
    /// A random value that distinguishes the request from earlier ones.
    pub nonce: u64,
    /// An amendment whose content 2t+1 parties have stored, or `None` to confirm the definition.
    pub amendment: Option<AmendmentProposal>,
}

/// An amendment of a series, as its register decides it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AmendmentProposal {
    /// The new definition.
    pub definition: Signed<Definition>,
    /// The tables of a report set, which the parties keep until the occurrence opens.
    pub tables: Vec<crate::content_id::ContentId>,
}

/// What a bank proposes for a register of its slot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum InputProposal {
    /// A new input.
    Input(InputRecord),
    /// The last input stays.
    Confirmation {
        /// A random value that distinguishes the proposal from those of earlier submissions.
        nonce: u64,
    },
}

impl InputProposal {
    /// Returns what the register decides if the proposal wins.
    pub fn to_slot_value(&self) -> SlotValue {
        match self {
            Self::Input(record) => SlotValue::Fresh(record.clone()),
            &Self::Confirmation { nonce } => SlotValue::Confirmed { nonce },
        }
    }

    /// Returns the signature of the bank with `identity` on [`SlotProposed`].
    pub fn sign_value(
        &self,
        roster: &Roster,
        identity: &Identity,
        (job, position): (&JobId, u32),
    ) -> Signature {
        let value = &self.to_slot_value();
        sign_statement(
            roster,
            identity,
            &SlotProposed {
                job,
                position,
                value,
            },
        )
    }
}

/// The decided registers of a slot.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotStatus {
    /// The zero-based position of the register after the last input or confirmation.
    pub position: u32,
    /// The number of inputs that the bank has saved.
    pub revision_count: u32,
    /// [`InputRecord::amounts_tag`] of the last one.
    pub amounts_tag: Option<Digest>,
    /// [`InputRecord::skip_flag`] of the last one.
    pub skip_flag: SkipFlag,
    /// The key for the flag of a new input. A party answers only once it knows that.
    pub flag_key: Option<FlagKey>,
    /// [`InputRecord::file_commitment`] of the last one.
    pub file_commitment: Option<Digest>,
    /// [`InputRecord::get_source_occurrence`] of the last one.
    pub source_occurrence: Option<u32>,
    /// The same of the input that later occurrences can carry. That is not the last one if a cancellation has
    /// discarded it.
    pub kept_occurrence: Option<u32>,
    /// [`InputRecord::amounts_tag`] of that input.
    pub kept_tag: Option<Digest>,
    /// Whether the slot accepts no further input.
    pub is_closed: bool,
    /// Whether the party has stored an input that was proposed for the register at `position`.
    pub has_undecided_input: bool,
    /// Whether the party may have missed the seal of its epoch. An upload then needs the answers of a quorum.
    pub may_be_sealed: bool,
    /// The number of slots of the job, which limits the amounts.
    pub slot_count: usize,
    /// The policy of the last input while its series can carry it, with every recipient that the bank's approvals so far can add to it.
    pub saved_policy: Option<Box<Policy>>,
    /// Whether a replaced key of the bank may have made `amounts_tag`.
    pub may_have_earlier_key: bool,
    /// The last version in effect that the bank has approved, or else the one that added it.
    pub approved_version: u32,
    /// Once the occurrence has closed, the first later one that may be open or have an input of the bank.
    pub next_occurrence: Option<u32>,
}

impl SlotStatus {
    /// Returns whether a limit ends the slot, even while its job is open.
    pub fn is_at_limit(&self) -> bool {
        self.revision_count >= MAX_REVISION_COUNT || self.position >= MAX_SUBMISSION_COUNT
    }

    /// Returns whether the last input is a timely one of a cancelled job or occurrence.
    pub fn is_discarded(&self) -> bool {
        (self.kept_occurrence, self.kept_tag) != (self.source_occurrence, self.amounts_tag)
    }
}

/// One party's degree-t share of one view of a result.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ResultShare {
    /// The plan.
    pub plan: Plan,
    /// The party's signature on [`crate::statement::PlanFinished`].
    pub signature: Signature,
    /// The digest of the snapshot that the share derives from. Each snapshot has its own polynomials.
    pub snapshot: Digest,
    /// The field and the layout of the view.
    pub format: OutputFormat,
    /// The share, sealed to the recipient under [`Self::compute_sealing_context`].
    pub share: Sealed,
    /// The party's [`crate::skip_flag::FlagShares`], sealed under [`Self::compute_flag_context`], if the plan has an encrypted flag.
    pub flag_shares: Option<Sealed>,
}

impl ResultShare {
    /// Derives the context of `flag_shares` from that of `share`.
    pub fn compute_flag_context(sealing_context: Digest) -> Digest {
        Digest::from_value("quorate v6 flag shares", &sealing_context)
    }

    /// Binds a sealed share to its plan, snapshot, format, view and sender.
    pub fn compute_sealing_context(
        plan: PlanDigest,
        (snapshot, format): (Digest, OutputFormat),
        view: usize,
        party: PartyId,
    ) -> Digest {
        Digest::from_value(
            "quorate v2 result share",
            &(plan, snapshot, format, view, party),
        )
    }
}

/// The phase of a job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
#[derive(derive_more::Display)]
#[display(rename_all = "lowercase")]
pub enum JobState {
    /// It accepts inputs.
    Collecting,
    /// It is due, but fewer than 2t+1 parties respond.
    Paused,
    /// It is due.
    Running,
    /// It has no result.
    Failed,
    /// Its result is durable at 2t+1 parties.
    Finished,
}

/// How far a job has advanced on the disk of one party.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum StoredProgress {
    /// The number of layers before the stored checkpoint, or 0 without one.
    Layer(u32),
    /// The result is stored.
    Result,
    /// The party has yet to read what it has stored, or lacks the result that alone has the layers of an archived job.
    Unknown,
}

/// How long a series can carry a bank's newest input. Of two parties' values, the greater is the later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct InputLifetime {
    /// When the input was saved.
    pub saved_at: Timestamp,
    /// The number of the last amendment that the party knows.
    pub amendment_number: u32,
    /// Whether the input is late, or an occurrence after its own has closed.
    pub is_carried: bool,
    /// When the first occurrence opens that cannot carry it.
    pub expires_at: Timestamp,
}

/// What one party knows about a job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobView {
    /// The job.
    pub id: JobId,
    /// Its phase.
    pub state: JobState,
    /// Why it failed.
    pub failure: Option<JobFailure>,
    /// Whether the party's time has reached `opened_at`.
    pub has_opened: bool,
    /// Whether it has finished, or is a failed set with a finished report.
    pub has_result: bool,
    /// Whether its cancellation has ended its series.
    pub is_end_of_series: bool,
    /// The occurrence that it restates.
    pub restated_job: Option<JobId>,
    /// The source of a follow-up.
    pub inputs_from: Option<JobId>,
    /// The digest of the decided plan.
    pub plan: Option<PlanDigest>,
    /// The number of layers that the party has computed.
    pub layer: u32,
    /// The number of layers that are durable at 2t+1 parties.
    pub committed_layer: u32,
    /// What this party has stored.
    pub stored_progress: StoredProgress,
    /// The number of the last amendment that the party knows. It is `None` for an archived job.
    pub amendment_number: Option<u32>,
    /// Whether the job is due only because the party's clock has passed the deadline.
    pub is_due_by_clock: bool,
    /// The banks that can submit. For an archived job, only those without an input.
    pub submitters: BankSet,
    /// The parties that hold the live state.
    pub committee: PartySet,
    /// The roster version whose party indices `committee` has.
    pub committee_version: u32,
    /// Per party, how often it took over the state from a checkpoint.
    pub handoff_counts: Vec<u32>,
    /// Per bank, its decided input so far.
    pub participation: Vec<Participation>,
    /// Per bank, when that input was saved.
    pub input_times: Vec<Option<Timestamp>>,
    /// The index of each bank whose input is late, with [`InputRecord::find_missed_time`].
    pub missed_times: Vec<(usize, Timestamp)>,
    /// By bank, the age limit of its newest input to the series. It is empty once a later occurrence has run.
    pub input_lifetimes: Vec<Option<InputLifetime>>,
    /// The banks whose saved inputs the party has found lost, until the job ends.
    pub lost_banks: BankSet,
    /// The banks whose saved inputs the party can get only with the help of unresponsive parties.
    pub unavailable_banks: BankSet,
    /// The banks with an upload whose range proof t+1 parties have refused.
    pub refused_banks: BankSet,
    /// When the job opened.
    pub opened_at: Timestamp,
    /// Its deadline.
    pub deadline_at: Timestamp,
    /// When it became due.
    pub due_at: Option<Timestamp>,
    /// When its result became durable at this party.
    pub finished_at: Option<Timestamp>,
    /// Whether the parties have agreed on `finished_at`. Until then it is this party's own time.
    pub is_end_time_final: bool,
}

/// What one party knows about itself and its peers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartyStatus {
    /// Whether it has synchronized its registers and holds PRSS keys.
    pub is_ready: bool,
    /// The peers that it hears from.
    pub responsive_peers: PartySet,
    /// The latest key epoch that it holds.
    pub key_epoch: Option<u64>,
    /// The number of jobs that are collecting inputs or running.
    pub active_job_count: usize,
    /// The number of blobs, input shares and results that it still has to fetch.
    pub missing_blob_count: usize,
    /// It holds everything that was decided longer ago than this.
    pub complete_age: Option<Duration>,
    /// The number of open or running jobs whose dealt randomness it has lost in a restart, and still lacks.
    pub recovering_job_count: usize,
    /// The number of parties that the quorum of the previous roster epoch lacks, until that has retired.
    pub missing_old_party_count: usize,
    /// The parties that it knows to have run at any time.
    pub started_parties: PartySet,
    /// Whether it has synced, or knows any vote or decision.
    pub has_history: bool,
    /// The error that a write would get now.
    pub disk_error: Option<WriteError>,
    /// The parties whose shares t+1 parties have found wrong.
    pub faulty_parties: PartySet,
    /// Its direct links.
    pub links: LinkStatus,
    /// Its releases, once its process has reported them.
    pub releases: Option<PartyReleases>,
}

/// The releases of one party.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartyReleases {
    /// The release of its process.
    pub running_release: String,
    /// The latest release that its bank has installed, and that has passed its check.
    pub installed_release: String,
}

/// The direct links of one party.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkStatus {
    /// The peers that it hears without a relay.
    pub direct_peers: PartySet,
    /// Per party, the recent round-trip time, if it has been measured.
    pub round_trip_times: Vec<Option<Duration>>,
    /// Why its sockets cannot use BBR.
    pub congestion_control_error: Option<String>,
    /// How far its host's clock is ahead of the other parties', or 0 if it agrees with them.
    pub clock_error_seconds: i64,
}

/// A request that a party passes on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RelayedRequest {
    /// The only party that may pass it on.
    pub relay: PartyId,
    /// Chosen at random, and returned with each response.
    pub nonce: u64,
    /// The postcard encoding of the [`RequestBody`].
    pub body: Bytes,
}

impl Signable for RelayedRequest {
    const CONTEXT: &'static str = "quorate v1 relayed request";
}

/// What a party authenticates when it answers through a relay.
#[derive(Serialize)]
pub struct RelayedResponse<'a> {
    /// [`RelayedRequest::nonce`].
    pub nonce: u64,
    /// The postcard encoding of the [`ResponseBody`].
    pub body: &'a Bytes,
}

impl Signable for RelayedResponse<'_> {
    const CONTEXT: &'static str = "quorate v4 relayed response";
}
