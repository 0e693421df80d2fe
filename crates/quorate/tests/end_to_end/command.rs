//! Runs the `quorate` binary and checks its exit status.

use std::ffi::OsStr;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use serde_json::Value;

/// Long enough for a loaded machine with two cores. Only a failing test waits this long.
pub const TIMEOUT: Duration = Duration::from_secs(300);

/// The outcome of one command.
#[derive(Debug)]
pub struct Outcome {
    pub command: String,
    pub exit_status: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

impl Outcome {
    #[track_caller]
    pub fn expect_success(self) -> Self {
        assert_eq!(
            self.exit_status,
            Some(0),
            "{}\n{}",
            self.command,
            self.stderr
        );
        self
    }

    /// Checks the exit status, that the error names `cause`, and that there is no result.
    #[track_caller]
    pub fn expect_error(self, exit_status: i32, cause: &str) -> Self {
        assert_eq!(self.exit_status, Some(exit_status), "{self:?}");
        assert!(
            self.stderr.contains(cause),
            "expected {cause:?} in {self:?}"
        );
        assert_eq!(self.stdout, "");
        self
    }

    #[track_caller]
    pub fn parse_json(self) -> Value {
        serde_json::from_str(&self.expect_success().stdout).unwrap()
    }
}

pub fn get_executable() -> &'static Path {
    Path::new(env!("CARGO_BIN_EXE_quorate"))
}

/// Runs `quorate` in `working_directory` with `arguments`, which are separated by spaces.
pub fn run_quorate(working_directory: &Path, arguments: &str) -> Outcome {
    let output = build_command(working_directory, arguments)
        .output()
        .unwrap();
    Outcome {
        command: format!("quorate {arguments}"),
        exit_status: output.status.code(),
        stdout: String::from_utf8(output.stdout).unwrap(),
        stderr: String::from_utf8(output.stderr).unwrap(),
    }
}

pub fn build_command(working_directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(get_executable());
    command
        .current_dir(working_directory)
        .env("XDG_CACHE_HOME", working_directory.join("cache"))
        .args(arguments.split_whitespace().map(OsStr::new));
    command
}

#[track_caller]
pub fn wait_until(condition: &str, mut is_met: impl FnMut() -> bool) {
    let started_at = Instant::now();
    while !is_met() {
        assert!(
            started_at.elapsed() < TIMEOUT,
            "timed out waiting until {condition}"
        );
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// Calls `operation` for all `items` at once.
pub fn run_concurrently<T: Send>(items: impl IntoIterator<Item = T>, operation: impl Fn(T) + Sync) {
    std::thread::scope(|scope| {
        for item in items {
            scope.spawn(|| operation(item));
        }
    });
}
