//! `quorate audit`.

use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::ensure;
use quorate_client::{AuditDocument, InputUsage, MAX_AUDIT_DOCUMENT_BYTES};
use quorate_transport::membership::{ROSTER_FILE_NAME, RosterFile, read_toml_file};

use super::output::{print_progress, print_result};
use super::table::format_list;

/// A command of the `audit` group.
#[derive(clap::Subcommand)]
pub enum AuditCommand {
    /// Verify receipts and certificates against the roster, without a network
    Verify {
        /// Files from `input submit --receipt` and `job result --certificate`
        #[arg(value_name = "FILE", required = true)]
        files: Vec<PathBuf>,
        /// The roster
        #[arg(long, value_name = "FILE", default_value = ROSTER_FILE_NAME)]
        roster: PathBuf,
    },
}

impl AuditCommand {
    /// Runs the command.
    pub fn run_command(self) -> anyhow::Result<()> {
        let Self::Verify { files, roster } = self;
        let RosterFile { roster, .. } = read_toml_file(&roster)?;
        let (mut paths, mut documents) = (Vec::new(), Vec::new());
        for path in &files {
            let verify_file = || {
                let document = read_document(path)?;
                document.verify_proof(&roster)?;
                anyhow::Ok(document)
            };
            match verify_file() {
                Ok(document) => {
                    paths.push(path);
                    documents.push(document);
                }
                Err(error) => print_progress(format_args!("{}: INVALID: {error}", path.display())),
            }
        }
        let mut contradiction_count = 0;
        for (path, document) in paths.iter().zip(&documents) {
            let usage = document.find_input_usage(&documents);
            contradiction_count += usize::from(matches!(usage, Some(InputUsage::Contradiction(_))));
            let description = describe_document(document, usage);
            print_result(&format!("{}: valid {description}", path.display()))?;
        }
        let invalid_count = files.len() - documents.len();
        ensure!(
            invalid_count == 0,
            "{invalid_count} of {} files are invalid",
            files.len()
        );
        ensure!(
            contradiction_count == 0,
            "{contradiction_count} receipts contradict a certificate"
        );
        Ok(())
    }
}

/// Parses the receipt or certificate at `path`, without verifying it.
pub fn read_document(path: &Path) -> anyhow::Result<AuditDocument> {
    let mut bytes = Vec::new();
    let limit_bytes = MAX_AUDIT_DOCUMENT_BYTES as u64 + 1;
    File::open(path)?
        .take(limit_bytes)
        .read_to_end(&mut bytes)?;
    Ok(AuditDocument::parse_bytes(&bytes)?)
}

fn describe_document(document: &AuditDocument, usage: Option<InputUsage>) -> String {
    let id = &document.job.id;
    if let Some(plan) = &document.plan {
        return format!(
            "certificate of job {id}, plan {}\n  included banks: {}\n  stale banks: {}\n  absent banks: {}",
            plan.digest,
            format_list(&plan.included_banks),
            format_list(&plan.stale_banks),
            format_list(&plan.absent_banks)
        );
    }
    let input = &document.inputs[0];
    let usage = match usage {
        Some(InputUsage::Included) => "; the certified result includes this input".to_owned(),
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
    format!(
        "receipt of {} for job {id}, submitted at {}{usage}",
        input.bank, input.submitted_at
    )
}
