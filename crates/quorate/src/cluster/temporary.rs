//! A cluster that does not outlive its owner.

use std::path::Path;

use quorate_types::ids::MemberId;
use tempfile::TempDir;

use super::{ClusterError, ClusterOptions, LocalCluster, WithPath};

/// A cluster in a temporary directory. Dropping it kills the parties and deletes the directory.
///
/// The parties also exit if this process is killed.
#[derive(Debug, derive_more::Deref)]
pub struct TemporaryCluster {
    #[deref]
    cluster: LocalCluster,
    _directory: TempDir,
}

impl TemporaryCluster {
    /// Creates the cluster as [`LocalCluster::create_cluster`] does, without starting a party.
    pub fn create_cluster(
        options: &ClusterOptions,
        executable: &Path,
    ) -> Result<Self, ClusterError> {
        Self::create_in_directory(|directory| {
            LocalCluster::create_cluster(directory, options, executable)
        })
    }

    /// Creates one host's part of a cluster as [`LocalCluster::create_host`] does.
    pub fn create_host(
        options: &ClusterOptions,
        executable: &Path,
        party_addresses: &[String],
        is_local: impl Fn(MemberId) -> bool,
    ) -> Result<Self, ClusterError> {
        Self::create_in_directory(|directory| {
            LocalCluster::create_host(directory, options, executable, party_addresses, is_local)
        })
    }

    fn create_in_directory(
        create: impl FnOnce(&Path) -> Result<LocalCluster, ClusterError>,
    ) -> Result<Self, ClusterError> {
        let directory = TempDir::with_prefix("quorate-").with_path(&std::env::temp_dir())?;
        let cluster = create(directory.path())?;
        Ok(Self {
            cluster: LocalCluster {
                is_attached: true,
                ..cluster
            },
            _directory: directory,
        })
    }

    /// Takes over the cluster that `quorate cluster up` has started in `directory`.
    pub fn adopt_cluster(directory: TempDir, executable: &Path) -> Result<Self, ClusterError> {
        Ok(Self {
            cluster: LocalCluster::open_cluster(directory.path(), executable)?,
            _directory: directory,
        })
    }
}

impl Drop for TemporaryCluster {
    fn drop(&mut self) {
        // The stored roster has the parties that `cluster change` has added.
        let latest = LocalCluster::open_cluster(&self.cluster.directory, &self.cluster.executable);
        for cluster in latest.iter().chain([&self.cluster]) {
            if let Err(error) = cluster.kill_parties(cluster.get_parties()) {
                tracing::warn!(%error, "cannot stop the temporary cluster");
            }
        }
    }
}
