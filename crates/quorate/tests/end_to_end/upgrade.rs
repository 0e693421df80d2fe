//! Party processes start on the files that a release wrote. See `fixtures/README.md`.

use std::path::Path;
use std::process::Command;
use std::time::Duration;

use quorate::cluster::{LocalCluster, allocate_addresses};
use quorate_transport::membership::{ROSTER_FILE_NAME, RosterFile, read_toml_file};
use serde_json::{Value, json};

use crate::command::{get_executable, wait_until};
use crate::harness::{RISK_DESK, TestCluster, to_party};

/// Unpacks a snapshot as `cluster`, on free ports and with a retention that has not expired.
fn unpack_cluster(name: &str, snapshot_name: &str, working_directory: &Path) {
    let archive = format!(
        "{}/../../fixtures/{name}.tar.xz",
        env!("CARGO_MANIFEST_DIR")
    );
    let mut tar = Command::new("tar");
    tar.args(["-xJf", &archive]).current_dir(working_directory);
    assert!(tar.status().unwrap().success());
    let directory = working_directory.join("cluster");
    std::fs::rename(working_directory.join(snapshot_name), &directory).unwrap();

    let cluster = LocalCluster::open_cluster(&directory, get_executable()).unwrap();
    let roster_path = directory.join(ROSTER_FILE_NAME);
    let mut roster: RosterFile = read_toml_file(&roster_path).unwrap();
    let addresses = allocate_addresses(2 * roster.addresses.len()).unwrap();
    for (party, addresses) in cluster.get_parties().iter().zip(addresses.chunks(2)) {
        (roster.addresses).insert(party.to_string(), addresses[0].to_string());
        let outcome = cluster.change_party_config(party, |config| {
            config.listen_address = addresses[0];
            config.metrics_address = Some(addresses[1]);
            config.directory.retention = humantime::parse_duration("200years").unwrap();
        });
        outcome.unwrap();
    }
    std::fs::write(roster_path, toml::to_string(&roster).unwrap()).unwrap();
}

fn start_cluster(name: &str) -> TestCluster {
    TestCluster::start_after_setup("", |directory| unpack_cluster(name, "ended", directory))
}

fn check_ended_jobs(name: &str) {
    check_cluster(&start_cluster(name), name < "0.4.0");
}

/// The documents of releases before 0.4.0 name no roster, which `has_earlier_documents` says.
fn check_cluster(cluster: &TestCluster, has_earlier_documents: bool) {
    let printed = std::fs::read(cluster.get_directory().join("finished.json")).unwrap();
    let expected: Value = serde_json::from_slice(&printed).unwrap();
    let arguments = "job result finished --wait --format json --certificate new.json";
    let report = cluster.run_as(RISK_DESK, arguments).parse_json();
    for (key, expected_value) in expected.as_object().unwrap() {
        assert_eq!(&report[key], expected_value, "{key}");
    }

    let receipts: Vec<String> = (cluster.get_parties().iter())
        .map(|party| format!("cluster/audit/finished.{party}.receipt-0.json"))
        .collect();
    for (certificate, earlier_count) in [
        (
            "cluster/audit/finished.certificate.json",
            receipts.len() + 1,
        ),
        ("new.json", receipts.len()),
    ] {
        let files = format!("{certificate} {}", receipts.join(" "));
        let arguments = format!("audit verify {files} --roster cluster/roster.toml");
        let output = cluster.run_quorate(&arguments).expect_success().stdout;
        assert_eq!(
            output.matches("does not prove which roster").count(),
            earlier_count * usize::from(has_earlier_documents),
            "{output}"
        );
        assert_eq!(
            output.matches("includes this input").count(),
            receipts.len()
        );
    }

    for (id, cause) in [("cancelled", "cancelled"), ("failed", "failed")] {
        let status = cluster.run_as(RISK_DESK, &format!("job status {id} --json"));
        assert_eq!(status.parse_json()["state"], "failed");
        let outcome = cluster.run_as(RISK_DESK, &format!("job result {id} --wait"));
        outcome.expect_error(1, cause);
    }
    cluster
        .create_generated_job("new", 300, "")
        .submit_all_inputs()
        .verify_complete_result();
}

/// Defines a module of second-tier tests, which each call `$check` with one archive.
macro_rules! define_archive_tests {
    ($module:ident: $check:ident, $($name:ident: $archive:literal),+) => {
        mod $module {
            $(
                #[test]
                #[ignore = "second tier"]
                fn $name() {
                    super::$check($archive);
                }
            )+
        }
    };
}

define_archive_tests!(
    ended_jobs_keep_their_outcomes_and_proofs: check_ended_jobs,
    from_0_1_0_prss: "0.1.0-prss",
    from_0_1_0_dealt: "0.1.0-dealt",
    from_0_2_0_prss: "0.2.0-prss",
    from_0_2_0_dealt: "0.2.0-dealt",
    from_0_3_0_prss: "0.3.0-prss",
    from_0_3_0_dealt: "0.3.0-dealt",
    from_0_4_0_prss: "0.4.0-prss",
    from_0_4_0_dealt: "0.4.0-dealt",
    from_0_5_0_prss: "0.5.0-prss",
    from_0_5_0_dealt: "0.5.0-dealt"
);

/// Such a snapshot has its masks in plaintext, so t+1 backups with it reveal all totals without a key.
#[test]
#[ignore = "second tier"]
fn a_dealt_snapshot_of_0_3_0_leaves_the_disk_and_its_result_survives_backups_during_its_conversion()
{
    let cluster = TestCluster::start_after_setup("", |directory| {
        unpack_cluster("0.3.0-dealt", "ended", directory);
        let cluster = LocalCluster::open_cluster(&directory.join("cluster"), get_executable());
        let cluster = cluster.unwrap();
        for party in cluster.get_parties().iter() {
            let outcome = cluster.change_party_config(party, |config| {
                config.directory.archive_delay = Duration::from_secs(1);
            });
            outcome.unwrap();
        }
    });
    let directory = cluster.get_directory();
    // A snapshot of 0.3.0 has a version from 1 to 4 after the header of its blob.
    let is_old_snapshot = |entry: std::fs::DirEntry| {
        std::fs::read(entry.path()).map_or(true, |file| !matches!(file.get(40), Some(5..)))
    };
    wait_until("no party has a snapshot of 0.3.0", || {
        cluster.get_parties().iter().all(|party| {
            let path = directory.join(format!("{party}/data/checkpoints"));
            !std::fs::read_dir(path)
                .unwrap()
                .flatten()
                .any(is_old_snapshot)
        })
    });
    // These are backups that have copied `results/` before the conversion, and all else after it.
    cluster.kill_parties(cluster.get_parties()).unwrap();
    for party in cluster.get_parties().iter() {
        std::fs::remove_dir_all(directory.join(format!("{party}/data/results"))).unwrap();
        cluster.start_party(party).unwrap();
    }
    check_cluster(&cluster, true);
}

#[test]
#[ignore = "second tier"]
fn ended_jobs_of_0_3_0_keep_their_outcomes_and_proofs_after_a_change_of_the_parties() {
    let cluster = start_cluster("0.3.0-prss");
    (cluster.run_quorate("cluster change cluster --rekey bank-02")).expect_success();
    wait_until("the old key is erased", || {
        !cluster
            .get_directory()
            .join("bank-02/identity.key.next")
            .exists()
    });
    check_cluster(&cluster, true);
}

/// Checks that the change in each snapshot completes, and that every report then has its rows.
fn check_party_change(name: &str) {
    for snapshot_name in ["decided", "sealed", "retired"] {
        let cluster = TestCluster::start_after_setup("", |directory| {
            unpack_cluster(name, snapshot_name, directory);
        });
        let directory = cluster.get_directory();
        wait_until("the old key and the old stores are erased", || {
            !directory.join("bank-04/identity.key.next").exists()
                && (cluster.get_parties().iter())
                    .all(|party| !directory.join(format!("{party}/data/records.log")).exists())
        });
        let manifest = std::fs::read(directory.join("manifest.json")).unwrap();
        let manifest: Value = serde_json::from_slice(&manifest).unwrap();
        for (id, expected) in manifest["reports"].as_object().unwrap() {
            let selector = if id == "set" { "--report all" } else { "" };
            let arguments = format!("job result {id} {selector} --wait --format json");
            let report = cluster.run_as(RISK_DESK, &arguments).parse_json();
            let rows = Value::from_iter(report["rows"].as_array().unwrap().iter().map(|row| {
                let total = row["total_exposure"].as_str().unwrap().replace('.', "");
                json!([row["counterparty_id"], total.parse::<i64>().unwrap()])
            }));
            assert_eq!(rows, expected["rows"], "{snapshot_name}: {id}");
        }
    }
}

define_archive_tests!(
    a_change_of_the_parties_keeps_all_inputs_and_results: check_party_change,
    from_0_4_0_prss: "0.4.0-prss-change",
    from_0_4_0_dealt: "0.4.0-dealt-change",
    from_0_5_0_prss: "0.5.0-prss-change",
    from_0_5_0_dealt: "0.5.0-dealt-change"
);

/// An operator goes back by restoring `data/`, `party.state` and the configuration, which leaves the chain file.
#[test]
#[ignore = "second tier"]
fn a_second_upgrade_ignores_the_retirement_that_followed_the_first() {
    for name in ["0.3.0-prss", "0.4.0-prss"] {
        let first = start_cluster(name);
        (first.run_quorate("cluster change cluster --rekey bank-02")).expect_success();
        let parties = first.get_parties();
        let paths = Vec::from_iter(
            parties
                .iter()
                .map(|party| format!("{party}/party.state.chain")),
        );
        let directory = first.get_directory();
        wait_until("the first stores are erased", || {
            (parties.iter())
                .all(|party| !directory.join(format!("{party}/data/records.log")).exists())
        });
        let read_chain = |path| std::fs::read(directory.join(path)).unwrap();
        let mut chains = Vec::from_iter(paths.iter().map(read_chain));
        drop(first);
        for chain in &mut chains {
            assert_ne!(chain[0], 1, "release 0.4.0 would erase its restored store");
            if name < "0.4.0" {
                // As after a first upgrade to 0.4.0.
                chain[0] = 1;
            }
        }
        let second = TestCluster::start_after_setup("", |directory| {
            unpack_cluster(name, "ended", directory);
            for (path, chain) in paths.iter().zip(chains) {
                std::fs::write(directory.join("cluster").join(path), chain).unwrap();
            }
        });
        // The state files now have the current version.
        second.kill_banks(1..=paths.len());
        second.start_banks(1..=paths.len());
        check_cluster(&second, name < "0.4.0");
    }
}

/// The fixture has no `party.state`, so it equals a backup that follows the manual of 0.4.0.
#[test]
#[ignore = "second tier"]
fn a_backup_of_0_4_0_from_a_later_epoch_is_damaged_on_a_new_volume() {
    let unpack = |directory: &Path| unpack_cluster("0.4.0-prss-change", "retired", directory);
    let cluster = TestCluster::start_after_setup("", unpack);
    (1..=4).for_each(|bank| cluster.wait_until_recovered(bank));
    // The only quorum includes bank 4, which so records the starts of the others.
    cluster.kill_banks([3]);
    let job = cluster.create_generated_job("new", 10, "");
    job.submit_all_inputs().verify_complete_result();
    cluster.kill_banks([1, 2, 4]);

    let backup = tempfile::tempdir().unwrap();
    unpack(backup.path());
    for party in ["bank-01", "bank-02"] {
        let directory = cluster.get_directory().join(party);
        std::fs::remove_dir_all(directory.join("data")).unwrap();
        std::fs::remove_file(directory.join("party.state")).unwrap();
        for name in ["data", "party.state.1"] {
            let source = backup.path().join("cluster").join(party).join(name);
            std::fs::rename(source, directory.join(name)).unwrap();
        }
    }
    // The record of the copy survives a restart.
    cluster.start_banks([1]);
    cluster.kill_banks([1]);
    cluster.start_banks([1, 2, 4]);
    let mut damage_flags = Vec::new();
    for bank in [1, 2] {
        // A party that waits for its peers has no metrics.
        wait_until("the restored party has started", || {
            cluster.fetch_metrics(to_party(bank)).is_ok()
        });
        damage_flags.push(cluster.get_metric(bank, "is_disk_damaged"));
    }
    assert_eq!(damage_flags, [1.0; 2]);

    cluster.start_banks([3]);
    (1..=4).for_each(|bank| cluster.wait_until_recovered(bank));
    job.verify_complete_result();
}
