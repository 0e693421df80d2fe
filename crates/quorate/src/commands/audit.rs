//! `quorate audit`.

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::ensure;
use quorate_client::{AuditVerdict, ExportOptions, JobId, verify_files};
use quorate_files::FileSource;
use quorate_transport::membership::{ConfigError, ROSTER_FILE_NAME, RosterFile, read_toml_file};

use super::connection::ConnectionOptions;
use super::output::{print_progress, print_result};

/// A command of the `audit` group.
#[derive(clap::Subcommand)]
pub enum AuditCommand {
    /// Verify receipts, input proofs, certificates and exports against the roster, without a network
    Verify(VerifyCommand),
    /// Write this member's results of a period to one file, with its signature and their certificates
    Export(ExportCommand),
}

/// The arguments of `audit verify`.
#[derive(clap::Args)]
pub struct VerifyCommand {
    /// Files from `input submit --receipt` or `--proof`, `job result --certificate` and `audit export`
    #[arg(value_name = "FILE", required = true)]
    files: Vec<PathBuf>,
    /// Also verify that this file is the input of every given proof
    #[arg(long, value_name = "FILE")]
    input: Option<PathBuf>,
    /// The roster
    #[arg(long, value_name = "FILE", default_value = ROSTER_FILE_NAME)]
    roster: PathBuf,
    /// Print one JSON object per file, in an array
    #[arg(long)]
    json: bool,
}

/// The arguments of `audit export`.
#[derive(clap::Args)]
#[command(mut_arg("timeout", |argument| argument.help("Exit with status 3 if one request takes this long")))]
pub struct ExportCommand {
    /// Only the occurrences of this series, or only this job
    id: Option<JobId>,
    /// The jobs that opened at or after this UTC time
    #[arg(long, value_name = "TIME")]
    since: String,
    /// The jobs that opened before this UTC time [default: now]
    #[arg(long, value_name = "TIME")]
    until: Option<String>,
    /// The file to create
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    #[command(flatten)]
    connection: ConnectionOptions,
}

#[derive(serde::Serialize)]
struct FileVerdict<'a> {
    file: String,
    #[serde(flatten)]
    verdict: &'a AuditVerdict,
}

impl AuditCommand {
    /// Runs the command.
    pub fn run_command(self) -> anyhow::Result<()> {
        match self {
            Self::Verify(command) => command.run_command(),
            Self::Export(command) => command.run_command(),
        }
    }
}

impl ExportCommand {
    fn run_command(self) -> anyhow::Result<()> {
        let options = ExportOptions {
            since: self.since,
            until: self.until,
            series: self.id,
        };
        self.connection.run_with_client(async |client, _| {
            let export = client
                .start_export(&options, self.connection.timeout)
                .await?;
            let summary = export.write_file(&self.output).await?;
            print_progress(format_args!(
                "Wrote {}: {} signed results, and {} jobs and reports without one",
                self.output.display(),
                summary.result_count,
                summary.no_result_count
            ));
            Ok(())
        })
    }
}

impl VerifyCommand {
    fn run_command(self) -> anyhow::Result<()> {
        let Self {
            files,
            input,
            roster,
            json,
        } = self;
        let RosterFile { roster, .. } = read_toml_file(&roster)?;
        let hash_file = |path: &Path| {
            File::open(path)
                .and_then(FileSource::hash_content)
                .map_err(|error| ConfigError::new(path, error))
        };
        let input_hash = input.as_deref().map(hash_file).transpose()?;
        let verdicts = verify_files(&roster, files.iter().map(File::open), input_hash.as_deref());
        if json {
            let objects = files
                .iter()
                .zip(&verdicts)
                .map(|(path, verdict)| FileVerdict {
                    file: path.display().to_string(),
                    verdict,
                });
            print_result(&serde_json::to_string_pretty(&Vec::from_iter(objects))?)?;
        } else {
            for (path, verdict) in files.iter().zip(&verdicts) {
                print_verdict(path, verdict)?;
            }
        }
        let invalid_count = verdicts.iter().filter(|verdict| !verdict.is_valid).count();
        let contradiction_count = verdicts
            .iter()
            .filter_map(|verdict| verdict.contradiction)
            .count();
        ensure!(
            invalid_count == 0,
            "{invalid_count} of {} files are invalid",
            files.len()
        );
        ensure!(
            contradiction_count == 0,
            "{contradiction_count} receipts contradict a certificate"
        );
        if let Some(path) = input.as_deref().map(Path::display) {
            let matches =
                Vec::from_iter(verdicts.iter().filter_map(|verdict| verdict.matches_input));
            ensure!(
                !matches.is_empty(),
                "no file is a proof from `input submit --proof`, so {path} is not verified"
            );
            ensure!(
                !matches.contains(&false),
                "{path} is not the input of every proof"
            );
        }
        Ok(())
    }
}

fn print_verdict(path: &Path, verdict: &AuditVerdict) -> std::io::Result<()> {
    if let Some(error) = &verdict.error {
        print_progress(format_args!("{}: INVALID: {error}", path.display()));
    }
    if let Some(description) = &verdict.description {
        print_result(&format!("{}: valid {description}", path.display()))?;
    }
    if let Some(is_match) = verdict.matches_input {
        let verb = if is_match { "is" } else { "is NOT" };
        print_result(&format!("  the given input {verb} that file"))?;
    }
    if let Some(limitation) = verdict.limitation {
        print_result(&format!("  limitation: {limitation}"))?;
    }
    Ok(())
}
