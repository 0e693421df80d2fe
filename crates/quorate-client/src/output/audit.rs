//! The JSON form of input receipts and result certificates, and its offline verification.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use quorate_api::job_id::JobId;
use quorate_api::plan::{InputRecord, Participation};
use quorate_api::statement::{InputReceipt, ProofError, ResultCertificate, Signatures};
use quorate_types::ids::encode_value;
use quorate_types::roster::{Roster, SignatureVersion};
use serde::{Deserialize, Serialize};

use super::unique_names::check_unique_names;
use crate::client::{get_bank_name, get_bank_names, get_party_names};
use crate::input::file_opening::FileOpening;
use crate::state::status::format_time;
use crate::state::summary::JobSummary;

/// The largest document that [`AuditDocument::parse_bytes`] accepts.
pub const MAX_AUDIT_DOCUMENT_BYTES: usize = 16 << 20;

/// A receipt or a certificate. Every readable field but `opening` is derived from `proof`, and none is an amount.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AuditDocument {
    /// The kind of the document, with the version of its format.
    pub format: AuditFormat,
    /// The roster whose parties signed.
    pub roster_fingerprint: String,
    /// The job.
    pub job: JobSummary,
    /// In a receipt, the saved input. In a certificate, every input of the result.
    pub inputs: Vec<InputSummary>,
    /// In a receipt, the number of inputs that this one replaced.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub revision: Option<u32>,
    /// In a certificate, the plan.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub plan: Option<PlanSummary>,
    /// The banks whose parties signed.
    pub signers: Vec<String>,
    /// The postcard encoding of the [`InputReceipt`] or [`ResultCertificate`].
    #[serde(with = "hex")]
    pub proof: Vec<u8>,
    /// Makes a receipt an *input proof*, which shows the file of the input. Its holder can test guesses of that file.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub opening: Option<FileOpening>,
}

/// The kind of an [`AuditDocument`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AuditFormat {
    /// An input was saved.
    #[serde(rename = "quorate-input-receipt-v2")]
    InputReceipt,
    /// A result was computed from a plan.
    #[serde(rename = "quorate-result-certificate-v2")]
    ResultCertificate,
    /// A receipt of a release up to 0.3.0.
    #[serde(rename = "quorate-input-receipt-v1")]
    InputReceiptV1,
    /// A certificate of a release up to 0.3.0.
    #[serde(rename = "quorate-result-certificate-v1")]
    ResultCertificateV1,
}

impl AuditFormat {
    /// Returns the version that every party's signature in such a document has.
    pub fn get_signature_version(self) -> SignatureVersion {
        match self {
            Self::InputReceipt | Self::ResultCertificate => SignatureVersion::V2,
            Self::InputReceiptV1 | Self::ResultCertificateV1 => SignatureVersion::V1,
        }
    }
}

/// One input of one bank.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct InputSummary {
    /// The bank.
    pub bank: String,
    /// The digest of the bundle's header, which covers its parts.
    pub bundle_digest: String,
    /// When the bank proposed it, by the bank's clock.
    pub submitted_at: String,
}

/// The banks of a result.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PlanSummary {
    /// The digest that `job status` shows.
    pub digest: String,
    /// The banks with a fresh or carried input.
    pub included_banks: Vec<String>,
    /// The banks whose input was carried forward.
    pub stale_banks: Vec<String>,
    /// The banks without an input.
    pub absent_banks: Vec<String>,
}

/// What a certificate proves about the input of a receipt for the same job ID.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum InputUsage<'a> {
    /// The result includes the input.
    Included,
    /// The result has this input of the bank, whose receipt has a higher revision.
    Replaced(&'a InputSummary),
    /// The result has this fresh input of the bank, and no receipt shows its revision.
    OtherInput(&'a InputSummary),
    /// The bank was removed from the roster before the job closed.
    Removed,
    /// The documents contradict each other for this reason, so the cluster broke a promise.
    Contradiction(&'static str),
}

/// Why an [`AuditDocument`] proves nothing.
#[derive(Debug, thiserror::Error)]
pub enum AuditError {
    /// The file cannot be read.
    #[error(transparent)]
    Io(#[from] std::io::Error),
    /// The file exceeds [`MAX_AUDIT_DOCUMENT_BYTES`].
    #[error("the document exceeds the limit of {MAX_AUDIT_DOCUMENT_BYTES} bytes")]
    TooLarge,
    /// The file is not the JSON of a document.
    #[error("the file is not a receipt or a certificate: {0}")]
    Json(#[from] serde_json::Error),
    /// The document names another roster.
    #[error(
        "the document belongs to the roster with fingerprint {0:?}, which is not this roster or an earlier version of it"
    )]
    OtherRoster(String),
    /// The proof does not decode.
    #[error("the proof is malformed: {0}")]
    MalformedProof(#[from] postcard::Error),
    /// The signatures are wrong or too few.
    #[error(transparent)]
    Proof(#[from] ProofError),
    /// A readable field was changed.
    #[error("the readable fields differ from the signed proof")]
    AlteredFields,
    /// The opening of a proof is not that of its input.
    #[error("the input does not commit to the file that `opening` names")]
    WrongOpening,
    /// An export breaks this rule in the one-based line.
    #[error("line {0}: {1}")]
    Export(usize, String),
}

impl AuditDocument {
    /// Returns the document of `receipt`, which names the epoch of `roster` that has signed it.
    pub fn from_receipt(roster: &Roster, receipt: &InputReceipt) -> Self {
        let roster = &receipt.find_epoch(roster);
        Self {
            format: AuditFormat::InputReceipt,
            roster_fingerprint: roster.get_fingerprint().to_string(),
            job: JobSummary::new(roster, &receipt.job),
            inputs: vec![summarize_input(
                get_bank_name(roster, receipt.bank),
                &receipt.record,
            )],
            revision: Some(receipt.revision),
            plan: None,
            signers: get_signer_names(roster, &receipt.signatures),
            proof: encode_value(receipt),
            opening: None,
        }
    }

    /// Returns the document of `certificate`, which names the epoch of `roster` that has signed it.
    pub fn from_certificate(roster: &Roster, certificate: &ResultCertificate) -> Self {
        let (plan, roster) = (&certificate.plan, &certificate.find_epoch(roster));
        let included_banks = get_bank_names(roster, plan.get_included_banks());
        Self {
            format: AuditFormat::ResultCertificate,
            roster_fingerprint: roster.get_fingerprint().to_string(),
            job: JobSummary::new(roster, &plan.job),
            inputs: (included_banks.iter().zip(plan.inputs.iter().flatten()))
                .map(|(bank, record)| summarize_input(bank.clone(), record))
                .collect(),
            revision: None,
            plan: Some(PlanSummary {
                digest: plan.compute_digest().to_string(),
                included_banks,
                stale_banks: get_bank_names(roster, plan.find_banks(&[Participation::Stale])),
                absent_banks: get_bank_names(roster, plan.find_banks(&[Participation::Absent])),
            }),
            signers: get_signer_names(roster, &certificate.signatures),
            proof: encode_value(certificate),
            opening: None,
        }
    }

    /// Parses the file at `path`, without verifying it.
    pub fn read_file(path: &Path) -> Result<Self, AuditError> {
        Self::read_stream(File::open(path)?)
    }

    pub(crate) fn read_stream(reader: impl Read) -> Result<Self, AuditError> {
        let mut bytes = Vec::new();
        (reader.take(MAX_AUDIT_DOCUMENT_BYTES as u64 + 1)).read_to_end(&mut bytes)?;
        Self::parse_bytes(&bytes)
    }

    /// Parses the JSON form, without verifying it.
    pub fn parse_bytes(bytes: &[u8]) -> Result<Self, AuditError> {
        if bytes.len() > MAX_AUDIT_DOCUMENT_BYTES {
            return Err(AuditError::TooLarge);
        }
        let document = serde_json::from_slice(bytes)?;
        check_unique_names(bytes)?;
        Ok(document)
    }

    /// Verifies that 2t+1 parties of a version of `roster` signed the proof, and that all fields match it.
    pub fn verify_proof(&self, roster: &Roster) -> Result<(), AuditError> {
        let roster = &find_roster_version(roster, &self.roster_fingerprint)?;
        let version = self.format.get_signature_version();
        // These signatures cover no roster, and the releases that made them had only the first version.
        if version == SignatureVersion::V1 && roster.get_version() > 0 {
            return Err(AuditError::AlteredFields);
        }
        let mut expected = match self.format {
            AuditFormat::InputReceipt | AuditFormat::InputReceiptV1 => {
                let receipt: InputReceipt = postcard::from_bytes(&self.proof)?;
                receipt.verify_version(roster, version)?;
                // The signatures cover only the epoch, whose earlier versions lack some of the names.
                if roster.get_version() < receipt.job.get_specification().roster_version
                    || roster.get_bank_member(receipt.bank).is_none()
                {
                    return Err(AuditError::AlteredFields);
                }
                let commitment = self.opening.as_ref().map(FileOpening::compute_commitment);
                if commitment.is_some() && commitment != receipt.record.file_commitment {
                    return Err(AuditError::WrongOpening);
                }
                Self {
                    opening: self.opening.clone(),
                    ..Self::from_receipt(roster, &receipt)
                }
            }
            AuditFormat::ResultCertificate | AuditFormat::ResultCertificateV1 => {
                let certificate: ResultCertificate = postcard::from_bytes(&self.proof)?;
                certificate.verify_version(roster, version)?;
                Self::from_certificate(roster, &certificate)
            }
        };
        expected.format = self.format;
        (*self == expected)
            .then_some(())
            .ok_or(AuditError::AlteredFields)
    }

    /// Returns whether the plan of `certificate` excludes the bank of this receipt.
    fn is_excluded_by(&self, certificate: &Self) -> Option<bool> {
        let InputReceipt { bank, .. } = postcard::from_bytes(&self.proof).ok()?;
        let ResultCertificate { plan, .. } = postcard::from_bytes(&certificate.proof).ok()?;
        Some(plan.excluded_banks.contains(bank))
    }

    /// Returns the occurrence that the input of this receipt has missed, if it is a late input.
    pub(crate) fn find_missed_job(&self) -> Option<JobId> {
        self.revision?;
        let InputReceipt { job, record, .. } = postcard::from_bytes(&self.proof).ok()?;
        Some(
            job.get_id()
                .with_occurrence(Some(record.missed_occurrence?)),
        )
    }

    /// Returns whether this receipt is for a late input, and `certificate` has one that its bank has
    /// submitted to the same job.
    fn is_late_like(&self, certificate: &Self) -> Option<bool> {
        let InputReceipt { bank, record, .. } = postcard::from_bytes(&self.proof).ok()?;
        let ResultCertificate { plan, .. } = postcard::from_bytes(&certificate.proof).ok()?;
        let used = plan.inputs.get(bank.to_index())?.as_ref()?;
        Some(record.missed_occurrence.is_some() && used.occurrence == record.occurrence)
    }

    /// Compares this receipt with the certificate of its job among the verified `documents`.
    /// Returns `None` if there is none, or if this document is no receipt.
    pub fn find_input_usage<'a>(&self, documents: &'a [Self]) -> Option<InputUsage<'a>> {
        let (revision, input) = self.revision.zip(self.inputs.first())?;
        let related = || documents.iter().filter(|other| other.job.id == self.job.id);
        let (certificate, plan) =
            related().find_map(|other| Some((other, other.plan.as_ref()?)))?;
        if related().any(|other| other.job != self.job) {
            return Some(InputUsage::Contradiction(
                "the job ID has two specifications",
            ));
        }
        if related()
            .flat_map(|other| &other.plan)
            .any(|other| other != plan)
        {
            return Some(InputUsage::Contradiction("the job has two certified plans"));
        }
        let Some(used) = certificate
            .inputs
            .iter()
            .find(|used| used.bank == input.bank)
        else {
            return Some(match self.is_excluded_by(certificate) {
                Some(true) => InputUsage::Removed,
                _ => InputUsage::Contradiction("the certified result names this bank as absent"),
            });
        };
        let used_revision = related()
            .filter(|other| other.inputs.contains(used))
            .find_map(|other| other.revision);
        Some(match used_revision {
            _ if used == input => InputUsage::Included,
            _ if plan.stale_banks.contains(&input.bank)
                && self.is_late_like(certificate) != Some(true) =>
            {
                InputUsage::Contradiction("the certified result names this bank as stale")
            }
            None => InputUsage::OtherInput(used),
            Some(used_revision) if used_revision > revision => InputUsage::Replaced(used),
            Some(_) => InputUsage::Contradiction(
                "the certified result has another input of this bank that is no later revision",
            ),
        })
    }
}

/// Returns the version of `roster` that a document names by `fingerprint`.
pub(crate) fn find_roster_version(
    roster: &Roster,
    fingerprint: &str,
) -> Result<Roster, AuditError> {
    (fingerprint.parse().ok())
        .and_then(|fingerprint| roster.find_version(fingerprint))
        .ok_or_else(|| AuditError::OtherRoster(fingerprint.to_owned()))
}

fn summarize_input(bank: String, record: &InputRecord) -> InputSummary {
    InputSummary {
        bank,
        bundle_digest: record.bundle.header.digest.to_string(),
        submitted_at: format_time(record.committed_at),
    }
}

fn get_signer_names(roster: &Roster, signatures: &Signatures) -> Vec<String> {
    let mut signers: Vec<_> = (signatures.0.iter()).map(|(party, _)| *party).collect();
    signers.sort_unstable();
    get_party_names(roster, signers)
}
