//! The values of a job's registers, and the plan that they form.

mod encoding;

use std::sync::Arc;

use quorate_types::ids::{BankId, BankSet, Digest, MemberId, PlanDigest};
use quorate_types::names::summarize_banks;
use quorate_types::roster::Roster;
use quorate_types::signed::Signed;
use quorate_types::time::Timestamp;
use serde::{Deserialize, Serialize};

use self::encoding::{EncodedClosing, EncodedPlan, EncodedRecord};
use crate::content_id::ContentId;
use crate::input_terms::InputTerms;
use crate::job_id::JobId;
use crate::names::get_bank_names;
use crate::skip_flag::SkipFlag;
use crate::specification::JobInstance;
use crate::statement::ProofError;

/// The start of every [`InputRecord::amounts_tag`] after release 0.2.0. An earlier tag starts with part of a digest.
pub const TAG_PREFIX: [u8; 6] = *b"tag v2";

/// Returns whether a release up to 0.2.0 has saved the input with the amounts tag `tag`.
pub fn is_earlier_tag(tag: Digest) -> bool {
    !tag.0.starts_with(&TAG_PREFIX)
}

/// The blobs of one input bundle.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BundleId {
    /// The postcard encoding of the signed header.
    pub header: ContentId,
    /// The masked parts.
    pub parts: Vec<ContentId>,
}

impl BundleId {
    /// Returns the header and the parts.
    pub fn iter_content(&self) -> impl Iterator<Item = ContentId> {
        std::iter::once(self.header).chain(self.parts.iter().copied())
    }
}

/// One input of one bank.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedRecord", into = "EncodedRecord")]
pub struct InputRecord {
    /// The bundle, which 2t+1 parties have stored.
    pub bundle: BundleId,
    /// A salted hash of the amounts under a key that only the bank has. It detects a repeated submission.
    pub amounts_tag: Digest,
    /// When the bank's client proposed the input. Its microseconds distinguish proposals of one bundle.
    pub committed_at: Timestamp,
    /// The occurrence that the input was submitted to.
    pub occurrence: Option<u32>,
    /// The conditions of its use in other jobs, signed by the bank.
    pub terms: Option<Arc<Signed<InputTerms>>>,
    /// Whether the bank omitted IDs that the job's list lacks.
    pub skip_flag: SkipFlag,
    /// The recipients whose joining the bank has approved since it signed `terms`.
    pub approved_recipients: Vec<MemberId>,
    /// For a *late input*, the earlier occurrence that its amounts refer to. It counts as carried from there.
    pub missed_occurrence: Option<u32>,
    /// A hash of the bank's file and of a key that only the bank has. An input that no file has given has none.
    pub file_commitment: Option<Digest>,
    /// Whether a release up to 0.4.0 has signed `terms`, and a later one has carried the input. It is then mapped
    /// with [`crate::list_change::ChangedRows::follows_members`], while the plans of that release keep their results.
    pub is_upgraded: bool,
}

impl InputRecord {
    /// Returns the occurrence that the amounts refer to, from which their age counts.
    pub fn get_source_occurrence(&self) -> Option<u32> {
        self.missed_occurrence.or(self.occurrence)
    }

    /// Returns whether a release up to 0.3.0 may have saved the input, and so verified no range proof.
    /// Those releases could not decode a record with a skip flag.
    pub fn predates_range_proofs(&self) -> bool {
        self.skip_flag == SkipFlag::Unknown
    }
}

/// What one register of a slot decides.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SlotValue {
    /// The bank submitted this input. A later register may replace it.
    Fresh(InputRecord),
    /// Only at position 0: the bank missed the deadline, and its earlier input is used.
    Carried(InputRecord),
    /// The slot ends with its last input. At position 0 the bank is absent.
    Closed,
    /// The bank submitted the amounts of its last input again.
    Confirmed {
        /// Identifies the request.
        nonce: u64,
    },
    /// Only at position 0: the bank is absent, because this last input exceeds the maximum age. The
    /// parties keep it for a later occurrence with a higher one.
    Expired(InputRecord),
    /// Only at position 0: the bank is no supplier. It has been removed, or has joined the series and has
    /// not submitted to it yet.
    Excluded,
}

impl SlotValue {
    /// Returns the input that the value holds.
    pub fn get_record(&self) -> Option<&InputRecord> {
        match self {
            Self::Fresh(record) | Self::Carried(record) => Some(record),
            Self::Closed | Self::Confirmed { .. } | Self::Expired(_) | Self::Excluded => None,
        }
    }

    /// Returns the input that the value keeps without using it.
    pub fn get_expired_record(&self) -> Option<&InputRecord> {
        match self {
            Self::Expired(record) => Some(record),
            _ => None,
        }
    }
}

/// Whether a job runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedClosing", into = "EncodedClosing")]
pub enum Closing {
    /// The job runs with the PRSS keys of this epoch.
    Run {
        /// The key epoch.
        key_epoch: u64,
        /// The fingerprint of the roster that defines the plan's banks and parties. Releases up to 0.3.0 named none.
        roster: Option<Digest>,
    },
    /// The creator cancelled the job.
    Cancelled {
        /// Whether the series has no later occurrence.
        ends_series: bool,
    },
}

/// Everything that the result is a function of.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedPlan", into = "EncodedPlan")]
pub struct Plan {
    /// The job.
    pub job: JobInstance,
    /// Whether it runs.
    pub closing: Closing,
    /// The input of each bank, or `None` if the bank is absent.
    pub inputs: Vec<Option<InputRecord>>,
    /// The banks that count as neither included nor absent. See [`SlotValue::Excluded`].
    pub excluded_banks: BankSet,
}

/// How a bank takes part in a plan.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Participation {
    /// It submitted to this job.
    Fresh,
    /// Its input was carried forward from an earlier occurrence, or was too late for one.
    Stale,
    /// It has no input.
    Absent,
}

impl Participation {
    /// Classifies a bank's `input` to `job`. In a restatement or a follow-up, a reused input counts as in the source.
    pub fn from_input(job: &JobInstance, input: Option<&InputRecord>) -> Self {
        let source =
            (job.get_specification().get_source()).map_or(job.occurrence, JobId::get_occurrence);
        match input {
            Some(record) if record.missed_occurrence.is_some() => Self::Stale,
            Some(record) if [job.occurrence, source].contains(&record.occurrence) => Self::Fresh,
            Some(_) => Self::Stale,
            None => Self::Absent,
        }
    }
}

/// Why a job has no result.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum JobFailure {
    /// The creator cancelled it.
    #[error("the job was cancelled")]
    Cancelled,
    /// Too few banks submitted.
    #[error("{count} banks submitted an input; at least {required_count} are required; missing: {}", summarize_banks(.missing_banks))]
    TooFewFreshInputs {
        /// The number of fresh inputs.
        count: usize,
        /// t+2, or the number of suppliers if that is smaller.
        required_count: usize,
        /// The banks that did not submit.
        missing_banks: Vec<String>,
    },
    /// Fewer banks are included than the specification requires.
    #[error("{count} banks are included; the specification requires {required_count}; missing: {}", summarize_banks(.missing_banks))]
    TooFewBanks {
        /// The number of fresh and carried inputs.
        count: usize,
        /// The specification's minimum.
        required_count: usize,
        /// The banks without a fresh or carried input.
        missing_banks: Vec<String>,
    },
    /// The program or an input is invalid, or the integrity check failed repeatedly.
    #[error("{0}")]
    Execution(String),
    /// The policy that a carried input has excludes the amended job.
    #[error("{bank} did not submit, and its carried input refuses the job: {cause}")]
    RefusedInput {
        /// The first such bank.
        bank: String,
        /// The rule that the job breaks.
        cause: String,
    },
    /// The correction came after the restatement windows of these banks.
    #[error("`restatement_window_seconds` has elapsed for the inputs of {}", summarize_banks(.0))]
    RestatementWindow(Vec<String>),
}

impl Plan {
    /// Returns the digest that names the plan in the engine and in certificates.
    pub fn compute_digest(&self) -> PlanDigest {
        PlanDigest(Digest::from_value("quorate v1 plan", self))
    }

    /// Returns whether the plan was decided for neither `roster` nor an earlier version of it.
    pub fn names_other_roster(&self, roster: &Roster) -> bool {
        self.closing.find_roster(roster).is_none()
    }

    /// Returns the banks that are included or absent.
    pub fn get_suppliers(&self) -> BankSet {
        let suppliers = self
            .job
            .get_specification()
            .list_suppliers(self.inputs.len());
        (suppliers
            .iter()
            .filter(|&bank| !self.excluded_banks.contains(bank)))
        .collect()
    }

    /// Returns the banks that could submit to the job.
    pub fn get_submitters(&self) -> BankSet {
        self.job
            .get_specification()
            .select_submitters(self.get_suppliers())
    }

    /// Returns the participation of each bank.
    pub fn iter_participation(&self) -> impl Iterator<Item = Participation> {
        self.inputs
            .iter()
            .map(|input| Participation::from_input(&self.job, input.as_ref()))
    }

    /// Returns the indices of the suppliers whose participation is one of `kinds`.
    pub fn find_banks(&self, kinds: &[Participation]) -> Vec<usize> {
        let suppliers = self.get_suppliers();
        (self.iter_participation().enumerate())
            .filter(|&(bank, _)| suppliers.contains(BankId::from_index(bank)))
            .filter_map(|(bank, kind)| kinds.contains(&kind).then_some(bank))
            .collect()
    }

    /// Returns the indices of the banks with a fresh or carried input.
    pub fn get_included_banks(&self) -> Vec<usize> {
        self.find_banks(&[Participation::Fresh, Participation::Stale])
    }

    /// Returns the time of the last input if that closed the job, and otherwise the deadline. The job has also
    /// waited for an excluded bank, unless the version of `roster` that it runs under has removed that bank.
    pub fn get_due_time(&self, roster: &Roster) -> Timestamp {
        let specification = self.job.get_specification();
        let submitters =
            specification.select_submitters(specification.list_suppliers(self.inputs.len()));
        let has_waited = (&submitters & &self.excluded_banks).iter().any(|bank| {
            (self.closing.find_roster(roster))
                .is_some_and(|roster| roster.get_banks().contains(bank))
        });
        match has_waited {
            true => self.job.get_deadline(),
            false => self.get_supplier_due_time(),
        }
    }

    /// Like [`Self::get_due_time`], as if the job had waited for no excluded bank.
    pub fn get_supplier_due_time(&self) -> Timestamp {
        let deadline = self.job.get_deadline();
        if self.job.get_specification().waits_for_deadline
            || !self.find_missing_submitters().is_empty()
        {
            return deadline;
        }
        (self.inputs.iter().flatten())
            .map(|record| record.committed_at)
            .fold(self.job.get_opening_time(), Timestamp::max)
            .min(deadline)
    }

    fn find_missing_submitters(&self) -> Vec<usize> {
        let submitters = self.get_submitters();
        let mut banks = self.find_banks(&[Participation::Stale, Participation::Absent]);
        banks.retain(|&bank| submitters.contains(BankId::from_index(bank)));
        banks
    }

    /// Returns the key epoch that the plan runs with, or why it does not run.
    pub fn check_runnable(&self, roster: &Roster) -> Result<u64, JobFailure> {
        let Closing::Run { key_epoch, .. } = self.closing else {
            return Err(JobFailure::Cancelled);
        };
        if self.names_other_roster(roster) {
            return Err(JobFailure::Execution(ProofError::OtherRoster.to_string()));
        }
        let specification = self.job.get_specification();
        let has_source = specification.get_source().is_some();
        // A later change of the threshold must not change the outcome.
        let closing_roster = self.closing.find_roster(roster);
        let threshold = closing_roster
            .as_ref()
            .unwrap_or(roster)
            .get_parameters()
            .threshold;
        let missing_submitters = self.find_missing_submitters();
        let (fresh_count, required_count) = match has_source {
            true => (usize::from(missing_submitters.is_empty()), 1),
            false => (
                self.find_banks(&[Participation::Fresh]).len(),
                // Added banks raise the minimum, and removed ones do not lower it.
                (specification.get_min_fresh_count(threshold))
                    .max(self.get_suppliers().len().min(threshold + 2)),
            ),
        };
        if fresh_count < required_count {
            return Err(JobFailure::TooFewFreshInputs {
                count: fresh_count,
                required_count,
                missing_banks: get_bank_names(roster, missing_submitters),
            });
        }
        let count = self.get_included_banks().len();
        let required_count = specification.get_required_count(self.get_suppliers().len());
        if count < required_count {
            let mut missing_banks = self.find_banks(&[Participation::Absent]);
            if has_source {
                missing_banks.extend(
                    (&self.excluded_banks & &specification.suppliers)
                        .iter()
                        .map(BankId::to_index),
                );
            }
            return Err(JobFailure::TooFewBanks {
                count,
                required_count,
                missing_banks: get_bank_names(roster, missing_banks),
            });
        }
        if specification.get_restatement().is_some()
            && let banks = self.find_closed_windows(self.get_supplier_due_time())
            && !banks.is_empty()
        {
            return Err(JobFailure::RestatementWindow(get_bank_names(roster, banks)));
        }
        Ok(key_epoch)
    }
}

impl Closing {
    /// Returns the closing of a job that runs in `roster` with the keys of `key_epoch`.
    pub fn new_run(roster: &Roster, key_epoch: u64) -> Self {
        let roster = Some(roster.get_fingerprint());
        Self::Run { key_epoch, roster }
    }

    /// Returns the version of `roster` that the job runs under, or the first if the closing names none.
    pub fn find_roster(self, roster: &Roster) -> Option<Roster> {
        match self {
            Self::Run {
                roster: Some(fingerprint),
                ..
            } => roster.find_version(fingerprint),
            _ => roster.get_ancestor(0),
        }
    }

    /// Returns the key epoch, unless the job is cancelled.
    pub fn get_key_epoch(self) -> Option<u64> {
        match self {
            Self::Run { key_epoch, .. } => Some(key_epoch),
            Self::Cancelled { .. } => None,
        }
    }

    /// Returns whether no further occurrence follows.
    pub fn is_end_of_series(self) -> bool {
        self == Self::Cancelled { ends_series: true }
    }
}
