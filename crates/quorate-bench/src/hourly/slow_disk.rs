//! The faults of `slow-disk`: the quorum needs a party whose every sync is slow.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, ensure};
use quorate::cluster::{DEFAULT_START_TIMEOUT, LocalCluster};
use quorate_types::ids::PartyId;

use crate::faults::get_slack;

/// A preloaded library, so that it also applies to the executable of another release.
const LIBRARY_SOURCE: &str = "
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int file) { usleep(DELAY_US); return syscall(SYS_fsync, file); }
int fdatasync(int file) { usleep(DELAY_US); return syscall(SYS_fdatasync, file); }
";
const WRAPPER_SOURCE: &str = r#"#!/bin/sh
LD_PRELOAD="${0%/*}/delay.so" exec "${0%/*}/quorate" "$@"
"#;

/// Restarts the first of `targets` with `sync_delay` added to each sync, and kills the next n-(2t+1).
pub fn start_faults(
    cluster: &LocalCluster,
    executable: &Path,
    targets: &[PartyId],
    sync_delay: Duration,
) -> anyhow::Result<()> {
    ensure!(cfg!(target_os = "linux"), "slow-disk runs only on Linux");
    let directory = cluster.get_directory().join("slow-disk");
    fs::create_dir(&directory)?;
    fs::write(directory.join("delay.c"), LIBRARY_SOURCE)?;
    let status = Command::new("cc")
        .args(["-shared", "-fPIC", "-o", "delay.so", "delay.c"])
        .arg(format!("-DDELAY_US={}", sync_delay.as_micros()))
        .current_dir(&directory)
        .status()
        .context("slow-disk needs the C compiler `cc`")?;
    ensure!(status.success(), "cc: {status}");
    std::os::unix::fs::symlink(executable, directory.join("quorate"))?;
    let wrapper_path = directory.join("wrapper");
    fs::write(&wrapper_path, WRAPPER_SOURCE)?;
    fs::set_permissions(&wrapper_path, fs::Permissions::from_mode(0o700))?;

    cluster.kill_party(targets[0])?;
    LocalCluster::open_cluster(cluster.get_directory(), &wrapper_path)?.start_party(targets[0])?;
    cluster.kill_parties(targets[1..=get_slack(cluster)].iter().copied().collect())?;
    Ok(cluster.wait_until_ready(DEFAULT_START_TIMEOUT)?)
}
