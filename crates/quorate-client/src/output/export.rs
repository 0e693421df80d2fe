//! The format of an audit export, and its offline verification.
//!
//! An export is JSON Lines. Its exporter signs each line, with the digest of the previous one. So one line
//! proves a result by itself, and all lines prove that none was removed.

use std::io::{BufRead, Read};

use quorate_api::plan::Plan;
use quorate_api::statement::ResultCertificate;
use quorate_types::identity::{Identity, Signature};
use quorate_types::ids::{Digest, MemberId};
use quorate_types::roster::Roster;
use serde::{Deserialize, Serialize};

use super::audit::{AuditDocument, AuditError, find_roster_version};
use super::unique_names::check_unique_names;

pub(crate) const EXPORT_FORMAT: &str = "quorate-audit-export-v1";
const SIGNATURE_CONTEXT: &str = "quorate v1 audit export line";
/// A report with all totals of the longest list fits.
const MAX_LINE_BYTES: u64 = 2 << 30;

/// Which jobs an export covers.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct ExportScope {
    /// The jobs opened at or after `since`, and before `until`.
    pub since: String,
    pub until: String,
    /// The only series or job.
    pub series: Option<String>,
    pub exported_at: String,
}

/// What the exporter states in one line.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub(crate) enum Statement {
    Start(ExportScope),
    /// The exporter has received `content`, the JSON form of a result, from the plan of `certificate`.
    Result {
        job_id: String,
        content: serde_json::Value,
        certificate: Box<AuditDocument>,
    },
    /// The exporter has no result of a job, or of one of its reports.
    NoResult {
        job_id: String,
        report: Option<String>,
        cause: String,
    },
    End,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ExportLine {
    format: String,
    roster_fingerprint: String,
    signer: String,
    /// [`Self::compute_digest`] of the previous line.
    previous: Option<String>,
    statement: Statement,
    #[serde(with = "hex")]
    signature: [u8; 64],
}

impl ExportLine {
    /// Covers all fields but the signature. The order of a JSON object's fields does not count.
    fn compute_digest(&self) -> Result<Digest, serde_json::Error> {
        let mut statement = serde_json::to_value(&self.statement)?;
        statement.sort_all_objects();
        let fields = (
            &self.format,
            &self.roster_fingerprint,
            &self.signer,
            &self.previous,
        );
        Ok(Digest::from_value(
            SIGNATURE_CONTEXT,
            &(fields, statement.to_string()),
        ))
    }

    /// Returns the digest and the roster version, if the line is signed by its signer, and any result is certified
    /// for that member. A key that was replaced before a job closed cannot sign its result.
    fn verify_line(&self, roster: &Roster) -> Result<(Digest, u32), Box<dyn std::error::Error>> {
        let version = find_roster_version(roster, &self.roster_fingerprint)?;
        let signer =
            (version.find_by_name(&self.signer)).ok_or("the signer is no member of the roster")?;
        let (digest, signature) = (
            self.compute_digest()?,
            Signature::from_bytes(&self.signature),
        );
        if self.format != EXPORT_FORMAT
            || (version.verify_value(signer, SIGNATURE_CONTEXT, &digest, &signature)).is_err()
        {
            return Err("the content differs from what its signer has signed".into());
        }
        if let Statement::Result {
            job_id,
            certificate,
            ..
        } = &self.statement
        {
            certificate.verify_proof(roster)?;
            let plan = (find_recipient_plan(certificate, signer))
                .filter(|_| certificate.job.id.to_string() == *job_id)
                .ok_or_else(|| {
                    let signer = &self.signer;
                    format!("the certificate is not that of a result of {job_id} for {signer}")
                })?;
            if plan.names_other_roster(&version) {
                return Err("it is signed under a roster version before that of its job".into());
            }
        }
        Ok((digest, version.get_version()))
    }
}

/// Returns the plan of `document`, if that is a certificate of a result for `member`.
fn find_recipient_plan(document: &AuditDocument, member: MemberId) -> Option<Plan> {
    document.plan.as_ref()?;
    let ResultCertificate { plan, .. } = postcard::from_bytes(&document.proof).ok()?;
    plan.job.get_specification().find_view(member)?;
    Some(plan)
}

/// Signs the lines of one export in order.
#[derive(Default)]
pub(crate) struct LineSigner {
    previous: Option<Digest>,
}

impl LineSigner {
    /// Returns the next line, with its line break. `identity` has the keys of `member` in `roster`.
    pub(crate) fn sign_statement(
        &mut self,
        (roster, identity, member): (&Roster, &Identity, MemberId),
        statement: Statement,
    ) -> Result<String, serde_json::Error> {
        let mut line = ExportLine {
            format: EXPORT_FORMAT.to_owned(),
            roster_fingerprint: roster.get_fingerprint().to_string(),
            signer: roster.get_name(member).unwrap_or_default().to_owned(),
            previous: self.previous.map(|digest| digest.to_string()),
            statement,
            signature: [0; 64],
        };
        let digest = line.compute_digest()?;
        line.signature = identity
            .sign_value(roster, SIGNATURE_CONTEXT, &digest)
            .to_bytes();
        self.previous = Some(digest);
        Ok(serde_json::to_string(&line)? + "\n")
    }
}

/// What a valid export states.
#[derive(Default)]
pub(crate) struct VerifiedExport {
    pub signer: String,
    /// It is `None` for a single line with a result.
    pub scope: Option<ExportScope>,
    /// The job of the last result.
    pub job_id: String,
    pub result_count: usize,
    pub no_result_count: usize,
    /// The certificates of the selected jobs.
    pub certificates: Vec<AuditDocument>,
}

/// Verifies a whole export, or a single line with a result. `is_selected` gets the ID of each result's job.
pub(crate) fn verify_export(
    roster: &Roster,
    mut reader: impl BufRead,
    is_selected: impl Fn(&str) -> bool,
) -> Result<VerifiedExport, AuditError> {
    let (mut export, mut previous, mut has_ended) = (VerifiedExport::default(), None, false);
    let (mut bytes, mut line_count, mut min_version) = (Vec::new(), 0, 0);
    while (&mut reader)
        .take(MAX_LINE_BYTES)
        .read_until(b'\n', &mut bytes)?
        > 0
    {
        line_count += 1;
        let build_error = |cause: &dyn ToString| AuditError::Export(line_count, cause.to_string());
        let line = std::mem::take(&mut bytes);
        if line.trim_ascii().is_empty() {
            continue;
        }
        let line: ExportLine = check_unique_names(&line)
            .and_then(|()| serde_json::from_slice(&line))
            .map_err(|error| build_error(&error))?;
        let (digest, version) = line
            .verify_line(roster)
            .map_err(|error| build_error(&error))?;
        let is_in_order = match (previous.replace(digest), &line.statement) {
            (None, Statement::Start(_) | Statement::Result { .. }) => true,
            (None, _) | (_, Statement::Start(_)) => false,
            (Some(previous), _) => {
                line.previous == Some(previous.to_string())
                    && line.signer == export.signer
                    && export.scope.is_some()
                    && !has_ended
            }
        };
        if !is_in_order {
            return Err(build_error(
                &"an earlier line is missing, or belongs to another export",
            ));
        }
        if version < std::mem::replace(&mut min_version, version) {
            let cause = "it is signed under a roster version before that of an earlier line";
            return Err(build_error(&cause));
        }
        export.signer = line.signer;
        match line.statement {
            Statement::Start(scope) => export.scope = Some(scope),
            Statement::Result {
                job_id,
                certificate,
                ..
            } => {
                // The reports of a set are consecutive, and have one plan.
                if is_selected(&job_id)
                    && export.certificates.last().map(|last| &last.plan) != Some(&certificate.plan)
                {
                    export.certificates.push(*certificate);
                }
                (export.job_id, export.result_count) = (job_id, export.result_count + 1);
            }
            Statement::NoResult { .. } => export.no_result_count += 1,
            Statement::End => has_ended = true,
        }
    }
    match has_ended || (export.scope.is_none() && export.result_count == 1) {
        true => Ok(export),
        false => Err(AuditError::Export(
            line_count + 1,
            "the export is incomplete, because its last line is missing".to_owned(),
        )),
    }
}
