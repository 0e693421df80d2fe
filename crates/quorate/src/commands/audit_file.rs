//! Writes receipts and certificates. No write destroys a different document of another command.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::anyhow;
use quorate_client::{AuditDocument, NetworkClient};
use quorate_transport::membership::ConfigError;
use quorate_types::roster::Roster;
use quorate_types::time::Timestamp;
use tempfile::NamedTempFile;

use super::output::print_progress;

/// The limit of Linux.
const MAX_SYMLINK_COUNT: usize = 40;
/// A stream is given this time even if the command's deadline has passed.
const MIN_STREAM_TIMEOUT: Duration = Duration::from_secs(1);
/// Precedes the name of a displaced file, so that a pattern such as `hourly@17.*` omits it.
const SUPERSEDED_PREFIX: &str = "superseded-";

/// The destination of receipts or certificates: a file, a directory or a stream.
pub struct AuditFile {
    path: PathBuf,
    /// Stays open, so that the reader of a FIFO gets every document of the command.
    stream: Option<File>,
    /// The previous document of this command. If `path` names a file, the next one replaces it.
    previous_document: Option<AuditDocument>,
}

/// What a path names after its symbolic links are resolved.
enum Target {
    /// A regular file, a directory or an unused name.
    Entry(PathBuf),
    /// A FIFO, a device or an open file descriptor.
    Stream(PathBuf),
}

impl AuditFile {
    /// Creates the directory of `path` and checks that it accepts files. Call it before the command
    /// changes anything.
    pub fn create_file(path: &Path) -> Result<Self, ConfigError> {
        let prepare_directory = || {
            let is_directory = path.is_dir() || path.as_os_str().as_encoded_bytes().ends_with(b"/");
            let path = std::path::absolute(path)?;
            let directory = match resolve_target(&path)? {
                _ if is_directory => Some(path.clone()),
                Target::Entry(target) => target.parent().map(Path::to_owned),
                Target::Stream(_) => None,
            };
            if let Some(directory) = directory {
                let ancestors = directory.ancestors().skip(1);
                let new_count = directory
                    .ancestors()
                    .take_while(|path| !path.exists())
                    .count();
                fs::create_dir_all(&directory)?;
                for parent in ancestors.take(new_count) {
                    fs::File::open(parent)?.sync_all()?;
                }
                NamedTempFile::new_in(directory)?;
            }
            io::Result::Ok(Self {
                path,
                stream: None,
                previous_document: None,
            })
        };
        prepare_directory().map_err(|error| ConfigError::new(path, error))
    }

    /// Writes `document`: to a file atomically and durably, and to a stream before `deadline`.
    pub async fn save_document(
        &mut self,
        client: &NetworkClient,
        document: &AuditDocument,
        deadline: Timestamp,
    ) -> anyhow::Result<()> {
        let mut path = self.path.clone();
        if path.is_dir() {
            let id = &document.job.id;
            path.push(match document.revision {
                Some(revision) => {
                    let kind = document.opening.as_ref().map_or("receipt", |_| "proof");
                    format!("{id}.{}.{kind}-{revision}.json", document.inputs[0].bank)
                }
                None => format!("{id}.certificate.json"),
            });
        }
        let text = serde_json::to_string_pretty(document)? + "\n";
        let write_text = async {
            match resolve_target(&path)? {
                Target::Entry(target) => {
                    let previous = self.previous_document.replace(document.clone());
                    let replaced = previous.as_ref().filter(|_| path == self.path);
                    write_file(&target, &text, client.get_roster(), document, replaced)
                }
                Target::Stream(target) => {
                    let timeout = deadline - client.compute_deadline(Duration::ZERO);
                    let stream = write_stream(self.stream.take(), target, text);
                    let stream = tokio::time::timeout(timeout.max(MIN_STREAM_TIMEOUT), stream);
                    self.stream = Some(stream.await??).filter(|_| path == self.path);
                    Ok(())
                }
            }
        };
        (write_text.await).map_err(|error| anyhow!("cannot write {}: {error}", path.display()))?;
        print_progress(format_args!("Wrote {}", path.display()));
        Ok(())
    }
}

/// Follows the symbolic links of the absolute `path`. The last target need not exist.
fn resolve_target(path: &Path) -> io::Result<Target> {
    let mut path = path.to_owned();
    for _ in 0..MAX_SYMLINK_COUNT {
        let Ok(metadata) = path.symlink_metadata() else {
            return Ok(Target::Entry(path));
        };
        if metadata.is_file() || metadata.is_dir() {
            return Ok(Target::Entry(path));
        }
        let directory = path.parent().unwrap_or(&path).canonicalize()?;
        // A link in /proc, which /dev/stdout and /dev/fd lead to, names an open file and not a path.
        if !metadata.is_symlink() || directory.starts_with("/proc") {
            return Ok(Target::Stream(
                directory.join(path.file_name().unwrap_or_default()),
            ));
        }
        path = directory.join(path.read_link()?);
    }
    Err(io::Error::other("too many levels of symbolic links"))
}

/// Appends `text` to `stream`, or else to the stream at `path`. A FIFO blocks until it has a reader.
async fn write_stream(stream: Option<File>, path: PathBuf, text: String) -> io::Result<File> {
    let write_text = move || {
        let descriptor_directory = PathBuf::from(format!("/proc/{}/fd", std::process::id()));
        // A second open would have its own offset, and the command's output would overwrite `text`.
        let mut stream = match stream {
            Some(stream) => stream,
            None if path == descriptor_directory.join("1") => {
                io::stdout().as_fd().try_clone_to_owned()?.into()
            }
            None if path == descriptor_directory.join("2") => {
                io::stderr().as_fd().try_clone_to_owned()?.into()
            }
            None => File::options().append(true).open(path)?,
        };
        stream.write_all(text.as_bytes())?;
        Ok(stream)
    };
    tokio::task::spawn_blocking(write_text).await?
}

/// Makes `path` a file with `document`, whose JSON is `text`. Content other than `replaced` is renamed first.
/// No other step overwrites a name, so concurrent commands keep each other's documents too.
fn write_file(
    path: &Path,
    text: &str,
    roster: &Roster,
    document: &AuditDocument,
    replaced: Option<&AuditDocument>,
) -> io::Result<()> {
    let directory = path.parent().unwrap_or(path);
    let mut file = NamedTempFile::new_in(directory)?;
    file.write_all(text.as_bytes())?;
    file.as_file().sync_all()?;
    loop {
        let error = match file.persist_noclobber(path) {
            Ok(_) => break,
            Err(error) => error,
        };
        file = error.file;
        match path.metadata() {
            Ok(metadata) if metadata.is_file() && metadata.len() > 0 => {
                if has_same_statement(path, roster, document) {
                    File::open(path)?.sync_all()?;
                    break;
                }
                if replaced.is_some_and(|replaced| has_same_statement(path, roster, replaced)) {
                    file.persist(path)?;
                    break;
                }
                rename_superseded_file(path)?;
            }
            Err(cause)
                if cause.kind() == ErrorKind::NotFound
                    && error.error.kind() == ErrorKind::AlreadyExists
                    && !path.is_symlink() => {}
            // The file is empty, or the file system has no exclusive rename.
            _ => {
                file.persist(path)?;
                break;
            }
        }
    }
    File::open(directory)?.sync_all()
}

/// Returns whether the file at `path` proves what `document` does. The signers may differ.
fn has_same_statement(path: &Path, roster: &Roster, document: &AuditDocument) -> bool {
    AuditDocument::read_file(path).is_ok_and(|stored| {
        let expected = AuditDocument {
            signers: stored.signers.clone(),
            proof: stored.proof.clone(),
            ..document.clone()
        };
        stored == expected && stored.verify_proof(roster).is_ok()
    })
}

/// Renames the file at `path` to an unused name in its directory.
fn rename_superseded_file(path: &Path) -> io::Result<()> {
    let mut suffix = OsString::from(".");
    suffix.push(path.file_name().unwrap_or_default());
    let mut new_path = (tempfile::Builder::new().prefix(SUPERSEDED_PREFIX))
        .suffix(&suffix)
        .tempfile_in(path.parent().unwrap_or(path))?
        .into_temp_path();
    match fs::rename(path, &new_path) {
        // A concurrent command has renamed it.
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        outcome => outcome?,
    }
    new_path.disable_cleanup(true);
    print_progress(format_args!(
        "{} had other content, which is now in {}",
        path.display(),
        new_path.display()
    ));
    Ok(())
}
