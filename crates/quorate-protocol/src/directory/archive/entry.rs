//! The stored forms of an archived job.

use bytes::Bytes;
use quorate_api::content_id::ContentId;
use quorate_api::job_id::JobId;
use quorate_api::plan::{Closing, JobFailure, Participation, Plan, SlotValue};
use quorate_api::specification::JobInstance;
use quorate_types::ids::{BankId, BankSet, Digest, PlanDigest, encode_value};
use quorate_types::roster::Roster;
use quorate_types::time::Timestamp;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// The first byte of an entry and of a record. Version 2 adds a missed range to the tombstone of an entry,
/// and expired inputs, maximum ranks and kept options to a record. Version 3 adds skip flags to both.
/// Version 4 adds [`EntryDetails`] to an entry, and approvals and late terms to a record. Version 5 adds follow-ups to both.
const FORMAT_VERSION: u8 = 5;

pub(crate) fn encode_versioned(value: &impl Serialize) -> Bytes {
    Bytes::copy_from_slice(&encode_value(&(FORMAT_VERSION, value)))
}

/// Returns the encoding of `value`, in any version, that has `digest`.
pub(crate) fn find_encoding(value: &impl Serialize, digest: Digest) -> Option<Bytes> {
    let mut encodings = (1..=FORMAT_VERSION)
        .rev()
        .map(|version| encode_value(&(version, value)));
    (encodings.find(|data| Digest::from_bytes(data) == digest)).map(Bytes::from)
}

pub(crate) fn decode_versioned<T: DeserializeOwned>(data: &[u8]) -> Option<T> {
    match data.split_first()? {
        (1..=FORMAT_VERSION, content) => postcard::from_bytes(content).ok(),
        _ => None,
    }
}

/// The decisions that the plan and the receipts of a job derive from. It is a blob, equal at all parties.
#[derive(Serialize, Deserialize)]
pub(crate) struct JobRecord {
    pub instance: JobInstance,
    pub closing: Closing,
    /// By bank, the chain of its slot.
    pub slots: Vec<Vec<SlotValue>>,
}

/// What lists and metrics show of a plan.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PlanSummary {
    pub opened_at: Timestamp,
    pub deadline_at: Timestamp,
    pub due_at: Timestamp,
    /// By bank, when its input was saved.
    pub input_times: Vec<Option<Timestamp>>,
    pub stale_banks: BankSet,
    /// The banks that could submit and have no input.
    pub absent_banks: BankSet,
}

impl PlanSummary {
    pub(crate) fn from_plan(plan: &Plan, roster: &Roster) -> Self {
        let find_banks = |kind| BankSet::from_indices(plan.find_banks(&[kind]));
        Self {
            opened_at: plan.job.get_opening_time(),
            deadline_at: plan.job.get_deadline(),
            due_at: plan.get_due_time(roster),
            input_times: (plan.inputs.iter())
                .map(|input| Some(input.as_ref()?.committed_at))
                .collect(),
            stale_banks: find_banks(Participation::Stale),
            absent_banks: &find_banks(Participation::Absent) & &plan.get_submitters(),
        }
    }

    pub(crate) fn list_participation(&self) -> Vec<Participation> {
        let classify_input = |(bank, time): (u16, &Option<Timestamp>)| match time {
            None => Participation::Absent,
            Some(_) if self.stale_banks.contains(BankId(bank)) => Participation::Stale,
            Some(_) => Participation::Fresh,
        };
        (0..).zip(&self.input_times).map(classify_input).collect()
    }
}

/// What replaces the registers of a job and of its reports. It suffices to list, repair and delete them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ArchiveEntry {
    /// The [`JobRecord`].
    pub record: ContentId,
    /// The programs and lists that recipients read with the results.
    pub public_blobs: Vec<ContentId>,
    pub plan: PlanDigest,
    pub closing: Closing,
    pub summary: PlanSummary,
    /// The (t+1)-th earliest end time that the supporters of the entry knew.
    pub ended_at: Timestamp,
    pub failure: Option<JobFailure>,
    /// One element per report of a set.
    pub report_failures: Vec<Option<JobFailure>>,
    /// What replaces this entry when the job is deleted.
    pub tombstone: Vec<u8>,
    /// By bank, the plain skip flag of its input, which no status shows. It is empty in an entry of version 1 or 2.
    pub skip_flags: Vec<Option<bool>>,
    /// The occurrence that the job restates. An entry of version 1 or 2 does not record it.
    pub restated_job: Option<JobId>,
    /// If empty it is omitted, so the votes for earlier versions hold.
    #[serde(skip_serializing_if = "EntryDetails::is_empty")]
    pub details: EntryDetails,
}

/// The fields that an entry of version 1 to 3 lacks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct EntryDetails {
    /// See [`quorate_api::request::JobView::missed_times`].
    pub missed_times: Vec<(usize, Timestamp)>,
    /// The number of layers that was decided with the end time of a finished job.
    pub layer_count: Option<u32>,
    /// The source of a follow-up. Without one it is omitted, as in version 4.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub inputs_from: Option<JobId>,
}

impl EntryDetails {
    fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

impl ArchiveEntry {
    /// Decodes an entry of any version.
    pub(crate) fn decode_bytes(data: &[u8]) -> Option<Self> {
        // The appended bytes stand for an omitted `skip_flags`, `restated_job` and `details`.
        decode_versioned(&[data, &[0; 5]].concat())
    }

    /// Returns the failure of the report with this index, or that of the job.
    pub(crate) fn get_failure(&self, report: Option<u8>) -> Option<&JobFailure> {
        let failure = report.and_then(|index| self.report_failures.get(usize::from(index)));
        failure.unwrap_or(&self.failure).as_ref()
    }

    /// Returns the digests of the plans that have a result.
    pub(crate) fn list_results(&self) -> Vec<PlanDigest> {
        let reports = (0..self.report_failures.len() as u8).map(Some);
        (reports.chain(self.report_failures.is_empty().then_some(None)))
            .filter(|&report| self.get_failure(report).is_none())
            .map(|report| self.plan.derive_report(report))
            .collect()
    }

    /// Returns the digest that parties sign. It omits the end time, the number of layers and the causes of
    /// failures, which can differ between them.
    pub(crate) fn compute_vote(&self) -> Digest {
        let omit_cause = |failure: &Option<_>| failure.as_ref().map(|_| JobFailure::Cancelled);
        let content = Self {
            ended_at: Timestamp::default(),
            failure: omit_cause(&self.failure),
            report_failures: self.report_failures.iter().map(omit_cause).collect(),
            details: EntryDetails {
                layer_count: None,
                ..self.details.clone()
            },
            ..self.clone()
        };
        Digest::from_value("quorate v4 archive vote", &content)
    }
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    pub(crate) fn build_entry(byte: u8, report_failures: Vec<Option<JobFailure>>) -> ArchiveEntry {
        ArchiveEntry {
            details: EntryDetails::default(),
            record: ContentId {
                digest: Digest([byte; 32]),
                size_bytes: 9,
            },
            public_blobs: Vec::new(),
            plan: PlanDigest(Digest([byte; 32])),
            closing: Closing::Run {
                key_epoch: 7,
                roster: None,
            },
            summary: PlanSummary {
                input_times: vec![Some(Timestamp(5)), None],
                ..PlanSummary::default()
            },
            ended_at: Timestamp(6),
            failure: report_failures.iter().flatten().next().cloned(),
            report_failures,
            tombstone: vec![0, 7],
            skip_flags: vec![Some(true), None],
            restated_job: None,
        }
    }

    #[test]
    fn a_stored_entry_keeps_its_encoding() {
        let entry = build_entry(3, vec![None]);
        let tail = [0, 7, 0, 0, 0, 2, 1, 5, 0, 0, 0, 6, 0, 1, 0, 2, 0, 7];
        let fields = [&[3; 32][..], &[9, 0], &[3; 32], &tail].concat();
        let expected = [&[5], &fields[..], &[2, 1, 1, 0, 0]].concat();
        assert_eq!(encode_versioned(&entry), expected);
        for version in [0, 3, 4, 5, 6] {
            let decoded = ArchiveEntry::decode_bytes(&[&[version], &expected[1..]].concat());
            assert_eq!(decoded, matches!(version, 3..=5).then(|| entry.clone()));
        }
        let late_entry = ArchiveEntry {
            details: EntryDetails {
                missed_times: vec![(1, Timestamp(2))],
                layer_count: Some(14),
                inputs_from: None,
            },
            ..entry.clone()
        };
        let data = encode_versioned(&late_entry);
        assert_eq!(data, [&expected[..], &[1, 1, 2, 1, 14]].concat());
        assert_eq!(ArchiveEntry::decode_bytes(&data), Some(late_entry));
        let earlier_entry = ArchiveEntry {
            skip_flags: Vec::new(),
            ..entry
        };
        for version in [1, 2] {
            let decoded = ArchiveEntry::decode_bytes(&[&[version], &fields[..]].concat());
            assert_eq!(decoded.as_ref(), Some(&earlier_entry));
        }
    }

    #[test]
    fn a_failed_report_leaves_the_results_of_the_others() {
        let partial = build_entry(1, vec![Some(JobFailure::Cancelled), None]);
        let expected = partial.plan.derive_report(Some(1));
        assert_eq!(partial.list_results(), [expected]);
        let complete = build_entry(1, vec![None, None]);
        assert_ne!(partial.compute_vote(), complete.compute_vote());
        assert_eq!(build_entry(1, Vec::new()).list_results(), [partial.plan]);
    }
}
