//! A cluster started by `cluster up`, with shorthands for the commands. Banks are numbered from 1.

mod gate;

use std::collections::BTreeSet;
use std::ops::Deref;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Condvar, Mutex};
use std::time::{Duration, Instant};

use quorate::cluster::LocalCluster;
use quorate::dataset::Dataset;
use quorate_files::format_amount;
use quorate_types::ids::{BankId, PartyId, PartySet};
use serde_json::{Value, json};
use tempfile::TempDir;

pub use self::gate::{LinkGate, has_opened_two_layers};
use crate::command::{Outcome, TIMEOUT, get_executable, run_concurrently, run_quorate, wait_until};

pub const RISK_DESK: &str = "risk-desk";
const CORES_PER_CLUSTER: usize = 4;

static CLUSTER_COUNT: Mutex<usize> = Mutex::new(0);
static CLUSTER_STOPPED: Condvar = Condvar::new();

/// Limits the number of clusters that run at once.
pub struct ClusterPermit;

impl ClusterPermit {
    pub fn acquire_permit() -> Self {
        let max_count = std::thread::available_parallelism()
            .unwrap()
            .get()
            .div_ceil(CORES_PER_CLUSTER);
        *CLUSTER_STOPPED
            .wait_while(CLUSTER_COUNT.lock().unwrap(), |count| *count >= max_count)
            .unwrap() += 1;
        Self
    }
}

impl Drop for ClusterPermit {
    fn drop(&mut self) {
        *CLUSTER_COUNT.lock().unwrap() -= 1;
        CLUSTER_STOPPED.notify_one();
    }
}

/// A running cluster in the subdirectory `cluster` of the commands' working directory.
pub struct TestCluster {
    cluster: LocalCluster,
    directory: TempDir,
    _permit: ClusterPermit,
}

/// A created job whose files are in the subdirectory `id`.
pub struct TestJob<'a> {
    cluster: &'a TestCluster,
    pub id: String,
    dataset: Dataset,
    top_count: usize,
}

pub fn to_party(bank: usize) -> PartyId {
    PartyId(bank as u8 - 1)
}

pub fn to_parties(banks: impl IntoIterator<Item = usize>) -> PartySet {
    banks.into_iter().map(to_party).collect()
}

impl TestCluster {
    pub fn start_cluster(options: &str) -> Self {
        Self::start_after_setup(options, |_| ())
    }

    /// Calls `set_up` with the working directory before `cluster up`.
    pub fn start_after_setup(options: &str, set_up: impl FnOnce(&Path)) -> Self {
        let permit = ClusterPermit::acquire_permit();
        let directory = TempDir::with_prefix("quorate-test-").unwrap();
        set_up(directory.path());
        run_quorate(
            directory.path(),
            &format!("cluster up cluster {options} --timeout {TIMEOUT:?}"),
        )
        .expect_success();
        let cluster =
            LocalCluster::open_cluster(&directory.path().join("cluster"), get_executable())
                .unwrap();
        Self {
            cluster,
            directory,
            _permit: permit,
        }
    }

    pub fn get_working_directory(&self) -> &Path {
        self.directory.path()
    }

    pub fn get_bank_count(&self) -> usize {
        self.get_banks().len()
    }

    pub fn run_quorate(&self, arguments: &str) -> Outcome {
        run_quorate(self.directory.path(), arguments)
    }

    /// Runs a client command with the configuration of `member`.
    pub fn run_as(&self, member: impl std::fmt::Display, arguments: &str) -> Outcome {
        let timeout = if arguments.contains("--timeout") {
            String::new()
        } else {
            format!("--timeout {TIMEOUT:?}")
        };
        self.run_quorate(&format!(
            "{arguments} --config cluster/{member}/client.toml {timeout}"
        ))
    }

    pub fn write_file(&self, name: &str, content: &str) {
        std::fs::write(self.directory.path().join(name), content).unwrap();
    }

    pub fn kill_banks(&self, banks: impl IntoIterator<Item = usize>) {
        self.kill_parties(to_parties(banks)).unwrap();
    }

    pub fn start_banks(&self, banks: impl IntoIterator<Item = usize>) {
        run_concurrently(banks, |bank| {
            self.run_quorate(&format!("cluster start cluster --party {bank}"))
                .expect_success();
        });
    }

    pub fn get_metric(&self, bank: usize, name: &str) -> f64 {
        self.fetch_metrics(to_party(bank)).unwrap()[&format!("quorate_{name}")]
    }

    pub fn is_recovered(&self, bank: usize) -> bool {
        self.get_metric(bank, "is_ready") == 1.0 && self.get_metric(bank, "is_disk_damaged") == 0.0
    }

    pub fn wait_until_recovered(&self, bank: usize) {
        wait_until(&format!("bank {bank} has recovered"), || {
            self.is_recovered(bank)
        });
    }

    /// Returns a job with a near deadline and the inputs of `banks`. If a submission misses that
    /// deadline, the next job has twice as long.
    pub fn create_expiring_job(&self, counterparty_count: usize, banks: &[usize]) -> TestJob<'_> {
        let mut deadline = Duration::from_secs(5);
        loop {
            let (id, started_at) = (format!("report-{deadline:?}"), Instant::now());
            let options = format!("--deadline {deadline:?}");
            let job = self.create_generated_job(&id, counterparty_count, &options);
            let is_late = AtomicBool::new(false);
            run_concurrently(banks, |&bank| {
                let outcome = job.submit_input(bank, "");
                if outcome.exit_status == Some(0) || started_at.elapsed() < deadline {
                    outcome.expect_success();
                } else {
                    outcome.expect_error(1, "closed");
                    is_late.store(true, Ordering::Relaxed);
                }
            });
            if !is_late.into_inner() {
                return job;
            }
            deadline *= 2;
            assert!(deadline < TIMEOUT, "the submissions missed every deadline");
        }
    }

    /// Creates a job for the top 200 of `counterparty_count` heavy-tailed totals.
    pub fn create_generated_job(
        &self,
        id: &str,
        counterparty_count: usize,
        options: &str,
    ) -> TestJob<'_> {
        let seed = quorate_types::ids::Digest::from_bytes(id.as_bytes()).to_prefix();
        self.create_job(
            id,
            Dataset::generate_exposures(self.get_bank_count(), counterparty_count, seed),
            200,
            options,
        )
    }

    pub fn create_job(
        &self,
        id: &str,
        dataset: Dataset,
        top_count: usize,
        options: &str,
    ) -> TestJob<'_> {
        dataset
            .write_files(&self.directory.path().join(id))
            .unwrap();
        let arguments = format!(
            "job create {id} --counterparties {id}/counterparties.csv --top {top_count} {options}"
        );
        self.run_as(RISK_DESK, &arguments).expect_success();
        TestJob {
            cluster: self,
            id: id.to_owned(),
            dataset,
            top_count,
        }
    }
}

impl Deref for TestCluster {
    type Target = LocalCluster;

    fn deref(&self) -> &LocalCluster {
        &self.cluster
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        self.kill_parties(self.get_parties()).unwrap();
        // The roster is that of the start, and lacks the parties that have joined since.
        self.stop_cluster().unwrap();
        let has_panicked = |party| {
            self.read_log_tail(party, usize::MAX)
                .contains("panicked at")
        };
        let panicked_parties: PartySet = self
            .get_parties()
            .iter()
            .filter(|&party| has_panicked(party))
            .collect();
        if std::thread::panicking() || !panicked_parties.is_empty() {
            self.directory.disable_cleanup(true);
            eprintln!(
                "the logs and data are kept in {}",
                self.get_directory().display()
            );
            for party in self.get_parties().iter() {
                eprintln!("--- {party}\n{}", self.read_log_tail(party, 8));
            }
        }
        assert!(
            std::thread::panicking() || panicked_parties.is_empty(),
            "parties {panicked_parties:?} panicked"
        );
    }
}

impl TestJob<'_> {
    pub fn submit_input(&self, bank: usize, options: &str) -> Outcome {
        let (id, bank) = (&self.id, BankId::from_index(bank - 1));
        self.cluster.run_as(
            bank,
            &format!("input submit {id} {id}/{bank}.csv {options}"),
        )
    }

    pub fn submit_inputs(&self, banks: impl IntoIterator<Item = usize>) -> &Self {
        run_concurrently(banks, |bank| {
            drop(self.submit_input(bank, "").expect_success())
        });
        self
    }

    pub fn submit_all_inputs(&self) -> &Self {
        self.submit_inputs(1..=self.cluster.get_bank_count())
    }

    pub fn get_status(&self) -> Value {
        self.cluster
            .run_as(RISK_DESK, &format!("job status {} --json", self.id))
            .parse_json()
    }

    #[track_caller]
    pub fn wait_for_status(&self, condition: &str, is_met: impl Fn(&Value) -> bool) -> Value {
        let mut status = Value::Null;
        wait_until(condition, || {
            status = self.get_status();
            is_met(&status)
        });
        status
    }

    #[track_caller]
    pub fn verify_complete_result(&self) {
        self.verify_result(1..=self.cluster.get_bank_count());
    }

    /// Waits for the result and compares it with the cleartext result over `included_banks`.
    #[track_caller]
    pub fn verify_result(&self, included_banks: impl IntoIterator<Item = usize>) {
        let included = BTreeSet::from_iter(included_banks.into_iter().map(|bank| bank - 1));
        let (bank_indices, absent_indices): (Vec<_>, Vec<_>) =
            (0..self.cluster.get_bank_count()).partition(|index| included.contains(index));
        let expected_rows: Vec<Value> = (1..)
            .zip(self.dataset.compute_top_rows(&bank_indices, self.top_count))
            .map(|(rank, (id, total))| json!([rank, id, format_amount(total)]))
            .collect();
        let arguments = format!("job result {} --wait --format json", self.id);
        let result = self.cluster.run_as(RISK_DESK, &arguments).parse_json();
        let to_names = |indices: Vec<usize>| {
            Value::from_iter(
                indices
                    .into_iter()
                    .map(|index| BankId::from_index(index).to_string()),
            )
        };
        assert_eq!(result["included_banks"], to_names(bank_indices));
        assert_eq!(result["absent_banks"], to_names(absent_indices));
        assert_eq!(result["stale_banks"], json!([]));
        let rows: Vec<Value> = (result["rows"].as_array().unwrap().iter())
            .map(|row| json!([row["rank"], row["counterparty_id"], row["total_exposure"]]))
            .collect();
        assert_eq!(rows, expected_rows, "job {}", self.id);
    }
}
