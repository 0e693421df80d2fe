//! The record of a run: what clients sent and received, and which faults were injected.
//!
//! The simulator and the fault tests on real processes write the same format.

use std::time::Duration;

use quorate_api::plan::{InputRecord, Plan};
use quorate_math::SharingParameters;
use quorate_types::ids::{BankId, Digest, PartyId, PartySet, PlanDigest};
use quorate_types::roster::Roster;
use quorate_types::time::Timestamp;
use serde::{Deserialize, Serialize};

use crate::channel::find_machines;
use crate::list_variant::ListVariant;

/// Everything that the checkers know about one run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    /// The size and threshold of the cluster.
    pub parameters: SharingParameters,
    /// The number of banks.
    pub bank_count: usize,
    /// For P3, a party counts as still recovering for this long after its fault ends.
    pub recovery_time: Duration,
    /// The events in time order. The last one is [`EventKind::RunEnded`].
    pub events: Vec<Event>,
}

impl History {
    /// Yields the live epochs at the start of the run and after each change, with the time from which they are live.
    pub(crate) fn iter_live_epochs(&self) -> impl Iterator<Item = (Duration, Vec<Epoch>)> {
        let first = Epoch {
            threshold: self.parameters.threshold,
            machines: (PartySet::with_all(self.parameters.party_count).iter()).collect(),
        };
        let later = self.events.iter().filter_map(|event| match &event.kind {
            EventKind::LiveEpochsChanged(epochs) => Some((event.time, epochs.clone())),
            _ => None,
        });
        std::iter::once((Duration::ZERO, vec![first])).chain(later)
    }
}

/// The parties of one roster epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Epoch {
    /// Its t.
    pub threshold: usize,
    /// The machines that run its parties, under the IDs that faults use.
    pub machines: Vec<PartyId>,
}

impl Epoch {
    /// Returns the epoch of `roster`.
    pub fn from_roster(roster: &Roster) -> Self {
        Self {
            threshold: roster.get_parameters().threshold,
            machines: find_machines(roster, roster.get_parties()).iter().collect(),
        }
    }

    /// Returns whether 2t+1 of its machines are not among the `unresponsive` ones.
    pub(crate) fn has_quorum(&self, unresponsive: PartySet) -> bool {
        let responsive = (self.machines.iter()).filter(|&&id| !unresponsive.contains(id));
        responsive.count() > 2 * self.threshold
    }
}

/// One observation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    /// The time since the start of the run.
    pub time: Duration,
    /// What was observed.
    pub kind: EventKind,
}

/// Names the values that a bank submits. The [`crate::checker::Oracle`] regenerates them.
/// Different seeds of one bank and job must give different values.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct InputSeed(pub u64);

impl InputSeed {
    /// Names the amounts of [`crate::planted::generate_planted_amounts`].
    pub const PLANTED: Self = Self(u64::MAX);
}

/// What was observed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EventKind {
    /// All parties have stopped, and start with the next compiler version. Unfinished jobs start again.
    CompilerUpgraded,
    /// A change of the parties was decided, or an epoch has retired. A job may now need a quorum of each of these epochs.
    LiveEpochsChanged(Vec<Epoch>),
    /// A finished report of a set is running again.
    ReportRestarted {
        /// The ID of the set.
        job: String,
        /// That ID with the report index.
        report: String,
    },
    /// The creation of a job succeeded. From here on its recipient waits for the result.
    JobCreated {
        /// The job ID.
        job: String,
        /// The job's deadline, as a time since the start of the run.
        deadline: Duration,
        /// The time from due to result under the same load without faults. P3 needs it.
        no_fault_time: Option<Duration>,
    },
    /// The job's no-fault time counts from the acknowledgement of its last input, which follows the
    /// agreement on that input.
    ClosingTimeExcluded {
        /// The job.
        job: String,
        /// The time of the same agreement after a deadline: two hops.
        closing_time: Duration,
    },
    /// A client began a submission. One that never ends has an unknown outcome.
    SubmitStarted(Submission),
    /// A submission returned.
    SubmitEnded(Submission, SubmitOutcome),
    /// The disks were inspected at the moment when an input was reported as saved.
    InputInspected {
        /// The job ID.
        job: String,
        /// The bank that submitted.
        bank: BankId,
        /// The number of parties that have made the whole input durable.
        durable_count: usize,
        /// 2t+1, in the epoch that has saved it.
        quorum_size: usize,
    },
    /// A status request was answered by a quorum.
    StatusReceived {
        /// The job ID.
        job: String,
        /// When the request was sent.
        requested_at: Duration,
        /// The reported layer.
        layer: u64,
        /// The reported committed layer.
        committed_layer: u64,
    },
    /// A status with `has_quorum` arrived.
    CommitReported {
        /// The job ID, with any report index.
        job: String,
        /// When the request was sent.
        requested_at: Duration,
        /// The reported committed layer.
        committed_layer: u32,
    },
    /// One party reported the decided plan of a job.
    PlanReported {
        /// The job ID.
        job: String,
        /// The digest of the plan.
        plan: PlanDigest,
    },
    /// One party reported that a job, or one of its reports, has failed.
    FailureReported {
        /// The job ID, without a report index.
        job: String,
        /// The reported cause.
        reason: String,
    },
    /// A client accepted a result.
    ResultReceived {
        /// The job ID.
        job: String,
        /// Whether the job names the client's organization as a recipient.
        is_recipient: bool,
        /// The banks that the result claims to include, in ascending order.
        included_banks: Vec<BankId>,
        /// The digest of the output, computed like that of the oracle.
        output: Digest,
    },
    /// A result says that it uses the input that a bank submitted to an earlier occurrence.
    InputCarried {
        /// The occurrence that has the result.
        job: String,
        /// The stale bank.
        bank: BankId,
        /// The occurrence that the input was submitted to.
        source_job: String,
    },
    /// A client began to cancel a job.
    CancelStarted {
        /// The job ID.
        job: String,
    },
    /// A cancellation succeeded.
    JobCancelled {
        /// The job ID.
        job: String,
    },
    /// A client was told that the job failed.
    JobFailed {
        /// The job ID.
        job: String,
        /// The reported cause.
        reason: String,
    },
    /// A value that is meant to have a fresh mask was stored or sent.
    MaskedValueSeen {
        /// Identifies the value. Copies and retransmissions have the same label.
        label: String,
        /// Its first 16 bytes.
        prefix: [u8; 16],
    },
    /// A party's disk, log or traffic holds a planted cleartext amount.
    CleartextFound {
        /// Where it was found.
        location: String,
    },
    /// A fault began.
    FaultStarted {
        /// Unique within the history.
        id: u64,
        /// What was done.
        kind: FaultKind,
        /// The parties that count as unresponsive because of it. For a cut link, one end.
        parties: Vec<PartyId>,
    },
    /// A fault was undone: the party was restarted or resumed, or the link was healed.
    FaultEnded {
        /// The ID of the [`EventKind::FaultStarted`] event.
        id: u64,
    },
    /// A party sent shares that a dealt segment masks.
    SegmentConsumed {
        /// The ID of the segment.
        segment: String,
        /// The plan of the shares.
        plan: PlanDigest,
        /// Their attempt.
        attempt: u32,
    },
    /// A party sent shares that depend on the masks, the sample or the permutation of a preparation.
    PreparationUsed {
        /// The digest of the preparation.
        preparation: PlanDigest,
        /// The plan of the shares.
        plan: PlanDigest,
    },
    /// A party's statistics have shown a fault of dealing.
    DealingFaultSeen {
        /// The case.
        fault: DealingFault,
        /// Whether the party is known to have had no due job.
        is_before_due: bool,
    },
    /// A client read the final counterparty list of a job.
    ListReceived {
        /// The job ID.
        job: String,
        /// The list.
        list: ListVariant,
    },
    /// An amendment succeeded. Later amendments have greater variants.
    SeriesAmended {
        /// The occurrence from which it applies.
        first_job: String,
        /// The new list.
        list: ListVariant,
    },
    /// A job was created as a restatement.
    OccurrenceRestated {
        /// The new job.
        job: String,
        /// The occurrence.
        source_job: String,
        /// The bank that corrects its input.
        bank: BankId,
    },
    /// A job was created as a follow-up.
    FollowUpCreated {
        /// The new job.
        job: String,
        /// The job whose inputs it uses.
        source_job: String,
    },
    /// A party has deleted data that a retained job needs.
    NeededDataDeleted {
        /// The party.
        party: PartyId,
        /// What it has deleted.
        data: String,
    },
    /// A result says that its job has waited for the inputs of these banks, or for their removal.
    SuppliersReported {
        /// The job ID.
        job: String,
        /// The banks.
        banks: Vec<BankId>,
    },
    /// A member began to propose the removal of a bank.
    RemovalStarted {
        /// The bank.
        bank: BankId,
    },
    /// A change of the roster is in effect.
    RosterChanged {
        /// The banks of the new roster.
        banks: Vec<BankId>,
    },
    /// The creator has signed the fewest inputs of an occurrence, which stay when t falls.
    MinimumSigned {
        /// The job.
        job: String,
        /// The number of inputs.
        bank_count: usize,
    },
    /// An occurrence carries the inputs of this many earlier ones.
    InputAgeLimited {
        /// The occurrence.
        job: String,
        /// The maximum age.
        period_count: u32,
    },
    /// A bank began to submit its only late file for an occurrence that has closed.
    LateSubmitStarted {
        /// The missed occurrence.
        job: String,
        /// The bank.
        bank: BankId,
        /// The values.
        input: InputSeed,
    },
    /// That submission succeeded.
    LateInputSaved {
        /// The missed occurrence.
        job: String,
        /// The bank.
        bank: BankId,
        /// The occurrence that the receipt names.
        saving_job: String,
    },
    /// A result says that it uses a late input.
    LateInputUsed {
        /// The job that has the result.
        job: String,
        /// The stale bank.
        bank: BankId,
        /// The occurrence that the input has missed.
        missed_job: String,
    },
    /// Recording stopped.
    RunEnded,
    /// A status or a page with `has_quorum` arrived.
    StateReported {
        /// The job ID.
        job: String,
        /// When the request was sent.
        requested_at: Duration,
        /// Whether the state is `finished`.
        is_finished: bool,
        /// Whether the state is `failed`.
        has_failed: bool,
        /// The reported `finished_at`.
        finished_at: Option<Timestamp>,
    },
}

/// Returns an [`EventKind::InputCarried`] for each input of `plan` that was submitted to another job,
/// an [`EventKind::LateInputUsed`] for each late one, and [`EventKind::SuppliersReported`].
pub fn list_plan_events(plan: &Plan) -> Vec<EventKind> {
    let id = plan.job.get_id();
    let series = plan.job.get_specification().get_source().unwrap_or(&id);
    let build_event = |(bank, input): (u16, &Option<InputRecord>)| {
        let occurrence = input.as_ref()?.occurrence;
        let is_follow_up = plan.job.get_specification().get_follow_up().is_some();
        (is_follow_up || occurrence != id.get_occurrence()).then(|| EventKind::InputCarried {
            job: id.to_string(),
            bank: BankId(bank),
            source_job: series.with_occurrence(occurrence).to_string(),
        })
    };
    let build_late_event = |(bank, input): (u16, &Option<InputRecord>)| {
        let occurrence = input.as_ref()?.missed_occurrence?;
        Some(EventKind::LateInputUsed {
            job: id.to_string(),
            bank: BankId(bank),
            missed_job: series.with_occurrence(Some(occurrence)).to_string(),
        })
    };
    let banks = plan
        .job
        .get_specification()
        .list_suppliers(plan.inputs.len())
        .iter()
        .collect();
    let suppliers = EventKind::SuppliersReported {
        job: id.to_string(),
        banks,
    };
    (0..)
        .zip(&plan.inputs)
        .filter_map(build_event)
        .chain((0..).zip(&plan.inputs).filter_map(build_late_event))
        .chain([suppliers])
        .collect()
}

/// The cases of dealt randomness that fault tests must reach.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum DealingFault {
    /// A dealer of a claimed segment became unresponsive before its correction reached the party.
    IncompleteDealing,
    /// The party was restored from a backup, and repeated a dealing of a claimed segment.
    RestoredDealer,
    /// An epoch started before the previous one had opened a layer.
    InterruptedEpoch,
}

impl DealingFault {
    /// All cases.
    pub const ALL: [Self; 3] = [
        Self::IncompleteDealing,
        Self::RestoredDealer,
        Self::InterruptedEpoch,
    ];
}

/// One run of `input submit`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Submission {
    /// Unique within the history.
    pub id: u64,
    /// The job ID.
    pub job: String,
    /// The bank that submits.
    pub bank: BankId,
    /// The values.
    pub input: InputSeed,
    /// Whether it may replace an earlier input.
    pub is_replacement: bool,
}

/// How a submission ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SubmitOutcome {
    /// Exit status 0.
    Saved,
    /// Exit status 1 or 2.
    Refused,
    /// Exit status 3, or the client died.
    Unknown,
}

/// The kinds of injected faults.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum FaultKind {
    /// The process is killed.
    Kill,
    /// The process is killed, and writes that were not synced are lost or torn.
    PowerLoss,
    /// The process is paused.
    Freeze,
    /// The parties cannot talk to the others.
    Partition,
    /// One link is cut in both directions.
    LinkCut,
    /// What the party sends is dropped.
    OneWayCut,
    /// The party's links are slow.
    SlowLink,
    /// The bulk data of the party and of its bank's clients shares one slow uplink.
    SlowUplink,
    /// Some of the party's messages vanish.
    LossyLink,
    /// The party's disk is slow.
    SlowDisk,
    /// The party's disk refuses writes.
    FullDisk,
    /// No file can be opened, so reads and writes of blobs fail. Deletions succeed.
    DiskErrors,
    /// The party is stopped and its data is deleted.
    LostDisk,
    /// The party is stopped, and its data and its state file are deleted.
    LostVolume,
    /// The party is stopped and its data is replaced by an older copy.
    RestoredDisk,
    /// The whole machine is rolled back, which the party cannot detect.
    RestoredMachine,
    /// Stored files of the party are corrupted.
    CorruptedDisk,
    /// Shares, checkpoints or inputs that the party holds or sends are corrupted.
    CorruptedMemory,
    /// The wall clock of the party is 8 days ahead. The party counts as responsive.
    FastClock,
    /// The wall clock of the party is 8 days behind. The party counts as responsive.
    SlowClock,
}

impl FaultKind {
    /// The kinds that destroy state. The promises assume that at most t parties have one at a time.
    pub const DAMAGING: [Self; 6] = [
        Self::LostDisk,
        Self::LostVolume,
        Self::RestoredDisk,
        Self::RestoredMachine,
        Self::CorruptedDisk,
        Self::CorruptedMemory,
    ];
}
