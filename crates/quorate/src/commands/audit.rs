//! `quorate audit`, and the files of receipts and certificates.

use std::fs::File;
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};

use anyhow::{anyhow, ensure};
use quorate_client::{AuditDocument, MAX_AUDIT_DOCUMENT_BYTES};
use quorate_transport::membership::{ConfigError, ROSTER_FILE_NAME, RosterFile, read_toml_file};
use tempfile::NamedTempFile;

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
        let mut documents = Vec::new();
        for path in &files {
            let verify_file = || {
                let document = read_document(path)?;
                document.verify_proof(&roster)?;
                anyhow::Ok(document)
            };
            match verify_file() {
                Ok(document) => documents.push((path, document)),
                Err(error) => print_progress(format_args!("{}: INVALID: {error}", path.display())),
            }
        }
        for (path, document) in &documents {
            let all_documents = documents.iter().map(|(_, document)| document);
            let description = describe_document(document, all_documents);
            print_result(&format!("{}: valid {description}", path.display()))?;
        }
        let invalid_count = files.len() - documents.len();
        ensure!(
            invalid_count == 0,
            "{invalid_count} of {} files are invalid",
            files.len()
        );
        Ok(())
    }
}

fn read_document(path: &Path) -> anyhow::Result<AuditDocument> {
    let mut bytes = Vec::new();
    let limit_bytes = MAX_AUDIT_DOCUMENT_BYTES as u64 + 1;
    File::open(path)?
        .take(limit_bytes)
        .read_to_end(&mut bytes)?;
    Ok(AuditDocument::parse_bytes(&bytes)?)
}

/// For a receipt, also says whether the certificate of its job among `documents` has the input.
fn describe_document<'a>(
    document: &AuditDocument,
    mut documents: impl Iterator<Item = &'a AuditDocument>,
) -> String {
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
    let certificate = documents.find(|other| other.plan.is_some() && other.job == document.job);
    let usage = match certificate.map(|certificate| certificate.inputs.contains(input)) {
        Some(true) => "; the certified result includes this input",
        Some(false) => "; the certified result has a later input of this bank",
        None => "",
    };
    format!(
        "receipt of {} for job {id}, submitted at {}{usage}",
        input.bank, input.submitted_at
    )
}

/// A file for a receipt or a certificate. It is opened before the command changes anything.
pub struct AuditFile {
    path: PathBuf,
    temporary_file: NamedTempFile,
}

impl AuditFile {
    /// Prepares to write the file at `path`, or a file in the directory at `path`.
    pub fn create_file(path: &Path) -> Result<Self, ConfigError> {
        let prepare_file = || {
            let is_directory = path.is_dir() || path.as_os_str().as_encoded_bytes().ends_with(b"/");
            let path = std::path::absolute(path)?;
            let directory = path.parent().filter(|_| !is_directory).unwrap_or(&path);
            std::fs::create_dir_all(directory)?;
            let temporary_file = NamedTempFile::new_in(directory)?;
            io::Result::Ok(Self {
                path,
                temporary_file,
            })
        };
        prepare_file().map_err(|error| ConfigError::new(path, error))
    }

    /// Writes `document` atomically and durably.
    pub fn save_document(mut self, document: &AuditDocument) -> anyhow::Result<()> {
        if self.path.is_dir() {
            let id = &document.job.id;
            self.path.push(match document.revision {
                Some(revision) => {
                    format!("{id}.{}.receipt-{revision}.json", document.inputs[0].bank)
                }
                None => format!("{id}.certificate.json"),
            });
        }
        let text = serde_json::to_string_pretty(document)? + "\n";
        let path = self.path;
        let write_durably = || {
            self.temporary_file.write_all(text.as_bytes())?;
            self.temporary_file.as_file().sync_all()?;
            self.temporary_file.persist(&path)?;
            File::open(path.parent().unwrap_or(&path))?.sync_all()
        };
        write_durably().map_err(|error| anyhow!("cannot write {}: {error}", path.display()))?;
        print_progress(format_args!("Wrote {}", path.display()));
        Ok(())
    }
}
