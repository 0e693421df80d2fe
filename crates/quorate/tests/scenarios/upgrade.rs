//! Jobs that a release left unfinished complete on this code. See `fixtures/README.md`.

mod hot_backups;
mod results;
mod scarce_snapshots;

use std::collections::BTreeMap;
use std::path::Path;
use std::process::Command;
use std::sync::mpsc;
use std::time::Duration;

use quorate_api::refusal::Refusal;
use quorate_client::{AmendmentOptions, ClientConfig, Job, JobParameters, JobResult, JobState};
use quorate_files::{Exposures, format_amount};
use quorate_node::NodeConfig;
use quorate_node::storage::{Storage, StorageEvent};
use quorate_protocol::party::PartyConfig;
use quorate_transport::membership::{Membership, read_toml_file};
use quorate_types::ids::Digest;
use quorate_types::time::Timestamp;
use serde::Deserialize;

use crate::amendments::restate_occurrence;
use crate::cluster::{Cluster, get_refusal, sleep_seconds};
use crate::world::{Node, World};

const BANK_COUNT: usize = 4;
/// The time from the kill of the release's parties to the start of these.
const OUTAGE_DURATION: Duration = Duration::from_secs(5);
/// Each open report, and the number of inputs that the release saved.
const OPEN_REPORTS: [(&str, usize); 4] = [
    ("no-input", 0),
    ("two-inputs", 2),
    ("three-inputs", 3),
    ("grouped", 2),
];

#[derive(Deserialize)]
struct Manifest {
    stopped_at_us: u64,
    reports: BTreeMap<String, ExpectedReport>,
}

#[derive(Deserialize)]
struct ExpectedReport {
    /// By bank index and then by counterparty index.
    amounts: Vec<Vec<i64>>,
    rows: Vec<(String, i128)>,
    stale_banks: Vec<String>,
}

struct UpgradedCluster {
    cluster: Cluster,
    reports: BTreeMap<String, ExpectedReport>,
    /// Whether the release recorded which inputs skipped IDs.
    has_skip_flags: bool,
}

impl UpgradedCluster {
    async fn start_from_archive(name: &str) -> Self {
        let mut upgraded = Self::start_from_snapshot(name, "unfinished").await;
        let group_floor_count = if name < "0.3.0" { 2 } else { 0 };
        apply_counterparty_floor(
            upgraded.reports.get_mut("grouped").unwrap(),
            group_floor_count,
        );
        upgraded
    }

    async fn start_from_snapshot(name: &str, snapshot_name: &str) -> Self {
        let upgraded = Self::load_snapshot(name, snapshot_name, |_| {});
        upgraded.cluster.wait_until_ready().await;
        upgraded
    }

    /// Starts the parties on the disks of a snapshot, after `change_disks`.
    fn load_snapshot(
        name: &str,
        snapshot_name: &str,
        change_disks: impl FnOnce(&mut World),
    ) -> Self {
        let archive = format!(
            "{}/../../fixtures/{name}.tar.xz",
            env!("CARGO_MANIFEST_DIR")
        );
        let directory = tempfile::tempdir().unwrap();
        let mut tar = Command::new("tar");
        tar.args(["-xJf", &archive]).current_dir(&directory);
        assert!(tar.status().unwrap().success());
        let snapshot = directory.path().join(snapshot_name);
        let manifest = std::fs::read(snapshot.join("manifest.json")).unwrap();
        let manifest: Manifest = serde_json::from_slice(&manifest).unwrap();

        let roster = load_membership(&snapshot.join("risk-desk")).roster;
        let identities: Vec<_> = (roster.list_members().iter())
            .map(|member| load_membership(&snapshot.join(&member.name)).identity)
            .collect();
        let mut world = World::new(roster.get_parties().iter().map(|party| {
            let config = read_party_config(&snapshot.join(party.to_string()));
            PartyConfig {
                party,
                roster: roster.clone(),
                identity: identities[party.to_index()].clone(),
                engine: config.engine,
                directory: config.directory,
            }
        }));
        world.now = Timestamp(manifest.stopped_at_us) + OUTAGE_DURATION;
        for node in &mut world.nodes {
            load_disk(node, &snapshot.join(node.config.party.to_string()));
        }
        change_disks(&mut world);
        Self {
            cluster: Cluster::start_world(world, roster, identities),
            reports: manifest.reports,
            has_skip_flags: name >= "0.4.0",
        }
    }

    async fn get_job(&self, id: &str) -> Job {
        let (desk, deadline) = (&self.cluster.desk, self.cluster.get_deadline());
        desk.get_job(&id.parse().unwrap(), deadline).await.unwrap()
    }

    async fn submit_inputs(&self, id: &str, bank_indices: impl IntoIterator<Item = usize>) {
        let job = self.get_job(id).await;
        self.submit_amounts(&job, id, bank_indices).await;
    }

    /// Submits to `job` the amounts that the manifest has for the report `id`.
    async fn submit_amounts(
        &self,
        job: &Job,
        id: &str,
        bank_indices: impl IntoIterator<Item = usize>,
    ) {
        for index in bank_indices {
            let values = job
                .compute_values(&self.build_exposures(id, index))
                .unwrap();
            let outcome = self.cluster.banks[index]
                .submit_input(job, values, false, self.cluster.get_deadline())
                .await;
            outcome.unwrap_or_else(|error| panic!("{id}, bank index {index}: {error}"));
        }
    }

    fn build_exposures(&self, id: &str, bank_index: usize) -> Exposures {
        let rows: String = (self.reports[id].amounts[bank_index].iter().enumerate())
            .map(|(row, &amount)| format!("C{row},{}\n", format_amount(amount.into())))
            .collect();
        let text = format!("counterparty_id,exposure\n{rows}");
        Exposures::parse_bytes("input.csv", text.as_bytes()).unwrap()
    }

    async fn verify_set(&self, id: &str) {
        let (desk, job_id) = (&self.cluster.desk, id.parse().unwrap());
        for (name, row_count) in [("all", 10), ("few", 3)] {
            let deadline = self.cluster.get_deadline();
            let outcome = desk.get_named_result(&job_id, Some(name), true, deadline);
            let expected = &self.reports[id].rows[..row_count];
            assert_eq!(list_rows(&outcome.await.unwrap()), expected, "{id} {name}");
        }
    }

    async fn verify_report(&self, id: &str) {
        let outcome = self.cluster.wait_for_result(&self.get_job(id).await).await;
        let result = outcome.unwrap_or_else(|error| panic!("{id}: {error}"));
        assert_eq!(list_rows(&result), self.reports[id].rows, "{id}");
        assert_eq!(result.included_banks.len(), BANK_COUNT, "{id}");
        assert_eq!(result.stale_banks, self.reports[id].stale_banks, "{id}");
    }

    async fn finish_open_reports(&self) {
        for (id, input_count) in OPEN_REPORTS {
            let (desk, deadline) = (&self.cluster.desk, self.cluster.get_deadline());
            let status = desk
                .get_status(&id.parse().unwrap(), deadline)
                .await
                .unwrap();
            assert_eq!(status.state, JobState::Collecting, "{id}");
            assert_eq!(status.submitted_banks.len(), input_count, "{id}");
            self.submit_inputs(id, input_count..BANK_COUNT).await;
            self.verify_report(id).await;
        }
        let world = self.cluster.lock_world();
        for party in world.nodes.iter().flat_map(|node| &node.party) {
            assert_eq!(party.get_statistics().engine.stopped_attempt_count, 0);
        }
    }
}

/// The manifest floors each group's sum, as releases before 0.3.0 did for the `group_floor_count` inputs
/// that they saved. The other banks floor each counterparty.
fn apply_counterparty_floor(report: &mut ExpectedReport, group_floor_count: usize) {
    const GROUP_SIZE: usize = 3;
    let compute_total = |group: usize| -> i64 {
        let members = |bank: usize| report.amounts[bank][group * GROUP_SIZE..][..GROUP_SIZE].iter();
        let saved = (0..group_floor_count).map(|bank| members(bank).sum::<i64>().max(0));
        let new = (group_floor_count..BANK_COUNT)
            .flat_map(members)
            .map(|&amount| amount.max(0));
        saved.chain(new).sum()
    };
    let groups = 0..report.amounts[0].len() / GROUP_SIZE;
    let mut rows =
        Vec::from_iter(groups.map(|group| (format!("G{group}"), i128::from(compute_total(group)))));
    rows.sort_by_key(|row| -row.1);
    rows.truncate(report.rows.len());
    report.rows = rows;
}

fn list_rows(result: &JobResult) -> Vec<(String, i128)> {
    (result.to_report().unwrap().rows.into_iter())
        .map(|row| (row.counterparty_id, row.total_exposure.unwrap()))
        .collect()
}

fn load_membership(member_directory: &Path) -> Membership {
    let config: ClientConfig = read_toml_file(&member_directory.join("client.toml")).unwrap();
    config.membership.load_membership(member_directory).unwrap()
}

fn read_party_config(party_directory: &Path) -> NodeConfig {
    read_toml_file(&party_directory.join("party.toml")).unwrap()
}

/// Reads the files in `party_directory` as a starting party does, into the disk of `node`.
fn load_disk(node: &mut Node, party_directory: &Path) {
    let mut config = read_party_config(party_directory).storage;
    config.data_directory = party_directory.join(config.data_directory);
    config.state_file = party_directory.join(config.state_file);
    let owner = (node.config.roster.get_fingerprint(), node.config.party);
    let owner = Digest::from_value("quorate v1 storage owner", &owner);
    let (sender, events) = mpsc::channel();
    let (storage, stored) =
        Storage::open_directory(&config, owner, move |event| drop(sender.send(event))).unwrap();
    for &name in &stored.blobs {
        storage.read_blob(name);
        match events.recv().unwrap() {
            StorageEvent::Read(_, Ok(data)) => node.blobs.insert(name, data),
            event => panic!("expected the content of {name:?}, got {event:?}"),
        };
    }
    node.stored = stored;
}

async fn check_finished_reports(upgraded: &UpgradedCluster) {
    for id in ["finished", "hourly@1", "hourly@2"] {
        upgraded.verify_report(id).await;
        assert_unknown_skip_flags(upgraded, id, BANK_COUNT).await;
    }
}

/// Checks that exactly the first `bank_count` inputs of the job `id` may have skipped IDs, unless the
/// release recorded that.
async fn assert_unknown_skip_flags(upgraded: &UpgradedCluster, id: &str, bank_count: usize) {
    let bank_count = bank_count * usize::from(!upgraded.has_skip_flags);
    let (cluster, job) = (&upgraded.cluster, upgraded.get_job(id).await);
    let report = (cluster.wait_for_result(&job).await.unwrap().to_report()).unwrap();
    let expected = (Vec::new(), report.included_banks[..bank_count].to_vec());
    assert_eq!(
        (report.skipping_banks, report.possibly_skipping_banks),
        expected,
        "{id}"
    );
}

async fn check_repeated_input(upgraded: &UpgradedCluster) {
    upgraded.submit_inputs("two-inputs", 0..BANK_COUNT).await;
    upgraded.verify_report("two-inputs").await;
    assert_unknown_skip_flags(upgraded, "two-inputs", 2).await;
}

/// The saved inputs have the floor of each group's sum, and the same files now give other values.
async fn check_repeated_floored_input(upgraded: &UpgradedCluster) {
    let (cluster, job) = (&upgraded.cluster, upgraded.get_job("grouped").await);
    let values = (job.compute_values(&upgraded.build_exposures("grouped", 0))).unwrap();
    let outcome =
        (cluster.banks[0].submit_input(&job, values, false, cluster.get_deadline())).await;
    assert_eq!(
        get_refusal(outcome),
        Refusal::AlreadySubmitted(job.get_id())
    );
    upgraded.submit_inputs("grouped", 2..BANK_COUNT).await;
    upgraded.verify_report("grouped").await;
    let report = (upgraded.cluster.wait_for_result(&job).await.unwrap()).to_report();
    let notes = report.unwrap().list_notes().join("\n");
    assert!(
        notes.contains("earlier release: bank-01, bank-02"),
        "{notes}"
    );
}

/// A new input never passes for an earlier one, although it has the values of the earlier release.
async fn check_replaced_floored_input(upgraded: &UpgradedCluster) {
    let (cluster, job) = (&upgraded.cluster, upgraded.get_job("grouped").await);
    let submit_values = async |bank: usize, values, is_replacement| {
        let deadline = cluster.get_deadline();
        (cluster.banks[bank].submit_input(&job, values, is_replacement, deadline)).await
    };
    let compute_values = |rows: &[(&str, &str)]| {
        let exposures = Exposures::from_rows("input", rows.iter().copied()).unwrap();
        job.compute_values(&exposures).unwrap()
    };
    (submit_values(2, compute_values(&[("C0", "50")]), false).await).unwrap();
    let values = compute_values(&[("C0", "200"), ("C1", "-150")]);
    let refusal = get_refusal(submit_values(2, values, false).await);
    assert_eq!(refusal, Refusal::AlreadySubmitted(job.get_id()));
    for bank in 0..2 {
        let values = job.compute_values(&upgraded.build_exposures("grouped", bank));
        let receipt = submit_values(bank, values.unwrap(), true).await.unwrap();
        assert_eq!(receipt.revision, 1);
    }
    upgraded.submit_inputs("grouped", [3]).await;
    let result = cluster.wait_for_result(&job).await.unwrap();
    assert_eq!(result.group_floor_banks, [""; 0]);
}

async fn check_running_report(upgraded: &UpgradedCluster) {
    upgraded.verify_report("running").await;
}

/// The stages of 0.2.0 release no overflow bits, so a job that had started again from its inputs would
/// have the longer view of a new job.
async fn check_recomputed_algorithms(archive: &str, algorithms: &[&str]) {
    for &id in algorithms {
        let upgraded = UpgradedCluster::start_from_snapshot(archive, id).await;
        upgraded.verify_report(id).await;
        let (cluster, job) = (&upgraded.cluster, upgraded.get_job(id).await);
        let recomputed_result = cluster.wait_for_result(&job).await.unwrap();

        let mut parameters = JobParameters::new("new".parse().unwrap(), (*job.program).clone());
        parameters.counterparties = job.counterparties.clone();
        let new_job = cluster.create_job(&parameters).await.unwrap();
        upgraded.submit_amounts(&new_job, id, 0..BANK_COUNT).await;
        let new_result = cluster.wait_for_result(&new_job).await.unwrap();
        assert_eq!(list_rows(&new_result), upgraded.reports[id].rows, "{id}");
        assert_eq!(
            recomputed_result.output.len(),
            new_result.output.len(),
            "{id}"
        );
    }
}

/// The program computes the bitwise AND of the first two banks' inputs. The saved one is 0b1100.
async fn check_open_program(upgraded: &UpgradedCluster) {
    let (cluster, job) = (&upgraded.cluster, upgraded.get_job("program").await);
    let digest = job.instance.get_specification().program.digest;
    let job = job.with_approval(digest);
    let submission =
        cluster.banks[1].submit_input(&job, vec![0, 1, 1, 0], false, cluster.get_deadline());
    submission.await.unwrap();
    let result = cluster.wait_for_result(&job).await.unwrap();
    assert_eq!(result.to_outputs().unwrap()[0].values, [0, 0, 1, 0]);
}

/// The last bank's input is that of `hourly@1`. The release also saved the first input of `hourly@3`.
async fn check_series(upgraded: &UpgradedCluster) {
    for (id, bank_indices) in [("hourly@3", 1..3), ("hourly@4", 0..3)] {
        upgraded.submit_inputs(id, bank_indices).await;
        let deadline = upgraded.get_job(id).await.instance.get_deadline();
        let now = upgraded.cluster.lock_world().now;
        tokio::time::sleep(deadline - now).await;
        upgraded.verify_report(id).await;
    }
}

/// The coded inputs of `hourly@4` are added to the release's input of the last bank.
async fn check_coded_series(upgraded: &UpgradedCluster) {
    let (cluster, id) = (&upgraded.cluster, "hourly".parse().unwrap());
    let options = AmendmentOptions {
        coded_inputs: Some(true),
        ..AmendmentOptions::default()
    };
    let amendment = (cluster.desk).amend_series(&id, options, None, cluster.get_deadline());
    let job = amendment.await.unwrap();
    assert_eq!(job.instance.occurrence, Some(4));
    assert!(job.instance.get_specification().has_coded_inputs);
    check_series(upgraded).await;
}

/// The repaired party is needed for the quorum, after the parties have begun to delete unused data.
async fn check_repair(upgraded: &UpgradedCluster) {
    let cluster = &upgraded.cluster;
    cluster.lock_world().wipe_disk(0);
    cluster.start_parties([0]);
    sleep_seconds(150).await;
    cluster.stop_parties([3]);
    upgraded.finish_open_reports().await;
    check_finished_reports(upgraded).await;
}

/// The release's finished jobs are archived, and a lost disk is then repaired without their inputs.
async fn check_archive(upgraded: &UpgradedCluster) {
    sleep_seconds(150).await;
    assert!(
        upgraded
            .cluster
            .count_archived_jobs()
            .iter()
            .all(|&count| count >= 3)
    );
    upgraded.cluster.lock_world().wipe_disk(0);
    upgraded.cluster.start_parties([0]);
    sleep_seconds(10).await;
    upgraded.cluster.stop_parties([3]);
    check_finished_reports(upgraded).await;
}

/// The snapshot has archived jobs, whose results a lost disk gets from the stored entries.
async fn check_archived_jobs(upgraded: &UpgradedCluster) {
    let counts = upgraded.cluster.count_archived_jobs();
    assert!(counts.iter().all(|&count| count >= 4), "{counts:?}");
    check_archive(upgraded).await;
    upgraded.verify_set("set").await;
}

async fn check_sets(upgraded: &UpgradedCluster) {
    upgraded.verify_set("set").await;
    upgraded.submit_inputs("open-set", 2..BANK_COUNT).await;
    upgraded.verify_set("open-set").await;
}

/// The amendment starts with `amended@2`, and the last bank's input is that of `amended@1`.
async fn check_amended_series(upgraded: &UpgradedCluster) {
    upgraded.submit_inputs("amended@3", 0..3).await;
    let deadline = upgraded.get_job("amended@3").await.instance.get_deadline();
    let now = upgraded.cluster.lock_world().now;
    tokio::time::sleep(deadline - now).await;
    for id in ["amended@1", "amended@2", "amended@3"] {
        upgraded.verify_report(id).await;
    }
}

/// The first bank corrects its input with equal amounts, so the other stored inputs give the same rows.
async fn check_restatement(upgraded: &UpgradedCluster) {
    let (cluster, source) = (&upgraded.cluster, "amended@1");
    sleep_seconds(150).await;
    let job = restate_occurrence(cluster, source, "fix").await.unwrap();
    let job = job.with_restatement_consent(true);
    upgraded.submit_amounts(&job, source, [0]).await;
    let result = cluster.wait_for_result(&job).await.unwrap();
    assert_eq!(list_rows(&result), upgraded.reports[source].rows);
}

macro_rules! define_tests {
    ($archive:literal) => {
        define_tests!(
            $archive,
            finished_reports_keep_their_results: check_finished_reports,
            #[ignore = "second tier"]
            open_reports_count_the_saved_inputs: UpgradedCluster::finish_open_reports,
            #[ignore = "second tier"]
            a_saved_input_can_be_repeated: check_repeated_input,
            #[ignore = "second tier"]
            an_open_program_counts_the_saved_input: check_open_program,
            a_running_report_finishes: check_running_report,
            #[ignore = "second tier"]
            a_series_carries_a_saved_input_forward: check_series,
            #[ignore = "second tier"]
            finished_reports_keep_their_results_in_the_archive: check_archive,
            #[ignore = "second tier"]
            a_lost_disk_is_repaired_from_the_stored_data: check_repair
        );
    };
    ($archive:literal, $($(#[$tier:meta])? $name:ident: $check:path),+) => {
        $(
            #[tokio::test(start_paused = true)]
            $(#[$tier])?
            async fn $name() {
                $check(&UpgradedCluster::start_from_archive($archive).await).await;
            }
        )+
    };
}

macro_rules! define_group_floor_tests {
    ($archive:literal) => {
        define_tests!(
            $archive,
            #[ignore = "second tier"]
            a_saved_input_with_floored_groups_can_be_repeated: check_repeated_floored_input,
            #[ignore = "second tier"]
            a_saved_input_with_floored_groups_can_be_replaced: check_replaced_floored_input
        );
    };
}

mod from_0_1_0_prss {
    use super::*;

    define_tests!("0.1.0-prss");
    define_group_floor_tests!("0.1.0-prss");
}

mod from_0_1_0_dealt {
    use super::*;

    define_tests!("0.1.0-dealt");
    define_group_floor_tests!("0.1.0-dealt");
}

macro_rules! define_0_2_0_tests {
    ($archive:literal) => {
        define_tests!($archive);
        define_tests!(
            $archive,
            #[ignore = "second tier"]
            archived_jobs_keep_their_results: check_archived_jobs,
            #[ignore = "second tier"]
            sets_keep_their_results_and_inputs: check_sets,
            #[ignore = "second tier"]
            a_series_keeps_its_amendment: check_amended_series,
            #[ignore = "second tier"]
            a_saved_input_is_added_to_coded_ones: check_coded_series,
            #[ignore = "second tier"]
            an_occurrence_can_be_restated: check_restatement
        );
    };
}

mod from_0_2_0_prss {
    use super::*;

    define_0_2_0_tests!("0.2.0-prss");
    define_group_floor_tests!("0.2.0-prss");

    #[tokio::test(start_paused = true)]
    #[ignore = "second tier"]
    async fn each_algorithm_is_recomputed_with_the_current_stages() {
        check_recomputed_algorithms("0.2.0-prss-algorithms", &["shuffle", "radix-select"]).await;
    }
}

mod from_0_2_0_dealt {
    use super::*;

    define_0_2_0_tests!("0.2.0-dealt");
    define_group_floor_tests!("0.2.0-dealt");

    #[tokio::test(start_paused = true)]
    #[ignore = "second tier"]
    async fn each_algorithm_is_recomputed_with_the_current_stages() {
        let algorithms = ["shuffle", "radix-select", "filter-first"];
        check_recomputed_algorithms("0.2.0-dealt-algorithms", &algorithms).await;
    }
}

mod from_0_3_0_prss {
    use super::*;

    define_0_2_0_tests!("0.3.0-prss");

    #[tokio::test(start_paused = true)]
    #[ignore = "second tier"]
    async fn each_algorithm_finishes() {
        for id in ["shuffle", "radix-select"] {
            let upgraded = UpgradedCluster::start_from_snapshot("0.3.0-prss-algorithms", id).await;
            upgraded.verify_report(id).await;
        }
    }
}

mod from_0_3_0_dealt {
    use super::*;

    define_0_2_0_tests!("0.3.0-dealt");

    #[tokio::test(start_paused = true)]
    #[ignore = "second tier"]
    async fn each_algorithm_finishes() {
        for id in ["shuffle", "radix-select", "filter-first"] {
            let upgraded = UpgradedCluster::start_from_snapshot("0.3.0-dealt-algorithms", id).await;
            upgraded.verify_report(id).await;
        }
    }
}

mod from_0_4_0_prss {
    use super::*;

    define_0_2_0_tests!("0.4.0-prss");
}

mod from_0_4_0_dealt {
    use super::*;

    define_0_2_0_tests!("0.4.0-dealt");
}

mod from_0_5_0_prss {
    use super::*;

    define_0_2_0_tests!("0.5.0-prss");
}

mod from_0_5_0_dealt {
    use super::*;

    define_0_2_0_tests!("0.5.0-dealt");
}
