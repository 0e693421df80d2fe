//! The installed executable runs the one of the active release, which the bank has installed beside it.
//!
//! No release may change the names of these files, the variables, or the arguments and the output of `party check`.

use std::env;
use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::process::Command;

use quorate_release::{Release, get_own_release};
use quorate_transport::membership::{ConfigError, read_toml_file};
use serde::Deserialize;

use super::record_file::{build_record_path, read_record, write_record};
use crate::member_files::find_member_name;
use crate::storage::StorageConfig;
use crate::{NodeConfig, NodeError};

/// In a launched process, the path of the installed executable.
const LAUNCHER_VARIABLE: &str = "QUORATE_LAUNCHER";
/// In a launched process, the release that the name of its executable states.
const RELEASE_VARIABLE: &str = "QUORATE_LAUNCHED_RELEASE";
const EXECUTABLE_PREFIX: &str = "quorate-";

/// The part of `party.toml` that the launcher needs. The rest may be valid only for the active release.
#[derive(Deserialize)]
struct LauncherConfig {
    storage: Option<LauncherStorage>,
}

#[derive(Deserialize)]
struct LauncherStorage {
    state_file: Option<PathBuf>,
}

/// The executable that the bank's supervisor starts.
#[derive(Clone)]
pub(super) struct Launcher {
    path: PathBuf,
    /// Whether it has launched this process, which otherwise runs it.
    pub is_separate: bool,
}

impl Launcher {
    /// Must be called at the start, since the bank can replace the file later.
    pub(super) fn find_launcher() -> Self {
        let path = env::var_os(LAUNCHER_VARIABLE).map(PathBuf::from);
        Self {
            is_separate: path.is_some(),
            path: path.or_else(|| env::current_exe().ok()).unwrap_or_default(),
        }
    }

    /// Returns `last_release` and the earlier ones beside the launcher, in ascending order.
    pub(super) fn list_releases(&self, last_release: &Release) -> Vec<Release> {
        let entries = (self.path.parent().and_then(|path| path.read_dir().ok())).into_iter();
        let mut releases = Vec::from_iter(entries.flatten().flatten().filter_map(|entry| {
            let name = entry.file_name();
            let release = name
                .to_str()?
                .strip_prefix(EXECUTABLE_PREFIX)?
                .parse()
                .ok()?;
            (release < *last_release && entry.path().is_file()).then_some(release)
        }));
        releases.sort();
        releases.push(last_release.clone());
        releases
    }

    /// Returns the release of the launcher, or why it could not run the party of `config_path`.
    pub(super) fn run_check(&self, config_path: &Path) -> Result<Release, String> {
        run_check(&self.path, config_path)
    }

    /// Returns the command that replaces this process by the launcher, which selects the release again.
    pub(super) fn build_restart(&self) -> Command {
        build_command(&self.path, env::args_os().skip(1))
    }
}

/// Returns where `release` is installed, if `launcher` is the installed executable.
pub fn build_executable_path(launcher: &Path, release: &Release) -> PathBuf {
    launcher.with_file_name(format!("{EXECUTABLE_PREFIX}{release}"))
}

fn build_command(executable: &Path, arguments: impl Iterator<Item = impl AsRef<OsStr>>) -> Command {
    let mut command = Command::new(executable);
    (command.args(arguments).env_remove(LAUNCHER_VARIABLE)).env_remove(RELEASE_VARIABLE);
    command
}

/// Runs [`check_party`] in `executable`, and returns its release or the cause of the failure.
pub fn run_check(executable: &Path, config_path: &Path) -> Result<Release, String> {
    let mut command = build_command(executable, ["party", "check", "--config"].iter());
    let name = executable.display();
    let output = (command.arg(config_path).env("QUORATE_LOG", "off").output())
        .map_err(|error| format!("cannot run {name}: {error}"))?;
    let release = String::from_utf8_lossy(&output.stdout).trim().parse().ok();
    release.filter(|_| output.status.success()).ok_or_else(|| {
        let text = String::from_utf8_lossy(&output.stderr);
        let cause = text.lines().last().unwrap_or_default();
        format!(
            "`{name} party check` has failed with {}: {cause:.500}",
            output.status
        )
    })
}

/// Fails unless this release can read the configuration at `config_path`, the keys, and the format of the data.
/// It writes nothing, and the party may be running.
pub fn check_party(config_path: &Path) -> Result<(), NodeError> {
    let (config, files, chain) = NodeConfig::load_file(config_path)?;
    let name = find_member_name(&files, chain.get_roster());
    Ok(config
        .storage
        .verify_formats(chain.get_roster(), name.as_deref())?)
}

fn find_record_path(config_path: &Path) -> Result<PathBuf, ConfigError> {
    let config: LauncherConfig = read_toml_file(config_path)?;
    let state_file = (config.storage.and_then(|storage| storage.state_file))
        .unwrap_or(StorageConfig::default().state_file);
    Ok(build_record_path(&config_path.with_file_name(state_file)))
}

/// Returns whether the party of `config_path` has this release on trial, so that further starts select the previous one.
pub fn is_on_trial(config_path: &Path) -> bool {
    let record = (find_record_path(config_path).ok()).and_then(|path| read_record(&path));
    let trial = (record.as_ref()).and_then(|record| record.decision.get_active_trial());
    trial.is_some_and(|trial| trial.release == *get_own_release())
}

/// Returns the command that must replace this process, if the party of `config_path` runs an earlier release.
/// If `is_run`, the command runs the party, which counts as a start of a trial.
pub fn select_executable(config_path: &Path, is_run: bool) -> Result<Option<Command>, NodeError> {
    let (launcher, own_release) = (Launcher::find_launcher(), get_own_release());
    if launcher.is_separate {
        let expected = env::var(RELEASE_VARIABLE).unwrap_or_default();
        if expected != own_release.to_string() {
            let cause = format!("the executable is release {own_release}, expected {expected}");
            return Err(ConfigError::new(&env::current_exe()?, cause).into());
        }
        return Ok(None);
    }
    let available = launcher.list_releases(own_release);
    let earlier_releases = &available[..available.len() - 1];
    if earlier_releases.is_empty() {
        return Ok(None);
    }
    let record_path = find_record_path(config_path)?;
    let build_path = |release| build_executable_path(&launcher.path, release);
    let release = match read_record(&record_path) {
        Some(mut record) => {
            let release = record.select_release(&available);
            if is_run
                && release
                    == record
                        .decision
                        .get_active_trial()
                        .map(|trial| &trial.release)
            {
                record.trial_start_count = record.trial_start_count.saturating_add(1);
                write_record(&record_path, &record)
                    .unwrap_or_else(|error| tracing::warn!(%error, "cannot count the start"));
            }
            release
        }
        // Every later release reads what the earliest one writes, and the peers name the active one.
        None => (earlier_releases.iter())
            .find(|release| run_check(&build_path(release), config_path).is_ok()),
    };
    Ok(release.filter(|release| *release != own_release).map(|release| {
        tracing::info!(installed_release = %own_release, %release, "running an earlier release");
        let mut command = build_command(&build_path(release), env::args_os().skip(1));
        command.env(LAUNCHER_VARIABLE, &launcher.path);
        command.env(RELEASE_VARIABLE, release.to_string());
        command
    }))
}
