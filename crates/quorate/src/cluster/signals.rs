//! Finds party processes and sends them signals.

use std::fs::{File, TryLockError};
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::time::Duration;

use quorate_types::ids::{PartyId, PartySet};
use rustix::io::Errno;
use rustix::process::{Pid, Signal, kill_process};

use super::monitoring::wait_until;
use super::{ClusterError, LocalCluster, PID_FILE_NAME, WithPath};

const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(5);
const KILL_TIMEOUT: Duration = Duration::from_secs(60);

impl LocalCluster {
    /// Returns the process ID of `party`, if it is running or frozen.
    ///
    /// A party locks its `party.pid` for as long as it lives, so the ID of a process that has
    /// exited, which may since have been reused, is never returned.
    pub fn find_process_id(&self, party: PartyId) -> Result<Option<u32>, ClusterError> {
        read_process_id(&self.get_pid_path(party))
    }

    /// Returns those of `parties` that are running or frozen.
    pub fn find_running_parties(&self, parties: PartySet) -> Result<PartySet, ClusterError> {
        parties
            .iter()
            .filter_map(|party| {
                self.find_process_id(party)
                    .map(|id| id.map(|_| party))
                    .transpose()
            })
            .collect()
    }

    /// Ends `party` with SIGKILL and waits until it has exited. A stopped party is left alone.
    pub fn kill_party(&self, party: PartyId) -> Result<(), ClusterError> {
        self.kill_parties(PartySet::from_iter([party]))
    }

    /// Ends `parties` together, as [`Self::kill_party`] does.
    pub fn kill_parties(&self, parties: PartySet) -> Result<(), ClusterError> {
        for party in parties.iter() {
            self.send_signal(party, Signal::KILL)?;
        }
        self.wait_until_stopped(parties, KILL_TIMEOUT)
    }

    /// Freezes `party` with SIGSTOP.
    pub fn freeze_party(&self, party: PartyId) -> Result<(), ClusterError> {
        self.send_signal(party, Signal::STOP)?
            .then_some(())
            .ok_or(ClusterError::NotRunning(party))
    }

    /// Resumes a frozen `party` with SIGCONT.
    pub fn resume_party(&self, party: PartyId) -> Result<(), ClusterError> {
        self.send_signal(party, Signal::CONT)?
            .then_some(())
            .ok_or(ClusterError::NotRunning(party))
    }

    /// Shuts down all parties, also frozen, joining and leaving ones, and kills those that do not exit in time.
    pub fn stop_cluster(&self) -> Result<(), ClusterError> {
        let entries = std::fs::read_dir(&self.directory)
            .into_iter()
            .flatten()
            .flatten();
        let paths = Vec::from_iter(
            entries
                .map(|entry| entry.path().join(PID_FILE_NAME))
                .filter(|path| path.exists()),
        );
        stop_processes(&paths)
    }

    /// Shuts down `party`, and kills it if it does not exit in time.
    pub(super) fn stop_party(&self, party: PartyId) -> Result<(), ClusterError> {
        stop_processes(&[self.get_pid_path(party)])
    }

    pub(super) fn wait_until_stopped(
        &self,
        parties: PartySet,
        timeout: Duration,
    ) -> Result<(), ClusterError> {
        wait_until(&format!("parties {parties:?} have exited"), timeout, || {
            Ok(self.find_running_parties(parties)?.is_empty())
        })
    }

    /// Returns whether `party` had a process.
    fn send_signal(&self, party: PartyId, signal: Signal) -> Result<bool, ClusterError> {
        signal_process(&self.get_pid_path(party), signal)
    }

    fn get_pid_path(&self, party: PartyId) -> PathBuf {
        self.get_member_directory(party).join(PID_FILE_NAME)
    }
}

/// Ends the processes of the PID files at `paths`.
fn stop_processes(paths: &[PathBuf]) -> Result<(), ClusterError> {
    let send_signals = |signal, timeout| -> Result<(), ClusterError> {
        for path in paths {
            signal_process(path, signal)?;
            signal_process(path, Signal::CONT)?;
        }
        wait_until("the parties have exited", timeout, || {
            paths.iter().try_fold(true, |has_exited, path| {
                Ok(has_exited && read_process_id(path)?.is_none())
            })
        })
    };
    send_signals(Signal::TERM, SHUTDOWN_TIMEOUT)
        .or_else(|_| send_signals(Signal::KILL, KILL_TIMEOUT))
}

/// Returns the ID in the PID file at `path`, if its process holds the lock.
fn read_process_id(path: &Path) -> Result<Option<u32>, ClusterError> {
    let mut file = match File::open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => result.with_path(path)?,
    };
    match file.try_lock_shared() {
        Ok(()) => file.unlock().map(|()| None).with_path(path),
        Err(TryLockError::Error(error)) => Err(error).with_path(path),
        Err(TryLockError::WouldBlock) => {
            let mut text = String::new();
            file.read_to_string(&mut text).with_path(path)?;
            Ok(text.trim().parse().ok())
        }
    }
}

/// Returns whether the PID file at `path` had a process.
fn signal_process(path: &Path, signal: Signal) -> Result<bool, ClusterError> {
    let Some(pid) = read_process_id(path)?.and_then(|id| Pid::from_raw(id.try_into().ok()?)) else {
        return Ok(false);
    };
    match kill_process(pid, signal) {
        Ok(()) => Ok(true),
        Err(Errno::SRCH) => Ok(false),
        Err(error) => Err(io::Error::from(error)).with_path(path),
    }
}
