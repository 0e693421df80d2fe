//! Reads an organization's keys from the command of a secrets store.

use std::io::{ErrorKind, Read};
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use quorate_types::identity::Identity;
use wait_timeout::ChildExt;
use zeroize::Zeroizing;

use super::ConfigError;
use super::key_files::parse_identity;

const COMMAND_TIMEOUT: Duration = Duration::from_secs(30);
/// Below the capacity of a pipe, so the command can exit before its output is read.
const MAX_OUTPUT_BYTES: usize = 4096;

/// Runs `command_line` in `working_directory`, without a shell, and returns the keys that it prints.
/// No error quotes its standard output.
pub(super) fn fetch_identities(
    command_line: &str,
    working_directory: &Path,
) -> Result<Vec<Arc<Identity>>, ConfigError> {
    let output = read_output(command_line, working_directory, COMMAND_TIMEOUT)?;
    let text = str::from_utf8(&output).unwrap_or_default();
    let identities = (text.split_whitespace())
        .map(|word| parse_identity(word).map(Arc::new))
        .collect::<Result<Vec<_>, _>>()
        .map_err(|cause| ConfigError::for_identity(None, cause))?;
    match identities.is_empty() {
        // A pipeline exits with the status of its last command, also if the secrets store has failed.
        true => Err(build_transient_error("the command printed no key")),
        false => Ok(identities),
    }
}

fn build_transient_error(cause: impl ToString) -> ConfigError {
    ConfigError {
        is_transient: true,
        ..ConfigError::for_identity(None, cause)
    }
}

fn read_output(
    command_line: &str,
    working_directory: &Path,
    timeout: Duration,
) -> Result<Zeroizing<Vec<u8>>, ConfigError> {
    let build_error = |cause| ConfigError::for_identity(None, cause);
    let words =
        shlex::split(command_line).ok_or_else(|| build_error("a quotation mark is not closed"))?;
    let (program, arguments) =
        (words.split_first()).ok_or_else(|| build_error("the command is empty"))?;
    let to_error = |error: std::io::Error| ConfigError {
        is_transient: !matches!(
            error.kind(),
            ErrorKind::NotFound | ErrorKind::PermissionDenied
        ),
        ..ConfigError::for_identity(None, format!("cannot run {program}: {error}"))
    };
    let mut child = Command::new(program)
        .args(arguments)
        .current_dir(Path::new(".").join(working_directory))
        .stdin(Stdio::null())
        .stdout(Stdio::piped())
        .spawn()
        .map_err(to_error)?;
    let Some(status) = child.wait_timeout(timeout).map_err(to_error)? else {
        child.kill().and_then(|()| child.wait()).map_err(to_error)?;
        let cause = format!("{program} did not exit within {timeout:?}");
        return Err(build_transient_error(cause));
    };
    if !status.success() {
        let cause = format!("{program} failed with {status}");
        return Err(build_transient_error(cause));
    }
    let mut output = Zeroizing::new(vec![0; MAX_OUTPUT_BYTES]);
    // One read that does not block, since an agent that the command has started may keep the pipe open.
    let size_bytes = child.stdout.map_or(Ok(0), |mut pipe| {
        rustix::io::ioctl_fionbio(&pipe, true)?;
        match pipe.read(&mut output) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(0),
            outcome => outcome,
        }
    });
    output.truncate(size_bytes.map_err(to_error)?);
    Ok(output)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_failure_names_its_cause_and_not_the_output() {
        for (command_line, cause) in [
            ("", "is empty"),
            ("echo 'a", "not closed"),
            ("./absent-program", "cannot run ./absent-program"),
            ("sh -c 'echo secret; exit 4'", "exit status: 4"),
            ("true", "printed no key"),
            ("echo secret", "64 hexadecimal digits"),
        ] {
            let error = fetch_identities(command_line, Path::new("")).err().unwrap();
            let error = error.to_string();
            assert!(
                error.contains(cause) && !error.contains("secret"),
                "{error}"
            );
        }
        let error = read_output("sleep 60", Path::new(""), Duration::from_millis(10));
        assert!(error.unwrap_err().cause.contains("did not exit"));
    }

    #[test]
    fn an_agent_that_keeps_the_output_open_does_not_block_the_caller() {
        let directory = tempfile::tempdir().unwrap();
        // The agent prints after 60 s, unless the test has deleted its directory.
        let command_line = "sh -c '(for i in $(seq 60); do sleep 1; [ -d \"$PWD\" ] || exit; done; echo late) 2>/dev/null & exit 0'";
        let error = fetch_identities(command_line, directory.path()).err();
        assert_eq!(error.unwrap().cause, "the command printed no key");
    }
}
