//! Installs releases for single parties, in `bin/` of their directories.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use quorate_node::build_executable_path;
use quorate_release::{Release, replace_stamp};
use quorate_types::ids::PartyId;

use super::monitoring::{fetch_page, wait_until};
use super::start::PROBE_TIMEOUT;
use super::{ClusterError, LocalCluster, WithPath};

impl LocalCluster {
    /// Returns the executable that starts `party`.
    pub fn find_executable(&self, party: PartyId) -> PathBuf {
        let path = self.get_installed_path(party);
        if path.exists() {
            path
        } else {
            self.executable.clone()
        }
    }

    /// Installs `executable` for `party`, restarts it, and waits until it is ready. Returns the release.
    ///
    /// If `party check` fails, the party is left as it is.
    pub fn upgrade_party(
        &self,
        party: PartyId,
        executable: &Path,
        timeout: Duration,
    ) -> Result<Release, ClusterError> {
        let release = self.install_executable(party, executable)?;
        self.stop_party(party)?;
        self.start_party(party)?;
        let address = self.get_metrics_address(party)?;
        wait_until(&format!("{party} is ready"), timeout, || {
            let label = format!("installed_release=\"{release}\"");
            let read_page = |path| fetch_page(address, path, PROBE_TIMEOUT);
            Ok(read_page("readyz").is_ok()
                && read_page("metrics").is_ok_and(|text| text.contains(&label)))
        })?;
        Ok(release)
    }

    /// Installs `executable` for the next start of `party`, and keeps the previous one. Returns the release.
    pub fn install_executable(
        &self,
        party: PartyId,
        executable: &Path,
    ) -> Result<Release, ClusterError> {
        let (installed_path, previous) =
            (self.get_installed_path(party), self.find_executable(party));
        let executable = fs::canonicalize(executable).with_path(executable)?;
        let release = self.check_executable(party, &executable)?;
        if previous != installed_path {
            let previous_release = self.check_executable(party, &previous)?;
            copy_executable(
                &previous,
                &build_executable_path(&installed_path, &previous_release),
            )?;
        }
        let release_path = build_executable_path(&installed_path, &release);
        copy_executable(&executable, &release_path)?;
        let temporary_path = installed_path.with_extension("tmp");
        let _ = fs::remove_file(&temporary_path);
        (fs::hard_link(&release_path, &temporary_path))
            .and_then(|()| fs::rename(&temporary_path, &installed_path))
            .with_path(&installed_path)?;
        Ok(release)
    }

    fn check_executable(&self, party: PartyId, executable: &Path) -> Result<Release, ClusterError> {
        quorate_node::run_check(executable, &self.get_party_config_path(party))
            .map_err(ClusterError::FailedCheck)
    }

    fn get_installed_path(&self, party: PartyId) -> PathBuf {
        self.get_member_directory(party).join("bin/quorate")
    }
}

/// Replaces `destination`, which may be running.
fn copy_executable(source: &Path, destination: &Path) -> Result<(), ClusterError> {
    let temporary_path = destination.with_added_extension("tmp~");
    (fs::create_dir_all(destination.parent().unwrap_or(destination)))
        .and_then(|()| fs::copy(source, &temporary_path))
        .and_then(|_| fs::rename(&temporary_path, destination))
        .with_path(destination)
}

/// Copies `executable`, which has the release of the caller, to `destination` as `release`. For tests and benchmarks:
/// the copy has its own party protocol, and the same compiler and storage format.
pub fn write_stamped_executable(
    executable: &Path,
    release: &Release,
    destination: &Path,
) -> Result<(), ClusterError> {
    let mut content = fs::read(executable).with_path(executable)?;
    replace_stamp(&mut content, release).ok_or_else(|| {
        ClusterError::Usage(format!(
            "{} has another release than this program",
            executable.display()
        ))
    })?;
    (fs::write(destination, content))
        .and_then(|()| fs::set_permissions(destination, fs::Permissions::from_mode(0o755)))
        .with_path(destination)
}
