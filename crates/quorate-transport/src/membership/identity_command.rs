//! Reads an organization's keys from the command of a secrets store.

use std::io::Read;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use quorate_types::identity::Identity;
use wait_timeout::ChildExt;
use zeroize::Zeroizing;

use super::key_files::parse_identity;

const COMMAND_TIMEOUT: Duration = Duration::from_secs(30);
/// Below the capacity of a pipe, so the command can exit before its output is read.
const MAX_OUTPUT_BYTES: usize = 4096;

/// Runs `command_line` in `working_directory`, without a shell, and returns the keys that it prints.
/// No error quotes its standard output.
pub(super) fn fetch_identities(
    command_line: &str,
    working_directory: &Path,
) -> Result<Vec<Arc<Identity>>, String> {
    let output = read_output(command_line, working_directory, COMMAND_TIMEOUT)?;
    let text = str::from_utf8(&output).unwrap_or_default();
    let identities = (text.split_whitespace())
        .map(|word| parse_identity(word).map(Arc::new))
        .collect::<Result<Vec<_>, _>>()?;
    match identities.is_empty() {
        true => Err("the command printed no key".to_owned()),
        false => Ok(identities),
    }
}

fn read_output(
    command_line: &str,
    working_directory: &Path,
    timeout: Duration,
) -> Result<Zeroizing<Vec<u8>>, String> {
    let words = shlex::split(command_line).ok_or("a quotation mark is not closed")?;
    let (program, arguments) = words.split_first().ok_or("the command is empty")?;
    let to_error = |error: std::io::Error| format!("cannot run {program}: {error}");
    let mut child = Command::new(program)
        .args(arguments)
        .current_dir(Path::new(".").join(working_directory))
        .stdin(Stdio::null())
        .stdout(Stdio::piped())
        .spawn()
        .map_err(to_error)?;
    let Some(status) = child.wait_timeout(timeout).map_err(to_error)? else {
        child.kill().and_then(|()| child.wait()).map_err(to_error)?;
        return Err(format!("{program} did not exit within {timeout:?}"));
    };
    if !status.success() {
        return Err(format!("{program} failed with {status}"));
    }
    let mut output = Zeroizing::new(vec![0; MAX_OUTPUT_BYTES]);
    // One read, since an agent that the command has started may keep the pipe open.
    let size_bytes = child
        .stdout
        .map_or(Ok(0), |mut pipe| pipe.read(&mut output));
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
            assert!(
                error.contains(cause) && !error.contains("secret"),
                "{error}"
            );
        }
        let error = read_output("sleep 60", Path::new(""), Duration::from_millis(10));
        assert!(error.unwrap_err().contains("did not exit"));
    }
}
