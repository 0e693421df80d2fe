//! A change of the parties must not stop a cluster whose quorum is healthy.

use std::fs;

use crate::command::{run_concurrently, wait_until};
use crate::harness::{RISK_DESK, TestCluster, to_parties, to_party};

/// Rotates the key of the first bank, with the approvals of the banks `1..=approver_count`.
fn approve_rotation(cluster: &TestCluster, approver_count: usize) {
    let output = cluster.run_as("bank-01", "key rotate").expect_success();
    let fingerprint = output.stdout.split_whitespace().last().unwrap();
    run_concurrently(1..=approver_count, |bank| {
        let command = format!("roster approve {fingerprint}");
        (cluster.run_as(format!("bank-0{bank}"), &command)).expect_success();
    });
}

fn wait_for_retirement(cluster: &TestCluster, version: u32) {
    (cluster.run_as(RISK_DESK, "roster status --wait")).expect_success();
    for bank in 1..=3 {
        wait_until("the previous epoch has retired", || {
            cluster.fetch_metrics(to_party(bank)).is_ok_and(|metrics| {
                metrics["quorate_roster_version"] == f64::from(version)
                    && metrics["quorate_is_changing_parties"] == 0.0
            })
        });
    }
}

#[test]
#[ignore = "second tier"]
fn a_change_waits_while_its_quorum_needs_parties_without_space_for_the_old_data() {
    let cluster = TestCluster::start_cluster("--parties 4");
    let job = cluster.create_generated_job("report", 20_000, "");
    job.submit_all_inputs().verify_complete_result();
    let restart_with_quota = |bank, quota_bytes| {
        cluster.kill_banks([bank]);
        (cluster.change_party_config(to_party(bank), |config| {
            config.storage.quota_bytes = quota_bytes
        }))
        .unwrap();
        cluster.start_banks([bank]);
    };
    // An empty store with this quota is writable, and has room for the log but not for the list.
    for bank in [3, 4] {
        restart_with_quota(bank, Some(1200 << 10));
    }
    approve_rotation(&cluster, 4);
    for bank in [3, 4] {
        let path = (cluster.get_directory()).join(format!("bank-0{bank}/party.log"));
        wait_until("the party logs the missing space", || {
            fs::read_to_string(&path)
                .unwrap()
                .contains("required_bytes")
        });
    }
    job.verify_complete_result();
    assert_eq!(cluster.get_metric(1, "roster_version"), 0.0);
    restart_with_quota(3, None);
    wait_for_retirement(&cluster, 1);
    job.verify_complete_result();
}

#[test]
#[ignore = "second tier"]
fn a_party_that_was_stopped_during_two_changes_is_intact_until_it_loses_its_store() {
    let cluster = TestCluster::start_cluster("--parties 4");
    let job = cluster.create_generated_job("report", 10, "");
    job.submit_all_inputs().verify_complete_result();
    cluster.kill_banks([4]);
    for version in [1, 2] {
        approve_rotation(&cluster, 4);
        wait_for_retirement(&cluster, version);
    }
    // The roster file then proves the retirement of the party's only store.
    (cluster.run_as("bank-04", "roster status")).expect_success();
    // Two parties are too few for a sync, which would make any store intact.
    cluster.kill_banks([2, 3]);
    let fetch_damage = || {
        cluster.start_parties(to_parties([4])).unwrap();
        wait_until("the party has started in the last epoch", || {
            (cluster.fetch_metrics(to_party(4)))
                .is_ok_and(|metrics| metrics.get("quorate_roster_version") == Some(&2.0))
        });
        cluster.get_metric(4, "is_disk_damaged")
    };
    assert_eq!(fetch_damage(), 0.0);
    cluster.kill_banks([4]);
    fs::remove_dir_all(cluster.get_directory().join("bank-04/data/epochs")).unwrap();
    assert_eq!(fetch_damage(), 1.0);
}
