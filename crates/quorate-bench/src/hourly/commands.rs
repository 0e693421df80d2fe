//! Drives a local cluster through the commands of a `quorate` executable of any release.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, ensure};
use quorate::cluster::{DEFAULT_START_TIMEOUT, LatencyRange, TemporaryCluster};
use quorate::dataset::RowSelection;
use quorate_files::{Report, ReportRow};
use quorate_types::ids::{BankId, MemberId};
use rustix::process::{Pid, setpriority_process};
use serde::Deserialize;
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Command;
use tokio::task::block_in_place;

use crate::jobs::CALL_TIMEOUT;
use crate::options::Options;
use crate::packet_network::PacketNetwork;
use crate::testbed::{apply_settings, find_executable};

const CLIENT_NICE_VALUE: i32 = 19;

/// A cluster that `cluster up` has created. Dropping it kills the parties and deletes its files.
#[derive(derive_more::Deref)]
pub struct CommandCluster {
    /// Carries the packets, if the links are below TCP. It reads the cluster's links file until it is dropped.
    pub network: Option<PacketNetwork>,
    #[deref(forward)]
    cluster: TemporaryCluster,
    executable: PathBuf,
    has_coded_inputs: Option<bool>,
}

/// The times of an `input submit` process that has exited with status 0.
#[derive(Clone, Copy)]
pub struct SavedInput {
    /// When the process reported that the input is saved.
    pub saved_at: Instant,
    pub exited_at: Instant,
}

#[derive(Deserialize)]
struct PrintedReport {
    rows: Vec<PrintedRow>,
    included_banks: Vec<String>,
    stale_banks: Vec<String>,
}

#[derive(Deserialize)]
struct PrintedRow {
    rank: usize,
    counterparty_id: String,
    total_exposure: String,
}

#[derive(Deserialize)]
struct PrintedStatus {
    deadline_at: String,
}

impl CommandCluster {
    /// Starts the parties on wide-area links drawn from `seed`.
    pub async fn start_cluster(options: &Options, seed: u64) -> anyhow::Result<Self> {
        let executable = find_executable(options)?;
        let directory = TempDir::with_prefix("quorate-")?;
        let mut command = Command::new(&executable);
        command.args(["cluster", "up"]).arg(directory.path());
        command.arg(format!("--latency-ms={}", LatencyRange::WIDE_AREA));
        command.arg(format!("--bandwidth-mbit={}", options.bandwidth_mbit));
        command.arg(format!("--seed={seed}"));
        command.args(options.dealt.then_some("--dealt"));
        for (name, value) in [
            ("parties", options.parties),
            ("banks", options.banks),
            ("threshold", options.threshold),
            ("committee-size", options.committee_size),
        ] {
            command.args(value.map(|value| format!("--{name}={value}")));
        }
        read_output(&mut command).await?;
        let mut cluster = Self::from_cluster(
            TemporaryCluster::adopt_cluster(directory, &executable)?,
            executable,
            options,
        );
        let hourly = &options.hourly;
        if options.settings.is_empty() && hourly.loss_percent.is_none() {
            return Ok(cluster);
        }
        block_in_place(|| cluster.stop_cluster())?;
        if !options.settings.is_empty() {
            apply_settings(&cluster, &options.settings)?;
        }
        if let Some(loss_percent) = hourly.loss_percent {
            let network = PacketNetwork::attach_cluster(&cluster, loss_percent, seed)?;
            if let (Some(block), None) = (hourly.block_udp, hourly.block_udp_after) {
                network.block_udp(block, Instant::now());
            }
            cluster.network = Some(network);
        }
        block_in_place(|| cluster.cluster.start_cluster(DEFAULT_START_TIMEOUT))?;
        Ok(cluster)
    }

    /// Drives `cluster`, whose parties the caller starts.
    pub fn from_cluster(cluster: TemporaryCluster, executable: PathBuf, options: &Options) -> Self {
        Self {
            network: None,
            cluster,
            executable,
            has_coded_inputs: options.hourly.coded_inputs,
        }
    }

    /// Runs `cluster status --wait`.
    pub async fn wait_for_quorum(&self, timeout: Duration) -> anyhow::Result<()> {
        let mut command = self.build_command(self.get_risk_desk(), ["cluster", "status", "--wait"]);
        command.arg(format!("--timeout={}s", timeout.as_secs()));
        read_output(&mut command).await.map(drop)
    }

    /// Creates a report over the list at `list_path`, or with `period` a series of them.
    pub async fn create_job(
        &self,
        id: &str,
        list_path: &Path,
        reports_path: Option<&Path>,
        selection: RowSelection,
        period: Option<Duration>,
    ) -> anyhow::Result<()> {
        let mut command = self.build_command(self.get_risk_desk(), ["job", "create", id]);
        command.arg("--counterparties").arg(list_path);
        if let Some(path) = reports_path {
            command.arg("--reports").arg(path);
        }
        command.arg(format!("--top={}", selection.top_count));
        command.args((self.has_coded_inputs).map(|is_coded| format!("--coded-inputs={is_coded}")));
        let holder_count = selection.min_holder_count;
        command.args((holder_count > 0).then(|| format!("--min-holders={holder_count}")));
        command.args(period.map(|period| format!("--every={}s", period.as_secs())));
        read_output(&mut command).await.map(drop)
    }

    /// Returns the deadline of the job `id`.
    pub async fn get_deadline(&self, id: &str) -> anyhow::Result<SystemTime> {
        let mut command = self.build_command(self.get_risk_desk(), ["job", "status", id, "--json"]);
        let status: PrintedStatus = serde_json::from_slice(&read_output(&mut command).await?)?;
        Ok(humantime::parse_rfc3339(&status.deadline_at)?)
    }

    /// Returns the output of `job trace` for the jobs `ids`.
    pub async fn read_trace(&self, ids: impl Iterator<Item = &str>) -> anyhow::Result<String> {
        let mut command = self.build_command(self.get_risk_desk(), ["job", "trace"]);
        Ok(String::from_utf8(read_output(command.args(ids)).await?)?)
    }

    /// Runs `input submit` with default options.
    pub async fn submit_input(
        &self,
        bank: BankId,
        id: &str,
        input_path: &Path,
    ) -> anyhow::Result<SavedInput> {
        let inputs = self.run_submission(bank, [id.as_ref(), input_path.as_os_str()]);
        inputs.await.map(|(input, _)| input)
    }

    /// Runs `input submit --manifest` for the job IDs and files in `inputs`, and returns the times of each.
    pub async fn submit_manifest(
        &self,
        bank: BankId,
        inputs: &[(String, PathBuf)],
    ) -> anyhow::Result<BTreeMap<String, SavedInput>> {
        let config_path = self.get_client_config_path(self.get_member(bank));
        let path = config_path.with_file_name("inputs.toml");
        let tables =
            (inputs.iter()).map(|(id, file)| format!("[[input]]\njob = {id:?}\nfile = {file:?}\n"));
        std::fs::write(&path, String::from_iter(tables))?;
        let submission = self.run_submission(bank, ["--manifest".as_ref(), path.as_os_str()]);
        let (last_input, saved_times) = submission.await?;
        // A bank can act on each input as soon as it is reported.
        let times = inputs.iter().map(|(id, _)| {
            let saved_at = saved_times.get(id).copied().unwrap_or(last_input.saved_at);
            let exited_at = saved_at;
            (
                id.clone(),
                SavedInput {
                    saved_at,
                    exited_at,
                },
            )
        });
        Ok(times.collect())
    }

    /// Returns the times of the last input, and by job or series when each was reported as saved.
    async fn run_submission(
        &self,
        bank: BankId,
        arguments: [&OsStr; 2],
    ) -> anyhow::Result<(SavedInput, BTreeMap<String, Instant>)> {
        let member = self.get_member(bank);
        let mut command = self.build_command(member, ["input", "submit"]);
        let mut child = (command.args(arguments).stdout(Stdio::null()))
            .stderr(Stdio::piped())
            .spawn()?;
        // Hundreds of clients stand for as many hosts, and must not starve the parties.
        if self.get_roster().get_party(member).is_none()
            && self.get_options().has_emulation()
            && let Some(pid) = child.id().and_then(|id| Pid::from_raw(id as i32))
        {
            setpriority_process(Some(pid), CLIENT_NICE_VALUE)?;
        }
        let mut lines = BufReader::new(child.stderr.take().context("no stderr pipe")?).lines();
        let (mut saved_times, mut last_line) = (BTreeMap::new(), String::new());
        while let Some(line) = lines.next_line().await? {
            if let Some((_, job)) = line
                .split_once(" for job ")
                .filter(|_| line.starts_with("Saved"))
            {
                let id = job.split([' ', '@']).next().unwrap_or(job);
                saved_times.insert(id.to_owned(), Instant::now());
            }
            last_line = line;
        }
        let status = child.wait().await?;
        ensure!(status.success(), "{bank}: {status}: {last_line}");
        let exited_at = Instant::now();
        let saved_at = saved_times.values().copied().max().unwrap_or(exited_at);
        Ok((
            SavedInput {
                saved_at,
                exited_at,
            },
            saved_times,
        ))
    }

    /// Runs `job result --wait`, and returns the report and the time of the process's exit.
    pub async fn wait_for_report(
        &self,
        id: &str,
        name: Option<&str>,
    ) -> anyhow::Result<(Report, Instant)> {
        let arguments = ["job", "result", id, "--wait", "--format=json"];
        let mut command = self.build_command(self.get_risk_desk(), arguments);
        command.args(name.map(|name| format!("--report={name}")));
        command.arg(format!("--timeout={}s", CALL_TIMEOUT.as_secs()));
        let output = read_output(&mut command).await?;
        let finished_at = Instant::now();
        Ok((parse_report(&output)?, finished_at))
    }

    /// Each member has its own cache directory, as it would on its own machine.
    fn build_command(
        &self,
        member: MemberId,
        arguments: impl IntoIterator<Item = impl AsRef<OsStr>>,
    ) -> Command {
        let config_path = self.get_client_config_path(member);
        let mut command = Command::new(&self.executable);
        command.args(arguments).arg("--config").arg(&config_path);
        command.env("XDG_CACHE_HOME", config_path.with_file_name("cache"));
        command.stdin(Stdio::null()).kill_on_drop(true);
        command
    }
}

/// Returns the standard output of `command`, which must exit with status 0.
async fn read_output(command: &mut Command) -> anyhow::Result<Vec<u8>> {
    let output = command.output().await?;
    ensure!(
        output.status.success(),
        "{:?}: {}: {}",
        command.as_std(),
        output.status,
        String::from_utf8_lossy(&output.stderr).trim_end()
    );
    Ok(output.stdout)
}

fn parse_report(json: &[u8]) -> anyhow::Result<Report> {
    let printed: PrintedReport = serde_json::from_slice(json)?;
    let rows = printed.rows.into_iter().map(|row| {
        anyhow::Ok(ReportRow {
            missing_banks: Vec::new(),
            rank: row.rank,
            counterparty_id: row.counterparty_id,
            name: String::new(),
            limit: None,
            // A total has two decimal places, and may exceed the range of one amount.
            total_exposure: Some(row.total_exposure.replace('.', "").parse()?),
        })
    });
    Ok(Report {
        rows: rows.collect::<Result<_, _>>()?,
        included_banks: printed.included_banks,
        stale_banks: printed.stale_banks,
        ..Report::default()
    })
}

#[cfg(test)]
mod tests {
    use quorate_files::OutputFormat;

    use super::*;

    #[test]
    fn a_printed_report_is_parsed_exactly() {
        let rows = (1..)
            .zip([10i128.pow(20), 5, -5])
            .map(|(rank, total)| ReportRow {
                missing_banks: Vec::new(),
                rank,
                counterparty_id: format!("CP{rank}"),
                name: String::new(),
                limit: None,
                total_exposure: Some(total),
            });
        let report = Report {
            rows: rows.collect(),
            included_banks: vec!["bank-01".to_owned(), "bank-02".to_owned()],
            stale_banks: vec!["bank-02".to_owned()],
            ..Report::default()
        };
        let json = report.render_text(OutputFormat::Json);
        assert_eq!(parse_report(json.as_bytes()).ok(), Some(report));
    }
}
