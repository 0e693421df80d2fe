//! What a set of receipts and certificates proves.

use quorate_api::names::format_banks;
use quorate_types::roster::{Roster, SignatureVersion};
use serde::Serialize;

use super::audit::{AuditDocument, InputUsage};

const UNSIGNED_ROSTER_LIMITATION: &str = "the signatures of a release up to 0.3.0 do not cover the roster. \
    The document does not prove which roster it belongs to, so it does not prove the name of any bank \
    or recipient that did not sign it. Confirm from other records that this roster was in use then";

/// What one document proves.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct AuditVerdict {
    /// Whether 2t+1 parties of the roster signed it, and its readable fields match the signed ones.
    pub is_valid: bool,
    /// Why it is invalid.
    pub error: Option<String>,
    /// Whether the signatures cover the roster, and thereby every name in the document.
    pub proves_roster: bool,
    /// What a valid document of an earlier release does not prove.
    pub limitation: Option<&'static str>,
    /// For a receipt, whether the certificate of its job among the documents includes the input.
    pub is_included: Option<bool>,
    /// For a receipt, how it contradicts that certificate.
    pub contradiction: Option<&'static str>,
    /// What a valid document states, as text.
    pub description: Option<String>,
}

/// Verifies each parsed element of `documents` against `roster`, and compares the valid receipts with the
/// valid certificates. Returns one verdict per element.
pub fn verify_documents<Error: ToString>(
    roster: &Roster,
    documents: impl IntoIterator<Item = Result<AuditDocument, Error>>,
) -> Vec<AuditVerdict> {
    let mut valid_documents = Vec::new();
    let indices = Vec::from_iter(documents.into_iter().map(|document| {
        let document = document.map_err(|error| error.to_string())?;
        document
            .verify_proof(roster)
            .map_err(|error| error.to_string())?;
        valid_documents.push(document);
        Ok(valid_documents.len() - 1)
    }));
    let build_verdict = |index: Result<usize, String>| {
        let document = index.as_ref().ok().map(|&index| &valid_documents[index]);
        let version = document.map(|document| document.format.get_signature_version());
        let usage = document.and_then(|document| document.find_input_usage(&valid_documents));
        AuditVerdict {
            is_valid: index.is_ok(),
            error: index.err(),
            proves_roster: version == Some(SignatureVersion::V2),
            limitation: (version == Some(SignatureVersion::V1))
                .then_some(UNSIGNED_ROSTER_LIMITATION),
            is_included: usage.map(|usage| usage == InputUsage::Included),
            contradiction: match usage {
                Some(InputUsage::Contradiction(cause)) => Some(cause),
                _ => None,
            },
            description: document.map(|document| describe_document(roster, document, usage)),
        }
    };
    indices.into_iter().map(build_verdict).collect()
}

fn describe_document(
    roster: &Roster,
    document: &AuditDocument,
    usage: Option<InputUsage>,
) -> String {
    let id = &document.job.id;
    if let Some(plan) = &document.plan {
        let omissions = (document.find_skipping_banks(roster))
            .filter(|banks| !banks.is_empty())
            .map(|banks| {
                format!(
                    "\n  banks that skipped unlisted IDs: {}",
                    format_banks(&banks)
                )
            });
        return format!(
            "certificate of job {id}, plan {}\n  included banks: {}\n  stale banks: {}\n  absent banks: {}{}",
            plan.digest,
            format_banks(&plan.included_banks),
            format_banks(&plan.stale_banks),
            format_banks(&plan.absent_banks),
            omissions.unwrap_or_default()
        );
    }
    let input = &document.inputs[0];
    let usage = match usage {
        Some(InputUsage::Included) => "; the certified result includes this input".to_owned(),
        Some(InputUsage::Removed) => {
            "; the bank was removed before the job closed, so the certified result omits this input"
                .to_owned()
        }
        Some(InputUsage::Replaced(used)) => format!(
            "; this input is not in the certified result, which has its replacement, submitted at {}",
            used.submitted_at
        ),
        Some(InputUsage::OtherInput(used)) => format!(
            "; this input is not in the certified result, which has another input of this bank, \
             submitted at {}; add that input's receipt to verify that it is a replacement",
            used.submitted_at
        ),
        Some(InputUsage::Contradiction(cause)) => format!("; CONTRADICTION: {cause}"),
        None => String::new(),
    };
    let lateness = (document.find_missed_job()).map_or_else(String::new, |missed_id| {
        format!(" as a late input for {missed_id}")
    });
    format!(
        "receipt of {} for job {id}, submitted at {}{lateness}{usage}",
        input.bank, input.submitted_at
    )
}
