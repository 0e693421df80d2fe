//! What a set of receipts, certificates and exports proves.

use std::collections::BTreeSet;
use std::io::{self, BufReader, Cursor, Read};

use quorate_api::names::format_banks;
use quorate_files::escape_terminal_text;
use quorate_types::roster::{Roster, SignatureVersion};
use serde::Serialize;

use super::audit::{AuditDocument, AuditError, InputUsage};
use super::export::{EXPORT_FORMAT, VerifiedExport, verify_export};

/// The first line of an export names its format within this many bytes.
const FORMAT_PREFIX_BYTES: u64 = 64;
const SINGLE_LINE_LIMITATION: &str =
    "this is one line of an export, so it does not show which other results its period has";

const UNSIGNED_ROSTER_LIMITATION: &str = "the signatures of a release up to 0.3.0 do not cover the roster. \
    The document does not prove which roster it belongs to, so it does not prove the name of any bank \
    or recipient that did not sign it. Confirm from other records that this roster was in use then";

/// What one document proves.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct AuditVerdict {
    /// Whether 2t+1 parties of the roster signed it, and its readable fields match the signed ones.
    pub is_valid: bool,
    /// Why it is invalid.
    pub error: Option<String>,
    /// Whether the signatures cover the roster, and thereby every name in the document.
    pub proves_roster: bool,
    /// What a valid document of an earlier release, or one line of an export, does not prove.
    pub limitation: Option<&'static str>,
    /// For a receipt, whether the certificate of its job among the documents includes the input.
    pub is_included: Option<bool>,
    /// For a receipt, how it contradicts that certificate.
    pub contradiction: Option<&'static str>,
    /// For an input proof, whether the given input file is the one that it names.
    pub matches_input: Option<bool>,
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
            matches_input: None,
            description: document.map(|document| describe_document(document, usage)),
        }
    };
    indices.into_iter().map(build_verdict).collect()
}

/// Like [`verify_documents`], for the contents of `files`, which may also be exports. A receipt is compared
/// with their certificates too, and an input proof with the file that has the BLAKE3 hash `input_hash`.
pub fn verify_files<R: Read>(
    roster: &Roster,
    files: impl IntoIterator<Item = io::Result<R>>,
    input_hash: Option<&str>,
) -> Vec<AuditVerdict> {
    let (mut documents, mut exports) = (Vec::new(), Vec::new());
    for (index, file) in files.into_iter().enumerate() {
        match file.and_then(detect_export) {
            Ok((true, reader)) => exports.push((index, reader)),
            Ok((false, reader)) => documents.push(AuditDocument::read_stream(reader)),
            Err(error) => documents.push(Err(error.into())),
        }
    }
    let receipts = (documents.iter().flatten()).filter(|document| document.revision.is_some());
    let receipt_ids = BTreeSet::from_iter(receipts.map(|receipt| receipt.job.id.to_string()));
    let input_matches = Vec::from_iter(documents.iter().map(|document| {
        Some(document.as_ref().ok()?.opening.as_ref()?.file.blake3 == input_hash?)
    }));
    let export_verdicts = Vec::from_iter(exports.into_iter().map(|(index, reader)| {
        let mut export = verify_export(roster, BufReader::new(reader), |id| {
            receipt_ids.contains(id)
        });
        let certificates = (export.iter_mut()).flat_map(|export| export.certificates.drain(..));
        documents.extend(certificates.map(Ok));
        (index, build_export_verdict(export))
    }));
    let verdicts = verify_documents(roster, documents)
        .into_iter()
        .zip(input_matches);
    let mut verdicts = Vec::from_iter(verdicts.map(|(verdict, matches_input)| AuditVerdict {
        matches_input: matches_input.filter(|_| verdict.is_valid),
        ..verdict
    }));
    for (index, verdict) in export_verdicts {
        verdicts.insert(index, verdict);
    }
    verdicts
}

/// Returns whether `reader` has an export, and all of its content.
fn detect_export<R: Read>(mut reader: R) -> io::Result<(bool, impl Read + use<R>)> {
    let mut prefix = Vec::new();
    (&mut reader)
        .take(FORMAT_PREFIX_BYTES)
        .read_to_end(&mut prefix)?;
    let is_export = String::from_utf8_lossy(&prefix).contains(EXPORT_FORMAT);
    Ok((is_export, Cursor::new(prefix).chain(reader)))
}

fn build_export_verdict(export: Result<VerifiedExport, AuditError>) -> AuditVerdict {
    let export = match export {
        Ok(export) => export,
        Err(error) => {
            return AuditVerdict {
                error: Some(error.to_string()),
                ..AuditVerdict::default()
            };
        }
    };
    let description = match &export.scope {
        None => format!(
            "result of job {}, signed by its recipient {}",
            export.job_id, export.signer
        ),
        Some(scope) => format!(
            "export by {} at {}, of {} that opened from {} and before {}\n  signed results: {}\n  jobs and reports without one: {}",
            export.signer,
            escape_terminal_text(&scope.exported_at),
            (scope.series.as_ref()).map_or("all jobs".to_owned(), |id| format!(
                "the jobs of {}",
                escape_terminal_text(id)
            )),
            escape_terminal_text(&scope.since),
            escape_terminal_text(&scope.until),
            export.result_count,
            export.no_result_count
        ),
    };
    AuditVerdict {
        is_valid: true,
        proves_roster: true,
        limitation: export.scope.is_none().then_some(SINGLE_LINE_LIMITATION),
        description: Some(description),
        ..AuditVerdict::default()
    }
}

fn describe_document(document: &AuditDocument, usage: Option<InputUsage>) -> String {
    let id = &document.job.id;
    if let Some(plan) = &document.plan {
        let source = (document.job.inputs_from.iter()).map(|id| format!(" on the inputs of {id}"));
        let source = String::from_iter(source);
        return format!(
            "certificate of job {id}{source}, plan {}\n  included banks: {}\n  stale banks: {}\n  absent banks: {}",
            plan.digest,
            format_banks(&plan.included_banks),
            format_banks(&plan.stale_banks),
            format_banks(&plan.absent_banks),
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
    let file = document
        .opening
        .as_ref()
        .map_or_else(String::new, |opening| {
            let options =
                (opening.file.options.iter()).map(|(name, value)| format!(", {name}={value}"));
            let text = opening.file.blake3.clone() + &String::from_iter(options);
            format!(
                "\n  read from the file with the BLAKE3 hash {}",
                escape_terminal_text(&text)
            )
        });
    format!(
        "receipt of {} for job {id}, submitted at {}{lateness}{usage}{file}",
        input.bank, input.submitted_at
    )
}
